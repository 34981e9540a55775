//! Moves frames both ways over one connection, for dialers and servers alike.

use std::io;
use std::pin::pin;
use std::task::{Context, Poll};

use futures::future::poll_fn;
use futures::{StreamExt, stream};

use crate::outbox::{Outbox, send_forever};
use crate::{Connection, Frame};

/// A dialer's or a server's part in an [`exchange`].
pub trait End {
    /// Whether more may be read. Nothing wakes the task to ask again, so only sending may turn a no
    /// into a yes.
    fn may_read(&self) -> bool {
        true
    }

    /// Takes the frames that have arrived.
    fn deliver(&mut self, frames: Vec<Frame>);

    /// Goes on with its own work. What that adds to the outbox is sent next, all together.
    fn advance(&mut self, _: &mut Context<'_>) {}
}

/// Sends what is in the outbox and hands what arrives to `end`, until the connection fails.
pub async fn exchange(
    Connection { sender, receiver, .. }: Connection,
    outbox: &Outbox,
    end: &mut impl End,
) -> io::Error {
    let mut sending = pin!(send_forever(sender, outbox));
    let mut batches = pin!(stream::unfold(receiver, |mut receiver| async move {
        Some((receiver.receive().await, receiver))
    }));
    poll_fn(|context| {
        loop {
            // Sending comes last, so nothing that is queued before it need wake this task again.
            outbox.forget_writer();
            let mut starved = false;
            if end.may_read() {
                match batches.poll_next_unpin(context) {
                    Poll::Ready(Some(Ok(frames))) => end.deliver(frames),
                    Poll::Ready(Some(Err(error))) => return Poll::Ready(error),
                    Poll::Ready(None) | Poll::Pending => starved = true,
                }
            }
            end.advance(context);
            if let Poll::Ready(error) = sending.as_mut().poll(context) {
                return Poll::Ready(error);
            }
            if starved || !end.may_read() {
                return Poll::Pending;
            }
        }
    })
    .await
}
