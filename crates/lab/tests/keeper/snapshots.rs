//! What a snapshot keeps, for how long, and whom a client asks for it.

use std::time::Duration;

use futures::future::{join, try_join_all};
use tidewater_check::Depth;
use tidewater_client::{Client, Error, No, Onto};
use tidewater_lab::cluster::Shape;
use tidewater_lab::sim::{Death, Route, Trouble};
use tidewater_protocol::planted::Bug;
use tidewater_protocol::registry::Care;
use tidewater_protocol::snapshot::CATALOG;
use tidewater_protocol::{Method, NodeKind, RegionId, User};
use tokio::time::timeout;

use crate::shelf::{contents, violation};
use crate::{EAST, Outcome, Shelf, WEST, check, fails_with, pass_s, shape};

/// A cluster that purges a file a second after its removal.
pub fn forgetful(regions: usize) -> Shape {
    let care = Care {
        abandon_after: Duration::from_secs(60),
        scrub_period: Duration::from_secs(25),
        ..Care::DEV
    };
    Shape { retention: Duration::from_secs(1), care, ..shape(regions, 3) }
}

pub async fn until_no_block_is_left(shelf: &Shelf<'_>) -> Outcome {
    let is_empty = || shelf.cluster.map().region_ids().all(|it| shelf.blocks(it).is_empty());
    shelf.until("no block is left", is_empty).await
}

/// Saves the file of that number, outside the shelf's own accounts.
async fn put(shelf: &Shelf<'_>, dir: &str, number: u64) -> Outcome {
    let saved = shelf.client(EAST).put(format!("{dir}/{number}"), contents(number)).await;
    saved.map(drop).map_err(violation)
}

/// Has a new client read the files of those numbers.
async fn read_cold(shelf: &Shelf<'_>, region: RegionId, dir: &str, numbers: &[u64]) -> Outcome {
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
            shelf.client(WEST).create_snapshot("/env", name).await.map_err(violation)?;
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
            east.delete_snapshot(name).await.map_err(violation)?;
        }
        until_no_block_is_left(shelf).await
    });
}

#[test]
fn check_names_a_file_that_a_snapshot_has_lost() {
    let symptom = r#"BadRecord { path: "/.snapshots/s/0" }"#;
    fails_with((Bug::PurgePinnedFile, symptom), forgetful(1), async |shelf| {
        put(shelf, "/0", 0).await?;
        shelf.client(EAST).chmod("/0", 0o700).await.map_err(violation)?;
        shelf.client(EAST).create_snapshot("/0", "s").await.map_err(violation)?;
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
            east.create_snapshot("/0", "s").await?;
            append(3).await?;
            east.remove("/0/log").await?;
            pass_s(15).await;
            assert_eq!(east.get("/.snapshots/s/log").await?, [[1; 2000], [2; 2000]].concat());
            east.delete_snapshot("s").await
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
    let (created, ()) = join(east.create_snapshot("/env", "slow"), meanwhile).await;
    created.map_err(|it| violation(("was not made", it)))?;
    read_cold(shelf, EAST, "/.snapshots/slow", &[0, 1]).await
}

#[test]
fn nothing_is_pruned_under_a_slow_build() {
    check(0..2, forgetful(1), slow_build);
    fails_with((Bug::PruneUnderSnapshot, "was not made"), forgetful(1), slow_build);
}

#[test]
fn a_build_outlives_its_creator_and_its_leader_and_one_that_is_given_up_leaves_nothing() {
    check(0..3, forgetful(1), async |shelf| {
        let east = shelf.client(EAST);
        try_join_all((0..2).map(|number| put(shelf, "/0", number))).await?;
        let censorship =
            shelf.world.afflict(Route::everywhere(), Trouble::Censorship(Method::CopyDir));
        for name in ["kept", "given-up"] {
            assert!(
                timeout(Duration::from_secs(2), east.create_snapshot("/0", name)).await.is_err()
            );
        }
        let leader = shelf.cluster.leader(CATALOG.into()).await?;
        leader.machine.stop(Death::PowerCut);
        east.delete_snapshot("given-up").await.map_err(violation)?;
        shelf.world.mend(censorship);
        let again = east.create_snapshot("/0", "kept").await;
        assert!(again.is_err_and(|error| error.is(No::Exists)));
        assert_eq!(east.snapshots().await.map_err(violation)?.value.len(), 1);
        read_cold(shelf, EAST, "/.snapshots/kept", &[0, 1]).await?;
        leader.start();
        for path in ["/0/0", "/0/1"] {
            east.remove(path).await.map_err(violation)?;
        }
        east.delete_snapshot("kept").await.map_err(violation)?;
        until_no_block_is_left(shelf).await
    });
}

#[test]
fn it_is_read_where_the_primary_is_cut_off_and_from_a_voter_that_is_alone() {
    check(0..3, forgetful(2), async |shelf| {
        try_join_all((0..2).map(|number| put(shelf, "/0", number))).await?;
        shelf.client(WEST).create_snapshot("/0", "s").await.map_err(violation)?;
        shelf.until_copied(WEST).await?;
        shelf.cluster.until_caught_up().await?;
        let voters = shelf.cluster.nodes(EAST, NodeKind::Meta);
        voters[1..].iter().for_each(|node| node.machine.stop(Death::Kill));
        read_cold(shelf, EAST, "/.snapshots/s", &[0, 1]).await?;
        voters[0].machine.stop(Death::Kill);
        pass_s(5).await;
        read_cold(shelf, WEST, "/.snapshots/s", &[0, 1]).await?;
        let refused = shelf.client(WEST).create_snapshot("/0", "t").await;
        assert!(matches!(refused, Err(Error::Refused(_))), "{refused:?}");
        Ok(())
    });
}

/// Looks for every tiny file of the tree below, and for names that are not there.
async fn start_program(client: &Client) -> tidewater_client::Result<()> {
    for number in 0..300 {
        let path = format!("/.snapshots/env/{}/{number}", number % 3);
        assert_eq!(client.get(&path).await?, vec![number as u8; 1000]);
        assert!(client.stat(format!("{path}.so")).await.is_err_and(|error| error.is(No::NotFound)));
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
        east.create_snapshot("/", "env").await.map_err(violation)?;
        let mut crowd = Vec::new();
        for _ in 0..12 {
            crowd.push(shelf.cluster.caller(EAST).await?.client);
        }
        try_join_all(crowd.iter().map(start_program)).await.map_err(violation)?;
        let cold: Vec<_> = crowd.iter().map(Client::requests).collect();
        assert!(cold.iter().all(|requests| (5..10).contains(requests)), "{cold:?}");
        try_join_all(crowd.iter().map(start_program)).await.map_err(violation)?;
        assert_eq!(crowd.iter().map(Client::requests).collect::<Vec<_>>(), cold);

        // Both sets have been asked, and so have all pages. Each node now answers by itself.
        shelf.world.afflict(Route::everywhere(), Trouble::Censorship(Method::ReadManifest));
        let late = shelf.cluster.caller(EAST).await?.client;
        start_program(&late).await.map_err(violation)?;
        east.delete_snapshot("env").await.map_err(violation)?;
        for (dir, name) in (0..300).map(|number| (number % 3, number)) {
            east.remove(format!("/{dir}/{name}")).await.map_err(violation)?;
        }
        Ok(())
    });
}
