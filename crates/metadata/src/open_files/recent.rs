//! What a node remembers of each of its recent clients.

use std::collections::HashMap;

use super::Key;

/// A node remembers at least so many clients, and at most twice as many.
const REMEMBERED_CLIENTS: usize = 1 << 17;

/// Two generations. Clients choose the keys, so the hash has a secret. Nothing depends on its order.
#[derive(Default)]
pub struct Recent<T>([HashMap<Key, T, foldhash::fast::RandomState>; 2]);

impl<T: Default> Recent<T> {
    /// A client that is asked about counts as recent.
    pub fn get(&mut self, key: Key) -> Option<&T> {
        self.0.iter().any(|it| it.contains_key(&key)).then(|| &*self.entry(key))
    }

    pub fn entry(&mut self, key: Key) -> &mut T {
        let [young, old] = &mut self.0;
        if young.len() >= REMEMBERED_CLIENTS {
            *old = std::mem::take(young);
        }
        young.entry(key).or_insert_with(|| old.remove(&key).unwrap_or_default())
    }
}
