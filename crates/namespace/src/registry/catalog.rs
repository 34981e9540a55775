//! The replicated catalog of disks and volumes, and the rules for changing it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::fast::FixedState;
use imbl::shared_ptr::DefaultSharedPtr;
use imbl::{GenericHashMap, OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::generation::Generation;
use tidewater_protocol::losses::{Losses, ReportLosses};
use tidewater_protocol::registry::{
    AcceptDisks, ConfirmSite, Drain, PassEpoch, SiteEdit, Succeed, VolumeEdit,
};
use tidewater_protocol::volume::{DiskAt, Epoch, Geometry, Site, Successor, Volume};
use tidewater_protocol::{DiskId, NodeId, RegionId, Time, VolumeId};

use super::disks::{Disk, DiskTable, set_member};
use super::losses::LossTable;
use crate::table::Table;

const VOLUMES: Table<VolumeId, (u64, Volume)> = Table::new(b'v');

/// How many edits are kept for the mirrors: about twice those that the loss of 800 disks makes at once.
const MAX_RECENT_EDITS: usize = 1 << 17;

/// No site comes near this epoch, and it leaves room for as many again.
const MAX_PASSED_EPOCH: u32 = 1 << 31;

/// A logged change to the catalog. One that no longer fits when it is applied changes nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum CatalogChange {
    /// Takes in a disk.
    Enrol { at: DiskAt, region: RegionId, capacity_bytes: u64, on_probation: bool },
    /// Drops a disk that no volume involves.
    Forget(DiskId),
    /// Adds a volume, if `id` is the next.
    Open { id: VolumeId, geometry: Geometry },
    /// Gives a volume its first disks in a region.
    Place { volume: VolumeId, region: RegionId, disks: Vec<DiskAt> },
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
    /// The call of that name.
    PassEpoch(PassEpoch),
}

/// What applying an [`CatalogChange`] came to.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Amended {
    /// It took effect.
    Done,
    /// It did not, for this reason.
    Refused(String),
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

/// The edits that made the last few versions of the catalog. They are not stored, and are no part of its value.
#[derive(Debug, Clone, Default)]
struct RecentEdits(Vector<Arc<VolumeEdit>>);

impl PartialEq for RecentEdits {
    fn eq(&self, _: &RecentEdits) -> bool {
        true
    }
}

/// Every disk and volume, in memory, with the indexes that spare the planner a scan. The tables are persistent data
/// structures: a clone shares them, and a change copies only the nodes on its path.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Catalog {
    disks: DiskTable,
    losses: LossTable,
    /// Indexed by id. Each volume comes with the version of the catalog that last changed it.
    volumes: Vector<(u64, Arc<Volume>)>,
    by_version: OrdMap<u64, VolumeId>,
    /// The volumes that have a site, in the order of their ids.
    by_geometry: [Arc<Vec<VolumeId>>; Geometry::ALL.len()],
    /// Those that have none in any region. Most were opened only to reach a number of another geometry.
    unused: [OrdSet<VolumeId>; Geometry::ALL.len()],
    recent: RecentEdits,
    loads: GenericHashMap<DiskId, Arc<Load>, FixedState, DefaultSharedPtr>,
    /// How many sites there are of each kind.
    sites: BTreeMap<(RegionId, Geometry), usize>,
    /// The sites that have successors.
    moving: OrdSet<(RegionId, VolumeId)>,
    /// The sites that have two blocks of a span in one machine.
    colocated: OrdSet<(RegionId, VolumeId)>,
    /// New sites begin after this.
    first_epoch: Epoch,
}

impl Catalog {
    /// Reads the catalog back from the keys that [`Catalog::apply`] wrote.
    pub fn load(state: &dyn State) -> Result<Catalog, KvError> {
        let (disks, losses) = (DiskTable::load(state)?, LossTable::load(state)?);
        let mut catalog = Catalog { disks, losses, ..Catalog::default() };
        for row in VOLUMES.all(state) {
            let (_, (version, volume)) = row?;
            if volume.id != catalog.next_id() {
                return Err(KvError(format!("volume {} is missing", catalog.next_id())));
            }
            volume.sites.keys().for_each(|&region| catalog.index_site(&volume, region, None));
            catalog.insert(version, Arc::new(volume));
        }
        Ok(catalog)
    }

    /// A primary that was given up may have used the next ids for other volumes. No site of a later epoch of the
    /// cluster passes for one of those, with a writer or a disk that remembers it.
    pub fn handle_epoch(&mut self, epoch: tidewater_protocol::PrimaryEpoch) {
        self.first_epoch = Epoch(u32::from(epoch.0) << u16::BITS);
    }

    /// Has all that `region` holds compared with the records. It may have erased any file, in a history of its own.
    pub fn handle_rejoin(&mut self, state: &mut dyn State, now: Time, region: RegionId) {
        let restarted = self.volumes.iter().map(|(_, it)| (it.id, Time::ZERO)).collect();
        self.apply(
            state,
            now,
            CatalogChange::ReportLosses(ReportLosses { restarted, ..ReportLosses::new(region) }),
        );
    }

    /// Applies one amendment, here and in `state`.
    pub fn apply(&mut self, state: &mut dyn State, now: Time, amendment: CatalogChange) -> Amended {
        let result = match amendment {
            CatalogChange::Enrol { at, region, capacity_bytes, on_probation } => {
                self.enrol(state, Disk::new(at, region, capacity_bytes, on_probation))
            }
            CatalogChange::Trust(id) => {
                self.change_disk(state, id, |disk| disk.on_probation = false)
            }
            CatalogChange::Advance(id, generation) => self.advance(state, id, generation),
            CatalogChange::Relocate { to, generation } => {
                self.advance(state, to.disk, generation).and_then(|()| self.relocate(state, to))
            }
            CatalogChange::Forget(disk) => self.forget(state, disk),
            CatalogChange::Open { id, geometry } => self.open(state, id, geometry),
            CatalogChange::Place { volume, region, disks } => {
                self.change_site(state, volume, region, |site| match site {
                    None => Ok((disks, Vec::new())),
                    Some(_) => Err("the volume has its disks already"),
                })
            }
            CatalogChange::Appoint { volume, region, epoch, successors } => {
                self.change_site(state, volume, region, |site| {
                    let site =
                        site.filter(|site| site.epoch == epoch).ok_or("the epoch is over")?;
                    Ok((site.disks.clone(), successors))
                })
            }
            CatalogChange::Succeed(call) => {
                self.change_site(state, call.volume, call.region, |site| succeed(site, &call))
            }
            CatalogChange::PassEpoch(call) => self.pass_epoch(state, &call),
            CatalogChange::Drain(call) => self.drain(state, &call),
            CatalogChange::ConfirmSite(ConfirmSite { volume, region, epoch }) => {
                let site = self.site(volume, region).filter(|site| site.epoch == epoch);
                site.map(drop).ok_or("the epoch is over".into())
            }
            CatalogChange::AcceptDisks(AcceptDisks(disks)) => {
                disks.into_iter().for_each(|at| self.disks.accept(state, at));
                Ok(())
            }
            CatalogChange::ReportLosses(report) => {
                let (volumes, region) = (&self.volumes, report.region);
                let epoch_of =
                    |id: VolumeId| Some(volumes.get(id.0 as usize)?.1.sites.get(&region)?.epoch);
                self.losses.apply(state, now, report, epoch_of);
                Ok(())
            }
        };
        result.map_or_else(Amended::Refused, |()| Amended::Done)
    }

    fn enrol(&mut self, state: &mut dyn State, disk: Disk) -> Result<(), String> {
        if self.disks.get(disk.at.disk).is_some() {
            return Err(format!("disk {} is enrolled already", disk.at.disk));
        }
        self.disks.accept(state, disk.at);
        self.disks.store(state, Disk { left_in: self.version(), ..disk });
        Ok(())
    }

    fn change_disk(
        &mut self,
        state: &mut dyn State,
        id: DiskId,
        change: impl FnOnce(&mut Disk),
    ) -> Result<(), String> {
        let mut disk = *self.disks.get(id).ok_or_else(|| format!("there is no disk {id}"))?;
        change(&mut disk);
        self.disks.store(state, disk);
        Ok(())
    }

    fn advance(&mut self, state: &mut dyn State, id: DiskId, to: Generation) -> Result<(), String> {
        self.change_disk(state, id, |disk| disk.generation = disk.generation.max(to))
    }

    /// The disk keeps its places, even if a machine then has two blocks of a span. To refuse it would
    /// only keep its blocks from readers and from repair.
    fn relocate(&mut self, state: &mut dyn State, to: DiskAt) -> Result<(), String> {
        self.change_disk(state, to.disk, |disk| disk.at = to)?;
        self.disks.accept(state, to);
        for id in self.load_of(to.disk).volumes.clone() {
            let sites = self.volumes[id.0 as usize].1.sites.clone();
            for (region, mut site) in sites.into_iter().filter(|(_, it)| it.involves(to.disk)) {
                site.epoch = site.epoch.next();
                let successors = site.successors.iter_mut().map(|next| &mut next.at);
                let holders = site.disks.iter_mut().chain(successors);
                holders.filter(|at| at.disk == to.disk).for_each(|at| *at = to);
                self.store_site(state, id, region, site);
            }
        }
        Ok(())
    }

    pub(super) fn losses(&self, region: RegionId) -> &Losses {
        self.losses.of(region)
    }

    fn forget(&mut self, state: &mut dyn State, disk: DiskId) -> Result<(), String> {
        if self.loads.contains_key(&disk) {
            return Err(format!("disk {disk} is in use"));
        }
        self.disks.remove(state, disk);
        Ok(())
    }

    fn open(
        &mut self,
        state: &mut dyn State,
        id: VolumeId,
        geometry: Geometry,
    ) -> Result<(), String> {
        if id != self.next_id() {
            return Err(format!("the next volume is {}", self.next_id()));
        }
        let volume = Volume { id, geometry, sites: BTreeMap::new() };
        self.store_volume(state, volume, VolumeEdit::Opened(id, geometry));
        Ok(())
    }

    /// Every choice of disks for a site comes through here, so each gets a new epoch and the same checks.
    fn change_site(
        &mut self,
        state: &mut dyn State,
        id: VolumeId,
        region: RegionId,
        change: impl FnOnce(Option<&Site>) -> Result<(Vec<DiskAt>, Vec<Successor>), &'static str>,
    ) -> Result<(), String> {
        let volume = self.volume(id).ok_or("there is no such volume")?;
        let old = volume.sites.get(&region);
        let (disks, successors) = change(old)?;
        let epoch = old.map_or(self.first_epoch, |site| site.epoch).next();
        let site = Site { epoch, disks, successors };
        let enrolled = |at: DiskAt| {
            self.disks.get(at.disk).is_some_and(|disk| disk.at == at && disk.region == region)
        };
        if !site.holders().all(|(_, at)| enrolled(at)) || !is_sound(&site, old, volume.geometry) {
            return Err(
                "a site needs a disk of its region for each block, on distinct machines".into()
            );
        }
        let holders = old.into_iter().flat_map(Site::holders).map(|(_, at)| at.disk);
        let leavers: Vec<_> = holders.filter(|&disk| !site.involves(disk)).collect();
        self.store_site(state, id, region, site);
        let version = self.version();
        leavers
            .into_iter()
            .try_for_each(|id| self.change_disk(state, id, |it| it.left_in = version))
    }

    fn pass_epoch(&mut self, state: &mut dyn State, call: &PassEpoch) -> Result<(), String> {
        let site = self.site(call.volume, call.region).ok_or("there is no such site")?;
        if call.epoch <= site.epoch || call.epoch.0 > MAX_PASSED_EPOCH {
            return Err("that is no epoch which the registry has lost".into());
        }
        let site = Site { epoch: call.epoch.next(), ..site.clone() };
        self.store_site(state, call.volume, call.region, site);
        Ok(())
    }

    fn drain(&mut self, state: &mut dyn State, call: &Drain) -> Result<(), String> {
        let find =
            |&id| self.disks.get(id).copied().ok_or_else(|| format!("there is no disk {id}"));
        let disks = call.disks.iter().map(find).collect::<Result<Vec<_>, _>>()?;
        if call.draining {
            for region in disks.iter().map(|disk| disk.region).collect::<BTreeSet<_>>() {
                self.check_machines(region, |disk| !call.disks.contains(&disk.at.disk))?;
            }
        }
        for disk in disks {
            self.disks.store(state, Disk { draining: call.draining, ..disk });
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

    /// Makes the next version of the catalog, in which a volume has another site in one region.
    fn store_site(&mut self, state: &mut dyn State, id: VolumeId, region: RegionId, site: Site) {
        let mut volume = Volume::clone(&self.volumes[id.0 as usize].1);
        let edit = SiteEdit::between(volume.sites.get(&region), &site);
        let old = volume.sites.insert(region, site);
        self.index_site(&volume, region, old.as_ref());
        self.store_volume(state, volume, VolumeEdit::Site(id, region, edit));
    }

    fn store_volume(&mut self, state: &mut dyn State, volume: Volume, edit: VolumeEdit) {
        let row = (self.version() + 1, volume);
        VOLUMES.put(state, &row.1.id, &row);
        self.insert(row.0, Arc::new(row.1));
        self.recent.0.push_back(Arc::new(edit));
        if self.recent.0.len() > MAX_RECENT_EDITS {
            self.recent.0.pop_front();
        }
    }

    fn insert(&mut self, version: u64, volume: Arc<Volume>) {
        let id = volume.id;
        let (used, unused) = (
            &mut self.by_geometry[volume.geometry as usize],
            &mut self.unused[volume.geometry as usize],
        );
        set_member(unused, id, volume.sites.is_empty());
        if let (Err(position), false) = (used.binary_search(&id), volume.sites.is_empty()) {
            Arc::make_mut(used).insert(position, id);
        }
        if id == self.next_id() {
            self.volumes.push_back((version, volume));
        } else {
            let (old_version, _) = self.volumes.set(id.0 as usize, (version, volume));
            self.by_version.remove(&old_version);
        }
        self.by_version.insert(version, id);
    }

    /// Brings the indexes up to date with a site. Only the disks whose roles have changed are touched.
    fn index_site(&mut self, volume: &Volume, region: RegionId, old: Option<&Site>) {
        let (site, key) = (&volume.sites[&region], (region, volume.id));
        *self.sites.entry((region, volume.geometry)).or_default() += usize::from(old.is_none());
        set_member(&mut self.moving, key, !site.successors.is_empty());
        set_member(&mut self.colocated, key, site.colocated().next().is_some());

        let (before, after) = (old.map(roles).unwrap_or_default(), roles(site));
        for role in before.iter().filter(|role| !after.contains(role)) {
            let load = Arc::make_mut(self.loads.get_mut(&role.disk).expect("a holder has a load"));
            load.incoming -= u32::from(role.is_successor);
            load.places[volume.geometry as usize] -= u32::from(role.stays);
            load.volumes.retain(|&other| other != volume.id);
            if load.volumes.is_empty() {
                self.loads.remove(&role.disk);
            }
        }
        for role in after.iter().filter(|role| !before.contains(role)) {
            let load = Arc::make_mut(self.loads.entry(role.disk).or_default());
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
    pub(super) fn changes(&self, version: u64) -> impl Iterator<Item = &(u64, Arc<Volume>)> {
        let later = self.by_version.range(version.saturating_add(1)..);
        later.map(|(_, id)| &self.volumes[id.0 as usize])
    }

    /// The edit that made each version after `version`, unless some are no longer kept.
    pub(super) fn edits(&self, version: u64) -> Option<impl Iterator<Item = &Arc<VolumeEdit>>> {
        let recent = &self.recent.0;
        let first = recent.len().checked_sub(self.version().checked_sub(version)? as usize)?;
        Some((first..recent.len()).map(|position| &recent[position]))
    }

    pub(super) fn first_epoch(&self) -> Epoch {
        self.first_epoch
    }

    pub(super) fn next_id(&self) -> VolumeId {
        VolumeId(self.volumes.len() as u32)
    }

    pub(super) fn volume(&self, id: VolumeId) -> Option<&Volume> {
        self.volumes.get(id.0 as usize).map(|(_, volume)| &**volume)
    }

    pub(super) fn site(&self, id: VolumeId, region: RegionId) -> Option<&Site> {
        self.volume(id)?.sites.get(&region)
    }

    pub(super) fn volumes_of(&self, geometry: Geometry) -> &[VolumeId] {
        &self.by_geometry[geometry as usize]
    }

    pub(super) fn unused(&self, geometry: Geometry) -> &OrdSet<VolumeId> {
        &self.unused[geometry as usize]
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

    pub(super) fn enrolled(&self) -> &DiskTable {
        &self.disks
    }

    pub(super) fn disk(&self, id: DiskId) -> Option<&Disk> {
        self.disks.get(id)
    }

    pub(super) fn disks(&self) -> impl ExactSizeIterator<Item = &Disk> {
        self.disks.all()
    }

    pub(super) fn disks_in(&self, region: RegionId) -> impl Iterator<Item = &Disk> {
        self.disks().filter(move |disk| disk.region == region)
    }

    pub(super) fn load_of(&self, disk: DiskId) -> &Load {
        static IDLE: Load = Load { volumes: Vec::new(), places: [0; _], incoming: 0 };
        self.loads.get(&disk).map_or(&IDLE, Arc::as_ref)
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

/// The site's disks and successors once the successor that `call` names is listed.
fn succeed(
    site: Option<&Site>,
    call: &Succeed,
) -> Result<(Vec<DiskAt>, Vec<Successor>), &'static str> {
    let Site { mut disks, mut successors, .. } = site.ok_or("there is no such site")?.clone();
    // Blocks may have passed the disk by if it was dismissed and appointed again since the listing.
    let complete = |next: &Successor| next.at.disk == call.disk && next.since <= call.epoch;
    let position = successors.iter().position(complete).ok_or("it is not that successor")?;
    let next = successors.remove(position);
    disks[usize::from(next.index)] = next.at;
    Ok((disks, successors))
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
    sites: &OrdSet<(RegionId, VolumeId)>,
    region: RegionId,
) -> impl Iterator<Item = VolumeId> {
    sites.range((region, VolumeId(0))..=(region, VolumeId(u32::MAX))).map(|&(_, id)| id)
}

pin_tables!(VOLUMES);
