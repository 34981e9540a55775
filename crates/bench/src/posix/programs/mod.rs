//! What the threads do. Each program but the mix imitates the system calls of one kind of job.

mod build;
mod import;
mod loader;
mod mix;
mod poll;
mod roaming;
mod walk;

use super::Scene;
use super::worker::Worker;
use crate::fault::Checked;
use crate::shape::LogNormal;
use crate::workload::{JobSpec, Op, Traffic, TreeSpec};
use crate::{Error, Workload};

/// A program that is ready to run.
pub(super) trait Script: Send + Sync {
    /// Makes one thread's calls until the time is over, and then audits what that thread wrote.
    fn run(&self, worker: &mut Worker) -> Checked;
}

/// What each thread of a run on mounts does.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Program {
    /// The mix of a workload file, such as the main job.
    Mix,
    /// Python starting up: the same small files each time, and many names that are absent.
    Import,
    /// A data loader: each file of a data set once in each epoch, in shuffled order.
    Loader,
    /// A build: it searches for headers, and writes, renames, reads back and removes objects.
    Build,
    /// `du`, or `ls -lR`: each directory is listed, and each entry is asked for its attributes.
    Walk,
    /// A pipeline whose stages poll for each other's new files.
    Poll,
}

impl Program {
    /// The program of that name, with its workload at that scale. The mix has no name and no workload of its own.
    ///
    /// The sizes are guesses at what is typical, scaled down until a tree takes seconds to make.
    pub fn named(name: &str, scale: f64) -> Option<Result<(Program, Workload), Error>> {
        let (program, files, depth, widths, sizes) = match name {
            "import" => (Program::Import, 1_200, 7, (10, 100), (8_000, 200_000)),
            "loader" => (Program::Loader, 8_000, 5, (200, 200), (32_000, 250_000)),
            "build" => (Program::Build, 2_000, 6, (16, 200), (6_000, 100_000)),
            "walk" => (Program::Walk, 20_000, 6, (16, 400), (100, 1_000)),
            "poll" => (Program::Poll, 1, 6, (1, 1), (1_000, 50_000)),
            _ => return None,
        };
        let tree = TreeSpec {
            files,
            files_with_contents: files,
            depth,
            files_per_directory: LogNormal::new(widths),
            file_bytes: LogNormal::new(sizes),
            largest_file_bytes: None,
            hollow_file_bytes: None,
        };
        // The program decides on its calls. These are the ones that a report may show.
        use Op::*;
        let ops = [Stat, StatMissing, List, Read, Publish, Rename, Move, Remove, Mkdir, Rmdir];
        let workload = Workload {
            tree,
            traffic: Traffic { zipf: 0.99, shared_directories: 1, hot_file: 0.0 },
            mix: ops.map(|op| (op, 100.0 / ops.len() as f64)).into(),
            jobs: JobSpec::default(),
            label: None,
        };
        Some(workload.scaled(scale).map(|workload| (program, workload)))
    }

    /// Makes the directories and files that the threads begin with.
    pub(super) fn prepare(self, scene: &Scene) -> Checked<Box<dyn Script>> {
        Ok(match self {
            Program::Mix => Box::new(mix::MixScript::prepare(scene)?),
            Program::Import => Box::new(import::Import),
            Program::Loader => Box::new(loader::Loader),
            Program::Build => Box::new(build::Build::prepare(scene)?),
            Program::Walk => Box::new(walk::Walk),
            Program::Poll => Box::new(poll::Poll::prepare(scene)?),
        })
    }
}
