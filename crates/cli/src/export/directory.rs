//! The directories of a local tree, which users may reach, change and hold open while they are filled.
//!
//! An earlier copy whose rights differ from its original's is [taken](super::takeover) before it is filled. It gets rights that
//! it did not have only if it holds nothing that the original lacks: otherwise Bob, who has made a `/scratch/run` after Alice
//! has renamed hers, would get her files. Every directory gets its time when the last work below it has ended.

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};
use tidewater_protocol::Access;
use tokio::sync::mpsc::UnboundedSender;

use super::node::{Draft, Node, mode_of};
use super::takeover::{self, CLOSED, Change};
use crate::transfer::attributes::Attributes;
use crate::transfer::report::{Outcome, Report};

pub struct LocalDir {
    pub(super) node: Arc<Node>,
    /// Its path from the top.
    pub(super) below: PathBuf,
    /// Whether this run has made it.
    is_new: bool,
    /// Where it goes once nothing holds it. The directory of a lone file is left as it is.
    ending: Option<(Filled, UnboundedSender<Filled>)>,
    /// It is finished later than this one: its permissions may shut this process out.
    parent: Option<Arc<LocalDir>>,
}

/// A directory that lacks only its attributes.
pub struct Filled {
    node: Arc<Node>,
    shown: PathBuf,
    wanted: Attributes,
    inventory: Option<Inventory>,
}

/// What a directory is known to hold, if somebody is to gain a right to it or to one above it.
struct Inventory {
    /// The names that this run has brought up to date.
    copied: Mutex<HashSet<OsString>>,
    /// The first other entry that was found in or below the nearest directory that gains a right.
    stray: Arc<OnceLock<PathBuf>>,
    /// Whether this is that directory.
    gains: bool,
}

impl LocalDir {
    /// A directory that the user has named, which may be a symbolic link, and keeps its attributes.
    pub(super) fn named(local: &Path) -> io::Result<LocalDir> {
        fs::create_dir_all(local)?;
        let node = rustix::fs::open(local, OFlags::PATH | OFlags::DIRECTORY, Mode::empty())?;
        Ok(LocalDir::of(Node(node.into())))
    }

    fn of(node: Node) -> LocalDir {
        let (node, below) = (Arc::new(node), PathBuf::new());
        LocalDir { node, below, is_new: false, ending: None, parent: None }
    }

    /// Like [`LocalDir::named`], but a new one is closed to others.
    pub(super) fn top(local: &Path) -> io::Result<LocalDir> {
        local.parent().map_or(Ok(()), fs::create_dir_all)?;
        takeover::make_closed(local)?;
        LocalDir::named(local)
    }

    /// Finds or makes the directory `name`, in place of any file or link.
    pub(super) fn child(self: Arc<Self>, name: &OsStr) -> io::Result<LocalDir> {
        let path = self.node.path().join(name);
        if path.symlink_metadata().is_ok_and(|it| !it.is_dir()) {
            fs::remove_file(&path)?;
        }
        let is_made = takeover::make_closed(&path)?;
        let mut child = LocalDir::of(self.node.subdirectory(name)?);
        // Whoever may write this directory can have swapped the new one for another.
        child.is_new = is_made && takeover::is_own(&child.node)? && child.node.is_empty()?;
        (child.below, child.parent) = (self.below.join(name), Some(self));
        Ok(child)
    }

    /// Opens it to this process, and closes it to whoever `wanted` shuts out, until it is `filled`.
    pub(super) fn fill(
        mut self,
        shown: PathBuf,
        wanted: Attributes,
        filled: UnboundedSender<Filled>,
    ) -> io::Result<Arc<LocalDir>> {
        let (change, parent) = (Change::of(&self.node, wanted.access)?, self.parent.as_deref());
        let is_taken = !self.is_new && (change.gains || change.shuts_out);
        if is_taken {
            takeover::take(&self.node)?;
        }
        if is_taken && change.shuts_out {
            let place = parent.map(|it| &it.node).zip(self.below.file_name());
            self.node = takeover::renew_tree(self.node.clone(), place)?;
        }
        let mut inventory = None;
        if self.is_new || (is_taken && self.node.is_empty()?) {
            takeover::begin_empty(&self.node, &wanted)?;
        } else {
            let found = mode_of(&self.node.0.metadata()?);
            let while_filled = found & wanted.access.mode | CLOSED;
            if !is_taken && found != while_filled {
                self.node.set_mode(while_filled)?;
            }
            let above = parent.and_then(LocalDir::inventory).map(|it| it.stray.clone());
            let (gains, copied) = (change.gains, Mutex::default());
            let stray = gains.then(Arc::default).or(above);
            inventory = stray.map(|stray| Inventory { copied, stray, gains });
        }
        if let Some((parent, name)) = parent.zip(self.below.file_name()) {
            parent.note_copied(name);
        }
        self.ending = Some((Filled { node: self.node.clone(), shown, wanted, inventory }, filled));
        Ok(Arc::new(self))
    }

    /// Notes that the entry `name` is a copy of the original's.
    pub(super) fn note_copied(&self, name: &OsStr) {
        if let Some(inventory) = self.inventory() {
            inventory.copied.lock().insert(name.into());
        }
    }

    fn inventory(&self) -> Option<&Inventory> {
        self.ending.as_ref()?.0.inventory.as_ref()
    }
}

impl Drop for LocalDir {
    fn drop(&mut self) {
        if let Some((filled, sender)) = self.ending.take() {
            // After the run has stopped nobody listens, and a directory that was taken stays closed.
            _ = sender.send(filled);
        }
        // A loop, since a drop that recursed would need stack for each level of the tree.
        let mut above = self.parent.take();
        while let Some(mut last) = above.and_then(Arc::into_inner) {
            above = last.parent.take();
        }
    }
}

impl Filled {
    pub(super) fn finish(mut self, report: &Report) -> Result<()> {
        match self.set_attributes() {
            Ok(()) => report.count(&self.shown, Outcome::Directory, &self.wanted.not_kept),
            Err(error) => report.fail(
                &self.shown,
                &anyhow::Error::from(error).context("cannot set its attributes"),
            ),
        }
    }

    fn set_attributes(&mut self) -> io::Result<()> {
        if let Some(Inventory { copied, stray, gains }) = &self.inventory {
            let found = self.first_stray(&copied.lock());
            // A directory that cannot be read to its end may hold anything.
            if let Some(name) = found.as_ref().map_or(Some(OsStr::new("*")), Option::as_deref) {
                _ = stray.set(self.shown.join(name));
            }
            if let Some(stray) = stray.get().filter(|_| *gains) {
                let (Access { mode, uid, gid }, stray) = (self.wanted.access, stray.display());
                self.wanted.not_kept.push(format!(
                    "its owner {uid}:{gid} and mode {mode:o}: it is left closed, since the local {stray} is no copy \
                     of what is there now; move that away, and run this again"
                ));
                return Ok(());
            }
        }
        if self.node.has(&self.wanted)? { Ok(()) } else { self.node.set(&mut self.wanted) }
    }

    /// An entry that is not among the `copied` ones. The drafts that killed runs have left are removed.
    fn first_stray(&self, copied: &HashSet<OsString>) -> io::Result<Option<OsString>> {
        for entry in fs::read_dir(self.node.path())? {
            let entry = entry?;
            let name = entry.file_name();
            if copied.contains(&name) || takeover::is_lost_and_found(&entry)? {
                continue;
            } else if !Draft::is_name(&name) || entry.file_type()?.is_dir() {
                return Ok(Some(name));
            }
            fs::remove_file(entry.path())?;
        }
        Ok(None)
    }
}
