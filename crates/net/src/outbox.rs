//! The frames that wait to be sent on one connection, and when they go.
//!
//! A system call and a packet cost far more than a small frame does. So the writer sends in batches,
//! and may wait a little for a batch to grow.

use std::collections::VecDeque;
use std::io;
use std::pin::pin;
use std::task::{Poll, Waker};
use std::time::Duration;

use futures::future::poll_fn;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::{Frame, FrameKind, FrameSender};

/// A batch ends once it is this large. What stays in the outbox can still be withdrawn.
const BATCH_BYTES: usize = 256 << 10;

/// About what fits into one packet.
const PACKET_BYTES: usize = 1000;

/// An emptied outbox keeps room for this many frames, so that idle connections stay small.
const IDLE_CAPACITY_FRAMES: usize = 16;

/// After giving other tasks a turn in vain, a writer sends this many batches without doing so.
const PROMPT_BATCHES: u8 = 8;

/// Frames that wait to be sent. Its users bound it, each in their own way.
#[derive(Default)]
pub struct Outbox(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    frames: VecDeque<Frame>,
    bytes: usize,
    writer: Option<Waker>,
    /// Whether the writer was asleep when the oldest frame came.
    woke_writer: bool,
    /// How many more times the writer will send as soon as it is woken.
    prompt_batches: u8,
    /// How long the writer rests after a batch, unless a ping, a pong or a full packet waits.
    gap: Duration,
    /// The next batch leaves no earlier than this.
    held_until: Option<Instant>,
}

impl Outbox {
    pub fn push(&self, frame: Frame) {
        let mut queue = self.0.lock();
        queue.bytes += frame.size_bytes();
        queue.frames.push_back(frame);
        let writer = queue.writer.take();
        queue.woke_writer |= writer.is_some();
        drop(queue);
        if let Some(writer) = writer {
            writer.wake();
        }
    }

    /// Whether it holds at least that many frames, or that many bytes.
    pub fn holds(&self, frames: usize, bytes: usize) -> bool {
        let queue = self.0.lock();
        queue.frames.len() >= frames || queue.bytes >= bytes
    }

    /// Takes a frame back if it has not been sent. Frames must have been pushed in order of id.
    pub fn withdraw(&self, id: u64) {
        let mut queue = self.0.lock();
        let position = queue.frames.binary_search_by_key(&id, |frame| frame.id);
        if let Some(frame) = position.ok().and_then(|position| queue.frames.remove(position)) {
            queue.bytes -= frame.size_bytes();
        }
    }

    /// Takes back every frame that has not been sent.
    pub fn withdraw_all(&self) -> VecDeque<Frame> {
        let mut queue = self.0.lock();
        queue.bytes = 0;
        std::mem::take(&mut queue.frames)
    }

    pub fn set_gap(&self, gap: Duration) {
        let mut queue = self.0.lock();
        if gap < std::mem::replace(&mut queue.gap, gap)
            && let Some(writer) = &queue.writer
        {
            writer.wake_by_ref();
        }
    }

    pub fn hold_until(&self, until: Instant) {
        self.0.lock().held_until.get_or_insert(until);
    }

    /// Stops a push from waking the writer, for a caller that is about to poll it anyway.
    pub fn forget_writer(&self) {
        self.0.lock().writer = None;
    }

    /// Waits out the gap after a batch.
    async fn rest(&self) {
        if self.0.lock().gap.is_zero() {
            return;
        }
        let began = Instant::now();
        let mut over = pin!(sleep_until(began));
        poll_fn(|context| {
            let mut queue = self.0.lock();
            let is_ping = |frame: &Frame| matches!(frame.kind, FrameKind::Ping | FrameKind::Pong);
            if queue.bytes >= PACKET_BYTES || queue.frames.iter().any(is_ping) {
                return Poll::Ready(());
            }
            queue.writer = Some(context.waker().clone());
            over.as_mut().reset(began + queue.gap);
            over.as_mut().poll(context)
        })
        .await;
    }

    /// Waits for frames, and then may give way to other tasks, which may add more.
    ///
    /// tokio runs a task that was just woken ahead of all others, so without that every frame would
    /// cost a system call. But where frames come singly, as a node's asks and envelopes do, giving
    /// way only delays them. So when it has gained nothing, it is left out for a few batches.
    async fn gather(&self) {
        let few = poll_fn(|context| {
            let mut queue = self.0.lock();
            if queue.frames.is_empty() {
                queue.writer = Some(context.waker().clone());
                return Poll::Pending;
            }
            let was_woken = std::mem::take(&mut queue.woke_writer);
            let gives_way = was_woken && queue.prompt_batches == 0;
            queue.prompt_batches = queue.prompt_batches.saturating_sub(was_woken.into());
            Poll::Ready(gives_way.then_some(queue.frames.len()))
        });
        if let Some(few) = few.await {
            tokio::task::yield_now().await;
            let mut queue = self.0.lock();
            if queue.frames.len() <= few {
                queue.prompt_batches = PROMPT_BATCHES;
            }
        }
    }

    async fn next_batch(&self) -> Vec<Frame> {
        self.gather().await;
        let held_until = self.0.lock().held_until;
        if let Some(until) = held_until {
            Box::pin(sleep_until(until)).await;
            self.0.lock().held_until = None;
        }
        let mut queue = self.0.lock();
        let (mut count, mut bytes) = (0, 0);
        while count < queue.frames.len() && bytes < BATCH_BYTES {
            bytes += queue.frames[count].size_bytes();
            count += 1;
        }
        queue.bytes -= bytes;
        let batch = queue.frames.drain(..count).collect();
        if queue.frames.is_empty() {
            queue.frames.shrink_to(IDLE_CAPACITY_FRAMES);
        }
        batch
    }
}

/// The writer. It returns only if the connection fails.
pub async fn send_forever(mut sender: Box<dyn FrameSender>, outbox: &Outbox) -> io::Error {
    loop {
        let batch = outbox.next_batch().await;
        if batch.is_empty() {
            continue;
        }
        match sender.send(batch).await {
            Ok(()) => outbox.rest().await,
            Err(error) => return error,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;
    use tokio::sync::mpsc;
    use tokio::time::sleep;

    use super::*;

    /// Tells when each batch was sent, and how many frames it had.
    struct Recorder(Instant, mpsc::UnboundedSender<(u128, usize)>);

    impl FrameSender for Recorder {
        fn send(&mut self, frames: Vec<Frame>) -> BoxFuture<'_, io::Result<()>> {
            self.1.send((self.0.elapsed().as_millis(), frames.len())).unwrap();
            Box::pin(async { Ok(()) })
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_writer_gives_way_to_other_tasks_only_while_that_gathers_frames() {
        let outbox = Outbox::default();
        let push = || outbox.push(Frame::empty(FrameKind::Call, 0));
        let gives_way = async |others_add_one: bool| {
            let mut batch = pin!(outbox.next_batch());
            assert!(batch.as_mut().now_or_never().is_none());
            push();
            let gives_way = batch.as_mut().now_or_never().is_none();
            if gives_way {
                others_add_one.then(push);
                assert_eq!(batch.await.len(), 1 + usize::from(others_add_one));
            }
            gives_way
        };
        assert!(gives_way(true).await && gives_way(true).await && gives_way(false).await);
        for _ in 0..PROMPT_BATCHES {
            assert!(!gives_way(true).await);
        }
        assert!(gives_way(true).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_gap_gathers_small_calls_but_holds_up_no_ping_or_full_packet() {
        let (outbox, (record, mut recorded)) = (Outbox::default(), mpsc::unbounded_channel());
        let [small, ping] = [FrameKind::Call, FrameKind::Ping].map(|kind| Frame::empty(kind, 0));
        let full = Frame { payload: vec![0; PACKET_BYTES].into(), ..small.clone() };
        outbox.set_gap(Duration::from_millis(25));
        let every_10_ms = async {
            for frame in [&small, &small, &small, &small, &ping, &full] {
                outbox.push(frame.clone());
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            biased;
            error = send_forever(Box::new(Recorder(Instant::now(), record)), &outbox) => panic!("{error}"),
            () = every_10_ms => {}
        }
        let batches: Vec<_> = std::iter::from_fn(|| recorded.try_recv().ok()).collect();
        assert_eq!(batches, [(0, 1), (25, 2), (40, 2), (50, 1)]);
    }
}
