//! Having the nodes agree on how an epoch ends, whichever commands race or are killed.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::transition::{Ballot, Conclude, EpochRecord, Fence, Propose, Resolution};
use tidewater_protocol::{Call, NodeId, NodeKind, RegionId};

use crate::{Operator, Refusal, Standings, cut};

/// How long one node gets to sync and to answer, on any continent.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// The regions besides the old primary without which an epoch may not begin, unless they are given up.
pub(crate) fn must_accept(record @ EpochRecord { map, .. }: &EpochRecord) -> Vec<RegionId> {
    match is_move(record) {
        true => vec![map.primary],
        false => map.region_ids().filter(|&it| map.region_state(it).takes_part()).collect(),
    }
}

pub(crate) fn is_move(record: &EpochRecord) -> bool {
    record.endings.last().is_some_and(|it| it.lost.is_empty())
}

impl Operator {
    /// Fences `nodes`, which must be most of every set in `regions`. If an earlier attempt may have been chosen, this
    /// finishes that one. Otherwise it is up to `choose`, and if that gives no epoch or fails, the fence is lifted.
    /// A move to a region that is `given_up` is finished without that region.
    /// No survivor hears that a promotion was chosen until the regions `to_depose` have.
    pub(crate) async fn end_epoch(
        &mut self,
        nodes: &Standings,
        regions: &[RegionId],
        given_up: &[RegionId],
        to_depose: &[RegionId],
        choose: impl AsyncFnOnce(&Operator, &Standings) -> Result<Option<EpochRecord>, Refusal>,
    ) -> Result<(), Refusal> {
        let round = nodes.values().map(|it| it.promises.promised.round).max().unwrap_or(0) + 1;
        let is_promotion = !regions.contains(&self.map.primary);
        let ballot =
            Ballot { epoch: self.map.epoch, round, nonce: self.env.random(), is_promotion };
        let mut fenced = self.ask(nodes.keys(), &Fence(ballot)).await;
        fenced.retain(|_, it| it.promises.promised == ballot);
        self.learn(&mut fenced);
        cut::require_quorum(&self.map, regions, &fenced)?;

        // To go on binds nobody. It only shows that nothing was chosen before, and now never can be.
        let accepted = fenced.values().filter_map(|it| it.promises.accepted.as_ref());
        let inherited = accepted.max_by_key(|it| it.ballot).and_then(|it| it.next.clone());
        let choice = match inherited.filter(|_| !planted::is(Bug::ForgetAcceptedEpoch)) {
            None => choose(self, &fenced).await,
            inherited => Ok(inherited),
        };
        let resolution = Resolution { ballot, next: choice.clone().unwrap_or_default() };
        let (primary, others): (Vec<_>, Vec<_>) =
            regions.iter().partition(|&&it| it == self.map.primary);
        if let Some(next) = resolution.next.as_ref().filter(|_| !primary.is_empty()) {
            let mut needed = must_accept(next);
            needed.retain(|it| !(is_move(next) && given_up.contains(it)));
            cut::require_quorum(&self.map, &needed, &fenced)?;
        }
        // The primary can call a move off alone, so no other region may hold one that the primary has not accepted.
        for regions in [primary, others] {
            let nodes = self.within(&fenced, &regions);
            let replies = self.ask(nodes.keys(), &Propose(resolution.clone())).await;
            let has_accepted = |node: &NodeId| replies.get(node) == Some(&true);
            cut::require_most(&self.map, &regions, has_accepted).map_err(Refusal::NoQuorum)?;
        }

        if let Some(EpochRecord { endings, map }) = &resolution.next
            && let Some(ending) = endings.last().filter(|it| !it.lost.is_empty())
        {
            // An earlier attempt that is being finished may have given up fewer regions.
            for &region in to_depose.iter().filter(|&&it| !map.region_state(it).takes_part()) {
                self.stop(region, &resolution).await?;
            }
            let lease_left = fenced.values().map(|it| it.lease_left).max().unwrap_or_default();
            self.outwait(ending.primary, &resolution, lease_left).await;
        }

        // A lost region is told too, so that it takes no more writes if it is only cut off from the others.
        let all = self.map.nodes.iter().filter(|(_, it)| it.kind == NodeKind::Meta);
        self.ask(all.map(|(id, _)| id), &Conclude(resolution)).await;
        choice.map(drop)
    }

    /// The replies of those that answer.
    pub(crate) async fn ask<C: Call>(
        &self,
        nodes: impl Iterator<Item = &NodeId>,
        call: &C,
    ) -> BTreeMap<NodeId, C::Reply> {
        let asks = nodes.map(async |&id| {
            let peer = self.peers.node(id, &self.map.nodes.get(&id)?.address);
            Some((id, peer.call_within(CALL_TIMEOUT, call).await.ok()?))
        });
        join_all(asks).await.into_iter().flatten().collect()
    }
}
