//! What a machine has to provide to keep replicas. Every method here may block.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, Store};
use tidewater_protocol::format::Level;
use tidewater_protocol::node::Trust;
use tidewater_protocol::{GroupId, Time};

/// All of one node's storage.
#[derive(Clone)]
pub struct Disks {
    /// The states of all its groups.
    pub store: Arc<dyn Store>,
    /// The logs of all its groups.
    pub log: Arc<dyn Log>,
    /// How far the log had come.
    pub high_water: Arc<dyn HighWater>,
    /// Which releases may open them.
    pub identity: Arc<dyn Identity>,
}

/// The format level that a data directory is marked with.
pub trait Identity: Send + Sync {
    /// That level. This does not block.
    fn level(&self) -> Level;

    /// Durably marks the directory with `level`, unless it has that or a higher one.
    fn raise(&self, level: Level) -> Result<(), KvError>;
}

/// One entry of a group's log.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Entry {
    /// Its place in the log.
    pub index: u64,
    /// The term of the leader that made it.
    pub term: u64,
    /// What it says.
    pub data: Bytes,
}

/// Changes to the logs of any number of groups.
#[derive(Debug)]
pub struct LogWrite {
    /// Replaces the header of the whole log.
    pub header: Bytes,
    /// At most one for each group.
    pub groups: Vec<GroupWrite>,
}

/// Changes to one group's log, to be made in the order of the fields.
#[derive(Debug)]
pub struct GroupWrite {
    /// Whose.
    pub group: GroupId,
    /// Whether to drop all its entries.
    pub clear: bool,
    /// Replace those from the first one's index on.
    pub entries: Vec<Entry>,
    /// The entries before this index are not needed any more.
    pub first_index: u64,
    /// Replaces the group's record.
    pub record: Bytes,
}

/// What a log was last given.
#[derive(Debug, Clone, Default)]
pub struct Recovered {
    /// Nothing if the log is new.
    pub header: Option<Bytes>,
    /// Each group's record.
    pub records: Vec<(GroupId, Bytes)>,
    /// Whether it found traces of later writes, which damage has made useless.
    pub is_cut_short: bool,
}

/// Keeps the entries of many groups, a record for each group, and one header.
pub trait Log: Send + Sync {
    /// The header and the records.
    fn recover(&self) -> Result<Recovered, KvError>;

    /// Entries from the start of `indexes`, until they have reached `max_bytes`. It stops early,
    /// perhaps with none, at one that is gone or damaged. Damage can also bring back an entry that
    /// was replaced, so the caller must check terms.
    fn read(
        &self,
        group: GroupId,
        indexes: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, KvError>;

    /// Makes all the changes or none, and returns once they would survive a power cut. One write
    /// runs at a time.
    fn write(&self, write: LogWrite) -> Result<(), KvError>;

    /// Reclaims space. If the log is more than `extra_bytes` over its size, it names the last entry
    /// of each group that has to go.
    fn tidy(&self, extra_bytes: u64) -> Result<Vec<(GroupId, u64)>, KvError>;

    /// The last entry of each group that keeps the log above the small size that it should have while
    /// no follower is behind.
    fn old_entries(&self) -> Vec<(GroupId, u64)>;

    /// Takes some room in advance, in case another program fills the disk. After the start, [`Log::tidy`] does that.
    fn reserve_room(&self) -> Result<(), KvError> {
        Ok(())
    }

    /// Whether the disk is full, and that room nearly used up.
    fn is_out_of_room(&self) -> bool {
        false
    }
}

/// Names one write to a node's log, among all that it ever makes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalWriteId {
    /// The nonce of the process that made it.
    pub boot: u64,
    /// How many it had made before.
    pub writes: u64,
}

/// The last write of its log that a node may have acted on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// Which write.
    pub write: WalWriteId,
    /// Its serial, which orders the writes of different processes.
    pub serial: u64,
    /// The highest term that any of its replicas has been in. After a restore they go on beyond it.
    pub term: u64,
}

/// Keeps the high-water mark apart from the data disk, twice over. The *volatile* mark is in memory that
/// outlives the process but not the machine: it may be forgotten, but is never older than the last. The
/// *durable* mark is on a second device, which may have been rolled back like any other.
pub trait HighWater: Send + Sync {
    /// The volatile mark, if it is still known.
    fn get(&self) -> Option<WalWriteId>;

    /// Whether there is a device for a durable mark.
    fn has_device(&self) -> bool;

    /// The durable mark, unless it is missing or damaged.
    fn synced(&self) -> Option<Mark>;

    /// Replaces the volatile mark.
    fn raise(&self, write: WalWriteId) -> Result<(), KvError>;

    /// Replaces the durable mark, and returns once it would survive a power cut.
    fn sync(&self, mark: Mark) -> Result<(), KvError>;

    /// Whether the last [`HighWater::sync`] took longer than handing work to another thread does.
    fn is_slow(&self) -> bool;

    /// A time that the server keeps beside the volatile mark, on the same terms.
    fn time(&self) -> Option<Time>;

    /// The same time, as it is kept beside the durable mark.
    fn synced_time(&self) -> Option<Time>;

    /// Replaces both times, and returns once the durable one would survive a power cut.
    fn raise_time(&self, time: Time) -> Result<(), KvError>;

    /// The newer of the settings that are kept beside the two marks.
    fn trust(&self) -> Trust;

    /// Replaces both settings, and returns once the durable one would survive a power cut.
    fn set_trust(&self, trust: Trust) -> Result<(), KvError>;
}
