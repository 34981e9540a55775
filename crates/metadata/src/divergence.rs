//! Knowing whether another region may list files that the primary has given up.
//!
//! A group that may have lost entries jumps to a far later term. A replica that has the lost ones never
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

/// How often the other regions are asked, while there is a term jump that they may not have followed.
const ASK_PERIOD: Duration = Duration::from_millis(500);

/// The term that each group has jumped to.
type TermJumps = BTreeMap<GroupId, u64>;

/// The last term jumps that every region has followed. They are stored, so that a region which leaves later
/// holds nothing back.
pub struct FollowedTermJumps(Mutex<TermJumps>);

fn key() -> Vec<u8> {
    [SERVER_KEY, b"leaps"].concat()
}

impl FollowedTermJumps {
    pub fn load(store: &dyn Store) -> Result<FollowedTermJumps, KvError> {
        let stored = store.get(&key())?.map(|bytes| codec::decode::<TermJumps>(&bytes)).transpose();
        let stored = stored.map_err(|error| KvError(error.to_string()))?;
        Ok(FollowedTermJumps(stored.unwrap_or_default().into()))
    }

    fn has(&self, group: GroupId, term_jump: u64) -> bool {
        term_jump == 0 || self.0.lock().get(&group) == Some(&term_jump)
    }
}

impl Node {
    /// Whether some replica is known to have entries that `group` has lost, or a region may have.
    pub fn may_have_diverged(&self, group: GroupId) -> bool {
        let term_jump = self.host.seats().borrow().get(&group).map_or(0, |seat| seat.term_jump);
        !self.followed_term_jumps.has(group, term_jump) || self.host.knows_of_divergence()
    }

    pub async fn follow_term_jumps(self: Arc<Self>, store: Arc<dyn Store>) {
        loop {
            sleep(ASK_PERIOD).await;
            // A region that has followed a term jump soon has a mark beyond it. Until then, asking is of no use.
            let (mark, seats) = (self.lowest_mark(), self.host.seats().borrow().clone());
            let passed = seats.iter().filter(|(_, seat)| mark > seat.term_jump_time);
            let mut term_jumps =
                TermJumps::from_iter(passed.map(|(&group, seat)| (group, seat.term_jump)));
            term_jumps
                .retain(|&group, &mut term_jump| !self.followed_term_jumps.has(group, term_jump));
            let followed = self.followed_among(term_jumps).await;
            if !followed.is_empty() {
                self.followed_term_jumps.0.lock().extend(followed);
                let (store, all) =
                    (store.clone(), codec::encode(&*self.followed_term_jumps.0.lock()));
                let write = move || store.write(vec![(key().into(), Some(all.into()))], true);
                drop(self.env.blocking(write).await.map_err(|fault| self.stop(fault)));
            }
        }
    }

    /// Those of `term_jumps` that most replicas in every other region have applied.
    async fn followed_among(&self, mut term_jumps: TermJumps) -> TermJumps {
        let map = self.map();
        let sets = |group| {
            let others = map.region_ids().filter(|&region| region != self.primary);
            Vec::from_iter(others.map(|region| map.replicas(group, region)))
        };
        let nodes = BTreeSet::from_iter(term_jumps.keys().flat_map(|&group| sets(group).concat()));
        let replies = join_all(nodes.iter().map(|&node| self.call_node(node, &AskCommitted))).await;
        let said = nodes.into_iter().zip(replies).filter_map(|(node, it)| Some((node, it.ok()?)));
        let said: BTreeMap<NodeId, Committed> = said.collect();
        term_jumps.retain(|&group, &mut term_jump| {
            let term = |node: &NodeId| Some(said.get(node)?.get(&group)?.0);
            let followers =
                |set: &[NodeId]| set.iter().filter(|&it| term(it) >= Some(term_jump)).count();
            sets(group).into_iter().all(|set| followers(set) > set.len() / 2)
        });
        term_jumps
    }
}

#[cfg(test)]
tidewater_formats::pin!(Metadata: |samples| _ = samples.after::<TermJumps>("leaps", &key()));
