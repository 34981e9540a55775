//! Taking a local directory from those who have had it.
//!
//! `chown` and `chmod` do not end what is open. A user who holds a directory open can go on listing it, and one whose working
//! directory is below it can go on reading there. So a directory that shuts somebody out gets a new inode, as do all below it.

use std::ffi::{OsStr, OsString};
use std::fs::{self, DirBuilder, DirEntry, File, FileTimes, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, chown};
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{AtFlags, CWD, FileType, StatxAttributes, StatxFlags, makedev, renameat, statx};
use rustix::io::Errno;
use rustix::process::geteuid;
use tidewater_protocol::{Access, Xattrs};

use super::node::{Draft, Node, access_of, mode_of};
use crate::transfer::attributes::Attributes;

/// The mode of a directory that only its owner may use.
pub const CLOSED: u16 = 0o700;

const STICKY: u16 = 0o1000;

/// The mode of a directory from when it is taken until it gets its attributes. If that is never, it tells the next run that the
/// directory's former rights are unknown.
const TAKEN: u16 = STICKY | CLOSED;

/// The attribute of a new directory that has the mode which it is filled for. Without it, the run after an interrupted one would
/// see the closed directory gain rights, and leave it closed if a file has been removed meanwhile.
const MEANT_MODE: &str = "user.tidewater.unfinished";

/// The attribute that has the owner and mode of a directory while it is taken only to be renewed. One that is only local has no
/// original from which the run after a killed one could learn those.
const FORMER_ACCESS: &str = "user.tidewater.former";

/// Where the entries of a taken directory are gathered. Nobody else can reach it there, and the next run goes on with it.
const SUCCESSOR: &str = ".tidewater-successor";

/// What new permissions would do to the users of a directory.
pub struct Change {
    /// Whether somebody may gain a right.
    pub gains: bool,
    /// Whether somebody may lose the right to list or to search it.
    pub shuts_out: bool,
}

impl Change {
    pub fn of(directory: &Node, wanted: Access) -> io::Result<Change> {
        let mut found = access_of(&directory.0.metadata()?);
        if found.mode == CLOSED
            && let Ok(Some(meant)) = xattr::get_deref(directory.path(), MEANT_MODE)
        {
            found.mode = meant.try_into().map_or(CLOSED, u16::from_le_bytes);
        }
        let may_be_anything = (found.uid, found.gid) != (wanted.uid, wanted.gid)
            || found.mode == TAKEN
            || directory.has_acl()?;
        let (added, removed) = (wanted.mode & !found.mode, found.mode & !wanted.mode);
        Ok(Change {
            gains: may_be_anything || added & 0o077 != 0 || removed & STICKY != 0,
            shuts_out: may_be_anything || removed & 0o055 != 0,
        })
    }
}

/// Returns false if something has the name.
pub fn make_closed(path: &Path) -> io::Result<bool> {
    match DirBuilder::new().mode(CLOSED.into()).create(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        made => made.map(|()| true),
    }
}

/// Gives an empty directory the `wanted` owner, and keeps it closed to others until it gets its other attributes.
pub fn begin_empty(directory: &Node, wanted: &Attributes) -> io::Result<()> {
    let access = Access { mode: CLOSED, ..wanted.access };
    directory.set(&mut Attributes::new(access, wanted.times, Xattrs::default()))?;
    // On a file system without extended attributes, the next run only takes more care.
    _ = xattr::set_deref(directory.path(), MEANT_MODE, &wanted.access.mode.to_le_bytes());
    Ok(())
}

/// Whether `directory` is closed to all but this process's user.
pub fn is_own(directory: &Node) -> io::Result<bool> {
    let found = directory.0.metadata()?;
    Ok(found.uid() == geteuid().as_raw() && found.mode() & 0o077 == 0)
}

/// Whether `entry` is what `mkfs` leaves at the top of a disk. The owner of the directory above cannot enter it.
pub fn is_lost_and_found(entry: &DirEntry) -> io::Result<bool> {
    let is_closed = |it: Metadata| it.is_dir() && (it.uid(), mode_of(&it)) == (0, CLOSED);
    Ok(entry.file_name() == "lost+found" && is_closed(entry.metadata()?))
}

/// Closes `directory` to all but this process's user. The owner comes first, who could otherwise open it again.
pub fn take(directory: &Node) -> io::Result<()> {
    let own = geteuid().as_raw();
    if directory.0.metadata()?.uid() != own {
        chown(directory.path(), Some(own), None)?;
    }
    directory.drop_named_nfs4_rights()?;
    directory.set_mode(TAKEN)
}

/// Gives every directory below the taken `top` a new inode with the attributes that it had, and `top` too if its `place` is
/// known. Returns what `top` is then. Other mounts are left alone.
///
/// Each is taken on the way down and replaced on the way up, so that nobody finds a new one by `..` from an old one.
pub fn renew_tree(top: Arc<Node>, place: Option<(&Arc<Node>, &OsStr)>) -> io::Result<Arc<Node>> {
    let (mut top, mut below) = (Level::of(top)?, Vec::<(Level, OsString, Saved)>::new());
    loop {
        let level = below.last_mut().map_or(&mut top, |it| &mut it.0);
        if let Some(name) = level.subdirectories.pop() {
            let node = level.node.subdirectory(&name)?;
            let saved = Saved::of(&node)?;
            saved.note_on(&node);
            // From here on the mode tells the next run to go by that note.
            node.set_mode(TAKEN)?;
            take(&node)?;
            below.push((Level::of(Arc::new(node))?, name, saved));
        } else if let Some((level, name, saved)) = below.pop() {
            let parent = below.last().map_or(&top, |it| &it.0);
            saved.give_to(&*level.renew(&parent.node, &name, Some(&saved))?)?;
        } else {
            let Some((parent, name)) = place else { return Ok(top.node) };
            return if is_mount(parent, name)? {
                Ok(top.node)
            } else {
                top.renew(parent, name, None)
            };
        }
    }
}

/// A taken directory.
struct Level {
    node: Arc<Node>,
    /// Those that have yet to be renewed.
    subdirectories: Vec<OsString>,
    /// Whether something is mounted on one of its entries, which then cannot be moved.
    has_mount: bool,
}

impl Level {
    fn of(node: Arc<Node>) -> io::Result<Level> {
        let (mut subdirectories, mut has_mount) = (Vec::new(), false);
        for entry in fs::read_dir(node.path())? {
            let entry = entry?;
            if is_mount(&node, &entry.file_name())? {
                has_mount = true;
            } else if entry.file_type()?.is_dir() && !is_lost_and_found(&entry)? {
                subdirectories.push(entry.file_name());
            }
        }
        Ok(Level { node, subdirectories, has_mount })
    }

    /// Moves its entries to a new directory, which gets its `name` in `parent`. It stays as it is if one cannot be moved, as an
    /// immutable file cannot.
    fn renew(
        self,
        parent: &Arc<Node>,
        name: &OsStr,
        saved: Option<&Saved>,
    ) -> io::Result<Arc<Node>> {
        let Level { node: old, has_mount: false, .. } = self else { return Ok(self.node) };
        make_closed(&old.path().join(SUCCESSOR))?;
        let new = old.subdirectory(SUCCESSOR.as_ref())?;
        take(&new)?;
        saved.inspect(|it| it.note_on(&new));
        if let Err(error) = move_entries(&old, &new) {
            move_entries(&new, &old)?;
            fs::remove_dir(old.path().join(SUCCESSOR))?;
            return if error.kind() == ErrorKind::PermissionDenied { Ok(old) } else { Err(error) };
        }
        // No directory can be renamed onto the one that it is in, so it stops beside that.
        let beside = |path: &Path| Ok(renameat(&old.0, SUCCESSOR, CWD, path)?);
        Draft::new(parent, beside)?.0.persist(name)?;
        Ok(Arc::new(new))
    }
}

/// The attributes that a directory had before it was taken.
struct Saved {
    metadata: Metadata,
    access: Access,
    xattrs: Vec<(OsString, Vec<u8>)>,
}

impl Saved {
    fn of(directory: &Node) -> io::Result<Saved> {
        let mut xattrs = Vec::new();
        for name in directory.xattr_names()? {
            xattrs.extend(xattr::get_deref(directory.path(), &name)?.map(|value| (name, value)));
        }
        let note = xattrs.extract_if(.., |it| it.0 == FORMER_ACCESS).next();
        let metadata = directory.0.metadata()?;
        let mut access = access_of(&metadata);
        if let Some((_, note)) = note.filter(|_| access.mode == TAKEN)
            && let &[a, b, c, d, e, f] = &note[..]
        {
            let (uid, mode) = (u32::from_le_bytes([a, b, c, d]), u16::from_le_bytes([e, f]));
            // A user can write such a note too, but must not give a directory away by it.
            if [uid, geteuid().as_raw()].contains(&access.uid) {
                access = Access { uid, mode, ..access };
            }
        }
        Ok(Saved { metadata, access, xattrs })
    }

    /// A file system without extended attributes keeps no note.
    fn note_on(&self, directory: &Node) {
        let note = [&self.access.uid.to_le_bytes()[..], &self.access.mode.to_le_bytes()].concat();
        _ = xattr::set_deref(directory.path(), FORMER_ACCESS, &note);
    }

    fn give_to(&self, directory: &Node) -> io::Result<()> {
        let (path, access) = (directory.path(), self.access);
        let (accessed, modified) = (self.metadata.accessed()?, self.metadata.modified()?);
        File::open(&path)?
            .set_times(FileTimes::new().set_accessed(accessed).set_modified(modified))?;
        chown(&path, Some(access.uid), Some(access.gid))?;
        self.xattrs.iter().try_for_each(|(name, value)| xattr::set_deref(&path, name, value))?;
        directory.set_mode(access.mode)?;
        // One that is left over has no effect beside that mode.
        _ = xattr::remove_deref(&path, FORMER_ACCESS);
        Ok(())
    }
}

/// Whether the entry `name` of `directory` is the top of a mount or of a subvolume.
fn is_mount(directory: &Node, name: &OsStr) -> io::Result<bool> {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT;
    let found = statx(&directory.0, name, flags, StatxFlags::TYPE)?;
    let is_elsewhere = FileType::from_raw_mode(found.stx_mode.into()).is_dir()
        && makedev(found.stx_dev_major, found.stx_dev_minor) != directory.identity()?.0;
    Ok(is_elsewhere || found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

fn move_entries(from: &Node, to: &Node) -> io::Result<()> {
    for entry in fs::read_dir(from.path())? {
        let name = entry?.file_name();
        if name != SUCCESSOR {
            move_entry(from, to, &name)?;
        }
    }
    Ok(())
}

fn move_entry(from: &Node, to: &Node, name: &OsStr) -> io::Result<()> {
    let rename = || renameat(&from.0, name, &to.0, name);
    match rename() {
        // Only root can give another parent to a directory that it may not write.
        Err(Errno::ACCESS) => {
            let directory = from.subdirectory(name)?;
            let mode = mode_of(&directory.0.metadata()?);
            directory.set_mode(mode | CLOSED)?;
            let moved = rename();
            directory.set_mode(mode).and(moved.map_err(Into::into))
        }
        moved => Ok(moved?),
    }
}
