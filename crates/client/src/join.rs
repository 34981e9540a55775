//! A file that is [joined](crate::Writer::join) from the bytes of others: a copy, a link, or the parts of an upload.
//!
//! It is a patch with several bases. What it cannot share is read and stored again: bytes that live in the metadata,
//! spans that it has only a part of, and records that have another home than most.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewater_protocol::read::{Found, GetExtents};
use tidewater_protocol::slice::SliceKey;
use tidewater_protocol::{Entry, Extent, File, FsError, ShardId, Timed};

use crate::contents::Upload;
use crate::{Client, Error, Result};

/// How much is read at a time of what is stored again: one block of a full span.
pub(crate) const PIECE_BYTES: u64 = 4 << 20;

/// Some bytes of one version of a file.
#[derive(Debug, Clone)]
pub struct Excerpt {
    /// The version.
    pub found: Timed<Found>,
    /// Which of its bytes.
    pub range: Range<u64>,
    /// Whether the readers of the new file may learn the id of this one, by which they could lock it. That saves them a
    /// request for each record.
    pub shows_id: bool,
}

impl Excerpt {
    /// All of a file, without its id.
    pub fn whole(found: Timed<Found>) -> Excerpt {
        let size = if let Entry::File(file) = &found.value.entry { file.size() } else { 0 };
        Excerpt { found, range: 0..size, shows_id: false }
    }

    pub(crate) fn file(&self) -> Result<&File> {
        match &self.found.value.entry {
            Entry::File(file)
                if self.range.start <= self.range.end && self.range.end <= file.size() =>
            {
                Ok(file)
            }
            Entry::File(_) => Err(FsError::Invalid.into()),
            Entry::Directory(_) => Err(Error::FsError(FsError::IsDirectory, self.found.time)),
        }
    }

    fn len(&self) -> u64 {
        self.range.end - self.range.start
    }
}

/// The home of most of the bytes of `excerpts`, unless all are in their entries.
pub(crate) fn home_of(excerpts: &[Excerpt]) -> Result<Option<ShardId>> {
    let mut bytes = BTreeMap::<ShardId, u64>::new();
    for excerpt in excerpts {
        if let Some(id) = excerpt.file()?.records().next() {
            *bytes.entry(id.home()).or_default() += excerpt.len();
        }
    }
    Ok(bytes.into_iter().max_by_key(|&(_, bytes)| bytes).map(|(home, _)| home))
}

/// Gives `upload` the `missing` ranges, which are in order, of the file that `excerpts` make.
pub(crate) async fn store_again(
    client: &Client,
    excerpts: &[Excerpt],
    missing: &[Range<u64>],
    upload: &mut Upload,
) -> Result<()> {
    let mut end = 0;
    for excerpt in excerpts {
        let start = end;
        end += excerpt.len();
        let own = &missing[missing.partition_point(|it| it.end <= start)..];
        let own = &own[..own.partition_point(|it| it.start < end)];
        if own.is_empty() {
            continue;
        }
        let reader = client.open_found(excerpt.found.clone()).await?;
        for range in own {
            let [from, to] = [range.start, range.end]
                .map(|it| it.clamp(start, end) - start + excerpt.range.start);
            for offset in (from..to).step_by(PIECE_BYTES as usize) {
                let piece = reader.read_at(offset, PIECE_BYTES.min(to - offset) as usize).await;
                upload.write(piece?).await?;
            }
        }
    }
    Ok(())
}

/// The extents of a file, in order, and the key of each that is a slice. It stops early once there are `enough`.
pub(crate) async fn extents_of(
    client: &Client,
    found: &Timed<Found>,
    enough: usize,
) -> Result<Vec<(Extent, Option<SliceKey>)>> {
    let (seen, no) = (found.time, |no| Error::FsError(no, found.time));
    let Entry::File(file) = &found.value.entry else { return Err(no(FsError::IsDirectory)) };
    if file.id == file.id.redacted() {
        return Err(no(FsError::AccessDenied));
    }
    let body = Extent::new(file.id, file.contents.clone()).ok_or(no(FsError::Invalid))?;
    let mut extents = vec![(body, None)];
    let mut next = Some(0);
    while let Some((tail, offset)) = file.tail.zip(next).filter(|_| extents.len() < enough) {
        let page =
            client.call_replica(tail.id.home().into(), &GetExtents { tail, offset, seen }).await?;
        let page = page.map_err(|why| no(why).after_lookup())?;
        next = tail.goes_on_at(&page);
        for (end, extent) in page {
            let key = SliceKey { tail, offset: end - extent.size(), seen };
            let key = matches!(extent, Extent::Slice { .. }).then_some(key);
            extents.push((extent, key));
        }
    }
    Ok(extents)
}
