//! The one task that feeds [`Reads`] its events, and makes its calls.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidewater_protocol::{GroupId, NodeId};
use tokio::sync::mpsc::Receiver;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::driver::Addresses;
use crate::reads::{Ask, RETRY_PERIOD, Reader, Reads, Stance, Ticket};

/// Asks have a connection to themselves, so that they never queue behind entries or snapshots.
const LANE: u8 = u8::MAX - 1;

/// An ask that takes this long may have been lost, and makes room for another.
pub const ASK_PATIENCE: Duration = Duration::from_millis(400);

const TURN_READERS: usize = 4096;

/// Runs until nobody is left to read.
pub async fn confirm_reads<M>(
    mut reads: Reads<M>,
    mut readers: Receiver<(GroupId, Reader)>,
    mut applied: watch::Receiver<()>,
    addresses: Arc<Addresses>,
) {
    let (mut asks, mut arrived) = (FuturesUnordered::new(), Vec::new());
    let (mut retry, mut may_need_retry) = (Box::pin(sleep(RETRY_PERIOD)), false);
    loop {
        tokio::select! {
            biased;
            () = &mut retry, if may_need_retry => {
                may_need_retry = reads.handle_retry();
                retry.as_mut().reset(Instant::now() + RETRY_PERIOD);
            }
            Some((from, ticket, stances)) = asks.next() => reads.handle_answer(from, ticket, stances),
            Ok(()) = applied.changed(), if reads.awaits_applying() => reads.handle_applied(),
            count = readers.recv_many(&mut arrived, TURN_READERS) => if count == 0 { return },
        }
        // Those who are here already should not miss the ask that an answer has made room for.
        readers.recv_many(&mut arrived, TURN_READERS).now_or_never();
        may_need_retry |= !arrived.is_empty();
        arrived.drain(..).for_each(|(group, reader)| reads.handle_reader(group, reader));
        while let Some((to, ticket, question)) = reads.poll_ask() {
            asks.push(ask(&addresses, to, ticket, question));
        }
    }
}

fn ask(
    addresses: &Addresses,
    to: NodeId,
    ticket: Ticket,
    question: Ask,
) -> impl Future<Output = (NodeId, Ticket, Option<Vec<Stance>>)> + use<> {
    let call = addresses.of(to).map(|peer| timeout(ASK_PATIENCE, peer.lane(LANE).call(&question)));
    async move { (to, ticket, async { call?.await.ok()?.ok() }.await) }
}
