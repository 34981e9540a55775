//! Adding up what the shards have counted, with one call to each replica set of this region.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidewater_namespace::shard::usage::{self, Total};
use tidewater_net::Router;
use tidewater_protocol::codec::Added;
use tidewater_protocol::quota::{OwnerPage, Usage};
use tidewater_protocol::{Call, DirId, NodeId, RpcError, ShardId, Time, call};
use tokio::task::yield_now;

use crate::node::Node;
use crate::reads::TIMEOUT;

/// The most users in a page. A shard is read under its lock.
const MAX_OWNERS: usize = 1024;

/// Asks for the sums of these shards, with all that was done by that time and, in the primary, before the call.
#[derive(Serialize, Deserialize)]
struct SumQuotas(Vec<ShardId>, Time);
call!(SumQuotas => Sums);

/// The same for so many users, from that uid on.
#[derive(Serialize, Deserialize)]
struct SumOwners(Vec<ShardId>, Time, u32, usize);
call!(SumOwners => OwnerPage);

/// What some shards have of all quotas.
#[derive(Default, Serialize, Deserialize)]
pub struct Sums {
    pub quotas: BTreeMap<DirId, Sum>,
    /// The safe time of each shard. All that was done by then is in the sums.
    pub times: BTreeMap<ShardId, Time>,
    /// Whether a shard has rows that it has not counted.
    pub is_counting: bool,
    /// Who led the shards meanwhile, in the primary. Only they can have writes under way that are not in the sums.
    #[serde(default, with = "Added::<990>")]
    pub leaders: BTreeSet<NodeId>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sum {
    pub total: Total,
    /// The shards on which it has history.
    pub history_on: Vec<ShardId>,
}

impl Sums {
    fn add(&mut self, quota: DirId, part: Sum) {
        let Sum { total, history_on } = self.quotas.entry(quota).or_default();
        total.limits = total.limits.or(part.total.limits);
        total.usage += part.total.usage;
        total.unspread += part.total.unspread;
        total.spread += part.total.spread;
        history_on.extend(part.history_on);
    }

    /// Whether just the directories below `quota` had its label at some moment between the `earlier` sums and these. One
    /// reading cannot tell: it may see one shard before a label has come, and its sender after that has gone.
    pub fn is_settled(&self, earlier: &Sums, quota: DirId) -> bool {
        let work = |sums: &Sums| {
            sums.quotas.get(&quota).map_or((0, 0), |it| (it.total.unspread, it.total.spread))
        };
        work(self).0 == 0 && work(self) == work(earlier)
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node: Arc<Node>, _, SumQuotas(shards, seen)| {
        let leaders = || shards.iter().filter_map(|&it| node.host.leader(it.into()));
        let mut sums = Sums { leaders: leaders().collect(), ..Sums::default() };
        catch_up(&node, &shards, seen).await?;
        sums.leaders.extend(leaders());
        for shard in shards {
            let (time, is_counted, totals) = node.read(shard, |it, state, now| {
                Ok((it.safe_time(now), usage::is_counted(state)?, usage::totals(state)?))
            })?;
            sums.times.insert(shard, time);
            sums.is_counting |= !is_counted;
            for (quota, total) in totals {
                let history_on = (total.usage.history_bytes > 0).then_some(shard);
                sums.add(quota, Sum { total, history_on: Vec::from_iter(history_on) });
            }
            tokio::task::consume_budget().await;
        }
        Ok(sums)
    });
    router.on(node, async |node: Arc<Node>, _, SumOwners(shards, seen, from, limit)| {
        catch_up(&node, &shards, seen).await?;
        let mut pages = Vec::new();
        for shard in shards {
            pages.push(node.read(shard, |_, state, _| {
                let mut rows = usage::owners(state, from);
                let owners = rows.by_ref().take(limit).collect::<Result<_, _>>()?;
                let next = rows.next().transpose()?.map(|(uid, _)| uid);
                Ok(OwnerPage { owners, next, is_counting: !usage::is_counted(state)? })
            })?);
            yield_now().await;
        }
        Ok(merge(pages, limit))
    });
}

pub async fn of_quotas(node: &Node, seen: Time) -> Result<Sums, RpcError> {
    let mut sums = Sums::default();
    for part in ask_each_set(node, |shards| SumQuotas(shards, seen)).await? {
        sums.times.extend(part.times);
        sums.leaders.extend(part.leaders);
        sums.is_counting |= part.is_counting;
        part.quotas.into_iter().for_each(|(quota, sum)| sums.add(quota, sum));
    }
    Ok(sums)
}

pub async fn of_owners(
    node: &Node,
    seen: Time,
    from: u32,
    limit: usize,
) -> Result<OwnerPage, RpcError> {
    let limit = limit.min(MAX_OWNERS);
    Ok(merge(ask_each_set(node, |shards| SumOwners(shards, seen, from, limit)).await?, limit))
}

/// A user's sum is whole only if no page has ended before it.
fn merge(pages: Vec<OwnerPage>, limit: usize) -> OwnerPage {
    let mut sums = BTreeMap::<u32, Usage>::new();
    for &(uid, usage) in pages.iter().flat_map(|page| &page.owners) {
        *sums.entry(uid).or_default() += usage;
    }
    let next = pages.iter().filter_map(|it| it.next).chain(sums.keys().nth(limit).copied()).min();
    let owners = sums.into_iter().filter(|it| next.is_none_or(|next| it.0 < next)).collect();
    OwnerPage { owners, next, is_counting: pages.iter().any(|page| page.is_counting) }
}

async fn ask_each_set<C: Call>(
    node: &Node,
    call: impl Fn(Vec<ShardId>) -> C,
) -> Result<Vec<C::Reply>, RpcError> {
    let (map, mut sets) = (node.map(), BTreeMap::<_, Vec<_>>::new());
    for shard in node.shards.all() {
        sets.entry(map.replicas(shard.into(), node.region)).or_default().push(shard);
    }
    let calls: Vec<_> = sets.into_iter().map(|(set, shards)| (set, call(shards))).collect();
    try_join_all(calls.iter().map(|(set, call)| node.call_any(set, call))).await
}

async fn catch_up(node: &Node, shards: &[ShardId], seen: Time) -> Result<(), RpcError> {
    let one = async |shard: ShardId| {
        if node.is_primary() {
            return super::catch_up(node, shard).await;
        }
        node.read_until(shard, TIMEOUT, |it, _, now| Ok((it.safe_time(now) >= seen).then_some(())))
            .await
    };
    try_join_all(shards.iter().copied().map(one)).await.map(drop)
}
