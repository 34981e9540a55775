//! Whether a call that takes long is only waiting its turn behind bytes that are moving.
//!
//! Pongs cannot tell that, since a server whose disk hangs still sends them. Nor may all bytes count,
//! or a call that is stuck would be waited for as long as others kept its connection busy. So bytes
//! count only while they may be the call's own, or ahead of it.

use tokio::time::Instant;

use crate::{Frame, FrameKind};

/// Answers come in the order in which they are ready, so this many later calls may get ahead of one.
const MAX_OVERTAKERS: u64 = 16;

/// What has lately moved on one connection.
#[derive(Default)]
pub struct Flow {
    /// When anything last came from the server.
    pub heard: Option<Instant>,
    /// When bytes of a payload did.
    received: Option<Instant>,
    /// When the server last said that bytes were reaching it.
    delivered: Option<Instant>,
    /// The server has read every frame up to this id.
    read_up_to: u64,
    /// How many calls have been answered.
    answers: u64,
}

/// A call's place in the queues of its connection.
#[derive(Clone, Copy)]
pub struct Place {
    id: u64,
    /// It is overtaken once the connection has had this many answers.
    answers: u64,
}

impl Flow {
    /// Notes a batch that has arrived. An empty one is a stretch of a long frame.
    pub fn handle(&mut self, frames: &[Frame], now: Instant) {
        self.heard = Some(now);
        if frames.is_empty() || frames.iter().any(|frame| !frame.payload.is_empty()) {
            self.received = Some(now);
        }
        for frame in frames {
            match frame.kind {
                FrameKind::Pong if frame.id == 0 => self.delivered = Some(now),
                FrameKind::Reply | FrameKind::RpcError => self.answers += 1,
                _ => {}
            }
            self.read_up_to = self.read_up_to.max(frame.id);
        }
    }

    /// The place of the call `id`, which is the last of `open_calls`.
    pub fn place(&self, id: u64, open_calls: usize) -> Place {
        Place { id, answers: self.answers + open_calls as u64 + MAX_OVERTAKERS }
    }

    /// When bytes last moved that may be the call's own, or ahead of it.
    pub fn moved(&self, place: Place) -> Option<Instant> {
        let out = self.delivered.filter(|_| self.read_up_to < place.id);
        out.max(self.received.filter(|_| self.answers < place.answers))
    }
}

#[test]
fn bytes_count_for_a_call_only_until_it_is_overtaken() {
    let (mut flow, now) = (Flow::default(), Instant::now());
    let place = flow.place(5, 1);
    flow.handle(&[Frame::empty(FrameKind::Pong, 4)], now);
    assert_eq!(flow.moved(place), None);
    flow.handle(&[Frame::empty(FrameKind::Pong, 0)], now);
    assert_eq!(flow.moved(place), Some(now));
    flow.handle(&[Frame::empty(FrameKind::Pong, 6)], now);
    assert_eq!(flow.moved(place), None);
    for later in 0..=MAX_OVERTAKERS {
        flow.handle(&[], now);
        assert_eq!(flow.moved(place), Some(now));
        flow.handle(&[Frame::empty(FrameKind::Reply, 7 + later)], now);
    }
    assert_eq!(flow.moved(place), None);
}
