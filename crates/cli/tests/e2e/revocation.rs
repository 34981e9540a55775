//! A revoked credential opens nothing, on any node, from then on.

use std::fs;
use std::time::Duration;

use tidewater_client::{Client, ClusterFile, Error};
use tidewater_deploy::NodeConfig;
use tidewater_net::{Env, Peer, Peers, Router, serve};
use tidewater_protocol::node::{Hello, ListRevoked, Revoke, SetMap};
use tidewater_protocol::{ClusterMap, GroupId, RpcError};
use tokio::sync::mpsc;

use crate::harness::{Cluster, TIMEOUT, eventually};

fn issue(cluster: &Cluster, role: &str, name: &str) -> ClusterFile {
    cluster.ok(&format!("issue tw {role} {name}"));
    ClusterFile::load(&cluster.local(name)).unwrap()
}

/// A connection of its own, which no news of a revocation reaches.
fn peer(cluster: &Cluster, file: &ClusterFile, address: &str) -> Peer {
    cluster.block_on(async { Peers::new(Env::real(file).unwrap()).at(address) })
}

/// Calls until the node either answers or refuses the credential, and says whether it was as revoked.
fn is_refused(cluster: &Cluster, peer: &Peer) -> bool {
    let deadline = std::time::Instant::now() + TIMEOUT;
    loop {
        match cluster.block_on(async { peer.call(&ListRevoked).await }) {
            Ok(_) => return false,
            Err(RpcError::Untrusted(reason)) if reason.contains("has been revoked") => return true,
            Err(failure) => assert!(std::time::Instant::now() < deadline, "{failure}"),
        }
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
}

/// Starts a node while the holder of `file` knocks without a pause.
fn assert_refused_from_the_start(cluster: &Cluster, file: &ClusterFile, name: &str) {
    let address = cluster.node(name).address;
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.start(name));
        eventually("it listens", || std::net::TcpStream::connect(&address).is_ok());
        assert!(is_refused(cluster, &peer(cluster, file, &address)), "{name} let it in");
    });
}

#[test]
fn a_revocation_closes_connections_in_every_region_and_outlasts_restarts() {
    let cluster = Cluster::up("--regions 2 --meta-nodes 3 --storage-nodes 1 --disks 1 --shards 8");
    let [thief, honest] = ["thief", "honest"].map(|name| issue(&cluster, "admin", name));
    let away = ["west-meta-3", "east-storage-1"];
    away.iter().for_each(|name| cluster.kill(name));
    let nodes = cluster.dev.nodes();
    let running = nodes.iter().filter(|node| node.pid.is_some());
    let open = running.map(|node| [&thief, &honest].map(|it| peer(&cluster, it, &node.address)));
    let open: Vec<_> = open.collect();
    assert!(open.iter().flatten().all(|peer| !is_refused(&cluster, peer)));
    let client = cluster.block_on(Client::from_file(&thief, Some("west"), TIMEOUT)).unwrap();

    let said = cluster.ok("admin revoke thief");
    assert!(away.iter().all(|name| said.contains(name)), "{said}");
    for [thief, honest] in &open {
        assert!(is_refused(&cluster, thief) && !is_refused(&cluster, honest));
    }
    let error = cluster.block_on(client.list("/")).unwrap_err();
    assert!(matches!(&error, Error::Config(why) if why.contains("has been revoked")), "{error}");
    cluster.fails("--cluster thief mkdir /a", 2, "it has been revoked");

    // These were away, and have to ask.
    away.iter().for_each(|name| assert_refused_from_the_start(&cluster, &thief, name));
    // These have nobody to ask.
    cluster.ok("dev down tw");
    for name in ["east-storage-1", "west-storage-1", "west-meta-3", "east-meta-1"] {
        assert_refused_from_the_start(&cluster, &thief, name);
        cluster.kill(name);
    }
}

#[test]
fn credentials_are_listed_and_revoked_by_serial_but_not_by_mistake() {
    let cluster = Cluster::small();
    let serial = issue(&cluster, "user:7:7", "alice").serial().unwrap().to_string();
    let state_of_alice = || {
        let listed = cluster.json("admin credentials");
        assert_eq!(listed.as_array().unwrap().len(), 5, "three nodes, the admin and Alice");
        assert!(listed[4]["serial"] == serial && listed[4]["holder"] == "alice", "{listed}");
        listed[4]["state"].clone()
    };
    assert_eq!(state_of_alice(), "valid");
    cluster.fails("admin revoke 0123456789abcdef", 1, "was not issued here");
    cluster.fails("admin revoke tw/cluster.toml", 1, "what this command is using");
    cluster.fails("admin revoke tw/nodes/east-meta-1.toml", 1, "admin renew east-meta-1");

    cluster.ok(&format!("admin revoke {serial}"));
    cluster.ok("admin revoke alice");
    assert_eq!(state_of_alice(), "revoked");
    cluster.fails("--cluster alice ls /", 2, &serial);

    ["mount", "other"].into_iter().for_each(|name| drop(issue(&cluster, "host", name)));
    cluster.fails("--cluster mount admin revoke other", 1, "does not allow");

    let admin = cluster.client("east");
    let map = admin.map();
    let pardon = SetMap(ClusterMap {
        version: map.version + 1,
        revoked: Default::default(),
        ..(*map).clone()
    });
    let verdict = cluster.block_on(admin.call_leader(GroupId::Registry, &pardon)).unwrap();
    assert!(verdict.unwrap_err().to_string().contains("stays so"));
}

#[test]
fn a_stolen_node_credential_can_neither_call_nor_serve_once_it_is_revoked() {
    let cluster = Cluster::small();
    fs::copy(cluster.local("tw/nodes/east-meta-2.toml"), cluster.local("stolen")).unwrap();
    let stolen = NodeConfig::load(&cluster.local("stolen")).unwrap().cluster;
    let impostor = cluster.block_on(async {
        let mut router = Router::new();
        router.on(&(), async |(), _, ListRevoked| Ok(Default::default()));
        serve(&Env::real(&stolen).unwrap(), "127.0.0.1:0", router).unwrap()
    });
    let client = cluster.client("east");
    let to_impostor = client.peers().at(impostor.address());
    assert!(!is_refused(&cluster, &to_impostor));

    cluster.ok("admin renew east-meta-2");
    cluster.kill("east-meta-2");
    cluster.start("east-meta-2");
    cluster.ok("admin revoke stolen");
    for node in cluster.dev.nodes() {
        assert!(is_refused(&cluster, &peer(&cluster, &stolen, &node.address)));
    }
    cluster.block_on(client.refresh_map()).unwrap();
    assert!(is_refused(&cluster, &to_impostor));
    cluster.ok("admin wait-healthy --timeout 2m");
}

#[test]
fn a_stolen_admin_file_is_replaced_and_a_region_that_is_cut_off_refuses_it_at_once() {
    let cluster = Cluster::up("--regions 2 --meta-nodes 1 --storage-nodes 1 --disks 1 --shards 2");
    let stolen = cluster.dev.cluster_file().unwrap();
    let in_the_west = ["west-meta-1", "west-storage-1"]
        .map(|name| peer(&cluster, &stolen, &cluster.node(name).address));
    issue(&cluster, "admin", "new.toml");
    fs::rename(cluster.local("new.toml"), cluster.local("tw/cluster.toml")).unwrap();

    cluster.ok("dev cut tw west");
    assert!(!in_the_west.iter().any(|peer| is_refused(&cluster, peer)));
    let said = cluster.ok(&format!("admin revoke {}", stolen.serial().unwrap()));
    assert_eq!(said, "Revoked, on every node.\n");
    assert!(in_the_west.iter().all(|peer| is_refused(&cluster, peer)));
}

#[test]
fn a_revocation_that_one_storage_node_of_a_cut_off_region_has_stored_reaches_every_node() {
    let cluster = Cluster::up("--regions 2 --meta-nodes 1 --storage-nodes 2 --disks 1 --shards 2");
    let own = cluster.dev.cluster_file().unwrap();
    issue(&cluster, "admin", "stolen.toml");
    let stolen = ClusterFile::load(&cluster.local("stolen.toml")).unwrap();
    let serial = stolen.serial().unwrap();
    let refuses =
        |name| is_refused(&cluster, &peer(&cluster, &stolen, &cluster.node(name).address));

    cluster.ok("dev cut tw west");
    cluster.kill("west-meta-1");
    let first = peer(&cluster, &own, &cluster.node("west-storage-1").address);
    let call = Revoke(vec![own.revoke(serial).unwrap()]);
    assert_eq!(cluster.block_on(async { first.call(&call).await }), Ok([serial].into()));
    cluster.kill("west-storage-1");
    ["west-storage-1", "west-meta-1"].into_iter().for_each(|name| cluster.start(name));
    eventually("the region refuses it", || refuses("west-meta-1") && refuses("west-storage-2"));
    assert!(!refuses("east-meta-1"));

    cluster.ok("dev heal tw");
    eventually("it is in the map", || cluster.client("east").map().revoked.contains(&serial));
    eventually("the primary refuses it", || refuses("east-meta-1") && refuses("east-storage-1"));
}

#[test]
fn a_credential_is_revoked_with_the_primary_gone() {
    let cluster = Cluster::up("--regions 2 --meta-nodes 1 --storage-nodes 1 --disks 1 --shards 2");
    issue(&cluster, "host", "stolen.toml");
    ["east-meta-1", "east-storage-1"].into_iter().for_each(|name| cluster.kill(name));
    let said = cluster.ok("--region west admin revoke stolen.toml --timeout 5s");
    assert!(said.contains("when they are back: east-meta-1, east-storage-1."), "{said}");
    cluster.fails("--cluster stolen.toml --region west ls /", 2, "it has been revoked");
}

#[test]
fn a_voter_whose_machine_is_stolen_is_shut_out_while_it_runs() {
    let cluster = Cluster::small();
    cluster.ok("admin revoke --force tw/nodes/east-meta-1.toml --timeout 2m");
    cluster.put("/after", "the other two go on");
    cluster.fails("admin wait-healthy --timeout 3s", 75, "east-meta-1 does not answer");
}

/// Whether a client that starts from `file` makes any call to a listener that has the credential of `node`.
fn is_taken_in(cluster: &Cluster, file: &ClusterFile, node: &ClusterFile) -> bool {
    cluster.block_on(async {
        let (mut router, (called, mut calls)) = (Router::new(), mpsc::unbounded_channel());
        router.on(&called, async |called, _, Hello { .. }| {
            _ = called.send(());
            Err(RpcError::Forbidden)
        });
        let impostor = serve(&Env::real(node).unwrap(), "127.0.0.1:0", router).unwrap();
        let mut diverted = file.clone();
        diverted.regions[0].metadata = vec![impostor.address().into()];
        assert!(Client::from_file(&diverted, None, Duration::from_secs(5)).await.is_err());
        calls.try_recv().is_ok()
    })
}

#[test]
fn a_new_client_believes_no_storage_node_and_no_revoked_metadata_node() {
    let cluster = Cluster::up("--regions 1 --storage-nodes 1 --disks 1 --shards 2");
    let [meta, storage] = ["east-meta-2", "east-storage-1"].map(|name| {
        NodeConfig::load(&cluster.local(&format!("tw/nodes/{name}.toml"))).unwrap().cluster
    });
    let earlier = issue(&cluster, "host", "earlier");
    assert!(is_taken_in(&cluster, &earlier, &meta));
    assert!(!is_taken_in(&cluster, &earlier, &storage));

    let told = cluster.ok("admin revoke --force tw/nodes/east-meta-2.toml");
    assert!(!is_taken_in(&cluster, &issue(&cluster, "host", "later"), &meta));
    let (path, line) = (cluster.local("earlier"), told.lines().last().unwrap());
    let (text, end) = (fs::read_to_string(&path).unwrap(), "-----END CERTIFICATE-----\n");
    // Release 0.2.0 refuses a key that it does not know.
    let keys = |text: &str| {
        Vec::from_iter(text.lines().filter_map(|it| Some(it.split_once(" = ")?.0.to_owned())))
    };
    assert_eq!(keys(&text), keys(&fs::read_to_string(cluster.local("later")).unwrap()));
    fs::write(&path, text.replacen(end, &format!("{end}{line}\n"), 1)).unwrap();
    assert!(!is_taken_in(&cluster, &ClusterFile::load(&path).unwrap(), &meta));
}
