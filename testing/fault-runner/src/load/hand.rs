//! One client, whose calls go through the library or through a mount, and are recorded.

use std::path::PathBuf;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::io::Errno;
use tidewater_client::{Client, FsError, RegionId, User};
use tidewater_simulator::drive::perform;
use tidewater_simulator::history::{Answer, Op, Outcome, Record};
use tokio::time::{Instant, sleep};

use super::mount;
use crate::record::Round;

/// How often and how soon the removal of a finished round is tried.
const REMOVAL_TRIES: usize = 20;
const REMOVAL_PAUSE: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Hand {
    pub number: u32,
    /// In the same region as the mount, if there is one.
    pub client: Client,
    pub mount: Option<PathBuf>,
    pub top: String,
    /// What the record's times count from.
    pub origin: Instant,
}

impl Hand {
    pub fn region(&self) -> RegionId {
        self.client.region()
    }

    /// Makes a call, and enters it in `round`.
    pub async fn call(&self, round: &Mutex<Round>, op: Op) -> Outcome {
        let (real, began) = (op.clone().below(&self.top), self.origin.elapsed());
        let unanswered = if op.is_write() { Outcome::Unknown } else { Outcome::RetryLater };
        let (mut is_gone, mut is_busy) = (false, false);
        let outcome = match &self.mount {
            None => perform(&self.client, &real).await.unwrap_or_else(|| {
                is_busy = true;
                Outcome::Refused
            }),
            Some(dir) => {
                round.lock().mounts.insert(self.number);
                mount::perform(real.below(&dir.to_string_lossy())).await.unwrap_or_else(|error| {
                    is_gone = matches!(op, Op::Get { .. })
                        && Errno::from_io_error(&error) == Some(Round::GONE);
                    if !is_gone {
                        round.lock().surprises.push(format!("{op} on {}: {error}", dir.display()));
                    }
                    unanswered
                })
            }
        };
        let (client, region, ended) = (self.number, self.region(), self.origin.elapsed());
        let user = User::ROOT;
        let record = Record {
            client,
            region,
            primary: Some(RegionId::FIRST),
            user,
            op,
            began,
            ended,
            outcome: outcome.clone(),
        };
        let Round { calls, gone, busy, .. } = &mut *round.lock();
        gone.extend(is_gone.then_some(calls.len()));
        busy.extend(is_busy.then_some(calls.len()));
        calls.push(record);
        outcome
    }

    /// The paths below `dir`, unless it cannot be listed.
    pub async fn list(
        &self,
        round: &Mutex<Round>,
        dir: &str,
        recursive: bool,
    ) -> Option<Vec<String>> {
        match self.call(round, Op::List { path: dir.into(), recursive }).await {
            Outcome::Answered(_, Ok(Answer::Listing(listing))) => {
                Some(listing.keys().map(|path| format!("{dir}/{path}")).collect())
            }
            _ => None,
        }
    }

    /// Removes a directory that is no longer recorded, which gives the reaper its work.
    pub async fn clear_away(&self, dir: &str) {
        for _ in 0..REMOVAL_TRIES {
            match self.client.remove_all(format!("{}{dir}", self.top)).await {
                Err(error) if !error.is(FsError::NotFound) => sleep(REMOVAL_PAUSE).await,
                _ => return,
            }
        }
    }
}

pub fn is_done(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Answered(_, Ok(_)))
}
