//! The mounts that lie on one another at a directory.
//!
//! A mount whose process has ended gives `ENOTCONN`. To unmount it first would show the empty directory beneath for a moment,
//! and a pipeline takes `ENOENT` for "no data". So the next mount goes on top, and clears the dead ones away when it is unmounted.

use std::ffi::CString;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use fuser::{Config, MountOption, SessionACL};
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};

use crate::mount::device_of;
use crate::procfs::mounts_of;

pub struct Stack {
    pub directory: PathBuf,
    /// The devices of the mounts that were there before this one.
    beneath: Vec<String>,
}

impl Stack {
    pub fn at(directory: &Path) -> io::Result<Stack> {
        // Some C libraries cannot resolve a path that ends at a dead mount.
        let directory = directory.canonicalize().or_else(|error| {
            let absolute = std::path::absolute(directory)?;
            let (parent, name) = absolute
                .parent()
                .zip(absolute.file_name())
                .filter(|_| is_dead(directory))
                .ok_or(error)?;
            Ok::<_, io::Error>(parent.canonicalize()?.join(name))
        })?;
        let mounts = mounts_of("self").unwrap_or_default().into_iter();
        let beneath = mounts.filter(|it| it.point == directory).map(|it| it.device).collect();
        Ok(Stack { directory, beneath })
    }

    /// Unmounts those of the earlier mounts that are dead, as far as they are on top by now.
    pub fn clear(&self) {
        while device_of(&self.directory).is_ok_and(|it| self.beneath.contains(&it))
            && is_dead(&self.directory)
            && unmount(&self.directory, UnmountFlags::DETACH).is_ok()
        {}
    }
}

pub fn is_dead(directory: &Path) -> bool {
    // The kernel may have kept the attributes of a dead mount's root, but always asks about its space.
    rustix::fs::statfs(directory).is_err_and(|error| error == rustix::io::Errno::NOTCONN)
}

/// Mounts as `fuser` does for root, and returns the connection. But that opens the directory first, which a dead mount refuses.
pub fn mount_over_dead(directory: &Path, config: &Config) -> io::Result<OwnedFd> {
    let connection = File::options().read(true).write(true).open("/dev/fuse")?;
    let (uid, gid) = (rustix::process::getuid().as_raw(), rustix::process::getgid().as_raw());
    let mut data =
        format!("fd={},rootmode=40755,user_id={uid},group_id={gid}", connection.as_raw_fd());
    if config.acl == SessionACL::All {
        data.push_str(",allow_other");
    }
    let (mut source, mut kind, mut flags) = ("", "fuse".to_owned(), MountFlags::empty());
    for option in &config.mount_options {
        match option {
            MountOption::FSName(name) => source = name,
            MountOption::Subtype(subtype) => kind = format!("fuse.{subtype}"),
            MountOption::DefaultPermissions => data.push_str(",default_permissions"),
            MountOption::RO => flags |= MountFlags::RDONLY,
            MountOption::NoExec => flags |= MountFlags::NOEXEC,
            MountOption::NoSuid => flags |= MountFlags::NOSUID,
            MountOption::NoDev => flags |= MountFlags::NODEV,
            MountOption::NoAtime => flags |= MountFlags::NOATIME,
            MountOption::RW | MountOption::Exec => {}
            other => unreachable!("no mount has {other:?}"),
        }
    }
    mount(source, directory, kind, flags, CString::new(data)?.as_c_str())?;
    Ok(connection.into())
}
