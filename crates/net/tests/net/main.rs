//! Calls over real sockets, with well-behaved and with hostile peers.

mod bad_input;
mod calls;
mod datagrams;
mod faults;
mod files;
mod garbled;
mod greed;
mod overload;
mod releases;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_net::{Authority, ClusterFile, Context, Env, Peer, Peers, RegionEntry, Router};
use tidewater_net::{Server, serve};
use tidewater_protocol::{Call, ClusterId, Method, NodeId, RegionId, Role, RpcError};
use tokio::sync::watch;

const SERVER: NodeId = NodeId(1);
const OTHER_NODE: Role = Role::Meta(NodeId(2));

/// Declares a call for these tests, under the number and the permissions of a real method.
macro_rules! test_call {
    ($(#[$doc:meta])* $name:ident($field:ty) => $reply:ty, $method:ident) => {
        $(#[$doc])*
        #[derive(Serialize, Deserialize)]
        struct $name($field);
        impl Call for $name {
            const METHOD: Method = Method::$method;
            type Reply = $reply;
        }
    };
}
use test_call;

test_call! {
    /// Returns its text, the caller's role and its payload.
    Echo(String) => (String, Role), Hello
}
test_call! {
    /// Waits until the gate opens.
    Wait(()) => (), Status
}
test_call! {
    /// Returns its number, once that many have been let go.
    Queue(u32) => u32, Tide
}
test_call! {
    /// Returns a payload of that many bytes.
    Fetch(usize) => (), Lookup
}
test_call! {
    /// A notice that only nodes may send.
    Note(u32) => (), Envelope
}

test_call! {
    /// Returns a message of that many bytes, once the gate opens.
    Long(usize) => Bytes, ListRemoved
}

test_call! {
    /// Keeps its message until the gate opens.
    Keep(String) => (), List
}

test_call! {
    /// Holds 256 KiB until the gate opens.
    Hoard(()) => (), StatDir
}

test_call! {
    /// Returns the payload of a call that its handler would make.
    Cause(()) => Bytes, Resolve
}

/// What the handlers share with the test.
#[derive(Default)]
struct Service {
    gate: watch::Sender<bool>,
    let_go: watch::Sender<u32>,
    waits: AtomicUsize,
    ended_waits: AtomicUsize,
    notes: parking_lot::Mutex<Vec<u32>>,
}

impl Service {
    async fn wait(self: Arc<Self>, _: Context, _: Wait) -> Result<(), RpcError> {
        self.waits.fetch_add(1, SeqCst);
        self.gate.subscribe().wait_for(|&open| open).await.unwrap();
        self.ended_waits.fetch_add(1, SeqCst);
        Ok(())
    }

    async fn queue(self: Arc<Self>, _: Context, Queue(number): Queue) -> Result<u32, RpcError> {
        self.waits.fetch_add(1, SeqCst);
        self.let_go.subscribe().wait_for(|&count| count >= number).await.unwrap();
        Ok(number)
    }

    fn serve(self: &Arc<Self>, env: &Env, address: &str) -> std::io::Result<Server> {
        let (mut router, service) = (Router::new(), self.clone());
        router
            .on(self, Service::wait)
            .on(self, Service::queue)
            .on(self, async |service: Arc<Self>, context, Long(bytes)| {
                service.wait(context, Wait(())).await.map(|()| vec![0; bytes].into())
            })
            .on(self, async |service: Arc<Self>, context, Keep(_message)| {
                service.wait(context, Wait(())).await
            })
            .on(self, async |service: Arc<Self>, context, Hoard(())| {
                let hoard = [0u8; 256 << 10];
                service.wait(context, Wait(())).await.map(|()| _ = std::hint::black_box(&hoard))
            })
            .on(&(), async |(), _, Cause(())| Ok(tidewater_net::name_cause(Bytes::new())))
            .on_with(&(), async |(), context: Context, Echo(text)| {
                Ok(((text, Role::clone(&context.role)), context.payload))
            })
            .on_with(&(), async |(), _, Fetch(bytes)| Ok(((), Bytes::from(vec![0; bytes]))))
            .on_notice(move |_, Note(number)| service.notes.lock().push(number));
        serve(env, address, router)
    }
}

/// A cluster's authority, and one node that serves.
struct Fixture {
    authority: Authority,
    service: Arc<Service>,
    server: Server,
}

impl Fixture {
    fn new() -> Fixture {
        let authority = Authority::generate(ClusterId(7)).unwrap();
        let env = Env::real(&issue(&authority, &Role::Meta(SERVER))).unwrap();
        let service = Arc::<Service>::default();
        Fixture { server: service.serve(&env, "127.0.0.1:0").unwrap(), authority, service }
    }

    fn file(&self, role: &Role) -> ClusterFile {
        issue(&self.authority, role)
    }

    fn peer(&self, role: &Role) -> Peer {
        self.peer_with(&self.file(role))
    }

    fn peer_with(&self, file: &ClusterFile) -> Peer {
        Peers::new(Env::real(file).unwrap()).node(SERVER, self.server.address())
    }

    async fn until_waits(&self, count: usize) {
        eventually(async || self.service.waits.load(SeqCst) == count).await;
    }
}

fn issue(authority: &Authority, role: &Role) -> ClusterFile {
    let east = RegionEntry { name: "east".into(), metadata: vec!["localhost:1".into()] };
    authority.issue(role, None, vec![east]).unwrap()
}

async fn echo(peer: &Peer) -> Result<(), RpcError> {
    peer.call(&Echo("hello".into())).await.map(|(text, _)| assert_eq!(text, "hello"))
}

async fn eventually(mut condition: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), waiting).await.expect("it never happened");
}
