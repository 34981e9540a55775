//! What a platform provides for datagrams.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::BorrowedFd;
use std::task::{Context, Poll};

/// Is given each packet that has arrived. It must not receive from any socket itself.
pub type Take<'a> = &'a mut dyn FnMut(&mut [u8], Source);

/// A UDP socket. Packets may be lost, repeated, overtaken or forged.
pub trait DatagramSocket: Send + Sync {
    /// The number of its port.
    fn port(&self) -> u16;

    /// Sends packets without waiting. All but the last have [`PACKET_BYTES`](super::PACKET_BYTES).
    fn send(&self, to: &Source, packets: &[u8]) -> io::Result<()>;

    /// Sends many callers their packets. What cannot be sent is lost, like any datagram.
    fn send_all(&self, trains: &[(Source, &[u8])]) {
        trains.iter().for_each(|(to, packets)| drop(self.send(to, packets)));
    }

    /// Takes one batch of what has arrived, and counts its packets. It never waits, and any thread may call it.
    fn try_receive(&self, take: Take<'_>) -> io::Result<usize>;

    /// The same for a task, which is woken when more arrives. Only the task that has polled last is woken.
    fn poll_receive(&self, context: &mut Context<'_>, take: Take<'_>) -> Poll<io::Result<usize>>;

    /// What a thread can wait on. A simulated socket has none.
    fn fd(&self) -> Option<BorrowedFd<'_>>;
}

/// Where a packet came from, and so where its reply goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Source {
    /// The other end.
    pub address: SocketAddr,
    /// Which of this machine's addresses the packet went to. Its reply must come from the same one.
    pub own: Option<IpAddr>,
}

impl From<SocketAddr> for Source {
    fn from(address: SocketAddr) -> Source {
        Source { address, own: None }
    }
}
