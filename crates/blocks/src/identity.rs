//! Which disk a directory is.
//!
//! That is written in the name of an empty file, `tidewater-FORMAT-CLUSTER-DISK`. A name appears
//! atomically, and has no bytes that could be torn.

use std::io;

use tidewater_protocol::format::OLDEST_DISK_FORMAT;
use tidewater_protocol::{ClusterId, DiskId};

use crate::{FileSystem, block_files, disk, epochs, packs, scrub_times, testimony};

/// The version of everything on a disk: its names, its checksums and its erasure code.
const FORMAT: u32 = tidewater_protocol::format::DISK_FORMAT;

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
        "it has format {0}, and this version reads only formats {OLDEST_DISK_FORMAT} to {FORMAT}; run the release that wrote it"
    )]
    OtherFormat(String),
    #[error("its segment {0} is not of format {format}; run the release that wrote it", format = packs::FORMAT)]
    OtherSegment(String),
    #[error("it is neither empty nor one disk: it holds `{0}`; give it a directory of its own")]
    Stray(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The name of the file that marks a directory as that disk.
pub(crate) fn file_name(cluster: ClusterId, disk: DiskId) -> String {
    format!("{PREFIX}{FORMAT}-{cluster}-{disk}")
}

/// Reads a directory's identity. One that has none becomes the disk `fresh`.
///
/// Blocks without an identity are kept. They check themselves, so they can only do good.
pub(crate) fn establish(
    files: &dyn FileSystem,
    cluster: ClusterId,
    fresh: DiskId,
) -> Result<DiskId, OpenError> {
    let names = files.list(".")?;
    let mut marks = names.iter().filter(|name| name.starts_with(PREFIX));
    let is_stray = |name: &&String| {
        let dirs = [block_files::DIR, packs::DIR, epochs::DIR, "lost+found"];
        let files = [scrub_times::FILE, scrub_times::UNFINISHED, REVOKED_FILE, disk::PROBE];
        ![&dirs[..], &files, &testimony::FILES].concat().contains(&name.as_str())
    };
    let disk = match (marks.next(), marks.next(), names.iter().find(is_stray)) {
        (Some(mark), None, _) => Some((mark, parse(mark, cluster)?)),
        (_, Some(stray), _) | (_, _, Some(stray)) => return Err(OpenError::Stray(stray.clone())),
        (None, None, None) => None,
    };
    if let Some(segment) = packs::of_another_format(files)? {
        return Err(OpenError::OtherSegment(segment));
    }
    let id = disk.map_or(fresh, |(_, id)| id);
    match (disk, file_name(cluster, id)) {
        (None, name) => files.create(&name)?.sync()?,
        // From here on an earlier release refuses the disk, where it would take new blocks for damaged.
        (Some((mark, _)), name) if *mark != name => files.rename(mark, &name)?,
        _ => {}
    }
    files.sync_dir(".")?;
    Ok(id)
}

fn parse(mark: &str, cluster: ClusterId) -> Result<DiskId, OpenError> {
    let stray = || OpenError::Stray(mark.to_owned());
    match mark.split('-').collect::<Vec<_>>()[..] {
        [_, format, ..] if !(OLDEST_DISK_FORMAT..=FORMAT).any(|it| format == it.to_string()) => {
            Err(OpenError::OtherFormat(format.into()))
        }
        [_, _, owner, _] if owner != cluster.to_string() => {
            Err(OpenError::OtherCluster(owner.into()))
        }
        [_, _, _, disk] => u64::from_str_radix(disk, 16).map(DiskId).map_err(|_| stray()),
        _ => Err(stray()),
    }
}
