//! A write's place in line at a crowded node.
//!
//! The node serves the write that has waited longest, by the date of its request id. So a request that replaces a deferred one
//! is dated back, and so is the save of a publish that has waited for its turn before it stored its blocks.

use std::time::Duration;

use tidewater_protocol::write::{AwaitTurn, RequestId};
use tidewater_protocol::{RpcError, ShardId, Time};
use tokio::time::Instant;

use crate::retry::{Purpose, deadline_after};
use crate::{Client, Result};

/// An outcome is kept until its request is ten minutes old, and no more than this of that is given up.
const MAX_SENIORITY: Duration = Duration::from_secs(60);

/// The id of a new request, for a write that has `waited` already.
pub(crate) fn dated_back(id: RequestId, waited: Duration) -> RequestId {
    let waited_ns = waited.min(MAX_SENIORITY).as_nanos() as u64;
    RequestId { first_sent: Time(id.first_sent.0.saturating_sub(waited_ns)), ..id }
}

impl Client {
    /// Under load, waits until a save would be admitted, and returns how long that took. Otherwise a flood of publishes would
    /// load the storage nodes at its full rate, with blocks that may never be saved.
    pub(crate) async fn await_turn(&self, home: ShardId) -> Result<Duration> {
        let began = Instant::now();
        if !self.shared.detector.is_crowded(began) {
            return Ok(Duration::ZERO);
        }
        let (call, deadline) = (
            AwaitTurn { user: self.user().clone(), since: self.now() },
            deadline_after(self.timeout),
        );
        let mut retry = self.retry(Purpose::Write, deadline);
        loop {
            let route = self.choose(home.into(), &self.retry(Purpose::Read, deadline));
            self.count_request();
            match retry.attempt(&route.peer, &call).await {
                Err(deferral @ RpcError::Deferred { .. }) => retry.recover(deferral, 1).await?,
                // The save will meet any other trouble, and knows what to make of it.
                _ => return Ok(began.elapsed()),
            }
        }
    }
}
