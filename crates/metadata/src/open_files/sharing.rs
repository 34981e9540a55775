//! How a thread of the read port tells its set of [slots](super::slots). It has no socket or timer of its own.
//!
//! An open waits for its name to reach a majority, so names go only to the peers that have answered last. A wake-up costs
//! a peer as much as many names, so those of a crowd leave together, or with the next ask. Nobody waits for an emptied slot:
//! those go to the whole set in full packets, and a node that misses one finds out when it asks for serials.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use tidewater_net::{Line, PeerCall};
use tidewater_protocol::noted::Noted;
use tidewater_protocol::{FileId, Method, NodeId, Role, codec};
use tokio::time::Instant;

use super::slots::{Filled, ShareSlots};
use crate::node::Node;

/// So many fit a packet, at 43 bytes each at most.
const SLOTS_PER_CALL: usize = 24;

/// The names of a crowd wait this long at most, until the port looks for the cold rows of their round. With a whole round's
/// wait, the slowest 1% of opens took 3.5 ms longer than those of `stat`, and missed their bound.
const CROWD_DELAY: Duration = Duration::from_micros(400);

/// Names that too few have taken by then go to all other peers, once. As for an ask, a read then still ends within 10 ms.
const REPEAT_AFTER: Duration = Duration::from_millis(3);

/// The port has left a call to its handler by then, even in a crowd.
const FORGET_AFTER: Duration = Duration::from_secs(1);

/// Emptied slots are told no more often than this, unless they fill a packet. It is short beside the rest of a name.
const EMPTIED_PERIOD: Duration = Duration::from_millis(20);

/// The ids of these calls lie above those of asks, and below the bits that a packet gives to the epoch. This one is for
/// calls whose reply is of no interest.
const FIRST_ID: u64 = 1 << 46;

pub struct Sharing {
    node: Arc<Node>,
    now: Instant,
    /// The others of this node's set, the last to answer first, and how many of them make a majority with this node.
    peers: Vec<NodeId>,
    needed: usize,
    /// The batch that has yet to leave, and when it must.
    names: Vec<Filled>,
    leaves_at: Option<Instant>,
    /// Those that have left, oldest first, and the id of the first.
    sent: VecDeque<Sent>,
    first_sent: u64,
    /// The id of the first that is too young to be repeated.
    first_young: u64,
    emptied: Vec<Filled>,
    emptied_at: Instant,
    calls: VecDeque<PeerCall>,
}

/// The batch that a name is in.
#[derive(Clone, Copy)]
pub struct Batch(u64);

struct Sent {
    left: Instant,
    /// Nothing once it has been repeated, or has reached enough peers.
    message: Option<Bytes>,
    takers: SmallVec<[NodeId; 2]>,
}

impl Sharing {
    pub fn new(node: Arc<Node>) -> Sharing {
        let (peers, names, sent, emptied, calls) = Default::default();
        let now = Instant::now();
        Sharing {
            node,
            now,
            peers,
            needed: usize::MAX,
            names,
            leaves_at: None,
            sent,
            first_sent: FIRST_ID + 1,
            first_young: FIRST_ID + 1,
            emptied,
            emptied_at: now,
            calls,
        }
    }

    pub fn set_members(&mut self, set: Vec<NodeId>) {
        // A node that has left its set is no part of any majority.
        self.needed = if set.is_empty() { usize::MAX } else { set.len() / 2 };
        self.peers = set.into_iter().filter(|&it| it != self.node.id).collect();
    }

    pub fn handle_time(&mut self, now: Instant) {
        self.now = now;
        while let Some(sent) = self.sent.get_mut((self.first_young - self.first_sent) as usize)
            && now - sent.left >= REPEAT_AFTER
        {
            if let Some(message) = sent.message.take() {
                self.call(self.first_young, &message, usize::MAX);
            }
            self.first_young += 1;
        }
        while self.sent.pop_front_if(|it| now - it.left >= FORGET_AFTER).is_some() {
            self.first_sent += 1;
        }
    }

    /// Takes a client's note. If its slot has taken `file`, this returns the batch to wait for.
    pub fn take_note(
        &mut self,
        caller: (&Role, &Line),
        head: &Noted<()>,
        file: Option<FileId>,
        is_of_crowd: bool,
    ) -> Option<Batch> {
        let filled = self.node.take_note(caller, head.note, file, self.now);
        if head.was_filled {
            let mut emptied = filled;
            emptied.file = None;
            self.emptied.push(emptied);
        }
        filled.file?;
        if self.names.len() == SLOTS_PER_CALL {
            self.send_names();
        }
        self.names.push(filled);
        let due = if is_of_crowd { self.now + CROWD_DELAY } else { self.now };
        self.leaves_at = Some(self.leaves_at.map_or(due, |it| it.min(due)));
        Some(Batch(self.first_sent + self.sent.len() as u64))
    }

    pub fn has_majority(&self, Batch(id): Batch) -> bool {
        let sent = id.checked_sub(self.first_sent).and_then(|it| self.sent.get(it as usize));
        sent.map_or(0, |it| it.takers.len()) >= self.needed
    }

    /// When a call that waits for a majority is worth another look, even if no peer answers.
    pub fn next_look(&self) -> Instant {
        self.leaves_at.unwrap_or(self.now + REPEAT_AFTER)
    }

    /// An ask is leaving, so the peers wake up anyway.
    pub fn handle_ask(&mut self) {
        self.leaves_at = self.leaves_at.map(|_| self.now);
    }

    pub fn poll_call(&mut self) -> Option<PeerCall> {
        if self.leaves_at.is_some_and(|it| it <= self.now) {
            self.send_names();
        }
        let is_due = !self.emptied.is_empty() && self.now - self.emptied_at >= EMPTIED_PERIOD;
        if is_due || self.emptied.len() >= SLOTS_PER_CALL {
            let slots = self.emptied.drain(..self.emptied.len().min(SLOTS_PER_CALL)).collect();
            self.call(FIRST_ID, &codec::encode_message(&ShareSlots(slots)), usize::MAX);
            self.emptied_at = self.now;
        }
        self.calls.pop_front()
    }

    /// Takes a peer's reply to any call of the port's, and says whether the call was one of these.
    pub fn handle_reply(&mut self, from: NodeId, id: u64) -> bool {
        let place = self.peers.iter().position(|&it| it == from);
        // All peers answer that one, the slowest last.
        let Some(place) = place.filter(|_| id != FIRST_ID) else { return id >= FIRST_ID };
        self.peers[..=place].rotate_right(1);
        let sent = id.checked_sub(self.first_sent).and_then(|it| self.sent.get_mut(it as usize));
        if let Some(sent) = sent.filter(|it| !it.takers.contains(&from)) {
            sent.takers.push(from);
            sent.message.take_if(|_| sent.takers.len() >= self.needed);
        }
        id >= FIRST_ID
    }

    fn send_names(&mut self) {
        let message = codec::encode_message(&ShareSlots(std::mem::take(&mut self.names)));
        self.call(self.first_sent + self.sent.len() as u64, &message, self.needed);
        self.sent.push_back(Sent {
            left: self.now,
            message: Some(message),
            takers: SmallVec::new(),
        });
        self.leaves_at = None;
    }

    fn call(&mut self, id: u64, message: &Bytes, peers: usize) {
        let call = |&to| PeerCall { to, id, method: Method::ShareSlots, message: message.clone() };
        self.calls.extend(self.peers.iter().take(peers).map(call));
    }
}
