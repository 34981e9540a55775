//! Giving back the room of an upload that will never be saved.
//!
//! The sweep erases unsaved blocks only after `abandon_after`, so a job that retries a refused upload would fill its region.
//! A writer knows sooner. When the last reference to its spans goes, it sends a [`GiveUp`], which fences the file and erases them.
//!
//! The shard's log lets only one of a save and a fence win, so a saved file is safe whatever a client sends. What the shard
//! cannot know is who still reads the unsaved spans, or waits for the outcome of their save. That is decided here.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_net::{Env, Room};
use tidewater_protocol::block::{SpanId, WriteKey};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::upkeep::{GiveUp, Task};
use tidewater_protocol::{FileId, FsError, NumberedSpan};
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

use crate::{Client, Error, Result};

/// How many uploads of one client may wait to be given up, as in an outage. Further ones are left to the sweep. A guess.
const MAX_WAITING: usize = 1024;

/// How many of those are tried again at a time. The others wait until one of these succeeds, so neither an outage nor its end
/// costs the cluster more for a longer backlog. With a round trip of 150 ms, the longest takes 20 s to work off.
const PARALLEL_REPEATS: usize = 8;

/// The pause after a failed attempt doubles from the first to the last. Guesses.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LAST_PAUSE: Duration = Duration::from_secs(60);
const TRIES_AT_AN_INTENT: u32 = 5;

/// Every span that an upload has begun to store, in every volume that it has tried.
#[derive(Clone)]
pub(super) struct Attempts {
    pub file: FileId,
    pub key: WriteKey,
    /// `None` once the upload is over.
    spans: Arc<Mutex<Option<BTreeSet<SpanId>>>>,
}

impl Attempts {
    /// Comes before any block of `span` is sent. It fails if the upload is over: its tasks end a moment after it does.
    pub fn note(&self, span: SpanId) -> Result<()> {
        Ok(self.spans.lock().as_mut().map(|all| _ = all.insert(span)).ok_or(FsError::Fenced)?)
    }

    /// Those that are not among `kept`, which are in the order of their numbers.
    pub fn other_than(&self, kept: &[tidewater_protocol::Span]) -> Vec<NumberedSpan> {
        let all = self.spans.lock();
        all.iter().flatten().map(|it| it.numbered()).filter(|it| !it.is_in(kept)).collect()
    }
}

/// The need for an upload's blocks, which its writer and all who may read them share. Dropping it gives them up.
pub(crate) struct Tenure {
    client: Client,
    pub(super) attempts: Attempts,
    /// Whether a save is under way, has succeeded, or has an unknown outcome.
    pub may_be_saved: AtomicBool,
    /// Whether something that outlives this process refers to the spans.
    pub(super) is_kept: AtomicBool,
}

impl Tenure {
    pub(super) fn new(client: Client, file: FileId, key: WriteKey) -> Tenure {
        let attempts = Attempts { file, key, spans: Arc::new(Mutex::new(Some(BTreeSet::new()))) };
        Tenure { client, attempts, may_be_saved: false.into(), is_kept: false.into() }
    }
}

impl Drop for Tenure {
    fn drop(&mut self) {
        let Attempts { file, key, ref spans } = self.attempts;
        let spans = spans.lock().take().unwrap_or_default();
        if spans.is_empty() || self.may_be_saved.load(SeqCst) || self.is_kept.load(SeqCst) {
            return;
        }
        let (spans, region) = (Vec::from_iter(spans), self.client.region());
        for some in spans.chunks(Task::MAX_ITEMS) {
            let spans = some.iter().map(|it| it.numbered()).collect();
            self.client.discards().send(self.client.clone(), GiveUp { file, key, region, spans });
        }
    }
}

/// The uploads that a client is giving up in the background.
#[derive(Clone)]
pub struct Discards {
    places: Arc<Semaphore>,
    repeats: Room,
    /// Each first attempt holds a receiver.
    first_attempts: watch::Sender<()>,
}

impl Discards {
    pub(super) fn new(env: &Env) -> Discards {
        let places = Arc::new(Semaphore::new(MAX_WAITING));
        let repeats = env.room("the uploads that are given up again", PARALLEL_REPEATS);
        Discards { places, repeats, first_attempts: watch::Sender::new(()) }
    }

    /// Waits until each has been tried once, but no longer than `time_limit`. A process calls this before it exits.
    pub async fn until_sent(&self, time_limit: Duration) {
        _ = timeout(time_limit, self.first_attempts.closed()).await;
    }

    /// Whether its client is gone, and so has nothing more to give up.
    pub fn is_over(&self) -> bool {
        Arc::strong_count(&self.places) == 1
    }

    fn send(&self, client: Client, call: GiveUp) {
        let Ok(place) = self.places.clone().try_acquire_owned() else { return };
        let (first_attempt, repeats) = (self.first_attempts.subscribe(), self.repeats.clone());
        client.env().clone().spawn(async move {
            let (_place, mut pause) = (place, FIRST_PAUSE);
            if !must_repeat(&client, &call).await {
                return;
            }
            drop(first_attempt);
            sleep(pause).await;
            let _turn = repeats.take(1).await;
            while must_repeat(&client, &call).await {
                pause = LAST_PAUSE.min(pause * 2);
                sleep(pause).await;
            }
        });
    }
}

/// Makes one attempt. After `abandon_after` the sweep takes over.
async fn must_repeat(client: &Client, call: &GiveUp) -> bool {
    let ended = give_up(client, call).await;
    matches!(ended, Err(Error::Refused(_) | Error::RetryLater(_) | Error::OutcomeUnknown(_)))
        && client.now().since(call.file.born()) < client.map().care.abandon_after
}

/// A home that declines may hold an intent of a refused save, for a moment. Any other reason lasts, and leaves the spans to the sweep.
async fn give_up(client: &Client, call: &GiveUp) -> Result<()> {
    let is_endless = planted::is(Bug::GiveUpWithoutEnd);
    for _ in 0..if is_endless { u32::MAX } else { TRIES_AT_AN_INTENT } {
        if client.call_leader(call.file.home().into(), call).await? && !is_endless {
            break;
        }
        sleep(FIRST_PAUSE / TRIES_AT_AN_INTENT).await;
    }
    Ok(())
}

impl Client {
    /// The unsaved uploads whose room this client is giving back.
    pub fn discards(&self) -> &Discards {
        &self.shared.contents.discards
    }
}
