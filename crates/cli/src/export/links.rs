//! Hard links in a local tree. The first name of a file is copied, and its others are linked to that.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_client::InodeNumber;
use tokio::sync::OwnedMutexGuard;

use super::node::{Identity, Node};

/// The most linked files that are remembered, in about 250 bytes each.
const MAX_REMEMBERED: usize = 1_000_000;

#[derive(Default)]
pub struct HardLinks {
    firsts: Mutex<HashMap<InodeNumber, Arc<tokio::sync::Mutex<Option<FirstCopy>>>>>,
    /// Which file of the cluster each local file with several names has been taken for a copy of.
    claimed: Mutex<HashMap<Identity, InodeNumber>>,
}

#[derive(Clone)]
pub struct FirstCopy {
    /// Its path from the top.
    pub below: PathBuf,
    pub identity: Identity,
}

impl HardLinks {
    /// Waits for the turn of one name of `file`, unless there is no room to remember that file.
    pub async fn turn(&self, file: InodeNumber) -> Option<OwnedMutexGuard<Option<FirstCopy>>> {
        let slot = {
            let mut all = self.firsts.lock();
            let has_room = all.len() < MAX_REMEMBERED || all.contains_key(&file);
            has_room.then(|| all.entry(file).or_default().clone())?
        };
        Some(slot.lock_owned().await)
    }

    /// Whether `copy` may stand for `original`. Names that are separate files there must be so here.
    pub fn claim(&self, copy: Identity, original: InodeNumber) -> bool {
        *self.claimed.lock().entry(copy).or_insert(original) == original
    }
}

impl FirstCopy {
    /// Finds it again, a name at a time: its directory has been closed, and a whole path may be too long for the kernel.
    pub fn open(&self, top: &Node) -> io::Result<Node> {
        let node = self.below.iter().try_fold(Node(top.0.try_clone()?), |directory, name| {
            directory.child(name)?.ok_or(io::Error::from(ErrorKind::NotFound))
        })?;
        match node.identity()? == self.identity {
            true => Ok(node),
            false => Err(io::Error::other("its first name has been replaced")),
        }
    }
}
