//! Which volume a span is written to.
//!
//! A client keeps a sample of the open volumes for all its files, and takes one at random for each
//! span. It remembers for a while which nodes and disks have failed it, so that it need not wait for
//! the registry to notice them.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::block::BlockServiceError;
use tidewater_protocol::volume::{DiskAt, Geometry, OpenVolumes, Opening, Site, Volume};
use tidewater_protocol::{DiskId, FsError, GroupId, NodeId, NodeKind, VolumeId};
use tokio::time::Instant;

use super::{BlockError, Unwritten};
use crate::{Client, Result};

/// For how long a sample is used.
const SAMPLE_LIFE: Duration = Duration::from_secs(30);

/// For how long one is used that lacks what a span should have, if it has something that will do.
const POOR_SAMPLE_LIFE: Duration = Duration::from_secs(1);

/// For how long a node or a disk that failed is avoided. By then the registry knows, or it is well.
const AVOID_FOR: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Open {
    state: Mutex<State>,
    /// Those who need a new sample at the same time ask for it once.
    asking: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    sample: Opening,
    /// How many samples there have been.
    samples: u64,
    /// Until when the sample is used, unless it is spent.
    expires: Option<Instant>,
    failed_nodes: BTreeMap<NodeId, Instant>,
    /// These are used only if there is no other choice, since they may merely have been busy.
    stalled_nodes: BTreeMap<NodeId, Instant>,
    failed_disks: BTreeMap<DiskId, (Instant, BlockServiceError)>,
}

/// A volume to write to.
pub(super) struct Choice {
    pub volume: VolumeId,
    pub geometry: Geometry,
    pub site: Site,
}

impl Client {
    /// Picks a volume for span `number` of `len` bytes, or with `None` for one as long as suits the volume.
    /// There is none if too few nodes answer just now.
    pub(super) async fn choose_volume(
        &self,
        len: Option<usize>,
        number: u32,
        deadline: Instant,
    ) -> Result<Option<Choice>> {
        let (open, random) = (&self.shared.contents.open, self.env().random());
        let copies_up_to = self.map().care.copies_up_to_bytes;
        let seen = {
            let state = open.state.lock();
            if state.expires > Some(Instant::now())
                && let Some(choice) = state.choose(len, number, copies_up_to, random)
            {
                return Ok(Some(choice));
            }
            state.samples
        };
        let _alone = open.asking.lock().await;
        if open.state.lock().samples == seen {
            let (avoid_nodes, avoid_disks) = open.state.lock().avoided();
            let call = OpenVolumes { region: self.region(), avoid_nodes, avoid_disks };
            // A replica offers only the disks that it hears itself.
            let hears_enough = |it: &Opening| it.full || !it.copies.is_empty();
            let sample =
                self.call_replicas(GroupId::Registry, &call, deadline, hears_enough).await?;
            self.learn_of_nodes(&sample.copies, deadline).await?;
            self.learn_of_nodes(&sample.coded, deadline).await?;
            let machines = self.map().nodes_in(self.region(), NodeKind::Storage).count();
            open.state.lock().take_in(sample, machines >= Geometry::Narrow.width());
        }
        let state = open.state.lock();
        match state.choose(len, number, copies_up_to, random) {
            _ if state.expires.is_none() => Ok(None),
            None if state.sample.lacks_room() => Err(FsError::NoSpace.into()),
            choice => Ok(choice),
        }
    }
}

impl Open {
    /// Has the next span ask for a new sample.
    pub fn expire(&self) {
        self.state.lock().expires = None;
    }

    /// Takes note that `node` stands still, and says whether a span of `len` bytes can do without all that do.
    pub fn try_to_avoid(&self, node: NodeId, len: usize, number: u32, copies_up_to: u64) -> bool {
        let mut state = self.state.lock();
        state.stalled_nodes.insert(node, Instant::now());
        let volumes = state.sample.preferred_volumes_for(Some(len), number, copies_up_to);
        volumes.into_iter().any(|volume| !state.is_stalled(volume))
    }

    /// Takes note that a span could not be written to `volume`.
    pub fn failed(&self, volume: VolumeId, Unwritten { at, error }: &Unwritten) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        match *error {
            BlockError::Failed(_) => drop(state.failed_nodes.insert(at.node, now)),
            BlockError::Refused(
                why @ (BlockServiceError::Full
                | BlockServiceError::Broken
                | BlockServiceError::NoSuchDisk),
            ) => {
                state.failed_disks.insert(at.disk, (now, why));
            }
            // Volumes move many at a time, so the rest of the sample may be as old.
            BlockError::Refused(BlockServiceError::StaleEpoch) => {
                state.expires = state.expires.min(Some(now))
            }
            BlockError::Refused(_) => {}
        }
        state.strike_out(Some(volume));
    }
}

fn site(volume: &Volume) -> Option<&Site> {
    volume.sites.values().next().filter(|site| site.disks.len() == volume.geometry.width())
}

impl State {
    fn choose(
        &self,
        len: Option<usize>,
        number: u32,
        copies_up_to: u64,
        random: u64,
    ) -> Option<Choice> {
        let mut volumes = self.sample.preferred_volumes_for(len, number, copies_up_to);
        if !self.stalled_nodes.is_empty() && !volumes.iter().all(|it| self.is_stalled(it)) {
            volumes.retain(|it| !self.is_stalled(it));
        }
        let volume = volumes.get((random as usize).checked_rem(volumes.len())?)?;
        Some(Choice { volume: volume.id, geometry: volume.geometry, site: site(volume)?.clone() })
    }

    fn is_stalled(&self, volume: &Volume) -> bool {
        let disks = site(volume).into_iter().flat_map(|site| &site.disks);
        disks.filter_map(|at| self.stalled_nodes.get(&at.node)).any(|it| it.elapsed() < AVOID_FOR)
    }

    fn avoided(&mut self) -> (Vec<NodeId>, Vec<DiskId>) {
        self.stalled_nodes.retain(|_, when| when.elapsed() < AVOID_FOR);
        self.failed_nodes.retain(|_, when| when.elapsed() < AVOID_FOR);
        self.failed_disks.retain(|_, (when, _)| when.elapsed() < AVOID_FOR);
        (self.failed_nodes.keys().copied().collect(), self.failed_disks.keys().copied().collect())
    }

    /// Unless the region `can_code`, it has too few machines, and asking again soon would find no coded volumes either.
    fn take_in(&mut self, sample: Opening, can_code: bool) {
        let is_poor =
            sample.copies.is_empty() || sample.coded.is_empty() && can_code || sample.lacks_room();
        // The registry hears that a disk is full a moment after the writer does. A lack of coded volumes
        // says nothing of room, since a small region has none.
        let met_full = self.failed_disks.values().any(|&(_, why)| why == BlockServiceError::Full);
        self.sample =
            Opening { full: sample.full || sample.copies.is_empty() && met_full, ..sample };
        self.samples += 1;
        self.expires = Some(Instant::now() + if is_poor { POOR_SAMPLE_LIFE } else { SAMPLE_LIFE });
        self.strike_out(None);
    }

    /// Takes `volume` out of the sample, and every other that is on something that has failed.
    fn strike_out(&mut self, volume: Option<VolumeId>) {
        let (nodes, disks) = self.avoided();
        let is_sound = |at: &DiskAt| !nodes.contains(&at.node) && !disks.contains(&at.disk);
        for volumes in [&mut self.sample.copies, &mut self.sample.coded] {
            let had_any = !volumes.is_empty();
            volumes.retain(|other| {
                Some(other.id) != volume
                    && site(other).is_some_and(|site| site.disks.iter().all(is_sound))
            });
            // The registry has others, and they are better than making do with the wrong geometry.
            if had_any && volumes.is_empty() {
                self.expires = None;
            }
        }
    }
}

#[test]
fn a_volume_that_has_moved_ends_the_whole_sample() {
    let (open, at) =
        (Open::default(), tidewater_protocol::volume::DiskAt { node: NodeId(1), disk: DiskId(1) });
    open.state.lock().expires = Some(Instant::now() + SAMPLE_LIFE);
    open.failed(VolumeId(1), &Unwritten { at, error: BlockServiceError::StaleEpoch.into() });
    assert!(open.state.lock().expires <= Some(Instant::now()));
}
