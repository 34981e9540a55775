//! Calls a second and their waits, by kind and region, and the load on each shard.

use serde::Serialize;
use tidewater_protocol::vitals::{NodeVitals, RoleStats, Tally};
use tidewater_protocol::{Method, RegionId, ShardId};

use crate::sample::{Sample, Window};

/// Of fewer calls than this, the slowest 1% says nothing.
const MIN_JUDGED_CALLS: u64 = 100;

/// Calls that users think of as one kind, with the bound on their slowest 1%, as in the alert rules.
struct Kind {
    name: &'static str,
    methods: &'static [Method],
    bound_us: Option<u64>,
}

const KINDS: [Kind; 5] = [
    Kind {
        name: "Lookups",
        methods: &[
            Method::Lookup,
            Method::LookupByPath,
            Method::NotedLookup,
            Method::NotedLookupByPath,
            Method::StatDir,
        ],
        bound_us: Some(10_000),
    },
    Kind { name: "Listings", methods: &[Method::List, Method::ListByPath], bound_us: Some(20_000) },
    Kind { name: "Changes", methods: &[Method::Mutate], bound_us: Some(50_000) },
    Kind { name: "Block writes", methods: &[Method::WriteBlock], bound_us: Some(100_000) },
    Kind {
        name: "Block reads",
        methods: &[Method::ReadBlock, Method::TryReadBlock, Method::BorrowBlock],
        bound_us: None,
    },
];

/// A change from another region also waits for a round trip to the primary.
const FORWARDED_BOUND_US: u64 = 500_000;

/// One kind of call in one region.
#[derive(Serialize)]
pub struct Calls {
    pub kind: &'static str,
    per_second: f64,
    median_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub bound_ms: Option<u64>,
    pub is_slow: bool,
    #[serde(skip)]
    pub shed: u64,
}

#[derive(Serialize)]
pub struct Shard {
    pub leader: Option<String>,
    reads_per_second: f64,
    writes_per_second: f64,
}

pub fn calls(window: &Window, region: RegionId) -> Vec<Calls> {
    KINDS.iter().map(|kind| kind.calls(window, region)).collect()
}

impl Kind {
    fn calls(&self, window: &Window, region: RegionId) -> Calls {
        let (mut tally, mut per_second) = (Tally::default(), 0.0);
        let nodes = &window.now.status.map.nodes;
        for (id, before, now, seconds) in window.nodes() {
            if nodes.get(&id).is_some_and(|node| node.region == region) {
                let answered = self.tally(now).since(&self.tally(before));
                per_second += answered.calls() as f64 / seconds;
                tally = tally.plus(&answered);
            }
        }
        let is_forwarded =
            self.methods == [Method::Mutate] && region != window.now.status.map.primary;
        let bound_us = if is_forwarded { Some(FORWARDED_BOUND_US) } else { self.bound_us };
        let (p99_ms, bound_ms) = (quantile_ms(&tally, 0.99), bound_us.map(|us| us / 1000));
        let is_late = p99_ms.zip(bound_ms).is_some_and(|(p99, bound)| p99 > bound as f64);
        Calls {
            kind: self.name,
            per_second,
            median_ms: quantile_ms(&tally, 0.5),
            p99_ms,
            bound_ms,
            is_slow: is_late && tally.calls() >= MIN_JUDGED_CALLS,
            shed: tally.busy,
        }
    }

    fn tally(&self, vitals: &NodeVitals) -> Tally {
        let tallies = self.methods.iter().filter_map(|&method| vitals.calls.get(&(method as u8)));
        tallies.fold(Tally::default(), |sum, tally| sum.plus(tally))
    }
}

/// Takes the waits in a bucket to be spread evenly, as Prometheus does.
fn quantile_ms(tally: &Tally, share: f64) -> Option<f64> {
    let (mut rank, mut low) = (tally.calls() as f64 * share, 0.0);
    for (count, bound_us) in tally.waits.into_iter().zip(Tally::BOUNDS_US) {
        let (count, high) = (count as f64, bound_us as f64 / 1000.0);
        if count > 0.0 && rank <= count {
            return Some(low + (high - low) * rank / count);
        }
        (rank, low) = (rank - count, high);
    }
    (tally.calls() > 0).then_some(low)
}

pub fn shards(window: &Window) -> Vec<Shard> {
    let status = &window.now.status;
    let seconds = (window.now.taken - window.before.taken).as_secs_f64();
    let shard = |id: ShardId| {
        let entries = applied(&window.now, id).zip(applied(&window.before, id));
        let writes = entries.map_or(0, |(now, before)| now.saturating_sub(before));
        let reads = window.nodes().map(|(_, before, now, seconds)| {
            reads(now, id).saturating_sub(reads(before, id)) as f64 / seconds
        });
        Shard {
            leader: window.now.leader(id.into()).map(|leader| window.now.name(leader)),
            reads_per_second: reads.sum(),
            writes_per_second: if writes == 0 { 0.0 } else { writes as f64 / seconds },
        }
    };
    status.map.shards.all().map(shard).collect()
}

fn applied(sample: &Sample, shard: ShardId) -> Option<u64> {
    sample.status.replicas(shard.into()).map(|replica| replica.log.applied.1).max()
}

fn reads(vitals: &NodeVitals, shard: ShardId) -> u64 {
    match &vitals.duties {
        RoleStats::Meta { reads, .. } => reads.get(usize::from(shard.0)).copied().unwrap_or(0),
        RoleStats::Storage { .. } => 0,
    }
}

#[test]
fn a_quantile_lies_in_the_bucket_that_holds_its_call() {
    let mut tally = Tally::default();
    assert_eq!(quantile_ms(&tally, 0.99), None);
    (0..98).for_each(|_| tally.count(150));
    (0..2).for_each(|_| tally.count(15_000));
    assert!((0.1..0.2).contains(&quantile_ms(&tally, 0.5).unwrap()));
    assert_eq!(quantile_ms(&tally, 0.99), Some(15.0));
    (0..100).for_each(|_| tally.count(60_000_000));
    assert_eq!(quantile_ms(&tally, 0.99), Some(5000.0));
}
