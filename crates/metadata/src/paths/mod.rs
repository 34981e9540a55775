//! From a path to a directory's id, for a client that does not have it.
//!
//! A `Resolve` asks for the ids alone, and a replica of the coordinator answers. A `ByPath` brings
//! its read along. The node finds the id among the paths that it has met, or else asks a replica of
//! the coordinator. From there on it is an ordinary read, whose path the shard checks like any
//! client's.

mod known;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_namespace::coordinator;
use tidewater_net::{Context, Router};
use tidewater_protocol::by_path::{ByPath, Link, PathRead, Walked, follow};
use tidewater_protocol::read::{List, Lookup, Resolve, When};
use tidewater_protocol::{
    DirId, FsError, GroupId, MAX_DEPTH, Name, Resolved, RpcError, Time, Timed, call,
};

use crate::hindsight::PastRead;
use crate::machine::TheCoordinator;
use crate::node::{Node, authorize};
pub use known::KnownPaths;

/// A path that had stood for ten minutes is taken to stand for one more.
const STOOD_PER_TRUSTED: u32 = 10;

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
        let latest = self.latest_for_paths(call.when)?;
        self.read_or_fetch(TheCoordinator, |_, state, now| {
            coordinator::resolve(state, &call.user, &call.names, latest.min(now))
        })
        .await
    }

    /// No path that is resolved for a read at `when` may be dated later than this.
    fn latest_for_paths(&self, when: When) -> Result<Time, RpcError> {
        Ok(match self.in_region(when)? {
            When::Latest { .. } => Time::MAX,
            When::At(time) => time,
        })
    }

    async fn by_path<R: PathRead + PastRead<Value = R::Found>>(
        self: Arc<Self>,
        context: Context,
        ByPath { names, read }: ByPath<R>,
    ) -> Result<Walked<R::Found>, RpcError> {
        let user = &read.scope().user;
        authorize(&context, user)?;
        if names.len() > MAX_DEPTH {
            return Err(RpcError::Malformed("the path is too deep".into()));
        }
        let latest = self.latest_for_paths(read.scope().when)?;
        let open = |chain: Timed<Vec<Link>>| follow(&chain.value, user, latest.min(chain.time));

        let chain = self.paths.chain(&names);
        let with_siblings = chain.is_none();
        let known = chain.filter(|chain| self.is_worth_trying(chain)).map(open);
        if let Some(dirs) = known.filter(|dirs| dirs.value.len() == names.len()) {
            let walked = self.read_at_end(&context, &names, dirs, &read).await?;
            if !matches!(walked.answer, Some(Timed { value: Err(FsError::StalePath), .. })) {
                return Ok(walked);
            }
        }
        let dirs = open(Box::pin(self.trace(Trace { names: names.clone(), with_siblings })).await?);
        self.read_at_end(&context, &names, dirs, &read).await
    }

    async fn read_at_end<R: PathRead + PastRead<Value = R::Found>>(
        self: &Arc<Self>,
        context: &Context,
        names: &[Name],
        dirs: Timed<Vec<DirId>>,
        read: &R,
    ) -> Result<Walked<R::Found>, RpcError> {
        let (dir, mut answer) = (Resolved::along(dirs.clone()), None);
        if dirs.value.len() == names.len() && self.holds(self.shards.of(dir.id)) {
            let mut read = read.clone();
            read.scope_mut().dir = dir;
            answer = Some(self.query(context, &read).await?);
        }
        Ok(Walked { dirs, answer })
    }

    /// Whether to use a known path without asking the coordinator. If this node holds the shard at
    /// its end, the read itself shows whether it is stale. If not, this node would never find out,
    /// so it trusts the path only for a part of the time that it had stood when the coordinator
    /// last had it.
    fn is_worth_trying(&self, Timed { time, value: links }: &Timed<Vec<Link>>) -> bool {
        let since = links.iter().map(|link| link.since).max().unwrap_or_default();
        links.last().is_some_and(|last| self.holds(self.shards.of(last.id)))
            || self.now().since(*time) <= time.since(since) / STOOD_PER_TRUSTED
    }

    /// The links along a path as far as the coordinator has them, and its time.
    async fn trace(&self, call: Trace) -> Result<Timed<Vec<Link>>, RpcError> {
        let Timed { time, value: Traced { links, siblings } } =
            match self.trace_here(&call.names, false).await {
                Ok(traced) => traced,
                Err(_) => {
                    let map = self.map();
                    let replicas = map.replicas(GroupId::Coordinator, self.region);
                    self.call_any(replicas, &call).await?
                }
            };
        self.paths.learn(&call.names, &links, time);
        if let Some((last, above)) = links.split_last() {
            let parent = above.last().map_or(DirId::ROOT, |link| link.id);
            for (name, id) in siblings.into_iter().filter(|it| self.holds(self.shards.of(it.1))) {
                let value = Link { id, gate: last.gate, since: time };
                self.paths.overhear(parent, name, Timed { time, value });
            }
        }
        Ok(Timed { time, value: links })
    }

    async fn trace_here(
        &self,
        names: &[Name],
        with_siblings: bool,
    ) -> Result<Timed<Traced>, RpcError> {
        self.read_or_fetch(TheCoordinator, |_, state, time| {
            let links = coordinator::trace(state, names)?;
            let siblings = match &links[..] {
                [.., parent, _] if with_siblings && links.len() == names.len() => {
                    coordinator::first_children(state, parent.id)?
                }
                _ => Vec::new(),
            };
            Ok(Timed { time, value: Traced { links, siblings } })
        })
        .await
    }
}
