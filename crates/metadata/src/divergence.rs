//! Knowing whether another region may list files that the primary has given up.
//!
//! A group that may have lost entries leaps to a far later term. A replica that has the lost ones never
//! applies an entry of that term. So once most of a region's replicas have, that region lists nothing lost.
//! Its tide mark is no such proof, since that may be from before the loss.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_consensus::SERVER_KEY;
use tidewater_kv::{KvError, Store};
use tidewater_protocol::node::{AskCommitted, Committed};
use tidewater_protocol::{GroupId, NodeId, codec};
use tokio::time::sleep;

use crate::node::Node;

/// How often the other regions are asked, while there is a leap that they may not have followed.
const ASK_PERIOD: Duration = Duration::from_millis(500);

/// The term of a leap of each group.
type Leaps = BTreeMap<GroupId, u64>;

/// The last leaps that every region has followed. They are stored, so that a region which leaves later
/// holds nothing back.
pub struct FollowedLeaps(Mutex<Leaps>);

fn key() -> Vec<u8> {
    [SERVER_KEY, b"leaps"].concat()
}

impl FollowedLeaps {
    pub fn load(store: &dyn Store) -> Result<FollowedLeaps, KvError> {
        let stored = store.get(&key())?.map(|bytes| codec::decode::<Leaps>(&bytes)).transpose();
        let stored = stored.map_err(|error| KvError(error.to_string()))?;
        Ok(FollowedLeaps(stored.unwrap_or_default().into()))
    }

    fn has(&self, group: GroupId, leap: u64) -> bool {
        leap == 0 || self.0.lock().get(&group) == Some(&leap)
    }
}

impl Node {
    /// Whether some replica is known to have entries that `group` has lost, or a region may have.
    pub fn may_have_diverged(&self, group: GroupId) -> bool {
        let leap = self.host.seats().borrow().get(&group).map_or(0, |seat| seat.leap);
        !self.followed_leaps.has(group, leap) || self.host.knows_of_divergence()
    }

    pub async fn follow_leaps(self: Arc<Self>, store: Arc<dyn Store>) {
        loop {
            sleep(ASK_PERIOD).await;
            // A region that has followed a leap soon has a mark beyond it. Until then, asking is of no use.
            let (mark, seats) = (self.lowest_mark(), self.host.seats().borrow().clone());
            let passed = seats.iter().filter(|(_, seat)| mark > seat.leap_time);
            let mut leaps = Leaps::from_iter(passed.map(|(&group, seat)| (group, seat.leap)));
            leaps.retain(|&group, &mut leap| !self.followed_leaps.has(group, leap));
            let followed = self.followed_among(leaps).await;
            if !followed.is_empty() {
                self.followed_leaps.0.lock().extend(followed);
                let (store, all) = (store.clone(), codec::encode(&*self.followed_leaps.0.lock()));
                let write = move || store.write(vec![(key().into(), Some(all.into()))], true);
                drop(self.env.blocking(write).await.map_err(|fault| self.stop(fault)));
            }
        }
    }

    /// Those of `leaps` that most replicas in every other region have applied.
    async fn followed_among(&self, mut leaps: Leaps) -> Leaps {
        let map = self.map();
        let sets = |group| {
            let others = map.region_ids().filter(|&region| region != self.primary);
            Vec::from_iter(others.map(|region| map.replicas(group, region)))
        };
        let nodes = BTreeSet::from_iter(leaps.keys().flat_map(|&group| sets(group).concat()));
        let replies = join_all(nodes.iter().map(|&node| self.call_node(node, &AskCommitted))).await;
        let said = nodes.into_iter().zip(replies).filter_map(|(node, it)| Some((node, it.ok()?)));
        let said: BTreeMap<NodeId, Committed> = said.collect();
        leaps.retain(|&group, &mut leap| {
            let term = |node: &NodeId| Some(said.get(node)?.get(&group)?.0);
            let followers =
                |set: &[NodeId]| set.iter().filter(|&it| term(it) >= Some(leap)).count();
            sets(group).into_iter().all(|set| followers(set) > set.len() / 2)
        });
        leaps
    }
}

#[cfg(test)]
tidewater_formats::pin!(Metadata: |samples| _ = samples.after::<Leaps>("leaps", &key()));
