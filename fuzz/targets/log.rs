//! A log whose files are damaged, cut short, lost and copied over each other between its starts. It
//! must open, and hold nothing that it was not given. Forged frames must only not make it panic.
#![no_main]

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use bytes::{Buf, Bytes};
use serde::Deserialize;
use tidewater_consensus::{Entry, FileLog, GroupWrite, Log, LogWrite, WalConfig};
use tidewater_fuzz::{Dice, Edit};
use tidewater_kv::CorruptionGuard;
use tidewater_protocol::{GroupId, ShardId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// So small that segments are used again within one input.
const RING: WalConfig = WalConfig { segment_bytes: 200, segments: 4 };

/// A log that comes near this index is begun again.
const MAX_INDEX: u64 = 48;

#[derive(Deserialize)]
enum Event {
    /// Drops so many entries from the front and the back of a group's log, and adds so many.
    Write {
        shard: u8,
        front: u8,
        back: u8,
        added: u8,
    },
    Tidy,
    Restart(Vec<Harm>),
}

#[derive(Deserialize)]
enum Harm {
    Edit,
    /// An edit, with checksums to match.
    Forge,
    CutShort,
    Remove,
    CopyOver,
}

#[derive(Default)]
struct History {
    /// Each write has its number as its header, its record and the term of its entries.
    writes: Vec<(GroupId, Vec<Entry>)>,
    is_forged: bool,
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    run(&mut Dice::new(input), tempfile::tempdir().unwrap().path());
});

fn run(dice: &mut Dice, site: &Path) -> Option<()> {
    let directory = site.join("log");
    let open = || FileLog::open(CorruptionGuard::new(directory.clone()), (), RING);
    let (mut log, mut history) = (open().unwrap(), History::default());
    while dice.has_more() {
        match dice.draw()? {
            Event::Write { shard, front, back, added } => {
                let counts = [front, back, added].map(|count| usize::from(count % 4));
                history.write(&log, ShardId((shard % 3).into()).into(), counts)?;
            }
            Event::Tidy => _ = log.tidy(0).unwrap(),
            Event::Restart(harms) => {
                drop(log);
                for harm in harms {
                    history.is_forged |= matches!(harm, Harm::Forge);
                    harm.apply(dice, &directory);
                }
                log = open().unwrap();
                history.check(&log);
            }
        }
    }
    Some(())
}

impl History {
    fn write(&mut self, log: &FileLog, group: GroupId, counts: [usize; 3]) -> Option<()> {
        let ([front, back, added], held) = (counts, entries_of(log, group));
        let has_room = |kept: &&[Entry]| kept.iter().all(|it| it.index + 4 < MAX_INDEX);
        let kept = held.get(front..held.len().saturating_sub(back)).filter(has_room);
        let kept = kept.unwrap_or_default();
        let (first_index, term) = (kept.first().map_or(1, |it| it.index), self.writes.len() as u64);
        let indexes = (kept.last().map_or(1, |it| it.index + 1)..).take(added);
        let entries: Vec<_> =
            indexes.map(|index| Entry { index, term, data: text(index) }).collect();
        self.writes.push((group, entries.clone()));
        let (clear, record) = (kept.is_empty(), text(term));
        let groups = vec![GroupWrite { group, clear, entries, first_index, record }];
        let written = log.write(LogWrite { header: text(term), groups });
        assert!(written.is_ok() || self.is_forged);
        written.ok()
    }

    /// No group may have gone back further than the header, which the high-water mark vouches for.
    fn check(&self, log: &FileLog) {
        let recovered = log.recover().unwrap();
        let records: BTreeMap<_, _> = recovered.records.into_iter().collect();
        let entries: Vec<_> = records.keys().map(|&it| (it, entries_of(log, it))).collect();
        let Some(header) = recovered.header.filter(|_| !self.is_forged) else { return };
        let write =
            |number: &[u8]| &self.writes[u64::from_be_bytes(number.try_into().unwrap()) as usize];
        assert_eq!(records.get(&write(&header).0), Some(&header));
        for (group, entries) in entries {
            assert!(write(&records[&group]).0 == group && records[&group] <= header);
            for entry in entries {
                let (owner, written) = write(&text(entry.term));
                assert!(*owner == group && written.contains(&entry));
            }
        }
    }
}

impl Harm {
    fn apply(&self, dice: &mut Dice, directory: &Path) -> Option<()> {
        let path = any_file(dice, directory)?;
        let genuine = fs::read(&path).unwrap();
        let harmed = match self {
            Harm::Edit => Edit::draw(dice).apply(&genuine).to_vec(),
            Harm::Forge => with_checksums(Edit::draw(dice).apply(&genuine).to_vec()),
            Harm::CutShort => genuine[..dice.place() % (genuine.len() + 1)].to_vec(),
            Harm::Remove => return fs::remove_file(path).ok(),
            Harm::CopyOver => fs::read(any_file(dice, directory)?).unwrap(),
        };
        fs::write(path, harmed).ok()
    }
}

/// Gives each frame the checksum that the log will expect, by the layout in its `frame.rs`.
fn with_checksums(mut bytes: Vec<u8>) -> Vec<u8> {
    let (mut rest, mut checksum) = (&mut bytes[..], 0);
    while let Some(mut sizes) = rest.get(12..20) {
        let size = 28 + sizes.get_u32() as usize + sizes.get_u32() as usize;
        let Some(frame) = rest.split_off_mut(..size).filter(|_| size > 28) else { break };
        checksum = xxh3_64_with_seed(&frame[8..], checksum);
        frame[..8].copy_from_slice(&checksum.to_be_bytes());
    }
    bytes
}

fn any_file(dice: &mut Dice, directory: &Path) -> Option<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(directory).ok()?.flatten().map(|it| it.path()).collect();
    paths.sort();
    paths.get(dice.place() % paths.len().max(1)).cloned()
}

fn entries_of(log: &FileLog, group: GroupId) -> Vec<Entry> {
    let from = |first| log.read(group, first..MAX_INDEX, usize::MAX).unwrap();
    (0..MAX_INDEX).map(from).find(|entries| !entries.is_empty()).unwrap_or_default()
}

fn text(number: u64) -> Bytes {
    number.to_be_bytes().to_vec().into()
}
