//! Confirming that a replica is up to date, with no clock and in one round trip.
//!
//! A reader needs two things, both sampled after it arrived: the commit index of a leader that has
//! committed in its term, and a majority of that leader's voters, all proven, that are not beyond
//! its term. Then no later leader had been elected when the reader arrived, so that index covers
//! every write that had been answered. The reader waits until it is applied here.
//!
//! A round's number is never used again by this process, and envelopes for another process are
//! dropped. So a repeated or late answer is either still true of its round or ignored.

use std::collections::VecDeque;

use tidewater_protocol::{Failure, NodeId};
use tokio::sync::oneshot;

use super::{Context, Replica};
use crate::Machine;
use crate::message::{Claim, Message};

/// Readers give up after this long, which leaves time for an election.
const PATIENCE_PULSES: u64 = 16;

const MAX_QUEUED_READERS: usize = 16_384;

/// No round starts while this many wait for entries to be applied.
const MAX_CONFIRMED_ROUNDS: usize = 64;

/// The way back to one caller.
pub type Reader = oneshot::Sender<Result<(), Failure>>;

#[derive(Default)]
pub struct Reads {
    /// Arrived since the last round began.
    queued: Vec<Reader>,
    rounds: u64,
    asking: Option<Round>,
    /// Each waits for an index.
    confirmed: VecDeque<(u64, Round)>,
}

struct Round {
    readers: Vec<Reader>,
    started_at: u64,
    /// The lowest term that each proven peer has answered with.
    terms: Vec<(NodeId, u64)>,
    claim: Option<Claim>,
    has_asked_all: bool,
}

impl Round {
    fn consider(&mut self, claim: Option<Claim>) {
        let age = |claim: Option<Claim>| claim.map(|claim| (claim.term, claim.members_index));
        if age(claim) > age(self.claim) {
            self.claim = claim;
        }
    }
}

fn reply(readers: Vec<Reader>, outcome: Result<(), Failure>) {
    readers.into_iter().for_each(|reader| drop(reader.send(outcome.clone())));
}

impl<M: Machine> Replica<M> {
    pub fn handle_reader(&mut self, reader: Reader) {
        let refusal = if self.is_blank() {
            Failure::NotHere
        } else if self.download.is_some() || (self.is_voter() && self.proof.is_none()) {
            Failure::Behind
        } else if self.reads.queued.len() >= MAX_QUEUED_READERS {
            Failure::Busy
        } else {
            return self.reads.queued.push(reader);
        };
        drop(reader.send(Err(refusal)));
    }

    pub(super) fn handle_ask(&mut self, cx: &mut Context<M>, from: NodeId, round: u64) {
        let term = self.proof.map(|_| self.raft.term);
        cx.links.send(from, self.group, Message::Answer { round, term, claim: self.claim() });
    }

    pub(super) fn handle_answer(
        &mut self,
        cx: &mut Context<M>,
        from: NodeId,
        number: u64,
        term: Option<u64>,
        claim: Option<Claim>,
    ) {
        let Some(round) = self.reads.asking.as_mut().filter(|_| number == self.reads.rounds) else {
            return;
        };
        round.consider(claim);
        match (term, round.terms.iter_mut().find(|(node, _)| *node == from)) {
            (Some(term), Some((_, lowest))) => *lowest = term.min(*lowest),
            (Some(term), None) => round.terms.push((from, term)),
            (None, _) if round.has_asked_all => {}
            (None, _) => self.ask_all(cx),
        }
    }

    pub(super) fn serve_reads(&mut self, cx: &mut Context<M>) {
        self.close_round();
        let Reads { queued, asking, confirmed, .. } = &self.reads;
        if !queued.is_empty() && asking.is_none() && confirmed.len() < MAX_CONFIRMED_ROUNDS {
            self.open_round(cx);
            self.close_round();
        }
        let applied = self.applied_index();
        while let Some((_, round)) =
            self.reads.confirmed.pop_front_if(|(index, _)| *index <= applied)
        {
            reply(round.readers, Ok(()));
        }
    }

    pub(super) fn retry_reads(&mut self, cx: &mut Context<M>) {
        let is_late = |round: &mut Round| cx.pulse - round.started_at >= PATIENCE_PULSES;
        while let Some((_, round)) = self.reads.confirmed.pop_front_if(|(_, round)| is_late(round))
        {
            reply(round.readers, Err(Failure::Behind));
        }
        if let Some(round) = self.reads.asking.take_if(is_late) {
            let failure = Failure::NotLeader { hint: self.other_leader() };
            reply(round.readers, Err(failure.clone()));
            reply(std::mem::take(&mut self.reads.queued), Err(failure));
        }
        self.ask_all(cx);
    }

    fn claim(&self) -> Option<Claim> {
        let (term, members_index) = (self.raft.term, self.state.applied.members.index);
        let may_claim = self.is_leader() && self.raft.commit_to_current_term();
        may_claim.then(|| Claim { term, members_index, commit: self.committed_index() })
    }

    /// Asks the leader, and only as many others as make a majority. The rest are asked if that fails.
    fn open_round(&mut self, cx: &mut Context<M>) {
        self.reads.rounds += 1;
        self.reads.asking = Some(Round {
            readers: std::mem::take(&mut self.reads.queued),
            started_at: cx.pulse,
            terms: Vec::new(),
            claim: None,
            has_asked_all: false,
        });
        let (voters, leader) = (&self.members().voters, self.other_leader());
        let needed = voters.len() / 2 + 1 - usize::from(self.is_voter());
        let others = voters.range(cx.me..).chain(voters.range(..cx.me)).copied();
        let others = others.filter(|&n| n != cx.me && Some(n) != leader && cx.links.is_in_touch(n));
        let asked: Vec<_> = leader.into_iter().chain(others).take(needed).collect();
        for node in asked {
            cx.links.send(node, self.group, Message::Ask { round: self.reads.rounds });
        }
    }

    fn ask_all(&mut self, cx: &mut Context<M>) {
        let Some(round) = &mut self.reads.asking else { return };
        round.has_asked_all = true;
        for &node in &self.members().voters {
            cx.links.send(node, self.group, Message::Ask { round: self.reads.rounds });
        }
    }

    /// Moves the open round on, if it has what it needs.
    fn close_round(&mut self) {
        let Some(mut round) = self.reads.asking.take() else { return };
        round.consider(self.claim());
        let own = self.proof.map(|_| (self.me(), self.raft.term));
        let is_upheld = |claim: &Claim| {
            let upholds = |voter| {
                own.iter()
                    .chain(&round.terms)
                    .any(|&(node, term)| node == voter && term <= claim.term)
            };
            claim.members_index == self.state.applied.members.index
                && self.members().has_majority(upholds)
        };
        match round.claim.filter(is_upheld) {
            Some(claim) => self.reads.confirmed.push_back((claim.commit, round)),
            None => self.reads.asking = Some(round),
        }
    }
}
