//! A mount hears that an output is closed only after that close has returned. So a move or a link that follows the close
//! can still find the file [cut short](tidewater_protocol::File::cut_short), and tries again for a moment.

use std::time::Duration;

use tidewater_protocol::{FsError, Time};
use tokio::time::{Instant, sleep};

use crate::{Error, Result};

/// Above a write from the farthest region and a change of leader. A mount's rename holds the kernel's locks meanwhile.
const TIMEOUT: Duration = Duration::from_secs(2);

/// The first pause, and the longest. Guesses.
const PAUSES: (Duration, Duration) = (Duration::from_millis(5), Duration::from_millis(250));

/// When a call was first refused so.
#[derive(Default)]
pub(crate) struct StreamWait(Option<Instant>);

impl StreamWait {
    /// Whether to try again after that `outcome`. If so, it has paused.
    pub async fn tries_again(&mut self, outcome: &Result<Time>) -> bool {
        if !matches!(outcome, Err(Error::FsError(FsError::CutShort(_), _))) {
            return false;
        }
        let waited = self.0.get_or_insert_with(Instant::now).elapsed();
        if waited < TIMEOUT {
            sleep(waited.clamp(PAUSES.0, PAUSES.1)).await;
        }
        waited < TIMEOUT
    }
}
