//! Calls that come late: after a move of the primary, or after another command.

use futures::future::{join, join_all};
use tidewater_protocol::node::{CatchUp, SetMap};
use tidewater_protocol::registry::{Drain, GetDrainTicket, ListDisks};
use tidewater_protocol::transition::{
    Ballot, Cut, Ending, EpochRecord, Fence, Propose, Resolution,
};
use tidewater_protocol::{ClusterMap, GroupId, PrimaryEpoch, Time};

use super::*;
use crate::check;

#[test]
fn a_new_primary_confirms_no_change_of_the_old_epochs_map() {
    check(0..4, Shape { regions: 2, sets: 1, ..shape() }, async |cluster| {
        let next = cluster.map().successor().unwrap();
        let call = SetMap(ClusterMap { retention: 2 * next.retention, ..next });
        let admin = cluster.caller_as(WEST, Role::Admin).await?.client;
        // So only nodes that have entered the next epoch take the call.
        admin.env().observe_epoch(PrimaryEpoch(1));
        let insist = async |node: Node| {
            let peer = admin.peers().node(node.id, &call.0.nodes[&node.id].address);
            for _ in 0..1000 {
                assert_ne!(peer.call_within(SECOND, &call).await, Ok(Ok(())));
                sleep(SECOND / 100).await;
            }
        };
        let insisting = join_all(cluster.nodes(WEST, NodeKind::Meta).into_iter().map(insist));
        join(move_primary(cluster, WEST), insisting).await.0
    });
}

#[test]
fn a_voter_that_has_missed_a_move_answers_no_catch_up() {
    check(0..4, Shape { regions: 2, sets: 1, ..shape() }, async |cluster| {
        cluster.until_regions_keep_up().await?;
        let (nodes, map) = (cluster.nodes(EAST, NodeKind::Meta), cluster.map());
        let cuts = map.shards.groups().map(|it| (it, Cut { last: (1, 1), next_term: 2 })).collect();
        let ending =
            Ending { primary: EAST, lost: Vec::new(), time: Time::ZERO, clock: Time::ZERO, cuts };
        let map = ClusterMap { primary: WEST, epoch: PrimaryEpoch(1), ..map };
        let next = Some(EpochRecord { endings: vec![ending], map });
        let accept = async |round, next: Option<EpochRecord>| {
            let ballot = Ballot { round, ..Ballot::default() };
            for name in nodes[1..].iter().map(|it| it.machine.name()) {
                cluster.observer.call(name, &Fence(ballot)).await.unwrap();
                let resolution = Resolution { ballot, next: next.clone() };
                assert_eq!(cluster.observer.call(name, &Propose(resolution)).await, Ok(true));
            }
        };
        cluster.observer.call(nodes[0].machine.name(), &CatchUp).await.unwrap();
        accept(1, next).await;
        assert!(cluster.observer.call(nodes[0].machine.name(), &CatchUp).await.is_err());
        accept(2, None).await;
        move_primary(cluster, EAST).await
    });
}

#[test]
fn a_late_copy_of_a_cancellation_ends_no_later_drain() {
    check(0..1, Shape { regions: 1, sets: 1, storage_nodes: 4, ..shape() }, async |cluster| {
        let (admin, registry) =
            (cluster.caller_as(EAST, Role::Admin).await?.client, GroupId::Registry);
        sleep(10 * SECOND).await;
        let first_disk =
            async || admin.call_leader(registry, &ListDisks(EAST)).await.unwrap().remove(0);
        let disks = vec![first_disk().await.at.disk];
        let mark = async |draining| {
            let ticket = Some(admin.call_leader(registry, &GetDrainTicket).await.unwrap());
            let call = Drain { disks: disks.clone(), draining, ticket };
            admin.call_leader(registry, &call).await.unwrap().unwrap();
            call
        };
        let cancellation = mark(false).await;
        mark(true).await;
        _ = admin.call_leader(registry, &cancellation).await;
        assert!(first_disk().await.draining);
        Ok(())
    });
}
