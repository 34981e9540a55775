//! Where in memory the last read of each directory went, so that a batch of reads can wait for all its misses at once.

use std::hash::BuildHasher;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::fast::FixedState;
use smallvec::SmallVec;
use tidewater_buffers::{Footprint, prefetch};
use tidewater_protocol::read::Scope;
use tidewater_protocol::{Method, codec};

/// They take 12 MB, once a crowd has come. This is twice the directories of the main job.
const SLOTS: usize = 1 << 16;

/// Directories that share a slot push each other out.
#[derive(Default)]
pub struct Footprints(OnceLock<Box<[Slot]>>);

#[derive(Default)]
#[repr(align(64))]
pub struct Slot {
    subject: AtomicU64,
    /// Of finding the directory by its path, and of reading it.
    pub way: Footprint<3>,
    pub read: Footprint<20>,
}

/// A hash of a call's method and its directory.
#[derive(Clone, Copy)]
pub struct Subject(u64);

impl Subject {
    fn of(method: Method, message: &[u8]) -> Option<Subject> {
        let (hasher, number) = (FixedState::default(), method as u8);
        Some(Subject(match method {
            Method::LookupByPath | Method::ListByPath => {
                hasher.hash_one((number, codec::peek::<Vec<&[u8]>>(message)?.1))
            }
            Method::Lookup | Method::List | Method::StatDir => {
                hasher.hash_one((number, codec::peek::<Scope>(message)?.0.dir.id))
            }
            _ => return None,
        }))
    }
}

impl Footprints {
    pub fn prefetch<'a>(&self, calls: impl Iterator<Item = (Method, &'a [u8])>) {
        self.0.get_or_init(|| (0..SLOTS).map(|_| Slot::default()).collect());
        let subjects = calls.filter_map(|(method, message)| Subject::of(method, message));
        let slots = subjects.filter_map(|subject| Some((subject, self.slot(subject)?)));
        let slots: SmallVec<[_; 32]> = slots.inspect(|(_, slot)| prefetch(*slot)).collect();
        for (_, slot) in slots.iter().filter(|(it, slot)| slot.subject.load(Relaxed) == it.0) {
            slot.way.prefetch();
            slot.read.prefetch();
        }
    }

    /// Gives a call's subject the slot that it falls on.
    pub fn claim(&self, method: Method, message: &[u8]) -> Option<Subject> {
        let subject = Subject::of(method, message)?;
        let owner = &self.slot(subject)?.subject;
        if owner.load(Relaxed) != subject.0 {
            owner.store(subject.0, Relaxed);
        }
        Some(subject)
    }

    pub fn slot(&self, subject: Subject) -> Option<&Slot> {
        Some(&self.0.get()?[subject.0 as usize % SLOTS])
    }
}
