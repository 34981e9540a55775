//! The one task that makes the calls that [`Reads`] asks for, and tells it when to retry.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn};
use tidewater_protocol::{NodeId, RpcError};
use tokio::time::{Instant, sleep};

use super::{RETRY_PERIOD, ReadIndexResponse, Reads, RoundId};
use crate::addresses::{ASK_LANE, Addresses};

type Answer = Result<ReadIndexResponse, RpcError>;

/// The open ask at each peer.
type Calls = BTreeMap<NodeId, (RoundId, BoxFuture<'static, Answer>)>;

/// Never returns. The timer runs only while a reader waits, so an idle node is not woken.
pub async fn confirm_reads(reads: Arc<Reads>, addresses: Arc<Addresses>) {
    let (mut calls, mut retry, mut owes_retry) = (Calls::new(), pin!(sleep(RETRY_PERIOD)), false);
    loop {
        tokio::select! {
            biased;
            () = &mut retry, if owes_retry => {
                owes_retry = false;
                reads.handle_retry();
            }
            (from, ticket, answer) = poll_fn(|context| poll_answer(&mut calls, context)) => match answer {
                Ok(update) => reads.handle_answer(from, ticket, update),
                Err(_) => reads.handle_failure(from),
            },
            () = reads.has_work.notified() => if !std::mem::replace(&mut owes_retry, true) {
                retry.as_mut().reset(Instant::now() + RETRY_PERIOD);
            },
        }
        while let Some((to, ticket, ask)) = reads.poll_ask() {
            match addresses.of(to) {
                Some(peer) => {
                    let retries = peer.round_trip().as_millis() / RETRY_PERIOD.as_millis();
                    reads.asks.lock().round_trip_retries = retries as u64;
                    drop(calls.insert(to, (ticket, peer.lane(ASK_LANE).call(&ask).boxed())))
                }
                None => reads.handle_failure(to),
            }
        }
    }
}

/// The next ask that has ended. There is one for each peer at most, so polling them all is cheap.
/// A `FuturesUnordered` would wake this task once more for each ask, and with it another thread.
fn poll_answer(calls: &mut Calls, context: &mut Context) -> Poll<(NodeId, RoundId, Answer)> {
    for (&from, (ticket, call)) in calls.iter_mut() {
        if let (ticket, Poll::Ready(answer)) = (*ticket, call.poll_unpin(context)) {
            calls.remove(&from);
            return Poll::Ready((from, ticket, answer));
        }
    }
    Poll::Pending
}
