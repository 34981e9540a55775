//! Being a [witness](tidewater_protocol::witness) for the metadata nodes.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewater_blocks::Disk;
use tidewater_net::Context;
use tidewater_protocol::Failure;
use tidewater_protocol::block::Refusal;
use tidewater_protocol::witness::{AskWitness, TellWitness, Testimony};
use tokio::time::sleep;

use crate::{Storage, Urgency};

/// How long the other disks are waited for once one has answered. A guess.
const STRAGGLER_PATIENCE: Duration = Duration::from_secs(1);

impl Storage {
    pub(crate) async fn ask_witness(
        self: Arc<Self>,
        _: Context,
        _: AskWitness,
    ) -> Result<Testimony, Failure> {
        let mut all = Testimony::default();
        self.on_all_disks(Disk::testimony).await?.iter().for_each(|it| all.merge(it));
        Ok(all)
    }

    pub(crate) async fn tell_witness(
        self: Arc<Self>,
        _: Context,
        TellWitness(news): TellWitness,
    ) -> Result<(), Failure> {
        self.on_all_disks(move |disk| disk.add_testimony(&news)).await.map(drop)
    }

    /// Fails unless one disk at least does the work.
    async fn on_all_disks<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Disk) -> Result<T, Refusal> + Clone + Send + 'static,
    ) -> Result<Vec<T>, Failure> {
        let start = |disk| self.on_disk(disk, Urgency::Background, work.clone());
        let started: FuturesUnordered<_> = self.disks().into_iter().map(start).collect();
        let mut done = started.filter_map(|result| std::future::ready(result.ok()));
        let mut results = vec![done.next().await.ok_or(Failure::Busy)?];
        results.extend(done.take_until(sleep(STRAGGLER_PATIENCE)).collect::<Vec<_>>().await);
        Ok(results)
    }
}
