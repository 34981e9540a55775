//! From a path to a directory's id, for a client that does not have it.
//!
//! A `Resolve` asks for the ids alone, and a replica of the coordinator answers. A `ByPath` brings
//! its read along. The node finds the id among the paths that it has met, or else asks a replica of
//! the coordinator. From there on it is an ordinary read, whose path the shard checks like any
//! client's.

mod known;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, Miss, State};
use tidewater_namespace::coordinator;
use tidewater_net::{Context, Router};
use tidewater_protocol::by_path::{ByPath, Link, PathRead, Walked, follow};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::read::{Answer, List, Lookup, Resolve, Scope, When};
use tidewater_protocol::{
    DirId, FsError, GroupId, MAX_DEPTH, Name, Resolved, Role, RpcError, ShardId, Time, Timed, User,
    call,
};

use crate::hindsight::PastRead;
use crate::machine::TheCoordinator;
use crate::node::{Node, authorize, permit};
use crate::reads::Present;
use known::Chain;
pub use known::KnownPaths;

/// A path that had stood for ten minutes is taken to stand for one more.
const STOOD_PER_TRUSTED: u32 = 10;

/// Each sibling is kept with its whole path, so those of a deeper one would push out too much. A guess.
const MAX_DEPTH_WITH_SIBLINGS: usize = 32;

/// Asks a replica of the coordinator for the links along a path from the root.
#[derive(Serialize, Deserialize)]
struct Trace {
    names: Vec<Name>,
    with_siblings: bool,
}
call!(Trace => Timed<Traced>);

#[derive(Serialize, Deserialize)]
struct Traced {
    links: Vec<Link>,
    /// Some directories beside the last, if they were asked for and the links reach it.
    /// They warm a node many times faster, which one that has the coordinator itself does not need.
    siblings: Vec<(Name, DirId)>,
}

/// The directories along a path, as far as a user may follow it.
pub struct Way {
    pub dirs: Timed<Vec<DirId>>,
    /// Whether it is from the known paths, so that the coordinator may know better.
    pub is_remembered: bool,
    /// When the newest of its links was made.
    pub since: Time,
}

/// Why a way is not at hand.
pub enum NoWay {
    /// The coordinator is applying an entry, which takes only a moment.
    Locked,
    /// Its rows must be fetched from the disk.
    Cold(Miss),
    /// This node has no replica of the coordinator to read.
    NotHere,
}

impl Way {
    fn along(links: &[Link], user: &User, time: Time, is_remembered: bool) -> Way {
        Way { dirs: follow(links, user, time), is_remembered, since: since(links) }
    }

    /// The directory at the end of a path of that `depth`, if the way gets there and this node holds its shard.
    pub fn end(&self, node: &Node, depth: usize) -> Option<Resolved> {
        let dir = Resolved::along(self.dirs.clone());
        (dir.via.len() == depth && node.holds(node.shards.of(dir.id))).then_some(dir)
    }

    /// Whether the path must be traced anew, given what the shard at its end has answered.
    pub fn is_outdated_by<T>(&self, answer: &Answer<T>) -> bool {
        self.is_remembered && matches!(answer.value, Err(FsError::StalePath))
    }
}

/// When the newest of `links` was made.
pub fn since(links: &[Link]) -> Time {
    links.iter().map(|link| link.since).max().unwrap_or_default()
}

/// No path that is resolved for a read at `when` may be dated later than this.
pub fn latest_for_paths(present: Present, when: When) -> Result<Time, RpcError> {
    Ok(match present.resolve(when)? {
        When::Latest { .. } => Time::MAX,
        When::At(time) => time,
    })
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, Node::resolve);
    router.on(node, Node::by_path::<Lookup>).on(node, Node::by_path::<List>);
    router.on(node, |node, _, call: Trace| async move {
        node.trace_here(&call.names, call.with_siblings).await
    });
}

impl Node {
    /// This replica may be behind. That is harmless, since the shard checks the path from the
    /// reply's time on.
    async fn resolve(
        self: Arc<Self>,
        context: Context,
        call: Resolve,
    ) -> Result<Timed<Vec<DirId>>, RpcError> {
        authorize(&context, &call.user)?;
        let latest = latest_for_paths(Present::of(&self), call.when)?;
        self.read_or_fetch(TheCoordinator, |_, state, now| {
            coordinator::resolve(state, &call.user, &call.names, latest.min(now))
        })
        .await
    }

    pub async fn by_path<R: PathRead + PastRead<Value = R::Found>>(
        self: Arc<Self>,
        context: Context,
        ByPath { names, mut read }: ByPath<R>,
    ) -> Result<Walked<R::Found>, RpcError> {
        let present = Present::of(&self);
        let mut at_hand = self.way_at_hand(&context.role, present, &names, read.scope())?.ok();
        loop {
            let way = match at_hand.take() {
                Some(way) => way,
                None => Box::pin(self.trace_way(present, &names, read.scope())).await?,
            };
            let Some(dir) = way.end(&self, names.len()) else {
                return Ok(Walked { dirs: way.dirs, answer: None });
            };
            let may_reuse = self.is_path_older_than_replica(way.since, self.shards.of(dir.id));
            read.scope_mut().dir = dir;
            let answer = self.query_reusing(&context, &read, may_reuse).await?;
            if !way.is_outdated_by(&answer) {
                return Ok(Walked { dirs: way.dirs, answer: Some(answer) });
            }
        }
    }

    /// Whether a read may count a confirmation of `shard` from before it found its path, which has stood `since` that time.
    ///
    /// Say that a file is saved in a directory after the confirmation, and the directory then moves to this path. A replica
    /// that has neither would list the directory at a path where it never was without that file. But the move has an intent on
    /// this shard, so a replica that has reached its time has all that came before. Outside the primary every read waits for that.
    pub fn is_path_older_than_replica(&self, since: Time, shard: ShardId) -> bool {
        !self.is_primary()
            || since <= self.host.safe_time(shard.into())
            || planted::is(Bug::ConfirmBeforeNewPath)
    }

    /// The shard that `names` lead to, unless a directory on the way has been moved.
    pub fn expected_shard(&self, names: &[Name]) -> ShardId {
        let cluster = self.map.read().cluster;
        self.shards
            .of(names.iter().fold(DirId::ROOT, |dir, name| dir.child(cluster, name.as_bytes(), 0)))
    }

    /// The way along `names`, if it is known, or this node has the coordinator's rows for it in memory. It waits for nothing.
    pub fn way_at_hand(
        &self,
        role: &Role,
        present: Present,
        names: &[Name],
        Scope { user, when, .. }: &Scope,
    ) -> Result<Result<Way, NoWay>, RpcError> {
        permit(role.speaks_for(user))?;
        if names.len() > MAX_DEPTH {
            return Err(RpcError::Malformed("the path is too deep".into()));
        }
        let latest = latest_for_paths(present, *when)?;
        if let Some(chain) = self.paths.chain(names).filter(|chain| self.is_worth_trying(chain)) {
            let way = Way::along(&chain.value, user, latest.min(chain.time), true);
            if way.dirs.value.len() == names.len() {
                return Ok(Ok(way));
            }
        }
        let trace = |_: &_, state: &dyn State, time| trace_in(state, time, names, false);
        let Timed { time, value } = match self.try_read(TheCoordinator, trace) {
            Ok(Some(Ok(traced))) => traced,
            Ok(None) => return Ok(Err(NoWay::Locked)),
            Ok(Some(Err(miss))) => return Ok(Err(NoWay::Cold(miss))),
            Err(_) => return Ok(Err(NoWay::NotHere)),
        };
        self.paths.learn(names, &value.links, time);
        Ok(Ok(Way::along(&value.links, user, latest.min(time), false)))
    }

    /// Whether to use a known path without asking the coordinator. If this node holds the shard at
    /// its end, the read itself shows whether it is stale. If not, this node would never find out,
    /// so it trusts the path only for a part of the time that it had stood when the coordinator
    /// last had it.
    fn is_worth_trying(&self, Timed { time, value: links }: &Chain) -> bool {
        links.last().is_some_and(|last| self.holds(self.shards.of(last.id)))
            || self.now().since(*time) <= time.since(since(links)) / STOOD_PER_TRUSTED
    }

    /// The way along `names` as far as some replica of the coordinator has it.
    async fn trace_way(
        &self,
        present: Present,
        names: &[Name],
        Scope { user, when, .. }: &Scope,
    ) -> Result<Way, RpcError> {
        let Timed { time, value: Traced { links, siblings } } =
            match self.trace_here(names, false).await {
                Ok(traced) => traced,
                Err(_) => {
                    let with_siblings =
                        names.len() <= MAX_DEPTH_WITH_SIBLINGS && self.paths.chain(names).is_none();
                    let (map, call) = (self.map(), Trace { names: names.to_vec(), with_siblings });
                    self.call_any(map.replicas(GroupId::Coordinator, self.region), &call).await?
                }
            };
        self.paths.learn(names, &links, time);
        if let Some((last, above)) = links.split_last().filter(|_| links.len() == names.len()) {
            for (name, id) in siblings.into_iter().filter(|it| self.holds(self.shards.of(it.1))) {
                let value = Link { id, gate: last.gate, since: time };
                self.paths.overhear(&names[..above.len()], above, &name, Timed { time, value });
            }
        }
        Ok(Way::along(&links, user, latest_for_paths(present, *when)?.min(time), false))
    }

    async fn trace_here(
        &self,
        names: &[Name],
        with_siblings: bool,
    ) -> Result<Timed<Traced>, RpcError> {
        let trace = |_: &_, state: &dyn State, time| trace_in(state, time, names, with_siblings);
        self.read_or_fetch(TheCoordinator, trace).await
    }
}

/// What the coordinator's `state` has along `names`. The state may be later than `time`, so each link says since when it holds.
fn trace_in(
    state: &dyn State,
    time: Time,
    names: &[Name],
    with_siblings: bool,
) -> Result<Timed<Traced>, KvError> {
    let links = coordinator::trace(state, names)?;
    let siblings = match &links[..] {
        [.., parent, _] if with_siblings && links.len() == names.len() => {
            coordinator::first_children(state, parent.id, time)?
        }
        _ => Vec::new(),
    };
    Ok(Timed { time, value: Traced { links, siblings } })
}
