//! The tree of a run, described for a program that makes it by other means than a client.

use crate::Plan;
use crate::tree::Tree;

/// The directories and empty files of a run's tree. [`Stage::Contents`](crate::Stage) adds the others.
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

    /// The name and the mtime of each empty file in a directory.
    pub fn empty_files(&self, directory: u64) -> impl Iterator<Item = (String, i64)> {
        let files = self.0.files_in(directory).map(|file| (file, self.0.mark(file)));
        let empty = files.filter(|(_, mark)| mark.size == 0);
        empty.map(|(file, mark)| (Tree::name(file).as_str().to_owned(), mark.mtime_ns()))
    }
}
