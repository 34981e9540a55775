//! Finding one time that stands for "now" on all shards: for a snapshot, or for a region to catch
//! up with.
//!
//! No node's clock will do, since another's may be ahead. So each replica set of the primary is
//! asked for the highest log time among its groups. That costs the primary as much as twenty lookups, and is the same for all
//! callers, so a node asks it as a [`SharedQuestion`].

use std::sync::Arc;

use futures::future::{join3, try_join, try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_net::{Context, Router};
use tidewater_protocol::node::{CatchUp, Instant};
use tidewater_protocol::read::When;
use tidewater_protocol::{GroupId, NodeId, RpcError, Time, call};

use crate::node::{Node, within};
use crate::reads::TIMEOUT;
use crate::shared_question::SharedQuestion;

/// The questions about the time that a node's callers share.
#[derive(Default)]
pub struct TimeQuestions {
    /// The highest log time of all groups.
    highest: SharedQuestion<Result<Time, RpcError>>,
    /// The same, from a primary that has no successor.
    present: SharedQuestion<Result<Time, RpcError>>,
    /// The time of the coordinator's last decision.
    decisions: SharedQuestion<Result<Time, RpcError>>,
    /// The voter that has failed the last question from this region.
    failed_voter: Mutex<Option<NodeId>>,
}

/// Runs for as long as the node does.
pub async fn ask_for_callers(node: Arc<Node>) {
    let TimeQuestions { highest, present, decisions, .. } = &node.time_questions;
    join3(
        highest.serve(|| node.ask_every_set()),
        present.serve(|| node.ask_for_present()),
        decisions.serve(|| node.time_of_decisions()),
    )
    .await;
}

/// Asks a voter of these groups for the highest log time among them, as of the call.
#[derive(Serialize, Deserialize)]
struct LogTime(Vec<GroupId>);
call!(LogTime => Time);

/// Asks a voter whether it has accepted a next epoch.
#[derive(Serialize, Deserialize)]
struct HasSuccessor;
call!(HasSuccessor => bool);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node, _, HasSuccessor| Ok(node.transition.has_successor()));
    router.on(node, Node::instant).on(node, Node::catch_up).on(node, Node::log_time);
}

impl Node {
    async fn instant(
        self: Arc<Self>,
        _: Context,
        Instant { seen }: Instant,
    ) -> Result<Time, RpcError> {
        match self.in_region(seen).await? {
            When::At(mark) => Ok(mark),
            When::Latest { .. } => self.newest_time().await,
        }
    }

    async fn catch_up(self: Arc<Self>, _: Context, _: CatchUp) -> Result<Time, RpcError> {
        self.caught_up().await
    }

    /// A time that can be read in this region, and that is after all that has been answered anywhere.
    pub async fn caught_up(&self) -> Result<Time, RpcError> {
        if !self.is_primary() {
            return self.until_caught_up().await;
        }
        let time = self.time_in_primary().await?;
        crate::primary_lease::admit(self).await?;
        if crate::transition::may_have_handed_on(self) { Err(RpcError::Behind) } else { Ok(time) }
    }

    /// Most voters of every set accept a move before it takes place. So one of any majority knows, though this node may not.
    async fn require_no_successor(&self) -> Result<(), RpcError> {
        let map = self.map();
        if map.regions.len() == 1 {
            return Ok(());
        }
        let sets = map.sets(self.primary);
        let set = sets.iter().find(|it| it.contains(&self.id)).unwrap_or(&sets[0]);
        let knows_of_none = |&id| async move {
            id == self.id || self.call_node(id, &HasSuccessor).await == Ok(false)
        };
        let answers = set.iter().map(knows_of_none).collect();
        crate::primary_lease::at_least(set.len() / 2 + 1, answers)
            .await
            .then_some(())
            .ok_or(RpcError::Behind)
    }

    /// Outside the primary, waits until this region shows all that the primary has now.
    pub async fn until_caught_up(&self) -> Result<Time, RpcError> {
        self.require_primary()?;
        let time = self.time_in_primary().await?;
        self.until_visible(time).await.map_err(|_| RpcError::Behind)?;
        Ok(time)
    }

    /// Asks the primary for its newest time.
    pub async fn time_in_primary(&self) -> Result<Time, RpcError> {
        self.time_questions.present.ask().await
    }

    async fn ask_for_present(&self) -> Result<Time, RpcError> {
        match self.is_primary() {
            true => Ok(try_join(self.newest_time(), self.require_no_successor()).await?.0),
            false => self.ask_a_voter().await,
        }
    }

    /// A voter that fails has tried every node of every set, so its failure is the caller's. The next question goes to another.
    async fn ask_a_voter(&self) -> Result<Time, RpcError> {
        let (mut voters, failed) =
            (self.map().sets(self.primary).concat(), &self.time_questions.failed_voter);
        let last = failed.lock().take().filter(|_| voters.len() > 1);
        voters.retain(|&it| Some(it) != last);
        while !voters.is_empty() {
            let voter = voters.swap_remove(self.env.random() as usize % voters.len());
            match self.call_node(voter, &CatchUp).await {
                Ok(time) => return Ok(time),
                Err(RpcError::Behind | RpcError::Busy) => {
                    *failed.lock() = Some(voter);
                    break;
                }
                Err(_) => {}
            }
        }
        Err(RpcError::Behind)
    }

    /// A time no earlier than that of anything that has been answered, which all shards will soon
    /// reach.
    pub async fn newest_time(&self) -> Result<Time, RpcError> {
        let time = self.highest_log_time().await?;
        self.seals.want(time);
        Ok(time)
    }

    /// It fails unless every group of the primary serves. One can wait for an operator while the rest of its set go on.
    pub async fn highest_log_time(&self) -> Result<Time, RpcError> {
        self.time_questions.highest.ask().await
    }

    async fn ask_every_set(&self) -> Result<Time, RpcError> {
        let map = self.map();
        let asks = map.sets(self.primary).iter().map(|set| async {
            let held = |&group: &GroupId| map.replicas(group, self.primary) == &set[..];
            self.call_any(set, &LogTime(map.shards.groups().filter(held).collect())).await
        });
        Ok(try_join_all(asks).await?.into_iter().max().unwrap_or_default())
    }

    /// Waits until this node's clock is past every decision that the coordinator has answered.
    pub async fn pass_decisions(&self) -> Result<(), RpcError> {
        let time = self.time_questions.decisions.ask().await;
        // The write that waits for this has not been logged, whatever became of the question.
        self.wait_for_clock(time.map_err(|_| RpcError::Behind)?).await
    }

    async fn time_of_decisions(&self) -> Result<Time, RpcError> {
        let map = self.map();
        let voters = map.replicas(GroupId::Coordinator, self.primary);
        // This node may well be one, and a call to itself would cost two packets.
        let own = within(TIMEOUT, RpcError::Behind, self.confirmed_time(GroupId::Coordinator));
        let own = if voters.contains(&self.id) { own.await } else { Err(RpcError::NotHere) };
        let others = Vec::from_iter(voters.iter().copied().filter(|&it| it != self.id));
        match own {
            Ok(time) => Ok(time),
            Err(_) => self.call_any(&others, &LogTime(vec![GroupId::Coordinator])).await,
        }
    }

    async fn confirmed_time(&self, group: GroupId) -> Result<Time, RpcError> {
        self.host.confirm(group).await?;
        self.host.read(group, |_, _, now| now)
    }

    async fn log_time(
        self: Arc<Self>,
        context: Context,
        LogTime(groups): LogTime,
    ) -> Result<Time, RpcError> {
        let _charge = context
            .charge(groups.len() * size_of_val(&self.confirmed_time(GroupId::Coordinator)))?;
        let times = try_join_all(groups.iter().map(|&group| self.confirmed_time(group)));
        Ok(within(TIMEOUT, RpcError::Behind, times).await?.into_iter().max().unwrap_or_default())
    }
}
