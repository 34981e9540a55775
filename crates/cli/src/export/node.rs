//! One local entry, held by a descriptor, and the drafts that become entries.
//!
//! Root writes into directories that belong to other users, who can swap any name there for a symbolic link. So an entry is
//! named only from its directory's descriptor, no link is followed, and attributes are set on the descriptor.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{AtFlags, CWD, Mode, OFlags, Timespec, Timestamps, openat, renameat, unlinkat};
use rustix::io::Errno;
use tidewater_protocol::Access;

use crate::import::acl;
use crate::transfer::attributes::Attributes;

const NS_PER_S: i64 = 1_000_000_000;

/// A new entry inherits one from its directory's default ACL. It would give its users the rights of the entry's group.
const ACCESS_ACL: &str = "system.posix_acl_access";

/// A draft's name is this, and so many random letters and digits. Left-over drafts are removed by their names, so no
/// person must choose one, as they might `.tidewater-config`.
const DRAFT_PREFIX: &str = ".tidewater-draft-";
const DRAFT_LETTERS: usize = 16;

/// A local file, link or directory.
pub struct Node(pub File);

/// A device and an inode.
pub type Identity = (u64, u64);

impl Node {
    /// The entry `name` of this directory, whatever it is. It is not opened to read.
    pub fn child(&self, name: &OsStr) -> io::Result<Option<Node>> {
        match openat(&self.0, name, OFlags::PATH | OFlags::NOFOLLOW, Mode::empty()) {
            Err(Errno::NOENT) => Ok(None),
            opened => Ok(Some(Node(opened?.into()))),
        }
    }

    /// The directory `name` in this one. A symbolic link is refused.
    pub fn subdirectory(&self, name: &OsStr) -> io::Result<Node> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW;
        Ok(Node(openat(&self.0, name, flags, Mode::empty())?.into()))
    }

    pub fn is_empty(&self) -> io::Result<bool> {
        Ok(fs::read_dir(self.path())?.next().transpose()?.is_none())
    }

    pub fn has_acl(&self) -> io::Result<bool> {
        let names = self.xattr_names()?;
        Ok(names.iter().any(|it| it == ACCESS_ACL) || self.plain_nfs4_acl(&names)?.is_some())
    }

    /// What its NFSv4 ACL should be, if that is among its attributes' `names`, and has inherited rights for named users.
    fn plain_nfs4_acl(&self, names: &[OsString]) -> io::Result<Option<Vec<u8>>> {
        if !names.iter().any(|it| it == acl::NFS4) {
            return Ok(None);
        }
        Ok(xattr::get_deref(self.path(), acl::NFS4)?.and_then(|it| acl::nfs4_without_names(&it)))
    }

    /// Takes those rights away. Unlike those of a POSIX ACL, no mode need hold them back.
    pub fn drop_named_nfs4_rights(&self) -> io::Result<()> {
        let plain = self.plain_nfs4_acl(&self.xattr_names()?)?;
        plain.map_or(Ok(()), |it| xattr::set_deref(self.path(), acl::NFS4, &it))
    }

    /// A path that leads to this very entry, for the calls that take no such descriptor.
    pub fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.0.as_raw_fd()).into()
    }

    pub fn identity(&self) -> io::Result<Identity> {
        self.0.metadata().map(|it| (it.dev(), it.ino()))
    }

    pub fn set_mode(&self, mode: u16) -> io::Result<()> {
        fs::set_permissions(self.path(), Permissions::from_mode(mode.into()))
    }

    /// Whether it has the `wanted` attributes, apart from the time of access.
    pub fn has(&self, wanted: &Attributes) -> io::Result<bool> {
        let (found, access) = (self.0.metadata()?, wanted.access);
        Ok((found.uid(), found.gid()) == (access.uid, access.gid)
            && (found.is_symlink() || mode_of(&found) == access.mode)
            && mtime_ns(&found) == wanted.times.mtime_ns.into()
            && self.wrong_xattrs(wanted)?.is_empty()
            && !self.has_acl()?)
    }

    /// Gives it the `wanted` attributes, and notes there what the file system cannot keep.
    /// At no moment is it open to anybody whom both its old and its new permissions shut out.
    pub fn set(&self, wanted: &mut Attributes) -> io::Result<()> {
        let (found, access, path) = (self.0.metadata()?, wanted.access, self.path());
        self.drop_named_nfs4_rights()?;
        let wrong_xattrs = self.wrong_xattrs(wanted)?;
        let changes_hands = (found.uid(), found.gid()) != (access.uid, access.gid);
        let must_close = changes_hands || !wrong_xattrs.is_empty();
        if must_close && !found.is_symlink() && mode_of(&found) & !0o100 != 0o600 {
            self.set_mode(if found.is_dir() { 0o700 } else { 0o600 })?;
        }
        for name in wrong_xattrs {
            let changed = match wanted.xattrs.get(name.as_bytes()) {
                Some(value) => xattr::set_deref(&path, &name, &value),
                None => xattr::remove_deref(&path, &name),
            };
            if let Err(error) = changed {
                wanted.not_kept.push(format!("the attribute {}: {error}", name.display()));
            }
        }
        if changes_hands {
            chown(&path, Some(access.uid), Some(access.gid))?;
        }
        if !found.is_symlink() {
            self.set_mode(access.mode)?;
        }
        let time = |ns: i64| Timespec {
            tv_sec: ns.div_euclid(NS_PER_S),
            tv_nsec: ns.rem_euclid(NS_PER_S),
        };
        let times = Timestamps {
            last_access: time(wanted.times.atime_ns.unwrap_or(wanted.times.mtime_ns)),
            last_modification: time(wanted.times.mtime_ns),
        };
        Ok(rustix::fs::utimensat(CWD, &path, &times, AtFlags::empty())?)
    }

    /// The names in `user.*` that are missing, left over or of another value, and its ACL, which no original has.
    fn wrong_xattrs(&self, wanted: &Attributes) -> io::Result<Vec<OsString>> {
        let path = self.path();
        let is_managed = |it: &OsString| it.as_bytes().starts_with(b"user.") || it == ACCESS_ACL;
        let found = self.xattr_names()?.into_iter().filter(is_managed);
        let left_over = found.filter(|it| wanted.xattrs.get(it.as_bytes()).is_none());
        let differing = wanted.xattrs.names().filter(|name| {
            let value = xattr::get_deref(&path, OsStr::from_bytes(name)).ok().flatten();
            value.as_deref() != wanted.xattrs.get(name).as_deref()
        });
        Ok(left_over.chain(differing.map(|it| OsStr::from_bytes(&it).into())).collect())
    }

    pub fn xattr_names(&self) -> io::Result<Vec<OsString>> {
        match xattr::list_deref(self.path()) {
            Err(error) if error.kind() == ErrorKind::Unsupported => Ok(Vec::new()),
            names => Ok(names?.collect()),
        }
    }
}

pub fn access_of(metadata: &Metadata) -> Access {
    Access { mode: mode_of(metadata), uid: metadata.uid(), gid: metadata.gid() }
}

pub fn mode_of(metadata: &Metadata) -> u16 {
    metadata.mode() as u16 & 0o7777
}

pub fn mtime_ns(metadata: &Metadata) -> i128 {
    i128::from(metadata.mtime()) * i128::from(NS_PER_S) + i128::from(metadata.mtime_nsec())
}

/// An entry under a temporary name, which is removed unless it gets its own.
pub struct Draft {
    directory: Arc<Node>,
    name: Option<OsString>,
}

impl Draft {
    /// Has `make` create the entry, at a free path in `directory`.
    pub fn new<T>(
        directory: &Arc<Node>,
        make: impl FnMut(&Path) -> io::Result<T>,
    ) -> io::Result<(Draft, T)> {
        let mut names = tempfile::Builder::new();
        names.prefix(DRAFT_PREFIX).rand_bytes(DRAFT_LETTERS);
        let (made, path) = names.make_in(directory.path(), make)?.keep()?;
        Ok((Draft { directory: directory.clone(), name: path.file_name().map(Into::into) }, made))
    }

    pub fn is_name(name: &OsStr) -> bool {
        let letters = name.as_bytes().strip_prefix(DRAFT_PREFIX.as_bytes()).unwrap_or_default();
        letters.len() == DRAFT_LETTERS && letters.iter().all(u8::is_ascii_alphanumeric)
    }

    /// What has its name now. That is the draft, unless the directory's owner has swapped it.
    pub fn open(&self) -> io::Result<Node> {
        let node = self.name.as_ref().map(|it| self.directory.child(it)).transpose()?;
        node.flatten().ok_or(ErrorKind::NotFound.into())
    }

    /// Renames it to `name`, in place of anything but a directory.
    pub fn persist(mut self, name: &OsStr) -> io::Result<()> {
        if let Some(own) = &self.name {
            renameat(&self.directory.0, own, &self.directory.0, name)?;
        }
        self.name = None;
        Ok(())
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if let Some(name) = &self.name {
            // The error that has ended the draft is the one to report.
            _ = unlinkat(&self.directory.0, name, AtFlags::empty());
        }
    }
}
