//! Tails that have several branches, because of reboots or because a replica set was restored.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::{try_join, try_join_all};
use tidewater_client::{Error, Excerpt, FsError, Onto};
use tidewater_protocol::codec::Since;
use tidewater_protocol::planted::{Bug, plant};
use tidewater_protocol::{ClusterMap, Date, Entry, MAX_EARLIER_BRANCHES, ShardId};
use tidewater_simulator::cluster::{Node, Shape};
use tidewater_simulator::faults::{Fault, Nemesis};
use tokio::time::sleep;

use crate::appending::append;
use crate::lost_records::{
    FIRST, SECOND, back_up_at_rest, cut_power, forgetful, prepare, reboot_at_random, two_sets,
};
use crate::restored_primary::{rebuild_the_west, restore};
use crate::shelf::Shelf;
use crate::{EAST, Outcome, WEST, check, pass_s};

const LOG: &str = "/away/log";

/// The log's home is in the first replica set, and its name in the second.
async fn begin_log(shelf: &Shelf<'_>) {
    prepare(shelf, FIRST).await;
    append(shelf, EAST, "/home/log", b"0").await;
    append(shelf, EAST, "/home/log", b"1").await;
    shelf.client(EAST).rename("/home/log", LOG).await.unwrap();
}

async fn append_on_a_new_branch(shelf: &Shelf<'_>, bytes: &[u8]) {
    let voters = shelf.cluster.voters(SECOND.into());
    cut_power(&voters);
    voters.iter().for_each(|node| node.start());
    pass_s(10).await;
    append(shelf, EAST, LOG, bytes).await;
}

/// The home goes back to a backup, and loses so many branches. Returns a date just before that backup.
async fn lose_branches(shelf: &Shelf<'_>, count: usize) -> Date {
    begin_log(shelf).await;
    append_on_a_new_branch(shelf, b"2").await;
    pass_s(1).await;
    let date = shelf.client(EAST).date();
    let backup = back_up_at_rest(shelf, shelf.cluster.voters(FIRST.into())).await;
    for _ in 0..count {
        append_on_a_new_branch(shelf, b"x").await;
    }
    shelf.cluster.until_at_rest().await.unwrap();
    restore(shelf.cluster, backup).await;
    append_on_a_new_branch(shelf, b"3").await;
    date
}

fn keeps_what_the_backup_had(lost_branches: usize) {
    check(0..1, forgetful(two_sets(1, 3)), async |shelf| {
        let (client, date) = (shelf.client(EAST), lose_branches(shelf, lost_branches).await);
        let reader = client.open(LOG).await.unwrap();
        assert_eq!(reader.read_at(0, 3).await.expect("the backup's bytes are out of reach"), "012");
        assert!(reader.read_at(3, 1).await.is_err());
        assert_eq!(reader.read_at(3 + lost_branches as u64, 1).await.unwrap(), "3");
        client.restore_as_of(LOG, date).await.unwrap();
        assert_eq!(client.get(LOG).await.unwrap(), "012");
        Ok(())
    });
}

#[test]
fn the_bytes_before_a_lost_branch_can_be_read() {
    keeps_what_the_backup_had(1);
}

#[test]
fn so_can_those_before_two_and_before_as_many_as_an_entry_remembers() {
    keeps_what_the_backup_had(2);
    keeps_what_the_backup_had(MAX_EARLIER_BRANCHES);
}

#[test]
fn and_those_before_a_lost_last_append() {
    check(0..1, two_sets(1, 3), async |shelf| {
        begin_log(shelf).await;
        let backup = back_up_at_rest(shelf, shelf.cluster.voters(FIRST.into())).await;
        append(shelf, EAST, LOG, b"x").await;
        shelf.cluster.until_at_rest().await?;
        restore(shelf.cluster, backup).await;
        let read = async || shelf.client(EAST).open(LOG).await?.read_at(0, 2).await;
        let before = read().await;
        append(shelf, EAST, LOG, b"2").await;
        assert_eq!(read().await.unwrap(), "01");
        before.expect("the backup's bytes are out of reach");
        shelf.client(EAST).remove(LOG).await.unwrap();
        Ok(())
    });
}

#[test]
fn the_bytes_before_any_number_of_lost_branches_can_be_read() {
    keeps_what_the_backup_had(MAX_EARLIER_BRANCHES + 2);
}

#[test]
fn a_tail_whose_beginning_is_out_of_reach_is_not_restored_as_empty() {
    check(0..1, forgetful(two_sets(1, 3)), async |shelf| {
        let (client, lost) = (shelf.client(EAST), MAX_EARLIER_BRANCHES + 2);
        plant(Some(Bug::ForgetBranches));
        let date = lose_branches(shelf, lost).await;
        plant(None);
        let restored = client.restore_as_of(LOG, date).await;
        assert_eq!(client.open(LOG).await.unwrap().stat().size, 4 + lost as u64, "{restored:?}");
        assert!(restored.is_err());
        client.remove(LOG).await.unwrap();
        Ok(())
    });
}

#[test]
fn it_can_be_restored_while_its_name_has_the_history() {
    check(0..1, two_sets(1, 3), async |shelf| {
        let (client, date) = (shelf.client(EAST), lose_branches(shelf, 2).await);
        client.restore_as_of(LOG, date).await.unwrap();
        assert_eq!(client.get(LOG).await.unwrap(), "012");
        Ok(())
    });
}

#[test]
fn a_reader_of_lost_appends_does_not_read_on_two_branches_later() {
    check(0..1, two_sets(1, 3), async |shelf| {
        let client = shelf.client(EAST);
        begin_log(shelf).await;
        let backup = back_up_at_rest(shelf, shelf.cluster.voters(SECOND.into())).await;
        append(shelf, EAST, LOG, b"lost").await;
        let reader = client.open(LOG).await.unwrap();
        assert_eq!(reader.read_at(0, 99).await.unwrap(), "01lost");
        restore(shelf.cluster, backup).await;
        append(shelf, EAST, LOG, b"kept").await;
        append_on_a_new_branch(shelf, b"!").await;
        reader.grow(&client.lookup(LOG).await.unwrap());
        let read = reader.read_at(0, 99).await;
        assert!(read.as_ref().is_err_and(|it| it.is(FsError::NotFound)), "{read:?}");
        assert_eq!(client.get(LOG).await.unwrap(), "01kept!");
        Ok(())
    });
}

/// A file is written in `/home`, moved to `/away` and removed. Once it is purged, the set of `restored` goes
/// back to before the removal.
fn is_not_listed_after_its_purge(regions: usize, restored: &[ShardId], parts: &[usize]) {
    check(0..1, forgetful(two_sets(regions, 3)), async |shelf| {
        let client = shelf.client(EAST);
        prepare(shelf, FIRST).await;
        for name in ["log", "kept"] {
            let path = format!("/home/{name}");
            client.put(path.as_str(), vec![7; parts[0]]).await.unwrap();
            for &len in &parts[1..] {
                append(shelf, EAST, &path, &vec![7; len]).await;
            }
            client.rename(path.as_str(), format!("/away/{name}").as_str()).await.unwrap();
        }
        pass_s(10).await;
        let voters = restored.iter().flat_map(|&shard| shelf.cluster.voters(shard.into()));
        let backup = back_up_at_rest(shelf, voters.collect()).await;
        client.remove(LOG).await.unwrap();
        pass_s(60).await;
        restore(shelf.cluster, backup).await;
        if regions > 1 {
            rebuild_the_west(shelf.cluster).await?;
        }
        pass_s(30).await;
        let found = client.lookup(LOG).await;
        assert!(found.is_err_and(|it| it.is(FsError::NotFound)), "it is listed and cannot be read");
        assert!(client.get("/away/kept").await.unwrap() == vec![7; parts.iter().sum()]);
        Ok(())
    });
}

/// A whole file, one too long for its entry to have the layout, and a log that begins in its entry.
const FILES: [&[usize]; 3] = [&[100_000], &[17 << 20], &[1, 1, 100_000]];

#[test]
fn a_file_that_was_purged_in_the_lost_time_is_not_listed() {
    for parts in FILES.into_iter().chain([&[1, 1][..]]) {
        is_not_listed_after_its_purge(1, &[SECOND], parts);
    }
}

#[test]
fn nor_if_its_record_came_back_with_it() {
    for parts in FILES {
        is_not_listed_after_its_purge(1, &[FIRST, SECOND], parts);
    }
    is_not_listed_after_its_purge(2, &[FIRST, SECOND], FILES[0]);
}

/// A file is copied and has so many bytes `appended`. It is removed and purged, and its directory's set is restored.
async fn bring_back_an_original(shelf: &Shelf<'_>, appended: usize) {
    let client = shelf.client(EAST);
    prepare(shelf, FIRST).await;
    client.put("/home/log", vec![7; 100_000]).await.unwrap();
    let mut copy = client.writer("/home/copy", Onto::Nothing).await.unwrap();
    copy.join(&[Excerpt::whole(client.lookup("/home/log").await.unwrap())]).await.unwrap();
    copy.close().await.unwrap();
    if appended > 0 {
        append(shelf, EAST, "/home/log", &vec![7; appended]).await;
    }
    client.rename("/home/log", LOG).await.unwrap();
    let backup = back_up_at_rest(shelf, shelf.cluster.voters(SECOND.into())).await;
    client.remove(LOG).await.unwrap();
    pass_s(60).await;
    restore(shelf.cluster, backup).await;
    pass_s(30).await;
}

#[test]
fn an_original_that_comes_back_outlasts_the_copy_that_kept_its_bytes() {
    check(0..2, forgetful(two_sets(1, 3)), async |shelf| {
        bring_back_an_original(shelf, 0).await;
        shelf.client(EAST).remove("/home/copy").await.unwrap();
        pass_s(60).await;
        let cold = shelf.cluster.caller(EAST).await?.client;
        assert!(cold.get(LOG).await.unwrap() == vec![7; 100_000]);
        Ok(())
    });
}

#[test]
fn and_so_does_one_that_came_back_before_an_upgrade() {
    check(0..2, forgetful(two_sets(1, 3)), async |shelf| {
        plant(Some(Bug::OverlookShares));
        bring_back_an_original(shelf, 0).await;
        assert!(shelf.until_sound(EAST).await.is_err_and(|why| why.0.contains(LOG)));
        let upgraded_at = Some(Since::in_base(shelf.client(EAST).now()));
        shelf.cluster.set_map(ClusterMap { upgraded_at, ..shelf.cluster.map() }).await?;
        plant(None);
        shelf.client(EAST).remove("/home/copy").await.unwrap();
        pass_s(60).await;
        let cold = shelf.cluster.caller(EAST).await?.client;
        assert!(cold.get(LOG).await.unwrap() == vec![7; 100_000]);
        Ok(())
    });
}

#[test]
fn a_purged_file_is_not_listed_though_a_copy_has_kept_its_start() {
    check(0..1, forgetful(two_sets(1, 3)), async |shelf| {
        bring_back_an_original(shelf, 100_000).await;
        assert!(shelf.client(EAST).lookup(LOG).await.is_err_and(|it| it.is(FsError::NotFound)));
        Ok(())
    });
}

/// A disk that does not answer is no proof that its block was erased.
#[test]
fn a_file_stays_listed_through_a_restore_while_its_disks_are_away() {
    check(0..1, forgetful(two_sets(1, 3)), async |shelf| {
        let client = shelf.client(EAST);
        prepare(shelf, SECOND).await;
        client.put("/home/log", vec![7; 100_000]).await.unwrap();
        let backup = back_up_at_rest(shelf, shelf.cluster.voters(SECOND.into())).await;
        client.put("/home/lost", "").await.unwrap();
        cut_power(&shelf.nodes(EAST));
        restore(shelf.cluster, backup).await;
        pass_s(60).await;
        shelf.nodes(EAST).iter().for_each(Node::start);
        pass_s(30).await;
        assert!(client.get("/home/log").await.unwrap() == vec![7; 100_000]);
        Ok(())
    });
}

/// Its blocks were lost, not erased. To drop its name would hide that.
#[test]
fn and_so_does_one_whose_disks_were_all_lost() {
    check(0..1, forgetful(two_sets(1, 3)), async |shelf| {
        let client = shelf.client(EAST);
        prepare(shelf, SECOND).await;
        client.put("/home/log", vec![7; 100_000]).await.unwrap();
        let backup = back_up_at_rest(shelf, shelf.cluster.voters(SECOND.into())).await;
        client.put("/home/lost", "").await.unwrap();
        shelf.nodes(EAST).iter().for_each(|node| shelf.destroy(node));
        shelf.nodes(EAST).iter().for_each(Node::start);
        restore(shelf.cluster, backup).await;
        pass_s(120).await;
        client.remove("/home/log").await.expect("its name was dropped");
        Ok(())
    });
}

/// No write is lost, so each append is there once, and readers in both regions follow the log wherever it goes.
#[test]
fn a_busy_log_is_whole_and_followed_through_reboots_and_failovers() {
    let shape = Shape { retention: Duration::from_secs(600), ..two_sets(2, 3) };
    check(0..2, shape, async |shelf| {
        let (world, client, is_over) = (shelf.world, shelf.client(EAST), Cell::new(false));
        begin_log(shelf).await;
        let paths = [LOG, "/home/log"];
        let find = async |region| {
            for path in paths.iter().cycle() {
                match shelf.client(region).lookup(*path).await {
                    Ok(found) => return (*path, found),
                    Err(_) => sleep(Duration::from_millis(100)).await,
                }
            }
            unreachable!()
        };
        let (saves, past) = (RefCell::new(Vec::new()), RefCell::new(Vec::new()));
        let write = async |region| -> Outcome {
            while !is_over.get() {
                let (path, found) = find(region).await;
                let Entry::File(file) = found.value.entry else { unreachable!() };
                let line = format!("<{}>", world.draw(0..u64::MAX));
                let padding = " ".repeat([0, 0, 0, 5000][world.draw(0..4) as usize]);
                let save = async {
                    let onto = Onto::Append(Some(file.version()));
                    let mut writer = shelf.client(region).writer(path, onto).await?;
                    writer.write(format!("{line}{padding}")).await?;
                    writer.save().await
                };
                let times = match save.await {
                    Ok(_) => 1..=1,
                    Err(Error::OutcomeUnknown(_)) => 0..=1,
                    Err(_) => 0..=0,
                };
                saves.borrow_mut().push((line, times));
                let (from, to) = (path, paths[world.draw(0..2) as usize]);
                match world.draw(0..20) {
                    0 => _ = client.rename(from, to).await,
                    _ => sleep(world.draw_ms(0..300)).await,
                }
            }
            Ok(())
        };
        let follow = async |(region, pause_ms)| -> Outcome {
            let reader = shelf.client(region).open_found(find(region).await.1).await.unwrap();
            let mut text = Vec::new();
            while !is_over.get() {
                sleep(world.draw_ms(0..pause_ms)).await;
                assert!(reader.grow(&find(region).await.1));
                match reader.read_at(text.len() as u64, usize::MAX).await {
                    Ok(bytes) => text.extend(bytes),
                    Err(error) => assert!(matches!(error, Error::RetryLater(_)), "{error:?}"),
                }
            }
            past.borrow_mut().push(text);
            Ok(())
        };
        let storm = async {
            reboot_at_random(shelf, 6).await;
            pass_s(10).await;
            let faults = [Fault::Kill, Fault::PowerCut, Fault::Isolate];
            Nemesis::new(shelf.cluster).rage(&faults, 6, Duration::from_secs(5)).await?;
            is_over.set(true);
            Outcome::Ok(())
        };
        let readers = [(EAST, 500), (WEST, 500), (EAST, 30_000), (WEST, 30_000)].map(follow);
        let load = try_join(try_join_all([EAST, EAST, WEST].map(write)), try_join_all(readers));
        try_join(load, storm).await?;
        pass_s(40).await;
        let whole = client.get(find(EAST).await.0).await.unwrap();
        let text = str::from_utf8(&whole).unwrap();
        for (line, times) in saves.take() {
            assert!(times.contains(&text.matches(&line).count()), "{line}");
        }
        assert!(past.take().iter().all(|read| whole.starts_with(read)));
        assert!(shelf.client(WEST).get(find(WEST).await.0).await.unwrap() == whole);
        Ok(())
    });
}
