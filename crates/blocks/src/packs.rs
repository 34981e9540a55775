//! Short blocks, packed into [segments](crate::segment), so that many share a file and its syncs.
//!
//! Blocks are added at the end of the newest segment. Their bytes are synced, then their slots are
//! written and synced, and only then do they enter the index. So a slot never names bytes that a power
//! cut could tear, all that the index holds is durable, and a boot reads nothing but the tables.
//!
//! A block is erased by clearing its slot and punching out its pages, which takes no room. The last few
//! blocks of a segment move to the newest one, so that tables do not come to outnumber blocks.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::{Bound, Range};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tidewater_protocol::block::{BlockId, PAGE_BYTES, SpanId};
use tidewater_protocol::volume::Geometry;
use tidewater_protocol::{FileId, SpanDigest, VolumeId};

use crate::file_system::{forgive, restore_directory};
use crate::segment::{self, SLOT_BYTES, SLOTS, Spot, TABLE_BYTES};
use crate::{Block, FileSystem, Wait, WrittenFile, layout};

/// The directory that holds the segments, each named by its number and its format, as in `12.v5`.
pub(crate) const DIR: &str = "packs";

/// The disk format in which the layout of segments last changed.
pub(crate) const FORMAT: u32 = 5;

/// A segment that erasures leave with no more blocks than this is emptied, if they are not too long.
/// Writers wait meanwhile.
const SPARSE_BLOCKS: usize = SLOTS / 8;
const SPARSE_BYTES: usize = 8 << 20;

pub(crate) struct Packs {
    files: Arc<dyn FileSystem>,
    /// Never held while the device is at work. It changes only under the lock on `segments`.
    index: RwLock<BTreeMap<BlockId, Place>>,
    segments: Mutex<Segments>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Place {
    segment: u32,
    spot: Spot,
}

#[derive(Default)]
struct Segments {
    /// How many of the index's blocks each segment has.
    live: BTreeMap<u32, usize>,
    /// What has left the index, or never entered it, and may still be in its segment.
    dead: BTreeMap<u32, Vec<(BlockId, Spot)>>,
    /// Where the next block goes. No segment is added to after a failure or a boot.
    next: Option<Place>,
    /// The highest number that a segment has had.
    newest: u32,
}

/// A block as it is stored: its id, and its bytes and checksums in any stretches.
type Record<'a> = (BlockId, Vec<&'a [u8]>);

fn path_of(segment: u32) -> String {
    format!("{DIR}/{segment}.v{FORMAT}")
}

fn number_in(name: &str) -> Option<u32> {
    name.split_once(".v")?.0.parse().ok()
}

/// A segment that this program cannot read. It would look empty, and so be removed. The format is in
/// the name, where no rot reaches it, and where it stays if the disk loses its identity.
pub(crate) fn of_another_format(files: &dyn FileSystem) -> io::Result<Option<String>> {
    let names = forgive(ErrorKind::NotFound, files.list(DIR))?;
    let mut paths = names.iter().filter_map(|it| Some((number_in(it)?, format!("{DIR}/{it}"))));
    Ok(paths.find(|(number, path)| *path != path_of(*number)).map(|(_, path)| path))
}

/// An id that sorts before all blocks of a volume, and after those of the volumes before.
fn start_of(volume: VolumeId) -> BlockId {
    let (file, geometry) = (FileId([0; 16]), Geometry::ALL[0]);
    SpanId { volume, file, number: 0, geometry, len: 0, crc: 0, digest: SpanDigest([0; 16]) }
        .block(0)
}

/// Gives back the room of all but a segment's table and `blocks`. A crash leaves such bytes if it comes
/// before their slot is written, or just after it is cleared.
fn reclaim(file: &mut dyn WrittenFile, blocks: &[(BlockId, Spot)]) -> io::Result<()> {
    let ends = blocks.iter().map(|&(block, spot)| spot.bytes(block).end);
    file.truncate(ends.fold(TABLE_BYTES, Ord::max))?;
    let mut kept: Vec<_> = blocks.iter().map(|&(block, spot)| spot.pages(block)).collect();
    kept.sort_unstable_by_key(|pages| pages.start);
    let mut end = TABLE_BYTES;
    for pages in kept {
        if end < pages.start {
            file.punch(end..pages.start)?;
        }
        end = end.max(pages.end);
    }
    Ok(())
}

impl Packs {
    /// Reads the tables, and clears away what a crash left. Damage to a table costs only the blocks
    /// that it hides. But a table that cannot be read may be sound, so that is an error.
    pub fn open(files: Arc<dyn FileSystem>) -> io::Result<Packs> {
        forgive(ErrorKind::AlreadyExists, files.make_dir(DIR))?;
        let mut numbers: Vec<_> = files.list(DIR)?.iter().filter_map(|it| number_in(it)).collect();
        numbers.sort_unstable();
        let packs = Packs { files, index: RwLock::default(), segments: Mutex::default() };
        let mut segments = packs.segments.lock();
        for segment in numbers {
            segments.newest = segment;
            packs.load(&mut segments, segment)?;
        }
        _ = packs.bury(&mut segments);
        drop(segments);
        packs.files.sync_dir(DIR)?;
        packs.files.sync_dir(".")?;
        Ok(packs)
    }

    pub fn restore_directory(&self) -> io::Result<()> {
        restore_directory(&*self.files, DIR)
    }

    fn load(&self, segments: &mut Segments, segment: u32) -> io::Result<()> {
        // The last process may have died between changing a slot and syncing it.
        let mut file = self.files.edit(&path_of(segment))?;
        file.sync()?;
        // If an earlier sync failed, its pages are still cached, and this one has passed over them.
        file.uncache();
        let blocks: Vec<_> = segment::contents(&self.table(segment)?).collect();
        if blocks.is_empty() {
            segments.dead.entry(segment).or_default();
        } else {
            // This only saves room, and the next boot tries again.
            _ = reclaim(&mut *file, &blocks);
        }
        self.enter(segments, segment, blocks);
        Ok(())
    }

    /// A file that is shorter than a table has no room for a block, so it counts as empty.
    fn table(&self, segment: u32) -> io::Result<Bytes> {
        let file = self.files.open(&path_of(segment), Wait::AsNeeded)?;
        forgive(ErrorKind::UnexpectedEof, file.read(0..TABLE_BYTES))
    }

    /// The blocks of the index that a segment's table names, in the order of their bytes.
    fn living(&self, segment: u32) -> io::Result<Vec<(BlockId, Spot)>> {
        let table = self.table(segment)?;
        let index = self.index.read();
        let is_live = |&(block, spot): &_| index.get(&block) == Some(&Place { segment, spot });
        Ok(segment::contents(&table).filter(is_live).collect())
    }

    pub fn len(&self) -> usize {
        self.index.read().len()
    }

    pub fn contains(&self, block: BlockId) -> bool {
        self.index.read().contains_key(&block)
    }

    pub fn list(&self, volume: VolumeId) -> Vec<BlockId> {
        let index = self.index.read();
        let blocks = index.range(start_of(volume)..).map(|(&block, _)| block);
        blocks.take_while(|block| block.span.volume == volume).collect()
    }

    pub fn volumes(&self) -> Vec<VolumeId> {
        let index = self.index.read();
        let last_in = |end| index.range((Bound::Unbounded, end)).next_back();
        let earlier =
            |&(block, _): &(&BlockId, _)| last_in(Bound::Excluded(start_of(block.span.volume)));
        let lasts = std::iter::successors(last_in(Bound::Unbounded), earlier);
        lasts.map(|(block, _)| block.span.volume).collect()
    }

    /// Reads some pages, or returns `None` if the block is not here.
    pub fn read(
        &self,
        block: BlockId,
        pages: &Range<u32>,
        wait: Wait,
    ) -> Option<io::Result<(Bytes, Bytes)>> {
        let find = || self.index.read().get(&block).copied();
        loop {
            let place = find()?;
            let file = self.files.open(&path_of(place.segment), wait);
            let start = place.spot.bytes(block).start;
            let read = file.and_then(|file| layout::read(block, pages, &*file, start, wait));
            // A block that moved or went meanwhile may have been punched out under the read.
            if find() == Some(place) {
                return Some(read.map_err(|error| match error.kind() {
                    ErrorKind::NotFound => ErrorKind::UnexpectedEof.into(),
                    _ => error,
                }));
            }
        }
    }

    /// Writes a block's slot again unless it is sound, and says whether it had to. Only a boot needs the slot.
    pub fn mend_slot(&self, block: BlockId) -> io::Result<bool> {
        let find = || self.index.read().get(&block).copied();
        let is_damaged = |&Place { segment, spot }: &Place| {
            let file = self.files.open(&path_of(segment), Wait::AsNeeded);
            !file.and_then(|it| it.read(spot.slot())).is_ok_and(|it| it[..] == spot.encode(block))
        };
        let Some(place) = find().filter(is_damaged) else { return Ok(false) };
        let _segments = self.segments.lock();
        if find() != Some(place) {
            return Ok(false);
        }
        let mut file = self.files.edit(&path_of(place.segment))?;
        file.write_at(place.spot.slot().start, &[&place.spot.encode(block)])?;
        file.sync().map(|()| true)
    }

    /// Durably stores blocks, in place of any with their ids.
    pub fn put(&self, blocks: &[&Block]) -> io::Result<()> {
        let segments = &mut *self.segments.lock();
        let records = blocks.iter().map(|block| (block.id(), layout::stretches(block)));
        let records: Vec<Record> = records.collect();
        let stored = records.chunks(SLOTS).try_for_each(|batch| self.append(segments, batch));
        // What cannot be buried now is buried with the next change.
        _ = self.bury(segments);
        stored
    }

    /// Durably erases those of `blocks` that are here. They leave the index even if that fails.
    pub fn remove(&self, blocks: &[BlockId]) -> io::Result<()> {
        let segments = &mut *self.segments.lock();
        for &block in blocks {
            if let Some(place) = self.index.write().remove(&block) {
                segments.leave(block, place);
            }
        }
        let is_sparse = |segment: &u32| {
            segments.live.get(segment).is_some_and(|live| (1..=SPARSE_BLOCKS).contains(live))
                && segments.next.is_none_or(|next| next.segment != *segment)
        };
        let sparse: Vec<_> = segments.dead.keys().copied().filter(is_sparse).collect();
        self.bury(segments)?;
        // This only saves tables, so it can be left undone for want of room, or for a damaged block.
        sparse.into_iter().for_each(|segment| _ = self.evacuate(segments, segment));
        self.bury(segments)
    }

    fn append(&self, segments: &mut Segments, records: &[Record]) -> io::Result<()> {
        // A segment whose table is damaged may have nothing to evacuate.
        let Some(&(first_block, _)) = records.first() else { return Ok(()) };
        let next = segments.next.take().filter(|next| next.spot.slots_left() >= records.len());
        let reopened =
            next.and_then(|next| Some((next, self.files.edit(&path_of(next.segment)).ok()?)));
        let (Place { segment, spot: first }, mut file) =
            reopened.map_or_else(|| self.begin(segments), Ok)?;
        let (mut end, mut placed) = (first, Vec::new());
        for &(block, _) in records {
            placed.push((block, end));
            end = end.after(block);
        }
        let mut write = || {
            let (start, mut all) = (first.bytes(first_block).start, Vec::new());
            let mut written = start;
            for (&(block, spot), (_, stretches)) in placed.iter().zip(records) {
                all.push(&[0; PAGE_BYTES][..spot.bytes(block).start - written]);
                all.extend(stretches);
                written = spot.bytes(block).end;
            }
            all.retain(|stretch| !stretch.is_empty());
            file.write_at(start, &all)?;
            file.sync()?;
            let slots: Vec<_> = placed.iter().map(|&(block, spot)| spot.encode(block)).collect();
            file.write_at(first.slot().start, &[slots.as_flattened()])?;
            file.sync()
        };
        if let Err(error) = write() {
            segments.dead.entry(segment).or_default().extend(placed);
            return Err(error);
        }
        self.enter(segments, segment, placed);
        segments.next = Some(Place { segment, spot: end });
        Ok(())
    }

    /// Makes a new segment. One that a failure leaves empty is removed by the next boot.
    fn begin(&self, segments: &mut Segments) -> io::Result<(Place, Box<dyn WrittenFile>)> {
        let segment = segments.newest.checked_add(1).ok_or(ErrorKind::StorageFull)?;
        let file = self.files.create(&path_of(segment))?;
        self.files.sync_dir(DIR)?;
        segments.newest = segment;
        Ok((Place { segment, spot: Spot::FIRST }, file))
    }

    fn enter(
        &self,
        segments: &mut Segments,
        segment: u32,
        blocks: impl IntoIterator<Item = (BlockId, Spot)>,
    ) {
        let mut index = self.index.write();
        for (block, spot) in blocks {
            *segments.live.entry(segment).or_default() += 1;
            if let Some(older) = index.insert(block, Place { segment, spot }) {
                segments.leave(block, older);
            }
        }
    }

    /// Durably takes the dead out of their segments, and removes the segments that have no living.
    fn bury(&self, segments: &mut Segments) -> io::Result<()> {
        let (Segments { live, dead, next, .. }, mut outcome) = (segments, Ok(()));
        dead.retain(|&segment, blocks| {
            let buried = if let Some(&live) = live.get(&segment) {
                let cleared = self.clear(segment, blocks);
                forgive(ErrorKind::NotFound, cleared.and_then(|()| self.trim(segment, live, next)))
            } else {
                next.take_if(|next| next.segment == segment);
                let removed = forgive(ErrorKind::NotFound, self.files.remove(&path_of(segment)));
                removed.and_then(|()| self.files.sync_dir(DIR))
            };
            buried.map_err(|error| outcome = Err(error)).is_err()
        });
        outcome
    }

    fn clear(&self, segment: u32, blocks: &[(BlockId, Spot)]) -> io::Result<()> {
        let mut file = self.files.edit(&path_of(segment))?;
        for (_, spot) in blocks {
            // A slot that was never written may lie in a hole, and a full device has no room to write zeros there.
            let is_clear = || {
                let slot = self.files.open(&path_of(segment), Wait::AsNeeded);
                let slot =
                    slot.and_then(|it| forgive(ErrorKind::UnexpectedEof, it.read(spot.slot())));
                slot.is_ok_and(|it| it.iter().all(|&byte| byte == 0))
            };
            match file.write_at(spot.slot().start, &[&[0; SLOT_BYTES]]) {
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::StorageFull | ErrorKind::QuotaExceeded
                    ) && is_clear() => {}
                written => written?,
            }
        }
        file.sync()?;
        // Where holes cannot be punched, the space comes back when the segment is emptied.
        let mut punch = |&(block, spot): &(BlockId, Spot)| file.punch(spot.pages(block));
        forgive(ErrorKind::Unsupported, blocks.iter().try_for_each(&mut punch))
    }

    /// Cuts a segment off after its last block, unless damage to its table leaves that in doubt.
    fn trim(&self, segment: u32, live: usize, next: &mut Option<Place>) -> io::Result<()> {
        let blocks = self.living(segment)?;
        let Some(&(block, spot)) = blocks.last().filter(|_| blocks.len() == live) else {
            return Ok(());
        };
        self.files.edit(&path_of(segment))?.truncate(spot.bytes(block).end)?;
        if let Some(next) = next.as_mut().filter(|next| next.segment == segment) {
            next.spot = next.spot.moved_to(spot.after(block));
        }
        Ok(())
    }

    /// Stores a segment's blocks again, as they are. One that was damaged still shows it.
    fn evacuate(&self, segments: &mut Segments, segment: u32) -> io::Result<()> {
        let live = self.living(segment)?;
        if live.iter().map(|&(block, _)| block.span.block_bytes()).sum::<usize>() > SPARSE_BYTES {
            return Ok(());
        }
        let file = self.files.open(&path_of(segment), Wait::AsNeeded)?;
        let read = |(block, spot): (BlockId, Spot)| Ok((block, file.read(spot.bytes(block))?));
        let blocks: Vec<_> = live.into_iter().map(read).collect::<io::Result<_>>()?;
        let records = blocks.iter().map(|(block, bytes)| (*block, vec![&bytes[..]]));
        self.append(segments, &records.collect::<Vec<_>>())
    }
}

impl Segments {
    fn leave(&mut self, block: BlockId, Place { segment, spot }: Place) {
        let live = self.live.get_mut(&segment).expect("every block of the index is counted");
        *live -= 1;
        if *live == 0 {
            self.live.remove(&segment);
        }
        self.dead.entry(segment).or_default().push((block, spot));
    }
}
