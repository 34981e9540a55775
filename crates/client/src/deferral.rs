//! Holding a client's other writes back while a replica set defers them.
//!
//! A full gate asks each write to come back within 4 s. If every open write of a crowd did that by itself, the node would spend its
//! time deferring. So from the first deferral on, a user's writes to that set wait in a *line* in their client, and need a place to
//! be sent. This is a congestion window: a deferral takes a place away, down to one, and an outcome adds one. The line ends with
//! its last write. See journal/starved-sets.md.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::{GroupId, HashMap, NodeId, RpcError};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{Client, Error, Result};

/// While others wait behind it, a write is sent only with this much time left, or a third of its timeout. One that is admitted
/// at its last moment ends with an unknown outcome, or leaves blocks to be erased.
const TIME_TO_FINISH: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Lines {
    /// Whether there may be any, so that other times cost no lock.
    has_lines: AtomicBool,
    /// By the set's first node, and the uid.
    lines: Mutex<HashMap<(NodeId, u32), Weak<Line>>>,
}

struct Line {
    free_places: Arc<Semaphore>,
    state: Mutex<State>,
}

struct State {
    places: usize,
    /// When the gate wants the next write, if it has deferred the one that had the last place.
    resumes: Instant,
}

/// One write, through all of its attempts.
pub(crate) struct Entrant<'a> {
    client: &'a Client,
    group: GroupId,
    deadline: Instant,
    /// See [`TIME_TO_FINISH`].
    last_chance: Instant,
    line: Option<Arc<Line>>,
    place: Option<OwnedSemaphorePermit>,
}

impl<'a> Entrant<'a> {
    pub fn new(client: &'a Client, group: GroupId, deadline: Instant) -> Entrant<'a> {
        let last_chance = deadline - TIME_TO_FINISH.min((deadline - Instant::now()) / 3);
        Entrant { client, group, deadline, last_chance, line: None, place: None }
    }

    /// Waits until the write may be sent.
    pub async fn wait(&mut self) -> Result<()> {
        let Some(line) = self.join(false) else { return Ok(()) };
        if self.place.is_none() {
            let place =
                Box::pin(timeout_at(self.deadline, line.free_places.clone().acquire_owned()));
            self.place = place.await.ok().and_then(|it| it.ok());
        }
        // This write holds two of the references.
        if Arc::strong_count(&line) > 2 || self.place.is_none() {
            let resumes = line.state.lock().resumes.max(Instant::now());
            if resumes > self.last_chance {
                return Err(Error::RetryLater(RpcError::Busy));
            }
            Box::pin(sleep_until(resumes)).await;
        }
        Ok(())
    }

    pub fn handle_deferral(&mut self, pause_ms: u16) {
        if std::env::var_os("X_LINE").is_none() {
            return;
        }
        let line = self.join(true).expect("it has begun one");
        let state = &mut *line.state.lock();
        if state.places == 1 {
            state.resumes = Instant::now() + Duration::from_millis(pause_ms.into());
        } else if let Some(place) = self.place.take() {
            place.forget();
            state.places -= 1;
        }
    }

    pub fn handle_outcome(&mut self) {
        if let Some(line) = self.join(false) {
            let state = &mut *line.state.lock();
            (state.places, state.resumes) = (state.places + 1, Instant::now());
            line.free_places.add_permits(1);
        }
    }

    /// The line of its set, if there is one or it `begins` one.
    fn join(&mut self, begins: bool) -> Option<Arc<Line>> {
        let Lines { has_lines, lines } = &self.client.shared.lines;
        if self.line.is_none() && (begins || has_lines.load(Relaxed)) {
            let set = self.client.map().replicas(self.group, self.client.region())[0];
            let (key, lines) = ((set, self.client.user.uid), &mut *lines.lock());
            lines.retain(|_, line| line.strong_count() > 0);
            self.line = lines.get(&key).and_then(Weak::upgrade);
            if self.line.is_none() && begins {
                let state = Mutex::new(State { places: 1, resumes: Instant::now() });
                let line = Arc::new(Line { free_places: Arc::new(Semaphore::new(1)), state });
                lines.insert(key, Arc::downgrade(&line));
                self.line = Some(line);
            }
            has_lines.store(!lines.is_empty(), Relaxed);
        }
        self.line.clone()
    }
}
