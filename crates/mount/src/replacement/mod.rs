//! `mount --replace`: a new mount takes the place of a running one at a moment when no process is in that.
//!
//! A job must never be in both. Its descriptors would stay in the old mount while its absolute paths led to the new one, and
//! the two share no draft, lock, socket or pipe. So the new mount goes *beneath* the old one, and repeats a plain `umount`,
//! which Linux refuses while any descriptor, mapping or working directory is there. A container with a copy of its own goes on
//! in the old mount alone, and that exits when the kernel ends its connection.
//!
//! This file is the new mount's side, `succession` is the old one's, and `legacy` stands in for that with release 0.3.0.

mod legacy;
mod stack;
mod succession;

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use legacy::Legacy;
use rustix::fs::CWD;
use rustix::io::Errno;
use rustix::mount::{MoveMountFlags, OpenTreeFlags, UnmountFlags, move_mount, open_tree, unmount};
pub use stack::Stack;
pub use succession::{SUCCESSOR_XATTR, Succession};
use tidewater_client::Client;
use tidewater_protocol::{ClusterId, codec};
use tokio::time::{Instant, sleep, timeout};

use crate::mount::device_of;
use crate::procfs::{has_kernel_locks, holders_of, mounts_of};

/// How often the unmount is tried. Jobs that come and go leave only short gaps. A guess.
const TRY_EVERY: Duration = Duration::from_millis(10);

/// How often the old mount and `/proc/locks` are asked meanwhile. A guess.
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// How often a swap that waits says for what. That reads all of `/proc`. A guess.
const REPORT_EVERY: Duration = Duration::from_secs(5);

const DIRECTORY_LOCKED: &str =
    "a directory in it is locked, and the new mount would grant that lock again";

/// The mount that is to be replaced.
pub struct Predecessor {
    client: Client,
    directory: PathBuf,
    device: String,
    /// A copy of it that is in no tree. That keeps its process from exiting, and does not make `umount` say that it is busy.
    copy: OwnedFd,
    legacy: Option<Legacy>,
}

/// Why a swap has to wait.
enum Hindrance {
    Jobs,
    Other(String),
}

fn refusal(why: &str) -> io::Error {
    io::Error::other(format!("it cannot be replaced, since {why}"))
}

fn path_of(descriptor: &OwnedFd) -> PathBuf {
    format!("/proc/self/fd/{}", descriptor.as_raw_fd()).into()
}

async fn attribute(client: &Client, mount: &OwnedFd, name: &'static str) -> io::Result<Vec<u8>> {
    let mount = mount.try_clone()?;
    let read = move || {
        let mut value = [0; 256];
        let len = rustix::fs::getxattr(path_of(&mount), name, &mut value)?;
        Ok(value[..len].to_vec())
    };
    let answer = timeout(client.timeout(), client.env().blocking(read)).await;
    answer.map_err(|_| refusal("it does not answer"))?
}

impl Predecessor {
    /// The live mount at `directory`, unless it cannot be replaced.
    pub async fn find(client: &Client, directory: &Path) -> io::Result<Predecessor> {
        if !rustix::process::geteuid().is_root() {
            return Err(refusal("only root can do that"));
        }
        let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
        let copy = open_tree(CWD, directory, flags)?;
        let device = device_of(&path_of(&copy))?;
        let legacy = match attribute(client, &copy, SUCCESSOR_XATTR).await {
            Ok(answer) => require_alike(client, &answer).map(|()| None)?,
            Err(error) if error.raw_os_error().is_none() => return Err(error),
            Err(_) => Some(Legacy::join(client, &copy).await?),
        };
        if mounts_of("self")?
            .iter()
            .any(|it| it.point != directory && it.point.starts_with(directory))
        {
            return Err(refusal("something is mounted below it, and would be hidden"));
        } else if has_kernel_locks(&device)? {
            return Err(refusal(DIRECTORY_LOCKED));
        }
        Ok(Predecessor {
            client: client.clone(),
            directory: directory.into(),
            device,
            copy,
            legacy,
        })
    }

    /// Puts the `new` mount in its place, unless the `time` runs out or `stop` comes first. It then serves on.
    ///
    /// While `new` is open Linux says that this mount is busy, so an unmount cannot hit it if the old one stops meanwhile.
    pub async fn swap(
        &self,
        new: OwnedFd,
        time: Duration,
        stop: impl Future<Output = ()>,
    ) -> io::Result<()> {
        let own = device_of(&path_of(&new))?;
        let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_BENEATH;
        move_mount(&new, "", CWD, &self.directory, flags).map_err(|error| {
            refusal(&format!("Linux does not mount beneath it, as 6.5 and later can: {error}"))
        })?;
        let mut hindrance = Hindrance::Jobs;
        let swapped = tokio::select! {
            swapped = timeout(time, self.until_on_top(&own, &mut hindrance)) => swapped,
            () = pin!(stop) => Ok(Err(refusal("this mount was told to stop"))),
        };
        if device_of(&self.directory)? != own {
            let why = self.describe(&hindrance, &own).await;
            return swapped.unwrap_or_else(|_| Err(refusal(&format!("{why}. It serves on"))));
        }
        // By this the old mount learns that it has been replaced.
        drop(timeout(LOOK_EVERY, attribute(&self.client, &self.copy, SUCCESSOR_XATTR)).await);
        Ok(())
    }

    async fn until_on_top(&self, own: &str, hindrance: &mut Hindrance) -> io::Result<()> {
        let mut report_at = Instant::now() + LOOK_EVERY;
        loop {
            *hindrance = Hindrance::Other("it does not answer".into());
            let (found, look_at) = (self.look().await?, Instant::now() + LOOK_EVERY);
            while Instant::now() < look_at {
                match self.try_to_swap(own, found)? {
                    Some(why) => *hindrance = why,
                    None => return Ok(()),
                }
                sleep(TRY_EVERY).await;
            }
            if Instant::now() >= report_at {
                let why = self.describe(hindrance, own).await;
                tracing::warn!("waiting to replace the mount, since {why}");
                report_at = Instant::now() + REPORT_EVERY;
            }
        }
    }

    /// A reason to wait that takes some time to find. A mount that has crashed is taken away at once, whoever is in it.
    async fn look(&self) -> io::Result<Option<&'static str>> {
        let name = if self.legacy.is_some() { legacy::ADDRESS_XATTR } else { SUCCESSOR_XATTR };
        if let Err(error) = attribute(&self.client, &self.copy, name).await
            && matches!(Errno::from_io_error(&error), Some(Errno::NOTCONN | Errno::CONNABORTED))
        {
            stack::detach_if_on_top(&self.directory, &self.device)?;
            return Ok(None);
        }
        if let Some(legacy) = &self.legacy
            && legacy.has_living_elder().await
        {
            return Ok(Some("a mount that it has replaced still serves"));
        }
        Ok(has_kernel_locks(&self.device)?.then_some(DIRECTORY_LOCKED))
    }

    /// Nothing once the mount of the device `own` is on top.
    fn try_to_swap(&self, own: &str, found: Option<&str>) -> io::Result<Option<Hindrance>> {
        let (mounts, top) = (mounts_of("self")?, device_of(&self.directory)?);
        if top == own {
            return Ok(None);
        }
        let new: Vec<_> = mounts.iter().filter(|it| it.device == own).map(|it| &it.id).collect();
        let (covering, binds): (Vec<_>, Vec<_>) = mounts
            .iter()
            .filter(|it| it.device == self.device)
            .partition(|it| new.contains(&&it.parent));
        if top != self.device || covering.is_empty() {
            // The old one may have stopped since the table was read.
            let is_done = device_of(&self.directory)? == own;
            return if is_done {
                Ok(None)
            } else {
                Err(refusal("another mount has come in between"))
            };
        }
        // A job in a bind mount does not make the mount busy, and reaches the new one by the other path.
        let bound = binds.first().map(|it| format!("it is also mounted at {}", it.point.display()));
        if let Some(why) = bound.or(found.map(str::to_owned)) {
            return Ok(Some(Hindrance::Other(why)));
        }
        let unmounted = match self.legacy {
            Some(_) => legacy::unmount_if_idle(&self.directory, &self.device),
            None => unmount(&self.directory, UnmountFlags::empty()),
        };
        match unmounted {
            Ok(()) | Err(Errno::BUSY | Errno::AGAIN) => {
                Ok((device_of(&self.directory)? != own).then_some(Hindrance::Jobs))
            }
            Err(error) => Err(error.into()),
        }
    }

    async fn describe(&self, hindrance: &Hindrance, own: &str) -> String {
        if let Hindrance::Other(why) = hindrance {
            return why.clone();
        }
        let (old, own) = (self.device.clone(), own.to_owned());
        let search = self.client.env().blocking(move || holders_of(&old, &own));
        match timeout(REPORT_EVERY, search).await.unwrap_or_default() {
            holders if holders.is_empty() => "it is in use".into(),
            holders => format!("it is in use by {}", holders.join(", ")),
        }
    }
}

/// Judges the old mount's `answer`. A container may go on in that mount after the swap, with the locks that it has.
fn require_alike(client: &Client, answer: &[u8]) -> io::Result<()> {
    match codec::decode::<(ClusterId, bool)>(answer).map_err(|it| refusal(&it.to_string()))? {
        (cluster, _) if cluster != client.map().cluster => {
            Err(refusal("it is a mount of another cluster"))
        }
        (_, true) => Err(refusal("its locks are local, and the new mount would grant them again")),
        (_, false) => Ok(()),
    }
}
