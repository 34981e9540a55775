//! Tidewater as a Linux file system. `docs/using/semantics.md` says what each operation does.
//!
//! * The kernel is told to remember no name and no attribute, so it asks for every step of a path.
//!   `scout` answers them all with one request to the cluster. The kernel does keep contents, which
//!   never change. With `--cache` it keeps names that exist too: see `cache`.
//! * A file that is open to write is a `draft`: its last saved version, with this machine's changes. The
//!   rules in `close` say which calls save it as the next version.
//! * `locks` exclude between processes and between mounts, and `procfs` is all that looks into other processes.
//!
//! `fuse` translates the kernel's requests into calls of `fs`, where they get their meaning.
//! A `snapshot` needs none of that, and has a server of its own.

// The futures of a save nest too deeply for the default.
#![recursion_limit = "256"]

mod attributes;
mod cache;
mod caller;
mod changes;
mod close;
mod ctimes;
mod dispatchers;
mod draft;
mod error;
mod fs;
mod fuse;
mod fusectl;
mod guard;
mod inodes;
mod linger;
mod listing;
mod locks;
mod lookout;
mod mount;
mod openings;
mod outages;
mod pages_ahead;
mod patience;
mod procfs;
mod reading;
mod replacement;
mod reply;
mod scout;
mod sightings;
mod snapshot;
mod sqlite_journal;
mod stats;
mod steps;
mod trim;
mod visits;
mod walks;

pub use mount::{Mount, Options};
pub use snapshot::SnapshotMount;
pub use stats::Stats;
