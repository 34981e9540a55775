//! Finding out all that some work will need from the disk, so that it can be fetched with no lock held.
//!
//! A [reader](crate::resident) stops at its first miss. A *rehearsal* goes on as if the row were absent, and its result
//! is thrown away if it missed any. So one round finds all the misses that do not depend on each other.
//!
//! No cache here holds a scan outside a run or the head of a queue. Its first rows are read once without the lock, which brings their blocks
//! into the store's own cache, and the next round may then scan the store.

use std::cell::RefCell;

use bytes::Bytes;

use crate::cache::Key;
use crate::stored::Wanted;
use crate::{KvError, Miss, Overlay, Scan, State, ValueRef, Write};

/// The rounds of one piece of work.
#[derive(Default)]
pub struct Rehearsal {
    /// Where the scans begin that earlier rounds have asked for.
    scans: Vec<Key>,
}

impl Rehearsal {
    /// Runs `read`, and gives its result unless it needed the disk. The [`Miss`] must be fetched before the next round.
    /// `read` must change nothing, and must not panic over a row that is absent.
    pub fn run<R>(
        &mut self,
        overlay: &Overlay,
        read: impl FnOnce(&dyn State) -> R,
    ) -> Result<R, Miss> {
        if !overlay.may_wait() {
            return Ok(read(overlay));
        }
        let round = Round { overlay, scans: &self.scans, wanted: RefCell::default() };
        let result = read(&round);
        let wanted = round.wanted.into_inner();
        self.scans.extend(wanted.iter().filter_map(|it| match it {
            Wanted::Scan(from, _) => Some(from.clone()),
            _ => None,
        }));
        Miss::unless_none(overlay, wanted).map(|()| result)
    }
}

struct Round<'a> {
    overlay: &'a Overlay,
    scans: &'a [Key],
    wanted: RefCell<Vec<Wanted>>,
}

impl Round<'_> {
    fn want<T>(&self, wanted: Wanted) -> Option<T> {
        self.wanted.borrow_mut().push(wanted);
        None
    }
}

impl State for Round<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<ValueRef<'_>>, KvError> {
        Ok(self.overlay.in_memory(key).unwrap_or_else(|wanted| self.want(wanted)))
    }

    fn get_alone(&self, key: &[u8]) -> Result<Option<ValueRef<'_>>, KvError> {
        let want = |_| self.want(Wanted::Row(Key::from_slice(key)));
        Ok(self.overlay.in_memory(key).unwrap_or_else(want))
    }

    fn get_in_memory(&self, key: &[u8]) -> Option<Option<ValueRef<'_>>> {
        self.overlay.get_in_memory(key)
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        let is_fetched = self.overlay.below.is_cached_to_scan(from, to)
            || self.scans.iter().any(|fetched| fetched[..] == *from);
        if is_fetched {
            return self.overlay.scan(from, to);
        }
        Box::new(self.want(Wanted::Scan(from.into(), Bytes::copy_from_slice(to))).into_iter())
    }

    fn scan_queue(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        let start = from.min(to);
        match self.overlay.below.windows.get(start, to) {
            Ok(window) => self.overlay.scan_window(window, (from, to), self),
            Err(_) => {
                let wanted = Wanted::Queue(start.into(), Bytes::copy_from_slice(to));
                Box::new(self.want(wanted).into_iter())
            }
        }
    }

    fn write(&mut self, _: &[u8], _: Write) {
        unreachable!("a rehearsal is only lent the state");
    }
}
