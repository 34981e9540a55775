//! Faults drawn at random. Each begins, lasts a while and is undone, and many overlap.
//!
//! They stay within what the promises allow: in each region at most a minority of a replica set has
//! lost data at a time. Any number of nodes may be down, paused, cut off or without power.

mod accidents;
mod blocks;
mod clocks;
mod disks;
mod lone;
mod marks;
mod members;
mod network;
mod processes;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use tidewater_protocol::{NodeId, RegionId};
use tokio::sync::{Mutex, RwLock, Semaphore};
use tokio::time::sleep;

pub use self::accidents::{Accident, SHORT_CARE, SHORT_RETENTION};
pub use self::lone::Lone;
use self::marks::Part;
use crate::check::Violation;
use crate::cluster::{Cluster, Node};
use crate::sim::{Death, World};

/// A kind of fault.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
#[allow(missing_docs, reason = "each is described at the function of about the same name")]
pub enum Fault {
    Kill,
    PowerCut,
    Blackout,
    Pause,
    PauseClient,
    Isolate,
    Split,
    CutRegion,
    Lag,
    Noise,
    SlowDisk,
    FullDisk,
    OldDisk,
    OldDiskAtTheWorstTime,
    EmptyDisk,
    WrongClock,
    AllClocksWrong,
    ChangeMembers,
    DestroyNode,
    RotBlocks,
    FullBlockDisk,
    FailingBlockDisk,
    SwapBlockDisk,
    RollBackData,
    RollBackMark,
    RollBackMachine,
    ToggleTrust,
    BlackoutWithOneAway,
}

impl Fault {
    /// Those that can befall only storage nodes.
    pub const OF_BLOCKS: [Fault; 4] =
        [Fault::RotBlocks, Fault::FullBlockDisk, Fault::FailingBlockDisk, Fault::SwapBlockDisk];

    /// Those that know whether marks are trusted. Other faults of metadata disks assume that they are not.
    pub const OF_MARKS: [Fault; 5] = [
        Fault::RollBackData,
        Fault::RollBackMark,
        Fault::RollBackMachine,
        Fault::ToggleTrust,
        Fault::BlackoutWithOneAway,
    ];
}

/// Strikes one cluster with faults.
pub struct Nemesis<'a> {
    cluster: &'a Cluster,
    world: &'a World,
    /// The nodes that a fault has stopped, or is about to.
    claimed: RefCell<BTreeSet<NodeId>>,
    /// For each region, how many more of its metadata nodes may lose data before some have caught up.
    losses: Vec<Semaphore>,
    /// Shared by faults that leave a voter unproven, and held alone while a voter is gone for good.
    /// Both at once would rightly stop the group until an operator vouches for a disk.
    unproven: RwLock<()>,
    changing_map: Mutex<()>,
    /// The setting, which stays as it is for whoever holds this.
    trusts_marks: RwLock<bool>,
}

/// A node that no other fault stops or starts for as long as this is held.
struct Claim<'a> {
    node: Node,
    claimed: &'a RefCell<BTreeSet<NodeId>>,
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.claimed.borrow_mut().remove(&self.node.id);
    }
}

/// A fault fails if the cluster does not get over it.
type Struck = Result<(), Violation>;

impl<'a> Nemesis<'a> {
    /// One that has done nothing yet.
    pub fn new(cluster: &'a Cluster) -> Nemesis<'a> {
        let map = cluster.map();
        let minority = |region| Semaphore::new((map.sets(region)[0].len() - 1) / 2);
        Nemesis {
            cluster,
            world: &cluster.world,
            claimed: RefCell::default(),
            losses: map.region_ids().map(minority).collect(),
            unproven: RwLock::default(),
            changing_map: Mutex::default(),
            trusts_marks: RwLock::default(),
        }
    }

    /// Begins `count` faults of these kinds at random times within `period`, and waits until all
    /// are undone. One that would go beyond the promises is left out.
    pub async fn rage(&self, kinds: &[Fault], count: usize, period: Duration) -> Struck {
        let faults = (0..count).map(async |_| {
            sleep(self.world.draw_ms(0..=period.as_millis() as u64)).await;
            self.strike(self.world.pick(kinds)).await
        });
        try_join_all(faults).await.map(drop)
    }

    async fn strike(&self, fault: Fault) -> Struck {
        match fault {
            Fault::Kill => self.kill().await,
            Fault::PowerCut => return self.power_cut().await,
            Fault::Blackout => return self.blackout().await,
            Fault::Pause => self.pause().await,
            Fault::PauseClient => self.pause_client().await,
            Fault::Isolate => self.isolate().await,
            Fault::Split => self.split().await,
            Fault::CutRegion => self.cut_region().await,
            Fault::Lag => self.lag().await,
            Fault::Noise => self.noise().await,
            Fault::SlowDisk => self.slow_disk().await,
            Fault::FullDisk => return self.full_disk().await,
            Fault::OldDisk => return self.old_disk().await,
            Fault::OldDiskAtTheWorstTime => return self.old_disk_at_the_worst_time().await,
            Fault::EmptyDisk => return self.empty_disk().await,
            Fault::WrongClock => self.wrong_clock().await,
            Fault::AllClocksWrong => self.all_clocks_wrong().await,
            Fault::ChangeMembers => return self.change_members().await,
            Fault::DestroyNode => return self.destroy_node().await,
            Fault::RotBlocks => self.rot_blocks(),
            Fault::FullBlockDisk => self.full_block_disk().await,
            Fault::FailingBlockDisk => self.failing_block_disk().await,
            Fault::SwapBlockDisk => self.swap_block_disk().await,
            Fault::RollBackData => return self.roll_back(Part::Data).await,
            Fault::RollBackMark => return self.roll_back(Part::Mark).await,
            Fault::RollBackMachine => return self.roll_back(Part::Machine).await,
            Fault::ToggleTrust => return self.toggle_trust().await,
            Fault::BlackoutWithOneAway => return self.blackout_with_one_away().await,
        }
        Ok(())
    }

    /// Half of the time the leader of some group, and otherwise any node.
    async fn victim(&self) -> Node {
        let map = self.cluster.map();
        let group = self.world.pick(&map.shards.groups().collect::<Vec<_>>());
        let any = self.world.pick(&map.nodes.into_keys().collect::<Vec<_>>());
        let leader = match self.world.chance(0.5) {
            true => self.cluster.survey().await.leader(group),
            false => None,
        };
        self.cluster.node(leader.unwrap_or(any))
    }

    fn claim(&self, node: Node) -> Option<Claim<'_>> {
        let is_free = node.machine.is_running() && self.claimed.borrow_mut().insert(node.id);
        is_free.then(|| Claim { node, claimed: &self.claimed })
    }

    fn any_region(&self) -> RegionId {
        RegionId(self.world.draw(0..self.cluster.shape.regions as u8))
    }

    fn any_death(&self) -> Death {
        self.world.pick(&[Death::Kill, Death::PowerCut])
    }

    /// Lets a fault last: for less than an election takes, or for longer than a connection waits.
    async fn linger(&self) {
        let longest_ms = self.world.pick(&[100, 1_000, 3_000, 6_000]);
        sleep(self.world.draw_ms(1..=longest_ms)).await;
    }

    /// Starts a node again, and waits until it has made up for whatever it lost.
    async fn recover(&self, claim: Claim<'_>) -> Struck {
        let node = claim.node.clone();
        node.start();
        drop(claim);
        let now = self.cluster.survey().await;
        self.cluster.until(|survey| survey.has_caught_up(node.id, &now)).await
    }
}
