//! The decision: the one step in which a transaction happens, or is told no.
//!
//! It runs on every replica of the coordinator, as part of applying a log entry. The outcome for
//! the client and the effects for the shards are stored in the same write, so there is never one
//! without the other.

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::format::Level;
use tidewater_protocol::txn::{Effect, Fact, Lock, Question, Vote};
use tidewater_protocol::write::{Mutation, Op};
use tidewater_protocol::{Date, DateOffset, Entry, FsError, ShardId, Time, Timed, TxnId};

use super::reach::{self, Participants};
use super::{Coordinator, Prepared, Reply, Txn, adoption, coverage, dirs, vacated};
use crate::rules::{OpContext, Plan, links};
use crate::table::Table;
use crate::{level, tally};

/// Each decision stays here until all of its shards have logged their settles.
pub const UNSETTLED: Table<TxnId, Decision> = Table::new(b't');

/// The [checksum](tally) of each shard, by its number.
pub const TALLIES: Table<u64, u64> = Table::new(b's');

/// What came of a [`Prepared`] transaction.
#[derive(Debug)]
pub enum DecideResult {
    /// The answer for the client, and what the shards must be told.
    Decided(Reply, Decision),
    /// It moves a directory, and more shards hold something below that than when it was prepared.
    NeedsMoreShards(Box<Txn>),
    /// The shards' directories differ from the coordinator's, or it lacks locks for a linked file. It ends with no effects and no answer, and
    /// begins again with these questions.
    BeginsAgain(Box<Txn>, Vec<Question>, Decision),
}

/// What the shards of a transaction must be told.
#[derive(Debug, Serialize, Deserialize)]
pub struct Decision {
    /// The commit time.
    pub(super) time: Time,
    /// What dates it.
    pub(super) offset: DateOffset,
    /// The shards that hold an intent for it.
    pub(super) reach: Participants,
    /// Empty if the answer was no.
    pub(super) effects: Vec<Effect>,
}

impl Coordinator {
    pub(super) fn decide(
        &mut self,
        state: &mut dyn State,
        now: &mut Time,
        offset: DateOffset,
        Prepared { mut txn, reach, vote, on_dirs }: Prepared,
    ) -> Result<DecideResult, KvError> {
        // The commit time is after every vote, so no shard has called it safe yet. And it is after
        // every earlier decision, so the order of commit times is the order in which these checks
        // were made.
        *now = vote.time.max(*now).next();
        let (time, request) = (*now, txn.request.id);
        let (reply, effects) = match self.outcomes.recall(state, &request, time)? {
            // It has passed the horizon while it was being prepared, so only its intents are left
            // to end.
            Some(reply) => (reply, Vec::new()),
            None => {
                let ruling = judge(state, time, offset.date_of(time), &txn, &vote)?;
                let is_doubted = dirs::is_doubted(state)?;
                let is_in_doubt = match ruling {
                    Err(FsError::TooLate) => false,
                    Err(FsError::NotFound | FsError::StalePath) => true,
                    _ => is_doubted,
                };
                let mut questions = match is_in_doubt {
                    true => adoption::mend(state, time, &txn.request, &vote.facts)?,
                    false => None,
                };
                // Another transaction has mended the tree since the locks were chosen.
                if is_doubted && ruling.as_ref().is_ok_and(|it| !is_locked(&it.effects, &on_dirs)) {
                    questions.get_or_insert_default();
                }
                let for_links = links::locks(&txn.request.op, &vote.facts, level::of(state)?);
                if ruling.is_ok() && !for_links.iter().all(|it| txn.for_links.contains(it)) {
                    txn.for_links = for_links;
                    questions.get_or_insert_default();
                }
                if let Some(questions) = questions {
                    let decision = Decision { time, offset, reach, effects: Vec::new() };
                    self.store(state, vote.txn, &decision)?;
                    return Ok(DecideResult::BeginsAgain(Box::new(txn), questions, decision));
                }
                let when = (time, level::of(state)?);
                let complete =
                    |plan| links::complete(&txn.request.op, &vote.facts, self.shards, when, plan);
                // At the first level replicas of 0.2.0 may apply this entry too, and they refuse nothing.
                let is_checked = level::of(state)? > Level::FIRST;
                let is_covered =
                    |effects| coverage::is_locked(self.shards, (&txn, &on_dirs), &reach, effects);
                let plan = ruling.and_then(complete);
                let is_refused =
                    is_checked && plan.as_ref().is_ok_and(|it| !is_covered(&it.effects));
                let (value, effects) = match plan {
                    Ok(_) if is_refused => (Err(FsError::Invalid), Vec::new()),
                    Ok(Plan { effects, made }) => (Ok(made), effects),
                    Err(no) => (Err(no), Vec::new()),
                };
                if !reach::covers(state, self.shards, &reach, &effects)? {
                    return Ok(DecideResult::NeedsMoreShards(Box::new(txn)));
                }
                dirs::carry_out(state, time, &effects)?;
                vacated::note_removal(state, &effects)?;
                if txn.vacates {
                    vacated::note_move(state, &effects)?;
                }
                let outcome = Timed { time, value };
                self.outcomes.remember(state, &request, &outcome, time)?;
                (Ok(outcome), effects)
            }
        };
        let decision = Decision { time, offset, reach, effects };
        self.store(state, vote.txn, &decision)?;
        Ok(DecideResult::Decided(reply, decision))
    }

    fn store(
        &mut self,
        state: &mut dyn State,
        txn: TxnId,
        decision: &Decision,
    ) -> Result<(), KvError> {
        UNSETTLED.insert(state, &txn, decision);
        self.unsettled += 1;
        let counted = decision.effects.iter().filter(|effect| tally::counts(effect));
        let shards: Vec<_> = counted.map(|it| reach::shard_of_effect(self.shards, it)).collect();
        let is_counted = |it: &&ShardId| shards.contains(&None) || shards.contains(&Some(**it));
        for shard in decision.reach.iter().filter(is_counted).map(|shard| shard.0.into()) {
            let sum = TALLIES.get(state, &shard)?.unwrap_or_default();
            TALLIES.put(state, &shard, &tally::add(sum, decision.time));
        }
        Ok(())
    }
}

/// Whether `locks` has those that the directories need which `effects` remove, move or close.
fn is_locked(effects: &[Effect], locks: &[Lock]) -> bool {
    effects.iter().all(|effect| match *effect {
        Effect::RemoveDir(dir, _) => locks.contains(&Lock::Directory(dir)),
        // A path through a second name that is only dropped leads to the right directory until it breaks.
        Effect::BreakPaths(_) if matches!(effects, [Effect::MoveOut(..), _]) => true,
        Effect::BreakPaths(dir) => locks.contains(&Lock::PathsThrough(dir)),
        _ => true,
    })
}

/// Checks the request's paths, and puts the shards' facts and the coordinator's own before the
/// rules.
fn judge(
    state: &dyn State,
    now: Time,
    date: Date,
    txn: &Txn,
    vote: &Vote,
) -> Result<Result<Plan, FsError>, KvError> {
    let Mutation { op, user, .. } = &txn.request;
    if now > txn.request.not_after {
        return Ok(Err(FsError::TooLate));
    }
    let mut known = Vec::new();
    for dir in txn.request.dirs() {
        match dirs::access(state, dir.id)? {
            Some(_) if vote.facts.contains(&Fact::NoDirectory(dir.id)) => {
                return Ok(Err(FsError::NotFound));
            }
            Some(access) if dirs::path_holds(state, dir)? => known.push((dir.id, access)),
            _ => return Ok(Err(dir.gone())),
        }
    }
    let (mut fits_in_tree, mut second_name) = (Ok(()), None);
    for fact in &vote.facts {
        let Fact::Entry(parent, name, Entry::Directory(dir)) = fact else { continue };
        // The locks on a directory were chosen by the coordinator's tree. That and the shard differ only
        // if one of them has lost writes, and the directory is then left alone until they agree (`adoption`).
        if matches!(op, Op::Move { .. } | Op::RemoveDir { .. })
            && dirs::child(state, *parent, name)? != Some(*dir)
        {
            if !matches!(op, Op::RemoveDir { .. })
                || !dirs::is_doubted(state)?
                || !dirs::has_other_name(state, (*parent, name), *dir)?
            {
                return Ok(Err(FsError::NotFound));
            }
            second_name = Some([Effect::MoveOut(*parent, name.clone()), Effect::BreakPaths(*dir)]);
        }
        known.extend(dirs::access(state, *dir)?.map(|access| (*dir, access)));
        if let Op::Move { from, to, .. } = op
            && (from.dir.id, &from.name) == (*parent, name)
            && from.dir.id != to.dir.id
        {
            // The path knows of a move that this tree has lost.
            fits_in_tree = match to.dir.via.contains(dir) {
                true => Err(FsError::IntoItself),
                false => dirs::may_move_into(state, *dir, to.dir.id)?,
            };
        }
    }
    let (new_dir, fits_in_tree) = (Some(txn.new_dir), Some(fits_in_tree));
    let case = OpContext {
        write: &txn.request,
        op,
        user,
        level: level::of(state)?,
        now,
        date,
        facts: &vote.facts,
        dirs: &known,
        new_dir,
        fits_in_tree,
    };
    // A directory that a restore has left with two names loses only this one, whatever is in it.
    Ok(match (case.plan(), second_name) {
        (Ok(_) | Err(FsError::NotEmpty | FsError::Occupied(_)), Some(effects)) => {
            Ok(Plan { effects: effects.into(), made: None })
        }
        (ruling, _) => ruling,
    })
}

pin_tables!(UNSETTLED, TALLIES);
