//! The changes between two flushes.
//!
//! Every read looks here first, and nearly always in vain, so keys are found by their hash. The table's slots are
//! small, since each of a node's hundreds of groups has a layer, and they share the processor's cache.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::order::Order;
pub use crate::records::Change;
use crate::records::{RecordId, Records};
use crate::{IN_RUN, Write};

/// What a changed key costs in memory beyond its record: its slot in a table that may be half empty, and its place
/// in an order that may be too.
const CHANGE_OVERHEAD_BYTES: usize = 64;

/// A layer begins with the room that the last one needed, up to this. A guess: a shard's share of a busy node's changes.
const MAX_FIRST_BYTES: usize = 256 << 10;
const MAX_FIRST_KEYS: usize = 1792;

#[derive(Clone, Default)]
pub struct Layer {
    records: Records,
    slots: HashTable<Slot>,
    /// Users choose the names in keys, so they must not know which collide.
    hasher: RandomState,
    /// Of the keys outside runs, and of those in runs, which sort later. Listings scan the second all the time,
    /// and need not pay for the first. They may also have keys that have gone again.
    orders: [Order; 2],
    /// How many keys have been added, even those that have gone again.
    keys: usize,
    /// The bytes and the keys to make room for at the first write.
    expected: (usize, usize),
}

#[derive(Clone, Copy)]
struct Slot {
    /// All bits but the lowest are the key's hash. That one is [`IS_NEW`].
    bits: u32,
    record: RecordId,
}

/// The key is absent below, so that deleting it need leave no trace.
const IS_NEW: u32 = 1;

/// The table goes by the lowest bits and by the highest.
fn widened(bits: u32) -> u64 {
    u64::from(bits >> 1) | u64::from(bits & !IS_NEW) << u32::BITS
}

fn is_in_run(key: &[u8]) -> bool {
    key.first().is_some_and(|tag| tag & IN_RUN != 0)
}

impl Layer {
    /// An empty layer, which is likely to get as many changes as this one has.
    pub fn successor(&self) -> Layer {
        let bytes = MAX_FIRST_BYTES.min(self.records.size_bytes() / 4 * 5);
        Layer { expected: (bytes, MAX_FIRST_KEYS.min(self.slots.len())), ..Layer::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// About how much memory it takes. This never falls.
    pub fn size_bytes(&self) -> usize {
        self.keys * CHANGE_OVERHEAD_BYTES + self.records.size_bytes()
    }

    /// Starts to load what any write touches into the processor's cache.
    pub fn prefetch(&self) {
        if self.keys > 0 {
            self.records.prefetch_end();
            self.orders.iter().for_each(Order::prefetch_end);
        }
    }

    pub fn write(&mut self, key: &[u8], write: Write) {
        let (value, is_new) = match write {
            Write::Put(value) => (Some(value), false),
            Write::Insert(value) => (Some(value), true),
            Write::Delete => (None, false),
        };
        if self.keys == 0 {
            self.records = Records::with_capacity(self.expected.0);
            self.slots = HashTable::with_capacity(self.expected.1);
        }
        let hash = self.hash(key);
        let Layer { records, slots, orders, keys, .. } = self;
        let is_match = |slot: &Slot| slot.bits & !IS_NEW == hash && records.key(slot.record) == key;
        match slots.entry(widened(hash), is_match, |slot| widened(slot.bits)) {
            Entry::Occupied(old) if value.is_none() && old.get().bits & IS_NEW != 0 => {
                records.remove(old.remove().0.record);
                self.tidy_orders();
            }
            Entry::Occupied(old) => records.set(old.get().record, value),
            Entry::Vacant(place) => {
                let record = records.add((key, value));
                place.insert(Slot { bits: hash | u32::from(is_new), record });
                orders[usize::from(is_in_run(key))].add(records, key, record);
                *keys += 1;
            }
        }
    }

    /// Nothing if `key` is unchanged. Otherwise its new value, or that it is deleted.
    pub fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        if self.is_empty() {
            return None;
        }
        let hash = self.hash(key);
        let is_match =
            |slot: &Slot| slot.bits & !IS_NEW == hash && self.records.key(slot.record) == key;
        let slot = self.slots.find(widened(hash), is_match)?;
        self.records.change(slot.record).map(|(_, value)| value)
    }

    /// The records of all changes, in key order.
    pub fn all(&self) -> Vec<RecordId> {
        self.records.prefetch_all();
        let mut all = Vec::with_capacity(self.orders.iter().map(Order::len).sum());
        self.orders.iter().for_each(|order| all.extend(order.range(&self.records, &[], None)));
        all
    }

    /// The changes in those records.
    pub fn changes(&self, records: &[RecordId]) -> impl Iterator<Item = Change<'_>> {
        records.iter().filter_map(|&record| self.records.change(record))
    }

    /// Those of them that have replaced an earlier change.
    pub fn rewritten(&self, records: &[RecordId]) -> impl Iterator<Item = Change<'_>> {
        let rewritten = records.iter().filter(|&&record| self.records.is_rewritten(record));
        rewritten.filter_map(|&record| self.records.change(record))
    }

    /// The changes from `from` up to `to`, or to the last, in key order.
    pub fn range<'a>(
        &'a self,
        from: &[u8],
        to: Option<&[u8]>,
    ) -> impl Iterator<Item = Change<'a>> + use<'a> {
        let part = |order: &'a Order, is_reached: bool| {
            let is_needed = is_reached && order.len() > 0;
            is_needed.then(|| order.range(&self.records, from, to)).into_iter().flatten()
        };
        let [plain, in_runs] = &self.orders;
        let records = part(plain, !is_in_run(from)).chain(part(in_runs, to.is_none_or(is_in_run)));
        records.filter_map(|record| self.records.change(record))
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

    fn hash(&self, key: &[u8]) -> u32 {
        self.hasher.hash_one(key) as u32 & !IS_NEW
    }

    /// Sees to it that no scan steps over many more keys that have gone than there are keys.
    fn tidy_orders(&mut self) {
        let Layer { records, slots, orders, .. } = self;
        if orders.iter().map(Order::len).sum::<usize>() > 2 * slots.len() {
            orders.iter_mut().for_each(|it| it.retain(|record| records.change(record).is_some()));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Short keys, and long ones that differ only after their first 28 bytes. Half are in runs.
    fn key() -> impl Strategy<Value = Vec<u8>> {
        (
            prop_oneof![Just(1), Just(IN_RUN)],
            prop_oneof![Just(0), Just(1), Just(15), Just(27)],
            vec(0..3u8, 0..5),
        )
            .prop_map(|(tag, same, rest)| [vec![tag; same], rest].concat())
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
            assert!(layer.changes(&layer.all()).map(|(key, _)| key).eq(model.keys()));
        }
    }

    #[test]
    fn keys_that_nobody_has_scanned_come_out_in_order() {
        let (mut layer, key) = (Layer::default(), |number: u32| number.to_be_bytes());
        (0..5000).for_each(|number| layer.write(&key(number * 7919 % 5000), Write::Delete));
        assert!(layer.range(&key(10), None).map(|it| it.0.to_vec()).eq((10..5000).map(key)));
    }
}
