//! A stranger sends a real server a damaged greeting, and answers a real dialer with a damaged one.
#![no_main]

use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use tidewater_fuzz::{Dice, Edits};
use tidewater_net::{Authority, Env, Peers, Router, Server, serve};
use tidewater_protocol::node::Status;
use tidewater_protocol::{ClusterId, NodeId, Role};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

/// Both ends share one thread, so an end that is silent for this long has nothing more to say.
const SILENCE: Duration = Duration::from_millis(1);

/// How many flights of the handshake are passed on, both ways together.
const FLIGHTS: usize = 4;

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());

static NODE: LazyLock<(Env, Server, TcpListener)> = LazyLock::new(|| {
    RUNTIME.block_on(async {
        let authority = Authority::generate(ClusterId(1)).unwrap();
        let file = authority.issue(&Role::Meta(NodeId(1)), None, Vec::new()).unwrap();
        let env = Env::real(&file).unwrap();
        let server = serve(&env, "127.0.0.1:0", Router::new()).unwrap();
        (env, server, TcpListener::bind("127.0.0.1:0").await.unwrap())
    })
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (env, server, middle) = &*NODE;
    let mut edits = Edits::draw(&mut Dice::new(input), FLIGHTS);
    RUNTIME.block_on(async {
        let peer = Peers::new(env.clone()).at(&middle.local_addr().unwrap().to_string());
        let _call = peer.call(&Status);
        let mut from = middle.accept().await.unwrap().0;
        let mut to = TcpStream::connect(server.address()).await.unwrap();
        for _ in 0..FLIGHTS {
            // A connection that lingered would keep its port, and ports would run out.
            _ = from.set_zero_linger();
            let mut flight = Vec::with_capacity(4096);
            _ = timeout(SILENCE, from.read_buf(&mut flight)).await;
            let mut flight = Bytes::from(flight);
            edits.pass(&mut flight);
            _ = to.write_all(&flight).await;
            (from, to) = (to, from);
        }
    });
});
