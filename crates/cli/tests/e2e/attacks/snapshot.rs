//! Mallory against snapshots of Alice's files, whose pages hold many directories at once.

use tidewater_client::Snapshots;
use tidewater_protocol::snapshot::manifest::{Position, ReadSnapshot, Stretch};
use tidewater_protocol::{FsError, SnapshotId, codec};

use super::user::{ALICE, MALLORY, Mallory, put};
use super::*;

fn no<T: std::fmt::Debug>(result: tidewater_client::Result<T>) -> FsError {
    let Err(tidewater_client::Error::FsError(no, _)) = result else { panic!("{result:?}") };
    no
}

/// The bytes of all pages that she can get of a snapshot's directories, asking about `name`.
async fn all_she_gets(mallory: &Mallory, snapshot: SnapshotId, name: &str) -> Vec<Stretch> {
    let mut stretches = Vec::new();
    for dir in (0..9).map(|number| snapshot.dir(number)) {
        let position = Position::of(&Name::new(name).unwrap());
        let page =
            mallory.ask(&ReadSnapshot { snapshot, dir, position, seen: Time::ZERO }).await.unwrap();
        stretches.extend(page.iter().flat_map(|it| codec::decode::<Vec<Stretch>>(it).unwrap()));
    }
    stretches
}

#[test]
fn a_snapshot_shows_a_user_only_what_its_source_did() {
    let cluster = Cluster::up("--regions 2 --meta-nodes 1 --storage-nodes 0 --shards 4");
    let [alice, mallory] =
        [ALICE, MALLORY].map(|it| client_for(&cluster, &issue(&cluster, it), "east"));
    let host = cluster.client("east");
    cluster.block_on(async {
        for (dir, mode) in [
            ("/a", 0o755),
            ("/a/open", 0o755),
            ("/a/blind", 0o711),
            ("/a/closed", 0o700),
            ("/a/closed/inner", 0o755),
        ] {
            alice.make_dir(dir, mode).await.unwrap();
        }
        for file in
            ["open/public", "blind/known", "blind/secret", "closed/secret", "closed/inner/secret"]
        {
            put(&alice, &format!("/a/{file}"), 0o644, 10).await;
        }
        put(&alice, "/a/open/private", 0o600, 10).await;
        Snapshots::of(&alice).create("/a", "all").await.unwrap();
        Snapshots::of(&alice).create("/a/closed/inner", "inner").await.unwrap();
        // What was closed at the instant stays so.
        alice.chmod("/a/closed", 0o755).await.unwrap();
    });
    let raw = Mallory::in_each_region(&cluster);
    cluster.block_on(async {
        let snapshots = Snapshots::of(&alice).list().await.unwrap().value;
        for raw in &raw {
            assert_eq!(all_she_gets(raw, snapshots[1].id, "secret").await, []);
            let got = all_she_gets(raw, snapshots[0].id, "known").await;
            for (name, found) in got.into_iter().flat_map(|stretch| stretch.entries) {
                assert_ne!(name.as_bytes(), b"secret");
                if name.as_bytes() == b"private" {
                    assert!(matches!(file_in(found).contents, Contents::Stored(_)));
                }
            }
        }

        // A host's client has fetched everything for root, and must check her itself.
        assert_eq!(host.list_tree("/.snapshots").await.unwrap().value.len(), 13);
        for her in [mallory.clone(), host.as_user(mallory.user().clone())] {
            assert_eq!(her.list("/.snapshots").await.unwrap().entries.len(), 1);
            for path in ["open/public", "blind/known", "blind/secret"] {
                assert_eq!(her.get(format!("/.snapshots/all/{path}")).await.unwrap().len(), 10);
            }
            assert_eq!(her.stat("/.snapshots/all/closed").await.unwrap().access.mode, 0o700);
            assert_eq!(no(her.stat("/.snapshots/all/blind/missing").await), FsError::NotFound);
            assert_eq!(no(her.list("/.snapshots/all/blind").await), FsError::AccessDenied);
            for path in
                ["all/open/private", "all/closed/secret", "all/closed/missing", "inner/secret"]
            {
                assert_eq!(no(her.get(format!("/.snapshots/{path}")).await), FsError::AccessDenied);
            }
        }

        assert_eq!(no(Snapshots::of(&mallory).delete("all").await), FsError::NotPermitted);
        // Otherwise she could go on reading a file that Alice closes or removes.
        for source in ["/", "/a/open"] {
            assert_eq!(
                no(Snapshots::of(&mallory).create(source, "hers").await),
                FsError::NotAllOwned
            );
        }
        // A deletion closes the past too.
        let earlier = mallory.at(alice.seen());
        Snapshots::of(&alice).delete("all").await.unwrap();
        assert_eq!(earlier.list("/.snapshots").await.unwrap().entries, []);
        assert_eq!(no(earlier.get("/.snapshots/all/open/public").await), FsError::NotFound);

        let (at, mode) = (place(DirId::ROOT, ".snapshots"), 0o777);
        assert_eq!(raw[0].attempt(Op::MakeDir { at, mode }).await, Err(FsError::Exists));
    });
}
