//! What a run does: the tree, the skew of the traffic, and the mix of operations.

use std::collections::BTreeMap;

use serde::Deserialize;

use crate::Error;
use crate::shape::LogNormal;

/// A workload, as in the files under `workloads/`.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub(crate) tree: TreeSpec,
    pub(crate) traffic: Traffic,
    /// Each operation's share, in percent.
    pub(crate) mix: BTreeMap<Op, f64>,
    #[serde(skip)]
    pub(crate) jobs: JobSpec,
    /// What the report calls the mix's only operation, if not by its own name.
    #[serde(skip)]
    pub(crate) label: Option<&'static str>,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TreeSpec {
    pub files: u64,
    pub files_with_contents: u64,
    /// The components in a file's path.
    pub depth: u32,
    pub files_per_directory: LogNormal,
    pub file_bytes: LogNormal,
    pub largest_file_bytes: Option<u64>,
    /// The lengths of the files without contents, if they are not empty. Such a file has a layout and no blocks.
    pub hollow_file_bytes: Option<LogNormal>,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Traffic {
    pub zipf: f64,
    pub shared_directories: usize,
    /// The share of the calls on files that go to one and the same, on top of the skew.
    #[serde(default)]
    pub hot_file: f64,
}

/// What the jobs of a run begin with, among them all. Each has a little in any case.
#[derive(Debug, Clone, Default)]
pub(crate) struct JobSpec {
    pub directories: usize,
    /// Empty files to move, for each second of the run.
    pub stock_per_s: f64,
}

/// One call by a user.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Op {
    Stat,
    StatMissing,
    Open,
    List,
    Read,
    ReadRange,
    Publish,
    Move,
    MoveDirectory,
    Rename,
    Remove,
    Mkdir,
    Rmdir,
    /// One name in a directory that is known by its id.
    Lookup,
    /// A move of a file that may have been moved before, so that the files never run out.
    MoveOn,
}

impl Op {
    pub fn name(self) -> &'static str {
        match self {
            Op::Stat => "stat",
            Op::StatMissing => "stat_missing",
            Op::Open => "open",
            Op::List => "list",
            Op::Read => "read",
            Op::ReadRange => "read_range",
            Op::Publish => "publish",
            Op::Move => "move",
            Op::MoveDirectory => "move_directory",
            Op::Rename => "rename",
            Op::Remove => "remove",
            Op::Mkdir => "mkdir",
            Op::Rmdir => "rmdir",
            Op::Lookup => "lookup",
            Op::MoveOn => "move_on",
        }
    }
}

/// A file's path has the run's top directory, at least one more, and the file's name.
const DEPTHS: std::ops::RangeInclusive<u32> = 3..=64;

/// A workload whose files hold this much on average is bound by bytes, not by calls.
const BULK_BYTES: f64 = 256.0 * 1024.0;

impl Workload {
    /// Reads the text of a workload file, and multiplies its counts of files by `scale`.
    pub fn parse(text: &str, scale: f64) -> Result<Workload, Error> {
        let parsed = toml::from_str::<Workload>(text);
        parsed.map_err(|error| Error::Usage(error.to_string()))?.scaled(scale)
    }

    pub(crate) fn scaled(mut self, scale: f64) -> Result<Workload, Error> {
        self.check(scale).map_err(|problem| Error::Usage(problem.into()))?;
        let tree = &mut self.tree;
        let scaled = |count: u64, scale: f64| (count as f64 * scale).ceil() as u64;
        tree.files = scaled(tree.files, scale);
        tree.files_with_contents = scaled(tree.files_with_contents, scale);
        tree.largest_file_bytes =
            tree.largest_file_bytes.map(|bytes| scaled(bytes, scale.min(1.0)));
        Ok(self)
    }

    fn check(&self, scale: f64) -> Result<(), &'static str> {
        let Workload { tree, traffic, mix, .. } = self;
        let reads = self.has(Op::Read) || self.has(Op::ReadRange);
        let rules = [
            (scale > 0.0 && scale.is_finite(), "the scale must be above zero"),
            (tree.files > 0, "`files` must be above zero"),
            (tree.files_with_contents <= tree.files, "`files_with_contents` is above `files`"),
            (tree.files_with_contents > 0 || !reads, "no file has contents to read"),
            (DEPTHS.contains(&tree.depth), "`depth` must be 3 to 64"),
            (tree.files_per_directory.is_valid(), "`files_per_directory` needs median <= p99"),
            (tree.file_bytes.is_valid(), "`file_bytes` needs median <= p99"),
            (
                tree.hollow_file_bytes.is_none_or(LogNormal::is_valid),
                "`hollow_file_bytes` needs median <= p99",
            ),
            (traffic.zipf >= 0.0 && traffic.zipf.is_finite(), "`zipf` cannot be negative"),
            ((0.0..=1.0).contains(&traffic.hot_file), "`hot_file` must be 0 to 1"),
            (traffic.shared_directories > 0, "`shared_directories` must be above zero"),
            (mix.values().all(|&share| share >= 0.0), "a share in the mix is negative"),
            ((mix.values().sum::<f64>() - 100.0).abs() < 0.01, "the mix must add up to 100"),
        ];
        rules.iter().find(|(holds, _)| !holds).map_or(Ok(()), |&(_, problem)| Err(problem))
    }

    pub(crate) fn has(&self, op: Op) -> bool {
        self.mix.get(&op).is_some_and(|&share| share > 0.0)
    }

    pub(crate) fn is_bulk(&self) -> bool {
        self.tree.file_bytes.median >= BULK_BYTES
    }
}

/// The mix, as the stretch of all 64-bit numbers that each operation takes.
pub(crate) struct Mix(Vec<(u64, Op)>);

impl Mix {
    pub fn new(shares: &BTreeMap<Op, f64>) -> Mix {
        let (total, mut so_far) = (shares.values().sum::<f64>(), 0.0);
        let starts = shares.iter().filter(|(_, share)| **share > 0.0).map(|(&op, share)| {
            let start = (so_far / total * u64::MAX as f64) as u64;
            so_far += share;
            (start, op)
        });
        Mix(starts.collect())
    }

    pub fn at(&self, point: u64) -> Op {
        self.0[self.0.partition_point(|&(start, _)| start <= point) - 1].1
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::shape::evenly;

    pub const MAIN: &str = include_str!("../../../workloads/main.toml");
    pub const BULK: &str = include_str!("../../../workloads/bulk.toml");

    #[test]
    fn even_a_short_run_has_the_mix_of_the_file() {
        const CALLS: u64 = 100_000;
        for text in [MAIN, BULK] {
            let shares = Workload::parse(text, 1.0).unwrap().mix;
            let mix = Mix::new(&shares);
            for (op, share) in shares {
                let drawn = (0..CALLS).filter(|&call| mix.at(evenly(call)) == op).count() as f64;
                let wanted = share / 100.0 * CALLS as f64;
                assert!((drawn - wanted).abs() < 6.0, "{op:?}: {drawn} for {wanted}");
            }
        }
    }

    #[test]
    fn a_workload_that_makes_no_sense_is_explained() {
        let check = |from: &str, to: &str, wanted: &str| {
            let error = Workload::parse(&MAIN.replace(from, to), 1.0).unwrap_err().to_string();
            assert!(error.contains(wanted), "{error}");
        };
        check("open = 30.0", "open = 31.0", "add up to 100");
        check("open = 30.0", "opne = 30.0", "opne");
        check("depth = 6", "depth = 1", "`depth`");
        check("p99 = 400", "p99 = 4", "median <= p99");
        check("contents = 20_000", "contents = 0", "no file has contents");
    }
}
