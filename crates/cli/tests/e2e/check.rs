//! `check` is quiet about a busy cluster, and reports each kind of damage when it is planted.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tidewater_blocks::Block;
use tidewater_client::{Client, DirId, Name, Time};
use tidewater_protocol::block::{EraseBlocks, ReplaceBlock, SpanId, WriteBlock};
use tidewater_protocol::txn::{Effect, Prepare, Settle, Steps};
use tidewater_protocol::volume::{DiskAt, Epoch, GetVolumes};
use tidewater_protocol::{
    Access, Call, Contents, CoordinatorEpoch, Entry, File, GroupId, NodeId, Role, ShardId, TxnId,
};

use crate::harness::{Cluster, TIMEOUT, noise};

/// The kinds of the problems that `check` with those arguments reports.
#[track_caller]
fn kinds(cluster: &Cluster, arguments: &str) -> String {
    let ended = cluster.run(&format!("check --json {arguments}"));
    let report: serde_json::Value = serde_json::from_slice(&ended.stdout).expect(&ended.stderr);
    let problems = report["problems"].as_array().unwrap();
    assert_eq!(ended.code, Some(i32::from(!problems.is_empty())));
    let kinds: BTreeSet<_> = problems.iter().map(|it| it["kind"].as_str().unwrap()).collect();
    Vec::from_iter(kinds).join(" ")
}

/// A node gone wrong, in a cluster of one shard. It settles what the coordinator never decided.
struct Rogue<'a> {
    cluster: &'a Cluster,
    client: Client,
    txn: TxnId,
}

impl Rogue<'_> {
    fn of(cluster: &Cluster) -> Rogue<'_> {
        let file = cluster.dev.deployment().issue(&Role::Meta(NodeId(99)), "vandal", None).unwrap();
        let client = cluster.block_on(Client::from_file(&file, None, TIMEOUT)).unwrap();
        Rogue { cluster, client, txn: TxnId { leadership: CoordinatorEpoch(u64::MAX), number: 0 } }
    }

    fn entry(&self, path: &str) -> Entry {
        self.cluster.block_on(self.client.lookup(path)).unwrap().value.entry
    }

    fn dir(&self, path: &str) -> DirId {
        let Entry::Directory(dir) = self.entry(path) else { panic!("{path}") };
        dir
    }

    fn file(&self, path: &str) -> File {
        let Entry::File(file) = self.entry(path) else { panic!("{path}") };
        file
    }

    fn step(&self, prepares: Vec<Prepare>, settles: Vec<Settle>) -> Option<Time> {
        let steps = Steps {
            shard: ShardId(0),
            leadership: self.txn.leadership,
            number: 0,
            settles,
            sweep: None,
            prepares,
        };
        let votes = self.cluster.block_on(self.client.call_leader(steps.shard.into(), &steps));
        votes.unwrap().first().map(|vote| vote.time)
    }

    fn prepare(&mut self) -> Time {
        self.txn.number += 1;
        self.step(
            vec![Prepare { txn: self.txn, commits_after: Time::ZERO, locks: Vec::new() }],
            Vec::new(),
        )
        .unwrap()
    }

    fn apply(&mut self, effects: Vec<Effect>) {
        let time = self.prepare().next();
        self.step(
            Vec::new(),
            vec![Settle { txn: self.txn, time, offset: Default::default(), effects }],
        );
    }

    /// The first span of a file, and its disks.
    fn span(&self, path: &str) -> (SpanId, Vec<DiskAt>) {
        let File { id, contents: Contents::Stored(stored), .. } = self.file(path) else { panic!() };
        let (span, region) = (stored.layout.unwrap().spans[0], self.client.region());
        let call = GetVolumes { region, around: span.volume };
        let volumes =
            self.cluster.block_on(self.client.call_replica(GroupId::Registry, &call)).unwrap();
        let volume = volumes.into_iter().find(|volume| volume.id == span.volume).unwrap();
        (SpanId::new(id, 0, span, volume.geometry), volume.sites[&region].disks.clone())
    }

    fn call<C: Call>(&self, at: DiskAt, call: &C, payload: bytes::Bytes) -> C::Reply {
        let peer = self.client.peers().node(at.node, &self.client.map().nodes[&at.node].address);
        self.cluster.block_on(async { peer.call_with(call, payload).await }).unwrap().0
    }
}

/// Leaves an intent on shard 0 that the coordinator's present leader knows nothing of.
pub fn strand_an_intent(cluster: &Cluster) {
    let mut rogue = Rogue::of(cluster);
    // A leadership is an index in the coordinator's log. This one is later than any yet, but not than the next.
    cluster.ok("mkdir /moves-the-log");
    let status = cluster.block_on(rogue.client.status()).unwrap();
    let last = status.replicas(GroupId::Coordinator).map(|it| it.log.applied.1).max();
    rogue.txn.leadership = CoordinatorEpoch(last.unwrap());
    rogue.prepare();
}

fn name(name: &str) -> Name {
    Name::new(name).unwrap()
}

#[test]
fn a_cluster_that_is_being_changed_has_no_problems() {
    let cluster = Cluster::up("--regions 2 --storage-nodes 6 --shards 8");
    cluster.ok("mkdir -p /a/deep /b");
    cluster.put("/a/deep/large", noise(1, 3_000_000));
    let (client, done) = (cluster.client("east"), AtomicBool::new(false));
    let churn = async {
        while !done.load(SeqCst) {
            client.make_dir("/a/new", 0o755).await?;
            client.replace("/a/new/f", noise(2, 5000)).await?;
            client.rename("/a/new/f", "/b/f").await?;
            client.rename("/a/deep", "/b/deep").await?;
            client.remove_dir("/a/new").await?;
            client.rename("/b/deep", "/a/deep").await?;
        }
        tidewater_client::Result::<()>::Ok(())
    };
    let found: Vec<_> = std::thread::scope(|scope| {
        let checks = scope.spawn(|| {
            let found = (0..10).map(|_| cluster.run("check --contents")).collect();
            done.store(true, SeqCst);
            found
        });
        cluster.block_on(churn).unwrap();
        checks.join().unwrap()
    });
    found.iter().for_each(|ended| {
        assert_eq!(
            ended.code,
            Some(0),
            "{}{}",
            String::from_utf8_lossy(&ended.stdout),
            ended.stderr
        )
    });
    cluster.ok("sync --contents --region west");
    for region in cluster.json("check")["regions"].as_array().unwrap() {
        assert_eq!((&region["directories"], &region["files"]), (&3.into(), &2.into()));
        assert!(region["blocks"].as_u64().unwrap() >= 9);
    }
}

#[test]
fn each_kind_of_damage_to_the_tree_is_reported() {
    let cluster = Cluster::up("--regions 1 --storage-nodes 3 --shards 1");
    cluster.ok("mkdir /a /b");
    cluster.put("/a/tiny", "tiny");
    cluster.put("/a/stored", noise(1, 5000));
    let mut rogue = Rogue::of(&cluster);
    let (root, a, b) = (DirId::ROOT, rogue.dir("/a"), rogue.dir("/b"));
    let (tiny, stored) = (rogue.file("/a/tiny"), rogue.file("/a/stored"));
    let put = |dir, entry: Entry| Effect::Put(dir, name("x"), entry);
    let take = |dir, entry: &str| Effect::MoveOut(dir, name(entry));
    let new_id = |n| tidewater_client::FileId::new(ShardId(0), rogue.client.now(), n);
    let access = Access { mode: 0o755, uid: 0, gid: 0 };
    let garbled = File {
        id: new_id(1),
        contents: Contents::Inline { bytes: "tinY".into(), crc: 1 },
        ..tiny.clone()
    };
    let unrecorded = File { id: new_id(2), ..stored.clone() };
    let Contents::Stored(contents) = stored.contents else { panic!() };
    let unlisted = Effect::Record(new_id(3), contents.layout.unwrap());

    let cases = [
        ("listed-twice", vec![put(b, Entry::File(tiny))], vec![take(b, "x")]),
        ("garbled-file", vec![put(b, Entry::File(garbled))], vec![take(b, "x")]),
        ("bad-record", vec![put(b, Entry::File(unrecorded))], vec![take(b, "x")]),
        ("dangling-entry", vec![put(b, Entry::Directory(DirId(7)))], vec![take(b, "x")]),
        (
            "unreachable-directory",
            vec![Effect::MakeDir(DirId(8), DirId::ROOT, access)],
            vec![Effect::RemoveDir(DirId(8), None)],
        ),
        (
            "coordinator-disagrees",
            vec![take(root, "a"), put(b, Entry::Directory(a))],
            vec![take(b, "x"), Effect::Put(root, name("a"), Entry::Directory(a))],
        ),
        (
            "unreachable-directory",
            vec![take(root, "b"), put(b, Entry::Directory(b))],
            vec![take(b, "x"), Effect::Put(root, name("b"), Entry::Directory(b))],
        ),
    ];
    for (kind, damage, mend) in cases {
        assert_eq!(kinds(&cluster, ""), "");
        rogue.apply(damage);
        assert_eq!(kinds(&cluster, ""), kind);
        rogue.apply(mend);
    }
    rogue.apply(vec![unlisted]);
    assert_eq!(kinds(&cluster, ""), "missing-block unlisted-file");
    rogue.prepare();
    assert_eq!(kinds(&cluster, ""), "stranded-intent");
}

#[test]
fn each_kind_of_damage_to_blocks_is_reported() {
    let cluster = Cluster::up("--regions 1 --storage-nodes 6 --shards 1 --scrub-period 1000d");
    let rogue = Rogue::of(&cluster);
    cluster.put("/f", noise(1, 3_000_000));
    let (span, disks) = rogue.span("/f");
    let (parity, at) = (span.block(5), disks[5]);
    assert_eq!(kinds(&cluster, "--contents"), "");

    // Wrong parity under checksums that are right, as a bug in a writer would leave it.
    let wrong = Block::seal(parity, noise(2, span.block_bytes()).into());
    let write = WriteBlock {
        disk: at.disk,
        epoch: Epoch::ANY,
        block: parity,
        sums: wrong.sums().clone(),
        proof: None,
    };
    rogue.call(at, &ReplaceBlock(write), wrong.data().clone()).unwrap();
    assert_eq!(
        (kinds(&cluster, ""), kinds(&cluster, "--contents")),
        ("".into(), "inconsistent-span".into())
    );

    let node = cluster.node(&rogue.client.map().nodes[&at.node].name);
    let files = walkdir::WalkDir::new(&node.data_dir).into_iter().flatten();
    let path = files.max_by_key(|file| file.metadata().unwrap().len()).unwrap().into_path();
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[100_000] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    assert_eq!(kinds(&cluster, "--contents"), "damaged-block");

    rogue
        .call(at, &EraseBlocks { disk: at.disk, blocks: vec![parity] }, Default::default())
        .unwrap();
    assert_eq!(kinds(&cluster, ""), "missing-block");
    cluster.kill(&node.name);
    assert_eq!(kinds(&cluster, ""), "unreachable-block");
}
