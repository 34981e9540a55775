//! The real store, on fjall. The other files here each make up for something that fjall lacks.

mod compactor;
mod frozen;
mod journal;
mod manifest;
mod memtables;
mod plan;
mod reader;
mod rebuild;
mod recovery;
mod salvage;
mod usage;

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fjall::{AbstractTree, Database, Keyspace, PersistMode};
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};

use crate::{
    Batch, CorruptionGuard, KvError, NotAtHand, Room, Scan, Source, Store, Trouble, Writes,
};
use compactor::Compactor;
use frozen::Frozen;
use memtables::Memtables;
use reader::{Reader, Stop, Wait};
use recovery::{Opened, Workers, recover};
pub use salvage::Salvage;

/// Starts the keys that number the writes.
const SERIAL_PREFIX: u8 = 0xff;

/// A [`Store`] in a directory.
pub struct DiskStore {
    compactor: Compactor,
    tree: Tree,
    database: Database,
    memtables: Memtables,
    reader: Arc<Reader>,
    /// The number of the last write.
    ///
    /// fjall silently cuts a damaged journal short even when newer journals follow it, and has no
    /// checksum on the order of its batches. So each write adds a key with its own number, and
    /// removes that of the write before. Number 0 stays for good. A third such key shows that the
    /// write which should have removed it is missing.
    serial: Mutex<u64>,
}

/// fjall's tree of keys, and the ward that is told of its errors.
#[derive(Clone)]
struct Tree {
    keys: Keyspace,
    ward: CorruptionGuard,
}

impl DiskStore {
    /// Opens the ward's directory, empty if it was damaged. Its recent writes and its cache of blocks
    /// take about `memory_bytes`.
    pub fn open(ward: CorruptionGuard, memory_bytes: u64) -> Result<DiskStore, KvError> {
        let opened = ward.open(|directory| recover(directory, memory_bytes, Workers::Usual))?;
        Ok(DiskStore::new(ward, opened))
    }

    /// Like [`DiskStore::open`], but a damaged store's successor has whatever `choose` copies to it.
    pub fn open_or_salvage(
        ward: CorruptionGuard,
        memory_bytes: u64,
        choose: impl Fn(&Salvage) -> Result<(), Trouble>,
    ) -> Result<DiskStore, KvError> {
        let opened = ward.open_or_salvage(
            |directory| recover(directory, memory_bytes, Workers::Usual),
            |draft| Salvage::run(&ward, draft, memory_bytes, &choose),
        )?;
        Ok(DiskStore::new(ward, opened))
    }

    fn new(
        ward: CorruptionGuard,
        Opened { compactor, database, keys, reader, serial }: Opened,
    ) -> DiskStore {
        DiskStore {
            compactor,
            tree: Tree { keys, ward },
            database,
            memtables: Memtables::default(),
            reader,
            serial: serial.into(),
        }
    }

    /// After a failed write fjall takes no other, so the store has no room from then on.
    fn write_fault(&self, error: fjall::Error) -> KvError {
        self.compactor.end();
        self.tree.fault(error)
    }

    fn sync(&self) -> fjall::Result<()> {
        self.database.persist(PersistMode::SyncData)?;
        // A worker's sync may have failed while this one waited for the journal, and Linux reports a failure only once.
        self.database.persist(PersistMode::Buffer)
    }

    /// Returns once all writes so far are in tables.
    fn flush(&self) -> fjall::Result<()> {
        let last = self.writes().last;
        self.compactor.admit_write()?;
        self.tree.keys.rotate_memtable()?;
        self.compactor.wait_while(|| self.writes().settled < last)?;
        self.reader.refresh(&self.tree.keys);
        Ok(())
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
        self.compactor.admit_write()?;
        if *serial > 0 {
            batch.remove(keys, serial_key(*serial));
        }
        *serial += 1;
        batch.insert(keys, serial_key(*serial), []);
        self.reader.note_write(*serial, changes);
        batch.commit()
    }
}

fn serial_key(serial: u64) -> Vec<u8> {
    [&[SERIAL_PREFIX][..], &serial.to_be_bytes()].concat()
}

fn serial_of(key: &[u8]) -> Option<u64> {
    key.strip_prefix(&[SERIAL_PREFIX])?.try_into().ok().map(u64::from_be_bytes)
}

fn trouble(error: fjall::Error) -> Trouble {
    use fjall::Error::{Io, Locked, Poisoned, Storage};
    match error {
        // A table is too short, or has an offset that no file can have.
        Storage(fjall::LsmError::Io(error)) if error.raw_os_error() == Some(libc::EINVAL) => {
            Trouble::damage(error)
        }
        Io(error) | Storage(fjall::LsmError::Io(error)) => error.into(),
        Locked => Trouble::other("another process has it open"),
        Poisoned => Trouble::untold("a write in the background failed"),
        damage => Trouble::damage(damage),
    }
}

impl Tree {
    fn fault(&self, error: fjall::Error) -> KvError {
        // A failed compaction does not say why. If it met damage, so would every later one.
        let find_cause = || self.keys.iter().find_map(|pair| pair.into_inner().err());
        let cause = matches!(error, fjall::Error::Poisoned).then(find_cause).flatten();
        self.ward.report(trouble(cause.unwrap_or(error)))
    }

    /// Copies the value, which would otherwise keep its whole block in memory.
    fn value(&self, found: fjall::Result<Option<fjall::Slice>>) -> Result<Option<Bytes>, KvError> {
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
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, KvError> {
        self.reader.get(key, Wait::ForDisk).or_else(|stop| match stop {
            Stop::Failed(error) => Err(self.tree.fault(error.into())),
            _ => self.tree.value(self.tree.keys.get(key)),
        })
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        match self.reader.scan(from, to, Wait::ForDisk) {
            Ok(rows) => rows,
            Err(Stop::Failed(it)) => Box::new(std::iter::once(Err(self.tree.fault(it.into())))),
            Err(_) => self.tree.pairs(self.tree.keys.range(from..to.max(from))),
        }
    }

    fn try_get(&self, key: &[u8]) -> Result<Option<Bytes>, NotAtHand> {
        Ok(self.reader.get(key, Wait::Never)?)
    }

    fn try_scan(&self, from: &[u8], to: &[u8]) -> Result<Scan<'static>, NotAtHand> {
        Ok(self.reader.scan(from, to, Wait::Never)?)
    }

    fn may_wait(&self) -> bool {
        true
    }

    fn snapshot_to_scan(&self) -> Option<Arc<dyn Source>> {
        Some(self.freeze())
    }
}

impl Store for DiskStore {
    fn write(&self, batch: Batch, sync: bool) -> Result<(), KvError> {
        self.commit(&batch).map_err(|error| self.write_fault(error))?;
        if sync {
            self.sync().map_err(|error| self.write_fault(error))?;
        }
        Ok(())
    }

    fn freeze(&self) -> Arc<dyn Source> {
        Arc::new(Frozen::new(&self.database, self.tree.clone()))
    }

    fn writes(&self) -> Writes {
        let (tree, number) = (&self.tree.keys.tree, |it: Option<u64>| it.map_or(0, |it| it + 1));
        let last = number(tree.get_highest_seqno());
        Writes { last, settled: number(tree.get_highest_persisted_seqno()) }
    }

    fn settle(&self) -> Result<(), KvError> {
        self.flush().map_err(|error| self.write_fault(error))
    }

    fn room(&self) -> Option<Arc<Room>> {
        Some(self.compactor.room())
    }

    fn write_bulk(&self, batch: Batch) -> Result<(), KvError> {
        self.compactor.admit_bulk().map_err(|error| self.write_fault(error))?;
        self.write(batch, false)
    }

    fn discard(&self, keys: Range<Bytes>) -> Result<(), KvError> {
        let room = self.compactor.room();
        let mut tables = room.tables.iter().map(|(table, _)| table);
        if !tables.any(|it| keys.contains(it.start()) && keys.contains(it.end())) {
            return Ok(());
        }
        // Tables are dropped outside the journal. A store that lost that must not go back to a time at which
        // the keys were needed.
        self.settle()?;
        self.compactor.drop_tables(keys).map_err(|error| self.write_fault(error))
    }

    fn scrub(&self, from: u64) -> Result<Option<(u64, usize)>, KvError> {
        let version = self.tree.keys.tree.current_version();
        let next = version.iter_tables().filter(|it| it.id() >= from).min_by_key(|it| it.id());
        let Some(table) = next else { return Ok(None) };
        // The page cache can hide rot on the device. A table is synced, so all its pages can be dropped.
        let uncache = |file| Ok(fadvise(file, 0, None, Advice::DontNeed)?);
        File::open(&*table.path).and_then(uncache).map_err(|it| self.tree.fault(it.into()))?;
        // Unlike a range, this reads the file and not the cache of blocks.
        let read = table.scan().and_then(|mut rows| rows.try_for_each(|row| row.map(drop)));
        read.map_err(|error| self.tree.fault(error.into()))?;
        Ok(Some((table.id(), version.iter_tables().count())))
    }

    fn compact(&self) -> Result<(), KvError> {
        self.settle()?;
        self.compactor.drop_removed(|| self.flush()).map_err(|error| self.write_fault(error))
    }

    fn reclaim(&self) -> Result<(), KvError> {
        self.settle()?;
        self.compactor.reclaim().map_err(|error| self.write_fault(error))
    }
}

#[test]
fn a_store_that_loses_its_journal_never_goes_back_to_a_state_that_it_has_discarded() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("store");
    let open = || DiskStore::open(CorruptionGuard::new(path.clone()), 1 << 30).unwrap();
    let state = |name: u8| -> Batch {
        let rows = (0..200).map(|row| (vec![name, row].into(), Some(vec![row; 1000].into())));
        rows.chain([(vec![0].into(), Some(vec![name].into()))]).collect()
    };
    let store = open();
    store.write(state(1), true).and_then(|()| store.settle()).unwrap();
    store.tree.keys.tree.major_compact(1, 0).unwrap();
    drop(store);

    let store = open();
    store.write(state(2), true).unwrap();
    store.discard(vec![1].into()..vec![2].into()).unwrap();
    assert!(store.scan(&[1], &[2]).count() < 20);
    drop(store);
    std::fs::remove_file(path.join("0.jnl")).unwrap();
    let store = open();
    assert_eq!(store.get(&[0]).unwrap().unwrap(), vec![2]);
    assert_eq!(store.scan(&[2], &[3]).count(), 200);
}

#[cfg(test)]
tidewater_formats::pin!(Metadata: |samples| _ = samples.bytes("serial key", serial_key(1)));
