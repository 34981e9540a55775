//! Reads: linearizable in the primary region, at the tide mark elsewhere.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidewater_net::{Context, Router};
use tidewater_protocol::inspect::{Inspect, Rows};
use tidewater_protocol::node::{CatchUp, Instant};
use tidewater_protocol::read::{
    Answer, GetLayout, List, ListRemoved, Lookup, Resolve, StatDir, When,
};
use tidewater_protocol::{
    DirId, Failure, GroupId, Layout, No, RegionId, Resolved, ShardId, Time, Timed, Veil, call,
};
use tidewater_store::{Fault, State};
use tidewater_tree::shard::{Query, Reading};
use tidewater_tree::{Inspection, coordinator};

use crate::machine::{Group, TheCoordinator};
use crate::node::{Node, authorize, within};

/// How long a read in the primary waits for a leader or an intent. It outlasts an election.
const PATIENCE: Duration = Duration::from_secs(1);

/// How long a learner that is behind the mark keeps a read. Most of its set are not behind.
const LEARNER_PATIENCE: Duration = Duration::from_millis(50);

/// A path that is in steady use is dated anew sooner than this, and is not worth a second look.
const SUSPECT_PATH_AGE: Duration = Duration::from_secs(2);

/// Asks a voter of these groups for the highest log time among them, as of the call.
#[derive(Serialize, Deserialize)]
struct LogTime(Vec<GroupId>);
call!(LogTime => Time);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router
        .on(node, Node::query::<Lookup>)
        .on(node, Node::query::<StatDir>)
        .on(node, Node::query::<List>)
        .on(node, Node::query::<ListRemoved>)
        .on(node, Node::resolve)
        .on(node, Node::get_layout)
        .on(node, Node::inspect)
        .on(node, Node::instant)
        .on(node, Node::catch_up)
        .on(node, Node::log_time);
}

impl Node {
    pub async fn query<Q: Query>(
        self: Arc<Self>,
        context: Context,
        query: Q,
    ) -> Result<Answer<Q::Value>, Failure> {
        let scope = query.scope();
        authorize(&context, &scope.user)?;
        let shard = self.shards.of(scope.dir.id);
        self.reads.count(shard);
        let when = self.in_region(scope.when)?;
        match when {
            When::Latest { seen } if self.is_known_stale(shard, &scope.dir, seen) => {
                return Ok(Timed { time: Time::ZERO, value: Err(No::StalePath) });
            }
            When::Latest { .. } => self.host.confirm(shard.into()).await?,
            When::At(time) if self.is_primary() => Box::pin(self.bring_to(shard, time)).await?,
            When::At(_) => {}
        }
        let mut reading = Reading::new(when);
        let mut poll = |it: &_, state: &dyn State, now| reading.poll(&query, it, state, now);
        let mut answer = match self.read_or_fetch(shard, &mut poll).await? {
            Some(answer) => answer,
            // Few reads wait here, and the others should not have to carry a timer around.
            None => Box::pin(self.read_until(shard, self.patience(shard), poll)).await?,
        };
        if let (Some(user), Ok(value)) = (context.role.user(), &mut answer.value) {
            value.veil(user);
        }
        match answer {
            // The caller did not ask for that time: this node's mark is out of date.
            Timed { value: Err(No::Pruned), .. } if !matches!(scope.when, When::At(_)) => {
                Err(Failure::Behind)
            }
            answer => Ok(answer),
        }
    }

    /// Saves a client that has to start over the wait for a confirmation.
    fn is_known_stale(&self, shard: ShardId, dir: &Resolved, seen: Time) -> bool {
        !dir.via.is_empty()
            && seen.since(dir.at) >= SUSPECT_PATH_AGE
            && self.read(shard, |it, _, _| Ok(it.has_broken(dir))) == Ok(true)
    }

    /// Needs no confirming, since the shard checks the path from the time that comes with it.
    async fn resolve(
        self: Arc<Self>,
        context: Context,
        call: Resolve,
    ) -> Result<Timed<Vec<DirId>>, Failure> {
        authorize(&context, &call.user)?;
        let latest = self.latest_for_paths(call.when)?;
        self.read_or_fetch(TheCoordinator, |_, state, now| {
            coordinator::resolve(state, &call.user, &call.names, latest.min(now))
        })
        .await
    }

    /// No path that is resolved for a read at `when` may be dated later than this.
    pub fn latest_for_paths(&self, when: When) -> Result<Time, Failure> {
        Ok(match self.in_region(when)? {
            When::Latest { .. } => Time::MAX,
            When::At(time) => time,
        })
    }

    /// A record never changes, so only its absence needs the replica to be up to date.
    async fn get_layout(
        self: Arc<Self>,
        _: Context,
        call: GetLayout,
    ) -> Result<Result<Layout, No>, Failure> {
        let GetLayout { file, seen } = call;
        if !self.shards.contains(file.home()) {
            return Ok(Err(No::NotFound));
        }
        if let Some(layout) =
            self.read(file.home(), |it, state, _| it.files().layout(state, file))?
        {
            return Ok(Ok(layout));
        }
        self.bring_to(file.home(), seen).await?;
        self.read_until(file.home(), self.patience(file.home()), |shard, state, now| {
            let is_final = shard.safe_time(now) >= seen;
            Ok(shard.files().layout(state, file)?.map(Ok).or(is_final.then_some(Err(No::NotFound))))
        })
        .await
    }

    async fn inspect(self: Arc<Self>, _: Context, call: Inspect) -> Result<Rows, Failure> {
        match call.group {
            GroupId::Shard(id) => {
                self.fill_page(id, call, |shard, state, page| {
                    shard.inspect(state, self.region, page).map(|()| shard.oldest_intent())
                })
                .await
            }
            GroupId::Coordinator => {
                self.fill_page(TheCoordinator, call, |_, state, page| {
                    coordinator::inspect(state, page).map(|()| None)
                })
                .await
            }
            GroupId::Registry => {
                Err(Failure::Malformed("the registry has calls of its own".into()))
            }
        }
    }

    /// Waits for the time that the call has seen. `fill` returns the time of the oldest intent.
    async fn fill_page<G: Group>(
        &self,
        group: G,
        Inspect { seen, from, .. }: Inspect,
        fill: impl Fn(&G::Machine, &dyn State, &mut Inspection) -> Result<Option<Time>, Fault>,
    ) -> Result<Rows, Failure> {
        self.bring_to(group, seen).await?;
        self.read_until(group, PATIENCE, |machine, state, now| {
            let mut page = Inspection::new(from.clone());
            let filled = (now >= seen).then(|| fill(machine, state, &mut page));
            Ok(filled.transpose()?.map(|oldest_intent| page.finish(now, oldest_intent)))
        })
        .await
    }

    async fn instant(
        self: Arc<Self>,
        _: Context,
        Instant { seen }: Instant,
    ) -> Result<Time, Failure> {
        match self.in_region(When::Latest { seen })? {
            When::At(mark) => Ok(mark),
            When::Latest { .. } => self.newest_time().await,
        }
    }

    async fn catch_up(self: Arc<Self>, _: Context, _: CatchUp) -> Result<Time, Failure> {
        if self.is_primary() {
            return self.newest_time().await;
        }
        self.require_primary()?;
        let time = self.time_in_primary().await?;
        self.until_visible(time).await.map_err(|_| Failure::Behind)?;
        Ok(time)
    }

    /// Asks the primary for its newest time.
    pub async fn time_in_primary(&self) -> Result<Time, Failure> {
        self.call_any(&self.map().sets(RegionId::PRIMARY).concat(), &CatchUp).await
    }

    /// A time no earlier than that of anything that has been answered, which all shards will soon reach.
    async fn newest_time(&self) -> Result<Time, Failure> {
        let map = self.map();
        let asks = map.sets(RegionId::PRIMARY).iter().map(|set| async {
            let held = |&group: &GroupId| map.replicas(group, RegionId::PRIMARY) == &set[..];
            self.call_any(set, &LogTime(map.shards.groups().filter(held).collect())).await
        });
        let time = try_join_all(asks).await?.into_iter().max().unwrap_or_default();
        self.seals.want(time);
        Ok(time)
    }

    async fn log_time(
        self: Arc<Self>,
        _: Context,
        LogTime(groups): LogTime,
    ) -> Result<Time, Failure> {
        let times =
            try_join_all(
                groups.iter().map(|&group| {
                    let host = &self.host;
                    async move {
                        host.confirm(group).await.and_then(|()| host.read(group, |_, _, now| now))
                    }
                }),
            );
        Ok(within(PATIENCE, Failure::Behind, times).await?.into_iter().max().unwrap_or_default())
    }

    /// What "latest" means here.
    fn in_region(&self, when: When) -> Result<When, Failure> {
        match when {
            When::Latest { seen } if !self.is_primary() => {
                Ok(When::At(self.tide.borrow().mark_for_reads().ok_or(Failure::Behind)?.max(seen)))
            }
            when => Ok(when),
        }
    }

    fn patience(&self, shard: ShardId) -> Duration {
        match self.host.leader(shard.into()) {
            _ if self.is_primary() => PATIENCE,
            Some(_) => LEARNER_PATIENCE,
            // Nothing is on its way, so the client had better ask another learner at once.
            None => Duration::ZERO,
        }
    }
}
