//! Numbered files, and what is known of them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::Debug;

use bytes::Bytes;
use futures::future::try_join;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tidewater_check::Depth;
use tidewater_client::Client;
use tidewater_protocol::{NodeKind, RegionId, Role};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Node, TIMEOUT};
use tidewater_simulator::sim::{Death, Files, World};

use crate::{EAST, Outcome, pass_s};

/// The lengths of the files in turn: two that are kept as copies, and one that is coded at 4+2.
const SIZES: [usize; 3] = [3_000, 20_000, 270_001];

pub struct Shelf<'a> {
    pub cluster: &'a Cluster,
    pub world: &'a World,
    clients: Vec<Client>,
    next: Cell<u64>,
    /// The files that must be there, with their paths.
    pub files: RefCell<BTreeMap<u64, String>>,
}

pub fn contents(number: u64) -> Bytes {
    let mut bytes = vec![0; SIZES[number as usize % SIZES.len()]];
    Xoshiro256PlusPlus::seed_from_u64(number).fill(&mut bytes[..]);
    bytes.into()
}

pub fn violation(error: impl Debug) -> Violation {
    Violation(format!("{error:?}"))
}

impl<'a> Shelf<'a> {
    /// The directories that files go into. They are on several shards.
    pub const DIRS: u64 = 4;

    /// Its clients have this `role`.
    pub async fn new(cluster: &'a Cluster, role: &Role) -> Result<Shelf<'a>, Violation> {
        let mut clients = Vec::new();
        for region in cluster.map().region_ids() {
            clients.push(cluster.caller_as(region, role.clone()).await?.client);
        }
        for dir in 0..Shelf::DIRS {
            clients[0].make_dir(format!("/{dir}").as_str(), 0o777).await.map_err(violation)?;
        }
        for client in &clients {
            client.sync().await.map_err(violation)?;
        }
        let (next, files) = Default::default();
        Ok(Shelf { cluster, world: &cluster.world, clients, next, files })
    }

    pub fn client(&self, region: RegionId) -> &Client {
        &self.clients[usize::from(region.0)]
    }

    /// Writes the next file through `client`.
    pub async fn try_add(&self, client: &Client) -> tidewater_client::Result<u64> {
        let number = self.next.replace(self.next.get() + 1);
        let path = format!("/{}/{number}", number % Shelf::DIRS);
        client.put(path.as_str(), contents(number)).await?;
        self.files.borrow_mut().insert(number, path);
        Ok(number)
    }

    /// Writes some files in `region`, and returns how long they are together.
    pub async fn add(&self, region: RegionId, count: usize) -> Result<u64, Violation> {
        let mut bytes = 0;
        for _ in 0..count {
            let number = self.try_add(self.client(region)).await.map_err(violation)?;
            bytes += contents(number).len() as u64;
        }
        Ok(bytes)
    }

    /// Goes on writing files in `region` until `events` are over. No write may fail.
    pub async fn adding(&self, region: RegionId, events: impl Future<Output = Outcome>) -> Outcome {
        let is_over = Cell::new(false);
        let writing = async {
            while !is_over.get() {
                self.add(region, 1).await?;
                tokio::time::sleep(self.world.draw_ms(0..400)).await;
            }
            Ok(())
        };
        try_join(writing, async { events.await.map(|()| is_over.set(true)) }).await.map(drop)
    }

    /// The paths of the files that `region` lists now.
    pub async fn listed(&self, region: RegionId) -> Result<Vec<String>, Violation> {
        let mut paths = Vec::new();
        for dir in (0..Shelf::DIRS).map(|dir| format!("/{dir}")) {
            let listing = self.client(region).list(dir.as_str()).await.map_err(violation)?;
            paths.extend(listing.entries.iter().map(|(name, _)| format!("{dir}/{name}")));
        }
        Ok(paths)
    }

    /// Reads a file. Wrong bytes end the run.
    pub async fn read(&self, region: RegionId, path: &str) -> tidewater_client::Result<()> {
        let number = path.rsplit('/').next().unwrap().parse().unwrap();
        assert!(self.client(region).get(path).await? == contents(number), "{path} is wrong");
        Ok(())
    }

    /// Checks that `region` lists every file, and that all that it lists is exact.
    pub async fn read_all(&self, region: RegionId) -> Outcome {
        let files = self.files.borrow().clone();
        self.client(region).sync().await.map_err(violation)?;
        let listed = self.listed(region).await?;
        if let Some(path) = files.values().find(|path| !listed.contains(path)) {
            return Err(Violation(format!("region {region} does not list {path}")));
        }
        for path in listed {
            self.read(region, &path).await.map_err(|error| violation((region, &path, error)))?;
        }
        Ok(())
    }

    pub fn nodes(&self, region: RegionId) -> Vec<Node> {
        self.cluster.nodes(region, NodeKind::Storage)
    }

    pub fn disk(&self, node: &Node) -> Files {
        self.cluster.storage_disks(node.id).remove(0)
    }

    /// Stops a storage node and empties its disk.
    pub fn destroy(&self, node: &Node) {
        node.machine.stop(Death::PowerCut);
        self.disk(node).restore(&Files::new(0));
    }

    /// The paths of all blocks in `region`, in order.
    pub fn blocks(&self, region: RegionId) -> Vec<String> {
        let disks = self.nodes(region).into_iter().flat_map(|it| self.cluster.storage_disks(it.id));
        let mut blocks: Vec<_> = disks.flat_map(|disk| disk.blocks()).collect();
        blocks.sort();
        blocks
    }

    pub async fn backlog_bytes(&self, region: RegionId) -> Result<u64, Violation> {
        Ok(self.client(EAST).status().await.map_err(violation)?.backlog_bytes(region))
    }

    pub async fn until_copied(&self, region: RegionId) -> Outcome {
        let is_copied = async || match self.backlog_bytes(region).await {
            Ok(0) => Ok(()),
            left => Err(format!("the backlog of region {region} is {left:?}")),
        };
        self.world.until(TIMEOUT, is_copied).await
    }

    /// Waits until `condition` holds of the disks.
    pub async fn until(&self, what: &str, condition: impl Fn() -> bool) -> Outcome {
        let holds = async || condition().then_some(()).ok_or(format!("it is not so that {what}"));
        self.world.until(TIMEOUT, holds).await
    }

    /// Waits until the primary's registry shows the region's loss, and then until it is repaired.
    pub async fn until_repaired(&self, region: RegionId) -> Outcome {
        for degraded in [true, false] {
            let has_changed = async || {
                let status = self.client(EAST).status().await.map_err(|it| it.to_string())?;
                let count = status.degraded_volumes(region).ok_or("no registry answers")?;
                ((count > 0) == degraded).then_some(()).ok_or(format!("{count} are degraded"))
            };
            self.world.until(TIMEOUT, has_changed).await?;
        }
        Ok(())
    }

    /// Waits until `check` finds nothing wrong in `region`. It mends nothing, as reading would.
    pub async fn until_sound(&self, region: RegionId) -> Outcome {
        let admin = self.cluster.caller_as(region, Role::Admin).await?.client;
        let is_sound = async || {
            let found = tidewater_check::check(&admin, Depth::Contents).await;
            if found.as_ref().is_ok_and(|findings| findings.problems.is_empty()) {
                return Ok(());
            }
            pass_s(2).await;
            Err(format!("region {region} has {found:#?}"))
        };
        self.world.until(TIMEOUT, is_sound).await
    }

    /// With every node running, each region must come to hold all blocks of all files.
    pub async fn verify(&self) -> Outcome {
        self.world.note("verifying");
        let map = self.cluster.map();
        map.nodes.keys().for_each(|&id| self.cluster.node(id).start());
        self.cluster.until_storage_is_whole().await?;
        for region in map.region_ids() {
            self.until_copied(region).await?;
            self.until_sound(region).await?;
            self.read_all(region).await?;
        }
        Ok(())
    }
}
