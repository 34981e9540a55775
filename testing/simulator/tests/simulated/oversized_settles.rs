//! One user's saves must not stop everybody's transactions.

use std::time::Duration;

use futures::future::{join_all, join3};
use tidewater_client::Client;
use tidewater_protocol::block::{MAX_SPAN_BYTES, WriteKey};
use tidewater_protocol::lease::{Lease, Leased, LockRequest};
use tidewater_protocol::write::{Condition, Mutate, NewContents, NewFile, Onto, Op, RequestId};
use tidewater_protocol::{
    ClientId, DirId, FileId, GroupId, Inode, Layout, LeaseId, MAX_SPANS, Name, NodeKind, Place,
    Resolved, Role, ShardId, Span, Time, User, VolumeId, XattrChange, Xattrs,
};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::sim::{Death, Detail, World};
use tokio::time::sleep;

use crate::{ALICE, EAST};

/// Saves whose settles count as one step each, and take twice the bytes that a step is thought to.
const SHORT: usize = 60;
const ROUNDS: u64 = 20;

async fn send(client: &Client, op: Op, lock: Option<Lease>) -> bool {
    let sequence = client.env().random();
    let id = RequestId { first_sent: client.now(), client: ClientId(1), sequence };
    let conditions = lock.map(Condition::Holds).into_iter().collect();
    let request = Mutate { conditions, ..Mutate::new(id, ALICE, op) };
    let group = request.group(client.map().shards);
    client.with_timeout(Duration::from_secs(1)).call_leader(group, &request).await.is_ok()
}

/// As many attributes as are allowed.
fn many_xattrs() -> Xattrs {
    let mut xattrs = Xattrs::default();
    for name in (1..=8).flat_map(|first| (1..=255).map(move |second| vec![first, second])) {
        let change =
            XattrChange { name: name.into(), value: Some(Vec::new().into()), expect: None };
        xattrs.apply(&change).unwrap();
    }
    xattrs
}

/// A lock on shard 1 takes a save in the root, which is on shard 0, to the coordinator.
fn lease(number: usize) -> (Inode, LeaseId) {
    (Inode::of(FileId::new(ShardId(1), Time::ZERO, number as u64)), LeaseId(1))
}

fn save(client: &Client, number: usize, spans: usize, xattrs: &Xattrs) -> (Op, Option<Lease>) {
    let (volume, len) = (VolumeId(u32::MAX), MAX_SPAN_BYTES as u32);
    let spans = vec![Span { volume, len, crc: u32::MAX, digest: Default::default() }; spans];
    let key = WriteKey([client.env().random(), 0]);
    let id = FileId::new(ShardId(0), client.now(), key.id_part());
    let file = NewFile::new(id, NewContents::Stored(Layout { origin: EAST, crc: 0, spans }));
    let file = NewFile { key: Some(key), xattrs: Some(xattrs.clone()), ..file };
    let at = Place { dir: Resolved::handle(DirId::ROOT), name: Name::new(id.to_string()).unwrap() };
    let (inode, id) = lease(number);
    (Op::Save { at, file, onto: Onto::Nothing }, Some(Lease { on: Leased::File(inode), id }))
}

#[test]
fn no_saves_make_a_batch_of_steps_that_is_too_long_to_log() {
    let report = World::run(0, Detail::from_environment(), async |world| {
        let shape = Shape { limits: Default::default(), ..Shape::default() };
        let cluster = Cluster::found(world, shape).await?;
        let alice = cluster.caller_as(EAST, Role::User(ALICE)).await?.client;
        let (other, xattrs) = (cluster.caller(EAST).await?, many_xattrs());
        let mkdir = async |path: String| {
            other.call_as(User::ROOT, format!("mkdir {path}").into(), Duration::from_secs(3)).await
        };
        other.must("put /taken 1").await?;
        for (inode, id) in (0..SHORT + 2).map(lease) {
            assert!(send(&alice, Op::Lock(LockRequest::whole(inode, id)), None).await);
        }
        for round in 0..ROUNDS {
            // Together the first weigh 235, so a batch that has them all also takes the last.
            let mut spans = vec![255; SHORT];
            spans.extend([(235 - SHORT) * 256 - 1, MAX_SPANS]);
            let saves = spans.iter().enumerate().map(|(n, &spans)| save(&alice, n, spans, &xattrs));
            // Saves that are logged and then told no fill the shard's log for a moment. A batch that meets
            // that is sent again after a pause, in which the settles pile up.
            let filler = async |_| {
                let (mut op, _) = save(&alice, 0, MAX_SPANS, &xattrs);
                let Op::Save { at, .. } = &mut op else { unreachable!() };
                at.name = Name::new("taken").unwrap();
                send(&alice, op, None).await
            };
            let fill = async {
                sleep(Duration::from_millis(2 + round)).await;
                join_all((0..10).map(filler)).await
            };
            // A few small transactions, so that some batch is always on its way.
            let idle = async |ms: u64| {
                sleep(Duration::from_millis(ms)).await;
                let name = Name::new(format!("no-{ms}")).unwrap();
                send(
                    &alice,
                    Op::RemoveDir {
                        at: Place { dir: Resolved::handle(DirId::ROOT), name },
                        emptied_after: None,
                    },
                    None,
                )
                .await
            };
            join3(
                join_all(saves.map(|(op, lock)| send(&alice, op, lock))),
                fill,
                join_all((0..30).map(idle)),
            )
            .await;
            if mkdir(format!("/{round}")).await.is_applied() {
                continue;
            }
            let nodes = cluster.nodes(EAST, NodeKind::Meta);
            nodes.iter().for_each(|node| node.machine.stop(Death::Kill));
            nodes.iter().for_each(|node| node.start());
            cluster.leader(GroupId::Coordinator).await?;
            let again = mkdir("/again".into()).await;
            return Err(Violation(format!(
                "after round {round} another user's mkdir hangs. With all nodes restarted:\n  {again}"
            )));
        }
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}
