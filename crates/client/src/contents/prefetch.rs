//! Fetches what [`ReadAhead`] asks for, and keeps it until it is read.
//!
//! All of a client's readers of one version share this. A kernel fills its cache through whichever of a file's
//! descriptors gets there first, so only together do their reads show a run.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use tidewater_net::{Env, Room, Task};
use tidewater_protocol::FileId;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use super::read_ahead::{Credit, MAX_AHEAD_BYTES, RUN_SLACK_BYTES, ReadAhead, RunId};
use super::source::Source;
use super::stretches::cut;
use crate::Result;

/// The most bytes that one client holds because a reader may want them soon.
const MEMORY_BYTES: usize = 256 << 20;

/// While memory is short, a run that has not been read for this long loses what it holds. A guess.
const IDLE_AFTER: Duration = Duration::from_secs(2);

/// Versions that agree in this have the same bytes, as far as both go: the id, and those of the tail and its branch.
pub(crate) type Text = (FileId, Option<(FileId, u64)>);

/// What is read ahead for all the files of one client.
pub(crate) struct Prefetches {
    memory: Room,
    /// Each run that holds memory has a clone, and gets an equal share.
    holders: Arc<()>,
    credit: Mutex<Credit>,
    files: Mutex<BTreeMap<Text, Weak<Prefetch>>>,
    swept_at: Mutex<Option<Instant>>,
}

/// What is read ahead of one version.
pub(crate) struct Prefetch {
    all: Arc<Prefetches>,
    /// Nothing if it has only one reader.
    text: Option<Text>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    policy: ReadAhead,
    held: BTreeMap<RunId, Held>,
    /// If its first read was at its start: the file's length, and whether it was then fetched whole.
    bet: Option<(u64, bool)>,
}

/// What has been fetched for one run, in order.
struct Held {
    fetches: VecDeque<Fetch>,
    read_at: Instant,
    _holder: Arc<()>,
}

struct Fetch {
    range: Range<u64>,
    stretches: Fetching,
    unread_bytes: u64,
    _memory: OwnedSemaphorePermit,
}

type Fetching = Shared<Task<Result<Vec<Bytes>>>>;

impl Prefetches {
    pub fn new(env: &Env) -> Arc<Prefetches> {
        let (holders, credit, files, swept_at) = Default::default();
        let memory = env.room("the memory of read-ahead", MEMORY_BYTES);
        Arc::new(Prefetches { memory, holders, credit, files, swept_at })
    }

    /// The one that all readers of `text` share, or without that one of its own.
    pub fn of(self: &Arc<Self>, text: Option<Text>) -> Arc<Prefetch> {
        let new = || Arc::new(Prefetch { all: self.clone(), text, state: Mutex::default() });
        let Some(text) = text else { return new() };
        let mut files = self.files.lock();
        let known = files.entry(text).or_default();
        let prefetch = known.upgrade().unwrap_or_else(new);
        *known = Arc::downgrade(&prefetch);
        prefetch
    }

    /// How far each run may be read ahead. It holds up to half as much again, of the fetch that it is reading.
    fn room(&self) -> u64 {
        (MEMORY_BYTES * 2 / 3 / (Arc::strong_count(&self.holders) - 1).max(1)) as u64
    }

    /// Files can stay open for days, and must not keep the memory from those that are being read.
    fn sweep(&self, now: Instant) {
        if self.room() >= MAX_AHEAD_BYTES {
            return;
        }
        match &mut *self.swept_at.lock() {
            Some(last) if now < *last + IDLE_AFTER / 2 => return,
            last => *last = Some(now),
        }
        let files: Vec<_> = self.files.lock().values().filter_map(Weak::upgrade).collect();
        for file in files {
            let State { policy, held, .. } = &mut *file.state.lock();
            let idle = held.extract_if(.., |_, it| it.read_at + IDLE_AFTER <= now);
            idle.for_each(|(run, _)| policy.forget(run));
        }
    }
}

impl Prefetch {
    /// Reads a range that is within the file and not empty, and gives its stretches to `take` in order.
    /// `reads_all` is the caller's word that it will go on to the end.
    pub async fn read(
        &self,
        source: &Arc<Source>,
        range: Range<u64>,
        reads_all: bool,
        mut take: impl FnMut(Bytes),
    ) -> Result<()> {
        for (part, fetch) in self.plan(source, range, reads_all) {
            let Some((start, fetching)) = fetch else {
                source.read(part, &mut take).await?;
                continue;
            };
            let within = (part.start - start) as usize..(part.end - start) as usize;
            cut(&fetching.await?, within).into_iter().for_each(&mut take);
        }
        Ok(())
    }

    /// Takes note of a read and fetches ahead of it. Returns its parts, each with the fetch that has it, if any.
    fn plan(&self, source: &Arc<Source>, read: Range<u64>, reads_all: bool) -> Vec<Part> {
        let (now, size) = (Instant::now(), source.size());
        self.all.sweep(now);
        let state = &mut *self.state.lock();
        let may_bet = !reads_all && read.start == 0 && state.policy.read_bytes() == 0;
        let noted = state.policy.note(read.clone());
        noted.forgotten.and_then(|run| state.held.remove(&run));
        let bets = may_bet && state.bet.insert((size, self.all.credit.lock().bet_on(size))).1;
        if reads_all || bets {
            state.policy.expect_all();
        }
        let end_of_span = |offset| source.end_of_span(offset);
        let room = || self.all.room().min(MAX_AHEAD_BYTES).saturating_sub(read.end - read.start);
        while let Some(next) = state.policy.next_fetch(size, room(), end_of_span) {
            // A file that is fetched whole costs each of its disks one read.
            let range = if bets && next.start == read.end { 0..next.end } else { next.clone() };
            let Some(fetch) = self.begin(source, range) else { break };
            let _holder = self.all.holders.clone();
            let none = Held { fetches: VecDeque::new(), read_at: now, _holder };
            state.held.entry(noted.run).or_insert(none).fetches.push_back(fetch);
            state.policy.note_fetch(&next);
        }
        let Some(held) = state.held.get_mut(&noted.run) else { return vec![(read, None)] };
        let parts = held.take(read, noted.end);
        held.read_at = now;
        if held.fetches.is_empty() {
            state.held.remove(&noted.run);
        }
        parts
    }

    /// Nothing if the client has no memory for it.
    fn begin(&self, source: &Arc<Source>, range: Range<u64>) -> Option<Fetch> {
        let unread_bytes = range.end - range.start;
        let _memory = self.all.memory.try_take(unread_bytes as usize)?;
        let (own, wanted) = (source.clone(), range.clone());
        let fetch = async move {
            let mut stretches = Vec::new();
            own.read(wanted, |stretch| stretches.push(stretch)).await.map(|()| stretches)
        };
        let stretches = source.client.env().spawn_owned(fetch).shared();
        Some(Fetch { range, stretches, unread_bytes, _memory })
    }
}

/// Some of a read, and the fetch that has it, with the offset at which that begins.
type Part = (Range<u64>, Option<(u64, Fetching)>);

impl Held {
    /// Finds the parts of a read, and drops what its run, which has `reached` that far, needs no longer.
    fn take(&mut self, mut read: Range<u64>, reached: u64) -> Vec<Part> {
        let mut parts = Vec::new();
        for fetch in &mut self.fetches {
            let part = read.start.max(fetch.range.start)..read.end.min(fetch.range.end);
            // The trouble may be over by now, or be with other bytes than these.
            let has_failed =
                || fetch.stretches.clone().now_or_never().is_some_and(|it| it.is_err());
            if !part.is_empty() && !has_failed() {
                parts.extend((read.start < part.start).then_some((read.start..part.start, None)));
                fetch.unread_bytes = fetch.unread_bytes.saturating_sub(part.end - part.start);
                read.start = part.end;
                parts.push((part, Some((fetch.range.start, fetch.stretches.clone()))));
            }
        }
        parts.extend((!read.is_empty()).then_some((read, None)));
        let slack = |it: &Fetch| if it.unread_bytes == 0 { 0 } else { RUN_SLACK_BYTES };
        self.fetches.retain(|it| reached < it.range.end + slack(it));
        parts
    }
}

impl Drop for Prefetch {
    fn drop(&mut self) {
        let State { policy, bet, .. } = self.state.get_mut();
        if let Some((size, was_bet_on)) = *bet {
            self.all.credit.lock().settle(size, was_bet_on, policy.read_bytes());
        }
        if let Some(text) = self.text {
            let mut files = self.all.files.lock();
            // Another reader may have taken its place just now.
            if files.get(&text).is_some_and(|it| it.strong_count() == 0) {
                files.remove(&text);
            }
        }
    }
}
