//! The registry's replica set comes back from a backup that is older than some volumes or disks.

use bytes::Bytes;
use tidewater_client::Error;
use tidewater_protocol::registry::{Drain, ListDisks};
use tidewater_protocol::{GroupId, Method, NodeKind, RpcError};
use tidewater_simulator::cluster::{Node, Shape, add_node};
use tidewater_simulator::sim::{Death, Route, Trouble};

use crate::last_copies::until_health;
use crate::lost_records::{FIRST, back_up_at_rest, prepare, two_sets};
use crate::restored_primary::{Backup, restore};
use crate::shelf::violation;
use crate::{EAST, Outcome, Shelf, pass_s, run, shape};

const FILES: u8 = 8;

fn contents(number: u8) -> Bytes {
    vec![number; 400_000].into()
}

/// `/away` is in the other set.
async fn back_up_registry(shelf: &Shelf<'_>) -> Backup {
    prepare(shelf, FIRST).await;
    back_up_at_rest(shelf, shelf.cluster.voters(GroupId::Registry)).await
}

/// Six nodes bring volumes of 4+2, and sixteen those of 10+4.
async fn grow_to(shelf: &Shelf<'_>, nodes: usize) -> Outcome {
    let mut map = shelf.cluster.map();
    (shelf.nodes(EAST).len()..nodes).for_each(|_| _ = add_node(&mut map, EAST, NodeKind::Storage));
    shelf.cluster.set_map(map).await?;
    pass_s(15).await;
    Ok(())
}

async fn save_files(shelf: &Shelf<'_>) -> Outcome {
    for number in 0..FILES {
        shelf
            .client(EAST)
            .put(format!("/away/{number}"), contents(number))
            .await
            .map_err(violation)?;
    }
    Ok(())
}

async fn read_files(shelf: &Shelf<'_>) -> Outcome {
    for client in [shelf.client(EAST), &shelf.cluster.caller(EAST).await?.client] {
        for number in 0..FILES {
            assert!(
                client.get(format!("/away/{number}")).await.map_err(violation)? == contents(number)
            );
        }
    }
    Ok(())
}

async fn save_in_new_volumes(shelf: &Shelf<'_>) -> Outcome {
    grow_to(shelf, 6).await?;
    save_files(shelf).await?;
    grow_to(shelf, 16).await
}

#[test]
fn the_files_of_another_set_are_found_in_volumes_that_it_has_forgotten() {
    run(0..2, two_sets(1, 5), async |shelf| {
        let backup = back_up_registry(shelf).await;
        save_in_new_volumes(shelf).await?;
        restore(shelf.cluster, backup).await;
        pass_s(20).await;
        read_files(shelf).await?;
        shelf.verify().await
    });
}

#[test]
fn they_can_be_read_once_the_disks_do_say_so() {
    run(0..1, two_sets(1, 5), async |shelf| {
        let backup = back_up_registry(shelf).await;
        save_in_new_volumes(shelf).await?;
        let silence = Trouble::Censorship(Method::ListVolumes);
        let silence = shelf.world.afflict(Route::everywhere(), silence);
        restore(shelf.cluster, backup).await;
        pass_s(90).await;
        shelf.world.mend(silence);
        pass_s(60).await;
        read_files(shelf).await?;
        until_health(shelf, EAST, |it| it.lost_spans == 0).await
    });
}

/// Where the disks cannot tell, a span that has moved since it was stored may be out of reach. The close must then fail.
#[test]
fn a_file_that_was_open_in_a_forgotten_volume_can_be_read_as_soon_as_it_is_saved() {
    run(0..3, Shape { sets: 2, ..shape(1, 5) }, async |shelf| {
        let can_disks_tell = shelf.world.seed() == 2;
        let (backup, data) = (back_up_registry(shelf).await, Bytes::from(vec![7; 45_000_000]));
        grow_to(shelf, 6).await?;
        let mut writer = shelf.client(EAST).create("/away/open").await.map_err(violation)?;
        writer.write(data.clone()).await.map_err(violation)?;
        shelf.until("a span is stored", || shelf.blocks(EAST).len() >= 6).await?;
        grow_to(shelf, 16).await?;
        if !can_disks_tell {
            shelf.world.afflict(Route::everywhere(), Trouble::Censorship(Method::ListVolumes));
        }
        restore(shelf.cluster, backup).await;
        pass_s(70).await;
        match writer.close().await {
            Err(Error::Refused(RpcError::Unreadable)) if !can_disks_tell => return Ok(()),
            closed => closed.map_err(violation)?,
        };
        let reader = shelf.cluster.caller(EAST).await?.client;
        assert!(reader.get("/away/open").await.map_err(violation)? == data);
        Ok(())
    });
}

#[test]
fn files_are_found_though_all_the_disks_that_it_knows_have_been_drained_and_removed() {
    run(0..2, two_sets(1, 3), async |shelf| {
        let (cluster, old) = (shelf.cluster, shelf.nodes(EAST));
        prepare(shelf, FIRST).await;
        save_files(shelf).await?;
        shelf.add(EAST, 12).await?;
        let backup = back_up_at_rest(shelf, cluster.voters(GroupId::Registry)).await;
        let admin = cluster.operator().await?;
        let disks =
            admin.call_replica(GroupId::Registry, &ListDisks(EAST)).await.map_err(violation)?;
        grow_to(shelf, 9).await?;
        let drain = Drain {
            disks: disks.iter().map(|it| it.at.disk).collect(),
            draining: true,
            ticket: None,
        };
        admin
            .call_leader(GroupId::Registry, &drain)
            .await
            .map_err(violation)?
            .map_err(violation)?;
        let is_empty = |node: &Node| shelf.disk(node).blocks().is_empty();
        shelf.until("they are empty", || old.iter().all(is_empty)).await?;
        pass_s(20).await;
        let mut map = cluster.map();
        map.nodes.retain(|&id, _| old.iter().all(|it| it.id != id));
        cluster.set_map(map).await?;
        old.iter().for_each(|it| it.machine.stop(Death::PowerCut));
        pass_s(3).await;
        restore(cluster, backup).await;
        pass_s(60).await;
        read_files(shelf).await?;
        shelf.verify().await
    });
}
