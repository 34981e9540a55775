//! What a snapshot keeps, for how long, and whom a client asks for it.

use std::ops::ControlFlow;
use std::time::Duration;

use futures::future::{join, try_join_all};
use tidewater_check::Depth;
use tidewater_client::{Client, Error, FsError, Onto, Snapshots};
use tidewater_protocol::planted::{Bug, plant};
use tidewater_protocol::registry::StoragePolicy;
use tidewater_protocol::snapshot::CATALOG;
use tidewater_protocol::{Method, NodeKind, RegionId, User};
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::sim::{Death, Detail, Route, Trouble, World};
use tidewater_simulator::sweep::{cores, sweep};
use tokio::time::timeout;

use crate::shelf::{contents, violation};
use crate::{EAST, Outcome, Shelf, WEST, check, pass_s, shape};

/// A cluster that purges a file a second after its removal.
pub fn forgetful(regions: usize) -> Shape {
    let care = StoragePolicy {
        abandon_after: Duration::from_secs(60),
        scrub_period: Duration::from_secs(25),
        ..StoragePolicy::DEV
    };
    Shape { retention: Duration::from_secs(1), care, ..shape(regions, 3) }
}

/// With `bug` planted, every seed of the scenario must fail with that symptom.
pub fn fails_with(
    (bug, symptom): (Bug, &str),
    shape: Shape,
    scenario: impl AsyncFn(&Shelf) -> Outcome + Sync,
) {
    let run = |seed| {
        plant(Some(bug));
        World::run(seed, Detail::from_environment(), async |world| {
            let cluster = Cluster::found(world, shape.clone()).await?;
            scenario(&Shelf::new(&cluster, &tidewater_protocol::Role::Admin).await?).await
        })
    };
    sweep(0..4, cores(), run, |seed, report| {
        let is_caught = report.result.as_ref().is_err_and(|why| why.0.contains(symptom));
        assert!(is_caught, "seed {seed} misses {bug:?}: {:?}", report.result);
        ControlFlow::<()>::Continue(())
    });
}

pub async fn until_no_block_is_left(shelf: &Shelf<'_>) -> Outcome {
    let is_empty = || shelf.cluster.map().region_ids().all(|it| shelf.blocks(it).is_empty());
    shelf.until("no block is left", is_empty).await
}

/// Saves the file of that number, outside the shelf's own accounts.
pub async fn put(shelf: &Shelf<'_>, dir: &str, number: u64) -> Outcome {
    let saved = shelf.client(EAST).put(format!("{dir}/{number}"), contents(number)).await;
    saved.map(drop).map_err(violation)
}

/// Has a new client read the files of those numbers.
pub async fn read_cold(shelf: &Shelf<'_>, region: RegionId, dir: &str, numbers: &[u64]) -> Outcome {
    let client = shelf.cluster.caller(region).await?.client;
    assert_eq!(client.list(dir).await.map_err(violation)?.entries.len(), numbers.len());
    for &number in numbers {
        let bytes = client.get(format!("{dir}/{number}")).await;
        assert!(bytes.map_err(|it| violation(("cannot be read", it)))? == contents(number));
    }
    Ok(())
}

#[test]
fn it_keeps_its_own_files_and_no_others_until_the_last_snapshot_of_them_is_deleted() {
    check(0..3, forgetful(2), async |shelf| {
        let east = shelf.client(EAST);
        east.make_dir("/env", 0o755).await.map_err(violation)?;
        try_join_all((0..4).map(|number| put(shelf, "/env", number))).await?;
        shelf.until_copied(WEST).await?;
        let kept = [EAST, WEST].map(|region| shelf.blocks(region));
        put(shelf, "/1", 9).await?;
        for name in ["one", "two"] {
            Snapshots::of(shelf.client(WEST)).create("/env", name).await.map_err(violation)?;
        }
        put(shelf, "/env", 4).await?;
        east.rename("/env/1", "/2/1").await.map_err(violation)?;
        east.replace("/env/2", vec![2; 5000]).await.map_err(violation)?;
        for path in ["/env", "/1/9", "/2/1"] {
            east.remove_all(path).await.map_err(violation)?;
        }
        let only_those = || [EAST, WEST].map(|region| shelf.blocks(region)) == kept;
        shelf.until("only the snapshots' blocks are left", only_those).await?;
        for name in ["one", "two"] {
            pass_s(10).await;
            shelf.verify().await?;
            for region in [EAST, WEST] {
                read_cold(shelf, region, &format!("/.snapshots/{name}"), &[0, 1, 2, 3]).await?;
            }
            Snapshots::of(east).delete(name).await.map_err(violation)?;
        }
        until_no_block_is_left(shelf).await
    });
}

#[test]
fn check_names_a_file_that_a_snapshot_has_lost() {
    let symptom = r#"Unheld { path: "/.snapshots/s/0" }"#;
    fails_with((Bug::PurgeHeldFile, symptom), forgetful(1), async |shelf| {
        put(shelf, "/0", 0).await?;
        shelf.client(EAST).chmod("/0", 0o700).await.map_err(violation)?;
        Snapshots::of(shelf.client(EAST)).create("/0", "s").await.map_err(violation)?;
        shelf.client(EAST).remove("/0/0").await.map_err(violation)?;
        pass_s(10).await;
        // An operator need not be root, nor able to read the snapshot.
        let operator = shelf.cluster.operator().await?.as_user(User { uid: 7, ..User::ROOT });
        let found = tidewater_check::check(&operator, Depth::Tree).await.map_err(violation)?;
        found.problems.first().map_or(Ok(()), |problem| Err(violation(problem)))
    });
}

#[test]
fn a_file_that_grows_afterwards_stays_as_long_as_it_was() {
    check(0..2, forgetful(1), async |shelf| {
        let east = shelf.client(EAST);
        let append = async |byte| {
            let mut writer = east.writer("/0/log", Onto::Append(None)).await?;
            writer.write(vec![byte; 2000]).await?;
            writer.save().await
        };
        let scenario = async {
            append(1).await?;
            append(2).await?;
            Snapshots::of(east).create("/0", "s").await?;
            append(3).await?;
            east.remove("/0/log").await?;
            pass_s(15).await;
            assert_eq!(east.get("/.snapshots/s/log").await?, [[1; 2000], [2; 2000]].concat());
            Snapshots::of(east).delete("s").await
        };
        scenario.await.map_err(violation)?;
        until_no_block_is_left(shelf).await
    });
}

/// The files are removed after the instant, and the build is held up for far longer than their retention.
async fn slow_build(shelf: &Shelf<'_>) -> Outcome {
    let east = shelf.client(EAST);
    east.make_dir("/env", 0o755).await.map_err(violation)?;
    try_join_all((0..2).map(|number| put(shelf, "/env", number))).await?;
    let censorship = shelf.world.afflict(Route::everywhere(), Trouble::Censorship(Method::CopyDir));
    let meanwhile = async {
        pass_s(2).await;
        east.rename("/env/0", "/1/0").await.unwrap();
        east.remove("/1/0").await.unwrap();
        east.remove_all("/env").await.unwrap();
        pass_s(12).await;
        shelf.world.mend(censorship);
    };
    let (created, ()) = join(Snapshots::of(east).create("/env", "slow"), meanwhile).await;
    created.map_err(|it| violation(("was not made", it)))?;
    read_cold(shelf, EAST, "/.snapshots/slow", &[0, 1]).await
}

#[test]
fn nothing_is_pruned_under_a_slow_build() {
    check(0..2, forgetful(1), slow_build);
    fails_with((Bug::PruneUnderSnapshot, "was not made"), forgetful(1), slow_build);
}

#[test]
fn a_build_outlives_its_leader_and_one_whose_creator_has_gone_leaves_nothing() {
    check(0..3, forgetful(1), async |shelf| {
        let (east, snapshots) = (shelf.client(EAST), Snapshots::of(shelf.client(EAST)));
        try_join_all((0..2).map(|number| put(shelf, "/0", number))).await?;
        let censorship =
            shelf.world.afflict(Route::everywhere(), Trouble::Censorship(Method::CopyDir));
        assert!(timeout(Duration::from_secs(2), snapshots.create("/0", "killed")).await.is_err());
        let hasty = east.with_timeout(Duration::from_secs(2));
        let refused = Snapshots::of(&hasty).create("/0", "refused").await;
        assert!(matches!(refused, Err(Error::Refused(_))), "{refused:?}");
        let leader = shelf.cluster.leader(CATALOG.into()).await?;
        let meanwhile = async {
            pass_s(2).await;
            leader.machine.stop(Death::PowerCut);
            shelf.world.mend(censorship);
        };
        join(snapshots.create("/0", "kept"), meanwhile).await.0.map_err(violation)?;
        for path in ["/0/0", "/0/1"] {
            east.remove(path).await.map_err(violation)?;
        }
        pass_s(30).await;
        assert_eq!(snapshots.list().await.map_err(violation)?.value.len(), 1);
        read_cold(shelf, EAST, "/.snapshots/kept", &[0, 1]).await?;
        leader.start();
        snapshots.create("/0", "refused").await.map_err(violation)?;
        snapshots.delete("kept").await.map_err(violation)?;
        until_no_block_is_left(shelf).await
    });
}

#[test]
fn it_is_read_where_the_primary_is_cut_off() {
    check(0..3, forgetful(2), async |shelf| {
        try_join_all((0..2).map(|number| put(shelf, "/0", number))).await?;
        Snapshots::of(shelf.client(WEST)).create("/0", "s").await.map_err(violation)?;
        shelf.until_copied(WEST).await?;
        shelf
            .cluster
            .nodes(EAST, NodeKind::Meta)
            .iter()
            .for_each(|it| it.machine.stop(Death::Kill));
        pass_s(5).await;
        read_cold(shelf, WEST, "/.snapshots/s", &[0, 1]).await?;
        let refused = Snapshots::of(shelf.client(WEST)).create("/0", "t").await;
        assert!(matches!(refused, Err(Error::Refused(_))), "{refused:?}");
        Ok(())
    });
}

#[test]
fn a_file_that_is_open_outlives_the_deletion_of_its_snapshot() {
    check(0..2, forgetful(1), async |shelf| {
        let (east, other) = (shelf.client(EAST), shelf.cluster.caller(EAST).await?.client);
        put(shelf, "/0", 2).await?;
        Snapshots::of(east).create("/0", "s").await.unwrap();
        east.remove("/0/2").await.unwrap();
        pass_s(10).await;
        let mut reader = other.open("/.snapshots/s/2").await.unwrap();
        Snapshots::of(east).delete("s").await.unwrap();
        assert!(east.stat("/.snapshots/s/2").await.is_err_and(|it| it.is(FsError::NotFound)));
        pass_s(20).await;
        assert!(other.stat("/.snapshots/s/2").await.is_err_and(|it| it.is(FsError::NotFound)));
        assert!(reader.read_to_end().await.unwrap() == contents(2));
        drop(reader);
        until_no_block_is_left(shelf).await
    });
}

#[test]
fn a_user_snapshots_only_what_is_wholly_theirs_and_within_a_quota() {
    check(0..1, forgetful(1), async |shelf| {
        let user = |uid| shelf.client(EAST).as_user(User { uid, gid: uid, groups: Vec::new() });
        let (alice, bob) = (user(1001), user(1002));
        let (hers, his) = (Snapshots::of(&alice), Snapshots::of(&bob));
        let is =
            |result: tidewater_client::Result<_>, no| assert!(result.is_err_and(|it| it.is(no)));
        bob.make_dir_all("/0/bob/inbox", 0o777).await.unwrap();
        alice.put("/0/bob/inbox/letter", "secret").await.unwrap();
        is(his.create("/0", "s").await, FsError::NotAllOwned);
        is(his.create("/0/bob", "s").await, FsError::NotAllOwned);
        alice.remove("/0/bob/inbox/letter").await.unwrap();

        try_join_all((0..99).map(|number| his.create("/0/bob", format!("{number}"))))
            .await
            .unwrap();
        let (one, other) = join(his.create("/0/bob", "one"), his.create("/0/bob", "other")).await;
        assert_ne!(one.is_ok(), other.is_ok());
        is(one.and(other), FsError::QuotaExceeded);
        is(hers.delete("7").await, FsError::NotPermitted);
        his.delete("7").await.unwrap();
        is(his.create("/0/bob", "7").await, FsError::NameUsed);
        pass_s(10).await;
        is(his.create("/0/bob", "7").await, FsError::NameUsed);
        his.create("/0/bob", "s").await.unwrap();
        Snapshots::of(shelf.client(EAST)).create("/0/bob", "root's").await.unwrap();
        assert_eq!(alice.list("/.snapshots").await.unwrap().entries.len(), 101);
        bob.remove_all("/0/bob").await.map(drop).map_err(violation)
    });
}

/// Looks for every tiny file of the tree below, and for names that are not there.
async fn start_program(client: &Client) -> tidewater_client::Result<()> {
    for number in 0..300 {
        let path = format!("/.snapshots/env/{}/{number}", number % 3);
        assert_eq!(client.get(&path).await?, vec![number as u8; 1000]);
        assert!(
            client.stat(format!("{path}.so")).await.is_err_and(|error| error.is(FsError::NotFound))
        );
    }
    assert_eq!(client.list_tree("/.snapshots/env").await?.value.len(), 304);
    Ok(())
}

#[test]
fn a_cold_client_takes_a_few_requests_of_any_set_and_a_warm_one_none() {
    let limits = tidewater_consensus::Limits::default();
    check(0..1, Shape { sets: 2, limits, ..shape(1, 3) }, async |shelf| {
        let east = shelf.client(EAST);
        let put = |number| east.put(format!("/{}/{number}", number % 3), vec![number as u8; 1000]);
        try_join_all((0..300).map(put)).await.map_err(violation)?;
        Snapshots::of(east).create("/", "env").await.map_err(violation)?;
        let mut crowd = Vec::new();
        for _ in 0..12 {
            crowd.push(shelf.cluster.caller(EAST).await?.client);
        }
        try_join_all(crowd.iter().map(start_program)).await.map_err(violation)?;
        let cold: Vec<_> = crowd.iter().map(Client::requests).collect();
        assert!(cold.iter().all(|requests| (5..10).contains(requests)), "{cold:?}");
        let top = Snapshots::of(&crowd[0]).find("env").await.map_err(violation)?.top();
        let before = crowd[0].requests();
        pass_s(5).await;
        assert_eq!(crowd[0].get((top, "1/7")).await.map_err(violation)?, vec![7; 1000]);
        assert_eq!(crowd[0].list((top, "2")).await.map_err(violation)?.entries.len(), 100);
        assert_eq!(crowd[0].requests(), before);

        // Both sets have been asked, and so have all pages. Each node now answers by itself.
        shelf.world.afflict(Route::everywhere(), Trouble::Censorship(Method::ReadManifest));
        let late = shelf.cluster.caller(EAST).await?.client;
        start_program(&late).await.map_err(violation)?;
        Snapshots::of(east).delete("env").await.map_err(violation)?;
        for (dir, name) in (0..300).map(|number| (number % 3, number)) {
            east.remove(format!("/{dir}/{name}")).await.map_err(violation)?;
        }
        Ok(())
    });
}
