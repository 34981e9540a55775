//! The steps that bring one local name up to date. Each waits for the disk.

use std::ffi::{OsStr, OsString};
use std::fs::Metadata;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::sync::Arc;

use rustix::fs::{AtFlags, CWD, FileType, Mode, linkat, mknodat, readlinkat};
use tidewater_protocol::{Contents, Special};

use super::links::FirstCopy;
use super::node::{Draft, Identity, Node, access_of, mtime_ns};
use crate::transfer::attributes::Attributes;
use crate::transfer::report::Outcome;

/// A name in a local directory, and what is to have it: anything but a directory.
pub struct Target {
    pub directory: Arc<Node>,
    pub name: OsString,
    pub size: u64,
    pub contents: Contents,
    pub wanted: Attributes,
}

/// What has become of a target.
pub struct Done {
    pub outcome: Outcome,
    pub not_kept: Vec<String>,
    pub identity: Identity,
}

pub fn file_type_of(contents: &Contents) -> io::Result<FileType> {
    match contents {
        Contents::Inline { .. } | Contents::Stored(_) => Ok(FileType::RegularFile),
        Contents::Symlink(_) => Ok(FileType::Symlink),
        Contents::Special(Special::Fifo) => Ok(FileType::Fifo),
        Contents::Special(Special::Socket) => Ok(FileType::Socket),
        // Mounts are `nodev`, and a copy must not open this machine's devices either.
        Contents::Special(_) => Err(io::Error::other("devices are not copied")),
    }
}

impl Target {
    pub fn file_type(&self) -> io::Result<FileType> {
        file_type_of(&self.contents)
    }

    /// Whether the `found` entry would give nobody a right by getting the wanted attributes. Any user can give a file the
    /// length and time of root's set-id program, or rename a stranger's private file onto the copy of their own.
    fn has_wanted_rights(&self, found: &Metadata) -> bool {
        let (found_access, wanted) = (access_of(found), self.wanted.access);
        (found_access.uid, found_access.gid) == (wanted.uid, wanted.gid)
            && (found.is_symlink() || wanted.mode & !found_access.mode & !0o700 == 0)
    }

    /// What has the name, if it looks like an earlier copy, with its identity if it has other names too.
    pub fn likely_copy(&self) -> io::Result<Option<(Node, Option<Identity>)>> {
        let Some(node) = self.directory.child(&self.name)? else { return Ok(None) };
        let found = node.0.metadata()?;
        if found.is_dir() {
            return Err(io::Error::other("a local directory has its name"));
        }
        let is_shared = found.nlink() > 1;
        let looks_same = FileType::from_raw_mode(found.mode()) == self.file_type()?
            && self.has_wanted_rights(&found)
            && mtime_ns(&found) == self.wanted.times.mtime_ns.into()
            && match &self.contents {
                Contents::Symlink(to) => readlinkat(&node.0, "", [])?.as_bytes() == to,
                _ => found.len() == self.size,
            }
            // A change would reach its other names, which may be outside the tree.
            && (!is_shared || node.has(&self.wanted)?);
        Ok(looks_same.then(|| (node, is_shared.then(|| (found.dev(), found.ino())))))
    }

    pub fn amend(&self, copy: &Node) -> io::Result<Done> {
        match copy.has(&self.wanted)? {
            true => self.done(copy, Outcome::Unchanged),
            false => self.set_attributes(copy, Outcome::Amended),
        }
    }

    /// Makes a symbolic link, a pipe or a socket.
    pub fn make_node(&self) -> io::Result<Done> {
        let file_type = self.file_type()?;
        let (draft, ()) = Draft::new(&self.directory, |path| match &self.contents {
            Contents::Symlink(to) => symlink(OsStr::from_bytes(to), path),
            _ => Ok(mknodat(CWD, path, file_type, Mode::RUSR | Mode::WUSR, 0)?),
        })?;
        let node = draft.open()?;
        let found = node.0.metadata()?;
        if FileType::from_raw_mode(found.mode()) != file_type || found.nlink() > 1 {
            return Err(io::Error::other("somebody has replaced its draft"));
        }
        self.publish(draft, &node)
    }

    /// Gives the `draft`, which is open as `node`, its attributes and its name.
    pub fn publish(&self, draft: Draft, node: &Node) -> io::Result<Done> {
        let done = self.set_attributes(node, Outcome::Copied(self.size))?;
        if self.file_type()? == FileType::RegularFile {
            node.0.sync_all()?;
        }
        draft.persist(&self.name).map(|()| done)
    }

    /// Makes the name another one of the file `first`.
    pub fn link(&self, first: &FirstCopy, top: &Node) -> io::Result<Done> {
        if let Some(node) = self.directory.child(&self.name)?
            && node.identity()? == first.identity
        {
            return self.done(&node, Outcome::Unchanged);
        }
        let node = first.open(top)?;
        // A user's new file can have the inode number of a first copy that the user has removed.
        if !self.has_wanted_rights(&node.0.metadata()?) {
            return Err(io::Error::other("its first name has been replaced"));
        }
        let (draft, ()) = Draft::new(&self.directory, |path| {
            Ok(linkat(CWD, node.path(), CWD, path, AtFlags::SYMLINK_FOLLOW)?)
        })?;
        draft.persist(&self.name)?;
        self.done(&node, Outcome::Copied(0))
    }

    fn set_attributes(&self, node: &Node, outcome: Outcome) -> io::Result<Done> {
        let mut wanted = self.wanted.clone();
        node.set(&mut wanted)?;
        Ok(Done { not_kept: wanted.not_kept, ..self.done(node, outcome)? })
    }

    fn done(&self, node: &Node, outcome: Outcome) -> io::Result<Done> {
        Ok(Done { outcome, not_kept: self.wanted.not_kept.clone(), identity: node.identity()? })
    }
}
