//! Replacing a replica's state: with a snapshot, or with nothing once it has been removed.
//!
//! The receiver pulls, so it sets the pace and the sender needs no retries. Chunks are written under
//! a new generation while readers still see the old one, and one synced checkpoint makes the switch.

use std::collections::VecDeque;

use bytes::Bytes;
use tidewater_kv::KvError;
use tidewater_protocol::NodeId;
use tokio::sync::OwnedSemaphorePermit;

use super::bridge::new_raft;
use super::flush::Flushes;
use super::tail::Tail;
use super::{Context, Replica, raft_id};
use crate::Machine;
use crate::job::Job;
use crate::layout::{Applied, Checkpoint, state_keys, state_prefix};
use crate::members::Members;
use crate::message::{Chunk, Message, Position};

/// How many snapshots a node pulls at once. They share one window.
pub const MAX_DOWNLOADS: usize = 64;

/// A pull is repeated this often, and given up after this long without an answer. Only the time
/// counts in which the source is in touch.
const REPEAT_TICKS: u64 = 8;
const TIMEOUT_TICKS: u64 = 200;

pub struct Download {
    /// What the state will be. Until the first chunk has come, it is blank.
    checkpoint: Checkpoint,
    stage: Stage,
    /// Chunks that came while an earlier one was being written.
    early: VecDeque<Chunk>,
    _slot: Option<OwnedSemaphorePermit>,
}

enum Stage {
    /// Waiting, since a tick, for the chunk that starts at a key.
    Pulling { source: NodeId, from: Bytes, since: u64 },
    /// A chunk is on its way to the store.
    Writing { source: NodeId, next: Option<Bytes>, is_followed: bool },
    /// Waiting for the next flush.
    Whole,
    /// The checkpoint is on its way to the store, so nothing more is applied to the old state.
    Installing,
}

impl Download {
    /// Only the source keeps its log for a snapshot. If another node leads by now, and has cut its
    /// log past this one, a second would have to follow.
    fn is_in_vain(&self, leader: NodeId, cut: Position) -> bool {
        matches!(self.stage, Stage::Pulling { source, .. } if source != leader)
            && self.checkpoint.applied.position.index < cut.index
    }
}

impl<M: Machine> Replica<M> {
    /// An offer is first tried as an empty append, since this log may reach the cut after all.
    pub(super) fn handle_offer(
        &mut self,
        cx: &mut Context<M>,
        from: NodeId,
        term: u64,
        cut: Position,
    ) {
        self.handle_append(
            cx,
            from,
            Message::Append { term, after: cut, entries: Vec::new(), commit: cut.index },
        );
        let falls_short = term == self.raft.term && self.committed_index() < cut.index;
        if falls_short && self.download.as_ref().is_some_and(|it| it.is_in_vain(from, cut)) {
            self.abandon_download(cx);
        }
        if !falls_short || self.has_diverged {
            return;
        }
        self.keep_turn(cx);
        if self.download.is_none()
            && let Ok(slot) = cx.download_slots.clone().try_acquire_owned()
            && cx.store.room().is_none_or(|room| cx.pacing.admit(self.group, cx.tick, &room))
        {
            tracing::debug!(group = %self.group, %from, "pulling a snapshot");
            let checkpoint = self.next_checkpoint(Applied::default());
            let stage = Stage::Pulling { source: from, from: Bytes::new(), since: cx.tick };
            self.download =
                Some(Download { checkpoint, stage, early: VecDeque::new(), _slot: Some(slot) });
            self.keep_turn(cx);
            self.pull(cx);
        }
    }

    fn keep_turn(&self, cx: &mut Context<M>) {
        match self.is_blank() {
            true => cx.pacing.forget(self.group),
            false => cx.pacing.note(self.group, cx.tick, self.download.is_some()),
        }
    }

    pub(super) fn handle_chunk(&mut self, cx: &mut Context<M>, sender: NodeId, chunk: Chunk) {
        if let Some(Download { stage: Stage::Writing { source, .. }, early, .. }) =
            &mut self.download
        {
            return early.extend(
                (sender == *source && early.len() < cx.limits.chunks_per_pull).then_some(chunk),
            );
        }
        let Some(Download { checkpoint, stage: Stage::Pulling { source, from, .. }, .. }) =
            &self.download
        else {
            return;
        };
        // The source drops a snapshot that this log has passed, and would begin another at each pull.
        if (1..=self.committed_index()).contains(&checkpoint.applied.position.index) {
            return self.abandon_download(cx);
        }
        let is_same = chunk.applied.position == checkpoint.applied.position;
        let is_expected = if is_same { chunk.from == *from } else { chunk.from.is_empty() };
        if sender != *source || !is_expected {
            return;
        }
        if self.is_contradicted_by_state(&chunk.applied) {
            self.diverge();
            return self.abandon_download(cx);
        }
        let mut checkpoint = checkpoint.clone();
        if from.is_empty() {
            checkpoint.applied = chunk.applied;
        } else if !is_same {
            cx.garbage.push_back(state_keys(self.group, checkpoint.generation));
            checkpoint = self.next_checkpoint(chunk.applied);
        }
        let prefix = state_prefix(self.group, checkpoint.generation);
        let pairs = chunk.pairs.into_iter();
        let batch = pairs.map(|(key, value)| ([&prefix[..], &key].concat().into(), Some(value)));
        cx.ready_jobs.push_back(Job::WriteChunk(self.group, batch.collect()));
        let download = self.download.as_mut().expect("it was there above");
        download.checkpoint = checkpoint;
        download.stage =
            Stage::Writing { source: sender, next: chunk.next, is_followed: chunk.is_followed };
    }

    pub fn handle_chunk_written(&mut self, cx: &mut Context<M>) {
        self.keep_turn(cx);
        let Some(Download { stage, early, .. }) = &mut self.download else { return };
        let (written, early) = (std::mem::replace(stage, Stage::Whole), std::mem::take(early));
        let Stage::Writing { source, next: Some(from), is_followed } = written else { return };
        *stage = Stage::Pulling { source, from, since: cx.tick };
        early.into_iter().for_each(|chunk| self.handle_chunk(cx, source, chunk));
        if !is_followed {
            self.pull(cx);
        }
    }

    pub(super) fn retry_download(&mut self, cx: &mut Context<M>) {
        let (leader, is_voter) = (self.leader(), self.is_voter());
        let Some(Download { stage: Stage::Pulling { source, since, .. }, .. }) = &mut self.download
        else {
            return;
        };
        if !cx.links.is_in_touch(*source) {
            *since += 1;
            // A learner waits for the link to mend. A voter cannot stand for election while it waits.
            if leader != Some(*source) && (leader.is_some() || is_voter) {
                self.abandon_download(cx);
            }
        } else if cx.tick - *since >= TIMEOUT_TICKS {
            self.abandon_download(cx);
        } else if (cx.tick - *since).is_multiple_of(REPEAT_TICKS) {
            self.pull(cx);
        }
    }

    /// Gives up the state and the log, and keeps only the members that have left this node out.
    pub(super) fn vacate(&mut self, members: Members) {
        if self.download.is_none() {
            tracing::info!(group = %self.group, "dropping a replica that has been removed");
            let checkpoint = self.next_checkpoint(Applied { members, ..Applied::default() });
            self.download = Some(Download {
                checkpoint,
                stage: Stage::Whole,
                early: VecDeque::new(),
                _slot: None,
            });
        }
    }

    pub(super) fn is_vacating(&self) -> bool {
        (self.awaits_install() || self.is_installing())
            && self.download.as_ref().is_some_and(|it| it.checkpoint.applied.position.index == 0)
    }

    pub fn awaits_install(&self) -> bool {
        matches!(self.download, Some(Download { stage: Stage::Whole, .. }))
    }

    pub(super) fn is_installing(&self) -> bool {
        matches!(self.download, Some(Download { stage: Stage::Installing, .. }))
    }

    /// The checkpoint of a whole snapshot, once the old state is at rest, unless that has overtaken it.
    pub(super) fn begin_install(&mut self, cx: &mut Context<M>) -> Option<Checkpoint> {
        let applied = self.applied_index();
        let is_due = self.awaits_install() && self.applying_since.is_none();
        let download = self.download.as_mut().filter(|_| is_due)?;
        if (1..=applied).contains(&download.checkpoint.applied.position.index) {
            self.abandon_download(cx);
            return None;
        }
        download.stage = Stage::Installing;
        Some(download.checkpoint.clone())
    }

    /// Switches to the new state, now that the store has synced its checkpoint.
    pub(super) fn end_install(&mut self, cx: &mut Context<M>) -> Result<(), KvError> {
        let Some(Download { checkpoint, .. }) = self.download.take() else { return Ok(()) };
        cx.garbage.push_back(state_keys(self.group, self.state.generation));
        cx.pacing.forget(self.group);
        self.state = checkpoint;
        self.notice_own_part();
        let at = self.state.applied.position;
        tracing::debug!(group = %self.group, time = ?self.state.applied.time, "replaced the state");
        let tail = if self.is_blank() { Tail::after(at) } else { self.tail().rebased(at) };
        let leader = self.other_leader().filter(|_| at.term <= self.raft.term);
        self.raft = new_raft(cx.me, &cx.limits, self.raft.hard_state(), tail, &self.state.applied);
        // Only the snapshot is known to be synced. The entries after it are written again.
        self.raft.raft_log.persisted = at.index;
        self.durability.installed(at.index);
        self.flushes = Flushes::at(at.index, cx.writes.last);
        self.proof = self.proof.filter(|_| !self.is_blank());
        self.uploads.clear();
        self.proposals.abandon_after(0);
        self.collect(cx);
        self.load(cx)?;
        if let Some(leader) = leader {
            self.raft.leader_id = raft_id(leader);
            self.acknowledge(cx, leader, at.index);
        }
        Ok(())
    }

    fn pull(&self, cx: &mut Context<M>) {
        if let Some(Download { checkpoint, stage: Stage::Pulling { source, from, .. }, .. }) =
            &self.download
        {
            // The first pulls of a burst cannot know how many will follow, so they take the least.
            let running = MAX_DOWNLOADS - cx.download_slots.available_permits();
            let shares = if from.is_empty() { MAX_DOWNLOADS } else { running };
            let max_bytes = (cx.limits.window_bytes / shares) as u32;
            let (index, from) = (checkpoint.applied.position.index, from.clone());
            cx.links.send(*source, self.group, Message::SnapshotRequest { index, from, max_bytes });
        }
    }

    fn abandon_download(&mut self, cx: &mut Context<M>) {
        let generation = self.download.take().map(|download| download.checkpoint.generation);
        cx.garbage.extend(generation.map(|generation| state_keys(self.group, generation)));
        cx.pacing.forget(self.group);
    }

    fn next_checkpoint(&mut self, applied: Applied) -> Checkpoint {
        self.last_generation += 1;
        Checkpoint { applied, generation: self.last_generation }
    }
}
