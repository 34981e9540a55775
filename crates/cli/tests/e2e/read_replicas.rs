//! Read replicas on real processes: they share a hot file, and come and go under load.

use tidewater_client::Client;
use tidewater_protocol::vitals::{Duties, Vitals};

use crate::admin::{add_meta, under_load};
use crate::harness::{Cluster, eventually};

/// Enough that each of three nodes is some client's choice, but for one run in a million.
const CLIENTS: usize = 40;

/// How many reads a node has been asked for.
fn reads(cluster: &Cluster, client: &Client, name: &str) -> u64 {
    let map = client.map();
    let (&id, node) = map.nodes.iter().find(|(_, node)| node.name == name).unwrap();
    let vitals =
        cluster.block_on(async { client.peers().node(id, &node.address).call(&Vitals).await });
    let Duties::Meta { reads } = vitals.unwrap().duties else { panic!("{name} stores blocks") };
    reads.iter().sum()
}

#[test]
fn read_replicas_share_a_hot_file_and_may_be_lost_like_a_leader() {
    let cluster = Cluster::up("--regions 1 --storage-nodes 3 --shards 8 --read-replicas 2");
    let clients: Vec<_> = (0..CLIENTS).map(|_| cluster.client("east")).collect();
    let rewrite_and_read = |contents: &str| {
        cluster.put("--replace /hot", contents);
        for client in &clients {
            assert_eq!(cluster.block_on(client.get("/hot")).unwrap(), contents.as_bytes());
        }
    };
    let counts = |names: [&str; 3]| names.map(|name| reads(&cluster, &clients[0], name));
    let (replicas, voters) =
        (["east-read-1", "east-read-2", "added"], ["east-meta-1", "east-meta-2", "east-meta-3"]);

    add_meta(&cluster, "added");
    cluster.fails("admin read-replica added --of east-read-1", 1, "no voter");
    cluster.fails("admin read-replica east-meta-2 --of east-meta-1", 1, "two replica sets");
    cluster.ok("admin read-replica added --of east-meta-1");
    assert_eq!(cluster.ok("status -v").matches("read replica").count(), 3);
    // On a machine that stalls, a client may rightly go to a voter for a while.
    eventually("every read replica serves the file, and no voter", || {
        rewrite_and_read("first");
        let before = (counts(replicas), counts(voters));
        rewrite_and_read("second");
        counts(replicas).iter().zip(before.0).all(|(&now, then)| now > then)
            && counts(voters) == before.1
    });

    under_load(&cluster, || {
        let leader = cluster.json("status")["coordinator"]["leader"].as_str().unwrap().to_owned();
        cluster.kill("east-read-1");
        rewrite_and_read("without a read replica");
        cluster.kill(&leader);
        rewrite_and_read("without the leader");
        assert!(cluster.json("status")["troubles"].to_string().contains("remove east-read-1"));
        cluster.ok("admin remove east-read-1");
        replicas[1..].iter().for_each(|name| cluster.kill(name));
        rewrite_and_read("with only two voters");
        cluster.settle();
        rewrite_and_read("last");
    });
}
