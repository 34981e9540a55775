//! The tree of a run, described for a program that makes it by other means than a client.

use crate::Plan;
use crate::tree::Tree;

/// The directories of a run's tree, and its files without contents. [`Stage::Contents`](crate::Stage) adds the others.
pub struct Blueprint(Tree);

impl Blueprint {
    /// The tree that `plan` runs on.
    pub fn new(plan: &Plan) -> Blueprint {
        Blueprint(Tree::new(plan))
    }

    /// The path of each directory that holds files. They are numbered from zero.
    pub fn directories(&self) -> impl Iterator<Item = String> {
        (0..self.0.directories()).map(|directory| self.0.directory_path(directory))
    }

    /// The name, the mtime and the length of each file without contents in a directory.
    pub fn files(&self, directory: u64) -> impl Iterator<Item = (String, i64, u64)> {
        self.0.files_in(directory).filter(|&file| !self.0.has_contents(file)).map(|file| {
            let mark = self.0.mark(file);
            (Tree::name(file).as_str().to_owned(), mark.mtime_ns(), mark.size)
        })
    }
}
