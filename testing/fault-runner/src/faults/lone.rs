//! Long troubles of one node at a time, through which every call must be answered.

use std::fs;
use std::io::Write;
use std::time::Duration;

use anyhow::Result;
use tidewater_deploy::{NodeConfig, write_toml};
use tidewater_dev::{DevCluster, DevNode, Signal};
use tidewater_net::read_toml;
use tidewater_protocol::NodeKind::{Meta, Storage};
use tokio::time::{Instant, sleep};

use super::{BRIEF_S, LAST_CALM, Nemesis, Way};
use crate::record::Fault;
use crate::stage::tool;

/// How long each lasts. It is over twice what a call is given, so none can simply wait it out.
const LASTS: Duration = Duration::from_secs(22);

/// A library that holds up a process's syncs while the first word of a file is this.
const SICK_DISK: &str = include_str!("../../../../tests/audit/sick_disk.c");
const HANGS: u32 = 1;

/// An address at which nothing listens.
const NOWHERE: &str = "127.0.0.1:9";

#[derive(Debug, Clone, Copy)]
enum Lone {
    Dead,
    Paused,
    HungDisk,
    Partition(Way),
    NoRouteAbroad,
}

impl Nemesis<'_> {
    /// Troubles one node after another. Most are metadata nodes.
    pub async fn strike_one_node_until(&self, end: Instant) -> Result<()> {
        let ways = [Way::OnePeer, Way::Both, Way::Hearing, Way::Speaking].map(Lone::Partition);
        let kinds = [&[Lone::NoRouteAbroad, Lone::HungDisk, Lone::Dead, Lone::Paused], &ways[..]];
        for kind in kinds.concat().into_iter().cycle() {
            self.wait(BRIEF_S).await;
            if Instant::now() + LASTS + LAST_CALM > end {
                break;
            }
            let node = self.aim(self.pick(&[Meta, Meta, Meta, Storage])).await?;
            self.trouble(node, kind).await?;
            self.stage.until_whole().await?;
        }
        Ok(())
    }

    async fn trouble(&self, node: &DevNode, kind: Lone) -> Result<()> {
        let (dev, name, label) = (&self.stage.dev, &node.name, format!("{}{kind:?}", Fault::ALONE));
        let last = self.during(&label, name, async {
            sleep(LASTS).await;
            Ok(())
        });
        match kind {
            Lone::Dead => {
                self.stage.kill(node).await?;
                last.await?;
                self.boot(node).await
            }
            Lone::Paused => {
                dev.signal(name, Signal::STOP)?;
                last.await?;
                dev.signal(name, Signal::CONT)
            }
            Lone::Partition(way) => {
                dev.sever(self.ways(node, way)).await?;
                last.await?;
                dev.heal().await
            }
            Lone::HungDisk => self.with_hung_disk(node, last).await,
            Lone::NoRouteAbroad => self.without_route_abroad(node, last).await,
        }
    }

    async fn with_hung_disk(
        &self,
        node: &DevNode,
        last: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let [source, library, switch] =
            ["sick_disk.c", "sick_disk.so", "sick_disk"].map(|name| self.stage.dir.join(name));
        fs::write(&source, SICK_DISK)?;
        if let Err(error) = tool("cc", &["-shared", "-fPIC", "-o"], &[&library, &source]).await {
            eprintln!("no disk hangs, which takes a C compiler: {error}");
            return Ok(());
        }
        fs::write(&switch, [0; 8])?;
        let sick = self.stage.dev.with_environment(&[
            ("LD_PRELOAD", &library.to_string_lossy()),
            ("SICK_DISK", &switch.to_string_lossy()),
        ])?;
        self.restart_in(&sick, node).await?;
        self.stage.until_whole().await?;
        // Its leaderships come back meanwhile.
        sleep(Duration::from_secs_f64(BRIEF_S.end)).await;
        fs::File::options().write(true).open(&switch)?.write_all(&HANGS.to_ne_bytes())?;
        last.await?;
        self.restart_in(&self.stage.dev, node).await
    }

    /// The relay cannot tell one dialer of a region from another, so the node is given other routes.
    async fn without_route_abroad(
        &self,
        node: &DevNode,
        last: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let path = self.stage.dev.deployment().node_config(&node.name);
        let (before, mut config) = (fs::read(&path)?, read_toml::<NodeConfig>(&path)?);
        for abroad in self.stage.nodes.iter().filter(|other| other.region != node.region) {
            config.cluster.routes.insert(abroad.address.clone(), NOWHERE.into());
        }
        write_toml(&path, &config)?;
        // It may never count as caught up, so it is not waited for.
        self.stage.kill(node).await?;
        tokio::select! {
            Err(error) = self.stage.dev.start(&node.name) => return Err(error),
            lasted = last => lasted?,
        }
        fs::write(&path, before)?;
        self.restart_in(&self.stage.dev, node).await
    }

    async fn restart_in(&self, dev: &DevCluster, node: &DevNode) -> Result<()> {
        self.stage.kill(node).await?;
        dev.start(&node.name).await
    }
}
