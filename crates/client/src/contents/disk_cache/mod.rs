//! A cache of file contents on this machine's disk, which processes share and which outlives them.
//!
//! Stored bytes never change, so nothing in it is ever out of date, and names are not in it at all: every open
//! still asks the cluster, which checks the permissions. Any failure is a miss.
//!
//! * `ring` is the file, and bounds it.
//! * `chunks` cuts spans up for it, and encrypts and authenticates them.
//!
//! Each Unix user has a ring of its own that nobody else can open. The users of a machine share one through
//! root's mount. journal/disk-cache.md has the alternatives.

mod chunks;
mod ring;

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use chunks::CachedSpan;
use parking_lot::Mutex;
use ring::Ring;
use tidewater_buffers::BufferPool;
use tidewater_net::Env;
use tidewater_protocol::{FileId, Span};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::stretches::cut;
use crate::{Client, Error, Result};

/// How many threads work on the cache at a time, and so how many a disk that hangs can take. Python has 8 in all.
const MAX_THREADS: usize = 6;

/// A disk that has finished nothing for this long hangs. Reads go to the cluster until it finishes something. A guess.
const HANGS_AFTER: Duration = Duration::from_secs(2);

/// How long the cache is left alone after a failure. A guess.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);

/// Enough for the spans that one reader has on their way.
const SPARE_BYTES: usize = 96 << 20;

/// A cache of file contents in a local directory. See [`Client::cache_on_disk`]. Clones are the same cache.
#[derive(Clone)]
pub struct DiskCache(Arc<Shared>);

struct Shared {
    env: Env,
    directory: PathBuf,
    threads: Arc<Semaphore>,
    spares: BufferPool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    ring: Option<Arc<Ring>>,
    /// The size that was asked for, or else that the ring had when it was last opened.
    size: Option<u64>,
    /// Whether it has been opened before. From then on it accepts the size that another process has given it.
    has_opened: bool,
    paused_until: Option<Instant>,
    /// How many threads are at work on it, and when one last finished, or the first began.
    busy: Option<(usize, Instant)>,
    stats: CacheStats,
}

impl State {
    fn hangs(&self) -> bool {
        self.busy.is_some_and(|(_, since)| since.elapsed() >= HANGS_AFTER)
    }
}

/// What one process has done with a [`DiskCache`].
#[derive(Debug, Clone, Default)]
pub struct CacheStats {
    /// Bytes that were read from it.
    pub hit_bytes: u64,
    /// Bytes that were fetched from the cluster instead.
    pub missed_bytes: u64,
    /// Bytes that were written to it.
    pub stored_bytes: u64,
    /// How often it could not be opened, read or written. Damaged bytes are only misses.
    pub failures: u64,
    /// What went wrong last.
    pub last_failure: Option<String>,
}

impl Client {
    /// Keeps all that this client and its views read from now on in `directory`, and looks there first.
    ///
    /// The cache takes at most `size` bytes for each Unix user. Another size than it had empties it. Without one it
    /// stays as it is, and a new one takes 10 GiB. A cache that cannot be used is logged, and fails no call.
    pub fn cache_on_disk(&self, directory: PathBuf, size: Option<u64>) -> Result<DiskCache> {
        if size.is_some_and(|size| size < ring::MIN_BYTES) {
            return Err(Error::Config("a cache needs at least 4 MiB".into()));
        }
        let cache = DiskCache(Arc::new(Shared {
            env: self.env().clone(),
            directory,
            threads: Arc::new(Semaphore::new(MAX_THREADS)),
            spares: BufferPool::new(SPARE_BYTES),
            state: Mutex::new(State { size, ..State::default() }),
        }));
        let taken = self.shared.contents.disk_cache.set(cache.clone());
        taken.map(|()| cache).map_err(|_| Error::Config("the client has a cache already".into()))
    }

    /// The cache that [`Client::cache_on_disk`] has given it.
    pub fn disk_cache(&self) -> Option<&DiskCache> {
        self.shared.contents.disk_cache.get()
    }
}

impl DiskCache {
    /// Where it is.
    pub fn directory(&self) -> &Path {
        &self.0.directory
    }

    /// Its counters.
    pub fn stats(&self) -> CacheStats {
        self.0.state.lock().stats.clone()
    }

    /// How many bytes of files it has room for, or nothing if it cannot be used now.
    pub async fn capacity(&self) -> Option<u64> {
        self.with_ring(|ring| Ok(ring.capacity())).await
    }

    /// The bytes in `range` of span `number` of a file. If any are missing here, all are fetched and kept.
    pub(super) async fn read_through<F: Future<Output = Result<Vec<Bytes>>>>(
        &self,
        (file, number, span): (FileId, usize, Span),
        range: Range<usize>,
        fetch: impl FnOnce(Range<usize>) -> F,
    ) -> Result<Vec<Bytes>> {
        let (span, spares) = (CachedSpan { file, number, span }, self.0.spares.clone());
        let covering = span.whole_chunks(&range);
        let wanted = range.start - covering.start..range.end - covering.start;
        let within = covering.clone();
        let load = move |ring: &Ring| span.load(ring, within.clone(), &spares);
        let missing = match self.with_ring(load).await {
            Some(Ok(bytes)) => {
                self.0.state.lock().stats.hit_bytes += range.len() as u64;
                return Ok(vec![bytes.slice(wanted)]);
            }
            Some(Err(missing)) => Some(missing),
            None => None,
        };
        let stretches = fetch(covering.clone()).await?;
        self.0.state.lock().stats.missed_bytes += range.len() as u64;
        if let Some(missing) = missing {
            let (stretches, spares) = (stretches.clone(), self.0.spares.clone());
            let store = move |ring: &Ring| {
                span.store(ring, &missing, (covering.start, &stretches), &spares)
            };
            let stored = self.with_ring(store).await;
            self.0.state.lock().stats.stored_bytes += stored.unwrap_or(0);
        }
        Ok(cut(&stretches, wanted))
    }

    /// Runs `work` on a thread that may block. After any failure the cache is left alone for a while.
    async fn with_ring<T: Send + 'static>(
        &self,
        work: impl Fn(&Ring) -> io::Result<T> + Send + 'static,
    ) -> Option<T> {
        let is_unusable = |it: &State| it.hangs() || it.paused_until > Some(Instant::now());
        if is_unusable(&self.0.state.lock()) {
            return None;
        }
        let shared = self.0.clone();
        let on_a_thread = async {
            let turn = self.0.threads.clone().acquire_owned().await;
            self.0.env.blocking(move || (shared.run_watched(work), turn).0).await
        };
        let hung = async {
            while !self.0.state.lock().hangs() {
                sleep(HANGS_AFTER / 8).await;
            }
            self.0.report(&io::Error::other("its disk does not answer"));
        };
        tokio::select! {
            biased;
            outcome = on_a_thread => outcome,
            () = hung => None,
        }
    }
}

impl Shared {
    fn run_watched<T>(&self, work: impl Fn(&Ring) -> io::Result<T>) -> Option<T> {
        self.state.lock().busy.get_or_insert((0, Instant::now())).0 += 1;
        let outcome = self.run(work).inspect_err(|error| self.report(error)).ok();
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.busy = state.busy.and_then(|(threads, _)| (threads > 1).then(|| (threads - 1, now)));
        if outcome.is_none() {
            state.paused_until = Some(now + PAUSE_AFTER_FAILURE);
            // Closing it may hang too.
            let _ring = state.ring.take();
            drop(state);
        }
        outcome
    }

    fn run<T>(&self, work: impl Fn(&Ring) -> io::Result<T>) -> io::Result<T> {
        let open = self.state.lock().ring.clone();
        match open.map(|ring| ring.require_current().and_then(|()| work(&ring))) {
            Some(Err(error)) if error.kind() != ring::REPLACED => Err(error),
            Some(Ok(done)) => Ok(done),
            _ => work(&*self.open()?),
        }
    }

    fn open(&self) -> io::Result<Arc<Ring>> {
        let State { size, has_opened, .. } = *self.state.lock();
        let secret = std::array::from_fn(|_| self.env.random() as u8);
        let accepts = |found| has_opened || size.is_none_or(|size| size == found);
        let ring =
            Ring::open(&self.directory, accepts, size.unwrap_or(ring::DEFAULT_BYTES), secret)?;
        let mut state = self.state.lock();
        (state.size, state.has_opened) = (size.or(Some(ring.size())), true);
        Ok(state.ring.insert(Arc::new(ring)).clone())
    }

    fn report(&self, error: &io::Error) {
        let (mut state, failure) = (self.state.lock(), Some(error.to_string()));
        state.stats.failures += 1;
        if std::mem::replace(&mut state.stats.last_failure, failure.clone()) != failure {
            tracing::warn!(directory = %self.directory.display(), %error, "reading without the cache");
        }
    }
}
