//! Whole hosts, with their drivers, on real disks and sockets.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use tidewater_net::{Authority, Env, Peers, RegionEntry, Router, Server, serve};
use tidewater_protocol::{ClusterId, NodeId, Role, RpcError, Time};
use tokio::time::{sleep, timeout};

use super::cluster::{TINY, placement};
use super::ledger::{Ledger, Witness, lines};
use super::real_disks::Site;
use super::script::FIRST;
use crate::{Config, Host, MAX_COMMAND_BYTES, OpenError, is_damaged};

struct Hosts {
    authority: Authority,
    witness: Witness,
    sites: BTreeMap<u32, Site>,
    running: BTreeMap<u32, (Host<Ledger>, Server)>,
}

async fn eventually<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let attempts = async {
        loop {
            match attempt().await {
                Some(found) => return found,
                None => sleep(Duration::from_millis(10)).await,
            }
        }
    };
    timeout(Duration::from_secs(120), attempts).await.expect("it never happened")
}

impl Hosts {
    async fn found() -> Hosts {
        let mut hosts = Hosts {
            authority: Authority::generate(ClusterId(7)).unwrap(),
            witness: Witness::default(),
            sites: (1..=3).map(|id| (id, Site::new(NodeId(id)))).collect(),
            running: BTreeMap::new(),
        };
        for id in 1..=3 {
            hosts.start(id).await;
        }
        hosts
    }

    /// Stops a host, and waits until it has let go of its directory.
    async fn stop(&mut self, id: u32) {
        self.running.remove(&id);
        let is_free = || !matches!(self.sites[&id].open(), Err(OpenError::InUse(_)));
        eventually(async || is_free().then_some(())).await;
    }

    async fn start(&mut self, id: u32) {
        let (node, east) =
            (NodeId(id), RegionEntry { name: "east".into(), metadata: vec!["h:1".into()] });
        let env =
            Env::real(&self.authority.issue(&Role::Meta(node), None, vec![east]).unwrap()).unwrap();
        let founding = [(FIRST, placement(1, &[1, 2, 3], &[]))].into();
        let config = Config {
            node,
            addresses: BTreeMap::new(),
            founding,
            may_found: true,
            has_witnesses: false,
            epoch: Default::default(),
            limits: TINY,
        };
        let (site, peers) = (&self.sites[&id], Peers::new(env.clone()));
        let start = || {
            Host::start(&env, config.clone(), site.open().unwrap(), &peers, self.witness.loader())
        };
        let host = match start().await {
            Err(_) if is_damaged(site.path()) => start().await.unwrap(),
            started => started.unwrap(),
        };
        let mut router = Router::new();
        host.routes(&mut router);
        let server = serve(&env, "127.0.0.1:0", router).unwrap();
        for (&other, (other_host, other_server)) in &self.running {
            host.introduce(NodeId(other), other_server.address());
            other_host.introduce(node, server.address());
        }
        self.running.insert(id, (host, server));
    }

    fn host(&self, id: u32) -> &Host<Ledger> {
        &self.running[&id].0
    }

    async fn leader(&self) -> u32 {
        let leads = |id: &u32| self.host(*id).seats().borrow()[&FIRST].leading;
        eventually(async || self.running.keys().copied().find(leads)).await
    }

    async fn write(&self, line: &'static str) -> (usize, Time) {
        eventually(async || self.host(self.leader().await).propose(FIRST, line.into()).await.ok())
            .await
    }

    async fn expect_all(&self, id: u32, count: usize) {
        eventually(async || self.host(id).confirm(FIRST).await.ok()).await;
        let held = self.host(id).read(FIRST, |_, state, _| lines(state).unwrap()).unwrap();
        assert!(held.len() >= count && self.witness.lines(FIRST).starts_with(&held));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hosts_write_read_wait_hand_over_and_restart() {
    let mut hosts = Hosts::found().await;
    let (_, first) = hosts.write("first").await;
    let (woken, (count, second)) =
        tokio::join!(hosts.host(2).wait_past(FIRST, first), hosts.write("second"));
    assert!(woken.unwrap() > first && second > first);
    let huge = vec![0; MAX_COMMAND_BYTES + 1].into();
    assert!(matches!(hosts.host(1).propose(FIRST, huge).await, Err(RpcError::Malformed(_))));

    let leader = hosts.leader().await;
    hosts.host(leader).hand_over().await;
    eventually(async || (hosts.leader().await != leader).then_some(())).await;
    for id in 1..=3 {
        hosts.expect_all(id, count).await;
    }
    for id in 1..=3 {
        hosts.stop(id).await;
    }
    for id in 1..=2 {
        hosts.start(id).await;
    }
    hosts.expect_all(2, count).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_host_whose_log_or_store_is_damaged_catches_up() {
    let (mut hosts, mut rng) = (Hosts::found().await, StdRng::seed_from_u64(0));
    for (id, part) in [(1, "log"), (2, "store"), (3, "log"), (1, "store"), (2, "log"), (3, "store")]
    {
        for _ in 0..20 {
            hosts.write("line").await;
        }
        hosts.stop(id).await;
        hosts.sites[&id].flip(part, &mut rng);
        hosts.start(id).await;
        let (count, _) = hosts.write("after the damage").await;
        hosts.expect_all(id, count).await;
    }
}
