//! Has porcupine look for an order of calls, each within its bounds, that the model agrees with.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use porcupine_rs::{CheckResult, Model, Operation};
use tidewater_protocol::User;

use crate::history::{Answer, Listing, Op, Record};
use crate::model::Tree;

/// The search is exponential in the number of unknown outcomes. One that takes this long fails.
const PATIENCE: Duration = Duration::from_secs(60);

/// Later than every call.
const END: i64 = i64::MAX - 1;

/// The calls to explain.
#[derive(Default)]
pub struct Search(Vec<Operation<Reference>>);

#[derive(Debug, Clone)]
enum Step {
    Answered(Arc<Record>),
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
    has_ended: bool,
}

/// A listing whose names may each have been read at another instant.
///
/// As one step for each name, the search would try them in every order. Instead each name is ticked
/// off at the first instant when the tree agrees with it, which is never worse than a later one.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Watched {
    user: User,
    path: String,
    recursive: bool,
    listing: Arc<Listing>,
    /// The paths that the tree has disagreed on all along, once it could be listed at all.
    disputed: Option<BTreeSet<String>>,
}

impl Search {
    /// An answered call, which took effect between two ticks.
    pub fn between(&mut self, from: i64, to: i64, record: &Record) {
        self.push(from, to, Step::Answered(Arc::new(record.clone())));
    }

    /// A write that took effect after that tick, or never.
    pub fn perhaps_after(&mut self, from: i64, record: &Record) {
        self.push(from, END + 1, Step::Unknown(Arc::new(record.clone())));
    }

    /// A listing that read each name at some time between two ticks.
    pub fn name_by_name(&mut self, from: i64, to: i64, record: &Record) {
        let (Op::List { path, recursive }, Some(Ok(Answer::Listing(listing)))) =
            (record.op.clone(), record.result().cloned())
        else {
            return self.between(from, to, record);
        };
        let (id, user, listing) = (self.0.len(), record.user.clone(), Arc::new(listing));
        let watched = Watched { user, path, recursive, listing, disputed: None };
        self.push(from, from, Step::ListingBegins(id, watched));
        self.push(to.max(from + 1), to.max(from + 1), Step::ListingEnds(id, record.clone().into()));
    }

    fn push(&mut self, call_time: i64, return_time: i64, op: Step) {
        self.0.push(Operation { client_id: None, call_time, return_time, op, metadata: None });
    }

    /// Says which call cannot be explained, if there is one.
    pub fn run(mut self) -> Result<(), String> {
        self.push(END, END, Step::End);
        match porcupine_rs::check_operations_timeout(&self.0, PATIENCE) {
            CheckResult::Ok => Ok(()),
            CheckResult::Illegal => Err(self.explain()),
            CheckResult::Unknown => Err(format!("undecided, but probably {}", self.explain())),
        }
    }

    /// Follows the order that got furthest, and describes the first call that it left out.
    fn explain(&self) -> String {
        let (_, info) = porcupine_rs::check_operations_info_timeout(&self.0, PATIENCE);
        let orders = info.partial_linearizations.into_iter().flatten();
        let order = orders.max_by_key(Vec::len).unwrap_or_default();
        let step = |state, &index: &usize| Reference::step(&state, &self.0[index].op).1;
        let mut state = order.iter().fold(State::default(), step);
        let left_out = self.0.iter().enumerate().filter(|(index, _)| !order.contains(index));
        match left_out.min_by_key(|(_, operation)| operation.return_time).map(|(_, o)| &o.op) {
            Some(Step::Answered(record) | Step::ListingEnds(_, record)) => {
                let expected = match state.tree.apply(&record.user, &record.op) {
                    Ok(answer) => answer.to_string(),
                    Err(no) => format!("{no:?}"),
                };
                format!("\n  {record}\n  where the model says {expected}")
            }
            _ => "the search ran out of time".into(),
        }
    }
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
        let fits = state.take(step);
        let State { tree, listings, .. } = &mut state;
        listings.retain(|_, watched| !watched.is_explained_after(tree));
        (fits, state)
    }
}

impl State {
    fn take(&mut self, step: &Step) -> bool {
        match step {
            Step::Answered(record) => self.explains(record),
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

    fn explains(&mut self, record: &Record) -> bool {
        // A move walks its two paths one after the other, as on Linux. What stopped the second
        // walk is a true answer even if the first would fail by now.
        if let (Op::Move { to, .. }, Some(Err(no))) = (&record.op, record.result())
            && self.tree.obstacle(&record.user, to) == Some(*no)
        {
            return true;
        }
        record.result() == Some(&self.tree.apply(&record.user, &record.op))
    }
}

impl Watched {
    fn is_explained_after(&mut self, tree: &Tree) -> bool {
        let Ok(actual) = tree.list(&self.user, &self.path, self.recursive) else { return false };
        let all = || actual.keys().chain(self.listing.keys()).cloned().collect();
        let disputed = self.disputed.get_or_insert_with(all);
        disputed.retain(|path| actual.get(path) != self.listing.get(path));
        disputed.is_empty()
    }
}
