//! Files that are saved before the faults and then left alone, and where their blocks really are.
//!
//! The racing clients replace their files within seconds, so repair, garbage collection and retention
//! hardly ever meet one. Most files of a real cluster are like these instead.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use tidewater_client::Id;
use tidewater_protocol::volume::Geometry;
use tidewater_protocol::{FileId, NodeKind, RegionId};

use crate::check::Violation;
use crate::cluster::{Caller, Cluster, Node, TIMEOUT};
use crate::history::{Data, Op};
use crate::sim::{Files, World};

/// The lengths of the files that each region saves: three kept as copies, and one coded at 4+2.
const SIZES: [u64; 4] = [2_000, 3_000, 9_000, 270_001];

/// A file with blocks.
#[derive(Debug, Clone)]
pub struct Saved {
    /// Where it was saved.
    pub path: String,
    /// Its id, which is part of the name of each of its blocks.
    pub id: FileId,
}

/// Files that every region holds, and that must last until the end of the run.
pub struct Archive {
    files: Vec<Saved>,
}

impl Archive {
    /// Has each region save its files, and waits until all are everywhere.
    pub async fn save(cluster: &Cluster) -> Result<Archive, Violation> {
        cluster.caller(RegionId::FIRST).await?.must("mkdir /archive").await?;
        cluster.until_regions_keep_up().await?;
        let saves = cluster.map().region_ids().map(async |region| {
            let (caller, mut files) = (cluster.caller(region).await?, Vec::new());
            caller.client.sync().await.map_err(Violation::of)?;
            for size in SIZES {
                files.push(Saved::new(&caller, format!("/archive/{region}-{size}"), size).await?);
            }
            Ok(files)
        });
        let files = try_join_all(saves.collect::<Vec<_>>()).await?.concat();
        for file in &files {
            file.until_everywhere(cluster).await?;
        }
        Ok(Archive { files })
    }

    /// A file that the disks of the running nodes of `region` hold too little of to read it.
    pub fn first_unreadable(&self, cluster: &Cluster, region: RegionId) -> Option<&Saved> {
        let blocks = Blocks::on_running_nodes(cluster, region);
        self.files.iter().find(|file| !blocks.suffice_for(file.id))
    }
}

impl Saved {
    /// Saves a file of new contents, in place of any that has the name.
    pub async fn new(caller: &Caller<'_>, path: String, size: u64) -> Result<Saved, Violation> {
        caller.insist(Saved::op(caller.machine.world(), path.clone(), size)).await?;
        match caller.client.lstat(&path).await.map_err(Violation::of)?.id {
            Id::File(id) => Ok(Saved { path, id }),
            other => Err(Violation(format!("{path} is {other:?}"))),
        }
    }

    /// The call that does so.
    pub fn op(world: &World, path: String, size: u64) -> Op {
        // The racing clients number their contents from one.
        let data = Data { number: world.draw(1 << 32..u64::MAX), size };
        Op::Save { path, data, mode: 0o644, replace: true }
    }

    /// Waits until each region could read it from its own disks.
    pub async fn until_everywhere(&self, cluster: &Cluster) -> Result<(), Violation> {
        let is_everywhere = async || {
            let lacks =
                |&it: &RegionId| !Blocks::on_running_nodes(cluster, it).suffice_for(self.id);
            let lacking = cluster.map().region_ids().find(lacks);
            lacking.map_or(Ok(()), |region| Err(format!("region {region} lacks {}", self.path)))
        };
        cluster.world.until(TIMEOUT, is_everywhere).await
    }
}

/// The blocks in one region, as the simulated disks have them and not as any server says.
pub struct Blocks(Vec<(Node, Files, String)>);

impl Blocks {
    /// Those on the disks of the nodes that are running.
    pub fn on_running_nodes(cluster: &Cluster, region: RegionId) -> Blocks {
        let mut blocks = Vec::new();
        for node in cluster.nodes(region, NodeKind::Storage) {
            for disk in cluster.storage_disks(node.id).iter().filter(|_| node.machine.is_running())
            {
                let names = disk.blocks().into_iter().filter(|name| name.starts_with("blocks/"));
                blocks.extend(names.map(|name| (node.clone(), disk.clone(), name)));
            }
        }
        Blocks(blocks)
    }

    /// The name of each.
    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.0.iter().map(|(.., name)| name)
    }

    /// The node, the disk and the name of each block of `file`.
    pub fn of(&self, file: FileId) -> impl Iterator<Item = &(Node, Files, String)> {
        let id = file.to_string();
        self.0.iter().filter(move |(.., name)| name.contains(&id))
    }

    /// Whether they are enough to decode `file`, which has one span. Damage is not looked for.
    fn suffice_for(&self, file: FileId) -> bool {
        let mut indexes = BTreeMap::<_, BTreeSet<_>>::new();
        for (span, index) in self.of(file).filter_map(|(.., name)| name.rsplit_once('.')) {
            indexes.entry(span).or_default().insert(index);
        }
        indexes.iter().any(|(span, indexes)| {
            let geometry = Geometry::ALL.into_iter().find(|it| span.contains(&format!(".{it}.")));
            indexes.len() >= geometry.expect("a block's name gives its geometry").data()
        })
    }
}
