//! Small reads over datagrams, for a crowd of quiet clients.
//!
//! Such clients share no packets, so over connections each call costs a server a socket, a task, a
//! wake-up and an acknowledgement of its own. Here the calls of all clients arrive at a few ports,
//! are taken in batches, and leave no state behind. See journal/datagrams.md.
//!
//! A client earns a [`Ticket`] by connecting once, and the ticket outlives the connection. A datagram
//! may be lost or repeated, so only [reads](tidewater_protocol::Method::may_go_by_datagram) are sent this way.
//! One that does not fit, or stays unanswered after a few repeats, goes over the connection.
//!
//! This file says what a platform provides. `channel` is the caller's end, and `server/port.rs` the other.

mod channel;

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

pub(crate) use channel::Channel;
use tidewater_protocol::Role;

use crate::{Frame, FrameReceiver};

/// The longest call, which leaves room for a ticket in one packet.
pub(crate) const MAX_CALL_BYTES: usize = 900;

/// The longest reply, some 500 entries of a listing. It leaves as one burst of up to 32 packets with
/// no congestion control, and is lost if any of them is. The number is a guess.
pub(crate) const MAX_REPLY_BYTES: usize = 36 << 10;

/// A server's leave to send it datagrams, in the role that was proven to it.
pub trait Ticket: Send {
    /// Opens a socket to that server. The receiver fails once the server is known to be gone, or
    /// no longer takes the ticket.
    fn open(self: Box<Self>) -> io::Result<(Arc<dyn DatagramSender>, Box<dyn FrameReceiver>)>;
}

/// The sending half of a client's socket.
pub trait DatagramSender: Send + Sync {
    /// Sends one frame, without waiting. Frames that differ must have different ids.
    fn send(&self, frame: &Frame) -> io::Result<()>;
}

/// One of the sockets that share a server's datagrams between them.
pub trait DatagramPort: Send {
    /// Adds a batch of what has arrived to `into`. Nothing that lacks a good ticket is among it.
    /// It may first let the thread sleep for a moment, so that the batch is larger.
    fn poll_receive(&mut self, context: &mut Context<'_>, into: &mut Vec<Datagram>) -> Poll<()>;
}

/// A frame that has arrived at a [`DatagramPort`].
pub struct Datagram {
    /// What its sender has proven itself to be.
    pub role: Arc<Role>,
    /// The call or the ping.
    pub frame: Frame,
    /// For how long it lay in the socket.
    pub queued_for: Duration,
    /// Where the answer goes.
    pub responder: Box<dyn Responder>,
}

/// The way back to the sender of one [`Datagram`].
pub trait Responder: Send {
    /// Sends the answer, without waiting. It may be lost.
    fn respond(self: Box<Self>, frame: &Frame);
}
