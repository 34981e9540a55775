//! The mounts that lie on one another at a directory.
//!
//! A mount whose process has ended gives `ENOTCONN`. To unmount it first would show the empty directory beneath for a moment,
//! and a pipeline takes `ENOENT` for "no data". So the next mount goes on top. A replacement that was given up leaves a dead
//! mount too, beneath the one that serves. A mount clears both kinds away when it is unmounted.

use std::ffi::CString;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use fuser::{Config, Filesystem, MountOption, Session, SessionACL, SessionUnmounter};
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, open};
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, MountFlags, UnmountFlags, fsconfig_create,
    fsconfig_set_flag, fsconfig_set_string, fsmount, fsopen, mount, unmount,
};

use super::path_of;
use crate::mount::{SUBTYPE, device_of};
use crate::procfs::mounts_of;

pub struct Stack {
    pub directory: PathBuf,
    /// Whether the mount that was on top at the start is dead.
    pub is_top_dead: bool,
    /// The device of this process's mount, once there is one.
    own: OnceLock<String>,
    /// Nothing unless `fuser` has made that mount.
    unmounter: Mutex<Option<SessionUnmounter>>,
}

/// What the kernel is told of a mount that root makes without `fuser`.
struct Request {
    connection: File,
    source: String,
    options: Vec<String>,
    flags: MountFlags,
    attributes: MountAttrFlags,
}

impl Stack {
    pub fn at(directory: &Path) -> io::Result<Stack> {
        let is_top_dead = is_dead(directory);
        // Some C libraries cannot resolve a path that ends at a dead mount.
        let directory = directory.canonicalize().or_else(|error| {
            let absolute = std::path::absolute(directory)?;
            let (parent, name) =
                absolute.parent().zip(absolute.file_name()).filter(|_| is_top_dead).ok_or(error)?;
            Ok::<_, io::Error>(parent.canonicalize()?.join(name))
        })?;
        Ok(Stack { directory, is_top_dead, own: OnceLock::new(), unmounter: Mutex::default() })
    }

    /// The device of this process's mount, as `major:minor`.
    pub fn device(&self) -> String {
        self.own.get().expect("it has been mounted").clone()
    }

    /// Mounts on top of whatever is there.
    pub fn mount<F: Filesystem>(&self, fs: F, config: Config) -> io::Result<Session<F>> {
        let session = if self.is_top_dead {
            // `fuser` opens the directory first, which a dead mount refuses.
            let Request { connection, source, options, flags, .. } = Request::new(&config)?;
            let (kind, data) = (format!("fuse.{SUBTYPE}"), CString::new(options.join(","))?);
            mount(source, &self.directory, kind, flags, data.as_c_str())?;
            Session::from_fd(fs, connection.into(), config.acl, config)?
        } else {
            let mut session = Session::new(fs, &self.directory, &config)?;
            *self.unmounter.lock() = Some(session.unmount_callable());
            session
        };
        _ = self.own.set(device_of(&self.directory)?);
        Ok(session)
    }

    /// Makes a mount that is in no tree yet.
    pub fn mount_apart<F: Filesystem>(
        &self,
        fs: F,
        config: Config,
    ) -> io::Result<(Session<F>, OwnedFd)> {
        let Request { connection, source, options, flags, attributes } = Request::new(&config)?;
        let context = fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC)?;
        fsconfig_set_string(&context, "source", source)?;
        fsconfig_set_string(&context, "subtype", SUBTYPE)?;
        let read_only = flags.contains(MountFlags::RDONLY).then_some("ro");
        for option in options.iter().map(String::as_str).chain(read_only) {
            match option.split_once('=') {
                Some((key, value)) => fsconfig_set_string(&context, key, value)?,
                None => fsconfig_set_flag(&context, option)?,
            }
        }
        fsconfig_create(&context)?;
        let mount = fsmount(context, FsMountFlags::FSMOUNT_CLOEXEC, attributes)?;
        _ = self.own.set(device_of(&path_of(&mount))?);
        Ok((Session::from_fd(fs, connection.into(), config.acl, config)?, mount))
    }

    /// Keeps this process's mount busy, if that is on top.
    pub fn hold_own(&self) -> Option<OwnedFd> {
        hold_if_on_top(&self.directory, self.own.get()?)
    }

    /// Detaches this process's mount. Unmounting goes by path, and another mount may have taken that.
    pub fn unmount(&self) -> io::Result<()> {
        match &mut *self.unmounter.lock() {
            Some(unmounter) if self.hold_own().is_some() => unmounter.unmount(),
            _ => detach_if_on_top(&self.directory, &self.device()),
        }
    }

    /// Detaches the dead mounts that are on top. It is for a mount that has just left the top, and that none has replaced.
    pub fn clear(&self) -> io::Result<()> {
        loop {
            let (top, kind) = (device_of(&self.directory)?, format!("fuse.{SUBTYPE}"));
            let is_ours = mounts_of("self")?
                .iter()
                .any(|it| it.device == top && it.point == self.directory && it.kind == kind);
            if !is_ours || top == self.device() || !is_dead(&self.directory) {
                return Ok(());
            }
            detach_if_on_top(&self.directory, &top)?;
        }
    }
}

fn is_dead(directory: &Path) -> bool {
    // The kernel may have kept the attributes of a dead mount's root, but always asks about its space.
    rustix::fs::statfs(directory).is_err_and(|error| error == rustix::io::Errno::NOTCONN)
}

/// This sends the mount no request.
fn hold_if_on_top(directory: &Path, device: &str) -> Option<OwnedFd> {
    let top = open(directory, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
    device_of(&path_of(&top)).is_ok_and(|it| it == device).then_some(top)
}

pub fn detach_if_on_top(directory: &Path, device: &str) -> io::Result<()> {
    let Some(top) = hold_if_on_top(directory, device) else { return Ok(()) };
    match unmount(path_of(&top), UnmountFlags::DETACH) {
        // Another process has been faster.
        Err(_) if hold_if_on_top(directory, device).is_none() => Ok(()),
        detached => Ok(detached?),
    }
}

impl Request {
    fn new(config: &Config) -> io::Result<Request> {
        let connection = File::options().read(true).write(true).open("/dev/fuse")?;
        let mut options = vec![
            format!("fd={}", connection.as_raw_fd()),
            "rootmode=40755".into(),
            format!("user_id={}", rustix::process::getuid().as_raw()),
            format!("group_id={}", rustix::process::getgid().as_raw()),
        ];
        options.extend((config.acl == SessionACL::All).then(|| "allow_other".into()));
        let (mut source, mut flags, mut attributes) =
            (String::new(), MountFlags::empty(), MountAttrFlags::empty());
        let mut set =
            |flag, attribute| (flags, attributes) = (flags | flag, attributes | attribute);
        for option in &config.mount_options {
            match option {
                MountOption::FSName(name) => source.clone_from(name),
                MountOption::DefaultPermissions => options.push("default_permissions".into()),
                MountOption::RO => set(MountFlags::RDONLY, MountAttrFlags::MOUNT_ATTR_RDONLY),
                MountOption::NoExec => set(MountFlags::NOEXEC, MountAttrFlags::MOUNT_ATTR_NOEXEC),
                MountOption::NoSuid => set(MountFlags::NOSUID, MountAttrFlags::MOUNT_ATTR_NOSUID),
                MountOption::NoDev => set(MountFlags::NODEV, MountAttrFlags::MOUNT_ATTR_NODEV),
                MountOption::NoAtime => {
                    set(MountFlags::NOATIME, MountAttrFlags::MOUNT_ATTR_NOATIME)
                }
                MountOption::Subtype(_) | MountOption::RW | MountOption::Exec => {}
                other => unreachable!("no mount has {other:?}"),
            }
        }
        Ok(Request { connection, source, options, flags, attributes })
    }
}
