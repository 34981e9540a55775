//! The files in `/proc` of the threads that have called lately. To open one costs more than to read it.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use quick_cache::sync::Cache;

use super::Pid;
use super::shortage::{is_shortage, read_bytes};

/// Two for each busy thread of a large machine. Beyond that a read only costs an open.
const MAX_FILES: usize = 256;

pub struct KeptFiles(Cache<(Pid, &'static str), Arc<File>>);

impl Default for KeptFiles {
    fn default() -> KeptFiles {
        KeptFiles(Cache::new(MAX_FILES))
    }
}

impl KeptFiles {
    /// Whether the mount may open the file.
    pub fn has(&self, thread: Pid, name: &'static str) -> bool {
        match self.open(thread, name) {
            Err(error) if is_shortage(&error) => self.read(thread, name, &mut []).is_ok(),
            opened => opened.is_ok(),
        }
    }

    fn open(&self, thread: Pid, name: &'static str) -> io::Result<Arc<File>> {
        if let Some(file) = self.0.get(&(thread, name)) {
            return Ok(file);
        }
        let path = format!("/proc/{thread}/{name}");
        let mut opened = File::open(&path);
        if opened.as_ref().is_err_and(is_shortage) {
            self.close_all();
            opened = File::open(&path);
        }
        let file = Arc::new(opened?);
        self.0.insert((thread, name), file.clone());
        Ok(file)
    }

    /// What the file says now, as far as `buffer` has room.
    pub fn read(&self, thread: Pid, name: &'static str, buffer: &mut [u8]) -> io::Result<usize> {
        match self.read_kept(thread, name, buffer) {
            Err(error) if is_shortage(&error) => {
                read_bytes(&format!("/proc/{thread}/{name}"))?.as_slice().read(buffer)
            }
            len => len,
        }
    }

    fn read_kept(&self, thread: Pid, name: &'static str, buffer: &mut [u8]) -> io::Result<usize> {
        match self.open(thread, name)?.read_at(buffer, 0) {
            // An open file stays with its thread, whose id may be another's by now.
            Err(error) if error.raw_os_error() == Some(libc::ESRCH) => {
                self.0.remove(&(thread, name));
                self.open(thread, name)?.read_at(buffer, 0)
            }
            len => len,
        }
    }

    pub fn close_all(&self) {
        self.0.clear();
    }
}
