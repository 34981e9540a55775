//! Replays a history in the order of its log times.
//!
//! Only writes with unknown outcomes have no time. The replay leaves them out until an answer does
//! not fit, then tries them at earlier places, and always goes on with the attempt that got furthest.
//! It would come to every combination in the end, but few histories need more than the first.
//!
//! Guesses are mostly added in the order of their places. But a write can stay unseen for long, such as
//! the `chgrp` of a directory. So an attempt that is stuck also tries one before those that it has.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::ops::Range;
use std::time::Duration;

use tidewater_protocol::{HashSet, Time};

use super::{Violation, mismatch};
use crate::history::{Answer, Op, Outcome, Record};
use crate::model::Tree;

/// The search gives up, and so fails, once it has seen this many states besides one for each call.
const MAX_STATES: usize = 1_000_000;

/// Replaying the writes in the order of their log times explains every answer in every region, as
/// of that answer's log time. So each listing is one cut through the tree, with each file once.
pub fn one_timeline(history: &[Record]) -> Result<(), Violation> {
    settle_unknowns(history, &LowerBounds::new()).map(drop)
}

/// For some unknown writes, each named by its client and when it began, a log time that it follows.
pub(super) type LowerBounds = BTreeMap<(u32, Duration), Time>;

/// Those of the unknown writes that a timeline needs, as if they had been answered with their times.
pub(super) fn settle_unknowns(
    history: &[Record],
    bounds: &LowerBounds,
) -> Result<Vec<Record>, Violation> {
    let mut answered: Vec<_> = history.iter().filter(|record| record.time().is_some()).collect();
    // Whatever only looks sees the writes that have its own time.
    answered.sort_by_key(|record| (record.time(), !record.is_applied()));
    let unknown = history.iter().filter(|record| record.outcome == Outcome::Unknown);
    let instants: Vec<_> = answered.chunk_by(|a, b| a.time() == b.time()).collect();
    let first_instant = |record: &Record| {
        let bound = bounds.get(&(record.client, record.began)).copied();
        let seen = seen_before(history, record).max(bound);
        instants.partition_point(|records| records[0].time() <= seen)
    };
    let unknown = unknown.map(|record| (first_instant(record), record)).collect();
    Search { instants, unknown, visited: HashSet::default(), attempts: BTreeMap::new() }.run()
}

/// The highest time that the client of `record` had seen when it made that call.
fn seen_before(history: &[Record], record: &Record) -> Option<Time> {
    let before = |other: &&Record| other.client == record.client && other.ended <= record.began;
    history.iter().filter(before).filter_map(Record::time).max()
}

struct Search<'a, 'h> {
    /// The answered calls, in groups that have the same time.
    instants: Vec<&'a [&'h Record]>,
    /// Each with the first instant that it can have come before.
    unknown: Vec<(usize, &'h Record)>,
    /// Hashes of the states that some attempt has gone on from.
    visited: HashSet<u64>,
    /// The best is last.
    attempts: BTreeMap<Rank, Attempt<'h>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    /// Guesses that brought it no further. Most are of writes that nobody saw, and combinations of
    /// those are countless, so they wait until an earlier guess that looked good has been doubted.
    idle_guesses: Reverse<usize>,
    reached: usize,
    /// One listing can show several unknown writes, and each that is guessed right leaves fewer.
    wrong_entries: Reverse<usize>,
    serial: usize,
}

/// An unknown write, by its number, that is applied before some instant.
#[derive(Clone, Copy, Hash)]
struct Guess {
    instant: usize,
    number: usize,
}

/// A replay with one set of guesses.
struct Attempt<'h> {
    /// In the order in which they are applied.
    guesses: Vec<Guess>,
    /// The instant that it started at, and the tree before that and each later one that it reached.
    start: usize,
    trees: Vec<Tree>,
    /// The answer that stopped it, and the tree then.
    misfit: Option<(Tree, &'h Record)>,
    /// Once it has been the best: the guesses that are left to add to it.
    untried: Option<Vec<Guess>>,
}

impl<'h> Search<'_, 'h> {
    fn run(mut self) -> Result<Vec<Record>, Violation> {
        self.attempt(None, Vec::new(), 0, Tree::default());
        let mut furthest = (0, String::new());
        while let Some((rank, mut attempt)) = self.attempts.pop_last() {
            if rank.reached == self.instants.len() {
                return Ok(attempt.guesses.iter().map(|&guess| self.as_answered(guess)).collect());
            }
            if let Some((tree, record)) = &attempt.misfit
                && rank.reached >= furthest.0
            {
                furthest = (rank.reached + 1, mismatch(tree.clone(), record));
            }
            if self.visited.len() > MAX_STATES + self.instants.len() {
                return Err(Violation(format!("no timeline was found:{}", furthest.1)));
            }
            let replayed = attempt.start..attempt.start + attempt.trees.len();
            let untried = attempt.untried.take();
            let mut untried = untried.unwrap_or_else(|| self.next_guesses(&attempt, replayed));
            if untried.is_empty() && attempt.misfit.is_some() && rank.idle_guesses.0 == 0 {
                untried = self.next_guesses(&attempt, 0..attempt.start);
                self.rewind(&mut attempt);
            }
            if let Some(guess) = untried.pop() {
                self.guess(rank, &attempt, guess);
                self.attempts.insert(rank, Attempt { untried: Some(untried), ..attempt });
            }
        }
        Err(Violation(format!("no timeline fits:{}", furthest.1)))
    }

    fn as_answered(&self, Guess { instant, number }: Guess) -> Record {
        let time = self.instants[instant][0].time().unwrap_or_default() - Duration::from_nanos(1);
        Record {
            outcome: Outcome::Answered(time, Ok(Answer::Done)),
            ..self.unknown[number].1.clone()
        }
    }

    /// Each unknown write at each instant. One mostly applies soon or never, so that comes last here.
    fn next_guesses(&self, attempt: &Attempt, instants: Range<usize>) -> Vec<Guess> {
        let mut guesses = Vec::new();
        let is_unused = |&number: &usize| attempt.guesses.iter().all(|it| it.number != number);
        for number in (0..self.unknown.len()).filter(is_unused) {
            let possible = instants.clone().filter(|&instant| instant >= self.unknown[number].0);
            guesses.extend(possible.map(|instant| Guess { instant, number }));
        }
        guesses.sort_by_key(|guess| Reverse(guess.instant - self.unknown[guess.number].0));
        guesses
    }

    /// Gives an attempt the trees from before its start, which it did not keep.
    fn rewind(&self, attempt: &mut Attempt) {
        let (mut tree, mut trees) = (Tree::default(), Vec::new());
        for (instant, records) in self.instants[..attempt.start].iter().enumerate() {
            let fits = self.apply_at(instant, &attempt.guesses, &mut tree);
            trees.push(tree.clone());
            assert!(
                fits && records.iter().all(|record| replay(&mut tree, record)),
                "it fitted once"
            );
        }
        attempt.trees.splice(..0, trees);
        attempt.start = 0;
    }

    /// Applies those of `guesses` that come just before `instant`, and says whether all succeed.
    fn apply_at(&self, instant: usize, guesses: &[Guess], tree: &mut Tree) -> bool {
        let mut writes =
            guesses.iter().filter(|it| it.instant == instant).map(|it| self.unknown[it.number].1);
        writes.all(|write| tree.apply(&write.user, &write.op).is_ok())
    }

    fn guess(&mut self, rank: Rank, attempt: &Attempt, guess: Guess) {
        let mut tree = attempt.trees[guess.instant - attempt.start].clone();
        if self.apply_at(guess.instant, &[guess], &mut tree) {
            let mut guesses = attempt.guesses.clone();
            guesses.insert(guesses.partition_point(|it| it.instant <= guess.instant), guess);
            self.attempt(Some(rank), guesses, guess.instant, tree);
        }
    }

    /// Replays from `start`. The guesses up to that instant have been applied to `tree`.
    fn attempt(&mut self, parent: Option<Rank>, guesses: Vec<Guess>, start: usize, mut tree: Tree) {
        let numbers: BTreeSet<_> = guesses.iter().map(|guess| guess.number).collect();
        let (mut trees, mut misfit, mut reached) = (Vec::new(), None, start);
        while let Some(records) = self.instants.get(reached)
            && misfit.is_none()
            && (reached == start || self.apply_at(reached, &guesses, &mut tree))
            && let pending = &guesses[guesses.partition_point(|it| it.instant <= reached)..]
            && self
                .visited
                .insert(self.visited.hasher().hash_one((&numbers, pending, reached, &tree)))
        {
            trees.push(tree.clone());
            misfit = records.iter().find_map(|&record| {
                let before = tree.clone();
                (!replay(&mut tree, record)).then_some((before, record))
            });
            reached += usize::from(misfit.is_none());
        }
        let wrong_entries = Reverse(misfit.as_ref().map_or(usize::MAX, wrong_entries));
        let unfinished = parent.filter(|_| reached < self.instants.len());
        let idle_guesses = Reverse(unfinished.map_or(0, |parent| {
            let is_idle = (reached, wrong_entries) <= (parent.reached, parent.wrong_entries);
            parent.idle_guesses.0 + usize::from(is_idle)
        }));
        let rank = Rank { idle_guesses, reached, wrong_entries, serial: self.visited.len() };
        self.attempts.entry(rank).or_insert(Attempt {
            guesses,
            start,
            trees,
            misfit,
            untried: None,
        });
    }
}

fn wrong_entries((tree, record): &(Tree, &Record)) -> usize {
    match (record.result(), tree.clone().apply(&record.user, &record.op)) {
        (Some(Ok(Answer::Listing(listed))), Ok(Answer::Listing(actual))) => {
            let paths = listed.keys().chain(actual.keys());
            paths.filter(|&path| listed.get(path) != actual.get(path)).count()
        }
        _ => usize::MAX,
    }
}

/// An answer has one log time, and that of a move whose target cannot be reached is the target's shard's. The way to
/// the source may have been made later than that. Only [`super::linearizable`] can require that it was open.
fn replay(tree: &mut Tree, record: &Record) -> bool {
    if let (Op::Move { to, .. }, Some(Err(no))) = (&record.op, record.result())
        && tree.obstacle(&record.user, to) == Some(*no)
    {
        return true;
    }
    super::replay(tree, record)
}
