//! Mallory has lost a right, and looks for it in the past.

use tidewater_client::XattrChange;
use tidewater_protocol::write::{Change, Onto, Removed};
use tidewater_protocol::{FsError, Timed, Version};

use super::user::{ALICE, Mallory};
use super::*;

const NO_STORAGE: &str = "--regions 2 --meta-nodes 1 --storage-nodes 0 --shards 4";

async fn rewrite(client: &Client, path: &str, mode: u16) -> Timed<Version> {
    let mut writer = client.writer(path, Onto::Overwrite).await.unwrap();
    writer.set_mode(mode).write("text").await.unwrap();
    writer.save().await.unwrap()
}

async fn chmod(client: &Client, path: &str, mode: u16) {
    client.change(path, Change { mode: Some(mode), ..Change::default() }).await.unwrap();
}

/// Runs `attack` with Alice's client and Mallory's, and the id of `/top/d`, which is open to all.
fn beside_alice(attack: impl AsyncFnOnce(Client, Client, DirId)) {
    let cluster = Cluster::up(NO_STORAGE);
    let [alice, mallory] =
        [ALICE, "user:1002:200:300"].map(|it| client_for(&cluster, &issue(&cluster, it), "east"));
    cluster.block_on(async {
        alice.make_dir("/top", 0o755).await.unwrap();
        let dir = alice.make_dir("/top/d", 0o777).await.unwrap().value;
        attack(alice, mallory, dir).await;
    });
}

#[test]
fn a_restore_gives_back_no_right_that_was_taken() {
    beside_alice(async |alice, mallory, _| {
        rewrite(&alice, "/top/d/f", 0o666).await;
        rewrite(&alice, "/top/d/f", 0o666).await;
        mallory.restore("/top/d/f").await.unwrap();
        for mode in [0o644, 0o622] {
            chmod(&alice, "/top/d/f", mode).await;
            let restored = mallory.restore("/top/d/f").await;
            assert!(
                restored.as_ref().is_err_and(|it| it.is(FsError::AccessDenied)),
                "{restored:?}"
            );
            assert_eq!(alice.stat("/top/d/f").await.unwrap().access.mode, mode);
        }
        alice.restore("/top/d/f").await.unwrap();
    });
}

#[test]
fn nothing_is_restored_out_of_a_directory_that_has_been_closed() {
    let cluster = Cluster::up(NO_STORAGE);
    let alice = client_for(&cluster, &issue(&cluster, ALICE), "east");
    let owner = client_for(&cluster, &issue(&cluster, "user:1002:200:300"), "east");
    let from = cluster.block_on(async {
        let dir = alice.make_dir("/inbox", 0o777).await.unwrap().value;
        rewrite(&owner, "/inbox/f", 0o644).await;
        let until = alice.remove("/inbox/f").await.unwrap();
        chmod(&alice, "/inbox", 0o700).await;
        Removed { dir, name: Name::new("f").unwrap(), until }
    });
    for mallory in Mallory::in_each_region(&cluster) {
        let (from, to) = (from.clone(), place(DirId::ROOT, "loot"));
        let restore = Op::Restore { from, to, replace: false };
        assert_eq!(cluster.block_on(mallory.attempt(restore)), Err(FsError::NotFound));
    }
    cluster.block_on(alice.restore("/inbox/f")).unwrap();
}

#[test]
fn the_inode_leads_to_no_version_below_a_directory_that_has_been_closed() {
    beside_alice(async |alice, mallory, dir| {
        let Timed { time, value: version } = rewrite(&alice, "/top/d/f", 0o644).await;
        let id = file_in(alice.lookup("/top/d/f").await.unwrap().value).id;
        alice.remove("/top/d/f").await.unwrap();
        let name = Name::new("f").unwrap();
        let is_given_for = async |only| {
            let located = mallory.locate((dir, &name), time, version.inode, only).await;
            file_in(located.unwrap().found.value).id == id
        };
        assert!(is_given_for(None).await);
        chmod(&alice, "/top", 0o700).await;
        assert!(!is_given_for(None).await);
        // An open descriptor keeps its rights.
        assert!(is_given_for(Some(id)).await);
    });
}

#[test]
fn the_old_attributes_of_a_directory_that_has_been_closed_are_not_shown() {
    beside_alice(async |alice, mallory, _| {
        let note = XattrChange { name: "user.a".into(), value: Some("b".into()), expect: None };
        let then = mallory.at(alice.change_xattr("/top/d", None, note).await.unwrap());
        let is_shown =
            async || then.xattrs("/top/d").await.is_ok_and(|it| it.value.get(b"user.a").is_some());
        // These break no path, and are answered before the shard has settled them.
        for _ in 0..200 {
            chmod(&alice, "/top/d", 0o755).await;
            assert!(is_shown().await);
            chmod(&alice, "/top/d", 0o711).await;
            assert!(!is_shown().await);
        }
    });
}
