//! Serving a snapshot. It is a frozen view of the state, read one chunk at a time. Each pull allows
//! a window of chunks, since one chunk a round trip can be slower than the log grows.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_protocol::{GroupId, NodeId};

use super::{Context, Replica};
use crate::Machine;
use crate::job::{Job, Snapshot};
use crate::message::{Chunk, Message};

/// A snapshot that nobody has pulled for a minute is dropped. A shorter outage of the link does not
/// waste what has been sent, and a longer one would keep old versions in the store.
const IDLE_TICKS: u64 = 1200;

pub struct Upload {
    snapshot: Arc<Snapshot>,
    pulled_at: u64,
    is_reading: bool,
    /// Where the last chunk ends, among all that has been queued for the receiver.
    queued_until: u64,
    sent_bytes: u64,
    /// How much more the last pull allows.
    credit_bytes: usize,
}

impl Upload {
    pub fn index(&self) -> u64 {
        self.snapshot.applied.position.index
    }

    fn read_chunk<M: Machine>(
        &mut self,
        cx: &mut Context<M>,
        group: GroupId,
        to: NodeId,
        from: Bytes,
    ) {
        let (snapshot, max_bytes) =
            (self.snapshot.clone(), self.credit_bytes.min(cx.limits.chunk_bytes));
        (self.is_reading, self.credit_bytes) = (true, self.credit_bytes - max_bytes);
        cx.ready_jobs.push_back(Job::ReadChunk { group, to, snapshot, from, max_bytes });
    }
}

impl<M: Machine> Replica<M> {
    pub(super) fn handle_pull(
        &mut self,
        cx: &mut Context<M>,
        to: NodeId,
        index: u64,
        from: Bytes,
        max_bytes: usize,
    ) {
        // A snapshot that the leader's log does not go on from has to be followed by another. One that is
        // under way is finished all the same, or a follower that the log outruns would never get any.
        if self.is_leader() && from.is_empty() {
            self.release_upload(to, self.tail().cut().index.saturating_sub(1));
        }
        let contents = self.shown.contents.read();
        let Some(contents) = &*contents else { return };
        let upload = self.uploads.entry(to).or_insert_with(|| {
            let state = contents.state.freeze(cx.store.freeze());
            let snapshot = Arc::new(Snapshot { applied: contents.applied.clone(), state });
            Upload {
                snapshot,
                pulled_at: 0,
                is_reading: false,
                queued_until: 0,
                sent_bytes: 0,
                credit_bytes: 0,
            }
        });
        upload.pulled_at = cx.tick;
        if let Some(follower) = self.leadership.as_mut().and_then(|it| it.followers.get_mut(&to)) {
            (follower.needs_after, follower.snapshot_bytes) = (upload.index(), upload.sent_bytes);
        }
        // On a narrow link a pull is repeated before its chunk arrives, and copies would crowd it.
        let is_answered = upload.is_reading || cx.links.is_in_flight(to, upload.queued_until);
        if !is_answered && cx.links.has_room(to) {
            upload.credit_bytes = max_bytes.min(cx.limits.chunks_per_pull * cx.limits.chunk_bytes);
            let from = if index == upload.index() { from } else { Bytes::new() };
            upload.read_chunk(cx, self.group, to, from);
        }
    }

    pub fn handle_chunk_read(&mut self, cx: &mut Context<M>, to: NodeId, mut chunk: Box<Chunk>) {
        if let Some(upload) = self.uploads.get_mut(&to) {
            upload.is_reading = false;
            if chunk.from.is_empty() {
                upload.sent_bytes = 0;
            }
            let has_credit = upload.credit_bytes >= cx.limits.chunk_bytes && cx.links.has_room(to);
            let is_current = chunk.applied.position.index == upload.index();
            if let Some(next) = chunk.next.clone().filter(|_| has_credit && is_current) {
                chunk.is_followed = true;
                upload.read_chunk(cx, self.group, to, next);
            }
            let chunk = Message::Chunk(chunk);
            upload.sent_bytes += chunk.size_bytes() as u64;
            cx.links.send(to, self.group, chunk);
            upload.queued_until = cx.links.queued_bytes(to);
        }
    }

    /// The log of `node` reaches `index`.
    pub(super) fn release_upload(&mut self, node: NodeId, index: u64) {
        if self.uploads.get(&node).is_some_and(|upload| upload.index() <= index) {
            self.uploads.remove(&node);
        }
    }

    pub(super) fn expire_uploads(&mut self, cx: &Context<M>) {
        self.uploads.retain(|_, upload| cx.tick - upload.pulled_at < IDLE_TICKS);
    }
}
