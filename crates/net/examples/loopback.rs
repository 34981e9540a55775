//! Measures calls over TLS on loopback, with one thread for the caller and one for the server.
//!
//!     cargo run --release -p tidewater-net --example loopback

use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidewater_net::{Authority, Env, Peer, Peers, Router, serve};
use tidewater_protocol::{Call, ClusterId, Method, NodeId, Role};
use tokio::runtime::{Builder, Runtime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RUN_TIME: Duration = Duration::from_secs(2);
const IDLE_CONNECTIONS: usize = 5000;

/// About the size of a lookup and of its reply.
#[derive(Serialize, Deserialize)]
struct Echo(Bytes);

impl Call for Echo {
    const METHOD: Method = Method::Lookup;
    type Reply = Bytes;
}

fn main() -> Result<()> {
    let authority = Authority::generate(ClusterId(1))?;
    let start = |role| -> Result<(Runtime, Env)> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let file = authority.issue(&role, None, Vec::new())?;
        let env = runtime.block_on(async { Env::real(&file) })?;
        Ok((runtime, env))
    };
    let (_server_runtime, server_env) = start(Role::Meta(NodeId(1)))?;
    let mut router = Router::new();
    router.on(&(), async |(), _, Echo(bytes)| Ok(bytes));
    let server = serve(&server_env, "127.0.0.1:0", router)?;

    let (runtime, env) = start(Role::Host)?;
    runtime.block_on(idle(&env, server.address()))?;
    let peer = Peers::new(env.clone()).at(server.address());
    for (depth, payload_bytes) in [(1, 0), (16, 0), (512, 0), (16, 64 << 10), (4, 16 << 20)] {
        let payload = Bytes::from(vec![7; payload_bytes]);
        let callers = (0..depth).map(|_| env.spawn_owned(call(peer.clone(), payload.clone())));
        let per_s: f64 = runtime.block_on(try_join_all(callers))?.into_iter().sum();
        let gb_per_s = per_s * payload_bytes as f64 / 1e9;
        println!("{depth:4} deep, {payload_bytes:8} B: {per_s:9.0} calls/s, {gb_per_s:.2} GB/s");
    }
    Ok(())
}

/// Calls one after another, and returns the rate.
async fn call(peer: Peer, payload: Bytes) -> Result<f64> {
    let (started, echo, mut calls) = (Instant::now(), Echo(Bytes::from(vec![1; 80])), 0.0);
    while started.elapsed() < RUN_TIME {
        peer.call_with(&echo, payload.clone()).await?;
        calls += 1.0;
    }
    Ok(calls / started.elapsed().as_secs_f64())
}

async fn idle(env: &Env, address: &str) -> Result<()> {
    let (before_kib, started) = (resident_kib()?, Instant::now());
    let peers: Vec<_> =
        (0..IDLE_CONNECTIONS).map(|_| Peers::new(env.clone()).at(address)).collect();
    for peer in &peers {
        peer.call(&Echo(Bytes::new())).await?;
    }
    let (time, kib) = (started.elapsed(), resident_kib()? - before_kib);
    let count = IDLE_CONNECTIONS as u32;
    println!("a connection, both ends: {:?} to make, {} KiB idle", time / count, kib / count);
    Ok(())
}

fn resident_kib() -> Result<u32> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let mut after_label = status.split_whitespace().skip_while(|&word| word != "VmRSS:").skip(1);
    Ok(after_label.next().unwrap_or_default().parse()?)
}
