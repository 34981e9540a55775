//! Files that are passed from directory to directory at a fixed rate.
//!
//! A token has one call under way at most, and that call can succeed once and only once. So any no
//! is a wrong answer, and the place of every token is known at the end.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tidewater_client::Client;
use tidewater_simulator::drive::perform;
use tidewater_simulator::history::{Answer, Data, Op, Outcome};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::Cues;
use super::spread::Spread;

const DIRECTORIES: usize = 256;
const PARALLEL_SET_UP: usize = 128;
const TICK: Duration = Duration::from_millis(2);
const CENSUS_INTERVAL: Duration = Duration::from_secs(3);

/// In a whole life, one token in this many is a directory.
const DIRECTORY_EVERY: usize = 16;

/// What becomes of a token.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Life {
    /// It only ever moves to another directory.
    Moves,
    /// It is made, moved, renamed, looked at and removed, over and over and under the same names.
    Whole,
}

pub struct Tokens {
    clients: Vec<Client>,
    top: String,
    life: Life,
    count: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    resting: VecDeque<Token>,
    /// Those whose last write has an unknown outcome: each is as it was, or as it would have become.
    doubts: Vec<[Token; 2]>,
    waits_ms: Spread,
    unanswered: u64,
    /// Calls that fell due while every token was busy.
    skipped: u64,
    censuses: u64,
    problems: Vec<String>,
}

#[derive(Clone)]
struct Token {
    number: usize,
    /// Below the top, unless it does not exist.
    path: Option<String>,
}

impl Tokens {
    pub async fn set_up(clients: Vec<Client>, life: Life, count: usize) -> Result<Arc<Tokens>> {
        let (top, client) = (format!("/tokens-{:08x}", rand::random::<u32>()), &clients[0]);
        client.make_dir(&top, 0o755).await?;
        let dirs =
            stream::iter(0..DIRECTORIES).map(|dir| client.make_dir(format!("{top}/{dir}"), 0o755));
        dirs.buffered(PARALLEL_SET_UP).try_collect::<Vec<_>>().await?;
        let place = async |number: usize| {
            let path = (life == Life::Moves).then(|| format!("/{}/{number}", number % DIRECTORIES));
            if let Some(path) = &path {
                client.put(format!("{top}{path}"), "").await?;
            }
            anyhow::Ok(Token { number, path })
        };
        let resting =
            stream::iter(0..count).map(place).buffered(PARALLEL_SET_UP).try_collect().await?;
        let state = Mutex::new(State { resting, ..State::default() });
        Ok(Arc::new(Tokens { clients, top, life, count, state }))
    }

    /// Makes `rate` calls a second until told to stop, and then looks for every token.
    pub async fn pass(self: &Arc<Self>, rate: f64, cues: &Cues) -> Result<(Value, Vec<String>)> {
        cues.begin();
        let (lasted, ()) = tokio::join!(self.keep_calling(rate, cues), self.keep_counting(cues));
        let seconds = lasted.as_secs_f64();
        let census = self.census().await?;

        let mut state = self.state.lock();
        let State { resting, doubts, problems, .. } = &mut *state;
        let certain = resting.iter().map(|token| [token.clone(), token.clone()]);
        for [one, other] in certain.chain(doubts.iter().cloned()) {
            let found = census.get(&one.number).map_or(&[][..], Vec::as_slice);
            if found != one.path.as_slice() && found != other.path.as_slice() {
                problems.push(format!("token {} is at {found:?}, not {:?}", one.number, one.path));
            }
        }
        let waits_ms = state.waits_ms.summary();
        let figures = json!({
            "seconds": seconds.round(),
            "answered_per_s": (waits_ms["count"].as_f64().unwrap_or(0.0) / seconds).round(),
            "waits_ms": waits_ms,
            "unanswered": state.unanswered,
            "skipped_with_every_token_busy": state.skipped,
            "tokens": self.count,
            "snapshots_counted": state.censuses,
        });
        Ok((figures, std::mem::take(&mut state.problems)))
    }

    /// How many calls are under way.
    pub fn busy(&self) -> usize {
        let state = self.state.lock();
        self.count - state.resting.len() - state.doubts.len()
    }

    /// Returns for how long calls fell due, once all of them have ended.
    async fn keep_calling(self: &Arc<Self>, rate: f64, cues: &Cues) -> Duration {
        let began = Instant::now();
        let (mut due, mut calls) = (began, JoinSet::new());
        while !cues.is_over() {
            sleep(TICK).await;
            while let Some(ended) = calls.try_join_next() {
                ended.expect("a call does not panic");
            }
            while due < Instant::now() {
                let mut state = self.state.lock();
                match state.resting.pop_front() {
                    Some(token) => drop(calls.spawn(self.clone().call(token, due))),
                    None => state.skipped += 1,
                }
                due += Duration::from_secs_f64(1.0 / rate);
            }
        }
        calls.join_all().await;
        due - began
    }

    async fn call(self: Arc<Self>, token: Token, due: Instant) {
        let (op, path) = self.draw(&token);
        let client = &self.clients[token.number % self.clients.len()];
        let outcome = perform(client, &op.clone().below(&self.top)).await;
        let outcome = outcome.unwrap_or(Outcome::Refused);
        let (after, mut state) = (Token { path, ..token }, self.state.lock());
        match outcome {
            Outcome::Answered(time, result) => {
                state.waits_ms.add(due.elapsed().as_millis() as u64);
                state.problems.extend(result.err().map(|no| format!("{op}: {no:?} at {time:?}")));
                state.resting.push_back(after);
                return;
            }
            Outcome::Unknown => state.doubts.push([token, after]),
            Outcome::Refused | Outcome::RetryLater => state.resting.push_back(token),
        }
        state.unanswered += 1;
    }

    /// The token's next call, and where that leaves it.
    fn draw(&self, &Token { number, ref path }: &Token) -> (Op, Option<String>) {
        let is_dir = number % DIRECTORY_EVERY == 0;
        let Some(path) = path.clone() else {
            let path = format!("/{}/{number}", number % DIRECTORIES);
            let data =
                Data { number: number as u64, size: rand::random_range(Data::MIN_SIZE..2000) };
            let op = match is_dir {
                true => Op::MakeDir { path: path.clone(), mode: 0o755 },
                false => Op::Save { path: path.clone(), data, mode: 0o644, replace: false },
            };
            return (op, Some(path));
        };
        let dir: usize = path.split('/').nth(1).and_then(|dir| dir.parse().ok()).unwrap_or(0);
        let to = match if self.life == Life::Moves { 0 } else { rand::random_range(0..5) } {
            0 | 1 => {
                format!("/{}/{number}", (dir + rand::random_range(1..DIRECTORIES)) % DIRECTORIES)
            }
            2 => format!("{path}'"),
            3 => return (Op::Stat { path: path.clone() }, Some(path)),
            _ if is_dir => return (Op::RemoveDir { path }, None),
            _ => return (Op::Remove { path }, None),
        };
        (Op::Move { from: path, to: to.clone(), replace: false }, Some(to))
    }

    /// No snapshot may show a token twice, or miss one that only moves.
    async fn keep_counting(&self, cues: &Cues) {
        while !cues.is_over() {
            if let Ok(census) = self.census().await {
                let mut state = self.state.lock();
                state.censuses += 1;
                let doubled = census.values().filter(|paths| paths.len() > 1);
                state.problems.extend(doubled.map(|paths| format!("one token is at {paths:?}")));
                if self.life == Life::Moves && census.len() != self.count {
                    state.problems.push(format!("a snapshot has {} tokens", census.len()));
                }
            }
            sleep(CENSUS_INTERVAL).await;
        }
    }

    /// Where each token is at one instant.
    async fn census(&self) -> Result<BTreeMap<usize, Vec<String>>> {
        let list = Op::List { path: self.top.clone(), recursive: true };
        let Some(Outcome::Answered(_, Ok(Answer::Listing(listing)))) =
            perform(&self.clients[0], &list).await
        else {
            anyhow::bail!("{} cannot be listed", self.top);
        };
        let mut census = BTreeMap::<_, Vec<_>>::new();
        for path in listing.keys() {
            let Some((_, name)) = path.split_once('/') else { continue };
            census
                .entry(name.trim_end_matches('\'').parse()?)
                .or_default()
                .push(format!("/{path}"));
        }
        Ok(census)
    }
}
