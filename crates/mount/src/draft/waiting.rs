//! The unfinished versions that wait in the spool until the cluster takes them, and each user's share of that room.
//!
//! Each is a file of bytes and a note, which outlive the mount. They are synced once an attempt to send them has
//! failed. Mounts that share a spool may both know of one, and whichever holds the lock on its file sends it.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_client::{DirId, Env, Name};
use tidewater_protocol::unfinished::MAX_PER_NAME;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::spool::{KEPT_PREFIX, Outlives, Spool, open_own, read_note, write_note};
use super::sums::{Sums, seal};
use super::unfinished::Note;
use crate::error::Error;

/// How the name of a note begins. It ends as that of its bytes does.
const NOTE_PREFIX: &str = "tidewater-note-";

/// One user's share is one part in so many of the spool's file system, and so many files. Both are guesses.
const SHARES: u64 = 4;
const MAX_FILES: usize = 4096;

/// A version counts against that share once it has failed, or has waited this long for its turn. A guess.
const GRACE: Duration = Duration::from_secs(10);

/// How many are sent at once. A guess.
const PARALLEL_SENDS: usize = 8;

/// The pause after a setback. It doubles with each upload that was in vain, up to the longest. Guesses.
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

pub struct Waiting {
    env: Env,
    directory: PathBuf,
    /// Oldest first.
    entries: Mutex<Vec<Entry>>,
    /// The notes that are for other mounts.
    passed_over: Mutex<HashSet<PathBuf>>,
    turns: Semaphore,
}

struct Entry {
    ticket: Ticket,
    since: Instant,
    stage: Stage,
    has_failed: bool,
    uploads_in_vain: u32,
    /// Since when the cluster has said no for a reason that time does not cure.
    refused_since: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    NotBefore(Instant),
    Asking,
    Uploading,
}

/// One version that waits.
#[derive(Clone)]
pub struct Ticket {
    bytes: PathBuf,
    pub note: Arc<Note>,
    pub sums: Arc<Sums>,
}

/// Why an attempt to send one has failed.
pub struct Setback {
    error: Error,
    has_uploaded: bool,
}

impl Setback {
    pub fn before_upload(error: Error) -> Setback {
        Setback { error, has_uploaded: false }
    }

    pub fn in_upload(error: Error) -> Setback {
        Setback { error, has_uploaded: true }
    }
}

/// Where the note of those bytes is, if they have one.
pub fn note_of(bytes: &Path) -> Option<PathBuf> {
    let id = bytes.file_name()?.to_str()?.strip_prefix(KEPT_PREFIX)?;
    Some(bytes.with_file_name(format!("{NOTE_PREFIX}{id}")))
}

impl Ticket {
    fn note_path(&self) -> PathBuf {
        note_of(&self.bytes).expect("the bytes have the prefix")
    }

    fn queue(&self) -> (u32, &(DirId, Name)) {
        (self.note.user.uid, &self.note.place)
    }

    fn write_note(&self, outlives: Outlives) -> io::Result<()> {
        let bytes = File::open(&self.bytes)?;
        write_note(&self.note_path(), &bytes, &seal(&*self.note, &self.sums), outlives)
    }

    /// The bytes go first, since without a note they would stay for an hour.
    fn remove(&self) {
        drop(std::fs::remove_file(&self.bytes));
        drop(std::fs::remove_file(self.note_path()));
        self.note.lacking.set_kept(false);
    }

    fn evict(&self, why: &str) {
        let (Note { path, user, .. }, len) = (&*self.note, self.note.local_len());
        tracing::warn!(
            path,
            uid = user.uid,
            len,
            why,
            "an unfinished version is evicted from the spool"
        );
        self.remove();
    }
}

impl Waiting {
    pub fn new(env: Env, directory: PathBuf) -> Waiting {
        let (entries, passed_over) = Default::default();
        Waiting { env, directory, entries, passed_over, turns: Semaphore::new(PARALLEL_SENDS) }
    }

    /// Has the bytes of `spool` wait, and outlive this process.
    pub async fn add(&self, spool: &mut Spool, note: Arc<Note>) -> io::Result<()> {
        let ticket = Ticket { bytes: spool.keep().await?, note, sums: spool.sums().clone().into() };
        ticket.note.lacking.set_kept(true);
        let noted = move || match ticket.write_note(Outlives::TheMount) {
            Ok(()) => Ok(ticket),
            Err(error) => {
                ticket.remove();
                Err(error)
            }
        };
        self.env.blocking(noted).await.map(|ticket| self.insert(ticket))
    }

    fn insert(&self, ticket: Ticket) {
        let (mut entries, now) = (self.entries.lock(), Instant::now());
        if entries.iter().any(|it| it.ticket.bytes == ticket.bytes) {
            return;
        }
        // It goes after the older ones of its name, so their pause is over.
        for earlier in entries.iter_mut().filter(|it| it.ticket.queue() == ticket.queue()) {
            if let Stage::NotBefore(time) = &mut earlier.stage {
                *time = now;
            }
        }
        let at = entries.partition_point(|it| it.ticket.note.ended <= ticket.note.ended);
        let (stage, (has_failed, uploads_in_vain, refused_since)) =
            (Stage::NotBefore(now), Default::default());
        let entry = Entry { ticket, since: now, stage, has_failed, uploads_in_vain, refused_since };
        entries.insert(at, entry);
    }

    /// Adds those that other mounts have left, if `read` makes something of their notes.
    pub async fn take_up(
        &self,
        read: impl Fn(&[u8]) -> Result<Option<(Note, Sums)>, &'static str> + Send + 'static,
    ) {
        let mut known = self.passed_over.lock().clone();
        known.extend(self.entries.lock().iter().map(|it| it.ticket.bytes.clone()));
        let take = move |path: PathBuf| {
            let id = path.file_name()?.to_str()?.strip_prefix(NOTE_PREFIX)?;
            let bytes = path.with_file_name(format!("{KEPT_PREFIX}{id}"));
            let text = (!known.contains(&bytes)).then(|| read_note(&path))??;
            let note =
                text.as_deref().ok_or("a power cut came before it was synced").and_then(&read);
            if let Err(why) = note {
                tracing::warn!(kept = %bytes.display(), why, "an unfinished version cannot be taken up");
            }
            if text.is_none() {
                drop(std::fs::remove_file(path));
            }
            Some((bytes, note.ok().flatten()))
        };
        let directory = self.directory.clone();
        let scan = move || {
            let entries = directory.read_dir().into_iter().flatten().flatten();
            entries.map(|it| it.path()).filter_map(take).collect::<Vec<_>>()
        };
        for (bytes, note) in self.env.blocking(scan).await {
            match note {
                Some((note, sums)) => {
                    self.insert(Ticket { bytes, note: note.into(), sums: sums.into() })
                }
                None => _ = self.passed_over.lock().insert(bytes),
            }
        }
    }

    /// Evicts what may no longer wait, and returns those to send now: the oldest of each user and name.
    pub fn due(&self, retention: Duration) -> Vec<Ticket> {
        self.evict_excess(retention);
        let (mut entries, mut queues, mut due) = (self.entries.lock(), HashSet::new(), Vec::new());
        let now = Instant::now();
        for Entry { ticket, stage, .. } in entries.iter_mut() {
            let ticket = &*ticket;
            if queues.insert(ticket.queue()) && matches!(*stage, Stage::NotBefore(it) if it <= now)
            {
                *stage = Stage::Asking;
                due.push(ticket.clone());
            }
        }
        due
    }

    fn evict_excess(&self, retention: Duration) {
        let mut entries = self.entries.lock();
        if entries.is_empty() {
            return;
        }
        let size = rustix::fs::statvfs(&self.directory).map(|it| it.f_blocks * it.f_frsize);
        let mut shares =
            Shares::of(size.ok().filter(|&it| it > 0).map_or(u64::MAX, |it| it / SHARES));
        let mut evicted = Vec::new();
        for at in (0..entries.len()).rev() {
            let Entry {
                ticket: Ticket { note, .. }, since, stage, has_failed, refused_since, ..
            } = &entries[at];
            let counts = *stage != Stage::Uploading && (*has_failed || since.elapsed() >= GRACE);
            if counts && refused_since.is_some_and(|it| it.elapsed() >= retention.max(GRACE)) {
                evicted.push((entries.remove(at), "it has been refused for the retention period"));
            } else if counts && !shares.admit(note.user.uid, &note.place, note.local_len()) {
                evicted.push((entries.remove(at), "its user's share is full"));
            }
        }
        drop(entries);
        if !evicted.is_empty() {
            let evict = move || evicted.iter().for_each(|(entry, why)| entry.ticket.evict(why));
            drop(self.env.blocking(evict));
        }
    }

    /// Evicts a user's oldest, for bytes that the same user is writing. Returns whether there was one.
    pub async fn make_room_for(&self, uid: u32) -> bool {
        let is_own =
            |it: &mut Entry| it.ticket.note.user.uid == uid && it.stage != Stage::Uploading;
        let oldest = self.entries.lock().extract_if(.., is_own).next();
        let Some(oldest) = oldest else { return false };
        self.env.blocking(move || oldest.ticket.evict("its user needs the room")).await;
        true
    }

    pub async fn turn(&self) -> SemaphorePermit<'_> {
        self.turns.acquire().await.expect("it is never closed")
    }

    /// Its bytes, locked against other mounts, unless they are gone. It is not evicted until the attempt has ended.
    pub async fn begin_upload(&self, ticket: &Ticket) -> Result<Option<File>, Error> {
        self.update(ticket, |entry| entry.stage = Stage::Uploading);
        let path = ticket.bytes.clone();
        let open = move || {
            let file = open_own(&path).filter(|file| file.try_lock().is_ok());
            match path.try_exists()? {
                true => file.map(Some).ok_or(Error(libc::EBUSY)),
                false => Ok(None),
            }
        };
        self.env.blocking(open).await
    }

    fn update<T>(&self, ticket: &Ticket, change: impl FnOnce(&mut Entry) -> T) -> Option<T> {
        self.entries.lock().iter_mut().find(|it| it.ticket.bytes == ticket.bytes).map(change)
    }

    /// Ends an attempt to send it.
    pub async fn finish(&self, ticket: Ticket, outcome: Result<(), Setback>) {
        let Err(Setback { error, has_uploaded }) = outcome else {
            let sent = ticket.clone();
            self.env.blocking(move || sent.remove()).await;
            return self.entries.lock().retain(|it| it.ticket.bytes != ticket.bytes);
        };
        let is_refusal = matches!(
            error.0,
            libc::EACCES | libc::EPERM | libc::ENOENT | libc::EFBIG | libc::EDQUOT
        );
        if self.update(&ticket, |entry| entry.has_failed) == Some(false) {
            let (path, kept) = (&ticket.note.path, ticket.bytes.display());
            tracing::warn!(path, %kept, %error, "an unfinished version waits in the spool");
            self.sync(ticket.clone()).await;
        }
        self.update(&ticket, |entry| {
            let now = Instant::now();
            entry.has_failed = true;
            entry.uploads_in_vain += u32::from(has_uploaded || is_refusal);
            entry.refused_since = is_refusal.then(|| entry.refused_since.unwrap_or(now));
            let pause = SHORTEST_PAUSE * 2u32.saturating_pow(entry.uploads_in_vain);
            entry.stage = Stage::NotBefore(now + pause.min(LONGEST_PAUSE));
        });
    }

    async fn sync(&self, ticket: Ticket) {
        let synced = self.env.blocking(move || ticket.write_note(Outlives::APowerCut)).await;
        if let Err(error) = synced {
            tracing::debug!(%error, "an unfinished version would not outlive a power cut");
        }
    }

    /// If any is being sent for the first time, whether one of those has got as far as its upload.
    pub fn first_attempts(&self) -> Option<bool> {
        let entries = self.entries.lock();
        let mut stalled = HashSet::new();
        let fresh = entries.iter().filter(|it| {
            stalled.extend(it.has_failed.then(|| it.ticket.queue()));
            !stalled.contains(&it.ticket.queue())
        });
        fresh.map(|it| it.stage == Stage::Uploading).max()
    }

    /// The mount is ending.
    pub async fn leave(&self) {
        let left: Vec<_> = self.entries.lock().iter().map(|it| it.ticket.clone()).collect();
        for ticket in left {
            let (path, kept) = (&ticket.note.path, ticket.bytes.display());
            tracing::warn!(path, %kept, "an unfinished version is left to the next mount with this spool");
            self.sync(ticket).await;
        }
    }
}

/// Counts what each user has waiting. The newest are offered first, so it is the oldest that do not fit.
struct Shares {
    max_bytes: u64,
    of_user: HashMap<u32, (u64, usize)>,
    of_name: HashMap<(u32, (DirId, Name)), usize>,
}

impl Shares {
    fn of(max_bytes: u64) -> Shares {
        Shares { max_bytes, of_user: HashMap::new(), of_name: HashMap::new() }
    }

    fn admit(&mut self, uid: u32, place: &(DirId, Name), len: u64) -> bool {
        let (bytes, files) = self.of_user.entry(uid).or_default();
        let versions = self.of_name.entry((uid, place.clone())).or_default();
        let fits = len <= self.max_bytes - *bytes && *files < MAX_FILES && *versions < MAX_PER_NAME;
        if fits {
            (*bytes, *files, *versions) = (*bytes + len, *files + 1, *versions + 1);
        }
        fits
    }
}

#[test]
fn a_share_is_bounded_in_bytes_files_and_versions_and_is_one_users_alone() {
    let place = |number: usize| (DirId::ROOT, Name::new(number.to_string().as_bytes()).unwrap());
    let mut shares = Shares::of(10_000);
    let offers = [(1, 10_001), (1, 6000), (1, 6000), (2, 6000), (1, 4000), (1, 1)];
    let admitted = offers.map(|(uid, len)| shares.admit(uid, &place(0), len));
    assert_eq!(admitted, [false, true, false, true, true, false]);
    assert_eq!((0..100).filter(|_| shares.admit(3, &place(0), 1)).count(), MAX_PER_NAME);
    assert_eq!((0..5000).filter(|&it| shares.admit(4, &place(it), 1)).count(), MAX_FILES);
}
