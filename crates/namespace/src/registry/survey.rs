//! Answers about disks and volumes, from the catalog and the census together.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_protocol::block::{MAX_BLOCK_BYTES, longest_block_in};
use tidewater_protocol::generation::{Generation, Generations, ListGenerations};
use tidewater_protocol::losses::{Doubts, Losses};
use tidewater_protocol::registry::{Changes, DiskReport, DiskStatus, Heartbeat, VolumeChanges};
use tidewater_protocol::volume::{
    ChangedSites, DiskAt, Epoch, Geometry, GetVolume, GetVolumes, OpenVolumes, Opening, Probe,
    RegionHealth, Site, Volume,
};
use tidewater_protocol::{ClusterMap, HashMap, HashSet, NodeId, NodeKind, RegionId, VolumeId};

use super::DiskLiveness;
use super::catalog::Catalog;
use super::census::Heard;
use super::disks::Disk;
use super::racks::Racks;

/// Less than one part in this many of a disk is as good as nothing.
const CRUMB_PARTS: u64 = 200;

/// The most volumes of one geometry that are looked at to find open ones for a writer.
const MAX_SCANNED: usize = 8192;

/// Volumes with a slow disk are left out of a sample only if this many others remain, or all writers would make those slow. A guess.
const MIN_PROMPT_VOLUMES: usize = 8;

/// What a disk, or all the disks of a site, can do for a writer.
#[derive(Clone, Copy)]
struct Offer {
    answers: bool,
    is_prompt: bool,
    has_room: bool,
    room_bytes: Option<u64>,
}

impl Offer {
    fn longest_block_bytes(self) -> usize {
        longest_block_in(self.room_bytes.unwrap_or(0))
    }

    fn is_ideal(self) -> bool {
        self.is_prompt && self.longest_block_bytes() == MAX_BLOCK_BYTES
    }

    /// A span takes a block on each disk of its site, so the worst of those decides.
    fn and(self, other: Offer) -> Offer {
        Offer {
            answers: self.answers && other.answers,
            is_prompt: self.is_prompt && other.is_prompt,
            has_room: self.has_room && other.has_room,
            room_bytes: self.room_bytes.into_iter().chain(other.room_bytes).min(),
        }
    }
}

/// All that one replica of the registry knows about storage.
#[derive(Clone, Copy)]
pub struct StorageView<'a> {
    pub(super) map: &'a ClusterMap,
    pub(super) racks: &'a Racks,
    pub(super) catalog: &'a Catalog,
    pub(super) census: &'a DiskLiveness,
}

impl StorageView<'_> {
    /// Answers [`GetVolume`].
    pub fn volume(&self, call: &GetVolume) -> Option<Volume> {
        self.seen_from(call.region, call.id)
    }

    /// The id that the next volume will get.
    pub fn next_volume(&self) -> VolumeId {
        self.catalog.next_id()
    }

    /// Answers [`GetVolumes`].
    pub fn volumes(&self, call: &GetVolumes) -> Vec<Volume> {
        let first = call.around.0 - call.around.0 % GetVolumes::PAGE;
        let page = first..=first + (GetVolumes::PAGE - 1);
        let is_used =
            |&id: &VolumeId| self.catalog.volume(id).is_some_and(|it| !it.sites.is_empty());
        page.map(VolumeId)
            .filter(is_used)
            .filter_map(|id| self.seen_from(call.region, id))
            .collect()
    }

    /// Answers [`ChangedSites`].
    pub fn changed_sites(&self, call: &ChangedSites) -> BTreeMap<VolumeId, Option<Site>> {
        let changed = call.known.iter().filter_map(|(&id, &epoch)| {
            match self.catalog.site(id, call.region) {
                Some(site) if epoch == site.epoch || epoch == Epoch::ANY => None,
                site => Some((id, site.cloned())),
            }
        });
        changed.take(GetVolumes::PAGE as usize).collect()
    }

    /// Answers [`OpenVolumes`], with a sample that `random` picks.
    pub fn opening(&self, call: &OpenVolumes, random: u64) -> Opening {
        let nodes: BTreeSet<_> = call.avoid_nodes.iter().take(OpenVolumes::MAX_AVOIDED).collect();
        let disks: BTreeSet<_> = call.avoid_disks.iter().take(OpenVolumes::MAX_AVOIDED).collect();
        // A disk is in many volumes of a sample, and is judged once.
        let mut judged = HashMap::default();
        let mut judge = |&at: &DiskAt| {
            *judged.entry(at.disk).or_insert_with(|| Offer {
                answers: !nodes.contains(&at.node)
                    && !disks.contains(&at.disk)
                    && self.is_in_service(at),
                is_prompt: self.census.heard(at).report.is_none_or(|it| !it.is_slow),
                has_room: self.has_room(at),
                room_bytes: self.room_bytes(at),
            })
        };
        let colocated: BTreeSet<_> = self.catalog.colocated(call.region).collect();
        let mut room_bytes = BTreeMap::new();
        let mut sample = |geometry: Geometry| {
            // A region that has come to hold files may still be unable to hold those of this geometry.
            let machines = Geometry::Copies.width()..geometry.width();
            let regions = self.map.region_ids();
            let too_small: Vec<_> =
                regions.filter(|&it| machines.contains(&self.machines(it))).collect();
            let all = self.catalog.volumes_of(geometry);
            let (before, after) = all.split_at(random as usize % all.len().max(1));
            let mut met_full = false;
            let mut offer_if_open = |site: &Site| {
                let offer = site.disks.iter().map(&mut judge).reduce(Offer::and)?;
                let usable = site.successors.is_empty() && offer.answers;
                met_full |= usable && !offer.has_room;
                (usable && offer.has_room).then_some(offer)
            };
            let mut roomy = 0;
            let mut open: Vec<_> = (after.iter().chain(before).take(MAX_SCANNED))
                .filter(|id| !colocated.contains(id))
                .filter(|&&id| too_small.iter().all(|&it| self.catalog.site(id, it).is_some()))
                .filter_map(|&id| Some((id, self.catalog.site(id, call.region)?)))
                .filter_map(|(id, site)| Some((id, offer_if_open(site)?)))
                .take_while(|(_, offer)| {
                    roomy += usize::from(offer.is_ideal());
                    roomy <= OpenVolumes::SAMPLE
                })
                .collect();
            if open.iter().filter(|(_, offer)| offer.is_ideal()).count() >= MIN_PROMPT_VOLUMES {
                open.retain(|(_, offer)| offer.is_prompt);
            }
            let mut open =
                Vec::from_iter(open.iter().map(|(id, it)| (*id, it.longest_block_bytes())));
            open.sort_by_key(|&(_, block_bytes)| Reverse(block_bytes));
            open.truncate(OpenVolumes::SAMPLE);
            let tight = open.iter().filter(|&&(_, block_bytes)| block_bytes < MAX_BLOCK_BYTES);
            room_bytes.extend(tight.map(|&(id, bytes)| (id, (bytes * geometry.data()) as u32)));
            let seen = open.iter().filter_map(|&(id, _)| self.seen_from(call.region, id));
            (met_full && open.is_empty(), seen.collect::<Vec<_>>())
        };
        let (copies_full, copies) = sample(Geometry::Copies);
        let [best, other] = match self.racks.is_wide_too_wide {
            false => [Geometry::Wide, Geometry::Narrow],
            true => [Geometry::Narrow, Geometry::Wide],
        };
        let (best_full, mut coded) = sample(best);
        let mut other_full = false;
        if coded.is_empty() {
            (other_full, coded) = sample(other);
        }
        let coded_full = other_full || best_full && coded.is_empty();
        Opening {
            full: copies_full || coded_full && !self.is_half_empty(call.region),
            copies,
            coded,
            room_bytes,
        }
    }

    fn room_bytes(&self, at: DiskAt) -> Option<u64> {
        let hoped = || Some(self.report(self.catalog.disk(at.disk)?));
        Some(self.census.heard(at).report.or_else(hoped)?.room_bytes)
    }

    /// Whether a region can spare the room for copies of long spans, as when the only disk that is full is in
    /// every coded volume. The half is a guess.
    fn is_half_empty(&self, region: RegionId) -> bool {
        let disks = self.catalog.disks_in(region).filter(|disk| self.is_in_service(disk.at));
        let (room, capacity) =
            disks.map(|disk| self.report(disk)).fold((0, 0), |(room, capacity), it| {
                (room + u128::from(it.room_bytes), capacity + u128::from(it.capacity_bytes))
            });
        room > capacity / 2
    }

    /// Answers [`VolumeChanges`].
    pub fn changes(&self, call: &VolumeChanges) -> Changes {
        let (mut volumes, mut edits, mut version) = (Vec::new(), Vec::new(), call.after);
        if let Some(recent) = self.catalog.edits(call.after).filter(|_| call.takes_edits) {
            edits.extend(recent.take(VolumeChanges::LIMIT).cloned());
            version += edits.len() as u64;
        } else {
            for (changed_in, volume) in self.catalog.changes(call.after).take(VolumeChanges::LIMIT)
            {
                volumes.push(volume.clone());
                version = *changed_in;
            }
        }
        let silent = self.census.silent_nodes().iter().copied().collect();
        Changes { volumes, edits, version, latest: self.catalog.version(), term_jump: 0, silent }
    }

    /// Answers [`ListDisks`](tidewater_protocol::registry::ListDisks).
    pub fn disks(&self, region: RegionId) -> Vec<DiskStatus> {
        let status = |disk: &Disk| self.status(disk);
        let unaccepted = self.census.unenrolled(self.catalog).filter(|&(at, _)| {
            let is_here = self.map.nodes.get(&at.node).is_some_and(|node| node.region == region);
            is_here && !self.may_enrol(at)
        });
        let unaccepted = unaccepted.map(|(at, DiskReport { capacity_bytes, .. })| {
            status(&Disk::new(at, region, capacity_bytes, true))
        });
        self.catalog.disks_in(region).map(status).chain(unaccepted).collect()
    }

    /// Answers [`ConfirmDisks`](tidewater_protocol::registry::ConfirmDisks).
    pub fn disks_ever(&self, region: RegionId) -> Vec<DiskStatus> {
        let nodes = self.map.nodes_in(region, NodeKind::Storage);
        let forgotten =
            nodes.flat_map(|(node, _)| self.catalog.enrolled().accepted_on(node)).filter(|at| {
                let heard = self.census.heard(*at);
                let is_back = heard.report.is_some() && !heard.is_silent();
                self.catalog.disk(at.disk).is_none() && (self.has_losses(region) || is_back)
            });
        let unknown = |at| {
            let status = self.status(&Disk::new(at, region, 0, false));
            DiskStatus { owed_blocks: None, is_unaccepted: false, ..status }
        };
        self.disks(region).into_iter().chain(forgotten.map(unknown)).collect()
    }

    fn status(&self, disk: &Disk) -> DiskStatus {
        DiskStatus {
            at: disk.at,
            capacity_bytes: self.report(disk).capacity_bytes,
            used_bytes: self.report(disk).used_bytes,
            kept_bytes: self.report(disk).kept_bytes,
            keep_erased: self.report(disk).keep_erased,
            silence: self.census.heard(disk.at).silence,
            draining: disk.draining,
            volumes: self.catalog.load_of(disk.at.disk).volumes.len() as u32,
            owed_blocks: self.owed_blocks(disk),
            is_unaccepted: self.catalog.disk(disk.at.disk).is_none(),
        }
    }

    fn owed_blocks(&self, disk: &Disk) -> Option<u32> {
        let (heard, report) = (self.census.heard(disk.at), self.report(disk));
        let counted = report.owed_blocks.filter(|_| report.volumes_version >= disk.left_in);
        match heard.is_silent() {
            false => counted,
            // It cannot look. Repair logs what it could not rebuild before it lets a disk go.
            true if self.has_losses(disk.region) => None,
            true if heard.is_dead(self.map) => Some(0),
            true => counted.or(heard.is_silent_alone().then_some(0)),
        }
    }

    fn has_losses(&self, region: RegionId) -> bool {
        *self.catalog.losses(region) != Losses::default()
    }

    /// Whether a disk needs no further word from an operator.
    pub(super) fn may_enrol(&self, at: DiskAt) -> bool {
        self.census.heard(at).is_accepted || self.catalog.enrolled().welcomes(at)
    }

    /// Answers [`ListGenerations`].
    pub fn generations(&self, ListGenerations(disks): &ListGenerations) -> Generations {
        let disks = disks.iter().take(Heartbeat::MAX_DISKS).filter_map(|&id| self.catalog.disk(id));
        let disks = disks.map(|disk| (disk.at.disk, (disk.at.node, self.generation(disk))));
        Generations { version: self.catalog.version(), disks: disks.collect() }
    }

    /// The highest generation that the disk is known to have reached.
    pub(super) fn generation(&self, disk: &Disk) -> Generation {
        disk.generation.max(self.census.heard(disk.at).generation)
    }

    /// Answers [`ListLosses`](tidewater_protocol::losses::ListLosses).
    pub fn losses(&self, region: RegionId) -> Losses {
        self.catalog.losses(region).clone()
    }

    /// Answers [`ListDoubts`](tidewater_protocol::losses::ListDoubts). `is_fresh` says whether a node
    /// has been heard lately enough.
    pub fn doubts(
        &self,
        is_fresh: impl Fn(NodeId) -> bool,
        away: &BTreeMap<RegionId, Duration>,
        margin: u8,
    ) -> BTreeMap<RegionId, Doubts> {
        let doubts = |region| {
            let losses = self.catalog.losses(region);
            let away_for = away.get(&region).copied().unwrap_or_default();
            let mut volumes = self.unsound_volumes(region, &is_fresh, away_for, margin);
            volumes.extend(losses.incomplete.iter().filter(|_| margin > 0).map(|span| span.volume));
            volumes.extend(losses.recoverable().map(|span| span.volume));
            let doubts = Doubts {
                volume_count: volumes.len() as u32,
                volumes: volumes.into_iter().take(Doubts::MAX_VOLUMES).collect(),
                files: losses.spans.iter().map(|span| span.file).collect(),
            };
            (region, doubts)
        };
        self.map.region_ids().map(doubts).collect()
    }

    /// The volumes that are suspect, or have too few disks that are known to hold what they should.
    fn unsound_volumes(
        &self,
        region: RegionId,
        is_fresh: impl Fn(NodeId) -> bool,
        away_for: Duration,
        least_margin: u8,
    ) -> BTreeSet<VolumeId> {
        // Its storage nodes may have been heard for longer than its metadata nodes.
        let unheard = self.catalog.disks_in(region).map(|it| self.census.heard(it.at));
        let quiet = unheard
            .filter(|it| it.report.is_some())
            .map(|it| it.unheard)
            .fold(away_for, Duration::min);
        let is_sound = |disk: &Disk| {
            let heard = self.census.heard(disk.at);
            is_fresh(disk.at.node)
                && heard.is_in_last_heartbeat
                && !heard.was_silent(quiet)
                && is_checked(disk, &heard)
        };
        let unsound = self.catalog.disks_in(region).filter(|disk| !is_sound(disk));
        let unsound: BTreeSet<_> = unsound.map(|disk| disk.at.disk).collect();
        let mut volumes: BTreeSet<_> =
            unsound.iter().flat_map(|&disk| &self.catalog.load_of(disk).volumes).copied().collect();
        let margin = |id| self.margin(id, region, |at| !unsound.contains(&at.disk));
        volumes.retain(|&id| margin(id).is_some_and(|margin| margin < least_margin.into()));
        volumes.extend(self.catalog.losses(region).suspect.keys());
        volumes
    }

    /// How `region` is, as far as a replica in the region `from` can tell with the help of `probe`.
    pub fn health(&self, region: RegionId, from: RegionId, probe: &Probe) -> RegionHealth {
        // Hearing nothing at all from far away says more about the link than about the disks.
        let cut_off = region != from && !self.census.contact(region).any;
        let (mut health, mut room_bytes) = (RegionHealth::default(), 0);
        let mut unheard = HashSet::default();
        let mut degraded: HashSet<_> = self.catalog.colocated(region).collect();
        for disk in self.catalog.disks_in(region) {
            let heard = self.census.heard(disk.at);
            let is_unheard = if cut_off { heard.is_dead(self.map) } else { heard.is_silent() };
            let answers = !is_unheard && !probe.misses(disk.at);
            if answers {
                health.disks += 1;
                let report = heard.report.unwrap_or_else(|| self.report(disk));
                health.capacity_bytes = health.capacity_bytes.saturating_add(report.capacity_bytes);
                health.used_bytes = health.used_bytes.saturating_add(report.used_bytes);
                health.unsaved_bytes = health.unsaved_bytes.saturating_add(report.unsaved_bytes);
                health.kept_bytes = health.kept_bytes.saturating_add(report.kept_bytes);
                room_bytes = report.room_bytes.saturating_add(room_bytes);
                health.scrub_age = health.scrub_age.max(report.scrub_age);
            } else {
                unheard.insert(disk.at.disk);
            }
            if !answers || !heard.report.map_or(cut_off, |_| is_checked(disk, &heard)) {
                degraded.extend(&self.catalog.load_of(disk.at.disk).volumes);
            }
        }
        let rebuilding = |&id: &VolumeId| {
            let site = self.catalog.site(id, region);
            site.is_some_and(|site| site.successors.iter().any(|next| next.rebuilds))
        };
        degraded.extend(self.catalog.moving(region).filter(rebuilding));
        let (restarted, suspect): (Vec<_>, Vec<_>) =
            self.catalog.losses(region).suspect.iter().partition(|(_, it)| it.born_from.is_some());
        degraded.extend(restarted.into_iter().map(|(&id, _)| id));
        degraded.extend(self.catalog.losses(region).incomplete.iter().map(|span| span.volume));
        let exposed = self.racks.exposed(self.catalog, region);
        let lacks_racks = |&geometry: &Geometry| {
            !exposed.is_empty()
                && self.catalog.sites(region, geometry) > 0
                && !self.racks.suffice(geometry, self.catalog.enrolled().serving(region))
        };
        let answers = |at: DiskAt| !unheard.contains(&at.disk);
        let margins = degraded.iter().filter_map(|&id| self.margin(id, region, answers));
        let (margins, code): (Vec<_>, _) = (margins.collect(), self.code());
        RegionHealth {
            endangered_volumes: margins.iter().filter(|&&margin| margin <= 0).count() as u32,
            unreadable_volumes: margins.iter().filter(|&&margin| margin < 0).count() as u32,
            ready: self.is_ready(region),
            available_bytes: room_bytes / code.width() as u64 * code.data() as u64,
            volumes: Geometry::ALL.map(|each| self.catalog.sites(region, each) as u32).iter().sum(),
            degraded_volumes: degraded.len() as u32,
            exposed_volumes: exposed.len() as u32,
            lacks_racks_for: Geometry::ALL.into_iter().rfind(lacks_racks),
            moving_volumes: self.catalog.moving(region).count() as u32,
            lost_spans: self.catalog.losses(region).spans.len() as u32,
            suspect_volumes: suspect.len() as u32,
            recoverable_spans: self.catalog.losses(region).recoverable().count() as u32,
            ..health
        }
    }

    /// How many more of its disks in `region` a volume can lose.
    fn margin(
        &self,
        id: VolumeId,
        region: RegionId,
        answers: impl Fn(DiskAt) -> bool,
    ) -> Option<isize> {
        let volume = self.catalog.volume(id)?;
        let disks = volume.sites.get(&region)?.disks.iter();
        let lost = disks.filter(|&&at| !answers(at)).count();
        Some(volume.geometry.parity() as isize - lost as isize)
    }

    fn is_ready(&self, region: RegionId) -> bool {
        let placed = |geometry: Geometry| {
            self.machines(region) < geometry.width() || self.catalog.sites(region, geometry) > 0
        };
        self.census.contact(region).all && self.geometries().all(placed)
    }

    /// The geometries that new volumes get.
    pub(super) fn geometries(&self) -> impl Iterator<Item = Geometry> + use<> {
        BTreeSet::from([Geometry::Copies, self.code()]).into_iter()
    }

    /// The geometry for large files.
    pub(super) fn code(&self) -> Geometry {
        self.racks.code()
    }

    fn machines(&self, region: RegionId) -> usize {
        self.racks.machines(region)
    }

    /// Whether an enrolled disk is meant to hold blocks, and has not fallen silent.
    pub(super) fn is_in_service(&self, at: DiskAt) -> bool {
        !self.census.heard(at).is_silent() && !self.catalog.enrolled().is_draining(at.disk)
    }

    /// Whether writers can add to an enrolled disk. Until this replica has heard a report, it hopes for the best.
    pub(super) fn has_room(&self, at: DiskAt) -> bool {
        self.census.heard(at).report.as_ref().is_none_or(has_room)
    }

    /// The disk's last report. Until this replica has heard one, it hopes for the best.
    pub(super) fn report(&self, disk: &Disk) -> DiskReport {
        let Disk { at, capacity_bytes, .. } = *disk;
        let empty = DiskReport::empty(at.disk, capacity_bytes);
        self.census.heard(at).report.unwrap_or(empty)
    }

    /// The volume with its site in `region` only, if it has one.
    fn seen_from(&self, region: RegionId, id: VolumeId) -> Option<Volume> {
        Some(self.catalog.volume(id)?.seen_from(region))
    }
}

/// Whether writers can add to the disk.
pub(super) fn has_room(report: &DiskReport) -> bool {
    report.room_bytes > report.capacity_bytes / CRUMB_PARTS
}

/// Whether repair can add to the disk. It goes on where writers have to stop.
pub(super) fn has_slack(report: &DiskReport) -> bool {
    report.used_bytes < report.capacity_bytes - report.capacity_bytes / CRUMB_PARTS
}

/// Whether the disk has been compared with its peers since it last started or was rolled back.
fn is_checked(disk: &Disk, heard: &Heard) -> bool {
    heard
        .report
        .is_some_and(|it| it.checked && it.generation >= disk.generation.max(heard.generation))
}
