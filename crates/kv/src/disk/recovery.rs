//! Opening fjall's directory, with the checks and the syncs that fjall leaves out.

use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fjall::config::{
    BloomConstructionPolicy, CompressionPolicy, FilterPolicy, FilterPolicyEntry,
    PartitioningPolicy, PinningPolicy,
};
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions, PersistMode};

use super::compactor::Compactor;
use super::manifest::recover_manifest;
use super::reader::Reader;
use super::{SERIAL_PREFIX, journal, plan, rebuild, serial_key, trouble};
use crate::{Trouble, max_open_files, write_again};

/// Small enough that replaying the journal at start takes about a second. Each store draws its own size. Replicas take
/// the same writes, so with one size they would all flush in the same second, and all compact.
const MEMTABLE_BYTES: Range<u64> = 24 << 20..40 << 20;
const JOURNAL_BYTES: u64 = 128 << 20;

/// The least that fjall allows, and the tables of a store of 1 TiB. A table that is not open can be read only by waiting.
const MIN_OPEN_TABLES: usize = 10;
const MAX_OPEN_TABLES: usize = 1 << 14;

/// A journal begins as a file of zeros. No batch has this many in a row, since long values are compressed.
const ZEROS: &[u8] = &[0; 128 << 10];

/// The bits for each key in the filters of each level. The last level has nine tenths of the keys, and is asked in vain only about
/// names that do not exist. So its filters are small, and let one such key in eleven through.
const FILTER_BITS: [f32; 7] = [19.0, 10.0, 10.0, 10.0, 10.0, 10.0, 5.0];

/// The keyspace in which fjall lists the others.
const CATALOG: &str = "0";

pub struct Opened {
    pub compactor: Compactor,
    pub database: Database,
    pub keys: Keyspace,
    pub reader: Arc<Reader>,
    /// The number of the last write.
    pub serial: u64,
}

/// The threads that flush and compact. A store that is only read needs none.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Workers {
    Usual,
    None,
}

pub fn recover(directory: &Path, memory_bytes: u64, workers: Workers) -> Result<Opened, Trouble> {
    if directory.try_exists()? {
        prepare(directory)?;
    }
    let open = || {
        // Few blocks are read again soon, since what was wanted of them is cached above the store.
        let builder = Database::builder(directory).cache_size(memory_bytes / 4);
        let builder = builder
            .max_cached_files(Some(max_open_files().clamp(MIN_OPEN_TABLES, MAX_OPEN_TABLES)));
        match workers {
            Workers::Usual => builder.max_journaling_size(JOURNAL_BYTES).open(),
            Workers::None => builder.worker_threads_unchecked(0).open(),
        }
    };
    let database = match open() {
        Err(fjall::Error::JournalRecovery(_)) => {
            journal::cut_journal(directory).map(|()| open())?
        }
        opened => opened,
    };
    let database = database.map_err(trouble)?;
    let keys = database.keyspace("state", || options(memory_bytes)).map_err(trouble)?;
    // fjall does not sync the name of a new keyspace's directory.
    File::open(directory.join("keyspaces"))?.sync_all()?;
    if keys.prefix([SERIAL_PREFIX]).next().is_none() && keys.is_empty().map_err(trouble)? {
        keys.insert(serial_key(0), []).map_err(trouble)?;
        database.persist(PersistMode::SyncAll).map_err(trouble)?;
    }
    let serial = last_serial(&keys)?;
    let reader = Arc::new(Reader::new(&keys, serial));
    let compactor = match workers {
        Workers::Usual => Compactor::start(&database, &keys, &reader),
        Workers::None => Compactor::idle(&database, &keys, &reader),
    };
    Ok(Opened { compactor: compactor.map_err(trouble)?, database, keys, reader, serial })
}

/// Makes durable what the last process left, and checks for what fjall would get wrong.
fn prepare(directory: &Path) -> Result<(), Trouble> {
    sync_names(directory)?;
    let (keyspaces, journals) =
        (list(&directory.join("keyspaces"))?, journal::journals(directory)?);
    let (mut has_writes, mut with_manifest, mut last_number) = (false, Vec::new(), None);
    for path in &journals {
        let used = write_used_part_again(path)?;
        has_writes |= !used.is_empty();
        last_number = journal::check_numbers(&used, last_number)?;
    }
    for keyspace in &keyspaces {
        let tables = list(&keyspace.join("tables"))?;
        has_writes |= !keyspace.ends_with(CATALOG) && !tables.is_empty();
        if let Some(table) = tables.iter().find(|it| rebuild::has_too_many_sections(it)) {
            return Err(Trouble::damage(format!("the end of {} is wrong", table.display())));
        }
    }
    for keyspace in &keyspaces {
        if recover_manifest(keyspace, !(has_writes && keyspace.ends_with(CATALOG)))? {
            with_manifest.push(keyspace);
        }
    }
    // fjall would take these for signs of a creation that was cut short, and delete the tables.
    let version = directory.join("version");
    let has_manifests =
        with_manifest.len() > 1 && with_manifest.iter().any(|it| it.ends_with(CATALOG));
    if has_writes && !(has_manifests && version.try_exists()?) {
        return Err(Trouble::damage("a manifest or the file `version` is missing"));
    }
    if version.try_exists()? {
        write_used_part_again(&version)?;
        File::options().append(true).create(true).open(directory.join("lock"))?;
        // Without any journal fjall would number its writes from zero again, and they would lose to
        // those in the tables. With an empty one it goes on from the tables, as an older store.
        if journals.is_empty() {
            tracing::warn!(directory = %directory.display(), "the journal is missing");
            File::create_new(directory.join("0.jnl"))?.sync_all()?;
            File::open(directory)?.sync_all()?;
        }
    }
    Ok(())
}

/// Makes a file durable up to the zeros at its end, and returns those bytes.
fn write_used_part_again(path: &Path) -> io::Result<Vec<u8>> {
    let (file, mut bytes) = (File::options().read(true).write(true).open(path)?, Vec::new());
    loop {
        let start = bytes.len();
        (&file).take(ZEROS.len() as u64).read_to_end(&mut bytes)?;
        if ZEROS.starts_with(&bytes[start..]) {
            bytes.truncate(bytes[..start].iter().rposition(|&it| it != 0).map_or(0, |at| at + 1));
            return write_again(&file, &bytes).map(|()| bytes);
        }
    }
}

/// What is in `directory`, if there is one.
fn list(directory: &Path) -> io::Result<Vec<PathBuf>> {
    match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.path())).collect(),
    }
}

/// Every table's index and filter stay in memory, so that a get reads one block. They are about a
/// thirtieth of the store. In fjall's cache, the blocks that are read once would push them out.
pub fn options(memory_bytes: u64) -> KeyspaceCreateOptions {
    let bloom = |bits| FilterPolicyEntry::Bloom(BloomConstructionPolicy::BitsPerKey(bits));
    KeyspaceCreateOptions::default()
        .compaction_strategy(Arc::new(plan::never()))
        .max_memtable_size(rand::random_range(MEMTABLE_BYTES).min(memory_bytes))
        .data_block_compression_policy(CompressionPolicy::new([
            CompressionType::None,
            CompressionType::Lz4,
        ]))
        .filter_policy(FilterPolicy::new(FILTER_BITS.map(bloom)))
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

/// Syncs every directory. A process that was killed may have left those unsynced, yet fjall builds on
/// them and deletes what they replace.
fn sync_names(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            sync_names(&entry.path())?;
        }
    }
    File::open(directory)?.sync_all()
}
