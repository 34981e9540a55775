//! `chmod` and `chown` of whole trees.

use std::fs;

use serde_json::json;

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
