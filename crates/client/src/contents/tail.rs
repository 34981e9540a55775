//! Reading what has been appended to a file.
//!
//! A tail can have millions of extents, so they are fetched a page at a time, as reads reach them.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewater_protocol::read::{GetExtents, GetTailAt};
use tidewater_protocol::slice::SliceKey;
use tidewater_protocol::{Extent, File, FileId, FsError, Tail, Time, Timed};
use tokio::sync::OnceCell;

use super::body::Body;
use super::checksum::Checksum;
use super::download::mismatch;
use super::zeros;
use crate::{Client, Error, Result};

/// How many extents one read fetches at a time. Most are short, so each costs a round trip. A guess.
const PARALLEL_EXTENTS: usize = 32;

/// Extents without a gap between them.
type Page = Vec<Placed>;

struct Placed {
    /// Its offsets in the tail.
    covers: Range<u64>,
    extent: Extent,
    /// Opened by its first read, with where it begins in its record.
    body: OnceCell<(Body, u64)>,
}

impl Client {
    /// Whether `later`, which was found at the time `seen`, is `earlier` or has grown from it. After a restore it may
    /// have other bytes. The home is asked if there can be branches between theirs.
    pub async fn tail_follows(&self, later: Tail, seen: Time, earlier: Tail) -> Result<bool> {
        if later.plainly_follows(earlier) || !later.may_follow(earlier) {
            return Ok(later.may_follow(earlier));
        }
        let call = GetTailAt { tail: later, time: seen, max_len: earlier.len, seen };
        let found = self.call_replica(later.id.home().into(), &call).await?;
        Ok(found.ok().flatten().is_some_and(|found| found.plainly_follows(earlier)))
    }
}

pub(crate) struct TailReader {
    client: Client,
    id: FileId,
    /// The longest version of it that is known, and when that was found.
    longest: Mutex<Timed<Tail>>,
    /// An earlier version that may have been read, and that `longest` has yet to be shown to follow.
    unproven: Mutex<Option<Tail>>,
    /// Where in the file the tail begins.
    start: u64,
    /// The page that was fetched last.
    page: Mutex<Arc<Page>>,
}

impl TailReader {
    /// The reader of the tail of `file`, which was found at `time`, if it has one.
    pub fn of(client: &Client, file: &File, time: Time) -> Option<TailReader> {
        let (tail, start, client) = (file.tail?, file.contents.size(), client.clone());
        let (id, longest) = (tail.id, Mutex::new(Timed { time, value: tail }));
        Some(TailReader {
            client,
            id,
            longest,
            unproven: Mutex::default(),
            start,
            page: Mutex::default(),
        })
    }

    /// Whether a longer version can have grown from this one.
    pub fn may_grow_to(&self, file: &File) -> bool {
        file.tail.is_some_and(|tail| tail.may_follow(self.longest.lock().value))
    }

    /// Takes in a later version of the same tail.
    pub fn grow(&self, file: &File, time: Time) {
        let mut longest = self.longest.lock();
        if let Some(value) = file.tail.filter(|tail| tail.len > longest.value.len) {
            if !value.plainly_follows(longest.value) {
                self.unproven.lock().get_or_insert(longest.value);
            }
            *longest = Timed { time, value };
        }
    }

    /// The longest version, unless a restore has left that with other bytes than were read before.
    async fn proven_longest(&self) -> Result<Timed<Tail>> {
        let (longest, unproven) = {
            let longest = self.longest.lock();
            (longest.clone(), *self.unproven.lock())
        };
        if let Some(earlier) = unproven {
            if !self.client.tail_follows(longest.value, longest.time, earlier).await? {
                return Err(Error::FsError(FsError::NotFound, longest.time));
            }
            // It may have grown again meanwhile.
            let (now, mut unproven) = (self.longest.lock(), self.unproven.lock());
            if *unproven == Some(earlier) {
                *unproven = Some(longest.value).filter(|&it| it != now.value);
            }
        }
        Ok(longest)
    }

    /// Reads what the tail holds of a range of a version that was found at the time `seen`, and gives its chunks to `take`.
    pub async fn read_at(
        &self,
        range: Range<u64>,
        seen: Time,
        mut take: impl FnMut(Bytes),
    ) -> Result<()> {
        let mut range =
            range.start.saturating_sub(self.start)..range.end.saturating_sub(self.start);
        while !range.is_empty() {
            let page = self.page_at(range.start, seen).await?;
            let first = page.partition_point(|it| it.covers.end <= range.start);
            let last = page.partition_point(|it| it.covers.start < range.end) - 1;
            let read = |number: usize| self.read_extent(&page[number], range.clone(), seen);
            let mut parts = stream::iter(first..=last).map(read).buffered(PARALLEL_EXTENTS);
            while let Some(chunks) = parts.try_next().await? {
                chunks.into_iter().for_each(&mut take);
            }
            drop(parts);
            range.start = page[last].covers.end;
        }
        Ok(())
    }

    /// Goes on with a `checksum` over the whole tail. Returns false if that runs out of requests.
    pub async fn add_to(&self, checksum: &mut Checksum, seen: Time) -> Result<bool> {
        let (tail, mut offset) = (self.longest.lock().value, 0);
        while offset < tail.len {
            if !checksum.may_ask() {
                return Ok(false);
            }
            let page = self.page_at(offset, seen).await?;
            let wanted = offset..tail.len;
            for Placed { covers, extent, .. } in
                page.iter().filter(|it| wanted.contains(&it.covers.start))
            {
                let key = SliceKey { tail, offset: covers.start, seen };
                if !checksum.add_extent(&self.client, extent, key).await? {
                    return Ok(false);
                }
            }
            offset = page.last().expect("it covers an offset").covers.end;
        }
        Ok(true)
    }

    /// A page that covers `offset`.
    async fn page_at(&self, offset: u64, seen: Time) -> Result<Arc<Page>> {
        let covers = |page: &Page| {
            let ends = page.first().zip(page.last());
            ends.is_some_and(|(first, last)| {
                (first.covers.start..last.covers.end).contains(&offset)
            })
        };
        let known = self.page.lock().clone();
        if covers(&known) {
            return Ok(known);
        }
        // The tail may have grown since `seen`, and a replica must not deny a version that it has yet to get.
        let Timed { time, value: tail } = self.proven_longest().await?;
        let seen = seen.max(time);
        let call = GetExtents { tail, offset, seen };
        let extents = self.client.call_replica(self.id.home().into(), &call).await?;
        let extents = extents.map_err(|no| Error::FsError(no, seen))?.into_iter();
        let place = |(end, extent): (u64, Extent)| {
            let covers = end.checked_sub(extent.size())?..end;
            Some(Placed { covers, extent, body: OnceCell::new() })
        };
        let page: Option<Page> = extents.map(place).collect();
        let has_no_gap =
            |page: &Page| page.windows(2).all(|pair| pair[0].covers.end == pair[1].covers.start);
        let page =
            Arc::new(page.filter(has_no_gap).filter(covers).ok_or_else(|| mismatch(self.id))?);
        *self.page.lock() = page.clone();
        Ok(page)
    }

    /// Reads what one extent holds of `range`.
    async fn read_extent(
        &self,
        Placed { covers, extent, body }: &Placed,
        range: Range<u64>,
        seen: Time,
    ) -> Result<Vec<Bytes>> {
        let within = |offset: u64| {
            offset.clamp(covers.start, covers.end) - covers.start + extent.start_in_record()
        };
        let range = within(range.start)..within(range.end);
        let (body, start) = match extent {
            Extent::Hole(_) => return Ok(zeros(range.end - range.start).collect()),
            Extent::Inline { bytes, crc } => &(Body::inline(self.id, bytes.clone(), *crc)?, 0),
            Extent::Stored(id, stored) => {
                let open = || Body::stored(&self.client, *id, stored.clone(), seen);
                body.get_or_try_init(|| open().map_ok(|body| (body, 0))).await?
            }
            Extent::Slice { .. } => {
                let open = async || {
                    let Timed { time, value: tail } = self.proven_longest().await?;
                    let key = SliceKey { tail, offset: covers.start, seen: seen.max(time) };
                    Body::slice(&self.client, key).await
                };
                body.get_or_try_init(open).await?
            }
        };
        let mut chunks = Vec::new();
        body.read_at(range.start - start..range.end - start, |chunk| chunks.push(chunk)).await?;
        Ok(chunks)
    }
}
