//! The rules of a read, with no waiting in them.
//!
//! A [`Read`] goes as far as it can, and then gives its answer or names the [`Obstacle`]. A connection's handler waits
//! that out and steps again. The read port steps again in a later round, or leaves the call to that handler.

use tidewater_kv::{KvError, Miss, State};
use tidewater_namespace::shard::{Detached, Polled, Reading};
use tidewater_protocol::read::{Answer, When};
use tidewater_protocol::{FsError, Redact, Resolved, Role, RpcError, ShardId, Time, Timed};
use tokio::time::Duration;

use crate::ancestry::checked_user_of;
use crate::hindsight::PastRead;
use crate::machine::Group;
use crate::node::{Node, permit};
use crate::tokens::Tokens;

/// A path that is in steady use is dated anew sooner than this, and is not worth a second look.
const SUSPECT_PATH_AGE: Duration = Duration::from_secs(2);

/// What the latest state is on this node, for all calls that arrived before this was taken.
#[derive(Clone, Copy)]
pub enum Present {
    /// In the primary: whatever a replica holds once it is confirmed to be up to date.
    Confirmed,
    /// Elsewhere: the state at the tide mark, if the node is sure of the mark.
    AtMark(Option<Time>),
}

impl Present {
    pub fn of(node: &Node) -> Present {
        match node.is_primary() {
            true => Present::Confirmed,
            false => Present::AtMark(node.tide.borrow().mark_for_reads()),
        }
    }

    /// What `when` means here. A client that has seen a time beyond the mark reads at that, so that it never goes back.
    pub fn resolve(self, when: When) -> Result<When, RpcError> {
        match (self, when) {
            (Present::AtMark(mark), When::Latest { seen }) => {
                Ok(When::At(mark.ok_or(RpcError::Behind)?.max(seen)))
            }
            _ => Ok(when),
        }
    }
}

/// One read of a directory, from its arrival to its answer.
pub struct Read<Q: PastRead> {
    pub shard: ShardId,
    /// It is [resolved](Present::resolve) once the read is prepared.
    pub when: When,
    pub(super) reading: Reading<Q>,
    /// Whether the replica has been confirmed, or asked to reach the time, if the read needs either.
    pub(super) is_prepared: bool,
    pub(super) waits: Waits,
}

/// What a read waits for on its thread, so that it is no obstacle.
#[derive(Clone, Copy)]
pub enum Waits {
    Never,
    ForLock,
    /// For the lock, and for a row that is not in memory.
    ForDisk,
}

impl Waits {
    /// Shows `read` the replica of `group`, unless that takes a wait of another kind.
    pub fn read<G: Group, R, T>(
        self,
        node: &Node,
        group: G,
        read: impl FnOnce(&G::Machine, &dyn State, Time) -> Result<R, KvError>,
    ) -> Result<Result<R, Obstacle<T>>, RpcError> {
        let found = match self {
            Waits::Never => node.try_read(group, read)?,
            Waits::ForLock => Some(node.read_resident(group, read)?),
            Waits::ForDisk => Some(Ok(node.read(group, read)?)),
        };
        Ok(found.map_or(Err(Obstacle::Locked), |found| found.map_err(Obstacle::Cold)))
    }
}

pub enum Step<T> {
    Ready(Answer<T>),
    NotYet(Obstacle<T>),
}

pub enum Obstacle<T> {
    /// The replica, or outside the primary the tide mark, must be confirmed to be up to date. Then call [`Read::handle_prepared`].
    Unconfirmed,
    /// The shard's leader must be asked to seal this time. Then call [`Read::handle_prepared`].
    Unsealed(Time),
    /// An entry is being applied.
    Locked,
    /// A row must be fetched from the disk.
    Cold(Miss),
    /// The replica must get past this log time: it has an intent in the way, or has not reached the read's time.
    Blocked(Time),
    /// The read has done as much as it may do at once.
    Paused,
    /// Its next step needs a thread that may block.
    Slow(Detached),
    /// The answer shows a user the past. It must pass [`hindsight`](crate::hindsight) before it is [`release`]d.
    OfThePast(Answer<T>),
}

impl<Q: PastRead> Read<Q> {
    pub fn begin(
        node: &Node,
        role: &Role,
        present: Present,
        query: &Q,
        waits: Waits,
    ) -> Result<Self, RpcError> {
        let scope = query.scope();
        permit(role.speaks_for(&scope.user))?;
        let shard = node.shards.of(scope.dir.id);
        // A node that is not sure of the mark asks nobody.
        present.resolve(scope.when)?;
        let (when, is_prepared) =
            (scope.when, !node.is_primary() && matches!(scope.when, When::At(_)));
        Ok(Read { shard, when, reading: Reading::new(when), is_prepared, waits })
    }

    /// `present` must have been taken after the confirmation.
    pub fn handle_prepared(&mut self, present: Present) -> Result<(), RpcError> {
        self.when = present.resolve(self.when)?;
        (self.reading, self.is_prepared) = (Reading::new(self.when), true);
        Ok(())
    }

    pub fn step(
        &mut self,
        node: &Node,
        role: &Role,
        query: &Q,
    ) -> Result<Step<Q::Value>, RpcError> {
        match self.when {
            _ if self.is_prepared => {}
            When::Latest { seen } if self.is_known_stale(node, &query.scope().dir, seen) => {
                return Ok(Step::Ready(Timed { time: Time::ZERO, value: Err(FsError::StalePath) }));
            }
            When::Latest { .. } => return Ok(Step::NotYet(Obstacle::Unconfirmed)),
            When::At(time) => match self.waits.read(node, self.shard, |_, _, now| Ok(now))? {
                Ok(now) if now < time => return Ok(Step::NotYet(Obstacle::Unsealed(time))),
                Ok(_) => self.is_prepared = true,
                Err(obstacle) => return Ok(Step::NotYet(obstacle)),
            },
        }
        let reading = &mut self.reading;
        let poll = |it: &_, state: &dyn State, now| Ok((reading.poll(query, it, state, now)?, now));
        Ok(Step::NotYet(match self.waits.read(node, self.shard, poll)? {
            Ok((Polled::Ready(answer), _)) => return conclude(node, role, query, answer),
            Ok((Polled::Blocked, now)) => Obstacle::Blocked(now),
            Ok((Polled::Paused, _)) => Obstacle::Paused,
            Ok((Polled::Detached(copy), _)) => Obstacle::Slow(copy),
            Err(obstacle) => obstacle,
        }))
    }

    /// A client whose path is stale has to start over anyway, so it need not wait for a confirmation first.
    /// Outside the primary a replica knows of moves that the tide mark does not show yet.
    fn is_known_stale(&self, node: &Node, dir: &Resolved, seen: Time) -> bool {
        node.is_primary()
            && !dir.via.is_empty()
            && seen.since(dir.at) >= SUSPECT_PATH_AGE
            && matches!(
                node.try_read(self.shard, |it, _, _| Ok(it.has_broken(dir))),
                Ok(Some(Ok(true)))
            )
    }
}

/// The step that follows the shard's `answer`.
pub(super) fn conclude<Q: PastRead>(
    node: &Node,
    role: &Role,
    query: &Q,
    mut answer: Answer<Q::Value>,
) -> Result<Step<Q::Value>, RpcError> {
    let needs_hindsight = checked_user_of(role).is_some()
        && (query.is_of_the_past()
            || answer.value.as_mut().is_ok_and(|value| query.ended(value).is_some()));
    match needs_hindsight {
        true => Ok(Step::NotYet(Obstacle::OfThePast(answer))),
        false => release(node, role, query, answer).map(Step::Ready),
    }
}

/// What the holder of `role` is told of `answer`.
pub(super) fn release<Q: PastRead>(
    node: &Node,
    role: &Role,
    query: &Q,
    answer: Answer<Q::Value>,
) -> Result<Answer<Q::Value>, RpcError> {
    let mut answer = redacted(role, query, answer)?;
    if let (Some(tokens), Ok(value)) = (Tokens::of(node, role), &mut answer.value) {
        Q::entries(value).iter_mut().try_for_each(|found| tokens.stamp(found))?;
    }
    Ok(answer)
}

/// The same, but for its tokens.
pub(super) fn redacted<Q: PastRead>(
    role: &Role,
    query: &Q,
    mut answer: Answer<Q::Value>,
) -> Result<Answer<Q::Value>, RpcError> {
    if let (Some(user), Ok(value)) = (role.user(), &mut answer.value) {
        value.redact(user);
    }
    match answer.value {
        // The caller did not ask for that time: this node's mark is out of date.
        Err(FsError::Pruned) if !matches!(query.scope().when, When::At(_)) => Err(RpcError::Behind),
        _ => Ok(answer),
    }
}
