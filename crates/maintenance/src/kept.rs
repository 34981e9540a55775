//! Copies in memory, kept for a while.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;

/// Beyond any of these, the oldest copies go.
pub struct Limits {
    pub age: Duration,
    pub bytes: usize,
    pub copies: usize,
}

pub struct TtlCache<K, V> {
    limits: Limits,
    by_key: BTreeMap<K, Entry<V>>,
    oldest_first: BTreeSet<(Instant, K)>,
    bytes: usize,
}

struct Entry<V> {
    copy: V,
    bytes: usize,
    since: Instant,
}

impl<K: Ord + Copy, V: Clone> TtlCache<K, V> {
    pub fn new(limits: Limits) -> TtlCache<K, V> {
        TtlCache { limits, by_key: BTreeMap::new(), oldest_first: BTreeSet::new(), bytes: 0 }
    }

    pub fn get(&self, key: K) -> Option<V> {
        self.by_key.get(&key).map(|entry| entry.copy.clone())
    }

    /// Keeps a copy from now on, in place of any other.
    pub fn keep(&mut self, key: K, copy: V, bytes: usize) {
        self.forget(key);
        let since = Instant::now();
        self.by_key.insert(key, Entry { copy, bytes, since });
        self.oldest_first.insert((since, key));
        self.bytes += bytes;
        self.expire();
    }

    /// Forgets the copies that have been kept for long enough, or that there is no room for.
    pub fn expire(&mut self) {
        let Limits { age, bytes, copies } = self.limits;
        while let Some(&(since, key)) = self.oldest_first.first()
            && (since.elapsed() > age || self.bytes > bytes || self.by_key.len() > copies)
        {
            self.forget(key);
        }
    }

    fn forget(&mut self, key: K) {
        if let Some(Entry { bytes, since, .. }) = self.by_key.remove(&key) {
            self.oldest_first.remove(&(since, key));
            self.bytes -= bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_oldest_go_at_each_limit_and_one_that_is_kept_again_is_young() {
        let mut kept = TtlCache::new(Limits { age: Duration::from_secs(5), bytes: 10, copies: 3 });
        let steps = [
            ('a', 1, "a"),
            ('b', 1, "ab"),
            ('c', 1, "abc"),
            ('a', 1, "abc"),
            ('d', 1, "acd"),
            ('e', 9, "de"),
        ];
        for (key, bytes, left) in steps {
            advance(Duration::from_secs(1)).await;
            kept.keep(key, key, bytes);
            assert_eq!(String::from_iter(('a'..='e').filter_map(|key| kept.get(key))), left);
        }
        advance(Duration::from_secs(5)).await;
        kept.expire();
        assert_eq!((kept.get('d'), kept.get('e')), (None, Some('e')));
    }
}
