//! Every metric there is. `monitoring/alerts.yml` says which values are bad.

use std::collections::BTreeMap;

use tidewater_protocol::node::ReplicaStatus;
use tidewater_protocol::registry::DiskReport;
use tidewater_protocol::vitals::{Mending, NodeVitals, PortCounts, RoleStats, Tally};
use tidewater_protocol::volume::RegionHealth;
use tidewater_protocol::{Date, GroupId, Method, NodeId, Time};

use crate::Watched;
use crate::exposition::Page;
use crate::reading::{MetaReading, Reading};

/// A metric's name, its help, and how to get it from a `T`.
type Row<T> = (&'static str, &'static str, fn(&T) -> u64);

pub fn page(node: &Watched, reading: &Reading) -> String {
    let Watched { cluster, region, name, .. } = node;
    let mut page = Page::new(&[("cluster", cluster), ("region", region), ("node", name)]);
    let kind = if node.disks == 0 { "meta" } else { "storage" };
    page.gauge("node_info", "What the node is.")
        .sample(&[("kind", &kind), ("version", &env!("CARGO_PKG_VERSION"))], 1);
    page.gauge("healthy", "Whether /health says ok.")
        .is(u8::from(reading.complaint(node).is_none()));
    if let Some(vitals) = &reading.vitals {
        process(&mut page, vitals);
        calls(&mut page, &vitals.calls);
        match (&vitals.duties, &reading.meta) {
            (RoleStats::Storage { disks, damaged_blocks, mending }, _) => {
                storage(&mut page, node, disks);
                repair(&mut page, *damaged_blocks, mending);
            }
            (RoleStats::Meta { reads, port }, Some(meta)) => {
                read_port(&mut page, port);
                sets(&mut page, node.id, meta);
                replicas(&mut page, node.id, meta);
                load(&mut page, node.id, meta, reads);
                regions(&mut page, node.id, meta);
                volumes(&mut page, node.id, meta);
            }
            (RoleStats::Meta { .. }, None) => {}
        }
    }
    page.finish()
}

fn seconds(date: Date) -> f64 {
    date.0 as f64 / 1e9
}

fn process(page: &mut Page, vitals: &NodeVitals) {
    page.gauge("uptime_seconds", "How long the node has been serving.").is(vitals.uptime.as_secs());
    if let Some(clock) = vitals.clock {
        page.gauge(
            "clock_offset_seconds",
            "How far the wall clock is ahead of the cluster's date.",
        )
        .is(seconds(vitals.wall_clock) - seconds(clock));
    }
    let mut soonest = BTreeMap::new();
    for (expiry, role) in &vitals.expiries {
        soonest.entry(role).or_insert(expiry.since(vitals.wall_clock).as_secs());
    }
    let help = "The time left to the credentials that callers have shown, if they expire.";
    page.gauge("credential_remaining_seconds", help).by("role", soonest);
}

fn calls(page: &mut Page, calls: &BTreeMap<u8, Tally>) {
    let known = calls.iter().filter_map(|(&number, it)| Some((Method::from_number(number)?, it)));
    let tallies: Vec<_> = known.map(|(method, tally)| (format!("{method:?}"), tally)).collect();
    let counters: [Row<Tally>; 3] = [
        ("calls_total", "Calls answered.", Tally::calls),
        ("calls_failed_total", "Calls that ended in a failure, which clients retry.", |it| {
            it.failures
        }),
        ("calls_shed_total", "Calls turned away because the node was overloaded.", |it| it.busy),
    ];
    for (name, help, get) in counters {
        page.counter(name, help).by("method", tallies.iter().map(|(it, tally)| (it, get(tally))));
    }
    let mut waits = page.histogram("wait_seconds", "From reading a call to sending its answer.");
    for (method, tally) in &tallies {
        let bounds = Tally::BOUNDS_US.iter().map(|&us| (us as f64 / 1e6).to_string());
        let mut so_far = 0;
        for (bound, count) in bounds.chain(["+Inf".into()]).zip(tally.waits) {
            so_far += count;
            waits.part("_bucket", &[("method", method), ("le", &bound)], so_far);
        }
        waits.part("_sum", &[("method", method)], tally.waited_us as f64 / 1e6);
        waits.part("_count", &[("method", method)], so_far);
    }
}

fn read_port(page: &mut Page, counts: &PortCounts) {
    let &PortCounts { rounds, answered, handed_over, deferred, rejected_packets, writes } = counts;
    let outcomes = [
        ("answered", answered),
        ("handed_over", handed_over),
        ("deferred", deferred),
        ("write", writes),
    ];
    page.counter("port_calls_total", "Calls that came as datagrams.").by("outcome", outcomes);
    page.counter("port_rounds_total", "Rounds of the read port's threads.").is(rounds);
    page.counter(
        "port_rejected_packets_total",
        "Datagrams that were garbled, replayed or had no good ticket.",
    )
    .is(rejected_packets);
}

fn storage(page: &mut Page, node: &Watched, disks: &[DiskReport]) {
    page.gauge("disks_failed", "Configured disks that have failed, hang or could not be opened.")
        .is(node.disks.saturating_sub(disks.len()));
    let gauges: [Row<DiskReport>; 5] = [
        ("disk_capacity_bytes", "The size of a disk that works.", |it| it.capacity_bytes),
        ("disk_used_bytes", "What its blocks take.", |it| it.used_bytes),
        ("disk_unsaved_bytes", "What the long blocks of unsaved files take.", |it| {
            it.unsaved_bytes
        }),
        ("disk_kept_bytes", "What erased blocks take that are kept for backups.", |it| {
            it.kept_bytes
        }),
        ("disk_room_bytes", "What writers may still add. The rest is for repair.", |it| {
            it.room_bytes
        }),
    ];
    for (name, help, get) in gauges {
        page.gauge(name, help).by("disk", disks.iter().map(|disk| (disk.id, get(disk))));
    }
}

fn repair(page: &mut Page, damaged_blocks: u64, mending: &Mending) {
    page.counter("blocks_damaged_total", "Blocks found with wrong bytes.").is(damaged_blocks);
    let counters: [Row<Mending>; 3] = [
        ("blocks_restored_total", "Blocks rebuilt here, or moved here.", |it| it.restored_blocks),
        ("restored_bytes_total", "The size of those blocks.", |it| it.restored_bytes),
        ("repairs_failed_total", "Tries at a block that no region could give.", |it| {
            it.failed_repairs
        }),
    ];
    for (name, help, get) in counters {
        page.counter(name, help).is(get(mending));
    }
}

/// Every node names every set, so that a set is missed even when all of its members are.
fn sets(page: &mut Page, id: NodeId, meta: &MetaReading) {
    let mut members = page.gauge("set_members", "How many nodes the map puts in a replica set.");
    for region in &meta.map.regions {
        for (number, set) in region.sets.iter().enumerate() {
            members.sample(&[("of_region", &region.name), ("set", &number)], set.len());
        }
    }
    let region = meta.region_of(id);
    let own = region.and_then(|it| meta.map.sets(it).iter().position(|set| set.contains(&id)));
    page.gauge("in_set", "The replica set that the node is in.").by("set", own.map(|set| (set, 1)));
    page.gauge("primary", "Whether the node is in the primary region.")
        .is(u8::from(region == Some(meta.map.primary)));
}

fn replicas(page: &mut Page, id: NodeId, meta: &MetaReading) {
    let status = &meta.status;
    page.gauge("replicas", "Replicas that the node holds.").is(status.replicas.len());
    page.gauge("replicas_leading", "Groups that it leads.").is(led(id, meta).count());
    page.gauge("replicas_leaderless", "Replicas that know of no leader.").is(meta.leaderless());
    page.gauge("replicas_unproven", "Replicas that it lacks, or that may not vote yet.")
        .is(status.catching_up(id, &meta.map).len());
    let pending = |of_coordinator: bool| -> u32 {
        let groups =
            led(id, meta).filter(|it| (it.group == GroupId::Coordinator) == of_coordinator);
        groups.map(|replica| replica.pending).sum()
    };
    page.gauge("intents", "Intents in the shards that it leads.").is(pending(false));
    page.gauge(
        "transactions_unsettled",
        "Decided and not yet settled, if it leads the coordinator.",
    )
    .is(pending(true));
    let oldest = led(id, meta).filter_map(|replica| replica.oldest_intent).min();
    page.gauge("oldest_intent_age_seconds", "The age of the oldest of those intents, or zero.")
        .is(oldest.map_or(0.0, |oldest| status.clock.since(oldest).as_secs_f64()));
}

fn led(id: NodeId, meta: &MetaReading) -> impl Iterator<Item = &ReplicaStatus> {
    meta.status.replicas.iter().filter(move |replica| replica.leader == Some(id))
}

fn load(page: &mut Page, id: NodeId, meta: &MetaReading, reads: &[u64]) {
    let shard = |replica: &ReplicaStatus| match replica.group {
        GroupId::Shard(shard) => Some(usize::from(shard.0)),
        GroupId::Coordinator | GroupId::Registry => None,
    };
    let held = meta.status.replicas.iter().filter_map(shard);
    page.counter("shard_reads_total", "Reads of a shard at this node.")
        .by("shard", held.filter_map(|shard| Some((shard, reads.get(shard)?))));
    let entries = led(id, meta).filter_map(|it| Some((shard(it)?, it.log.applied.1)));
    page.counter(
        "shard_entries_total",
        "Log entries of a shard since its founding, at its leader.",
    )
    .by("shard", entries);
}

fn regions(page: &mut Page, id: NodeId, meta: &MetaReading) {
    let status = &meta.status;
    let name = |region| meta.map.region_name(region);
    let others = meta.map.region_ids().filter(|&it| it != meta.map.primary);
    let lags = others.map_while(|it| Some((name(it), status.lag(it)?.as_secs_f64())));
    page.gauge("region_lag_seconds", "How old a region's tide mark is, as last heard here.")
        .by("of_region", lags);
    if let Some(own) = meta.region_of(id).filter(|&own| own != meta.map.primary) {
        page.gauge("tide_mark_seconds", "The cluster time at which this node serves reads.").is(
            status
                .marks
                .get(usize::from(own.0))
                .map_or(0.0, |mark| mark.since(Time::ZERO).as_secs_f64()),
        );
    }
    let backlog = |region: usize| -> u64 {
        led(id, meta).filter_map(|replica| replica.backlog_bytes.get(region)).sum()
    };
    page.gauge("backlog_bytes", "Bytes yet to be copied to a region, of the shards that it leads.")
        .by("of_region", meta.map.region_ids().map(|it| (name(it), backlog(it.0.into()))));
}

/// A replica of the registry speaks only for its own region, whose disks it hears best.
fn volumes(page: &mut Page, id: NodeId, meta: &MetaReading) {
    let own = meta.region_of(id).and_then(|region| meta.storage.get(usize::from(region.0)));
    let Some(health) = own else { return };
    page.gauge("scrub_period_seconds", "How often every block should be scrubbed.").is(meta
        .map
        .care
        .scrub_period
        .as_secs());
    let gauges: [Row<RegionHealth>; 9] = [
        ("volumes", "Volumes with disks in this region.", |it| it.volumes.into()),
        ("volumes_degraded", "Those with a silent or unchecked disk.", |it| {
            it.degraded_volumes.into()
        }),
        ("volumes_endangered", "Those that can lose no more.", |it| it.endangered_volumes.into()),
        ("volumes_unreadable", "Those that have lost too many.", |it| it.unreadable_volumes.into()),
        ("volumes_suspect", "Those that may have lost spans, until they are audited.", |it| {
            it.suspect_volumes.into()
        }),
        ("spans_lost", "Spans of saved files that no region can give.", |it| it.lost_spans.into()),
        ("oldest_scrub_age_seconds", "The longest that a disk has not scrubbed a volume.", |it| {
            it.scrub_age.as_secs()
        }),
        ("volumes_moving", "Those being repaired, drained or balanced.", |it| {
            it.moving_volumes.into()
        }),
        ("available_bytes", "How many bytes of large files still fit here.", |it| {
            it.available_bytes
        }),
    ];
    for (name, help, get) in gauges {
        page.gauge(name, help).is(get(health));
    }
}
