//! The rows of a short scan, merged from the blocks of several tables into one buffer.

use std::ops::Range;

use bytes::Bytes;
use lsm_tree::table::DataBlock;
use lsm_tree::table::util::SliceIndexes;

use crate::Scan;

#[derive(Default)]
pub struct Rows {
    bytes: Vec<u8>,
    rows: Vec<Row>,
}

struct Row {
    key: Range<usize>,
    /// A tombstone has none.
    value: Option<Range<usize>>,
}

impl Rows {
    /// Adds what `block` has from `from` up to `to`. Of a key's versions, the newest must be added first.
    pub fn add(&mut self, block: &DataBlock, from: &[u8], to: &[u8]) {
        let (mut items, data) = (block.iter(), &block.as_slice()[..]);
        let part = |it: &Option<SliceIndexes>| it.as_ref().map_or(&[][..], |it| &data[it.0..it.1]);
        items.seek(from);
        self.bytes.reserve(data.len());
        for item in items {
            let start = self.bytes.len();
            self.bytes.extend_from_slice(part(&item.prefix));
            self.bytes.extend_from_slice(&data[item.key.0..item.key.1]);
            let key = start..self.bytes.len();
            if self.bytes[start..] >= *to {
                return self.bytes.truncate(start);
            }
            self.bytes.extend_from_slice(part(&item.value));
            let value = (!item.value_type.is_tombstone()).then_some(key.end..self.bytes.len());
            self.rows.push(Row { key, value });
        }
    }

    pub fn into_scan(self) -> Scan<'static> {
        let Rows { bytes, mut rows } = self;
        // The sort is stable, and merges the tables' ordered stretches.
        rows.sort_by_key(|row| &bytes[row.key.clone()]);
        rows.dedup_by_key(|row| &bytes[row.key.clone()]);
        let bytes = Bytes::from(bytes);
        let pair = move |Row { key, value }| Some(Ok((bytes.slice(key), bytes.slice(value?))));
        Box::new(rows.into_iter().filter_map(pair))
    }
}
