//! One storage disk that keeps erased blocks.

use std::sync::Arc;
use std::time::Duration;

use tidewater_blocks::{Block, CodedSpan, Disk};
use tidewater_protocol::block::BlockServiceError::{Full, Missing};
use tidewater_protocol::volume::{Epoch, Geometry};
use tidewater_protocol::{ClusterId, DiskId, FileId, VolumeId};
use tidewater_simulator::sim::Files;

const VOLUME: VolumeId = VolumeId(1);
const KEEP: Duration = Duration::from_secs(64);
const TICK: Duration = Duration::from_secs(1);
const CAP_BYTES: u64 = 8 << 20;

/// The length of a block that is packed, and of one that has a file.
const LENGTHS: [usize; 2] = [9, 268_000];

fn open(files: &Files, keep_for: Option<Duration>) -> Option<Disk> {
    let disk = Disk::open(Arc::new(files.clone()), ClusterId(1), DiskId(1), CAP_BYTES);
    Some(disk.ok()?.keeping_erased(keep_for))
}

fn block(number: u32, len: usize) -> Block {
    let bytes = vec![number as u8 + 1; len].into();
    let span = CodedSpan::new(VOLUME, Geometry::Copies, FileId([1; 16]), number, &[bytes]);
    span.unwrap().blocks()[0].clone()
}

fn forgery_of(block: &Block) -> Block {
    Block::seal(block.id(), vec![0xee; block.data().len()].into())
}

fn has(disk: &Disk, block: &Block) -> bool {
    disk.read_even_if_erased(block.id()).is_ok_and(|it| it == *block)
}

/// A disk on which a block of each length has just been erased.
fn with_erased(files: &Files, first: u32) -> (Disk, [Block; 2]) {
    let (disk, blocks) = (open(files, Some(KEEP)).unwrap(), LENGTHS.map(|len| block(first, len)));
    blocks.iter().for_each(|block| disk.write(block, Epoch(1)).unwrap());
    disk.erase(&blocks.each_ref().map(|it| it.id())).unwrap();
    (disk, blocks)
}

#[test]
fn a_kept_block_is_absent_to_every_other_call_and_can_be_written_again() {
    let (disk, blocks) = with_erased(&Files::new(0), 0);
    assert_eq!(disk.list(VOLUME, None).unwrap().blocks, []);
    let kept = disk.usage().unwrap();
    assert!(kept.kept_bytes > 268_000 && kept.used_bytes == kept.kept_bytes);
    for block in &blocks {
        let id = block.id();
        assert_eq!(disk.read_block(id), Err(Missing));
        assert_eq!((disk.confirm(id, Epoch(1)), disk.scrub(id)), (Err(Missing), Err(Missing)));
        assert!(has(&disk, block) && disk.find_even_if_erased(id.span).unwrap() == [id].into());
        disk.write(block, Epoch(1)).unwrap();
        assert_eq!(disk.read_block(id).as_ref(), Ok(block));
        disk.erase(&[id]).unwrap();
    }
    assert_eq!(disk.usage().unwrap(), kept);
}

#[test]
fn no_order_of_forging_and_erasing_displaces_the_true_block() {
    for (len, plan) in LENGTHS.into_iter().flat_map(|len| (0..81).map(move |it| (len, it))) {
        let (disk, true_block) = (open(&Files::new(0), Some(KEEP)).unwrap(), block(0, len));
        let mut was_written = false;
        for step in [plan % 3, plan / 3 % 3, plan / 9 % 3, plan / 27, 2] {
            match step {
                0 => disk.replace(&true_block, Epoch(1)).unwrap(),
                1 => disk.replace(&forgery_of(&true_block), Epoch(1)).unwrap(),
                _ => disk.erase(&[true_block.id()]).unwrap(),
            }
            was_written |= step == 0;
            assert_eq!(has(&disk, &true_block), was_written, "{len} {plan}");
        }
    }
}

#[test]
fn a_crash_at_any_moment_loses_no_block_that_is_erased_or_overwritten() {
    for (len, seed) in LENGTHS.into_iter().flat_map(|len| (0..12).map(move |seed| (len, seed))) {
        let blocks = [0, 1, 2].map(|number| block(number, len));
        let work = |files: &Files| {
            let disk = open(files, Some(KEEP))?;
            disk.erase(&[blocks[0].id()]).ok()?;
            disk.tick(TICK).ok()?;
            disk.replace(&forgery_of(&blocks[1]), Epoch(1)).ok()?;
            disk.erase(&[blocks[1].id(), blocks[2].id()]).ok()?;
            disk.tick(TICK).ok()
        };
        for operations in 0.. {
            let files = Files::new(seed);
            let device = files.clone();
            let disk = open(&files, None).unwrap();
            blocks.iter().for_each(|block| disk.write(block, Epoch(1)).unwrap());
            files.interrupt(operations, move || device.set_failing(true));
            work(&files);
            files.set_failing(false);
            let is_done = files.spare();
            // Half of the processes are only killed, and the power fails after the next has done the work again.
            if seed % 2 == 1 {
                work(&files).unwrap();
            }
            files.cut_power();
            let disk = open(&files, Some(KEEP)).expect("a crash leaves a disk that opens");
            assert!(blocks.iter().all(|it| has(&disk, it)), "{len} {seed} {operations}");
            if is_done {
                break;
            }
        }
    }
}

#[test]
fn a_block_is_kept_for_its_time_across_restarts_and_not_much_longer() {
    for restart_every in [1, 7, u32::MAX] {
        let (files, mut erased) = (Files::new(0), Vec::new());
        let mut disk = open(&files, Some(KEEP)).unwrap();
        for now in 1..100 {
            if now < 12 {
                let block = block(now, LENGTHS[now as usize % 2]);
                disk.write(&block, Epoch(1)).and(disk.erase(&[block.id()])).unwrap();
                erased.push((now, block));
            }
            if now % restart_every == 0 {
                files.cut_power();
                disk = open(&files, Some(KEEP)).unwrap();
            }
            assert_eq!(disk.tick_period(), Some(TICK));
            disk.tick(TICK).unwrap();
            for (when, block) in &erased {
                // It may have been erased at the very end of a tick, unless a boot came between the two.
                let age = TICK * (now - when + u32::from(when % restart_every == 0));
                let is_due = !has(&disk, block);
                assert!(if is_due { age >= KEEP } else { age <= KEEP + 7 * TICK }, "{when} {now}");
            }
        }
        assert_eq!(disk.usage().unwrap().used_bytes, 0);
        assert_eq!(open(&files, None).unwrap().tick_period(), None);
    }
}

#[test]
fn without_the_setting_kept_blocks_last_as_they_were_meant_to_and_a_shorter_one_frees_them() {
    for (setting, ticks) in [(None, 64), (Some(Duration::from_secs(1)), 10)] {
        let files = Files::new(0);
        let (_, blocks) = with_erased(&files, 0);
        let disk = open(&files, setting).unwrap();
        for _ in 0..ticks {
            assert!(blocks.iter().all(|it| has(&disk, it)));
            disk.tick(disk.tick_period().unwrap()).unwrap();
        }
        assert_eq!(disk.usage().unwrap().used_bytes, 0);
    }
}

#[test]
fn a_full_disk_refuses_new_blocks_and_gives_up_none_that_it_keeps() {
    let (disk, mut kept) = (open(&Files::new(0), Some(KEEP)).unwrap(), Vec::new());
    for block in (0..).map(|number| block(number, LENGTHS[1])) {
        if disk.write(&block, Epoch(1)) == Err(Full) {
            break;
        }
        disk.erase(&[block.id()]).unwrap();
        kept.push(block);
    }
    disk.tick(TICK).unwrap();
    assert!(kept.len() > 20 && kept.iter().all(|it| has(&disk, it)));
}
