//! Disks that are kept in memory, for tests and simulations.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tidewater_kv::{
    Batch, KvError, MemoryState, NotAtHand, Scan, Source, State, Store, Write, Writes,
};
use tidewater_protocol::format::Level;
use tidewater_protocol::node::Trust;
use tidewater_protocol::{GroupId, Time};

use crate::{Disks, Entry, HighWater, Identity, Log, LogWrite, Mark, Recovered, WalWriteId};

/// The storage of one simulated machine. Clones are the same machine.
///
/// A write takes no time. To lose one in a crash, delay the blocking work that would make it.
#[derive(Clone, Default)]
pub struct MemoryDisks(Arc<Mutex<Hardware>>);

/// The contents of a data directory and of a mark directory at one moment. By default both are empty.
#[derive(Clone, Default)]
pub struct Image {
    level: Level,
    header: Option<Bytes>,
    logs: BTreeMap<GroupId, (Bytes, BTreeMap<u64, Logged>)>,
    /// The bytes of all entries that have ever been written.
    written_bytes: u64,
    store: MemoryState,
    /// Takes back, in reverse, the changes to the store since it was last synced.
    undo: Batch,
    durable: Kept,
}

/// A high-water mark, and what is kept beside it.
#[derive(Clone, Copy, Default)]
struct Kept {
    mark: Option<Mark>,
    time: Option<Time>,
    trust: Trust,
}

type OnRead = dyn Fn(&[u8]) -> Result<(), KvError> + Send;

#[derive(Clone)]
struct Logged {
    entry: Entry,
    /// What `written_bytes` was before it.
    offset: u64,
}

#[derive(Default)]
struct Hardware {
    image: Image,
    log_size: Option<u64>,
    /// If the store has a journal: how far its writes have come, and what it would be without that.
    journal: Option<(Writes, MemoryState)>,
    volatile: Kept,
    is_mark_broken: bool,
    full: bool,
    slow: bool,
    /// How many reads have been made that may not wait.
    tries: u64,
    on_read: Option<Box<OnRead>>,
    /// Rises when a process loses the disks, so that work it left behind cannot touch them.
    tenancy: u64,
}

impl MemoryDisks {
    /// The disks for a new process. Those of the last one fail from now on.
    pub fn open(&self) -> Disks {
        let tenancy = self.evict().tenancy;
        let tenant = Arc::new(Tenant { machine: self.clone(), tenancy });
        Disks {
            log: tenant.clone(),
            store: tenant.clone(),
            high_water: tenant.clone(),
            identity: tenant,
        }
    }

    /// Loses the volatile high-water mark and whatever was not synced.
    pub fn power_cut(&self) {
        let Hardware { image, volatile, .. } = &mut *self.evict();
        *volatile = Kept::default();
        while let Some((key, value)) = image.undo.pop() {
            set(&mut image.store, key, value);
        }
    }

    /// A copy of the data directory and of the mark directory.
    pub fn image(&self) -> Image {
        self.0.lock().image.clone()
    }

    /// Another machine, with a copy of the data directory and no high-water mark.
    pub fn copy_elsewhere(&self) -> MemoryDisks {
        let copy = MemoryDisks::default();
        copy.restore(self.image());
        copy
    }

    /// Replaces the data directory. No high-water mark is in it.
    pub fn restore(&self, image: Image) {
        let own = &mut self.evict().image;
        *own = Image { durable: own.durable, ..image };
    }

    /// Replaces the mark directory.
    pub fn restore_mark(&self, image: &Image) {
        self.evict().image.durable = image.durable;
    }

    /// Replaces both directories. Only the volatile mark can then show that they are old.
    pub fn restore_both(&self, image: Image) {
        self.evict().image = image;
    }

    /// Boots the machine from an image of all its disks, so that nothing on it shows that they are old.
    pub fn restore_whole(&self, image: Image) {
        self.restore_both(image);
        self.power_cut();
    }

    /// While the mark's device is broken, every write to it fails.
    pub fn set_mark_broken(&self, is_broken: bool) {
        self.0.lock().is_mark_broken = is_broken;
    }

    /// Replaces only the log, as damage to it does.
    pub fn restore_log(&self, Image { header, logs, written_bytes, .. }: Image) {
        let image = &mut self.evict().image;
        (image.header, image.logs, image.written_bytes) = (header, logs, written_bytes);
    }

    /// Replaces only the store, as damage to it does.
    pub fn restore_store(&self, Image { store, undo, .. }: Image) {
        let image = &mut self.evict().image;
        (image.store, image.undo) = (store, undo);
    }

    /// From now on, writes to the store settle only when it is asked to settle them.
    pub fn keep_journal(&self) {
        let Hardware { image, journal, .. } = &mut *self.0.lock();
        *journal = Some((Writes::default(), image.store.clone()));
    }

    /// Loses the writes that have not settled, as damage to the journal does.
    pub fn lose_journal(&self) {
        let Hardware { image, journal, .. } = &mut *self.evict();
        if let Some((writes, settled)) = journal {
            (image.store, image.undo, writes.last) =
                (settled.clone(), Batch::new(), writes.settled);
        }
    }

    /// Makes the log a ring of that size, which overflows as the real one does.
    pub fn set_log_bytes(&self, size_bytes: u64) {
        self.0.lock().log_size = Some(size_bytes);
    }

    /// How much of the ring is in use: the oldest entry, and all that was written after it.
    pub fn used_log_bytes(&self) -> u64 {
        self.0.lock().image.used_log_bytes()
    }

    /// While the disk is full, every write fails.
    pub fn set_full(&self, full: bool) {
        self.0.lock().full = full;
    }

    /// Makes the store say that its reads may wait, so that readers and batches leave them to blocking work.
    pub fn set_slow(&self, slow: bool) {
        self.0.lock().slow = slow;
    }

    /// Shows `watch` each key that is read from the store. If it fails, so does the read. From now on only a read that waits
    /// gets any row, so that each takes as long as the machine's blocking work does.
    pub fn on_read(&self, watch: impl Fn(&[u8]) -> Result<(), KvError> + Send + 'static) {
        self.0.lock().on_read = Some(Box::new(watch));
    }

    /// How many keys the store holds.
    pub fn stored_keys(&self) -> usize {
        self.0.lock().image.store.scan(&[], &[0xff]).count()
    }

    fn evict(&self) -> MutexGuard<'_, Hardware> {
        let mut machine = self.0.lock();
        machine.tenancy += 1;
        machine
    }
}

impl Image {
    /// Each group's last entry among those after which more than `bytes` have been written.
    fn entries_beyond(&self, bytes: u64) -> Vec<(GroupId, u64)> {
        let is_old = |logged: &&Logged| self.written_bytes - logged.offset > bytes;
        let lasts = self.logs.iter().filter_map(|(&group, (_, entries))| {
            Some((group, entries.values().take_while(is_old).last()?.entry.index))
        });
        lasts.collect()
    }

    fn used_log_bytes(&self) -> u64 {
        let firsts = self.logs.values().filter_map(|(_, entries)| entries.values().next());
        firsts.map(|first| self.written_bytes - first.offset).max().unwrap_or(0)
    }
}

fn set(store: &mut MemoryState, key: Bytes, value: Option<Bytes>) {
    store.write(&key, value.as_deref().map_or(Write::Delete, Write::Put));
}

struct Tenant {
    machine: MemoryDisks,
    tenancy: u64,
}

impl Tenant {
    fn lock(&self) -> MutexGuard<'_, Hardware> {
        self.machine.0.lock()
    }

    fn note_read(&self, key: &[u8]) -> Result<(), KvError> {
        self.lock().on_read.as_ref().map_or(Ok(()), |watch| watch(key))
    }

    /// Makes a read that may not wait. Such reads end in each possible way in turn.
    fn try_read<T>(&self, read: impl FnOnce() -> Result<T, KvError>) -> Result<T, NotAtHand> {
        self.lock().tries += 1;
        let tries = self.lock().tries;
        match tries % 5 {
            _ if self.lock().on_read.is_some() => Err(NotAtHand::Soon),
            0 => Err(NotAtHand::MustWait),
            1 | 2 => Err(NotAtHand::Soon),
            _ => read().map_err(|_| NotAtHand::MustWait),
        }
    }

    fn lock_as_tenant(&self) -> Result<MutexGuard<'_, Hardware>, KvError> {
        let machine = Some(self.lock()).filter(|machine| machine.tenancy == self.tenancy);
        machine.ok_or_else(|| KvError("the process is gone".into()))
    }

    fn lock_to_mark(&self) -> Result<MutexGuard<'_, Hardware>, KvError> {
        match self.lock_as_tenant()? {
            machine if machine.is_mark_broken => Err(KvError("cannot write in `mark_dir`".into())),
            machine => Ok(machine),
        }
    }

    fn keep(&self, change: impl Fn(&mut Kept)) -> Result<(), KvError> {
        let mut machine = self.lock_to_mark()?;
        change(&mut machine.volatile);
        change(&mut machine.image.durable);
        Ok(())
    }

    fn lock_to_write(&self) -> Result<MutexGuard<'_, Hardware>, KvError> {
        match self.lock_as_tenant()? {
            machine if machine.full => Err(KvError("no space left on device".into())),
            machine => Ok(machine),
        }
    }
}

impl Identity for Tenant {
    fn level(&self) -> Level {
        self.lock().image.level
    }

    fn raise(&self, level: Level) -> Result<(), KvError> {
        let image = &mut self.lock_to_write()?.image;
        image.level = image.level.max(level);
        Ok(())
    }
}

impl Log for Tenant {
    fn recover(&self) -> Result<Recovered, KvError> {
        let Image { header, logs, .. } = &self.lock().image;
        let records = logs.iter().map(|(&group, (record, _))| (group, record.clone()));
        Ok(Recovered { header: header.clone(), records: records.collect(), is_cut_short: false })
    }

    fn read(&self, group: GroupId, indexes: Range<u64>, max: usize) -> Result<Vec<Entry>, KvError> {
        let machine = self.lock();
        let mut bytes = 0;
        let entries = indexes.map_while(|index| {
            let logged = machine.image.logs.get(&group)?.1.get(&index);
            let Logged { entry, .. } = logged.filter(|_| bytes < max)?;
            bytes += entry.data.len();
            Some(entry.clone())
        });
        Ok(entries.collect())
    }

    fn write(&self, write: LogWrite) -> Result<(), KvError> {
        let image = &mut self.lock_to_write()?.image;
        image.header = Some(write.header);
        for write in write.groups {
            let (record, entries) = image.logs.entry(write.group).or_default();
            if write.clear {
                entries.clear();
            }
            if let Some(first) = write.entries.first() {
                entries.split_off(&first.index);
                let last = entries.last_key_value().map(|(&index, _)| index);
                assert!(last.is_none_or(|last| last + 1 == first.index), "a hole in the log");
            }
            for entry in write.entries {
                let offset = image.written_bytes;
                image.written_bytes += entry.data.len() as u64;
                entries.insert(entry.index, Logged { entry, offset });
            }
            *entries = entries.split_off(&write.first_index);
            *record = write.record;
        }
        Ok(())
    }

    fn tidy(&self, extra_bytes: u64) -> Result<Vec<(GroupId, u64)>, KvError> {
        let Hardware { image, log_size, .. } = &*self.lock();
        Ok(log_size.map(|size| image.entries_beyond(size + extra_bytes)).unwrap_or_default())
    }

    fn old_entries(&self) -> Vec<(GroupId, u64)> {
        let Hardware { image, log_size, .. } = &*self.lock();
        log_size.map(|size| image.entries_beyond(size / 4)).unwrap_or_default()
    }
}

impl Source for Tenant {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, KvError> {
        self.note_read(key)?;
        Ok(self.lock().image.store.get(key)?.map(Bytes::from))
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        let (mut from, to) = (from.to_vec(), to.to_vec());
        Box::new(std::iter::from_fn(move || {
            let next = self.lock().image.store.scan(&from, &to).next()?;
            let next = next.and_then(|row| self.note_read(&row.0).map(|()| row));
            Some(next.inspect(|(key, _)| from = [key, &[0][..]].concat()))
        }))
    }

    fn try_get(&self, key: &[u8]) -> Result<Option<Bytes>, NotAtHand> {
        self.try_read(|| Source::get(self, key))
    }

    fn try_scan(&self, from: &[u8], to: &[u8]) -> Result<Scan<'static>, NotAtHand> {
        let rows: Vec<_> = self.try_read(|| self.scan(from, to).collect())?;
        Ok(Box::new(rows.into_iter().map(Ok)))
    }

    fn may_wait(&self) -> bool {
        self.lock().slow
    }
}

impl Store for Tenant {
    fn write(&self, batch: Batch, sync: bool) -> Result<(), KvError> {
        let Hardware { image, journal, .. } = &mut *self.lock_to_write()?;
        journal.iter_mut().for_each(|(writes, _)| writes.last += 1);
        for (key, value) in batch {
            image.undo.push((key.clone(), image.store.get(&key)?.map(Bytes::from)));
            set(&mut image.store, key, value);
        }
        if sync {
            image.undo.clear();
        }
        Ok(())
    }

    fn freeze(&self) -> Arc<dyn Source> {
        let copy = MemoryDisks::default();
        copy.restore_store(Image { store: self.lock().image.store.clone(), ..Image::default() });
        copy.open().store
    }

    fn writes(&self) -> Writes {
        self.lock().journal.as_ref().map(|(writes, _)| *writes).unwrap_or_default()
    }

    fn settle(&self) -> Result<(), KvError> {
        let Hardware { image, journal, .. } = &mut *self.lock_to_write()?;
        if let Some((writes, settled)) = journal {
            (writes.settled, *settled) = (writes.last, image.store.clone());
            image.undo.clear();
        }
        Ok(())
    }
}

impl HighWater for Tenant {
    fn is_slow(&self) -> bool {
        self.has_device()
    }

    fn get(&self) -> Option<WalWriteId> {
        Some(self.lock().volatile.mark?.write)
    }

    fn has_device(&self) -> bool {
        true
    }

    fn synced(&self) -> Option<Mark> {
        self.lock().image.durable.mark
    }

    fn raise(&self, write: WalWriteId) -> Result<(), KvError> {
        self.lock_as_tenant()?.volatile.mark = Some(Mark { write, serial: 0, term: 0 });
        Ok(())
    }

    fn sync(&self, mark: Mark) -> Result<(), KvError> {
        self.lock_to_mark()?.image.durable.mark = Some(mark);
        Ok(())
    }

    fn time(&self) -> Option<Time> {
        self.lock().volatile.time
    }

    fn synced_time(&self) -> Option<Time> {
        self.lock().image.durable.time
    }

    fn raise_time(&self, time: Time) -> Result<(), KvError> {
        self.keep(|kept| kept.time = Some(time))
    }

    fn trust(&self) -> Trust {
        let machine = self.lock();
        machine.volatile.trust.max(machine.image.durable.trust)
    }

    fn set_trust(&self, trust: Trust) -> Result<(), KvError> {
        self.keep(|kept| kept.trust = trust)
    }
}
