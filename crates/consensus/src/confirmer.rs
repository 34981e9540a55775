//! The one task that feeds [`Reads`] its events, and makes its calls.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn};
use tidewater_protocol::{Failure, GroupId, NodeId};
use tokio::sync::mpsc::Receiver;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::driver::Addresses;
use crate::reads::{RETRY_PERIOD, Reader, Reads, Stance, Ticket};

/// Asks have a connection to themselves, so that they never queue behind entries or snapshots.
const LANE: u8 = u8::MAX - 1;

const TURN_READERS: usize = 4096;

type Answer = Result<Vec<Stance>, Failure>;

/// The open ask at each peer.
type Asks = BTreeMap<NodeId, (Ticket, BoxFuture<'static, Answer>)>;

/// Runs until nobody is left to read.
pub async fn confirm_reads<M>(
    mut reads: Reads<M>,
    mut readers: Receiver<(GroupId, Reader)>,
    mut applied: watch::Receiver<()>,
    addresses: Arc<Addresses>,
) {
    let (mut asks, mut arrived) = (Asks::new(), Vec::new());
    let (mut retry, mut may_need_retry) = (Box::pin(sleep(RETRY_PERIOD)), false);
    loop {
        tokio::select! {
            biased;
            () = &mut retry, if may_need_retry => {
                may_need_retry = reads.handle_retry();
                retry.as_mut().reset(Instant::now() + RETRY_PERIOD);
            }
            (from, ticket, answer) = poll_fn(|context| poll_answer(&mut asks, context)) => match answer {
                Ok(stances) => reads.handle_answer(from, ticket, stances),
                Err(_) => reads.handle_failure(from),
            },
            Ok(()) = applied.changed(), if reads.awaits_applying() => reads.handle_applied(),
            count = readers.recv_many(&mut arrived, TURN_READERS) => if count == 0 { return },
        }
        // Those who are here already should not miss the ask that an answer has made room for.
        readers.recv_many(&mut arrived, TURN_READERS).now_or_never();
        may_need_retry |= !arrived.is_empty();
        arrived.drain(..).for_each(|(group, reader)| reads.handle_reader(group, reader));
        while let Some((to, ticket, ask)) = reads.poll_ask() {
            match addresses.of(to) {
                Some(peer) => drop(asks.insert(to, (ticket, peer.lane(LANE).call(&ask).boxed()))),
                None => reads.handle_failure(to),
            }
        }
    }
}

/// A `FuturesUnordered` would wake this task once more for each ask, and with it another thread.
fn poll_answer(asks: &mut Asks, context: &mut Context) -> Poll<(NodeId, Ticket, Answer)> {
    for (&from, (ticket, call)) in asks.iter_mut() {
        if let (ticket, Poll::Ready(answer)) = (*ticket, call.poll_unpin(context)) {
            asks.remove(&from);
            return Poll::Ready((from, ticket, answer));
        }
    }
    Poll::Pending
}
