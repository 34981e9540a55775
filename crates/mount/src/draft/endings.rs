//! Tells the cluster of the outputs that have ended whole, so that other machines may move them. See `output`.
//!
//! An ending that is not taken at once gets a note in the spool, by which the next mount can send it. Sending one twice
//! does no harm.

use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_client::{Client, DirId, Error, FsError, Name, Time, User, Version};
use tidewater_protocol::write::StreamEnd;
use tidewater_protocol::{ClusterId, codec};
use tokio::time::{sleep, timeout};

use super::spool::open_own;
use crate::inodes::Place;

const NOTE_PREFIX: &str = "tidewater-ended-";

/// How long the next call on the file waits for the answer, and then for the note. Above a write from the farthest region.
const PROMPT: Duration = Duration::from_millis(300);

/// How soon an ending is sent again, and how long a mount that is ending waits for answers. Guesses.
const RETRY_AFTER: Duration = Duration::from_secs(1);
const LAST_CHANCE: Duration = Duration::from_secs(3);
const POLL_EVERY: Duration = Duration::from_millis(20);

/// A directory that is closed to the mount's user may be opened again. The pauses double up to this, for the retention period. A guess.
const LONGEST_PAUSE: Duration = Duration::from_mins(1);

#[derive(Clone, Serialize, Deserialize)]
struct Ending {
    /// Only a mount that is alike in these takes it up.
    left_by: (ClusterId, User),
    place: (DirId, Name),
    version: Version,
}

pub struct Endings {
    client: Client,
    directory: PathBuf,
    /// Those that are being sent, by the paths that their notes would have.
    unsent: Mutex<HashMap<PathBuf, Ending>>,
}

impl Endings {
    pub fn new(client: Client, directory: PathBuf) -> Endings {
        Endings { client, directory, unsent: Mutex::default() }
    }

    /// The output whose last save was `version` has ended whole.
    pub async fn announce(self: &Arc<Self>, Place { dir, name }: Place, version: Version) {
        let ending = Ending { left_by: self.identity(), place: (dir, name), version };
        let (tell, told) = tokio::sync::oneshot::channel();
        self.begin(ending, false, move || _ = tell.send(()));
        _ = timeout(2 * PROMPT, told).await;
    }

    /// Comes before a move or a link of the file at `place`, which must not wait for the next retry.
    pub async fn finish(&self, place: &Place) {
        let is_there = |it: &&Ending| (it.place.0, &it.place.1) == (place.dir, &place.name);
        let endings: Vec<_> = self.unsent.lock().values().filter(is_there).cloned().collect();
        for ending in endings {
            if self.client.require_no_outage(place.dir).await.is_ok() {
                _ = timeout(LAST_CHANCE, Box::pin(self.send(&ending))).await;
            }
        }
    }

    /// Begins to send those that mounts have left in the spool.
    pub async fn take_up(self: &Arc<Self>) {
        let directory = self.directory.clone();
        let read = |path: PathBuf| {
            let mut bytes = Vec::new();
            open_own(&path)?.read_to_end(&mut bytes).ok()?;
            codec::decode::<Ending>(&bytes).ok().zip(Some(path))
        };
        let find = move || {
            let entries = directory.read_dir().into_iter().flatten().flatten();
            let notes = entries
                .filter(|it| it.file_name().as_encoded_bytes().starts_with(NOTE_PREFIX.as_bytes()));
            notes.map(|it| it.path()).filter_map(read).collect::<Vec<_>>()
        };
        for (ending, path) in self.client.env().blocking(find).await {
            if ending.left_by == self.identity() && path == self.path(&ending) {
                self.begin(ending, true, || {});
            }
        }
    }

    /// Waits a moment for the answers, since there may be no next mount.
    pub async fn leave(&self) {
        let began = Instant::now();
        while !self.unsent.lock().is_empty() && began.elapsed() < LAST_CHANCE {
            sleep(POLL_EVERY).await;
        }
    }

    /// Sends it until it is answered. `once_safe` is called when it has been, or has a note.
    fn begin(
        self: &Arc<Self>,
        ending: Ending,
        has_note: bool,
        once_safe: impl FnOnce() + Send + 'static,
    ) {
        let (own, path) = (self.clone(), self.path(&ending));
        if self.unsent.lock().insert(path.clone(), ending.clone()).is_some() {
            return;
        }
        self.client.env().spawn(async move {
            let mut sending = Box::pin(own.insist(&ending));
            let is_slow = has_note || timeout(PROMPT, &mut sending).await.is_err();
            let (env, at, bytes) = (own.client.env(), path.clone(), codec::encode(&ending));
            let noting = async {
                if is_slow
                    && !has_note
                    && let Err(error) = env.blocking(move || write_note(&at, &bytes)).await
                {
                    tracing::warn!(%error, "the end of an output would not outlive the mount");
                }
                once_safe();
            };
            if is_slow {
                futures::future::join(sending, noting).await;
                let at = path.clone();
                drop(env.blocking(move || std::fs::remove_file(at)).await);
            } else {
                noting.await;
            }
            own.unsent.lock().remove(&path);
        });
    }

    async fn insist(&self, ending: &Ending) {
        let (began, mut denied_pause) = (Instant::now(), RETRY_AFTER);
        while let Err(error) = self.send(ending).await {
            if !error.is(FsError::AccessDenied) {
                sleep(RETRY_AFTER).await;
            } else if began.elapsed() < self.client.map().retention.max(LONGEST_PAUSE) {
                sleep(denied_pause).await;
                denied_pause = LONGEST_PAUSE.min(2 * denied_pause);
            } else {
                return;
            }
        }
    }

    /// Fails only if it is worth another try.
    async fn send(&self, ending: &Ending) -> Result<(), Error> {
        let (Ending { place: (dir, name), version, .. }, client) = (ending, &self.client);
        let attempt = async {
            match client.end_stream((*dir, name), *version, StreamEnd::Whole).await {
                Err(error) if error.is(FsError::NotFound) => {}
                outcome => return outcome.map(drop),
            }
            // A rename whose outcome was unknown may have moved it.
            match client.locate((*dir, name), Time::ZERO, version.inode, None).await?.place {
                Some((dir, name)) => {
                    client.end_stream((dir, &name), *version, StreamEnd::Whole).await.map(drop)
                }
                None => Ok(()),
            }
        };
        match attempt.await {
            Err(Error::FsError(no, _))
                if !matches!(
                    no,
                    FsError::NoSpace | FsError::QuotaExceeded | FsError::AccessDenied
                ) =>
            {
                Ok(())
            }
            outcome => outcome,
        }
    }

    fn identity(&self) -> (ClusterId, User) {
        (self.client.map().cluster, self.client.user().clone())
    }

    fn path(&self, ending: &Ending) -> PathBuf {
        let hash = blake3::hash(&codec::encode(ending));
        self.directory.join(format!("{NOTE_PREFIX}{}", &hash.to_hex()[..32]))
    }
}

fn write_note(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let directory = path.parent().expect("a note is in the spool");
    let mut new = tempfile::NamedTempFile::with_prefix_in(NOTE_PREFIX, directory)?;
    new.write_all(bytes)?;
    new.persist(path)?.sync_all()?;
    std::fs::File::open(directory)?.sync_all()
}
