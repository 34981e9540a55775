//! Serving a snapshot. It is a frozen view of the state, read one chunk at a time as it is pulled.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_protocol::NodeId;

use super::{Context, Replica};
use crate::Machine;
use crate::job::{Job, Snapshot};
use crate::message::{Chunk, Message};

/// A snapshot that nobody has pulled for this long is dropped, and stops holding back the log's cut.
const IDLE_PULSES: u64 = 100;

pub struct Upload {
    snapshot: Arc<Snapshot>,
    pulled_at: u64,
    is_reading: bool,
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
        let contents = self.shown.contents.read();
        let Some(contents) = &*contents else { return };
        let upload = self.uploads.entry(to).or_insert_with(|| {
            let state = contents.state.freeze(cx.store.freeze());
            let snapshot = Arc::new(Snapshot { applied: contents.applied.clone(), state });
            Upload { snapshot, pulled_at: 0, is_reading: false }
        });
        upload.pulled_at = cx.pulse;
        if !upload.is_reading && cx.links.has_room(to) {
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
            cx.links.send(to, self.group, Message::Chunk(chunk));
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
