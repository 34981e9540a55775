//! Has porcupine look for an order of calls, each within its bounds, that the model agrees with.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use porcupine_rs::{CheckResult, Model, Operation};
use tidewater_protocol::User;

use super::timeline::{LowerBounds, settle_unknowns};
use super::{Violation, mismatch, replay};
use crate::history::{Answer, Listing, Op, Outcome, Record};
use crate::model::Tree;

/// A search that takes this long fails.
const TIMEOUT: Duration = Duration::from_secs(30);

/// Later than every call.
const END: i64 = i64::MAX - 1;

/// Every write, and every answer in the primary region, took effect at one instant during its call.
///
/// That holds for all of one directory's listing. A tree's counts as one read of each name here, and that
/// it is a snapshot is for the timeline.
pub fn linearizable(history: &[Record]) -> Result<(), Violation> {
    let has_unknowns = history.iter().any(|it| it.outcome == Outcome::Unknown);
    if has_unknowns && has_likely_order(history) {
        return Ok(());
    }
    let search = Search::new(history);
    match search.run() {
        CheckResult::Ok => Ok(()),
        CheckResult::Illegal => Err(Violation(format!("not linearizable:{}", search.explain()))),
        CheckResult::Unknown => Err(Violation(format!("no order was found in {TIMEOUT:?}"))),
    }
}

/// Whether there is an order in which the unknown writes have the places that a timeline gives them.
///
/// The full search is exponential in unknown writes. This one only narrows it, so an order that it
/// finds is an order all the same, and finding none proves nothing.
///
/// A timeline knows nothing of real time. It may explain an answer by a write that had not yet begun,
/// where an earlier write with the same effect is the true cause. So when no order gets past an
/// answer, the writes that began after that answer must follow it in the next timeline. Each round
/// raises a bound, so the rounds end. This is counterexample-guided refinement.
fn has_likely_order(history: &[Record]) -> bool {
    let ended = history.iter().map(|record| record.ended).max().unwrap_or_default();
    let mut bounds = LowerBounds::new();
    while let Ok(settled) = settle_unknowns(history, &bounds) {
        let known = history.iter().filter(|record| record.outcome != Outcome::Unknown).cloned();
        let open_ended = settled.iter().map(|write| Record { ended, ..write.clone() });
        let search = Search::new(&known.chain(open_ended).collect::<Vec<_>>());
        if search.run() == CheckResult::Ok {
            return true;
        }
        let Some((_, stuck)) = search.dead_end() else { return false };
        let is_premature = |it: &&Record| it.began >= stuck.ended && it.time() < stuck.time();
        let (earlier_bounds, time) = (bounds.clone(), stuck.time().unwrap_or_default());
        bounds.extend(settled.iter().filter(is_premature).map(|it| ((it.client, it.began), time)));
        if bounds == earlier_bounds {
            return false;
        }
    }
    false
}

/// Pairs of writes to one path that were under way at once, the earlier by log time first.
///
/// They must keep that order, since the search is exponential in races whose winner shows much later.
fn rivals(history: &[Record]) -> Vec<(usize, usize)> {
    let mut writes: Vec<_> = history.iter().enumerate().filter(|(_, it)| it.is_applied()).collect();
    writes.sort_by_key(|(_, write)| write.began);
    let mut pairs = Vec::new();
    for (position, &(id, write)) in writes.iter().enumerate() {
        let overlapping =
            writes[position + 1..].iter().take_while(|(_, it)| it.began < write.ended);
        for &(other_id, other) in overlapping {
            let share_a_path = write.op.paths().iter().any(|path| other.op.paths().contains(path));
            if share_a_path && write.time() != other.time() {
                pairs.push(if write.time() < other.time() {
                    (id, other_id)
                } else {
                    (other_id, id)
                });
            }
        }
    }
    pairs
}

/// The calls to explain. A call's id is its place in the history.
struct Search(Vec<Operation<Reference>>);

#[derive(Debug, Clone)]
enum Step {
    /// With the pairs of rivals that it is the second and the first of.
    Answered {
        record: Arc<Record>,
        follows: Vec<(usize, usize)>,
        precedes: Vec<(usize, usize)>,
    },
    Unknown(Arc<Record>),
    ListingBegins(usize, Watched),
    ListingEnds(usize, Arc<Record>),
    /// Unknown writes that were never applied go after this.
    End,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct State {
    tree: Tree,
    /// The listings under way that are not yet explained.
    listings: BTreeMap<usize, Watched>,
    /// The pairs of rivals of which only the first has been applied.
    half_done: BTreeSet<(usize, usize)>,
    has_ended: bool,
}

/// A tree's listing, whose names may each have been read at another instant.
///
/// As one step for each name, the search would try them in every order. Instead each name is ticked
/// off at the first instant when the tree agrees with it, which is never worse than a later one.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Watched {
    user: User,
    path: String,
    listing: Arc<Listing>,
    /// The paths that the tree has disagreed on all along, once it could be listed at all.
    disputed: Option<BTreeSet<String>>,
}

impl Search {
    fn new(history: &[Record]) -> Search {
        let (mut search, rivals) = (Search(Vec::new()), rivals(history));
        for (id, record) in history.iter().enumerate().filter(|(_, it)| it.result().is_some()) {
            // Other regions may lag, and a no can come from their own copy of the tree.
            if record.in_primary() == Some(true) || record.is_applied() {
                search.push_answered(id, record, &rivals);
            }
        }
        for record in history.iter().filter(|record| record.outcome == Outcome::Unknown) {
            search.push(bounds(record).0, END + 1, Step::Unknown(record.clone().into()));
        }
        search.push(END, END, Step::End);
        search
    }

    fn push_answered(&mut self, id: usize, record: &Record, rivals: &[(usize, usize)]) {
        let ((began, ended), record) = (bounds(record), Arc::new(record.clone()));
        if let (Op::List { path, recursive: true }, Some(Ok(Answer::Listing(listing)))) =
            (record.op.clone(), record.result().cloned())
        {
            let (user, listing) = (record.user.clone(), Arc::new(listing));
            let watched = Watched { user, path, listing, disputed: None };
            self.push(began, began, Step::ListingBegins(id, watched));
            self.push(ended, ended, Step::ListingEnds(id, record));
        } else {
            let own = rivals.iter().filter(|&&(first, second)| id == first || id == second);
            let (precedes, follows) = own.partition(|&&(first, _)| id == first);
            self.push(began, ended, Step::Answered { record, follows, precedes });
        }
    }

    fn push(&mut self, call_time: i64, return_time: i64, op: Step) {
        self.0.push(Operation { client_id: None, call_time, return_time, op, metadata: None });
    }

    fn run(&self) -> CheckResult {
        if self.fits_in_order_of_return() {
            return CheckResult::Ok;
        }
        porcupine_rs::check_operations_timeout(&self.0, TIMEOUT)
    }

    /// Tries the one order that a history without races has. The search would find it too, but it copies
    /// the tree at each step, which for thousands of files takes the square of their number.
    fn fits_in_order_of_return(&self) -> bool {
        let (mut order, mut state) = (Vec::from_iter(&self.0), State::default());
        order.sort_by_key(|operation| operation.return_time);
        order.into_iter().all(|operation| state.advance(&operation.op))
    }

    fn explain(&self) -> String {
        let dead_end = self.dead_end();
        dead_end.map_or(" the search ran out of time".into(), |(tree, call)| mismatch(tree, call))
    }

    /// The tree after the order that got furthest, and the first call that this order left out.
    fn dead_end(&self) -> Option<(Tree, &Record)> {
        let (_, info) = porcupine_rs::check_operations_info_timeout(&self.0, TIMEOUT);
        let orders = info.partial_linearizations.into_iter().flatten();
        let order = orders.max_by_key(Vec::len).unwrap_or_default();
        let step = |state, &index: &usize| Reference::step(&state, &self.0[index].op).1;
        let state = order.iter().fold(State::default(), step);
        let left_out = self.0.iter().enumerate().filter(|(index, _)| !order.contains(index));
        match left_out.min_by_key(|(_, operation)| operation.return_time).map(|(_, it)| &it.op) {
            Some(Step::Answered { record, .. } | Step::ListingEnds(_, record)) => {
                Some((state.tree, record))
            }
            _ => None,
        }
    }
}

/// The ticks that a call lies between. One that begins at the instant when another ends comes after.
fn bounds(record: &Record) -> (i64, i64) {
    let [began, ended] = [record.began, record.ended].map(|instant| 2 * instant.as_nanos() as i64);
    (began + 1, ended.max(began + 2))
}

#[derive(Debug, Clone)]
struct Reference;

impl Model for Reference {
    type State = State;
    type Op = Step;
    type Metadata = ();

    fn init() -> State {
        State::default()
    }

    fn step(state: &State, step: &Step) -> (bool, State) {
        let mut state = state.clone();
        (state.advance(step), state)
    }
}

impl State {
    fn advance(&mut self, step: &Step) -> bool {
        let fits = self.take(step);
        let State { tree, listings, .. } = self;
        listings.retain(|_, watched| fits && !watched.is_explained_after(tree));
        fits
    }

    fn take(&mut self, step: &Step) -> bool {
        match step {
            Step::Answered { record, follows, precedes } => {
                self.half_done.extend(precedes);
                follows.iter().all(|pair| self.half_done.remove(pair))
                    && replay(&mut self.tree, record)
            }
            // One that would have been told no changes nothing, and can as well wait for the end.
            Step::Unknown(record) => {
                self.has_ended || self.tree.apply(&record.user, &record.op).is_ok()
            }
            Step::ListingBegins(id, watched) => {
                self.listings.insert(*id, watched.clone()).is_none()
            }
            Step::ListingEnds(id, _) => !self.listings.contains_key(id),
            Step::End => !std::mem::replace(&mut self.has_ended, true),
        }
    }
}

impl Watched {
    fn is_explained_after(&mut self, tree: &Tree) -> bool {
        let Ok(actual) = tree.list(&self.user, &self.path, true) else { return false };
        let all = || actual.keys().chain(self.listing.keys()).cloned().collect();
        let disputed = self.disputed.get_or_insert_with(all);
        disputed.retain(|path| actual.get(path) != self.listing.get(path));
        disputed.is_empty()
    }
}
