//! Finding the replicas that have applied entries which the primary has lost.

use std::collections::BTreeMap;

use tidewater_protocol::node::{NodeStatus, ReplicaStatus};
use tidewater_protocol::{ClusterMap, GroupId, NodeId};

pub type Statuses = BTreeMap<NodeId, NodeStatus>;

/// The groups of each node in `earlier` that say so themselves, which takes a leader to have told
/// them, and those of each learner whose last applied entry no voter in `later` has.
pub fn find_diverged(
    map: &ClusterMap,
    earlier: &Statuses,
    later: &Statuses,
) -> BTreeMap<NodeId, Vec<GroupId>> {
    let is_primary = |id: &NodeId| map.nodes[id].region == map.primary;
    let mut in_primary = BTreeMap::<GroupId, BTreeMap<_, _>>::new();
    for (&id, node) in later.iter().filter(|(id, _)| is_primary(id)) {
        for replica in &node.replicas {
            in_primary.entry(replica.group).or_default().insert(id, replica);
        }
    }
    let is_lost = |learner: &ReplicaStatus| {
        in_primary.get(&learner.group).is_some_and(|heard| have_lost(heard, learner.log.applied))
    };
    let nodes = earlier.iter().map(|(&id, node)| {
        let has_diverged = |it: &&ReplicaStatus| it.diverged || (!is_primary(&id) && is_lost(it));
        (id, node.replicas.iter().filter(has_diverged).map(|it| it.group).collect::<Vec<_>>())
    });
    nodes.filter(|(_, groups)| !groups.is_empty()).collect()
}

/// A committed entry is with some voter, and with one of any majority that has forgotten nothing.
fn have_lost(heard: &BTreeMap<NodeId, &ReplicaStatus>, entry: (u64, u64)) -> bool {
    let Some(best) = heard.values().max_by_key(|replica| replica.log.last) else { return false };
    let voters = || best.voters.iter().filter_map(|voter| heard.get(voter));
    let are_enough = voters().count() == best.voters.len()
        || voters().filter(|voter| voter.proven).count() > best.voters.len() / 2;
    are_enough && !heard.values().any(|replica| replica.log.may_hold(entry))
}
