//! A disk in a real directory. Crashes and failing devices are tested in the simulator.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tempfile::{tempdir, tempdir_in};
use tidewater_blocks::segment::{SLOT_BYTES, SLOTS, TABLE_BYTES};
use tidewater_blocks::{Block, CodedSpan, Disk, LocalDirectory, OpenError, Pages};
use tidewater_protocol::block::{BlockServiceError, MAX_BLOCK_BYTES, PAGE_BYTES};
use tidewater_protocol::volume::{Epoch, Geometry};
use tidewater_protocol::{ClusterId, DiskId, FileId, VolumeId};

const VOLUME: VolumeId = VolumeId(5);
const FIRST: Epoch = Epoch(1);
const CAP_BYTES: u64 = 1 << 20;

/// The length of a block that is packed, and of one that has a file.
const SHORT: usize = 10_000;
const LONG: usize = 270_000;

/// Both, each with the room that it takes.
const KINDS: [(usize, u64); 2] = [(SHORT, 12_288), (LONG, 274_432)];

fn open_as(dir: &Path, cluster: u64, fresh: u64, cap_bytes: u64) -> Result<Disk, OpenError> {
    Disk::open(Arc::new(LocalDirectory::lock(dir)?), ClusterId(cluster), DiskId(fresh), cap_bytes)
}

fn open(dir: &Path) -> Disk {
    open_as(dir, 1, 1, CAP_BYTES).unwrap()
}

fn span(geometry: Geometry, number: u32, bytes: Vec<u8>) -> CodedSpan {
    CodedSpan::new(VOLUME, geometry, FileId([9; 16]), number, &[bytes.into()]).unwrap()
}

fn block(number: u32) -> Block {
    block_of(number, SHORT)
}

fn block_of(number: u32, len: usize) -> Block {
    span(Geometry::Copies, number, vec![number as u8; len]).blocks()[0].clone()
}

fn block_files(dir: &Path) -> Vec<PathBuf> {
    let entries = ["packs", "blocks/5"].into_iter().flat_map(|sub| fs::read_dir(dir.join(sub)));
    entries.flatten().map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn a_disk_keeps_its_identity_until_it_is_emptied() {
    let dir = tempdir().unwrap();
    let path = dir.path().join("a/disk");
    assert_eq!(open_as(&path, 1, 10, 0).unwrap().id(), DiskId(10));
    let disk = open_as(&path, 1, 11, 0).unwrap();
    assert_eq!(disk.id(), DiskId(10));

    fs::remove_dir_all(&path).unwrap();
    assert_eq!(disk.usage(), Err(BlockServiceError::Broken));
    assert_eq!(disk.list(VOLUME, None), Err(BlockServiceError::Broken));
    assert_eq!(disk.replace(&block(0), FIRST).ok(), None);
    assert_eq!(open_as(&path, 1, 12, 0).unwrap().id(), DiskId(12));
}

#[test]
fn a_disk_that_was_probed_and_lost_its_identity_keeps_its_blocks() {
    let dir = tempdir().unwrap();
    let disk = open(dir.path());
    disk.write(&block(0), FIRST).unwrap();
    disk.probe().unwrap();
    drop(disk);
    let mut names = fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().file_name());
    let mark = names.find(|name| name.to_string_lossy().starts_with("tidewater-")).unwrap();
    fs::remove_file(dir.path().join(mark)).unwrap();
    assert_eq!(open(dir.path()).read_block(block(0).id()), Ok(block(0)));
}

#[test]
fn a_disk_that_is_put_at_the_path_of_an_open_one_is_left_alone() {
    let dir = tempdir().unwrap();
    let [path, unmounted, hidden] = ["disk", "unmounted", "hidden"].map(|it| dir.path().join(it));
    open_as(&path, 1, 10, CAP_BYTES).unwrap().write(&block(0), FIRST).unwrap();
    fs::rename(&path, &unmounted).unwrap();
    let stand_in = open_as(&path, 1, 11, CAP_BYTES).unwrap();
    fs::rename(&path, &hidden).unwrap();
    fs::rename(&unmounted, &path).unwrap();
    stand_in.write(&block(1), FIRST).unwrap();

    let real = open_as(&path, 1, 12, CAP_BYTES).unwrap();
    assert_eq!(real.list(VOLUME, None).unwrap().blocks, [block(0).id()]);
    assert_eq!(real.read_block(block(0).id()), Ok(block(0)));
}

#[test]
fn a_directory_that_is_not_ours_to_use_is_refused() {
    let dir = tempdir().unwrap();
    let refusal = |cluster| open_as(dir.path(), cluster, 1, 0).err().unwrap();
    let disk = open(dir.path());
    assert!(matches!(refusal(1), OpenError::Io(error) if error.kind() == ErrorKind::WouldBlock));
    drop(disk);
    assert!(matches!(refusal(2), OpenError::OtherCluster(_)));

    let [mark, later, stray] =
        ["tidewater-6-0000000000000001-0000000000000001", "tidewater-99-x", "thesis.tex"]
            .map(|name| dir.path().join(name));
    fs::rename(mark, &later).unwrap();
    assert!(matches!(refusal(1), OpenError::OtherFormat(_)));
    fs::rename(later, stray).unwrap();
    assert!(matches!(refusal(1), OpenError::Stray(_)));
}

#[test]
fn a_segment_of_another_format_is_refused_and_kept_even_on_a_disk_without_identity() {
    let dir = tempdir().unwrap();
    let later = dir.path().join("packs/1.v99");
    fs::create_dir(dir.path().join("packs")).unwrap();
    fs::write(&later, "what a later release wrote").unwrap();
    let refusal = open_as(dir.path(), 1, 1, 0).err().unwrap().to_string();
    assert!(refusal.contains("segment packs/1.v99 is not of format"), "{refusal}");
    assert!(later.exists() && fs::read_dir(dir.path()).unwrap().count() == 1);
}

/// A proof covers groups of 64 pages, so these lengths and ranges are at the edges of pages and of groups.
#[test]
fn any_pages_of_a_sound_block_come_from_the_disk_with_a_proof_that_holds() {
    const GROUP: usize = 64 * PAGE_BYTES;
    let dir = tempdir().unwrap();
    let disk = open_as(dir.path(), 1, 1, 1 << 30).unwrap();
    let lengths = [1, PAGE_BYTES, PAGE_BYTES + 1, GROUP - 1, GROUP, GROUP + 1, 2 * GROUP];
    let shapes = Geometry::ALL.into_iter().flat_map(|it| lengths.map(|len| (it, len)));
    for (geometry, len) in shapes.chain([(Geometry::Copies, MAX_BLOCK_BYTES)]) {
        // The last data block is padded.
        let text = (0..geometry.data() * (len - 1) + 1).map(|at| (at % 251) as u8);
        let span = span(geometry, 0, text.collect());
        let block = span.blocks().last().unwrap();
        disk.write(block, FIRST).unwrap();
        let last = span.id().pages().end;
        for start in [0, 1, 63, 64, 65, last - 1] {
            let ends = [start + 1, 64, 65, last].into_iter();
            for pages in ends.filter(|&end| start < end && end <= last).map(|end| start..end) {
                let (sums, data) = disk.read(block.id(), pages.clone()).unwrap();
                let read = Pages::check(block.id(), pages.clone(), sums, data).unwrap();
                assert!(read == block.slice(pages).unwrap() && read.authenticate().is_ok());
            }
        }
    }
}

#[test]
fn only_repair_overwrites_a_block() {
    for (len, cost_bytes) in KINDS {
        // Adding the CRC's own polynomial to some bytes leaves their checksums alone.
        let forged = [&[0xf1, 0x76, 0xec, 0x05, 0x01][..], &vec![0; len - 5]].concat();
        let real = block_of(0, len);
        let forged = Block::seal(real.id(), forged.into());
        assert_eq!(tidewater_blocks::crc32c(real.data()), tidewater_blocks::crc32c(forged.data()));

        let dir = tempdir().unwrap();
        let disk = open(dir.path());
        let together = disk.write_all(&[(&real, FIRST), (&forged, FIRST), (&real, FIRST)]);
        assert_eq!(together, [Ok(()), Err(BlockServiceError::Conflict), Ok(())]);
        assert_eq!(disk.write(&real, FIRST), Ok(()));
        assert_eq!(disk.write(&forged, FIRST), Err(BlockServiceError::Conflict));
        assert_eq!(disk.read_block(real.id()), Ok(real.clone()));

        fs::write(&block_files(dir.path())[0], b"torn").unwrap();
        assert_eq!(disk.read_block(real.id()), Err(BlockServiceError::Damaged));
        assert_eq!(disk.write(&forged, FIRST), Err(BlockServiceError::Conflict));
        assert_eq!(disk.replace(&real, FIRST), Ok(()));
        assert_eq!(disk.read_block(real.id()), Ok(real));
        assert_eq!(disk.usage().unwrap().used_bytes, cost_bytes);
    }
}

#[test]
fn pages_are_read_with_their_checksums() {
    for len in [SHORT, LONG] {
        // In memory all is cached. On a device it depends on the kernel and on the moment.
        let (dir, block) = (tempdir_in("/dev/shm").unwrap(), block_of(1, len));
        let disk = open(dir.path());
        assert_eq!(disk.read(block.id(), 0..1), Err(BlockServiceError::Missing));
        disk.write(&block, FIRST).unwrap();
        for range in [0..1, 1..2, 1..3, 0..3] {
            let pages = block.slice(range.clone()).unwrap();
            let expected = (pages.sums().clone(), pages.data().clone());
            assert_eq!(disk.read_cached(block.id(), &range).as_ref(), Some(&expected));
            assert_eq!(disk.read(block.id(), range), Ok(expected));
        }
        assert_eq!(
            disk.read(block.id(), 2..block.id().span.pages().end + 1),
            Err(BlockServiceError::Invalid)
        );
    }
}

#[test]
fn writers_stop_at_the_slack_and_repair_at_the_cap_across_restarts() {
    for (len, cost_bytes) in KINDS {
        let (dir, block) = (tempdir().unwrap(), |number| block_of(number, len));
        // Room for 85 blocks and a third, of either kind.
        let open = |dir| open_as(dir, 1, 1, CAP_BYTES * cost_bytes / KINDS[0].1).unwrap();
        let disk = open(dir.path());
        let written = (0..).take_while(|&number| disk.write(&block(number), FIRST).is_ok()).count();
        let usage = disk.usage();
        drop(disk);

        let disk = open(dir.path());
        assert_eq!(disk.usage(), usage);
        assert_eq!(disk.write(&block(1000), FIRST), Err(BlockServiceError::Full));
        assert_eq!(disk.write(&block(0), FIRST), Ok(()), "a repeat needs no room");
        let repaired =
            (1000..).take_while(|&number| disk.replace(&block(number), FIRST).is_ok()).count();
        assert_eq!((written, repaired), (81, 4));
        assert_eq!(disk.enforce(VOLUME, FIRST), Ok(FIRST));

        let blocks = disk.list(VOLUME, None).unwrap().blocks;
        assert_eq!(blocks.len(), 85);
        for _ in 0..2 {
            disk.erase(&blocks[1..]).unwrap();
            assert_eq!(disk.usage().unwrap().used_bytes, cost_bytes);
        }
        assert_eq!(disk.list(VOLUME, None).unwrap().blocks, [block(0).id()]);
    }
}

#[test]
fn an_epoch_rises_only_when_it_is_enforced_and_never_falls() {
    for len in [SHORT, LONG] {
        let block = |number| block_of(number, len);
        let dir = tempdir().unwrap();
        let disk = open(dir.path());
        disk.write(&block(0), Epoch(u32::MAX)).unwrap();
        disk.write(&block(1), FIRST).unwrap();
        assert_eq!(disk.enforce(VOLUME, Epoch(9)), Ok(Epoch(9)));
        assert_eq!(disk.enforce(VOLUME, Epoch(10)), Ok(Epoch(10)));
        drop(disk);

        let disk = open(dir.path());
        assert_eq!(disk.enforce(VOLUME, Epoch(2)), Ok(Epoch(10)));
        assert_eq!(disk.write(&block(1), Epoch(9)), Err(BlockServiceError::StaleEpoch));
        assert_eq!(disk.replace(&block(2), Epoch(9)), Err(BlockServiceError::StaleEpoch));
        assert_eq!(disk.write(&block(3), Epoch(10)), Ok(()));
        let listing = disk.list(VOLUME, Some(block(0).id())).unwrap();
        assert_eq!(
            (listing.epoch, listing.blocks),
            (Epoch(10), vec![block(1).id(), block(3).id()])
        );
    }
}

#[test]
fn a_file_of_two_megabytes_costs_little_more_than_its_parity() {
    for (geometry, limit) in [(Geometry::Narrow, 1.55), (Geometry::Wide, 1.45)] {
        // The later lengths are the first at which each block spills into another allocation.
        for len in [2_000_000, 2_005_081, 2_013_265] {
            let dir = tempdir().unwrap();
            let disk = open_as(dir.path(), 1, 1, u64::MAX).unwrap();
            for block in span(geometry, 0, vec![1; len]).blocks() {
                disk.write(block, FIRST).unwrap();
            }
            // A segment's table is shared by a thousand blocks.
            let allocated = |path: &PathBuf| {
                let table = if path.ends_with("packs/1.v5") { TABLE_BYTES as u64 } else { 0 };
                path.metadata().unwrap().size().next_multiple_of(4096) - table
            };
            let used: u64 = block_files(dir.path()).iter().map(allocated).sum();
            assert_eq!(used, disk.usage().unwrap().used_bytes);
            assert!(used as f64 <= limit * len as f64, "{geometry}: {used} for {len}");
        }
    }
}

#[test]
fn erasing_most_short_blocks_gives_back_their_room_and_their_segments() {
    let dir = tempdir().unwrap();
    let disk = open_as(dir.path(), 1, 1, u64::MAX).unwrap();
    let blocks: Vec<_> = (0..3 * SLOTS as u32).map(block).collect();
    let writes: Vec<_> = blocks.iter().map(|block| (block, FIRST)).collect();
    assert!(disk.write_all(&writes).iter().all(Result::is_ok));
    let (kept, erased): (Vec<_>, Vec<_>) =
        blocks.iter().map(|block| block.id()).partition(|id| id.span.number % 100 == 0);
    disk.erase(&erased).unwrap();

    let files = block_files(dir.path());
    let allocated: u64 = files.iter().map(|path| path.metadata().unwrap().blocks() * 512).sum();
    assert!(files.len() == 1 && allocated < 2 * disk.usage().unwrap().used_bytes, "{allocated}");
    assert!(kept.iter().all(|&id| disk.read_block(id) == Ok(block(id.span.number))));
    disk.erase(&kept).unwrap();
    assert_eq!(block_files(dir.path()).len(), 0);
}

#[test]
fn a_boot_gives_back_the_room_of_bytes_that_no_slot_names() {
    let dir = tempdir().unwrap();
    let disk = open(dir.path());
    (1..=4).for_each(|number| disk.write(&block(number), FIRST).unwrap());
    drop(disk);
    let segment = fs::File::options().write(true).open(&block_files(dir.path())[0]).unwrap();
    for slot in [1, 3] {
        segment.write_all_at(&[0; SLOT_BYTES], (slot * SLOT_BYTES) as u64).unwrap();
    }
    let allocated = || segment.metadata().unwrap().blocks() * 512;
    let (before, disk) = (allocated(), open(dir.path()));
    assert!(allocated() <= before - 2 * KINDS[0].1);
    assert!([1, 3].map(block).into_iter().all(|block| disk.read_block(block.id()) == Ok(block)));
}

#[test]
fn a_disk_that_fails_its_probe_counts_as_broken_until_it_passes() {
    let dir = tempdir().unwrap();
    let (disk, probe) = (open(dir.path()), dir.path().join("probe"));
    disk.probe().unwrap();
    fs::remove_file(&probe).unwrap();
    std::os::unix::fs::symlink("missing/probe", &probe).unwrap();
    assert!(disk.usage().is_ok());
    assert_eq!(
        (disk.probe(), disk.usage().err()),
        (Err(BlockServiceError::Broken), Some(BlockServiceError::Broken))
    );
    fs::remove_file(&probe).unwrap();
    assert!(disk.usage().is_ok());
}

#[test]
fn a_disk_of_format_5_is_marked_anew_and_its_blocks_are_read_beside_new_ones() {
    let (dir, [old, new]) =
        (tempdir().unwrap(), [1, 2].map(|number| varied_block(number, 700_000)));
    open(dir.path()).write(&old, FIRST).unwrap();
    fs::write(&block_files(dir.path())[0], [&old.data()[..], old.sums()].concat()).unwrap();
    let [five, six] =
        [5, 6].map(|it| dir.path().join(format!("tidewater-{it}-{0:016}-{0:016}", 1)));
    fs::rename(&six, &five).unwrap();

    let disk = open_as(dir.path(), 1, 7, 1 << 30).unwrap();
    assert!(disk.id() == DiskId(1) && six.exists() && !five.exists());
    for block in [old, new] {
        disk.write(&block, FIRST).unwrap();
        assert_pages_are_read(&disk, &block);
    }
}

fn varied_block(number: u32, len: usize) -> Block {
    span(Geometry::Copies, number, (0..251).cycle().take(len).collect()).blocks()[0].clone()
}

/// Of a block of 171 pages.
#[track_caller]
fn assert_pages_are_read(disk: &Disk, block: &Block) {
    for range in [0..171, 0..1, 63..64, 63..65, 10..140, 64..128, 170..171] {
        let pages = block.slice(range.clone()).unwrap();
        let expected = (pages.sums().clone(), pages.data().clone());
        assert!(disk.read_cached(block.id(), &range).is_none_or(|cached| cached == expected));
        assert!(disk.read(block.id(), range) == Ok(expected));
    }
}

#[test]
fn a_spinning_disk_packs_long_blocks_and_finds_them_whatever_it_is_told_later() {
    let dir = tempdir_in("/dev/shm").unwrap();
    let blocks = [1, 2, 3].map(|number| varied_block(number, 700_000));
    for (spins, written) in [(false, 1), (true, 3), (false, 3)] {
        let disk = open_as(dir.path(), 1, 1, 1 << 30).unwrap();
        disk.set_spinning(spins);
        for block in &blocks[..written] {
            disk.write(block, FIRST).unwrap();
            assert!(disk.read_cached(block.id(), &(10..140)).is_some());
            assert_pages_are_read(&disk, block);
        }
        assert_eq!(disk.list(VOLUME, None).unwrap().blocks.len(), written);
        assert_eq!(block_files(dir.path()).len(), written.min(2));
    }
}

#[test]
fn damage_to_any_copy_of_a_footer_is_found_by_a_read_of_the_whole_block() {
    let (dir, block) = (tempdir().unwrap(), varied_block(1, 700_000));
    let disk = open(dir.path());
    disk.write(&block, FIRST).unwrap();
    let file = fs::File::options().write(true).open(&block_files(dir.path())[0]).unwrap();
    let first_footer = 64 * (PAGE_BYTES + 20);
    file.write_all_at(b"rot", first_footer as u64 + 5).unwrap();
    assert_eq!(disk.read_block(block.id()), Err(BlockServiceError::Damaged));
}
