//! A read's shortest way: straight to a channel that is known to work, with one timer and no repeats.
//!
//! A caller who has thousands of quiet clients finds each one's link cold in the processor's cache, and nearly every read is
//! answered long before the link would have anything to do. Any other read is finished by [`Peer::finish_read`](crate::Peer::finish_read).

use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tidewater_buffers::prefetch;
use tidewater_protocol::{Call, codec};
use tokio::time::Instant;

use super::{Channel, News, OpenCall, Outgoing};

/// A link's channel, good until the link has a reason to doubt it.
#[derive(Clone)]
pub struct Direct {
    channel: Arc<Channel>,
    doubts: u32,
}

/// A read that has left by datagram, or waits for its turn to. Dropping it gives it up.
pub struct SentRead(pub(crate) OpenCall);

impl Direct {
    pub(crate) fn new(channel: Arc<Channel>) -> Direct {
        Direct { doubts: channel.doubts(), channel }
    }

    /// Starts to load the channel into the processor's cache.
    pub fn prefetch(&self) {
        prefetch(&*self.channel);
    }

    /// Sends a read for the user `uid`, unless the link has to choose its way.
    pub fn send<C: Call>(
        self,
        call: &C,
        uid: u32,
        now: Instant,
        deadline: Instant,
    ) -> Option<SentRead> {
        assert!(C::METHOD.may_go_by_datagram(), "it may be repeated");
        let read = Outgoing::read(C::METHOD as u8, codec::encode_message(call), uid);
        let read = Outgoing { doubts: Some(self.doubts), deadline: Some(deadline), ..read };
        self.channel.call(read, now).map(SentRead)
    }
}

impl SentRead {
    /// From when on it may have to be repeated. Nothing if it has not left yet.
    pub fn repeat_at(&self) -> Option<Instant> {
        Some(self.0.sent? + self.0.timeout)
    }

    /// How long nearly all answers on its channel have lately taken.
    pub fn usual_wait(&self) -> Duration {
        self.0.channel.usual_wait().unwrap_or_default()
    }

    /// The reply and when it came, if it brings no other `news`. After anything else the read is still open.
    pub fn poll_plain_reply<C: Call>(
        &self,
        context: &mut Context<'_>,
        news: &News,
    ) -> Poll<Option<(C::Reply, Instant)>> {
        let Some((frame, came)) = ready!(self.0.poll_plain_reply(context, news)) else {
            return Poll::Ready(None);
        };
        let reply = codec::decode_message(&frame.message).map_err(|_| self.0.put_back(frame));
        Poll::Ready(reply.ok().map(|reply| (reply, came)))
    }
}
