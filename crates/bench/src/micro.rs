//! Workloads of one operation each.

use std::str::FromStr;

use crate::Workload;
use crate::shape::LogNormal;
use crate::workload::{JobSpec, Op, Traffic, TreeSpec};

/// An operation that can be measured on its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Micro {
    /// One name in a known directory, over many directories.
    Lookup,
    /// The same in one directory.
    LookupHot,
    /// An empty file, saved.
    Create,
    /// A file, between many pairs of directories.
    Move,
    /// A file, from many directories into one.
    MoveHot,
    /// A directory, under many parents.
    Mkdir,
    /// A file of 2 MB, saved.
    Write,
    /// A file of 2 MB, read and verified.
    Read,
}

const NAMES: [(Micro, &str); 8] = [
    (Micro::Lookup, "lookup"),
    (Micro::LookupHot, "lookup-hot"),
    (Micro::Create, "create"),
    (Micro::Move, "move"),
    (Micro::MoveHot, "move-hot"),
    (Micro::Mkdir, "mkdir"),
    (Micro::Write, "write"),
    (Micro::Read, "read"),
];

const MANY_DIRECTORIES: usize = 512;
const FILES_TO_LOOK_UP: u64 = 8192;
const FILES_TO_READ: u64 = 256;
const FILE_BYTES: u64 = 2_000_000;

/// Each hot move uses up a file. Beyond this rate the jobs have to make more as they go.
const HOT_MOVES_PER_S: f64 = 40_000.0;

impl Micro {
    /// The workload that consists of this operation.
    pub fn workload(self) -> Workload {
        let many = MANY_DIRECTORIES;
        let (op, files, directories, shared_directories) = match self {
            Micro::Lookup | Micro::LookupHot => (Op::Lookup, FILES_TO_LOOK_UP, 0, 1),
            Micro::Create | Micro::Write => (Op::Publish, 1, many, 1),
            Micro::Move => (Op::MoveOn, 1, many, many),
            Micro::MoveHot => (Op::Move, 1, many, 1),
            Micro::Mkdir => (Op::Mkdir, 1, many, 1),
            Micro::Read => (Op::Read, FILES_TO_READ, 0, 1),
        };
        let width = if self == Micro::LookupHot { files } else { files.div_ceil(many as u64) };
        let bytes = if matches!(self, Micro::Write | Micro::Read) { FILE_BYTES } else { 0 };
        let stock_per_s = if self == Micro::MoveHot { HOT_MOVES_PER_S } else { 0.0 };
        Workload {
            tree: TreeSpec {
                files,
                files_with_contents: if self == Micro::Read { files } else { 0 },
                depth: 4,
                files_per_directory: LogNormal::constant(width),
                file_bytes: LogNormal::constant(bytes),
                largest_file_bytes: None,
                hollow_file_bytes: None,
            },
            traffic: Traffic { zipf: 0.0, shared_directories, hot_file: 0.0 },
            mix: [(op, 100.0)].into(),
            jobs: JobSpec { directories, stock_per_s },
            label: NAMES.iter().find(|(micro, _)| *micro == self).map(|&(_, name)| name),
        }
    }
}

impl FromStr for Micro {
    type Err = String;

    fn from_str(wanted: &str) -> Result<Micro, String> {
        let found = NAMES.iter().find(|(_, name)| *name == wanted).map(|&(micro, _)| micro);
        found.ok_or_else(|| format!("it must be one of {}", NAMES.map(|(_, name)| name).join(", ")))
    }
}
