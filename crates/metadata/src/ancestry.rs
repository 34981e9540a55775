//! Whether a user could have reached a directory by its path, at the time of a read or a write.
//!
//! A shard checks only the permissions of the directory that a request names by id. But an id may
//! have been learnt at another time, or worked out from an inode number. So for a credential that is
//! bound to one user, the node also checks every directory above, as they were at the request's time.
//! NFS calls this subtree checking. A mount that speaks for all users is trusted to have walked there.
//!
//! Each shard knows the parents of its directories, at any time in its history. The node climbs from
//! one to the next, and hands over to another node where it lacks a shard. What it finds is cached, and
//! stays true until the directory's own shard logs a break in that path.

use std::ops::RangeInclusive;
use std::sync::Arc;

use foldhash::fast::FixedState;
use quick_cache::Weighter;
use quick_cache::sync::{Cache, DefaultLifecycle};
use serde::{Deserialize, Serialize};
use tidewater_namespace::shard::{Position, Query};
use tidewater_net::{Charge, Context, Router};
use tidewater_protocol::busiest::GetAncestors;
use tidewater_protocol::read::{
    Answer, ListRemoved, Locate, RemovedPage, Scope, When, Whereabouts,
};
use tidewater_protocol::write::{Mutate, Op};
use tidewater_protocol::{
    Access, DirId, Entry, FsError, MAX_DEPTH, Resolved, Role, RpcError, Time, Timed, User, call,
};

use crate::hindsight::PastRead;
use crate::node::Node;

/// What the cache takes for one directory, and for each that is above it.
const ENTRY_BYTES: u64 = 200;
const ANCESTOR_BYTES: u64 = (size_of::<DirId>() + size_of::<Access>()) as u64;

/// How many directories may be added to the paths of one write. Those of a move take up to two thirds of that. With
/// no bound, a short call could grow to more than a log entry holds.
const MAX_BOUND_DIRS: usize = 3 * MAX_DEPTH;

/// What each of those is charged: it is in a list with room to grow, and in a copy for the log or the leader.
const BOUND_DIR_BYTES: usize = 3 * size_of::<DirId>();

/// One call goes back over no more moves and changes of permissions along a path than this. A guess.
const MAX_EARLIER_CHAINS: usize = 1024;

/// The directories from the root down to some directory, with their permissions.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Chain {
    ids: Vec<DirId>,
    permissions: Vec<Access>,
    /// From `since` to `time`, these were the directories, and the same users could search each.
    since: Time,
    time: Time,
}

/// Asks a replica of a directory's shard for the [`Chain`] down to it. [`FsError::NotFound`] means that
/// there was no such directory, as far as the history goes back. A failure further up is part of the
/// reply, so that the caller does not have each of the other replicas meet it too.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct GetChain {
    dir: DirId,
    time: Time,
    /// Whether a replica that has not reached the time may answer as of its own. That spares an idle
    /// shard a log entry. If the parts then do not fit together, the answer is [`FsError::StalePath`].
    may_be_earlier: bool,
    /// How many directories have been climbed already.
    depth: usize,
}
call!(GetChain => Result<Result<Chain, FsError>, RpcError>);

/// What is above a directory.
struct Ancestors {
    permissions: Vec<Access>,
    since: Time,
    /// The path to the directory, dated when it was last known to hold.
    path: Resolved,
}

/// The ancestors of the directories that users have lately named to this node.
pub struct AncestorCache(Cache<DirId, Arc<Ancestors>, InBytes, FixedState>);

#[derive(Clone)]
struct InBytes;

impl Weighter<DirId, Arc<Ancestors>> for InBytes {
    fn weight(&self, _: &DirId, ancestors: &Arc<Ancestors>) -> u64 {
        ENTRY_BYTES + ANCESTOR_BYTES * ancestors.permissions.len() as u64
    }
}

impl AncestorCache {
    /// It grows to about `bytes`.
    pub fn new(bytes: u64) -> AncestorCache {
        let (hasher, lifecycle) = (FixedState::default(), DefaultLifecycle::default());
        let entries = (bytes / ENTRY_BYTES) as usize;
        AncestorCache(Cache::with(entries, bytes, InBytes, hasher, lifecycle))
    }
}

impl Chain {
    /// Whether `user` could search down to the last directory, and had the `wanted` permissions there.
    pub fn allows(&self, user: &User, wanted: u16) -> bool {
        let last = self.permissions.split_last();
        last.is_some_and(|(own, above)| may_search(user, above) && own.allows(user, wanted))
    }

    /// `dir`, relying on this chain as well as on whatever its client says that it relied on.
    fn bind(self, dir: &Resolved) -> Resolved {
        let mut via = self.ids[1..].to_vec();
        let at = if dir.via.is_empty() { self.time } else { self.time.min(dir.at) };
        if !via.ends_with(&dir.via) {
            via.extend(&dir.via);
        }
        Resolved { id: dir.id, via, at }
    }
}

impl Ancestors {
    /// The ancestors of `dir`, which has been in the last directory of `parent` since it was `moved`.
    fn of(dir: DirId, moved: Time, parent: Chain) -> Ancestors {
        let via = parent.ids.into_iter().skip(1).chain([dir]).collect();
        let path = Resolved { id: dir, via, at: parent.time };
        Ancestors { permissions: parent.permissions, since: parent.since.max(moved), path }
    }

    /// The chain that ends in the directory itself, which had `position` at `time`.
    fn chain(&self, position: &Position, time: Time) -> Chain {
        let permissions = self.permissions.iter().copied().chain([position.access.value]).collect();
        let since = self.since.max(position.access.time);
        Chain { ids: self.path.relied_on().collect(), permissions, since, time }
    }
}

fn may_search(user: &User, dirs: &[Access]) -> bool {
    dirs.iter().all(|access| access.allows(user, Access::SEARCH))
}

/// The user whose requests are checked, if the caller's credential is bound to one.
pub fn checked_user(context: &Context) -> Option<&User> {
    checked_user_of(&context.role)
}

pub fn checked_user_of(role: &Role) -> Option<&User> {
    role.user().filter(|user| !user.is_root())
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, |node, _, call: GetChain| async move {
        node.position(call).await?;
        Ok(node.climb(call).await)
    });
    router.on(node, async |node, _, GetAncestors { dir, time }| {
        Ok(node.chain_at(dir, time).await?.map(|chain| chain.ids))
    });
}

impl Node {
    /// Answers a read of a directory that the client has named by its id.
    pub async fn query_by_id<Q: PastRead>(
        self: Arc<Self>,
        context: Context,
        query: Q,
    ) -> Result<Answer<Q::Value>, RpcError> {
        let answer = self.query_reusing(&context, &query, true).await?;
        self.if_reachable(&context, query.scope(), answer).await
    }

    /// The holder of `role`, if the directories above `dir` must be climbed before they may have `answer`.
    pub fn user_in_doubt<'a, T>(
        &self,
        role: &'a Role,
        dir: DirId,
        answer: &Answer<T>,
    ) -> Result<Option<&'a User>, RpcError> {
        let Some(user) = checked_user_of(role).filter(|_| dir != DirId::ROOT) else {
            return Ok(None);
        };
        let is_open = |above: Arc<Ancestors>| may_search(user, &above.permissions);
        let is_settled = matches!(answer.value, Err(FsError::StalePath | FsError::Pruned))
            || self.cached_ancestors(dir, answer.time)?.is_some_and(is_open);
        Ok((!is_settled).then_some(user))
    }

    /// The `answer`, unless the way to its directory was closed to the caller at its time.
    async fn if_reachable<T>(
        &self,
        context: &Context,
        scope: &Scope,
        answer: Answer<T>,
    ) -> Result<Answer<T>, RpcError> {
        let (dir, time) = (scope.dir.id, answer.time);
        let Some(user) = self.user_in_doubt(&context.role, dir, &answer)? else {
            return Ok(answer);
        };
        let is_latest = matches!(scope.when, When::Latest { .. });
        let no = match Box::pin(self.chain_at(dir, time)).await? {
            Ok(chain) if chain.allows(user, 0) => return Ok(answer),
            // The way may have been opened before the call, by a decision that settles here later.
            Ok(chain) if is_latest && self.is_primary() && self.is_changing(&chain)? => {
                return Err(RpcError::Behind);
            }
            Ok(_) => FsError::AccessDenied,
            Err(FsError::NotFound) if answer.value.is_err() => return Ok(answer),
            Err(FsError::NotFound) if is_latest => return Err(RpcError::Behind),
            Err(FsError::NotFound) => FsError::Pruned,
            Err(no) => no,
        };
        Ok(Timed { time, value: Err(no) })
    }

    /// Says what became of a file, but to a user only if they could have looked it up just before it left
    /// its name, and also at its new name if it was moved.
    pub async fn locate(
        self: Arc<Self>,
        context: Context,
        query: Locate,
    ) -> Result<Answer<Whereabouts>, RpcError> {
        let mut answer = self.query(&context, &query).await?;
        let (user, until, moved_to) = match (checked_user(&context), &answer.value) {
            (Some(user), &Ok(Whereabouts::Ended(_, until, _))) => (user, until, None),
            (Some(user), &Ok(Whereabouts::Moved(to, _, until, _))) => {
                (user, until, Some((to, until)))
            }
            _ => return self.if_reachable(&context, &query.scope, answer).await,
        };
        for (dir, time) in [(query.scope.dir.id, until.previous())].into_iter().chain(moved_to) {
            if !self.could_search(user, dir, time).await? {
                return Ok(Timed { time: answer.time, value: Err(FsError::AccessDenied) });
            }
        }
        if let Ok(Whereabouts::Ended(found, until, successors)) = &mut answer.value
            && matches!(&found.entry, Entry::File(file) if file.link.is_some())
        {
            *successors = Box::pin(self.surviving_names(user, &query, *until, answer.time)).await?;
        }
        Ok(answer)
    }

    /// Lists removed versions, but to a user only those that they could have listed while they lasted.
    pub async fn list_removed(
        self: Arc<Self>,
        context: Context,
        mut query: ListRemoved,
    ) -> Result<Answer<RemovedPage>, RpcError> {
        loop {
            let mut answer = self.query(&context, &query).await?;
            let (Some(user), Ok(page)) = (checked_user(&context), &mut answer.value) else {
                return Ok(answer);
            };
            query.after = page.next();
            // Going back in time, each chain serves for all versions since the path last changed.
            let mut visible = Vec::new();
            let mut chain = Chain { since: Time::MAX, ..Chain::default() };
            page.entries.sort_by_key(|(until, ..)| *until);
            while let Some(version) = page.entries.pop() {
                let time = version.0.previous();
                if time < chain.since {
                    let unknown = Chain { since: time, ..Chain::default() };
                    chain = self.chain_at(query.scope.dir.id, time).await?.unwrap_or(unknown);
                }
                visible.extend(chain.allows(user, ListRemoved::NEEDS).then_some(version));
            }
            visible.sort_by(|a, b| (&a.1, a.0).cmp(&(&b.1, b.0)));
            page.entries = visible;
            if !page.more || !page.entries.is_empty() {
                return Ok(answer);
            }
        }
    }

    /// Makes a write depend on the whole path to each of its directories, so that the log checks
    /// that the way which was open here still is.
    ///
    /// If the way is closed, the write is made to name a directory that does not exist. To refuse it
    /// here would be wrong if it is a repeat of one that was applied while the way was open. As it
    /// is, the log gives that one's outcome, and otherwise finds no such directory.
    ///
    /// What is added counts against the user's share of this node, for as long as the charges are kept.
    pub async fn bind_to_ancestors(
        &self,
        context: &Context,
        request: &mut Mutate,
    ) -> Result<Vec<Charge>, RpcError> {
        let mut charges = Vec::new();
        let Some(user) = checked_user(context) else { return Ok(charges) };
        if !self.is_primary() {
            self.require_primary_for(&request.op)?;
        }
        let mut added = 0;
        for dir in request.dirs_mut().filter(|dir| dir.id != DirId::ROOT) {
            let bound = Box::pin(self.open_chain(user, dir.id)).await?.map(|it| it.bind(dir));
            let more = bound.as_ref().map_or(0, |it| it.via.len() - dir.via.len());
            added += more;
            match bound.filter(|_| added <= MAX_BOUND_DIRS) {
                Some(bound) => {
                    if more > 0 {
                        charges.push(context.charge(more * BOUND_DIR_BYTES)?);
                    }
                    *dir = bound;
                }
                None => dir.id = dir.id.nonexistent_twin(),
            }
        }
        if matches!(request.op, Op::Restore { .. }) || request.copy_of.is_some() {
            Box::pin(self.confine_restore(user, request)).await?;
        }
        Ok(charges)
    }

    /// Whether `user` could look up names in `dir` at `time`.
    pub async fn could_search(
        &self,
        user: &User,
        dir: DirId,
        time: Time,
    ) -> Result<bool, RpcError> {
        let chain = Box::pin(self.chain_at(dir, time)).await?;
        Ok(chain.is_ok_and(|chain| chain.allows(user, Access::SEARCH)))
    }

    /// Checks that `user` could reach `dir` at all of the `times`, and had the `wanted` permissions there.
    pub async fn was_open_throughout(
        &self,
        user: &User,
        dir: DirId,
        wanted: u16,
        times: RangeInclusive<Time>,
    ) -> Result<Result<(), FsError>, RpcError> {
        let mut time = *times.end();
        for _ in 0..MAX_EARLIER_CHAINS {
            match self.chain_at(dir, time).await? {
                Ok(chain) if !chain.allows(user, wanted) => return Ok(Err(FsError::AccessDenied)),
                Ok(chain) if chain.since <= *times.start() => return Ok(Ok(())),
                Ok(chain) => time = chain.since.previous(),
                // The directory was made in between, and has been open ever since.
                Err(FsError::NotFound) if time < *times.end() => return Ok(Ok(())),
                Err(FsError::Pruned) => return Ok(Err(FsError::Pruned)),
                Err(_) => return Err(RpcError::Behind),
            }
        }
        Ok(Err(FsError::AccessDenied))
    }

    /// The chain down to `dir`, if `user` can follow it. A yes may be out of date, but a no is checked
    /// against all that has been decided.
    async fn open_chain(&self, user: &User, dir: DirId) -> Result<Option<Chain>, RpcError> {
        let if_open =
            |chain: Result<Chain, FsError>| chain.ok().filter(|chain| chain.allows(user, 0));
        let latest = GetChain { dir, time: Time::MAX, may_be_earlier: true, depth: 0 };
        match if_open(self.climb(latest).await?) {
            Some(chain) => Ok(Some(chain)),
            None => Ok(if_open(self.chain_at(dir, self.caught_up().await?).await?)),
        }
    }

    /// Whether the path along `chain` has broken since its time, or is about to.
    fn is_changing(&self, chain: &Chain) -> Result<bool, RpcError> {
        let path = Resolved::along(Timed { time: chain.time, value: chain.ids.clone() });
        self.read(self.shards.of(path.id), |shard, _, _| {
            Ok(shard.path_held(&path, Time::MAX) != Some(true))
        })
    }

    /// What the cache knows to have been above `dir` at `time`, which its shard has reached here. It waits for no lock.
    fn cached_ancestors(&self, dir: DirId, time: Time) -> Result<Option<Arc<Ancestors>>, RpcError> {
        let Some(cached) = self.ancestors.0.get(&dir).filter(|it| it.since <= time) else {
            return Ok(None);
        };
        let is_good = time <= cached.path.at
            || self
                .try_read(self.shards.of(dir), |shard, _, now| {
                    Ok(time <= now && shard.path_held(&cached.path, time) == Some(true))
                })?
                .is_some_and(|held| held.unwrap_or(false));
        Ok(is_good.then_some(cached))
    }

    /// In the primary, the chain down to `dir` as of this call, if this node has its shard and no change to it is under way.
    pub async fn steady_chain(&self, dir: DirId) -> Result<Option<Chain>, RpcError> {
        let shard = self.shards.of(dir);
        if !self.holds(shard) {
            return Ok(None);
        }
        self.host.confirm(shard.into()).await?;
        // A `chmod` that leaves the right to search alone breaks no path, but it has an intent.
        let (now, has_intent) =
            self.read(shard, |it, _, now| Ok((now, it.may_yet_change(dir, Time::MAX))))?;
        if has_intent {
            return Ok(None);
        }
        match self.chain_at(dir, now).await? {
            Ok(chain) if !self.is_changing(&chain)? => Ok(Some(chain)),
            _ => Ok(None),
        }
    }

    pub async fn chain_at(
        &self,
        dir: DirId,
        time: Time,
    ) -> Result<Result<Chain, FsError>, RpcError> {
        let call = GetChain { dir, time, may_be_earlier: true, depth: 0 };
        match self.climb(call).await? {
            Ok(chain) if chain.time == time => Ok(Ok(chain)),
            _ => self.climb(GetChain { may_be_earlier: false, ..call }).await,
        }
    }

    /// Climbs to the root, to a directory that is cached, or to one that another node must answer for.
    /// On the way back down it caches the ancestors of each directory.
    async fn climb(&self, mut call: GetChain) -> Result<Result<Chain, FsError>, RpcError> {
        let mut climbed = Vec::new();
        let mut chain = loop {
            let (dir, shard) = (call.dir, self.shards.of(call.dir));
            if call.depth > MAX_DEPTH {
                return Ok(Err(FsError::NameTooLong));
            }
            let Ok(Timed { time, value: position }) = self.position(call).await else {
                // This node lacks the shard, or its replica is behind.
                let map = self.map();
                let mut others = map.replicas(shard.into(), self.region).to_vec();
                others.retain(|&node| node != self.id);
                match self.call_any(&others, &call).await?? {
                    Ok(chain) => break chain,
                    Err(no) => return Ok(Err(no)),
                }
            };
            let Some(position) = position else { return Ok(Err(FsError::NotFound)) };
            if dir == DirId::ROOT {
                let Timed { time: since, value: access } = position.access;
                break Chain { ids: vec![dir], permissions: vec![access], since, time };
            }
            if let Some(ancestors) = self.cached_ancestors(dir, time)? {
                break ancestors.chain(&position, time);
            }
            call = GetChain { dir: position.parent.value, time, depth: call.depth + 1, ..call };
            climbed.push((dir, position, time));
        };
        for (dir, position, time) in climbed.into_iter().rev() {
            let mut ancestors = Ancestors::of(dir, position.parent.time, chain);
            if ancestors.path.at < ancestors.since || !self.path_held(&ancestors.path, time).await?
            {
                return Ok(Err(FsError::StalePath));
            }
            ancestors.path.at = time;
            chain = ancestors.chain(&position, time);
            self.ancestors.0.insert(dir, Arc::new(ancestors));
        }
        Ok(Ok(chain))
    }

    /// Where the directory of `call` was, as this node's replica has it, and as of which time.
    async fn position(&self, call: GetChain) -> Result<Timed<Option<Position>>, RpcError> {
        let shard = self.shards.of(call.dir);
        if !call.may_be_earlier {
            self.bring_to(shard, call.time).await?;
        }
        // The time is chosen once, or intents that keep coming would always be in its way.
        let mut time = call.time;
        self.read_until(shard, self.read_timeout(shard, When::At(call.time)), |it, state, now| {
            if call.may_be_earlier {
                time = time.min(now);
            }
            if now < time || it.may_yet_change(call.dir, time) {
                return Ok(None);
            }
            Ok(Some(Timed { time, value: it.position(state, call.dir, time)? }))
        })
        .await
    }

    /// Whether `path` held until `time`, which the shard at its end has reached here.
    async fn path_held(&self, path: &Resolved, time: Time) -> Result<bool, RpcError> {
        let shard = self.shards.of(path.id);
        let timeout = self.read_timeout(shard, When::At(time));
        self.read_until(shard, timeout, |it, _, _| Ok(it.path_held(path, time))).await
    }
}
