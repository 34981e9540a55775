//! Python starting up, again and again. Each directory of the tree is a package, and each file a module.
//!
//! The calls are those of CPython's `FileFinder`: it lists a directory once, asks for its mtime before
//! each search, and tries each suffix for a package's `__init__`.

use rand::RngExt;

use super::Script;
use crate::fault::Checked;
use crate::posix::worker::Worker;
use crate::workload::Op;

/// What is tried in a package before `__init__.py`.
const ABSENT_IN_PACKAGE: [&str; 3] =
    ["__init__.cpython-311-x86_64-linux-gnu.so", "__init__.abi3.so", "__init__.so"];

/// The dynamic linker searches so many directories in vain for each library that a package needs.
const LIBRARY_SEARCHES: u32 = 4;

pub(super) struct Import;

impl Script for Import {
    fn run(&self, worker: &mut Worker) -> Checked {
        // All import the same packages in the same order, but they did not start together.
        let packages = worker.tree().directories();
        let mut package = worker.dice.random_range(..packages);
        worker.repeat(|worker| {
            package = (package + 1) % packages;
            import(worker, package)
        });
        Ok(())
    }
}

fn import(worker: &mut Worker, package: u64) -> Option<()> {
    let tree = worker.tree();
    let path = tree.directory_path(package);
    for level in 0..LIBRARY_SEARCHES.min(tree.levels()) {
        worker.stat_missing(&format!("{}/lib{package}.so", tree.ancestor(package, level)))?;
    }
    for name in ABSENT_IN_PACKAGE {
        worker.stat_missing(&format!("{path}/{name}"))?;
    }
    worker.list(package)?;
    for module in tree.files_in(package) {
        let source = worker.file(module);
        worker.call(Op::Stat, |mount| mount.stat_directory(&path))?;
        worker.stat(&source)?;
        // Nobody may write to a shared environment, so no module has been compiled.
        worker.stat_missing(&format!("{path}/__pycache__/{module}.cpython-311.pyc"))?;
        worker.read(&source)?;
    }
    Some(())
}
