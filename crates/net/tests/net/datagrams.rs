//! A client's reads by datagram, on real sockets, against a port that can be made to misbehave.

use std::future::poll_fn;
use std::sync::atomic::AtomicBool;

use futures::future::join_all;
use tidewater_net::Task;
use tidewater_net::datagram::{MAX_REPLY_BYTES, News, Rejection, Replies, Source, Tickets};
use tidewater_protocol::codec;

use crate::*;

const NEWS: News =
    News { map_version: 3, term_jump: 4, is_crowded: false, gathers_writes: true, shed_lots: 15 };

test_call! {
    /// Returns that many bytes.
    Count(usize) => Bytes, Lookup
}
test_call! {
    /// The same, but it may change something.
    Write(usize) => Bytes, Mutate
}

fn counted(len: usize) -> Bytes {
    (0..len).map(|at| (at + len) as u8).collect()
}

#[derive(Default)]
struct Switches {
    is_blocked: AtomicBool,
    has_forgotten_tickets: AtomicBool,
    to_lose: AtomicUsize,
    defers_one: AtomicBool,
    packets: AtomicUsize,
}

struct Port {
    peer: Peer,
    switches: Arc<Switches>,
    _running: (Server, Task),
}

impl Port {
    fn new() -> Port {
        let authority = Authority::generate(ClusterId(7)).unwrap();
        let env = Env::real(&issue(&authority, &Role::Meta(SERVER))).unwrap();
        let socket = env.platform().bind_datagrams("127.0.0.1:0", None).unwrap();
        let (tickets, no_tickets, port) = (Tickets::new(&env), Tickets::new(&env), socket.port());
        let (mut router, switches) = (Router::new(), Arc::<Switches>::default());
        tickets.routes(&mut router, move |_| Some(port));
        router.on(&(), async |(), _, Count(len)| Ok(counted(len)));
        router.on(&(), async |(), _, Write(len)| Ok(counted(len)));
        let server = serve(&env, "127.0.0.1:0", router).unwrap();

        let (set, way_back) = (switches.clone(), socket.clone());
        let mut answer = move |packet: &mut [u8], from: Source| {
            set.packets.fetch_add(1, SeqCst);
            let is_lost = set.to_lose.fetch_update(SeqCst, SeqCst, |it| it.checked_sub(1)).is_ok();
            if is_lost || set.is_blocked.load(SeqCst) {
                return;
            }
            let table = if set.has_forgotten_tickets.load(SeqCst) { &no_tickets } else { &tickets };
            match table.open(packet, from.address.ip(), tokio::time::Instant::now()) {
                Ok((caller, calls)) => {
                    let mut replies = Replies::default();
                    for call in calls {
                        match codec::decode_message(call.message) {
                            _ if set.defers_one.swap(false, SeqCst) => {
                                replies.defer(call.id, Duration::from_millis(20))
                            }
                            Ok(Count(len)) => {
                                replies.reply(call.id, |it| codec::encode_into(&counted(len), it))
                            }
                            Err(_) => replies.decline(call.id),
                        }
                    }
                    replies.seal(&caller, NEWS, |packets| way_back.send(&from, packets).unwrap());
                }
                Err(Rejection::Refuse(refusal)) => way_back.send(&from, &refusal).unwrap(),
                Err(Rejection::Ignore) => {}
            }
        };
        let task = env.spawn_owned(async move {
            while poll_fn(|context| socket.poll_receive(context, &mut answer)).await.is_ok() {}
        });
        let peers = Peers::new(Env::real(&issue(&authority, &Role::Host)).unwrap());
        Port { peer: peers.at(server.address()).near(), switches, _running: (server, task) }
    }

    async fn ready() -> Port {
        let port = Port::new();
        port.until_by_datagram().await;
        port
    }

    async fn until_by_datagram(&self) {
        eventually(async || self.is_by_datagram(1).await).await;
    }

    /// Makes a read, checks its answer, and says which way that came.
    async fn is_by_datagram(&self, len: usize) -> bool {
        let (reply, news, _) = self.peer.call_cheaply(&Count(len), 0).await.unwrap();
        assert_eq!(reply, counted(len));
        news.inspect(|&news| assert_eq!(news, NEWS)).is_some()
    }
}

#[tokio::test]
async fn only_reads_that_fit_go_by_datagram_and_not_the_first_few() {
    let port = Port::new();
    assert_eq!(join_all([1, 2, 3].map(|len| port.is_by_datagram(len))).await, [false; 3]);
    assert_eq!(port.switches.packets.load(SeqCst), 0);
    port.until_by_datagram().await;
    for len in [0, 1200, 20_000, MAX_REPLY_BYTES - 3, MAX_REPLY_BYTES, 5] {
        assert_eq!(port.is_by_datagram(len).await, len < MAX_REPLY_BYTES, "{len}");
    }
    assert_eq!(
        port.peer.call_cheaply(&Write(1), 0).await,
        Ok((counted(1), None, Default::default()))
    );
}

#[tokio::test]
async fn calls_that_overlap_share_packets_and_the_excess_takes_the_connection() {
    let port = Port::ready().await;
    port.switches.packets.store(0, SeqCst);
    let ways = join_all((0..1000).map(|len| port.is_by_datagram(len % 100))).await;
    let by_datagram = ways.into_iter().filter(|&it| it).count();
    assert!((50..1000).contains(&by_datagram), "{by_datagram}");
    assert!(port.switches.packets.load(SeqCst) < by_datagram / 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn callers_on_many_threads_each_get_their_own_answers() {
    let port = Arc::new(Port::ready().await);
    let caller = |number: usize| {
        let port = port.clone();
        tokio::spawn(async move {
            for round in 0..300 {
                port.is_by_datagram(number * 300 + round).await;
            }
        })
    };
    join_all((0..6).map(caller)).await.into_iter().for_each(Result::unwrap);
}

#[tokio::test]
async fn a_caller_that_is_not_polled_or_gives_up_holds_up_no_other() {
    let port = Port::ready().await;
    let mut stalled = Box::pin(port.is_by_datagram(7));
    assert!(futures::FutureExt::now_or_never(&mut stalled).is_none());
    assert!(port.is_by_datagram(8).await && stalled.await);
    assert!(futures::FutureExt::now_or_never(port.is_by_datagram(9)).is_none());
    assert!(port.is_by_datagram(10).await);
}

#[tokio::test]
async fn a_probe_or_a_read_that_is_deferred_comes_back() {
    let port = Port::new();
    for _ in 0..2 {
        port.switches.defers_one.store(true, SeqCst);
        port.until_by_datagram().await;
        assert!(!port.switches.defers_one.load(SeqCst) && port.peer.busy_until().is_some());
    }
}

#[tokio::test]
async fn a_lost_datagram_is_sent_again() {
    let port = Port::ready().await;
    port.switches.to_lose.store(1, SeqCst);
    assert!(port.is_by_datagram(1).await);
    assert_eq!(port.switches.to_lose.load(SeqCst), 0);
}

#[tokio::test]
async fn no_read_fails_while_datagrams_are_blocked_or_refused_and_they_are_used_again_afterwards() {
    let port = Port::ready().await;
    for switch in [&port.switches.is_blocked, &port.switches.has_forgotten_tickets] {
        switch.store(true, SeqCst);
        assert!(!port.is_by_datagram(1).await && !port.is_by_datagram(2).await);
        switch.store(false, SeqCst);
        port.until_by_datagram().await;
    }
}

#[tokio::test]
async fn a_call_that_must_run_once_is_never_repeated_and_says_when_it_cannot_have_run() {
    let port = Port::new();
    let once = async || port.peer.call_once(&Count(3), 0).await;
    assert_eq!(once().await, Ok(None));
    port.until_by_datagram().await;
    assert_eq!(once().await, Ok(Some((counted(3), NEWS))));

    // The probes are answered meanwhile, and a repeat would be too.
    port.switches.to_lose.store(1, SeqCst);
    assert!(tokio::time::timeout(Duration::from_millis(500), once()).await.is_err());

    port.switches.defers_one.store(true, SeqCst);
    assert_eq!(once().await, Ok(None));
    port.until_by_datagram().await;
    port.switches.has_forgotten_tickets.store(true, SeqCst);
    assert_eq!(once().await, Err(RpcError::Lost), "a refusal can be forged");
}

#[tokio::test]
async fn behind_a_firewall_only_the_probe_is_sent() {
    let port = Port::new();
    port.switches.is_blocked.store(true, SeqCst);
    port.peer.prepare_datagrams().await;
    assert_ne!(port.switches.packets.swap(0, SeqCst), 0);
    assert_eq!(join_all([1; 9].map(|len| port.is_by_datagram(len))).await, [false; 9]);
    assert_eq!(port.switches.packets.load(SeqCst), 0);
}
