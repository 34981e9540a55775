//! Cuts the power of a real directory, as harshly as POSIX allows.
//!
//! This program has its own `fsync` and `fdatasync`, which the linker prefers to the C library's. They
//! note what has become durable. Just before each, the directory is copied as a cut could leave it:
//! every name and every sector that has changed since its last sync is either old or new, by chance.
//! A rename within a directory is atomic, though, so it never leaves a file with neither name.
//!
//! A sync can also fail. As on Linux, later syncs then pass over what it should have written, until
//! that is written again. To see that, the program has its own `pwrite64` too.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsString, c_int, c_void};
use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::thread::{self, ThreadId};

use nix::errno::Errno;
use nix::libc;
use nix::unistd::{Whence, lseek};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

const SECTOR_BYTES: usize = 512;

/// Each cut draws one of these as the chance that something unsynced has reached the disk.
const CHANCES: [f64; 5] = [0.0, 0.5, 0.9, 0.97, 1.0];

/// By their directories. The syncs of any other file do nothing.
static DISKS: Mutex<BTreeMap<PathBuf, Disk>> = Mutex::new(BTreeMap::new());

/// The power of one new directory.
pub struct Supply(TempDir);

/// What a cut has left.
pub struct Cut {
    pub remains: TempDir,
    /// The last that had been given to [`Supply::confirm`].
    pub confirmed: u64,
}

struct Disk {
    inodes: BTreeMap<u64, Inode>,
    rng: StdRng,
    confirmed: u64,
    cuts: Vec<Cut>,
    syncs: u64,
    /// The numbers of the syncs that fail.
    failing: Range<u64>,
    /// The chance that any other fails, and how.
    flakiness: (f64, Errno),
    /// The thread of the test.
    owner: ThreadId,
}

/// A file or a directory, as it was last synced.
struct Inode {
    /// Keeps its number from being used again.
    file: File,
    contents: Contents,
    names: BTreeMap<OsString, u64>,
    /// The sectors that a failed sync has left in the cache alone, by their offsets.
    dropped: BTreeMap<usize, Vec<u8>>,
}

/// The bytes before a file's first hole, and its length.
#[derive(Default)]
struct Contents(Vec<u8>, u64);

impl Supply {
    pub fn new(seed: u64) -> Supply {
        let (directory, rng) = (TempDir::new().unwrap(), StdRng::seed_from_u64(seed));
        let (inodes, cuts, confirmed, syncs, failing) = Default::default();
        let (flakiness, owner) = ((0.0, Errno::EIO), thread::current().id());
        let disk = Disk { inodes, rng, confirmed, cuts, syncs, failing, flakiness, owner };
        DISKS.lock().insert(directory.path().to_owned(), disk);
        Supply(directory)
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    /// Notes how far the caller has been told that its writes are durable, and takes the cuts so far.
    pub fn confirm(&self, confirmed: u64) -> Vec<Cut> {
        self.with_disk(|disk| {
            disk.confirmed = confirmed;
            std::mem::take(&mut disk.cuts)
        })
    }

    /// Lets so many more syncs succeed, and then so many fail.
    pub fn fail_after(&self, successes: u32, failures: u32) {
        let failing = u64::from(successes)..u64::from(successes) + u64::from(failures);
        self.with_disk(|disk| (disk.syncs, disk.failing) = (0, failing));
    }

    pub fn set_flakiness(&self, chance: f64, error: Errno) {
        self.with_disk(|disk| disk.flakiness = (chance, error));
    }

    fn with_disk<T>(&self, work: impl FnOnce(&mut Disk) -> T) -> T {
        work(DISKS.lock().get_mut(self.path()).unwrap())
    }
}

impl Drop for Supply {
    fn drop(&mut self) {
        DISKS.lock().remove(self.path());
    }
}

#[allow(unsafe_code, reason = "it has the signature of the function that it replaces")]
#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}

#[allow(unsafe_code, reason = "it has the signature of the function that it replaces")]
#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    let (link, mut disks) = (link_to(descriptor), DISKS.lock());
    let path = fs::read_link(&link).unwrap();
    let Some((root, disk)) = disks.iter_mut().find(|it| path.starts_with(it.0)) else { return 0 };
    disk.cut(root);
    let fails = disk.failing.contains(&disk.syncs);
    disk.syncs += 1;
    let (chance, error) = disk.flakiness;
    if fails || (chance > 0.0 && disk.rng.random_bool(chance)) {
        // Only journals and segments are written to again after a restart. fjall's workers are left
        // out, since another thread's sync can succeed before they have made their error known.
        let is_appended = path.extension().is_some_and(|it| it == "jnl")
            || (path.parent().is_some_and(|it| it.ends_with("ward")) && path.is_file());
        if is_appended && thread::current().id() == disk.owner {
            disk.drop_unsynced(&link);
        }
        if fails { Errno::ENOSPC } else { error }.set();
        return -1;
    }
    disk.sync(&link);
    0
}

#[allow(unsafe_code, reason = "it passes its arguments on, as the function that it replaces does")]
#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(
    descriptor: c_int,
    from: *const c_void,
    size: usize,
    at: i64,
) -> isize {
    let number = fs::metadata(link_to(descriptor)).map_or(0, |file| file.ino());
    let written = (at as usize / SECTOR_BYTES * SECTOR_BYTES)..at as usize + size;
    for inode in DISKS.lock().values_mut().filter_map(|disk| disk.inodes.get_mut(&number)) {
        inode.dropped.retain(|offset, _| !written.contains(offset));
    }
    unsafe { libc::syscall(libc::SYS_pwrite64, descriptor, from, size, at) as isize }
}

fn link_to(descriptor: c_int) -> PathBuf {
    format!("/proc/self/fd/{descriptor}").into()
}

impl Disk {
    fn sync(&mut self, path: &Path) {
        let number = self.find(path).unwrap();
        let names = self.names_now(number);
        let inode = self.inodes.get_mut(&number).unwrap();
        (inode.contents, inode.names) = (inode.syncable(), names);
    }

    fn drop_unsynced(&mut self, path: &Path) {
        let number = self.find(path).unwrap();
        let inode = self.inodes.get_mut(&number).unwrap();
        let cached = Contents::of(&inode.file).0;
        for (at, sector) in (0..).step_by(SECTOR_BYTES).zip(cached.chunks(SECTOR_BYTES)) {
            if inode.contents.0.get(at..at + sector.len()) != Some(sector) {
                inode.dropped.insert(at, sector.to_vec());
            }
        }
    }

    /// Nothing if another thread has just removed it.
    fn find(&mut self, path: &Path) -> Option<u64> {
        let file = File::open(path).ok()?;
        let (number, (contents, names, dropped)) =
            (file.metadata().unwrap().ino(), Default::default());
        self.inodes.entry(number).or_insert(Inode { file, contents, names, dropped });
        Some(number)
    }

    fn names_now(&mut self, number: u64) -> BTreeMap<OsString, u64> {
        let entries = fs::read_dir(link_to(self.inodes[&number].file.as_raw_fd()));
        let entries = entries.into_iter().flatten().flatten();
        entries.filter_map(|it| Some((it.file_name(), self.find(&it.path())?))).collect()
    }

    fn cut(&mut self, root: &Path) {
        let (remains, chance) = (TempDir::new().unwrap(), *CHANCES.choose(&mut self.rng).unwrap());
        let root = self.find(root).unwrap();
        self.copy(root, remains.path(), chance);
        self.cuts.push(Cut { remains, confirmed: self.confirmed });
    }

    fn copy(&mut self, number: u64, to: &Path, chance: f64) {
        let inode @ Inode { file, contents, names, .. } = &self.inodes[&number];
        if file.metadata().unwrap().is_file() {
            return contents.mix(&inode.syncable(), || self.rng.random_bool(chance)).write(to);
        }
        fs::create_dir_all(to).unwrap();
        let (old, new) = (names.clone(), self.names_now(number));
        let mut unnamed: BTreeSet<_> = old.values().collect();
        for name in old.keys().chain(new.keys()).collect::<BTreeSet<_>>() {
            let names = if self.rng.random_bool(chance) { &new } else { &old };
            if let Some(number) = names.get(name) {
                unnamed.remove(number);
                self.copy(*number, &to.join(name), chance);
            }
        }
        for (name, &number) in new.iter().filter(|(_, number)| unnamed.contains(number)) {
            self.copy(number, &to.join(name), chance);
        }
    }
}

impl Inode {
    /// What a sync would leave on the disk.
    fn syncable(&self) -> Contents {
        let mut now = Contents::of(&self.file);
        for (&at, dropped) in &self.dropped {
            let end = now.0.len().min(at + SECTOR_BYTES);
            if let Some(sector) = now.0.get_mut(at..end).filter(|it| it == dropped) {
                let old = self.contents.0.iter().skip(at).copied().chain(std::iter::repeat(0));
                sector.iter_mut().zip(old).for_each(|(to, from)| *to = from);
            }
        }
        now
    }
}

impl Contents {
    fn of(file: &File) -> Contents {
        let metadata = file.metadata().unwrap();
        let hole = lseek(file, 0, Whence::SeekHole).ok().filter(|_| metadata.is_file());
        let mut bytes = vec![0; hole.unwrap_or(0) as usize];
        file.read_exact_at(&mut bytes, 0).unwrap();
        Contents(bytes, metadata.len())
    }

    fn mix(&self, new: &Contents, mut is_new: impl FnMut() -> bool) -> Contents {
        let mut bytes = vec![0; self.0.len().max(new.0.len())];
        for (at, sector) in (0..).step_by(SECTOR_BYTES).zip(bytes.chunks_mut(SECTOR_BYTES)) {
            let source = if is_new() { new } else { self };
            sector.iter_mut().zip(source.0.iter().skip(at)).for_each(|(to, from)| *to = *from);
        }
        Contents(bytes, if is_new() { new.1 } else { self.1 })
    }

    fn write(&self, path: &Path) {
        // This runs under the lock that `pwrite64` takes.
        let mut file = File::create(path).unwrap();
        file.write_all(&self.0).and_then(|()| file.set_len(self.1)).unwrap();
    }
}
