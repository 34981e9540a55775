//! Small reads over UDP, for a crowd of quiet clients.
//!
//! Such clients share no packets, so over TLS each call costs a server a socket, a task, a wake-up and an
//! acknowledgement of its own. Here the calls of all clients arrive at one port, and are taken in batches.
//!
//! A caller asks for a [`Ticket`] over its TLS connection: a random id and a fresh key. The server keeps both in
//! its [`Tickets`], with the credential and the address that the connection proved. A caller repeats a call that
//! is not answered, so only [reads](tidewater_protocol::Method::may_go_by_datagram) go this way, and writes
//! that are never repeated here (`server/port/writes.rs`).
//!
//! `packet` is the format. `tickets` and `replies` are the server's end, and `session` is the caller's. None of those
//! has a socket inside; `socket` says what a platform provides. `channel`, `repeats` and `windows` are a client's use of a socket,
//! and `link/datagrams.rs` chooses between that and the connection. See docs/running/security.md and journal/datagrams.md.

mod channel;
mod direct;
mod packet;
mod repeats;
mod replay_window;
mod replies;
mod session;
mod socket;
#[cfg(test)]
mod tests;
mod tickets;
mod windows;

pub(crate) use channel::{Channel, Ending, Event, OpenCall, Outgoing};
pub use direct::{Direct, SentRead};
pub(crate) use packet::first_packet_bytes;
pub use packet::{Answer, CallRef, Calls, LOTS, News, Outcome, PACKET_BYTES, PacketKind, peek};
pub(crate) use repeats::{Schedule, Signs, Step};
pub use replies::{MAX_REPLY_BYTES, Replies};
pub use session::{CallPacket, Opened, Session, Ticket};
pub use socket::{DatagramSocket, Source, Take};
pub use tickets::{Caller, GetTicket, Rejection, Tickets};
