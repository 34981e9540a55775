//! Copying what is sound out of a damaged store, into the one that takes its place.
//!
//! A bad block cannot be taken out of one of fjall's tables, and every compaction that meets it fails.
//! But it harms only the keys that it holds, and the other replicas may each have a bad block elsewhere.
//!
//! A store that does not even open is [rebuilt](rebuild) instead.

use std::fs;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;

use super::rebuild::{self, LeftOut};
use super::recovery::{Workers, recover};
use super::{DiskStore, trouble};
use crate::{Batch, CorruptionGuard, Trouble};

/// How much is copied with one write.
const BATCH_BYTES: usize = 1 << 20;

/// A damaged store, and the new one that is being filled from it.
pub struct Salvage {
    old: DiskStore,
    new: DiskStore,
}

impl Salvage {
    /// Makes a store in `draft`, with what `choose` copies from that of `ward`.
    pub(super) fn run(
        ward: &CorruptionGuard,
        draft: &Path,
        memory_bytes: u64,
        choose: impl Fn(&Salvage) -> Result<(), Trouble>,
    ) -> Result<(), Trouble> {
        let store = |opened| DiskStore::new(ward.clone(), opened);
        let old = match ward.judge(|it| recover(it, memory_bytes, Workers::None)) {
            Err(trouble) if trouble.is_damage() => return rebuild(ward, draft, memory_bytes),
            opened => store(opened?),
        };
        let new = store(recover(draft, memory_bytes, Workers::Usual).map_err(Trouble::excused)?);
        let salvage = Salvage { old, new };
        choose(&salvage).map_err(Trouble::excused)?;
        salvage.new.sync().map_err(|error| trouble(error).excused())
    }

    /// The old keys in a range, as far as they can be read.
    pub fn keys(&self, keys: Range<Bytes>) -> Vec<Bytes> {
        let found = self.old.tree.keys.range(keys).map_while(|pair| pair.key().ok());
        found.map(|key| Bytes::copy_from_slice(&key)).collect()
    }

    /// The old value at `key`, unless it has none or that is damaged.
    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Trouble> {
        let value = self.unless_damaged(|| self.old.tree.keys.get(key))?;
        Ok(value.flatten().map(|value| Bytes::copy_from_slice(&value)))
    }

    /// Copies all of `keys`, or none if any is damaged, and says whether it did.
    pub fn copy(&self, keys: Range<Bytes>) -> Result<bool, Trouble> {
        let pairs = || self.old.tree.keys.range(keys.clone()).map(fjall::Guard::into_inner);
        if self.unless_damaged(|| pairs().try_for_each(|pair| pair.map(drop)))?.is_none() {
            return Ok(false);
        }
        let (mut batch, mut bytes) = (Batch::new(), 0);
        for pair in pairs() {
            let (key, value) = pair.map_err(trouble)?;
            bytes += key.len() + value.len();
            batch.push((Bytes::copy_from_slice(&key), Some(Bytes::copy_from_slice(&value))));
            if bytes >= BATCH_BYTES {
                self.new.commit(&std::mem::take(&mut batch)).map_err(trouble)?;
                bytes = 0;
            }
        }
        self.new.commit(&batch).map(|()| true).map_err(trouble)
    }

    /// Sets a key in the new store.
    pub fn put(&self, key: Bytes, value: Bytes) -> Result<(), Trouble> {
        self.new.commit(&vec![(key, Some(value))]).map_err(trouble)
    }

    fn unless_damaged<T>(&self, read: impl Fn() -> fjall::Result<T>) -> Result<Option<T>, Trouble> {
        match self.old.tree.ward.judge(|_| read().map_err(trouble)) {
            Err(trouble) if trouble.is_damage() => Ok(None),
            read => read.map(Some),
        }
    }
}

/// Makes a store in `draft` of the files of the ward's, which does not open.
fn rebuild(ward: &CorruptionGuard, draft: &Path, memory_bytes: u64) -> Result<(), Trouble> {
    let attempt = |left_out| {
        ward.judge(|old| {
            if draft.try_exists().map_err(Trouble::other)? {
                fs::remove_dir_all(draft).map_err(Trouble::other)?;
            }
            rebuild::copy_store(old, draft, left_out, memory_bytes)
        })
    };
    for left_out in [LeftOut::Nothing, LeftOut::Journals] {
        match attempt(left_out) {
            Err(trouble) if trouble.is_damage() => {}
            outcome => return outcome,
        }
    }
    attempt(LeftOut::Catalog)
}
