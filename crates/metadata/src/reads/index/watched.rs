//! The one place where directories leave the index because they have changed, and where their watchers are told.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_kv::{KvError, Scan, State, ValueRef, Write};
use tidewater_namespace::shard::WholeDirectory;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::{DirId, HashMap};

use super::ShardIndex;
use super::flat::FlatDirectory;
use crate::feed::Feeds;

/// The state that a shard applies its log to.
pub struct Watched<'a> {
    state: &'a mut dyn State,
    directories: &'a mut HashMap<DirId, Arc<FlatDirectory>>,
    feeds: &'a Feeds,
}

impl ShardIndex {
    /// All writes to the shard's rows must go through this. No reader can be in the index meanwhile.
    pub fn watch<'a>(&'a mut self, state: &'a mut dyn State, feeds: &'a Feeds) -> Watched<'a> {
        Watched { state, directories: self.directories.get_mut(), feeds }
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default would hide the state's own method")]
impl State for Watched<'_> {
    fn write(&mut self, key: &[u8], write: Write) {
        if let Some(dir) = WholeDirectory::changed_by(key)
            && !planted::is(Bug::KeepChangedDirectory)
        {
            self.directories.remove(&dir);
            self.feeds.wake(dir);
        }
        self.state.write(key, write);
    }

    fn get(&self, key: &[u8]) -> Result<Option<ValueRef<'_>>, KvError> {
        self.state.get(key)
    }

    fn get_alone(&self, key: &[u8]) -> Result<Option<ValueRef<'_>>, KvError> {
        self.state.get_alone(key)
    }

    fn get_in_memory(&self, key: &[u8]) -> Option<Option<ValueRef<'_>>> {
        self.state.get_in_memory(key)
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        self.state.scan(from, to)
    }

    fn scan_since(&self, from: &[u8], to: &[u8], time: u64) -> Scan<'_> {
        self.state.scan_since(from, to, time)
    }

    fn scan_queue(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        self.state.scan_queue(from, to)
    }

    fn note_absent(&mut self, key: &[u8]) {
        self.state.note_absent(key);
    }

    fn has_rows(&self, key: &[u8], rows: usize) -> bool {
        self.state.has_rows(key, rows)
    }

    fn note(&self, key: &[u8]) -> Option<Bytes> {
        self.state.note(key)
    }

    fn keep_note(&self, key: &[u8], note: &dyn Fn() -> Bytes) {
        self.state.keep_note(key, note);
    }

    fn detach(&self, key: &[u8]) -> Option<Box<dyn State + Send>> {
        self.state.detach(key)
    }
}
