//! Confirming that a replica is up to date, with no clock and in one round trip.
//!
//! A reader needs to hear from a majority of the voters, in answers to asks that left after it came.
//! One [`Ask`] to a peer speaks for all groups, and for all readers that came before it. Each reader
//! then draws its own conclusion, on its own thread. Both ends go by each replica's [`ReadState`], so
//! no read waits for a driver's turn.
//!
//! Read `standing` first, which says why this is safe. The rest makes it cheap: `bulletin` keeps
//! answers small, `asks` shares them among readers, and `confirmer` makes the calls. The threads of the
//! read port make their own, through `batches`.

mod asks;
mod batches;
mod bulletin;
mod confirmer;
mod presence;
mod standing;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::{GroupId, NodeId, RpcError};
use tokio::sync::Notify;
use tokio::sync::futures::OwnedNotified;

use crate::group::Group;
use crate::message::Position;
pub use asks::RoundId;
use asks::{Asks, Need, Verdict, Voters};
pub use batches::{BatchConfirmer, Confirmation, Confirming};
pub use bulletin::{Ask, ReadIndexResponse, ReadVoteTable};
pub use confirmer::confirm_reads;
pub use standing::{LeaderCommit, ReadState, ReadVote};

/// How often all voters are asked for the readers that still wait.
pub const RETRY_PERIOD: Duration = Duration::from_millis(10);

/// Readers give up after this many retries, which leaves time for an election.
const MAX_RETRIES: u64 = 80;

/// What the readers of one node share with its confirmer, which makes their calls and keeps their time.
pub struct Reads {
    asks: Mutex<Asks>,
    /// Rung when there may be an ask to make, or a reader who relies on retries.
    has_work: Notify,
}

/// When a reader came: the first ask that can speak for it, and how many retries there had been.
#[derive(Clone, Copy)]
struct Arrival {
    ticket: RoundId,
    retries: u64,
}

enum Finding {
    Confirmed,
    /// The reader may go on once this entry is applied.
    Unapplied(Position),
    /// It should look again after this.
    Wait(OwnedNotified),
}

impl Reads {
    pub fn new(me: NodeId) -> Reads {
        Reads { asks: Mutex::new(Asks::new(me)), has_work: Notify::new() }
    }

    /// Waits until `replica` has applied all that was committed before this was first polled.
    pub async fn confirm<M>(&self, group: GroupId, replica: &Group<M>) -> Result<(), RpcError> {
        let mut arrival = None;
        loop {
            let finding = self.look(group, &replica.standing.lock(), &mut arrival)?;
            match finding {
                Finding::Confirmed => return Ok(()),
                Finding::Unapplied(entry) => {
                    return Box::pin(self.until_applied(replica, entry)).await;
                }
                Finding::Wait(bell) => bell.await,
            }
        }
    }

    /// Draws a conclusion from what has been heard since `arrival`, which the first look sets, or
    /// else has more voters asked.
    fn look(
        &self,
        group: GroupId,
        standing: &ReadState,
        arrival: &mut Option<Arrival>,
    ) -> Result<Finding, RpcError> {
        if arrival.is_none() {
            standing.admit_reader()?;
        }
        let mut asks = self.asks.lock();
        let (next_ticket, voters) = (asks.next_ticket, &standing.members.placement.voters);
        let Arrival { ticket, retries } =
            *arrival.get_or_insert(Arrival { ticket: next_ticket, retries: asks.retries });
        let need = match asks.judge(group, standing, ticket) {
            Verdict::Confirmed => return Ok(Finding::Confirmed),
            Verdict::Unapplied(entry) => return Ok(Finding::Unapplied(entry)),
            Verdict::Unheard(_)
                if asks.retries >= retries + MAX_RETRIES.max(4 * asks.round_trip_retries) =>
            {
                return Err(RpcError::NotLeader { hint: standing.other_leader });
            }
            Verdict::Unheard(need) => need,
        };
        if asks.retries > retries {
            asks.want_all_anew(voters);
            self.has_work.notify_one();
        }
        Ok(Finding::Wait(self.bell_for(&mut asks, need, voters)))
    }

    /// Ends when the need is met, or at the next retry. It listens before the caller unlocks `asks`,
    /// and whoever rings takes that lock first, so the bell cannot be missed.
    fn bell_for(&self, asks: &mut Asks, need: Need, voters: &Voters) -> OwnedNotified {
        let bell = asks.join(need, voters).unwrap_or_else(|| {
            self.has_work.notify_one();
            asks.gather(need, voters)
        });
        bell.notified_owned()
    }

    /// Counts the confirmer's retries to give up, so that no reader needs a timer of its own.
    async fn until_applied<M>(&self, replica: &Group<M>, entry: Position) -> Result<(), RpcError> {
        let mut changes = replica.time.subscribe();
        let mut applied = pin!(changes.wait_for(|_| replica.standing.lock().has_applied(entry)));
        for _ in 0..MAX_RETRIES {
            let retry = self.bell_for(&mut self.asks.lock(), Need::NEVER_MET, &Voters::new());
            tokio::select! {
                biased;
                _ = &mut applied => return Ok(()),
                () = retry => {}
            }
        }
        Err(RpcError::Behind)
    }

    /// The next call to make.
    pub fn poll_ask(&self) -> Option<(NodeId, RoundId, Ask)> {
        self.asks.lock().poll_ask()
    }

    pub fn handle_answer(&self, from: NodeId, ticket: RoundId, update: ReadIndexResponse) {
        let bells = self.asks.lock().handle_answer(from, ticket, Some(update));
        ring(&bells);
    }

    pub fn handle_failure(&self, at: NodeId) {
        self.asks.lock().handle_failure(at);
    }

    /// Has all who wait look again. Those who go on waiting ring [`Reads::has_work`].
    pub fn handle_retry(&self) {
        let bells = self.asks.lock().handle_retry();
        ring(&bells);
    }
}

fn ring(bells: &[Arc<Notify>]) {
    bells.iter().for_each(|bell| bell.notify_waiters());
}
