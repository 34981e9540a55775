//! Erasure coding, page checksums, and the disks that hold blocks. Nothing here knows of a network.
//!
//! * A [`CodedSpan`] is a span cut into [`Block`]s, and [`rebuild`] gets lost ones back.
//! * A [cross-checksum](cross_checksum) holds a writer to one text for each span.
//! * [`Pages`] are bytes of a block that are known to match their checksums. A reader also [authenticates](Pages::authenticate) them.
//! * A [`Disk`] keeps blocks within its cap, and enforces epochs. It packs the short ones into
//!   [segments](segment), and touches nothing except through a [`FileSystem`]. It can keep erased blocks for a time.

mod block_files;
mod code;
pub mod cross_checksum;
mod disk;
mod epochs;
mod file_system;
mod fingerprint;
#[cfg(test)]
mod formats;
mod generation;
#[cfg(target_arch = "x86_64")]
mod gfni;
mod hash_tree;
mod held;
mod identity;
mod kept;
mod layout;
pub mod name;
mod packs;
mod page_hashes;
mod pages;
mod scan;
pub mod scrub_times;
pub mod segment;
mod side_by_side;
mod space;
mod span;
mod store;
mod subdirectory;
mod sweep_mark;
pub mod testimony;

pub use code::rebuild;
pub use disk::Disk;
pub use file_system::{FileSystem, LocalDirectory, OpenFile, Wait, WrittenFile};
pub use identity::{OpenError, REVOKED_FILE};
pub use pages::{Block, Pages, crc32c, crc32c_extend, rebind_sums};
pub use scrub_times::ScrubTimes;
pub use space::{SLACK_DIVISOR, Usage};
pub use span::{CodedSpan, Piece, pieces};
pub use sweep_mark::SweepMark;
