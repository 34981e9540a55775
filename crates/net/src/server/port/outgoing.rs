//! The replies of one round. Its buffers are used again, so a reply allocates nothing.

use std::time::Duration;

use serde::Serialize;
use tidewater_protocol::codec;

use super::Progress;
use super::backlog::CROWDED_WAIT;
use super::handover::CROWDED_CALLS;
use super::packets::Packets;
use crate::Line;
use crate::datagram::{Caller, DatagramSocket, News, Replies, Source};

/// This many bytes take about as long to copy, seal and send as one that has to be encoded first. A guess.
const COPIED_BYTES_PER_ENCODED: usize = 4;

/// In a crowd a call waits this many times as long before it is handed over, since handlers take their time from consensus.
const CROWDED_TIMEOUT_FACTOR: u32 = 10;

/// Who has made a call, and from where.
#[derive(Clone)]
pub struct ReplyTo {
    pub caller: Caller,
    pub source: Source,
    /// The user that the caller's credential is bound to, if any.
    pub uid: Option<u32>,
    /// Whose turn it takes: that user's, or the one named by a caller who speaks for any.
    pub share: u32,
    /// Whether its packet waited long, in the backlog or for a confirmation.
    pub is_crowded: bool,
}

impl ReplyTo {
    /// A long wait among many `calls` shows a crowd, wherever the queue is. A handler would only start the call afresh, at a
    /// higher cost. A long wait among few is for a peer that is away, and must not make the caller take the cluster for busy.
    pub fn handle_wait(&mut self, waited: Duration, calls: usize) {
        self.is_crowded |= waited >= CROWDED_WAIT && calls >= CROWDED_CALLS;
    }

    /// How much of a wait counts toward a timeout.
    pub fn discount(&self, waited: Duration) -> Duration {
        if self.is_crowded { waited / CROWDED_TIMEOUT_FACTOR } else { waited }
    }

    pub fn is(&self, other: &ReplyTo) -> bool {
        self.source == other.source && self.caller.ticket() == other.caller.ticket()
    }
}

/// The place for the reply to one call.
pub struct Reply<'a> {
    place: Place<'a>,
    /// The connection on which the caller got its ticket.
    pub line: &'a Line,
    /// Whether the call has come before, and so should not be counted again.
    pub is_repeat: bool,
    /// The caller's address.
    pub machine: std::net::IpAddr,
}

enum Place<'a> {
    Record(&'a mut Replies, u64),
    Draft(&'a mut Vec<u8>),
}

impl Reply<'_> {
    /// A place that only appends to `bytes`, for a reply that must wait or is part of another.
    pub fn draft<'b>(&'b self, bytes: &'b mut Vec<u8>) -> Reply<'b> {
        Reply { place: Place::Draft(bytes), ..*self }
    }

    /// Encodes `reply`, which must be of the call's reply type.
    pub fn send(self, reply: &impl Serialize) -> Progress {
        self.send_with_tail(reply, &[])
    }

    /// The same for a reply whose last field is encoded already. `head` has the others, none of which may need a trailer.
    pub fn send_with_tail(self, head: &impl Serialize, tail: &[u8]) -> Progress {
        let mut len = 0;
        let mut write = |bytes: &mut Vec<u8>| {
            let start = bytes.len();
            codec::encode_message_into(head, bytes);
            len = bytes.len() - start + tail.len() / COPIED_BYTES_PER_ENCODED;
            bytes.extend_from_slice(tail);
        };
        match self.place {
            Place::Record(replies, id) => replies.reply(id, write),
            Place::Draft(bytes) => write(bytes),
        }
        Progress::Answered(len)
    }
}

#[derive(Default)]
pub struct Outgoing {
    pub news: News,
    /// Those for one caller, until they are sealed.
    pub replies: Replies,
    pub trains: Packets,
}

impl Outgoing {
    pub fn reply<'a>(&'a mut self, to: &'a ReplyTo, id: u64, is_repeat: bool) -> Reply<'a> {
        let (line, machine) = (to.caller.line(), to.caller.machine());
        Reply { place: Place::Record(&mut self.replies, id), line, is_repeat, machine }
    }

    /// All replies since the last seal must be for this caller.
    pub fn seal(&mut self, to: &ReplyTo) {
        let news = News { is_crowded: to.is_crowded, ..self.news };
        self.replies.seal(&to.caller, news, |train| self.trains.push(to.source, train));
    }

    pub fn send(&mut self, socket: &dyn DatagramSocket) {
        if self.trains.iter().next().is_some() {
            socket.send_all(&Vec::from_iter(self.trains.iter()));
            self.trains.clear();
        }
    }
}
