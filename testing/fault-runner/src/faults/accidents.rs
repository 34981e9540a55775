//! Accidents: faults that outlast every grace and retention period, and operators' mistakes.
//!
//! Other faults are over before the cluster gives up on a disk, a region or a removed file, so they
//! never meet the code that erases things. An accident destroys nothing, so nothing may be lost. While
//! it lasts, `status` must not say OK, and afterwards every region must catch up under the load.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use futures::future::try_join_all;
use rand::seq::SliceRandom;
use tidewater_dev::{DevNode, REGIONS};
use tidewater_protocol::NodeKind::{Meta, Storage};
use tokio::time::sleep;

use super::Nemesis;
use crate::record::Fault;
use crate::stage::tool;
use crate::verdict::Promise;

/// How long a voter has been dead when another reboots.
const LONG_DEAD: Duration = Duration::from_secs(60);

/// One more than P1 lets a span lose.
const TOO_MANY_NODES: usize = 3;

/// Where Debian's package of libfaketime has it, below the directory of the machine's libraries.
const LIBFAKETIME: &str = "faketime/libfaketime.so.1";

/// A kind of accident.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Accident {
    /// A region other than the primary is cut off, and the rest must go on freeing space
    RegionAway,
    /// A storage node stays dead until its disk has been rebuilt on others
    DeadStorageNode,
    /// One voter is long dead when another reboots, and with trusted marks writes must go on
    DeadVoterAndReboot,
    /// The disks of three storage nodes of a region fill up together
    FullDisks,
    /// Most of the primary's metadata nodes run with wall clocks that are a year ahead
    ClocksAhead,
    /// Three or more storage nodes of a region boot before their disks are mounted
    UnmountedDisks,
    /// So do all of the primary's metadata nodes
    UnmountedMetadataDisks,
}

impl<'a> Nemesis<'a> {
    /// The longest that an accident is kept up on purpose.
    pub(super) fn longest_accident(&self) -> Duration {
        self.stage.outage().max(LONG_DEAD)
    }

    /// Has an accident befall a cluster that is whole, and returns when it is whole again.
    pub(super) async fn cause(&self, accident: Accident) -> Result<()> {
        match accident {
            Accident::RegionAway => self.region_away().await?,
            Accident::DeadStorageNode => self.dead_storage_node().await?,
            Accident::DeadVoterAndReboot => self.dead_voter_and_reboot().await?,
            Accident::FullDisks => self.full_disks().await?,
            Accident::ClocksAhead => self.clocks_ahead().await?,
            Accident::UnmountedDisks => {
                let count = self.pick(&[TOO_MANY_NODES, usize::MAX]);
                self.unmounted(
                    &self.some_of(self.nodes(self.pick(&REGIONS), Some(Storage)), count),
                )
                .await?;
            }
            Accident::UnmountedMetadataDisks => {
                self.unmounted(&self.nodes(REGIONS[0], Some(Meta))).await?
            }
        }
        self.stage.until_whole().await?;
        self.stage.expect_regions_to_catch_up().await
    }

    async fn region_away(&self) -> Result<()> {
        let (stage, region) = (self.stage, self.region(false));
        let scratch = stage.save_everywhere().await?;
        stage.dev.cut(region).await?;
        let away = async {
            stage.observer.remove(&scratch.path).await?;
            self.outlast(Fault::CUT, stage.outage()).await;
            stage.expect_erasure(&scratch, |node| node.region != region).await;
            Ok(())
        };
        self.during(Fault::CUT, region, away).await?;
        stage.dev.heal().await
    }

    async fn dead_storage_node(&self) -> Result<()> {
        let node = self.aim(Storage).await?;
        let dead = async {
            self.stage.kill(node).await?;
            self.outlast("dead storage node", self.stage.outage()).await;
            self.stage.until_repaired().await?;
            self.boot(node).await
        };
        self.during("dead storage node", &node.name, dead).await
    }

    async fn dead_voter_and_reboot(&self) -> Result<()> {
        let (stage, kind) = (self.stage, "dead voter and reboot");
        let voters = self.some_of(self.nodes(REGIONS[0], Some(Meta)), 2);
        let (dead, rebooted) = (voters[0], voters[1]);
        let both = async {
            self.trust_marks(true).await?;
            stage.kill(dead).await?;
            self.outlast(kind, LONG_DEAD).await;
            stage.kill(rebooted).await?;
            stage.dev.forget_high_water(&rebooted.name)?;
            stage.dev.start(&rebooted.name).await?;
            let name = format!("/rebooted-{:x}", rand::random::<u64>());
            let written = stage.observer.make_dir(&name, 0o755).await.map(drop);
            stage.findings.lock().judge(
                Promise::P6,
                "writes with one voter dead and one rebooted",
                1,
                written,
            );
            self.boot(dead).await?;
            self.trust_marks(false).await
        };
        self.during(kind, &names(&voters), both).await
    }

    async fn trust_marks(&self, is_on: bool) -> Result<()> {
        let set = ["admin", "set", "--trust-marks", &is_on.to_string(), "--cluster"];
        let file = self.stage.dev.deployment().cluster_file();
        tool(&self.stage.program.to_string_lossy(), &set, &[&file]).await
    }

    async fn full_disks(&self) -> Result<()> {
        let nodes = self.some_of(self.nodes(self.pick(&REGIONS), Some(Storage)), TOO_MANY_NODES);
        let fill = async |node: &&DevNode| {
            self.stage.kill(node).await?;
            let while_full = sleep(self.stage.outage()).map(Ok);
            self.run_out_of_room(node, &self.aside(node), while_full).await?;
            self.boot(node).await
        };
        let full = async { try_join_all(nodes.iter().map(fill)).await.map(drop) };
        self.during("full disks", &names(&nodes), full).await
    }

    /// Each node is restarted for this, since a process cannot be given another clock as it runs.
    async fn clocks_ahead(&self) -> Result<()> {
        let Some(library) = find_libfaketime() else {
            eprintln!("no clock is set wrong, which takes libfaketime");
            return Ok(());
        };
        let voters = self.nodes(REGIONS[0], Some(Meta));
        let most = self.some_of(voters.clone(), self.pick(&[voters.len() / 2 + 1, voters.len()]));
        let ahead = self.stage.dev.with_environment(&[
            ("LD_PRELOAD", &library.to_string_lossy()),
            ("FAKETIME", "+1y"),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
        ])?;
        let wrong = async {
            for (dev, time) in [(&ahead, self.stage.outage()), (&self.stage.dev, Duration::ZERO)] {
                for node in &most {
                    self.stage.kill(node).await?;
                    dev.start(&node.name).await?;
                }
                sleep(time).await;
            }
            Ok(())
        };
        self.during("clocks ahead", &names(&most), wrong).await
    }

    /// What the nodes write to their empty mount points is hidden when the disks are mounted at last.
    async fn unmounted(&self, nodes: &[&DevNode]) -> Result<()> {
        let (stage, kind) =
            (self.stage, format!("unmounted {:?} disks", nodes[0].role).to_lowercase());
        let unmounted = async {
            try_join_all(nodes.iter().map(|node| stage.kill(node))).await?;
            for node in nodes {
                fs::rename(&node.data_dir, self.aside(node))?;
            }
            try_join_all(nodes.iter().map(|node| stage.dev.start_unattended(&node.name))).await?;
            self.outlast(&kind, stage.outage()).await;
            try_join_all(nodes.iter().map(|node| stage.kill(node))).await?;
            for node in nodes {
                fs::remove_dir_all(&node.data_dir).context("the node made no directory")?;
                fs::rename(self.aside(node), &node.data_dir)?;
            }
            try_join_all(nodes.iter().map(|node| self.boot(node))).await.map(drop)
        };
        self.during(&kind, &names(nodes), unmounted).await
    }

    /// Lets an accident last, and asks for the status meanwhile.
    async fn outlast(&self, kind: &str, time: Duration) {
        tokio::select! {
            () = sleep(time) => {}
            never = self.stage.expect_status_to_show(kind) => match never {},
        }
    }

    fn some_of(&self, mut nodes: Vec<&'a DevNode>, most: usize) -> Vec<&'a DevNode> {
        nodes.shuffle(&mut *self.dice.lock());
        nodes.truncate(most);
        nodes
    }

    /// Where a node's real disk is kept meanwhile.
    fn aside(&self, node: &DevNode) -> PathBuf {
        self.stage.dir.join(format!("disk-of-{}", node.name))
    }
}

fn names(nodes: &[&DevNode]) -> String {
    nodes.iter().map(|node| node.name.as_str()).collect::<Vec<_>>().join(" ")
}

fn find_libfaketime() -> Option<PathBuf> {
    let triple = format!("{}-linux-gnu", std::env::consts::ARCH);
    Some(Path::new("/usr/lib").join(triple).join(LIBFAKETIME)).filter(|path| path.exists())
}
