//! Giving files more regions: a directory's shard sweeps its entries, and tells each file's home, which queues the copies.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidewater_namespace::shard::policies::{BATCH, PolicyStep};
use tidewater_namespace::shard::{Narrow, TailCursor};
use tidewater_net::Router;
use tidewater_protocol::policy::{CopyOut, RegionSet, Widening};
use tidewater_protocol::{FileId, MAX_SPANS, RegionState, RpcError, ShardId, Time, call};
use tokio::time::Instant;

use super::log;
use crate::node::Node;
use crate::pass::by_home;
use crate::quotas::outwait_intents;

/// A call begins no further page after this long, since a tail can have millions of extents. It is well within the caller's timeout.
const CALL_TIME: Duration = Duration::from_secs(1);

/// Has the leader of a home widen the records of files that were saved by that time, each from a place in its tail on.
/// The reply is what is left to do.
#[derive(Serialize, Deserialize)]
struct WidenFiles(ShardId, Time, Unfinished);
call!(WidenFiles => Unfinished);

type Unfinished = Vec<(Widening, TailCursor)>;

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node: Arc<Node>, _, call: WidenFiles| widen_files(&node, call).await);
    router.on(node, async |node: Arc<Node>, _, call: CopyOut| copy_out(&node, call).await);
}

/// Sweeps and relays until nothing is left. A sweep goes no faster than the homes take its widenings.
pub async fn widen(node: &Node, shard: ShardId) -> Result<(), RpcError> {
    while relay(node, shard).await? | sweep(node, shard).await? {}
    Ok(())
}

/// Returns whether there was anything to sweep.
async fn sweep(node: &Node, shard: ShardId) -> Result<bool, RpcError> {
    let jobs = node.rehearse_and_read(shard, |it, state, _| it.policies().unswept(state)).await?;
    if jobs.is_empty() {
        return Ok(false);
    }
    outwait_intents(node, shard).await?;
    let (mut pages, mut rows) = (Vec::new(), 0);
    for job in jobs {
        let read = |it: &tidewater_namespace::Shard, state: &dyn tidewater_kv::State, _| {
            it.policies().page_to_sweep(state, job)
        };
        let Some(page) = node.rehearse_and_read(shard, read).await? else { continue };
        rows += page.rows();
        pages.push(page);
        if rows >= BATCH {
            break;
        }
    }
    log(node, shard, PolicyStep::Sweep(pages)).await
}

/// Relays the shard's widenings until it finds less than a batch. Returns whether there were any.
async fn relay(node: &Node, shard: ShardId) -> Result<bool, RpcError> {
    loop {
        // No entry is later than the log time, so all records of these files had been saved by then.
        let read = node
            .rehearse_and_read(shard, |it, state, now| Ok((it.policies().unrelayed(state)?, now)));
        let (batch, saved_by) = read.await?;
        let count = batch.len();
        let homes = by_home(batch.into_iter().map(|it| (it.1.file, it)));
        let tell = async |(home, files): (ShardId, Vec<(_, (_, _))>)| {
            let mut left = Vec::from_iter(files.iter().map(|it| (it.1.1, (0, 0))));
            while !left.is_empty() {
                left = node.call_leader(home.into(), &WidenFiles(home, saved_by, left)).await?;
            }
            Ok::<_, RpcError>(files.into_iter().map(|it| it.1))
        };
        let told = join_all(homes.into_iter().map(tell)).await;
        let done = Vec::from_iter(told.into_iter().flatten().flatten());
        let is_all_done = done.len() == count;
        if !done.is_empty() {
            log(node, shard, PolicyStep::Relayed(done)).await?;
        }
        if !is_all_done {
            return Err(RpcError::Behind);
        } else if count < BATCH {
            return Ok(count > 0);
        }
    }
}

/// Tells homes that have lost writes again of the regions in their files' entries.
pub async fn widen_after_loss(node: &Node, saved_by: Time, widenings: Vec<Widening>) {
    for (home, files) in by_home(widenings.into_iter().map(|it| (it.file, it))) {
        let mut left = Vec::from_iter(files.into_iter().map(|it| (it.1, (0, 0))));
        while !left.is_empty() {
            left = node.insist(home, &WidenFiles(home, saved_by, left)).await;
        }
    }
}

async fn widen_files(
    node: &Node,
    WidenFiles(shard, saved_by, files): WidenFiles,
) -> Result<Unfinished, RpcError> {
    node.require_leader(shard.into())?;
    // A record or an extent whose transaction has yet to be settled here would pass for purged.
    node.until_final_at(shard, saved_by).await?;
    let (began, mut left, mut narrow) = (Instant::now(), VecDeque::from(files), Vec::new());
    while began.elapsed() < CALL_TIME
        && narrow.len() < BATCH
        && let Some((widening @ Widening { file, tail, regions }, from)) = left.pop_front()
    {
        let mut records = vec![file];
        if let Some(tail) = tail {
            let read = node.rehearse_and_read(shard, |it, state, _| {
                it.files().records_on_branches(state, tail, from)
            });
            let (more, next) = read.await?;
            records.extend(more);
            next.into_iter().for_each(|next| left.push_front((widening, next)));
        }
        for id in records {
            let read = node
                .read_or_fetch(shard, |it, state, _| it.files().if_narrower(state, id, regions));
            narrow.extend(read.await?.map(|it| (it, regions)));
        }
    }
    log_widenings(node, shard, narrow).await.map(|()| left.into())
}

/// One command takes about as many spans as the longest file has, since each chore is a copy of a layout.
async fn log_widenings(
    node: &Node,
    shard: ShardId,
    narrow: Vec<(Narrow, RegionSet)>,
) -> Result<(), RpcError> {
    let mut narrow = narrow.into_iter().peekable();
    while narrow.peek().is_some() {
        let (mut records, mut all_spans) = (Vec::new(), 0);
        while let Some(((id, spans), regions)) = narrow.next_if(|_| all_spans < MAX_SPANS) {
            all_spans += spans;
            records.push((id, regions));
        }
        log(node, shard, PolicyStep::Widen(records)).await?;
    }
    Ok(())
}

async fn copy_out(
    node: &Node,
    CopyOut { shard, mut from }: CopyOut,
) -> Result<Option<FileId>, RpcError> {
    node.require_leader(shard.into())?;
    if !node.read(shard, |it, _, _| Ok(it.files().has_placed()))? {
        return Ok(None);
    }
    let (map, began) = (node.map(), Instant::now());
    let active = map.region_ids().filter(|&it| map.region_state(it) == RegionState::Active);
    let (active, primary) = (RegionSet::from_iter(active), RegionSet::only(map.primary));
    loop {
        let read = node
            .rehearse_and_read(shard, |it, state, _| it.files().kept_outside(state, active, from));
        let (found, next) = read.await?;
        log_widenings(node, shard, found.into_iter().map(|it| (it, primary)).collect()).await?;
        from = next;
        if from.is_none() || began.elapsed() >= CALL_TIME {
            return Ok(from);
        }
        tokio::task::yield_now().await;
    }
}
