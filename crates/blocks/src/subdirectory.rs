//! A directory of a disk, as a [`FileSystem`] of its own.

use std::io;
use std::sync::Arc;

use crate::{FileSystem, OpenFile, Wait, WrittenFile};

pub(crate) struct Subdirectory {
    files: Arc<dyn FileSystem>,
    dir: String,
}

impl Subdirectory {
    pub fn new(files: Arc<dyn FileSystem>, dir: &str) -> Subdirectory {
        Subdirectory { files, dir: dir.into() }
    }

    fn at(&self, path: &str) -> String {
        if path == "." { self.dir.clone() } else { format!("{}/{path}", self.dir) }
    }
}

impl FileSystem for Subdirectory {
    fn create(&self, path: &str) -> io::Result<Box<dyn WrittenFile>> {
        self.files.create(&self.at(path))
    }

    fn edit(&self, path: &str) -> io::Result<Box<dyn WrittenFile>> {
        self.files.edit(&self.at(path))
    }

    fn open(&self, path: &str, wait: Wait) -> io::Result<Box<dyn OpenFile>> {
        self.files.open(&self.at(path), wait)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.files.rename(&self.at(from), &self.at(to))
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.files.link(&self.at(from), &self.at(to))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.files.remove(&self.at(path))
    }

    fn make_dir(&self, path: &str) -> io::Result<()> {
        self.files.make_dir(&self.at(path))
    }

    fn remove_dir(&self, path: &str) -> io::Result<()> {
        self.files.remove_dir(&self.at(path))
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        self.files.list(&self.at(path))
    }

    fn sync_dir(&self, path: &str) -> io::Result<()> {
        self.files.sync_dir(&self.at(path))
    }

    fn available_bytes(&self) -> io::Result<u64> {
        self.files.available_bytes()
    }
}
