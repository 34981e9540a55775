//! What clients asked and what they were told, as plain data.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use tidewater_protocol::write::Change;
use tidewater_protocol::{No, RegionId, Time, User};

/// One call by one client. A client makes one call at a time.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Record {
    /// Which client.
    pub client: u32,
    /// Where that client is.
    pub region: RegionId,
    /// For whom it asked.
    pub user: User,
    /// What it asked.
    pub op: Op,
    /// When the call began, on the same clock.
    pub began: Duration,
    /// When it ended.
    pub ended: Duration,
    /// How it ended.
    pub outcome: Outcome,
}

/// A call by full path. A symbolic link at the end of a path is never followed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is the call of that name")]
pub enum Op {
    Save { path: String, data: Data, mode: u16, replace: bool },
    Symlink { path: String, target: String },
    Remove { path: String },
    MakeDir { path: String, mode: u16 },
    RemoveDir { path: String },
    Move { from: String, to: String, replace: bool },
    Change { path: String, change: Change },
    Restore { path: String },
    Stat { path: String },
    Get { path: String },
    List { path: String, recursive: bool },
}

/// How a call ended.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// With an answer or a definite no, which was true at that log time.
    Answered(Time, Result<Answer, No>),
    /// A write that the client says was not applied.
    Refused,
    /// A write that may have been applied, or may yet be.
    Unknown,
    /// A read that could not be served.
    RetryLater,
}

/// What a call that succeeded returned.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// A write was applied.
    Done,
    /// An entry's attributes.
    Stat(Stat),
    /// A file's contents, or nothing if they are bytes that no [`Data`] stands for.
    Data(Option<Data>),
    /// A directory's entries, or a whole subtree's.
    Listing(Listing),
}

/// Entries by their path below the listed directory. A directory is listed without attributes.
pub type Listing = BTreeMap<String, Option<Stat>>;

/// The attributes of an entry that do not depend on when things happened.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stat {
    /// Its type.
    pub kind: Kind,
    /// Its length. Zero for a directory.
    pub size: u64,
    /// Its permission bits.
    pub mode: u16,
    /// Its owner.
    pub uid: u32,
    /// Its group.
    pub gid: u32,
    /// Its time of modification, if a user chose that and nothing has moved it since.
    pub chosen_mtime_ns: Option<i64>,
}

impl Stat {
    /// Users choose times in this range, which tells them from those that the cluster sets.
    pub const CHOSEN_MTIMES_NS: Range<i64> = 1..1_000_000_000;
}

/// The type of an entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Kind {
    Directory,
    File,
    Symlink,
}

/// Stands for a file's contents: its own number, and then random bytes drawn from that.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Data {
    /// No two saves use the same.
    pub number: u64,
    /// The length, which is at least [`Data::MIN_SIZE`].
    pub size: u64,
}

impl Data {
    /// The bytes that the number takes.
    pub const MIN_SIZE: u64 = 8;

    /// The bytes that this stands for.
    pub fn bytes(self) -> Bytes {
        let mut bytes = vec![0; self.size as usize];
        let (number, rest) = bytes.split_at_mut(Self::MIN_SIZE as usize);
        number.copy_from_slice(&self.number.to_le_bytes());
        Xoshiro256PlusPlus::seed_from_u64(self.number).fill_bytes(rest);
        bytes.into()
    }

    /// The inverse of [`Data::bytes`].
    pub fn recognise(bytes: &[u8]) -> Option<Data> {
        let number = u64::from_le_bytes(*bytes.first_chunk()?);
        Some(Data { number, size: bytes.len() as u64 }).filter(|data| data.bytes() == bytes)
    }
}

impl Op {
    /// Whether it may change the tree.
    pub fn is_write(&self) -> bool {
        !matches!(self, Op::Stat { .. } | Op::Get { .. } | Op::List { .. })
    }

    /// The same call, made below `dir` instead of the root.
    pub fn below(mut self, dir: &str) -> Op {
        self.paths_mut().for_each(|path| *path = format!("{dir}{}", path.trim_end_matches('/')));
        self
    }

    /// The one or two paths that it names.
    pub fn paths(&self) -> Vec<String> {
        self.clone().paths_mut().map(std::mem::take).collect()
    }

    fn paths_mut(&mut self) -> impl Iterator<Item = &mut String> {
        let (first, second) = match self {
            Op::Move { from, to, .. } => (from, Some(to)),
            Op::Save { path, .. }
            | Op::Symlink { path, .. }
            | Op::Remove { path }
            | Op::MakeDir { path, .. }
            | Op::RemoveDir { path }
            | Op::Change { path, .. }
            | Op::Restore { path }
            | Op::Stat { path }
            | Op::Get { path }
            | Op::List { path, .. } => (path, None),
        };
        [first].into_iter().chain(second)
    }
}

/// Reads a line of a scenario, such as `mv /a/x /b/x` or `put /a/x 7`, where 7 numbers the contents.
///
/// # Panics
/// If the line is not one that it knows.
impl From<&str> for Op {
    fn from(line: &str) -> Op {
        let save = |path: &str, number: &str, replace| {
            let number = number.parse().expect("contents are given as a number");
            let data = Data { number, size: Data::MIN_SIZE + number % 1000 };
            Op::Save { path: path.into(), data, mode: 0o644, replace }
        };
        match line.split(' ').collect::<Vec<_>>()[..] {
            ["put", path, number] => save(path, number, false),
            ["put", "--replace", path, number] => save(path, number, true),
            ["rm", path] => Op::Remove { path: path.into() },
            ["mkdir", path] => Op::MakeDir { path: path.into(), mode: 0o755 },
            ["rmdir", path] => Op::RemoveDir { path: path.into() },
            ["mv", from, to] => Op::Move { from: from.into(), to: to.into(), replace: true },
            ["restore", path] => Op::Restore { path: path.into() },
            ["stat", path] => Op::Stat { path: path.into() },
            ["get", path] => Op::Get { path: path.into() },
            ["ls", path] => Op::List { path: path.into(), recursive: false },
            ["ls", "-R", path] => Op::List { path: path.into(), recursive: true },
            _ => panic!("`{line}` is no call"),
        }
    }
}

impl From<String> for Op {
    fn from(line: String) -> Op {
        line.as_str().into()
    }
}

impl Record {
    /// The log time of its answer, if it got one.
    pub fn time(&self) -> Option<Time> {
        if let Outcome::Answered(time, _) = self.outcome { Some(time) } else { None }
    }

    /// Its answer, if it got one.
    pub fn result(&self) -> Option<&Result<Answer, No>> {
        if let Outcome::Answered(_, result) = &self.outcome { Some(result) } else { None }
    }

    /// Whether it is a write that was applied.
    pub fn is_applied(&self) -> bool {
        self.op.is_write() && self.result().is_some_and(Result::is_ok)
    }
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Record { client, region, user, op, began, ended, outcome, .. } = self;
        let (uid, began, ended) = (user.uid, began.as_secs_f64(), ended.as_secs_f64());
        write!(f, "client {client} (region {region}, uid {uid}, {began:.3}..{ended:.3}) {op} -> ")?;
        match outcome {
            Outcome::Answered(time, Ok(answer)) => write!(f, "{answer} at {time:?}"),
            Outcome::Answered(time, Err(no)) => write!(f, "{no:?} at {time:?}"),
            unanswered => write!(f, "{unanswered:?}"),
        }
    }
}

impl fmt::Display for Op {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let flag = |is_set: &bool, flag| if *is_set { flag } else { "" };
        match self {
            Op::Save { path, data: Data { number, size }, mode, replace } => {
                let replace = flag(replace, " --replace");
                write!(f, "put{replace} {path} #{number} ({size} bytes, {mode:o})")
            }
            Op::Symlink { path, target } => write!(f, "ln -s {target} {path}"),
            Op::Remove { path } => write!(f, "rm {path}"),
            Op::MakeDir { path, mode } => write!(f, "mkdir {path} ({mode:o})"),
            Op::RemoveDir { path } => write!(f, "rmdir {path}"),
            Op::Move { from, to, replace } => write!(f, "mv{} {from} {to}", flag(&!replace, " -n")),
            Op::Change { path, change: Change { mode, uid, gid, mtime, .. } } => {
                write!(f, "change {path}")?;
                mode.iter().try_for_each(|mode| write!(f, " mode={mode:o}"))?;
                uid.iter().try_for_each(|uid| write!(f, " uid={uid}"))?;
                gid.iter().try_for_each(|gid| write!(f, " gid={gid}"))?;
                mtime.iter().try_for_each(|mtime| write!(f, " mtime={mtime:?}"))
            }
            Op::Restore { path } => write!(f, "restore {path}"),
            Op::Stat { path } => write!(f, "stat {path}"),
            Op::Get { path } => write!(f, "get {path}"),
            Op::List { path, recursive } => write!(f, "ls{} {path}", flag(recursive, " -R")),
        }
    }
}

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Answer::Done => f.write_str("done"),
            Answer::Stat(stat) => stat.fmt(f),
            Answer::Data(Some(Data { number, size })) => write!(f, "#{number} ({size} bytes)"),
            Answer::Data(None) => f.write_str("bytes that nobody wrote"),
            Answer::Listing(listing) => {
                let entry = |(path, stat): (&String, &Option<Stat>)| match stat {
                    Some(stat) => format!("{path} ({stat})"),
                    None => format!("{path}/"),
                };
                write!(f, "[{}]", listing.iter().map(entry).collect::<Vec<_>>().join(", "))
            }
        }
    }
}

impl fmt::Display for Stat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Stat { kind, size, mode, uid, gid, chosen_mtime_ns } = self;
        write!(f, "{kind:?} {size} {mode:o} {uid}:{gid}")?;
        chosen_mtime_ns.iter().try_for_each(|mtime| write!(f, " mtime={mtime}"))
    }
}
