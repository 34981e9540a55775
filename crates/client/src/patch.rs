//! A version that shares the unchanged bytes of the one before, and stores only the rest.
//!
//! It is saved as a list of extents: slices of earlier records, slices of its own, and holes. A record stays whole for
//! as long as any slice of it does, and each extent costs a reader a request. So some unchanged bytes are stored again.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewater_blocks::crc32c;
use tidewater_protocol::write::NewContents;
use tidewater_protocol::{Extent, FileId, Stored};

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

/// Whether a version with these permissions may lend its bytes to the next. Whoever can read a slice can read its whole
/// record. So bytes that were overwritten or cut off before a `chmod` would be shown to the users that it lets in.
pub fn may_share_bytes(mode: u16) -> bool {
    mode & 0o444 == 0o444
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
    /// `parts` follow one another from offset 0 on, and so do the extents of the `base`. Those may stop short.
    pub fn plan(file: FileId, base: &[Extent], parts: &[(Range<u64>, Part)]) -> Patch {
        let ends = base.iter().scan(0, |end, it| {
            *end += it.size();
            Some(*end)
        });
        let (ends, mut pieces): (Vec<u64>, Vec<Piece>) = (ends.collect(), Vec::new());
        for (mut range, part) in parts.iter().cloned() {
            while !range.is_empty() {
                let at = ends.partition_point(|&end| end <= range.start);
                let (end, origin) = match (part, base.get(at)) {
                    (Part::Kept, Some(extent)) => {
                        let (start, end) = (ends[at] - extent.size(), ends[at].min(range.end));
                        (end, share(file, extent, range.start - start..end - start))
                    }
                    (Part::Hole, _) if len(&range) >= BYTES_PER_EXTENT => {
                        (range.end, Origin::Shared(Extent::Hole(len(&range))))
                    }
                    (Part::Written, _) => (range.end, Origin::Written),
                    _ => (range.end, Origin::New),
                };
                pieces.push((std::mem::replace(&mut range.start, end)..end, origin));
            }
        }
        let mut patch = Patch(pieces);
        patch.leave_sparse_records();
        patch.bound_extents();
        patch
    }

    /// A record is shared only while half of it is in use, so a file takes at most twice its length.
    fn leave_sparse_records(&mut self) {
        let mut used = BTreeMap::<FileId, u64>::new();
        for extent in self.shared() {
            extent.record().inspect(|(id, _)| *used.entry(*id).or_default() += extent.size());
        }
        self.store_again(|it| it.record().is_some_and(|(id, stored)| 2 * used[&id] < stored.size));
    }

    /// It goes down to half of the limit, so that the next few saves need not.
    fn bound_extents(&mut self) {
        let size = self.0.last().map_or(0, |(range, _)| range.end);
        let limit = (size / BYTES_PER_EXTENT).clamp(EXTENT_LIMITS.0, EXTENT_LIMITS.1) as usize;
        let goal = if self.0.len() > limit { limit / 2 } else { limit };
        let mut short_bytes = SHORT_BYTES;
        while self.0.len() > goal && self.shared().next().is_some() {
            self.store_again(|extent| extent.size() <= short_bytes);
            self.leave_sparse_records();
            short_bytes = short_bytes.saturating_mul(2);
        }
    }

    fn store_again(&mut self, is_unwanted: impl Fn(&Extent) -> bool) {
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
                    let stored = Stored { size, layout: None };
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

/// How `file` gets a `range` of an extent. Shares are counted at one shard, and inline bytes are cheap to copy.
fn share(file: FileId, extent: &Extent, range: Range<u64>) -> Origin {
    match (extent, extent.record()) {
        (Extent::Hole(_), _) => Origin::Shared(Extent::Hole(len(&range))),
        (_, Some((id, stored))) if id.home() == file.home() => Origin::Shared(Extent::Slice {
            id,
            stored: Stored { size: stored.size, layout: None },
            start: extent.start_in_record() + range.start,
            len: len(&range),
        }),
        _ => Origin::New,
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

    fn whole(size: u64) -> Vec<Extent> {
        vec![Extent::Stored(id(0), Stored { size, layout: None })]
    }

    /// Saves version `number`. Returns its extents, and how many bytes it had yet to be given.
    fn save(number: u64, base: &[Extent], parts: &[(Range<u64>, Part)]) -> (Vec<Extent>, u64) {
        let patch = Patch::plan(id(number), base, parts);
        let missing: u64 = patch.missing().iter().map(len).sum();
        let size = missing + patch.ranges(Origin::Written).map(|it| len(&it)).sum::<u64>();
        let span = Span { volume: VolumeId(0), len: size as u32, crc: 0, digest: <_>::default() };
        let own = NewContents::Stored(Layout { origin: RegionId(0), crc: 0, spans: vec![span] });
        let contents = patch.apply(id(number), own).unwrap();
        assert_eq!(contents.size(), parts.last().map(|it| it.0.end));
        match contents {
            NewContents::Patched(_, extents) => (extents, missing),
            _ => (vec![Extent::Stored(id(number), Stored { size, layout: None })], missing),
        }
    }

    #[test]
    fn of_a_file_of_100_mib_this_much_is_stored_in_so_many_extents() {
        // Each part comes with where it ends, in MiB.
        let check = |parts: &[(Part, u64)], stored: u64, extents: usize| {
            let starts = [0].into_iter().chain(parts.iter().map(|it| it.1));
            let parts = starts.zip(parts).map(|(start, it)| (start * MIB..it.1 * MIB, it.0));
            let (found, missing) = save(1, &whole(100 * MIB), &parts.collect::<Vec<_>>());
            assert_eq!((missing / MIB, found.len()), (stored, extents), "{found:?}");
        };
        check(&[(New, 1), (Kept, 100)], 1, 2);
        check(&[(Kept, 40), (New, 41), (Kept, 100), (New, 102)], 3, 4);
        check(&[(Kept, 50)], 0, 1);
        check(&[(Kept, 49)], 49, 1);
        check(&[(New, 51), (Kept, 100)], 100, 1);
        check(&[(Kept, 100), (Hole, 900), (New, 901)], 1, 3);
        check(&[(New, 1), (Kept, 100), (Written, 300), (New, 301)], 2, 4);
        check(&[(Written, 96), (Kept, 100)], 4, 1);
    }

    #[test]
    fn however_often_a_file_is_patched_its_extents_and_its_space_stay_bounded() {
        let (size, mut extents, mut sent) = (100 * MIB, whole(100 * MIB), 0);
        for number in 1..=1000 {
            let at = (number * 7919 % 25_000 + 2) * 4096;
            let parts =
                [(0..4096, New), (4096..at, Kept), (at..at + 4096, New), (at + 4096..size, Kept)];
            let missing;
            (extents, missing) = save(number, &extents, &parts);
            let records: BTreeMap<_, _> = extents.iter().filter_map(Extent::record).collect();
            assert!(records.values().map(|it| it.size).sum::<u64>() <= 2 * size);
            assert!(extents.len() <= 400);
            sent += missing;
        }
        assert!(sent <= 1000 * MIB, "a save costs a hundredth of the file: {sent}");
    }
}
