//! Ids, names, messages and errors: the words that every part of Tidewater shares. Nothing here
//! keeps any state.
//!
//! # Reading order
//!
//! 1. The nouns: `ids`, `time`, `date` (and the [`calendar`] between the two), `name` (whose
//!    [`Resolved`] is how a request names a directory) and `entry`. `version` says how a file is
//!    written again, and [`lease`] how it is locked.
//! 2. `error`, which tells a definite [`FsError`] from a [`RpcError`] to get any answer.
//! 3. What clients ask of the tree: [`read`] and [`write`](mod@write). [`by_path`] and `lineage`
//!    save a request when the client has never seen the directory.
//! 4. [`txn`]: what the coordinator and the shards say to each other during a move.
//! 5. Contents: [`volume`] says where blocks are, [`block`] reads and writes them, [`fetch`] brings
//!    them from another region, and [`upkeep`] says when to copy and erase them.
//! 6. The cluster: `map`, [`node`] and [`registry`]; and for those who watch it, [`vitals`] and
//!    [`inspect`].
//! 7. Who may do what: `access`, [`permissions`], `role` and `redact`. [`Method`] lists every call
//!    there is, with the credential that it needs.

mod access;
pub mod backup;
pub mod block;
mod bound;
pub mod busiest;
pub mod by_path;
pub mod calendar;
mod call;
pub mod changes;
pub mod codec;
mod date;
mod descent;
mod entries;
mod entry;
mod epoch;
mod error;
pub mod fetch;
pub mod format;
pub mod generation;
mod ids;
pub mod inspect;
pub mod lease;
mod lineage;
pub mod link;
pub mod losses;
mod map;
mod name;
pub mod node;
pub mod noted;
pub mod permissions;
pub mod planted;
pub mod policy;
pub mod quota;
pub mod rack;
pub mod read;
pub mod receipts;
pub mod reconcile;
mod redact;
pub mod registry;
pub mod relay;
mod role;
mod shard_sets;
pub mod slice;
pub mod snapshot;
pub mod successors;
mod time;
pub mod token;
pub mod transition;
pub mod txn;
pub mod unfinished;
pub mod upgrade;
pub mod upkeep;
mod version;
pub mod vitals;
pub mod volume;
pub mod when;
pub mod witness;
pub mod write;
mod xattrs;

pub use access::{Access, User};
pub use bound::Bound;
pub use call::{Call, FORWARD, Method};
pub use date::{Date, DateOffset};
pub use descent::Descent;
pub use entries::Entries;
pub use entry::{
    Contents, Directory, Entry, File, Kind, Layout, MAX_ALL_HOLE_BYTES, MAX_EARLIER_BRANCHES,
    MAX_INLINE_BYTES, MAX_REPEATED_SPANS, MAX_SPANS, MAX_SYMLINK_BYTES, NumberedSpan, Span,
    SpanDigest, Special, Stored, Times,
};
pub use epoch::PrimaryEpoch;
pub use error::{FsError, RpcError};
pub use ids::{
    ClientId, ClusterId, CoordinatorEpoch, DirId, DiskId, FileId, GroupId, LeaseId, NodeId,
    RegionId, Serial, ShardCount, ShardId, SnapshotId, TxnId, VolumeId,
};
pub use map::{ClusterMap, Node, NodeKind, Region, RegionState};
pub use name::{MAX_DEPTH, MAX_NAME_BYTES, Name, Place, Resolved};
pub use redact::{Redact, is_closed_to};
pub use role::Role;
pub use shard_sets::ShardSets;
pub use time::{Time, Timed};
pub use token::IdToken;
pub use version::{Branch, Extent, Fork, Inode, InodeNumber, InodeSalt, Tail, Version};
pub use xattrs::{DIGESTS_XATTR, MAX_XATTR_BYTES, XattrChange, Xattrs, is_s3_xattr, s3_tag};

/// A hash map that iterates in the same order on every run, as the simulator needs.
pub type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;

/// A hash set that iterates in the same order on every run.
pub type HashSet<K> = std::collections::HashSet<K, foldhash::fast::FixedState>;

#[cfg(test)]
tidewater_formats::test!();
