//! A read that comes as a datagram gets the answer that it would get over a connection.

use std::fmt::Debug;
use std::time::Duration;

use futures::future::{join, join_all, try_join_all};
use tidewater_protocol::by_path::ByPath;
use tidewater_protocol::node::{AskCommitted, Status};
use tidewater_protocol::planted::{Bug, plant};
use tidewater_protocol::read::{Found, List, Lookup, Scope, StatDir, When};
use tidewater_protocol::vitals::{PortCounts, RoleStats, Vitals};
use tidewater_protocol::{
    Call, DirId, FsError, GroupId, Method, Name, NodeKind, Resolved, Role, RpcError, ShardId, Time,
    User,
};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Node, PortCaller, Shape};
use tidewater_simulator::sim::{Death, Route, Side, Trouble, TroubleId};
use tokio::time::{Instant, sleep};

use crate::{ALICE, EAST, WEST, check, check_and_catch, chmod};

pub const LATEST: When = When::Latest { seen: Time::ZERO };

pub fn name(name: &str) -> Name {
    Name::new(name).unwrap()
}

pub fn scope(user: &User, when: When, dir: DirId) -> Scope {
    Scope { user: user.clone(), when, dir: Resolved::handle(dir) }
}

pub async fn stat(
    caller: &mut PortCaller,
    entry: &str,
) -> Result<Result<Found, FsError>, RpcError> {
    let lookup = Lookup {
        scope: scope(&User::ROOT, LATEST, DirId::ROOT),
        name: name(entry),
        is_of_walk: false,
    };
    Ok(caller.call(&lookup).await?.value)
}

pub async fn counts(cluster: &Cluster, node: &Node) -> PortCounts {
    match cluster.observer.call(node.machine.name(), &Vitals).await.unwrap().duties {
        RoleStats::Meta { port, .. } => port,
        RoleStats::Storage { .. } => unreachable!("it is a metadata node"),
    }
}

/// A caller whose reads `node` has begun to answer with no handler.
pub async fn warm_caller(cluster: &Cluster, node: &Node) -> Result<PortCaller, Violation> {
    let mut caller = cluster.port_caller(node, Role::Host).await?;
    let before = counts(cluster, node).await.answered;
    for _ in 0..100 {
        if stat(&mut caller, "missing").await.is_ok()
            && counts(cluster, node).await.answered > before + 3
        {
            return Ok(caller);
        }
        sleep(Duration::from_millis(50)).await;
    }
    Err(Violation(format!("{} leaves every read to a handler", node.machine)))
}

/// Puts `trouble` between `node` and the other metadata nodes.
fn isolate(cluster: &Cluster, node: &Node, trouble: Trouble) -> TroubleId {
    let others = Vec::from_iter(cluster.map().nodes.keys().map(|&id| cluster.node(id)));
    let others = others.iter().filter(|it| it.id != node.id).map(|it| &it.machine);
    cluster.world.afflict(Route::between(Side::of([&node.machine]), Side::of(others)), trouble)
}

/// Returns what `essence` makes of the reply, which must be the same by both ways.
async fn both_ways<C: Call, T: PartialEq + Debug>(
    caller: &mut PortCaller,
    call: &C,
    essence: impl Fn(C::Reply) -> T,
) -> Result<T, RpcError> {
    let first = caller.call(call).await.map(&essence);
    assert_eq!(first, caller.connection.call(call).await.map(&essence));
    // By now the node has cached all that it can.
    assert_eq!(first, caller.call(call).await.map(&essence));
    first
}

#[test]
fn permissions_and_redaction_are_the_same_as_over_a_connection() {
    check(0..4, Shape { regions: 2, ..Shape::default() }, async |cluster| {
        let writer = cluster.caller(EAST).await?;
        writer.script(&["mkdir /a", "mkdir /a/b", "put /a/b/open 1", "put /a/b/secret 2"]).await?;
        writer.must(chmod("/a/b/secret", 0o600)).await?;
        let names = vec![name("a"), name("b")];
        let mut earlier = None;
        for is_closed in [false, true] {
            if is_closed {
                writer.must(chmod("/a", 0o700)).await?;
            }
            sleep(Duration::from_secs(2)).await;
            for region in [WEST, EAST] {
                let node = cluster.world.pick(&cluster.nodes(region, NodeKind::Meta));
                let mut root = warm_caller(cluster, &node).await?;
                let mut alice = cluster.port_caller(&node, Role::User(ALICE)).await?;
                let by_path = |user: &User| ByPath {
                    names: names.clone(),
                    read: Lookup {
                        scope: scope(user, LATEST, DirId::ROOT),
                        name: name("secret"),
                        is_of_walk: false,
                    },
                };
                let walked = root.call(&by_path(&User::ROOT)).await.unwrap();
                let (dir, unredacted) = (walked.dirs.value[1], walked.answer.unwrap());
                let earlier = *earlier.get_or_insert(unredacted.time);
                assert_eq!(alice.call(&by_path(&User::ROOT)).await, Err(RpcError::Forbidden));

                let mut redacted = unredacted.value.unwrap();
                redacted.redact_anyway(&ALICE);
                let found =
                    both_ways(&mut alice, &by_path(&ALICE), |it| it.answer.map(|it| it.value))
                        .await;
                assert_eq!(found, Ok((!is_closed).then(|| Ok(redacted.clone()))));
                for when in [LATEST, When::At(earlier)] {
                    let scope = scope(&ALICE, when, dir);
                    let lookup =
                        Lookup { scope: scope.clone(), name: name("secret"), is_of_walk: false };
                    let found = both_ways(&mut alice, &lookup, |it| it.value).await.unwrap();
                    assert_eq!(
                        found,
                        if is_closed { Err(FsError::AccessDenied) } else { Ok(redacted.clone()) }
                    );
                    let list = List { scope: scope.clone(), after: None, limit: 10 };
                    let page = both_ways(&mut alice, &list, |it| it.value).await.unwrap();
                    let own =
                        both_ways(&mut alice, &StatDir { scope }, |it| it.value).await.unwrap();
                    assert_eq!([page.is_err(), own.is_err()], [is_closed; 2]);
                }
            }
        }
        Ok(())
    });
}

#[test]
fn a_voter_that_is_cut_off_does_not_answer_from_its_old_state() {
    let planted = (Bug::JoinEarlierBatch, "a stale read");
    check_and_catch(planted, 0..6, Shape::default(), async |cluster| {
        let node = cluster.world.pick(&cluster.voters(GroupId::Coordinator));
        let (mut reader, writer) =
            (warm_caller(cluster, &node).await?, cluster.caller(EAST).await?);
        let cut = isolate(cluster, &node, Trouble::Cut);
        let sides = (Side::of([&node.machine]), Side::of([&writer.machine]));
        let writers_cut = cluster.world.afflict(Route::between(sides.0, sides.1), Trouble::Cut);
        writer.insist("put /x 1").await?;
        if let Ok(found) = stat(&mut reader, "x").await {
            return Err(Violation(format!("a stale read found {found:?}")));
        }
        [cut, writers_cut].into_iter().for_each(|it| cluster.world.mend(it));
        Ok(())
    });
}

#[test]
fn a_learner_that_is_cut_off_does_not_answer_at_its_old_mark() {
    check(0..6, Shape { regions: 2, learners: 3, ..Shape::default() }, async |cluster| {
        let node = cluster.world.pick(&cluster.nodes(WEST, NodeKind::Meta));
        let (mut reader, writer) =
            (warm_caller(cluster, &node).await?, cluster.caller(WEST).await?);
        let cut = isolate(cluster, &node, Trouble::Cut);
        writer.insist("put /x 1").await?;
        assert_eq!(stat(&mut reader, "x").await, Err(RpcError::Behind));
        cluster.world.mend(cut);
        Ok(())
    });
}

#[test]
fn a_poll_of_the_mark_speaks_only_for_reads_that_came_before_it() {
    let (planted, shape) = ((Bug::JoinEarlierBatch, "a stale read"), with_learners(3));
    check_and_catch(planted, 0..3, shape, async |cluster| {
        let node = cluster.world.pick(&cluster.nodes(WEST, NodeKind::Meta));
        let mut reader = warm_caller(cluster, &node).await?;
        let (writer, cut) = (cluster.caller(WEST).await?, isolate(cluster, &node, Trouble::Cut));
        writer.insist("put /x 1").await?;
        if let Ok(found) = stat(&mut reader, "x").await {
            return Err(Violation(format!("a stale read found {found:?}")));
        }
        cluster.world.mend(cut);
        Ok(())
    });
}

#[test]
fn a_learner_polls_its_mark_within_the_port_past_paused_peers_and_lost_packets() {
    for learners in [3, 5] {
        check(0..2, with_learners(learners), async |cluster| {
            outlast_peers(cluster, &cluster.nodes(WEST, NodeKind::Meta)).await
        });
    }
}

#[test]
fn reads_stay_prompt_where_learners_cannot_send_each_other_datagrams() {
    check(0..2, with_learners(3), async |cluster| {
        let node = cluster.world.pick(&cluster.nodes(WEST, NodeKind::Meta));
        stay_prompt_without_datagrams(cluster, &node).await
    });
}

#[test]
fn a_held_batch_at_a_node_that_is_cut_off_gets_no_stale_answer() {
    for region in [EAST, WEST] {
        let planted = (Bug::ShareEarlierAsk, "a stale read");
        check_and_catch(planted, 0..2, with_learners(3), async |cluster| {
            let node = cluster.world.pick(&cluster.nodes(region, NodeKind::Meta));
            warm_caller(cluster, &node).await?;
            let mut crowd =
                try_join_all((0..10).map(|_| cluster.port_caller(&node, Role::Host))).await?;
            let (writer, cut) =
                (cluster.caller(region).await?, isolate(cluster, &node, Trouble::Cut));
            let sides = Route::between(Side::of([&node.machine]), Side::of([&writer.machine]));
            let writers_cut = cluster.world.afflict(sides, Trouble::Cut);
            writer.insist("put /x 1").await?;
            let reads = stat_together(&node, &mut crowd, "x").await;
            if let Some(found) = reads.iter().flatten().next() {
                return Err(Violation(format!("a stale read found {found:?}")));
            }
            [cut, writers_cut].into_iter().for_each(|it| cluster.world.mend(it));
            Ok(())
        });
    }
}

/// The node hears its own set late, and learns the new path from the coordinator in the other set while the batch waits.
#[test]
fn a_held_read_never_finds_a_moved_directory_without_what_it_had_before_the_move() {
    let shape = Shape {
        sets: 2,
        shards: 2,
        disk_latency_ms: 0..=0,
        limits: Default::default(),
        ..Shape::default()
    };
    let scenario = async |cluster: &Cluster| {
        let (writer, map) = (cluster.caller(EAST).await?, cluster.map());
        let is_apart = |shard: &ShardId| {
            map.set_of((*shard).into(), map.primary)
                != map.set_of(GroupId::Coordinator, map.primary)
        };
        let shard = map.shards.all().find(is_apart).unwrap();
        let is_there = |old: &String| {
            map.shards.of(DirId::ROOT.child(map.cluster, old.as_bytes(), 0)) == shard
        };
        let old = (0..).map(|number| format!("old-{number}")).find(is_there).unwrap();
        writer
            .script(&[
                &format!("mkdir /{old}"),
                &format!("put /{old}/f 1"),
                &format!("rm /{old}/f"),
            ])
            .await?;
        sleep(Duration::from_secs(3)).await;
        let (set, leader) = (cluster.voters(shard.into()), cluster.leader(shard.into()).await?);
        let node = set.iter().find(|it| it.id != leader.id).unwrap();
        let mut crowd = try_join_all((0..3).map(|_| cluster.port_caller(node, Role::Host))).await?;
        let list = |dir: &str| ByPath {
            names: vec![name(dir)],
            read: List { scope: scope(&User::ROOT, LATEST, DirId::ROOT), after: None, limit: 9 },
        };
        for _ in 0..20 {
            crowd[0].call(&list(&old)).await.unwrap();
        }

        let peers = Side::of(set.iter().filter(|it| it.id != node.id).map(|it| &it.machine));
        // Longer than the two writes take, and shorter than the port keeps a read.
        let lag = Trouble::Lag(Duration::from_millis(40));
        let lag = cluster.world.afflict(Route::one_way(peers, Side::of([&node.machine])), lag);
        let ([first, held, other], of_old, of_new) = (&mut crowd[..], list(&old), list("new"))
        else {
            unreachable!()
        };
        node.machine.set_paused(true);
        let first = first.call(&of_old);
        let held = async {
            sleep(Duration::from_millis(3)).await;
            held.call(&of_new).await
        };
        let meanwhile = async {
            sleep(Duration::from_millis(6)).await;
            node.machine.set_paused(false);
            sleep(Duration::from_millis(2)).await;
            writer.script(&[&format!("put /{old}/f 2"), &format!("mv /{old} /new")]).await?;
            _ = other.connection.call(&of_new).await;
            Ok::<_, Violation>(())
        };
        let (_, walked, moved) = tokio::join!(first, held, meanwhile);
        cluster.world.mend(lag);
        match walked.ok().and_then(|it| it.answer?.value.ok()) {
            Some(page) if page.entries.is_empty() => Err(Violation("/new was never empty".into())),
            _ => moved,
        }
    };
    check(0..12, shape.clone(), scenario);
    // On some seeds the port has given the batch up before it is confirmed, and the planted bug then has no say.
    plant(Some(Bug::ConfirmBeforeNewPath));
    let reports = (0..12).map(|seed| Cluster::run(seed, shape.clone(), scenario).result);
    let caught =
        reports.filter(|it| it.as_ref().is_err_and(|why| why.0.contains("was never empty")));
    let caught = caught.count();
    plant(None);
    assert!(caught >= 3, "only {caught} seeds catch the planted bug");
}

async fn stat_together(
    node: &Node,
    crowd: &mut [PortCaller],
    entry: &str,
) -> Vec<Result<Result<Found, FsError>, RpcError>> {
    together(node, join_all(crowd.iter_mut().map(|caller| stat(caller, entry)))).await
}

/// The network spreads calls out, so these gather in the socket of a paused node.
pub async fn together<T>(node: &Node, calls: impl Future<Output = T>) -> T {
    node.machine.set_paused(true);
    let resume = async {
        sleep(Duration::from_millis(10)).await;
        node.machine.set_paused(false);
    };
    join(calls, resume).await.0
}

fn with_learners(learners: usize) -> Shape {
    Shape { regions: 2, learners, ..Shape::default() }
}

#[test]
fn calls_that_arrive_together_share_an_ask_and_need_no_handler() {
    for voters in [1, 3, 5] {
        check(0..3, Shape { voters, ..Shape::default() }, async |cluster| {
            let nodes = cluster.voters(GroupId::Coordinator);
            warm_caller(cluster, &nodes[0]).await?;
            let mut crowd =
                try_join_all((0..30).map(|_| cluster.port_caller(&nodes[0], Role::Host))).await?;
            let asks = async || {
                let vitals =
                    nodes.iter().map(|it| cluster.observer.call(it.machine.name(), &Vitals));
                let vitals = try_join_all(vitals).await.unwrap();
                vitals
                    .iter()
                    .filter_map(|it| Some(it.calls.get(&(Method::Ask as u8))?.calls()))
                    .sum::<u64>()
            };
            let (asks_before, before) = (asks().await, counts(cluster, &nodes[0]).await);
            for found in stat_together(&nodes[0], &mut crowd, "missing").await {
                assert_eq!(found, Ok(Err(FsError::NotFound)));
            }
            let (asks, after) = (asks().await - asks_before, counts(cluster, &nodes[0]).await);
            assert_eq!(
                (after.answered, after.handed_over),
                (before.answered + 30, before.handed_over)
            );
            assert!(asks <= 2 * (voters as u64 - 1), "{asks} asks");
            Ok(())
        });
    }
}

#[test]
fn a_path_that_ends_early_needs_no_handler() {
    check(0..2, Shape::default(), async |cluster| {
        cluster.caller(EAST).await?.must("mkdir /a").await?;
        sleep(Duration::from_secs(2)).await;
        let node = &cluster.voters(GroupId::Coordinator)[0];
        let mut caller = warm_caller(cluster, node).await?;
        let read = Lookup {
            scope: scope(&User::ROOT, LATEST, DirId::ROOT),
            name: name("file"),
            is_of_walk: false,
        };
        let call = ByPath { names: vec![name("a"), name("missing")], read };
        let walked = both_ways(&mut caller, &call, |it| (it.dirs.value.len(), it.answer)).await;
        assert_eq!(walked, Ok((1, None)));
        let before = counts(cluster, node).await.answered;
        for _ in 0..20 {
            caller.call(&call).await.unwrap();
        }
        assert!(counts(cluster, node).await.answered >= before + 20);
        Ok(())
    });
}

#[test]
fn a_read_outlasts_paused_voters_and_lost_asks_within_the_port() {
    for voters in [3, 5] {
        check(0..6, Shape { voters, ..Shape::default() }, async |cluster| {
            outlast_peers(cluster, &cluster.voters(GroupId::Coordinator)).await
        });
    }
}

/// Reads at the first of a replica set.
async fn outlast_peers(cluster: &Cluster, nodes: &[Node]) -> Result<(), Violation> {
    let mut reader = warm_caller(cluster, &nodes[0]).await?;
    let mut read_promptly = async |reads| {
        for _ in 0..reads {
            let began = Instant::now();
            assert_eq!(stat(&mut reader, "missing").await, Ok(Err(FsError::NotFound)));
            assert!(began.elapsed() < Duration::from_millis(40), "{:?}", began.elapsed());
        }
    };
    let loss = isolate(cluster, &nodes[0], Trouble::DatagramLoss(0.1));
    // These get the node a ticket for each of its peers.
    read_promptly(100).await;
    let before = counts(cluster, &nodes[0]).await;
    read_promptly(100).await;
    cluster.world.mend(loss);
    for paused in nodes[1..].chunks(nodes.len() / 2) {
        paused.iter().for_each(|it| it.machine.set_paused(true));
        read_promptly(5).await;
        paused.iter().for_each(|it| it.machine.set_paused(false));
        sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(counts(cluster, &nodes[0]).await.handed_over, before.handed_over);
    Ok(())
}

#[test]
fn reads_stay_prompt_where_voters_cannot_send_each_other_datagrams() {
    check(0..4, Shape::default(), async |cluster| {
        let node = cluster.world.pick(&cluster.voters(GroupId::Coordinator));
        stay_prompt_without_datagrams(cluster, &node).await
    });
}

async fn stay_prompt_without_datagrams(cluster: &Cluster, node: &Node) -> Result<(), Violation> {
    let mut reader = warm_caller(cluster, node).await?;
    let (firewall, mut slow_reads) = (isolate(cluster, node, Trouble::NoDatagrams), 0);
    for _ in 0..500 {
        let began = Instant::now();
        assert_eq!(stat(&mut reader, "missing").await, Ok(Err(FsError::NotFound)));
        slow_reads += usize::from(began.elapsed() > Duration::from_millis(20));
    }
    assert!(slow_reads <= 3, "{slow_reads} were slow");
    cluster.world.mend(firewall);
    warm_caller(cluster, node).await.map(drop)
}

#[test]
fn the_port_finds_peers_again_that_have_restarted() {
    check(0..4, Shape::default(), async |cluster| {
        let nodes = cluster.voters(GroupId::Coordinator);
        warm_caller(cluster, &nodes[0]).await?;
        for peer in &nodes[1..] {
            peer.machine.stop(Death::Kill);
            peer.start();
            cluster.until_caught_up().await?;
        }
        warm_caller(cluster, &nodes[0]).await.map(drop)
    });
}

#[test]
fn only_reads_that_the_role_allows_are_run() {
    check(0..1, Shape::default(), async |cluster| {
        let node = &cluster.voters(GroupId::Coordinator)[0];
        let mut caller = warm_caller(cluster, node).await?;
        assert_eq!(caller.call(&Status).await.err(), Some(RpcError::Unreachable));
        assert_eq!(caller.call(&AskCommitted).await.err(), Some(RpcError::Unreachable));
        let ask: tidewater_consensus::Ask = tidewater_protocol::codec::decode(&[0]).unwrap();
        assert_eq!(caller.call(&ask).await.err(), Some(RpcError::Forbidden));

        let (before, packet) =
            (counts(cluster, node).await, caller.seal(Method::Lookup as u8, b"?"));
        [&packet[..], &packet, &packet[..30], b"?"].into_iter().for_each(|it| caller.send(it));
        sleep(Duration::from_millis(50)).await;
        let after = counts(cluster, node).await;
        assert_eq!((after.answered, after.rejected_packets), (before.answered + 1, 3));
        Ok(())
    });
}
