//! Which transactions may be prepared now.
//!
//! Two that are both undecided never want the same lock on a shard, so none can deadlock.
//!
//! Users take turns (start-time fair queueing). However many requests one user has waiting for a
//! lock, allowed or not, another's waits for only one or two of them.

use tidewater_kv::{KvError, State};
use tidewater_protocol::permissions::changed_access;
use tidewater_protocol::txn::{Lock, Question};
use tidewater_protocol::write::{Mutation, Op};
use tidewater_protocol::{Access, HashMap, Place, ShardCount};

use super::{Txn, adoption, dirs, vacated};
use crate::locks::{self, Held, Locks};
use crate::rules::alters_search;

/// A transaction, and its locks.
#[derive(Debug)]
pub struct Claim {
    pub txn: Txn,
    pub locks: Vec<Lock>,
}

#[derive(Debug)]
pub struct Queue {
    shards: ShardCount,
    /// The locks of those that have started, and are not decided.
    held: Locks,
    /// By their turns, each with the locks that it needed when it was last looked at.
    waiting: Vec<(u64, Claim)>,
    /// The latest turn that has started.
    turn: u64,
    /// The last turn of each user who has one after that.
    last_turns: HashMap<u32, u64>,
    /// Those locks. A newcomer queues behind these too, so nobody starves.
    wanted: Locks,
    /// Whether locks have been freed since those who wait were looked at.
    can_move_up: bool,
}

impl Queue {
    pub fn new(shards: ShardCount) -> Queue {
        let (held, waiting, turn, last_turns, wanted, can_move_up) = Default::default();
        Queue { shards, held, waiting, turn, last_turns, wanted, can_move_up }
    }

    /// Starts `txn` if it need not wait.
    pub fn line_up(&mut self, state: &dyn State, mut txn: Txn) -> Result<Option<Claim>, KvError> {
        let locks = locks_for(state, self.shards, &mut txn)?;
        if !self.must_wait(&locks) {
            self.held.take(&locks, Held::default());
            return Ok(Some(Claim { txn, locks }));
        }
        let last = self.last_turns.entry(txn.request.user.uid).or_default();
        *last = self.turn.max(*last) + 1;
        let turn = *last;
        self.wait(turn, Claim { txn, locks });
        Ok(None)
    }

    /// Has `txn` start at the next move up that finds its locks free, and ask the shards `questions`.
    pub fn line_up_again(&mut self, txn: Txn, questions: Vec<Question>) {
        let locks = questions.into_iter().map(Lock::Ask).collect();
        self.wait(self.turn, Claim { txn, locks });
        self.can_move_up = true;
    }

    /// Frees the locks of a transaction whose decision has been applied.
    pub fn release(&mut self, locks: &[Lock]) {
        self.held.release(locks);
        self.can_move_up = !self.waiting.is_empty();
    }

    pub fn can_move_up(&self) -> bool {
        self.can_move_up
    }

    /// Starts those that need not wait any longer.
    pub fn move_up(&mut self, state: &dyn State) -> Result<Vec<Claim>, KvError> {
        let mut started = Vec::new();
        if !std::mem::take(&mut self.can_move_up) {
            return Ok(started);
        }
        self.wanted = Locks::default();
        for (turn, mut claim) in std::mem::take(&mut self.waiting) {
            if !self.must_wait(&claim.locks) {
                // Decisions may have changed which locks it needs.
                let needed = locks_for(state, self.shards, &mut claim.txn)?;
                claim.locks.retain(|lock| {
                    matches!(lock, Lock::Ask(Question::Directory(_) | Question::NameOf(..)))
                        && !needed.contains(lock)
                });
                claim.locks.extend(needed);
                if !self.must_wait(&claim.locks) {
                    self.held.take(&claim.locks, Held::default());
                    self.turn = self.turn.max(turn);
                    started.push(claim);
                    continue;
                }
            }
            self.wait(turn, claim);
        }
        self.last_turns.retain(|_, last| *last > self.turn);
        Ok(started)
    }

    fn must_wait(&self, locks: &[Lock]) -> bool {
        self.held.excludes(locks) || self.wanted.excludes(locks)
    }

    fn wait(&mut self, turn: u64, claim: Claim) {
        self.wanted.take(&claim.locks, Held::default());
        let place = self.waiting.partition_point(|(other, _)| *other <= turn);
        self.waiting.insert(place, (turn, claim));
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
