//! The bytes of an open file: its body, and then its tail. Each read fetches just what it is asked for.

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_protocol::Timed;
use tidewater_protocol::read::FileStat;

use super::{Body, TailReader};
use crate::{Client, Result};

pub(crate) struct Source {
    pub client: Client,
    /// The version that is read, and when it was found.
    pub file: Mutex<Timed<FileStat>>,
    /// What the file held before its tail when it was opened, and how long that is.
    pub body: Body,
    pub body_len: u64,
    pub tail: OnceLock<TailReader>,
}

impl Source {
    pub fn size(&self) -> u64 {
        self.file.lock().value.size
    }

    /// Where the span ends that holds `offset`. The spans of a tail are not known in advance.
    pub fn end_of_span(&self, offset: u64) -> Option<u64> {
        match &self.body {
            _ if offset >= self.body_len => None,
            Body::Stored(download, _) => Some(download.end_of_span(offset)),
            Body::Inline(_) | Body::Unrecorded(_) => Some(self.body_len),
        }
    }

    /// Reads a range that is within the file, and gives its stretches to `take` in order.
    pub async fn read(&self, range: Range<u64>, mut take: impl FnMut(Bytes)) -> Result<()> {
        let (seen, split) = (self.file.lock().time, self.body_len);
        if range.start < split {
            self.body.read_at(range.start..range.end.min(split), &mut take).await?;
        }
        if let Some(tail) = self.tail.get() {
            Box::pin(tail.read_at(range.start.max(split)..range.end, seen, take)).await?;
        }
        Ok(())
    }
}
