//! One who has taken a storage machine. There are more of those than of any other kind.

use bytes::Bytes;
use tidewater_blocks::Block;
use tidewater_deploy::NodeConfig;
use tidewater_protocol::block::{EnforceEpoch, EraseBlocks, ReplaceBlock, WriteBlock};
use tidewater_protocol::losses::ReportLosses;
use tidewater_protocol::node::{SetMap, Vouch};
use tidewater_protocol::read::{Lookup, Scope, When};
use tidewater_protocol::registry::{AcceptDisks, ConfirmSite, Succeed};
use tidewater_protocol::txn::Wave;
use tidewater_protocol::upkeep::{Finished, Task, Upkeep};
use tidewater_protocol::volume::Epoch;
use tidewater_protocol::{RegionId, RpcError};

use super::*;
use crate::harness::noise;

#[test]
fn a_storage_node_touches_neither_the_tree_nor_another_regions_blocks() {
    let (cluster, contents) = (Cluster::up(TWO_REGIONS), noise(1, 5000));
    cluster.put("/f", &contents);
    let (admin, region) = (cluster.client("east"), RegionId::FIRST);
    let (block, DiskAt { node, disk }) = cluster.block_on(first_block(&admin, "/f"));
    let (file, volume) = (block.span.file, block.span.volume);
    let stolen = NodeConfig::load(&cluster.local("tw/nodes/west-storage-1.toml")).unwrap().cluster;
    let forbidden = Some(RpcError::Forbidden);

    // The node in the west would pass a write on under its own credential.
    for name in ["east-meta-1", "west-meta-1"] {
        let meta = connect(&cluster, &stolen, name);
        let Place { dir, name } = place(DirId::ROOT, "f");
        let scope = Scope { user: User::ROOT, when: When::Latest { seen: Time::ZERO }, dir };
        let remove = request(admin.now(), User::ROOT, Op::Remove { at: place(DirId::ROOT, "f") });
        let upkeep = |task| Upkeep { shard: file.home(), task };
        let finished = Finished { chores: vec![(0, file)], ..Finished::default() };
        let refusals = cluster.block_on(async {
            [
                meta.call(&Lookup { scope, name, is_of_walk: false }).await.err(),
                meta.call(&remove).await.err(),
                meta.call(&Wave(Vec::new())).await.err(),
                meta.call(&SetMap((*admin.map()).clone())).await.err(),
                meta.call(&Vouch { accepts_loss: true }).await.err(),
                meta.call(&upkeep(Task::Purge(vec![file]))).await.err(),
                meta.call(&upkeep(Task::Done(region, finished))).await.err(),
                meta.call(&upkeep(Task::Suspect(region, file.born()))).await.err(),
                meta.call(&ConfirmSite { volume, region, epoch: Epoch(1) }).await.err(),
                meta.call(&ReportLosses::new(region)).await.err(),
                meta.call(&AcceptDisks(vec![DiskAt { node, disk }])).await.err(),
                meta.call(&Succeed { volume, region, epoch: Epoch(1), disk }).await.err(),
            ]
        });
        assert!(refusals.iter().all(|it| *it == forbidden), "{refusals:?}");
    }

    let holder = connect(&cluster, &stolen, &admin.map().nodes[&node].name);
    let forged = Block::seal(block, Bytes::from(noise(2, 5000)));
    let sums = forged.sums().clone();
    let write = WriteBlock { disk, epoch: Epoch::ANY, block, sums, proof: None };
    let refusals = cluster.block_on(async {
        [
            holder.call_with(&write, forged.data().clone()).await.err(),
            holder.call_with(&ReplaceBlock(write), forged.data().clone()).await.err(),
            holder.call(&EraseBlocks { disk, blocks: vec![block] }).await.err(),
            holder.call(&EnforceEpoch { disk, volume, epoch: Epoch::ANY }).await.err(),
        ]
    });
    assert!(refusals.iter().all(|it| *it == forbidden), "{refusals:?}");
    assert_eq!(cluster.get("/f"), contents);
}
