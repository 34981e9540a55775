//! The real sockets for datagrams. `tickets` seals and opens what they carry.

use std::cell::RefCell;
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::SystemTime;

use futures::future::{BoxFuture, poll_fn};
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Type};
use tidewater_protocol::Serial;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;
use tokio::time::Instant;

use super::moderation::Moderation;
use super::tickets::{self, Grant, Issuer, Key, PACKET_BYTES, Reassembly, Rejection, Session};
use crate::{Datagram, DatagramPort, DatagramSender, Responder, Ticket};
use crate::{Frame, FrameReceiver, Revocations};

/// What a socket asks for: some 10,000 calls. The kernel gives no more than `net.core.rmem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

/// The kernel may join the packets of one sender into a message of up to this size.
const MESSAGE_BYTES: usize = 64 << 10;

/// A client has few answers on their way.
const CLIENT_BATCH_SIZE: usize = 4;

thread_local! {
    /// Shared by all sockets, so that an idle one holds no memory.
    static MESSAGES: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

struct Socket {
    udp: socket2::Socket,
    state: UdpSocketState,
}

/// A socket that the current runtime watches.
struct Watched(AsyncFd<Arc<Socket>>);

impl AsRawFd for Socket {
    fn as_raw_fd(&self) -> RawFd {
        self.udp.as_raw_fd()
    }
}

impl Socket {
    fn bind(address: SocketAddr, is_shared: bool) -> io::Result<Socket> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_reuse_port(is_shared)?;
        socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket.bind(&address.into())?;
        let state = UdpSocketState::new((&socket).into())?;
        Ok(Socket { udp: socket, state })
    }

    /// Sends packets of [`PACKET_BYTES`], as many at a time as the network card can cut up itself.
    fn reply(&self, packets: &[u8], to: &ReturnAddress) {
        for contents in packets.chunks(PACKET_BYTES * self.state.max_gso_segments()) {
            let (destination, src_ip, segment_size) = (to.client, to.own, Some(PACKET_BYTES));
            let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip };
            if let Err(error) = self.state.try_send((&self.udp).into(), &transmit) {
                tracing::debug!(%destination, %error, "dropped a reply");
            }
        }
    }
}

impl Watched {
    /// tokio's own `UdpSocket` also watches for room to write, so each packet sent would be an event.
    #[allow(unsafe_code, reason = "tokio has no safe way to watch a socket only for reading")]
    fn new(socket: Arc<Socket>) -> io::Result<Watched> {
        let interest = Interest::READABLE | Interest::ERROR;
        // SAFETY: a `Socket` owns its descriptor and never replaces it, and the `Arc` keeps it alive.
        Ok(Watched(unsafe { AsyncFd::register_with_interest(socket, interest) }?))
    }

    /// Gives `take` each packet of up to `N` messages, which one system call has fetched. Says whether
    /// those were all.
    fn poll_batch<const N: usize>(
        &self,
        context: &mut Context<'_>,
        mut take: impl FnMut(&mut [u8], &RecvMeta),
    ) -> Poll<io::Result<bool>> {
        let mut readiness = ready!(self.0.poll_read_ready(context))?;
        let Socket { udp, state } = &**self.0.get_ref();
        MESSAGES.with_borrow_mut(|memory| {
            if memory.len() < N * MESSAGE_BYTES {
                *memory = vec![0; N * MESSAGE_BYTES];
            }
            let mut buffers = memory.chunks_mut(MESSAGE_BYTES).map(IoSliceMut::new);
            let mut buffers: [_; N] = std::array::from_fn(|_| buffers.next().expect("just made"));
            let mut metas = [RecvMeta::default(); N];
            let count = unless_would_block(state.recv(udp.into(), &mut buffers, &mut metas))?;
            // A short batch has emptied the socket. Saying so spares the call that would find out.
            if count < N {
                readiness.clear_ready();
            }
            for (buffer, meta) in buffers.iter_mut().zip(&metas[..count]) {
                buffer[..meta.len].chunks_mut(meta.stride.max(1)).for_each(|it| take(it, meta));
            }
            Poll::Ready(Ok(count < N))
        })
    }
}

/// How much was sent or received, which is nothing if the socket was not ready.
fn unless_would_block(result: io::Result<usize>) -> io::Result<usize> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::WouldBlock { Ok(0) } else { Err(error) })
}

/// One of a server's sockets. The kernel shares the clients out among those with the same address.
pub struct Port {
    socket: Arc<Socket>,
    /// Set by the thread that serves it.
    watched: Option<Watched>,
    moderation: Moderation,
    /// No call in the socket is older than this.
    emptied: Instant,
    issuer: Arc<Issuer>,
    /// The stream of nonces for its replies, and how many it has used.
    stream: u32,
    replies: u64,
}

/// A reply must come from the address that its call went to, which a machine may have several of.
struct ReturnAddress {
    client: SocketAddr,
    own: Option<IpAddr>,
}

struct Reply {
    socket: Arc<Socket>,
    to: ReturnAddress,
    key: Key,
    nonce: [u8; 12],
}

impl Port {
    /// One for each thread of the runtime but one, since fewer ports have larger batches.
    pub fn bind_all(address: SocketAddr, issuer: &Arc<Issuer>) -> io::Result<Vec<Port>> {
        let streams = 1..=(Handle::current().metrics().num_workers() as u32 - 1).max(1);
        let bind = |stream| {
            let socket = Arc::new(Socket::bind(address, true)?);
            let emptied = Instant::now();
            let moderation = Moderation::new(emptied);
            Ok(Port {
                socket,
                watched: None,
                moderation,
                emptied,
                issuer: issuer.clone(),
                stream,
                replies: 0,
            })
        };
        streams.map(bind).collect()
    }
}

impl DatagramPort for Port {
    fn poll_receive(&mut self, context: &mut Context<'_>, into: &mut Vec<Datagram>) -> Poll<()> {
        let watch = || Watched::new(self.socket.clone()).expect("cannot watch a socket");
        let watched = self.watched.get_or_insert_with(watch);
        std::thread::sleep(self.moderation.pause(Instant::now()));
        let (mut clocks, began) = (None, Instant::now());
        let take = |packet: &mut [u8], meta: &RecvMeta| {
            let read_clocks =
                || (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
            let (now, wall_time) = *clocks.get_or_insert_with(read_clocks);
            let to = ReturnAddress { client: meta.addr, own: meta.dst_ip };
            match self.issuer.open_call(packet, meta.addr.ip(), now) {
                Ok((frame, role, key)) => {
                    self.moderation.handle_call(meta.addr);
                    self.replies += 1;
                    let nonce = tickets::nonce(self.stream, self.replies);
                    // The kernel's stamp is by the wall clock, which may have jumped since.
                    let age = meta.timestamp.and_then(|stamp| wall_time.checked_sub(stamp));
                    let age = age.filter(|&age| age <= now - self.emptied);
                    into.push(Datagram {
                        role: Arc::new(role),
                        frame,
                        queued_for: age.unwrap_or_default(),
                        responder: Box::new(Reply { socket: self.socket.clone(), to, key, nonce }),
                    });
                }
                Err(Rejection::BadTicket(id)) => self.socket.reply(&tickets::refusal(id), &to),
                Err(Rejection::Garbled) => {}
            }
        };
        match ready!(watched.poll_batch::<BATCH_SIZE>(context, take)) {
            Ok(is_last) => {
                self.moderation.handle_batch(began, is_last);
                self.emptied = if is_last { began } else { self.emptied };
            }
            Err(error) => tracing::debug!(%error, "cannot receive datagrams"),
        }
        Poll::Ready(())
    }
}

impl Responder for Reply {
    fn respond(self: Box<Self>, frame: &Frame) {
        self.socket.reply(&self.key.seal_reply(self.nonce, frame), &self.to);
    }
}

/// What a client keeps of a handshake.
pub struct UdpTicket {
    pub grant: Grant,
    pub server: SocketAddr,
    /// The server's credential, which is believed only until it is revoked.
    pub serial: Serial,
    pub revocations: Arc<Revocations>,
    pub runtime: Handle,
}

/// A client's socket. It is connected, so the kernel says at once when the server's process has ended.
struct Dialed {
    socket: Watched,
    session: Session,
    serial: Serial,
    revocations: Arc<Revocations>,
    /// The ids of the first frame sent and of the latest.
    first_id: AtomicU64,
    last_id: AtomicU64,
}

struct Receiver {
    dialed: Arc<Dialed>,
    reassembly: Reassembly,
}

impl Ticket for UdpTicket {
    fn open(self: Box<Self>) -> io::Result<(Arc<dyn DatagramSender>, Box<dyn FrameReceiver>)> {
        let UdpTicket { grant, server, serial, revocations, runtime } = *self;
        let _inside = runtime.enter();
        let socket = Socket::bind((own_address(server.ip()), 0).into(), false)?;
        socket.udp.connect(&server.into())?;
        let socket = Watched::new(Arc::new(socket))?;
        let (session, first_id, last_id) = (Session::new(grant), u64::MAX.into(), 0.into());
        let dialed = Arc::new(Dialed { socket, session, serial, revocations, first_id, last_id });
        Ok((dialed.clone(), Box::new(Receiver { dialed, reassembly: Reassembly::default() })))
    }
}

/// An address has some 28,000 ports to give out, and unlike TCP's they are not shared between servers.
/// That is too few for a crowd on one machine, so there each client takes an address of its own.
fn own_address(server: IpAddr) -> IpAddr {
    match server {
        IpAddr::V4(server) if server.is_loopback() => {
            Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1).into()
        }
        IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    }
}

impl DatagramSender for Dialed {
    fn send(&self, frame: &Frame) -> io::Result<()> {
        if self.revocations.has(self.serial) {
            return Err(io::Error::other("the server's credential has been revoked"));
        }
        self.first_id.fetch_min(frame.id, Ordering::SeqCst);
        self.last_id.fetch_max(frame.id, Ordering::SeqCst);
        unless_would_block(self.socket.0.get_ref().udp.send(&self.session.seal_call(frame)))
            .map(drop)
    }
}

impl Dialed {
    fn was_sent(&self, id: u64) -> bool {
        (self.first_id.load(Ordering::SeqCst)..=self.last_id.load(Ordering::SeqCst)).contains(&id)
    }
}

impl FrameReceiver for Receiver {
    fn receive(&mut self) -> BoxFuture<'_, io::Result<Vec<Frame>>> {
        let Receiver { dialed, reassembly } = self;
        Box::pin(async move {
            let mut opened = Vec::new();
            let mut take = |segment: &mut [u8], _: &RecvMeta| {
                let frame =
                    dialed.session.open_segment(segment, reassembly, |it| dialed.was_sent(it));
                opened.extend(frame.transpose());
            };
            let batch = poll_fn(|it| dialed.socket.poll_batch::<CLIENT_BATCH_SIZE>(it, &mut take));
            tokio::select! {
                biased;
                received = batch => received.map(drop)?,
                _ = dialed.socket.0.ready(Interest::ERROR) => {
                    return Err(io::ErrorKind::ConnectionRefused.into());
                }
            }
            opened.into_iter().collect()
        })
    }
}
