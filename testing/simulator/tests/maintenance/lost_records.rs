//! A file's home comes back from a backup without its record, while another replica set still lists the file.
//! Or a shard comes back with the name of a file that it had handed on.

use std::cell::Cell;
use std::time::Duration;

use futures::future::{try_join, try_join_all};
use tidewater_check::Depth;
use tidewater_client::Onto;
use tidewater_protocol::registry::StoragePolicy;
use tidewater_protocol::{NodeKind, ShardId};
use tidewater_simulator::cluster::{Node, Shape};
use tidewater_simulator::faults::{Fault, Nemesis};
use tidewater_simulator::sim::Death;
use tokio::time::sleep;

use crate::appending::append;
use crate::restored_primary::{Backup, back_up, rebuild_the_west, restore, vouch};
use crate::shelf::{Shelf, contents, violation};
use crate::{EAST, Outcome, WEST, check, pass_s, shape};

/// In the coordinator's replica set, and in the other.
pub const FIRST: ShardId = ShardId(0);
pub const SECOND: ShardId = ShardId(1);

/// Blocks are taken for abandoned after a minute.
pub fn two_sets(regions: usize, storage_nodes: usize) -> Shape {
    let mut shape = Shape { sets: 2, ..shape(regions, storage_nodes) };
    shape.care.abandon_after = Duration::from_mins(1);
    shape
}

/// A removed file is purged after two seconds.
pub fn forgetful(shape: Shape) -> Shape {
    Shape { retention: Duration::from_secs(2), ..shape }
}

/// Makes `/home` on that shard and `/away` in the other set, and backs up the set of the first.
pub async fn prepare(shelf: &Shelf<'_>, home: ShardId) -> Backup {
    let (cluster, caller) = (shelf.cluster, shelf.cluster.caller(EAST).await.unwrap());
    caller.mkdir_on("/home", home).await.unwrap();
    caller.mkdir_on("/away", ShardId(1 - home.0)).await.unwrap();
    back_up_at_rest(shelf, cluster.voters(home.into())).await
}

pub async fn back_up_at_rest(shelf: &Shelf<'_>, voters: Vec<Node>) -> Backup {
    shelf.cluster.until_at_rest().await.unwrap();
    pass_s(1).await;
    back_up(shelf.cluster, voters)
}

async fn save_and_move(shelf: &Shelf<'_>, len: usize) -> Vec<u8> {
    let (client, bytes) = (shelf.client(EAST), vec![7; len]);
    client.put("/home/log", bytes.clone()).await.unwrap();
    client.rename("/home/log", "/away/log").await.unwrap();
    shelf.cluster.until_at_rest().await.unwrap();
    bytes
}

/// Saves a file in one set, moves it to the other, and takes the first back to before the save.
fn with_a_lost_record(shape: Shape, then: impl AsyncFn(&Shelf, Backup, Vec<u8>) -> Outcome + Sync) {
    for home in [FIRST, SECOND] {
        check(0..2, shape.clone(), async |shelf| {
            let backup = prepare(shelf, home).await;
            let bytes = save_and_move(shelf, 100_000).await;
            restore(shelf.cluster, backup.clone()).await;
            assert!(shelf.client(EAST).get("/away/log").await.unwrap() == bytes);
            then(shelf, backup, bytes).await
        });
    }
}

async fn is_kept(shelf: &Shelf<'_>, path: &str, expected: &[u8]) -> Outcome {
    pass_s(120).await;
    let reader = shelf.cluster.caller(EAST).await?.client;
    assert!(reader.get(path).await.expect("the listed file was erased") == expected);
    Ok(())
}

async fn until_empty(shelf: &Shelf<'_>) -> Outcome {
    shelf.until("no block is left", || shelf.blocks(EAST).is_empty()).await
}

pub fn cut_power(nodes: &[Node]) {
    nodes.iter().for_each(|node| node.machine.stop(Death::PowerCut));
}

fn roll_back(shelf: &Shelf, backup: Backup) {
    for (node, image) in backup {
        node.machine.stop(Death::PowerCut);
        shelf.cluster.meta_disks(node.id).restore_both(image);
    }
}

#[test]
fn a_moved_file_outlives_the_restore_of_its_home() {
    with_a_lost_record(two_sets(1, 3), async |shelf, _, bytes| {
        is_kept(shelf, "/away/log", &bytes).await
    });
}

#[test]
fn an_append_to_a_file_that_has_lost_its_record_is_kept() {
    with_a_lost_record(two_sets(1, 3), async |shelf, _, mut bytes| {
        append(shelf, EAST, "/away/log", b"confirmed").await;
        bytes.extend(b"confirmed");
        is_kept(shelf, "/away/log", &bytes).await
    });
}

#[test]
fn it_outlives_a_second_restore() {
    with_a_lost_record(two_sets(1, 3), async |shelf, backup, bytes| {
        restore(shelf.cluster, backup).await;
        is_kept(shelf, "/away/log", &bytes).await
    });
}

#[test]
fn it_is_repaired() {
    let mut shape = two_sets(1, 6);
    shape.care.repair_grace = Duration::from_secs(2);
    with_a_lost_record(shape, async |shelf, _, bytes| {
        for node in shelf.nodes(EAST) {
            shelf.destroy(&node);
            node.start();
            pass_s(20).await;
        }
        is_kept(shelf, "/away/log", &bytes).await
    });
}

#[test]
fn it_is_copied_to_a_region_that_lacked_it() {
    check(0..2, two_sets(2, 3), async |shelf| {
        let backup = prepare(shelf, SECOND).await;
        cut_power(&shelf.nodes(WEST));
        let bytes = save_and_move(shelf, 100_000).await;
        restore(shelf.cluster, backup).await;
        rebuild_the_west(shelf.cluster).await?;
        shelf.nodes(WEST).iter().for_each(Node::start);
        is_kept(shelf, "/away/log", &bytes).await?;
        cut_power(&shelf.nodes(EAST));
        assert!(shelf.client(WEST).get("/away/log").await.unwrap() == bytes);
        Ok(())
    });
}

#[test]
fn it_is_erased_once_it_is_removed_and_so_is_a_file_that_nothing_lists() {
    check(0..2, forgetful(two_sets(1, 3)), async |shelf| {
        let backup = prepare(shelf, SECOND).await;
        shelf.client(EAST).put("/home/lost", vec![8; 100_000]).await.unwrap();
        let bytes = save_and_move(shelf, 100_000).await;
        restore(shelf.cluster, backup).await;
        is_kept(shelf, "/away/log", &bytes).await?;
        shelf.client(EAST).remove("/away/log").await.unwrap();
        until_empty(shelf).await
    });
}

#[test]
fn it_is_kept_if_it_was_removed_and_can_be_restored() {
    check(0..2, two_sets(1, 3), async |shelf| {
        let backup = prepare(shelf, SECOND).await;
        let bytes = save_and_move(shelf, 100_000).await;
        shelf.client(EAST).remove("/away/log").await.unwrap();
        restore(shelf.cluster, backup).await;
        pass_s(120).await;
        shelf.client(EAST).restore("/away/log").await.unwrap();
        is_kept(shelf, "/away/log", &bytes).await
    });
}

/// Its id is older than the backup, so its birth does not show that its record was lost.
#[test]
fn it_is_kept_if_it_was_open_at_the_backup() {
    check(0..2, two_sets(1, 3), async |shelf| {
        let (client, bytes) = (shelf.client(EAST), vec![7; 100_000]);
        prepare(shelf, SECOND).await;
        let mut writer = client.writer("/home/log", Onto::Replace).await.unwrap();
        writer.write(bytes.clone()).await.unwrap();
        pass_s(20).await;
        client.put("/home/later", "").await.unwrap();
        let backup = back_up_at_rest(shelf, shelf.cluster.voters(SECOND.into())).await;
        writer.save().await.unwrap();
        client.rename("/home/log", "/away/log").await.unwrap();
        shelf.cluster.until_at_rest().await?;
        restore(shelf.cluster, backup).await;
        is_kept(shelf, "/away/log", &bytes).await
    });
}

/// The voters and the storage nodes have rebooted, and nobody knows of their later writes, so they go on by themselves.
#[test]
fn it_is_kept_if_nobody_vouches_and_the_other_set_is_down_through_more_power_cuts() {
    check(0..2, two_sets(1, 3), async |shelf| {
        let [others, voters] = [FIRST, SECOND].map(|it| shelf.cluster.voters(it.into()));
        let backup = prepare(shelf, SECOND).await;
        let bytes = save_and_move(shelf, 100_000).await;
        let witnesses = shelf.cluster.nodes(EAST, tidewater_protocol::NodeKind::Storage);
        cut_power(&others);
        cut_power(&witnesses);
        witnesses.iter().for_each(Node::start);
        roll_back(shelf, backup);
        for _ in 0..3 {
            cut_power(&voters);
            voters.iter().for_each(Node::start);
            pass_s(40).await;
        }
        others.iter().for_each(Node::start);
        is_kept(shelf, "/away/log", &bytes).await
    });
}

/// Its layout was only in its record, so what it held was a lost write. Its blocks stay while it is listed.
#[test]
fn a_large_file_keeps_its_blocks_and_later_appends_until_it_is_removed() {
    check(0..1, forgetful(two_sets(1, 3)), async |shelf| {
        let (client, backup) = (shelf.client(EAST), prepare(shelf, SECOND).await);
        let len = save_and_move(shelf, 17 << 20).await.len() as u64;
        let blocks = shelf.blocks(EAST);
        restore(shelf.cluster, backup).await;
        append(shelf, EAST, "/away/log", b"confirmed").await;
        pass_s(120).await;
        assert_eq!(shelf.blocks(EAST), blocks);
        let reader = client.open("/away/log").await.unwrap();
        assert_eq!(reader.read_at(len, 100).await.unwrap(), "confirmed");
        assert!(reader.read_at(len - 1, 100).await.is_err());
        assert!(client.get("/away/log").await.is_err());
        drop(reader);
        client.remove("/away/log").await.unwrap();
        until_empty(shelf).await
    });
}

/// The extents of a tail are at its home alone, so those of the lost time are lost writes.
#[test]
fn an_append_is_kept_after_others_that_were_lost_with_the_record() {
    check(0..2, forgetful(two_sets(1, 3)), async |shelf| {
        let (client, backup) = (shelf.client(EAST), prepare(shelf, SECOND).await);
        let bytes = save_and_move(shelf, 100_000).await;
        append(shelf, EAST, "/away/log", &[8; 5000]).await;
        shelf.cluster.until_at_rest().await?;
        restore(shelf.cluster, backup).await;
        append(shelf, EAST, "/away/log", &[9; 5000]).await;
        pass_s(120).await;
        let reader = client.open("/away/log").await.unwrap();
        assert!(reader.read_at(0, 100_000).await.unwrap() == bytes);
        assert!(reader.read_at(100_000, 5000).await.is_err());
        assert!(reader.read_at(105_000, 5000).await.unwrap() == [9; 5000][..]);
        drop(reader);
        client.remove("/away/log").await.unwrap();
        until_empty(shelf).await
    });
}

/// Files go from shard to shard, and back to their home, while passes are begun and broken off.
/// `check` then finds a record for each, and nothing is left once they are removed.
#[test]
fn no_file_is_missed_or_left_over_among_moves_and_power_cuts() {
    let care = StoragePolicy { abandon_after: Duration::from_secs(12), ..StoragePolicy::DEV };
    let shape = Shape { care, retention: Duration::from_secs(1), ..two_sets(1, 3) };
    check(0..12, shape, async |shelf| {
        let (cluster, world, client) = (shelf.cluster, shelf.world, shelf.client(EAST));
        let home = ShardId(world.draw(0..2) as u16);
        let backup = prepare(shelf, home).await;
        for number in 0..12 {
            let (from, to) = (format!("/home/{number}"), format!("/away/{number}"));
            client.put(from.as_str(), contents(number)).await.map_err(violation)?;
            client.rename(from.as_str(), to.as_str()).await.map_err(violation)?;
        }
        cluster.until_at_rest().await?;
        let voters = cluster.voters(home.into());
        roll_back(shelf, backup);
        let is_over = Cell::new(false);
        let places = |number| {
            let dirs = ["home", "away", "0", "1", "2", "3"];
            dirs.map(|dir| format!("/{dir}/{number}"))
        };
        let wander = async |number: u64| -> Outcome {
            let places = places(number);
            while !is_over.get() {
                let to = &places[world.draw(0..6) as usize];
                for from in places.iter().filter(|&from| from != to) {
                    _ = client.rename(from.as_str(), to.as_str()).await;
                }
                sleep(world.draw_ms(0..50)).await;
            }
            Ok(())
        };
        let storm = async {
            voters.iter().for_each(Node::start);
            vouch(cluster, &voters).await;
            for _ in 0..4 {
                sleep(world.draw_ms(0..1500)).await;
                let set = cluster.voters(ShardId(world.draw(0..2) as u16).into());
                cut_power(&set);
                set.iter().for_each(Node::start);
            }
            let faults = [Fault::Kill, Fault::PowerCut, Fault::Isolate];
            Nemesis::new(cluster).rage(&faults, 6, Duration::from_secs(5)).await?;
            is_over.set(true);
            Ok(())
        };
        try_join(try_join_all((0..12).map(wander)), storm).await?;
        cluster.nodes(EAST, NodeKind::Meta).iter().for_each(Node::start);
        pass_s(40).await;
        shelf.until_sound(EAST).await?;
        for number in 0..12 {
            let mut found = Vec::new();
            for path in places(number) {
                if shelf.read(EAST, &path).await.is_ok() {
                    found.push(client.remove(path.as_str()).await.map_err(violation)?);
                }
            }
            assert_eq!(found.len(), 1, "file {number}");
        }
        until_empty(shelf).await
    });
}

/// Saves `/home/log` and appends `tail`, moves the file to `/away/log`, and takes the shard that it left back to before that.
async fn leave_two_names(shelf: &Shelf<'_>, left: ShardId, tail: &[u8]) -> Vec<u8> {
    let (client, bytes) = (shelf.client(EAST), vec![7; 100_000]);
    prepare(shelf, left).await;
    client.put("/home/log", bytes.clone()).await.unwrap();
    append(shelf, EAST, "/home/log", tail).await;
    let backup = back_up_at_rest(shelf, shelf.cluster.voters(left.into())).await;
    client.rename("/home/log", "/away/log").await.unwrap();
    shelf.cluster.until_at_rest().await.unwrap();
    restore(shelf.cluster, backup).await;
    [&bytes, tail].concat()
}

#[test]
fn a_file_that_a_restore_has_left_with_two_names_outlives_either() {
    for left in [FIRST, SECOND] {
        for [removed, kept] in [["/home/log", "/away/log"], ["/away/log", "/home/log"]] {
            check(0..2, forgetful(two_sets(1, 3)), async |shelf| {
                let bytes = leave_two_names(shelf, left, &[8; 100_000]).await;
                shelf.client(EAST).remove(removed).await.unwrap();
                is_kept(shelf, kept, &bytes).await
            });
        }
    }
}

#[test]
#[should_panic = "bug 4145"]
fn the_room_of_a_file_with_two_names_comes_back_once_both_are_removed() {
    check(0..1, forgetful(two_sets(1, 3)), async |shelf| {
        leave_two_names(shelf, SECOND, &[]).await;
        pass_s(40).await;
        for path in ["/home/log", "/away/log"] {
            shelf.client(EAST).remove(path).await.unwrap();
        }
        pass_s(120).await;
        assert!(shelf.blocks(EAST).is_empty(), "bug 4145");
        Ok(())
    });
}

#[test]
fn a_file_with_two_names_outlives_the_same_move_and_a_power_cut() {
    check(0..2, forgetful(two_sets(1, 3)), async |shelf| {
        let bytes = leave_two_names(shelf, SECOND, &[]).await;
        shelf.client(EAST).rename("/home/log", "/away/log").await.unwrap();
        is_kept(shelf, "/away/log", &bytes).await?;
        let voters = shelf.cluster.voters(SECOND.into());
        cut_power(&voters);
        voters.iter().for_each(Node::start);
        is_kept(shelf, "/away/log", &bytes).await
    });
}

/// The restored shard is not the file's home, and would prune the removed version by itself.
#[test]
fn a_file_that_was_undeleted_in_the_lost_time_outlives_its_removal() {
    let shape = Shape { retention: Duration::from_secs(20), ..two_sets(1, 3) };
    check(0..2, shape, async |shelf| {
        let (client, bytes) = (shelf.client(EAST), vec![7; 100_000]);
        prepare(shelf, SECOND).await;
        client.put("/away/log", bytes.clone()).await.unwrap();
        client.rename("/away/log", "/home/log").await.unwrap();
        client.remove("/home/log").await.unwrap();
        let backup = back_up_at_rest(shelf, shelf.cluster.voters(SECOND.into())).await;
        client.restore("/home/log").await.unwrap();
        client.rename("/home/log", "/away/log").await.unwrap();
        shelf.cluster.until_at_rest().await?;
        restore(shelf.cluster, backup).await;
        is_kept(shelf, "/away/log", &bytes).await
    });
}

/// Appends by both names, to a file that had this `tail` at the backup.
fn append_by_both_names(tail: &[u8]) {
    check(0..1, forgetful(two_sets(1, 3)), async |shelf| {
        let bytes = leave_two_names(shelf, SECOND, tail).await;
        append(shelf, EAST, "/away/log", &[8; 5000]).await;
        append(shelf, EAST, "/home/log", &[9; 5000]).await;
        is_kept(shelf, "/home/log", &[&bytes[..], &[9; 5000]].concat()).await?;
        shelf.client(EAST).remove("/home/log").await.unwrap();
        pass_s(120).await;
        let read = shelf.cluster.caller(EAST).await?.client.get("/away/log").await;
        let (expected, outcome) =
            ([&bytes[..], &[8; 5000]].concat(), read.as_ref().map(|it| it.last()));
        assert!(
            read.as_ref().is_ok_and(|it| *it == expected),
            "an append was displaced: {outcome:?}"
        );
        Ok(())
    });
}

#[test]
fn two_names_that_had_no_tail_each_keep_their_appends() {
    append_by_both_names(&[]);
}

#[test]
fn two_names_that_share_a_tail_each_keep_their_appends() {
    append_by_both_names(b"earlier");
}

#[test]
fn a_reader_of_one_name_does_not_grow_into_the_other_and_check_finds_both_whole() {
    for left in [FIRST, SECOND] {
        check(0..1, two_sets(1, 3), async |shelf| {
            let (client, mut bytes) =
                (shelf.client(EAST), leave_two_names(shelf, left, b"old").await);
            append(shelf, EAST, "/away/log", b"away").await;
            append(shelf, EAST, "/home/log", b"home, and more").await;
            let reader = client.open("/away/log").await.unwrap();
            assert!(!reader.grow(&client.lookup("/home/log").await.unwrap()));
            bytes.extend(b"away");
            assert!(reader.read_at(0, usize::MAX).await.unwrap() == bytes);
            let found =
                tidewater_check::check(&shelf.cluster.operator().await?, Depth::Contents).await;
            let kinds: Vec<_> = found.unwrap().problems.iter().map(|it| it.kind()).collect();
            assert_eq!(kinds, ["listed-twice"]);
            client.remove("/home/log").await.unwrap();
            Ok(())
        });
    }
}

/// Each reboot makes the term jump, so the next append begins a branch.
#[test]
fn a_log_is_followed_across_reboots_and_erased_in_the_end() {
    check(0..2, forgetful(two_sets(1, 3)), async |shelf| {
        let (client, mut bytes) = (shelf.client(EAST), b"first".to_vec());
        prepare(shelf, FIRST).await;
        append(shelf, EAST, "/home/log", &bytes).await;
        client.rename("/home/log", "/away/log").await.unwrap();
        let (reader, voters) =
            (client.open("/away/log").await.unwrap(), shelf.cluster.voters(SECOND.into()));
        for round in 0..5 {
            append(shelf, EAST, "/away/log", &[round; 5000]).await;
            bytes.extend([round; 5000]);
            if round % 2 == 0 {
                assert!(reader.grow(&client.lookup("/away/log").await.unwrap()));
                assert!(reader.read_at(0, usize::MAX).await.unwrap() == bytes);
            }
            cut_power(&voters);
            voters.iter().for_each(Node::start);
            pass_s(10).await;
        }
        drop(reader);
        shelf.until_sound(EAST).await?;
        client.remove("/away/log").await.unwrap();
        until_empty(shelf).await
    });
}

pub async fn reboot_at_random(shelf: &Shelf<'_>, times: usize) {
    let (cluster, world) = (shelf.cluster, shelf.world);
    for _ in 0..times {
        sleep(world.draw_ms(0..6000)).await;
        let nodes = match world.draw(0..3) {
            2 => cluster.nodes(EAST, NodeKind::Meta),
            set => cluster.voters(ShardId(set as u16).into()),
        };
        cut_power(&nodes);
        nodes.iter().for_each(Node::start);
    }
}

/// No write is lost, so no pass may take a file for one with two owners, whatever is being done to it.
#[test]
fn reboots_among_all_kinds_of_change_leave_no_file_over() {
    let care = StoragePolicy { abandon_after: Duration::from_secs(12), ..StoragePolicy::DEV };
    let shape = Shape { care, retention: Duration::from_secs(1), ..two_sets(1, 3) };
    check(0..4, shape, async |shelf| {
        let (world, client, is_over) = (shelf.world, shelf.client(EAST), Cell::new(false));
        prepare(shelf, FIRST).await;
        let paths = ["/home/a", "/home/b", "/home/c", "/away/a", "/away/b", "/away/c"];
        let any = || paths[world.draw(0..6) as usize];
        let save = async |onto| {
            let mut writer = client.writer(any(), onto).await?;
            writer.write(vec![7; 20_000]).await?;
            writer.save().await.map(drop)
        };
        let churn = async |_| -> Outcome {
            while !is_over.get() {
                match world.draw(0..10) {
                    0 => _ = save(Onto::Replace).await,
                    1 => _ = save(Onto::Overwrite).await,
                    2 | 3 => _ = save(Onto::Append(None)).await,
                    4 => _ = client.remove(any()).await,
                    5 => _ = client.restore(any()).await,
                    _ => _ = client.rename(any(), any()).await,
                }
                sleep(world.draw_ms(0..50)).await;
            }
            Ok(())
        };
        let storm = async {
            reboot_at_random(shelf, 8).await;
            pass_s(10).await;
            is_over.set(true);
            Ok(())
        };
        try_join(try_join_all((0..4).map(churn)), storm).await?;
        pass_s(40).await;
        shelf.until_sound(EAST).await?;
        for path in paths {
            _ = client.remove(path).await;
        }
        until_empty(shelf).await
    });
}

/// One name is removed and the other wanders from the moment of the restore, while passes are broken off.
#[test]
fn a_file_with_two_names_outlives_either_among_moves_and_reboots() {
    outlives_either_name(forgetful(two_sets(1, 3)), false);
}

/// The retention lasts two seconds beyond the vouch. A file that is purged while its old name's set is away is rightly gone.
#[test]
fn so_it_does_if_the_removal_races_the_restart_and_the_vouch() {
    outlives_either_name(Shape { retention: Duration::from_secs(8), ..two_sets(1, 3) }, true);
}

fn outlives_either_name(shape: Shape, races: bool) {
    check(0..4, shape, async |shelf| {
        let (cluster, world, client) = (shelf.cluster, shelf.world, shelf.client(EAST));
        let (left, is_over) = (ShardId(world.draw(0..2) as u16), Cell::new(false));
        prepare(shelf, left).await;
        let first = ["/home/log", "/away/first"][world.draw(0..2) as usize];
        client.put(first, vec![7; 100_000]).await.unwrap();
        append(shelf, EAST, first, &[7; 100_000]).await;
        _ = client.rename(first, "/home/log").await;
        let voters = cluster.voters(left.into());
        let backup = back_up_at_rest(shelf, voters.clone()).await;
        client.rename("/home/log", "/away/log").await.unwrap();
        cluster.until_at_rest().await?;
        roll_back(shelf, backup);
        let restart = async || {
            voters.iter().for_each(Node::start);
            vouch(cluster, &voters).await;
        };
        if !races {
            restart().await;
        }
        let which = world.draw(0..2) as usize;
        let [removed, kept] = [which, 1 - which].map(|it| ["/home/log", "/away/log"][it]);
        let places = [kept, "/home/other", "/away/other"];
        let wander = async {
            while !is_over.get() {
                _ = client.remove(removed).await;
                let [from, to] = [(); 2].map(|()| places[world.draw(0..3) as usize]);
                _ = client.rename(from, to).await;
                sleep(world.draw_ms(0..50)).await;
            }
            Ok(())
        };
        let storm = async {
            if races {
                restart().await;
            }
            reboot_at_random(shelf, 4).await;
            pass_s(20).await;
            is_over.set(true);
            Outcome::Ok(())
        };
        try_join(wander, storm).await?;
        pass_s(20).await;
        assert!(client.lookup(removed).await.is_err());
        for from in &places[1..] {
            _ = client.rename(*from, kept).await;
        }
        is_kept(shelf, kept, &[7; 200_000]).await
    });
}
