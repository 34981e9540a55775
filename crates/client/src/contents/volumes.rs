//! Where volumes are, for readers. A stale answer costs time and nothing else.
//!
//! A large cluster has far more volumes than a client ever meets, so nearly every span is a miss. Every storage node
//! mirrors the table, and those nodes grow in number with the reads. So a miss goes to the client's relay. The registry is
//! asked only if that node is of no help, or a read has failed. Writers never use what is kept here.

use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::UnitWeighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use tidewater_protocol::volume::{GetVolume, Volume};
use tidewater_protocol::{GroupId, NodeKind, VolumeId};
use tokio::time::{Instant, timeout};

use crate::retry::{Purpose, deadline_after};
use crate::{Client, Result};

/// A volume that is used when it is this old is fetched again on the side. Otherwise a reader would go
/// on rebuilding blocks that repair has long since put on other disks.
const VOLUME_AGES: Duration = Duration::from_secs(20);

/// The registry is not asked about a volume more often than this, however many reads fail.
const MIN_FETCH_INTERVAL: Duration = Duration::from_millis(250);

/// The registry is asked too if the mirror takes longer than this. It is a guess at a slow handshake.
const HEDGE_AFTER: Duration = Duration::from_millis(50);

/// About 8 MB, and all the volumes of a region with a thousand disks. Memory is taken as it is needed.
const MAX_VOLUMES: u64 = 8192;

pub(super) struct Volumes {
    known: Mutex<Cache<VolumeId, Known, UnitWeighter, FixedState>>,
}

struct Known {
    volume: Arc<Volume>,
    /// When the registry itself gave it, if it did.
    confirmed: Option<Instant>,
    ages: Instant,
}

impl Default for Volumes {
    fn default() -> Volumes {
        let (hasher, lifecycle) = (FixedState::default(), DefaultLifecycle::default());
        let known = Cache::with(MAX_VOLUMES, UnitWeighter, hasher, lifecycle);
        Volumes { known: Mutex::new(known) }
    }
}

impl Client {
    /// A volume with its site in this region, of any age, unless the registry's replica has yet to hear of it.
    pub(super) async fn volume(
        &self,
        id: VolumeId,
        deadline: Instant,
    ) -> Result<Option<Arc<Volume>>> {
        match self.cached_volume(id) {
            Some(volume) => Ok(Some(volume)),
            None => Box::pin(self.mirrored_volume(id, deadline)).await,
        }
    }

    /// Like [`Client::volume`], but as a mirror has it now.
    pub(super) async fn mirrored_volume(
        &self,
        id: VolumeId,
        deadline: Instant,
    ) -> Result<Option<Arc<Volume>>> {
        let mut mirrored = std::pin::pin!(self.ask_mirror(id));
        let prompt = timeout(HEDGE_AFTER, &mut mirrored).await;
        if let Ok(Some(volume)) = prompt {
            return self.keep_volume(volume, None, deadline).await;
        }
        self.shared.contents.relay.forget();
        tokio::select! {
            biased;
            Some(late) = mirrored, if prompt.is_err() => self.keep_volume(late, None, deadline).await,
            fresh = self.fresh_volume(id, deadline) => fresh,
        }
    }

    /// Like [`Client::volume`], but as the registry had it a moment ago at most.
    pub(super) async fn fresh_volume(
        &self,
        id: VolumeId,
        deadline: Instant,
    ) -> Result<Option<Arc<Volume>>> {
        let volumes = &self.shared.contents.volumes;
        let old = volumes.known.lock().peek(&id).map(|it| (it.volume.clone(), it.confirmed));
        if let Some((volume, Some(confirmed))) = &old
            && confirmed.elapsed() < MIN_FETCH_INTERVAL
        {
            return Ok(Some(volume.clone()));
        }
        let call = GetVolume { region: self.region(), id };
        let reply = self.call(Purpose::Read, GroupId::Registry, &call, deadline).await?;
        let Some(volume) = reply else { return Ok(None) };
        if old.is_some_and(|(old, _)| *old != volume) {
            // The mirror may be cut off from the registry.
            self.shared.contents.relay.forget();
        }
        self.keep_volume(volume, Some(Instant::now()), deadline).await
    }

    /// Refreshes the map if any of the volumes is on a node that has joined since.
    pub(super) async fn learn_of_nodes(&self, volumes: &[Volume], deadline: Instant) -> Result<()> {
        let map = self.map();
        let mut disks =
            volumes.iter().flat_map(|volume| volume.sites.values()).flat_map(|site| &site.disks);
        if disks.all(|at| map.nodes.contains_key(&at.node)) {
            return Ok(());
        }
        self.with_timeout(deadline.saturating_duration_since(Instant::now())).refresh_map().await
    }

    fn cached_volume(&self, id: VolumeId) -> Option<Arc<Volume>> {
        let (mut known, now) = (self.shared.contents.volumes.known.lock(), Instant::now());
        let mut known = known.get_mut(&id)?;
        if known.ages <= now {
            known.ages = now + VOLUME_AGES;
            let client = self.clone();
            self.env().spawn(async move {
                drop(client.mirrored_volume(id, deadline_after(VOLUME_AGES)).await)
            });
        }
        Some(known.volume.clone())
    }

    /// A storage node is trusted less than the registry, so its answer must have the shape of one. If it names a false
    /// geometry, no block matches the span's digest.
    async fn ask_mirror(&self, id: VolumeId) -> Option<Volume> {
        let (map, region, contents) = (self.map(), self.region(), &self.shared.contents);
        let node = contents.relay.node_or(|| {
            let nodes: Vec<_> = map.nodes_in(region, NodeKind::Storage).collect();
            Some(nodes[(self.env().random() as usize).checked_rem(nodes.len())?].0)
        })?;
        let peer = contents.io.peer(&map, node, 0).ok()?;
        let volume = peer.call(&GetVolume { region, id }).await.ok()??.seen_from(region);
        let (site, width) = (volume.sites.get(&region)?, volume.geometry.width());
        let is_well_formed = site.disks.len() == width && site.successors.len() <= width;
        (volume.id == id && is_well_formed).then_some(volume)
    }

    async fn keep_volume(
        &self,
        volume: Volume,
        confirmed: Option<Instant>,
        deadline: Instant,
    ) -> Result<Option<Arc<Volume>>> {
        self.learn_of_nodes(std::slice::from_ref(&volume), deadline).await?;
        let (volume, ages) = (Arc::new(volume), Instant::now() + VOLUME_AGES);
        let known = Known { volume: volume.clone(), confirmed, ages };
        self.shared.contents.volumes.known.lock().insert(volume.id, known);
        Ok(Some(volume))
    }
}
