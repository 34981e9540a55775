//! When a read may be answered, and when it must wait for an intent to be settled.
//!
//! A move is decided, and its client answered, before its shards hear of it. So what is under an
//! intent may be out of date already, and to read it could show a file in both places or in
//! neither.
//!
//! * A read of the latest state waits for the intents that were logged before it arrived. A later
//!   one cannot have been decided before the read was called.
//! * A read at a given time waits until the shard has reached that time, and for the intents that
//!   may commit by then.
//!
//! Both treat a transaction that is about to break their path in the same way. Neither waits for
//! intents that keep coming, so a read is never starved.

use tidewater_kv::{KvError, State};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::read::{Answer, When};
use tidewater_protocol::{FsError, MAX_DEPTH, Time, Timed};

use super::Shard;
use super::queries::{Query, answer};
use crate::locks::Held;

/// One read's progress.
pub struct Reading<Q: Query> {
    stage: Stage,
    progress: Q::Progress,
}

/// What came of polling a [`Reading`].
pub enum Polled<T> {
    /// The answer.
    Ready(T),
    /// Poll it again once the shard has applied more.
    Blocked,
    /// It has done as much as a read may do at once. Let others at the shard, and poll it again.
    Paused,
    /// Its next step may be slow. Let go of the shard, and pass this to [`Reading::step_detached`].
    Detached(Detached),
}

/// A copy of the directory that a read is of.
pub struct Detached {
    pub(super) state: Box<dyn State + Send>,
    pub(super) read_at: Time,
    pub(super) time: Time,
    pub(super) history_begins: Time,
}

/// Nothing is in a read's way, and its path holds.
pub struct Cleared {
    /// The time of the state to read, or [`Time::MAX`] for the newest.
    pub read_at: Time,
    /// The time of its answer.
    pub time: Time,
}

/// What is to be done about a read now.
enum Verdict {
    Read(Cleared),
    Wait,
    Refuse(Time, FsError),
}

#[derive(Debug, Clone, Copy)]
enum Stage {
    /// The newest state is wanted.
    Latest,
    /// The same, and only intents from this log time or before can have been decided before the
    /// call.
    LatestSince(Time),
    /// The state at this time was the newest, if the intents that were on the path by then leave it whole.
    LatestIfPathHolds(Time),
    /// The state at this time is wanted, by a path that has yet to be checked.
    At(Time),
    /// The path has been checked, and the snapshot's time chosen.
    Snapshot(Time),
}

impl<Q: Query> Reading<Q> {
    /// Starts a read. For [`When::Latest`] the replica must have applied all that was committed
    /// before.
    pub fn new(when: When) -> Self {
        let stage = match when {
            When::Latest { .. } => Stage::Latest,
            When::At(time) => Stage::At(time),
        };
        Reading { stage, progress: Q::Progress::default() }
    }

    /// Takes one step on a copy, which may block. The read is then ready or paused.
    pub fn step_detached(
        &mut self,
        query: &Q,
        Detached { state, read_at, time, history_begins }: Detached,
    ) -> Result<Polled<Answer<Q::Value>>, KvError> {
        answer(query, &mut self.progress, &*state, read_at, time, history_begins)
    }

    /// Takes the read as far as it can go for now. `now` is the shard's log time.
    pub fn poll(
        &mut self,
        query: &Q,
        shard: &Shard,
        state: &dyn State,
        now: Time,
    ) -> Result<Polled<Answer<Q::Value>>, KvError> {
        match self.judge(query, shard, now) {
            Verdict::Read(Cleared { read_at, time }) => {
                answer(query, &mut self.progress, state, read_at, time, shard.history_begins)
            }
            Verdict::Wait => Ok(Polled::Blocked),
            Verdict::Refuse(time, no) => Ok(Polled::Ready(Timed { time, value: Err(no) })),
        }
    }

    /// What [`Reading::poll`] would read now, if it would, and nothing of that has been pruned. It touches no row.
    pub fn cleared(&mut self, query: &Q, shard: &Shard, now: Time) -> Option<Cleared> {
        match self.judge(query, shard, now) {
            Verdict::Read(cleared) if cleared.read_at >= shard.history_begins => Some(cleared),
            _ => None,
        }
    }

    fn judge(&mut self, query: &Q, shard: &Shard, now: Time) -> Verdict {
        let dir = &query.scope().dir;
        if dir.via.len() > MAX_DEPTH {
            return Verdict::Refuse(Time::ZERO, FsError::NameTooLong);
        }
        let on_path = shard.intents.on_path(dir);
        let on_target = match query.name() {
            _ if planted::is(Bug::ReadPastIntent) => None,
            Some(name) => shard.intents.locks().on_name(dir.id, name),
            None => shard.intents.locks().in_dir(dir.id),
        };
        let may_commit_by =
            |intent: Option<Held>, time| intent.is_some_and(|it| it.commits_after < time);
        let logged = |it: Held| match planted::is(Bug::ReadPastPostdatedIntent) {
            true => it.commits_after.min(now.next()),
            false => it.since,
        };
        let stale = |time| Verdict::Refuse(time, FsError::StalePath);
        let answer = |read_at, time| Verdict::Read(Cleared { read_at, time });
        loop {
            self.stage = match self.stage {
                Stage::Latest => Stage::LatestSince(now),
                Stage::LatestSince(time) | Stage::LatestIfPathHolds(time)
                    if on_path.is_some_and(|it| it.since <= time) =>
                {
                    return Verdict::Wait;
                }
                Stage::LatestSince(_) | Stage::LatestIfPathHolds(_)
                    if !shard.breaks.holds(dir, Time::MAX) =>
                {
                    return stale(now);
                }
                Stage::LatestIfPathHolds(time) => Stage::Snapshot(time),
                Stage::LatestSince(arrived) => match on_target.map(logged) {
                    // Postdating is no excuse: the coordinator's time may be past the promised one,
                    // and the move decided, while this shard's time is not.
                    Some(since) if since <= arrived => return Verdict::Wait,
                    _ if on_path.is_some() => Stage::LatestIfPathHolds(now),
                    // Later intents are not waited for, or a busy name would never be read. Under
                    // one, a name is as it was when the intent was logged, which was during this
                    // call.
                    Some(since) if query.name().is_some() => {
                        return answer(Time::MAX, since);
                    }
                    // The other names of a directory go on changing, so read all of them as of now.
                    Some(_) => Stage::Snapshot(now),
                    None => return answer(Time::MAX, now),
                },
                Stage::At(time) if now < time || may_commit_by(on_path, time) => {
                    return Verdict::Wait;
                }
                Stage::At(time) if !shard.breaks.holds(dir, time) => return stale(time),
                Stage::At(time) => Stage::Snapshot(time),
                Stage::Snapshot(time) if may_commit_by(on_target, time) => {
                    return Verdict::Wait;
                }
                Stage::Snapshot(time) => return answer(time, time),
            };
        }
    }
}
