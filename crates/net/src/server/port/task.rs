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
    let (mut is_behind, mut is_yielding) = (false, false);
    poll_fn(|context| {
        if crate::knob!("X_YIELD", 0) > 0 && std::mem::take(&mut is_behind) {
            timer.as_mut().reset(
                Instant::now() + std::time::Duration::from_millis(crate::knob!("X_YIELD", 0)),
            );
            is_yielding = true;
        }
        if is_yielding {
            std::task::ready!(timer.as_mut().poll(context));
            is_yielding = false;
        }
        let mut has_received = false;
        let rest = round.run(Instant::now(), |side, take| {
            let Poll::Ready(Ok(packets)) = sockets[side as usize].poll_receive(context, take)
            else {
                return 0;
            };
            has_received = true;
            packets
        });
        is_behind = rest.has_backlog;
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
