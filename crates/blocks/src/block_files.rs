//! A file for each long block, in a directory for each volume.
//!
//! A file holds the block's bytes with [their checksums](layout). It needs no header, since its name says
//! everything. It is written and synced under another name first, so a crash cannot leave half of one.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_protocol::block::BlockId;
use tidewater_protocol::{HashSet, VolumeId};

use crate::file_system::{forgive, restore_directory};
use crate::{Block, FileSystem, Wait, layout, name};

/// The directory that holds it all.
pub(crate) const DIR: &str = "blocks";

/// Ends the name of a file that is still being written.
const UNFINISHED: &str = ".part";

pub(crate) struct BlockFiles {
    files: Arc<dyn FileSystem>,
    /// The volumes whose directories are known to be durable.
    made: Mutex<HashSet<VolumeId>>,
}

fn dir_of(volume: VolumeId) -> String {
    format!("{DIR}/{volume}")
}

fn path_of(block: BlockId) -> String {
    format!("{DIR}/{}", name::of(block))
}

impl BlockFiles {
    /// Opens the store, and clears away what a crash left.
    pub fn open(files: Arc<dyn FileSystem>) -> io::Result<BlockFiles> {
        forgive(ErrorKind::AlreadyExists, files.make_dir(DIR))?;
        files.sync_dir(".")?;
        let store = BlockFiles { files, made: Mutex::default() };
        for volume in store.volumes()? {
            store.tidy(&dir_of(volume))?;
        }
        store.files.sync_dir(DIR)?;
        Ok(store)
    }

    fn tidy(&self, dir: &str) -> io::Result<()> {
        let names = self.files.list(dir)?;
        for name in names.iter().filter(|name| name.ends_with(UNFINISHED)) {
            self.files.remove(&format!("{dir}/{name}"))?;
        }
        if names.is_empty() { self.files.remove_dir(dir) } else { Ok(()) }
    }

    fn make_dir_once(&self, volume: VolumeId) -> io::Result<()> {
        if !self.made.lock().contains(&volume) {
            forgive(ErrorKind::AlreadyExists, self.files.make_dir(&dir_of(volume)))?;
            self.files.sync_dir(DIR)?;
            self.made.lock().insert(volume);
        }
        Ok(())
    }

    fn write_file(&self, path: &str, block: &Block) -> io::Result<()> {
        let mut file = self.files.create(path)?;
        file.write_at(0, &layout::stretches(block))?;
        file.sync()
    }

    pub fn restore_directory(&self) -> io::Result<()> {
        restore_directory(&*self.files, DIR)
    }

    pub fn put(&self, block: &Block) -> io::Result<()> {
        let (volume, path) = (block.id().span.volume, path_of(block.id()));
        let unfinished = format!("{path}{UNFINISHED}");
        self.make_dir_once(volume)?;
        let written = self.write_file(&unfinished, block);
        written.and_then(|()| self.files.rename(&unfinished, &path)).inspect_err(|_| {
            // If this fails too, the next boot removes it.
            let _ = self.files.remove(&unfinished);
            // The directory itself may be what has gone.
            self.made.lock().remove(&volume);
        })
    }

    /// Has `make` put the whole file of a block at its path.
    pub fn adopt(&self, block: BlockId, make: impl Fn(&str) -> io::Result<()>) -> io::Result<()> {
        self.make_dir_once(block.span.volume).and_then(|()| make(&path_of(block)))
    }

    pub fn remove(&self, block: BlockId) -> io::Result<bool> {
        forgive(ErrorKind::NotFound, self.files.remove(&path_of(block)).map(|()| true))
    }

    pub fn sync(&self, volume: VolumeId) -> io::Result<()> {
        self.files.sync_dir(&dir_of(volume))
    }

    pub fn contains(&self, block: BlockId) -> io::Result<bool> {
        forgive(ErrorKind::NotFound, self.files.open(&path_of(block), Wait::AsNeeded).map(|_| true))
    }

    pub fn read(
        &self,
        block: BlockId,
        pages: &Range<u32>,
        wait: Wait,
    ) -> io::Result<(Bytes, Bytes)> {
        layout::read_file(block, pages, &*self.files.open(&path_of(block), wait)?, wait)
    }

    pub fn list(&self, volume: VolumeId) -> io::Result<Vec<BlockId>> {
        let names = forgive(ErrorKind::NotFound, self.files.list(&dir_of(volume)))?;
        Ok(names.iter().filter_map(|name| name::parse(volume, name)).collect())
    }

    pub fn volumes(&self) -> io::Result<Vec<VolumeId>> {
        let names = self.files.list(DIR)?;
        Ok(names.iter().filter_map(|name| name.parse().ok().map(VolumeId)).collect())
    }
}
