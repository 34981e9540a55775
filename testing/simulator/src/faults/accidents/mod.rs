//! Accidents: faults that outlast every grace and retention period, and operators' mistakes.
//!
//! The other faults are over in seconds, before the cluster gives up on a disk, a region or a removed
//! file. So they never meet the code that erases things. An accident lasts until all of that has run,
//! strikes as many nodes as it likes, and is then undone: it destroys nothing that P1 covers, so
//! nothing may be lost. Accidents come one at a time, and short faults strike during each.

mod mistakes;
mod outages;

use std::time::Duration;

use futures::future::try_join;
use tidewater_protocol::registry::StoragePolicy;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::{Claim, Fault, Nemesis, Struck};
use crate::audit;
use crate::cluster::{Node, Shape};

/// Periods that all run out within one [`OUTAGE`].
pub const SHORT_RETENTION: Duration = Duration::from_secs(2);
/// The same, of disks, writers and regions.
pub const SHORT_CARE: StoragePolicy = StoragePolicy {
    repair_grace: Duration::from_secs(3),
    abandon_after: Duration::from_secs(12),
    scrub_period: Duration::from_secs(15),
    region_grace: Duration::from_secs(8),
    ..StoragePolicy::DEFAULT
};

/// How long an accident lasts at least. It leaves some seconds for acting on the longest period.
const OUTAGE: Duration = Duration::from_secs(20);

/// The time from the start of an accident within which short faults begin.
const SHORT_FAULTS_BEGIN: Duration = Duration::from_secs(8);

/// A kind of accident.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
#[allow(missing_docs, reason = "each is described at the function of the same name")]
pub enum Accident {
    RegionAway,
    CatchUpUnderLoad,
    StorageAwayBeforeTheCopy,
    DeadStorageNode,
    DeadVoterAndReboot,
    FullRegion,
    ClocksAhead,
    UnmountedDisks,
    UnmountedMetadataDisks,
    ExchangedDisks,
    DrainedTooMuch,
}

impl Accident {
    /// Whether it can befall a cluster of that shape.
    pub fn suits(self, shape: &Shape) -> bool {
        match self {
            Accident::RegionAway
            | Accident::CatchUpUnderLoad
            | Accident::StorageAwayBeforeTheCopy => shape.regions > 1,
            _ => true,
        }
    }
}

/// The part of an accident between doing the harm and undoing it.
#[derive(Default)]
struct Outage {
    has_begun: Notify,
}

impl Outage {
    /// Lets the short faults begin, and waits until every period has run out.
    async fn last(&self) {
        self.has_begun.notify_one();
        sleep(OUTAGE).await;
    }
}

impl Nemesis<'_> {
    /// Has an accident befall a cluster that is whole, with `count` short faults of these kinds
    /// during it, and waits until all are undone and the cluster can have noticed.
    pub async fn cause(&self, accident: Accident, kinds: &[Fault], count: usize) -> Struck {
        self.world.note(format_args!("{accident:?} begins"));
        let outage = &Outage::default();
        let long = async {
            match accident {
                Accident::RegionAway => self.region_away(outage).await,
                Accident::CatchUpUnderLoad => self.catch_up_under_load(outage).await,
                Accident::StorageAwayBeforeTheCopy => {
                    self.storage_away_before_the_copy(outage).await
                }
                Accident::DeadStorageNode => self.dead_storage_node(outage).await,
                Accident::DeadVoterAndReboot => self.dead_voter_and_reboot(outage).await,
                Accident::FullRegion => self.full_region(outage).await,
                Accident::ClocksAhead => self.clocks_ahead(outage).await,
                Accident::UnmountedDisks => self.unmounted_disks(outage).await,
                Accident::UnmountedMetadataDisks => self.unmounted_metadata_disks(outage).await,
                Accident::ExchangedDisks => self.exchanged_disks(outage).await,
                Accident::DrainedTooMuch => self.drained_too_much(outage).await,
            }?;
            self.world.note(format_args!("{accident:?} is undone"));
            sleep(audit::NOTICE_TIME).await;
            Ok(())
        };
        let short = async {
            outage.has_begun.notified().await;
            self.rage(kinds, count, SHORT_FAULTS_BEGIN).await
        };
        try_join(long, short).await.map(drop)
    }

    /// Claims nodes before the short faults have begun.
    fn claim_all(&self, nodes: impl IntoIterator<Item = Node>) -> Vec<Claim<'_>> {
        let claim = |node| self.claim(node).expect("an accident befalls a whole cluster");
        nodes.into_iter().map(claim).collect()
    }

    /// At least `least` of `nodes`, and often all.
    fn some_of(&self, mut nodes: Vec<Node>, least: usize) -> Vec<Node> {
        let count = self.world.pick(&[least, self.world.draw(least..=nodes.len()), nodes.len()]);
        (0..count).map(|_| nodes.swap_remove(self.world.draw(0..nodes.len()))).collect()
    }
}
