//! Datagrams: sealed packets that travel alone, so that each may be lost, repeated, cut short or overtaken.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tidewater_net::datagram::{DatagramSocket, PACKET_BYTES, Source, Take};
use tokio::time::sleep;

use super::connection::STALL_MS;
use super::machine::Machine;
use super::network::{Network, Trouble};
use super::process::Process;

/// The port of every listener.
pub const LISTENING_PORT: u16 = 1;

/// How many packets a socket holds, and how many one call takes.
const SOCKET_PACKETS: usize = 4096;
const BATCH_PACKETS: usize = 32;

const FIRST_ADDRESS: u32 = Ipv4Addr::new(10, 0, 0, 1).to_bits();

pub fn address_of(machine: &Machine) -> IpAddr {
    Ipv4Addr::from_bits(FIRST_ADDRESS + machine.index() as u32).into()
}

pub struct Socket {
    process: Arc<Process>,
    port: u16,
    inbox: Mutex<VecDeque<(Vec<u8>, SocketAddr)>>,
    reader: AtomicWaker,
}

impl Socket {
    pub fn new(process: Arc<Process>, port: u16) -> Arc<Socket> {
        Arc::new(Socket { process, port, inbox: Mutex::default(), reader: AtomicWaker::new() })
    }

    fn send_one(&self, to: &Machine, port: u16, mut packet: &[u8]) {
        let (from, world) = (&self.process.machine, to.world());
        world.trace().datagram(from, to, packet);
        let (mut delay, mut copies) = (Network::latency(from, to), 1);
        for trouble in world.network().troubles(from, to) {
            match trouble {
                Trouble::Cut | Trouble::NoDatagrams => return,
                Trouble::Loss(often) | Trouble::DatagramLoss(often) if world.chance(often) => {
                    return;
                }
                Trouble::Lag(lag) => delay += lag,
                Trouble::Stall(often) if world.chance(often) => delay += world.draw_ms(STALL_MS),
                Trouble::Duplication(often) if world.chance(often) => copies += 1,
                Trouble::Reset(often) if world.chance(often) => {
                    packet = &packet[..world.draw(0..=packet.len())];
                }
                _ => {}
            }
        }
        let Some(queued) = world.network().try_to_queue(from, to) else { return };
        let source = SocketAddr::new(address_of(from), self.port);
        for copy in 1..=copies {
            let (to, packet) = (to.clone(), packet.to_vec());
            tokio::spawn(async move {
                sleep(queued + delay * copy).await;
                // Nobody can tamper with what is sealed, so such a machine's calls are left to its connections.
                let process = to.process().filter(|_| !to.is_tampered_with());
                if let Some(socket) = process.and_then(|process| process.socket_at(port)) {
                    socket.arrive(packet, source);
                }
            });
        }
    }

    fn arrive(&self, packet: Vec<u8>, source: SocketAddr) {
        let mut inbox = self.inbox.lock();
        if inbox.len() < SOCKET_PACKETS {
            inbox.push_back((packet, source));
            self.reader.wake();
        }
    }
}

impl DatagramSocket for Socket {
    fn port(&self) -> u16 {
        self.port
    }

    fn send(&self, to: &Source, packets: &[u8]) -> io::Result<()> {
        let IpAddr::V4(ip) = to.address.ip() else { return Err(io::ErrorKind::Unsupported.into()) };
        let index = ip.to_bits().wrapping_sub(FIRST_ADDRESS) as usize;
        let machine = self.process.machine.world().machine_at(index);
        let machine = machine.ok_or(io::ErrorKind::HostUnreachable)?;
        self.process.spend(self.process.machine.time_per_datagram_byte() * packets.len() as u32);
        if self.process.try_step() {
            packets
                .chunks(PACKET_BYTES)
                .for_each(|it| self.send_one(&machine, to.address.port(), it));
        }
        Ok(())
    }

    fn try_receive(&self, take: Take<'_>) -> io::Result<usize> {
        let next = || self.inbox.lock().pop_front();
        let mut packets = 0;
        for (mut packet, source) in std::iter::from_fn(next).take(BATCH_PACKETS) {
            take(&mut packet, source.into());
            packets += 1;
        }
        Ok(packets)
    }

    fn poll_receive(&self, context: &mut Context<'_>, take: Take<'_>) -> Poll<io::Result<usize>> {
        self.reader.register(context.waker());
        match self.try_receive(take)? {
            0 => Poll::Pending,
            packets => Poll::Ready(Ok(packets)),
        }
    }

    fn fd(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}
