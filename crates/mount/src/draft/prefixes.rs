//! Marks in the spool for the files that hold only a prefix of a stream.
//!
//! `prog > tmp; mv tmp final` must not publish a prefix. The mount that is asked to rename may not be the one whose save
//! has failed: that may have been restarted, or another may have taken the stream up. So each such file has a mark, at a
//! path that follows from its place, and every mount with that spool looks there before a rename.

use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::path::PathBuf;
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

#[derive(Serialize, Deserialize)]
enum Mark {
    /// The rest waits in the spool's file of that name. If that goes and the mark stays, so does the saved version.
    Pending { rest: Option<String>, saved: Option<FileId> },
    /// The rest will never be saved. Without an id, it is not known yet which version the stream has left.
    CutShort(Option<FileId>),
}

pub struct Prefixes {
    client: Client,
    directory: PathBuf,
    /// The marks that the spool has not taken yet.
    unwritten: Mutex<HashMap<Place, Mark>>,
}

impl Prefixes {
    pub fn new(client: Client, directory: PathBuf) -> Prefixes {
        Prefixes { client, directory, unwritten: Mutex::default() }
    }

    pub fn mark_pending(&self, place: &Place, rest: Option<String>, saved: Option<Version>) {
        self.write(place, Mark::Pending { rest, saved: saved.map(|it| it.id) });
    }

    pub fn mark_cut_short(&self, place: &Place, left: Option<Version>) {
        self.write(place, Mark::CutShort(left.map(|it| it.id)));
    }

    pub fn unmark(&self, place: &Place) {
        self.unwritten.lock().remove(place);
        drop(std::fs::remove_file(self.path(place)));
    }

    /// Refuses to rename a file that is marked.
    pub async fn require_whole(&self, place: &Place) -> Result<()> {
        let prefix = match self.read(place) {
            Some(Mark::Pending { rest: Some(rest), .. }) if self.directory.join(&rest).exists() => {
                return Err(Error(libc::EROFS));
            }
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
        let owner = (self.client.map().cluster, rustix::process::geteuid().as_raw());
        let hash = blake3::hash(&codec::encode(&(owner, place.dir, &place.name)));
        self.directory.join(format!("{MARK_PREFIX}{}", &hash.to_hex()[..32]))
    }

    fn read(&self, place: &Place) -> Option<Mark> {
        let mut bytes = Vec::new();
        open_own(&self.path(place))?.read_to_end(&mut bytes).ok()?;
        Some(codec::decode(&bytes).unwrap_or(Mark::CutShort(None)))
    }

    pub fn write_unwritten(&self) {
        self.unwritten.lock().retain(|place, mark| self.try_to_write(place, mark).is_err());
    }

    fn write(&self, place: &Place, mark: Mark) {
        let mut unwritten = self.unwritten.lock();
        unwritten.remove(place);
        if let Err(error) = self.try_to_write(place, &mark) {
            tracing::warn!(name = %place.name, %error, "the mark of an incomplete file was not written");
            unwritten.insert(place.clone(), mark);
        }
    }

    /// In a full spool the mark stays empty, which reads as [`Mark::CutShort`].
    fn try_to_write(&self, place: &Place, mark: &Mark) -> io::Result<()> {
        let mut new = tempfile::NamedTempFile::with_prefix_in(MARK_PREFIX, &self.directory)?;
        let written = new.write_all(&codec::encode(mark));
        new.persist(self.path(place)).map_err(io::Error::from).and(written)
    }
}
