//! Reading the rows of every shard and of the coordinator.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_client::{Client, Result};
use tidewater_protocol::inspect::{Inspect, Row};
use tidewater_protocol::node;
use tidewater_protocol::{GroupId, Time};
use tokio::time::{Instant, sleep};

use crate::tree::Tree;

/// An intent that is not settled in this time is stranded. Elections take a twentieth of it.
const INTENT_PATIENCE: Duration = Duration::from_secs(10);
const INTENT_POLL_PERIOD: Duration = Duration::from_millis(50);

const GROUPS_AT_ONCE: usize = 16;

pub async fn read(client: &Client) -> Result<Tree> {
    let instant = node::Instant { seen: client.seen() };
    let time = client.call_replica(GroupId::Coordinator, &instant).await?;
    let deadline = Instant::now() + INTENT_PATIENCE;
    let groups = client.map().shards.groups().filter(|&group| group != GroupId::Registry);
    let mut read = stream::iter(groups)
        .map(|group| async move {
            rows_of(client, group, time, deadline).await.map(|rows| (group, rows))
        })
        .buffer_unordered(GROUPS_AT_ONCE);
    let mut tree = Tree::at(time);
    while let Some((group, rows)) = read.try_next().await? {
        match (group, rows) {
            (GroupId::Shard(shard), None) => tree.stranded.push(shard),
            (_, rows) => rows.into_iter().flatten().for_each(|row| tree.add(row)),
        }
    }
    Ok(tree)
}

/// All rows of `group`, once its state at `time` is final. `None` if that does not come about.
async fn rows_of(
    client: &Client,
    group: GroupId,
    time: Time,
    deadline: Instant,
) -> Result<Option<Vec<Row>>> {
    let (mut call, mut rows) = (Inspect { group, seen: time, from: Bytes::new() }, Vec::new());
    loop {
        let page = client.call_replica(group, &call).await?;
        call.seen = page.time;
        if page.oldest_intent.is_some_and(|since| since <= time) {
            if Instant::now() > deadline {
                return Ok(None);
            }
            sleep(INTENT_POLL_PERIOD).await;
            continue;
        }
        rows.extend(page.rows);
        let Some(next) = page.next else { return Ok(Some(rows)) };
        call.from = next;
    }
}
