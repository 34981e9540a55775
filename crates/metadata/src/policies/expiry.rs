//! Removing the files that have expired.
//!
//! A label only says where to look. Before it removes anything, the leader reads the policies of the directory and of all
//! above it, as of one time, and confirms each step down from the deciding directory by the parent's entry. Each removal is an ordinary write on two conditions: that the path from the deciding directory
//! has held since that time, and that the entry is unchanged. A move of a directory breaks that path, and so does a change
//! of a policy. So nothing expires once either has returned, however late a removal arrives.
//!
//! Nothing here is stored. A new leader looks through its directories again.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewater_namespace::shard::policies::{Age, BATCH};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::policy::{InForce, S3_HOME};
use tidewater_protocol::volume::Health;
use tidewater_protocol::write::{Condition, Detour, Mutate, Op, RequestId};
use tidewater_protocol::{
    ClientId, DirId, FsError, GroupId, Name, NodeKind, Place, RegionId, Resolved, RpcError,
    ShardId, Time, User,
};
use tokio::time::{Instant, sleep};

use super::entries::{DirNames, listed_since};
use super::queries::chain;
use crate::node::Node;
use crate::quotas::led;

/// A shard rests between two passes for this share of its shortest expiry, within these bounds. A file is late by up to that. Guesses.
const PASSES_IN_LIFETIME: u32 = 32;
const SHORTEST_REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_hours(1);

/// The pause after each page's worth of rows, and after each removal, of which so many are under way. So a shard looks at up to
/// 25,000 entries a second, and removes up to 100. With 256 shards that is 2 billion files a day.
const PAGE_PAUSE: Duration = Duration::from_millis(10);
const REMOVAL_PAUSE: Duration = Duration::from_millis(40);
const PARALLEL_REMOVALS: usize = 4;

/// What a node remembers of its last pass over each shard.
#[derive(Default)]
pub struct Expirer {
    passes: Mutex<BTreeMap<ShardId, LastPass>>,
    names: DirNames,
}

/// How many rows a pass has read since its last pause. Most directories have far less than a page.
#[derive(Default)]
struct Pace(usize);

impl Pace {
    async fn read(&mut self, rows: usize) {
        self.0 += rows;
        if self.0 >= BATCH {
            self.0 = 0;
            sleep(PAGE_PAUSE).await;
        }
    }
}

struct LastPass {
    ended: Instant,
    /// For each directory, a time before which no file in it has begun to age. It need not be read until that is long ago.
    oldest: BTreeMap<DirId, Time>,
}

/// What allows removals in one directory.
struct Warrant {
    /// From the directory whose expiry decides.
    path: Resolved,
    /// What has begun to age before this has expired.
    expired_before: Time,
    /// Since when the directory has been under that expiry.
    since: Time,
}

impl Expirer {
    pub fn is_due(&self, shard: ShardId, shortest: Duration) -> bool {
        let rest = (shortest / PASSES_IN_LIFETIME).clamp(SHORTEST_REST, LONGEST_REST);
        self.passes.lock().get(&shard).is_none_or(|last| last.ended.elapsed() >= rest)
    }

    /// Goes once through the shard's directories whose labels have an expiry. One that fails holds up no other.
    pub async fn pass(&self, node: &Node, shard: ShardId) -> Result<(), RpcError> {
        let known = self.passes.lock().remove(&shard).map(|it| it.oldest).unwrap_or_default();
        let (mut oldest, mut from, mut pace) = (BTreeMap::new(), None, Pace::default());
        loop {
            let read =
                node.rehearse_and_read(shard, |it, state, _| it.policies().expiring(state, from));
            let mut batch = read.await?;
            from = (batch.len() == BATCH).then(|| batch.pop()).flatten().map(|it| it.0);
            for (dir, lifetime) in batch {
                node.require_leader(shard.into())?;
                let expired_before = ago(node, shard, lifetime)?;
                let time = match known.get(&dir).copied().unwrap_or_default() {
                    time if time >= expired_before => time,
                    time => expire_in(node, &self.names, dir, expired_before, &mut pace)
                        .await
                        .unwrap_or(time),
                };
                oldest.insert(dir, time);
            }
            if from.is_none() {
                self.passes.lock().insert(shard, LastPass { ended: Instant::now(), oldest });
                return Ok(());
            }
            sleep(PAGE_PAUSE).await;
        }
    }
}

/// Whether files that expire on this node's shards must not age, because no region's storage serves. No job can then
/// append to a file, rewrite it or copy it out.
pub async fn is_outage(node: &Node) -> bool {
    let expires = |shard: ShardId| {
        node.read(shard, |it, _, _| Ok(it.policies().shortest_lifetime().is_some())) == Ok(true)
    };
    if !led(node).into_iter().any(expires) {
        return false;
    }
    let map = node.map();
    let Ok(health) = node.call_any(map.replicas(GroupId::Registry, node.region), &Health).await
    else {
        return true;
    };
    let regions = Vec::from_iter(
        map.region_ids().filter(|&it| map.nodes_in(it, NodeKind::Storage).next().is_some()),
    );
    let serves = |region: &RegionId| {
        health
            .get(usize::from(region.0))
            .is_some_and(|it| it.disks > 0 && it.unreadable_volumes < it.volumes.max(1))
    };
    !regions.is_empty() && !regions.iter().any(serves)
}

fn ago(node: &Node, shard: ShardId, age: Duration) -> Result<Time, RpcError> {
    node.read(shard, |it, _, _| Ok(it.policies().ago(age)))
}

/// Removes what has expired in `dir`, and returns a time before which nothing that is left has begun to age. By the
/// directory's label, files from before `suspect_before` have expired.
async fn expire_in(
    node: &Node,
    names: &DirNames,
    dir: DirId,
    suspect_before: Time,
    pace: &mut Pace,
) -> Result<Time, RpcError> {
    let (shard, mut after) = (node.shards.of(dir), None);
    let mut oldest = node.read(shard, |it, _, now| Ok(it.safe_time(now)))?;
    loop {
        let read = node
            .rehearse_and_read(shard, |it, state, _| it.policies().changes_in(state, dir, &after));
        let page = read.await?;
        pace.read(1 + page.len()).await;
        after = page.get(BATCH - 1).map(|last| last.0.clone());
        let mut files = Vec::from_iter(page.into_iter().filter_map(|it| Some((it.0, it.1?))));
        if files.iter().any(|it| it.1.began < suspect_before) {
            let Some(warrant) = warrant(node, names, dir).await? else { return Ok(Time::ZERO) };
            if warrant.since >= warrant.expired_before {
                return Ok(warrant.since);
            }
            let expired =
                Vec::from_iter(files.extract_if(.., |it| it.1.began < warrant.expired_before));
            let remove = |file| remove(node, &warrant.path, file);
            stream::iter(expired)
                .map(Ok)
                .try_for_each_concurrent(PARALLEL_REMOVALS, remove)
                .await?;
        }
        oldest = files.iter().map(|it| it.1.began).fold(oldest, Time::min);
        if after.is_none() {
            return Ok(oldest);
        }
    }
}

/// There is none if the label is out of date, and no expiry is in force in `dir`.
async fn warrant(node: &Node, names: &DirNames, dir: DirId) -> Result<Option<Warrant>, RpcError> {
    let shard = node.shards.of(dir);
    let at = node.read(shard, |_, _, now| Ok(now))?;
    // A directory that has changed after `at` is too young for anything below it to expire. Otherwise this was the path then.
    let Ok(dirs) = chain(node, dir, at).await? else { return Ok(None) };
    let Some(decider) = dirs.iter().rposition(|it| it.own.expiry.is_some()) else {
        return Ok(None);
    };
    let mut in_force = InForce::at_end_of(&dirs[..=decider]);
    let Some(lifetime) = in_force.policy.lifetime() else { return Ok(None) };
    let s3_home = Name::new(S3_HOME).expect("it is a valid name");
    if let Some(top) = dirs.get(1)
        && listed_since(node, (DirId::ROOT, &s3_home), top.dir, at).await?.is_some()
    {
        return Ok(None);
    }
    for &step in &dirs[decider + 1..] {
        let Some((name, since)) = names.find(node, (step.parent, step.dir), at).await? else {
            return Ok(None);
        };
        in_force = in_force.in_entry((step.parent, name.as_bytes(), since), step);
    }
    let path = match planted::is(Bug::ExpireWithoutPath) {
        true => Resolved::handle(dir),
        false => Resolved { id: dir, via: dirs[decider..].iter().map(|it| it.dir).collect(), at },
    };
    let since = if planted::is(Bug::ExpireByFileAgeAlone) { Time::ZERO } else { in_force.since };
    Ok(Some(Warrant { path, expired_before: ago(node, shard, lifetime)?.min(at), since }))
}

/// Removes a file unless it has changed since it was read. That counts as a failure, so the next pass looks at its directory again.
async fn remove(node: &Node, dir: &Resolved, (name, age): (Name, Age)) -> Result<(), RpcError> {
    let at = Place { dir: dir.clone(), name };
    let conditions = vec![Condition::Path(Detour::Entry(at.clone(), age.entry_since))];
    for to_coordinator in [false, true] {
        // All of a node's removals are one client's, or they would pass for a crowd.
        let (client, sequence) = (ClientId(node.id.0.into()), node.env.random());
        let id = RequestId { first_sent: node.now(), client, sequence };
        let request = Mutate {
            conditions: conditions.clone(),
            to_coordinator,
            seen: dir.at,
            ..Mutate::new(id, User::ROOT, Op::Remove { at: at.clone() })
        };
        match node.call_leader(request.group(node.shards), &request).await?.value {
            Err(FsError::NeedsCoordinator) => {}
            Err(_) => break,
            Ok(_) => {
                tracing::debug!(dir = %dir.id, name = %at.name, "a file has expired");
                sleep(REMOVAL_PAUSE).await;
                return Ok(());
            }
        }
    }
    Err(RpcError::Behind)
}
