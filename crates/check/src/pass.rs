//! One reading of every row, shard by shard. All that it has seen is in a [`Pass`], which can be saved after any page.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tidewater_client::{Client, Error, Result};
use tidewater_protocol::inspect::{Inspect, Row};
use tidewater_protocol::{GroupId, ShardId, Time, node};

use crate::blocks::Visitor;
use crate::rows::{Page, Pages};
use crate::sieve::Suspects;
use crate::tree::{Tree, file_of};
use crate::workspace::Workspace;
use crate::{Problem, Scope};

pub const GROUPS_AT_ONCE: usize = 16;

/// No more blocks are visited once so many are wrong. A dead node has one of nearly every file.
const MAX_DAMAGED_BLOCKS: usize = 100_000;

/// It outlasts an election and a trip to the primary.
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
pub struct Pass {
    pub time: Time,
    pub has_coordinator: bool,
    /// The call for the next page of each group that has one.
    pub unread: BTreeMap<GroupId, Inspect>,
    pub stranded: Vec<ShardId>,
    /// None if it only visits blocks.
    pub tree: Option<Tree>,
    pub blocks: u64,
    pub damage: BTreeSet<Problem>,
}

/// The latest time that the client's region can be read at.
pub async fn instant(client: &Client) -> Result<Time> {
    client.call_replica(GroupId::Coordinator, &node::Instant { seen: client.seen() }).await
}

impl Pass {
    pub async fn begin(client: &Client, takes_notes: bool) -> Result<Pass> {
        let time = instant(client).await?;
        let has_coordinator = takes_notes && will_coordinator_reach(client, time).await;
        let shards = client.map().shards.all().map(GroupId::from);
        let groups = shards.chain(has_coordinator.then_some(GroupId::Coordinator));
        let unread =
            groups.filter_map(|it| Some((it, Pages::of(client, it, time).next?))).collect();
        let (tree, (stranded, blocks, damage)) =
            (takes_notes.then(|| Tree::at(time)), Default::default());
        Ok(Pass { time, has_coordinator, unread, stranded, tree, blocks, damage })
    }
}

/// The tide mark waits for the shards alone. So a region that has lost the primary may have a coordinator that stops just
/// short of it, and cannot be compared with the shards. That must not keep their files from being checked.
async fn will_coordinator_reach(client: &Client, time: Time) -> bool {
    if client.is_in_primary() {
        return true;
    }
    let hasty = client.with_timeout(client.timeout().min(COORDINATOR_TIMEOUT));
    let page = Pages::of(&hasty, GroupId::Coordinator, time).next().await;
    !matches!(page, Err(Error::RetryLater(_))) || hasty.sync().await.is_ok()
}

/// What takes a pass on.
pub struct Reader<'a> {
    client: &'a Client,
    visitor: Visitor<'a>,
    /// What the first round suspected, if this is the second.
    suspects: Option<&'a Suspects>,
}

/// A page whose blocks have been visited.
struct Visited {
    group: GroupId,
    page: Page,
    next: Option<Inspect>,
    blocks: u64,
    damage: Vec<Problem>,
}

impl<'a> Reader<'a> {
    pub fn new(client: &'a Client, scope: Scope<'a>, suspects: Option<&'a Suspects>) -> Reader<'a> {
        Reader { client, visitor: Visitor::new(client, scope), suspects }
    }

    /// Reads all that `pass` has not, and shows it to `after_page` whenever it has taken in a page.
    pub async fn finish(
        &self,
        pass: &mut Pass,
        workspace: &mut Workspace,
        mut after_page: impl FnMut(&mut Pass, &mut Workspace) -> Result<()>,
    ) -> Result<()> {
        let mut waiting: Vec<_> = pass.unread.values().rev().cloned().collect();
        let mut reading = FuturesUnordered::new();
        loop {
            while reading.len() < GROUPS_AT_ONCE
                && let Some(call) = waiting.pop()
            {
                reading.push(self.read(call, pass.time, pass.damage.len() < MAX_DAMAGED_BLOCKS));
            }
            let Some(visited) = reading.next().await else { return Ok(()) };
            let Visited { group, page, next, blocks, damage } = visited?;
            match (page, &mut pass.tree, group) {
                (Page::Rows(rows), Some(tree), _) => {
                    let add = |row| tree.add(&mut workspace.spill, self.suspects, row);
                    rows.into_iter().try_for_each(add).map_err(|it| workspace.failure(it))?;
                }
                (Page::Stranded, _, GroupId::Shard(shard)) => pass.stranded.push(shard),
                _ => {}
            }
            pass.blocks += blocks;
            pass.damage.extend(damage);
            if pass.damage.len() >= MAX_DAMAGED_BLOCKS {
                pass.damage.insert(Problem::TooMany);
            }
            pass.unread.remove(&group);
            pass.unread.extend(next.clone().map(|call| (group, call)));
            waiting.extend(next);
            after_page(pass, workspace)?;
        }
    }

    async fn read(&self, call: Inspect, time: Time, visits: bool) -> Result<Visited> {
        let (group, mut pages) = (call.group, Pages::of(self.client, call.group, time));
        pages.next = Some(call);
        let page = pages.next().await?;
        let is_wanted = |row: &&Row| {
            visits
                && self.suspects.is_none_or(|all| file_of(row).is_some_and(|it| all.contains(&it)))
        };
        let rows = if let Page::Rows(rows) = &page { &rows[..] } else { &[] };
        let (blocks, damage) = self.visitor.visit(rows.iter().filter(is_wanted).collect()).await?;
        Ok(Visited { group, page, next: pages.next, blocks, damage })
    }
}
