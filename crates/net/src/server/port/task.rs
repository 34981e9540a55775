//! Runs the rounds as a task, on a platform whose sockets no thread can wait on: the simulator.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use tokio::time::{Instant, sleep_until};

use super::FastPath;
use super::round::Round;

/// Never returns.
pub async fn run<F: FastPath>(mut round: Round<F>) {
    let (sockets, mut timer) = (round.sockets(), pin!(sleep_until(Instant::now())));
    poll_fn(|context| {
        let mut has_received = false;
        let rest = round.run(Instant::now(), |side, take| {
            let Poll::Ready(Ok(packets)) = sockets[side as usize].poll_receive(context, take)
            else {
                return 0;
            };
            has_received = true;
            packets
        });
        let is_due = rest.until.is_some_and(|until| {
            timer.as_mut().reset(until);
            timer.as_mut().poll(context).is_ready()
        });
        if has_received || is_due {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    })
    .await
}
