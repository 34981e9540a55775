//! The real log beside the one in memory, with segments so small that they are used many times.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::process::Command;
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidewater_kv::CorruptionGuard;
use tidewater_protocol::{GroupId, NodeId, ShardId};

use super::cluster::{TINY, placement};
use super::ledger::Witness;
use super::real_disks::{LOG_BYTES, Site, files_under};
use super::script::{FIRST, seeds};
use crate::group::Shared;
use crate::memory::MemoryDisks;
use crate::node::Node;
use crate::real::{FileLog, WalConfig};
use crate::{Config, Entry, GroupWrite, Log, LogWrite, is_damaged};

const RING: WalConfig = WalConfig { segment_bytes: 600, segments: 8 };
const GROUPS: u16 = 4;

/// The header, and each group's record and entries.
type Contents = (Option<Bytes>, BTreeMap<GroupId, (Bytes, Vec<Entry>)>);

struct Pair {
    site: Site,
    real: FileLog,
    model: Arc<dyn Log>,
    rng: StdRng,
    /// Each group's first and next index.
    bounds: BTreeMap<GroupId, (u64, u64)>,
    /// The contents after each write.
    history: Vec<Contents>,
}

fn open(site: &Site) -> FileLog {
    FileLog::open(CorruptionGuard::new(site.path().join("log")), (), RING).unwrap()
}

impl Pair {
    fn new(seed: u64) -> Pair {
        let (site, model) = (Site::new(NodeId(1)), MemoryDisks::default().open().log);
        let (real, rng, history) = (open(&site), StdRng::seed_from_u64(seed), vec![<_>::default()]);
        Pair { site, real, model, rng, bounds: BTreeMap::new(), history }
    }

    /// Adds to a group's log. It may first replace its end, or all of it. Higher groups are quieter.
    fn write_at_random(&mut self) {
        let most = self.rng.random_range(0..GROUPS);
        let group = ShardId(self.rng.random_range(0..=most)).into();
        let (mut first, mut next) = self.bounds.get(&group).copied().unwrap_or((1, 1));
        let clear = self.rng.random_ratio(1, 30);
        if clear {
            first = self.rng.random_range(1..100);
            next = first;
        } else if self.rng.random_ratio(1, 8) {
            next = self.rng.random_range(first..=next);
        }
        let end = next + self.rng.random_range(u64::from(!clear)..4);
        self.write(group, clear, first, next..end);
    }

    /// The term of an entry is the number of its write.
    fn write(&mut self, group: GroupId, clear: bool, first_index: u64, new: std::ops::Range<u64>) {
        let term = self.history.len() as u64;
        self.bounds.insert(group, (first_index, new.end));
        for log in [&self.real, &*self.model] {
            let entry = |index| Entry { index, term, data: format!("{group} {index}").into() };
            let (entries, record) =
                (new.clone().map(entry).collect(), Bytes::from(term.to_string()));
            let groups =
                vec![GroupWrite { group, clear, entries, first_index, record: record.clone() }];
            log.write(LogWrite { header: record, groups }).unwrap();
        }
        self.history.push(contents(&*self.model));
    }

    /// Makes the cuts that the real log asks for, except in a group that is `stuck`.
    fn tidy(&mut self, stuck: Option<GroupId>) {
        for (group, last) in self.real.tidy(0).unwrap().into_iter().filter(|it| Some(it.0) != stuck)
        {
            let next = self.bounds[&group].1;
            self.write(group, false, last + 1, next..next);
        }
    }

    fn run(&mut self, rounds: usize) {
        for _ in 0..rounds {
            (0..10).for_each(|_| self.write_at_random());
            self.tidy(None);
        }
    }

    fn files(&self) -> Vec<std::path::PathBuf> {
        files_under(&self.site.path().join("log"))
    }

    /// Writes at random. Returns the file that changed, with its bytes before and after.
    fn watch_write(&mut self) -> (std::path::PathBuf, Vec<u8>, Vec<u8>) {
        let read = |file| (fs::read(&file).unwrap(), file);
        let old: Vec<_> = self.files().into_iter().map(read).collect();
        self.write_at_random();
        let (new, file) = self.files().into_iter().map(read).find(|it| !old.contains(it)).unwrap();
        let old = old.into_iter().find(|(_, other)| *other == file).unwrap_or_default().0;
        (file, old, new)
    }
}

fn contents(log: &dyn Log) -> Contents {
    let recovered = log.recover().unwrap();
    let entries = |group| (0..600).flat_map(|at| log.read(group, at..at + 1, 1).unwrap()).collect();
    let groups = recovered.records.into_iter().map(|(it, record)| (it, (record, entries(it))));
    (recovered.header, groups.collect())
}

#[test]
fn it_holds_what_was_written_through_restarts_in_a_bounded_number_of_files() {
    for seed in 0..4 {
        let mut pair = Pair::new(seed);
        for _ in 0..10 {
            pair.run(3);
            assert_eq!(Some(&contents(&pair.real)), pair.history.last());
            pair.real = open(&pair.site);
            assert_eq!(Some(&contents(&pair.real)), pair.history.last());
        }
        assert!(pair.files().len() <= 3 * RING.segments);
    }
}

#[test]
fn a_group_that_cannot_cut_keeps_only_its_own_segments() {
    let (mut pair, stuck) = (Pair::new(0), ShardId(GROUPS).into());
    pair.write(stuck, true, 1, 1..3);
    for _ in 0..60 {
        (0..10).for_each(|_| pair.write_at_random());
        pair.tidy(Some(stuck));
    }
    assert!(pair.files().len() <= 3 * RING.segments);
    assert_eq!(open(&pair.site).read(stuck, 1..3, usize::MAX).unwrap().len(), 2);
}

#[test]
fn it_outgrows_its_ring_by_what_it_is_allowed_and_then_gives_the_files_back() {
    let (mut pair, extra_bytes) = (Pair::new(0), 40 * RING.segment_bytes);
    let mut next = 1;
    while pair.real.tidy(extra_bytes).unwrap().is_empty() {
        pair.write(FIRST, false, 1, next..next + 4);
        next += 4;
    }
    assert!((RING.segments + 41..=2 * RING.segments + 41).contains(&pair.files().len()));
    pair.tidy(None);
    pair.tidy(None);
    assert!(pair.files().len() <= 2 * RING.segments);
}

/// No group may go back under a header that has not, since the high-water mark would vouch for it.
#[test]
fn a_file_that_is_damaged_cut_short_or_lost_takes_all_groups_back_together_or_none() {
    for seed in seeds("CONSENSUS_FLIPS", 0..40) {
        let mut pair = Pair::new(seed);
        pair.run(12);
        let files = pair.files();
        let file = &files[pair.rng.random_range(0..files.len())];
        match seed % 3 {
            0 => pair.site.flip("log", &mut pair.rng),
            1 => {
                let length = pair.rng.random_range(0..RING.segment_bytes);
                File::options().write(true).open(file).unwrap().set_len(length).unwrap();
            }
            _ => fs::remove_file(file).unwrap(),
        }

        let (header, groups) = contents(&open(&pair.site));
        let (_, expected) = pair.history.iter().find(|(then, _)| *then == header).unwrap();
        assert!(groups.keys().eq(expected.keys()), "seed {seed}");
        for ((group, (record, entries)), expected) in groups.iter().zip(expected.values()) {
            assert_eq!((record, entries.len()), (&expected.0, expected.1.len()), "seed {seed}");
            // An entry that was replaced may come back. Its term gives it away.
            let was_written = |it| {
                pair.history
                    .iter()
                    .filter_map(|(_, all)| all.get(group))
                    .any(|log| log.1.contains(it))
            };
            assert!(entries.iter().all(was_written), "seed {seed}");
        }
    }
}

#[test]
fn a_second_copy_of_a_segment_is_damage() {
    let mut pair = Pair::new(0);
    pair.write(FIRST, true, 1, 1..4);
    fs::copy(&pair.files()[0], pair.site.path().join("log/99")).unwrap();
    assert_eq!(contents(&open(&pair.site)), Contents::default());
}

#[test]
fn an_entry_that_is_damaged_while_the_log_is_open_is_not_read() {
    let (mut pair, group) = (Pair::new(0), ShardId(0).into());
    pair.write(group, true, 1, 1..4);
    let mut bytes = fs::read(&pair.files()[0]).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&pair.files()[0], bytes).unwrap();
    assert_eq!(pair.real.read(group, 1..4, usize::MAX).unwrap().len(), 2);
}

#[test]
fn damage_that_whole_writes_follow_is_not_taken_for_a_torn_write() {
    let (mut pair, group) = (Pair::new(0), ShardId(0).into());
    let mut ends = Vec::new();
    for index in 1..=6 {
        pair.write(group, index == 1, 1, index..index + 1);
        ends.push(fs::read(&pair.files()[0]).unwrap().len());
    }
    let whole = fs::read(&pair.files()[0]).unwrap();
    let is_noticed = |at: usize| {
        let mut bytes = whole.clone();
        bytes[at] ^= 1;
        fs::write(&pair.files()[0], bytes).unwrap();
        open(&pair.site).recover().unwrap().is_cut_short
    };
    assert!((0..ends[3]).all(is_noticed));
    assert!(!(ends[4]..ends[5]).any(is_noticed));
}

#[test]
fn damage_to_the_first_frame_of_the_newest_segment_is_noticed_once() {
    let zero: fn(&mut [u8]) = |bytes| bytes[..40].fill(0);
    let lower_sequence: fn(&mut [u8]) = |bytes| bytes[11] = 1;
    for harm in [zero, lower_sequence] {
        let mut pair = Pair::new(0);
        pair.run(12);
        pair.real = open(&pair.site);
        let (before, (newest, ..)) = (contents(&pair.real), pair.watch_write());
        (0..2).for_each(|_| pair.write(ShardId(GROUPS).into(), true, 1, 1..2));
        let mut bytes = fs::read(&newest).unwrap();
        harm(&mut bytes);
        fs::write(&newest, bytes).unwrap();

        let log = open(&pair.site);
        assert!(log.recover().unwrap().is_cut_short);
        assert_eq!(contents(&log), before);
        log.write(LogWrite { header: "again".into(), groups: Vec::new() }).unwrap();
        assert!(!open(&pair.site).recover().unwrap().is_cut_short);
    }
}

#[test]
fn a_node_whose_only_segment_is_damaged_does_not_take_itself_for_new() {
    let mut pair = Pair::new(0);
    // Without an identity beside it, the log would be set aside unread.
    drop(pair.site.open().unwrap());
    (0..3).for_each(|_| pair.write(FIRST, true, 1, 1..2));
    let mut bytes = fs::read(&pair.files()[0]).unwrap();
    bytes[0] ^= 1;
    fs::write(&pair.files()[0], bytes).unwrap();

    let (node, founding) = (NodeId(1), [(FIRST, placement(1, &[1, 2, 3], &[]))].into());
    let config = Config {
        node,
        addresses: BTreeMap::new(),
        founding,
        may_found: true,
        has_witnesses: false,
        epoch: Default::default(),
        limits: TINY,
    };
    let (disks, shared) = (pair.site.open().unwrap(), Arc::new(Shared::new()));
    Node::recover(&config, &disks, 1, shared.clone(), Witness::default().loader()).unwrap();
    assert!(shared.seats.borrow()[&FIRST].has_lost);
}

#[test]
fn a_write_that_is_torn_over_a_segment_s_last_use_is_whole_or_absent_and_is_no_damage() {
    /// In proportion to the segments.
    const SECTOR_BYTES: usize = 32;
    let (mut pair, mut reuses) = (Pair::new(0), 0);
    pair.run(12);
    for _ in 0..100 {
        let (file, mut old, new) = pair.watch_write();
        old.resize(new.len(), 0);
        reuses += usize::from(old[..8] != [0; 8] && old[..8] != new[..8]);
        let sectors = old.chunks(SECTOR_BYTES).zip(new.chunks(SECTOR_BYTES));
        let torn = sectors.map(|(old, new)| if pair.rng.random() { old } else { new });
        fs::write(&file, torn.collect::<Vec<_>>().concat()).unwrap();

        let log = open(&pair.site);
        assert!(pair.history.last_chunk::<2>().unwrap().contains(&contents(&log)));
        assert!(!log.recover().unwrap().is_cut_short);
        fs::write(&file, new).unwrap();
        pair.tidy(None);
    }
    assert!(reuses >= 5, "only {reuses} writes began a segment that had been used");
}

/// A limit on the length of files stands for a full disk: part of a write goes in, and the rest is
/// refused. It binds a whole process, so the test runs itself in another.
#[test]
fn a_disk_that_fills_under_the_log_loses_no_write_and_is_no_damage() {
    const IS_LIMITED: &str = "CONSENSUS_FILES_ARE_LIMITED";
    if std::env::var_os(IS_LIMITED).is_none() {
        let mut shell = Command::new("sh");
        shell
            .args(["-c", "trap '' XFSZ; ulimit -f 4; exec \"$0\" a_disk_that_fills_under_the_log"]);
        let run = shell.arg(std::env::current_exe().unwrap()).env(IS_LIMITED, "").output().unwrap();
        let said = String::from_utf8_lossy(&run.stdout);
        return assert!(said.contains("ok. 1 passed"), "{said}");
    }
    let (site, mut written) = (Site::new(NodeId(1)), Vec::new());
    let open = || {
        FileLog::open(CorruptionGuard::new(site.path().join("log")), (), WalConfig::of(LOG_BYTES))
            .unwrap()
    };
    for round in 1..=3 {
        let log = open();
        let write = |index| {
            let entry = Entry { index, term: round, data: vec![7; 300].into() };
            let (entries, record) = (vec![entry.clone()], Bytes::new());
            let group = GroupWrite { group: FIRST, clear: false, entries, first_index: 1, record };
            log.write(LogWrite { header: Bytes::new(), groups: vec![group] }).ok().map(|()| entry)
        };
        let next = written.len() as u64 + 1;
        written.extend((next..next + 100).map_while(write));
        assert!((next..next + 99).contains(&(written.len() as u64)), "some fit, and then none");
        assert!(log.tidy(0).is_err() && !is_damaged(site.path()));

        let log = open();
        assert_eq!(log.read(FIRST, 1..999, usize::MAX).unwrap(), written);
        assert!(!log.recover().unwrap().is_cut_short);
    }
}

#[test]
fn entries_that_look_like_frames_are_not_taken_for_damage_when_their_segment_is_used_again() {
    let write = |log: &FileLog, data: Bytes| {
        let (entries, record) = (vec![Entry { index: 1, term: 1, data }], Bytes::new());
        let groups =
            vec![GroupWrite { group: FIRST, clear: true, entries, first_index: 1, record }];
        log.write(LogWrite { header: Bytes::new(), groups }).unwrap();
    };
    // These are real frames, of a log that is some segments ahead.
    let (other, site) = (Site::new(NodeId(1)), Site::new(NodeId(1)));
    (0..20).for_each(|_| write(&open(&other), Bytes::new()));
    let log = open(&other);
    (0..3).for_each(|_| write(&log, Bytes::new()));
    let files = files_under(&other.path().join("log")).into_iter();
    let frames = Bytes::from(files.flat_map(|it| fs::read(it).unwrap()).collect::<Vec<_>>());

    write(&open(&site), [&[0; 200][..], &frames].concat().into());
    (0..3).for_each(|_| {
        let log = open(&site);
        assert!(!log.recover().unwrap().is_cut_short);
        write(&log, Bytes::new());
    });
}

#[test]
fn a_segment_that_a_process_left_early_does_not_pass_for_a_spare() {
    let site = Site::new(NodeId(1));
    let write = |log: &FileLog| log.write(LogWrite { header: "h".into(), groups: Vec::new() });
    write(&open(&site)).unwrap();
    let log = open(&site);
    write(&log).and_then(|()| log.tidy(0)).unwrap();
    let files = files_under(&site.path().join("log"));
    assert!(files.iter().any(|it| it.metadata().unwrap().len() >= RING.segment_bytes));
}
