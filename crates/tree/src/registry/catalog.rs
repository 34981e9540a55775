//! The replicated catalog of disks and volumes, and the rules for changing it.

use std::collections::{BTreeMap, BTreeSet};

use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};
use tidewater_protocol::generation::Generation;
use tidewater_protocol::losses::{Losses, ReportLosses};
use tidewater_protocol::placement::{DiskClass, Placement};
use tidewater_protocol::receipt::ReceiptKey;
use tidewater_protocol::registry::{AcceptDisks, ConfirmSite, Drain, Succeed};
use tidewater_protocol::volume::{DiskAt, Epoch, Geometry, Site, Successor, Volume};
use tidewater_protocol::{ClusterMap, DiskId, NodeId, RegionId, VolumeId};
use tidewater_store::{Fault, State};

use super::losses::LossTable;
use super::racks::Racks;
use crate::table::{Cell, Table};

const DISKS: Table<DiskId, Disk> = Table::new(b'd');
const VOLUMES: Table<VolumeId, (u64, Volume)> = Table::new(b'v');

/// Every disk that was ever enrolled or accepted, with its last node. A row outlasts its disk, so that a
/// disk that was given up for dead is known when it returns.
const ACCEPTED: Table<DiskId, NodeId> = Table::new(b'a');

const RECEIPT_KEY: Cell<ReceiptKey> = Table::new(b'k');

/// A logged change to the catalog. One that no longer fits when it is applied changes nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum Amendment {
    /// Takes in a disk.
    Enrol {
        at: DiskAt,
        region: RegionId,
        capacity_bytes: u64,
        on_probation: bool,
        class: DiskClass,
    },
    /// Drops a disk that no volume involves.
    Forget(DiskId),
    /// Adds a volume, if `id` is the next.
    Open { id: VolumeId, geometry: Geometry, placement: Placement },
    /// Gives a volume its first disks in a region.
    Place { volume: VolumeId, region: RegionId, disks: Vec<DiskAt>, class: DiskClass },
    /// Replaces the successors of a site that is still at `epoch`.
    Appoint { volume: VolumeId, region: RegionId, epoch: Epoch, successors: Vec<Successor> },
    /// The call of that name.
    Succeed(Succeed),
    /// The call of that name.
    Drain(Drain),
    /// The call of that name. It changes nothing, but its answer has a place in the log.
    ConfirmSite(ConfirmSite),
    /// The call of that name.
    AcceptDisks(AcceptDisks),
    /// The call of that name.
    ReportLosses(ReportLosses),
    /// Ends the probation of a disk.
    Trust(DiskId),
    /// Notes that a disk has reached a generation.
    Advance(DiskId, Generation),
    /// Notes that a disk, which had reached `generation`, is now in another machine of its region.
    Relocate { to: DiskAt, generation: Generation },
    /// Gives the cluster its key, unless it has one.
    DrawKey(ReceiptKey),
    /// Notes that a disk's node now gives it another class.
    Classify(DiskId, DiskClass),
    /// Demotes or promotes a site. Its disks are then relieved one by one.
    Reclass { volume: VolumeId, region: RegionId, class: DiskClass },
}

/// What applying an [`Amendment`] came to.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Amended {
    /// It took effect.
    Done,
    /// It did not, for this reason.
    Refused(String),
}

/// What is logged about a disk. Its health and use are not: see [`Census`](super::Census).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Disk {
    pub at: DiskAt,
    pub region: RegionId,
    /// Its size when it was enrolled.
    pub capacity_bytes: u64,
    pub draining: bool,
    /// Whether it came while another disk of its node was missing, and not long ago. If the other was
    /// only not mounted, this one will vanish when that is put right.
    pub on_probation: bool,
    /// A generation that it has reached. A replica may have heard of a later one.
    pub generation: Generation,
    pub class: DiskClass,
}

impl Disk {
    pub fn new(at: DiskAt, region: RegionId, capacity_bytes: u64, on_probation: bool) -> Disk {
        let (generation, class) = Default::default();
        Disk { at, region, capacity_bytes, draining: false, on_probation, generation, class }
    }
}

/// The volumes that involve one disk.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Load {
    /// In the order of their ids.
    pub volumes: Vec<VolumeId>,
    /// How many of each geometry it will be listed in once all successors are complete.
    pub places: [u32; Geometry::ALL.len()],
    /// How many it is a successor in.
    pub incoming: u32,
}

/// Every disk and volume, in memory, with the indexes that spare the planner a scan. The tables
/// that grow with the cluster are persistent ones, which clones share.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Catalog {
    disks: OrdMap<DiskId, Disk>,
    accepted: OrdMap<DiskId, NodeId>,
    accepted_by_node: OrdSet<DiskAt>,
    losses: LossTable,
    pub(super) receipt_key: Option<ReceiptKey>,
    /// Indexed by id. Each volume comes with the version of the catalog that last changed it.
    volumes: Vector<(u64, Volume)>,
    by_version: OrdMap<u64, VolumeId>,
    by_geometry: [Vec<VolumeId>; Geometry::ALL.len()],
    by_placement: BTreeMap<(Placement, Geometry), Vec<VolumeId>>,
    pub(super) racks: Racks,
    /// The size of the disks of each class.
    class_bytes: [u128; 2],
    loads: imbl::HashMap<DiskId, Load>,
    /// How many sites there are of each kind.
    sites: BTreeMap<(RegionId, Geometry), usize>,
    /// The sites that have successors.
    moving: BTreeSet<(RegionId, VolumeId)>,
    /// The sites that have two blocks of a span in one machine.
    colocated: BTreeSet<(RegionId, VolumeId)>,
    /// The sites that would not outlast the loss of a rack.
    exposed: BTreeSet<(RegionId, VolumeId)>,
    /// The sites that list a disk of another class than their own.
    misclassed: BTreeSet<(RegionId, Geometry, DiskClass, VolumeId)>,
    /// The sites that are of flash, and are on it.
    on_flash: BTreeSet<(RegionId, Geometry, Placement, VolumeId)>,
}

impl Catalog {
    /// Reads the catalog back from the keys that [`Catalog::apply`] wrote.
    pub fn load(state: &dyn State, map: &ClusterMap) -> Result<Catalog, Fault> {
        let disks = DISKS.all(state).collect::<Result<OrdMap<DiskId, Disk>, _>>()?;
        let (losses, receipt_key) = (LossTable::load(state)?, RECEIPT_KEY.get(state, &())?);
        let mut catalog = Catalog { disks, losses, receipt_key, ..Catalog::default() };
        catalog.racks = Racks::of(map);
        for row in ACCEPTED.all(state) {
            let (disk, node) = row?;
            catalog.index_accepted(DiskAt { node, disk });
        }
        for disk in catalog.disks.values() {
            catalog.class_bytes[disk.class as usize] += u128::from(disk.capacity_bytes);
        }
        for row in VOLUMES.all(state) {
            let (_, (version, volume)) = row?;
            if volume.id != catalog.next_id() {
                return Err(Fault(format!("volume {} is missing", catalog.next_id())));
            }
            catalog.insert(version, volume);
        }
        Ok(catalog)
    }

    /// Applies one amendment, here and in `state`.
    pub fn apply(&mut self, state: &mut dyn State, amendment: Amendment) -> Amended {
        let result = match amendment {
            Amendment::Enrol { at, region, capacity_bytes, on_probation, class } => self.enrol(
                state,
                Disk { class, ..Disk::new(at, region, capacity_bytes, on_probation) },
            ),
            Amendment::Trust(id) => self.change_disk(state, id, |disk| disk.on_probation = false),
            Amendment::Advance(id, generation) => self.advance(state, id, generation),
            Amendment::Relocate { to, generation } => {
                self.advance(state, to.disk, generation).and_then(|()| self.relocate(state, to))
            }
            Amendment::DrawKey(key) => {
                RECEIPT_KEY.put(state, &(), self.receipt_key.get_or_insert(key));
                Ok(())
            }
            Amendment::Forget(disk) => self.forget(state, disk),
            Amendment::Classify(id, class) => {
                self.reindexing([id], |it| it.change_disk(state, id, |disk| disk.class = class))
            }
            Amendment::Reclass { volume, region, class } => {
                self.reclass(state, volume, region, class)
            }
            Amendment::Open { id, geometry, placement } => {
                self.open(state, Volume { id, geometry, sites: BTreeMap::new(), placement })
            }
            Amendment::Place { volume, region, disks, class } => {
                self.change_site(state, volume, region, |site| match site {
                    None => Ok((disks, Vec::new(), class)),
                    Some(_) => Err("the volume has its disks already"),
                })
            }
            Amendment::Appoint { volume, region, epoch, successors } => {
                self.change_site(state, volume, region, |site| {
                    let site =
                        site.filter(|site| site.epoch == epoch).ok_or("the epoch is over")?;
                    Ok((site.disks.clone(), successors, site.class))
                })
            }
            Amendment::Succeed(call) => {
                self.change_site(state, call.volume, call.region, |site| succeed(site, &call))
            }
            Amendment::Drain(call) => self.drain(state, &call),
            Amendment::ConfirmSite(ConfirmSite { volume, region, epoch }) => {
                let site = self.site(volume, region).filter(|site| site.epoch == epoch);
                site.map(drop).ok_or("the epoch is over".into())
            }
            Amendment::AcceptDisks(AcceptDisks(disks)) => {
                disks.into_iter().for_each(|at| self.accept(state, at));
                Ok(())
            }
            Amendment::ReportLosses(report) => {
                let (volumes, region) = (&self.volumes, report.region);
                let epoch_of =
                    |id: VolumeId| Some(volumes.get(id.0 as usize)?.1.sites.get(&region)?.epoch);
                self.losses.apply(state, report, epoch_of);
                Ok(())
            }
        };
        result.map_or_else(Amended::Refused, |()| Amended::Done)
    }

    fn enrol(&mut self, state: &mut dyn State, disk: Disk) -> Result<(), String> {
        if self.disks.contains_key(&disk.at.disk) {
            return Err(format!("disk {} is enrolled already", disk.at.disk));
        }
        self.accept(state, disk.at);
        self.store_disk(state, disk);
        Ok(())
    }

    fn change_disk(
        &mut self,
        state: &mut dyn State,
        id: DiskId,
        change: impl FnOnce(&mut Disk),
    ) -> Result<(), String> {
        let mut disk = *self.disks.get(&id).ok_or_else(|| format!("there is no disk {id}"))?;
        change(&mut disk);
        self.store_disk(state, disk);
        Ok(())
    }

    fn advance(&mut self, state: &mut dyn State, id: DiskId, to: Generation) -> Result<(), String> {
        self.change_disk(state, id, |disk| disk.generation = disk.generation.max(to))
    }

    /// The disk keeps its places, even if a machine then has two blocks of a span. To refuse it would
    /// only keep its blocks from readers and from repair.
    fn relocate(&mut self, state: &mut dyn State, to: DiskAt) -> Result<(), String> {
        self.change_disk(state, to.disk, |disk| disk.at = to)?;
        self.accept(state, to);
        for id in self.load_of(to.disk).volumes.clone() {
            let mut volume = self.volumes[id.0 as usize].1.clone();
            for site in volume.sites.values_mut().filter(|site| site.involves(to.disk)) {
                site.epoch = site.epoch.next();
                let successors = site.successors.iter_mut().map(|next| &mut next.at);
                let holders = site.disks.iter_mut().chain(successors);
                holders.filter(|at| at.disk == to.disk).for_each(|at| *at = to);
            }
            self.store_volume(state, volume);
        }
        Ok(())
    }

    fn accept(&mut self, state: &mut dyn State, at: DiskAt) {
        ACCEPTED.put(state, &at.disk, &at.node);
        self.index_accepted(at);
    }

    fn index_accepted(&mut self, at: DiskAt) {
        if let Some(node) = self.accepted.insert(at.disk, at.node) {
            self.accepted_by_node.remove(&DiskAt { node, ..at });
        }
        self.accepted_by_node.insert(at);
    }

    /// Whether a disk can be enrolled without an operator: it is known, or its node has never had one.
    pub(super) fn welcomes(&self, at: DiskAt) -> bool {
        self.accepted.contains_key(&at.disk) || self.accepted_on(at.node).next().is_none()
    }

    /// Every disk that a node has had, unless another has had it since.
    pub(super) fn accepted_on(&self, node: NodeId) -> impl Iterator<Item = DiskAt> {
        let at = |disk| DiskAt { node, disk: DiskId(disk) };
        self.accepted_by_node.range(at(0)..=at(u64::MAX)).copied()
    }

    pub(super) fn losses(&self, region: RegionId) -> &Losses {
        self.losses.of(region)
    }

    fn forget(&mut self, state: &mut dyn State, disk: DiskId) -> Result<(), String> {
        if self.loads.contains_key(&disk) {
            return Err(format!("disk {disk} is in use"));
        }
        self.remove_disk(disk);
        DISKS.delete(state, &disk);
        Ok(())
    }

    /// The disks stay as they are, and so does the epoch.
    fn reclass(
        &mut self,
        state: &mut dyn State,
        id: VolumeId,
        region: RegionId,
        class: DiskClass,
    ) -> Result<(), String> {
        let mut volume = self.volume(id).ok_or("there is no such volume")?.clone();
        volume.sites.get_mut(&region).ok_or("there is no such site")?.class = class;
        self.store_volume(state, volume);
        Ok(())
    }

    /// Takes the racks of a new map.
    pub(super) fn follow_racks(&mut self, map: &ClusterMap) {
        let racks = Racks::of(map);
        if racks != self.racks {
            let has_moved = |at: &DiskAt| racks.rack(at.node) != self.racks.rack(at.node);
            let moved: Vec<_> =
                self.disks().map(|disk| disk.at).filter(has_moved).map(|at| at.disk).collect();
            self.reindexing(moved, |catalog| catalog.racks = racks);
        }
    }

    /// Makes a change that bears on how the volumes of `disks` are indexed.
    fn reindexing<T>(
        &mut self,
        disks: impl IntoIterator<Item = DiskId>,
        change: impl FnOnce(&mut Catalog) -> T,
    ) -> T {
        let ids: BTreeSet<_> = disks.into_iter().flat_map(|it| &self.load_of(it).volumes).collect();
        let volumes: Vec<_> = ids.into_iter().filter_map(|&id| self.volume(id)).cloned().collect();
        let result = change(self);
        for volume in &volumes {
            volume.sites.keys().for_each(|&region| self.index_placing(volume, region));
        }
        result
    }

    fn index_placing(&mut self, volume: &Volume, region: RegionId) {
        let Volume { id, geometry, placement, .. } = *volume;
        let site = &volume.sites[&region];
        let is_exposed = self.racks.exposed(geometry, site).next().is_some();
        set_member(&mut self.exposed, (region, id), is_exposed);
        let is_misclassed = site.disks.iter().any(|at| self.class_of(at.disk) != Some(site.class));
        for class in [DiskClass::Spinning, DiskClass::Flash] {
            let is_member = is_misclassed && class == site.class;
            set_member(&mut self.misclassed, (region, geometry, class, id), is_member);
        }
        let is_on_flash = !is_misclassed && site.class == DiskClass::Flash;
        set_member(&mut self.on_flash, (region, geometry, placement, id), is_on_flash);
    }

    fn open(&mut self, state: &mut dyn State, volume: Volume) -> Result<(), String> {
        if volume.id != self.next_id() {
            return Err(format!("the next volume is {}", self.next_id()));
        }
        self.store_volume(state, volume);
        Ok(())
    }

    /// Every choice of disks for a site comes through here, so each gets a new epoch and the same checks.
    fn change_site(
        &mut self,
        state: &mut dyn State,
        id: VolumeId,
        region: RegionId,
        change: impl FnOnce(Option<&Site>) -> Result<Choice, &'static str>,
    ) -> Result<(), String> {
        let mut volume = self.volume(id).ok_or("there is no such volume")?.clone();
        let old = volume.sites.get(&region);
        let (disks, successors, class) = change(old)?;
        let epoch = old.map_or(Epoch::default(), |site| site.epoch).next();
        let site = Site { epoch, disks, successors, class };
        let enrolled = |at: DiskAt| {
            self.disks.get(&at.disk).is_some_and(|disk| disk.at == at && disk.region == region)
        };
        if !site.holders().all(|(_, at)| enrolled(at)) || !is_sound(&site, old, volume.geometry) {
            return Err(
                "a site needs a disk of its region for each block, on distinct machines".into()
            );
        }
        volume.sites.insert(region, site);
        self.store_volume(state, volume);
        Ok(())
    }

    fn drain(&mut self, state: &mut dyn State, call: &Drain) -> Result<(), String> {
        let find = |id| self.disks.get(id).copied().ok_or_else(|| format!("there is no disk {id}"));
        let disks = call.disks.iter().map(find).collect::<Result<Vec<_>, _>>()?;
        if call.draining {
            for region in disks.iter().map(|disk| disk.region).collect::<BTreeSet<_>>() {
                self.check_machines(region, |disk| !call.disks.contains(&disk.at.disk))?;
            }
        }
        for disk in disks {
            self.store_disk(state, Disk { draining: call.draining, ..disk });
        }
        Ok(())
    }

    /// Checks that the disks that are `kept`, and not draining, can hold every site of `region`.
    pub(super) fn check_machines(
        &self,
        region: RegionId,
        kept: impl Fn(&Disk) -> bool,
    ) -> Result<(), String> {
        let kept = self.disks_in(region).filter(|disk| !disk.draining && kept(disk));
        let machines = kept.map(|disk| disk.at.node).collect::<BTreeSet<NodeId>>().len();
        match Geometry::ALL.into_iter().rfind(|&geometry| self.sites(region, geometry) > 0) {
            Some(widest) if machines < widest.width() => {
                let width = widest.width();
                Err(format!("{widest} volumes need {width} machines, and {machines} would be left"))
            }
            _ => Ok(()),
        }
    }

    fn store_disk(&mut self, state: &mut dyn State, disk: Disk) {
        DISKS.put(state, &disk.at.disk, &disk);
        self.remove_disk(disk.at.disk);
        self.class_bytes[disk.class as usize] += u128::from(disk.capacity_bytes);
        self.disks.insert(disk.at.disk, disk);
    }

    fn remove_disk(&mut self, id: DiskId) {
        if let Some(disk) = self.disks.remove(&id) {
            self.class_bytes[disk.class as usize] -= u128::from(disk.capacity_bytes);
        }
    }

    /// Whether most of the cluster's room is on spinning disks.
    pub(super) fn mostly_spins(&self) -> bool {
        self.class_bytes[DiskClass::Spinning as usize] > self.class_bytes[DiskClass::Flash as usize]
    }

    fn store_volume(&mut self, state: &mut dyn State, volume: Volume) {
        let version = self.version() + 1;
        VOLUMES.put(state, &volume.id, &(version, volume.clone()));
        self.insert(version, volume);
    }

    fn insert(&mut self, version: u64, volume: Volume) {
        let id = volume.id;
        let mut old_sites = BTreeMap::new();
        if id == self.next_id() {
            self.by_geometry[volume.geometry as usize].push(id);
            self.by_placement.entry((volume.placement, volume.geometry)).or_default().push(id);
            self.volumes.push_back((version, volume.clone()));
        } else {
            let slot = &mut self.volumes[id.0 as usize];
            let (old_version, old) = std::mem::replace(slot, (version, volume.clone()));
            self.by_version.remove(&old_version);
            old_sites = old.sites;
        }
        self.by_version.insert(version, id);
        for (&region, site) in &volume.sites {
            let old = old_sites.remove(&region);
            if old.as_ref() != Some(site) {
                self.index_site(&volume, region, old.as_ref());
                self.index_placing(&volume, region);
            }
        }
        assert!(old_sites.is_empty(), "a volume never loses a site");
    }

    /// Brings the indexes up to date with a site. Only the disks whose roles have changed are touched.
    fn index_site(&mut self, volume: &Volume, region: RegionId, old: Option<&Site>) {
        let (site, key) = (&volume.sites[&region], (region, volume.id));
        *self.sites.entry((region, volume.geometry)).or_default() += usize::from(old.is_none());
        set_member(&mut self.moving, key, !site.successors.is_empty());
        set_member(&mut self.colocated, key, site.colocated().next().is_some());

        let (before, after) = (old.map(roles).unwrap_or_default(), roles(site));
        for role in before.iter().filter(|role| !after.contains(role)) {
            let load = self.loads.get_mut(&role.disk).expect("a holder has a load");
            load.incoming -= u32::from(role.is_successor);
            load.places[volume.geometry as usize] -= u32::from(role.stays);
            load.volumes.retain(|&other| other != volume.id);
            if load.volumes.is_empty() {
                self.loads.remove(&role.disk);
            }
        }
        for role in after.iter().filter(|role| !before.contains(role)) {
            let load = self.loads.entry(role.disk).or_default();
            load.incoming += u32::from(role.is_successor);
            load.places[volume.geometry as usize] += u32::from(role.stays);
            load.volumes.insert(load.volumes.partition_point(|&it| it < volume.id), volume.id);
        }
    }

    /// The version of the last change to a volume.
    pub(super) fn version(&self) -> u64 {
        self.by_version.get_max().map_or(0, |&(version, _)| version)
    }

    /// The volumes that changed after `version`, each with the version that it changed in.
    pub(super) fn changes(&self, version: u64) -> impl Iterator<Item = &(u64, Volume)> {
        let later = self.by_version.range(version.saturating_add(1)..);
        later.map(|(_, id)| &self.volumes[id.0 as usize])
    }

    pub(super) fn next_id(&self) -> VolumeId {
        VolumeId(self.volumes.len() as u32)
    }

    pub(super) fn volume(&self, id: VolumeId) -> Option<&Volume> {
        self.volumes.get(id.0 as usize).map(|(_, volume)| volume)
    }

    pub(super) fn site(&self, id: VolumeId, region: RegionId) -> Option<&Site> {
        self.volume(id)?.sites.get(&region)
    }

    pub(super) fn volumes_of(&self, geometry: Geometry) -> &[VolumeId] {
        &self.by_geometry[geometry as usize]
    }

    pub(super) fn volumes_for(&self, placement: Placement, geometry: Geometry) -> &[VolumeId] {
        self.by_placement.get(&(placement, geometry)).map_or(&[], Vec::as_slice)
    }

    /// The volumes whose site in `region` is on flash, from `from` round to the one before.
    pub(super) fn on_flash(
        &self,
        region: RegionId,
        (placement, geometry): (Placement, Geometry),
        from: VolumeId,
    ) -> impl Iterator<Item = VolumeId> {
        let key = |id| (region, geometry, placement, id);
        let later = self.on_flash.range(key(from)..=key(VolumeId(u32::MAX)));
        later.chain(self.on_flash.range(key(VolumeId(0))..key(from))).map(|&(.., id)| id)
    }

    /// The volumes whose site in `region` is of `class`, and lists a disk that is not.
    pub(super) fn misclassed(
        &self,
        region: RegionId,
        geometry: Geometry,
        class: DiskClass,
    ) -> impl Iterator<Item = VolumeId> {
        let key = |id| (region, geometry, class, VolumeId(id));
        self.misclassed.range(key(0)..=key(u32::MAX)).map(|&(.., id)| id)
    }

    /// The volumes whose site in `region` would not outlast the loss of a rack.
    pub(super) fn exposed(&self, region: RegionId) -> impl Iterator<Item = VolumeId> {
        volumes_in(&self.exposed, region)
    }

    pub(super) fn is_exposed(&self, id: VolumeId, region: RegionId) -> bool {
        self.exposed.contains(&(region, id))
    }

    pub(super) fn class_of(&self, id: DiskId) -> Option<DiskClass> {
        self.disk(id).map(|disk| disk.class)
    }

    /// How many volumes of `geometry` have a site in `region`.
    pub(super) fn sites(&self, region: RegionId, geometry: Geometry) -> usize {
        self.sites.get(&(region, geometry)).copied().unwrap_or(0)
    }

    /// The volumes whose site in `region` has successors.
    pub(super) fn moving(&self, region: RegionId) -> impl Iterator<Item = VolumeId> {
        volumes_in(&self.moving, region)
    }

    /// The volumes whose site in `region` has two blocks of a span in one machine.
    pub(super) fn colocated(&self, region: RegionId) -> impl Iterator<Item = VolumeId> {
        volumes_in(&self.colocated, region)
    }

    pub(super) fn disk(&self, id: DiskId) -> Option<&Disk> {
        self.disks.get(&id)
    }

    pub(super) fn disks(&self) -> impl ExactSizeIterator<Item = &Disk> {
        self.disks.values()
    }

    pub(super) fn disks_in(&self, region: RegionId) -> impl Iterator<Item = &Disk> {
        self.disks().filter(move |disk| disk.region == region)
    }

    pub(super) fn load_of(&self, disk: DiskId) -> &Load {
        static IDLE: Load = Load { volumes: Vec::new(), places: [0; _], incoming: 0 };
        self.loads.get(&disk).unwrap_or(&IDLE)
    }
}

/// What a site is to one of its disks.
#[derive(PartialEq, Eq)]
struct Role {
    disk: DiskId,
    is_successor: bool,
    /// Whether the disk will be listed once all successors are complete.
    stays: bool,
}

fn roles(site: &Site) -> Vec<Role> {
    let role = |(index, at): (usize, DiskAt)| {
        let successor = site.successor(index).map(|next| next.at);
        let (is_successor, stays) = (successor == Some(at), successor.is_none_or(|it| it == at));
        Role { disk: at.disk, is_successor, stays }
    };
    site.holders().map(role).collect()
}

/// The disks, the successors and the class of a site.
type Choice = (Vec<DiskAt>, Vec<Successor>, DiskClass);

/// The site once the successor that `call` names is listed.
fn succeed(site: Option<&Site>, call: &Succeed) -> Result<Choice, &'static str> {
    let Site { mut disks, mut successors, class, .. } =
        site.ok_or("there is no such site")?.clone();
    // Blocks may have passed the disk by if it was dismissed and appointed again since the listing.
    let complete = |next: &Successor| next.at.disk == call.disk && next.since <= call.epoch;
    let position = successors.iter().position(complete).ok_or("it is not that successor")?;
    let next = successors.remove(position);
    disks[usize::from(next.index)] = next.at;
    Ok((disks, successors, class))
}

/// Whether no machine holds two different blocks of a span, now or after any successor is listed,
/// other than on disks that were both in the `old` site.
fn is_sound(site: &Site, old: Option<&Site>, geometry: Geometry) -> bool {
    let is_old = |holder| old.is_some_and(|old| old.holders().any(|it| it == holder));
    let disks: BTreeSet<_> = site.holders().map(|(_, at)| at.disk).collect();
    let indexes: BTreeSet<_> = site.successors.iter().map(|next| next.index).collect();
    site.disks.len() == geometry.width()
        && indexes.len() == site.successors.len()
        && indexes.iter().all(|&index| usize::from(index) < geometry.width())
        && disks.len() == site.holders().count()
        && site.colocated().flatten().all(is_old)
}

fn volumes_in(
    sites: &BTreeSet<(RegionId, VolumeId)>,
    region: RegionId,
) -> impl Iterator<Item = VolumeId> {
    sites.range((region, VolumeId(0))..=(region, VolumeId(u32::MAX))).map(|&(_, id)| id)
}

fn set_member<T: Ord>(set: &mut BTreeSet<T>, value: T, member: bool) {
    if member {
        set.insert(value);
    } else {
        set.remove(&value);
    }
}

pin_tables!(DISKS, VOLUMES, ACCEPTED, RECEIPT_KEY);
