//! The changes between two flushes.
//!
//! Every read looks here first, and nearly always in vain, so keys are found by their hash. All keys
//! and values are in one buffer: one thread writes them, another flushes them and a third frees them,
//! so an allocation for each would be cold in the processor's cache at every step.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::Write;
use crate::order::{Order, Span};

/// What a changed key costs in memory beyond its own bytes: its slot in a table that may be half
/// empty, and its place in the order.
const CHANGE_OVERHEAD_BYTES: usize = 128;

/// A key, and its new value unless it is deleted.
pub type Change<'a> = (&'a [u8], Option<&'a [u8]>);

#[derive(Clone, Default)]
pub struct Layer {
    bytes: Vec<u8>,
    slots: HashTable<Slot>,
    /// Users choose the names in keys, so they must not know which collide.
    hasher: RandomState,
    /// It may also have keys that have gone again.
    order: Order,
    /// How many keys have been added, even those that have gone again.
    keys: usize,
}

/// Where a key and its value are.
#[derive(Clone)]
struct Slot {
    key: Span,
    room: Span,
    value_bytes: Option<u32>,
    /// Whether the key is absent below, so that deleting it need leave no trace.
    is_new: bool,
}

impl Slot {
    /// A value that outgrows its room moves to the end. It gets twice as much, or one that grows a
    /// little at a time would leave a copy behind each time.
    fn set(&mut self, bytes: &mut Vec<u8>, value: Option<&[u8]>) {
        if let Some(value) = value {
            let room_bytes = self.room.range().len();
            if value.len() > room_bytes {
                self.room = Span::append(bytes, value, 2 * room_bytes);
            } else {
                bytes[self.room.range()][..value.len()].copy_from_slice(value);
            }
        }
        self.value_bytes = value.map(|value| value.len() as u32);
    }

    fn value(&self) -> Option<Range<usize>> {
        let start = self.room.range().start;
        self.value_bytes.map(|bytes| start..start + bytes as usize)
    }
}

impl Layer {
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// About how much memory it takes. This never falls.
    pub fn size_bytes(&self) -> usize {
        self.keys * CHANGE_OVERHEAD_BYTES + self.bytes.len()
    }

    /// No less than all its keys and values take, if each key gets so many bytes more.
    pub fn most_bytes(&self, prefix_bytes: usize) -> usize {
        self.bytes.len() + self.slots.len() * prefix_bytes
    }

    pub fn write(&mut self, key: &[u8], write: Write) {
        let (value, is_new) = match write {
            Write::Put(value) => (Some(value), false),
            Write::Insert(value) => (Some(value), true),
            Write::Delete => (None, false),
        };
        let Layer { bytes, slots, hasher, order, keys } = self;
        let key_of = |slot: &Slot| &bytes[slot.key.range()];
        let rehash = |slot: &Slot| hasher.hash_one(key_of(slot));
        match slots.entry(hasher.hash_one(key), |slot| key_of(slot) == key, rehash) {
            Entry::Occupied(old) if value.is_none() && old.get().is_new => {
                old.remove();
                self.tidy_order();
            }
            Entry::Occupied(old) => old.into_mut().set(bytes, value),
            Entry::Vacant(place) => {
                let key = Span::append(bytes, key, 0);
                // With at least a byte of room after each, not even empty keys share a place.
                let room = Span::append(bytes, value.unwrap_or_default(), 1);
                let value_bytes = value.map(|value| value.len() as u32);
                place.insert(Slot { key, room, value_bytes, is_new });
                order.add(bytes, key);
                *keys += 1;
            }
        }
    }

    /// Nothing if `key` is unchanged. Otherwise its new value, or that it is deleted.
    pub fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        self.slot(key).map(|slot| slot.value().map(|value| &self.bytes[value]))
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
        self.order.range(&self.bytes, from, to).filter_map(|key| self.change_at(key))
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

    fn slot(&self, key: &[u8]) -> Option<&Slot> {
        if self.is_empty() {
            return None;
        }
        self.slots.find(self.hasher.hash_one(key), |slot| self.bytes[slot.key.range()] == *key)
    }

    /// Nothing if the key that was put there has gone, even if the same has been added again since.
    fn change_at(&self, place: Span) -> Option<Change<'_>> {
        let key = &self.bytes[place.range()];
        let slot = self.slots.find(self.hasher.hash_one(key), |slot| slot.key == place)?;
        Some((key, slot.value().map(|value| &self.bytes[value])))
    }

    /// Sees to it that no scan steps over more keys that have gone than there are keys.
    fn tidy_order(&mut self) {
        if self.order.len() > 2 * self.slots.len() {
            let mut order = std::mem::take(&mut self.order);
            order.retain(|key| self.change_at(key).is_some());
            self.order = order;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Short keys, and long ones that differ only after their first sixteen bytes.
    fn key() -> impl Strategy<Value = Vec<u8>> {
        (prop_oneof![Just(0), Just(15)], vec(0..3u8, 0..5))
            .prop_map(|(same, rest)| [vec![1; same], rest].concat())
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn a_layer_of_new_keys_is_a_map(steps in vec((key(), key(), 0..3), 0..1000)) {
            let (mut layer, mut model) = (Layer::default(), BTreeMap::new());
            for (key, other, kind) in steps {
                if kind == 0 && model.remove(&key).is_some() {
                    layer.write(&key, Write::Delete);
                } else if model.insert(key.clone(), other.clone()).is_some() {
                    layer.write(&key, Write::Put(&other));
                } else {
                    layer.write(&key, Write::Insert(&other));
                }
                assert_eq!(layer.get(&other), model.get(&other).map(|value| Some(&value[..])));
                let expected = model.iter().filter(|(it, _)| (&key..&other).contains(it));
                let expected = expected.map(|(key, value)| (&key[..], Some(&value[..])));
                assert!(layer.range(&key, Some(&other)).eq(expected));
            }
            assert!(layer.all().map(|(key, _)| key).eq(model.keys()));
        }
    }
}
