//! What clients asked and what they were told, as plain data.

mod text;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use tidewater_protocol::write::Change;
use tidewater_protocol::{FsError, RegionId, Time, User};

/// One call by one client. A client makes one call at a time.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Record {
    /// Which client.
    pub client: u32,
    /// Where that client is.
    pub region: RegionId,
    /// The primary as that client knew it, unless it changed during the call.
    pub primary: Option<RegionId>,
    /// For whom it asked.
    pub user: User,
    /// What it asked.
    pub op: Op,
    /// When the call began, on a clock that all clients of a history share.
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
    RestoreInPlace { path: String },
    Stat { path: String },
    Get { path: String },
    List { path: String, recursive: bool },
}

/// How a call ended.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// With an answer or a definite no, which was true at that log time.
    Answered(Time, Result<Answer, FsError>),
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
            | Op::RestoreInPlace { path }
            | Op::Stat { path }
            | Op::Get { path }
            | Op::List { path, .. } => (path, None),
        };
        [first].into_iter().chain(second)
    }
}

impl Record {
    /// Whether it was made in the primary, unless that changed meanwhile.
    pub fn in_primary(&self) -> Option<bool> {
        self.primary.map(|primary| primary == self.region)
    }

    /// The log time of its answer, if it got one.
    pub fn time(&self) -> Option<Time> {
        if let Outcome::Answered(time, _) = self.outcome { Some(time) } else { None }
    }

    /// Its answer, if it got one.
    pub fn result(&self) -> Option<&Result<Answer, FsError>> {
        if let Outcome::Answered(_, result) = &self.outcome { Some(result) } else { None }
    }

    /// Whether it is a write that was applied.
    pub fn is_applied(&self) -> bool {
        self.op.is_write() && self.result().is_some_and(Result::is_ok)
    }
}
