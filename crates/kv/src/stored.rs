//! One machine's prefix of the store, read through the cache.
//!
//! A flush is written to the store first, and then to whatever the cache holds of its keys. In
//! between the cache is out of date, but only for keys that the overlay still answers for.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;

use crate::cache::{Cache, Key, Known, Owner};
use crate::layer::Layer;
use crate::row::{Row, place_of};
use crate::run::{Head, Packer, head_of};
use crate::{KvError, Scan, Source};

pub struct Stored {
    source: Arc<dyn Source>,
    pub prefix: Bytes,
    cache: Arc<Cache>,
    owner: Owner,
    /// How many flushes the cache has been told of. It is locked while it is being told.
    flushes: RwLock<u64>,
}

/// What has to be read from the store.
pub enum Wanted {
    Row(Key),
    Run(Head),
}

impl Stored {
    pub fn new(source: Arc<dyn Source>, cache: Arc<Cache>, prefix: Bytes) -> Stored {
        Stored { source, prefix, owner: cache.new_owner(), cache, flushes: RwLock::new(0) }
    }

    /// The same prefix of another source.
    pub fn within(&self, source: Arc<dyn Source>) -> Stored {
        Stored::new(source, self.cache.clone(), self.prefix.clone())
    }

    /// The key as the store has it.
    pub fn whole_key(&self, key: &[u8]) -> Vec<u8> {
        [&self.prefix, key].concat()
    }

    pub fn is_slow(&self) -> bool {
        self.source.is_slow()
    }

    pub fn snapshot_to_scan(&self) -> Option<Arc<dyn Source>> {
        self.source.snapshot_to_scan()
    }

    pub fn has_run(&self, key: &[u8]) -> bool {
        let known = head_of(key).and_then(|head| self.cache.runs.peek(&(self.owner, head)));
        matches!(known, Some(Known::Whole(_)))
    }

    /// The value at `key`, or what to read for it.
    pub fn cached(&self, key: &[u8]) -> Result<Option<Bytes>, Wanted> {
        let run = head_of(key).map(|head| (head, self.cache.runs.peek(&(self.owner, head))));
        if let Some((_, Some(Known::Whole(run)))) = run {
            return Ok(run.get(key));
        }
        let row = self.cache.rows.get(&place_of(self.owner, key));
        row.and_then(|row| row.value_of(self.owner, key)).ok_or_else(|| match run {
            Some((head, None)) if self.cache.has_spare_room() => Wanted::Run(head),
            _ => Wanted::Row(Key::from_slice(key)),
        })
    }

    /// The value at `key`, for which [`Stored::cached`] has named what is `wanted`.
    pub fn load_value(&self, key: &[u8], wanted: &Wanted) -> Result<Option<Bytes>, KvError> {
        if let Wanted::Run(head) = wanted
            && let Known::Whole(run) = self.load_run(*head)?
        {
            return Ok(run.get(key));
        }
        self.load_row(key)
    }

    pub fn fetch(&self, wanted: &Wanted) -> Result<(), KvError> {
        match wanted {
            Wanted::Row(key) => self.load_row(key).map(drop),
            Wanted::Run(head) => self.load_run(*head).map(drop),
        }
    }

    /// What a scan would bring into the cache.
    pub fn wanted_to_scan(&self, from: &[u8], to: &[u8]) -> Option<Wanted> {
        let head = run_around(from, to)?;
        (!self.cache.runs.contains_key(&(self.owner, head))).then_some(Wanted::Run(head))
    }

    /// The keys from `from` up to `to`, or to the last.
    pub fn scan(&self, from: &[u8], to: Option<&[u8]>) -> Result<Scan<'_>, KvError> {
        if let Some(to) = to
            && let Some(head) = run_around(from, to)
            && let known = self.cache.runs.get(&(self.owner, head))
            && let Known::Whole(run) = known.map_or_else(|| self.load_run(head), Ok)?
        {
            let rows = run.seek(from)..run.seek(to);
            return Ok(Box::new(rows.map(move |number| Ok(run.row(number)))));
        }
        Ok(self.scan_in(&*self.source, from, to))
    }

    /// Brings the cache up to date with changes that the store has taken.
    pub fn note_written(&self, layer: &Layer) {
        let mut flushes = self.flushes.write();
        *flushes += 1;
        let changes: Vec<_> = layer.all().collect();
        for &(key, value) in &changes {
            let place = place_of(self.owner, key);
            if self.cache.rows.contains_key(&place) {
                // This fails only if the row has just been evicted.
                let _ = self.cache.rows.replace(place, Row::new(self.owner, key, value), true);
            }
        }
        for changes in changes.chunk_by(|(a, _), (b, _)| head_of(a) == head_of(b)) {
            if let Some(head) = head_of(changes[0].0)
                && let Some(Known::Whole(run)) = self.cache.runs.peek(&(self.owner, head))
            {
                let run = run.changed(changes);
                let _ = self.cache.runs.replace((self.owner, head), self.cache.finish(run), true);
            }
        }
    }

    pub fn load_row(&self, key: &[u8]) -> Result<Option<Bytes>, KvError> {
        let cache = |value: &Option<Bytes>| {
            let row = Row::new(self.owner, key, value.as_deref());
            self.cache.rows.insert(place_of(self.owner, key), row);
        };
        self.load(|| self.source.get(&self.whole_key(key)), cache)
    }

    fn load_run(&self, head: Head) -> Result<Known, KvError> {
        let read = || {
            let mut run = Packer::default();
            for row in self.scan_in(&*self.source, &head, Some(&successor(&head))) {
                let (key, value) = row?;
                run.push(&key, &value);
                if self.cache.is_too_wide(&run) {
                    break;
                }
            }
            // The copy sheds the spare capacity of vectors that grew row by row.
            Ok(self.cache.finish(run.clone()))
        };
        self.load(read, |known| self.cache.runs.insert((self.owner, head), known.clone()))
    }

    /// Caches what `read` finds, unless the cache has been told of a flush meanwhile. What was read
    /// may then be older than that flush, and nothing would ever correct it.
    fn load<T>(
        &self,
        read: impl FnOnce() -> Result<T, KvError>,
        cache: impl FnOnce(&T),
    ) -> Result<T, KvError> {
        let before = self.flushes.try_read().map(|flushes| *flushes);
        let found = read()?;
        if let Some(flushes) = self.flushes.try_read()
            && Some(*flushes) == before
        {
            cache(&found);
        }
        Ok(found)
    }

    /// Scans this prefix of `source`, past the cache.
    pub fn scan_in<'a>(
        &'a self,
        source: &'a dyn Source,
        from: &[u8],
        to: Option<&[u8]>,
    ) -> Scan<'a> {
        let end = to.map_or_else(|| successor(&self.prefix), |to| self.whole_key(to));
        let strip = |(key, value): (Bytes, Bytes)| (key.slice(self.prefix.len()..), value);
        Box::new(source.scan(&self.whole_key(from), &end).map(move |row| row.map(strip)))
    }
}

/// The run that has all the keys from `from` up to `to`, if one does.
fn run_around(from: &[u8], to: &[u8]) -> Option<Head> {
    head_of(from).filter(|head| *to <= *successor(head))
}

/// The lowest key above all that begin with `prefix`, which must have a byte below 0xff.
pub fn successor(prefix: &[u8]) -> Vec<u8> {
    let raised = prefix.iter().rposition(|&byte| byte < 0xff).expect("a prefix has an end");
    [&prefix[..raised], &[prefix[raised] + 1]].concat()
}
