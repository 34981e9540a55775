//! Catching up with the primary before reads that a write goes by.
//!
//! In the primary that takes no request. But the primary may have moved without the client having heard. No node answers
//! such a client until it has the new map, so a catch-up that it skipped is made up for before its next answer counts.

use parking_lot::Mutex;
use tidewater_protocol::GroupId;
use tidewater_protocol::node::CatchUp;
use tokio::time::Instant;

use crate::retrace::without_doubt;
use crate::retry::{Purpose, deadline_after};
use crate::{Client, Error, Result};

/// The deadline of the last call that skipped its catch-up, unless that has been made up for.
#[derive(Default)]
pub(crate) struct Skipped(Mutex<Option<Instant>>);

impl Client {
    /// Like [`Client::sync`], for a write that goes by what it reads. Where a write would be refused, so is this.
    /// In the primary there is nothing to do.
    pub async fn catch_up(&self) -> Result<()> {
        self.catch_up_by(deadline_after(self.timeout)).await
    }

    /// Whether reads may lag. If not, those that begin from now on show all that the primary has now, wherever that is.
    pub fn must_catch_up(&self) -> bool {
        let is_in_primary = self.is_in_primary();
        if is_in_primary {
            *self.shared.skipped.0.lock() = Some(deadline_after(self.timeout));
        }
        !is_in_primary
    }

    pub(crate) async fn catch_up_by(&self, deadline: Instant) -> Result<()> {
        if self.must_catch_up() {
            let time = self.call(Purpose::Write, GroupId::Coordinator, &CatchUp, deadline).await;
            self.shared.clock.saw(time.map_err(without_doubt)?);
        }
        Ok(())
    }

    /// Whether it has skipped a catch-up that has not been made up for.
    pub(crate) fn has_skipped_catch_up(&self) -> bool {
        self.shared.skipped.0.lock().is_some()
    }

    /// Makes up for that. A region that is cut off must go on reading, so a failure counts only until the deadline of
    /// the call that skipped.
    pub(crate) async fn make_up_catch_up(&self, deadline: Instant) -> Result<()> {
        let Some(owed_until) = *self.shared.skipped.0.lock() else { return Ok(()) };
        match self.catch_up_by(deadline).await {
            Err(Error::Refused(why)) if Instant::now() < owed_until => Err(Error::RetryLater(why)),
            Ok(()) | Err(Error::Refused(_)) => {
                self.shared.skipped.0.lock().take_if(|it| *it == owed_until);
                Ok(())
            }
            failed => failed,
        }
    }
}
