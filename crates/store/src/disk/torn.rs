//! Taking a torn write off the end of fjall's journal.
//!
//! A power cut may keep the end of an unsynced batch and lose a sector before it. If that sector lay
//! within one value, fjall finds a wrong checksum and refuses to open. The same cut can hit every
//! replica, so this must not cost them their stores.
//!
//! ```text
//! batch = 1, count (4), number (8), items, 3, checksum of the items (8), "FJL", 3
//! ```

use std::fs::{self, OpenOptions};
use std::io;
use std::path::Path;

use xxhash_rust::xxh3::Xxh3;

const HEAD_BYTES: usize = 13;
const TAIL_BYTES: usize = 13;
const LAST_BYTES: &[u8] = b"FJL\x03";

/// Cuts the newest journal before its first batch that is not whole. Older ones were synced to the end.
pub fn cut_journal(directory: &Path) -> io::Result<()> {
    let entries = fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()?;
    let names = entries.iter().map(|entry| entry.file_name());
    let numbers = names.filter_map(|name| name.to_str()?.strip_suffix(".jnl")?.parse::<u64>().ok());
    let path = directory.join(format!("{}.jnl", numbers.max().ok_or(io::ErrorKind::NotFound)?));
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
