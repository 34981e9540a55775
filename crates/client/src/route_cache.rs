//! A read's first attempt, by the route that the last read took.
//!
//! Choosing a node, watching it and learning from its answer touch a dozen objects that a quiet client finds cold, and nearly
//! always come to the same result. So the [retry loop](crate::retry) leaves a route here whenever all has gone well, and any
//! change or failure takes it away. A read on that route is over if its reply comes soon and brings no news. Otherwise the retry
//! loop takes the attempt over, as if it had made it. See journal/a-light-client.md.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use tidewater_net::datagram::{Direct, News, SentRead};
use tidewater_protocol::{Call, GroupId, NodeId};
use tokio::time::{Instant, sleep_until};

use crate::Client;

/// Where the reads of one replica set go.
#[derive(Clone)]
pub(crate) struct CachedRoute {
    pub direct: Direct,
    pub node: NodeId,
    /// What the node said last, all of which the client has taken in.
    pub news: News,
    /// When the retry loop next has a chore to do, such as asking for the map.
    pub until: Instant,
}

/// A first attempt that is still open.
pub(crate) struct Begun {
    pub read: SentRead,
    pub node: NodeId,
    /// That of the node, when the route was cached.
    pub map_version: u64,
    pub began: Instant,
}

impl Client {
    /// Sends a read, if its set has a cached route.
    pub(crate) fn begin_read<C: Call>(
        &self,
        group: GroupId,
        call: &C,
        deadline: Instant,
    ) -> Option<(Begun, News)> {
        if self.overtakes_reads || self.shared.backoff.has_failures() {
            return None;
        }
        let began = Instant::now();
        let CachedRoute { direct, node, news, .. } = self.shared.routing.cached(group, began)?;
        let Some(read) = direct.send(call, self.user.uid, began, deadline) else {
            self.shared.routing.forget_routes();
            return None;
        };
        self.count_request();
        Some((Begun { read, node, map_version: news.map_version, began }, news))
    }

    /// The reply, unless it is late or brings other `news`.
    pub(crate) async fn plain_reply<C: Call>(
        &self,
        Begun { read, began, .. }: &Begun,
        news: &News,
        deadline: Instant,
    ) -> Option<C::Reply> {
        let late_at =
            read.repeat_at()?.min(*began + self.hedge_delay(read.usual_wait())).min(deadline);
        let mut timer = pin!(sleep_until(late_at));
        poll_fn(|context| match read.poll_plain_reply::<C>(context, news) {
            Poll::Ready(Some((reply, came))) => {
                self.shared.detector.handle_waking(late_at.max(*began), came);
                self.shared.backoff.handle_round_trip(came - *began);
                self.shared.hedges.handle_answer();
                Poll::Ready(Some(reply))
            }
            Poll::Ready(None) => Poll::Ready(None),
            Poll::Pending => timer.as_mut().poll(context).map(|()| None),
        })
        .await
    }
}
