//! From what the nodes have said to the record of the next epoch. Nothing here waits or talks.

use std::collections::BTreeMap;

use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::transition::{Cut, Ending, EpochRecord, LogExtent};
use tidewater_protocol::{
    ClusterMap, Date, GroupId, NodeId, PrimaryEpoch, RegionId, RegionState, Time,
};

use crate::{Promotion, Refusal, Standings};

/// Fails with the name of a region in which most of some replica set do not pass the test.
pub fn require_most(
    map: &ClusterMap,
    regions: &[RegionId],
    test: impl Fn(&NodeId) -> bool,
) -> Result<(), String> {
    let is_short = |set: &Vec<NodeId>| set.iter().filter(|it| test(it)).count() <= set.len() / 2;
    let short = regions.iter().find(|&&region| map.sets(region).iter().any(is_short));
    short.map_or(Ok(()), |&region| Err(map.region_name(region).into()))
}

/// A voter that is sure of no log may be on an old disk, and so may a learner that has rebooted and has not found the
/// tide mark again. Either counts only if its whole set has answered.
pub fn require_quorum(
    map: &ClusterMap,
    regions: &[RegionId],
    standings: &Standings,
) -> Result<(), Refusal> {
    let counts = |node: &NodeId| {
        let region = map.nodes[node].region;
        let mut set = map.sets(region).iter().filter(|set| set.contains(node)).flatten();
        standings.get(node).is_some_and(|it| match region == map.primary {
            true => it.logs.values().any(|log| log.is_sure),
            false => it.mark > Time::ZERO,
        }) || set.all(|peer| standings.contains_key(peer))
    };
    require_most(map, regions, counts).map_err(Refusal::NoQuorum)
}

/// The latest time that some replica of each group has reached in `region`.
pub fn reach(map: &ClusterMap, standings: &Standings, region: RegionId) -> Time {
    let of_group = |group| logs(map, standings, group, region).map(|it| it.reach).max();
    map.shards.groups().map(of_group).min().flatten().unwrap_or_default()
}

/// Whether most replicas of each group in `region` have `now` applied all that the voters had logged `then`.
pub fn has_caught_up(
    map: &ClusterMap,
    region: RegionId,
    now: &Standings,
    then: &Standings,
) -> bool {
    map.shards.groups().all(|group| {
        let end = end_of_log(map, then, group);
        let holders =
            logs(map, now, group, region).filter(|it| end.is_some_and(|end| it.kept >= end));
        holders.count() > map.replicas(group, region).len() / 2
    })
}

/// The epoch in which `region` goes on from the ends of the primary's logs.
pub fn at_ends(
    map: &ClusterMap,
    fenced: &Standings,
    region: RegionId,
) -> Result<EpochRecord, Refusal> {
    let cut = |group| {
        let last = end_of_log(map, fenced, group)?;
        let term = fenced.values().filter_map(|it| Some(it.logs.get(&group)?.term)).max()?;
        let is_there = logs(map, fenced, group, region).any(|it| it.kept == last);
        is_there.then_some((group, Cut { last, next_term: term + 1 }))
    };
    let cuts = map.shards.groups().map(cut).collect::<Option<_>>();
    let cuts = cuts.ok_or_else(|| Refusal::Behind(map.region_name(region).into()))?;
    record(map, fenced, region, Vec::new(), clock(fenced), cuts)
}

/// The epoch in which `winner` goes on from `time`, which the nodes were asked about.
pub fn at_time(
    map: &ClusterMap,
    standings: &Standings,
    (winner, time): (RegionId, Time),
    promotion: &Promotion,
) -> Result<EpochRecord, Refusal> {
    // The old primary may go on electing and making term jumps. Its terms stay below this, and the step to it counts as a term jump.
    let terms = standings.values().flat_map(|it| it.logs.values()).map(|it| it.term);
    let losses = PrimaryEpoch::split(terms.max().unwrap_or(0)).0;
    let next_term = PrimaryEpoch(losses.0 + 1).term_at(Date(0));

    let (name, mut cuts, mut damage) = (map.region_name(winner), BTreeMap::new(), None);
    for group in map.shards.groups() {
        let logs = || logs(map, standings, group, winner).filter(|it| it.reach >= time);
        let exact = logs().filter(|it| !it.overshoots).map(|it| it.kept).max();
        if exact.is_none() {
            damage = Some(format!(
                "{name} has stored {group} beyond the time that all groups have reached"
            ));
        }
        let last = exact.or_else(|| logs().map(|it| it.kept).min());
        let last =
            last.ok_or_else(|| Refusal::Invalid(format!("{name} has no replica of {group}")))?;
        cuts.insert(group, Cut { last, next_term });
    }
    if standings.values().any(|it| it.shown > time) && !planted::is(Bug::IgnoreRegionAhead) {
        damage = Some("the nodes that answer lack writes which their regions have shown".into());
    }
    match damage.filter(|_| !promotion.accepts_damage) {
        Some(damage) => Err(Refusal::WouldDamage(damage)),
        None => {
            // Without the primary, nothing else could call off the retirement of a region that has to take over.
            let mut map = map.clone();
            for region in [winner, promotion.region] {
                map.regions[usize::from(region.0)].state = RegionState::Active;
            }
            record(&map, standings, winner, promotion.lost.clone(), time, cuts)
        }
    }
}

fn record(
    old: &ClusterMap,
    standings: &Standings,
    primary: RegionId,
    mut lost: Vec<RegionId>,
    time: Time,
    cuts: BTreeMap<GroupId, Cut>,
) -> Result<EpochRecord, Refusal> {
    lost.retain(|&it| old.region_state(it).takes_part());
    let epoch = PrimaryEpoch(old.epoch.0 + 1);
    let next = old.successor().map_err(|too_old| Refusal::Invalid(too_old.to_string()))?;
    let mut map = ClusterMap { primary, epoch, ..next };
    lost.iter().for_each(|it| map.regions[usize::from(it.0)].state = RegionState::Lost);
    map.validate().map_err(Refusal::Invalid)?;
    map.version = map.version_in(epoch.term_at(Date(0)));

    let earlier = standings.values().find_map(|it| it.record.as_ref());
    let mut endings = earlier.map(|it| it.endings.clone()).unwrap_or_default();
    endings.push(Ending { primary: old.primary, lost, time, clock: clock(standings), cuts });
    Ok(EpochRecord { endings, map })
}

fn clock(standings: &Standings) -> Time {
    standings.values().map(|it| it.clock.max(it.shown)).max().unwrap_or_default()
}

/// The end of the best log among most voters that are sure of theirs. It has every committed entry.
fn end_of_log(map: &ClusterMap, standings: &Standings, group: GroupId) -> Option<(u64, u64)> {
    let ends =
        || logs(map, standings, group, map.primary).filter(|it| it.is_sure).map(|it| it.last);
    ends().max().filter(|_| ends().count() > map.replicas(group, map.primary).len() / 2)
}

fn logs<'a>(
    map: &'a ClusterMap,
    standings: &'a Standings,
    group: GroupId,
    region: RegionId,
) -> impl Iterator<Item = &'a LogExtent> {
    map.replicas(group, region).iter().filter_map(move |node| standings.get(node)?.logs.get(&group))
}
