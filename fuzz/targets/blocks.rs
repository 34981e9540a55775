//! A disk whose names and bytes are damaged, and any work on it. No wrong byte may pass its checks.
#![no_main]

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::Deserialize;
use tidewater_blocks::{Block, Disk, FileSystem, Pages, Wait};
use tidewater_fuzz::{Dice, Edit};
use tidewater_protocol::block::{BlockId, PAGE_BYTES};
use tidewater_protocol::volume::Epoch;
use tidewater_protocol::{ClusterId, DiskId, VolumeId};
use tidewater_simulator::sim::Files;

/// Just too long to be packed. Longer blocks only take longer.
const MAX_WRITTEN_BYTES: usize = 68 * PAGE_BYTES;

/// No file here has a length of more bits than this.
const LEN_BITS: usize = 22;

#[derive(Deserialize)]
enum Event {
    Write(BlockId, Epoch),
    Replace(BlockId, Epoch),
    Confirm(BlockId, Epoch),
    Read(BlockId, Range<u32>),
    Erase(Vec<BlockId>),
    Enforce(VolumeId, Epoch),
    List(VolumeId, Option<BlockId>),
    DamageName,
    DamageBytes,
    Restart,
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    run(&mut Dice::new(input), Files::new(0));
});

fn run(dice: &mut Dice, files: Files) -> Option<()> {
    let open = || Disk::open(Arc::new(files.clone()), ClusterId(1), DiskId(1), 1 << 20).ok();
    let mut disk = open()?;
    while dice.has_more() {
        match dice.draw()? {
            Event::Write(id, epoch) => _ = disk.write(&genuine(id)?, epoch),
            Event::Replace(id, epoch) => _ = disk.replace(&genuine(id)?, epoch),
            Event::Confirm(id, epoch) => _ = disk.confirm(id, epoch),
            Event::Read(id, pages) => read(&disk, id, pages),
            Event::Erase(blocks) => _ = disk.erase(&blocks),
            Event::Enforce(volume, epoch) => _ = disk.enforce(volume, epoch),
            Event::List(volume, after) => {
                let listed = disk.list(volume, after).into_iter().flat_map(|page| page.blocks);
                listed.for_each(|id| read(&disk, id, id.span.pages()));
            }
            Event::DamageName => {
                let (dir, name) = any_file(dice, &files)?;
                let other = Edit::draw(dice).apply(name.as_bytes());
                let other = str::from_utf8(&other).ok().filter(|it| !it.contains('/'))?;
                _ = files.rename(&format!("{dir}{name}"), &format!("{dir}{other}"));
            }
            Event::DamageBytes => {
                let (dir, name) = any_file(dice, &files)?;
                let (path, edit) = (dir + &name, Edit::draw(dice));
                let file = files.open(&path, Wait::AsNeeded).ok()?;
                let len = (0..LEN_BITS).rev().fold(0, |len, bit| {
                    file.read(0..len | 1 << bit).map_or(len, |bytes| bytes.len())
                });
                let damaged = edit.apply(&file.read(0..len).ok()?);
                files.create(&path).ok()?.write_at(0, &[&damaged]).ok()?;
            }
            Event::Restart => disk = open()?,
        }
    }
    disk.usage().ok().map(drop)
}

fn genuine(id: BlockId) -> Option<Block> {
    let len = id.span.block_bytes();
    (id.is_valid() && len <= MAX_WRITTEN_BYTES).then(|| Block::seal(id, Bytes::from(vec![7; len])))
}

fn read(disk: &Disk, id: BlockId, pages: Range<u32>) {
    let read = disk.read(id, pages.clone());
    if let Ok(checked) = read.and_then(|(sums, data)| Pages::check(id, pages.clone(), sums, data)) {
        let genuine = genuine(id).unwrap().slice(pages.clone()).unwrap();
        assert_eq!(checked.data(), genuine.data());
        // A part of a block comes with its neighbours' checksums, which nothing has checked.
        assert!(pages != id.span.pages() || checked == genuine);
    }
}

/// A name, and the directory that it is in.
fn any_file(dice: &mut Dice, files: &Files) -> Option<(String, String)> {
    let dir = ["", "epochs/", "packs/", "blocks/0/"][dice.place() % 4];
    let mut names = files.list(dir.strip_suffix('/').unwrap_or(".")).ok()?;
    names.sort();
    Some((dir.into(), names.get(dice.place() % names.len().max(1))?.clone()))
}
