//! Which transactions may be prepared now.
//!
//! Two that are both undecided never want the same lock on a shard, so none can deadlock.

use tidewater_protocol::permissions::changed_access;
use tidewater_protocol::txn::Lock;
use tidewater_protocol::write::{Mutate, Op};
use tidewater_protocol::{Access, Place};
use tidewater_store::{Fault, State};

use super::{Txn, dirs};
use crate::locks::{self, Held, Locks};
use crate::rules::alters_search;

/// A transaction, and its locks.
#[derive(Debug)]
pub struct Claim {
    pub txn: Txn,
    pub locks: Vec<Lock>,
}

#[derive(Debug, Default)]
pub struct Queue {
    /// The locks of those that have started, and are not decided.
    held: Locks,
    /// Each with the locks that it needed when it was last looked at.
    waiting: Vec<Claim>,
    /// Those locks. A newcomer queues behind these too, so nobody starves.
    wanted: Locks,
    /// Whether locks have been freed since those who wait were looked at.
    can_move_up: bool,
}

impl Queue {
    /// Starts `txn` if it need not wait.
    pub fn line_up(&mut self, state: &dyn State, mut txn: Txn) -> Result<Option<Claim>, Fault> {
        let locks = locks_for(state, &mut txn)?;
        if self.must_wait(&locks) {
            self.wait(Claim { txn, locks });
            return Ok(None);
        }
        self.held.take(&locks, Held::default());
        Ok(Some(Claim { txn, locks }))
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
    pub fn move_up(&mut self, state: &dyn State) -> Result<Vec<Claim>, Fault> {
        let mut started = Vec::new();
        if !std::mem::take(&mut self.can_move_up) {
            return Ok(started);
        }
        self.wanted = Locks::default();
        for claim in std::mem::take(&mut self.waiting) {
            match self.must_wait(&claim.locks) {
                true => self.wait(claim),
                // Decisions may have changed which locks it needs.
                false => started.extend(self.line_up(state, claim.txn)?),
            }
        }
        Ok(started)
    }

    fn must_wait(&self, locks: &[Lock]) -> bool {
        self.held.excludes(locks) || self.wanted.excludes(locks)
    }

    fn wait(&mut self, claim: Claim) {
        self.wanted.take(&claim.locks, Held::default());
        self.waiting.push(claim);
    }
}

/// All the locks that a transaction needs if it starts now. That depends on the directories at its
/// places and on their permissions, which the same locks hold still until it is decided. Also gives
/// it an unused id for a new directory.
fn locks_for(state: &dyn State, txn: &mut Txn) -> Result<Vec<Lock>, Fault> {
    let Mutate { op, user, .. } = &txn.request;
    let mut locks = locks::needed_by(op);
    let dir_at = |place: &Place| dirs::child(state, place.dir.id, &place.name);
    match op {
        Op::MakeDir { .. } => {
            txn.new_dir = dirs::unused_id(state, txn.new_dir)?;
            locks.push(Lock::NewDirectory(txn.new_dir));
        }
        Op::RemoveDir { at } => locks.extend(dir_at(at)?.map(Lock::Directory)),
        Op::Move { from, to, .. } => {
            // A move that is bound to be denied must not stop everyone's paths on its way there.
            if let Some(moved) = dir_at(from)?
                && dirs::access(state, from.dir.id)?
                    .is_some_and(|it| it.allows(user, Access::WRITE))
            {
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
        _ => {}
    }
    Ok(locks)
}
