//! The replies of one round. Its buffers are used again, so a reply allocates nothing.

use serde::Serialize;
use tidewater_protocol::codec;

use super::Progress;
use crate::datagram::{Caller, DatagramSocket, News, Replies, Source};

/// Who has made a call, and from where.
#[derive(Clone)]
pub struct ReplyTo {
    pub caller: Caller,
    pub source: Source,
}

impl ReplyTo {
    pub fn is(&self, other: &ReplyTo) -> bool {
        self.source == other.source && self.caller.ticket() == other.caller.ticket()
    }

    /// The user that the caller's credential is bound to, if any.
    pub fn uid(&self) -> Option<u32> {
        self.caller.role().user().map(|user| user.uid)
    }
}

/// The place for the reply to one call.
pub struct Reply<'a> {
    replies: &'a mut Replies,
    id: u64,
}

impl Reply<'_> {
    /// Encodes `reply`, which must be of the call's reply type.
    pub fn send(self, reply: &impl Serialize) -> Progress {
        let mut len = 0;
        self.replies.reply(self.id, |bytes| {
            let start = bytes.len();
            codec::encode_message_into(reply, bytes);
            len = bytes.len() - start;
        });
        Progress::Answered(len)
    }
}

#[derive(Default)]
pub struct Outgoing {
    pub news: News,
    /// Those for one caller, until they are sealed.
    pub replies: Replies,
    sealed: Vec<u8>,
    /// Where each train of packets goes, and where it ends in `sealed`.
    trains: Vec<(Source, usize)>,
}

impl Outgoing {
    pub fn reply(&mut self, id: u64) -> Reply<'_> {
        Reply { replies: &mut self.replies, id }
    }

    /// All replies since the last seal must be for this caller.
    pub fn seal(&mut self, to: &ReplyTo) {
        self.replies.seal(&to.caller, self.news, |packets| {
            self.sealed.extend_from_slice(packets);
            self.trains.push((to.source, self.sealed.len()));
        });
    }

    pub fn push_packets(&mut self, to: Source, packets: &[u8]) {
        self.sealed.extend_from_slice(packets);
        self.trains.push((to, self.sealed.len()));
    }

    /// What cannot be sent is lost, like any datagram.
    pub fn send(&mut self, socket: &dyn DatagramSocket) {
        let mut start = 0;
        for (to, end) in self.trains.drain(..) {
            drop(socket.send(&to, &self.sealed[std::mem::replace(&mut start, end)..end]));
        }
        self.sealed.clear();
    }
}
