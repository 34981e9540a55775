//! One group on one node.
//!
//! A [`Replica`] wraps the `raft` crate's state machine, and each file here adds one concern to it.
//! That crate's timers, heartbeats, reads and snapshots are not used, and no bytes from a peer reach
//! its protobuf decoder.

mod apply;
mod bridge;
mod context;
mod download;
mod durability;
mod election;
mod gathering;
mod proof;
mod proposals;
mod recovery;
mod replication;
mod seal;
mod steering;
mod tail;
mod upload;

use std::collections::BTreeMap;
use std::sync::Arc;

use raft::{Raft, StateRole};
use tidewater_protocol::node::Outline;
use tidewater_protocol::{GroupId, NodeId};

pub use context::Context;
pub use proposals::Proposal;
pub use recovery::Remains;
pub use seal::Seal;

use crate::group::Group;
use crate::layout::{Checkpoint, Proof};
use crate::members::Part;
use crate::message::{Message, Position, Report};
use crate::reads::{Claim, Stance};
use crate::{Machine, Placement, Seat, Status};

pub struct Replica<M: Machine> {
    pub group: GroupId,
    /// Whether the node has it on its list for this turn, on that for the next log write, and on
    /// that for a batch.
    pub is_active: bool,
    pub is_due_a_write: bool,
    pub is_due_a_batch: bool,

    raft: Raft<tail::Tail>,
    /// How far the state in memory has come, and where in the store the rest of it is.
    state: Checkpoint,
    last_generation: u32,
    /// Whether a batch has the group. The contents that are shown may then be ahead of `state`.
    is_applying: bool,
    shown: Arc<Group<M>>,
    shown_seat: Option<Seat>,
    durability: durability::Durability,
    gathering: gathering::Gathering,

    /// Nothing while the replica is unproven.
    proof: Option<Proof>,
    /// Whether it *knows* that it has lost writes, and does not yet have them on its disk again.
    has_lost: bool,
    /// What others have said of their logs, while it is unproven or behind its floor.
    reports: BTreeMap<NodeId, Report>,

    timers: election::Timers,
    /// Present exactly while it leads.
    reign: Option<replication::Reign>,
    /// How far all members' logs reach, by the leader's word.
    everywhere: u64,
    proposals: proposals::Proposals<M>,
    seals: seal::Seals,
    download: Option<download::Download>,
    uploads: BTreeMap<NodeId, upload::Upload>,
}

impl<M: Machine> Replica<M> {
    pub fn handle_message(&mut self, cx: &mut Context<M>, from: NodeId, message: Message) {
        match message {
            Message::Append { .. } if self.is_swamped() => {}
            Message::Append { .. } | Message::Rejected { .. } => self.step(cx, from, message),
            Message::Offer { term, cut } => self.handle_offer(cx, from, term, cut),
            Message::Accepted { term, index, unproven_at } => {
                self.handle_accepted(cx, from, term, index, unproven_at);
            }
            Message::Lead { term, commit, everywhere } => {
                self.handle_lead(cx, from, term, commit, everywhere);
            }
            Message::Canvass { .. } | Message::Vote { .. } | Message::Succeed { .. } => {
                self.handle_ballot(cx, from, message);
            }
            Message::Motion { term, time } => self.handle_motion(cx, from, term, time),
            Message::Uphold { term, time } => self.handle_uphold(cx, from, term, time),
            Message::Sealed { term, seal } => self.handle_sealed(cx, term, seal),
            Message::Inquire => self.handle_inquiry(cx, from),
            Message::Report(report) => self.handle_report(cx, from, *report),
            Message::Pull { index, from: key, max_bytes } => {
                self.handle_pull(cx, from, index, key, max_bytes as usize);
            }
            Message::Chunk(chunk) => self.handle_chunk(cx, from, *chunk),
        }
    }

    /// Another process runs at `node` now, and may have another disk. Nothing that was meant for
    /// the last one may reach it, and nothing that the last one acknowledged is known of it.
    pub fn handle_restart(&mut self, node: NodeId) {
        self.durability.withdraw(node);
        self.forget_progress(node);
    }

    pub fn handle_pulse(&mut self, cx: &mut Context<M>) {
        self.seek_proof(cx);
        self.run_election_timers(cx);
        self.nudge_followers(cx);
        self.steer(cx);
        self.retry_download(cx);
        self.expire_uploads(cx);
        self.listen_for_readers(cx);
    }

    /// Ends a turn.
    pub fn advance(&mut self, cx: &mut Context<M>) {
        self.unpark_proposals(cx);
        self.finish_hand_over(cx);
        self.replicate(cx);
        self.pursue_seal(cx);
        // Followers that are away count too. Reading the entries of each group back from the disk, for
        // each of them, would keep a region behind for many seconds after a cut.
        let (done, replicated) = (self.done_index(), self.lowest_held(|_| true));
        self.raft.mut_store().evict(done, replicated);
        self.show_standing();
        self.show_seat(cx);
    }

    pub fn status(&self) -> Option<Status> {
        Some(Status {
            group: self.group,
            seat: self.seat()?,
            members: self.durable_members().clone(),
            proven: self.proof.is_some(),
            caught_up: !self.is_unsure() && !self.has_lost && self.download.is_none(),
            applied: self.applied_index(),
            time: self.state.applied.time,
            log: self.outline(),
            log_entries: self.tail().last().index - self.tail().cut().index,
        })
    }

    fn outline(&self) -> Outline {
        let pair = |at: &Position| (at.term, at.index);
        let (terms, last) = (self.tail().terms().iter().map(pair).collect(), self.tail().last());
        Outline { terms, last: pair(&last), applied: pair(&self.state.applied.position) }
    }

    /// The members, unless the replica is blank.
    pub fn held_members(&self) -> Option<&Placement> {
        (!self.is_blank()).then(|| self.members())
    }

    fn seat(&self) -> Option<Seat> {
        self.held_members()?;
        let (term, leader) = (self.raft.term, self.leader());
        let (leading, voter) = (self.is_established(), self.is_voter());
        Some(Seat { term, leader, leading, voter, has_lost: self.has_lost })
    }

    fn show_seat(&mut self, cx: &Context<M>) {
        let seat = self.seat();
        if std::mem::replace(&mut self.shown_seat, seat) != seat {
            tracing::debug!(group = %self.group, ?seat, "seat changed");
            cx.shared.seats.send_modify(|seats| {
                match seat {
                    Some(seat) => seats.insert(self.group, seat),
                    None => seats.remove(&self.group),
                };
            });
        }
    }

    fn show_standing(&self) {
        let (term, members) = (self.raft.term, &self.state.applied.members);
        let claim = (self.is_leader() && self.raft.commit_to_current_term()).then(|| Claim {
            term,
            members_index: members.index,
            commit: self.committed_index(),
        });
        let mut standing = self.shown.standing.lock();
        let last_index = (!self.is_unsure()).then(|| self.tail().last().index);
        let stance = Stance { term: self.proof.map(|_| term), last_index, claim };
        if std::mem::replace(&mut standing.stance, stance) != stance {
            self.shown.bulletin.post(self.group, stance);
        }
        standing.other_leader = self.other_leader();
        standing.is_behind = self.download.is_some() || (self.proof.is_none() && self.is_voter());
    }

    fn me(&self) -> NodeId {
        node_id(self.raft.id)
    }

    fn leader(&self) -> Option<NodeId> {
        (self.raft.leader_id != raft::INVALID_ID).then(|| node_id(self.raft.leader_id))
    }

    fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    /// Whether it leads, and has applied an entry of its own term.
    fn is_established(&self) -> bool {
        self.is_leader() && self.state.applied.position.term == self.raft.term
    }

    fn is_voter(&self) -> bool {
        self.members().part(self.me()) == Part::Voter
    }

    /// Whether it has no state: it has yet to get its first snapshot, or has been removed.
    fn is_blank(&self) -> bool {
        self.applied_index() == 0
    }

    fn members(&self) -> &Placement {
        &self.state.applied.members.placement
    }

    fn applied_index(&self) -> u64 {
        self.state.applied.position.index
    }

    fn committed_index(&self) -> u64 {
        self.raft.raft_log.committed
    }

    /// How far the log is both committed and synced here.
    fn safe_index(&self) -> u64 {
        self.committed_index().min(self.raft.raft_log.persisted)
    }

    /// How far the log is both applied and synced here.
    fn done_index(&self) -> u64 {
        self.applied_index().min(self.raft.raft_log.persisted)
    }

    fn tail(&self) -> &tail::Tail {
        self.raft.store()
    }
}

fn raft_id(node: NodeId) -> u64 {
    node.0.into()
}

fn node_id(raft_id: u64) -> NodeId {
    NodeId(raft_id as u32)
}
