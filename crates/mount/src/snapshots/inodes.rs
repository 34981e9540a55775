//! The inodes in snapshots that the kernel knows. Each stands for one entry, for good.
//!
//! The kernel decides how many there are. It forgets them when it needs the room, and takes several
//! times as much for each as this table does.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tidewater_client::{DirId, Id, Stat};
use tidewater_protocol::snapshot::SNAPSHOTS_NAME;

use crate::error::{Error, Result};
use crate::inodes::{self, Ino, Place, ROOT};

/// From here up to the sign bit, no live entry has its number.
const FIRST_INODE: Ino = 3 << 61;
const COUNT: Ino = 1 << 61;

/// Whether `ino` is `/.snapshots`, or anything below that.
pub fn is_in_snapshots(ino: Ino) -> bool {
    (FIRST_INODE..FIRST_INODE + COUNT).contains(&ino)
}

/// Whether a lookup of `name` in `parent` ends there.
pub fn leads_to_snapshots(parent: Ino, name: &OsStr) -> bool {
    is_in_snapshots(parent) || (parent == ROOT && name.as_encoded_bytes() == SNAPSHOTS_NAME)
}

/// The number of an entry in a snapshot, which is the same on every mount. The kernel knows its inode
/// by that number too.
pub fn number_of(stat: &Stat) -> Ino {
    match stat.id {
        Id::Directory(DirId::ROOT) => inodes::number_of(stat),
        _ => FIRST_INODE + inodes::number_of(stat) % COUNT,
    }
}

pub struct Inode {
    pub place: Place,
    pub stat: Stat,
    has_been_read: AtomicBool,
}

impl Inode {
    /// Whether the kernel may have pages of it.
    pub fn has_been_read(&self) -> bool {
        self.has_been_read.load(Ordering::Relaxed)
    }

    pub fn set_read(&self) {
        self.has_been_read.store(true, Ordering::Relaxed);
    }
}

/// Each with how often the kernel was given it, less how often it has forgotten it.
#[derive(Default)]
pub struct Inodes(HashMap<Ino, (Arc<Inode>, u64)>);

impl Inodes {
    /// Counts a lookup that has found `stat` at `place`.
    pub fn found(&mut self, place: Place, stat: Stat) -> Result<Ino> {
        let new = || Inode { place: place.clone(), stat, has_been_read: false.into() };
        let ino = number_of(&stat);
        let (inode, lookups) = self.0.entry(ino).or_insert_with(|| (Arc::new(new()), 0));
        // Two numbers meet once in 2^61, and must not share pages then.
        if inode.place != place {
            return Err(Error(libc::EIO));
        }
        *lookups += 1;
        Ok(ino)
    }

    pub fn forget(&mut self, ino: Ino, forgotten: u64) {
        let Some((_, lookups)) = self.0.get_mut(&ino) else { return };
        *lookups = lookups.saturating_sub(forgotten);
        if *lookups == 0 {
            self.0.remove(&ino);
        }
    }

    pub fn get(&self, ino: Ino) -> Result<Arc<Inode>> {
        self.0.get(&ino).map(|(inode, _)| inode.clone()).ok_or(Error::WALK_AGAIN)
    }
}
