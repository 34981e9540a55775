//! How long the kernel may take each view of a draft to be.
//!
//! The kernel fills up a short read with zeros, to the length that it has. It lowers that length afterwards, but not if the mount
//! has sent any notification about the inode meanwhile, and `sendfile` then hands on the zeros. So a read into the page cache must
//! not be answered short while the kernel's length may be greater than the draft's, as it is just after a truncation.

use std::collections::HashMap;

use crate::inodes::Ino;

#[derive(Default)]
pub struct ViewLengths(HashMap<Ino, Told>);

#[derive(Default)]
struct Told {
    /// The greatest length that the kernel may have.
    most: u64,
    /// The greatest that it has been told since the last [`ViewLengths::begin_refresh`].
    lately: u64,
}

impl ViewLengths {
    /// Comes before a reply or a notification gives the kernel that `size`.
    pub fn note_told(&mut self, view: Ino, size: u64) {
        let told = self.0.entry(view).or_default();
        (told.most, told.lately) = (told.most.max(size), told.lately.max(size));
    }

    pub fn may_exceed(&self, view: Ino, size: u64) -> bool {
        self.0.get(&view).is_some_and(|it| it.most > size)
    }

    /// Comes before the kernel is made to ask for the length. Two refreshes of one draft must not overlap.
    pub fn begin_refresh(&mut self, view: Ino) {
        self.0.entry(view).and_modify(|it| it.lately = 0);
    }

    /// The kernel has been `seen` to have that length after the refresh.
    pub fn end_refresh(&mut self, view: Ino, seen: u64) {
        self.0.entry(view).and_modify(|it| it.most = it.lately.max(seen));
    }

    pub fn forget(&mut self, view: Ino) {
        self.0.remove(&view);
    }
}

#[test]
fn only_a_refresh_lowers_a_length_and_not_below_what_was_told_meanwhile() {
    let mut lengths = ViewLengths::default();
    lengths.note_told(1, 90);
    lengths.begin_refresh(1);
    lengths.note_told(1, 20);
    lengths.note_told(1, 0);
    assert!(lengths.may_exceed(1, 89) && !lengths.may_exceed(2, 0));
    lengths.end_refresh(1, 0);
    assert!(lengths.may_exceed(1, 19) && !lengths.may_exceed(1, 20));
}
