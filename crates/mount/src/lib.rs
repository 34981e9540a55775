//! Tidewater as a Linux file system. `docs/semantics.md` says what each operation does.
//!
//! * The kernel is told to remember no name and no attribute, so it asks for every step of a path.
//!   `scout` answers them all with one request to the cluster. The kernel does keep contents, which
//!   never change.
//! * A file that is being written is a *draft*: it is on this machine only, until it is saved.
//! * FUSE does not say which close is the last. `close` finds that out, and who was killed.
//!
//! `fuse` translates the kernel's requests into calls of `fs`, where they get their meaning.

mod attributes;
mod caller;
mod changes;
mod close;
mod draft;
mod error;
mod fs;
mod fuse;
mod inodes;
mod linger;
mod listing;
mod mount;
mod process;
mod reading;
mod reply;
mod scout;
mod sightings;
mod system_call;

pub use mount::{Mount, Options};
