//! Being a [witness](tidewater_protocol::witness) for the metadata nodes.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewater_blocks::Disk;
use tidewater_net::Context;
use tidewater_protocol::block::BlockServiceError;
use tidewater_protocol::witness::{AskWitness, BriefWitness, TellWitness, Testimony};
use tidewater_protocol::{RpcError, Time};
use tokio::time::{sleep, timeout};

use crate::{Storage, Urgency};

/// How long the other disks are waited for once one has answered. A guess.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);

/// How long one disk may take over a tide mark before the next is tried too. A guess, above a sync.
const TURN_TIMEOUT: Duration = Duration::from_millis(100);

impl Storage {
    pub(crate) async fn ask_witness(
        self: Arc<Self>,
        _: Context,
        _: AskWitness,
    ) -> Result<Testimony, RpcError> {
        let mut all = self.testimony().await?;
        all.merge(&self.briefed.lock());
        Ok(all)
    }

    pub(crate) async fn brief_witness(
        self: Arc<Self>,
        _: Context,
        BriefWitness(news): BriefWitness,
    ) -> Result<(), RpcError> {
        self.briefed.lock().merge(&Testimony { tide_mark: Time::ZERO, ..news });
        Ok(())
    }

    pub(crate) async fn tell_witness(
        self: Arc<Self>,
        _: Context,
        TellWitness(news): TellWitness,
    ) -> Result<(), RpcError> {
        self.add_testimony(news).await
    }

    /// All that the disks can testify to.
    pub async fn testimony(&self) -> Result<Testimony, RpcError> {
        let mut all = Testimony::default();
        self.on_all_disks(Disk::testimony).await?.iter().for_each(|it| all.merge(it));
        Ok(all)
    }

    /// Stores `news`. That comes all the time, so it goes to one disk, which is drawn at random.
    pub async fn add_testimony(&self, news: Testimony) -> Result<(), RpcError> {
        let add = move |disk: &Disk| disk.add_testimony(&news);
        let (mut disks, mut started) = (self.disks(), FuturesUnordered::new());
        let first = self.env.random() as usize % disks.len().max(1);
        disks.rotate_left(first);
        for disk in disks {
            started.push(self.on_disk(disk, Urgency::Background, add.clone()));
            if let Ok(Some(Ok(()))) = timeout(TURN_TIMEOUT, started.next()).await {
                return Ok(());
            }
        }
        let is_stored = started.any(|result| std::future::ready(result.is_ok())).await;
        is_stored.then_some(()).ok_or(RpcError::Busy)
    }

    /// Takes back every stored tide mark that is later than `latest`.
    pub async fn lower_tide_mark(&self, latest: Time) -> Result<(), RpcError> {
        self.on_all_disks(move |disk| disk.lower_tide_mark(latest)).await.map(drop)
    }

    /// Fails unless one disk at least does the work.
    async fn on_all_disks<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Disk) -> Result<T, BlockServiceError> + Clone + Send + 'static,
    ) -> Result<Vec<T>, RpcError> {
        let start = |disk| self.on_disk(disk, Urgency::Background, work.clone());
        let started: FuturesUnordered<_> = self.disks().into_iter().map(start).collect();
        let mut done = started.filter_map(|result| std::future::ready(result.ok()));
        let mut results = vec![done.next().await.ok_or(RpcError::Busy)?];
        results.extend(done.take_until(sleep(STRAGGLER_TIMEOUT)).collect::<Vec<_>>().await);
        Ok(results)
    }
}
