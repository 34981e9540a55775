//! Which disk a directory is.
//!
//! That is written in the name of an empty file, `tidewater-FORMAT-CLUSTER-DISK`. A name appears
//! atomically, and has no bytes that could be torn.

use std::io;

use parking_lot::{Mutex, RwLock};
use tidewater_protocol::format::{DISK_FORMAT, Level, OLDEST_DISK_FORMAT};
use tidewater_protocol::{ClusterId, DiskId};

use crate::{FileSystem, Wait, block_files, disk, epochs, kept, packs, scrub_times, testimony};

/// A file that the node may keep on a disk, which is none of the disk's business.
pub const REVOKED_FILE: &str = "revoked";

const PREFIX: &str = "tidewater-";

/// Why a directory cannot be used as a disk.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum OpenError {
    #[error("it belongs to cluster {0}")]
    OtherCluster(String),
    #[error(
        "it has format {0}, and this version reads only formats {OLDEST_DISK_FORMAT} to {DISK_FORMAT}; run the release that wrote it"
    )]
    OtherFormat(String),
    #[error("its segment {0} is not of format {format}; run the release that wrote it", format = packs::FORMAT)]
    OtherSegment(String),
    #[error("it is neither empty nor one disk: it holds `{0}`; give it a directory of its own")]
    Stray(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The identity of an open disk.
pub(crate) struct Identity {
    cluster: ClusterId,
    pub disk: DiskId,
    /// The level in the file's name. It is held while that changes.
    named: RwLock<Level>,
    synced: Mutex<Level>,
}

impl Identity {
    pub fn level(&self) -> Level {
        *self.synced.lock()
    }

    /// Fails if the directory has been emptied or unmounted.
    pub fn confirm(&self, files: &dyn FileSystem) -> io::Result<()> {
        let named = self.named.read();
        files.open(&file_name(*named, self.cluster, self.disk), Wait::AsNeeded).map(drop)
    }

    pub fn raise(&self, files: &dyn FileSystem, level: Level) -> io::Result<()> {
        let name = |level| file_name(level, self.cluster, self.disk);
        let mut named = self.named.write();
        if level > *named {
            files.rename(&name(*named), &name(level))?;
            *named = level;
        }
        files.sync_dir(".").map(|()| *self.synced.lock() = *named)
    }
}

/// The name of the file that marks a directory as that disk.
fn file_name(level: Level, cluster: ClusterId, disk: DiskId) -> String {
    format!("{PREFIX}{}-{cluster}-{disk}", level.disk_format())
}

/// Reads a directory's identity, which may have no level after `newest`, and keeps its level. One that has none
/// becomes the disk `fresh`, of the first level.
///
/// Blocks without an identity are kept. They check themselves, so they can only do good.
pub(crate) fn establish(
    files: &dyn FileSystem,
    cluster: ClusterId,
    fresh: DiskId,
    newest: Level,
) -> Result<Identity, OpenError> {
    let names = files.list(".")?;
    let mut marks = names.iter().filter(|name| name.starts_with(PREFIX));
    let is_stray = |name: &&String| {
        let dirs = [block_files::DIR, packs::DIR, epochs::DIR, kept::DIR, "lost+found"];
        let files = [scrub_times::FILE, scrub_times::UNFINISHED, REVOKED_FILE, disk::PROBE];
        ![&dirs[..], &files, &testimony::FILES].concat().contains(&name.as_str())
    };
    let disk = match (marks.next(), marks.next(), names.iter().find(is_stray)) {
        (Some(mark), None, _) => Some((mark, parse(mark, cluster, newest)?)),
        (_, Some(stray), _) | (_, _, Some(stray)) => return Err(OpenError::Stray(stray.clone())),
        (None, None, None) => None,
    };
    if let Some(segment) = packs::of_another_format(files)? {
        return Err(OpenError::OtherSegment(segment));
    }
    let (id, level) = disk.map_or((fresh, Level::FIRST), |(_, found)| found);
    match (disk, file_name(level, cluster, id)) {
        (None, name) => files.create(&name)?.sync()?,
        // From here on a release from before the first level refuses the disk, where it would take new blocks for damaged.
        (Some((mark, _)), name) if *mark != name => files.rename(mark, &name)?,
        _ => {}
    }
    files.sync_dir(".")?;
    Ok(Identity { cluster, disk: id, named: level.into(), synced: level.into() })
}

fn parse(mark: &str, cluster: ClusterId, newest: Level) -> Result<(DiskId, Level), OpenError> {
    let stray = || OpenError::Stray(mark.to_owned());
    let [_, format, ref rest @ ..] = mark.split('-').collect::<Vec<_>>()[..] else {
        return Err(stray());
    };
    let level = level_of(format, newest).ok_or_else(|| OpenError::OtherFormat(format.into()))?;
    match *rest {
        [owner, _] if owner != cluster.to_string() => Err(OpenError::OtherCluster(owner.into())),
        [_, disk] => Ok((DiskId(u64::from_str_radix(disk, 16).map_err(|_| stray())?), level)),
        _ => Err(stray()),
    }
}

fn level_of(format: &str, newest: Level) -> Option<Level> {
    let format = (OLDEST_DISK_FORMAT..=newest.disk_format()).find(|it| it.to_string() == format)?;
    newest.and_earlier().find(|level| level.disk_format() >= format)
}

#[test]
fn a_later_release_leaves_a_disk_to_the_earlier_until_its_level_is_raised() {
    let directory = tempfile::tempdir().unwrap();
    let files = crate::LocalDirectory::lock(directory.path()).unwrap();
    let open =
        |newest: u64| establish(&files, ClusterId(1), DiskId(newest + 7), Level(newest as u16));
    for newest in [2, 0, 2, 0] {
        assert_eq!(open(newest).unwrap().level(), Level::FIRST);
    }
    let identity = open(2).unwrap();
    [1, 0].into_iter().for_each(|level| identity.raise(&files, Level(level)).unwrap());
    identity.confirm(&files).unwrap();
    assert!(matches!(open(0), Err(OpenError::OtherFormat(_))));
    for reopened in [identity, open(2).unwrap(), open(1).unwrap()] {
        assert_eq!((reopened.disk, reopened.level()), (DiskId(9), Level(1)));
    }
}
