//! One stand-in, and the calls that it makes to the metadata nodes.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tidewater_client::{Client, Settings};
use tidewater_maintenance::{Heartbeats, MAP_PERIOD, NewDisks, POLL_PERIOD};
use tidewater_net::{ClusterFile, Env, Router, serve};
use tidewater_protocol::fetch::claim;
use tidewater_protocol::generation::{Generation, ListGenerations};
use tidewater_protocol::registry::{DiskReport, Heartbeat, Succeed, VolumeChanges};
use tidewater_protocol::upkeep::{Chores, Finished, Task, Upkeep};
use tidewater_protocol::vitals::{NodeVitals, RoleStats, Vitals};
use tidewater_protocol::volume::{GetVolume, Successor};
use tidewater_protocol::witness::{AskWitness, BriefWitness, TellWitness};
use tidewater_protocol::{ClusterMap, DiskId, GroupId, NodeId, NodeKind, VolumeId};
use tokio::time::{Instant, sleep};

use crate::table::SharedTable;
use crate::{Behaviour, TIMEOUT, blocks};

const DISK_BYTES: u64 = 20_000_000_000_000;

/// A disk's share of 20 GB/s with parity, among 20,000, in one heartbeat.
const BYTES_PER_HEARTBEAT: u64 = 700_000;

/// How often a real node compares the generations of disks that nobody writes.
const UNWRITTEN_PERIOD: Duration = Duration::from_secs(5);

/// Nodes begin to beat at random within this time, as machines that are switched on together do.
const START_SPREAD: Duration = Duration::from_secs(5);

/// The most chores that are read from a shard at once, and the pause after reporting them.
const CHORES: u32 = 256;
const CHORE_PAUSE: Duration = Duration::from_millis(500);

pub struct StandIn {
    pub id: NodeId,
    pub client: Client,
    pub table: Arc<SharedTable>,
    address: String,
    behaviour: Behaviour,
    started: Instant,
}

impl StandIn {
    pub async fn connect(
        id: NodeId,
        map: &ClusterMap,
        credential: ClusterFile,
        table: Arc<SharedTable>,
        behaviour: Behaviour,
    ) -> Result<Arc<StandIn>> {
        let node = &map.nodes[&id];
        let settings = Settings::new(&credential, Some(map.region_name(node.region)), TIMEOUT)?;
        let client = Client::connect(Env::real(&credential)?, settings).await?;
        client.take_map(map.clone());
        let (address, started) = (node.address.clone(), Instant::now());
        Ok(Arc::new(StandIn { id, client, table, address, behaviour, started }))
    }

    pub async fn run(self: Arc<Self>) -> Result<()> {
        let mut router = Router::new();
        blocks::routes(&self, &mut router);
        router
            .on(&self, async |_, _, AskWitness| Ok(Default::default()))
            .on(&self, async |_, _, TellWitness(_)| Ok(()))
            .on(&self, async |_, _, BriefWitness(_)| Ok(()))
            .on(&self, async |_, _, tidewater_protocol::block::ListVolumes(_)| Ok(Vec::new()))
            .on(&self, async |node, _, Vitals| Ok(node.vitals()))
            .on(&self, async |node, _, GetVolume { region, id }| {
                Ok(node.table.get(id).map(|volume| volume.seen_from(region)))
            });
        let _server = serve(self.client.env(), &self.address, router)?;
        sleep(self.part_of(START_SPREAD)).await;
        tokio::join!(
            self.beat(),
            self.follow_changes(),
            self.compare_generations(),
            self.report_chores()
        );
        Ok(())
    }

    fn part_of(&self, time: Duration) -> Duration {
        time.mul_f64(self.client.env().random() as f64 / u64::MAX as f64)
    }

    fn disks(&self) -> Vec<DiskReport> {
        let beats = self.started.elapsed().div_duration_f64(Heartbeat::PERIOD) as u32;
        let writes = if self.behaviour.is_written { beats } else { 0 };
        let used_bytes = DISK_BYTES / 2 + u64::from(writes) * BYTES_PER_HEARTBEAT;
        let report = |number| DiskReport {
            used_bytes,
            room_bytes: DISK_BYTES.saturating_sub(used_bytes),
            checked: true,
            generation: Generation { starts: 1, writes },
            ..DiskReport::empty(DiskId(claim(self.id, number)), DISK_BYTES)
        };
        (0..self.behaviour.disks).map(report).collect()
    }

    fn vitals(&self) -> NodeVitals {
        let (calls, expiries, damaged_blocks, mending) = Default::default();
        let duties = RoleStats::Storage { disks: self.disks(), damaged_blocks, mending };
        let (wall_clock, clock) = (self.client.env().wall_time(), Some(self.client.date()));
        NodeVitals { uptime: self.started.elapsed(), calls, wall_clock, clock, expiries, duties }
    }

    async fn beat(&self) {
        let mut heartbeats = Heartbeats::new(self.id, self.client.clone(), NewDisks::Wait);
        loop {
            heartbeats.send(self.disks());
            sleep(Heartbeat::PERIOD).await;
        }
    }

    async fn compare_generations(&self) {
        let call = ListGenerations(self.disks().iter().map(|disk| disk.id).collect());
        loop {
            drop(self.client.call_replica(GroupId::Registry, &call).await);
            sleep(if self.behaviour.is_written { Heartbeat::PERIOD } else { UNWRITTEN_PERIOD })
                .await;
        }
    }

    /// The replies are thrown away. Until it follows the changes, it asks only how far they have come.
    async fn follow_changes(&self) {
        let (mut version, mut is_exact_from, mut map_read) = (0, 1, Instant::now());
        loop {
            let follows = *self.behaviour.follows_changes.borrow();
            let after = if follows { version } else { u64::MAX };
            let call = VolumeChanges { after, takes_edits: version >= is_exact_from };
            if let Ok(changes) = self.client.call_replica(GroupId::Registry, &call).await {
                version = if follows { changes.version } else { changes.latest };
                if !changes.volumes.is_empty() {
                    is_exact_from = changes.latest;
                }
                if !changes.is_last() {
                    continue;
                }
            }
            if map_read.elapsed() >= MAP_PERIOD && self.client.refresh_map().await.is_ok() {
                map_read = Instant::now();
            }
            sleep(POLL_PERIOD).await;
        }
    }

    /// The shards are dealt out to the region's nodes in turn.
    async fn report_chores(&self) {
        let (map, region) = (self.client.map(), self.client.region());
        let nodes: Vec<_> = map.nodes_in(region, NodeKind::Storage).map(|(id, _)| id).collect();
        let own = map.shards.all().zip(nodes.iter().cycle()).filter(|&(_, &id)| id == self.id);
        let call = Chores { from: own.map(|(shard, _)| (shard, 0)).collect(), limit: CHORES };
        while let Some(&(first, _)) = call.from.first() {
            let pages = self.client.call_replica(first.into(), &call).await.unwrap_or_default();
            for (&(shard, _), page) in call.from.iter().zip(pages) {
                let chores: Vec<_> = page.chores.iter().map(|it| (it.number, it.file)).collect();
                if !chores.is_empty() {
                    let late_after = map.care.abandon_after;
                    let task = Task::Done(
                        region,
                        Finished { chores, suspected: page.suspected, late_after },
                    );
                    drop(self.client.call_leader(shard.into(), &Upkeep { shard, task }).await);
                }
            }
            sleep(CHORE_PAUSE).await;
        }
    }

    pub fn succeed_later(&self, volume: VolumeId, Successor { at, since, .. }: Successor) {
        let (client, filling) = (self.client.clone(), self.part_of(self.behaviour.move_time));
        self.client.env().spawn(async move {
            sleep(filling).await;
            let call = Succeed { volume, region: client.region(), epoch: since, disk: at.disk };
            while Box::pin(client.call_leader(GroupId::Registry, &call)).await.is_err() {
                sleep(POLL_PERIOD).await;
            }
        });
    }
}
