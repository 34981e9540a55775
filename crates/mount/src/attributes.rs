//! Attributes, between the client's types and the kernel's.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fuser::{FileAttr, FileType, INodeNo, TimeOrNow};
use tidewater_client::{Kind, SetTime, Special, Stat};

use crate::error::{Error, Result};
use crate::inodes::{Ino, number_of};

/// Programs size their buffers by this, and each write of a draft is a request to the mount.
pub const PREFERRED_IO_BYTES: u32 = 256 << 10;

/// The unit of `st_blocks`.
const SECTOR_BYTES: u64 = 512;

/// What `stat` says about an inode.
#[derive(Clone, Copy)]
pub struct Attributes {
    pub ino: Ino,
    pub stat: Stat,
    /// False once it is known to have been removed or replaced.
    pub has_name: bool,
    /// How many names a linked file has, if they have been counted.
    pub links: Option<u32>,
    pub lifetimes: Lifetimes,
}

/// For how long the kernel may rely on an answer.
#[derive(Clone, Copy, Default)]
pub struct Lifetimes {
    pub name: Duration,
    pub attributes: Duration,
}

impl Attributes {
    pub fn new(ino: Ino, stat: Stat) -> Attributes {
        Attributes { ino, stat, has_name: true, links: None, lifetimes: Lifetimes::default() }
    }

    /// As programs see them: with the number that the entry has on every mount, whichever inode
    /// stands for it here.
    pub fn shown(self) -> FileAttr {
        Attributes { ino: number_of(&self.stat), ..self }.into()
    }
}

impl From<Attributes> for FileAttr {
    fn from(Attributes { ino, stat, has_name, links, .. }: Attributes) -> FileAttr {
        let Stat { kind, size, access, times, .. } = stat;
        let ctime = system_time(stat.ctime.0);
        FileAttr {
            ino: INodeNo(ino),
            size,
            blocks: size.div_ceil(SECTOR_BYTES),
            atime: system_time(times.atime_ns.unwrap_or(times.mtime_ns)),
            mtime: system_time(times.mtime_ns),
            ctime,
            crtime: ctime,
            kind: file_type(kind),
            perm: access.mode,
            // To `find`, one link means that the number of subdirectories is unknown.
            nlink: links.unwrap_or(if has_name {
                stat.subdirectories.map_or(1 + u32::from(stat.is_linked), |n| n.saturating_add(2))
            } else {
                0
            }),
            uid: access.uid,
            gid: access.gid,
            rdev: match kind {
                Kind::Special(Special::CharDevice(number) | Special::BlockDevice(number)) => number,
                _ => 0,
            },
            blksize: PREFERRED_IO_BYTES,
            flags: 0,
        }
    }
}

pub fn file_type(kind: Kind) -> FileType {
    match kind {
        Kind::Directory => FileType::Directory,
        Kind::File => FileType::RegularFile,
        Kind::Symlink => FileType::Symlink,
        Kind::Special(Special::Fifo) => FileType::NamedPipe,
        Kind::Special(Special::Socket) => FileType::Socket,
        Kind::Special(Special::CharDevice(_)) => FileType::CharDevice,
        Kind::Special(Special::BlockDevice(_)) => FileType::BlockDevice,
    }
}

/// What `mknod` is to make, unless that is a regular file.
pub fn special(kind: FileType, device: u32) -> Result<Option<Special>> {
    match kind {
        FileType::RegularFile => Ok(None),
        FileType::NamedPipe => Ok(Some(Special::Fifo)),
        FileType::Socket => Ok(Some(Special::Socket)),
        FileType::CharDevice => Ok(Some(Special::CharDevice(device))),
        FileType::BlockDevice => Ok(Some(Special::BlockDevice(device))),
        FileType::Directory | FileType::Symlink => Err(Error(libc::EINVAL)),
    }
}

/// As on a local disk, a time that is out of range becomes the nearest that is not.
pub fn set_time(time: TimeOrNow) -> SetTime {
    let ns = |span: Duration| i64::try_from(span.as_nanos()).unwrap_or(i64::MAX);
    match time {
        TimeOrNow::Now => SetTime::Now,
        TimeOrNow::SpecificTime(time) => SetTime::To(
            time.duration_since(UNIX_EPOCH).map_or_else(|before| -ns(before.duration()), ns),
        ),
    }
}

fn system_time(ns: i64) -> SystemTime {
    let span = Duration::from_nanos(ns.unsigned_abs());
    if ns < 0 { UNIX_EPOCH - span } else { UNIX_EPOCH + span }
}
