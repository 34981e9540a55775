//! Any operation can end up at the coordinator: by a symbolic link on another shard, or because intents keep overtaking it.

use std::collections::BTreeSet;

use tidewater_client::Client;
use tidewater_protocol::codec::Since;
use tidewater_protocol::lease::{Lease, Leased, LockRequest};
use tidewater_protocol::policy::PolicyChange;
use tidewater_protocol::quota::QuotaChange;
use tidewater_protocol::snapshot::SnapshotOp;
use tidewater_protocol::write::{
    Change, Condition, Detour, Mutate, NewContents, NewFile, Onto, Op, Removed, RequestId,
};
use tidewater_protocol::{
    ClientId, DirId, FileId, FsError, GroupId, Inode, LeaseId, Name, Place, Resolved, Role,
    ShardId, Time, User, XattrChange,
};
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::sim::{Detail, World};

use crate::EAST;

const HOME: ShardId = ShardId(1);

struct Sender<'a> {
    client: &'a Client,
    /// Without any, requests go as they do once their shard has referred them to the coordinator.
    detours: Vec<Detour>,
    kinds: BTreeSet<String>,
}

impl Sender<'_> {
    async fn try_send(&mut self, op: Op) -> Result<Time, FsError> {
        let (client, shown) = (self.client, format!("{op:?}"));
        self.kinds.extend(shown.split([' ', '(']).next().map(String::from));
        let sequence = client.env().random();
        let id = RequestId { first_sent: client.now(), client: ClientId(1), sequence };
        let conditions = self.detours.iter().cloned().map(Condition::Path).collect();
        let to_coordinator = self.detours.is_empty();
        let request = Mutate { conditions, to_coordinator, ..Mutate::new(id, User::ROOT, op) };
        assert_eq!(request.group(client.map().shards), GroupId::Coordinator, "{shown}");
        let outcome = client.call_leader(GroupId::Coordinator, &request).await.expect(&shown);
        outcome.value.map(|_| outcome.time)
    }

    async fn send(&mut self, op: Op) -> Time {
        self.try_send(op.clone()).await.unwrap_or_else(|no| panic!("{op:?}: {no}"))
    }

    async fn send_each_kind(&mut self, id: DirId) {
        let (client, dir) = (self.client, || Resolved::handle(id));
        let name = |name: &str| Name::new(name).unwrap();
        let at = |entry: &str| Place { dir: dir(), name: name(entry) };
        let new_id = || FileId::new(HOME, client.now(), client.env().random());
        let file = || NewFile::new(new_id(), NewContents::EMPTY);
        let change = Change { mode: Some(0o700), ..Change::default() };
        let xattr = || XattrChange { name: "user.a".into(), value: Some("b".into()), expect: None };
        let on_name = |entry| Lease { on: Leased::Name(id, name(entry)), id: LeaseId(1) };

        self.send(Op::Save { at: at("f"), file: file(), onto: Onto::Nothing }).await;
        self.send(Op::ChangeFile { at: at("f"), change, stream_end: None }).await;
        self.send(Op::ChangeFileXattr { at: at("f"), change: xattr() }).await;
        self.send(Op::Pause { at: at("f"), id: LeaseId(1), for_link: false }).await;
        self.send(Op::Release(on_name("f"))).await;
        self.send(Op::Move { from: at("f"), to: at("g"), replace: false, maybe_directory: false })
            .await;
        let until = self.send(Op::Remove { at: at("g") }).await;
        let from = Removed { dir: id, name: name("g"), until };
        self.send(Op::Restore { from, to: at("g"), replace: false }).await;
        self.send(Op::MakeDir { at: at("d"), mode: 0o755 }).await;
        self.send(Op::RemoveDir { at: at("d"), emptied_after: None }).await;
        self.send(Op::ChangeDir { dir: dir(), change }).await;
        self.send(Op::ChangeDirXattr { dir: dir(), change: xattr() }).await;
        let met = self.send(Op::Claim { at: at("claimed"), file: file(), id: LeaseId(1) }).await;
        self.send(Op::Renew(on_name("claimed"))).await;
        self.send(Op::ListClaim { at: at("claimed"), met }).await;
        let lock = LockRequest::whole(Inode::of(new_id()), LeaseId(2));
        self.send(Op::Lock(lock.clone())).await;
        self.send(Op::Release(lock.lease())).await;
        self.send(Op::CheckPath { dir: dir() }).await;
        for change in [QuotaChange::Set { bytes: None, files: Some(9) }, QuotaChange::Remove] {
            self.send(Op::SetQuota { dir: dir(), change }).await;
        }
        self.send(Op::SetPolicy { dir: dir(), change: Since::in_base(PolicyChange::Remove) }).await;
        // The catalog decides alone, and no client gives this a detour.
        self.detours.clear();
        let deletion = Op::Snapshot(SnapshotOp::Delete { name: name("s") });
        assert_eq!(self.try_send(deletion).await, Err(FsError::Invalid));

        let listed = client.list(id).await.unwrap().entries;
        assert!(listed.into_iter().map(|it| it.0).eq(["claimed", "g"].map(name)));
    }
}

/// The variants of [`Op`], which serde names when it is asked for one that there is not.
fn all_kinds() -> BTreeSet<String> {
    let error = serde_json::from_str::<Op>(r#""?""#).unwrap_err().to_string();
    error.split('`').skip(3).step_by(2).map(String::from).collect()
}

#[test]
fn the_coordinator_decides_every_kind_of_operation_in_a_busy_directory() {
    for (seed, is_by_link) in (0..6).zip([false, true].into_iter().cycle()) {
        let report = World::run(seed, Detail::from_environment(), async |world| {
            let cluster = Cluster::found(world, Shape { sets: 2, ..Shape::default() }).await?;
            let (caller, rival) =
                (cluster.caller_as(EAST, Role::Admin).await?, cluster.caller(EAST).await?.client);
            let (dir, client) = (caller.mkdir_on("/d", HOME).await?, &caller.client);
            client.symlink("/d", "/link").await.unwrap();
            let link =
                Place { dir: Resolved::handle(DirId::ROOT), name: Name::new("link").unwrap() };
            let link = Detour::Entry(link, client.lookup("/link").await.unwrap().value.since);
            let detours = Vec::from_iter(is_by_link.then_some(link));
            let mut sender = Sender { client, detours, kinds: BTreeSet::new() };
            let contend = async {
                for mode in [0o750, 0o755].into_iter().cycle() {
                    rival.chmod(dir, mode).await.unwrap();
                }
            };
            tokio::select! {
                biased;
                () = sender.send_each_kind(dir) => {}
                () = contend => {}
            }
            assert_eq!(sender.kinds, all_kinds());
            cluster.until_at_rest().await
        });
        report.assert_passed();
    }
}
