//! The registry: the cluster map, the calendar, the disks and the volumes.
//!
//! The `catalog` of disks and volumes is replicated: it changes only by a logged [`CatalogChange`]. The
//! [`DiskLiveness`] is not: each replica takes its own from heartbeats. A [`StorageView`] reads both, to
//! answer questions and, on the leader, to [plan](StorageView::plan) the next amendments. A plan made
//! from a stale catalog does no harm, because each amendment is checked again when it is applied.
//!
//! A plan, and any answer that looks at every disk, is made from a [`StorageSnapshot`], and so under no lock.

mod catalog;
mod census;
mod disks;
mod drains;
mod forgotten;
mod losses;
mod numbers;
mod plan;
mod pool;
mod racks;
mod survey;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::RegionState;
use tidewater_protocol::calendar::{Calendar, Era};
use tidewater_protocol::codec::Since;
use tidewater_protocol::node::BadMap;
use tidewater_protocol::{ClusterMap, Time};

use self::catalog::Catalog;
pub use self::catalog::{Amended, CatalogChange};
pub use self::census::DiskLiveness;
pub use self::forgotten::ForgottenVolumes;
pub use self::plan::{PlanInputs, log_entries};
use self::racks::Racks;
pub use self::survey::StorageView;
use crate::table::{Cell, Table};

const MAP: Cell<ClusterMap> = Table::new(b'm');
const CALENDAR: Cell<Calendar> = Table::new(b'C');

/// An entry in the registry's log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Replaces the map with a later version that the registry has lost, or that a new epoch began with.
    SetMap(ClusterMap),
    /// Changes disks and volumes.
    Amend(Vec<CatalogChange>),
    /// Corrects the calendar.
    BeginEra(Era),
    /// Makes an operator's change, under the version that [`ClusterMap::version_in`] gives it.
    ChangeMap {
        /// The changed map, with the version after the one that it was made from.
        map: ClusterMap,
        /// The leader's Raft term.
        term: u64,
    },
    /// Has the calendar [make room](Calendar::make_room) for the dates of the retention period, and then corrects it.
    BeginEraInRoom(Since<3, Era>),
}

/// What applying a [`Command`] gives back to whoever proposed it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Output {
    /// The map was taken, or why it was not.
    MapSet(Result<(), BadMap>),
    /// What became of each amendment.
    Amended(Vec<Amended>),
    /// There is nothing to say.
    Done,
}

/// The part of the registry that is also kept in memory. All of it can be loaded from its keys.
#[derive(Debug)]
pub struct Registry {
    map: Arc<ClusterMap>,
    racks: Arc<Racks>,
    calendar: Calendar,
    catalog: Arc<Catalog>,
}

/// The disks and volumes at one instant. It shares its memory with the registry, so taking one copies nothing.
pub struct StorageSnapshot {
    map: Arc<ClusterMap>,
    racks: Arc<Racks>,
    catalog: Arc<Catalog>,
    census: Arc<DiskLiveness>,
}

impl StorageSnapshot {
    /// What it shows.
    pub fn survey(&self) -> StorageView<'_> {
        let StorageSnapshot { map, racks, catalog, census } = self;
        StorageView { map, racks, catalog, census }
    }
}

impl Registry {
    /// Loads the registry of the cluster that was founded with the map `founding`.
    pub fn load(founding: &ClusterMap, state: &dyn State) -> Result<Registry, KvError> {
        let map = MAP.get(state, &())?.unwrap_or_else(|| founding.clone());
        let (racks, mut catalog) = (Arc::new(Racks::new(&map)), Arc::new(Catalog::load(state)?));
        Arc::make_mut(&mut catalog).handle_epoch(map.epoch);
        Ok(Registry { map: Arc::new(map), racks, calendar: CALENDAR.load(state)?, catalog })
    }

    /// Applies the next entry of the log.
    pub fn apply(&mut self, state: &mut dyn State, now: Time, command: Command) -> Output {
        match command {
            Command::SetMap(map) => Output::MapSet(self.set_map(state, now, map, 0)),
            Command::ChangeMap { map, .. } if map.epoch != self.map.epoch => {
                Output::MapSet(Err(BadMap::Invalid("a change of the map keeps its epoch".into())))
            }
            Command::ChangeMap { map, term } => Output::MapSet(self.set_map(state, now, map, term)),
            Command::Amend(amendments) => {
                let catalog = Arc::make_mut(&mut self.catalog);
                Output::Amended(
                    amendments.into_iter().map(|it| catalog.apply(state, now, it)).collect(),
                )
            }
            Command::BeginEraInRoom(era) => {
                self.calendar.make_room(now - self.map.retention, era.map(drop));
                self.apply(state, now, Command::BeginEra(*era))
            }
            Command::BeginEra(era) => {
                self.calendar.begin(era);
                CALENDAR.put(state, &(), &self.calendar);
                Output::Done
            }
        }
    }

    /// The cluster map.
    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    /// The dates of cluster time.
    pub fn calendar(&self) -> &Calendar {
        &self.calendar
    }

    /// The disks and volumes, in the light of what this replica has heard.
    pub fn survey<'a>(&'a self, census: &'a DiskLiveness) -> StorageView<'a> {
        StorageView { map: &self.map, racks: &self.racks, catalog: &self.catalog, census }
    }

    /// The same, to be read elsewhere while the registry goes on changing.
    pub fn snapshot(&self, census: Arc<DiskLiveness>) -> StorageSnapshot {
        let (map, racks, catalog) = (self.map.clone(), self.racks.clone(), self.catalog.clone());
        StorageSnapshot { map, racks, catalog, census }
    }

    /// Lets one [`DiskLiveness::TICK`] pass for `census`.
    pub fn tick(&self, census: &mut DiskLiveness) {
        census.tick(&self.map, &self.catalog);
    }

    fn set_map(
        &mut self,
        state: &mut dyn State,
        now: Time,
        mut map: ClusterMap,
        term: u64,
    ) -> Result<(), BadMap> {
        // It skips versions only if it was made from a map that this registry has lost.
        if map.version <= self.map.version {
            // A call that is repeated finds its own map, though perhaps with other upper digits.
            map.version = map.version_in(self.map.version);
            return if map == *self.map { Ok(()) } else { Err(BadMap::Outdated(self.map.version)) };
        }
        check_successor(&self.map, &map).map_err(BadMap::Invalid)?;
        map.version = map.version_in(term);
        MAP.put(state, &(), &map);
        let catalog = Arc::make_mut(&mut self.catalog);
        catalog.handle_epoch(map.epoch);
        for region in map.region_ids().filter(|&it| self.map.region_state(it) == RegionState::Lost)
        {
            catalog.handle_rejoin(state, now, region);
        }
        (self.racks, self.map) = (Arc::new(Racks::new(&map)), Arc::new(map));
        Ok(())
    }
}

fn check_successor(old: &ClusterMap, new: &ClusterMap) -> Result<(), String> {
    new.validate()?;
    if (new.cluster, new.shards, new.regions.len()) != (old.cluster, old.shards, old.regions.len())
    {
        return Err("a cluster keeps its id, its shards and its regions".into());
    }
    let is_lost = |map: &ClusterMap, id| map.region_state(id) == RegionState::Lost;
    let loses_a_region = new.all_region_ids().any(|id| is_lost(new, id) && !is_lost(old, id));
    if new.epoch <= old.epoch && (new.primary != old.primary || loses_a_region) {
        return Err("only a new epoch changes the primary, or gives up a region".into());
    }
    if new.region_ids().any(|id| old.region_state(id) == RegionState::Retired) {
        return Err("a region that was retired stays so".into());
    }
    if new.level < old.level {
        return Err("an upgrade that was finalized stays so".into());
    }
    if !new.revoked.is_superset(&old.revoked) {
        return Err("a credential that was revoked stays so".into());
    }
    for (id, node) in &new.nodes {
        if old.nodes.get(id).is_some_and(|was| (was.region, was.kind) != (node.region, node.kind)) {
            return Err(format!("node {} cannot change its region or its kind", node.name));
        }
    }
    Ok(())
}

pin_tables!(MAP, CALENDAR);

#[cfg(test)]
tidewater_formats::pin!(Wire, Metadata: |samples| _ = samples.of::<Command>());
