//! The changes between two flushes.
//!
//! All their values are in one buffer. One thread writes them, another flushes them and a third frees
//! them, so an allocation for each would be cold in the processor's cache at every step.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound::{Excluded, Included, Unbounded};

use crate::Write;
use crate::cache::Key;

/// What a changed key costs in memory, beyond its own bytes.
const CHANGE_OVERHEAD_BYTES: usize = 112;

/// A key, and its new value unless it is deleted.
pub type Change<'a> = (&'a [u8], Option<&'a [u8]>);

#[derive(Clone, Default)]
pub struct Layer {
    slots: BTreeMap<Key, Slot>,
    values: Vec<u8>,
    /// What all the keys have cost, even those that have gone again.
    keys_bytes: usize,
}

/// Where a key's value is.
#[derive(Clone, Default)]
struct Slot {
    start: usize,
    room_bytes: usize,
    value_bytes: Option<usize>,
    /// Whether the key is absent below, so that deleting it need leave no trace.
    is_new: bool,
}

impl Slot {
    /// A value that outgrows its room moves to the end. It gets twice as much, or one that grows a
    /// little at a time would leave a copy behind each time.
    fn set(&mut self, values: &mut Vec<u8>, value: Option<&[u8]>) {
        self.value_bytes = value.map(<[u8]>::len);
        let Some(value) = value else { return };
        if value.len() > self.room_bytes {
            (self.start, self.room_bytes) = (values.len(), value.len().max(2 * self.room_bytes));
            values.resize(self.start + self.room_bytes, 0);
        }
        values[self.start..][..value.len()].copy_from_slice(value);
    }
}

impl Layer {
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// About how much memory it takes. This never falls.
    pub fn size_bytes(&self) -> usize {
        self.keys_bytes + self.values.len()
    }

    pub fn write(&mut self, key: &[u8], write: Write) {
        let (value, is_new) = match write {
            Write::Put(value) => (Some(value), false),
            Write::Insert(value) => (Some(value), true),
            Write::Delete => (None, false),
        };
        match self.slots.entry(Key::from_slice(key)) {
            Entry::Occupied(old) if value.is_none() && old.get().is_new => drop(old.remove()),
            Entry::Occupied(old) => old.into_mut().set(&mut self.values, value),
            Entry::Vacant(place) => {
                self.keys_bytes += CHANGE_OVERHEAD_BYTES + key.len();
                place.insert(Slot { is_new, ..Slot::default() }).set(&mut self.values, value);
            }
        }
    }

    /// Nothing if `key` is unchanged. Otherwise its new value, or that it is deleted.
    pub fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        self.slots.get(key).map(|slot| self.value(slot))
    }

    /// All the changes, in key order.
    pub fn all(&self) -> impl Iterator<Item = Change<'_>> {
        self.range(&[], None)
    }

    /// Those from `from` up to `to`, or to the last.
    pub fn range<'a>(
        &'a self,
        from: &[u8],
        to: Option<&[u8]>,
    ) -> impl Iterator<Item = Change<'a>> + use<'a> {
        let bounds = (Included(from), to.map_or(Unbounded, |to| Excluded(to.max(from))));
        self.slots.range::<[u8], _>(bounds).map(|(key, slot)| (&key[..], self.value(slot)))
    }

    /// A copy of the changes to keys that have `id` after their first byte.
    pub fn of_id(&self, id: [u8; 8]) -> Layer {
        let mut copy = Layer::default();
        let mut next = self.range(&[0], None).next();
        while let Some(tag) = next.map(|(key, _)| key[0]) {
            let head = [&[tag][..], &id].concat();
            for (key, value) in self.range(&head, None).take_while(|it| it.0.starts_with(&head)) {
                copy.write(key, value.map_or(Write::Delete, Write::Put));
            }
            next = tag.checked_add(1).and_then(|tag| self.range(&[tag], None).next());
        }
        copy
    }

    fn value(&self, slot: &Slot) -> Option<&[u8]> {
        slot.value_bytes.map(|bytes| &self.values[slot.start..][..bytes])
    }
}
