//! An answer from the read port's flat index is the one that a connection gets, which never uses the index.

use std::fmt::Debug;
use std::time::Duration;

use tidewater_protocol::by_path::{ByPath, PathRead, Walked};
use tidewater_protocol::planted::Bug;
use tidewater_protocol::read::{List, Lookup, Scope, StatDir};
use tidewater_protocol::{Call, DirId, FsError, NodeKind, Resolved, Role, User};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, PortCaller, Shape};
use tokio::time::sleep;

use crate::read_port::{LATEST, name, scope, warm_caller};
use crate::{ALICE, EAST, WEST, check, check_and_catch, chmod};

/// The words of the debug builds' own check too, which comes first where it is compiled.
const DIFFERS: &str = "the index differs from the rules";

/// One user's view of `/a/d` at one node.
struct Reader {
    caller: PortCaller,
    user: User,
    /// As it was first found, and so stale once it has moved.
    dir: Resolved,
}

impl Reader {
    async fn new(mut caller: PortCaller, user: User) -> Reader {
        let read = List { scope: scope(&user, LATEST, DirId::ROOT), after: None, limit: 1 };
        let walked = caller.call(&by_path(read)).await.unwrap();
        assert_eq!(walked.dirs.value.len(), 2);
        Reader { caller, user, dir: Resolved::along(walked.dirs) }
    }

    async fn compare<C: Call, T: PartialEq + Debug>(
        &mut self,
        call: &C,
        essence: impl Fn(C::Reply) -> T,
    ) -> Result<(), Violation> {
        let given = self.caller.call(call).await.map(&essence);
        match (given, self.caller.connection.call(call).await.map(&essence)) {
            (Ok(given), Ok(owed)) if given != owed => {
                Err(Violation(format!("{DIFFERS}: {given:?}, not {owed:?}")))
            }
            _ => Ok(()),
        }
    }

    /// Makes every kind of read, by path, by a cached path and by a handle.
    async fn compare_all(&mut self) -> Result<(), Violation> {
        for dir in [self.dir.clone(), Resolved::handle(self.dir.id)] {
            let scope = Scope { user: self.user.clone(), when: LATEST, dir };
            for entry in ["f", "g", "sub"] {
                let read = Lookup { scope: scope.clone(), name: name(entry), is_of_walk: false };
                self.compare(&read, |it| it.value).await?;
                self.compare(&by_path(read), value_at_end).await?;
            }
            let read = List { scope: scope.clone(), after: None, limit: List::MAX_LIMIT };
            self.compare(&read, |it| it.value).await?;
            self.compare(&by_path(read), value_at_end).await?;
            self.compare(&StatDir { scope }, |it| it.value).await?;
        }
        Ok(())
    }

    /// Reads until the node has had time to fill its index.
    async fn warm(&mut self) -> Result<(), Violation> {
        for _ in 0..5 {
            self.compare_all().await?;
            sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    }
}

fn by_path<R: PathRead>(read: R) -> ByPath<R> {
    ByPath { names: vec![name("a"), name("d")], read }
}

/// A path that has just moved ends early or is found stale, depending on whether the node's coordinator has heard yet.
fn value_at_end<T>(walked: Walked<T>) -> Option<Result<T, FsError>> {
    walked.answer.map(|it| it.value).filter(|it| !matches!(it, Err(FsError::StalePath)))
}

#[test]
fn each_change_is_seen_at_once_by_every_kind_of_read() {
    let shape = Shape { regions: 2, ..Shape::default() };
    for region in [EAST, WEST] {
        check_and_catch(
            (Bug::KeepChangedDirectory, DIFFERS),
            0..2,
            shape.clone(),
            async |cluster| {
                let writer = cluster.caller(region).await?;
                writer.script(&["mkdir /a", "mkdir /b", "mkdir /a/d", "put /a/d/f 1"]).await?;
                let node = cluster.world.pick(&cluster.nodes(region, NodeKind::Meta));
                let mut root = Reader::new(warm_caller(cluster, &node).await?, User::ROOT).await;
                let mut alice =
                    Reader::new(cluster.port_caller(&node, Role::User(ALICE)).await?, ALICE).await;
                for change in [
                    "put --replace /a/d/f 22".into(),
                    "put /a/d/g 3".into(),
                    chmod("/a/d/g", 0o600),
                    "mv /a/d/f /b/f".into(),
                    "mkdir /a/d/sub".into(),
                    chmod("/a/d", 0o711),
                    chmod("/a/d", 0o700),
                    chmod("/a/d", 0o755),
                    "rm /a/d/g".into(),
                    chmod("/a", 0o700),
                    chmod("/a", 0o755),
                    "mv /a/d /b/d".into(),
                    "mkdir /a/d".into(),
                    "rmdir /b/d/sub".into(),
                    "rmdir /b/d".into(),
                ] {
                    root.warm().await?;
                    writer.must(change).await?;
                    alice.compare_all().await?;
                    root.compare_all().await?;
                }
                Ok(())
            },
        );
    }
}

/// The logs are so short that the paused node gets a snapshot, and applies none of the changes.
#[test]
fn a_replica_that_is_replaced_takes_its_index_with_it() {
    check(0..3, Shape::default(), async |cluster: &Cluster| {
        let writer = cluster.caller(EAST).await?;
        writer.script(&["mkdir /a", "mkdir /a/d", "put /a/d/f 1"]).await?;
        let node = cluster.world.pick(&cluster.nodes(EAST, NodeKind::Meta));
        let mut root = Reader::new(warm_caller(cluster, &node).await?, User::ROOT).await;
        root.warm().await?;
        node.machine.set_paused(true);
        for number in 0..40 {
            writer.insist(format!("put --replace /a/d/f {number}")).await?;
        }
        node.machine.set_paused(false);
        root.warm().await?;
        cluster.until_caught_up().await?;
        root.warm().await
    });
}
