//! After a reboot a node does not know the mark, and cannot tell whether its disk is old.
//!
//! Unless most of a set still know the mark, it asks the primary for the time, and has no mark until the
//! region has caught up with that. Only when the primary does not answer does it go by the disks, and
//! then only by those of a whole set, none of them empty or damaged, so that one which is not old is
//! enough. The region's storage nodes are witnesses too: if one has heard of a later mark than any
//! disk of some set has reached, those are all old. They store that mark, and half of them must have been asked.

use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{NodeKind, Time};
use tokio::time::{Instant, sleep};

use crate::node::Node;

/// How long the primary may leave a node without an answer. It outlasts an election there.
const PRIMARY_PATIENCE: Duration = Duration::from_secs(2);

const ASK_PERIOD: Duration = Duration::from_millis(100);

/// What a node that has no mark has been told from outside its region.
#[derive(Debug)]
pub struct Doubt {
    /// The primary's first answer, which covers every write from before this process started.
    goal: Option<Time>,
    patient_until: Instant,
    is_vouched_for: bool,
    /// The highest mark that a storage node has told of.
    pub witnessed: Time,
    /// Whether half of the storage nodes have said what they have stored.
    pub has_heard_witnesses: bool,
}

impl Doubt {
    pub fn new(now: Instant) -> Doubt {
        Doubt {
            goal: None,
            patient_until: now + PRIMARY_PATIENCE,
            is_vouched_for: false,
            witnessed: Time::ZERO,
            has_heard_witnesses: false,
        }
    }

    /// Whether a region that has `reached` this time has made up for whatever it forgot.
    pub fn is_dispelled_by(&self, reached: Time) -> bool {
        self.goal.is_some_and(|goal| reached >= goal)
    }

    /// Whether the disks that have been heard from, which could serve a mark `at_most` there, are all that
    /// there is to go by.
    pub fn trusts_disks(&self, hears_whole_set: bool, at_most: Time, now: Instant) -> bool {
        let is_unopposed = self.has_heard_witnesses && at_most >= self.witnessed;
        self.is_vouched_for || (hears_whole_set && is_unopposed && now >= self.patient_until)
    }
}

impl Node {
    /// Goes on asking while the region catches up, to notice if the primary is lost meanwhile.
    pub async fn dispel_doubt(self: Arc<Self>) {
        while self.tide.borrow().mark() == Time::ZERO {
            if let Ok(time) = self.time_in_primary().await {
                self.tide.send_modify(|tide| {
                    tide.mark.doubt.goal.get_or_insert(time);
                    tide.mark.doubt.patient_until = Instant::now() + PRIMARY_PATIENCE;
                });
            }
            sleep(ASK_PERIOD).await;
        }
    }

    /// Asks the storage nodes, whose heartbeats do not begin until the region has a mark.
    pub async fn hear_witnesses_of_tide(self: Arc<Self>) {
        let is_witness = |region, kind| (region, kind) == (self.region, NodeKind::Storage);
        while self.tide.borrow().mark() == Time::ZERO {
            self.hear_witness(self.ask_witnesses(is_witness).await.tide_mark);
            if self.has_heard_quorum_of_witnesses().await {
                return self.tide.send_modify(|tide| tide.mark.doubt.has_heard_witnesses = true);
            }
            sleep(ASK_PERIOD).await;
        }
    }

    /// Takes a storage node's word that the region has had this mark.
    pub fn hear_witness(&self, mark: Time) {
        self.tide.send_if_modified(|tide| {
            tide.mark.doubt.witnessed = mark.max(tide.mark.doubt.witnessed);
            false
        });
    }

    /// Takes the operator's word that the disks which can be heard are not old.
    pub fn vouch_for_tide(&self) {
        self.tide.send_modify(|tide| tide.mark.doubt.is_vouched_for = true);
    }
}
