//! A single row as the cache holds it: in one allocation, under a hash of its key.
//!
//! The cache has a slot for each row, and more to remember rows that it has evicted. With the key in
//! its slot a row took five times the size of its value.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::FixedState;

use crate::cache::Owner;
use crate::value::{Place, ValueRef};

/// Its owner, the length of its key, and that key. Then, unless the store has no such key,
/// [`PRESENT`] and the value.
#[derive(Clone)]
pub struct Row(Arc<[u8]>);

const PRESENT: u8 = 1;

/// Where the cache has the row. Rows that share a place only push each other out.
pub fn place_of(owner: Owner, key: &[u8]) -> u64 {
    FixedState::default().hash_one((owner, key))
}

impl Row {
    pub fn new(owner: Owner, key: &[u8], value: Option<&[u8]>) -> Row {
        let flag = value.map(|_| PRESENT);
        let parts = [&head(owner, key), key, flag.as_slice(), value.unwrap_or_default()];
        Row(parts.concat().into())
    }

    /// Nothing if this is another row. Otherwise its value, or that it has none.
    pub fn value_of(self, owner: Owner, key: &[u8]) -> Option<Option<ValueRef<'static>>> {
        let rest = self.0.strip_prefix(&head(owner, key))?.strip_prefix(key)?;
        let start = rest.strip_prefix(&[PRESENT]).map(|value| self.0.len() - value.len());
        Some(start.map(|start| ValueRef(Place::Row(self, start))))
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }
}

/// No key is as long as 64 KiB, and no node has 2^48 states in its life.
fn head(owner: Owner, key: &[u8]) -> [u8; 8] {
    (owner.0 << u16::BITS | key.len() as u64).to_le_bytes()
}

#[test]
fn a_row_answers_for_no_other_that_has_its_place() {
    for value in [None, Some(&b""[..]), Some(b"\x01value")] {
        let row = Row::new(Owner(1), b"key", value);
        assert_eq!(row.clone().value_of(Owner(1), b"key"), Some(value.map(ValueRef::from)));
        for (owner, key) in [(2, &b"key"[..]), (1, b"kez"), (1, b"ke"), (1, b"key\x01")] {
            assert_eq!(row.clone().value_of(Owner(owner), key), None);
        }
    }
}
