//! Letting go of what early purges have left, once nobody can be reading it.
//!
//! That is when every region has passed the version's end, no long walk reads at an earlier instant, and all clients are
//! known not to have it open. A region that is away and a walk are waited for no longer than `region_grace`. An open
//! file is waited for until its retention has ended too, and from then on its pin keeps it.
//!
//! A file that was saved after a region went away does not wait for that region, or a job could fill the cluster meanwhile.

use std::sync::Arc;

use futures::{StreamExt, stream};
use tidewater_namespace::shard::usage::{self, PURGE_BATCH, UsageStep};
use tidewater_protocol::codec::Since;
use tidewater_protocol::{RpcError, ShardId, Time};
use tokio::time::{Instant, sleep};

use super::labelling::{led, log};
use super::readers::{self, Doubt, MAX_LAG, OPEN_IS_KNOWN};
use crate::node::Node;

/// How many shards a node collects on at once. A guess.
const PARALLEL_SHARDS: usize = 16;

/// How far the regions have come.
#[derive(Clone, Copy)]
struct Marks {
    lowest: Time,
    /// The lowest of those that are not away.
    lowest_present: Time,
    /// No region that is away has heard of a later file. Its mark may have got a little beyond the last that it reported.
    unheard_after: Time,
}

impl Marks {
    fn of(node: &Node, started: Instant) -> Marks {
        let (marks, now) = (node.marks(), node.now());
        // Of a region that has never reported to this process, all that is known is that it left before that started.
        let at_most = |mark| if mark == Time::ZERO { now - started.elapsed() } else { mark };
        let (away, present): (Vec<_>, Vec<_>) = node
            .map()
            .region_ids()
            .map(|it| marks[usize::from(it.0)])
            .partition(|&it| now.since(it) > MAX_LAG);
        Marks {
            lowest: node.lowest_mark(),
            lowest_present: present.into_iter().min().unwrap_or_default(),
            unheard_after: away.into_iter().map(at_most).max().map_or(Time::MAX, |it| it + MAX_LAG),
        }
    }
}

/// What fails is found again in the next round.
pub async fn run(node: Arc<Node>) {
    let started = Instant::now();
    loop {
        node.quotas.members.note(&node.map());
        // Until its region has passed a version's end, a client can open it.
        let marks = Marks::of(&node, started);
        sleep(OPEN_IS_KNOWN).await;
        if !node.quotas.silences.is_empty() {
            // A node that has come back must not pass for one that has been silent all along.
            readers::of(&node, Vec::new()).await;
        }
        let collect = async |shard| _ = collect(&node, shard, marks).await;
        stream::iter(led(&node)).for_each_concurrent(PARALLEL_SHARDS, collect).await;
    }
}

async fn collect(node: &Node, shard: ShardId, marks: Marks) -> Result<(), RpcError> {
    let (map, passed) = (node.map(), marks.lowest);
    if !node.read(shard, |_, state, _| usage::has_remains(state))?
        || !node.is_map_current(map.version).await
    {
        return Ok(());
    }
    let ages = [map.care.region_grace, map.care.region_grace.max(map.retention)];
    let ([mut overdue, expired], purgeable) = node.read(shard, |it, _, now| {
        Ok((ages.map(|age| it.uptime().ago(age).time), it.purgeable_until(now)))
    })?;
    // Every mark stands still while one of the primary's own replica sets is down.
    if passed < overdue && node.newest_time().await.is_err() {
        overdue = passed;
    }
    let [held, held_nearby] = node.holds.oldest(node).map(|it| it.unwrap_or(Time::MAX));
    let (unread, unread_nearby) = (held.min(passed), held_nearby.min(marks.lowest_present));
    let mut from = None;
    loop {
        let mut batch = node.read(shard, |_, state, _| usage::remains(state, from))?;
        batch.retain(|((until, _), ..)| *until <= unread_nearby.max(overdue).min(purgeable));
        if batch.is_empty() {
            return Ok(());
        }
        from = batch.get(PURGE_BATCH - 1).map(|it| it.0);
        let readers = readers::of(node, batch.iter().map(|it| it.1).collect()).await;
        // Another region may have gone away since the marks were taken.
        let unheard_after = marks.unheard_after.max(readers.away_mark + MAX_LAG);
        batch.retain(|((until, _), file, unsaved_at)| match readers.open.contains(file) {
            true => *until <= expired,
            false if *until <= overdue => true,
            false if *unsaved_at > unheard_after => readers.doubt != Some(Doubt::Node),
            false => *until <= unread && readers.doubt.is_none(),
        });
        if !batch.is_empty() {
            let keys = Since::in_base(batch.into_iter().map(|it| it.0).collect());
            log(node, shard, UsageStep::Collect(keys)).await?;
        }
        if from.is_none() {
            return Ok(());
        }
    }
}
