//! Confirming reads for a thread that serves them in batches, and can neither sleep nor be woken for one of them.
//!
//! The argument and the choice of whom to ask are those of all other readers. But these asks travel as datagrams, so
//! one that is late is sent again. Any copy's answer will do, since none left before the first.
//!
//! The reads that arrive between two asks are a *batch*. Only the first looks at its replica while a majority has yet to answer.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::{GroupId, NodeId, RpcError};
use tokio::time::Instant;

use super::asks::{Asks, Need, Verdict, Voters};
use super::{Arrival, Ask, ReadIndexResponse, RoundId};
use crate::message::Position;
use crate::{Host, Machine};

/// An ask is late after one to two retries. With the shortest period, a read that meets a lost packet or a paused voter
/// still ends within 10 ms. The period follows the round trip, or repeats would fill a network that is short of packets.
const MIN_RETRY_PERIOD: Duration = Duration::from_millis(2);

/// In a longer queue every ask is repeated. With 10 ms, those repeats bring on the collapse of `simulated/overload.rs`.
const MAX_RETRY_PERIOD: Duration = Duration::from_millis(100);

/// A late ask is repeated whenever its age has doubled, so a few losses in a row would hold a read up for long. So while a read is
/// late, each retry repeats the late asks, at the price of one prompt answer. A network that delivers little earns few. So many can be saved.
const MAX_SPARE_REPEATS: u32 = 8;

/// One thread's asks and their answers. It has no socket or timer of its own.
pub struct BatchConfirmer<M: Machine> {
    host: Host<M>,
    asks: Asks,
    /// Counts answers, failures and retries. Nothing else lets a reader that waits for voters go on.
    events: u64,
    /// The ticket of a batch that has asked a majority and not heard it, and the count of events when that was found.
    unheard: Option<(RoundId, u64)>,
    now: Instant,
    retry_at: Option<Instant>,
    retry_period: Duration,
    /// See [`MAX_SPARE_REPEATS`]. And the count of retries when the last was spent.
    spare_repeats: u32,
    repeated_at: Option<u64>,
    /// The last ask to each peer, and when it first left, until it is answered.
    departures: BTreeMap<NodeId, (RoundId, Instant)>,
    repeats: Vec<(NodeId, RoundId, Ask)>,
}

/// How far one read's confirmation has come. A read arrives when it is first polled.
#[derive(Default)]
pub struct Confirmation(Stage);

impl Confirmation {
    /// That of a read which had arrived when this one was first polled, and so may go by the same answers.
    pub fn share(&self) -> Confirmation {
        let Stage::Asking { mut arrival, retries, .. } = self.0 else {
            return Confirmation::default();
        };
        arrival.ticket -= u64::from(planted::is(Bug::ShareEarlierAsk));
        // No count of events is that high, so the read takes its own look.
        Confirmation(Stage::Asking { arrival, events: u64::MAX, retries })
    }
}

#[derive(Default, Clone, Copy)]
enum Stage {
    #[default]
    New,
    /// With the counts of events and of retries at the last look.
    Asking {
        arrival: Arrival,
        events: u64,
        retries: u64,
    },
    Applying(Position),
}

/// A read that has reason to go through the answers.
struct Look {
    ticket: RoundId,
    /// Whether the few that were asked may be dead.
    is_late: bool,
}

/// What came of polling a [`Confirmation`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Confirming {
    /// The replica has applied all that was committed before the read arrived.
    Done,
    /// Voters have yet to answer.
    Asking,
    /// They have, and the replica has yet to apply an entry.
    Applying,
    /// It needs a voter that does not answer these asks. [`Host::confirm`] may still reach that one.
    OutOfReach,
}

impl<M: Machine> BatchConfirmer<M> {
    /// For the replicas of `host`, which runs on the node `me`.
    pub fn new(host: Host<M>, me: NodeId) -> Self {
        BatchConfirmer {
            host,
            asks: Asks::new(me),
            events: 0,
            unheard: None,
            now: Instant::now(),
            retry_at: None,
            retry_period: MIN_RETRY_PERIOD,
            spare_repeats: 0,
            repeated_at: None,
            departures: BTreeMap::new(),
            repeats: Vec::new(),
        }
    }

    /// Draws a conclusion from what has been heard since the read arrived, or else has more voters asked.
    pub fn poll(
        &mut self,
        group: GroupId,
        Confirmation(stage): &mut Confirmation,
    ) -> Result<Confirming, RpcError> {
        if planted::is(Bug::ReadWithoutConfirming) {
            return Ok(Confirming::Done);
        }
        if let Stage::Applying(entry) = *stage {
            let is_done = self.host.for_reader(group)?.standing.lock().has_applied(entry);
            return Ok(if is_done { Confirming::Done } else { Confirming::Applying });
        }
        let Some(look) = self.next_look(stage) else { return Ok(Confirming::Asking) };
        let standing = self.host.for_reader(group)?.standing.lock();
        standing.admit_reader()?;
        let need = match self.asks.judge(group, &standing, look.ticket) {
            Verdict::Confirmed => return Ok(Confirming::Done),
            Verdict::Unapplied(entry) => {
                *stage = Stage::Applying(entry);
                return Ok(Confirming::Applying);
            }
            Verdict::Unheard(need) => need,
        };
        let voters = standing.members.placement.voters.clone();
        drop(standing);
        Ok(self.ask(look, need, &voters))
    }

    /// Waits only until most of `members` have answered an ask that left after the read arrived. This node counts as heard.
    pub fn poll_majority(
        &mut self,
        members: &Voters,
        Confirmation(stage): &mut Confirmation,
    ) -> Confirming {
        let Some(look) = self.next_look(stage) else { return Confirming::Asking };
        let need = Need { ticket: look.ticket, count: members.len() / 2 + 1, leader: None };
        match self.asks.count_heard(members, need.ticket) >= need.count {
            true => Confirming::Done,
            false if members.is_empty() => Confirming::OutOfReach,
            false => self.ask(look, need, members),
        }
    }

    /// Whether a read waits for an ask that has yet to leave, which any that arrives now can share.
    pub fn is_about_to_ask(&self) -> bool {
        self.unheard == Some((self.asks.next_ticket, self.events))
    }

    /// Nothing if the read is sure to go on asking: no event has come since its own last look, or since that of its batch.
    fn next_look(&self, stage: &mut Stage) -> Option<Look> {
        let Asks { next_ticket, retries, .. } = self.asks;
        let (arrival, has_retried) = match *stage {
            Stage::Asking { events, .. } if events == self.events => return None,
            Stage::Asking { arrival, retries: before, .. } => (arrival, before < retries),
            Stage::New => {
                let earlier = u64::from(planted::is(Bug::JoinEarlierBatch) && next_ticket > 1);
                (Arrival { ticket: next_ticket - earlier, retries }, false)
            }
            Stage::Applying(_) => unreachable!("it asks nobody"),
        };
        *stage = Stage::Asking { arrival, events: self.events, retries };
        // Under load the retries never stop, so the first may come just after the read.
        let is_late = has_retried && retries > arrival.retries + 1;
        (self.unheard != Some((arrival.ticket, self.events)))
            .then_some(Look { ticket: arrival.ticket, is_late })
    }

    fn ask(&mut self, look: Look, need: Need, voters: &Voters) -> Confirming {
        if look.is_late {
            self.asks.want_all_anew(voters);
            if self.spare_repeats > 0
                && self.repeated_at.replace(self.asks.retries) != Some(self.asks.retries)
            {
                self.spare_repeats -= 1;
                self.repeats.extend(self.asks.overdue(false));
            }
        }
        self.retry_at.get_or_insert(self.now + self.retry_period);
        if !self.asks.want_enough(need, voters) {
            return Confirming::OutOfReach;
        }
        // A need for more than a majority is that of one group alone.
        if need.count == voters.len() / 2 + 1 {
            self.unheard = Some((need.ticket, self.events));
        }
        Confirming::Asking
    }

    /// The next ask to send, and to whom.
    pub fn poll_ask(&mut self) -> Option<(NodeId, RoundId, Ask)> {
        self.repeats.pop().or_else(|| {
            let (to, ticket, ask) = self.asks.poll_ask()?;
            self.departures.insert(to, (ticket, self.now));
            Some((to, ticket, ask))
        })
    }

    /// Takes the answer to the ask with that number. A repeated or a late one is ignored.
    /// One that is only for [`BatchConfirmer::poll_majority`] needs no `answer`.
    pub fn handle_answer(
        &mut self,
        from: NodeId,
        ticket: RoundId,
        answer: Option<ReadIndexResponse>,
    ) {
        if let Some(&(_, left)) = self.departures.get(&from).filter(|it| it.0 == ticket) {
            self.departures.remove(&from);
            if self.now - left <= self.retry_period {
                self.spare_repeats = MAX_SPARE_REPEATS.min(self.spare_repeats + 1);
            }
            // One answer from a peer that was paused must not count for much.
            let round_trip = (self.now - left).min(2 * self.retry_period);
            let period = (7 * self.retry_period + round_trip) / 8;
            self.retry_period = period.clamp(MIN_RETRY_PERIOD, MAX_RETRY_PERIOD);
        }
        self.asks.handle_answer(from, ticket, answer);
        self.events += 1;
    }

    /// An ask could not be sent.
    pub fn handle_failure(&mut self, at: NodeId) {
        self.asks.handle_failure(at);
        self.events += 1;
    }

    /// When [`BatchConfirmer::handle_time`] is due. The timer runs only while reads wait.
    pub fn deadline(&self) -> Option<Instant> {
        self.retry_at
    }

    /// Has late asks sent again, and all voters asked for the reads that they hold up.
    pub fn handle_time(&mut self, now: Instant) {
        self.now = now;
        if self.retry_at.take_if(|due| *due <= now).is_some() {
            self.asks.handle_retry();
            self.repeats.clear();
            self.repeats.extend(self.asks.overdue(true));
            self.events += 1;
        }
    }
}
