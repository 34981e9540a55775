//! The rows of a listing that also gives the kernel each entry's inode, which saves it a lookup (`READDIRPLUS`).
//!
//! Some rows must come without one, and the FUSE library has no way to say that. But the kernel lists a row with an
//! impossible size, and forgets its inode at once. Those forgets must not count against a real inode of that number.

use std::collections::HashMap;
use std::ffi::OsStr;

use fuser::{FileAttr, Generation, ReplyDirectoryPlus};
use parking_lot::Mutex;

use crate::attributes::{Attributes, Lifetimes};
use crate::inodes::Ino;

/// How often the kernel is yet to forget each number that it was shown and not given.
#[derive(Default)]
pub struct BareRows(Mutex<HashMap<Ino, u64>>);

/// Returns whether there was room. The listing goes on at `next`.
pub fn add_row(reply: &mut ReplyDirectoryPlus, next: u64, name: &OsStr, given: Attributes) -> bool {
    let (Lifetimes { name: entry, attributes }, shown) = (given.lifetimes, FileAttr::from(given));
    !reply.add_with_ttls(shown.ino, next, name, &attributes, &entry, &shown, Generation(0))
}

impl BareRows {
    /// Like [`add_row`], but the kernel keeps nothing of it.
    pub fn add(
        &self,
        reply: &mut ReplyDirectoryPlus,
        next: u64,
        name: &OsStr,
        mut shown: Attributes,
    ) -> bool {
        shown.stat.size = u64::MAX;
        let fits = add_row(reply, next, name, shown);
        // The kernel only ever lists the dots.
        if fits && name != "." && name != ".." {
            *self.0.lock().entry(shown.ino).or_default() += 1;
        }
        fits
    }

    /// How many of the `lookups` that the kernel has forgotten were real.
    pub fn forget(&self, number: Ino, lookups: u64) -> u64 {
        let mut expected = self.0.lock();
        let bare = expected.remove(&number).unwrap_or(0);
        if bare > lookups {
            expected.insert(number, bare - lookups);
        }
        lookups.saturating_sub(bare)
    }
}
