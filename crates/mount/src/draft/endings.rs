//! Ending the lease of a stream that is whole, even if its mount does not outlast the outage.
//!
//! The file cannot be moved until then. So a release that has to wait is written to the spool, where any mount finds it.

use std::collections::HashSet;
use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_client::{DirId, Name, Unended};
use tidewater_protocol::{ClusterId, LeaseId, codec};
use tokio::time::timeout;

use super::Desk;
use super::spool::open_own;

const PREFIX: &str = "tidewater-ended-";

type Record = (ClusterId, (DirId, Name, LeaseId));

/// The files whose releases this mount is sending.
#[derive(Default)]
pub struct Endings(Mutex<HashSet<PathBuf>>);

impl Desk {
    /// Returns once the lease has ended, or will when the primary is back.
    pub(super) async fn end_lease(self: &Arc<Desk>, lease: Unended) {
        let (record, directory) =
            ((self.client.map().cluster, lease.parts()), self.room.directory.clone());
        let mut ending = self.runtime.spawn(lease.end());
        if self.unless_out_of_reach(record.1.0, &mut ending).await.is_some() {
            return;
        }
        let write = move || {
            let mut file = tempfile::NamedTempFile::with_prefix_in(PREFIX, directory)?;
            file.write_all(&codec::encode::<Record>(&record))?;
            file.as_file().sync_all()?;
            Ok(file.keep()?.1)
        };
        let written = timeout(self.client.timeout(), self.client.env().blocking(write)).await;
        match written.map_err(io::Error::from).flatten() {
            Ok(path) => self.remove_after(path, ending),
            Err(error) => tracing::warn!(%error, "the end of a stream would not outlive the mount"),
        }
    }

    /// Sends the releases that other mounts have left.
    pub(super) async fn take_up_endings(self: &Arc<Desk>) {
        let (directory, cluster) = (self.room.directory.clone(), self.client.map().cluster);
        let read = move |path: PathBuf| {
            let mut bytes = Vec::new();
            path.file_name()?.to_str()?.strip_prefix(PREFIX)?;
            open_own(&path)?.read_to_end(&mut bytes).ok()?;
            let (of, lease): Record = codec::decode(&bytes).ok()?;
            (of == cluster).then_some((path, lease))
        };
        let scan = move || {
            let entries = directory.read_dir().into_iter().flatten().flatten();
            Vec::from_iter(entries.map(|it| it.path()).filter_map(read))
        };
        for (path, (dir, name, id)) in self.client.env().blocking(scan).await {
            if !self.endings.0.lock().contains(&path) {
                self.remove_after(path, self.client.unended(dir, name, Some(id)).end());
            }
        }
    }

    fn remove_after(self: &Arc<Desk>, path: PathBuf, ending: impl Future + Send + 'static) {
        self.endings.0.lock().insert(path.clone());
        let desk = self.clone();
        self.runtime.spawn(async move {
            ending.await;
            desk.endings.0.lock().remove(&path);
            drop(desk.client.env().blocking(move || std::fs::remove_file(path)).await);
        });
    }
}
