//! Taking a torn write off the end of fjall's journal, and checking the numbers of its batches.
//!
//! A power cut may keep the end of an unsynced batch and lose a sector before it. If that sector lay
//! within one value, fjall finds a wrong checksum and refuses to open. The same cut can hit every
//! replica, so this must not cost them their stores.
//!
//! Rot looks the same, and ends the journal too: see [`Writes`](crate::Writes).
//!
//! ```text
//! batch = 1, count (4), number (8), items, 3, checksum of the items (8), "FJL", 3
//! ```

use std::collections::BTreeSet;
use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::Xxh3;

use crate::Trouble;

const HEAD_TAG: u8 = 1;
const HEAD_BYTES: usize = 13;
const TAIL_BYTES: usize = 13;
const LAST_BYTES: &[u8] = b"FJL\x03";

/// fjall begins a new journal at its first flush beyond this size, and only then drops the old one.
const FULL_BYTES: u64 = 64 << 20;

/// No store comes near this number. fjall panics at twice as much.
const MAX_NUMBER: u64 = 1 << 62;

/// The journals in a store's directory, from the oldest.
pub fn journals(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()?;
    let names = entries.iter().map(|entry| entry.file_name());
    let numbers = names.filter_map(|name| name.to_str()?.strip_suffix(".jnl")?.parse::<u64>().ok());
    let numbers: BTreeSet<_> = numbers.collect();
    Ok(numbers.iter().map(|number| directory.join(format!("{number}.jnl"))).collect())
}

/// How much more of the disk the journal will take. The newest is a sparse file, and gets the room of any older one.
pub fn bytes_to_come(directory: &Path) -> u64 {
    let files = journals(directory).into_iter().flatten().filter_map(|it| it.metadata().ok());
    FULL_BYTES.saturating_sub(files.map(|file| file.blocks() * 512).sum())
}

/// Checks that the numbers of the batches rise, from that of the journal before, and returns the last.
/// No checksum covers them, and fjall would copy wrong ones into its tables.
pub fn check_numbers(mut journal: &[u8], mut last: Option<u64>) -> Result<Option<u64>, Trouble> {
    while let Some(bytes) = batch_bytes(journal).filter(|_| journal[0] == HEAD_TAG) {
        let number = journal[..HEAD_BYTES].last_chunk().map(|it| u64::from_le_bytes(*it));
        if number <= last || number >= Some(MAX_NUMBER) {
            return Err(Trouble::damage(format!("in a journal, {number:?} follows {last:?}")));
        }
        (journal, last) = (&journal[bytes..], number);
    }
    Ok(last)
}

/// Cuts the newest journal before its first batch that is not whole. Older ones were synced to the end.
pub fn cut_journal(directory: &Path) -> io::Result<()> {
    let path = journals(directory)?.pop().ok_or(io::ErrorKind::NotFound)?;
    let (journal, mut whole_bytes) = (fs::read(&path)?, 0);
    while let Some(bytes) = batch_bytes(&journal[whole_bytes..]) {
        whole_bytes += bytes;
    }
    tracing::warn!(path = %path.display(), whole_bytes, "cutting a torn write off the journal");
    OpenOptions::new().write(true).open(path)?.set_len(whole_bytes as u64)
}

/// The size of the batch that `journal` starts with, if it is whole. A value may look like a tail, but
/// only the real one has the checksum.
fn batch_bytes(journal: &[u8]) -> Option<usize> {
    let (body, mut hasher, mut hashed) = (journal.get(HEAD_BYTES..)?, Xxh3::new(), 0);
    let mut tails = body.windows(TAIL_BYTES).enumerate().filter(|it| it.1.ends_with(LAST_BYTES));
    let (at, _) = tails.find(|&(at, tail)| {
        hasher.update(&body[std::mem::replace(&mut hashed, at)..at]);
        tail[1..].starts_with(&hasher.digest().to_le_bytes())
    })?;
    Some(HEAD_BYTES + at + TAIL_BYTES)
}
