//! `chmod` and `chown` of whole trees.

use std::{fs, thread};

use serde_json::json;
use tidewater_client::{Listed, TreeEntry};

use crate::harness::Cluster;

#[test]
fn a_tree_is_changed_whole_and_no_link_leads_out_of_it() {
    let cluster = Cluster::small();
    cluster.ok("issue tw user:root root");
    let root = |line: &str| cluster.ok(&format!("--cluster root {line}"));
    let stat = |path: &str| {
        let stat = cluster.json(&format!("stat --cluster root {path}"));
        let mode = u16::from_str_radix(stat["mode"].as_str().unwrap(), 8).unwrap();
        json!([stat["uid"], stat["gid"], mode])
    };
    // More than a page of a listing.
    fs::create_dir_all(cluster.local("tree/a/b")).unwrap();
    for number in 0..=tidewater_protocol::read::List::MAX_LIMIT {
        fs::write(cluster.local(&format!("tree/a/b/{number}")), "").unwrap();
    }
    root("put -r tree /tree");
    root("mkdir -m 700 /outside");
    root("touch /tree/a/b/last /outside/file");
    root("ln -s /outside /tree/a/link");

    root("chmod -R u=rwX,go= /tree");
    root("chmod g+rX -R /tree");
    root("chown -R 1001:100 /tree");
    assert_eq!(stat("/tree"), json!([1001, 100, 0o750]));
    assert_eq!(stat("/tree/a/b"), json!([1001, 100, 0o750]));
    assert_eq!(stat("/tree/a/b/last"), json!([1001, 100, 0o640]));
    assert_eq!(stat("/tree/a/link"), json!([1001, 100, 0o777]));
    assert_eq!(stat("/outside"), json!([0, 0, 0o700]));
    assert_eq!(stat("/outside/file")[0], 0);

    root("chown root:100 /tree /tree/a");
    cluster.ok("issue tw user:1001:100 alice");
    cluster.fails("--cluster alice chmod -R -w /tree", 1, "/tree/a: operation not permitted");
    assert_eq!(stat("/tree/a"), json!([0, 100, 0o750]));
    assert_eq!(stat("/tree/a/b/last"), json!([1001, 100, 0o440]));
    cluster.fails("chown no-such-user /tree", 2, "this machine has no user");
}

#[test]
fn a_tree_is_changed_whole_while_its_entries_are_renamed() {
    let cluster = Cluster::small();
    cluster.ok("mkdir -p /tree/0/a /tree/0/b");
    let files: Vec<_> = (0..200).map(|number| format!("/tree/0/b/{number}")).collect();
    cluster.ok(&format!("touch {}", files.join(" ")));
    let client = cluster.client("east");
    let mut command = cluster.command("chmod -R 700 /tree");
    let chmod = thread::spawn(move || command.status().unwrap());
    cluster.block_on(async {
        // No file moves twice, so the second pass finds all that the first has missed.
        for number in (0..files.len()).take_while(|_| !chmod.is_finished()) {
            let [from, to] = ["b", "a"].map(|dir| format!("/tree/{number}/{dir}/{number}"));
            client.rename(&from, &to).await.unwrap();
            let [from, to] = [number, number + 1].map(|it| format!("/tree/{it}"));
            client.rename(&from, &to).await.unwrap();
        }
    });
    assert!(chmod.join().unwrap().success());
    let listed = cluster.block_on(client.list_tree("/tree")).unwrap().value;
    let is_closed =
        |it: &&TreeEntry| matches!(it.listed, Listed::File(it) if it.access.mode == 0o700);
    assert_eq!(listed.iter().filter(is_closed).count(), files.len());
}

#[test]
fn a_user_opens_a_tree_that_was_closed_to_them() {
    let cluster = Cluster::small();
    cluster.ok("issue tw user:1001:100 alice");
    let alice = |line: &str| cluster.ok(&format!("--cluster alice {line}"));
    alice("mkdir -p /tree/a/b");
    alice("touch /tree/a/b/f");
    alice("chmod 0 /tree/a/b/f /tree/a/b /tree/a /tree");
    alice("chmod -R u+rwX /tree");
    alice("cat /tree/a/b/f");
}
