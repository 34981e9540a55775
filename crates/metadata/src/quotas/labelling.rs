//! The background work of a shard's leader: counting the rows of an earlier release, and spreading labels.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewater_namespace::shard::usage::{self, Label, UsageStep};
use tidewater_namespace::shard::{Command, Output};
use tidewater_net::Router;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::{DirId, GroupId, Name, RpcError, ShardId, call};
use tokio::time::{sleep, timeout};

use super::outwait_intents;
use super::subtrees::{Subdirectories, Subdirectory};
use crate::node::Node;
use crate::reads::TIMEOUT;

const LOOK_PERIOD: Duration = Duration::from_millis(200);

/// How many shards a node works for at once, and to how many others each sends labels at once. Guesses.
const PARALLEL_COUNTS: usize = 2;
const PARALLEL_SHARDS: usize = 16;

/// Has the leader of a shard log labels. The reply is whether it took them all.
#[derive(Serialize, Deserialize)]
struct SendLabels(ShardId, Vec<Label>);
call!(SendLabels => bool);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node: Arc<Node>, _, SendLabels(shard, labels)| {
        let is_heeded = log(&node, shard, UsageStep::Label(labels)).await;
        node.quotas.relabelled.notify_one();
        is_heeded
    });
}

/// What fails is found again at the next look.
pub async fn run(node: Arc<Node>) {
    let counting = async {
        loop {
            sleep(LOOK_PERIOD).await;
            let count = async |shard| _ = count(&node, shard).await;
            stream::iter(led(&node)).for_each_concurrent(PARALLEL_COUNTS, count).await;
        }
    };
    let spreading = async {
        loop {
            _ = timeout(LOOK_PERIOD, node.quotas.relabelled.notified()).await;
            let spread = async |shard| _ = spread(&node, shard).await;
            stream::iter(led(&node)).for_each_concurrent(PARALLEL_SHARDS, spread).await;
        }
    };
    tokio::join!(biased; counting, spreading);
}

pub fn led(node: &Node) -> Vec<ShardId> {
    let seats = node.host.seats();
    let seats = seats.borrow();
    let leads = |&shard: &ShardId| seats.get(&GroupId::Shard(shard)).is_some_and(|it| it.leading);
    node.shards.all().filter(leads).collect()
}

async fn count(node: &Node, shard: ShardId) -> Result<(), RpcError> {
    while !node.read(shard, |_, state, _| usage::is_counted(state))?
        && !node.reserve.refuses_growth()
    {
        log(node, shard, UsageStep::Count).await?;
    }
    Ok(())
}

/// Spreads one batch of the shard's labels.
async fn spread(node: &Node, shard: ShardId) -> Result<(), RpcError> {
    let read = || node.read(shard, |_, state, now| Ok((usage::unspread(state)?, now)));
    let (mut batch, _) = read()?;
    if batch.is_empty() {
        return Ok(());
    }
    if !planted::is(Bug::SpreadBeforeIntents) {
        outwait_intents(node, shard).await?;
    }
    let (unchanged, time) = read()?;
    batch.retain(|it| unchanged.contains(it));
    let labels: BTreeMap<_, _> = batch.iter().map(|it| (it.dir, &it.quotas)).collect();
    let mut subdirectories = Subdirectories::of(labels.keys().copied().collect());
    while let Some(page) = subdirectories.next_page(node).await? {
        let label = |it: Subdirectory| Label {
            dir: it.id,
            parent: it.parent,
            quotas: labels[&it.parent].clone(),
            time,
        };
        send(node, page.into_iter().map(label).collect()).await?;
    }
    let spread = batch.iter().map(|it| (it.dir, it.generation)).collect();
    log(node, shard, UsageStep::Spread(spread)).await?;
    node.quotas.relabelled.notify_one();
    Ok(())
}

async fn send(node: &Node, labels: Vec<Label>) -> Result<(), RpcError> {
    let mut by_shard = BTreeMap::<_, Vec<_>>::new();
    labels.into_iter().for_each(|it| by_shard.entry(node.shards.of(it.dir)).or_default().push(it));
    let send = async |(shard, labels): (ShardId, _)| {
        let is_heeded = node.call_leader(shard.into(), &SendLabels(shard, labels)).await?;
        is_heeded.then_some(()).ok_or(RpcError::Behind)
    };
    stream::iter(by_shard).map(Ok).try_for_each_concurrent(PARALLEL_SHARDS, send).await
}

/// Whether any shard knows of a quota. It waits for an answer.
pub async fn are_in_use(node: &Node) -> bool {
    loop {
        match super::sums::of_quotas(node, tidewater_protocol::Time::ZERO).await {
            Ok(sums) => return !sums.quotas.is_empty(),
            Err(_) => sleep(LOOK_PERIOD).await,
        }
    }
}

/// Sends their labels again to the directories on a page of the entries of `shard`, which this node leads. A label is spread
/// only when it changes, so a shard that has gone back to a backup would keep its old ones for good.
///
/// A directory drops a label that is older than its last move, so these are dated after the mending of its parent.
pub async fn mend_labels(
    node: &Node,
    shard: ShardId,
    from: &Option<(DirId, Name)>,
) -> Result<(), RpcError> {
    let time = node.newest_time().await?;
    node.bring_to(shard, time).await?;
    node.read_until(shard, TIMEOUT, |_, _, now| Ok((now >= time).then_some(()))).await?;
    outwait_intents(node, shard).await?;
    let labels = node.rehearse_and_read(shard, |it, state, _| {
        let mut labels = Vec::new();
        for (parent, _, dir) in it.policies().listed_by(state, time, from)?.0 {
            labels.push(Label { dir, parent, quotas: usage::account(state, parent)?.quotas, time });
        }
        Ok(labels)
    });
    send(node, labels.await?).await
}

/// Returns whether the step was heeded.
pub async fn log(node: &Node, shard: ShardId, step: UsageStep) -> Result<bool, RpcError> {
    Ok(node.propose(shard, &Command::Usage(step)).await? == Output::IsHeeded(true))
}
