//! Bytes that were saved in one go: the contents of a file, or one extent of its tail.

use std::ops::Range;

use bytes::Bytes;
use tidewater_protocol::slice::{GetSlice, SliceKey, SliceLayout};
use tidewater_protocol::{FileId, FsError, Layout, RpcError, Stored, Time};

use super::download::{Download, mismatch};
use super::stored_file::StoredFile;
use crate::{Client, Error, Result};

pub(crate) enum Body {
    Inline(Bytes),
    /// With the time at which its file was found.
    Stored(Download, Time),
    /// Its home had no record of it at that time.
    Unrecorded(Time),
}

impl Body {
    pub fn inline(file: FileId, bytes: Bytes, crc: u32) -> Result<Body> {
        if crc_fast::crc32_iscsi(&bytes) == crc {
            Ok(Body::Inline(bytes))
        } else {
            Err(mismatch(file))
        }
    }

    pub async fn stored(client: &Client, file: FileId, stored: Stored, seen: Time) -> Result<Body> {
        let layout = match stored.layout {
            Some(layout) => layout,
            None => client.layout_of(file, &stored, seen).await?,
        };
        let file = StoredFile { client: client.clone(), id: file, layout, slice: None };
        Ok(Body::Stored(Download::new(file, stored.size)?, seen))
    }

    /// The spans of a slice, and where they begin in their record.
    pub async fn slice(client: &Client, key: SliceKey) -> Result<(Body, u64)> {
        let SliceLayout { record, origin, first, start, spans } = client.slice_layout(key).await?;
        let (layout, slice) =
            (Layout { origin, crc: 0, spans }, Some((key.into(), first as usize)));
        let size = layout.size();
        let file = StoredFile { client: client.clone(), id: record, layout, slice };
        Ok((Body::Stored(Download::new(file, size)?, key.seen), start))
    }

    /// Reads a range that is within it, and gives its chunks to `take` in order.
    pub async fn read_at(&self, range: Range<u64>, mut take: impl FnMut(Bytes)) -> Result<()> {
        match self {
            Body::Inline(bytes) => take(bytes.slice(range.start as usize..range.end as usize)),
            Body::Stored(download, seen) => {
                if let Err(error) = download.read_at(range, take).await {
                    return Err(unless_purged(download, *seen, error).await);
                }
            }
            Body::Unrecorded(_) if range.is_empty() => {}
            Body::Unrecorded(seen) => return Err(Error::FsError(FsError::NotFound, *seen)),
        }
        Ok(())
    }
}

impl Client {
    pub(crate) async fn slice_layout(&self, key: SliceKey) -> Result<SliceLayout> {
        let reply = self.call_replica(key.tail.id.home().into(), &GetSlice(key)).await?;
        reply.map_err(|no| Error::FsError(no, key.seen))
    }
}

/// Blocks that cannot be read may come back, unless their file has been purged. Its home knows.
async fn unless_purged(download: &Download, seen: Time, error: Error) -> Error {
    let is_purged = error == Error::RetryLater(RpcError::Unreadable)
        && Box::pin(download.is_purged(seen)).await;
    if is_purged { Error::FsError(FsError::NotFound, seen) } else { error }
}
