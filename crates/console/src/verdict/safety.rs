//! Is my data safe?

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_protocol::vitals::{NodeVitals, RoleStats};

use super::Level::{Down, Good, Risk, Warn};
use super::{Finding, Verdict};
use crate::region::{Disk, Member, Region, State, mending};
use crate::sample::{Sample, Window};

const MAX_CLOCK_OFFSET: Duration = Duration::from_secs(1);
/// A scrub is overdue after two periods, but never sooner than this. Tests set periods of seconds.
const MIN_OVERDUE_SCRUB: Duration = Duration::from_secs(10 * 60);
const DAY_SECONDS: u64 = 24 * 60 * 60;
const EXPIRY_NOTICE_DAYS: u64 = 14;

pub fn safety(window: &Window, regions: &[Region]) -> Verdict {
    let mut found = Vec::new();
    for region in regions {
        found.extend(region.sets.iter().filter_map(|members| set(&region.name, members)));
        found.extend(lost_spans(region).into_iter().chain(scrub(region, &window.now)));
        found.extend(volumes(region).into_iter().chain(disks(region)).chain(copying(region)));
    }
    found.extend(leaders(&window.now));
    for (id, before, now, _) in window.nodes() {
        let node = window.now.name(id);
        found.extend([damage, repairs].iter().filter_map(|judge| judge(&node, before, now)));
        found.extend(clock(&node, now));
    }
    found.extend(credentials(&window.now));
    Verdict::new(found, |worst| match worst {
        Down => "Some of it is out of reach",
        Risk => "Yes, with nothing to spare",
        Warn => "Yes, but something needs a look",
        Good => "Yes, your data is safe",
    })
}

fn set(region: &str, members: &[Member]) -> Option<Finding> {
    let faults = members.iter().filter_map(|Member { name, state }| match state {
        State::Silent => Some(format!("{name} does not answer")),
        State::CatchingUp => Some(format!("{name} is catching up")),
        State::Diverged => Some(format!("{name} shows writes that the primary has lost")),
        State::Up | State::Draining => None,
    });
    let (faults, majority): (Vec<_>, _) = (faults.collect(), members.len() / 2 + 1);
    let (level, outlook) = match (members.len() - faults.len()).checked_sub(majority) {
        None => (Down, "has no majority".into()),
        Some(0) => (Risk, "is one failure from losing its majority".into()),
        Some(_) if faults.is_empty() => return None,
        Some(spare) => (Warn, format!("can lose only {spare} more")),
    };
    let why = if faults.is_empty() { "it is too small".into() } else { faults.join(", ") };
    Some(level.says(format!("A replica set in {region} {outlook}: {why}.")))
}

fn leaders(sample: &Sample) -> Option<Finding> {
    let count = sample.leaderless() as u64;
    (count > 0).then(|| Down.says(format!("There is no leader for {}.", several(count, "group"))))
}

fn lost_spans(Region { name, storage, .. }: &Region) -> Option<Finding> {
    let count = storage.as_ref()?.lost_spans;
    let spans = several(count.into(), "span");
    (count > 0).then(|| {
        Down.says(format!("{name} has lost {spans} of files, which no region can give it."))
    })
}

fn scrub(Region { name, storage, .. }: &Region, sample: &Sample) -> Option<Finding> {
    let age = storage.as_ref().filter(|health| health.disks > 0)?.scrub_age;
    let is_overdue = age > (sample.status.map.care.scrub_period * 2).max(MIN_OVERDUE_SCRUB);
    let (seconds, level) = (age.as_secs(), if is_overdue { Warn } else { Good });
    let age = match seconds {
        DAY_SECONDS.. => several(seconds / DAY_SECONDS, "day"),
        _ => several(seconds / 60, "minute"),
    };
    Some(level.says(format!("The oldest scrub in {name} was {age} ago.")))
}

fn volumes(Region { name, storage, .. }: &Region) -> Option<Finding> {
    let Some(health) = storage else {
        return Some(Down.says(format!("Nothing can be learned of the volumes in {name}.")));
    };
    let states = [
        (Down, health.unreadable_volumes, "with too few disks to be read there"),
        (Down, health.suspect_volumes, "that may have lost files, and that it is still checking"),
        (Risk, health.endangered_volumes, "that cannot lose another disk"),
        (Warn, health.degraded_volumes, "short of a disk, and still readable"),
    ];
    let (level, count, state) = states.into_iter().find(|&(_, count, _)| count > 0)?;
    Some(level.says(format!("{name} has {} {state}.", several(count.into(), "volume"))))
}

fn disks(Region { disks, silent_nodes, .. }: &Region) -> impl Iterator<Item = Finding> {
    let nodes_of = |is_meant: &dyn Fn(&Disk) -> bool| {
        let meant = disks.iter().filter(|disk| is_meant(disk));
        let nodes = meant.map(|disk| disk.node.clone()).filter(|it| !silent_nodes.contains(it));
        Vec::from_iter(nodes.collect::<BTreeSet<_>>())
    };
    let faults = [
        ("No answer from", silent_nodes.clone()),
        ("A disk has failed on", nodes_of(&|it| it.state == State::Silent && it.volumes > 0)),
        ("A disk is nearly full on", nodes_of(&|it| it.state == State::Up && it.is_nearly_full)),
    ];
    let faults = faults.into_iter().filter(|(_, nodes)| !nodes.is_empty());
    faults.map(|(what, nodes)| Warn.says(format!("{what} {}.", nodes.join(", "))))
}

fn copying(region: &Region) -> Option<Finding> {
    let is_late = region.is_copying_overdue || region.is_lagging && region.backlog_bytes > 0;
    is_late.then(|| Warn.says(format!("New files are late in {}.", region.name)))
}

/// Damage is mended at once, so it is only worth a mention when it is over.
fn damage(node: &str, before: &NodeVitals, now: &NodeVitals) -> Option<Finding> {
    let [before, now] = [before, now].map(|vitals| match vitals.duties {
        RoleStats::Storage { damaged_blocks, .. } => damaged_blocks,
        RoleStats::Meta { .. } => 0,
    });
    let (level, blocks) = (if now > before { Warn } else { Good }, several(now, "damaged block"));
    (now > 0).then(|| level.says(format!("{node} has found {blocks} since it started.")))
}

fn repairs(node: &str, before: &NodeVitals, now: &NodeVitals) -> Option<Finding> {
    (mending(now).failed_repairs > mending(before).failed_repairs)
        .then(|| Down.says(format!("{node} can get a block of a saved file from no region.")))
}

fn clock(node: &str, vitals: &NodeVitals) -> Option<Finding> {
    let (wall, clock) = (vitals.wall_clock, vitals.clock?);
    let offset = wall.since(clock).max(clock.since(wall));
    (offset > MAX_CLOCK_OFFSET)
        .then(|| Warn.says(format!("The clock of {node} is {offset:.0?} off the cluster's.")))
}

fn credentials(sample: &Sample) -> impl Iterator<Item = Finding> {
    let mut expiring = BTreeSet::new();
    for vitals in sample.vitals.values() {
        for (expiry, role) in &vitals.expiries {
            expiring
                .insert((expiry.since(vitals.wall_clock).as_secs().div_ceil(DAY_SECONDS), role));
        }
    }
    expiring.into_iter().filter(|&(days, _)| days <= EXPIRY_NOTICE_DAYS).map(|(days, role)| {
        Warn.says(format!("A credential for {role} expires within {}.", several(days, "day")))
    })
}

fn several(count: u64, thing: &str) -> String {
    format!("{count} {thing}{}", if count == 1 { "" } else { "s" })
}

#[test]
fn a_set_is_judged_by_how_many_more_it_can_lose() {
    let judge = |size: usize, silent: usize| {
        let state = |index| if index < silent { State::Silent } else { State::Up };
        let members = (0..size).map(|it| Member { name: it.to_string(), state: state(it) });
        set("east", &members.collect::<Vec<_>>()).map_or(Good, |finding| finding.level)
    };
    assert_eq!([0, 1, 2, 3].map(|silent| judge(5, silent)), [Good, Warn, Risk, Down]);
    assert_eq!([0, 1, 2].map(|silent| judge(4, silent)), [Good, Risk, Down]);
    assert_eq!(judge(1, 0), Risk);
}
