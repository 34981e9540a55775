//! One attempt at a call: waiting for one node's answer, for as long as the failure detector advises.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_net::{Env, Peer};
use tidewater_protocol::node::ReadClock;
use tidewater_protocol::{Class, Failure, HashMap, NodeId, TIMEOUTS, Terms};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout, timeout_at};

use crate::budget::RetryBudget;
use crate::detector::{Advice, Detector};

/// A probe that has had to queue is turned away, which costs a busy node least and shows as well that it
/// is alive. It counts against no user.
const PROBE: Terms = Terms {
    timeout_ms: TIMEOUTS.queue_target.as_millis() as u32,
    uid: u32::MAX,
    class: Class::Begun,
};

/// What all of a client's attempts learn from each other.
pub(crate) struct Attempts {
    pub env: Env,
    pub detector: Mutex<Detector>,
    budgets: Mutex<HashMap<u32, RetryBudget>>,
    /// Wakes a call that waits for a token.
    pub token_returned: Notify,
}

/// A metadata node, and the way to it.
#[derive(Clone)]
pub(crate) struct Target {
    pub node: NodeId,
    pub peer: Peer,
}

/// A retry's place in its user's budget.
pub(crate) struct Token<'a>(&'a Attempts, u32);

impl Drop for Token<'_> {
    fn drop(&mut self) {
        self.0.budget(self.1, RetryBudget::end_retry);
        self.0.token_returned.notify_one();
    }
}

impl Attempts {
    pub fn new(env: Env) -> Arc<Attempts> {
        Arc::new(Attempts {
            env,
            detector: Mutex::default(),
            budgets: Mutex::default(),
            token_returned: Notify::new(),
        })
    }

    /// Waits for the answer to what was `sent` then. Giving up, because the node is silent or `until` has
    /// come, is [`Failure::Lost`].
    pub async fn wait<R>(
        self: &Arc<Self>,
        target: &Target,
        (sent, until): (Instant, Instant),
        mut answer: impl Future<Output = Result<R, Failure>> + Unpin,
    ) -> Result<R, Failure> {
        // A node that is asked although it is silent has no better one beside it.
        let is_last_resort = self.detector.lock().rank(target.node, sent).is_silent;
        let mut look = if is_last_resort { until } else { sent + TIMEOUTS.probe_after };
        loop {
            if let Ok(answer) = timeout_at(look.min(until), &mut answer).await {
                return answer;
            }
            let now = Instant::now();
            if now >= until {
                return Err(Failure::Lost);
            }
            let advice = self.detector.lock().advise(target.node, sent, now);
            match advice {
                Advice::WaitUntil(next) => look = next,
                Advice::Probe => self.probe(target),
                Advice::GiveUp => {
                    tracing::debug!(node = %target.node, waited = ?now - sent, "a node is silent");
                    return Err(Failure::Lost);
                }
            }
        }
    }

    /// Finds out whether a node is alive, while the caller goes on.
    pub fn probe(self: &Arc<Self>, &Target { node, ref peer }: &Target) {
        let (attempts, sent) = (self.clone(), Instant::now());
        let answer = timeout(TIMEOUTS.client_hang_up, peer.call_on(PROBE, &ReadClock));
        self.env.spawn(async move {
            match answer.await.unwrap_or(Err(Failure::Lost)) {
                Ok(_) => attempts.handle_reply(node, Some(sent)),
                Err(Failure::Overloaded { .. }) => {
                    let (mut detector, now) = (attempts.detector.lock(), Instant::now());
                    detector.handle_sign_of_life(node, now);
                    detector.handle_round_trip(now - sent);
                }
                Err(failure) => attempts.handle_failure(node, &failure),
            }
        });
    }

    /// `timed` is when the call was sent, if it is one that nodes answer at once as a rule.
    pub fn handle_reply(&self, node: NodeId, timed: Option<Instant>) {
        let (mut detector, now) = (self.detector.lock(), Instant::now());
        detector.handle_reply(node, now);
        timed.into_iter().for_each(|sent| detector.handle_round_trip(now - sent));
    }

    /// Takes in whether the node is alive. Whether another would do better is for `routing` to say.
    pub fn handle_failure(&self, node: NodeId, failure: &Failure) {
        if !matches!(failure, Failure::Lost | Failure::Unreachable | Failure::Untrusted(_)) {
            self.detector.lock().handle_sign_of_life(node, Instant::now());
        }
    }

    /// A user who has never met an overload has no budget yet, and needs none.
    pub fn handle_served(&self, uid: u32) {
        self.budgets.lock().get_mut(&uid).into_iter().for_each(RetryBudget::handle_served);
    }

    pub fn take_token(&self, uid: u32) -> Option<Token<'_>> {
        self.budget(uid, RetryBudget::begin_retry).then(|| Token(self, uid))
    }

    /// Runs `change` on a user's retry budget. One user's flood must not spend that of a whole mount.
    pub fn budget<R>(&self, uid: u32, change: impl FnOnce(&mut RetryBudget) -> R) -> R {
        change(self.budgets.lock().entry(uid).or_default())
    }
}
