//! The real sockets for datagrams.

use std::cell::RefCell;
use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::OnceLock;
use std::task::{Context, Poll, ready};

use nix::cmsg_space;
use nix::libc::{in_addr, in_pktinfo, in6_addr, in6_pktinfo};
use nix::sys::socket::{
    ControlMessage, MsgFlags, MultiHeaders, SockaddrStorage, sendmmsg, setsockopt, sockopt,
};
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;

use crate::datagram::{DatagramSocket, PACKET_BYTES, Source, Take, first_packet_bytes};

/// What a socket asks for: some 10,000 calls. The kernel gives no more than `net.core.rmem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

/// The kernel may join the packets of one sender into a message of up to this size.
const MESSAGE_BYTES: usize = 64 << 10;

thread_local! {
    /// Shared by all sockets, so that an idle one holds no memory.
    static MESSAGES: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

fn with_room<R>(messages: usize, receive: impl FnOnce(&mut [u8]) -> R) -> R {
    MESSAGES.with_borrow_mut(|room| {
        if room.len() < messages * MESSAGE_BYTES {
            *room = vec![0; messages * MESSAGE_BYTES];
        }
        receive(room)
    })
}

fn bind(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket =
        socket2::Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    // With port 0, the kernel would hand out a port that another such socket has.
    socket.set_reuse_port(address.port() != 0)?;
    socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// tokio's own `UdpSocket` also watches for room to write, so each packet sent would be an event.
#[allow(unsafe_code, reason = "tokio has no safe way to watch a socket only for reading")]
fn watch(udp: UdpSocket, runtime: &Handle) -> io::Result<AsyncFd<UdpSocket>> {
    let _inside = runtime.enter();
    // SAFETY: a `UdpSocket` owns its descriptor and never replaces it.
    Ok(unsafe { AsyncFd::register_with_interest(udp, Interest::READABLE) }?)
}

/// A socket that is not ready has received nothing, or has lost what was to be sent.
fn unless_would_block<T: Default>(result: io::Result<T>) -> io::Result<T> {
    result.or_else(|it| if it.kind() == ErrorKind::WouldBlock { Ok(T::default()) } else { Err(it) })
}

/// A server's socket. The kernel shares the callers out among those with the same address.
pub struct Bound {
    udp: UdpSocket,
    port: u16,
    /// Only then must a reply name the address that its call came to, which costs the kernel a look-up.
    has_any_address: bool,
    offload: UdpSocketState,
    runtime: Handle,
    /// Only once a task has polled it. Otherwise each packet for a thread of its own would wake the runtime too.
    watched: OnceLock<io::Result<AsyncFd<UdpSocket>>>,
}

impl Bound {
    pub fn new(address: SocketAddr, runtime: Handle) -> io::Result<Bound> {
        let udp = bind(address)?;
        let (port, offload) = (udp.local_addr()?.port(), UdpSocketState::new((&udp).into())?);
        let has_any_address = address.ip().is_unspecified();
        // `offload` asks for notes with each packet that nothing here reads. One socket that wants the time of arrival makes the
        // kernel read the clock for every packet of the machine. It does no harm if they stay on.
        _ = setsockopt(&udp, sockopt::ReceiveTimestampns, &false);
        _ = setsockopt(&udp, sockopt::IpRecvTos, &false);
        if !has_any_address {
            _ = setsockopt(&udp, sockopt::Ipv4PacketInfo, &false);
        }
        Ok(Bound { udp, port, has_any_address, offload, runtime, watched: OnceLock::new() })
    }

    /// Sends single packets from the address `own` in one system call, and counts those before the first that failed.
    fn send_singles(&self, own: Option<IpAddr>, packets: &[(Source, &[u8])]) -> usize {
        let (v4, v6);
        let (control, room) = match own {
            None => (None, None),
            Some(IpAddr::V4(own)) => {
                let own = in_addr { s_addr: own.to_bits().to_be() };
                v4 = in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: own, ipi_addr: own };
                (Some(ControlMessage::Ipv4PacketInfo(&v4)), Some(cmsg_space!(in_pktinfo)))
            }
            Some(IpAddr::V6(own)) => {
                v6 = in6_pktinfo { ipi6_ifindex: 0, ipi6_addr: in6_addr { s6_addr: own.octets() } };
                (Some(ControlMessage::Ipv6PacketInfo(&v6)), Some(cmsg_space!(in6_pktinfo)))
            }
        };
        let parts = packets.iter().map(|(to, it)| ([IoSlice::new(it)], Some(to.address.into())));
        let (slices, addresses): (Vec<_>, Vec<Option<SockaddrStorage>>) = parts.unzip();
        let (fd, mut headers) =
            (self.udp.as_raw_fd(), MultiHeaders::preallocate(packets.len(), room));
        let sent =
            sendmmsg(fd, &mut headers, &slices, addresses, control.as_slice(), MsgFlags::empty());
        sent.map_or(0, Iterator::count)
    }
}

impl DatagramSocket for Bound {
    fn port(&self) -> u16 {
        self.port
    }

    fn send(&self, to: &Source, packets: &[u8]) -> io::Result<()> {
        packets.chunks(PACKET_BYTES * self.offload.max_gso_segments()).try_for_each(|contents| {
            let (destination, src_ip, segment_size) = (to.address, to.own, Some(PACKET_BYTES));
            let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip };
            unless_would_block(self.offload.try_send((&self.udp).into(), &transmit))
        })
    }

    /// A longer train goes by itself, so that the kernel can carry it as one piece.
    fn send_all(&self, trains: &[(Source, &[u8])]) {
        let runs =
            trains.chunk_by(|a, b| a.0.own == b.0.own && a.1.len().max(b.1.len()) <= PACKET_BYTES);
        for mut run in runs {
            while let [(first, _), _, ..] = run {
                run = &run[self.send_singles(first.own, run).max(1)..];
            }
            run.iter().for_each(|(to, packets)| drop(self.send(to, packets)));
        }
    }

    fn try_receive(&self, take: Take<'_>) -> io::Result<usize> {
        with_room(BATCH_SIZE, |room| {
            let mut buffers = room.chunks_mut(MESSAGE_BYTES).map(IoSliceMut::new);
            let mut buffers = [(); BATCH_SIZE].map(|()| buffers.next().expect("there is room"));
            let mut metas = [RecvMeta::default(); BATCH_SIZE];
            let received = self.offload.recv((&self.udp).into(), &mut buffers, &mut metas);
            let mut packets = 0;
            for (buffer, meta) in buffers.iter_mut().zip(&metas[..unless_would_block(received)?]) {
                for packet in buffer[..meta.len].chunks_mut(meta.stride.max(1)) {
                    take(
                        packet,
                        Source {
                            address: meta.addr,
                            own: meta.dst_ip.filter(|_| self.has_any_address),
                        },
                    );
                    packets += 1;
                }
            }
            Ok(packets)
        })
    }

    fn poll_receive(&self, context: &mut Context<'_>, take: Take<'_>) -> Poll<io::Result<usize>> {
        let watched = self.watched.get_or_init(|| watch(self.udp.try_clone()?, &self.runtime));
        let watched = watched.as_ref().map_err(io::Error::kind)?;
        loop {
            let mut readiness = ready!(watched.poll_read_ready(context))?;
            match self.try_receive(take)? {
                0 => readiness.clear_ready(),
                packets => return Poll::Ready(Ok(packets)),
            }
        }
    }

    fn fd(&self) -> Option<BorrowedFd<'_>> {
        Some(self.udp.as_fd())
    }
}

/// A client's socket. It is connected, so the kernel keeps its route and drops what others send to it.
pub struct Dialed {
    watched: AsyncFd<UdpSocket>,
    server: Source,
    port: u16,
}

impl Dialed {
    pub fn new(server: SocketAddr, runtime: &Handle) -> io::Result<Dialed> {
        let udp = bind((own_address(server.ip()), 0).into())?;
        udp.connect(server)?;
        // A train then comes in one piece. A kernel that cannot do this hands over its packets one by one.
        _ = setsockopt(&udp, sockopt::UdpGroSegment, &true);
        let port = udp.local_addr()?.port();
        Ok(Dialed { watched: watch(udp, runtime)?, server: server.into(), port })
    }
}

/// An address has some 28,000 ports to give out, and unlike TCP's they are not shared between servers.
/// That is too few for a crowd on the servers' own machine, so there each client takes an address of its own.
fn own_address(server: IpAddr) -> IpAddr {
    match server {
        IpAddr::V4(server) if server.is_loopback() => {
            Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1).into()
        }
        IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    }
}

impl DatagramSocket for Dialed {
    fn port(&self) -> u16 {
        self.port
    }

    fn send(&self, _: &Source, packets: &[u8]) -> io::Result<()> {
        let send = |packet| unless_would_block(self.watched.get_ref().send(packet)).map(drop);
        packets.chunks(PACKET_BYTES).try_for_each(send)
    }

    fn try_receive(&self, take: Take<'_>) -> io::Result<usize> {
        with_room(1, |room| {
            let len = unless_would_block(self.watched.get_ref().recv(room))?;
            let (mut rest, mut packets) = (&mut room[..len], 0);
            while !rest.is_empty() {
                let packet;
                (packet, rest) = rest.split_at_mut(first_packet_bytes(rest));
                take(packet, self.server);
                packets += 1;
            }
            Ok(packets)
        })
    }

    fn poll_receive(&self, context: &mut Context<'_>, take: Take<'_>) -> Poll<io::Result<usize>> {
        ready!(self.watched.poll_read_ready(context))?.clear_ready();
        Poll::Ready(self.try_receive(take))
    }

    fn fd(&self) -> Option<BorrowedFd<'_>> {
        Some(self.watched.as_fd())
    }
}
