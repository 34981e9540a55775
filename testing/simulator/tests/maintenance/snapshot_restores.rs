//! Replica sets come back from backups that were made before, during or after the life of a snapshot.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::RangeFrom;
use std::time::Duration;

use futures::future::{join, try_join3};
use tidewater_check::{Depth, Findings, Problem};
use tidewater_client::{Error, Excerpt, FsError, Snapshots};
use tidewater_protocol::planted::Bug;
use tidewater_protocol::{FileId, Method, NodeKind, ShardId};
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::sim::{Route, Trouble};
use tokio::time::sleep;

use crate::appending::append;
use crate::lost_records::{
    FIRST, SECOND, back_up_at_rest, forgetful, prepare, reboot_at_random, two_sets,
};
use crate::restored_primary::{back_up, restore};
use crate::shelf::{contents, violation};
use crate::snapshots::{fails_with, put, read_cold, until_no_block_is_left};
use crate::{EAST, Outcome, Shelf, check, pass_s, run};

fn shape() -> Shape {
    forgetful(two_sets(1, 3))
}

/// With three sets, a manifest of two pages can lie outside the second.
fn three_sets() -> Shape {
    Shape { sets: 3, shards: 6, ..shape() }
}

/// Makes a snapshot of `source` that has no page in the second of three sets, and returns its name.
async fn snapshot_elsewhere(shelf: &Shelf<'_>, source: &str) -> String {
    snapshot_elsewhere_named(shelf, source, 0..).await
}

async fn snapshot_elsewhere_named(
    shelf: &Shelf<'_>,
    source: &str,
    mut names: RangeFrom<u32>,
) -> String {
    let snapshots = Snapshots::of(shelf.client(EAST));
    loop {
        let name = names.next().unwrap().to_string();
        snapshots.create(source, &name).await.unwrap();
        if snapshots.find(&name).await.unwrap().id.0 % 3 == 2 {
            return name;
        }
        snapshots.delete(&name).await.unwrap();
    }
}

#[test]
fn a_client_never_takes_a_new_snapshot_for_one_that_was_lost() {
    check(0..3, shape(), async |shelf| {
        let (east, reader) = (shelf.client(EAST), shelf.cluster.caller(EAST).await?.client);
        for dir in ["/one", "/two"] {
            east.make_dir(dir, 0o755).await.unwrap();
            east.put(format!("{dir}/f"), dir).await.unwrap();
        }
        let backup = back_up_at_rest(shelf, shelf.cluster.nodes(EAST, NodeKind::Meta)).await;
        Snapshots::of(east).create("/one", "first").await.unwrap();
        assert_eq!(reader.get("/.snapshots/first/f").await.unwrap(), "/one");
        restore(shelf.cluster, backup).await;
        for name in ["first", "second"] {
            Snapshots::of(east).create("/two", name).await.unwrap();
            assert_eq!(reader.get(format!("/.snapshots/{name}/f")).await.unwrap(), "/two");
        }
        Ok(())
    });
}

/// The home loses its holds, the record of one file, and the purges of both.
async fn lose_holds(shelf: &Shelf<'_>) -> Outcome {
    let east = shelf.client(EAST);
    prepare(shelf, SECOND).await;
    put(shelf, "/home", 0).await?;
    east.rename("/home/0", "/away/0").await.unwrap();
    let backup = back_up_at_rest(shelf, shelf.cluster.voters(SECOND.into())).await;
    put(shelf, "/home", 1).await?;
    east.rename("/home/1", "/away/1").await.unwrap();
    let name = snapshot_elsewhere(shelf, "/away").await;
    east.remove("/away/0").await.unwrap();
    east.remove("/away/1").await.unwrap();
    pass_s(15).await;
    restore(shelf.cluster, backup).await;
    pass_s(120).await;
    read_cold(shelf, EAST, &format!("/.snapshots/{name}"), &[0, 1]).await?;
    shelf.until_sound(EAST).await?;
    Snapshots::of(east).delete(name).await.unwrap();
    until_no_block_is_left(shelf).await
}

#[test]
fn its_files_are_held_again_by_a_home_that_has_lost_them() {
    check(0..3, three_sets(), lose_holds);
    fails_with((Bug::SkipSnapshotsInPass, "cannot be read"), three_sets(), lose_holds);
}

#[test]
fn a_name_that_comes_back_keeps_its_file_after_the_snapshot_is_deleted() {
    check(0..2, shape(), async |shelf| {
        let east = shelf.client(EAST);
        prepare(shelf, FIRST).await;
        put(shelf, "/home", 0).await?;
        east.rename("/home/0", "/away/0").await.unwrap();
        Snapshots::of(east).create("/away", "s").await.unwrap();
        let backup = back_up_at_rest(shelf, shelf.cluster.voters(SECOND.into())).await;
        east.remove("/away/0").await.unwrap();
        pass_s(15).await;
        restore(shelf.cluster, backup).await;
        Snapshots::of(east).delete("s").await.unwrap();
        pass_s(60).await;
        read_cold(shelf, EAST, "/away", &[0]).await
    });
}

#[test]
fn it_never_shows_what_was_appended_after_a_restore() {
    for is_append_lost in [false, true] {
        check(0..2, three_sets(), async |shelf| {
            let east = shelf.client(EAST);
            prepare(shelf, SECOND).await;
            append(shelf, EAST, "/home/log", &[1; 5000]).await;
            append(shelf, EAST, "/home/log", &[2; 5000]).await;
            let backup = back_up_at_rest(shelf, shelf.cluster.voters(SECOND.into())).await;
            if is_append_lost {
                append(shelf, EAST, "/home/log", &[3; 5000]).await;
            }
            let name = snapshot_elsewhere(shelf, "/home").await;
            restore(shelf.cluster, backup).await;
            append(shelf, EAST, "/home/log", &[4; 5000]).await;
            east.remove("/home/log").await.unwrap();
            pass_s(60).await;
            let reader = east.open(format!("/.snapshots/{name}/log")).await.unwrap();
            assert!(reader.read_at(0, 10_000).await.unwrap() == [[1; 5000], [2; 5000]].concat());
            let rest = reader.read_at(10_000, 5000).await.map(|bytes| bytes.len());
            assert_eq!(rest.ok(), (!is_append_lost).then_some(0));
            drop(reader);
            Snapshots::of(east).delete(name).await.unwrap();
            pass_s(60).await;
            until_no_block_is_left(shelf).await
        });
    }
}

#[test]
fn one_that_has_lost_pages_says_so_and_one_that_the_catalog_has_lost_leaves_nothing() {
    for restored in [FIRST, SECOND] {
        check(0..2, shape(), async |shelf| {
            let (east, backup) = (shelf.client(EAST), prepare(shelf, restored).await);
            put(shelf, "/away", 0).await?;
            Snapshots::of(east).create("/away", "s").await.unwrap();
            east.remove("/away/0").await.unwrap();
            restore(shelf.cluster, backup).await;
            let Err(Error::FsError(no, _)) = east.get("/.snapshots/s/0").await else { panic!() };
            assert_eq!(
                no,
                if restored == FIRST { FsError::NotFound } else { FsError::SnapshotDamaged }
            );
            if restored == SECOND {
                let found =
                    tidewater_check::check(&shelf.cluster.operator().await?, Depth::Tree).await;
                let kinds: Vec<_> = found.unwrap().problems.iter().map(|it| it.kind()).collect();
                assert_eq!(kinds, ["broken-snapshot"]);
                assert!(Snapshots::of(east).list().await.unwrap().value[0].is_damaged);
                Snapshots::of(east).delete("s").await.unwrap();
            }
            until_no_block_is_left(shelf).await
        });
    }
}

#[test]
fn one_whose_deletion_the_catalog_has_lost_is_kept_again() {
    check(0..2, Shape { retention: Duration::from_secs(30), ..shape() }, async |shelf| {
        let east = shelf.client(EAST);
        prepare(shelf, SECOND).await;
        put(shelf, "/home", 0).await?;
        Snapshots::of(east).create("/home", "s").await.unwrap();
        east.remove("/home/0").await.unwrap();
        let backup = back_up_at_rest(shelf, shelf.cluster.voters(FIRST.into())).await;
        Snapshots::of(east).delete("s").await.unwrap();
        pass_s(5).await;
        restore(shelf.cluster, backup).await;
        pass_s(120).await;
        read_cold(shelf, EAST, "/.snapshots/s", &[0]).await
    });
}

#[test]
fn one_that_is_built_and_not_yet_published_is_built_again() {
    check(0..3, shape(), async |shelf| {
        let patient = shelf.client(EAST).with_timeout(Duration::from_secs(100));
        prepare(shelf, SECOND).await;
        put(shelf, "/home", 0).await?;
        let backup = back_up_at_rest(shelf, shelf.cluster.voters(SECOND.into())).await;
        let censor = Trouble::Censorship(Method::AwaitSnapshot);
        let censorship = shelf.world.afflict(Route::everywhere(), censor);
        let meanwhile = async {
            pass_s(2).await;
            restore(shelf.cluster, backup).await;
            shelf.world.mend(censorship);
        };
        join(Snapshots::of(&patient).create("/home", "s"), meanwhile).await.0.unwrap();
        patient.remove("/home/0").await.unwrap();
        pass_s(60).await;
        read_cold(shelf, EAST, "/.snapshots/s", &[0]).await
    });
}

/// Each snapshot is of one file, which is then moved and removed. One set goes back to a backup from any
/// moment, and sets reboot. Whatever is still listed is whole or says that it is damaged.
#[test]
fn none_is_wrong_or_loses_a_file_in_silence_among_moves_purges_and_restores() {
    run(0..8, three_sets(), async |shelf| {
        let (world, east, is_over) = (shelf.world, shelf.client(EAST), Cell::new(false));
        let (made, restored) = (RefCell::new(BTreeMap::new()), Cell::new(0));
        let (mut ids, sent_away) = (Vec::new(), RefCell::new(Vec::new()));
        for number in 0..40 {
            east.make_dir(format!("/d{number}"), 0o755).await.unwrap();
            ids.push(
                east.put(format!("/d{number}/{}", 3 * number), contents(3 * number))
                    .await
                    .unwrap()
                    .value,
            );
        }
        let work = async |first: u64| -> Outcome {
            for number in (first..40).step_by(2).take_while(|_| !is_over.get()) {
                let (dir, name) = (format!("/d{number}"), number.to_string());
                if Snapshots::of(east).create(&dir, &name).await.is_ok() {
                    made.borrow_mut().insert(name, 3 * number);
                }
                let moved = format!("/moved-{number}");
                sent_away.borrow_mut().push(ids[number as usize]);
                _ = east.rename(format!("{dir}/{}", 3 * number), &moved).await;
                _ = east.remove(&moved).await;
                sleep(world.draw_ms(0..1500)).await;
            }
            Ok(())
        };
        let storm = async {
            sleep(world.draw_ms(1000..4000)).await;
            restored.set(world.draw(0..3));
            let backup =
                back_up(shelf.cluster, shelf.cluster.voters(ShardId(restored.get()).into()));
            let in_backup = made.borrow().clone();
            sleep(world.draw_ms(0..8000)).await;
            let moved_before = sent_away.borrow().clone();
            restore(shelf.cluster, backup).await;
            reboot_at_random(shelf, 2).await;
            is_over.set(true);
            Ok((in_backup, moved_before))
        };
        let ((), (), (in_backup, moved_before)) = try_join3(work(0), work(1), storm).await?;
        pass_s(120).await;
        let listed = Snapshots::of(east).list().await.map_err(violation)?.value;
        let whole: Vec<_> =
            listed.iter().filter(|it| !it.is_damaged).map(|it| it.name.to_string()).collect();
        assert!(!in_backup.is_empty() && in_backup.keys().all(|name| whole.contains(name)));
        for (name, number) in made.take().into_iter().filter(|(name, _)| whole.contains(name)) {
            read_cold(shelf, EAST, &format!("/.snapshots/{name}"), &[number]).await?;
        }
        for snapshot in listed {
            Snapshots::of(east).delete(snapshot.name.as_bytes()).await.unwrap();
        }
        for number in 0..40 {
            east.remove_all(format!("/d{number}")).await.unwrap();
        }
        pass_s(60).await;
        // With or without snapshots, a restore can leave a file with no name or two, if it had been moved between that set and another.
        let has_crossed = |file: &FileId| {
            let home = file.home().0 % 3;
            moved_before.contains(file) && home != 0 && [0, home].contains(&restored.get())
        };
        let found = tidewater_check::check(&shelf.cluster.operator().await?, Depth::Contents).await;
        let Findings { problems, blocks, .. } = found.map_err(violation)?;
        for problem in &problems {
            assert!(
                matches!(problem, Problem::Unlisted { file } if has_crossed(file)),
                "{problem}"
            );
        }
        assert_eq!(shelf.blocks(EAST).len() as u64, blocks, "a block has outlived its record");
        for id in ids.into_iter().filter(|id| !has_crossed(id)) {
            assert!(
                east.layout(id, east.seen()).await.is_err_and(|it| it.is(FsError::NotFound)),
                "{id} is left"
            );
        }
        Ok(())
    });
}

#[test]
fn one_with_a_copy_that_its_home_has_lost_is_whole_and_one_with_a_lost_append_is_damaged() {
    run(0..2, three_sets(), async |shelf| {
        let east = shelf.client(EAST);
        prepare(shelf, SECOND).await;
        east.put("/home/f", vec![7; 5000]).await.unwrap();
        let backup = back_up_at_rest(shelf, shelf.cluster.voters(SECOND.into())).await;
        let mut copy = east.create("/away/f").await.unwrap();
        copy.join(&[Excerpt::whole(east.find_readable("/home/f").await.unwrap())]).await.unwrap();
        copy.close().await.unwrap();
        let whole = snapshot_elsewhere(shelf, "/away").await;
        append(shelf, EAST, "/away/f", b"lost").await;
        let damaged = snapshot_elsewhere_named(shelf, "/away", 1000..).await;
        restore(shelf.cluster, backup).await;
        pass_s(60).await;
        let reader = shelf.cluster.caller(EAST).await?.client;
        assert!(reader.get(format!("/.snapshots/{whole}/f")).await.unwrap() == vec![7; 5000]);
        for (name, is_damaged) in [(whole, false), (damaged, true)] {
            assert_eq!(Snapshots::of(&reader).find(&name).await.unwrap().is_damaged, is_damaged);
        }
        Ok(())
    });
}
