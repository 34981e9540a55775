//! Tidewater as a Linux file system. `docs/semantics.md` says what each operation does.
//!
//! * The kernel is told to remember no name and no attribute, so every step of a path is a request
//!   to the cluster, relative to a directory's id. It does keep contents, which never change.
//! * A file that is being written is a *draft*: it is on this machine only, until it is saved.
//! * FUSE does not say which close is the last. `close` finds that out, and who was killed.
//!
//! `fuse` translates the kernel's requests into calls of `fs`, where they get their meaning.

mod attributes;
mod caller;
mod close;
mod draft;
mod error;
mod fs;
mod fuse;
mod inodes;
mod listing;
mod mount;
mod process;
mod reading;
mod sightings;

pub use mount::{Mount, Options};
