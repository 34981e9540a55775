//! The first rows of queues, such as the versions that wait to be pruned.
//!
//! Each shard's queues are looked at every few seconds, and nearly always nothing is due. The store has no filter for a scan,
//! so each look would read a block of every level, even of an empty queue. So a *window* on the rows at a queue's head stays
//! in memory, and flushes keep it up to date, as they do a [run's front](crate::front). It is never evicted.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;

use crate::cache::Key;
use crate::front::Front;
use crate::layer::Change;
use crate::{KvError, Scan};

/// A window grows by this much when less is left in it. That is some 60 ended versions, of which a command prunes 32.
const STEP_BYTES: usize = 3 << 10;

/// A larger window is begun anew, since most of its rows are behind the reader.
const MAX_BYTES: usize = 3 * STEP_BYTES;

/// All the store's rows from `start` up to the end of `front`, or else up to `to`.
#[derive(Clone)]
pub struct Window {
    start: Key,
    /// Where the queue's keys end, which tells it from the others.
    to: Key,
    front: Front,
}

/// One machine's windows.
#[derive(Default)]
pub struct Windows(RwLock<Vec<Arc<Window>>>);

impl Windows {
    /// The window for a scan from `from`. It is an error if it must first be [extended](Window::extended).
    pub fn get(&self, from: &[u8], to: &[u8]) -> Result<Arc<Window>, Arc<Window>> {
        let known = self.0.read().iter().find(|it| *it.to == *to).cloned();
        match known.filter(|it| *it.start <= *from && it.end() >= from) {
            Some(window) if !window.is_low(from) => Ok(window),
            Some(window) if window.front.size_bytes() < MAX_BYTES => Err(window),
            _ => {
                Err(Window { start: from.into(), to: to.into(), front: Front::before(from) }.into())
            }
        }
    }

    pub fn keep(&self, window: Arc<Window>) {
        let mut windows = self.0.write();
        windows.retain(|it| it.to != window.to);
        windows.push(window);
    }

    /// Takes in changes that the store has taken, which come in key order.
    pub fn note_written(&self, changes: &[Change]) {
        for window in self.0.write().iter_mut() {
            let before = |end: &[u8]| changes.partition_point(|&(key, _)| key < end);
            let own = &changes[before(&window.start)..before(window.end())];
            if !own.is_empty() {
                let front = window.front.changed(own, STEP_BYTES);
                *window = Arc::new(Window { front, ..Window::clone(window) });
            }
        }
    }
}

impl Window {
    /// The first key that it does not cover.
    pub fn end(&self) -> &[u8] {
        self.front.end.as_deref().unwrap_or(&self.to)
    }

    /// The same with more of the `rows` that the store has from its end on.
    pub fn extended(&self, rows: Scan) -> Result<Window, KvError> {
        Ok(Window { front: self.front.extended(rows, STEP_BYTES)?, ..self.clone() })
    }

    pub fn rows(self: Arc<Self>, from: &[u8]) -> impl Iterator<Item = (Bytes, Bytes)> + use<> {
        let mut at = self.front.seek(from);
        std::iter::from_fn(move || self.front.next_row(&mut at))
    }

    /// Whether a scan from `from` would soon need the store.
    fn is_low(&self, from: &[u8]) -> bool {
        self.front.end.is_some() && self.front.bytes_from(from) < STEP_BYTES
    }
}
