//! Reads by datagram, through a firewall that can stop either kind of traffic.

use std::sync::atomic::AtomicBool;

use tidewater_net::{Frame, FrameKind};
use tidewater_protocol::{Terms, codec};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::time::timeout;

use super::*;

test_call! {
    /// Returns a message of that many bytes, and the caller's role.
    Read(usize) => (Bytes, Role), Lookup
}
test_call! {
    /// Must not run twice.
    Write(()) => (), Mutate
}

/// A server, and a firewall before it for one client.
struct Guarded {
    authority: Authority,
    env: Env,
    server: Server,
    firewall: String,
    passes: Arc<Passes>,
}

#[derive(Default)]
struct Passes {
    connections: watch::Sender<bool>,
    datagrams: watch::Sender<bool>,
    answers: AtomicUsize,
    /// Set to lose the next datagram.
    to_lose: AtomicBool,
}

fn serve_reads(env: &Env, address: &str) -> std::io::Result<Server> {
    let mut router = Router::new();
    router.take_datagrams().on(&(), async |(), _, Write(())| Ok(()));
    router.on(&(), async |(), context: Context, Read(bytes)| {
        Ok((Bytes::from_iter((0..bytes).map(|it| it as u8)), Role::clone(&context.role)))
    });
    serve(env, address, router)
}

impl Guarded {
    async fn new() -> Guarded {
        let authority = Authority::generate(ClusterId(7)).unwrap();
        let env = Env::real(&issue(&authority, &Role::Meta(SERVER))).unwrap();
        // An address of its own, where a port that is free for TCP is free for UDP too.
        let any_port = format!("127.{}.{}.2:0", 1 + env.random() % 250, env.random() % 250);
        let server = serve_reads(&env, &any_port).unwrap();
        let tcp = TcpListener::bind(&any_port).await.unwrap();
        let (firewall, passes) = (tcp.local_addr().unwrap().to_string(), Arc::<Passes>::default());
        let udp = UdpSocket::bind(&firewall).await.unwrap();
        passes.connections.send_replace(true);
        passes.datagrams.send_replace(true);
        tokio::spawn(pass_connections(tcp, server.address().into(), passes.clone()));
        tokio::spawn(pass_datagrams(udp, server.address().into(), passes.clone()));
        Guarded { authority, env, server, firewall, passes }
    }

    fn client(&self) -> (Peer, ClusterFile) {
        let file = issue(&self.authority, &Role::Host);
        (Peers::new(Env::real(&file).unwrap()).at(&self.firewall), file)
    }

    /// Reads until two answers have come by datagram: the first is only a pong.
    async fn until_datagrams_are_used(&self, peer: &Peer) {
        let before = self.passes.answers.load(SeqCst);
        eventually(async || {
            drop(read(peer, 10).await);
            self.passes.answers.load(SeqCst) >= before + 2
        })
        .await;
    }
}

async fn pass_connections(tcp: TcpListener, server: String, passes: Arc<Passes>) {
    while let Ok((mut near, _)) = tcp.accept().await {
        let Ok(mut far) = TcpStream::connect(&server).await else { continue };
        let mut is_open = passes.connections.subscribe();
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = is_open.wait_for(|is_open| !is_open) => {}
                _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}
            }
        });
    }
}

async fn pass_datagrams(udp: UdpSocket, server: String, passes: Arc<Passes>) {
    let server = server.parse().unwrap();
    let (mut client, mut packet) = (server, [0; 2000]);
    while let Ok((bytes, from)) = udp.recv_from(&mut packet).await {
        if !passes.to_lose.swap(false, SeqCst) && *passes.datagrams.borrow() {
            passes.answers.fetch_add(usize::from(from == server), SeqCst);
            client = if from == server { client } else { from };
            drop(udp.send_to(&packet[..bytes], if from == server { client } else { server }).await);
        }
    }
}

async fn read(peer: &Peer, bytes: usize) -> Result<(), Failure> {
    let answer = timeout(Duration::from_secs(5), peer.call_on(Terms::UNSTATED, &Read(bytes))).await;
    let (message, role) = answer.map_err(|_| Failure::Lost)??;
    assert!(role == Role::Host && message.iter().copied().eq((0..bytes).map(|it| it as u8)));
    Ok(())
}

#[tokio::test]
async fn short_reads_need_no_connection_and_long_ones_fall_back_on_one() {
    let guarded = Guarded::new().await;
    let (peer, _) = guarded.client();
    guarded.until_datagrams_are_used(&peer).await;
    assert_eq!(read(&peer, 1 << 20).await, Ok(()));
    guarded.passes.connections.send_replace(false);
    for bytes in [0, 1100, 1200, 30_000] {
        assert_eq!(read(&peer, bytes).await, Ok(()));
    }
    assert!(read(&peer, 1 << 20).await.is_err());
}

#[tokio::test]
async fn a_firewall_that_drops_datagrams_fails_no_read() {
    let guarded = Guarded::new().await;
    guarded.passes.datagrams.send_replace(false);
    let (peer, _) = guarded.client();
    for _ in 0..20 {
        assert_eq!(read(&peer, 10).await, Ok(()));
    }
    guarded.passes.datagrams.send_replace(true);
    guarded.until_datagrams_are_used(&peer).await;

    guarded.passes.datagrams.send_replace(false);
    for _ in 0..20 {
        assert_eq!(read(&peer, 10).await, Ok(()));
    }
}

#[tokio::test]
async fn a_lost_datagram_is_sent_again() {
    let guarded = Guarded::new().await;
    let (peer, _) = guarded.client();
    guarded.until_datagrams_are_used(&peer).await;
    guarded.passes.connections.send_replace(false);
    guarded.passes.to_lose.store(true, SeqCst);
    assert_eq!(read(&peer, 10).await, Ok(()));
    assert!(!guarded.passes.to_lose.load(SeqCst));
}

#[tokio::test]
async fn a_server_that_has_restarted_gives_a_new_ticket() {
    let mut guarded = Guarded::new().await;
    let (peer, _) = guarded.client();
    guarded.until_datagrams_are_used(&peer).await;
    let address = guarded.server.address().to_owned();
    guarded.server = serve(&guarded.env, "127.0.0.1:0", Router::new()).unwrap();
    guarded.passes.connections.send_replace(false);
    eventually(async || serve_reads(&guarded.env, &address).map(|it| guarded.server = it).is_ok())
        .await;
    assert!(read(&peer, 10).await.is_err());
    guarded.passes.connections.send_replace(true);
    eventually(async || read(&peer, 10).await.is_ok()).await;
    guarded.until_datagrams_are_used(&peer).await;
    guarded.passes.connections.send_replace(false);
    assert_eq!(read(&peer, 10).await, Ok(()));
}

#[tokio::test]
async fn a_ticket_ends_with_its_credential() {
    let guarded = Guarded::new().await;
    let (peer, file) = guarded.client();
    guarded.until_datagrams_are_used(&peer).await;
    guarded.env.revocations().add(&[file.serial().unwrap()].into());
    eventually(async || matches!(read(&peer, 10).await.unwrap_err(), Failure::Untrusted(_))).await;
}

#[tokio::test]
async fn no_write_is_taken_from_a_datagram() {
    let guarded = Guarded::new().await;
    let env = Env::real(&guarded.client().1).unwrap();
    let connection = env.platform().connect(guarded.server.address()).await.unwrap();
    let (sender, mut receiver) = connection.ticket.unwrap().open().unwrap();
    let (method, message, payload) = (Write::METHOD as u8, Bytes::new(), Bytes::new());
    sender
        .send(&Frame { kind: FrameKind::Call, method, id: 1, terms: None, message, payload })
        .unwrap();
    let answer = receiver.receive().await.unwrap().remove(0);
    assert_eq!(codec::decode(&answer.message), Ok(Failure::Forbidden));
}
