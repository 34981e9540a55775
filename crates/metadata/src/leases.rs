//! The coordinator's leader grants leases, and holds back what would break one until it has run out.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_net::{Context, Router};
use tidewater_protocol::lease::{HONOURED_FOR, Lease, Step};
use tidewater_protocol::write::Op;
use tidewater_protocol::{DirId, Failure, GroupId, HashMap, MAX_DEPTH, Place};
use tidewater_tree::coordinator;
use tokio::time::{Instant, sleep_until};

use crate::machine::TheCoordinator;
use crate::node::Node;

/// A kernel that holds a name checks no permission, so only steps that anyone may take are leased.
const ANYONE_SEARCHES: u16 = 0o111;

/// For how long a transaction whose decision was not seen is taken to be still under way.
const DOUBT: Duration = Duration::from_secs(3);

const MAX_LEASES: usize = 1 << 16;

#[derive(Default)]
pub struct Leases(Mutex<Book>);

#[derive(Default)]
struct Book {
    /// The term that this node last led in, and when it first acted in it.
    reign: Option<(u64, Instant)>,
    granted: HashMap<Step, Instant>,
    /// How many open transactions want each step. `None` is all steps.
    barred: HashMap<Option<Step>, usize>,
    none_before: Option<Instant>,
}

/// Keeps some steps from being leased.
pub struct Bar<'a> {
    leases: &'a Leases,
    steps: Vec<Option<Step>>,
    pub is_decided: bool,
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, Node::lease);
}

impl Node {
    async fn lease(
        self: Arc<Self>,
        _: Context,
        call: Lease,
    ) -> Result<Vec<Option<DirId>>, Failure> {
        self.reign_began()?;
        self.host.confirm(GroupId::Coordinator).await?;
        self.reign_began()?;
        self.read(TheCoordinator, |_, state, _| {
            let mut book = self.leases.0.lock();
            let grant = |step: Step| {
                let access = coordinator::access(state, step.0)?;
                let is_open = access.is_some_and(|it| it.mode & ANYONE_SEARCHES == ANYONE_SEARCHES);
                Ok(coordinator::child(state, step.0, &step.1)?
                    .filter(|_| is_open && book.grant(step)))
            };
            call.0.into_iter().take(MAX_DEPTH).map(grant).collect()
        })
    }

    /// Waits until no lease stands in the way of `op`. An earlier leader's are not known by name.
    pub async fn outwait_leases(&self, op: &Op) -> Result<Bar<'_>, Failure> {
        let step = |place: &Place| Some((place.dir.id, place.name.clone()));
        let steps = match op {
            Op::Move { from, to, .. } => vec![step(from), step(to)],
            Op::RemoveDir { at } => vec![step(at)],
            Op::ChangeDir { .. } => vec![None],
            _ => Vec::new(),
        };
        let inherited = self.reign_began()? + HONOURED_FOR;
        let ends = steps.iter().filter_map(|step| self.leases.0.lock().bar(step));
        let end = ends.fold(inherited, Instant::max);
        let bar = Bar { leases: &self.leases, steps, is_decided: false };
        if end > Instant::now() {
            sleep_until(end).await;
        }
        Ok(bar)
    }

    fn reign_began(&self) -> Result<Instant, Failure> {
        self.require_leader(GroupId::Coordinator)?;
        let term = self.host.seats().borrow().get(&GroupId::Coordinator).map_or(0, |it| it.term);
        let mut book = self.leases.0.lock();
        if let Some((_, began)) = book.reign.filter(|&(known, _)| known == term) {
            return Ok(began);
        }
        let now = Instant::now();
        (book.reign, book.none_before) = (Some((term, now)), Some(now + DOUBT));
        Ok(now)
    }
}

impl Book {
    fn grant(&mut self, step: Step) -> bool {
        let now = Instant::now();
        if self.granted.len() >= MAX_LEASES {
            self.granted.retain(|_, end| *end > now);
        }
        let is_barred = [None, Some(step.clone())].iter().any(|it| self.barred.contains_key(it));
        let is_free = !is_barred && self.none_before < Some(now) && self.granted.len() < MAX_LEASES;
        if is_free {
            self.granted.insert(step, now + HONOURED_FOR);
        }
        is_free
    }

    /// Returns when the last lease on it ends.
    fn bar(&mut self, step: &Option<Step>) -> Option<Instant> {
        *self.barred.entry(step.clone()).or_default() += 1;
        match step {
            Some(step) => self.granted.get(step).copied(),
            None => self.granted.values().max().copied(),
        }
    }
}

impl Drop for Bar<'_> {
    fn drop(&mut self) {
        let mut book = self.leases.0.lock();
        for step in self.steps.drain(..) {
            if let Some(count) = book.barred.remove(&step).filter(|&count| count > 1) {
                book.barred.insert(step, count - 1);
            }
        }
        if !self.is_decided {
            book.none_before = Some(Instant::now() + DOUBT);
        }
    }
}
