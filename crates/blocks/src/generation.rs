//! A disk's [`Generation`].
//!
//! It is the name of an empty file beside the epochs, `generation.STARTS.WRITES`, so it can advance on
//! a disk that is full. If a failure leaves two, the higher counts.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use tidewater_protocol::generation::Generation;

use crate::FileSystem;
use crate::epochs::DIR;

const PREFIX: &str = "generation.";

pub(crate) struct GenerationFile {
    files: Arc<dyn FileSystem>,
    /// Only ever what is durable.
    current: Mutex<Generation>,
    /// Whether a copy of the disk that has the current generation may lack a block that was acknowledged.
    is_written: AtomicBool,
    advancing: Mutex<()>,
}

fn path_of(Generation { starts, writes }: Generation) -> String {
    format!("{DIR}/{PREFIX}{starts}.{writes}")
}

fn parse(name: &str) -> Option<Generation> {
    let (starts, writes) = name.strip_prefix(PREFIX)?.split_once('.')?;
    Some(Generation { starts: starts.parse().ok()?, writes: writes.parse().ok()? })
}

impl GenerationFile {
    /// The epochs must have been opened, which makes and syncs the directory.
    pub fn open(files: Arc<dyn FileSystem>) -> io::Result<GenerationFile> {
        let found = files.list(DIR)?.iter().filter_map(|name| parse(name)).max();
        let current = Mutex::new(found.unwrap_or_default());
        Ok(GenerationFile { files, current, is_written: false.into(), advancing: Mutex::default() })
    }

    pub fn get(&self) -> Generation {
        *self.current.lock()
    }

    pub fn note_write(&self) {
        self.is_written.store(true, SeqCst);
    }

    pub fn is_written(&self) -> bool {
        self.is_written.load(SeqCst)
    }

    /// Durably advances to `next`, unless it is there already.
    pub fn advance(&self, next: Generation) -> io::Result<()> {
        let _alone = self.advancing.lock();
        if next > self.get() {
            // A write that is acknowledged from here on may be missing from a copy that has the new name.
            self.is_written.store(false, SeqCst);
            self.store(next).inspect_err(|_| self.note_write())?;
            *self.current.lock() = next;
        }
        Ok(())
    }

    fn store(&self, next: Generation) -> io::Result<()> {
        match self.files.rename(&path_of(self.get()), &path_of(next)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.files.create(&path_of(next))?.sync()?;
            }
            renamed => renamed?,
        }
        self.files.sync_dir(DIR)
    }
}
