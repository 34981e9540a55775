//! Backups that no command and no bug of the metadata nodes can reach.
//!
//! Blocks never change, and a storage node with `keep_erased` holds on to erased ones for a time. So a copy of the metadata at
//! one instant is a backup for that long: a block that the instant lists can only be erased later. journal/backups.md has the argument.
//!
//! * [`create`] writes that copy to a local directory, as sorted `table`s and at last a [`Manifest`]. It copies the `trees`, and
//!   then asks the `homes` of their files for layouts, and whether one of the `keepers` has the blocks.
//! * A [`Backup`] reads the directory, and a [`Walk`] goes through its tree.
//! * [`StorageNodes`] gets the bytes. It needs no metadata node.

mod backup;
mod contents;
mod create;
mod directory;
mod homes;
mod keepers;
mod manifest;
mod source;
mod storage_nodes;
mod table;
mod trees;
mod walk;

pub use backup::{Backup, Dir, Item};
pub use create::{Progress, create};
pub use manifest::{Manifest, Plan};
pub use storage_nodes::StorageNodes;
pub use walk::{Step, Walk};
