//! The local directory in which a check keeps its notes, and perhaps how far it has got.

use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_client::{Error, Result};
use tidewater_protocol::codec;

use crate::piles::Spill;

const NOTES: &str = "notes";
const CHECKPOINT: &str = "checkpoint";

/// Where one check keeps what does not fit in memory.
pub struct Workspace {
    dir: PathBuf,
    pub(crate) spill: Spill,
    /// What a checkpoint begins with, if any is kept.
    label: Option<String>,
}

impl Workspace {
    /// One that leaves nothing in `dir`, however the check ends. A small tree does not touch it.
    pub fn temporary(dir: PathBuf) -> Workspace {
        Workspace { spill: Spill::new(dir.clone(), None), dir, label: None }
    }

    /// One from which an interrupted check goes on. The `label` must differ between clusters, regions,
    /// scopes and builds of the program: what was left under another is not used.
    pub fn lasting(dir: PathBuf, label: &str) -> Result<Workspace> {
        let mut workspace = Workspace::temporary(dir.clone());
        let open = || {
            fs::create_dir_all(&dir)?;
            // The notes have the ids of files, and to know one is to be allowed to read it.
            let mut options = File::options();
            let notes = options
                .read(true)
                .write(true)
                .create(true)
                .truncate(false)
                .mode(0o600)
                .open(dir.join(NOTES))?;
            notes.try_lock().map_err(|_| io::Error::other("another check is using it"))?;
            io::Result::Ok(notes)
        };
        workspace.spill =
            Spill::new(dir.clone(), Some(open().map_err(|it| workspace.failure(it))?));
        Ok(Workspace { label: Some(format!("{label}\n")), ..workspace })
    }

    /// Removes what is kept, once the findings have been reported.
    pub fn remove(self) -> Result<()> {
        let mut kept = self.label.iter().flat_map(|_| [CHECKPOINT, NOTES]);
        kept.try_for_each(|name| fs::remove_file(self.dir.join(name)))
            .map_err(|it| self.failure(it))
    }

    pub(crate) fn is_lasting(&self) -> bool {
        self.label.is_some()
    }

    pub(crate) fn load<T: DeserializeOwned>(&self) -> Option<T> {
        let label = self.label.as_ref()?.as_bytes();
        codec::decode(fs::read(self.dir.join(CHECKPOINT)).ok()?.strip_prefix(label)?).ok()
    }

    /// Replaces the checkpoint, once the notes that it speaks of are on the disk.
    pub(crate) fn save(&self, checkpoint: &impl Serialize) -> Result<()> {
        let Some(label) = &self.label else { return Ok(()) };
        let write = || {
            self.spill.sync()?;
            let mut new = tempfile::NamedTempFile::new_in(&self.dir)?;
            new.write_all(&[label.as_bytes(), &codec::encode(checkpoint)].concat())?;
            new.as_file().sync_data()?;
            new.persist(self.dir.join(CHECKPOINT)).map(drop).map_err(io::Error::from)
        };
        write().map_err(|error: io::Error| self.failure(error))
    }

    pub(crate) fn failure(&self, error: impl Display) -> Error {
        Error::Config(format!("cannot keep notes in {}: {error}", self.dir.display()))
    }
}
