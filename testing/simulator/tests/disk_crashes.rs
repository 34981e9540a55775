//! One storage disk, interrupted before each of its file operations in turn.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_blocks::{Block, CodedSpan, Disk, FileSystem, segment};
use tidewater_protocol::block::{BlockId, BlockServiceError, Listing};
use tidewater_protocol::volume::{Epoch, Geometry};
use tidewater_protocol::{ClusterId, DiskId, FileId, VolumeId};
use tidewater_simulator::sim::{Files, Harm};

const VOLUME: VolumeId = VolumeId(1);

/// The length of a block that is packed, and of one that has a file. Each has room for its sums in its last page.
const SHORT: usize = 9;
const LONG: usize = 268_000;

/// Runs each of these tests on blocks of both kinds.
macro_rules! for_both_lengths {
    ($($test:ident,)*) => {$(
        mod $test {
            #[test]
            fn packed() {
                super::$test(super::SHORT);
            }

            #[test]
            fn in_files() {
                super::$test(super::LONG);
            }
        }
    )*};
}

for_both_lengths! {
    a_power_cut_at_any_moment_keeps_every_promise,
    so_does_a_kill_followed_by_a_power_cut,
    a_write_that_races_a_new_epoch_is_listed_or_refused,
    a_device_that_fills_is_a_full_disk_and_not_a_broken_one,
    a_failing_device_is_never_taken_for_an_empty_one,
    nor_is_one_that_fails_once_during_a_boot,
}

/// How many ways each power cut is tried.
const SEEDS: u64 = 40;

fn open(files: &Files, fresh: u64) -> Option<Disk> {
    Disk::open(Arc::new(files.clone()), ClusterId(1), DiskId(fresh), 1 << 30).ok()
}

fn block(number: u32, len: usize) -> Block {
    let bytes = vec![number as u8 + 1; len].into();
    CodedSpan::new(VOLUME, Geometry::Copies, FileId([1; 16]), number, &[bytes]).unwrap().blocks()[0]
        .clone()
}

fn listed(disk: &Disk) -> Vec<BlockId> {
    disk.list(VOLUME, None).unwrap().blocks
}

/// Runs `work` on a device that stops after so many operations. Says whether it got that far.
fn stop_after(files: &Files, operations: usize, work: impl FnOnce()) -> bool {
    let device = files.clone();
    files.interrupt(operations, move || device.set_failing(true));
    work();
    files.set_failing(false);
    !files.spare()
}

/// What a disk has acknowledged.
#[derive(Default)]
struct Promised {
    len: usize,
    id: Option<DiskId>,
    kept: Vec<BlockId>,
    erased: bool,
    epoch: Epoch,
}

impl Promised {
    /// Does one of everything, until something fails. Doing it again is harmless.
    fn work(&mut self, files: &Files, fresh: u64) -> Option<()> {
        let (disk, len) = (open(files, fresh)?, self.len);
        assert_eq!(*self.id.get_or_insert(disk.id()), disk.id());
        self.kept.extend(
            disk.list(VOLUME, None).ok()?.blocks.into_iter().filter(|&id| id == block(2, len).id()),
        );
        disk.write(&block(0, len), Epoch(9)).ok()?;
        self.kept.push(block(0, len).id());
        self.epoch = disk.enforce(VOLUME, Epoch(2)).ok()?;
        self.erased = false;
        disk.write(&block(1, len), Epoch(9)).ok()?;
        disk.erase(&[block(1, len).id()]).ok()?;
        self.erased = true;
        self.epoch = disk.enforce(VOLUME, Epoch(3)).ok()?;
        disk.replace(&block(0, len), Epoch(9)).ok()?;
        disk.write(&block(2, len), Epoch(9)).ok()?;
        self.kept.push(block(2, len).id());
        Some(())
    }

    fn check(&self, files: &Files) {
        let (disk, len) = (open(files, 99).expect("a crash leaves a disk that opens"), self.len);
        let Listing { epoch, blocks, .. } = disk.list(VOLUME, None).unwrap();
        assert!(self.id.is_none_or(|id| id == disk.id()) && epoch >= self.epoch);
        assert!(self.kept.iter().all(|id| blocks.contains(id)));
        assert!(!(self.erased && blocks.contains(&block(1, len).id())));
        for &id in &blocks {
            assert_eq!(disk.read_block(id), Ok(block(id.span.number, len)));
        }
        assert_eq!(files.blocks().len(), blocks.len(), "something unfinished was left");
        assert_eq!(files.orphaned_bytes(), 0, "room has leaked");
        assert_eq!(
            disk.usage().unwrap().used_bytes,
            (len.next_multiple_of(4096) * blocks.len()) as u64
        );
    }
}

fn a_power_cut_at_any_moment_keeps_every_promise(len: usize) {
    for seed in 0..SEEDS {
        for operations in 0.. {
            let (files, mut promised) = (Files::new(seed), Promised { len, ..Promised::default() });
            let was_stopped = stop_after(&files, operations, || _ = promised.work(&files, 1));
            files.cut_power();
            promised.check(&files);
            if !was_stopped {
                break;
            }
        }
    }
}

/// The second process finds what the first had not synced, and must not take it for durable.
fn so_does_a_kill_followed_by_a_power_cut(len: usize) {
    let once = |seed, until_kill, until_cut| {
        let (files, mut promised) = (Files::new(seed), Promised { len, ..Promised::default() });
        let was_killed = stop_after(&files, until_kill, || _ = promised.work(&files, 1));
        let was_cut = stop_after(&files, until_cut, || _ = promised.work(&files, 2));
        files.cut_power();
        promised.check(&files);
        (was_killed, was_cut)
    };
    for until_kill in (0..).take_while(|&until_kill| once(0, until_kill, 0).0) {
        for until_cut in (0..).take_while(|&until_cut| once(0, until_kill, until_cut).1) {
            (1..5).for_each(|seed| _ = once(seed * 1000 + until_cut as u64, until_kill, until_cut));
        }
    }
}

fn a_write_that_races_a_new_epoch_is_listed_or_refused(len: usize) {
    for operations in 0.. {
        let files = Files::new(0);
        let (disk, listing) =
            (Arc::new(open(&files, 1).unwrap()), Arc::new(Mutex::new(Vec::new())));
        let (repairing, seen) = (disk.clone(), listing.clone());
        files.interrupt(operations, move || {
            repairing.enforce(VOLUME, Epoch(2)).unwrap();
            *seen.lock() = listed(&repairing);
        });
        let written = disk.write(&block(0, len), Epoch(1));
        if files.spare() {
            assert_eq!((written, operations > 5), (Ok(()), true));
            break;
        }
        assert!(
            written == Err(BlockServiceError::StaleEpoch)
                || *listing.lock() == [block(0, len).id()]
        );
    }
}

fn a_device_that_fills_is_a_full_disk_and_not_a_broken_one(len: usize) {
    for operations in 0.. {
        let files = Files::new(0);
        let (disk, device) = (open(&files, 1).unwrap(), files.clone());
        files.interrupt(operations, move || device.set_device_bytes(5));
        if disk
            .write(&block(0, len), Epoch(1))
            .inspect_err(|&why| assert_eq!(why, BlockServiceError::Full))
            .is_ok()
        {
            assert!(operations > 3);
            break;
        }
        let usage = disk.usage().unwrap();
        assert_eq!((usage.used_bytes, usage.room_bytes, files.blocks().len()), (0, 0, 0));
        assert_eq!(disk.enforce(VOLUME, Epoch(1)), Ok(Epoch(1)));
        files.set_device_bytes(u64::MAX);
        assert_eq!(disk.write(&block(0, len), Epoch(1)), Ok(()));
    }
}

fn a_failing_device_is_never_taken_for_an_empty_one(len: usize) {
    let files = Files::new(0);
    let disk = open(&files, 1).unwrap();
    disk.write(&block(0, len), Epoch(1)).unwrap();
    files.set_failing(true);
    assert_eq!(disk.read_block(block(0, len).id()), Err(BlockServiceError::Broken));
    assert_eq!(disk.list(VOLUME, None), Err(BlockServiceError::Broken));
    assert_eq!(disk.usage(), Err(BlockServiceError::Broken));
    files.set_failing(false);
    assert_eq!(listed(&disk), [block(0, len).id()]);
}

fn nor_is_one_that_fails_once_during_a_boot(len: usize) {
    for operations in 0.. {
        let files = Files::new(0);
        open(&files, 1).unwrap().write(&block(0, len), Epoch(1)).unwrap();
        let device = files.clone();
        files.interrupt(operations, move || {
            device.set_failing(true);
            device.clone().interrupt(1, move || device.set_failing(false));
        });
        let disk = open(&files, 1);
        // If it was the last operation that failed, what is taken back is the recovery.
        let has_failed = !files.spare() || files.available_bytes().is_err();
        files.set_failing(false);
        let disk = disk.unwrap_or_else(|| open(&files, 1).unwrap());
        assert_eq!(disk.read_block(block(0, len).id()), Ok(block(0, len)), "{operations}");
        if !has_failed {
            assert!(operations > 5);
            break;
        }
    }
}

#[test]
fn a_long_listing_comes_in_pages() {
    let files = Files::new(0);
    let disk = open(&files, 1).unwrap();
    disk.write(&block(0, LONG), Epoch(1)).unwrap();
    // Writing so many would sync the directory each time. A name is all that a listing looks at.
    let (first, count) = (files.blocks().remove(0), Listing::MAX_BLOCKS as u32 + 2);
    for number in 1..count {
        files.create(&first.replace(".0.1+2.", &format!(".{number}.1+2."))).unwrap();
    }
    let page = disk.list(VOLUME, None).unwrap();
    let rest = disk.list(VOLUME, page.blocks.last().copied()).unwrap();
    assert_eq!((page.more, rest.more), (true, false));
    assert!(page.blocks.iter().chain(&rest.blocks).map(|id| id.span.number).eq(0..count));
}

/// Writes short blocks in one batch, and returns their ids.
fn pack(disk: &Disk, numbers: Range<u32>) -> Option<Vec<BlockId>> {
    let blocks: Vec<_> = numbers.map(|number| block(number, SHORT)).collect();
    let outcomes = disk.write_all(&blocks.iter().map(|it| (it, Epoch(1))).collect::<Vec<_>>());
    outcomes.iter().all(Result::is_ok).then(|| blocks.iter().map(|block| block.id()).collect())
}

#[test]
fn a_power_cut_while_a_batch_is_written_or_a_segment_is_emptied_loses_nothing() {
    let image = Files::new(0);
    let old = pack(&open(&image, 1).unwrap(), 0..20).unwrap();
    for seed in 0..SEEDS / 4 {
        for operations in 0.. {
            let files = Files::new(seed);
            files.restore(&image);
            let (disk, mut new, mut is_erased) = (open(&files, 1).unwrap(), None, false);
            let was_stopped = stop_after(&files, operations, || {
                new = pack(&disk, 20..32);
                is_erased = disk.erase(&old[10..]).is_ok();
            });
            files.cut_power();
            let disk = open(&files, 1).unwrap();
            let blocks = listed(&disk);
            assert!(old[..10].iter().chain(new.iter().flatten()).all(|id| blocks.contains(id)));
            assert!(!is_erased || old[10..].iter().all(|id| !blocks.contains(id)));
            assert!(
                blocks.iter().all(|&id| disk.read_block(id) == Ok(block(id.span.number, SHORT)))
            );
            assert_eq!(files.blocks().len(), blocks.len(), "a block that moved is there twice");
            assert_eq!(files.orphaned_bytes(), 0, "room has leaked");
            if !was_stopped {
                assert_eq!(files.segments(), ["packs/2.v5"]);
                break;
            }
        }
    }
}

#[test]
fn a_power_cut_while_the_end_of_a_segment_is_used_again_loses_nothing() {
    for seed in 0..SEEDS / 4 {
        for operations in 0.. {
            let files = Files::new(seed);
            let disk = open(&files, 1).unwrap();
            let (old, mut new) = (pack(&disk, 0..12).unwrap(), None);
            let was_stopped = stop_after(&files, operations, || {
                _ = disk.erase(&old[2..]);
                new = pack(&disk, 20..24);
            });
            files.cut_power();
            let disk = open(&files, 1).unwrap();
            for id in [&old[..2], &new.unwrap_or_default(), &listed(&disk)].concat() {
                assert_eq!(disk.read_block(id), Ok(block(id.span.number, SHORT)));
            }
            if !was_stopped {
                break;
            }
        }
    }
}

#[test]
fn an_erasure_that_failed_is_completed_by_its_repeat_even_on_a_full_device() {
    for operations in 0.. {
        let files = Files::new(0);
        let blocks = pack(&open(&files, 1).unwrap(), 0..3).unwrap();
        let disk = open(&files, 1).unwrap();
        files.set_device_bytes(0);
        let was_stopped = stop_after(&files, operations, || _ = disk.erase(&blocks[1..]));
        assert_eq!(disk.erase(&blocks[1..]), Ok(()));
        assert_eq!(disk.usage().unwrap().used_bytes, 4096);
        files.cut_power();
        assert_eq!(listed(&open(&files, 1).unwrap()), blocks[..1]);
        if !was_stopped {
            break;
        }
    }
}

#[test]
fn damage_anywhere_in_a_segment_costs_one_block_at_most_and_shows() {
    let image = Files::new(0);
    let blocks = pack(&open(&image, 1).unwrap(), 0..3).unwrap();
    let data = (0..3).flat_map(|number| (0..SHORT + 4).map(move |at| number * 4096 + at));
    for offset in (0..3 * segment::SLOT_BYTES).chain(data.map(|at| segment::TABLE_BYTES + at)) {
        let files = image.copy();
        files.edit("packs/1.v5").unwrap().write_at(offset, &[&[0xa5]]).unwrap();
        let disk = open(&files, 1).unwrap();
        let is_lost = |&&id: &&BlockId| disk.read_block(id) != Ok(block(id.span.number, SHORT));
        let [&lost] = blocks.iter().filter(is_lost).collect::<Vec<_>>()[..] else {
            panic!("{offset}")
        };
        assert!(matches!(
            disk.read_block(lost),
            Err(BlockServiceError::Missing | BlockServiceError::Damaged)
        ));
        disk.replace(&block(lost.span.number, SHORT), Epoch(1)).unwrap();
        assert!(open(&files, 1).unwrap().read_block(lost).is_ok());
    }
}

#[test]
fn a_segment_that_vanishes_is_damage_and_the_disk_goes_on() {
    let files = Files::new(0);
    let disk = open(&files, 1).unwrap();
    let id = pack(&disk, 0..1).unwrap()[0];
    files.harm("packs/1.v5", Harm::Lost);
    assert_eq!(disk.read_block(id), Err(BlockServiceError::Damaged));
    assert_eq!(disk.replace(&block(0, SHORT), Epoch(1)), Ok(()));
    assert!(open(&files, 1).unwrap().read_block(id).is_ok());
}
