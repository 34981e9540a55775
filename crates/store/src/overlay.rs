//! One machine's state: its recent writes in memory, above its prefix of the store.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use bytes::Bytes;

use crate::{Batch, Fault, Scan, Source, State};

/// What a changed key costs in memory, beyond its own bytes.
const CHANGE_OVERHEAD_BYTES: usize = 96;

/// Most keys fit in this much stack, so that looking them up allocates nothing.
const SHORT_KEY_BYTES: usize = 320;

type Layer = BTreeMap<Bytes, Option<Bytes>>;

/// A write-back [`State`]. Writing to it never touches the disk.
pub struct Overlay {
    below: Arc<dyn Source>,
    prefix: Bytes,
    /// The first key after all those with the prefix.
    end: Bytes,
    dirty: Layer,
    dirty_bytes: usize,
    /// On its way to the store. Until it is there, it answers for its keys.
    flushing: Arc<Layer>,
}

/// The writes that an [`Overlay`] has handed over for the store.
pub struct Changes {
    prefix: Bytes,
    layer: Arc<Layer>,
}

impl Changes {
    /// Adds them to `batch`, under their prefix.
    pub fn add_to(&self, batch: &mut Batch) {
        let changes = self.layer.iter();
        batch.extend(changes.map(|(key, value)| (join(&self.prefix, key), value.clone())));
    }
}

impl Overlay {
    /// The keys of `below` that start with `prefix`, which must have a byte below 0xff.
    pub fn new(below: Arc<dyn Source>, prefix: Bytes) -> Overlay {
        let raised = prefix.iter().rposition(|&byte| byte < 0xff).expect("a prefix has an end");
        let end = join(&prefix[..raised], &[prefix[raised] + 1]);
        Overlay {
            below,
            prefix,
            end,
            dirty: Layer::new(),
            dirty_bytes: 0,
            flushing: Arc::default(),
        }
    }

    /// About how much memory the writes since the last flush began take.
    pub fn dirty_bytes(&self) -> usize {
        self.dirty_bytes
    }

    /// Hands over the writes so far. Call [`Overlay::end_flush`] once the store has them.
    pub fn begin_flush(&mut self) -> Changes {
        assert!(self.flushing.is_empty(), "one flush at a time");
        self.flushing = Arc::new(std::mem::take(&mut self.dirty));
        self.dirty_bytes = 0;
        Changes { prefix: self.prefix.clone(), layer: self.flushing.clone() }
    }

    /// Forgets the writes that were handed over.
    pub fn end_flush(&mut self) {
        self.flushing = Arc::default();
    }

    /// A copy that later writes do not reach, given the store as it is at this moment.
    pub fn freeze(&self, frozen: Arc<dyn Source>) -> Overlay {
        let (dirty, flushing) = (self.dirty.clone(), self.flushing.clone());
        Overlay { dirty, flushing, ..Overlay::new(frozen, self.prefix.clone()) }
    }

    /// Every key from `from` on.
    pub fn scan_from(&self, from: &[u8]) -> Scan<'_> {
        self.range(from, None)
    }

    fn range(&self, from: &[u8], to: Option<&[u8]>) -> Scan<'_> {
        let end = to.map_or_else(|| self.end.clone(), |to| join(&self.prefix, to));
        let stored = self.below.scan(&join(&self.prefix, from), &end);
        let strip = |(key, value): (Bytes, Bytes)| (key.slice(self.prefix.len()..), value);
        let mut scan: Scan<'_> = Box::new(stored.map(move |pair| pair.map(strip)));
        let bounds = (Included(from), to.map_or(Unbounded, |to| Excluded(to.max(from))));
        for layer in [&*self.flushing, &self.dirty] {
            if !layer.is_empty() {
                scan = cover(scan, layer.range::<[u8], _>(bounds));
            }
        }
        scan
    }

    fn change(&mut self, key: Bytes, value: Option<Bytes>) {
        self.dirty_bytes +=
            CHANGE_OVERHEAD_BYTES + key.len() + value.as_ref().map_or(0, Bytes::len);
        self.dirty.insert(key, value);
    }
}

impl State for Overlay {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Fault> {
        if let Some(changed) = self.dirty.get(key).or_else(|| self.flushing.get(key)) {
            return Ok(changed.clone());
        }
        let mut buffer = [0; SHORT_KEY_BYTES];
        let Some(whole) = buffer.get_mut(..self.prefix.len() + key.len()) else {
            return self.below.get(&join(&self.prefix, key));
        };
        let (head, rest) = whole.split_at_mut(self.prefix.len());
        head.copy_from_slice(&self.prefix);
        rest.copy_from_slice(key);
        self.below.get(whole)
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        self.range(from, Some(to))
    }

    fn put(&mut self, key: Bytes, value: Bytes) {
        self.change(key, Some(value));
    }

    fn delete(&mut self, key: Bytes) {
        self.change(key, None);
    }
}

fn join(prefix: &[u8], key: &[u8]) -> Bytes {
    [prefix, key].concat().into()
}

/// Merges two ordered streams. Where both have a key, the change wins.
fn cover<'a>(
    below: Scan<'a>,
    changes: impl Iterator<Item = (&'a Bytes, &'a Option<Bytes>)> + 'a,
) -> Scan<'a> {
    let (mut below, mut changes) = (below.peekable(), changes.peekable());
    Box::new(std::iter::from_fn(move || {
        loop {
            let order = match (below.peek(), changes.peek()) {
                (Some(Ok((old, _))), Some((changed, _))) => old.cmp(changed),
                (None, Some(_)) => Ordering::Greater,
                (Some(Err(_)), _) | (_, None) => Ordering::Less,
            };
            match order {
                Ordering::Less => return below.next(),
                Ordering::Equal => drop(below.next()),
                Ordering::Greater => {}
            }
            if let (key, Some(value)) = changes.next()? {
                return Some(Ok((key.clone(), value.clone())));
            }
        }
    }))
}
