//! What each of the kernel's requests means, to the cluster and to this mount's drafts.
//!
//! A name leads to what the cluster has under it. Only if that is nothing does it lead to a draft.
//! So a file that is being replaced is seen whole until the close, on the writer's own mount too.

mod change;
mod detours;
mod directories;
mod files;
mod handles;
mod names;

use std::collections::HashSet;
use std::ffi::OsStr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use detours::Detours;
pub use directories::Row;
pub use files::OpenFile;
pub use handles::Handle;
use handles::Handles;
use parking_lot::Mutex;
use tidewater_client::{Client, Name};
use tokio::sync::RwLock;

use crate::changes::Changes;
use crate::draft::{Desk, Room};
use crate::error::Result;
use crate::inodes::{Ino, Inode, Inodes, Place};
use crate::listing::Cursor;
use crate::scout::Scout;
use crate::sightings::Sightings;

pub struct FileSystem {
    pub client: Client,
    pub desk: Arc<Desk>,
    pub inodes: Arc<Mutex<Inodes>>,
    pub sightings: Sightings,
    pub scout: Scout,
    /// Shared by the requests that are under way.
    pub running: Arc<RwLock<()>>,
    /// Whether the kernel has ended the connection, so that nobody waits for any answer.
    pub is_cut_off: AtomicBool,
    files: Handles<(Ino, OpenFile)>,
    directories: Handles<tokio::sync::Mutex<Cursor>>,
    detours: Detours,
    changes: Arc<Changes>,
}

impl FileSystem {
    pub fn new(client: Client, spool_directory: PathBuf, scout: Scout) -> FileSystem {
        let changes = Arc::new(Changes::new());
        let inodes = Arc::new(Mutex::new(Inodes::new(changes.clone())));
        FileSystem {
            desk: Arc::new(Desk::new(
                inodes.clone(),
                Room::new(client.env().clone(), spool_directory),
            )),
            inodes,
            sightings: Sightings::default(),
            scout,
            changes,
            running: Arc::default(),
            is_cut_off: AtomicBool::new(false),
            files: Handles::new(),
            directories: Handles::new(),
            detours: Detours::new(client.timeout()),
            client,
        }
    }

    pub fn place(&self, parent: Ino, name: &OsStr) -> Result<Place> {
        let name = Name::new(name.as_encoded_bytes())?;
        Ok(Place { dir: self.inodes.lock().directory(parent)?, name })
    }

    /// The inodes of the files that are open.
    pub fn open_inodes(&self) -> HashSet<Ino> {
        self.files.all().iter().map(|file| file.0).collect()
    }

    fn inode(&self, ino: Ino) -> Result<Inode> {
        self.inodes.lock().get(ino).cloned()
    }
}
