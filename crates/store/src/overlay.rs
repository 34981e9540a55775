//! One machine's state: its recent writes in memory, above its prefix of the store.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use bytes::Bytes;

use crate::cache::Key;
use crate::stored::{Stored, Wanted};
use crate::{Batch, Cache, Fault, Scan, Source, State, Write};

/// What a changed key costs in memory, beyond its own bytes.
const CHANGE_OVERHEAD_BYTES: usize = 112;

pub type Layer = BTreeMap<Key, Change>;

#[derive(Clone)]
pub struct Change {
    pub value: Option<Bytes>,
    /// Whether the key is absent below, so that deleting it need leave no trace.
    is_new: bool,
}

/// A write-back [`State`]. Writing to it never touches the disk.
pub struct Overlay {
    pub(crate) below: Arc<Stored>,
    dirty: Layer,
    dirty_bytes: usize,
    /// On its way to the store. Until it is there, it answers for its keys.
    flushing: Arc<Layer>,
}

/// The writes that an [`Overlay`] has handed over for the store.
pub struct Changes {
    below: Arc<Stored>,
    layer: Arc<Layer>,
}

impl Changes {
    /// Adds them to `batch`, under their prefix.
    pub fn add_to(&self, batch: &mut Batch) {
        let whole = |key: &Key| self.below.whole_key(key).into();
        batch.extend(self.layer.iter().map(|(key, change)| (whole(key), change.value.clone())));
    }

    /// Tells the cache that the store has them.
    pub fn written(&self) {
        self.below.note_written(&self.layer);
    }
}

impl Overlay {
    /// The keys of `below` that start with `prefix`, which must have a byte below 0xff. Nothing else
    /// may write to them while this is in use.
    pub fn new(below: Arc<dyn Source>, cache: Arc<Cache>, prefix: Bytes) -> Overlay {
        let below = Arc::new(Stored::new(below, cache, prefix));
        Overlay { below, dirty: Layer::new(), dirty_bytes: 0, flushing: Arc::default() }
    }

    /// About how much memory the writes since the last flush began take. Only a flush lowers it.
    pub fn dirty_bytes(&self) -> usize {
        self.dirty_bytes
    }

    /// Hands over the writes so far. Call [`Overlay::end_flush`] after [`Changes::written`].
    pub fn begin_flush(&mut self) -> Changes {
        assert!(self.flushing.is_empty(), "one flush at a time");
        self.flushing = Arc::new(std::mem::take(&mut self.dirty));
        self.dirty_bytes = 0;
        Changes { below: self.below.clone(), layer: self.flushing.clone() }
    }

    /// Forgets the writes that were handed over.
    pub fn end_flush(&mut self) {
        self.flushing = Arc::default();
    }

    /// A copy that later writes do not reach, given the store as it is at this moment.
    pub fn freeze(&self, frozen: Arc<dyn Source>) -> Overlay {
        let (dirty, flushing) = (self.dirty.clone(), self.flushing.clone());
        Overlay { below: Arc::new(self.below.within(frozen)), dirty, dirty_bytes: 0, flushing }
    }

    /// Every key from `from` on.
    pub fn scan_from(&self, from: &[u8]) -> Scan<'_> {
        self.range(from, None)
    }

    fn range(&self, from: &[u8], to: Option<&[u8]>) -> Scan<'_> {
        let stored = self.below.scan(from, to);
        let mut scan = stored.unwrap_or_else(|fault| Box::new(std::iter::once(Err(fault))));
        let bounds = (Included(from), to.map_or(Unbounded, |to| Excluded(to.max(from))));
        for layer in [&*self.flushing, &self.dirty] {
            let changes = layer.range::<[u8], _>(bounds);
            if changes.clone().next().is_some() {
                scan = cover(scan, changes);
            }
        }
        scan
    }

    /// The value at `key`, or what must be fetched to know it.
    pub(crate) fn in_memory(&self, key: &[u8]) -> Result<Option<Bytes>, Wanted> {
        match self.dirty.get(key).or_else(|| self.flushing.get(key)) {
            Some(change) => Ok(change.value.clone()),
            None => self.below.cached(key),
        }
    }
}

impl State for Overlay {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Fault> {
        self.in_memory(key).or_else(|wanted| self.below.load_value(key, &wanted))
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        self.range(from, Some(to))
    }

    fn write(&mut self, key: &[u8], write: Write) {
        let (value, is_new) = match write {
            Write::Put(value) => (Some(value), false),
            Write::Insert(value) => (Some(value), true),
            Write::Delete => (None, false),
        };
        let size = |value: &Option<Bytes>| value.as_ref().map_or(0, Bytes::len);
        match self.dirty.entry(Key::from_slice(key)) {
            Entry::Occupied(old) if value.is_none() && old.get().is_new => drop(old.remove()),
            Entry::Occupied(mut old) => {
                self.dirty_bytes += size(&value).saturating_sub(size(&old.get().value));
                old.get_mut().value = value;
            }
            Entry::Vacant(place) => {
                self.dirty_bytes += CHANGE_OVERHEAD_BYTES + key.len() + size(&value);
                place.insert(Change { value, is_new });
            }
        }
    }
}

/// Merges two ordered streams. Where both have a key, the change wins.
fn cover<'a>(
    below: Scan<'a>,
    changes: impl Iterator<Item = (&'a Key, &'a Change)> + 'a,
) -> Scan<'a> {
    let (mut below, mut changes) = (below.peekable(), changes.peekable());
    Box::new(std::iter::from_fn(move || {
        loop {
            let order = match (below.peek(), changes.peek()) {
                (Some(Ok((old, _))), Some((changed, _))) => old[..].cmp(changed),
                (None, Some(_)) => Ordering::Greater,
                (Some(Err(_)), _) | (_, None) => Ordering::Less,
            };
            match order {
                Ordering::Less => return below.next(),
                Ordering::Equal => drop(below.next()),
                Ordering::Greater => {}
            }
            if let (key, Change { value: Some(value), .. }) = changes.next()? {
                return Some(Ok((Bytes::copy_from_slice(key), value.clone())));
            }
        }
    }))
}
