//! Load through system calls, on any directory: a mount of ours, one of another system's, or a local disk.
//!
//! The tree, the marks of its files and the report are those of a run through the library. Each client
//! is a thread that runs one [`Program`] through one of the mounts. Every call is by full path.

mod mount;
mod programs;
#[cfg(test)]
mod tests;
mod worker;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use self::mount::Mount;
pub use self::programs::Program;
use self::worker::Worker;
use crate::fault::{Checked, Fault};
use crate::meter::{Meter, Tally};
use crate::pattern::Pattern;
use crate::tree::Tree;
use crate::{Error, Plan, Report, Stage};

/// Threads that make the tree. A guess: enough to hide the waits for commits.
const SET_UP_THREADS: usize = 64;

/// Directories that all show the same files.
#[derive(Debug, Clone)]
pub struct Mounts {
    /// Threads take them in turn.
    pub roots: Vec<PathBuf>,
    /// For how long one may fail to show what was done through another. Each must show its own changes at once.
    pub staleness: Duration,
}

/// What all threads of a run share.
struct Scene {
    plan: Plan,
    tree: Tree,
    mounts: Vec<Mount>,
    /// Begins the name of all that this process makes, among that of other parts and earlier runs.
    tag: String,
}

/// Carries out `plan`, whose workload must be the program's.
pub async fn run_on_mounts(mounts: Mounts, program: Program, plan: Plan) -> Result<Report, Error> {
    plan.check()?;
    if mounts.roots.is_empty()
        || plan.cold_start
        || plan.in_flight.is_some()
        || plan.threads.is_some()
    {
        let problem = "on mounts each client is one thread with one call in flight, and has nothing to connect";
        return Err(Error::Usage(problem.into()));
    }
    let pattern = Arc::new(Pattern::new(plan.seed));
    let mount = |(index, root)| Mount {
        index,
        root,
        staleness: mounts.staleness,
        pattern: pattern.clone(),
    };
    let scene = Arc::new(Scene {
        tree: Tree::new(&plan),
        mounts: mounts.roots.iter().cloned().enumerate().map(mount).collect(),
        tag: format!("{:08x}", rand::random::<u32>()),
        plan,
    });
    let plan = &scene.plan;
    if plan.only != Some(Stage::Load) {
        blocking(&scene, Scene::set_up).await.map_err(Fault::before_load)?;
    }
    if plan.only == Some(Stage::SetUp) {
        return Ok(Report::empty(plan));
    }
    let prepare = move |scene: &Scene| {
        // A missing tree is a mistake of the operator's, not a wrong answer.
        scene.mounts[0].stat_directory(&scene.tree.directory_path(0))?;
        let script = program.prepare(scene)?;
        if scene.mounts.len() > 1 {
            std::thread::sleep(scene.mounts[0].staleness);
        }
        Ok(script)
    };
    let script = blocking(&scene, prepare).await.map_err(Fault::before_load)?;
    let to_spare = plan.start.time_left().await?;
    let begin = Instant::now() + to_spare;
    Report::merge(&blocking(&scene, move |scene| scene.load(&*script, begin)).await)
}

async fn blocking<T: Send + 'static>(
    scene: &Arc<Scene>,
    work: impl FnOnce(&Scene) -> T + Send + 'static,
) -> T {
    let scene = scene.clone();
    let done = spawn_blocking(move || work(&scene)).await;
    done.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

/// Has each of `count` threads do `work` with its number.
fn in_threads<T: Send>(count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let work = &work;
        let threads: Vec<_> = (0..count).map(|number| scope.spawn(move || work(number))).collect();
        let joined = threads.into_iter().map(|thread| thread.join());
        joined
            .map(|result| result.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}

impl Scene {
    /// Makes this part's share of the tree. A thread takes a directory at a time, since the kernel
    /// lets only one create in each.
    fn set_up(&self) -> Checked {
        let (tree, mount) = (&self.tree, &self.mounts[0]);
        let families = self.plan.part.of(tree.families());
        let directories = Mutex::new(families.flat_map(|family| tree.members(family)));
        let next = || directories.lock().next();
        let fill = |_| {
            while let Some(directory) = next() {
                mount.make_directories(&tree.directory_path(directory))?;
                for file in tree.files_in(directory) {
                    mount.write_dated(&tree.path(file), tree.mark(file))?;
                }
            }
            Ok(())
        };
        in_threads(SET_UP_THREADS, fill).into_iter().collect()
    }

    /// How many of the run's threads this process has.
    fn threads(&self) -> usize {
        self.plan.part.of(self.plan.clients as u64).count()
    }

    fn mount_of(&self, thread: usize) -> &Mount {
        &self.mounts[thread % self.mounts.len()]
    }

    /// A directory for one thread to write to.
    fn home_of(&self, thread: usize) -> String {
        self.plan.deep_directory("jobs", format_args!("{}-{thread}", self.tag))
    }

    fn make_homes(&self) -> Checked {
        let make = |thread| self.mount_of(thread).make_directories(&self.home_of(thread));
        (0..self.threads()).try_for_each(make)
    }

    /// Returns each thread's share of the report.
    fn load(&self, script: &dyn programs::Script, begin: Instant) -> Vec<Report> {
        let plan = &self.plan;
        let window = begin + plan.warm_up()..begin + plan.warm_up() + plan.duration;
        let region = plan.region.as_deref().unwrap_or("mounts");
        let shares = in_threads(self.threads(), |thread| {
            let meter = Meter::new(window.clone());
            let mut audit = Tally::default();
            if let Err(fault) = script.run(&mut Worker::new(self, thread, &meter, begin)) {
                audit.fault("audit", fault);
            }
            let calls = Report { clients: 1, ..Report::of(plan, region, &meter.tally()) };
            [calls, Report { audited: audit.errors.is_empty(), ..Report::of(plan, region, &audit) }]
        });
        shares.into_flattened()
    }
}
