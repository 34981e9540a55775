//! Clients that are left running while the history that they know is given up, or while the primary moves.

use std::ops::ControlFlow;

use tidewater_client::{Client, Onto, WriteOptions};
use tidewater_protocol::node::Vouch;
use tidewater_protocol::{Entry, FsError, User, Version};
use tidewater_simulator::sim::{Detail, World};
use tidewater_simulator::sweep::{cores, sweep};

use super::*;

/// Runs `lost`, and then gives up what it wrote: by a rejoin or by a restore, as the seed says. Half of the seeds then
/// wait until the cluster's time has passed the lost time.
async fn lose<T>(cluster: &Cluster, lost: impl Future<Output = T>) -> T {
    let (seed, nodes) = (cluster.world.seed(), cluster.nodes(EAST, NodeKind::Meta));
    let lost = async {
        sleep(8 * SECOND).await;
        lost.await
    };
    cluster.until_regions_keep_up().await.unwrap();
    sleep(SECOND).await;
    let learnt;
    if cluster.map().regions.len() > 1 {
        let cut = cut_off(cluster, EAST);
        learnt = lost.await;
        promote(cluster, on_the_word(WEST, &[EAST])).await.unwrap();
        cluster.world.mend(cut);
        rejoin(cluster, EAST).await.unwrap();
    } else {
        let images = Vec::from_iter(nodes.iter().map(|it| cluster.meta_disks(it.id).image()));
        learnt = lost.await;
        power_off(cluster, EAST);
        for (node, image) in nodes.iter().zip(images) {
            cluster.meta_disks(node.id).restore_both(image);
            node.start();
        }
        sleep(6 * SECOND).await;
        for node in &nodes {
            let address = &cluster.map().nodes[&node.id].address;
            cluster.observer.call(address, &Vouch { accepts_loss: true }).await.unwrap().unwrap();
        }
    }
    sleep(if seed % 4 < 2 { SECOND } else { 20 * SECOND }).await;
    learnt
}

/// Gives `scenario` a client in the first primary. Writes are lost, so the usual checkers do not apply.
fn with_old_client(scenario: impl AsyncFn(&Cluster, Client) + Sync) {
    let run = |seed| {
        World::run(seed, Detail::from_environment(), async |world| {
            let shape = Shape { regions: if seed % 2 == 0 { 2 } else { 1 }, sets: 1, ..shape() };
            let cluster = Cluster::found(world, shape).await?;
            scenario(&cluster, cluster.caller(EAST).await?.client.clone()).await;
            Ok::<_, Violation>(())
        })
    };
    sweep(0..8, cores(), run, |_, report| {
        report.assert_passed();
        ControlFlow::<()>::Continue(())
    });
}

async fn new_client(cluster: &Cluster) -> Client {
    cluster.caller(cluster.map().primary).await.unwrap().client.clone()
}

async fn save(
    client: &Client,
    onto: Onto,
    bytes: &'static str,
) -> tidewater_client::Result<Version> {
    let mut writer = client.writer("/file", onto).await?;
    writer.write(bytes).await?;
    Ok(writer.save().await?.value)
}

#[test]
fn a_path_from_a_lost_history_serves_no_read_and_no_write() {
    for writes in [false, true] {
        with_old_client(async |cluster, old| {
            old.make_dir("/live", 0o755).await.unwrap();
            old.put("/live/file", &b"precious"[..]).await.unwrap();
            lose(cluster, async {
                old.rename("/live", "/trash").await.unwrap();
                old.stat("/trash/file").await.unwrap();
            })
            .await;
            let answer = match writes {
                true => old.remove("/trash/file").await.map(drop),
                false => old.stat("/trash/file").await.map(drop),
            };
            assert!(answer.as_ref().is_err_and(|it| it.is(FsError::NotFound)), "{answer:?}");
            old.stat("/live/file").await.unwrap();
        });
    }
}

#[test]
fn a_lock_from_a_lost_history_guards_no_write() {
    with_old_client(async |cluster, old| {
        let inode = save(&old, Onto::Nothing, "").await.unwrap().inode;
        let lock = lose(cluster, async { old.try_lock(inode).await.unwrap() }).await;
        let new = new_client(cluster).await;
        let _rival = new.try_lock(inode).await.unwrap();
        for _ in 0..2 {
            let answer = old
                .with(WriteOptions::guarded_by(vec![lock.guard()]))
                .put("/data", &b"late"[..])
                .await;
            assert!(answer.as_ref().is_err_and(|it| it.is(FsError::LeaseLost)), "{answer:?}");
            sleep(10 * SECOND).await;
        }
    });
}

#[test]
fn a_version_from_a_lost_history_is_not_taken_for_another_of_its_length() {
    for had_tail in [false, true] {
        with_old_client(async |cluster, old| {
            save(&old, Onto::Nothing, "head").await.unwrap();
            if had_tail {
                save(&old, Onto::Append(None), "both").await.unwrap();
            }
            let lost = lose(cluster, save(&old, Onto::Append(None), "lost")).await.unwrap();
            let kept = save(&new_client(cluster).await, Onto::Append(None), "kept").await.unwrap();
            for onto in [Onto::Follow(lost), Onto::Extend(lost), Onto::Truncate(Some(lost))] {
                let answer = save(&old, onto, "late").await;
                assert!(answer.as_ref().is_err_and(|it| it.is(FsError::Outdated)), "{answer:?}");
            }
            save(&old, Onto::Extend(kept), "more").await.unwrap();
        });
    }
}

#[test]
fn nor_is_one_whose_fork_is_unknown() {
    with_old_client(async |cluster, old| {
        save(&old, Onto::Nothing, "head").await.unwrap();
        let lost = lose(cluster, save(&old, Onto::Append(None), "lost")).await.unwrap();
        save(&new_client(cluster).await, Onto::Append(None), "kept").await.unwrap();
        let answer = save(&old, Onto::Follow(Version { fork: None, ..lost }), "late").await;
        assert!(answer.is_err_and(|it| it.is(FsError::Outdated)));
    });
}

#[test]
fn nor_is_one_that_an_earlier_process_has_left() {
    with_old_client(async |cluster, old| {
        save(&old, Onto::Nothing, "head").await.unwrap();
        let lost = lose(cluster, save(&old, Onto::Append(None), "lost")).await.unwrap();
        let kept = save(&new_client(cluster).await, Onto::Append(None), "kept").await.unwrap();
        let heir = new_client(cluster).await;
        heir.inherit_versions();
        let answer = save(&heir, Onto::Extend(lost), "late").await;
        assert!(answer.is_err_and(|it| it.is(FsError::Outdated)));
        save(&heir, Onto::Extend(kept), "more").await.unwrap();
    });
}

/// A stream has saved so many parts, and then one that is lost. Another writer adds as many bytes, by an append or not.
/// The stream's note is one of release 0.2.0, which has no fork.
fn take_up_a_lost_version_without_its_fork(parts: usize, rival_appends: bool) {
    with_old_client(async move |cluster, old| {
        let mut last = save(&old, Onto::Nothing, "head").await.unwrap();
        for _ in 1..parts {
            last = save(&old, Onto::Extend(last), "part").await.unwrap();
        }
        let lost = lose(cluster, save(&old, Onto::Extend(last), "lost")).await.unwrap();
        let onto = if rival_appends { Onto::Append(None) } else { Onto::Extend(last) };
        save(&new_client(cluster).await, onto, "kept").await.unwrap();
        let heir = new_client(cluster).await;
        heir.inherit_versions();
        let answer = save(&heir, Onto::Extend(Version { fork: None, ..lost }), "late").await;
        assert!(
            answer.is_err_and(|it| it.is(FsError::Outdated)),
            "the rest of a stream has gone onto another's bytes"
        );
    });
}

#[test]
fn nor_is_one_that_the_last_release_has_left_without_its_fork() {
    take_up_a_lost_version_without_its_fork(1, true);
    take_up_a_lost_version_without_its_fork(2, false);
}

#[test]
fn nor_is_it_if_its_first_append_is_lost_and_another_writes_as_much_at_that_offset() {
    take_up_a_lost_version_without_its_fork(1, false);
}

/// Its note and its file are as they would be if its last part had been lost and written again by another.
#[test]
fn a_stream_that_has_lost_nothing_goes_on_only_with_its_fork() {
    with_old_client(async |cluster, old| {
        let head = save(&old, Onto::Nothing, "head").await.unwrap();
        let last = save(&old, Onto::Extend(head), "part").await.unwrap();
        lose(cluster, old.put("/other", "lost")).await.unwrap();
        let heir = new_client(cluster).await;
        heir.inherit_versions();
        let answer = save(&heir, Onto::Extend(Version { fork: None, ..last }), "rest").await;
        assert!(answer.is_err_and(|it| it.is(FsError::Outdated)));
        save(&heir, Onto::Extend(last), "rest").await.unwrap();
    });
}

#[test]
fn nor_is_one_of_a_file_that_its_writer_may_not_read() {
    with_old_client(async |cluster, old| {
        save(&old, Onto::Nothing, "head").await.unwrap();
        old.chmod("/file", 0o622).await.unwrap();
        let writer = old.as_user(User { uid: 7, gid: 7, ..User::ROOT });
        let append_and_look = async |client: &Client, bytes| {
            save(client, Onto::Append(None), bytes).await.unwrap();
            writer.sync().await.unwrap();
            match writer.lookup("/file").await.unwrap().value.entry {
                Entry::File(file) => file.version(),
                Entry::Directory(_) => unreachable!("it was saved as a file"),
            }
        };
        let lost = lose(cluster, append_and_look(&old, "lost")).await;
        let kept = append_and_look(&new_client(cluster).await, "kept").await;
        let answer = save(&writer, Onto::Follow(lost), "late").await;
        assert!(answer.is_err_and(|it| it.is(FsError::Outdated)));
        save(&writer, Onto::Extend(kept), "more").await.unwrap();
    });
}

#[test]
fn a_repeated_append_gives_its_version_with_the_fork() {
    with_old_client(async |_, client| {
        save(&client, Onto::Nothing, "head").await.unwrap();
        let mut writer = client.writer("/file", Onto::Append(None)).await.unwrap();
        writer.write("once").await.unwrap();
        let sent = RefCell::new(None);
        let record = |request| {
            sent.replace(Some(request));
            std::future::ready(true)
        };
        let first = writer.save_recorded(record).await.unwrap().value;
        let again = client.resume(sent.take().unwrap()).unwrap().save().await.unwrap().value;
        assert!(first.fork.is_some() && again.fork == first.fork);
    });
}

#[test]
fn a_catch_up_counts_though_its_client_has_not_heard_that_the_primary_has_moved() {
    with_old_client(async |cluster, old| {
        if cluster.map().regions.len() == 1 {
            return;
        }
        let idle = cluster.caller(EAST).await.unwrap();
        save(&old, Onto::Nothing, "old").await.unwrap();
        let asleep = cluster.world.afflict(Route::around(Side::of([&idle.machine])), Trouble::Cut);
        move_primary(cluster, WEST).await.unwrap();
        sleep(30 * SECOND).await;
        cluster.world.mend(asleep);
        let far = Route::between(Side::Region(EAST), Side::Region(WEST));
        cluster.world.afflict(far, Trouble::Lag(SECOND / 4));
        sleep(5 * SECOND).await;
        let new = save(&new_client(cluster).await, Onto::Overwrite, "new").await.unwrap();
        assert!(idle.client.is_in_primary(), "it has heard of the move");
        idle.client.catch_up().await.unwrap();
        let found = idle.client.lookup("/file").await.unwrap().value.entry;
        assert!(matches!(found, Entry::File(file) if file.version() == new));
    });
}
