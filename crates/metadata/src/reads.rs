//! Reads of a shard: linearizable in the primary region, at the tide mark elsewhere.
//!
//! Any replica answers. In the primary it first *confirms* that it has applied all that was
//! committed before the call. Elsewhere it reads at a time that it has usually reached, and asks
//! nobody.

use std::sync::Arc;
use std::time::Duration;

use tidewater_kv::{KvError, State};
use tidewater_namespace::shard::{Files, Polled, Query, Reading};
use tidewater_net::{Context, Router};
use tidewater_protocol::lease::{LastKnownLock, Ranges};
use tidewater_protocol::read::{
    Answer, GetExtents, GetLayout, GetTailAt, List, Lookup, StatDir, When,
};
use tidewater_protocol::unfinished::ListUnfinished;
use tidewater_protocol::{
    Extent, FsError, Layout, Redact, Resolved, Role, RpcError, ShardId, Tail, Time, Timed,
};
use tokio::time::Instant;

use crate::ancestry::checked_user;
use crate::hindsight::PastRead;
use crate::node::{Node, authorize};

/// How long a read in the primary waits for a leader or an intent. It outlasts an election.
pub const PATIENCE: Duration = Duration::from_secs(1);

/// How long a learner keeps a read of a time beyond the mark, which its peers may lack too.
const LEARNER_PATIENCE: Duration = Duration::from_millis(50);

/// How long it keeps a read of a time that the mark covers. Most of its set can answer that at once,
/// and what it lacks may have been lost in a cut. This is half of what a `stat` may take.
const STRAGGLER_PATIENCE: Duration = Duration::from_millis(5);

/// A listing that takes many steps is given up after this long, since its caller may have gone.
/// It is a guess, and enough to pass over some 50 million rows.
const LONGEST_READ: Duration = Duration::from_secs(60);

/// A path that is in steady use is dated anew sooner than this, and is not worth a second look.
const SUSPECT_PATH_AGE: Duration = Duration::from_secs(2);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router
        .on(node, Node::query_by_id::<Lookup>)
        .on(node, Node::query_by_id::<StatDir>)
        .on(node, Node::query_by_id::<List>)
        .on(node, Node::list_removed)
        .on(node, async |node, context, call: ListUnfinished| node.query(&context, &call).await)
        .on(node, Node::locate)
        .on(node, Node::get_layout)
        .on(node, Node::get_extents)
        .on(node, Node::get_tail_at)
        .on(node, Node::last_known_lock);
}

impl Node {
    /// Brings this replica far enough for the read, and then reads as soon as no intent is in the
    /// way.
    pub async fn query<Q: PastRead>(
        &self,
        context: &Context,
        query: &Q,
    ) -> Result<Answer<Q::Value>, RpcError> {
        let scope = query.scope();
        authorize(context, &scope.user)?;
        let shard = self.shards.of(scope.dir.id);
        self.reads.count(shard);
        let when = self.in_region(scope.when)?;
        match when {
            When::Latest { seen } if self.is_known_stale(shard, &scope.dir, seen) => {
                return Ok(Timed { time: Time::ZERO, value: Err(FsError::StalePath) });
            }
            When::Latest { .. } => self.host.confirm(shard.into()).await?,
            When::At(time) if self.is_primary() => Box::pin(self.bring_to(shard, time)).await?,
            When::At(_) => {}
        }
        let mut reading = Reading::new(when);
        let poll = |it: &_, state: &dyn State, now| reading.poll(query, it, state, now);
        let mut answer = match self.read_or_fetch(shard, poll).await? {
            Polled::Ready(answer) => answer,
            // Few reads go on from here, and the others should not have to carry a timer around.
            polled => Box::pin(self.finish_read(query, when, reading, polled)).await?,
        };
        if let Some(user) = checked_user(context).filter(|_| query.is_of_the_past()) {
            Box::pin(self.close_since(user, query, &mut answer)).await?;
        } else if let (Some(user), Ok(value)) = (checked_user(context), &mut answer.value)
            && let Some(ended) = query.ended(value)
        {
            Box::pin(self.veil_since(user, scope.dir.id, ended)).await?;
        }
        if let (Some(user), Ok(value)) = (context.role.user(), &mut answer.value) {
            value.veil(user);
        }
        match answer {
            // The caller did not ask for that time: this node's mark is out of date.
            Timed { value: Err(FsError::Pruned), .. } if !matches!(scope.when, When::At(_)) => {
                Err(RpcError::Behind)
            }
            answer => Ok(answer),
        }
    }

    /// Polls a read until it is ready. The shard's lock and the thread are free between its steps.
    async fn finish_read<Q: Query>(
        &self,
        query: &Q,
        when: When,
        mut reading: Reading<Q>,
        mut polled: Polled<Answer<Q::Value>>,
    ) -> Result<Answer<Q::Value>, RpcError> {
        let (shard, deadline) =
            (self.shards.of(query.scope().dir.id), Instant::now() + LONGEST_READ);
        loop {
            match polled {
                Polled::Ready(answer) => return Ok(answer),
                _ if Instant::now() >= deadline => return Err(RpcError::Behind),
                Polled::Detached(copy) => {
                    (reading, polled) = self.step_detached(query.clone(), reading, copy).await?;
                    continue;
                }
                Polled::Paused => tokio::task::yield_now().await,
                Polled::Blocked => {}
            }
            let step = self.read_until(shard, self.patience(shard, when), |it, state, now| {
                let polled = reading.poll(query, it, state, now)?;
                Ok(Some(polled).filter(|it| !matches!(it, Polled::Blocked)))
            });
            polled = step.await?;
        }
    }

    /// A client whose path is stale has to start over anyway, so it need not wait for a
    /// confirmation first.
    fn is_known_stale(&self, shard: ShardId, dir: &Resolved, seen: Time) -> bool {
        !dir.via.is_empty()
            && seen.since(dir.at) >= SUSPECT_PATH_AGE
            && self.read(shard, |it, _, _| Ok(it.has_broken(dir))) == Ok(true)
    }

    async fn get_layout(
        self: Arc<Self>,
        _: Context,
        call: GetLayout,
    ) -> Result<Result<Layout, FsError>, RpcError> {
        let GetLayout { file, seen } = call;
        self.read_immutable(file.home(), seen, |files, state| files.layout(state, file)).await
    }

    async fn get_extents(
        self: Arc<Self>,
        context: Context,
        call: GetExtents,
    ) -> Result<Result<Vec<(u64, Extent)>, FsError>, RpcError> {
        let GetExtents { tail, offset, seen } = call;
        let needs_key = !matches!(*context.role, Role::Meta(_));
        let read = |files: &Files, state: &dyn State| match needs_key
            && !files.has_tail_key(state, tail)?
        {
            true => Ok(None),
            false => files.extents(state, tail, offset),
        };
        let (home, page) = (tail.id.home(), self.read_immutable(tail.id.home(), seen, read).await?);
        // A home that has lost writes gets the keys and the branches of its tails back from a pass.
        let awaits_pass =
            || self.read(home, |it, _, _| Ok(it.files().progress().lost_after.is_some()));
        match page {
            Err(_) if needs_key && self.shards.contains(home) && awaits_pass()? => {
                Err(RpcError::Behind)
            }
            page => Ok(page),
        }
    }

    async fn get_tail_at(
        self: Arc<Self>,
        _: Context,
        GetTailAt { tail, time, max_len, seen }: GetTailAt,
    ) -> Result<Result<Option<Tail>, FsError>, RpcError> {
        let home = tail.id.home();
        if !self.shards.contains(home) {
            return Ok(Err(FsError::NotFound));
        }
        self.bring_to(home, seen).await?;
        let shortened = Tail { len: tail.len.min(max_len), ..tail };
        let earlier =
            self.read_until(home, self.patience(home, When::At(seen)), |it, state, now| {
                Ok(match it.safe_time(now) >= seen {
                    false => None,
                    true if !it.files().has_tail_key(state, tail)? => Some(Err(FsError::NotFound)),
                    true => Some(it.files().tail_at(state, shortened, time.min(seen))?),
                })
            });
        earlier.await
    }

    async fn last_known_lock(
        self: Arc<Self>,
        _: Context,
        call: LastKnownLock,
    ) -> Result<Option<(Time, Ranges)>, RpcError> {
        let home = call.inode.home();
        if !self.shards.contains(home) {
            return Err(RpcError::Malformed("no such shard".into()));
        }
        let known =
            self.read_until(home, self.patience(home, When::At(call.at)), |shard, _, now| {
                Ok((shard.safe_time(now) >= call.at).then(|| shard.last_known_lock(&call)))
            });
        known.await
    }

    /// Reads a row that was written by the time `seen`. It never changes, so only its absence needs
    /// the replica to be up to date.
    async fn read_immutable<T: Send>(
        &self,
        home: ShardId,
        seen: Time,
        read: impl Fn(&Files, &dyn State) -> Result<Option<T>, KvError> + Send + Sync,
    ) -> Result<Result<T, FsError>, RpcError> {
        if !self.shards.contains(home) {
            return Ok(Err(FsError::NotFound));
        }
        if let Some(row) = self.read(home, |shard, state, _| read(shard.files(), state))? {
            return Ok(Ok(row));
        }
        self.bring_to(home, seen).await?;
        let row =
            self.read_until(home, self.patience(home, When::At(seen)), |shard, state, now| {
                let is_final = shard.safe_time(now) >= seen;
                Ok(read(shard.files(), state)?
                    .map(Ok)
                    .or(is_final.then_some(Err(FsError::NotFound))))
            });
        let row = row.await?;
        if row.is_err() {
            self.until_purges_are_visible(home).await?;
        }
        Ok(row)
    }

    /// A region that is further behind than the grace may list a file that `home` has purged. It
    /// must not say that the file is gone until its tide mark has passed the purge.
    async fn until_purges_are_visible(&self, home: ShardId) -> Result<(), RpcError> {
        let last_purge = self.read(home, |shard, _, _| Ok(shard.files().last_purge()))?;
        if last_purge > self.shown_everywhere() {
            self.until_visible(last_purge).await.map_err(|_| RpcError::Behind)?;
        }
        Ok(())
    }

    /// What `when` means here. Outside the primary the latest state is that at the tide mark, or at
    /// the latest time that the client has seen, so that it never goes back.
    pub fn in_region(&self, when: When) -> Result<When, RpcError> {
        match when {
            When::Latest { seen } if !self.is_primary() => {
                Ok(When::At(self.tide.borrow().mark_for_reads().ok_or(RpcError::Behind)?.max(seen)))
            }
            when => Ok(when),
        }
    }

    pub fn patience(&self, shard: ShardId, when: When) -> Duration {
        let is_covered = |time| Some(time) <= self.tide.borrow().mark_for_reads();
        match self.host.leader(shard.into()) {
            _ if self.is_primary() => PATIENCE,
            Some(_) if matches!(when, When::At(time) if is_covered(time)) => STRAGGLER_PATIENCE,
            Some(_) => LEARNER_PATIENCE,
            // Nothing is on its way, so the client had better ask another learner at once.
            None => Duration::ZERO,
        }
    }
}
