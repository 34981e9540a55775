//! Background work on blocks. One maintenance worker runs inside each storage node, and none is in charge.
//!
//! | Work | Who does it | What makes it resumable |
//! |---|---|---|
//! | follow a shard's `chores` | the live node with the best claim to the shard | a chore stays queued until it is done |
//! | bring a span from another region (`courier`), or many short ones (`batch_copy`) | the live node with the best claim to the span | the disks are asked first |
//! | the same by a `detour`, when no node reaches all of the span's disks | each disk's node | likewise |
//! | serve a crowded block from memory (`lending`) | the nodes with the best claims to the block | nothing need be |
//! | `fill` a successor, or a disk that has booted | that disk's node | the disks are listed first |
//! | notice a disk's `rollback` | that disk's node | the disk's generation stays behind until it is filled |
//! | find the volumes that `restarts` left without a witness | each disk's node | the disk counts as unchecked until that is logged |
//! | `mend` a block that a reader has reported | that disk's node | the next reader or the scrub finds it again |
//! | `scrub` and sweep (`reap`) a disk | that disk's node | the disk notes when each volume was scrubbed |
//! | hand back or erase the `strays` of a disk | that disk's node | the disks are asked first |
//! | follow up a region's `losses` | the live node with the best claim | the registry logs them |
//! | sift a long shard's records for its `audit` | the live node with the best claim to the shard | the node that follows up has bookmarks |
//!
//! So two workers that disagree about who is alive only repeat work. No last copy is erased: `reap` erases
//! on a logged decision that no file has the block, `strays` when it has seen the span whole without the
//! block, and nothing else erases.

mod ages;
mod arrivals;
mod audit;
mod batch_copy;
mod calls;
mod chores;
mod congestion;
mod courier;
mod detour;
mod fill;
mod gather;
mod heartbeats;
mod holding;
mod inventory;
mod kept;
mod lending;
mod levels;
mod long_link;
mod losses;
mod lost;
mod mend;
mod mirror;
mod node;
mod pace;
mod reap;
mod records;
mod relay;
mod repair;
mod replacements;
mod restarts;
mod rollback;
mod scrub;
mod slices;
mod sources;
mod strays;
mod tide;
mod unsaved;
mod volume_table;
mod worker;

pub use heartbeats::Heartbeats;
pub use mirror::{MAP_PERIOD, POLL_PERIOD};
pub use node::{NewDisks, StorageNode};
pub use volume_table::{Learned, VolumeTable};

#[cfg(test)]
tidewater_formats::test!();
