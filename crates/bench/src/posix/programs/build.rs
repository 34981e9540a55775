//! A build. The tree holds its sources and headers, and each thread builds one library after another.

use rand::RngExt;

use super::Script;
use crate::fault::Checked;
use crate::pattern::Mark;
use crate::posix::Scene;
use crate::posix::mount::Expected;
use crate::posix::worker::Worker;
use crate::workload::Op;

/// Guesses, for a small C project.
const OBJECTS_PER_LIBRARY: u64 = 8;
const HEADERS_PER_SOURCE: usize = 4;

pub(super) struct Build;

impl Build {
    pub fn prepare(scene: &Scene) -> Checked<Build> {
        scene.make_homes().map(|()| Build)
    }
}

impl Script for Build {
    fn run(&self, worker: &mut Worker) -> Checked {
        let home = worker.scene.home_of(worker.thread);
        let (mut number, mut newest) = (0, None);
        worker.repeat(|worker| {
            number += 1;
            let library = build_library(worker, &format!("{home}/{number}"), number)?;
            let (old, _) = newest.replace(library)?;
            worker.call(Op::Remove, |mount| mount.remove(&old))
        });
        newest.map_or(Ok(()), |(path, expected)| worker.mount.read(&path, expected))
    }
}

/// Compiles into `directory`, links beside it, and cleans up. Returns the library.
fn build_library(worker: &mut Worker, directory: &str, number: u64) -> Option<(String, Expected)> {
    worker.call(Op::Mkdir, |mount| mount.make_directory(directory))?;
    let serials = number * OBJECTS_PER_LIBRARY..(number + 1) * OBJECTS_PER_LIBRARY;
    let objects = serials.clone().map(|serial| compile(worker, directory, serial));
    let objects: Vec<_> = objects.collect::<Option<_>>()?;

    let names = serials.map(|serial| format!("{serial}.o"));
    worker.call(Op::List, |mount| mount.list(directory, names))?;
    objects.iter().try_for_each(|object| worker.read(object))?;
    let size = objects.iter().map(|(_, object)| object.mark().size).sum();
    let (path, mark) = (format!("{directory}.a"), Mark { key: worker.dice.random(), size });
    worker.write(&path, mark)?;

    for (object, _) in &objects {
        worker.call(Op::Remove, |mount| mount.remove(object))?;
    }
    worker.call(Op::Rmdir, |mount| mount.remove_directory(directory))?;
    Some((path, Expected::Undated(mark)))
}

/// Returns the object.
fn compile(worker: &mut Worker, directory: &str, serial: u64) -> Option<(String, Expected)> {
    let (tree, mark) = (worker.tree(), worker.new_mark(serial));
    let source = worker.dice.random_range(..worker.scene.plan.workload.tree.files);
    let (source, path) = (worker.file(source), format!("{directory}/{serial}.o"));
    worker.stat(&source)?;
    worker.stat_missing(&path)?;
    worker.read(&source)?;
    for _ in 0..HEADERS_PER_SOURCE {
        // The build's own directory comes first on the include path.
        let header = tree.pick_file(&mut worker.dice);
        worker.stat_missing(&format!("{directory}/{header}.h"))?;
        worker.read(&worker.file(header))?;
    }
    let temporary = format!("{path}.tmp");
    worker.write(&temporary, mark)?;
    worker.call(Op::Rename, |mount| mount.rename(&temporary, &path))?;
    let object = (path, Expected::Undated(mark));
    worker.stat(&object)?;
    Some(object)
}
