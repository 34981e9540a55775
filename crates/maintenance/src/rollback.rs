//! Advancing the generations of this node's disks, and noticing a disk that has been rolled back.
//! `tidewater_protocol::generation` says what those are.
//!
//! The node judges, and not the registry, to which a heartbeat that comes late looks like a rollback.
//! A generation advances only after it has been compared, so an older copy cannot catch up unnoticed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewater_protocol::block::BlockServiceError;
use tidewater_protocol::generation::{Generation, Generations, IsRolledBack, ListGenerations};
use tidewater_protocol::registry::Heartbeat;
use tidewater_protocol::volume::DiskAt;
use tidewater_protocol::{DiskId, GroupId};
use tokio::time::{Instant, sleep};

use crate::worker::{Maintenance, TaskError};

/// How often disks that nobody writes are compared. A virtual machine may be rolled back while it runs.
/// The registry counts its volumes as degraded at once, so this guess only delays their repair.
const IDLE_PERIOD: Duration = Duration::from_secs(5);

/// How long a node that has started waits for the replicas of a region, which may be cut off. It is
/// enough to connect to another continent and ask.
const REPLICA_TIMEOUT: Duration = Duration::from_millis(1500);

/// What became of comparing a disk's generation with the registry's.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Standing {
    /// It has not been compared, or the registry has the disk in another machine.
    #[default]
    Unknown,
    /// It has all that the disk is known to have had.
    Current,
    /// It is below this generation, which the disk once had.
    RolledBack(Generation),
}

/// Names a start or a rollback of a disk, by the generation that comes after it. Each calls for a check.
pub type Occasion = Generation;

impl Maintenance {
    /// Compares and advances the generations of all disks, for good.
    pub async fn follow_generations(self: Arc<Self>) {
        let mut compared = Instant::now();
        loop {
            let is_busy = |disk| {
                self.progress_of(disk).standing != Standing::Current
                    || self.storage.is_written(disk)
            };
            if compared.elapsed() >= IDLE_PERIOD || self.storage.disks().into_iter().any(is_busy) {
                match self.highest_generations().await {
                    Ok((highest, version)) => {
                        // A disk is checked in the places that the mirror knows of.
                        self.mirror.reach(version).await;
                        compared = Instant::now();
                        for disk in self.storage.disks() {
                            // A disk that hangs must not hold up the others.
                            self.start_advancing(disk, highest.get(&disk).copied());
                        }
                    }
                    Err(setback) => tracing::debug!(%setback, "generations were not compared"),
                }
            }
            sleep(Heartbeat::PERIOD).await;
        }
    }

    /// What the registry remembers of this node's disks, but for those that it has in another machine,
    /// and the version of its volumes.
    async fn highest_generations(&self) -> Result<(BTreeMap<DiskId, Generation>, u64), TaskError> {
        let (disks, map) = (self.storage.disks(), self.client.map());
        let call = ListGenerations(disks.clone());
        let Generations { version, disks: mut enrolled } =
            self.client.call_replica(GroupId::Registry, &call).await?;
        let is_here = |disk: &DiskId| enrolled.get(disk).is_none_or(|&(node, _)| node == self.node);
        let disks: Vec<_> = disks.into_iter().filter(is_here).collect();

        // The nearest replica may have been restarted with this node, and have forgotten what it heard.
        if disks.iter().any(|&disk| self.progress_of(disk).standing == Standing::Unknown) {
            let replicas = map.region_ids().flat_map(|id| map.replicas(GroupId::Registry, id));
            let ask = async |&node| self.peer(node)?.call_within(REPLICA_TIMEOUT, &call).await;
            for reply in join_all(replicas.map(ask)).await.into_iter().flatten() {
                for (disk, theirs) in reply.disks {
                    let ours = enrolled.entry(disk).or_insert(theirs);
                    ours.1 = ours.1.max(theirs.1);
                }
            }
        }
        let highest = |disk| enrolled.get(&disk).map(|&(_, generation)| generation);
        let disks = disks.into_iter().map(|disk| (disk, highest(disk).unwrap_or_default()));
        Ok((disks.collect(), version))
    }

    fn start_advancing(self: &Arc<Self>, disk: DiskId, highest: Option<Generation>) {
        let worker = self.clone();
        self.client.env().spawn(async move {
            let advancing = worker.advancing.lock().entry(disk).or_default().clone();
            let Ok(_alone) = advancing.try_lock() else { return };
            if let Err(setback) = worker.advance(disk, highest).await {
                tracing::debug!(%disk, %setback, "a generation was not advanced");
            }
        });
    }

    async fn advance(&self, disk: DiskId, highest: Option<Generation>) -> Result<(), TaskError> {
        let set = |standing, occasion| {
            let mut progress = self.progress.lock();
            let progress = progress.entry(disk).or_default();
            (progress.standing, progress.occasion) = (standing, occasion);
        };
        let advance_to = |next| self.on_disk(disk, move |disk| disk.advance_generation(next));
        let (own, progress) = (self.storage.generation(disk), self.progress_of(disk));
        match (highest, progress.standing) {
            (None, _) => set(Standing::Unknown, None),
            (Some(highest), Standing::RolledBack(earlier)) if progress.is_checked() => {
                advance_to(highest.max(earlier).after_start()).await?;
                set(Standing::Current, progress.occasion);
            }
            (Some(_), Standing::RolledBack(_)) => {}
            (Some(highest), _) if own < highest => {
                tracing::warn!(%disk, ?own, ?highest, "a disk is an older copy of itself");
                self.progress.lock().entry(disk).or_default().rollbacks += 1;
                set(Standing::RolledBack(highest), Some(highest.after_start()));
            }
            (Some(_), Standing::Unknown) => {
                advance_to(own.after_start()).await?;
                set(Standing::Current, Some(own.after_start()));
            }
            (Some(_), Standing::Current) if self.storage.is_written(disk) => {
                advance_to(own.after_write()).await?;
            }
            (Some(_), Standing::Current) => {}
        }
        Ok(())
    }

    /// Answers [`IsRolledBack`].
    pub async fn is_rolled_back(
        &self,
        IsRolledBack(disk): IsRolledBack,
    ) -> Result<bool, BlockServiceError> {
        match self.progress_of(disk).standing {
            Standing::Unknown => Err(BlockServiceError::Pending),
            Standing::RolledBack(_) => Ok(true),
            // It may have been rolled back, with this process, since it was last compared.
            Standing::Current => {
                let (highest, _) =
                    self.highest_generations().await.map_err(|_| BlockServiceError::Pending)?;
                Ok(self.storage.generation(disk)
                    < *highest.get(&disk).ok_or(BlockServiceError::Pending)?)
            }
        }
    }

    /// Asks each of `disks` whether it has been rolled back. Those that cannot tell are left out.
    pub async fn rollbacks_among(&self, disks: &[DiskAt]) -> BTreeMap<DiskAt, bool> {
        let ask =
            async |&at: &DiskAt| Some((at, self.ask(at.node, IsRolledBack(at.disk)).await.ok()?));
        join_all(disks.iter().map(ask)).await.into_iter().flatten().collect()
    }
}
