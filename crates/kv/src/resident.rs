//! Reading without waiting for the disk.
//!
//! A reader that waits for the disk holds up its thread. It also holds its group's lock, so the writer
//! waits, and all later readers behind the writer. So a reader gives up at the first miss, has that
//! fetched with no lock held, and begins again. If it knows what else it will need, it asks for that
//! before it gives up, and all of it is fetched together.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;

use crate::cache::Key;
use crate::stored::{Stored, Wanted};
use crate::{KvError, NotAtHand, Overlay, Scan, State, ValueRef};

/// What a read needed and the cache did not have.
pub struct Miss {
    stored: Arc<Stored>,
    wanted: Vec<Wanted>,
}

impl Miss {
    pub(crate) fn unless_none(overlay: &Overlay, wanted: Vec<Wanted>) -> Result<(), Miss> {
        if wanted.is_empty() { Ok(()) } else { Err(Miss { stored: overlay.below.clone(), wanted }) }
    }

    /// Brings it into the cache. This blocks, and needs no lock on the overlay.
    pub fn fetch(mut self) -> Result<(), KvError> {
        if self.wanted.len() > 1 {
            // The disk then reads all of it at once.
            let _ = self.try_fetch();
        }
        self.wanted.iter().try_for_each(|wanted| self.stored.fetch(wanted))
    }

    /// Brings into the cache as much of it as needs no wait for the disk, and has the disk begin to read the rest.
    pub fn try_fetch(&mut self) -> Result<(), NotAtHand> {
        let mut worst = None;
        self.wanted.retain(|wanted| {
            let lack = self.stored.try_fetch(wanted).err();
            worst = worst.max(lack);
            lack.is_some()
        });
        worst.map_or(Ok(()), Err)
    }
}

impl Overlay {
    /// Runs `read`, unless it needs a row or a run from the disk. Scans that no
    /// cache could answer still go to the store.
    pub fn if_resident<R>(&self, read: impl FnOnce(&dyn State) -> R) -> Result<R, Miss> {
        if !self.may_wait() {
            return Ok(read(self));
        }
        let resident = Resident { overlay: self, wanted: RefCell::default() };
        let result = read(&resident);
        Miss::unless_none(self, resident.wanted.into_inner()).map(|()| result)
    }
}

struct Resident<'a> {
    overlay: &'a Overlay,
    wanted: RefCell<Vec<Wanted>>,
}

impl Resident<'_> {
    /// The fault only ends the read. Nobody sees it.
    fn give_up(&self, wanted: Wanted) -> KvError {
        self.wanted.borrow_mut().push(wanted);
        KvError(String::new())
    }
}

impl State for Resident<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<ValueRef<'_>>, KvError> {
        self.overlay.in_memory(key).map_err(|wanted| self.give_up(wanted))
    }

    fn get_alone(&self, key: &[u8]) -> Result<Option<ValueRef<'_>>, KvError> {
        self.overlay.in_memory(key).map_err(|_| self.give_up(Wanted::Row(Key::from_slice(key))))
    }

    fn get_in_memory(&self, key: &[u8]) -> Option<Option<ValueRef<'_>>> {
        self.overlay.get_in_memory(key)
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        match self.overlay.below.wanted_to_scan(from, to) {
            Some(wanted) => Box::new(std::iter::once(Err(self.give_up(wanted)))),
            None => self.overlay.scan(from, to),
        }
    }

    fn scan_since(&self, from: &[u8], to: &[u8], time: u64) -> Scan<'_> {
        self.overlay.scan_unflushed(from, to, time).unwrap_or_else(|| self.scan(from, to))
    }

    fn has_rows(&self, key: &[u8], rows: usize) -> bool {
        self.overlay.has_rows(key, rows)
    }

    fn note(&self, key: &[u8]) -> Option<Bytes> {
        self.overlay.note(key)
    }

    fn keep_note(&self, key: &[u8], note: &dyn Fn() -> Bytes) {
        self.overlay.keep_note(key, note);
    }

    fn detach(&self, key: &[u8]) -> Option<Box<dyn State + Send>> {
        self.overlay.detach(key)
    }

    fn write(&mut self, _: &[u8], _: crate::Write) {
        unreachable!("a reader is only lent the state");
    }
}
