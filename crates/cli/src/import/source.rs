//! One local entry: its bytes, and what its copy should have of its attributes.

use std::ffi::OsStr;
use std::fs::{File, Metadata};
use std::io;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::{FileExt as _, MetadataExt};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use rustix::fs::{FileType, Mode, OFlags, SeekFrom, fcntl_setfl, openat, readlinkat, seek};
use tidewater_client::{Change, SetTime};
use tidewater_protocol::write::NewContents;
use tidewater_protocol::{Access, MAX_XATTR_BYTES, Special, Times, User, XattrChange, Xattrs};
use xattr::FileExt;
use xxhash_rust::xxh3::Xxh3;

use super::acl;
use crate::transfer::attributes::Attributes;

/// The longest that a file's times can stand still: two ticks of the slowest kernel clock, or FAT's two seconds.
const FINE_TICK: Duration = Duration::from_millis(20);
const COARSE_TICK: Duration = Duration::from_secs(2);

/// For this long after its times last moved, a file may still be written to. NFS caches them for up to a minute, and
/// a mapping moves them only once its pages have been written back.
const UNSETTLED_FOR: Duration = Duration::from_mins(2);

/// An open entry that is no directory. Its attributes come from the descriptor that its bytes do.
pub struct Source {
    pub file: File,
    pub metadata: Metadata,
    /// What a link or a special file holds in place of bytes.
    pub node: Option<NewContents>,
    pub attributes: Attributes,
}

impl Source {
    /// Opens `name` in `dir`. Only a regular file is opened to read: opening a device can have effects.
    pub fn open(
        dir: BorrowedFd,
        name: &OsStr,
        is_regular: bool,
        user: &User,
    ) -> io::Result<Source> {
        let how = if is_regular { OFlags::RDONLY | OFlags::NONBLOCK } else { OFlags::PATH };
        let file = File::from(openat(dir, name, how | OFlags::NOFOLLOW, Mode::empty())?);
        keep_time_of_access(&file);
        let metadata = file.metadata()?;
        let device = || u32::try_from(metadata.rdev()).map_err(io::Error::other);
        let special = |special| Some(NewContents::Special(special));
        let node = match (FileType::from_raw_mode(metadata.mode()), is_regular) {
            (FileType::RegularFile, true) => None,
            (FileType::Symlink, false) => {
                Some(NewContents::Symlink(readlinkat(&file, "", [])?.into_bytes().into()))
            }
            (FileType::Fifo, false) => special(Special::Fifo),
            (FileType::Socket, false) => special(Special::Socket),
            (FileType::CharacterDevice, false) => special(Special::CharDevice(device()?)),
            (FileType::BlockDevice, false) => special(Special::BlockDevice(device()?)),
            _ => return Err(io::Error::other("it changed its type during the import")),
        };
        let attributes = Attributes::of(&file, &metadata, user)?;
        Ok(Source { file, metadata, node, attributes })
    }
}

/// Has reads leave that time as the next run must find it. Only the file's owner and root may ask for this.
pub fn keep_time_of_access(file: &File) {
    _ = fcntl_setfl(file, OFlags::NOATIME);
}

/// Reads a source from its start. In place of its end comes an error if it has been written to, or its
/// attributes set, since it was opened.
///
/// A write moves the file's times before it changes the bytes, so the times do not show one that was under way at the
/// open. A file that has changed lately is therefore read a second time, and must have the same bytes.
pub struct SourceBytes {
    source: Arc<Source>,
    has_ended: bool,
    /// The hash of what has been read, if there is to be a second reading.
    hash: Option<Box<Xxh3>>,
}

#[derive(Debug, thiserror::Error)]
#[error("it changed while it was read")]
struct Changed;

impl SourceBytes {
    pub fn new(source: Arc<Source>) -> SourceBytes {
        let is_unsettled = age(&source.metadata).is_none_or(|age| age < UNSETTLED_FOR);
        SourceBytes { source, has_ended: false, hash: is_unsettled.then(Box::default) }
    }

    fn is_unchanged(&mut self) -> io::Result<bool> {
        let state = |it: &Metadata| (it.len(), it.mtime_nsec(), it.ctime(), it.ctime_nsec());
        let Source { file, metadata, .. } = &*self.source;
        if state(&file.metadata()?) != state(metadata) {
            return Ok(false);
        }
        let Some(first) = self.hash.take() else { return Ok(true) };
        let (mut second, mut buffer, mut offset) = (Xxh3::new(), vec![0; 64 << 10], 0);
        let end = seek(file, SeekFrom::Current(0))?;
        // After this, a write that begins gives the file another time, which the next run sees.
        let tick = if metadata.ctime_nsec() == 0 { COARSE_TICK } else { FINE_TICK };
        std::thread::sleep(tick.saturating_sub(age(metadata).unwrap_or(tick)));
        // Most local file systems take the file's lock for this, and so wait for a write that is under way.
        _ = seek(file, SeekFrom::Data(0));
        seek(file, SeekFrom::Start(end))?;
        while let len @ 1.. = file.read_at(&mut buffer, offset)?.min((end - offset) as usize) {
            second.update(&buffer[..len]);
            offset += len as u64;
        }
        Ok(first.digest128() == second.digest128())
    }

    pub fn has_changed(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Changed>())
    }
}

/// How long ago the file had last changed, unless its clock is ahead.
fn age(metadata: &Metadata) -> Option<Duration> {
    let changed = Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
    (SystemTime::UNIX_EPOCH + changed).elapsed().ok()
}

impl io::Read for SourceBytes {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.has_ended {
            return Ok(0);
        }
        let read_bytes = (&self.source.file).read(buffer)?;
        if let Some(hash) = &mut self.hash {
            hash.update(&buffer[..read_bytes]);
        }
        if read_bytes == 0 && !self.is_unchanged()? {
            return Err(io::Error::other(Changed));
        }
        self.has_ended = read_bytes == 0;
        Ok(read_bytes)
    }
}

impl Attributes {
    /// What `user` can give to a copy of `file`, with no right that the original does not give.
    pub fn of(file: &File, metadata: &Metadata, user: &User) -> io::Result<Attributes> {
        let ns = |seconds: i64, ns| seconds.saturating_mul(1_000_000_000).saturating_add(ns);
        let mode = metadata.mode() as u16 & 0o7777;
        let mut it = Attributes {
            access: Access { mode, uid: metadata.uid(), gid: metadata.gid() },
            times: Times {
                mtime_ns: ns(metadata.mtime(), metadata.mtime_nsec()),
                atime_ns: Some(ns(metadata.atime(), metadata.atime_nsec())),
            },
            xattrs: Xattrs::default(),
            not_kept: Vec::new(),
        };
        if metadata.is_file() || metadata.is_dir() {
            it.take_xattrs(file)?;
        } else if !metadata.is_symlink() {
            // A descriptor that only holds a path gives no attributes, but its link in /proc does.
            let path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(file));
            for name in supported(xattr::list_deref(&path))? {
                it.take_xattr(&name, xattr::get_deref(&path, &name)?);
            }
        }
        if !(metadata.is_dir() || metadata.is_file() || metadata.is_symlink())
            && metadata.nlink() > 1
        {
            it.not_kept.push("its hard links: each name is a file of its own".into());
        }
        if it.times.mtime_ns.div_euclid(1_000_000_000) != metadata.mtime() {
            it.not_kept.push("its time of modification: only the years 1678 to 2261 fit".into());
        }
        if metadata.is_file() && has_holes(file, metadata)? {
            it.not_kept.push("its holes: they are zeros, which take space".into());
        }
        if !user.is_root() {
            it.give_to(user, metadata.is_dir());
        }
        Ok(it)
    }

    fn take_xattrs(&mut self, file: &File) -> io::Result<()> {
        for name in supported(file.list_xattr())? {
            self.take_xattr(&name, file.get_xattr(&name)?);
        }
        Ok(())
    }

    fn take_xattr(&mut self, name: &OsStr, value: Option<Vec<u8>>) {
        let (shown, name) = (name.display(), Bytes::copy_from_slice(name.as_encoded_bytes()));
        let Some(value) = value else { return };
        if let Some(mode) = acl::narrowed(self.access.mode, &name, &value) {
            self.access.mode = mode;
            self.not_kept
                .push(format!("its ACL: its mode is {mode:o}, so that nobody gains a right"));
        } else if name.starts_with(b"user.") {
            let change = XattrChange { name, value: Some(value.into()), expect: None };
            if self.xattrs.apply(&change).is_err() {
                self.not_kept
                    .push(format!("the attribute {shown}: {MAX_XATTR_BYTES} bytes fit in all"));
            }
        } else if name == "system.posix_acl_default" {
            self.not_kept
                .push("its default ACL: new files in it follow their creator's umask".into());
        } else if name != "system.nfs4_acl" {
            self.not_kept.push(format!("the attribute {shown}: only user.* is stored"));
        }
    }

    /// Gives a copy all of this but the extended attributes.
    pub fn change(&self) -> Change {
        let Access { mode, uid, gid } = self.access;
        Change { mode: Some(mode), uid: Some(uid), gid: Some(gid), ..self.change_of_times() }
    }

    pub fn change_of_times(&self) -> Change {
        let (mtime, atime) = (Some(self.times.mtime_ns), self.times.atime_ns);
        Change { mtime: mtime.map(SetTime::To), atime: atime.map(SetTime::To), ..Change::default() }
    }

    /// What turns the extended attributes `found` into these. Removals come first, to make room.
    pub fn xattr_changes(&self, found: &Xattrs) -> Vec<XattrChange> {
        let change =
            |name: Bytes| XattrChange { value: self.xattrs.get(&name), name, expect: None };
        let removed = found.names().filter(|name| self.xattrs.get(name).is_none());
        let differs = |it: &XattrChange| it.value != found.get(&it.name);
        removed.chain(self.xattrs.names()).map(change).filter(differs).collect()
    }
}

/// Few blocks may also mean that the file system compresses. The file is left at its start.
fn has_holes(file: &File, metadata: &Metadata) -> io::Result<bool> {
    if metadata.blocks().saturating_mul(512) >= metadata.len() {
        return Ok(false);
    }
    let Ok(first_hole) = seek(file, SeekFrom::Hole(0)) else { return Ok(false) };
    seek(file, SeekFrom::Start(0))?;
    Ok(first_hole < metadata.len())
}

/// A file system without extended attributes has none to keep.
fn supported(names: io::Result<xattr::XAttrs>) -> io::Result<Vec<std::ffi::OsString>> {
    match names {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => Ok(Vec::new()),
        names => Ok(names?.collect()),
    }
}

#[test]
fn a_file_that_changes_while_it_is_read_has_no_end() {
    use std::io::{Read, Write};
    use std::os::fd::AsFd;
    let (dir, user) = (tempfile::tempdir().unwrap(), User { uid: 0, gid: 0, groups: Vec::new() });
    let mut writer = File::create(dir.path().join("log")).unwrap();
    writer.write_all(b"first").unwrap();
    let source = Source::open(File::open(dir.path()).unwrap().as_fd(), "log".as_ref(), true, &user);
    writer.write_all(b"second").unwrap();
    let read = SourceBytes::new(Arc::new(source.unwrap())).read_to_end(&mut Vec::new());
    assert!(SourceBytes::has_changed(&read.unwrap_err()));
}

#[test]
fn nor_has_one_whose_bytes_change_after_its_times_have_moved() {
    use std::io::Read;
    let file = tempfile::tempfile().unwrap();
    let opened = || {
        let (file, metadata) = (file.try_clone().unwrap(), file.metadata().unwrap());
        let attributes = Attributes::of(&file, &metadata, &User::ROOT).unwrap();
        Arc::new(Source { file, metadata, node: None, attributes })
    };
    file.write_all_at(b"old old", 0).unwrap();
    let mut bytes = SourceBytes::new(opened());
    bytes.read_exact(&mut [0; 3]).unwrap();
    file.write_all_at(b"new new", 0).unwrap();
    // As if the open had seen the times of that write.
    bytes.source = opened();
    assert!(SourceBytes::has_changed(&bytes.read_to_end(&mut Vec::new()).unwrap_err()));
}
