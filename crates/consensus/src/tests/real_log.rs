//! The real log beside the one in memory, with segments so small that they are used many times.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidewater_protocol::{GroupId, NodeId, ShardId};
use tidewater_store::Ward;

use super::real_disks::{Site, files_under};
use super::script::seeds;
use crate::memory::MemoryDisks;
use crate::real::{FileLog, Ring};
use crate::{Entry, GroupWrite, Log, LogWrite};

const RING: Ring = Ring { segment_bytes: 600, segments: 8 };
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
    let lock = File::open(site.path()).unwrap();
    FileLog::open(Ward::new(site.path().join("log")), lock, RING).unwrap()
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
        for (group, last) in self.real.tidy().unwrap().into_iter().filter(|it| Some(it.0) != stuck)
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
    assert!((ends[0]..ends[3]).all(is_noticed));
    assert!(!(ends[4]..ends[5]).any(is_noticed));
}
