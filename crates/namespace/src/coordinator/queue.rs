//! Which transactions may be prepared now.
//!
//! Two that are both undecided never want the same lock on a shard, so none can deadlock.
//!
//! Users take turns (start-time fair queueing). However many requests one user has waiting for a
//! lock, allowed or not, another's waits for only one or two of them.
//!
//! Those that wait for the same lock stand in one line, and only the first of each line is looked at when locks are freed. So a
//! turn costs the same however long its line is. A request that runs out of time takes no turn at all.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_kv::{KvError, State};
use tidewater_protocol::permissions::changed_access;
use tidewater_protocol::txn::{Lock, Question};
use tidewater_protocol::write::{Mutation, Op, RequestId};
use tidewater_protocol::{Access, HashMap, HashSet, Place, ShardCount, Time};

use super::{Txn, adoption, dirs, vacated};
use crate::locks::{self, Held, Locks};
use crate::rules::alters_search;

/// A request leaves its line this long before its time is up, or for the last quarter of a shorter time. A client's last request
/// ends at its timeout, and a no that came later would leave the outcome unknown. It covers a log entry and the way to another region.
const TIME_TO_ANSWER: Duration = Duration::from_millis(500);

/// How often the lines are searched for such requests.
const SWEEP_PERIOD: Duration = Duration::from_millis(50);

/// A transaction, and its locks.
#[derive(Debug)]
pub struct Claim {
    pub txn: Txn,
    pub locks: Vec<Lock>,
}

impl Claim {
    /// One that is decided as too late, whatever the coordinator's log time is by then. So it needs no lock and no shard.
    fn too_late(mut txn: Txn) -> Claim {
        txn.request.not_after = Time::ZERO;
        Claim { txn, locks: Vec::new() }
    }
}

/// A user's turn, and a number that breaks ties in the order of arrival.
type Ticket = (u64, u64);

/// The lock that those in a line wait for. Without one, they have yet to be looked at.
type LineId = Option<Lock>;

#[derive(Debug)]
struct Waiter {
    /// With the locks that it needed when it was last looked at.
    claim: Claim,
    leaves_at: Time,
}

#[derive(Debug)]
pub struct Queue {
    shards: ShardCount,
    /// The locks of those that have started, and are not decided.
    held: Locks,
    /// No line is empty.
    lines: HashMap<LineId, BTreeMap<Ticket, Waiter>>,
    /// The latest turn that has started.
    turn: u64,
    arrivals: u64,
    /// The last turn of each user who has one after that.
    last_turns: HashMap<u32, u64>,
    /// The locks that the first of each line needs. A newcomer queues behind these too, so nobody starves.
    wanted: Locks,
    /// Whether locks have been freed since those who wait were looked at.
    has_freed: bool,
    /// The requests that their clients have cancelled since the last sweep.
    cancelled: HashSet<RequestId>,
    next_sweep: Time,
}

impl Queue {
    pub fn new(shards: ShardCount) -> Queue {
        let (held, lines, turn, arrivals, last_turns, wanted) = Default::default();
        let (has_freed, cancelled, next_sweep) = Default::default();
        Queue {
            shards,
            held,
            lines,
            turn,
            arrivals,
            last_turns,
            wanted,
            has_freed,
            cancelled,
            next_sweep,
        }
    }

    /// Starts `txn` if it need not wait.
    pub fn line_up(
        &mut self,
        state: &dyn State,
        clock: Time,
        mut txn: Txn,
    ) -> Result<Option<Claim>, KvError> {
        if txn.request.not_after < clock {
            return Ok(Some(Claim::too_late(txn)));
        }
        let locks = locks_for(state, self.shards, &mut txn)?;
        let Some(obstacle) = self.obstacle(&locks) else {
            self.held.take(&locks, Held::default());
            return Ok(Some(Claim { txn, locks }));
        };
        let last = self.last_turns.entry(txn.request.user.uid).or_default();
        *last = self.turn.max(*last) + 1;
        let turn = *last;
        self.arrive(Some(obstacle), turn, clock, Claim { txn, locks });
        Ok(None)
    }

    /// Has `txn` start at the next move up that finds its locks free, and ask the shards `questions`.
    pub fn line_up_again(&mut self, clock: Time, txn: Txn, questions: Vec<Question>) {
        let locks = questions.into_iter().map(Lock::Ask).collect();
        self.arrive(None, self.turn, clock, Claim { txn, locks });
        self.has_freed = true;
    }

    /// Has `request` leave its line at the next sweep, if it is in one.
    pub fn cancel(&mut self, request: RequestId) {
        if !self.lines.is_empty() {
            self.cancelled.insert(request);
        }
    }

    /// Frees the locks of a transaction whose decision has been applied.
    pub fn release(&mut self, locks: &[Lock]) {
        self.held.release(locks);
        self.has_freed = !self.lines.is_empty();
    }

    pub fn can_move_up(&self, clock: Time) -> bool {
        self.has_freed || (!self.lines.is_empty() && clock > self.next_sweep)
    }

    /// Starts those that need not wait any longer.
    pub fn move_up(&mut self, state: &dyn State, clock: Time) -> Result<Vec<Claim>, KvError> {
        if !self.can_move_up(clock) {
            return Ok(Vec::new());
        }
        let mut started = if clock > self.next_sweep { self.sweep(clock) } else { Vec::new() };
        (self.has_freed, self.wanted) = (false, Locks::default());
        let first_of =
            |(id, line): (&LineId, &BTreeMap<Ticket, _>)| Some((*line.keys().next()?, id.clone()));
        let mut firsts = BTreeMap::from_iter(self.lines.iter().filter_map(first_of));
        while let Some((ticket, id)) = firsts.pop_first() {
            let line = self.lines.get_mut(&id).expect("it has a first");
            let mut waiter = line.remove(&ticket).expect("it has not been looked at");
            let next = line.range(ticket..).next().map(|(&next, _)| next);
            if line.is_empty() {
                self.lines.remove(&id);
            }
            if self.is_over(&waiter, clock) {
                started.push(Claim::too_late(waiter.claim.txn));
            } else if let Some(obstacle) = self.look_again(state, &mut waiter.claim)? {
                // All behind it need that lock too.
                let holds_up_line = id.as_ref() == Some(&obstacle);
                self.wait(Some(obstacle), ticket, waiter);
                if holds_up_line {
                    continue;
                }
            } else {
                self.held.take(&waiter.claim.locks, Held::default());
                self.turn = self.turn.max(ticket.0);
                started.push(waiter.claim);
            }
            firsts.extend(next.map(|next| (next, id)));
        }
        self.last_turns.retain(|_, last| *last > self.turn);
        Ok(started)
    }

    /// The lock that `claim` must wait for, if any. Decisions may have changed which locks it needs.
    fn look_again(&self, state: &dyn State, claim: &mut Claim) -> Result<Option<Lock>, KvError> {
        if let Some(obstacle) = self.obstacle(&claim.locks) {
            return Ok(Some(obstacle));
        }
        let needed = locks_for(state, self.shards, &mut claim.txn)?;
        claim.locks.retain(|lock| {
            matches!(lock, Lock::Ask(Question::Directory(_) | Question::NameOf(..)))
                && !needed.contains(lock)
        });
        claim.locks.extend(needed);
        Ok(self.obstacle(&claim.locks))
    }

    /// Takes those out of their lines that have been cancelled or are out of time.
    fn sweep(&mut self, clock: Time) -> Vec<Claim> {
        let (mut lines, mut over) = (std::mem::take(&mut self.lines), BTreeMap::new());
        lines.retain(|_, line| {
            over.extend(line.extract_if(.., |_, waiter| self.is_over(waiter, clock)));
            !line.is_empty()
        });
        (self.lines, self.next_sweep) = (lines, clock + SWEEP_PERIOD);
        self.cancelled.clear();
        over.into_values().map(|waiter| Claim::too_late(waiter.claim.txn)).collect()
    }

    fn is_over(&self, waiter: &Waiter, clock: Time) -> bool {
        waiter.leaves_at < clock || self.cancelled.contains(&waiter.claim.txn.request.id)
    }

    /// The first of `locks` that would have to wait.
    fn obstacle(&self, locks: &[Lock]) -> Option<Lock> {
        let must_wait = |lock: &&[Lock]| self.held.excludes(lock) || self.wanted.excludes(lock);
        locks.chunks(1).find(must_wait).map(|lock| lock[0].clone())
    }

    fn arrive(&mut self, line: LineId, turn: u64, clock: Time, claim: Claim) {
        let not_after = claim.txn.request.not_after;
        let leaves_at = not_after - TIME_TO_ANSWER.min(not_after.since(clock) / 4);
        self.arrivals += 1;
        self.wait(line, (turn, self.arrivals), Waiter { claim, leaves_at });
    }

    fn wait(&mut self, line: LineId, ticket: Ticket, waiter: Waiter) {
        self.wanted.take(&waiter.claim.locks, Held::default());
        self.lines.entry(line).or_default().insert(ticket, waiter);
    }
}

/// All the locks that a transaction needs if it starts now. That depends on the directories at its
/// places and on their permissions, which the same locks hold still until it is decided. Also gives
/// it an unused id for a new directory.
fn locks_for(state: &dyn State, shards: ShardCount, txn: &mut Txn) -> Result<Vec<Lock>, KvError> {
    let Mutation { op, user, .. } = &txn.request;
    let mut locks = locks::needed_by(&txn.request, shards);
    locks.extend_from_slice(&txn.for_links);
    let dir_at = |place: &Place| dirs::child(state, place.dir.id, &place.name);
    match op {
        Op::MakeDir { at, .. } => {
            if vacated::contains(state, at.dir.id, &at.name)? {
                txn.new_dir = txn.new_dir.with_random_lineage();
            }
            txn.new_dir = super::ids::choose(state, txn.new_dir)?;
            locks.push(Lock::NewDirectory(txn.new_dir));
        }
        Op::RemoveDir { at, .. } => locks.extend(dir_at(at)?.map(Lock::Directory)),
        Op::Move { from, to, .. } => {
            // A move that is bound to be denied must not stop everyone's paths on its way there.
            if let Some(moved) = dir_at(from)?
                && dirs::access(state, from.dir.id)?
                    .is_some_and(|it| it.allows(user, Access::WRITE))
            {
                txn.vacates = true;
                locks.push(Lock::PathsThrough(moved));
                locks.extend(dir_at(to)?.map(Lock::Directory));
            }
        }
        Op::ChangeDir { dir, change } => {
            if let Some(old) = dirs::access(state, dir.id)?
                && changed_access(old, user, change, true).is_ok_and(|new| alters_search(old, new))
            {
                locks.push(Lock::PathsThrough(dir.id));
            }
        }
        Op::SetPolicy { dir, .. } if user.is_root() => locks.push(Lock::PathsThrough(dir.id)),
        // Not in `needed_by`, by which replicas of every release must apply a shard's log alike.
        Op::SetQuota { dir, .. } => locks.push(Lock::Directory(dir.id)),
        _ => {}
    }
    if dirs::is_doubted(state)? {
        locks.extend(adoption::locked_dirs(op).map(|dir| Lock::Ask(Question::Directory(dir))));
    }
    Ok(locks)
}
