//! Moves frames both ways over one connection, for dialers and servers alike.

use std::io;
use std::pin::pin;
use std::task::{Context, Poll};

use futures::future::poll_fn;
use futures::{StreamExt, stream};
use tokio::time::Instant;

use crate::outbox::{Outbox, send_forever};
use crate::run_queue::Paced;
use crate::{Connection, Frame};

/// A connection that always has more to read lets other tasks run after this many batches. A guess:
/// that is at most 64 KiB of short frames.
const BATCHES_IN_A_TURN: usize = 4;

/// A dialer's or a server's part in an [`exchange`].
pub trait End {
    /// Whether more may be read. Nothing wakes the task to ask again, so only sending may turn a no
    /// into a yes.
    fn may_read(&self) -> bool {
        true
    }

    /// Takes the frames that have arrived, and when the connection was `queued` to be read, if it was.
    fn deliver(&mut self, frames: Vec<Frame>, queued: Option<Instant>);

    /// Goes on with its own work. What that adds to the outbox is sent next, all together.
    fn advance(&mut self, _: &mut Context<'_>) {}
}

/// Sends what is in the outbox and hands what arrives to `end`, until the connection fails.
/// Reading may be `paced` by a queue. The rest goes on meanwhile.
pub async fn exchange(
    Connection { sender, receiver, .. }: Connection,
    outbox: &Outbox,
    paced: Option<Paced>,
    end: &mut impl End,
) -> io::Error {
    let mut sending = pin!(send_forever(sender, outbox));
    let mut batches = pin!(stream::unfold(receiver, |mut receiver| async move {
        Some((receiver.receive().await, receiver))
    }));
    let mut is_held = false;
    poll_fn(|task| {
        // Sending comes last, so nothing that is queued before it need wake this task again.
        outbox.forget_writer();
        let mut read = |context: &mut Context<'_>, queued| {
            for _ in 0..BATCHES_IN_A_TURN {
                is_held = !end.may_read();
                if is_held {
                    return Ok(());
                }
                match batches.poll_next_unpin(context) {
                    Poll::Ready(Some(frames)) => end.deliver(frames?, queued),
                    Poll::Ready(None) | Poll::Pending => return Ok(()),
                }
            }
            context.waker().wake_by_ref();
            Ok(())
        };
        let result = match &paced {
            Some(paced) => paced.step(task, read).unwrap_or(Ok(())),
            None => read(task, None),
        };
        if let Err(error) = result {
            return Poll::Ready(error);
        }
        end.advance(task);
        let sent = sending.as_mut().poll(task);
        if is_held && end.may_read() {
            is_held = false;
            paced.as_ref().map_or_else(|| task.waker().wake_by_ref(), Paced::wake);
        }
        sent
    })
    .await
}
