//! The real disks, in one data directory:
//!
//! * `identity`: the format's version, the cluster and the node, as a line of text;
//! * `lock`: held by the process that has the directory open;
//! * `log/` and `store/`, and beside each any damaged ones that were set aside.
//!
//! The `high_water` marks are kept elsewhere.

mod high_water;
mod identity;
mod lock;
mod log;
mod salvage;
mod shared_memory;

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewater_kv::{CorruptionGuard, DiskStore, KvError, Source};
use tidewater_protocol::format::{Level, METADATA_FORMAT, OLDEST_METADATA_FORMAT};
use tidewater_protocol::node::DataDisk;
use tidewater_protocol::{ClusterId, GroupId, NodeId};

use crate::layout::{Checkpoint, checkpoint_key};
use crate::{Disks, Log};
use identity::IdentityFile;
use lock::Lock;
pub use log::{FileLog, WalConfig};

/// What a data directory may hold, each with any extension. The process keeps `revoked` there.
const OWN_NAMES: [&str; 6] = ["identity", "lock", "log", "store", "revoked", "lost+found"];

/// A disk is nearly full if it has less than this share free, and also less than the node holds or than
/// the floor, so that a large disk which others have filled does not count. Both are guesses.
const AMPLE_FREE_PERCENT: u64 = 15;
const AMPLE_FREE_BYTES: u64 = 128 << 20;

/// Why a data directory cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum OpenError {
    #[error("{} is in use by another process; is this node running already?", .0.display())]
    InUse(PathBuf),
    #[error("{} belongs to {found}, not to {expected}; give each node a directory of its own", .directory.display())]
    NotOurs { directory: PathBuf, found: String, expected: String },
    #[error("{} has format {found}, but this program only knows formats {OLDEST_METADATA_FORMAT} to {METADATA_FORMAT}; run the release that wrote it", .directory.display())]
    UnknownFormat { directory: PathBuf, found: String },
    #[error("{} is not Tidewater's, and holds `{stray}`; give the node an empty directory", .directory.display())]
    Occupied { directory: PathBuf, stray: String },
    #[error("cannot use {}: {error}", .path.display())]
    Io { path: PathBuf, error: io::Error },
    #[error(transparent)]
    NoMark(Box<OpenError>),
    #[error(transparent)]
    KvError(#[from] KvError),
}

/// Opens a node's data directory, or makes it. A damaged log or store is set aside, and the node
/// then catches up like one with an empty disk, but for the groups whose states were sound. The store gets `store_bytes` of memory, and the log
/// up to `log_bytes` of the disk. The durable high-water mark is in `mark_dir`, if there is one.
pub fn open(
    directory: &Path,
    mark_dir: Option<&Path>,
    cluster: ClusterId,
    node: NodeId,
    store_bytes: u64,
    log_bytes: u64,
) -> Result<Disks, OpenError> {
    fs::create_dir_all(directory).map_err(at(directory))?;
    check_unoccupied(directory)?;
    let lock = Arc::new(Lock::take(directory)?);
    let owner = format!("node {node} of cluster {cluster}");
    let identity = Arc::new(IdentityFile::open(directory, &owner, Level::NEWEST)?);
    let ([log_ward, store], ring) = (wards(directory), WalConfig::of(log_bytes));
    let mut log = FileLog::open_with_gaps(log_ward.clone(), lock.clone(), ring)?;
    let logged: Vec<_> = log.recover()?.records.into_iter().map(|(group, _)| group).collect();
    let salvage = |it: &_| salvage::sound_groups(it, &logged);
    let (store, gaps) = (DiskStore::open_or_salvage(store, store_bytes, salvage)?, log.gaps());
    if !has_applied(&store, &gaps)? {
        drop(log);
        log = FileLog::open(log_ward, lock, ring)?;
    } else if !gaps.is_empty() {
        tracing::error!(?gaps, "old entries of the log are damaged; the store has what they did");
    }
    let disks = Disks {
        store: Arc::new(store),
        log: Arc::new(log),
        high_water: Arc::new(high_water::MarkFiles::open(mark_dir, cluster, node)?),
        identity,
    };
    sync_with_parent(directory).map_err(at(directory))?;
    Ok(disks)
}

fn sync_with_parent(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()?;
    // If the node may not read the parent, it will hardly have made the directory either.
    File::open(directory.join("..")).map_or(Ok(()), |parent| parent.sync_all())
}

/// Whether the stored states have applied these entries, so that a log which lacks them has lost nothing.
fn has_applied(store: &DiskStore, entries: &[(GroupId, u64)]) -> Result<bool, KvError> {
    for &(group, index) in entries {
        let stored = store.get(&checkpoint_key(group))?.and_then(|it| Checkpoint::decode(&it).ok());
        if stored.is_none_or(|checkpoint| checkpoint.applied.position.index < index) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether damage has been found that the next [`open`] will set aside. If so, starting again helps.
pub fn is_damaged(directory: &Path) -> bool {
    wards(directory).iter().any(CorruptionGuard::is_damaged)
}

/// Says how an open data directory is, once its disk has taken a write.
pub fn look_at(directory: &Path) -> io::Result<DataDisk> {
    let lock = File::options().write(true).open(directory.join("lock"))?;
    lock.write_all_at(b"\n", 0).and_then(|()| lock.sync_data())?;
    let disk = rustix::fs::statvfs(directory)?;
    let free_bytes = disk.f_bavail * disk.f_frsize;
    let is_nearly_full = disk.f_bavail * 100 < disk.f_blocks * AMPLE_FREE_PERCENT
        && free_bytes < AMPLE_FREE_BYTES.max(bytes_under(&directory.join("store")));
    let set_aside = wards(directory).into_iter().flat_map(|ward| ward.set_aside_so_far());
    let names = set_aside.filter_map(|path| Some(path.file_name()?.to_str()?.to_owned()));
    Ok(DataDisk { is_nearly_full, set_aside: names.collect(), ..DataDisk::default() })
}

/// Files come and go meanwhile, so errors are passed over.
fn bytes_under(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| bytes_under(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.blocks() * 512),
    }
}

/// Forgets the volatile high-water mark of a node that is not running, as a reboot would.
pub fn forget_high_water(cluster: ClusterId, node: NodeId) -> io::Result<()> {
    shared_memory::forget(cluster, node)
}

fn wards(directory: &Path) -> [CorruptionGuard; 2] {
    ["log", "store"].map(|name| CorruptionGuard::new(directory.join(name)))
}

fn at(path: &Path) -> impl Fn(io::Error) -> OpenError {
    |error| OpenError::Io { path: path.to_owned(), error }
}

/// In a directory such as `/var`, somebody else's `log` would be taken for a damaged one.
fn check_unoccupied(directory: &Path) -> Result<(), OpenError> {
    let entries = fs::read_dir(directory).map_err(at(directory))?.flatten();
    let names: Vec<_> = entries.map(|it| it.file_name().to_string_lossy().into_owned()).collect();
    let was_opened = names.iter().any(|name| name == "identity");
    let is_ours = |name: &str| OWN_NAMES.contains(&name.split('.').next().unwrap_or(name));
    match names.into_iter().find(|name| !was_opened && !is_ours(name)) {
        Some(stray) => Err(OpenError::Occupied { directory: directory.to_owned(), stray }),
        None => Ok(()),
    }
}
