//! The web console: one page that says whether the data is safe and what is slow, and a file browser.
//!
//! It is an ordinary client of the cluster, and changes nothing. It takes a `sample` of all nodes
//! while somebody is looking, and makes of two of them an `overview`, the `traffic` and a `verdict`.
//! The page, in `page/`, is built into the binary as it is, and only draws what it is sent.

mod files;
mod names;
mod overview;
mod region;
mod sample;
mod server;
mod snapshots;
mod spans;
mod traffic;
mod verdict;

pub use server::serve;
