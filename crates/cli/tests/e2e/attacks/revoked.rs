//! A thief who keeps every node busy while the credential is revoked.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use futures::future::join_all;
use tidewater_protocol::block::{ReadBlock, WriteKey};
use tidewater_protocol::write::{NewContents, NewFile, Onto};
use tidewater_protocol::{FileId, ShardId};

use super::*;
use crate::harness::{eventually, noise};

const CALLS_PER_NODE: usize = 16;

#[derive(Default)]
struct Progress {
    served: AtomicUsize,
    is_revoked: AtomicBool,
}

impl Progress {
    /// Calls until ten that began after the revocation have failed.
    async fn hammer(&self, call: impl AsyncFn() -> bool) {
        let mut refused = 0;
        while refused < 10 {
            let (is_late, is_served) = (self.is_revoked.load(SeqCst), call().await);
            assert!(!(is_late && is_served), "a call was served after the revocation");
            self.served.fetch_add(is_served.into(), SeqCst);
            refused += usize::from(is_late);
            if !is_served {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        }
    }
}

#[test]
fn under_load_nothing_is_served_once_the_command_has_returned() {
    let (cluster, contents) = (Cluster::up(TWO_REGIONS), noise(1, 5000));
    cluster.put("/f", &contents);
    let (thief, honest) = (issue(&cluster, "user:7:7"), cluster.client("west"));
    let (block, at) = cluster.block_on(first_block(&cluster.client("east"), "/f"));
    let holder = connect(&cluster, &thief, &honest.map().nodes[&at.node].name);
    let metas = ["east-meta-1", "west-meta-1"].map(|name| connect(&cluster, &thief, name));
    let (reads, writes) = (Progress::default(), Progress::default());

    let read = async || {
        let answer = holder.call(&ReadBlock { disk: at.disk, block, pages: 0..1 }).await;
        answer.is_ok()
    };
    let write = async |node: &Peer| {
        let (key, now) = (WriteKey(rand::random()), honest.now());
        let id = FileId::new(ShardId(0), now, key.id_part());
        let contents = NewContents::Symlink("loot".into());
        let file = NewFile { key: Some(key), mode: 0, ..NewFile::new(id, contents) };
        let save = Op::Save { at: place(DirId::ROOT, &id.to_string()), file, onto: Onto::Nothing };
        node.call(&request(now, thief.role().unwrap().user().unwrap().clone(), save)).await.is_ok()
    };
    let work = async {
        while !writes.is_revoked.load(SeqCst) {
            honest.replace("/g", contents.clone()).await.unwrap();
            assert_eq!(honest.get("/g").await.unwrap(), contents);
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let is_busy = |it: &Progress| it.served.load(SeqCst) > 200;
            eventually("the thief is served", || is_busy(&reads) && is_busy(&writes));
            let ended =
                cluster.run(&format!("admin revoke {} --timeout 2m", thief.serial().unwrap()));
            [&reads, &writes].iter().for_each(|it| it.is_revoked.store(true, SeqCst));
            assert_eq!(ended.stdout, b"Revoked, on every node.\n", "{ended:?}");
        });
        let reading = (0..CALLS_PER_NODE).map(|_| reads.hammer(&read));
        let nodes = metas.iter().cycle().take(metas.len() * CALLS_PER_NODE);
        let writing = nodes.map(|node| writes.hammer(async || write(node).await));
        cluster.block_on(async { tokio::join!(join_all(reading), join_all(writing), work) });
    });
}
