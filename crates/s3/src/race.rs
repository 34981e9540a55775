//! The tries of one request to change a key. Each reads the key, and writes only if it is still so.

use std::collections::BTreeSet;
use std::time::Duration;

use s3s::{S3Result, s3_error};
use tidewater_client::{Client, Error, Pause, Premise, User, WriteOptions};
use tokio::time::{Instant, sleep};

use crate::error::InS3;
use crate::pauses::Share;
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
    pause: Option<Pause>,
    source_pause: Option<Share>,
}

impl Race {
    pub fn new(session: &Session) -> Race {
        Race {
            first_loss: None,
            losses: 0,
            pause: None,
            source_pause: None,
            timeout: session.client.timeout() + HOPELESS_AFTER,
        }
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

    /// The same for a write to the file at `path`. Before this one starves, it has the other writers wait.
    pub async fn lost_at(&mut self, session: &Session, path: &str) -> S3Result<()> {
        self.lost_copy(session, path, path).await
    }

    /// The same for a copy, which the writers of its `source` overtake too.
    pub async fn lost_copy(&mut self, session: &Session, source: &str, path: &str) -> S3Result<()> {
        self.lost().await?;
        if !self.is_hopeless() {
            return Ok(());
        }
        // Crosswise copies take their pauses in one order.
        for name in BTreeSet::from([source, path]) {
            if name != path {
                self.source_pause = Some(session.source_pauses.share(&session.client, name).await);
            } else {
                renew(&mut self.pause, &session.client, name).await?;
            }
        }
        Ok(())
    }

    /// What the next try relies on, given the premise that its key is `unchanged`.
    pub fn premises(&self, unchanged: Premise) -> Vec<Premise> {
        self.pause.iter().map(Premise::own_pause).chain([unchanged]).collect()
    }

    /// Whether what the request reads changes faster than this gateway can read it and write.
    pub fn is_hopeless(&self) -> bool {
        self.losses >= HOPELESS_AFTER_LOSSES
            && self.first_loss.is_some_and(|it| it.elapsed() > HOPELESS_AFTER)
    }
}

/// Pauses whatever would replace `path`, if the user may put it.
async fn renew(pause: &mut Option<Pause>, client: &Client, path: &str) -> S3Result<()> {
    // A pause takes the right to write the file, and a put only the right to replace it.
    let pausing = async {
        client.check_save(path, true).await?;
        let options = WriteOptions::provided(pause.iter().map(Premise::own_pause));
        client.as_user(User::ROOT).with(options).pause_for_link(path).await
    };
    match pausing.await {
        Err(Error::FsError(..)) => {}
        paused => *pause = Some(paused.in_s3()?),
    }
    Ok(())
}
