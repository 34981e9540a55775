//! Marks in the spool for the files that hold only a prefix of a stream.
//!
//! `prog > tmp; mv tmp final` must not publish a prefix. The mount that is asked to rename may not be the one whose save
//! has failed: that may have been restarted, or another may have taken the stream up. So each such file has a mark, at a
//! path that follows from its place, and every mount with that spool looks there before a rename.

use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_client::{Client, FileId, Version};
use tidewater_protocol::{Entry, codec};

use super::spool::open_own;
use crate::error::{Error, Result};
use crate::inodes::Place;

const MARK_PREFIX: &str = "tidewater-prefix-";

/// How long a mark stays if nobody replaces its file through this spool. A guess, above the life of a job.
const MARK_LIFE: Duration = Duration::from_hours(30 * 24);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Mark {
    /// The rest waits in the spool's file of that name. If that goes and the mark stays, so does the saved version.
    Pending { rest: Option<String>, saved: Option<FileId> },
    /// The rest will never be saved. Without an id, it is not known yet which version the stream has left.
    CutShort(Option<FileId>),
}

pub struct Prefixes {
    client: Client,
    directory: PathBuf,
    /// The marks that the spool has not taken yet, and those that it has yet to drop.
    unwritten: Mutex<HashMap<Place, Option<Mark>>>,
    /// Held while those are written.
    writing: Arc<tokio::sync::Mutex<()>>,
}

/// How the names end of the spool's files about `place`. It is the same for all of a user's mounts of a cluster.
pub(super) fn name_of(client: &Client, place: &Place) -> String {
    let owner = (client.map().cluster, rustix::process::geteuid().as_raw());
    blake3::hash(&codec::encode(&(owner, place.dir, &place.name))).to_hex()[..32].to_owned()
}

impl Prefixes {
    pub fn new(client: Client, directory: PathBuf) -> Prefixes {
        Prefixes { client, directory, unwritten: Mutex::default(), writing: Arc::default() }
    }

    pub fn mark_pending(
        self: &Arc<Self>,
        place: &Place,
        rest: Option<String>,
        saved: Option<Version>,
    ) {
        self.set(place, Some(Mark::Pending { rest, saved: saved.map(|it| it.id) }));
    }

    pub fn mark_cut_short(self: &Arc<Self>, place: &Place, left: Option<Version>) {
        self.set(place, Some(Mark::CutShort(left.map(|it| it.id))));
    }

    pub fn unmark(self: &Arc<Self>, place: &Place) {
        self.set(place, None);
    }

    /// Refuses to rename a file that is marked.
    pub async fn require_whole(self: &Arc<Self>, place: &Place) -> Result<()> {
        let (own, at) = (self.clone(), place.clone());
        let reading = self.client.env().blocking(move || match own.read(&at) {
            Some(Mark::Pending { rest: Some(rest), .. }) if own.directory.join(&rest).exists() => {
                Err(Error(libc::EROFS))
            }
            mark => Ok(mark),
        });
        let mark = tokio::time::timeout(self.client.timeout(), reading).await;
        let prefix = match mark.map_err(io::Error::from)?? {
            None | Some(Mark::Pending { saved: None, .. }) => return Ok(()),
            Some(Mark::Pending { saved: id, .. } | Mark::CutShort(id)) => id,
        };
        let found = self.client.lookup(place).await.map_err(|error| error.before_write())?;
        let Entry::File(file) = found.value.entry else { return Ok(()) };
        match prefix {
            Some(id) if id != file.version().id => return Ok(()),
            Some(_) => {}
            // Its mount may have ended, and a file that is written anew must not stay marked.
            None => self.mark_cut_short(place, Some(file.version())),
        }
        Err(Error::NOT_SAVED)
    }

    pub async fn drop_old(&self) {
        let directory = self.directory.clone();
        let remove = move || {
            for entry in directory.read_dir().into_iter().flatten().flatten() {
                let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
                if entry.file_name().as_encoded_bytes().starts_with(MARK_PREFIX.as_bytes())
                    && age() >= Some(MARK_LIFE)
                {
                    drop(std::fs::remove_file(entry.path()));
                }
            }
        };
        self.client.env().blocking(remove).await;
    }

    fn path(&self, place: &Place) -> PathBuf {
        self.directory.join(format!("{MARK_PREFIX}{}", name_of(&self.client, place)))
    }

    fn read(&self, place: &Place) -> Option<Mark> {
        if let Some(mark) = self.unwritten.lock().get(place) {
            return mark.clone();
        }
        let mut bytes = Vec::new();
        open_own(&self.path(place))?.read_to_end(&mut bytes).ok()?;
        Some(codec::decode(&bytes).unwrap_or(Mark::CutShort(None)))
    }

    fn set(self: &Arc<Self>, place: &Place, mark: Option<Mark>) {
        self.unwritten.lock().insert(place.clone(), mark);
        let own = self.clone();
        self.client.env().spawn(async move { own.write_unwritten().await });
    }

    /// Tries those again that the spool has refused.
    pub fn write_soon(self: &Arc<Self>) {
        if !self.unwritten.lock().is_empty()
            && let Ok(turn) = self.writing.clone().try_lock_owned()
        {
            let own = self.clone();
            drop(self.client.env().blocking(move || own.write_all(turn)));
        }
    }

    /// Returns once the other mounts of the spool can see all marks, or the spool has failed to take them in time.
    pub async fn write_unwritten(self: &Arc<Self>) {
        let writing = async {
            let (own, turn) = (self.clone(), self.writing.clone().lock_owned().await);
            self.client.env().blocking(move || own.write_all(turn)).await
        };
        let written = tokio::time::timeout(self.client.timeout(), writing).await;
        if let Err(error) = written.map_err(io::Error::from).flatten() {
            tracing::warn!(%error, "the mark of an incomplete file was not written");
        }
    }

    fn write_all(&self, _turn: tokio::sync::OwnedMutexGuard<()>) -> io::Result<()> {
        let (marks, mut outcome) = (self.unwritten.lock().clone(), Ok(()));
        for (place, mark) in marks {
            let written = self.write(&self.path(&place), mark.as_ref());
            let mut unwritten = self.unwritten.lock();
            if written.is_ok() && unwritten.get(&place) == Some(&mark) {
                unwritten.remove(&place);
            }
            outcome = outcome.and(written);
        }
        outcome
    }

    /// In a full spool the mark stays empty, which reads as [`Mark::CutShort`].
    fn write(&self, path: &Path, mark: Option<&Mark>) -> io::Result<()> {
        let Some(mark) = mark else {
            drop(std::fs::remove_file(path));
            return Ok(());
        };
        let mut new = tempfile::NamedTempFile::with_prefix_in(MARK_PREFIX, &self.directory)?;
        let written = new.write_all(&codec::encode(mark));
        new.persist(path).map_err(io::Error::from).and(written)
    }
}
