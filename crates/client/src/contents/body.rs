//! Bytes that were saved in one go: the contents of a file, or one extent of its tail.

use std::ops::Range;

use bytes::Bytes;
use tidewater_protocol::{FileId, FsError, RpcError, Stored, Time};

use super::download::{Download, mismatch};
use super::stored_file::StoredFile;
use crate::error::IsNo;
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
            None => client.layout(file, seen).await?,
        };
        let file = StoredFile { client: client.clone(), id: file, layout };
        Ok(Body::Stored(Download::new(file, stored.size)?, seen))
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

/// Blocks that cannot be read may come back, unless their file has been purged. Its home knows.
async fn unless_purged(download: &Download, seen: Time, error: Error) -> Error {
    let (client, file) = download.file();
    let is_purged = error == Error::RetryLater(RpcError::Unreadable)
        && Box::pin(client.layout(file, seen)).await.is_no(FsError::NotFound);
    if is_purged { Error::FsError(FsError::NotFound, seen) } else { error }
}
