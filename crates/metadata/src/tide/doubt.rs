//! After a reboot a node cannot tell whether its disk and its stored mark are old.
//!
//! Unless most of a set still know the mark, it asks the primary for the time, and has no mark until the
//! region has caught up with that. Only when the primary does not answer does it go by what the region has
//! stored, and `mark.rs` says whose word that takes. Every stored mark that it hears of is a *witness*: if no
//! replica of some set has reached it, their disks are all old, and the node does not read.

use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::Time;
use tokio::time::{Instant, sleep};

use crate::node::Node;

/// How long the primary may leave a node without an answer. It outlasts an election there.
const PRIMARY_TIMEOUT: Duration = Duration::from_secs(2);

const ASK_PERIOD: Duration = Duration::from_millis(100);

/// What a node that started without a mark has been told.
#[derive(Debug)]
pub struct Doubt {
    is_open: bool,
    /// The primary's first answer, which covers every write from before this process started.
    goal: Option<Time>,
    patient_until: Instant,
    is_vouched_for: bool,
    witnessed: Time,
    /// Whether half of the storage nodes have answered, and the others have too or have been found out of reach.
    pub has_asked_witnesses: bool,
}

impl Doubt {
    pub fn new(is_open: bool, now: Instant) -> Doubt {
        Doubt {
            is_open,
            goal: None,
            patient_until: now + PRIMARY_TIMEOUT,
            is_vouched_for: false,
            witnessed: Time::ZERO,
            has_asked_witnesses: false,
        }
    }

    /// Whether the node has yet to catch up with the primary. It may have a mark meanwhile.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// The highest mark that a node of either kind is known to have stored, while the doubt is open. One
    /// beyond the primary's time was given up with a restore from a backup.
    pub fn witnessed(&self) -> Time {
        if self.is_open { self.witnessed.min(self.goal.unwrap_or(Time::MAX)) } else { Time::ZERO }
    }

    /// Returns whether that is news.
    pub fn handle_witness(&mut self, mark: Time) -> bool {
        let before = self.witnessed();
        self.witnessed = self.witnessed.max(mark);
        self.witnessed() > before
    }

    /// Ends the doubt if `mark` makes up for whatever the region forgot.
    pub fn handle_mark(&mut self, mark: Time) {
        self.is_open &= !self.is_dispelled_by(mark);
    }

    pub fn is_dispelled_by(&self, time: Time) -> bool {
        self.goal.is_some_and(|goal| time >= goal)
    }

    /// Whether a read at `mark` might miss what the region has shown before.
    pub fn opposes(&self, mark: Time) -> bool {
        mark < self.witnessed() && !self.is_vouched_for
    }

    /// Whether what the region has stored is all that there is to go by.
    pub fn goes_by_disks(&self, has_heard_enough: bool, now: Instant) -> bool {
        self.is_vouched_for
            || (has_heard_enough && self.has_asked_witnesses && now >= self.patient_until)
    }
}

impl Node {
    /// Goes on asking while the region catches up, to notice if the primary is lost meanwhile.
    pub async fn dispel_doubt(self: Arc<Self>) {
        while self.tide.borrow().mark.doubt.is_open() {
            if let Ok(time) = self.time_in_primary().await {
                self.tide.send_modify(|tide| {
                    tide.mark.doubt.goal.get_or_insert(time);
                    tide.mark.doubt.patient_until = Instant::now() + PRIMARY_TIMEOUT;
                });
                if self.tide.borrow().mark() > Time::ZERO {
                    return;
                }
            }
            sleep(ASK_PERIOD).await;
        }
    }

    /// Takes the operator's word that the disks which can be heard are the best that there are.
    pub fn vouch_for_tide(&self) {
        self.tide.send_modify(|tide| tide.mark.doubt.is_vouched_for = true);
    }
}
