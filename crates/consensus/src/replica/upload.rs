//! Serving a snapshot. It is a frozen view of the state, read one chunk at a time as it is pulled.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_protocol::NodeId;

use super::{Context, Replica};
use crate::Machine;
use crate::job::{Job, Snapshot};
use crate::message::{Chunk, Message};

/// A snapshot that nobody has pulled for a minute is dropped. A shorter outage of the link does not
/// waste what has been sent, and a longer one would keep old versions in the store.
const IDLE_PULSES: u64 = 1200;

pub struct Upload {
    snapshot: Arc<Snapshot>,
    pulled_at: u64,
    is_reading: bool,
    /// Where the last chunk ends, among all that has been queued for the receiver.
    queued_until: u64,
    sent_bytes: u64,
}

impl Upload {
    pub fn index(&self) -> u64 {
        self.snapshot.applied.position.index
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
        // A snapshot that the leader's log does not go on from would have to be followed by another.
        if self.is_leader() {
            self.release_upload(to, self.tail().cut().index.saturating_sub(1));
        }
        let contents = self.shown.contents.read();
        let Some(contents) = &*contents else { return };
        let upload = self.uploads.entry(to).or_insert_with(|| {
            let state = contents.state.freeze(cx.store.freeze());
            let snapshot = Arc::new(Snapshot { applied: contents.applied.clone(), state });
            Upload { snapshot, pulled_at: 0, is_reading: false, queued_until: 0, sent_bytes: 0 }
        });
        upload.pulled_at = cx.pulse;
        if let Some(follower) = self.reign.as_mut().and_then(|it| it.followers.get_mut(&to)) {
            (follower.needs_after, follower.snapshot_bytes) = (upload.index(), upload.sent_bytes);
        }
        // On a narrow link a pull is repeated before its chunk arrives, and copies would crowd it.
        let is_answered = upload.is_reading || cx.links.is_in_flight(to, upload.queued_until);
        if !is_answered && cx.links.has_room(to) {
            upload.is_reading = true;
            let from = if index == upload.index() { from } else { Bytes::new() };
            let (group, snapshot) = (self.group, upload.snapshot.clone());
            let max_bytes = max_bytes.min(cx.limits.chunk_bytes);
            cx.ready_jobs.push_back(Job::ReadChunk { group, to, snapshot, from, max_bytes });
        }
    }

    pub fn handle_chunk_read(&mut self, cx: &mut Context<M>, to: NodeId, chunk: Box<Chunk>) {
        if let Some(upload) = self.uploads.get_mut(&to) {
            upload.is_reading = false;
            if chunk.from.is_empty() {
                upload.sent_bytes = 0;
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
        self.uploads.retain(|_, upload| cx.pulse - upload.pulled_at < IDLE_PULSES);
    }
}
