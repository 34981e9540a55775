//! Who hears a node's gossip, so that the messages do not grow with the square of the nodes.
//!
//! A few *hubs* hear everyone, work out the mark, and tell everyone. The others talk only to the hubs
//! and to their own set.

use std::time::Duration;

use tidewater_protocol::NodeId;

/// The time between two rounds of gossip in the long run, at the least. It grows with the number that a hub talks to.
const PERIOD_PER_NODE: Duration = Duration::from_micros(200);
const MIN_PERIOD: Duration = Duration::from_millis(3);
const MAX_PERIOD: Duration = Duration::from_millis(20);

pub fn busy_period(sets: &[Vec<NodeId>]) -> Duration {
    let nodes = sets.iter().map(Vec::len).sum::<usize>() as u32;
    (PERIOD_PER_NODE * nodes).clamp(MIN_PERIOD, MAX_PERIOD)
}

/// Whether two nodes tell each other of every change.
///
/// The hubs are a majority of the last set, since the first has the coordinator to run. While all of
/// them are away the mark cannot move in any case, so nobody has to notice that and choose others.
pub fn are_close(sets: &[Vec<NodeId>], pair: [NodeId; 2]) -> bool {
    let hubs = sets.last().map_or(&[][..], |set| &set[..=set.len() / 2]);
    pair.iter().any(|node| hubs.contains(node))
        || sets.iter().any(|set| pair.iter().all(|node| set.contains(node)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_two_of_twenty_four_nodes_talk_to_more_than_four() {
        let nodes: Vec<_> = (1..=24).map(NodeId).collect();
        let sets: Vec<_> = nodes.chunks(3).map(<[_]>::to_vec).collect();
        let audience = |&node: &NodeId| {
            nodes.iter().filter(|&&other| other != node && are_close(&sets, [node, other])).count()
        };
        let sizes: Vec<_> = nodes.iter().map(audience).collect();
        assert_eq!((&sizes[..21], &sizes[21..]), (&[4; 21][..], &[23, 23, 2][..]));
    }
}
