//! Quiet clients, whose short calls one storage node passes on.

use std::collections::BTreeSet;

use tidewater_blocks::CodedSpan;
use tidewater_client::Client;
use tidewater_protocol::block::{WriteKey, WriterProof};
use tidewater_protocol::relay::{RelayCopies, Relayed};
use tidewater_protocol::volume::{Geometry, OpenVolumes};
use tidewater_protocol::{FileId, GroupId, NodeId, NodeKind, ShardId};
use tidewater_simulator::sim::{Route, Side, Trouble};

use crate::shelf::{contents, violation};
use crate::{EAST, Outcome, Shelf, check, pass_s, run, shape};

fn connected(client: &Client) -> BTreeSet<NodeId> {
    let map = client.map();
    let nodes = map.nodes_in(EAST, NodeKind::Storage);
    nodes
        .filter(|(id, it)| client.peers().node(*id, &it.address).is_connected())
        .map(|it| it.0)
        .collect()
}

async fn save_and_read(shelf: &Shelf<'_>, client: &Client, number: u64) -> Outcome {
    pass_s(1).await;
    let path = format!("/0/{number}");
    client.put(&path, contents(number)).await.map_err(violation)?;
    shelf.files.borrow_mut().insert(number, path.clone());
    assert_eq!(client.get(&path).await.map_err(violation)?, contents(number));
    Ok(())
}

#[test]
fn a_quiet_client_needs_one_storage_node_and_does_without_it_once_that_is_cut_off() {
    check(0..4, shape(1, 12), async |shelf| {
        let client = shelf.cluster.caller(EAST).await?.client;
        for number in (0..60).step_by(3) {
            save_and_read(shelf, &client, number).await?;
        }
        assert_eq!((connected(&client).len(), shelf.blocks(EAST).len()), (1, 3 * 20));
        let nodes = shelf.nodes(EAST);
        let (relay, others): (Vec<_>, Vec<_>) =
            nodes.iter().partition(|it| connected(&client).contains(&it.id));
        let [relay, others] =
            [relay, others].map(|nodes| Side::of(nodes.iter().map(|it| &it.machine)));
        let cut = shelf.world.afflict(Route::between(relay, others), Trouble::Cut);
        for number in (60..90).step_by(3) {
            save_and_read(shelf, &client, number).await?;
        }
        shelf.world.mend(cut);
        Ok(())
    });
}

#[test]
fn a_relay_stores_nothing_for_a_writer_who_lacks_the_key() {
    run(0..1, shape(1, 4), async |shelf| {
        let (client, key) = (shelf.client(EAST), WriteKey([1, 2]));
        let call = OpenVolumes { region: EAST, avoid_nodes: vec![], avoid_disks: vec![] };
        let volume = client.call_replica(GroupId::Registry, &call).await.unwrap().copies.remove(0);
        let (site, file) =
            (&volume.sites[&EAST], FileId::new(ShardId(0), client.now(), key.id_part()));
        let span = CodedSpan::new(volume.id, Geometry::Copies, file, 0, &[contents(0)]).unwrap();
        for (key, outcome, blocks) in
            [(WriteKey([1, 3]), Relayed::Failed, 0), (key, Relayed::Stored, 3)]
        {
            let call = RelayCopies {
                disks: site.disks[..].try_into().unwrap(),
                epoch: site.epoch,
                span: span.id(),
                sums: span.blocks()[0].sums().clone(),
                proof: WriterProof { key, cross_checksum: span.cross_checksum().unwrap().clone() },
            };
            for (id, node) in client.map().nodes_in(EAST, NodeKind::Storage) {
                let reply = client.peers().node(id, &node.address).call_with(&call, contents(0));
                assert_eq!(reply.await.unwrap().0, outcome);
            }
            pass_s(1).await;
            assert_eq!(shelf.blocks(EAST).len(), blocks);
        }
        Ok(())
    });
}
