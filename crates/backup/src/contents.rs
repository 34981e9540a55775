//! The bytes of a backup's file: its body, and then the extents of its tail.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tidewater_blocks::crc32c;
use tidewater_client::contents::zeros;
use tidewater_protocol::{Extent, File, FileId, NumberedSpan, Tail};

use crate::manifest::{self, Flaw};
use crate::{Backup, StorageNodes};

/// How many spans of one file are fetched at a time.
const PARALLEL_SPANS: usize = 3;

enum Piece {
    Bytes(Bytes),
    /// Those bytes of a span of that record.
    Stored(FileId, NumberedSpan, Range<usize>),
}

type Many<T> = Box<dyn Iterator<Item = Result<T>> + Send>;

fn or_error<T: Send + 'static>(many: Result<Many<T>>) -> Many<T> {
    many.unwrap_or_else(|error| Box::new([Err(error)].into_iter()))
}

impl Backup {
    /// The bytes of `file`, each checked against its span's digest.
    pub fn read<'a>(
        &'a self,
        file: &File,
        nodes: &'a StorageNodes,
    ) -> impl Stream<Item = Result<Bytes>> + Send + use<'a> {
        let pieces = self.extents(file).flat_map(|it| or_error(it.and_then(|it| self.pieces(it))));
        let fetch = move |piece: Result<Piece>| async move {
            let stretches = match piece? {
                Piece::Bytes(bytes) => vec![bytes],
                Piece::Stored(record, span, range) => {
                    let volume =
                        self.table(manifest::volumes()).and_then(|it| it.get(&span.span.volume));
                    // Without its volume, the span is looked for everywhere.
                    nodes.read(record, span, volume.ok().flatten(), range).await?
                }
            };
            anyhow::Ok(stream::iter(stretches.into_iter().map(Ok)))
        };
        stream::iter(pieces).map(fetch).buffered(PARALLEL_SPANS).try_flatten().boxed()
    }

    fn extents(&self, file: &File) -> Many<Extent> {
        let tail = file.tail.map(|tail| or_error(self.extents_of_tail(tail)));
        let body = Extent::new(file.id, file.contents.clone());
        Box::new(body.map(Ok).into_iter().chain(tail.into_iter().flatten()))
    }

    /// The table may have a longer version, which this one is a prefix of.
    fn extents_of_tail(&self, Tail { id, len, branch, .. }: Tail) -> Result<Many<Extent>> {
        let table = self.table(manifest::tails(id.home()))?;
        let (mut rows, mut reached) = (table.rows((id, branch.id), |key| (key.0, key.1)), 0);
        Ok(Box::new(std::iter::from_fn(move || {
            let start = std::mem::replace(&mut reached, len);
            (start < len).then(|| {
                let ((.., end), extent) = rows.next().context(Flaw::Gone)??;
                ensure!(start + extent.size() == end && end <= len, Flaw::Gone);
                reached = end;
                Ok(extent)
            })
        })))
    }

    fn pieces(&self, extent: Extent) -> Result<Many<Piece>> {
        let wanted = extent.start_in_record()..extent.start_in_record() + extent.size();
        let (id, stored) = match extent {
            Extent::Hole(len) => return Ok(Box::new(zeros(len).map(Piece::Bytes).map(Ok))),
            Extent::Inline { bytes, crc } => {
                ensure!(crc32c(&bytes) == crc, "its bytes do not match their checksum");
                return Ok(Box::new([Ok(Piece::Bytes(bytes))].into_iter()));
            }
            Extent::Stored(id, stored) | Extent::Slice { id, stored, .. } => (id, stored),
        };
        let layout = match stored.layout {
            Some(layout) => layout,
            None => self.table(manifest::layouts(id.home()))?.get(&id)?.context(Flaw::Gone)?,
        };
        ensure!(wanted.end <= layout.size(), "it is longer than its layout");
        let mut end = 0;
        Ok(Box::new((0..).zip(layout.spans).filter_map(move |(number, span)| {
            let start = end;
            end += u64::from(span.len);
            let within = |offset: u64| (offset.clamp(start, end) - start) as usize;
            let range = within(wanted.start)..within(wanted.end);
            (!range.is_empty()).then_some(Ok(Piece::Stored(
                id,
                NumberedSpan { number, span },
                range,
            )))
        })))
    }

    /// Fails if any record of `file` has a flaw, or its tail cannot be read.
    pub(crate) fn require_protected(&self, file: &File) -> Result<()> {
        for extent in self.extents(file) {
            if let Some((id, _)) = extent?.record()
                && let Some(flaw) = self.table(manifest::flaws(id.home()))?.get(&id)?
            {
                bail!(flaw);
            }
        }
        Ok(())
    }
}
