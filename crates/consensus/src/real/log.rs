//! The real log: raft-engine.
//!
//! It takes damage in its last file for a torn write, and silently drops all that follows. That
//! makes it an old disk, which the high-water mark or the other voters will show.

use std::fs::File;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use parking_lot::Mutex;
use raft::eraftpb;
use raft_engine::{Command, Engine, Error, LogBatch, MessageExt, ReadableSize};
use tidewater_protocol::{GroupId, HashMap};
use tidewater_store::{Fault, Trouble, Ward};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Entry, Log, LogWrite, Recovered};

const FILE_SIZE: ReadableSize = ReadableSize::mb(16);

/// Beyond this size old files are reclaimed, and groups that hold them back are told to cut.
const TOTAL_SIZE: ReadableSize = ReadableSize::mb(256);

/// The engine's groups are ours by their number. This one keeps the header.
const HEADER: u64 = u32::MAX as u64;

/// The key of a record, and of the header.
const RECORD: &[u8] = b"r";

/// The key, beside the header, of a digest of all records.
///
/// The engine moves the records of quiet groups to other files. If it cut those short, a group would
/// go back in time under a header that had not, and the high-water mark would vouch for it.
const DIGEST: &[u8] = b"d";

pub struct FileLog {
    engine: Engine,
    ward: Ward,
    /// Of the groups that have been written, since asking the engine costs as much as writing.
    written: Mutex<HashMap<u64, Written>>,
    /// The data directory's lock, which must outlast the engine.
    _lock: File,
}

struct Written {
    record_digest: u64,
    first_index: u64,
}

struct Entries;

impl MessageExt for Entries {
    type Entry = eraftpb::Entry;

    fn index(entry: &eraftpb::Entry) -> u64 {
        entry.index
    }
}

impl FileLog {
    pub fn open(ward: Ward, lock: File) -> Result<FileLog, Fault> {
        Ok(FileLog { engine: ward.open(recover)?, ward, written: Mutex::default(), _lock: lock })
    }

    fn fault(&self, error: Error) -> Fault {
        self.ward.report(trouble(error))
    }

    fn commit(&self, write: LogWrite) -> Result<(), Error> {
        let mut batch = LogBatch::with_capacity(2 * write.groups.len() + 2);
        let (mut digest, mut written) = (stored_digest(&self.engine), self.written.lock());
        for write in write.groups {
            let id = write.group.number().into();
            let (first_index, new_digest) =
                (write.first_index, xxh3_64_with_seed(&write.record, id));
            let old = written.insert(id, Written { record_digest: new_digest, first_index });
            let is_cut = old.as_ref().is_none_or(|old| old.first_index != first_index);
            digest ^= new_digest
                ^ old.map_or_else(|| record_digest(&self.engine, id), |it| it.record_digest);
            if write.clear {
                batch.add_command(id, Command::Clean);
            }
            let entries = write.entries.into_iter().map(|Entry { index, term, data }| {
                eraftpb::Entry { index, term, data, ..Default::default() }
            });
            batch.add_entries::<Entries>(id, &entries.collect::<Vec<_>>())?;
            if is_cut && self.engine.first_index(id).is_some_and(|first| first < first_index) {
                batch.add_command(id, Command::Compact { index: first_index });
            }
            batch.put(id, RECORD.to_vec(), write.record.into())?;
        }
        batch.put(HEADER, RECORD.to_vec(), write.header.into())?;
        batch.put(HEADER, DIGEST.to_vec(), digest.to_be_bytes().into())?;
        self.engine.write(&mut batch, true).map(drop)
    }
}

fn recover(directory: &Path) -> Result<Engine, Trouble> {
    let dir = directory.to_str().ok_or_else(|| Trouble::other("the path is not UTF-8"))?.into();
    let config = raft_engine::Config {
        dir,
        target_file_size: FILE_SIZE,
        purge_threshold: TOTAL_SIZE,
        // Compressing would add to every commit's wait, and to each read of a single old entry.
        batch_compression_threshold: ReadableSize(0),
        ..Default::default()
    };
    let engine = Engine::open(config).map_err(trouble)?;
    let groups = engine.raft_groups().into_iter().filter(|&id| id != HEADER);
    if groups.fold(0, |digest, id| digest ^ record_digest(&engine, id)) != stored_digest(&engine) {
        return Err(Trouble::damage("some groups' records are older than the header"));
    }
    Ok(engine)
}

fn record_digest(engine: &Engine, id: u64) -> u64 {
    engine.get(id, RECORD).map_or(0, |record| xxh3_64_with_seed(&record, id))
}

fn stored_digest(engine: &Engine) -> u64 {
    engine.get(HEADER, DIGEST).and_then(|bytes| bytes.try_into().ok()).map_or(0, u64::from_be_bytes)
}

fn trouble(error: Error) -> Trouble {
    match error {
        Error::Io(error) => error.into(),
        Error::TryAgain(_) | Error::Full | Error::Other(_) => Trouble::other(error),
        damage => Trouble::damage(damage),
    }
}

fn group_of(id: u64) -> Option<GroupId> {
    GroupId::from_number(id.try_into().ok()?)
}

impl Log for FileLog {
    fn recover(&self) -> Result<Recovered, Fault> {
        let record = |id| self.engine.get(id, RECORD).map(Bytes::from);
        let records =
            self.engine.raft_groups().into_iter().filter_map(|id| group_of(id).zip(record(id)));
        Ok(Recovered { header: record(HEADER), records: records.collect() })
    }

    fn read(&self, group: GroupId, indexes: Range<u64>, max: usize) -> Result<Vec<Entry>, Fault> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for index in indexes {
            match self.engine.get_entry::<Entries>(group.number().into(), index).map_err(trouble) {
                Ok(Some(eraftpb::Entry { term, data, .. })) => {
                    bytes += data.len();
                    entries.push(Entry { index, term, data });
                }
                Ok(None) => break,
                Err(Trouble { is_damage: true, reason }) => {
                    tracing::error!(%group, index, reason, "an entry is damaged");
                    break;
                }
                Err(trouble) => return Err(self.ward.report(trouble)),
            }
            if bytes >= max {
                break;
            }
        }
        Ok(entries)
    }

    fn write(&self, write: LogWrite) -> Result<(), Fault> {
        self.commit(write).map_err(|error| self.fault(error))
    }

    fn tidy(&self) -> Result<Vec<GroupId>, Fault> {
        let mut crowding = self.engine.purge_expired_files().map_err(|error| self.fault(error))?;
        crowding.sort_unstable();
        Ok(crowding.into_iter().filter_map(group_of).collect())
    }
}
