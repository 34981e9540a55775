//! Reads of a shard: linearizable in the primary region, at the tide mark elsewhere.
//!
//! Any replica answers. In the primary it first *confirms* that it has applied all that was
//! committed before the call. Elsewhere it confirms its tide mark within its own replica set, and reads at that
//! time, which it has usually reached.
//!
//! `rules` decides whether a read is ready and what it finds. This file does the waiting, for calls that come over
//! connections and for those that the `port` could not answer at once. The port finds most answers in the `index`.

mod cold;
mod index;
mod port;
mod recent_paths;
mod rules;

use std::sync::Arc;
use std::time::Duration;

use tidewater_kv::{KvError, State};
use tidewater_namespace::shard::{Files, Polled};
use tidewater_net::{Context, Router};
use tidewater_protocol::lease::{LastKnownLock, Ranges};
use tidewater_protocol::read::{
    Answer, GetExtents, GetLayout, GetTailAt, List, Lookup, StatDir, When,
};
use tidewater_protocol::receipts::FindReceipt;
use tidewater_protocol::unfinished::ListUnfinished;
use tidewater_protocol::{Extent, FsError, Layout, Role, RpcError, ShardId, Tail, Time};
use tokio::time::{Instant, timeout_at};

use crate::ancestry::checked_user;
use crate::hindsight::PastRead;
use crate::node::{MAX_FETCHES_PER_READ, Node};
use crate::tokens::{self, Tokens};
pub use index::{IndexFiller, ShardIndex};
pub use port::PortReads;
pub use rules::Present;
use rules::{Obstacle, Read, Step, Waits, conclude, release};

/// How long a read in the primary waits for a leader or an intent. It outlasts an election.
pub const TIMEOUT: Duration = Duration::from_secs(1);

/// How long a learner keeps a read of a time beyond the mark, which its peers may lack too.
const LEARNER_TIMEOUT: Duration = Duration::from_millis(50);

/// How long it keeps a read of a time that the mark covers. Most of its set can answer that at once,
/// and what it lacks may have been lost in a cut. This is half of what a `stat` may take.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(5);

/// A listing that takes many steps is given up after this long, since its caller may have gone.
/// It is a guess, and enough to pass over some 50 million rows.
const LONGEST_READ: Duration = Duration::from_secs(60);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router
        .on(node, Node::query_by_id::<Lookup>)
        .on(node, Node::query_by_id::<StatDir>)
        .on(node, Node::query_by_id::<List>)
        .on(node, Node::list_removed)
        .on(node, async |node, context, call: ListUnfinished| node.query(&context, &call).await)
        .on(node, async |node, context, call: FindReceipt| node.query(&context, &call).await)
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
        self.query_reusing(context, query, false).await
    }

    /// The same for the call itself, which the read port may have confirmed before it left the call to its handler.
    pub async fn query_reusing<Q: PastRead>(
        &self,
        context: &Context,
        query: &Q,
        may_reuse_confirmation: bool,
    ) -> Result<Answer<Q::Value>, RpcError> {
        let role = &*context.role;
        let mut read = Read::begin(self, role, Present::of(self), query, Waits::ForLock)?;
        if !context.line.is_repeat() {
            self.reads.count(read.shard);
            self.callers.count_read(Instant::now(), context.line.machine(), query.scope());
        }
        loop {
            match read.step(self, role, query)? {
                Step::Ready(answer) => return Ok(answer),
                Step::NotYet(Obstacle::Unconfirmed) => {}
                // Few reads go on from here, and the others should not have to carry a timer around.
                step => return Box::pin(self.finish_read(context, query, read, step)).await,
            }
            match self.is_primary() {
                _ if may_reuse_confirmation
                    && context.line.confirmed() == Some(read.shard.into()) => {}
                true => self.host.confirm(read.shard.into()).await?,
                false => self.confirm_mark().await?,
            }
            read.handle_prepared(Present::of(self))?;
        }
    }

    /// Waits out one obstacle after another. The shard's lock and the thread are free between the steps.
    async fn finish_read<Q: PastRead>(
        &self,
        context: &Context,
        query: &Q,
        mut read: Read<Q>,
        mut step: Step<Q::Value>,
    ) -> Result<Answer<Q::Value>, RpcError> {
        let (role, shard, deadline) = (&*context.role, read.shard, Instant::now() + LONGEST_READ);
        let (mut fetches, mut admission, mut blocked_until) = (0, None, None);
        loop {
            let obstacle = match step {
                Step::Ready(answer) => return Ok(answer),
                _ if Instant::now() >= deadline => return Err(RpcError::Behind),
                Step::NotYet(obstacle) => obstacle,
            };
            match obstacle {
                Obstacle::Unconfirmed => unreachable!("a read is confirmed before all else"),
                Obstacle::Locked => unreachable!("a handler waits for the lock"),
                Obstacle::Unsealed(time) => {
                    self.bring_to(shard, time).await?;
                    read.handle_prepared(Present::of(self))?;
                }
                Obstacle::Cold(miss) => {
                    self.fetch(miss, &mut admission).await?;
                    fetches += 1;
                    read.waits = if fetches == MAX_FETCHES_PER_READ {
                        Waits::ForDisk
                    } else {
                        Waits::ForLock
                    };
                }
                Obstacle::Blocked(now) => {
                    let deadline = || Instant::now() + self.read_timeout(shard, read.when);
                    let until = *blocked_until.get_or_insert_with(deadline);
                    let change = timeout_at(until, self.host.wait_past(shard.into(), now));
                    change.await.map_err(|_| RpcError::Behind)??;
                }
                Obstacle::Paused => {
                    (read.waits, blocked_until) = (Waits::ForDisk, None);
                    tokio::task::yield_now().await;
                }
                Obstacle::Slow(copy) => {
                    let polled;
                    (read.reading, polled) =
                        self.step_detached(query.clone(), read.reading, copy).await?;
                    step = match polled {
                        Polled::Ready(answer) => conclude(self, role, query, answer)?,
                        _ => Step::NotYet(Obstacle::Paused),
                    };
                    continue;
                }
                Obstacle::OfThePast(mut answer) => {
                    self.apply_hindsight(context, query, &mut answer).await?;
                    return release(self, role, query, answer);
                }
            }
            step = read.step(self, role, query)?;
            // A read that waits for anything else must not keep others from the disk.
            admission.take_if(|_| !matches!(step, Step::NotYet(Obstacle::Cold(_))));
        }
    }

    /// Takes out of `answer` what has been closed to the caller since its time.
    async fn apply_hindsight<Q: PastRead>(
        &self,
        context: &Context,
        query: &Q,
        answer: &mut Answer<Q::Value>,
    ) -> Result<(), RpcError> {
        let Some(user) = checked_user(context) else { return Ok(()) };
        if query.is_of_the_past() {
            Box::pin(self.close_since(user, query, answer)).await?;
        } else if let Some(ended) = answer.value.as_mut().ok().and_then(|it| query.ended(it)) {
            Box::pin(self.redact_since(user, query.scope().dir.id, ended)).await?;
        }
        Ok(())
    }

    async fn get_layout(
        self: Arc<Self>,
        context: Context,
        call: GetLayout,
    ) -> Result<Result<Layout, FsError>, RpcError> {
        let GetLayout { file, seen, token } = call;
        let read = |files: &Files, state: &dyn State| files.layout(state, file);
        // A reader asks with no token whether its file has been purged.
        match self.read_immutable(file.home(), seen, read).await? {
            Ok(layout) => Ok(tokens::check(&self, &context.role, file, token)?.map(|()| layout)),
            Err(no) => Ok(Err(no)),
        }
    }

    async fn get_extents(
        self: Arc<Self>,
        context: Context,
        call: GetExtents,
    ) -> Result<Result<Vec<(u64, Extent)>, FsError>, RpcError> {
        let GetExtents { tail, offset, seen } = call;
        if let Err(no) = tokens::check(&self, &context.role, tail.id, tail.token)? {
            return Ok(Err(no));
        }
        let needs_key = !matches!(*context.role, Role::Meta(_));
        let read = |files: &Files, state: &dyn State| files.extents(state, tail, offset);
        let mut page = self.read_tail(tail, needs_key, seen, read).await?;
        if needs_key {
            page.iter_mut().flatten().for_each(|(_, extent)| extent.hide_record());
        }
        if let Some(tokens) = Tokens::of(&self, &context.role) {
            page.iter_mut().flatten().try_for_each(|(_, extent)| tokens.stamp_extent(extent))?;
        }
        Ok(page)
    }

    /// Reads what a version of a tail has, unless the caller `needs_key` and lacks it.
    pub async fn read_tail<T: Send>(
        &self,
        tail: Tail,
        needs_key: bool,
        seen: Time,
        read: impl Fn(&Files, &dyn State) -> Result<Option<T>, KvError> + Send + Sync,
    ) -> Result<Result<T, FsError>, RpcError> {
        let read = |files: &Files, state: &dyn State| match needs_key
            && !files.has_tail_key(state, tail)?
        {
            true => Ok(None),
            false => read(files, state),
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
        context: Context,
        GetTailAt { tail, time, max_len, seen }: GetTailAt,
    ) -> Result<Result<Option<Tail>, FsError>, RpcError> {
        if let Err(no) = tokens::check(&self, &context.role, tail.id, tail.token)? {
            return Ok(Err(no));
        }
        let home = tail.id.home();
        if !self.shards.contains(home) {
            return Ok(Err(FsError::NotFound));
        }
        self.bring_to(home, seen).await?;
        let shortened = Tail { len: tail.len.min(max_len), ..tail };
        let earlier =
            self.read_until(home, self.read_timeout(home, When::At(seen)), |it, state, now| {
                Ok(match it.safe_time(now) >= seen {
                    false => None,
                    true if !it.files().has_tail_key(state, tail)? => Some(Err(FsError::NotFound)),
                    true => Some(it.files().tail_at(state, shortened, time.min(seen))?),
                })
            });
        Ok(earlier.await?.map(|earlier| earlier.map(|it| Tail { token: tail.token, ..it })))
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
            self.read_until(home, self.read_timeout(home, When::At(call.at)), |shard, _, now| {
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
            self.read_until(home, self.read_timeout(home, When::At(seen)), |shard, state, now| {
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

    /// What the latest state is here and now, for a client that has `seen` that time.
    pub async fn in_region(&self, seen: Time) -> Result<When, RpcError> {
        let resolve = || Present::of(self).resolve(When::Latest { seen });
        if let When::At(_) = resolve()? {
            self.confirm_mark().await?;
        }
        resolve()
    }

    pub fn read_timeout(&self, shard: ShardId, when: When) -> Duration {
        let is_covered = |time| Some(time) <= self.tide.borrow().mark_for_reads();
        match self.host.leader(shard.into()) {
            _ if self.is_primary() => TIMEOUT,
            Some(_) if matches!(when, When::At(time) if is_covered(time)) => STRAGGLER_TIMEOUT,
            Some(_) => LEARNER_TIMEOUT,
            // Nothing is on its way, so the client had better ask another learner at once.
            None => Duration::ZERO,
        }
    }
}
