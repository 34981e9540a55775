//! Sending a write by datagram, once, to the node where this client reads.
//!
//! That pays only where a crowd's writes wait for a round anyway, so the node says when to. A lone client and a busy one keep
//! to their connections, where a dead node is noticed before the write has left.
//!
//! The packet is never repeated, so a sealed failure proves that the write has not run. Silence proves nothing: the write is
//! then in doubt, as after a broken connection, and only its outcome ends that. See journal/write-port.md.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tidewater_net::Peer;
use tidewater_net::datagram::News;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::write::{Mutate, Outcome};
use tidewater_protocol::{FORWARD, GroupId, RpcError};
use tokio::time::Instant;

use crate::hedge::Leg;
use crate::retry::{Heard, Purpose, term_jump_in};
use crate::{Client, Error, Result};

/// A client that makes more than this many writes in this time is busy, and must not wait for rounds. Nodes count alike.
const FEW_WRITES: usize = 3;
const PERIOD: Duration = Duration::from_millis(100);

/// Decides which writes go by datagram.
#[derive(Default)]
pub(crate) struct WritePort {
    is_invited: AtomicBool,
    /// When the last writes since then began, the oldest first.
    recent: Mutex<[Option<Instant>; FEW_WRITES]>,
}

impl WritePort {
    pub fn handle_news(&self, news: News) {
        self.is_invited.store(news.gathers_writes, Relaxed);
    }

    /// Notes a write, and says whether it is one of those.
    fn takes_write(&self) -> bool {
        self.is_invited.load(Relaxed) && {
            let (mut recent, now) = (self.recent.lock(), Instant::now());
            let oldest = recent[0].replace(now);
            recent.rotate_left(1);
            oldest.is_none_or(|oldest| now - oldest >= PERIOD)
        }
    }
}

impl Client {
    /// Sends a request that has never been sent, until it has an outcome.
    pub(crate) async fn call_new(
        &self,
        group: GroupId,
        request: &Mutate,
        deadline: Instant,
    ) -> Result<Outcome> {
        if !self.shared.write_port.takes_write() || self.shared.backoff.has_failures() {
            return self.call(Purpose::Write, group, request, deadline).await;
        }
        let (mut retry, rewinds) = (self.retry(Purpose::Write, deadline), self.era().rewinds);
        let route = self.choose(group, &self.retry(Purpose::Read, deadline));
        let peer = route.peer.clone();
        let mut first = pin!(self.send_home(&peer, request).fuse());
        self.count_request();
        let leg = Leg { group, node: route.node, peer: &peer, began: Instant::now(), deadline };
        let better_node = || self.until_unresponsive(leg);
        let failure = match retry.wait_for(&peer, &mut first, better_node).await {
            Ok(heard) => return Ok(self.answered(route, &retry, heard)),
            Err(failure @ RpcError::Deferred { .. }) => return Err(Error::Refused(failure)),
            // The retry loop asks the other replicas before it believes that.
            Err(RpcError::PrimaryUnreachable) => RpcError::Behind,
            Err(RpcError::Lost) if planted::is(Bug::TakeSilenceForRefusal) => RpcError::Behind,
            Err(failure) => failure,
        };
        // A lost packet is no reason to shun the node, or to count it as tried.
        retry.recover(failure, route.replicas + 1).await?;
        tokio::select! {
            biased;
            Ok((outcome, news, payload)) = first => {
                self.hear_of_term_jump(term_jump_in(news, &payload));
                Ok(outcome)
            }
            outcome = Box::pin(self.call_patiently(retry, group, request, rewinds, None)) => outcome,
        }
    }

    /// Where a datagram will not do, as in a flood of reads, the write still goes to the same node. The client may have no
    /// connection to the leader, and a crowd's handshakes would come at the worst time.
    async fn send_home(&self, peer: &Peer, request: &Mutate) -> Result<Heard<Outcome>, RpcError> {
        if let Some((outcome, news)) = peer.call_once(request, self.user.uid).await? {
            return Ok((outcome, Some(news), Bytes::new()));
        }
        let (outcome, payload) = peer.call_with(request, Bytes::from_static(FORWARD)).await?;
        Ok((outcome, None, payload))
    }
}

#[tokio::test(start_paused = true)]
async fn only_an_invited_client_that_writes_now_and_then_sends_datagrams() {
    let port = WritePort::default();
    assert!(!port.takes_write());
    port.handle_news(News { gathers_writes: true, ..News::default() });
    assert_eq!([(); 5].map(|()| port.takes_write()), [true, true, true, false, false]);
    tokio::time::advance(PERIOD).await;
    assert!(port.takes_write());
}
