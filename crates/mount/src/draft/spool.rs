//! Where a draft's unsaved bytes are kept. Those that are written in order stay in memory, until they are sent. Any
//! others go to a sparse local file without a name, which vanishes with the mount. It gets a name only if the draft ends
//! unsaved, or is a log that is being saved or has to wait for the end of an outage.
//!
//! Bytes that the cluster has stored are *spare*. The file gets a copy of them in the background while there is plenty
//! of room, since the cluster does not keep an unsaved file through every failure, or for ever.

use std::collections::{HashSet, VecDeque};
use std::fs::{File, Permissions};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rangemap::RangeSet;
use rustix::fs::{
    AtFlags, CWD, FallocateFlags, RenameFlags, fallocate, linkat, renameat_with, statvfs,
};
use rustix::process::{Resource, getrlimit};
use tidewater_buffers::BufferPool;
use tidewater_client::Env;
use tidewater_net::Task;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::held::{Held, common, range_of, within};
use super::postscript::{Marker, Postscript};
use super::sums::{Sums, seal_with};
use super::waiting::{Waiting, note_of};

/// How many threads may wait for the spool's disk. A guess, well below the number that the runtime allows.
const MAX_THREADS: usize = 64;

/// The first so many bytes of a draft stay in memory, up to a sum for all of a mount's drafts.
pub const FIRST_BYTES: u64 = 4 << 20;
const MEMORY_BYTES: usize = 128 << 20;

/// The memory for later bytes that are being sent or copied: twice what a client has on its way to disks.
const STREAMING_BYTES: usize = 256 << 20;

/// How many buffers of the kernel's writes are kept for the next. A guess: a few spans.
const POOLED_BYTES: usize = 64 << 20;

/// How many copies of spare bytes one spool has under way. Each is of about a span.
const MAX_COPIES: usize = 3;

/// Spare bytes leave this much of the file system free, and as much again as their draft has of them. A guess.
const LEFT_FREE_BYTES: u64 = 64 << 20;

/// Spools leave one in so many of the mount's descriptors for its connections, and for looking at `/proc`. A guess.
const RESERVED_SHARE: u64 = 4;

/// How the names of unsaved files begin.
pub const KEPT_PREFIX: &str = "tidewater-unsaved-";

/// How long one of those is kept if it has no note, so that no mount can tell where it belongs. A guess.
pub const KEEP_FOR: Duration = Duration::from_secs(3600);

/// Younger bytes may be about to get their note. A guess.
const NOTE_FOLLOWS_WITHIN: Duration = Duration::from_secs(10);

/// How the names begin of logs that are still to be saved, and how those of their notes end.
const PENDING_PREFIX: &str = "tidewater-pending-";
const NOTE: &str = "note";

/// How the name of a note begins until it has replaced the last. Its writer holds a lock on it meanwhile.
const NEW_NOTE_PREFIX: &str = "tidewater-unfinished-";

/// The first line of a note that has been synced. That of any other is the id of the boot in which it was written:
/// a power cut may bring back a note that had been replaced, or one whose bytes never reached the disk.
const ANY_BOOT: &[u8] = b"any boot\n";
static THIS_BOOT: LazyLock<Option<Vec<u8>>> = LazyLock::new(|| {
    std::fs::read("/proc/sys/kernel/random/boot_id").ok().filter(|id| id.ends_with(b"\n"))
});

/// What a note has to outlive.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outlives {
    TheMount,
    APowerCut,
}

/// What the spools of one mount share.
pub struct Room {
    env: Env,
    pub(super) directory: PathBuf,
    memory: Arc<Semaphore>,
    streaming: Arc<Semaphore>,
    buffers: BufferPool,
    threads: Arc<Semaphore>,
    /// Held while a file is made only to see how many descriptors are left. All drafts ask at once, and would take the rest.
    probing: tokio::sync::Mutex<()>,
    /// How long a call waits for a new file.
    timeout: Duration,
    /// The logs that have been reported for their notes.
    unreadable: Mutex<HashSet<PathBuf>>,
    pub(super) waiting: Waiting,
    /// Begins each postscript. It is random, so that no file's name can pass for one.
    marker: Marker,
}

impl Room {
    pub fn new(env: Env, directory: PathBuf, timeout: Duration) -> Room {
        let [memory, streaming, threads] =
            [MEMORY_BYTES, STREAMING_BYTES, MAX_THREADS].map(Semaphore::new).map(Arc::new);
        let buffers = BufferPool::new(POOLED_BYTES);
        let waiting = Waiting::new(env.clone(), directory.clone());
        Room {
            marker: env.random().to_le_bytes(),
            env,
            directory,
            memory,
            streaming,
            buffers,
            threads,
            probing: Default::default(),
            timeout,
            unreadable: Mutex::default(),
            waiting,
        }
    }

    /// Copies the bytes of a write out of the kernel's request.
    pub fn copy(&self, bytes: &[u8]) -> Bytes {
        let mut buffer = self.buffers.take(bytes.len());
        buffer.extend_from_slice(bytes);
        self.buffers.lend(buffer)
    }

    /// Whether a draft may keep so many bytes in its file that it could do without.
    fn can_spare(&self, bytes: u64) -> bool {
        statvfs(&self.directory)
            .is_ok_and(|it| it.f_bavail * it.f_frsize >= LEFT_FREE_BYTES + bytes)
    }

    /// Removes the unsaved files that have no note and have been kept for long enough, those of earlier mounts too.
    pub async fn drop_old(&self) {
        self.drop_kept(KEEP_FOR).await;
    }

    async fn drop_kept(&self, min_age: Duration) {
        let directory = self.directory.clone();
        self.run(move || clean(&directory, min_age)).await;
    }

    /// The spools that mounts of this user have left with a note, if `read` makes something of that and of their
    /// file and length. A living mount has its own locked. One that cannot be read is reported once, and stays for a mount that can.
    pub async fn take_left<T: Send + 'static>(
        self: &Arc<Room>,
        read: impl Fn(&[u8], &File, u64) -> Result<Option<(T, Option<Sums>)>, String> + Send + 'static,
    ) -> Vec<(T, Spool)> {
        let room = self.clone();
        let take = move |path: PathBuf| {
            let id = path.file_name()?.to_str()?.strip_prefix(PENDING_PREFIX)?;
            let file = path.extension().is_none().then(|| open_own(&path))??;
            // Its mount may have saved and removed it just before the lock came free.
            let len =
                file.try_lock().ok().and(file.metadata().ok()).filter(|it| it.nlink() > 0)?.len();
            let has_note = path.with_extension(NOTE).try_exists().ok()?;
            let note = if has_note { read_note(&path.with_extension(NOTE))? } else { None };
            let Some(note) = note else {
                let kept = room.directory.join(format!("{KEPT_PREFIX}{id}"));
                drop(std::fs::remove_file(path.with_extension(NOTE)));
                std::fs::rename(&path, &kept).ok()?;
                tracing::warn!(kept = %kept.display(), "a mount has left a log without its note");
                return None;
            };
            let report = |why: &String| {
                if room.unreadable.lock().insert(path.clone()) {
                    let kept = path.display();
                    tracing::warn!(%kept, why, "a mount has left a log that this one cannot save");
                }
            };
            let (value, sums) = read(&note, &file, len).inspect_err(report).ok()??;
            let spool = Spool::of_file(room.clone(), file, len, sums);
            let name = Name {
                env: room.env.clone(),
                file: spool.file.clone(),
                path,
                outlives: Some(Outlives::APowerCut),
                note: Vec::new(),
                sealed: None,
                len,
                postscript: None,
                is_whole: true,
                is_left: true,
            };
            Some((value, Spool { name: Some(name), ..spool }))
        };
        let directory = self.directory.clone();
        let entries = move || directory.read_dir().into_iter().flatten().flatten();
        self.run(move || entries().map(|it| it.path()).filter_map(take).collect()).await
    }

    /// Does `work` on the spool's disk. That may hang, so it must never be on a thread that serves calls.
    async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let turn = self.threads.clone().acquire_owned().await;
        self.env
            .blocking(move || {
                let _turn = turn;
                work()
            })
            .await
    }
}

pub struct Spool {
    room: Arc<Room>,
    len: u64,
    held: Held,
    /// What the file has. Nothing is both here and held.
    filed: RangeSet<u64>,
    /// They cover all of that.
    sums: Sums,
    spare: RangeSet<u64>,
    /// Spare bytes on their way from memory to the file, oldest first. Until then the spool lacks them.
    copies: VecDeque<(RangeSet<u64>, Task<io::Result<Sums>>)>,
    is_idle: bool,
    /// Whether it has given up spare bytes that its note still counts on.
    awaits_note: bool,
    name: Option<Name>,
    file: Option<Arc<File>>,
    /// The removals of its draft's earlier files. No later note may be found beside one of theirs.
    removals: Vec<Task<()>>,
}

/// Where a log that is still to be saved is kept. It is removed along with its spool.
struct Name {
    env: Env,
    /// Its lock keeps other mounts away until the name is gone.
    file: Option<Arc<File>>,
    path: PathBuf,
    /// Nothing if there is certainly no note.
    outlives: Option<Outlives>,
    /// Empty unless it is certainly the one in the directory.
    note: Vec<u8>,
    /// The checksums in that note, and how to make it anew with others.
    sealed: Option<(Sums, Sealer)>,
    /// The length that the note counts on. The file is not made shorter than that.
    len: u64,
    /// That of the note in the directory, with its position there, while nothing that it covers has changed.
    postscript: Option<(Postscript, u64)>,
    /// Whether the note covers every write and every change of length.
    is_whole: bool,
    /// Whether no draft answers for it. It then stays when it is dropped.
    is_left: bool,
}

type Sealer = Box<dyn Fn(&Sums) -> Vec<u8> + Send + Sync>;

impl Name {
    /// Comes before the bytes change, from that `offset` on.
    fn note_change(&mut self, offset: u64) {
        self.is_whole = false;
        self.postscript.take_if(|(it, _)| offset < it.end);
    }

    fn remove(&mut self) -> Option<Task<()>> {
        let (path, file, note) = (self.path.clone(), self.file.take(), self.sealed.take());
        let remove = move || {
            drop(std::fs::remove_file(path.with_extension(NOTE)));
            drop(std::fs::remove_file(path));
            // The uploads that the note names are given up only once it is gone.
            drop((file, note));
        };
        (!std::mem::replace(&mut self.is_left, true)).then(|| self.env.blocking(remove))
    }
}

impl Drop for Name {
    fn drop(&mut self) {
        self.remove();
    }
}

/// Removes the unsaved files of at least `min_age` that have no note, and the notes that killed mounts left half written.
fn clean(directory: &Path, min_age: Duration) {
    for entry in directory.read_dir().into_iter().flatten().flatten() {
        let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
        let has_prefix =
            |prefix: &str| entry.file_name().as_encoded_bytes().starts_with(prefix.as_bytes());
        let path = entry.path();
        let has_note = || note_of(&path).is_some_and(|it| it.try_exists().unwrap_or(true));
        // In a shared directory it may be another user's.
        if has_prefix(KEPT_PREFIX)
            && age().unwrap_or_default() >= min_age
            && !has_note()
            && std::fs::remove_file(&path).is_ok()
        {
            tracing::warn!(kept = %path.display(), "bytes without a note are evicted from the spool");
        } else if has_prefix(NEW_NOTE_PREFIX)
            && open_own(&path).is_some_and(|file| file.try_lock().is_ok())
        {
            drop(std::fs::remove_file(path));
        }
    }
}

/// Opens a file that nobody else can have made or changed. The directory may be one that all users share.
pub fn open_own(path: &Path) -> Option<File> {
    let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
    let file = File::options().read(true).write(true).custom_flags(flags).open(path).ok()?;
    let (own, found) = (rustix::process::geteuid().as_raw(), file.metadata().ok()?);
    (found.uid() == own && found.mode() == libc::S_IFREG | 0o600 && found.nlink() == 1)
        .then_some(file)
}

/// Nothing if the note cannot be read now, and `Some(None)` if it was not meant to outlive the boot that wrote it.
pub fn read_note(path: &Path) -> Option<Option<Vec<u8>>> {
    let mut text = Vec::new();
    open_own(path)?.read_to_end(&mut text).ok()?;
    let of_this_boot = || text.strip_prefix(THIS_BOOT.as_deref()?);
    Some(text.strip_prefix(ANY_BOOT).or_else(of_this_boot).map(Vec::from))
}

/// Replaces the note of `bytes` atomically. If it is to outlive a power cut, both are synced.
pub fn write_note(path: &Path, bytes: &File, note: &[u8], outlives: Outlives) -> io::Result<()> {
    let directory = path.parent().expect("a note is in the spool");
    let boot = THIS_BOOT.as_deref().filter(|_| outlives == Outlives::TheMount);
    let mut file = tempfile::tempfile_in(directory)?;
    file.try_lock()?;
    file.set_permissions(Permissions::from_mode(0o600))?;
    file.write_all(&[boot.unwrap_or(ANY_BOOT), note].concat())?;
    let new = tempfile::Builder::new()
        .prefix(NEW_NOTE_PREFIX)
        .make_in(directory, |at| link(&file, at))?;
    if boot.is_some() {
        // A plain rename over a file has ext4 write the new one to its disk.
        return renameat_with(CWD, new.path(), CWD, path, RenameFlags::EXCHANGE)
            .or_else(|_| Ok(new.persist(path)?));
    }
    bytes.sync_data().and(file.sync_all())?;
    new.persist(path)?;
    File::open(directory)?.sync_all()
}

fn write_all<'a>(file: &File, parts: impl Iterator<Item = (u64, &'a Bytes)>) -> io::Result<Sums> {
    let mut sums = Sums::default();
    for (offset, bytes) in parts {
        sums.add(offset, bytes);
        file.write_all_at(bytes, offset)?;
    }
    Ok(sums)
}

/// Gives a name to a file that was made without one.
fn link(file: &File, path: &Path) -> io::Result<()> {
    let open = format!("/proc/self/fd/{}", file.as_raw_fd());
    Ok(linkat(CWD, open, CWD, path, AtFlags::SYMLINK_FOLLOW)?)
}

impl Spool {
    pub fn new(room: Arc<Room>) -> Spool {
        let (len, held, filed, spare, copies, is_idle, name, file) = Default::default();
        Spool {
            room,
            len,
            held,
            filed,
            sums: Sums::default(),
            spare,
            copies,
            is_idle,
            awaits_note: false,
            removals: Vec::new(),
            name,
            file,
        }
    }

    pub fn of_file(room: Arc<Room>, file: File, len: u64, sums: Option<Sums>) -> Spool {
        let sums = sums.unwrap_or_else(|| Sums::unknown(len));
        let filed = sums.pieces(0..u64::MAX).map(|it| it.range).collect();
        Spool { file: Some(file.into()), len, filed, sums, ..Spool::new(room) }
    }

    /// Bytes that a user is writing come before those of the same user's unsaved files.
    pub async fn write(&mut self, uid: u32, offset: u64, bytes: Bytes) -> io::Result<()> {
        let mut has_cleaned = false;
        loop {
            match self.try_to_write(offset, bytes.clone(), None).await {
                Err(error) if error.kind() != io::ErrorKind::StorageFull => return Err(error),
                Err(_) if !has_cleaned => {
                    self.shed().await;
                    if self.awaits_note {
                        return Err(io::Error::from_raw_os_error(libc::ENOSPC));
                    }
                    self.room.drop_kept(NOTE_FOLLOWS_WITHIN).await;
                    has_cleaned = true;
                }
                Err(_) if self.room.waiting.make_room_for(uid).await => {}
                written => return written,
            }
        }
    }

    /// Evicts nothing. Bytes that are soon to be sent come with the `time_limit` for which they wait for memory.
    pub async fn try_to_write(
        &mut self,
        offset: u64,
        bytes: Bytes,
        time_limit: Option<Duration>,
    ) -> io::Result<()> {
        let range = range_of(offset, &bytes);
        if range.is_empty() {
            return Ok(());
        } else if self.spare.overlaps(&range) {
            self.settle_copies(0).await;
            self.spare.remove(range.clone());
        }
        self.name.iter_mut().for_each(|it| it.note_change(offset));
        self.unseal(range.clone()).await;
        let mut rest = RangeSet::from([range.clone()]);
        self.held.parts(range.clone()).for_each(|(at, part)| rest.remove(range_of(at, &part)));
        self.held.patch(offset, &bytes);
        for gap in rest {
            let (at, part) = (gap.start, bytes.slice(within(offset, &gap)));
            self.split_sums(&gap).await;
            if let Some(memory) = self.memory_for(&gap, time_limit).await {
                self.held.push(at, part, memory);
                self.sums.remove(gap.clone());
                self.filed.remove(gap);
            } else {
                let (file, bytes) = (self.file().await?, part.clone());
                self.room.run(move || file.write_all_at(&bytes, at)).await?;
                self.sums.remove(gap.clone());
                self.sums.add(at, &part);
                self.filed.insert(gap);
            }
        }
        (self.len, self.is_idle) = (self.len.max(range.end), false);
        Ok(())
    }

    /// Comes before `range` changes in the file, so that no checksum covers bytes both in it and beside it.
    async fn split_sums(&mut self, range: &Range<u64>) {
        for offset in [range.start, range.end] {
            let across = self.sums.pieces(offset..offset).next();
            if let Some((piece, file)) = across.zip(self.file.clone()) {
                let halves = self.room.run(move || piece.split(&file, offset)).await;
                halves.into_iter().for_each(|it| self.sums.insert(it));
            }
        }
    }

    async fn memory_for(
        &self,
        range: &Range<u64>,
        time_limit: Option<Duration>,
    ) -> Option<OwnedSemaphorePermit> {
        let cost = self.held.cost(range.start, (range.end - range.start) as usize);
        let is_last = range.start >= self.held.end();
        if is_last
            && range.end <= FIRST_BYTES
            && self.file.is_none()
            && let Ok(memory) = self.room.memory.clone().try_acquire_many_owned(cost)
        {
            return Some(memory);
        }
        let (time_limit, streaming) =
            (time_limit.filter(|_| is_last)?, self.room.streaming.clone());
        if time_limit.is_zero() {
            return streaming.try_acquire_many_owned(cost).ok();
        }
        tokio::time::timeout(time_limit, streaming.acquire_many_owned(cost)).await.ok()?.ok()
    }

    pub fn sums(&self) -> &Sums {
        &self.sums
    }

    /// The ranges that it has.
    pub fn ranges(&self) -> RangeSet<u64> {
        let held = self.held.parts(0..self.len).map(|(at, part)| range_of(at, &part));
        self.filed.iter().cloned().chain(held).collect()
    }

    /// The same without the spare ones, unless there is room for those twice.
    pub fn ranges_worth_copying(&self) -> RangeSet<u64> {
        let mut ranges = self.ranges();
        if !self.room.can_spare(self.len) {
            self.spare.iter().for_each(|it| ranges.remove(it.clone()));
        }
        ranges
    }

    /// How many of its bytes are in memory.
    pub fn held_bytes(&self) -> usize {
        self.held.parts(0..self.len).map(|(_, part)| part.len()).sum()
    }

    /// What it has of `range`, in order, each part with its offset.
    pub async fn read(&self, range: Range<u64>) -> io::Result<Vec<(u64, Bytes)>> {
        let mut parts: Vec<_> = self.held.parts(range.clone()).collect();
        for filed in self.filed.overlapping(&range).map(|it| common(it, &range)) {
            let pieces: Vec<_> = self.sums.pieces(filed.clone()).collect();
            let file = self.file.clone().expect("it has bytes");
            let read =
                move || Vec::from_iter(pieces.into_iter().map(|it| (it.read(&file), it.range)));
            for (bytes, piece) in self.room.run(read).await {
                let part = common(&piece, &filed);
                match bytes {
                    Ok(bytes) => parts.push((part.start, bytes.slice(within(piece.start, &part)))),
                    // The cluster has those too.
                    Err(_) if self.spare.gaps(&part).next().is_none() => {}
                    Err(error) => {
                        tracing::warn!(%error, "the spool has lost bytes that were written to it");
                        return Err(error);
                    }
                }
            }
        }
        parts.sort_by_key(|(at, _)| *at);
        Ok(parts)
    }

    pub async fn resize(&mut self, size: u64) -> io::Result<()> {
        self.settle_copies(0).await;
        self.split_sums(&(size..size)).await;
        self.name.iter_mut().for_each(|it| it.note_change(size));
        if size > self.len || self.file.is_some() {
            let (file, len) = (self.file().await?, size.max(self.noted_len()));
            self.room.run(move || file.set_len(len)).await?;
        }
        self.len = size;
        // The taking back of a refused write leaves what the note has.
        let is_noted = self.postscript().is_some();
        self.name.iter_mut().for_each(|it| it.is_whole = is_noted);
        self.held.truncate(size);
        self.sums.remove(size..u64::MAX);
        self.forget(size..u64::MAX);
        Ok(())
    }

    /// Makes it at least that long, by a gap.
    pub fn extend_to(&mut self, len: u64) {
        self.len = self.len.max(len);
    }

    /// Its file does not have that range, which is not empty.
    pub fn forget(&mut self, range: Range<u64>) {
        self.filed.remove(range.clone());
        self.spare.remove(range);
    }

    /// Makes a range that it has no longer spare.
    pub fn keep_copy(&mut self, range: Range<u64>) {
        self.spare.remove(range);
    }

    /// Makes a range spare. It leaves memory, and is kept in the file only if there is plenty of room.
    pub async fn release(&mut self, range: Range<u64>) {
        self.spare.insert(range);
        let pieces = self.held.take(|piece| self.spare.gaps(&piece).next().is_none());
        if !self.room.can_spare(self.spare.iter().map(|it| it.end - it.start).sum()) {
            drop(pieces);
            return self.shed().await;
        }
        self.settle_copies(MAX_COPIES - 1).await;
        if let Ok(file) = self.file().await {
            let ranges = pieces.iter().map(|(at, it)| range_of(*at, &it.bytes)).collect();
            let copy = move || write_all(&file, pieces.iter().map(|(at, it)| (*at, &it.bytes)));
            self.copies.push_back((ranges, self.room.env.blocking(copy)));
        }
    }

    /// Waits until no more than so many copies are under way.
    pub async fn settle_copies(&mut self, left: usize) {
        while self.copies.len() > left {
            let copied = (&mut self.copies[0].1).await;
            let ranges = self.copies.pop_front().map(|(ranges, _)| ranges);
            if let Ok(sums) = copied {
                self.sums.merge(sums);
                self.filed.extend(ranges.into_iter().flatten());
            }
        }
    }

    /// Gives the room of its spare bytes back to the file system. A note says which bytes the file has, and another mount
    /// would take the holes for zeros. So if there is one, the room comes back once that has been replaced or dropped.
    async fn shed(&mut self) {
        self.settle_copies(0).await;
        let ranges: Vec<_> = self.spare.intersection(&self.filed).collect();
        self.awaits_note |= !ranges.is_empty();
        for range in ranges {
            self.split_sums(&range).await;
            self.sums.remove(range.clone());
            self.filed.remove(range);
        }
        if self.note_outlives().is_none() {
            self.punch_holes().await;
        }
    }

    /// Whether a new note would free some room.
    pub fn awaits_note(&self) -> bool {
        self.awaits_note
    }

    async fn punch_holes(&mut self) {
        let is_due = std::mem::take(&mut self.awaits_note);
        let Some(file) = self.file.clone().filter(|_| is_due) else { return };
        self.settle_copies(0).await;
        let ranges: Vec<_> = self.spare.iter().flat_map(|it| self.filed.gaps(it)).collect();
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let punch = move |it: Range<u64>| _ = fallocate(&file, flags, it.start, it.end - it.start);
        self.room.run(move || ranges.into_iter().for_each(punch)).await;
    }

    /// Whether it is long, and its file system has little room beside it.
    pub fn is_short_of_room(&self) -> bool {
        self.len > FIRST_BYTES && self.held.end() > 0 && !self.room.can_spare(self.len)
    }

    /// Frees the memory that it has for streaming, if nothing has been written since the last call.
    pub async fn spill_if_idle(&mut self) {
        if std::mem::replace(&mut self.is_idle, true)
            && self.held.end() > FIRST_BYTES
            && self.room.can_spare(0)
            && let Ok(file) = self.file().await
        {
            drop(self.spill(file).await);
        }
    }

    /// Moves all that is in memory to its `file`, and gives that its whole length.
    async fn spill(&mut self, file: Arc<File>) -> io::Result<()> {
        self.spill_and(file, || Ok(())).await
    }

    /// The same, and `then` more on the same thread.
    async fn spill_and(
        &mut self,
        file: Arc<File>,
        then: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        self.settle_copies(0).await;
        let (parts, len): (Vec<_>, _) =
            (self.held.parts(0..self.len).collect(), self.len.max(self.noted_len()));
        let is_short = self.ranges().last().map_or(0, |it| it.end) < len;
        let write = move || {
            let sums = write_all(&file, parts.iter().map(|(at, part)| (*at, part)))?;
            if is_short {
                file.set_len(len)?;
            }
            then().map(|()| sums)
        };
        self.sums.merge(self.room.run(write).await?);
        (self.filed, self.held) = (self.ranges(), Held::default());
        Ok(())
    }

    /// Takes the place of an `old` spool, which is dropped.
    pub fn succeed(&mut self, mut old: Spool) {
        // Its name holds the file too, and closes it last.
        let file = old.file.take().filter(|_| old.name.is_none());
        let closing = file.map(|it| self.room.env.blocking(move || drop(it)));
        old.unname();
        self.removals.append(&mut old.removals);
        // Freeing a long file takes a while, and nobody need wait for room that was spare.
        self.removals.extend(closing.filter(|_| old.spare.is_empty()));
    }

    pub async fn settle_removals(&mut self) {
        while let Some(removal) = self.removals.last_mut() {
            removal.await;
            self.removals.pop();
        }
    }

    /// Gives the bytes a name, of a file that only the mount's own user can read.
    pub async fn keep(&mut self) -> io::Result<PathBuf> {
        // This file is closed at once, so it may take any descriptor.
        let file = self.file_below(u64::MAX).await?;
        self.spill(file.clone()).await?;
        // No mount takes up a file that has two names.
        let path = self.link(&file, KEPT_PREFIX).await?;
        self.unname();
        self.settle_removals().await;
        Ok(path)
    }

    /// Has the bytes outlive this process at least, along with `note`. It replaces the last note atomically, and
    /// outlives all that that would have.
    pub async fn keep_note(
        &mut self,
        note: Arc<impl serde::Serialize + Send + Sync + 'static>,
        outlives: Outlives,
    ) -> io::Result<()> {
        let file = self.file().await?;
        self.spill(file.clone()).await?;
        self.settle_removals().await;
        let blank = Postscript::blank(self.room.marker, self.len);
        let sealer: Sealer = Box::new(move |sums| seal_with(&*note, sums, blank.encode()));
        let note = sealer(&self.sums);
        if self.name.is_none() {
            file.try_lock()?;
            let path = self.link(&file, PENDING_PREFIX).await?;
            self.name = Some(Name {
                env: self.room.env.clone(),
                file: Some(file.clone()),
                path,
                outlives: None,
                note: Vec::new(),
                sealed: None,
                len: 0,
                postscript: None,
                is_whole: false,
                is_left: false,
            });
        }
        let name = self.name.as_mut().expect("it has just been named");
        if outlives == Outlives::TheMount && name.note == note && name.is_whole {
            return Ok(());
        }
        let is_brief = name.outlives.max(Some(outlives)) == Some(Outlives::TheMount);
        let outlives =
            if is_brief && THIS_BOOT.is_some() { Outlives::TheMount } else { Outlives::APowerCut };
        name.outlives = Some(outlives);
        name.note.clear();
        let path = name.path.with_extension(NOTE);
        name.len = name.len.max(self.len);
        let write = move || write_note(&path, &file, &note, outlives).map(|()| note);
        name.note = self.room.run(write).await?;
        name.sealed = Some((self.sums.clone(), sealer));
        (name.postscript, name.is_whole) =
            (blank.position_in(&name.note).map(|at| (blank, at)), true);
        self.set_noted_len(self.len).await;
        self.punch_holes().await;
        Ok(())
    }

    /// The note's postscript, if that covers all the bytes and so can take those of a write at their end.
    pub fn postscript(&self) -> Option<(Postscript, u64)> {
        self.name.as_ref()?.postscript.filter(|(it, _)| it.end == self.len)
    }

    /// Has the note cover the `bytes` that have been written since it had the postscript `last`. That takes no new room.
    pub async fn extend_note(
        &mut self,
        (last, position): (Postscript, u64),
        bytes: &[u8],
        is_append: bool,
    ) -> io::Result<()> {
        let (file, next) = (self.file().await?, last.and(bytes, is_append));
        let name = self
            .name
            .as_mut()
            .filter(|it| it.postscript == Some((last, position)) && next.end == self.len);
        let name = name.ok_or(io::ErrorKind::NotFound)?;
        let path = name.path.with_extension(NOTE);
        name.len = name.len.max(next.end);
        self.spill_and(file, move || next.write(&path, position, last)).await?;
        self.name
            .iter_mut()
            .for_each(|it| (it.postscript, it.is_whole) = (Some((next, position)), true));
        Ok(())
    }

    /// Whether the next mount would find all of its bytes.
    pub fn is_all_noted(&self) -> bool {
        self.name.as_ref().is_some_and(|it| it.is_whole)
    }

    fn noted_len(&self) -> u64 {
        self.name.as_ref().map_or(0, |it| it.len)
    }

    /// Cuts off the end of the file that only the last note has needed.
    async fn set_noted_len(&mut self, noted: u64) {
        let (Some(name), Some(file), len) = (&mut self.name, self.file.clone(), self.len) else {
            return;
        };
        if std::mem::replace(&mut name.len, noted) > len {
            drop(self.room.run(move || file.set_len(len)).await);
        }
    }

    /// Comes before `range` changes. The next mount must not take that for damage, by the checksums in the note.
    async fn unseal(&mut self, range: Range<u64>) {
        if let Some(Name {
            path, outlives: Some(outlives), note, sealed: Some((sums, sealer)), ..
        }) = &mut self.name
            && !note.is_empty()
            && sums.waive(range)
            && let Some(file) = self.file.clone()
        {
            let (path, outlives, new) = (path.with_extension(NOTE), *outlives, sealer(sums));
            let write = move || write_note(&path, &file, &new, outlives).map(|()| new);
            // Without room for a note a stream is saved all the same.
            *note = self.room.run(write).await.unwrap_or_default();
        }
    }

    /// The name of its file, if it has been given a note.
    pub fn file_name(&self) -> Option<String> {
        Some(self.name.as_ref()?.path.file_name()?.to_str()?.to_owned())
    }

    /// Nothing if it has no note.
    pub fn note_outlives(&self) -> Option<Outlives> {
        self.name.as_ref()?.outlives
    }

    /// Once this has returned, no other mount will save the bytes.
    pub async fn drop_note(&mut self) -> io::Result<()> {
        self.settle_removals().await;
        let Some(name) = self.name.as_mut().filter(|it| it.outlives.is_some()) else {
            return Ok(());
        };
        let is_synced = name.outlives == Some(Outlives::APowerCut);
        name.note.clear();
        let (path, directory) = (name.path.with_extension(NOTE), self.room.directory.clone());
        let remove = move || match std::fs::remove_file(path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ if is_synced => File::open(directory)?.sync_all(),
            _ => Ok(()),
        };
        self.room.run(remove).await?;
        (name.outlives, name.sealed, name.postscript, name.is_whole) = (None, None, None, false);
        self.set_noted_len(0).await;
        self.punch_holes().await;
        Ok(())
    }

    /// The bytes will never have to be saved.
    pub fn unname(&mut self) {
        self.removals.extend(self.name.take().and_then(|mut it| it.remove()));
    }

    /// Leaves the bytes and their note to the next mount. Returns where, unless there is no note.
    pub fn leave(&mut self) -> Option<PathBuf> {
        let has_note =
            |it: &mut Name| it.outlives.is_some() && it.path.with_extension(NOTE).exists();
        let mut name = self.name.take_if(has_note)?;
        name.is_left = true;
        Some(name.path.clone())
    }

    /// A draft answers from now on for what an earlier mount has left.
    pub fn adopt(&mut self) {
        self.name.iter_mut().for_each(|it| it.is_left = false);
    }

    async fn link(&self, file: &Arc<File>, prefix: &str) -> io::Result<PathBuf> {
        let path = self.room.directory.join(format!("{prefix}{:016x}", self.room.env.random()));
        let file = file.clone();
        let name = move || {
            file.set_permissions(Permissions::from_mode(0o600))?;
            file.set_modified(std::time::SystemTime::now())?;
            link(&file, &path).map(|()| path)
        };
        self.room.run(name).await
    }

    /// Whether there are plenty of descriptors and room for a file of so many bytes that its draft could do without.
    pub async fn can_spare_a_file(room: &Arc<Room>, bytes: u64) -> bool {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let (own, _turn) = (room.clone(), room.probing.lock().await);
        let is_low = move |file: File| (file.as_raw_fd() as u64) < limit / RESERVED_SHARE;
        room.run(move || {
            own.can_spare(bytes) && tempfile::tempfile_in(&own.directory).is_ok_and(is_low)
        })
        .await
    }

    /// Its file, which is made if there is none yet.
    async fn file(&mut self) -> io::Result<Arc<File>> {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        self.file_below(limit - limit / RESERVED_SHARE).await
    }

    /// The lowest free descriptor is given out, so a high one means that few are left.
    async fn file_below(&mut self, max_descriptor: u64) -> io::Result<Arc<File>> {
        if let Some(file) = &self.file {
            return Ok(file.clone());
        }
        self.settle_removals().await;
        let directory = self.room.directory.clone();
        let making = self.room.run(move || tempfile::tempfile_in(directory));
        let file = tokio::time::timeout(self.room.timeout, making).await??;
        if file.as_raw_fd() as u64 >= max_descriptor {
            return Err(io::Error::from_raw_os_error(libc::ENFILE));
        }
        Ok(self.file.insert(file.into()).clone())
    }
}

#[test]
fn a_half_written_note_goes_as_soon_as_its_writer_has() {
    let directory = tempfile::tempdir().unwrap();
    let new = tempfile::NamedTempFile::with_prefix_in(NEW_NOTE_PREFIX, &directory).unwrap();
    let (writers, path) = new.into_parts();
    writers.lock().unwrap();
    clean(directory.path(), KEEP_FOR);
    assert!(path.exists());
    writers.unlock().unwrap();
    clean(directory.path(), KEEP_FOR);
    assert!(!path.exists());
}
