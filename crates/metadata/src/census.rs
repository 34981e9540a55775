//! This replica's census of disks, and surveys that hold up nobody.
//!
//! A pass over 78,000 disks takes tens of milliseconds, and the node serves shards too. So nothing long
//! is done under a lock, or on a thread that answers calls. Heartbeats wait in an inbox, each tick makes a new
//! census on another thread, and long surveys read that census and a copy of the registry, which is cheap to take.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_protocol::generation::{Generations, ListGenerations};
use tidewater_protocol::registry::Heartbeat;
use tidewater_protocol::volume::{Probe, RegionHealth};
use tidewater_protocol::{Failure, NodeId};
use tidewater_tree::Registry;
use tidewater_tree::registry::{Census, Survey};
use tokio::time::sleep;

use crate::machine::TheRegistry;
use crate::node::Node;

/// A node beats once in two ticks, so more than one of its heartbeats wait only after a stall.
const MAX_WAITING: usize = 4;

type Inbox = BTreeMap<NodeId, Vec<Heartbeat>>;

#[derive(Default)]
pub struct CensusTaker {
    state: Mutex<State>,
    /// Held through each long survey for a caller, so that they take one thread between them. It has
    /// the last answer to `Health`, which every `statfs` asks for, and the census that it came from.
    turn: tokio::sync::Mutex<Option<(Arc<Census>, Vec<RegionHealth>)>>,
}

#[derive(Default)]
struct State {
    census: Arc<Census>,
    inbox: Inbox,
    /// What the next census is being made from.
    counting: Arc<Inbox>,
}

impl CensusTaker {
    pub fn hear(&self, mut heartbeat: Heartbeat) {
        heartbeat.disks.truncate(Heartbeat::MAX_DISKS);
        let mut state = self.state.lock();
        let waiting = state.inbox.entry(heartbeat.node).or_default();
        waiting.truncate(MAX_WAITING - 1);
        waiting.push(heartbeat);
    }

    /// The census as of the last tick.
    pub fn latest(&self) -> Arc<Census> {
        self.state.lock().census.clone()
    }
}

impl Node {
    pub async fn take_census(self: Arc<Self>) {
        loop {
            sleep(Census::TICK).await;
            let (old, heard) = {
                let mut state = self.census.state.lock();
                state.counting = Arc::new(std::mem::take(&mut state.inbox));
                (state.census.clone(), state.counting.clone())
            };
            // A node that holds no replica of the registry has nothing to count.
            let Ok(registry) = self.copy_of_registry() else { continue };
            let (map, node) = (self.map(), self.clone());
            let tick = move || {
                let mut census = Census::clone(&old);
                heard.values().flatten().for_each(|heartbeat| census.hear(&map, heartbeat));
                registry.tick(&mut census);
                let mut state = node.census.state.lock();
                (state.census, state.counting) = (Arc::new(census), Arc::default());
            };
            self.env.blocking(tick).await;
        }
    }

    /// For a question that takes microseconds.
    pub fn survey<R>(&self, read: impl FnOnce(Survey) -> R) -> Result<R, Failure> {
        let census = self.census.latest();
        self.read(TheRegistry, |registry, _, _| Ok(read(registry.survey(&census))))
    }

    /// For one that looks at every disk.
    pub async fn survey_aside<R: Send + 'static>(
        &self,
        read: impl FnOnce(Survey) -> R + Send + 'static,
    ) -> Result<R, Failure> {
        let (registry, census) = (self.copy_of_registry()?, self.census.latest());
        Ok(self.env.blocking(move || read(registry.survey(&census))).await)
    }

    /// The same for a caller, of whom there may be any number.
    pub async fn survey_in_turn<R: Send + 'static>(
        &self,
        read: impl FnOnce(Survey) -> R + Send + 'static,
    ) -> Result<R, Failure> {
        let _turn = self.census.turn.lock().await;
        self.survey_aside(read).await
    }

    /// The health of every region, which is worked out once a tick at most.
    pub async fn health(&self) -> Result<Vec<RegionHealth>, Failure> {
        let asked_at = self.census.latest();
        let mut last = self.census.turn.lock().await;
        let census = self.census.latest();
        // Only a replica has an answer.
        self.survey(|_| ())?;
        let is_fresh = |of: &Arc<Census>| Arc::ptr_eq(of, &asked_at) || Arc::ptr_eq(of, &census);
        if let Some((_, health)) = last.as_ref().filter(|(of, _)| is_fresh(of)) {
            return Ok(health.clone());
        }
        let (regions, from) = (self.map().all_region_ids(), self.region);
        let health = self.survey_aside(move |survey| {
            regions.map(|region| survey.health(region, from, &Probe::default())).collect()
        });
        Ok(last.insert((census, health.await?)).1.clone())
    }

    /// A disk that is rolled back is known by its generation, so this also counts what is in the inbox.
    pub fn generations(&self, call: &ListGenerations) -> Result<Generations, Failure> {
        self.read(TheRegistry, |registry, _, _| {
            let state = self.census.state.lock();
            let mut known = registry.survey(&state.census).generations(call);
            for (&disk, (node, generation)) in &mut known.disks {
                let waiting = [&state.inbox, &state.counting].map(|inbox| inbox.get(node));
                let reports = waiting.into_iter().flatten().flatten().flat_map(|it| &it.disks);
                let heard = reports.filter(|report| report.id == disk).map(|it| it.generation);
                *generation = heard.fold(*generation, Ord::max);
            }
            Ok(known)
        })
    }

    fn copy_of_registry(&self) -> Result<Registry, Failure> {
        self.read(TheRegistry, |registry, _, _| Ok(registry.clone()))
    }
}
