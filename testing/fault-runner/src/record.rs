//! The two kinds of file: a record of calls, and a list of faults. Both are lines of JSON, and a
//! record is gzipped.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use parking_lot::Mutex;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tidewater_simulator::history::Record;
use tidewater_simulator::sharing::Step;

/// One line of a record. All of its times count from the header's, on one monotonic clock.
#[derive(Serialize, Deserialize)]
pub enum Line {
    /// The first.
    Header(Header),
    Round(Round),
    /// A round on files that several clients write.
    Sharing {
        dir: String,
        steps: Vec<Step>,
    },
    /// The main job checks each answer as it comes, so only its report is kept.
    MainJob {
        began: Duration,
        report: Box<tidewater_bench::Report>,
    },
    /// The last. A record without it has lost the rounds that were still open.
    End,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Header {
    /// The wall clock is read once, here, and only to place the faults.
    pub began_unix_s: f64,
    /// The names of the cluster's regions, by their ids.
    pub regions: Vec<String>,
    /// For how long the primary keeps what a region that is cut off may still read.
    pub region_grace: Duration,
}

/// The calls that one process made on one directory, which nothing else writes to.
#[derive(Clone, Serialize, Deserialize)]
pub struct Round {
    pub game: Game,
    /// The directory. Paths are recorded without the top that all rounds are in.
    pub dir: String,
    pub calls: Vec<Record>,
    /// The clients that are mounts. Their answers have no log times, and list only names.
    pub mounts: BTreeSet<u32>,
    /// Errors from mounts that no call should ever get.
    pub surprises: Vec<String>,
    /// The places in `calls` of the reads that got [`Round::GONE`].
    pub gone: Vec<usize>,
    /// Those of the writes that were told of an overload. They count as refused, since they have done nothing.
    pub busy: Vec<usize>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Game {
    /// Clients of all regions fight over a handful of names.
    Race,
    /// Mounts and clients all move the same file at once.
    Claim,
    /// One client publishes files, and others chase them. In the end the [`AUDITOR`] reads it all.
    Ledger,
    /// Reads of a ledger that another process writes.
    Visit,
}

/// The client that reads a ledger back before it is removed.
pub const AUDITOR: u32 = 1000;

impl Round {
    /// What a mount gives a reader whose version of a file has been purged.
    pub const GONE: Errno = Errno::IO;

    pub fn new(game: Game, dir: String) -> Round {
        Round {
            game,
            dir,
            calls: Vec::new(),
            mounts: BTreeSet::new(),
            surprises: Vec::new(),
            gone: Vec::new(),
            busy: Vec::new(),
        }
    }
}

/// Writes a record. What it has been given can be read at once.
pub struct Recorder(Mutex<GzEncoder<File>>);

impl Recorder {
    pub fn create(path: &Path) -> Result<Recorder> {
        let file = File::create(path).with_context(|| path.display().to_string())?;
        Ok(Recorder(Mutex::new(GzEncoder::new(file, Compression::new(3)))))
    }

    pub fn write(&self, line: &Line) -> Result<()> {
        let text = serde_json::to_string(line)? + "\n";
        let mut file = self.0.lock();
        file.write_all(text.as_bytes())?;
        Ok(if matches!(line, Line::End) { file.try_finish() } else { file.flush() }?)
    }
}

/// The header of a record, and its other lines as far as they can be read.
pub fn read(path: &Path) -> Result<(Header, impl Iterator<Item = Line> + Send + use<>)> {
    let file = File::open(path).with_context(|| path.display().to_string())?;
    let lines = BufReader::new(GzDecoder::new(file)).lines();
    let mut lines = lines.map_while(|line| serde_json::from_str(&line.ok()?).ok());
    match lines.next() {
        Some(Line::Header(header)) => Ok((header, lines)),
        _ => anyhow::bail!("{} is not a record", path.display()),
    }
}

/// Something that was done to the cluster.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Fault {
    /// Any words. Only [`Fault::CUT`] and [`Fault::ALONE`] have a meaning.
    pub kind: String,
    /// The node or region.
    pub target: String,
    /// When it was in force at the latest.
    pub began_unix_s: f64,
    /// When it was undone at the earliest.
    pub ended_unix_s: f64,
}

impl Fault {
    /// The target is a region that can reach no other.
    pub const CUT: &str = "cut";

    /// Starts a kind whose target is the only node in trouble, so that every call must be answered.
    pub const ALONE: &str = "alone: ";

    pub fn load_all(path: &Path) -> Result<Vec<Fault>> {
        let text = std::fs::read_to_string(path).with_context(|| path.display().to_string())?;
        let faults = serde_json::Deserializer::from_str(&text).into_iter();
        faults.collect::<Result<_, _>>().with_context(|| path.display().to_string())
    }

    pub fn append_to(&self, path: &Path) -> Result<()> {
        let mut file = File::options().create(true).append(true).open(path)?;
        Ok(writeln!(file, "{}", serde_json::to_string(self)?)?)
    }
}

pub fn unix_s() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}
