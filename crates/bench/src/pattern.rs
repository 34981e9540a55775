//! The files that a run writes, and how it knows them again.
//!
//! A file is told by its key. The key is its mtime, so that attributes alone show which file they
//! are of, and it picks a stretch of random bytes for each of its pages. Making and checking
//! contents is then a copy and a comparison, and costs little beside what is being measured.

use std::ops::Range;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidewater_client::{
    self as client, AsPath, Change, Client, FileId, Kind, SetTime, Stat, Timed,
};

use crate::fault::{Checked, Fault};
use crate::shape::derive;

const PAGE_BYTES: u64 = 4096;
const POOL_BYTES: u64 = 1 << 20;

/// How much is handed to a writer at once.
const CHUNK_BYTES: u64 = 4 << 20;

/// All that there is to know about a file's attributes and bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Mark {
    pub key: u64,
    pub size: u64,
}

impl Mark {
    /// Some time between 1970 and 2006.
    pub fn mtime_ns(self) -> i64 {
        (self.key >> 4) as i64
    }

    pub fn matches(self, stat: &Stat) -> bool {
        (stat.kind, stat.size, stat.times.mtime_ns) == (Kind::File, self.size, self.mtime_ns())
    }

    pub fn check(self, stat: &Stat, path: &str) -> Checked {
        if self.matches(stat) {
            return Ok(());
        }
        let (size, mtime_ns) = (self.size, self.mtime_ns());
        Err(Fault::Wrong(format!("{path}: not the file of {size} bytes from {mtime_ns}: {stat:?}")))
    }
}

pub(crate) struct Pattern {
    pool: Vec<u8>,
}

impl Pattern {
    pub fn new(seed: u64) -> Pattern {
        let mut pool = vec![0; (POOL_BYTES + PAGE_BYTES) as usize];
        SmallRng::seed_from_u64(seed).fill_bytes(&mut pool);
        Pattern { pool }
    }

    /// Creates, writes and closes a file.
    pub async fn save(
        &self,
        client: &Client,
        path: impl AsPath,
        mark: Mark,
    ) -> client::Result<Timed<FileId>> {
        let mut writer = client.create(path).await?;
        writer
            .set_change(Change { mtime: Some(SetTime::To(mark.mtime_ns())), ..Change::default() });
        for start in (0..mark.size).step_by(CHUNK_BYTES as usize) {
            writer.write(self.bytes(mark, start..mark.size.min(start + CHUNK_BYTES))).await?;
        }
        writer.close().await
    }

    pub fn bytes(&self, mark: Mark, range: Range<u64>) -> Bytes {
        self.pieces(mark, range).collect::<Vec<_>>().concat().into()
    }

    /// Whether `bytes` are what the file holds at `offset`.
    pub fn matches(&self, mark: Mark, offset: u64, mut bytes: &[u8]) -> bool {
        let end = offset + bytes.len() as u64;
        let mut pieces = self.pieces(mark, offset..end);
        end <= mark.size && pieces.all(|piece| bytes.split_off(..piece.len()) == Some(piece))
    }

    fn pieces(&self, mark: Mark, range: Range<u64>) -> impl Iterator<Item = &[u8]> {
        (range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES)).map(move |page| {
            let (in_file, in_pool) = (page * PAGE_BYTES, derive(mark.key, page) % POOL_BYTES);
            let start = range.start.max(in_file) - in_file;
            let end = range.end.min(in_file + PAGE_BYTES) - in_file;
            &self.pool[(in_pool + start) as usize..(in_pool + end) as usize]
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_right_bytes_in_the_right_place_match() {
        let (pattern, mark) = (Pattern::new(1), Mark { key: 2, size: 20_000 });
        let whole = pattern.bytes(mark, 0..mark.size);
        let stretch = &whole[4000..13_000];
        assert!(pattern.matches(mark, 0, &whole));
        assert!(pattern.matches(mark, 4000, stretch));

        let mut flipped = stretch.to_vec();
        flipped[8999] ^= 1;
        assert!(!pattern.matches(mark, 4000, &flipped));
        assert!(!pattern.matches(mark, 4000 + PAGE_BYTES, stretch));
        assert!(!pattern.matches(Mark { key: 3, ..mark }, 4000, stretch));
        assert!(!pattern.matches(Mark { size: 12_999, ..mark }, 4000, stretch));
        assert!(!Pattern::new(2).matches(mark, 4000, stretch));
    }
}
