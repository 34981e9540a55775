//! The order of keys that lie in one buffer.
//!
//! Keys are added far more often than they are scanned. So a new one goes on the end of a short list,
//! which is merged into a sorted array when it is full. In a B-tree, each would cost a walk through
//! nodes that are cold in the processor's cache.

use std::cmp::Ordering;
use std::ops::Range;

/// The short list holds this many, or the square root of all, which balances merging against scanning.
const MIN_UNSORTED: usize = 32;

/// Some bytes of a buffer.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Span {
    start: usize,
    end: usize,
}

impl Span {
    /// Adds `bytes` to `buffer`, and zeros up to `min_bytes`.
    pub fn append(buffer: &mut Vec<u8>, bytes: &[u8], min_bytes: usize) -> Span {
        let start = buffer.len();
        buffer.extend_from_slice(bytes);
        buffer.resize(start + bytes.len().max(min_bytes), 0);
        Span { start, end: buffer.len() }
    }

    pub fn range(self) -> Range<usize> {
        self.start..self.end
    }
}

#[derive(Clone, Default)]
pub struct Order {
    sorted: Vec<Key>,
    unsorted: Vec<Key>,
}

/// With its first bytes at hand, most comparisons need not look into the buffer.
#[derive(Clone, Copy)]
struct Key {
    prefix: u128,
    span: Span,
}

fn prefix_of(key: &[u8]) -> u128 {
    let mut prefix = [0; size_of::<u128>()];
    let length = key.len().min(prefix.len());
    prefix[..length].copy_from_slice(&key[..length]);
    u128::from_be_bytes(prefix)
}

impl Key {
    fn compare(&self, buffer: &[u8], other: &Key) -> Ordering {
        let whole = || buffer[self.span.range()].cmp(&buffer[other.span.range()]);
        self.prefix.cmp(&other.prefix).then_with(whole)
    }

    /// The test of whether a key comes before `bound`.
    fn before(buffer: &[u8], bound: &[u8]) -> impl Fn(&Key) -> bool {
        let prefix = prefix_of(bound);
        move |key| key.prefix.cmp(&prefix).then_with(|| buffer[key.span.range()].cmp(bound)).is_lt()
    }
}

impl Order {
    pub fn len(&self) -> usize {
        self.sorted.len() + self.unsorted.len()
    }

    pub fn add(&mut self, buffer: &[u8], span: Span) {
        self.unsorted.push(Key { prefix: prefix_of(&buffer[span.range()]), span });
        if self.unsorted.len() >= MIN_UNSORTED.max(self.sorted.len().isqrt()) {
            self.merge(buffer);
        }
    }

    pub fn retain(&mut self, is_kept: impl Fn(Span) -> bool) {
        self.sorted.retain(|key| is_kept(key.span));
        self.unsorted.retain(|key| is_kept(key.span));
    }

    /// The keys from `from` up to `to`, or to the last.
    pub fn range<'a>(
        &'a self,
        buffer: &'a [u8],
        from: &[u8],
        to: Option<&[u8]>,
    ) -> impl Iterator<Item = Span> + use<'a> {
        let is_early = Key::before(buffer, from);
        let is_before_end = to.map(|to| Key::before(buffer, to));
        let is_in_time = |key: &Key| is_before_end.as_ref().is_none_or(|is_before| is_before(key));
        let sorted = &self.sorted[self.sorted.partition_point(&is_early)..];
        let mut sorted = match sorted.first().is_some_and(is_in_time) {
            true => &sorted[..sorted.partition_point(is_in_time)],
            false => &[],
        };
        let mut others: Vec<_> =
            self.unsorted.iter().filter(|key| !is_early(key) && is_in_time(key)).collect();
        others.sort_unstable_by(|a, b| b.compare(buffer, a));
        std::iter::from_fn(move || {
            let is_first = |other: &mut &Key| {
                sorted.first().is_none_or(|it| other.compare(buffer, it).is_lt())
            };
            others.pop_if(is_first).or_else(|| sorted.split_off_first()).map(|key| key.span)
        })
    }

    /// Works from the highest key down, so that each old one moves only once.
    fn merge(&mut self, buffer: &[u8]) {
        self.unsorted.sort_unstable_by(|a, b| a.compare(buffer, b));
        let mut unmoved = self.sorted.len();
        self.sorted.extend_from_slice(&self.unsorted);
        while let Some(key) = self.unsorted.pop() {
            let at = self.sorted[..unmoved].partition_point(|it| it.compare(buffer, &key).is_lt());
            let place = at + self.unsorted.len();
            self.sorted.copy_within(at..unmoved, place + 1);
            (self.sorted[place], unmoved) = (key, at);
        }
    }
}
