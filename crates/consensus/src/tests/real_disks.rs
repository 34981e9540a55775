//! The real data directory.

use std::fs;
use std::io;
use std::os::unix::fs::{PermissionsExt, chown, symlink};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use tidewater_kv::KvError;
use tidewater_protocol::node::Trust;
use tidewater_protocol::{ClusterId, GroupId, NodeId, ShardId, Time, codec};

use super::script::{FIRST, seeds};
use crate::layout::{self, Checkpoint, checkpoint_key, state_keys};
use crate::message::Position;
use crate::{
    Disks, Entry, GroupWrite, LogWrite, Mark, OpenError, WalWriteId, forget_high_water, is_damaged,
    open,
};

pub const LOG_BYTES: u64 = 256 << 20;

const MARK: Mark = Mark { write: WalWriteId { boot: 7, writes: 9 }, serial: 11, term: 2 };

/// A data directory of a node in a cluster of its own.
pub struct Site {
    directory: TempDir,
    marks: TempDir,
    cluster: ClusterId,
    node: NodeId,
}

impl Site {
    pub fn new(node: NodeId) -> Site {
        let [directory, marks] = [(); 2].map(|()| TempDir::new().unwrap());
        Site { directory, marks, cluster: ClusterId(rand::random()), node }
    }

    pub fn path(&self) -> &Path {
        self.directory.path()
    }

    /// With so little memory that the store soon has tables as well as a journal.
    pub fn open(&self) -> Result<Disks, OpenError> {
        open(self.path(), Some(self.marks.path()), self.cluster, self.node, 2048, LOG_BYTES)
    }

    /// Flips a bit in some file under `part`, and not in the zeros that are kept ready at its end.
    pub fn flip(&self, part: &str, rng: &mut StdRng) {
        let used = |bytes: &[u8]| bytes.iter().rposition(|&byte| byte != 0).map_or(0, |at| at + 1);
        let head = |path: &PathBuf| {
            let mut bytes = Vec::new();
            let file = fs::File::open(path).unwrap();
            std::io::Read::read_to_end(&mut std::io::Read::take(file, 1 << 20), &mut bytes)
                .unwrap();
            bytes
        };
        let mut files = files_under(&self.path().join(part));
        files.retain(|path| used(&head(path)) > 0);
        let path = files.choose_weighted(rng, |path| used(&head(path)).min(500)).unwrap();
        let bytes = head(path);
        let at = rng.random_range(0..used(&bytes));
        let flipped = bytes[at] ^ 1 << rng.random_range(0..8);
        println!("flipping byte {at} of {}", path.display());
        let file = fs::OpenOptions::new().write(true).open(path).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&file, &[flipped], at as u64).unwrap();
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        forget_high_water(self.cluster, self.node).unwrap();
    }
}

pub fn files_under(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else { return vec![path.to_owned()] };
    let mut files: Vec<_> = entries.flat_map(|entry| files_under(&entry.unwrap().path())).collect();
    files.sort();
    files
}

fn text(number: u64) -> Bytes {
    format!("{number:020}").into()
}

fn entry(index: u64, term: u64) -> Entry {
    Entry { index, term, data: text(index) }
}

fn write(disks: &Disks, clear: bool, entries: &[Entry], first_index: u64) {
    let record = text(entries[entries.len() - 1].index);
    let (header, entries) = (record.clone(), entries.to_vec());
    let groups = vec![GroupWrite { group: FIRST, clear, entries, first_index, record }];
    disks.log.write(LogWrite { header, groups }).unwrap();
}

fn flips() -> std::ops::Range<u64> {
    seeds("CONSENSUS_FLIPS", 0..40)
}

#[test]
fn a_log_that_is_overwritten_cut_and_cleared_is_the_same_when_reopened() {
    let site = Site::new(NodeId(1));
    let check = |disks: Disks, expected: &[Entry]| {
        let first = expected[0].index;
        assert_eq!(disks.log.read(FIRST, first..99, usize::MAX).unwrap(), expected);
        drop(disks);
        let log = site.open().unwrap().log;
        assert_eq!(log.read(FIRST, first..99, usize::MAX).unwrap(), expected);
        assert_eq!(log.read(FIRST, first..99, 1).unwrap(), expected[..1]);
        assert_eq!(log.read(FIRST, first - 1..99, usize::MAX).unwrap(), []);
        let last = text(expected[expected.len() - 1].index);
        assert_eq!(log.recover().unwrap().records, [(FIRST, last)]);
    };
    let disks = site.open().unwrap();
    write(&disks, true, &(2..9).map(|index| entry(index, 1)).collect::<Vec<_>>(), 2);
    write(&disks, false, &[entry(6, 2)], 4);
    check(disks, &[entry(4, 1), entry(5, 1), entry(6, 2)]);

    for index in [50, 3] {
        let disks = site.open().unwrap();
        write(&disks, true, &[entry(index, 3)], index);
        check(disks, &[entry(index, 3)]);
    }
}

#[test]
fn damage_to_old_entries_costs_the_log_only_if_the_store_lacks_what_they_did() {
    for (applied, is_kept) in [(5, true), (4, false)] {
        let site = Site::new(NodeId(1));
        let disks = site.open().unwrap();
        write(&disks, true, &(2..6).map(|index| entry(index, 1)).collect::<Vec<_>>(), 2);
        let mut checkpoint = Checkpoint::default();
        checkpoint.applied.position = Position { term: 1, index: applied };
        let stored = (checkpoint_key(FIRST), Some(codec::encode(&checkpoint).into()));
        disks.store.write(vec![stored], true).unwrap();
        let old = files_under(&site.path().join("log")).remove(0);
        drop(disks);
        // Each process begins a segment.
        write(&site.open().unwrap(), false, &[entry(6, 1)], 2);
        let mut bytes = fs::read(&old).unwrap();
        bytes[40] ^= 1;
        fs::write(&old, bytes).unwrap();

        for next in 7..10 {
            let disks = site.open().unwrap();
            let kept: Vec<_> = (6..next).map(|index| entry(index, 1)).collect();
            assert_eq!(disks.log.read(FIRST, 6..99, usize::MAX).unwrap() == kept, is_kept);
            assert_eq!(crate::look_at(site.path()).unwrap().set_aside.is_empty(), is_kept);
            assert!(!disks.log.recover().unwrap().is_cut_short);
            write(&disks, false, &[entry(next, 1)], 2);
        }
    }
}

#[test]
fn the_high_water_mark_outlives_the_process_and_the_directory() {
    let site = Site::new(NodeId(1));
    assert_eq!(site.open().unwrap().high_water.get(), None);
    site.open().unwrap().high_water.raise(MARK.write).unwrap();
    assert_eq!(site.open().unwrap().high_water.time(), None);
    site.open().unwrap().high_water.raise_time(Time(5)).unwrap();
    fs::remove_dir_all(site.path()).unwrap();
    assert_eq!(site.open().unwrap().high_water.time(), Some(Time(5)));
    assert_eq!(site.open().unwrap().high_water.get(), Some(MARK.write));
    assert_eq!(Site::new(NodeId(1)).open().unwrap().high_water.get(), None);
}

#[test]
fn the_durable_mark_outlives_a_reboot_and_is_missing_if_damaged() {
    let (site, trust) = (Site::new(NodeId(1)), Trust { version: 3, is_on: true });
    let marks = site.open().unwrap().high_water;
    marks.sync(MARK).and(marks.raise_time(Time(5))).and(marks.set_trust(trust)).unwrap();
    forget_high_water(site.cluster, site.node).unwrap();
    let marks = site.open().unwrap().high_water;
    let kept = || (marks.synced(), marks.synced_time(), marks.trust());
    assert_eq!((marks.get(), marks.time()), (None, None));
    assert_eq!(kept(), (Some(MARK), Some(Time(5)), trust));

    let files = files_under(site.marks.path());
    let intact: Vec<_> = files.iter().map(|path| fs::read(path).unwrap()).collect();
    for bit in 0..8 * intact[0].len() {
        for (path, mut bytes) in files.iter().zip(intact.clone()) {
            bytes[bit / 8] ^= 1 << (bit % 8);
            fs::write(path, bytes).unwrap();
        }
        assert_eq!(kept(), (None, None, Trust::default()), "bit {bit}");
    }
}

/// Anybody can make a file in `/dev/shm`, and the name of a node's mark is no secret.
#[test]
fn a_high_water_mark_that_another_user_could_have_written_is_not_believed() {
    const NOBODY: u32 = 65_534;
    let exposures: [fn(&Path) -> io::Result<()>; 4] = [
        |path| chown(path, Some(NOBODY), None),
        |path| fs::set_permissions(path, fs::Permissions::from_mode(0o622)),
        |path| fs::hard_link(path, path.with_extension("other")),
        |path| {
            fs::rename(path, path.with_extension("other"))?;
            symlink(path.with_extension("other"), path)
        },
    ];
    for expose in exposures {
        let site = Site::new(NodeId(1));
        let path = PathBuf::from(format!("/dev/shm/tidewater-{}-1.mark", site.cluster));
        let planted = site.open().unwrap().high_water;
        planted.raise(MARK.write).and(planted.raise_time(Time::MAX)).unwrap();
        if let Err(error) = expose(&path) {
            eprintln!("not tested: only root can give a file away: {error}");
            continue;
        }
        let own = site.open().unwrap().high_water;
        drop(fs::remove_file(path.with_extension("other")));
        assert_eq!((own.get(), own.time()), (None, None));

        // Whoever still has the planted file open has no hold on the node's new one.
        own.raise_time(Time(5)).and(planted.raise_time(Time::MAX)).unwrap();
        let own = site.open().unwrap().high_water;
        assert_eq!((own.get(), own.time()), (None, Some(Time(5))));
    }
}

#[test]
fn a_directory_is_refused_to_a_second_process_to_others_and_in_another_format() {
    let site = Site::new(NodeId(1));
    let disks = site.open().unwrap();
    write(&disks, true, &[entry(2, 1)], 2);
    let refusal = |cluster, node| {
        open(site.path(), None, cluster, node, 0, LOG_BYTES).err().unwrap().to_string()
    };
    assert!(refusal(site.cluster, site.node).contains("is in use by another process"));
    drop(disks);

    let owner = format!("belongs to node 1 of cluster {}, not to node", site.cluster);
    for seed in flips() {
        site.flip("identity", &mut StdRng::seed_from_u64(seed));
        assert!(refusal(ClusterId(1), site.node).contains(&owner));
        assert!(refusal(site.cluster, NodeId(2)).contains(&owner));
        assert_eq!(site.open().unwrap().log.recover().unwrap().header, Some(text(2)));
    }

    let path = site.path().join("identity");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("format ", "format 9")).unwrap();
    assert!(refusal(site.cluster, site.node).contains("but this program only knows format"));
}

/// A child has a copy of the lock's descriptor from its fork until its exec.
#[test]
fn a_directory_is_free_at_once_though_another_thread_starts_programs() {
    let site = Site::new(NodeId(1));
    drop(site.open().unwrap());
    let start = || (0..100).for_each(|_| drop(std::process::Command::new("true").status()));
    let starter = std::thread::spawn(start);
    while !starter.is_finished() {
        let refusal = open(site.path(), None, site.cluster, NodeId(2), 0, LOG_BYTES).err().unwrap();
        assert!(matches!(refusal, OpenError::NotOurs { .. }), "{refusal}");
    }
}

#[test]
fn a_flipped_bit_in_the_log_makes_it_old_or_short_and_never_wrong() {
    for seed in flips() {
        let site = Site::new(NodeId(1));
        let disks = site.open().unwrap();
        let written: Vec<_> = (2..12).map(|index| entry(index, 1)).collect();
        written.chunks(2).for_each(|entries| write(&disks, false, entries, 2));
        drop(disks);
        site.flip("log", &mut StdRng::seed_from_u64(seed));

        let disks = site.open().unwrap();
        let (recovered, read) = (disks.log.recover().unwrap(), disks.log.read(FIRST, 2..99, 9999));
        assert!(written.starts_with(&read.unwrap()));
        assert_eq!(recovered.header, recovered.records.first().map(|(_, record)| record.clone()));
        assert!(recovered.header.is_none_or(|header| written.iter().any(|e| e.data == header)));
    }
}

#[test]
fn a_flipped_bit_in_the_store_makes_it_old_or_empty_and_never_wrong() {
    for seed in flips() {
        let site = Site::new(NodeId(1));
        let store = site.open().unwrap().store;
        for number in 0..10 {
            let batch = [text(number), "last".into()].map(|key| (key, Some(text(number))));
            store.write(batch.into(), true).unwrap();
        }
        drop(store);
        site.flip("store", &mut StdRng::seed_from_u64(seed));

        let read = || -> Result<Vec<_>, KvError> {
            site.open().unwrap().store.scan(&[], &[0xff]).collect()
        };
        let mut pairs = read().unwrap_or_else(|_| {
            assert!(is_damaged(site.path()));
            read().unwrap()
        });
        let last = pairs.pop().map(|(_, value)| value);
        assert_eq!(last, pairs.last().map(|(_, value)| value.clone()));
        assert!(pairs.into_iter().zip(0..).all(|(pair, at)| pair == (text(at), text(at))));
    }
}

#[test]
fn a_bad_block_in_the_store_costs_only_the_group_that_it_belongs_to() {
    const ROWS: u8 = 40;
    let (site, groups) = (Site::new(NodeId(1)), [0, 1, 2].map(|it| GroupId::from(ShardId(it))));
    let value = |group: GroupId, row: u8| -> Bytes {
        let mut rng = StdRng::seed_from_u64(u64::from(group.number()) << 8 | u64::from(row));
        (0..1000).map(|_| rng.random::<u8>()).collect()
    };
    let store = site.open().unwrap().store;
    let mut batch = vec![(crate::SERVER_KEY.into(), Some("floor".into()))];
    for group in groups {
        let key = |row| [&state_keys(group, 0).start[..], &[row]].concat().into();
        batch.extend((0..ROWS).map(|row| (key(row), Some(value(group, row)))));
        batch.push((checkpoint_key(group), Some(codec::encode(&Checkpoint::default()).into())));
    }
    store.write(batch, true).unwrap();
    let keyspace = site.path().join("store/keyspaces/1");
    while !keyspace.join("v1").exists() && !keyspace.join("v2").exists() {
        std::thread::yield_now();
    }
    drop(store);
    let (table, bad) = (&files_under(&keyspace.join("tables"))[0], value(groups[1], ROWS / 2));
    let mut bytes = fs::read(table).unwrap();
    let at = bytes.windows(100).position(|it| it == &bad[400..500]).unwrap();
    bytes[at] ^= 1;
    fs::write(table, bytes).unwrap();
    assert!(site.open().unwrap().store.scan(&[], &[0xff]).any(|pair| pair.is_err()));

    let store = site.open().unwrap().store;
    let checkpoints = layout::checkpoints(&*store).unwrap().into_iter().map(|(group, _)| group);
    assert_eq!(checkpoints.collect::<Vec<_>>(), [groups[0], groups[2]]);
    for (group, rows) in groups.into_iter().zip([ROWS, 0, ROWS]) {
        let keys = state_keys(group, 0);
        let values = store.scan(&keys.start, &keys.end).map(|pair| pair.unwrap().1);
        assert!(values.eq((0..rows).map(|row| value(group, row))));
    }
    assert_eq!(store.get(crate::SERVER_KEY).unwrap().unwrap(), "floor");
    assert_eq!(crate::look_at(site.path()).unwrap().set_aside, ["store.set-aside"]);
}
