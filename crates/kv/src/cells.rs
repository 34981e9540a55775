//! The last few values that were read under keys of one byte, if they are short.
//!
//! A machine keeps its settings in such *cells*, and reads some for every command. Here they share one line of the
//! processor's cache, where the way down to the cache of rows passes a dozen.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::value::{Place, SHORT_BYTES, ValueRef};

/// Each word has the key, what is known of it, and the value. Readers may race to fill one, but they write the same,
/// since a state is not changed while it is read.
#[derive(Default)]
pub struct Cells([AtomicU64; 8]);

const UNKNOWN: u8 = 0;
const ABSENT: u8 = 1;
/// The value's length is added to this.
const PRESENT: u8 = 2;

impl Cells {
    /// Nothing if it is not known. Otherwise its value, or that it has none.
    pub fn get(&self, key: u8) -> Option<Option<ValueRef<'static>>> {
        match self.word(key).load(Relaxed).to_ne_bytes() {
            [other, known, ..] if other != key || known == UNKNOWN => None,
            [_, ABSENT, ..] => Some(None),
            [_, known, value @ ..] => Some(Some(ValueRef(Place::Short(value, known - PRESENT)))),
        }
    }

    pub fn keep(&self, key: u8, value: Option<&[u8]>) {
        let mut word = [key, ABSENT, 0, 0, 0, 0, 0, 0];
        match value {
            Some(value) if value.len() > SHORT_BYTES => return,
            Some(value) => {
                word[1] = PRESENT + value.len() as u8;
                word[2..][..value.len()].copy_from_slice(value);
            }
            None => {}
        }
        self.word(key).store(u64::from_ne_bytes(word), Relaxed);
    }

    pub fn forget(&mut self, key: u8) {
        if self.get(key).is_some() {
            self.word(key).store(0, Relaxed);
        }
    }

    fn word(&self, key: u8) -> &AtomicU64 {
        &self.0[usize::from(key) % self.0.len()]
    }
}
