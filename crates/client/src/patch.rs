//! A version that shares the unchanged spans of the one before, and stores only the rest.
//!
//! It is saved as a list of extents: slices of earlier records, slices of its own, and holes. Whoever can read some of a
//! span can read all of it, so a span is shared only if all of it is kept. A record stays whole for as long as any slice
//! of it does, and each extent costs a reader a request. So some unchanged spans are stored again too.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_blocks::crc32c;
use tidewater_protocol::read::Found;
use tidewater_protocol::slice::SliceKey;
use tidewater_protocol::write::NewContents;
use tidewater_protocol::{Extent, FileId, Stored, Timed};

use crate::{Client, Error, Excerpt, Result};

/// A patch shares no more than about so many extents of its base. A log can have millions. A guess.
const MAX_BASE_EXTENTS: usize = 16_384;

/// A join shares the slices of at most so many versions, since the node that takes its save reads the extents of each.
const MAX_SOURCES: usize = 100;

/// How many layouts of the base are read at once. A guess.
const PARALLEL_LAYOUTS: usize = 16;

/// What has changed tends to change again. So what is stored again goes into spans of this length, and each change
/// into its own, of a multiple of the second length. Neither makes more than so many spans. The first is the
/// shortest span that 10+4 codes, and the others are guesses.
const SHORT_SPAN_BYTES: u64 = 640 << 10;
const CHANGE_BYTES: u64 = 32 << 10;
const MAX_SHORT_SPANS: u64 = 160;

/// A file may have an extent for each so many bytes, within the bounds below. Each save writes a row for each. Guesses.
const BYTES_PER_EXTENT: u64 = 256 << 10;
const EXTENT_LIMITS: (u64, u64) = (64, 4096);

/// When there are too many, those shorter than this are stored again first.
const SHORT_BYTES: u64 = 16 << 10;

/// What a range of a [patched](crate::Writer::patch) file holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Part {
    /// What the earlier version has at the same offsets.
    Kept,
    /// Zeros.
    Hole,
    /// The next of the bytes that the writer has been given already.
    Written,
    /// Bytes that it has yet to be given.
    New,
}

/// The version that is patched.
#[derive(Default)]
pub(crate) struct Base {
    /// Each with where it ends in the file. They may stop short.
    extents: Vec<(u64, Extent)>,
    /// Offsets in the file that are within no span. In an extent that is partly kept, these are all there are.
    span_ends: BTreeSet<u64>,
    /// What lets the save name its slices.
    pub source: Option<SliceKey>,
}

impl Base {
    fn new(extents: impl Iterator<Item = Extent>) -> Base {
        let place = |end: &mut u64, extent: Extent| {
            *end += extent.size();
            Some((*end, extent))
        };
        let extents: Vec<_> = extents.scan(0, place).collect();
        let span_ends = extents.iter().map(|(end, _)| *end).chain([0]).collect();
        Base { extents, span_ends, source: None }
    }

    /// Reads as much of a version's layout as a patch with these `parts` needs.
    pub async fn read(
        client: &Client,
        found: &Timed<Found>,
        parts: &[(Range<u64>, Part)],
    ) -> Result<Base> {
        let extents = crate::join::extents_of(client, found, MAX_BASE_EXTENTS).await?;
        let (extents, keys): (Vec<_>, Vec<_>) = extents.into_iter().unzip();
        let mut base = Base::new(extents.into_iter());
        let inner_ends = parts.iter().map(|it| it.0.end).filter(|it| !base.span_ends.contains(it));
        let split: BTreeSet<_> = inner_ends.map(|end| base.position(end)).collect();
        let (extents, keys) = (&base.extents, &keys);
        let span_ends = |position: usize| async move {
            let Some((end, extent)) = extents.get(position) else { return Ok(Vec::new()) };
            let (mut offset, spans) = match (extent, keys[position]) {
                (_, Some(key)) => client.slice_layout(key).await.map(|it| (it.start, it.spans))?,
                (Extent::Stored(id, stored), _) => {
                    (0, client.layout_of(*id, stored, found.time).await?.spans)
                }
                _ => return Ok(Vec::new()),
            };
            let in_file = spans.iter().filter_map(|span| {
                offset += u64::from(span.len);
                Some(end - extent.size() + offset.checked_sub(extent.start_in_record())?)
            });
            Ok::<_, Error>(in_file.filter(|it| it < end).collect())
        };
        let span_ends = stream::iter(split).map(span_ends).buffered(PARALLEL_LAYOUTS);
        let span_ends = span_ends.try_concat().await?;
        base.span_ends.extend(span_ends);
        Ok(Base { source: keys.iter().find_map(|key| *key), ..base })
    }

    /// The position of the extent that holds `offset`.
    fn position(&self, offset: u64) -> usize {
        self.extents.partition_point(|&(end, _)| end <= offset)
    }

    /// How `file` gets the first bytes of a `range` that is kept, and where those end.
    fn share(&self, file: FileId, range: &Range<u64>) -> (u64, Origin) {
        let Some((extent_end, extent)) = self.extents.get(self.position(range.start)) else {
            return (range.end, Origin::New);
        };
        let (start, end) = (range.start, range.end.min(*extent_end));
        // Shares are counted at one shard, and inline bytes are cheap to copy.
        let (id, stored) = match (extent, extent.record()) {
            (Extent::Hole(_), _) => return (end, Origin::Shared(Extent::Hole(end - start))),
            (_, Some((id, stored))) if id.home() == file.home() => (id, stored),
            _ => return (end, Origin::New),
        };
        let mut span_ends = self.span_ends.range(start..=end).copied();
        match (span_ends.next(), span_ends.next_back()) {
            (Some(first), _) if first > start => (first, Origin::New),
            (_, Some(last)) => {
                let slice = Extent::Slice {
                    id,
                    stored: Stored { layout: None, ..*stored },
                    start: extent.start_in_record() + extent.size() - (extent_end - start),
                    len: last - start,
                };
                (last, Origin::Shared(slice))
            }
            _ => (end, Origin::New),
        }
    }
}

/// A range of the new file, and where its bytes are.
type Piece = (Range<u64>, Origin);

#[derive(Debug, PartialEq)]
enum Origin {
    Shared(Extent),
    Written,
    New,
}

/// The pieces of a patched file, in order.
pub(crate) struct Patch(Vec<Piece>);

impl Patch {
    /// `parts` follow one another from offset 0 on.
    pub fn plan(file: FileId, base: &Base, parts: &[(Range<u64>, Part)]) -> Patch {
        let mut pieces = Vec::new();
        for (mut range, part) in parts.iter().cloned() {
            while !range.is_empty() {
                let (end, origin) = match part {
                    Part::Kept => base.share(file, &range),
                    Part::Hole if len(&range) >= BYTES_PER_EXTENT => {
                        (range.end, Origin::Shared(Extent::Hole(len(&range))))
                    }
                    Part::Written => (range.end, Origin::Written),
                    _ => (range.end, Origin::New),
                };
                pieces.push((std::mem::replace(&mut range.start, end)..end, origin));
            }
        }
        let mut patch = Patch(pieces);
        patch.leave_sparse_records();
        let size = patch.0.last().map_or(0, |(range, _)| range.end);
        let limit = (size / BYTES_PER_EXTENT).clamp(EXTENT_LIMITS.0, EXTENT_LIMITS.1) as usize;
        if patch.0.len() > limit {
            // Then the next few saves need not.
            patch.bound_extents(limit / 2);
        }
        patch
    }

    /// A file of `excerpts`, and the keys that let its save name their slices.
    pub async fn join(
        client: &Client,
        file: FileId,
        excerpts: &[Excerpt],
    ) -> Result<(Patch, Vec<SliceKey>)> {
        let (mut pieces, mut sources, mut size) = (Vec::new(), Vec::new(), 0);
        for Excerpt { found, range, shows_id } in excerpts {
            let parts = [(0..range.start, Part::New), (range.clone(), Part::Kept)];
            let (base, mut range) = (Base::read(client, found, &parts).await?, range.clone());
            let is_known = |key: &SliceKey| sources.iter().any(|it: &SliceKey| it.tail == key.tail);
            let source = base.source.filter(|key| !is_known(key));
            let is_one_too_many = source.is_some() && sources.len() == MAX_SOURCES;
            let base = if is_one_too_many { Base::default() } else { base };
            sources.extend(source.filter(|_| !is_one_too_many));
            while !range.is_empty() {
                let (end, origin) = match base.share(file, &range) {
                    (end, Origin::Shared(Extent::Slice { id, stored, len, .. }))
                        if *shows_id && id != id.redacted() && len == stored.size =>
                    {
                        (end, Origin::Shared(Extent::Stored(id, stored)))
                    }
                    shared => shared,
                };
                let start = size;
                size += end - std::mem::replace(&mut range.start, end);
                pieces.push((start..size, origin));
            }
        }
        let mut patch = Patch(pieces);
        patch.leave_sparse_records();
        patch.bound_extents(NewContents::MAX_EXTENTS);
        Ok((patch, sources))
    }

    /// How many of its bytes the writer is not given.
    pub fn shared_bytes(&self) -> u64 {
        self.shared().map(Extent::size).sum()
    }

    /// A record is shared only while half of it is in use, so a file takes at most twice its length.
    fn leave_sparse_records(&mut self) {
        let mut used = BTreeMap::<FileId, u64>::new();
        for extent in self.shared() {
            extent.record().inspect(|(id, _)| *used.entry(*id).or_default() += extent.size());
        }
        self.store_again(|it| it.record().is_some_and(|(id, stored)| 2 * used[&id] < stored.size));
    }

    /// Stores the shortest again, and few more than it takes to get down to the `goal`.
    fn bound_extents(&mut self, goal: usize) {
        let mut short_bytes = SHORT_BYTES;
        while self.0.len() > goal && self.shared().next().is_some() {
            // Only neighbours merge. The margin bounds the passes if the short ones have none.
            let mut turns = 0..=self.0.len() - goal + goal / 64;
            self.store_again(|extent| extent.size() <= short_bytes && turns.next().is_some());
            self.leave_sparse_records();
            if !turns.is_empty() {
                short_bytes = short_bytes.saturating_mul(2);
            }
        }
    }

    fn store_again(&mut self, mut is_unwanted: impl FnMut(&Extent) -> bool) {
        for (_, origin) in &mut self.0 {
            if matches!(origin, Origin::Shared(extent) if is_unwanted(extent)) {
                *origin = Origin::New;
            }
        }
        self.0.dedup_by(|next, last| {
            let merges = next.1 == last.1 && !matches!(next.1, Origin::Shared(_));
            last.0.end = if merges { next.0.end } else { last.0.end };
            merges
        });
    }

    fn shared(&self) -> impl Iterator<Item = &Extent> {
        self.0.iter().filter_map(|(_, origin)| match origin {
            Origin::Shared(extent) => Some(extent),
            Origin::Written | Origin::New => None,
        })
    }

    fn ranges(&self, origin: Origin) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().filter(move |it| it.1 == origin).map(|(range, _)| range.clone())
    }

    /// The ranges whose bytes the writer has yet to be given.
    pub fn missing(&self) -> Vec<Range<u64>> {
        self.ranges(Origin::New).collect()
    }

    /// Where among its own bytes spans are to end. No span has bytes of two pieces, so each slice is whole spans.
    pub fn span_ends(&self, parts: &[(Range<u64>, Part)]) -> BTreeSet<u64> {
        let changes = parts.iter().filter(|it| it.1 == Part::New).map(|(it, _)| {
            [it.start - it.start % CHANGE_BYTES, it.end.next_multiple_of(CHANGE_BYTES)]
        });
        let mut wanted: BTreeSet<_> = changes.flatten().take(MAX_SHORT_SPANS as usize).collect();
        let missing = self.missing();
        if missing.iter().map(len).sum::<u64>() <= MAX_SHORT_SPANS * SHORT_SPAN_BYTES {
            let is_kept =
                |at: &u64| parts[parts.partition_point(|it| it.0.end <= *at)].1 == Part::Kept;
            let grid = |it: &Range<u64>| {
                (it.start.next_multiple_of(SHORT_SPAN_BYTES)..it.end)
                    .step_by(SHORT_SPAN_BYTES as usize)
            };
            wanted.extend(missing.iter().flat_map(grid).filter(is_kept));
        }
        self.span_ends_with(&wanted)
    }

    /// The same, if the only other ends that are `wanted` are at these offsets in the file.
    pub fn span_ends_with(&self, wanted: &BTreeSet<u64>) -> BTreeSet<u64> {
        let mut offset = self.ranges(Origin::Written).map(|it| len(&it)).sum();
        let mut ends = BTreeSet::from([offset]);
        for range in self.missing() {
            ends.extend(wanted.range(range.clone()).map(|at| offset + at - range.start));
            offset += len(&range);
            ends.insert(offset);
        }
        ends
    }

    /// What to save as `file`, whose `own` bytes are the written ones, the missing ones, and any more for its end.
    /// Nothing if those are too few.
    pub fn apply(&self, file: FileId, own: NewContents) -> Option<NewContents> {
        let total = |origin| self.ranges(origin).map(|it| len(&it)).sum::<u64>();
        let (size, mut written, mut new) = (own.size()?, 0, total(Origin::Written));
        let surplus = (0..size.checked_sub(new + total(Origin::New))?, Origin::New);
        let mut extents = Vec::new();
        for (range, origin) in self.0.iter().chain([&surplus]).filter(|it| !it.0.is_empty()) {
            let next = match origin {
                Origin::Shared(extent) => {
                    extents.push(extent.clone());
                    continue;
                }
                Origin::Written => &mut written,
                Origin::New => &mut new,
            };
            let (start, len) = (*next, len(range));
            *next += len;
            match (&own, extents.last_mut()) {
                (NewContents::Inline { bytes, .. }, _) => {
                    let bytes = bytes.slice(start as usize..*next as usize);
                    extents.push(Extent::Inline { crc: crc32c(&bytes), bytes });
                }
                (_, Some(Extent::Slice { id, start: first, len: so_far, .. }))
                    if *id == file && *first + *so_far == start =>
                {
                    *so_far += len
                }
                _ => {
                    let stored = Stored::of_size(size);
                    extents.push(Extent::Slice { id: file, stored, start, len });
                }
            }
        }
        Some(match own {
            own if extents.len() <= 1 && self.shared().next().is_none() => own,
            NewContents::Stored(layout) => NewContents::Patched(layout, extents),
            _ => NewContents::Joined(extents),
        })
    }
}

fn len(range: &Range<u64>) -> u64 {
    range.end - range.start
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Layout, RegionId, ShardId, Span, Time, VolumeId};

    use super::Part::*;
    use super::*;

    const MIB: u64 = 1 << 20;

    fn id(number: u64) -> FileId {
        FileId::new(ShardId(0), Time::ZERO, number)
    }

    const FULL_SPAN: u64 = 10 * MIB;

    /// A file, and where the spans of each of its records end.
    struct File {
        extents: Vec<Extent>,
        records: BTreeMap<FileId, BTreeSet<u64>>,
    }

    impl File {
        fn whole(size: u64) -> File {
            let ends = (0..=size).step_by(FULL_SPAN as usize).collect();
            let extents = vec![Extent::Stored(id(0), Stored::of_size(size))];
            File { extents, records: [(id(0), ends)].into() }
        }

        /// Saves the next version, checks that it opens no byte that it lacks, and returns how many it had yet to be given.
        fn save(&mut self, parts: &[(Range<u64>, Part)]) -> u64 {
            let (file, mut base) =
                (id(self.records.len() as u64), Base::new(self.extents.drain(..)));
            for (end, extent) in &base.extents {
                let Some((id, _)) = extent.record() else { continue };
                let last = extent.start_in_record() + extent.size();
                let ends = self.records[&id].range(extent.start_in_record()..last);
                base.span_ends.extend(ends.map(|it| end - (last - it)));
            }
            let patch = Patch::plan(file, &base, parts);
            let missing: u64 = patch.missing().iter().map(len).sum();
            let size = missing + patch.ranges(Origin::Written).map(|it| len(&it)).sum::<u64>();
            let full = (0..size).step_by(FULL_SPAN as usize);
            self.records.insert(file, full.chain(patch.span_ends(parts)).collect());
            let span =
                Span { volume: VolumeId(0), len: size as u32, crc: 0, digest: <_>::default() };
            let own =
                NewContents::Stored(Layout { origin: RegionId(0), crc: 0, spans: vec![span] });
            let contents = patch.apply(file, own).unwrap();
            assert_eq!(contents.size(), parts.last().map(|it| it.0.end));
            self.extents = match contents {
                NewContents::Patched(_, extents) => extents,
                _ => vec![Extent::Stored(file, Stored::of_size(size))],
            };
            for extent in &self.extents {
                let Some((id, _)) = extent.record() else { continue };
                let ends = [0, extent.size()].map(|it| extent.start_in_record() + it);
                assert!(self.records[&id].is_superset(&ends.into()), "{extent:?} splits a span");
            }
            missing
        }
    }

    #[test]
    fn of_a_file_of_ten_spans_this_much_is_stored_in_so_many_extents() {
        // Each part comes with where it ends, in MiB.
        let check = |parts: &[(Part, u64)], stored: u64, extents: usize| {
            let starts = [0].into_iter().chain(parts.iter().map(|it| it.1));
            let parts = starts.zip(parts).map(|(start, it)| (start * MIB..it.1 * MIB, it.0));
            let mut file = File::whole(100 * MIB);
            let missing = file.save(&parts.collect::<Vec<_>>());
            assert_eq!(
                (missing / MIB, file.extents.len()),
                (stored, extents),
                "{:?}",
                file.extents
            );
        };
        check(&[(New, 1), (Kept, 100)], 10, 2);
        check(&[(Kept, 40), (New, 41), (Kept, 100), (New, 102)], 12, 4);
        check(&[(Kept, 39), (New, 41), (Kept, 100)], 20, 3);
        check(&[(Kept, 50)], 0, 1);
        check(&[(Kept, 59)], 9, 2);
        check(&[(Kept, 49)], 49, 1);
        check(&[(New, 51), (Kept, 100)], 100, 1);
        check(&[(Kept, 100), (Hole, 900), (New, 901)], 1, 3);
        check(&[(Kept, 95), (Hole, 900)], 5, 3);
        check(&[(New, 1), (Kept, 100), (Written, 300), (New, 301)], 11, 4);
        check(&[(Written, 96), (Kept, 100)], 4, 1);
    }

    #[test]
    fn a_few_extents_too_many_cost_only_a_few() {
        let piece = |at| {
            let extent = Extent::Stored(id(at), Stored::of_size(MIB));
            (at * MIB..(at + 1) * MIB, Origin::Shared(extent))
        };
        let mut patch = Patch((0..1010).map(piece).collect());
        patch.bound_extents(1000);
        assert!(patch.0.len() <= 1000 && patch.shared_bytes() >= 980 * MIB);
    }

    #[test]
    fn however_often_a_file_is_patched_its_extents_and_its_space_stay_bounded() {
        let (size, mut file, mut sent) = (100 * MIB, File::whole(100 * MIB), 0);
        for number in 1..=1000 {
            let at = (number * 7919 % 25_000 + 2) * 4096;
            sent += file.save(&[
                (0..4096, New),
                (4096..at, Kept),
                (at..at + 4096, New),
                (at + 4096..size, Kept),
            ]);
            let records: BTreeMap<_, _> = file.extents.iter().filter_map(Extent::record).collect();
            assert!(records.values().map(|it| it.size).sum::<u64>() <= 2 * size);
            assert!(file.extents.len() <= 400);
        }
        assert!(sent <= 1000 * MIB, "a save costs a hundredth of the file: {sent}");
    }
}
