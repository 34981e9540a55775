//! How a workload is run: for how long, by how many, and which part of that is this process's.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use crate::{Error, Flood, Start, Workload};

/// Divisible among one to four regions.
const CLIENTS: usize = 24;
const IN_FLIGHT: usize = 768;

const MICRO_CLIENTS: usize = 8;
const MICRO_IN_FLIGHT: usize = 512;

/// When each call moves megabytes, a few keep a cluster busy.
const BULK_IN_FLIGHT: usize = 32;

/// An open loop may have this many times as many calls in flight, so that slow ones hold up no others.
const OPEN_LOOP_FACTOR: usize = 16;

/// A run. Its counts and its rate are for all of its parts together.
#[derive(Debug, Clone)]
pub struct Plan {
    /// What it does.
    pub workload: Workload,
    /// Decides the files' bytes, which files are hot, and the calls that each client makes.
    pub seed: u64,
    /// The directory that everything is made in.
    pub top: String,
    /// How long the load runs before it is measured. By default, a fifth of the duration.
    pub warm_up: Option<Duration>,
    /// How long it is measured for.
    pub duration: Duration,
    /// How many clients there are.
    pub clients: usize,
    /// The most calls at once. The default depends on the workload and on the rate.
    pub in_flight: Option<usize>,
    /// Calls a second, whether or not earlier ones have ended. Without it, each follows the last.
    pub rate: Option<f64>,
    /// A stretch with a higher rate.
    pub flood: Option<Flood>,
    /// The clients' region. Without one, they are spread over all.
    pub region: Option<String>,
    /// How long each call goes on trying.
    pub timeout: Duration,
    /// How many threads make this process's calls. The default is one for each core.
    pub threads: Option<NonZeroUsize>,
    /// This process's part.
    pub part: Part,
    /// What to do, if not everything.
    pub only: Option<Stage>,
    /// When the load begins.
    pub start: Start,
    /// Whether each client connects only then, within one second, and so begins with nothing cached.
    pub cold_start: bool,
    /// Whether each client connects to all storage nodes of its region before the load, and not as it meets them.
    pub connected: bool,
}

/// The stages of a run. One that has several parts needs all set up before any is loaded.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// Makes the tree.
    SetUp,
    /// Runs on a tree that was made with the same workload, seed and top. That can be repeated.
    Load,
    /// Saves only the files that have contents, in a tree that was made from its
    /// [`Blueprint`](crate::Blueprint).
    Contents,
}

/// One of several processes that make a run together. Written `1/3`, `2/3` and `3/3`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Part {
    index: u64,
    count: u64,
}

impl Part {
    /// The only part.
    pub const WHOLE: Part = Part { index: 0, count: 1 };

    /// Whether the thing that has drawn `lot` falls to this part.
    pub fn has(self, lot: u64) -> bool {
        lot % self.count == self.index
    }

    /// This part's share of `total` things.
    pub(crate) fn of(self, total: u64) -> Range<u64> {
        total * self.index / self.count..total * (self.index + 1) / self.count
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Part, Self::Err> {
        let numbers = text.split_once('/').and_then(|(i, n)| i.parse().ok().zip(n.parse().ok()));
        match numbers {
            Some((number @ 1u16.., count)) if number <= count => {
                Ok(Part { index: u64::from(number) - 1, count: count.into() })
            }
            _ => Err("it must be I/N, with I from 1 to N"),
        }
    }
}

impl Plan {
    /// A closed-loop run of 30 seconds, with a random seed and in a fresh directory.
    pub fn new(workload: Workload) -> Plan {
        Plan {
            clients: if workload.label.is_some() { MICRO_CLIENTS } else { CLIENTS },
            workload,
            // Any program that reads JSON keeps 53 bits.
            seed: rand::random::<u64>() >> 11,
            top: format!("/bench-{:08x}", rand::random::<u32>()),
            warm_up: None,
            duration: Duration::from_secs(30),
            in_flight: None,
            rate: None,
            flood: None,
            region: None,
            timeout: Duration::from_secs(30),
            threads: None,
            part: Part::WHOLE,
            only: None,
            start: Start::AtOnce,
            cold_start: false,
            connected: false,
        }
    }

    pub(crate) fn check(&self) -> Result<(), Error> {
        let problem = match () {
            () if self.duration.is_zero() => "the duration must be above zero",
            () if self.rate.is_some_and(|rate| !rate.is_normal() || rate < 0.0) => {
                "the rate must be above zero"
            }
            () if self.rate.is_none() && (self.flood.is_some() || self.cold_start) => {
                "a flood or a cold start needs a rate"
            }
            () if self.flood.as_ref().is_some_and(|flood| {
                !(flood.factor.is_normal() && flood.factor > 0.0)
                    || flood.during.end > self.duration
            }) =>
            {
                "a flood needs a factor above zero, and must end within the duration"
            }
            () if (self.clients as u64) < self.part.count => "each part needs a client",
            () if self.in_flight == Some(0) => "at least one call must be in flight",
            () if self.part.count > 1 && self.only.is_none() => {
                "a run in parts is first set up and then loaded, with the same seed and top"
            }
            () if self.workload.tree.hollow_file_bytes.is_some()
                && matches!(self.only, None | Some(Stage::SetUp)) =>
            {
                "no client can make hollow files, so the tree must be preloaded"
            }
            () => return Ok(()),
        };
        Err(Error::Usage(problem.into()))
    }

    pub(crate) fn warm_up(&self) -> Duration {
        self.warm_up.unwrap_or(self.duration / 5)
    }

    /// The most calls at once by client `number`. In a closed loop that may be none.
    pub(crate) fn in_flight_of(&self, number: u64) -> usize {
        let usual = match self.workload.label {
            _ if self.workload.is_bulk() => BULK_IN_FLIGHT,
            Some(_) => MICRO_IN_FLIGHT,
            None => IN_FLIGHT,
        };
        let factor = if self.rate.is_some() { OPEN_LOOP_FACTOR } else { 1 };
        let total = self.in_flight.unwrap_or(usual.max(self.clients) * factor);
        let share = Part { index: number, count: self.clients as u64 }.of(total as u64);
        share.count().max(usize::from(self.rate.is_some()))
    }

    /// The path of a directory of some `kind` that is as deep as those of the tree.
    pub(crate) fn deep_directory(&self, kind: &str, name: impl std::fmt::Display) -> String {
        let padding = "/in".repeat(self.workload.tree.depth.saturating_sub(4) as usize);
        format!("{}/{kind}{padding}/{name}", self.top)
    }
}
