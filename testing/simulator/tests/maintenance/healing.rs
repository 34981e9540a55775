//! Repair, scrub, growth and draining.

use std::time::Duration;

use futures::future::try_join;
use tidewater_blocks::CodedSpan;
use tidewater_client::contents::BlockIo;
use tidewater_protocol::block::SpanId;
use tidewater_protocol::registry::{Drain, ListDisks, StoragePolicy};
use tidewater_protocol::volume::GetVolumes;
use tidewater_protocol::{Contents, Entry, GroupId, Method, NodeKind, Role, VolumeId};
use tidewater_simulator::cluster::{Node, Shape, TIMEOUT, add_node};
use tidewater_simulator::sim::{Death, Harm, Route, Side, Trouble};

use crate::shelf::{contents, violation};
use crate::{EAST, WEST, check, pass_s, shape};

fn scrubbing(shape: Shape) -> Shape {
    Shape {
        care: StoragePolicy { scrub_period: Duration::from_secs(20), ..StoragePolicy::DEV },
        ..shape
    }
}

#[test]
fn two_nodes_are_destroyed_and_after_the_repair_two_more_while_writers_write() {
    check(0..4, shape(1, 8), async |shelf| {
        shelf.add(EAST, 30).await?;
        let nodes = shelf.nodes(EAST);
        let disaster = async {
            nodes[..2].iter().for_each(|node| shelf.destroy(node));
            shelf.until_repaired(EAST).await?;
            nodes[2..4].iter().for_each(|node| shelf.destroy(node));
            pass_s(5).await;
            Ok(())
        };
        shelf.adding(EAST, disaster).await?;
        shelf.read_all(EAST).await
    });
}

#[test]
fn a_reboot_or_a_cut_off_region_or_a_new_leader_moves_nothing() {
    check(0..2, shape(2, 8), async |shelf| {
        shelf.add(EAST, 12).await?;
        shelf.until_copied(WEST).await?;
        let nodes = [shelf.nodes(EAST), shelf.nodes(WEST)].concat();
        let placement = || nodes.iter().map(|node| shelf.disk(node).blocks()).collect::<Vec<_>>();
        let before = placement();

        nodes[0].machine.stop(Death::PowerCut);
        pass_s(7).await;
        nodes[0].start();
        let cut = shelf.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
        let leader = shelf.cluster.leader(GroupId::Registry).await?;
        leader.machine.set_clock_error(365 * 24 * 3600 * 1_000_000_000);
        pass_s(15).await;
        leader.machine.set_paused(true);
        pass_s(15).await;
        leader.machine.set_paused(false);
        pass_s(15).await;
        shelf.world.mend(cut);
        pass_s(15).await;
        assert_eq!(placement(), before);
        Ok(())
    });
}

#[test]
fn repair_takes_along_the_blocks_of_a_file_that_is_not_saved_yet() {
    check(0..3, shape(1, 8), async |shelf| {
        let (writer, nodes) = (shelf.cluster.caller(EAST).await?, shelf.nodes(EAST));
        let route = Route::around(Side::of([&writer.machine]));
        let delay = shelf.world.afflict(route, Trouble::Censorship(Method::Mutate));
        let writes = futures::future::try_join_all((0..12).map(|_| shelf.try_add(&writer.client)));
        let disaster = async {
            pass_s(1).await;
            nodes[..2].iter().for_each(|node| shelf.destroy(node));
            shelf.until_repaired(EAST).await?;
            nodes[2..4].iter().for_each(|node| shelf.destroy(node));
            assert!(shelf.files.borrow().is_empty());
            shelf.world.mend(delay);
            Ok(())
        };
        try_join(async { writes.await.map_err(violation) }, disaster).await?;
        shelf.read_all(EAST).await
    });
}

#[test]
fn a_span_that_is_beyond_repair_and_was_never_saved_leaves_no_volume_degraded() {
    check(0..2, shape(1, 3), async |shelf| {
        let (writer, nodes) = (shelf.cluster.caller(EAST).await?, shelf.nodes(EAST));
        let route = Route::around(Side::of([&writer.machine]));
        shelf.world.afflict(route, Trouble::Censorship(Method::Mutate));
        let impatient = writer.client.with_timeout(Duration::from_secs(1));
        assert!(shelf.try_add(&impatient).await.is_err());
        for (node, harm) in nodes.iter().zip([Harm::Lost, Harm::Torn, Harm::Torn]) {
            let disk = shelf.disk(node);
            disk.harm(&disk.blocks()[0], harm);
        }
        nodes[0].machine.stop(Death::Kill);
        nodes[0].start();
        pass_s(5).await;
        shelf.cluster.until_storage_is_whole().await
    });
}

#[test]
fn nodes_that_are_only_away_for_too_long_lose_nothing() {
    // There is no other region, and the six that stay cannot rebuild all that the four had.
    check(0..4, shape(1, 10), async |shelf| {
        shelf.add(EAST, 60).await?;
        let away = &shelf.nodes(EAST)[..4];
        away.iter().for_each(|node| node.machine.stop(Death::Kill));
        pass_s(40).await;
        away.iter().for_each(Node::start);
        pass_s(30).await;
        Ok(())
    });
}

#[test]
fn a_region_that_has_lost_more_than_its_parity_is_restored_from_another() {
    for lost in [3, 6] {
        check(0..2, shape(2, 6), async |shelf| {
            shelf.add(EAST, 24).await?;
            shelf.until_copied(WEST).await?;
            for node in &shelf.nodes(EAST)[..lost] {
                shelf.destroy(node);
                node.start();
            }
            shelf.until_repaired(EAST).await?;
            shelf.until("all is back", || shelf.blocks(EAST) == shelf.blocks(WEST)).await
        });
    }
}

#[test]
fn a_disk_that_comes_back_as_an_old_copy_of_itself_catches_up_unasked() {
    check(0..3, shape(1, 6), async |shelf| {
        shelf.add(EAST, 6).await?;
        let nodes = &shelf.nodes(EAST)[..2];
        let images: Vec<_> = nodes.iter().map(|node| shelf.disk(node).copy()).collect();
        shelf.add(EAST, 24).await?;
        let whole = shelf.blocks(EAST);
        for (node, image) in nodes.iter().zip(&images) {
            node.machine.stop(Death::PowerCut);
            shelf.disk(node).restore(image);
            node.start();
        }
        assert_ne!(shelf.blocks(EAST), whole);
        pass_s(3).await;
        assert_eq!(shelf.blocks(EAST), whole);
        Ok(())
    });
}

#[test]
fn scrub_mends_every_kind_of_rot_even_on_all_disks_of_a_span() {
    check(0..4, scrubbing(shape(2, 6)), async |shelf| {
        shelf.add(WEST, 24).await?;
        shelf.until_copied(EAST).await?;
        pass_s(2).await;
        let rotten = shelf.world.pick(&[2, 6]);
        for disk in shelf.nodes(EAST)[..rotten].iter().map(|node| shelf.disk(node)) {
            for (path, &harm) in disk.blocks().iter().zip(Harm::ALL.iter().cycle()) {
                disk.harm(path, harm);
            }
        }
        shelf.until_sound(EAST).await
    });
}

#[test]
fn scrub_replaces_a_block_that_matches_its_checksums_but_not_its_span() {
    for index in [1, 5] {
        check(0..1, scrubbing(shape(1, 6)), async |shelf| {
            shelf.add(EAST, 3).await?;
            let client =
                shelf.cluster.caller_as(EAST, Role::Meta(shelf.nodes(EAST)[0].id)).await?.client;
            let found = client.lookup("/2/2").await.map_err(violation)?.value;
            let Entry::File(file) = found.entry else { panic!() };
            let Contents::Stored(stored) = file.contents else { panic!() };
            let span = stored.layout.unwrap().spans[0];
            let call = GetVolumes { region: EAST, around: span.volume };
            let page = client.call_replica(GroupId::Registry, &call).await.map_err(violation)?;
            let volume = page.iter().find(|volume| volume.id == span.volume).unwrap();
            let (id, site) = (SpanId::new(file.id, 0, span, volume.geometry), &volume.sites[&EAST]);

            let right = CodedSpan::again(id, &[contents(2)]).unwrap().blocks()[index].clone();
            let wrong = tidewater_blocks::Block::seal(right.id(), vec![7; id.block_bytes()].into());
            let (io, map) =
                (BlockIo::new(client.env().clone(), client.peers().clone()), client.map());
            io.replace_block(&map, site.disks[index], site.epoch, &wrong)
                .await
                .map_err(violation)?;
            pass_s(25).await;
            assert!(io.read_block(&map, site.disks[index], right.id()).await == Ok(right));
            Ok(())
        });
    }
}

/// The volume and the index of the block at `path`.
fn place_of(path: &str) -> (VolumeId, usize) {
    let (volume, index) = (path.split('/').nth(1).unwrap(), path.rsplit('.').next().unwrap());
    (VolumeId(volume.parse().unwrap()), index.parse().unwrap())
}

#[test]
fn a_new_node_takes_its_share_and_a_drained_one_can_be_switched_off() {
    check(0..3, shape(1, 7), async |shelf| {
        shelf.add(EAST, 150).await?;
        let old_blocks = shelf.blocks(EAST);
        let admin = shelf.cluster.caller_as(EAST, Role::Admin).await?.client;
        let changes = async {
            let mut map = shelf.cluster.map();
            let id = add_node(&mut map, EAST, NodeKind::Storage);
            let call = GetVolumes { region: EAST, around: VolumeId(0) };
            let volumes = || admin.call_replica(GroupId::Registry, &call);
            let old = Vec::from_iter(volumes().await.map_err(violation)?.iter().map(|it| it.id));
            shelf.cluster.set_map(map).await?;
            let new = shelf.disk(&shelf.cluster.node(id));
            let has_its_share = async || {
                let volumes = volumes().await.map_err(|it| it.to_string())?;
                let sites = || {
                    volumes
                        .iter()
                        .filter(|it| old.contains(&it.id))
                        .map(|it| (it.id, &it.sites[&EAST]))
                };
                let share = sites().map(|(_, site)| site.disks.len()).sum::<usize>() / 8;
                let places = sites().filter_map(|(volume, site)| {
                    Some((volume, site.disks.iter().position(|at| at.node == id)?))
                });
                let places: Vec<_> = places.collect();
                // The rest of its share is in new volumes: up to one for each pair of the old machines, so
                // that any two can die.
                if places.len() * 5 < share * 4 {
                    return Err(format!("it has {} places of {share}", places.len()));
                }
                // How many blocks those places have is a matter of chance, but it must have all.
                let (held, is_due) =
                    (new.blocks(), |path: &&String| places.contains(&place_of(path)));
                let due: Vec<_> = old_blocks.iter().filter(is_due).collect();
                assert!(!due.is_empty() && due.iter().all(|path| held.contains(path)));
                Ok(())
            };
            shelf.world.until(TIMEOUT, has_its_share).await?;

            let old = &shelf.nodes(EAST)[0];
            let disks =
                admin.call_replica(GroupId::Registry, &ListDisks(EAST)).await.map_err(violation)?;
            let disks =
                disks.iter().filter(|it| it.at.node == old.id).map(|it| it.at.disk).collect();
            let drained = admin
                .call_leader(GroupId::Registry, &Drain { disks, draining: true, ticket: None })
                .await;
            assert_eq!(drained, Ok(Ok(())));
            shelf.until("it is empty", || shelf.disk(old).blocks().is_empty()).await?;
            // With two more gone, nothing can have depended on it.
            shelf.nodes(EAST)[..3].iter().for_each(|node| shelf.destroy(node));
            shelf.read_all(EAST).await
        };
        shelf.adding(EAST, changes).await
    });
}

#[test]
fn a_repair_that_its_disk_cannot_do_is_given_to_another() {
    check(0..2, shape(1, 8), async |shelf| {
        shelf.add(EAST, 30).await?;
        let nodes = shelf.nodes(EAST);
        // The registry still hears this node, and takes its disk for as good as any.
        let others = Side::of(nodes[2..].iter().map(|node| &node.machine));
        let route = Route::between(Side::of([&nodes[1].machine]), others);
        let cut = shelf.world.afflict(route, Trouble::Cut);
        shelf.destroy(&nodes[0]);
        let admin = shelf.cluster.caller_as(EAST, Role::Admin).await?.client;
        let is_replaced = async || {
            let disks = admin.call_replica(GroupId::Registry, &ListDisks(EAST)).await;
            let disks = disks.map_err(|it| it.to_string())?;
            let dead = disks.iter().find(|it| it.at.node == nodes[0].id);
            dead.map_or(Ok(()), |dead| Err(format!("{} volumes list the dead disk", dead.volumes)))
        };
        shelf.world.until(Duration::from_secs(300), is_replaced).await?;
        shelf.world.mend(cut);
        Ok(())
    });
}

#[test]
fn storage_nodes_that_were_away_while_all_metadata_nodes_were_replaced_find_the_new_ones() {
    check(0..2, shape(1, 8), async |shelf| {
        let nodes = shelf.nodes(EAST);
        nodes[0].machine.stop(Death::Kill);
        nodes[1].machine.set_paused(true);
        for place in 0..3 {
            let mut map = shelf.cluster.map();
            let new = add_node(&mut map, EAST, NodeKind::Meta);
            let old = std::mem::replace(&mut map.regions[0].sets[0][place], new);
            map.nodes.remove(&old);
            shelf.cluster.set_map(map).await?;
            pass_s(5).await;
            shelf.cluster.node(old).machine.stop(Death::Kill);
            shelf.client(EAST).refresh_map().await.map_err(violation)?;
        }
        // The cluster counts as whole only once every storage node is heard.
        nodes[1].machine.set_paused(false);
        Ok(())
    });
}
