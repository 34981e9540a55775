//! The files by which the kernel's side of a connection is controlled.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;

use parking_lot::Mutex;
use rustix::fs::{FsWord, Mode, OFlags, fstatfs, openat};
use rustix::io::Errno;
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};

use crate::fuse::MAX_BACKGROUND_REQUESTS;

/// What `statfs` shows as the type of `fusectl`.
const FUSECTL_MAGIC: FsWord = 0x6573_5543;

/// Opens a file of the mount of `device`, which is `major:minor`. Root does not need `fusectl` to be mounted.
pub fn open(device: &str, name: &str) -> io::Result<File> {
    open_with(device, name, OFlags::WRONLY)
}

fn open_with(device: &str, name: &str, mode: OFlags) -> io::Result<File> {
    let path = format!("{}/{name}", device.trim_start_matches("0:"));
    let within = |top: OwnedFd| openat(top, &path, mode | OFlags::CLOEXEC, Mode::empty());
    Ok(mounted().and_then(within).or_else(|_| within(mount_privately()?))?.into())
}

/// Whether the mount of `device` has yet to answer any request.
pub fn has_requests(device: &str) -> io::Result<bool> {
    Ok(io::read_to_string(open_with(device, "waiting", OFlags::RDONLY)?)?.trim() != "0")
}

/// Whether [`open`] can be expected to work.
pub fn is_in_reach() -> bool {
    mounted().or_else(|_| mount_privately()).is_ok()
}

fn mounted() -> rustix::io::Result<OwnedFd> {
    let flags = OFlags::PATH | OFlags::CLOEXEC;
    let top = rustix::fs::open("/sys/fs/fuse/connections", flags, Mode::empty())?;
    let is_fusectl = fstatfs(&top)?.f_type == FUSECTL_MAGIC;
    is_fusectl.then_some(top).ok_or(Errno::NOENT)
}

fn mount_privately() -> rustix::io::Result<OwnedFd> {
    let control = fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_create(&control)?;
    fsmount(control, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())
}

/// The kernel's limit on the background requests that are under way. Every cached read is such a request.
pub struct BackgroundLimit {
    file: File,
    limit: Mutex<u32>,
}

/// The limit is higher by one until this is dropped.
pub struct ExtraSlot<'a>(&'a BackgroundLimit);

impl BackgroundLimit {
    pub fn of(device: &str) -> io::Result<BackgroundLimit> {
        let limit = Mutex::new(MAX_BACKGROUND_REQUESTS.into());
        Ok(BackgroundLimit { file: open(device, "max_background")?, limit })
    }

    pub fn raise(&self) -> ExtraSlot<'_> {
        self.change(1);
        ExtraSlot(self)
    }

    fn change(&self, by: i32) {
        let mut limit = self.limit.lock();
        *limit = limit.checked_add_signed(by).expect("only what was added is taken away");
        let text = (*limit).min(u16::MAX.into()).to_string();
        if let Err(error) = (&self.file).write_all(text.as_bytes()) {
            tracing::debug!(%error, "the limit on background requests stays as it is");
        }
    }
}

impl Drop for ExtraSlot<'_> {
    fn drop(&mut self) {
        self.0.change(-1);
    }
}
