//! A user's credential, whose reads and writes by id are checked against all of a directory's ancestors.

use std::cell::Cell;
use std::time::Duration;

use clap::ValueEnum;
use futures::FutureExt;
use futures::future::{join_all, try_join, try_join_all};
use tidewater_client::Error;
use tidewater_protocol::write::{Condition, Detour, Mutate, Op, RequestId};
use tidewater_protocol::{ClientId, DirId, FsError, GroupId, Resolved, Role, RpcError};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::faults::{Fault, Nemesis};
use tokio::time::sleep;

use crate::{ALICE, EAST, WEST, check, chmod};

const TIMEOUT: Duration = Duration::from_secs(3);

/// Root moves `mid` in and out of `/closed`, opens and closes that, and has a file `secret` in
/// `mid/d` only while the way there is closed. Alice, in each region, uses paths, for which the
/// checkers know the right answers, and the id of `d`, which must never show her the secret.
async fn hide_and_seek(
    cluster: &Cluster,
    meanwhile: impl Future<Output = Result<(), Violation>>,
) -> Result<(), Violation> {
    let (root, is_over) = (cluster.caller(EAST).await?, Cell::new(false));
    root.script(&["mkdir /closed", "mkdir /open", "mkdir /open/mid", "mkdir /open/mid/d"]).await?;
    root.must(chmod("/open/mid/d", 0o777)).await?;
    let dir = root.client.list("/open/mid/d").await.unwrap().dir;
    let hide = async {
        while !is_over.get() {
            root.must(chmod("/closed", 0o700)).await?;
            root.script(&["mv /open/mid /closed/mid", "put /closed/mid/d/secret 1"]).await?;
            sleep(cluster.world.draw_ms(0..300)).await;
            root.must("rm /closed/mid/d/secret").await?;
            root.must(chmod("/closed", 0o755)).await?;
            sleep(cluster.world.draw_ms(0..300)).await;
            root.must("mv /closed/mid /open/mid").await?;
            sleep(cluster.world.draw_ms(0..300)).await;
        }
        Ok(())
    };
    let mut seekers = Vec::new();
    for region in [EAST, WEST] {
        let (alice, is_over) = (cluster.caller_as(region, Role::User(ALICE)).await?, &is_over);
        seekers.push(async move {
            let client = alice.client.as_user(ALICE).with_timeout(TIMEOUT);
            while !is_over.get() {
                let verb =
                    cluster.world.pick(&["ls /@/mid/d", "mkdir /@/mid/d/x", "rmdir /@/mid/d/x"]);
                let call = verb.replace('@', cluster.world.pick(&["open", "closed"]));
                alice.call_as(ALICE, call.into(), TIMEOUT).await;
                let past = client.at(client.seen() - cluster.world.draw_ms(0..2000));
                for view in [&client, &past] {
                    let found = view.lookup((dir, "secret")).await;
                    let is_kept = matches!(
                        found,
                        Err(Error::FsError(FsError::NotFound | FsError::AccessDenied, _)
                            | Error::RetryLater(_))
                    );
                    assert!(is_kept, "{found:?}");
                }
                let removed = client.list_removed(dir, None).await.map(|page| page.entries);
                assert!(removed.iter().flatten().all(|(_, name, ..)| name.as_bytes() == b"x"));
                sleep(cluster.world.draw_ms(0..100)).await;
            }
            Ok(())
        });
    }
    let end = async { meanwhile.await.map(|()| is_over.set(true)) };
    try_join(try_join(hide, try_join_all(seekers)), end).await.map(drop)
}

/// A directory's ancestors are mostly on other nodes.
fn shape() -> Shape {
    Shape { regions: 2, sets: 2, learner_sets: 3, shards: 6, ..Shape::default() }
}

#[test]
fn a_user_is_refused_neither_more_nor_less_than_the_path_says() {
    check(0..6, shape(), async |cluster| {
        let wait = sleep(Duration::from_secs(8)).map(Ok);
        hide_and_seek(cluster, wait).await
    });
}

#[test]
fn that_holds_under_faults_too() {
    check(0..12, shape(), async |cluster| {
        let mut kinds = Fault::value_variants().to_vec();
        kinds.retain(|kind| !Fault::OF_BLOCKS.contains(kind) && *kind != Fault::AllClocksWrong);
        let kinds: Vec<_> = (0..4).map(|_| cluster.world.pick(&kinds)).collect();
        hide_and_seek(cluster, Nemesis::new(cluster).rage(&kinds, 8, Duration::from_secs(8))).await
    });
}

/// Each call is under 1 KiB, and waits with 48 KiB of ancestors. One connection may take 256 MiB.
#[test]
fn the_ancestors_that_are_added_to_a_users_writes_count_against_her_share() {
    // With a smaller cache, her share of the node is less than that.
    let limits = tidewater_consensus::Limits { cache_bytes: 1 << 30, ..Default::default() };
    check(0..1, Shape { limits, ..Shape::default() }, async |cluster| {
        let alice = cluster.caller_as(EAST, Role::User(ALICE)).await?.client.as_user(ALICE);
        let mut dirs = vec![DirId::ROOT];
        for depth in 0..192 {
            dirs.push(alice.make_dir((dirs[depth], &b"d"[..]), 0o700).await.unwrap().value);
        }
        cluster.until_at_rest().await?;
        // A follower lets the calls wait as well, and then logs none of them.
        let leader = cluster.leader(GroupId::Coordinator).await?;
        let voters = cluster.voters(GroupId::Coordinator);
        let follower = voters.iter().find(|node| node.id != leader.id).unwrap();
        let (node, deep) = (alice.peers().at(follower.machine.name()), Resolved::handle(dirs[192]));
        let call = |sequence| {
            let id = RequestId { first_sent: alice.now(), client: ClientId(1), sequence };
            let mut call = Mutate::new(id, ALICE, Op::CheckPath { dir: deep.clone() });
            call.conditions = vec![Condition::Path(Detour::Climb(deep.clone())); 31];
            (call.to_coordinator, call.seen) = (true, alice.now() + Duration::from_millis(200));
            node.call(&call)
        };
        let answers = join_all((0..6000).map(call)).await;
        let kept = answers.iter().filter(|&answer| *answer != Err(RpcError::Busy)).count();
        assert!((1000..(256 << 10) / 48).contains(&kept), "the node keeps {kept} of them");
        assert!(matches!(call(6000).await, Err(RpcError::NotLeader { .. })), "the room comes back");
        for dir in dirs[..192].iter().rev() {
            alice.remove_dir((*dir, &b"d"[..])).await.unwrap();
        }
        Ok(())
    });
}
