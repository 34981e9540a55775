//! The real store: fjall.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;
use fjall::config::{CompressionPolicy, PartitioningPolicy, PinningPolicy};
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions, PersistMode, Readable};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use crate::memtables::Memtables;
use crate::pace::Pace;
use crate::read_ahead::ReadAhead;
use crate::{Batch, Fault, Scan, Source, Store, Trouble, Ward, torn};

/// Small enough that replaying the journal at start takes about a second.
const MEMTABLE_BYTES: u64 = 32 << 20;
const JOURNAL_BYTES: u64 = 128 << 20;

/// Starts the keys that number the writes.
const SERIAL_PREFIX: u8 = 0xff;

/// A [`Store`] in a directory.
pub struct DiskStore {
    tree: Tree,
    database: Database,
    memtables: Memtables,
    pace: Pace,
    read_ahead: ReadAhead,
    /// The number of the last write.
    ///
    /// fjall silently cuts a damaged journal short even when newer journals follow it, and has no
    /// checksum on the order of its batches. So each write replaces the key with the last one's
    /// number by a key with its own, and number 0 stays for good. Any other pattern is a hole.
    serial: Mutex<u64>,
}

#[derive(Clone)]
struct Tree {
    keys: Keyspace,
    ward: Ward,
}

impl DiskStore {
    /// Opens the ward's directory, empty if it was damaged. Its recent writes and its cache of blocks
    /// take about `memory_bytes`.
    pub fn open(ward: Ward, memory_bytes: u64) -> Result<DiskStore, Fault> {
        let (database, keys, serial) = ward.open(|directory| recover(directory, memory_bytes))?;
        Ok(DiskStore {
            tree: Tree { keys, ward },
            database,
            memtables: Memtables::default(),
            pace: Pace::default(),
            read_ahead: ReadAhead::default(),
            serial: serial.into(),
        })
    }

    fn commit(&self, changes: &Batch) -> fjall::Result<()> {
        let keys = &self.tree.keys;
        self.memtables.tend(keys);
        let mut batch = self.database.batch();
        for (key, value) in changes {
            match value {
                Some(value) => batch.insert(keys, &key[..], &value[..]),
                None => batch.remove(keys, &key[..]),
            }
        }
        let mut serial = self.serial.lock();
        if *serial > 0 {
            batch.remove(keys, serial_key(*serial));
        }
        *serial += 1;
        batch.insert(keys, serial_key(*serial), []);
        batch.commit()
    }
}

fn recover(directory: &Path, memory_bytes: u64) -> Result<(Database, Keyspace, u64), Trouble> {
    sync_leftovers(directory)?;
    check_manifests(directory)?;
    // Few blocks are read again soon, since what was wanted of them is cached above the store.
    let builder = || Database::builder(directory).cache_size(memory_bytes / 4);
    let open = || builder().max_journaling_size(JOURNAL_BYTES).open();
    let database = match open() {
        Err(fjall::Error::JournalRecovery(_)) => torn::cut_journal(directory).map(|()| open())?,
        opened => opened,
    };
    let database = database.map_err(trouble)?;
    let memtable_bytes = MEMTABLE_BYTES.min(memory_bytes);
    // Every table's index and filter stay in memory, so that a get reads one block. They are about a
    // fortieth of the store. In fjall's cache, the blocks that are read once would push them out.
    let options = || {
        KeyspaceCreateOptions::default()
            .max_memtable_size(memtable_bytes)
            .data_block_compression_policy(CompressionPolicy::new([
                CompressionType::None,
                CompressionType::Lz4,
            ]))
            // The last level's filters would double that.
            .expect_point_read_hits(true)
            .filter_block_partitioning_policy(PartitioningPolicy::all(false))
            .index_block_partitioning_policy(PartitioningPolicy::all(false))
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .index_block_pinning_policy(PinningPolicy::all(true))
    };
    let keys = database.keyspace("state", options).map_err(trouble)?;
    if keys.is_empty().map_err(trouble)? {
        keys.insert(serial_key(0), []).map_err(trouble)?;
    }
    let mut serials = Vec::new();
    for pair in keys.prefix([SERIAL_PREFIX]).take(3) {
        let number = pair.key().map_err(trouble)?[1..].try_into().map_err(Trouble::damage)?;
        serials.push(u64::from_be_bytes(number));
    }
    let ([serial @ 0] | [0, serial]) = serials[..] else {
        return Err(Trouble::damage(format!("writes are missing around {serials:?}")));
    };
    // After a kill, the last writes may be only in the page cache, yet they count as synced now.
    database.persist(PersistMode::SyncAll).map_err(trouble)?;
    // fjall does not sync the name of a new keyspace's directory.
    fs::File::open(directory.join("keyspaces"))?.sync_all()?;
    Ok((database, keys, serial))
}

/// A process that was killed may have left names that are not durable, or the file `version`. fjall
/// builds on them, and deletes what they replace.
fn sync_leftovers(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| sync_leftovers(&entry?.path()))?;
    } else if !path.ends_with("version") {
        return Ok(());
    }
    fs::File::open(path)?.sync_all()
}

/// fjall stores a checksum of each keyspace's manifest but never checks it, and it panics on some
/// damaged ones. The file `current` holds the manifest's number and then that checksum.
fn check_manifests(directory: &Path) -> Result<(), Trouble> {
    for keyspace in fs::read_dir(directory.join("keyspaces")).into_iter().flatten() {
        let keyspace = keyspace?.path();
        // Without one, its creation was cut short, which fjall deals with.
        let Ok(current) = fs::read(keyspace.join("current")) else { continue };
        let damage = || Trouble::damage(format!("the manifest in {} is wrong", keyspace.display()));
        let (number, checksum) = current.split_first_chunk().ok_or_else(damage)?;
        let manifest = fs::read(keyspace.join(format!("v{}", u64::from_le_bytes(*number))))?;
        if !checksum.starts_with(&xxh3_128(&manifest).to_le_bytes()) {
            return Err(damage());
        }
    }
    Ok(())
}

fn serial_key(serial: u64) -> Vec<u8> {
    [&[SERIAL_PREFIX][..], &serial.to_be_bytes()].concat()
}

fn trouble(error: fjall::Error) -> Trouble {
    use fjall::Error::{Io, Locked, Poisoned, Storage};
    match error {
        Io(error) | Storage(fjall::LsmError::Io(error)) => error.into(),
        Locked => Trouble::other("another process has it open"),
        Poisoned => Trouble::other("a write in the background failed; is the disk full?"),
        damage => Trouble::damage(damage),
    }
}

impl Tree {
    fn fault(&self, error: fjall::Error) -> Fault {
        // A failed compaction does not say why. If it met damage, so would every later one.
        let find_cause = || self.keys.iter().find_map(|pair| pair.into_inner().err());
        let cause = matches!(error, fjall::Error::Poisoned).then(find_cause).flatten();
        self.ward.report(trouble(cause.unwrap_or(error)))
    }

    /// Copies the value, which would otherwise keep its whole block in memory.
    fn value(&self, found: fjall::Result<Option<fjall::Slice>>) -> Result<Option<Bytes>, Fault> {
        Ok(found.map_err(|error| self.fault(error))?.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn pairs(&self, pairs: fjall::Iter) -> Scan<'_> {
        Box::new(pairs.map(|pair| {
            let (key, value) = pair.into_inner().map_err(|error| self.fault(error))?;
            Ok((Bytes::copy_from_slice(&key), Bytes::copy_from_slice(&value)))
        }))
    }
}

impl Source for DiskStore {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Fault> {
        self.read_ahead.keep_off(&self.tree.keys);
        self.tree.value(self.pace.time(|| self.tree.keys.get(key)))
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        self.tree.pairs(self.tree.keys.range(from..to.max(from)))
    }

    fn is_slow(&self) -> bool {
        self.pace.is_slow()
    }
}

impl Store for DiskStore {
    fn write(&self, batch: Batch, sync: bool) -> Result<(), Fault> {
        self.commit(&batch).map_err(|error| self.tree.fault(error))?;
        if sync {
            self.database.persist(PersistMode::SyncData).map_err(|error| self.tree.fault(error))?;
        }
        Ok(())
    }

    fn freeze(&self) -> Arc<dyn Source> {
        Arc::new(Frozen { tree: self.tree.clone(), snapshot: self.database.snapshot() })
    }
}

struct Frozen {
    tree: Tree,
    snapshot: fjall::Snapshot,
}

impl Source for Frozen {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Fault> {
        self.tree.value(self.snapshot.get(&self.tree.keys, key))
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        self.tree.pairs(self.snapshot.range(&self.tree.keys, from..to.max(from)))
    }
}
