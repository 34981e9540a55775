//! The retry budget: how many calls that an overload has held back a client may have under way.
//!
//! Without one they would all come back together, or all go to the next replica, and the load would grow
//! just when it should fall. Like Envoy's, this budget limits the retries that are under way. Its size
//! follows TCP's slow start: a refusal cuts it to one, and calls that are served add to it. A bucket of
//! tokens, as in gRPC, is full when a flood begins, and made its first half second a storm of retries.
//!
//! There is no clock here.

use tidewater_protocol::TIMEOUTS;
use tokio::time::Instant;

/// This many calls must be served for the budget to grow by one. All that is under way is turned away
/// together, so with one, as in TCP, there were four refusals for ten answers (journal/shedding.md).
const SERVED_PER_RETRY: u64 = 4;

#[derive(Default)]
pub(crate) struct RetryBudget {
    under_way: u64,
    served_since_refusal: u64,
    /// When a call was last given up for overload, or refused while others were.
    given_up: Option<Instant>,
}

impl RetryBudget {
    pub fn handle_served(&mut self) {
        self.served_since_refusal += 1;
    }

    pub fn handle_refusal(&mut self, now: Instant) {
        if self.is_overload_lasting(now) {
            self.given_up = Some(now);
        }
        self.served_since_refusal = 0;
    }

    /// Whether another retry may be sent. If so, [`RetryBudget::end_retry`] must follow.
    pub fn begin_retry(&mut self) -> bool {
        let fits = self.under_way <= self.served_since_refusal / SERVED_PER_RETRY;
        self.under_way += u64::from(fits);
        fits
    }

    pub fn end_retry(&mut self) {
        self.under_way -= 1;
    }

    /// Whether a call that fails fast should end, and not wait until `resume`. It sits out a short overload,
    /// such as follows a node's death. But once one call has found the overload lasting, none waits.
    pub fn gives_up(&mut self, began: Instant, resume: Instant, now: Instant) -> bool {
        let gives_up = self.is_overload_lasting(now) || resume > began + TIMEOUTS.hold;
        if gives_up {
            self.given_up = Some(now);
        }
        gives_up
    }

    /// A client that has sat out the longest pause takes a while to meet the next refusal.
    fn is_overload_lasting(&self, now: Instant) -> bool {
        self.given_up.is_some_and(|last| now < last + 2 * TIMEOUTS.max_retry_after)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_leaves_one_retry_at_a_time_and_answers_add_more() {
        let mut budget = RetryBudget::default();
        let begin_all =
            |budget: &mut RetryBudget| (0..).take_while(|_| budget.begin_retry()).count();
        (0..100).for_each(|_| budget.handle_served());
        budget.handle_refusal(Instant::now());
        assert_eq!(begin_all(&mut budget), 1);
        budget.end_retry();
        (0..SERVED_PER_RETRY).for_each(|_| budget.handle_served());
        assert_eq!(begin_all(&mut budget), 2);
    }

    #[test]
    fn no_call_waits_while_others_are_being_given_up() {
        let (mut budget, start) = (RetryBudget::default(), Instant::now());
        let at = |ms| start + std::time::Duration::from_millis(ms);
        let calls = [(0, 900), (0, 1100), (1500, 10), (3000, 10), (7001, 10)];
        let ends = calls.map(|(now, pause)| budget.gives_up(at(now), at(now + pause), at(now)));
        assert_eq!(ends, [false, true, true, true, false]);
    }
}
