//! Work that must not grow with the crowd, or with a backlog that an outage has left. Each scenario counts the calls that it causes.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidewater_client::Error;
use tidewater_protocol::vitals::Vitals;
use tidewater_protocol::write::{Mutate, Op, RequestId};
use tidewater_protocol::{
    ClientId, DirId, FsError, Method, Name, NodeKind, Place, RegionId, Resolved, Role, RpcError,
    ShardId,
};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::sim::{Death, Detail, Route, Side, Trouble, World};
use tokio::time::{Instant, sleep, timeout};

use crate::{ALICE, EAST, WEST};

const MS: Duration = Duration::from_millis(1);

fn check(shape: Shape, scenario: impl AsyncFnOnce(&Cluster) -> Result<(), Violation>) {
    let shape = Shape { limits: Default::default(), ..shape };
    let run = async |world| scenario(&Cluster::found(world, shape).await?).await;
    assert_eq!(World::run(0, Detail::from_environment(), run).result, Ok(()));
}

/// How many such calls the running metadata nodes of `region` have answered during `work`.
async fn calls_during(
    cluster: &Cluster,
    region: RegionId,
    methods: &[Method],
    work: impl Future<Output = ()>,
) -> usize {
    let mut nodes = cluster.nodes(region, NodeKind::Meta);
    nodes.retain(|it| it.machine.is_running());
    let count = async || {
        let vitals = nodes.iter().map(|it| cluster.observer.call(it.machine.name(), &Vitals));
        let vitals = try_join_all(vitals).await.unwrap();
        let tallies =
            vitals.iter().flat_map(|it| methods.iter().filter_map(|&m| it.calls.get(&(m as u8))));
        tallies.map(|it| it.calls() as usize).sum::<usize>()
    };
    let before = count().await;
    work.await;
    count().await - before
}

/// On 168 machines these questions kept the primary down for two minutes after the set was back.
#[test]
fn callers_who_catch_up_while_a_set_is_down_ask_the_other_sets_little() {
    const CALLERS: usize = 300;
    check(Shape { regions: 2, sets: 4, learners: 1, ..Shape::default() }, async |cluster| {
        let client = cluster.caller(WEST).await?.client.with_timeout(400 * MS);
        client.sync().await.map_err(Violation::of)?;
        let map = cluster.map();
        map.sets(EAST)[3].iter().for_each(|&it| cluster.node(it).machine.stop(Death::Kill));
        let questions = calls_during(cluster, EAST, &[Method::CatchUp, Method::LogTime], async {
            assert!(join_all((0..CALLERS).map(|_| client.sync())).await.iter().all(Result::is_err));
            sleep(2000 * MS).await;
        });
        // Unshared, and with every set up, a caller costs one voter a call, and each of these three sets another.
        let questions = questions.await;
        assert!(questions <= 4 * CALLERS, "{questions} questions for {CALLERS} callers");
        Ok(())
    });
}

#[test]
fn callers_who_catch_up_all_the_time_cost_the_primary_one_question_in_a_round_trip() {
    check(Shape { regions: 2, sets: 2, learners: 1, ..Shape::default() }, async |cluster| {
        let (east, west) = (cluster.caller(EAST).await?.client, cluster.caller(WEST).await?.client);
        let sync = async |number: u32| {
            sleep(number * MS).await;
            let written = east.put(format!("/{number}"), "x").await;
            written.and(west.sync().await).unwrap();
            west.stat(format!("/{number}")).await.expect("the answer is older than its caller");
        };
        let callers = FuturesUnordered::from_iter((0..1000).map(sync)).collect();
        let questions = calls_during(cluster, EAST, &[Method::CatchUp], callers).await;
        assert!(questions <= 20, "{questions} questions in a second");
        Ok(())
    });
}

#[test]
fn saves_that_failed_in_a_cut_are_given_up_a_few_at_a_time_and_once_each_when_it_heals() {
    check_backlog_of_failed_saves(false);
}

/// Whatever waits for the west to catch up then fails, and would be tried again.
#[test]
fn they_are_given_up_even_if_their_region_cannot_catch_up() {
    check_backlog_of_failed_saves(true);
}

fn check_backlog_of_failed_saves(loses_catch_ups: bool) {
    const SAVES: usize = 200;
    check(
        Shape { regions: 2, learners: 1, storage_nodes: 3, ..Shape::default() },
        async |cluster| {
            let client = cluster.caller(WEST).await?.client;
            client.put("/first", vec![7; 8000]).await.map_err(Violation::of)?;
            let mut writers = Vec::new();
            for number in 0..SAVES {
                let mut writer =
                    client.create(format!("/{number}")).await.map_err(Violation::of)?;
                writer
                    .write(vec![7; 8000])
                    .await
                    .and(writer.finish().await)
                    .map_err(Violation::of)?;
                writers.push(writer);
            }
            let cut = cluster.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
            sleep(4000 * MS).await;
            drop(writers);
            let in_cut = calls_during(cluster, WEST, &[Method::GiveUp], sleep(20_000 * MS)).await;
            assert!((SAVES..SAVES + 50).contains(&in_cut), "{in_cut} attempts in the cut");

            if loses_catch_ups {
                let censorship = Trouble::Censorship(Method::CatchUp);
                cluster.world.afflict(Route::around(Side::Region(WEST)), censorship);
            }
            cluster.world.mend(cut);
            let healing =
                |region, method| calls_during(cluster, region, method, sleep(20_000 * MS));
            let (given_up, catch_ups) =
                tokio::join!(healing(WEST, &[Method::GiveUp]), healing(EAST, &[Method::CatchUp]));
            assert_eq!(given_up, SAVES);
            // Storage nodes cause one now and then. If each save did, eight at a time would share one, which makes 25.
            assert!(catch_ups <= 5, "{catch_ups} questions to the primary");
            Ok(())
        },
    );
}

#[test]
fn moves_onto_one_name_take_no_longer_for_being_made_at_once() {
    const MOVES: usize = 600;
    check(Shape { disk_latency_ms: 10..=10, ..Shape::default() }, async |cluster| {
        let client = cluster.caller(EAST).await?.client;
        client.make_dir("/shared", 0o777).await.map_err(Violation::of)?;
        let move_all = async |dir: &str, at_once, time_limit| {
            client.make_dir(dir, 0o777).await.unwrap();
            let paths = Vec::from_iter((0..MOVES).map(|number| format!("{dir}/{number}")));
            try_join_all(paths.iter().map(|path| client.put(path, "x"))).await.unwrap();
            let (mover, began) = (client.with_timeout(time_limit), Instant::now());
            let moves =
                futures::stream::iter(&paths).map(|path| mover.rename(path, "/shared/latest"));
            let ends: Vec<_> = moves.buffer_unordered(at_once).collect().await;
            (began.elapsed(), Vec::from_iter(ends.into_iter().filter_map(Result::err)))
        };
        let (in_turn, _) = move_all("/a", 4, 30_000 * MS).await;
        assert!(in_turn > 10_000 * MS, "no request would expire in {in_turn:?}");
        let (at_once, errors) = move_all("/b", MOVES, 2 * in_turn).await;
        assert!(
            errors.is_empty() && at_once < in_turn * 5 / 4,
            "{at_once:?} against {in_turn:?}: {errors:?}"
        );

        // Only the few that had their turn at the timeout may be in doubt.
        let (_, errors) = move_all("/c", MOVES, in_turn / 2).await;
        let unknown = errors.iter().filter(|it| it.may_have_applied()).count();
        assert!(
            unknown <= 2 && errors.len() < MOVES * 6 / 10,
            "{unknown} unknown of {}",
            errors.len()
        );
        Ok(())
    });
}

#[test]
fn abandoned_writes_are_cancelled_once_however_many_writes_follow() {
    const WRITES: usize = 100;
    check(Shape { regions: 2, learners: 1, ..Shape::default() }, async |cluster| {
        let client = cluster.caller(WEST).await?.client;
        client.put("/first", "x").await.map_err(Violation::of)?;
        let put_all = |name| {
            let client = &client;
            join_all((0..WRITES).map(move |number| client.put(format!("/{name}-{number}"), "x")))
        };
        assert!(timeout(20 * MS, put_all("dropped")).await.is_err());
        sleep(1000 * MS).await;
        let writes = async { assert!(put_all("later").await.iter().all(Result::is_ok)) };
        assert_eq!(calls_during(cluster, WEST, &[Method::Mutate], writes).await, 2 * WRITES);

        assert!(timeout(20 * MS, put_all("lost")).await.is_err());
        cluster.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
        sleep(4000 * MS).await;
        let refused = calls_during(cluster, WEST, &[Method::Mutate], async {
            for _ in 0..WRITES {
                assert_eq!(
                    client.put("/f", "x").await.err(),
                    Some(Error::Refused(RpcError::PrimaryUnreachable))
                );
            }
        });
        let refused = refused.await;
        assert!(refused < 2 * WRITES, "{refused} requests for {WRITES} refusals");
        Ok(())
    });
}

#[test]
fn a_set_that_is_down_is_seldom_tried_by_way_of_a_third_node() {
    check(Shape { sets: 2, shards: 16, ..Shape::default() }, async |cluster| {
        let client = cluster.caller(EAST).await?.client.with_timeout(1000 * MS);
        cluster.voters(ShardId(1).into()).iter().for_each(|it| it.machine.stop(Death::Kill));
        join_all((0..40).map(|number| client.make_dir(format!("/{number}"), 0o777))).await;
        sleep(2000 * MS).await;
        let detours = calls_during(cluster, EAST, &[Method::PassOn], sleep(5000 * MS)).await;
        assert!((1..400).contains(&detours), "{detours} calls in 5 s");
        Ok(())
    });
}

/// Each of the west's nodes admits what it would if it were alone, and the leader can finish only what one would.
#[test]
fn a_flood_that_many_nodes_pass_on_is_deferred_by_its_leader_and_fails_no_write() {
    let shape = Shape { regions: 2, voters: 1, learner_sets: 4, learners: 1, ..Shape::default() };
    check(shape, async |cluster| {
        let (east, west) = (cluster.caller(EAST).await?, cluster.caller(WEST).await?.client);
        for shard in 0..4 {
            east.mkdir_on(&format!("/{shard}"), ShardId(shard)).await?;
        }
        east.client.make_dir("/shared", 0o777).await.and(west.sync().await).unwrap();
        let leader = &cluster.voters(ShardId(0).into())[0].machine;
        leader.set_disk_latency(100..=100);
        let flood = (0..8000).map(|number| west.put(format!("/{}/{number}", number % 4), "x"));
        let alice = east.client.as_user(ALICE);
        let other = sleep(100 * MS).then(|()| alice.put("/shared/f", "x"));
        let (flood, other) =
            tokio::join!(FuturesUnordered::from_iter(flood).collect::<Vec<_>>(), other);
        assert!(other.is_ok() && flood.iter().all(Result::is_ok));
        let vitals = cluster.observer.call(leader.name(), &Vitals).await.unwrap();
        assert!(vitals.calls[&(Method::Mutate as u8)].busy > 0, "the leader has deferred nothing");
        Ok(())
    });
}

#[test]
fn a_write_that_is_out_of_time_gets_its_outcome_though_its_checks_cannot_be_made() {
    check(Shape { regions: 2, learners: 1, ..Shape::default() }, async |cluster| {
        let client = cluster.caller_as(WEST, Role::User(ALICE)).await?.client.as_user(ALICE);
        // A directory that she cannot reach is asked about in the primary.
        let route = Route::around(Side::Region(WEST));
        cluster.world.afflict(route, Trouble::Censorship(Method::CatchUp));
        let at = Place { dir: Resolved::handle(DirId(7)), name: Name::new("f").unwrap() };
        let id = RequestId { first_sent: client.now(), client: ClientId(1), sequence: 1 };
        let request =
            Mutate { not_after: client.now(), ..Mutate::new(id, ALICE, Op::Remove { at }) };
        sleep(1000 * MS).await;
        let outcome = client.resend(&request, Instant::now() + 2000 * MS).await;
        assert!(matches!(outcome, Err(Error::FsError(FsError::TooLate, _))), "{outcome:?}");
        Ok(())
    });
}

#[test]
fn writes_that_are_refused_in_a_cut_seldom_have_the_other_nodes_asked() {
    check(Shape { regions: 2, ..Shape::default() }, async |cluster| {
        let client = cluster.caller(WEST).await?.client;
        cluster.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
        sleep(4000 * MS).await;
        let hellos = calls_during(cluster, WEST, &[Method::Hello], async {
            for _ in 0..100 {
                assert!(matches!(client.put("/f", "x").await, Err(Error::Refused(_))));
            }
        });
        let hellos = hellos.await;
        assert!(hellos < 20, "{hellos} calls for 100 refusals");
        Ok(())
    });
}
