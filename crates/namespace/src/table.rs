//! Typed tables over a state machine's keys.
//!
//! A row is stored under its table's tag, followed by its [`Key`].

use std::borrow::Cow;
use std::marker::PhantomData;

use bytes::{Buf, Bytes};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_kv::{IN_RUN, KvError, State, Write, successor};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::{Time, codec};

use crate::Inspection;
use crate::key::{Key, KeyBytes};

/// Every state machine has this table.
const LEVEL_TAG: u8 = b'~';

/// Most values are shorter than this, and are encoded on the stack.
const SHORT_VALUE_BYTES: usize = 256;

/// Rows from keys `K` to values `V`.
pub struct Table<K, V> {
    tag: u8,
    row: PhantomData<fn(K) -> V>,
}

/// A table of one row.
pub type Cell<V> = Table<(), V>;

/// What a row can hold.
pub trait Value: Sized {
    /// It may use `buffer`.
    fn to_stored<'a>(&'a self, buffer: &'a mut [u8]) -> Cow<'a, [u8]>;
    fn from_stored(bytes: &[u8]) -> Result<Self, KvError>;
}

impl<V: Serialize + DeserializeOwned> Value for V {
    fn to_stored<'a>(&'a self, buffer: &'a mut [u8]) -> Cow<'a, [u8]> {
        codec::encode_in(self, buffer)
    }

    fn from_stored(bytes: &[u8]) -> Result<V, KvError> {
        decode(bytes)
    }
}

impl<K: Key, V: Value> Table<K, V> {
    /// The table stored under `tag`, which no other table of the same state machine may have.
    pub const fn new(tag: u8) -> Self {
        assert!(tag != LEVEL_TAG);
        Table { tag, row: PhantomData }
    }

    /// The first byte of its keys.
    pub const fn tag(&self) -> u8 {
        self.tag
    }

    /// The table of a group's [level](crate::level).
    pub const fn of_level() -> Self {
        Table { tag: LEVEL_TAG, row: PhantomData }
    }

    /// A table whose rows are cached in runs: all those together whose keys begin with the same id.
    pub const fn in_runs(tag: u8) -> Self {
        Table::new(tag | IN_RUN)
    }

    pub fn get(&self, state: &dyn State, key: &K) -> Result<Option<V>, KvError> {
        state.get(&self.encode(key))?.as_deref().map(V::from_stored).transpose()
    }

    /// Like [`Table::get`], but it never scans the row's run.
    pub fn get_alone(&self, state: &dyn State, key: &K) -> Result<Option<V>, KvError> {
        state.get_alone(&self.encode(key))?.as_deref().map(V::from_stored).transpose()
    }

    /// Like [`Table::get`], but only if memory has the answer.
    pub fn get_in_memory(&self, state: &dyn State, key: &K) -> Option<Result<Option<V>, KvError>> {
        Some(state.get_in_memory(&self.encode(key))?.as_deref().map(V::from_stored).transpose())
    }

    /// Whether memory has the row, or knows that there is none.
    pub fn is_in_memory(&self, state: &dyn State, key: &K) -> bool {
        state.get_in_memory(&self.encode(key)).is_some()
    }

    /// Reads a row, and returns whether it is surely absent. A rehearsal takes any row that it has yet to fetch for absent.
    pub fn rehearse_absence(&self, state: &dyn State, key: &K) -> Result<bool, KvError> {
        Ok(state.get(&self.encode(key))?.is_none() && self.is_in_memory(state, key))
    }

    /// Reads a row only so that memory has it.
    pub fn rehearse(&self, state: &dyn State, key: &K) -> Result<(), KvError> {
        state.get(&self.encode(key)).map(drop)
    }

    pub fn put(&self, state: &mut dyn State, key: &K, value: &V) {
        state.write(&self.encode(key), Write::Put(&value.to_stored(&mut [0; SHORT_VALUE_BYTES])));
    }

    /// Puts a row whose key has none. If it is deleted soon, the disk hears of neither.
    pub fn insert(&self, state: &mut dyn State, key: &K, value: &V) {
        state
            .write(&self.encode(key), Write::Insert(&value.to_stored(&mut [0; SHORT_VALUE_BYTES])));
    }

    pub fn delete(&self, state: &mut dyn State, key: &K) {
        state.write(&self.encode(key), Write::Delete);
    }

    /// See [`State::note_absent`]. `key` is a whole key, or the id that a run begins with.
    pub fn note_absent(&self, state: &mut dyn State, key: &impl Key) {
        state.note_absent(&self.encode(key));
    }

    /// See [`State::has_rows`].
    pub fn has_rows(&self, state: &dyn State, from: &impl Key, rows: usize) -> bool {
        state.has_rows(&self.encode(from), rows)
    }

    /// The [note](State::note) of the run that begins with `id`.
    pub fn note(&self, state: &dyn State, id: &impl Key) -> Option<Bytes> {
        state.note(&self.encode(id))
    }

    pub fn keep_note(&self, state: &dyn State, id: &impl Key, note: &dyn Fn() -> Bytes) {
        state.keep_note(&self.encode(id), note);
    }

    /// See [`State::detach`].
    pub fn detach(&self, state: &dyn State, id: &impl Key) -> Option<Box<dyn State + Send>> {
        state.detach(&self.encode(id))
    }

    /// Every row, in order.
    pub fn all<'a>(
        &self,
        state: &'a dyn State,
    ) -> impl Iterator<Item = Result<(K, V), KvError>> + use<'a, K, V> {
        self.scan(state, &(), &())
    }

    /// The rows whose keys begin with `prefix`, from the first whose further parts reach `from`.
    pub fn scan<'a, P: Key, F: Key>(
        &self,
        state: &'a dyn State,
        prefix: &P,
        from: &F,
    ) -> impl Iterator<Item = Result<(K, V), KvError>> + use<'a, K, V, P, F> {
        let (start, end) = self.range(prefix, from);
        state.scan(&start, &end).map(|row| row.and_then(Self::decode_row))
    }

    /// Like [`Table::scan`], where the rows that begin with `prefix` are a queue. See [`State::scan_queue`].
    pub fn queue<'a, P: Key, F: Key>(
        &self,
        state: &'a dyn State,
        prefix: &P,
        from: &F,
    ) -> impl Iterator<Item = Result<(K, V), KvError>> + use<'a, K, V, P, F> {
        let (start, end) = self.range(prefix, from);
        state.scan_queue(&start, &end).map(|row| row.and_then(Self::decode_row))
    }

    /// Like [`Table::scan`], where no row that is wanted was written by `time`. See [`State::scan_since`].
    pub fn scan_since<'a, P: Key, F: Key>(
        &self,
        state: &'a dyn State,
        prefix: &P,
        from: &F,
        time: Time,
    ) -> impl Iterator<Item = Result<(K, V), KvError>> + use<'a, K, V, P, F> {
        let (start, end) = self.range(prefix, from);
        state.scan_since(&start, &end, time.0).map(|row| row.and_then(Self::decode_row))
    }

    /// The rows whose keys begin with `prefix`, from the first whose whole key reaches `from`.
    pub fn scan_from<'a, P: Key, F: Key>(
        &self,
        state: &'a dyn State,
        prefix: &P,
        from: &F,
    ) -> impl Iterator<Item = Result<(K, V), KvError>> + use<'a, K, V, P, F> {
        let first = self.encode(prefix);
        let end = successor(&first);
        state.scan(&first.max(self.encode(from)), &end).map(|row| row.and_then(Self::decode_row))
    }

    /// Like [`Table::scan_since`], for the rows from the key `from` up to the key `to`, or to the end.
    pub fn scan_between<'a>(
        &self,
        state: &'a dyn State,
        from: &Option<K>,
        to: Option<&K>,
        time: Time,
    ) -> impl Iterator<Item = Result<(K, V), KvError>> + use<'a, K, V> {
        let end = to.map_or(KeyBytes::from_slice(&[self.tag + 1]), |to| self.encode(to));
        state.scan_since(&self.encode(from), &end, time.0).map(|row| row.and_then(Self::decode_row))
    }

    /// Adds this table's part to `page`, describing each row as `describe` does.
    pub fn inspect(
        &self,
        state: &dyn State,
        page: &mut Inspection,
        describe: impl Fn(K, V) -> Result<Option<Row>, KvError>,
    ) -> Result<(), KvError> {
        let Some(start) = page.start_of(self.tag) else { return Ok(()) };
        for row in state.scan(&start, &[self.tag + 1]) {
            let (key, value) = row?;
            if !page.takes(&key, &value) {
                break;
            }
            let (key, value) = Self::decode_row((key, value))?;
            page.rows.extend(describe(key, value)?);
        }
        Ok(())
    }

    /// The keys that begin with `prefix`, from the first whose further parts reach `from`.
    fn range(&self, prefix: &impl Key, from: &impl Key) -> (KeyBytes, Vec<u8>) {
        let mut start = self.encode(prefix);
        let end = successor(&start);
        from.write(&mut start);
        (start, end)
    }

    fn decode_row((mut key, value): (Bytes, Bytes)) -> Result<(K, V), KvError> {
        key.advance(1);
        let key = K::read(&mut key).ok_or_else(|| KvError("a key cannot be decoded".into()))?;
        Ok((key, V::from_stored(&value)?))
    }

    fn encode(&self, key: &impl Key) -> KeyBytes {
        let mut bytes = KeyBytes::new();
        bytes.push(self.tag);
        key.write(&mut bytes);
        bytes
    }
}

impl<V: Value + Default> Cell<V> {
    pub fn load(&self, state: &dyn State) -> Result<V, KvError> {
        Ok(self.get(state, &())?.unwrap_or_default())
    }
}

/// Puts tables among the samples of the formats. Rows are on the wire too, in snapshots.
macro_rules! pin_tables {
    ($($table:ident),+) => {
        #[cfg(test)]
        tidewater_formats::pin!(Wire, Metadata: |samples| { $($table.pin(samples, stringify!($table));)+ });
    };
}

#[cfg(test)]
impl<K: Key + Serialize + DeserializeOwned, V: Value> Table<K, V> {
    pub fn pin(&self, samples: &mut tidewater_formats::Samples, name: &str)
    where
        V: Serialize + DeserializeOwned,
    {
        samples.after::<V>(name, &self.example_key());
    }

    pub fn example_key(&self) -> Vec<u8> {
        self.encode(&tidewater_formats::example::<K>()).to_vec()
    }
}

pub fn decode<V: DeserializeOwned>(bytes: &[u8]) -> Result<V, KvError> {
    codec::decode(bytes).map_err(|error| KvError(error.to_string()))
}

/// The most rows that one command prunes from one table, so that no log entry takes long.
pub const PRUNE_BATCH: usize = 1024;

/// The first keys of `rows` that are `due`, and no more than one command should prune.
pub fn due_keys<K, V>(
    rows: impl Iterator<Item = Result<(K, V), KvError>>,
    due: impl Fn(&K) -> bool,
) -> impl Iterator<Item = Result<K, KvError>> {
    let keys = rows.map(|row| row.map(|(key, _)| key));
    keys.take_while(move |key| key.as_ref().map_or(true, &due)).take(PRUNE_BATCH)
}
