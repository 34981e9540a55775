//! Storage nodes with one disk each, and no registry or maintenance worker to mend what a test breaks.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_blocks::CodedSpan;
use tidewater_client::contents::{BlockIo, Unreadable, Unwritten};
use tidewater_net::{Peer, Peers, Server, serve};
use tidewater_protocol::block::{WriteKey, WriterProof};
use tidewater_protocol::registry::StoragePolicy;
use tidewater_protocol::volume::{DiskAt, Epoch, Geometry, Site};
use tidewater_protocol::{
    ClusterId, ClusterMap, FileId, Node, NodeId, NodeKind, RegionId, Role, ShardId, Time, VolumeId,
};
use tidewater_simulator::sim::{Death, Detail, Files, Harm, Machine, World};
use tidewater_storage::{DiskConfig, Storage};

pub const KEY: WriteKey = WriteKey([1, 2]);
pub const VOLUME: VolumeId = VolumeId(1);
const CLUSTER: ClusterId = ClusterId(1);

/// What the writer of `span` shows with each block.
pub fn proof(span: &CodedSpan) -> Option<WriterProof> {
    Some(WriterProof { key: KEY, cross_checksum: span.cross_checksum()?.clone() })
}

/// What can come between a reader and a block.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    Harmed(Harm),
    Dead(Death),
    Paused,
    DiskFails,
    DiskHangs,
}

impl Fault {
    pub fn all() -> impl Iterator<Item = Fault> + Clone {
        let dead = [Death::Kill, Death::PowerCut].map(Fault::Dead);
        let others = [Fault::Paused, Fault::DiskFails, Fault::DiskHangs];
        Harm::ALL.map(Fault::Harmed).into_iter().chain(dead).chain(others)
    }
}

pub struct Shelf {
    pub machine: Machine,
    pub files: Files,
    pub storage: Arc<Storage>,
    _server: Server,
}

/// One volume, and a writer and reader of it.
pub struct Rack {
    pub world: World,
    pub geometry: Geometry,
    pub shelves: Vec<Shelf>,
    pub site: Site,
    pub map: ClusterMap,
    pub io: BlockIo,
}

impl Shelf {
    async fn boot(machine: Machine, node: NodeId, files: Files) -> Shelf {
        let doomed = files.clone();
        let env = machine.boot(Role::Storage(node, RegionId::FIRST), move |death| {
            if death == Death::PowerCut {
                doomed.cut_power();
            }
        });
        let disk = DiskConfig {
            name: "disk".into(),
            files: Arc::new(files.clone()),
            cap_bytes: 1 << 30,
            keep_erased: None,
        };
        let storage = Storage::open(&env, CLUSTER, RegionId::FIRST, vec![disk]).await.unwrap();
        let _server = serve(&env, machine.name(), storage.router()).unwrap();
        Shelf { machine, files, storage, _server }
    }
}

impl Rack {
    pub fn run(seed: u64, geometry: Geometry, scenario: impl AsyncFnOnce(Rack)) {
        let run = async |world| {
            scenario(Rack::new(world, geometry).await).await;
            Ok(())
        };
        World::run(seed, Detail::Logs, run).assert_passed();
    }

    async fn new(world: World, geometry: Geometry) -> Rack {
        let (region, kind) = (RegionId::FIRST, NodeKind::Storage);
        let mut map = ClusterMap {
            cluster: CLUSTER,
            version: 1,
            shards: 1.try_into().unwrap(),
            retention: Duration::ZERO,
            care: StoragePolicy::DEV,
            regions: Vec::new(),
            nodes: Default::default(),
            revoked: Default::default(),
            primary: Default::default(),
            epoch: Default::default(),
            level: Default::default(),
            upgraded_at: None,
        };
        let (mut shelves, mut disks) = (Vec::new(), Vec::new());
        for node in (1..=geometry.width() as u32).map(NodeId) {
            let name = format!("storage-{node}");
            let files = Files::new(world.draw(0..u64::MAX));
            let shelf = Shelf::boot(world.add_machine(&name, region), node, files).await;
            disks.push(DiskAt { node, disk: shelf.storage.usage().await[0].0 });
            shelves.push(shelf);
            map.nodes.insert(node, Node { address: name.clone(), name, region, kind, rack: None });
        }
        let env = world.add_machine("client", region).boot(Role::Host, drop);
        let site = Site { epoch: Epoch(1), disks, successors: Vec::new() };
        Rack { io: BlockIo::new(env.clone(), Peers::new(env)), world, geometry, shelves, site, map }
    }

    /// A connection to the first node, with that credential.
    pub fn first_node_as(&self, role: Role) -> Peer {
        let env = self.world.add_machine(&format!("{role}"), RegionId::FIRST).boot(role, drop);
        Peers::new(env).at(self.shelves[0].machine.name())
    }

    /// A reader and writer with that credential.
    pub fn io_as(&self, role: Role) -> BlockIo {
        let env = self.world.add_machine(&format!("{role}"), RegionId::FIRST).boot(role, drop);
        BlockIo::new(env.clone(), Peers::new(env))
    }

    pub async fn reboot(&mut self, index: usize) {
        let Shelf { machine, files, .. } = &self.shelves[index];
        let node = self.site.disks[index].node;
        self.shelves[index] = Shelf::boot(machine.clone(), node, files.clone()).await;
    }

    /// A new span of random bytes, with a few pages in each block.
    pub fn new_span(&self) -> (CodedSpan, Bytes) {
        let words = self.geometry.data() * 1200;
        let bytes: Vec<_> =
            (0..words).map(|_| self.world.draw(0..=u64::MAX).to_le_bytes()).collect();
        let bytes = Bytes::from(bytes.into_flattened()).slice(3..);
        let file = FileId::new(ShardId(0), Time(self.world.draw(0..=u64::MAX)), KEY.id_part());
        (
            CodedSpan::new(VOLUME, self.geometry, file, 0, std::slice::from_ref(&bytes)).unwrap(),
            bytes,
        )
    }

    pub async fn stored_span(&self) -> (CodedSpan, Bytes) {
        let (span, bytes) = self.new_span();
        self.write(&span).await.unwrap();
        (span, bytes)
    }

    pub async fn write(&self, span: &CodedSpan) -> Result<(), Unwritten> {
        self.io.clone().with_key(KEY).write_span(&self.map, &self.site, span).await
    }

    pub async fn read(
        &self,
        span: &CodedSpan,
        range: std::ops::Range<usize>,
    ) -> Result<Vec<u8>, Unreadable> {
        Ok(self.io.read_span(&self.map, &self.site.disks, span.id(), range).await?.concat())
    }

    pub fn inflict(&self, fault: Fault, span: &CodedSpan, index: usize) {
        let Shelf { machine, files, .. } = &self.shelves[index];
        match fault {
            Fault::Harmed(harm) => {
                let file = span.id().file.to_string();
                files.harm(files.blocks().iter().find(|path| path.contains(&file)).unwrap(), harm);
            }
            Fault::Dead(death) => machine.stop(death),
            Fault::Paused => machine.set_paused(true),
            Fault::DiskFails => files.set_failing(true),
            Fault::DiskHangs => machine.set_disk_latency(600_000..=600_000),
        }
    }
}
