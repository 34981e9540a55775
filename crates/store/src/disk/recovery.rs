//! Opening fjall's directory, with the checks and the syncs that fjall leaves out.

use std::path::Path;
use std::{fs, io};

use fjall::config::{CompressionPolicy, PartitioningPolicy, PinningPolicy};
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions, PersistMode};

use super::manifest::recover_manifests;
use super::{SERIAL_PREFIX, serial_key, torn, trouble};
use crate::Trouble;

/// Small enough that replaying the journal at start takes about a second.
const MEMTABLE_BYTES: u64 = 32 << 20;
const JOURNAL_BYTES: u64 = 128 << 20;

/// Returns the database, its one keyspace, and the number of its last write.
pub fn recover(directory: &Path, memory_bytes: u64) -> Result<(Database, Keyspace, u64), Trouble> {
    sync_leftovers(directory)?;
    recover_manifests(directory)?;
    // Few blocks are read again soon, since what was wanted of them is cached above the store.
    let builder = || Database::builder(directory).cache_size(memory_bytes / 4);
    let open = || builder().max_journaling_size(JOURNAL_BYTES).open();
    let database = match open() {
        Err(fjall::Error::JournalRecovery(_)) => torn::cut_journal(directory).map(|()| open())?,
        opened => opened,
    };
    let database = database.map_err(trouble)?;
    let keys = database.keyspace("state", || options(memory_bytes)).map_err(trouble)?;
    if keys.is_empty().map_err(trouble)? {
        keys.insert(serial_key(0), []).map_err(trouble)?;
    }
    let serial = last_serial(&keys)?;
    // After a kill, the last writes may be only in the page cache, yet they count as synced now.
    database.persist(PersistMode::SyncAll).map_err(trouble)?;
    // fjall does not sync the name of a new keyspace's directory.
    fs::File::open(directory.join("keyspaces"))?.sync_all()?;
    Ok((database, keys, serial))
}

/// Every table's index and filter stay in memory, so that a get reads one block. They are about a
/// fortieth of the store. In fjall's cache, the blocks that are read once would push them out.
fn options(memory_bytes: u64) -> KeyspaceCreateOptions {
    KeyspaceCreateOptions::default()
        .max_memtable_size(MEMTABLE_BYTES.min(memory_bytes))
        .data_block_compression_policy(CompressionPolicy::new([
            CompressionType::None,
            CompressionType::Lz4,
        ]))
        // This leaves out the last level's filters, which would double that memory.
        .expect_point_read_hits(true)
        .filter_block_partitioning_policy(PartitioningPolicy::all(false))
        .index_block_partitioning_policy(PartitioningPolicy::all(false))
        .filter_block_pinning_policy(PinningPolicy::all(true))
        .index_block_pinning_policy(PinningPolicy::all(true))
}

/// The number of the last write, if none before it is missing.
fn last_serial(keys: &Keyspace) -> Result<u64, Trouble> {
    let mut serials = Vec::new();
    for pair in keys.prefix([SERIAL_PREFIX]).take(3) {
        let number = pair.key().map_err(trouble)?[1..].try_into().map_err(Trouble::damage)?;
        serials.push(u64::from_be_bytes(number));
    }
    let ([serial @ 0] | [0, serial]) = serials[..] else {
        return Err(Trouble::damage(format!("writes are missing around {serials:?}")));
    };
    Ok(serial)
}

/// Syncs every directory, and the file `version`. A process that was killed may have left those
/// unsynced, yet fjall builds on them and deletes what they replace.
fn sync_leftovers(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| sync_leftovers(&entry?.path()))?;
    } else if !path.ends_with("version") {
        return Ok(());
    }
    fs::File::open(path)?.sync_all()
}
