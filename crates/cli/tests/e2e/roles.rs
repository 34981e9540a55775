//! What each kind of credential may do.

use std::time::{Duration, SystemTime};

use tidewater_client::{Client, ClusterFile, Error, User};
use tidewater_protocol::node::SetMap;
use tidewater_protocol::upkeep::Chores;
use tidewater_protocol::{GroupId, Role, RpcError};

use crate::harness::{Cluster, TIMEOUT};

fn client_for(cluster: &Cluster, role: &str) -> Client {
    cluster.ok(&format!("issue tw {role} {role}.toml"));
    let file = ClusterFile::load(&cluster.local(&format!("{role}.toml"))).unwrap();
    cluster.block_on(Client::from_file(&file, None, TIMEOUT)).unwrap()
}

#[test]
fn users_are_kept_apart_by_permissions() {
    let cluster = Cluster::small();
    cluster.ok("issue tw user:1001:100 alice");
    cluster.ok("issue tw user:1002:200 bob --valid-for 1d");
    cluster.ok("issue tw read-only:1001:100 reader");
    cluster.ok("--cluster alice mkdir -m 750 /alice");
    cluster.put("--cluster alice /alice/secret", "hush");
    assert_eq!(cluster.json("stat --cluster alice /alice/secret")["uid"], 1001);

    cluster.fails("--cluster bob ls /alice", 1, "permission denied");
    cluster.fails("--cluster bob get /alice/secret -", 1, "permission denied");
    cluster.fails("--cluster bob touch /alice/graffiti", 1, "permission denied");
    cluster.fails("--cluster bob chmod 777 /alice", 1, "not permitted");
    cluster.fails("--cluster bob mv /alice /bob", 1, "not permitted");

    assert_eq!(cluster.get("--cluster reader /alice/secret"), b"hush");
    cluster.fails("--cluster reader rm /alice/secret", 1, "does not allow");
    cluster.fails("--cluster reader mkdir /alice/new", 1, "does not allow");
}

#[test]
fn only_a_host_speaks_for_others_and_no_client_for_a_node() {
    let cluster = Cluster::small();
    let [host, user, admin] = ["host", "user:7:7", "admin"].map(|role| client_for(&cluster, role));
    let other = User { uid: 8, gid: 8, groups: Vec::new() };
    cluster.block_on(async {
        host.as_user(other.clone()).make_dir("/theirs", 0o700).await.unwrap();
        assert_eq!(host.stat("/theirs").await.unwrap().access.uid, 8);
        assert_eq!(user.as_user(other).list("/theirs").await, Err(Error::Forbidden));
        assert_eq!(user.as_user(User::ROOT).remove_dir("/theirs").await, Err(Error::Forbidden));

        let set_map = SetMap((*host.map()).clone());
        assert_eq!(host.call_leader(GroupId::Registry, &set_map).await, Err(Error::Forbidden));
        let node = admin.peers().at(&cluster.node("east-meta-1").address);
        let chores = Chores { from: Vec::new(), limit: 1 };
        assert_eq!(node.call(&chores).await, Err(RpcError::Forbidden));
    });
}

#[test]
fn an_expired_or_foreign_credential_is_bad_configuration() {
    let cluster = Cluster::small();
    let write = |name, file| tidewater_deploy::write_toml(&cluster.local(name), &file).unwrap();
    let yesterday = SystemTime::now() - Duration::from_secs(24 * 60 * 60);
    let expired = cluster.dev.deployment().issue(&Role::Admin, "late", Some(yesterday)).unwrap();
    let stranger = tidewater_net::Authority::generate(expired.id).unwrap();
    write("foreign", stranger.issue(&Role::Admin, None, expired.regions.clone()).unwrap());
    write("expired", expired);
    cluster.fails("--cluster expired ls /", 2, "it has expired");
    cluster.fails("--cluster foreign mkdir /a", 2, "belongs to another cluster");
}
