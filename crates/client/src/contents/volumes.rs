//! Where volumes are, for readers. A stale answer costs time and nothing else.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::volume::{GetVolumes, Volume};
use tidewater_protocol::{GroupId, HashMap, VolumeId};
use tokio::time::Instant;

use crate::retry::{Purpose, deadline_after};
use crate::{Client, Result};

/// A page that is used when it is this old is fetched again on the side. Otherwise a reader would go
/// on rebuilding blocks that repair has long since put on other disks.
const PAGE_AGES: Duration = Duration::from_secs(20);

/// A page is not fetched more often than this, however many reads fail.
const MIN_FETCH_INTERVAL: Duration = Duration::from_millis(250);

/// When there are this many pages, the one that was fetched longest ago goes.
const MAX_PAGES: usize = 256;

#[derive(Default)]
pub(super) struct Volumes {
    pages: Mutex<HashMap<u32, Page>>,
    /// Those who miss a page at the same time fetch it once.
    fetching: tokio::sync::Mutex<()>,
}

struct Page {
    volumes: HashMap<VolumeId, Arc<Volume>>,
    fetched: Instant,
    ages: Instant,
}

fn page_of(volume: VolumeId) -> u32 {
    volume.0 / GetVolumes::PAGE
}

impl Client {
    /// A volume with its site in this region, unless the registry's replica has yet to hear of it.
    pub(super) async fn volume(
        &self,
        id: VolumeId,
        deadline: Instant,
    ) -> Result<Option<Arc<Volume>>> {
        match self.cached_volume(id) {
            Some(volume) => Ok(Some(volume)),
            None => self.fresh_volume(id, deadline).await,
        }
    }

    /// Like [`Client::volume`], but as the registry had it a moment ago at most.
    pub(super) async fn fresh_volume(
        &self,
        id: VolumeId,
        deadline: Instant,
    ) -> Result<Option<Arc<Volume>>> {
        let cache = &self.shared.contents.volumes;
        let _alone = cache.fetching.lock().await;
        let fetched = cache.pages.lock().get(&page_of(id)).map(|page| page.fetched);
        if fetched.is_none_or(|fetched| fetched.elapsed() >= MIN_FETCH_INTERVAL) {
            let call = GetVolumes { region: self.region(), around: id };
            let volumes = self.call(Purpose::Read, GroupId::Registry, &call, deadline).await?;
            self.learn_of_nodes(&volumes, deadline).await?;
            cache.insert(page_of(id), volumes);
        }
        Ok(cache.pages.lock().get(&page_of(id)).and_then(|page| page.volumes.get(&id).cloned()))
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
        let (mut pages, now) = (self.shared.contents.volumes.pages.lock(), Instant::now());
        let page = pages.get_mut(&page_of(id))?;
        if page.ages <= now {
            page.ages = now + PAGE_AGES;
            let client = self.clone();
            self.env().spawn(async move {
                drop(client.fresh_volume(id, deadline_after(PAGE_AGES)).await)
            });
        }
        page.volumes.get(&id).cloned()
    }
}

impl Volumes {
    fn insert(&self, number: u32, volumes: Vec<Volume>) {
        let volumes = volumes.into_iter().map(|volume| (volume.id, Arc::new(volume))).collect();
        let (mut pages, fetched) = (self.pages.lock(), Instant::now());
        pages.insert(number, Page { volumes, fetched, ages: fetched + PAGE_AGES });
        if pages.len() > MAX_PAGES
            && let Some((&oldest, _)) = pages.iter().min_by_key(|(_, page)| page.fetched)
        {
            pages.remove(&oldest);
        }
    }
}
