//! One machine's state: its recent writes in memory, above its prefix of the store.

use std::cmp::Ordering;
use std::iter::Peekable;
use std::sync::{Arc, OnceLock};

use bytes::{Bytes, BytesMut};

use crate::cache::Key;
use crate::cells::Cells;
use crate::detached::Detached;
use crate::layer::{Change, Layer};
use crate::queue::Window;
use crate::records::RecordId;
use crate::run::{Head, head_of};
use crate::stored::{Stored, Wanted, successor};
use crate::{Batch, Cache, KvError, Scan, Source, State, ValueRef, Write};

/// A write-back [`State`]. Writing to it never touches the disk.
pub struct Overlay {
    pub(crate) below: Arc<Stored>,
    dirty: Layer,
    /// On its way to the store. Until it is there, it answers for its keys.
    flushing: Arc<Layer>,
    cells: Cells,
    /// No row that only the store has was written later than the first time, and none in `flushing` later than the second.
    stored_until: u64,
    flushing_until: u64,
}

/// The writes that an [`Overlay`] has handed over for the store.
pub struct Changes {
    below: Arc<Stored>,
    layer: Arc<Layer>,
    /// They are sorted by the thread that writes them.
    in_order: OnceLock<Vec<RecordId>>,
}

impl Changes {
    /// Adds them to `batch`, under their prefix.
    pub fn add_to(&self, batch: &mut Batch) {
        // They share one buffer, which saves two allocations for each.
        let mut buffer = BytesMut::with_capacity(self.layer.size_bytes());
        let mut joined = |parts: &[&[u8]]| {
            parts.iter().for_each(|part| buffer.extend_from_slice(part));
            buffer.split().freeze()
        };
        for (key, value) in self.all() {
            batch.push((joined(&[&self.below.prefix, key]), value.map(|value| joined(&[value]))));
        }
    }

    /// Tells the cache that the store has them.
    pub fn written(&self) {
        self.below.note_written(&Vec::from_iter(self.all()), self.layer.rewritten(self.in_order()));
    }

    fn all(&self) -> impl Iterator<Item = Change<'_>> {
        self.layer.changes(self.in_order())
    }

    fn in_order(&self) -> &[RecordId] {
        self.in_order.get_or_init(|| self.layer.all())
    }
}

impl Overlay {
    /// The keys of `below` that start with `prefix`, which must have a byte below 0xff. Nothing else
    /// may write to them while this is in use.
    pub fn new(below: Arc<dyn Source>, cache: Arc<Cache>, prefix: Bytes) -> Overlay {
        let below = Arc::new(Stored::new(below, cache, prefix));
        Overlay::of(below, Layer::default(), Arc::default())
    }

    fn of(below: Arc<Stored>, dirty: Layer, flushing: Arc<Layer>) -> Overlay {
        let (cells, stored_until, flushing_until) = (Cells::default(), u64::MAX, u64::MAX);
        Overlay { below, dirty, flushing, cells, stored_until, flushing_until }
    }

    /// Says that no row of the store was written later than `time`.
    pub fn stored_until(self, time: u64) -> Overlay {
        Overlay { stored_until: time, flushing_until: time, ..self }
    }

    /// See [`Source::may_wait`].
    pub fn may_wait(&self) -> bool {
        self.below.may_wait()
    }

    /// Starts to load what any command touches into the processor's cache.
    pub fn prefetch(&self) {
        self.dirty.prefetch();
        tidewater_buffers::prefetch(&*self.flushing);
        tidewater_buffers::prefetch(&*self.below);
    }

    /// About how much memory the writes since the last flush began take. Only a flush lowers it.
    pub fn dirty_bytes(&self) -> usize {
        self.dirty.size_bytes()
    }

    /// Hands over the writes so far, none of which is later than `time`. Call [`Overlay::end_flush`] after [`Changes::written`].
    pub fn begin_flush(&mut self, time: u64) -> Changes {
        assert!(self.flushing.is_empty(), "one flush at a time");
        self.flushing_until = time;
        let next = self.dirty.successor();
        self.flushing = Arc::new(std::mem::replace(&mut self.dirty, next));
        Changes {
            below: self.below.clone(),
            layer: self.flushing.clone(),
            in_order: OnceLock::new(),
        }
    }

    /// Forgets the writes that were handed over.
    pub fn end_flush(&mut self) {
        (self.flushing, self.stored_until) = (Arc::default(), self.flushing_until);
    }

    /// A copy that later writes do not reach, given the store as it is at this moment.
    pub fn freeze(&self, frozen: Arc<dyn Source>) -> Overlay {
        Overlay::of(Arc::new(self.below.within(frozen)), self.dirty.clone(), self.flushing.clone())
    }

    /// Every key from `from` on.
    pub fn scan_from(&self, from: &[u8]) -> Scan<'_> {
        self.range(from, None)
    }

    fn range(&self, from: &[u8], to: Option<&[u8]>) -> Scan<'_> {
        covered(self.below.scan(from, to), [&self.flushing, &self.dirty], from, to)
    }

    /// See [`State::scan_since`]. There is nothing if the store is needed.
    pub(crate) fn scan_unflushed(&self, from: &[u8], to: &[u8], time: u64) -> Option<Scan<'_>> {
        let layers = [&self.flushing, &self.dirty];
        (time >= self.stored_until)
            .then(|| covered(Box::new(std::iter::empty()), layers, from, Some(to)))
    }

    /// The rows of a queue, through its `window` as far as that reaches, and then from `rest`.
    pub(crate) fn scan_window<'a>(
        &'a self,
        window: Arc<Window>,
        (from, to): (&[u8], &[u8]),
        rest: &'a dyn State,
    ) -> Scan<'a> {
        let (end, to) = (Key::from_slice(window.end()), Key::from_slice(to));
        let stored = Box::new(window.rows(from).map(Ok));
        let near = covered(stored, [&self.flushing, &self.dirty], from, Some(&end));
        let beyond = (end < to).then_some((end, to)).into_iter();
        Box::new(near.chain(beyond.flat_map(|(end, to)| rest.scan(&end, &to))))
    }

    fn unflushed(&self, from: &[u8], to: &[u8]) -> impl Iterator<Item = Change<'_>> {
        self.dirty.range(from, Some(to)).chain(self.flushing.range(from, Some(to)))
    }

    /// The run of `key`, if the cache has been told of all its changes.
    fn unchanged_run(&self, key: &[u8]) -> Option<Head> {
        head_of(key).filter(|head| self.unflushed(head, &successor(head)).next().is_none())
    }

    /// The value at `key`, or what must be fetched to know it.
    pub(crate) fn in_memory(&self, key: &[u8]) -> Result<Option<ValueRef<'_>>, Wanted> {
        let &[cell] = key else { return self.in_layers_or_cache(key) };
        if let Some(known) = self.cells.get(cell) {
            return Ok(known);
        }
        self.in_layers_or_cache(key).inspect(|value| self.cells.keep(cell, value.as_deref()))
    }

    fn in_layers_or_cache(&self, key: &[u8]) -> Result<Option<ValueRef<'_>>, Wanted> {
        match self.dirty.get(key).or_else(|| self.flushing.get(key)) {
            Some(value) => Ok(value.map(ValueRef::from)),
            None => self.below.cached(key),
        }
    }
}

impl State for Overlay {
    fn get(&self, key: &[u8]) -> Result<Option<ValueRef<'_>>, KvError> {
        self.in_memory(key)
            .or_else(|wanted| Ok(self.below.load_value(key, &wanted)?.map(Into::into)))
    }

    fn get_alone(&self, key: &[u8]) -> Result<Option<ValueRef<'_>>, KvError> {
        self.in_memory(key).or_else(|_| Ok(self.below.load_row(key)?.map(Into::into)))
    }

    fn get_in_memory(&self, key: &[u8]) -> Option<Option<ValueRef<'_>>> {
        self.in_memory(key).ok()
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        self.range(from, Some(to))
    }

    fn scan_since(&self, from: &[u8], to: &[u8], time: u64) -> Scan<'_> {
        self.scan_unflushed(from, to, time).unwrap_or_else(|| self.scan(from, to))
    }

    fn scan_queue(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        match self.below.load_window(from.min(to), to) {
            Ok(window) => self.scan_window(window, (from, to), self),
            Err(fault) => Box::new(std::iter::once(Err(fault))),
        }
    }

    fn write(&mut self, key: &[u8], write: Write) {
        if let &[cell] = key {
            self.cells.forget(cell);
        }
        self.dirty.write(key, write);
    }

    fn note_absent(&mut self, key: &[u8]) {
        self.below.note_absent(key);
    }

    fn has_rows(&self, key: &[u8], rows: usize) -> bool {
        self.below.front(key).is_some_and(|front| {
            let Some(end) = &front.end else { return true };
            let deleted = self.unflushed(key, end).filter(|(_, value)| value.is_none());
            front.rows_from(key) >= rows + deleted.count()
        })
    }

    fn note(&self, key: &[u8]) -> Option<Bytes> {
        self.below.front(&self.unchanged_run(key)?)?.note.clone()
    }

    fn keep_note(&self, key: &[u8], note: &dyn Fn() -> Bytes) {
        if let Some(head) = self.unchanged_run(key) {
            self.below.keep_note(head, note);
        }
    }

    fn detach(&self, key: &[u8]) -> Option<Box<dyn State + Send>> {
        let head @ [_, id @ ..] = head_of(key)?;
        // The front comes first, so that the snapshot has every flush that the cache had been told of.
        let (seen, stored) = (self.below.see(head), self.below.clone());
        let snapshot = self.below.snapshot_to_scan()?;
        let (dirty, flushing) = (self.dirty.of_id(id), self.flushing.clone());
        Some(Box::new(Detached { id, dirty, flushing, seen, snapshot, stored }))
    }
}

/// The `stored` rows from `from` up to `to`, as `layers` change them. The last layer is the newest.
pub(crate) fn covered<'a>(
    stored: Scan<'a>,
    layers: [&'a Layer; 2],
    from: &[u8],
    to: Option<&[u8]>,
) -> Scan<'a> {
    let mut scan = stored;
    for layer in layers {
        let mut changes = layer.range(from, to).peekable();
        if changes.peek().is_some() {
            scan = cover(scan, changes);
        }
    }
    scan
}

/// Merges two ordered streams. Where both have a key, the change wins.
fn cover<'a>(
    below: Scan<'a>,
    mut changes: Peekable<impl Iterator<Item = Change<'a>> + 'a>,
) -> Scan<'a> {
    let mut below = below.peekable();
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
            if let (key, Some(value)) = changes.next()? {
                return Some(Ok((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value))));
            }
        }
    }))
}
