//! What a disk's node can [testify](tidewater_protocol::witness) to.
//!
//! Two files are written in turn, so one is whole whenever the power goes. They are written in place, so
//! whoever copies the directory sees none come, go or shrink.

use std::io::{self, ErrorKind};

use tidewater_protocol::witness::Testimony;
use tidewater_protocol::{Time, codec};

use crate::file_system::forgive;
use crate::{FileSystem, Wait, crc32c};

/// The files' names. Each holds a length, a CRC32C, and that many bytes.
pub const FILES: [&str; 2] = ["testimony.0", "testimony.1"];
const HEADER_BYTES: usize = 8;

/// A longer length is damage. A group takes less than 50 bytes.
const MAX_BYTES: usize = 4 << 20;

pub(crate) fn load(files: &dyn FileSystem) -> io::Result<Testimony> {
    let (mut all, other) = (read(files, FILES[0])?, read(files, FILES[1])?);
    all.merge(&other);
    Ok(all)
}

/// Calls must take turns, also with [`lower`].
pub(crate) fn add(files: &dyn FileSystem, news: &Testimony) -> io::Result<()> {
    let (mut all, [spare, _]) = load_to_change(files)?;
    all.merge(news);
    write(files, spare, &all)
}

pub(crate) fn lower(files: &dyn FileSystem, latest: Time) -> io::Result<()> {
    let (mut all, names) = load_to_change(files)?;
    all.tide_mark = all.tide_mark.min(latest);
    names.into_iter().try_for_each(|name| write(files, name, &all))
}

/// Also returns the files' names, first the one that can be spared.
fn load_to_change(files: &dyn FileSystem) -> io::Result<(Testimony, [&'static str; 2])> {
    let (first, all) = (read(files, FILES[0])?, load(files)?);
    let spare = usize::from(first == all);
    Ok((all, [FILES[spare], FILES[1 - spare]]))
}

fn write(files: &dyn FileSystem, name: &str, all: &Testimony) -> io::Result<()> {
    let mut file = match files.edit(name) {
        Err(error) if error.kind() == ErrorKind::NotFound => files.create(name)?,
        file => file?,
    };
    let bytes = codec::encode(all);
    let header = [bytes.len() as u32, crc32c(&bytes)].map(u32::to_le_bytes);
    file.write_at(0, &[header.as_flattened(), &bytes])?;
    file.sync()?;
    files.sync_dir(".")
}

/// A file that is missing, torn or damaged testifies to nothing.
fn read(files: &dyn FileSystem, name: &str) -> io::Result<Testimony> {
    let read = || {
        let file = files.open(name, Wait::AsNeeded)?;
        let header = file.read(0..HEADER_BYTES)?;
        let [len, crc] = [0, 1].map(|field| u32::from_le_bytes(header.as_chunks().0[field]));
        let bytes = file.read(HEADER_BYTES..HEADER_BYTES + MAX_BYTES.min(len as usize))?;
        io::Result::Ok(codec::decode(&bytes).ok().filter(|_| crc32c(&bytes) == crc))
    };
    let whole = forgive(ErrorKind::NotFound, forgive(ErrorKind::UnexpectedEof, read()))?;
    Ok(whole.unwrap_or_default())
}
