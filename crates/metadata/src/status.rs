//! What a node says about itself and the cluster.

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};

use tidewater_net::{Context, Router};
use tidewater_protocol::RpcError;
use tidewater_protocol::node::{
    Hello, NodeStatus, ReplicaStatus, SetTrust, Status, TakeNumber, Welcome,
};

use crate::machine::Kind;
use crate::node::Node;

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router
        .on(node, Node::hello)
        .on(&Arc::<AtomicU16>::default(), async |count, _, TakeNumber| {
            Ok(count.fetch_add(1, Ordering::Relaxed))
        })
        .on(node, Node::status)
        .on(node, async |node, _, SetTrust(trust)| node.host.set_trust(trust).await);
}

impl Node {
    /// As in a [`Welcome`].
    pub fn lagging(&self) -> u32 {
        let map = self.map();
        let lags = |&group: &_| {
            !self.host.keeps_up(group) && map.replicas(group, self.region).contains(&self.id)
        };
        self.shards.groups().filter(lags).count() as u32
    }

    async fn hello(self: Arc<Self>, _: Context, hello: Hello) -> Result<Welcome, RpcError> {
        let (map, groups) = (self.map(), self.shards.groups());
        let leaders = groups.filter_map(|group| Some((group, self.host.leader(group)?))).collect();
        Ok(Welcome {
            lagging: self.lagging(),
            map: (map.version > hello.map_version).then(|| (*map).clone()),
            clock: self.read_clock()?,
            mark: self.tide.borrow().mark(),
            leaders,
            term_jump: self.host.term_jump(),
        })
    }

    async fn status(self: Arc<Self>, _: Context, _: Status) -> Result<NodeStatus, RpcError> {
        let serves_reads = self.is_primary() || self.can_read_at_mark().await;
        let knows_of_loss = self.host.knows_of_loss().await?;
        let (statuses, mut disk) = (self.host.status().await, self.data_disk());
        disk.is_stalled |= statuses.iter().any(|status| status.is_disk_hung);
        let replicas = statuses.into_iter().filter_map(|status| {
            let (mut oldest_intent, mut oldest_copy, mut lost_files) = (None, None, 0);
            let (mut broken_files, mut is_being_mended, mut policy_work) = (0, false, None);
            let work = self.host.read(status.group, |machine, state, _| match &machine.kind {
                Kind::Shard(shard) => {
                    oldest_intent = shard.oldest_intent();
                    lost_files = shard.files().lost_files(self.region);
                    broken_files = shard.files().broken();
                    is_being_mended = shard.is_being_mended(state).unwrap_or(true);
                    policy_work = shard.policies().work(state).ok()?;
                    let uncopied = shard.files().uncopied(state, self.region).ok()?;
                    if !uncopied.is_empty() {
                        oldest_copy =
                            shard.files().copy_since(state, self.region, uncopied.start).ok()?;
                    }
                    Some((shard.intents(), shard.files().backlog_bytes().to_vec(), uncopied))
                }
                Kind::Coordinator(coordinator) => Some((coordinator.unsettled(), Vec::new(), 0..0)),
                Kind::Registry(_) => Some((0, Vec::new(), 0..0)),
            });
            let (pending, backlog_bytes, uncopied) =
                if status.diverged { work.ok().flatten().unwrap_or_default() } else { work.ok()?? };
            Some(ReplicaStatus {
                group: status.group,
                leader: status.seat.leader,
                term: status.seat.term,
                voters: status.members.voters.into_iter().collect(),
                unheard: status.unheard,
                proven: status.caught_up,
                diverged: status.diverged,
                time: status.time,
                witnesses_ahead: self.known_commits.ahead_of(status.group, status.log.last),
                log: status.log,
                pending: pending as u32,
                oldest_intent,
                backlog_bytes,
                uncopied,
                oldest_copy,
                lost_files,
                broken_files,
                is_being_mended,
                policy_work,
            })
        });
        let replicas = replicas.collect();
        let (clock, mut marks) = (self.estimated_now(), self.marks());
        marks[usize::from(self.primary.0)] = clock;
        Ok(NodeStatus {
            clock,
            delay: self.regions.delay(),
            map_version: self.map().version,
            marks,
            serves_reads,
            knows_of_loss,
            replicas,
            disk,
            high_water: self.host.marks(),
            is_fenced: self.transition.is_fenced(),
            is_deposed: self.transition.is_deposed(),
            lacks_lease: self.transition.lease.is_lacking(&self.map()),
            yields_to: self.transition.rival.in_map(&self.map()),
        })
    }
}
