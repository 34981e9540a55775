//! The tries of one request to change a key. Each reads the key, and writes only if it is still so.

use std::time::Duration;

use s3s::{S3Result, s3_error};
use tokio::time::{Instant, sleep};

use crate::session::Session;

/// See [`Race::is_hopeless`]. Guesses: ten round trips from a far region, and enough for tries that are slow.
const HOPELESS_AFTER: Duration = Duration::from_secs(2);
const HOPELESS_AFTER_LOSSES: u32 = 4;

/// The longest pause doubles from 2 ms, so many times. A guess.
const MAX_DOUBLINGS: u32 = 7;

pub struct Race {
    first_loss: Option<Instant>,
    losses: u32,
    timeout: Duration,
}

impl Race {
    pub fn new(session: &Session) -> Race {
        Race { first_loss: None, losses: 0, timeout: session.client.timeout() + HOPELESS_AFTER }
    }

    /// Pauses after a try that another write has overtaken.
    pub async fn lost(&mut self) -> S3Result<()> {
        if self.first_loss.get_or_insert_with(Instant::now).elapsed() > self.timeout {
            return Err(s3_error!(SlowDown, "Other writes of the key keep coming first."));
        }
        sleep(Duration::from_millis(rand::random_range(0..2 << self.losses.min(MAX_DOUBLINGS))))
            .await;
        self.losses += 1;
        Ok(())
    }

    /// Whether the key changes faster than this gateway can read and write it. A request whose outcome does not depend on
    /// what it reads then goes without that premise, since it would starve.
    pub fn is_hopeless(&self) -> bool {
        self.losses >= HOPELESS_AFTER_LOSSES
            && self.first_loss.is_some_and(|it| it.elapsed() > HOPELESS_AFTER)
    }
}
