//! Keeps the kernel's connection up until it has released every output. See `output`.
//!
//! After `umount -l` or SIGTERM, an output's last close can drop the last reference to the file system. The kernel then
//! queues the release and at once ends the connection, which looks the same as `umount -f` under a running job. So while an
//! output is open the mount holds a reference itself, through a clone of its mount point that is in no tree. Unlike an open
//! directory, that does not make `umount` say that the mount is busy. It takes `CAP_SYS_ADMIN`.
//! A mount that has left its mount point, and goes on for a container, holds the writer's file instead.

use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::mount::{OpenTreeFlags, open_tree};
use tidewater_client::Client;

use crate::mount::device_of;

/// Dropping a clone interrupts every core, so the outputs that follow one another this closely share one. A guess.
const LINGER: Duration = Duration::from_millis(100);

/// One reference, or a failed attempt to get one.
type Reference = Option<OwnedFd>;

pub struct Anchors {
    client: Client,
    /// The mount point, and its device as `major:minor`.
    pub mount: OnceLock<(PathBuf, String)>,
    shared: tokio::sync::Mutex<Weak<Reference>>,
}

/// The connection outlives this, unless it is ended by force.
pub struct Anchor {
    client: Client,
    reference: Arc<Reference>,
}

impl Anchors {
    pub fn new(client: Client) -> Anchors {
        Anchors { client, mount: OnceLock::new(), shared: Default::default() }
    }

    /// `hold_file` gives a reference to the output's file.
    pub async fn take(&self, hold_file: impl FnOnce() -> Reference + Send + 'static) -> Anchor {
        let (client, mut shared) = (self.client.clone(), self.shared.lock().await);
        if let Some(reference) = shared.upgrade().filter(|it| it.is_some()) {
            return Anchor { client, reference };
        }
        let mount = self.mount.get().cloned();
        let cloning = move || {
            let (point, device) = mount?;
            let has_left = || !device_of(&point).is_ok_and(|it| it == device);
            clone_mount(&point, &device).or_else(|| has_left().then(hold_file)?)
        };
        let reference = Arc::new(client.env().blocking(cloning).await);
        *shared = Arc::downgrade(&reference);
        Anchor { client, reference }
    }
}

impl Drop for Anchor {
    fn drop(&mut self) {
        let (client, reference) = (self.client.clone(), self.reference.clone());
        self.client.env().spawn(async move {
            tokio::time::sleep(LINGER).await;
            if let Some(last) = Arc::into_inner(reference).flatten() {
                client.env().blocking(move || drop(last)).await;
            }
        });
    }
}

/// Nothing if the mount has left that point. This sends it no request.
fn clone_mount(point: &Path, device: &str) -> Reference {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    let clone = open_tree(CWD, point, flags).ok()?;
    let cached = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let found = statx(&clone, "", cached, StatxFlags::empty()).ok()?;
    (format!("{}:{}", found.stx_dev_major, found.stx_dev_minor) == device).then_some(clone)
}
