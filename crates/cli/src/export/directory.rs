//! The directories of a local tree. Each is closed to others while it is filled, and gets its attributes when the last
//! work on it or below it has ended, since every new entry moves its time.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use rustix::fs::{Mode, OFlags};
use tokio::sync::mpsc::UnboundedSender;

use super::node::{Node, mode_of};
use crate::transfer::attributes::Attributes;
use crate::transfer::report::{Outcome, Report};

const WHILE_FILLED: u16 = 0o700;

pub struct LocalDir {
    pub(super) node: Arc<Node>,
    /// Its path from the top.
    pub(super) below: PathBuf,
    /// Where it goes once nothing holds it. The directory of a lone file is left as it is.
    ending: Option<(Filled, UnboundedSender<Filled>)>,
    /// Held only so that it is finished later: its permissions may shut this process out.
    _parent: Option<Arc<LocalDir>>,
}

/// A directory that lacks only its attributes.
pub struct Filled {
    node: Arc<Node>,
    shown: PathBuf,
    wanted: Attributes,
}

impl LocalDir {
    /// A directory that the user has named, which may be a symbolic link, and keeps its attributes.
    pub(super) fn named(local: &Path) -> io::Result<LocalDir> {
        fs::create_dir_all(local)?;
        let node = rustix::fs::open(local, OFlags::PATH | OFlags::DIRECTORY, Mode::empty())?;
        Ok(LocalDir {
            node: Arc::new(Node(node.into())),
            below: PathBuf::new(),
            ending: None,
            _parent: None,
        })
    }

    /// Like [`LocalDir::named`], but a new one is closed to others.
    pub(super) fn top(local: &Path) -> io::Result<LocalDir> {
        local.parent().map_or(Ok(()), fs::create_dir_all)?;
        make(local)?;
        LocalDir::named(local)
    }

    /// Finds or makes the directory `name`, in place of any file or link.
    pub(super) fn child(self: Arc<Self>, name: &OsStr) -> io::Result<LocalDir> {
        let path = self.node.path().join(name);
        if path.symlink_metadata().is_ok_and(|it| !it.is_dir()) {
            fs::remove_file(&path)?;
        }
        make(&path)?;
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW;
        let node = Arc::new(Node(rustix::fs::open(&path, flags, Mode::empty())?.into()));
        Ok(LocalDir { node, below: self.below.join(name), ending: None, _parent: Some(self) })
    }

    /// Opens it to this process and closes it to whoever `wanted` shuts out, until it is `filled`.
    pub(super) fn fill(
        mut self,
        shown: PathBuf,
        wanted: Attributes,
        filled: UnboundedSender<Filled>,
    ) -> io::Result<Arc<LocalDir>> {
        let (found, access) = (self.node.0.metadata()?, wanted.access);
        let is_in_same_hands = (found.uid(), found.gid()) == (access.uid, access.gid);
        let kept = if is_in_same_hands { mode_of(&found) & access.mode } else { 0 };
        if mode_of(&found) != kept | WHILE_FILLED {
            self.node.set_mode(kept | WHILE_FILLED)?;
        }
        self.ending = Some((Filled { node: self.node.clone(), shown, wanted }, filled));
        Ok(Arc::new(self))
    }
}

fn make(path: &Path) -> io::Result<()> {
    match DirBuilder::new().mode(WHILE_FILLED.into()).create(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        made => made,
    }
}

impl Drop for LocalDir {
    fn drop(&mut self) {
        if let Some((filled, sender)) = self.ending.take() {
            // After the run has stopped nobody listens, and the directory stays closed.
            _ = sender.send(filled);
        }
    }
}

impl Filled {
    pub(super) fn finish(self, report: &Report) -> Result<()> {
        let Filled { node, shown, mut wanted } = self;
        match node.has(&wanted).and_then(|has| if has { Ok(()) } else { node.set(&mut wanted) }) {
            Ok(()) => report.count(&shown, Outcome::Directory, &wanted.not_kept),
            Err(error) => report
                .fail(&shown, &anyhow::Error::from(error).context("cannot set its attributes")),
        }
    }
}
