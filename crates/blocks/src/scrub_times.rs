//! When each volume of a disk was last scrubbed. It is one small file, which is replaced whole.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

use tidewater_protocol::{Time, VolumeId, codec};

use crate::{FileSystem, Wait, crc32c};

/// The file's name. It holds a length, a CRC32C, and that many bytes.
pub const FILE: &str = "scrubbed";
/// Its name while it is being written.
pub const UNFINISHED: &str = "scrubbed.part";
const HEADER_BYTES: usize = 8;

/// A longer length is damage. It allows for a disk in 100,000 volumes, where about 100 is usual.
const MAX_BYTES: usize = 1 << 20;

/// For each volume, a time after which all of its blocks on one disk have been read or written.
pub type ScrubTimes = BTreeMap<VolumeId, Time>;

/// Returns `None` if the file is damaged. A disk without the file has never been in a volume.
pub(crate) fn load(files: &dyn FileSystem) -> Option<ScrubTimes> {
    let file = match files.open(FILE, Wait::AsNeeded) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Some(ScrubTimes::new()),
        file => file.ok()?,
    };
    let header = file.read(0..HEADER_BYTES).ok()?;
    let [len, crc] = [0, 1].map(|field| u32::from_le_bytes(header.as_chunks().0[field]));
    let bytes = file.read(HEADER_BYTES..HEADER_BYTES + MAX_BYTES.min(len as usize)).ok()?;
    codec::decode(&bytes).ok().filter(|_| crc32c(&bytes) == crc)
}

pub(crate) fn save(files: &dyn FileSystem, times: &ScrubTimes) -> io::Result<()> {
    let (bytes, mut file) = (codec::encode(times), files.create(UNFINISHED)?);
    let header = [bytes.len() as u32, crc32c(&bytes)].map(u32::to_le_bytes);
    file.write_at(0, &[header.as_flattened(), &bytes])?;
    file.sync()?;
    files.rename(UNFINISHED, FILE)?;
    files.sync_dir(".")
}
