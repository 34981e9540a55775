//! What a machine, real or simulated, has to provide.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tidewater_protocol::{Date, PrimaryEpoch, Role, RpcError, Serial};
use tokio::time::Instant;

use crate::datagram::DatagramSocket;
use crate::{ClusterFile, JobTimes};

/// The largest encoded call or reply.
const MAX_MESSAGE_BYTES: usize = 16 << 20;

/// The largest raw payload: a block of 40 MiB, and room for its checksums.
pub const MAX_PAYLOAD_BYTES: usize = 41 << 20;

/// The threads of a node that run one kind of task. No task queues behind those of another pool, so a node that is only busy
/// does not fall silent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pool {
    /// Handlers, and all else that is not named below.
    Calls,
    /// The replicas' driver, and the connections between drivers.
    Consensus,
    /// TLS handshakes with dialers. Every task here is brief.
    Handshakes,
}

/// Tasks, wall time, randomness and connections. Monotonic time is `tokio::time`.
///
/// A platform has one credential, which it presents on every connection.
pub trait Platform: Send + Sync + 'static {
    /// Runs a task until it ends or the process does.
    fn spawn(&self, pool: Pool, task: BoxFuture<'static, ()>);

    /// For how long the threads of [`Pool::Calls`] have worked. It rises as they get through tasks, and not during one.
    fn busy_time(&self) -> Duration {
        Duration::ZERO
    }

    /// Runs work that may block, away from the threads that run tasks.
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>);

    /// The same for one of a series of like jobs. While those are brief, it may save the change of threads.
    fn spawn_timed(&self, _pool: Pool, _times: &JobTimes, work: Box<dyn FnOnce() + Send>) {
        self.spawn_blocking(work);
    }

    /// This machine's wall clock, which may jump either way.
    fn wall_time(&self) -> Date;

    /// A uniformly random number. On a real machine it is good enough for a key.
    fn random(&self) -> u64;

    /// Takes connections at `address` until the listener is dropped.
    fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;

    /// Connects to a node of this cluster. This may take forever, so the caller sets a timeout.
    ///
    /// It fails with [`RpcError::Untrusted`] if trying again is pointless, and otherwise with
    /// [`RpcError::Unreachable`].
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Connection, RpcError>>;

    /// Opens a socket for datagrams at a listener's `address`, or at another `port` there, where 0 means any.
    /// Sockets with the same port share what arrives.
    fn bind_datagrams(
        &self,
        _address: &str,
        _port: Option<u16>,
    ) -> io::Result<Arc<dyn DatagramSocket>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Opens a socket for datagrams to and from one server. To save a system call, only a new packet ends a poll of it.
    /// So whoever has taken one batch and still misses an answer must empty it with `try_receive`.
    fn dial_datagrams(&self, _server: SocketAddr) -> io::Result<Arc<dyn DatagramSocket>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// What this process's cluster file holds now, if it has one that can be read. It may block.
    fn reread_cluster_file(&self) -> Option<ClusterFile> {
        None
    }

    /// When the credentials that callers have shown expire, the soonest first, and for which roles.
    fn expiries(&self) -> Vec<(Date, String)> {
        Vec::new()
    }
}

/// A source of authenticated connections.
pub trait Listener: Send {
    /// The address that it is bound to.
    fn address(&self) -> String;

    /// How many clients may be connected at once.
    fn max_clients(&self) -> usize {
        crate::descriptors::MAX_CLIENTS
    }

    /// Waits for the next connection.
    fn accept(&mut self) -> BoxFuture<'_, Connection>;
}

/// A two-way stream of frames. Dropping both halves closes it.
pub struct Connection {
    /// What the other end has proven itself to be.
    pub role: Role,
    /// Where the other end is. Without that, there are no datagrams beside this connection.
    pub origin: Option<Origin>,
    /// The half that carries frames to the other end.
    pub sender: Box<dyn FrameSender>,
    /// The half that carries frames from the other end.
    pub receiver: Box<dyn FrameReceiver>,
}

/// The other end of a [`Connection`], as far as a ticket is tied to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    /// Its address.
    pub address: SocketAddr,
    /// The port at this end.
    pub own_port: u16,
    /// Its credential.
    pub serial: Serial,
    /// When that expires. Only a server keeps track.
    pub expires: Option<Instant>,
}

/// The sending half of a [`Connection`].
pub trait FrameSender: Send {
    /// Sends the frames in order, waiting while the other end is slow to read. It fails if that has stopped.
    fn send(&mut self, frames: Vec<Frame>) -> BoxFuture<'_, io::Result<()>>;
}

/// The receiving half of a [`Connection`].
pub trait FrameReceiver: Send {
    /// Waits for frames. A closed connection is an error.
    ///
    /// An empty batch says that a long frame is on its way, so the other end is alive.
    fn receive(&mut self) -> BoxFuture<'_, io::Result<Vec<Frame>>>;
}

/// The unit that a connection carries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// What the frame is for.
    pub kind: FrameKind,
    /// The method of a call or a notice, as on the wire, or an error's [class](RpcError::class).
    pub method: u8,
    /// Pairs an answer with its call. A dialer never uses one twice.
    pub id: u64,
    /// In a call or a notice, the epoch that its sender goes by.
    pub epoch: PrimaryEpoch,
    /// The encoded call, reply or failure.
    pub message: Bytes,
    /// Raw bytes that travel beside the message.
    pub payload: Bytes,
}

/// What a [`Frame`] is for. The numbers are those on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameKind {
    /// From the dialer: asks for a `Reply` or a `RpcError`.
    Call = 1,
    /// From the dialer: asks for nothing. From the server: news that nobody asked for.
    Notice = 2,
    /// From the dialer: asks for a `Pong`.
    Ping = 3,
    /// From the server: a call succeeded.
    Reply = 4,
    /// From the server: a call failed.
    RpcError = 5,
    /// From the server: a sign of life.
    Pong = 6,
}

impl Frame {
    /// A frame with no method, message or payload.
    pub(crate) fn empty(kind: FrameKind, id: u64) -> Frame {
        Frame {
            kind,
            method: 0,
            id,
            epoch: PrimaryEpoch(0),
            message: Bytes::new(),
            payload: Bytes::new(),
        }
    }

    /// The bytes in its message and its payload.
    pub fn size_bytes(&self) -> usize {
        self.message.len() + self.payload.len()
    }

    /// Refuses sizes that the other end would close the connection for.
    pub(crate) fn check_size(message_bytes: usize, payload_bytes: usize) -> Result<(), RpcError> {
        if message_bytes > MAX_MESSAGE_BYTES || payload_bytes > MAX_PAYLOAD_BYTES {
            return Err(RpcError::Malformed(format!(
                "a message of {message_bytes} bytes with a payload of {payload_bytes} is too large"
            )));
        }
        Ok(())
    }
}
