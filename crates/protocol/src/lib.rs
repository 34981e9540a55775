//! Ids, names, messages and errors: the words that every part of Tidewater shares.
//!
//! Nothing here keeps any state. [`Method`] lists every call there is, and who may make it.

mod access;
pub mod block;
pub mod by_path;
mod call;
pub mod codec;
mod entry;
mod error;
pub mod fetch;
mod ids;
pub mod inspect;
mod map;
mod name;
pub mod node;
pub mod permissions;
pub mod planted;
pub mod read;
pub mod registry;
mod time;
pub mod txn;
pub mod upkeep;
mod veil;
pub mod vitals;
pub mod volume;
pub mod write;

pub use access::{Access, Role, User};
pub use call::{Call, Method};
pub use entry::{
    Contents, Directory, Entry, File, Kind, Layout, MAX_INLINE_BYTES, MAX_REPEATED_SPANS,
    MAX_SPANS, MAX_SYMLINK_BYTES, Span, Special, Stored, Times,
};
pub use error::{Failure, No};
pub use ids::{
    ClientId, ClusterId, DirId, DiskId, FileId, GroupId, NodeId, RegionId, Reign, Serial,
    ShardCount, ShardId, TxnId, VolumeId,
};
pub use map::{ClusterMap, Node, NodeKind, Region};
pub use name::{MAX_DEPTH, MAX_NAME_BYTES, Name, Place, Resolved};
pub use time::{Time, Timed};
pub use veil::Veil;

/// A hash map that iterates in the same order on every run, as the simulator needs.
pub type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;

/// A hash set that iterates in the same order on every run.
pub type HashSet<K> = std::collections::HashSet<K, foldhash::fast::FixedState>;
