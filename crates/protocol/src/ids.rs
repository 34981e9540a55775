//! Every kind of id, each its own type.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::block::hash;
use crate::{Time, codec};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($(#[$field:meta])* $raw:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name($(#[$field])* pub $raw);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{}({self})", stringify!($name))
            }
        }
    };
}

id! {
    /// A cluster. Drawn at random when it is founded.
    ClusterId(u64), "{:016x}"
}
id! {
    /// A region: its position in the cluster map.
    RegionId(u8), "{}"
}
id! {
    /// A server process. Never zero, and never reused.
    NodeId(u32), "{}"
}
id! {
    /// A shard of the directory tree.
    ShardId(u16), "{}"
}
id! {
    /// A directory. Never reused, and mostly drawn at random. To know it gives no rights.
    DirId(#[serde(with = "postcard::fixint::le")] u64), "{:016x}"
}
id! {
    /// One leader's spell at the head of the coordinator, named by the index of the log entry with
    /// which it took over.
    CoordinatorEpoch(u64), "{}"
}
id! {
    /// One life of one client. Drawn at random.
    ClientId(#[serde(with = "postcard::fixint::le")] u64), "{:016x}"
}
id! {
    /// One hold on one lock or claim. Drawn at random by its holder, and told to nobody else.
    LeaseId(#[serde(with = "postcard::fixint::le")] u64), "{:016x}"
}
id! {
    /// One attempt at building a snapshot, and the snapshot if that succeeds. Drawn at random, so that
    /// no restore from a backup has it used again.
    SnapshotId(#[serde(with = "postcard::fixint::le")] u64), "{:016x}"
}
id! {
    /// An ordered list of disks in each region.
    VolumeId(u32), "{}"
}
id! {
    /// One life of one disk. Drawn at random when it is found empty.
    DiskId(u64), "{:016x}"
}
id! {
    /// One credential: the serial number of its certificate. Drawn at random when it is issued.
    Serial(u64), "{:016x}"
}

/// A transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TxnId {
    /// The leadership that began it.
    pub leadership: CoordinatorEpoch,
    /// A number that is used once in that leadership.
    pub number: u64,
}

impl std::str::FromStr for ClusterId {
    type Err = std::num::ParseIntError;
    fn from_str(hex: &str) -> Result<ClusterId, Self::Err> {
        u64::from_str_radix(hex, 16).map(ClusterId)
    }
}

impl std::str::FromStr for Serial {
    type Err = &'static str;
    fn from_str(hex: &str) -> Result<Serial, Self::Err> {
        let number = u64::from_str_radix(hex, 16).ok().filter(|_| hex.len() == 16);
        number.map(Serial).ok_or("a serial is 16 hexadecimal digits")
    }
}

/// The first region, which is the primary of a new cluster.
impl Default for RegionId {
    fn default() -> RegionId {
        RegionId(0)
    }
}

impl RegionId {
    /// The primary of a new cluster. Only [`ClusterMap::primary`](crate::ClusterMap::primary) says which one is now.
    pub const FIRST: RegionId = RegionId(0);
}

impl DirId {
    /// The root directory.
    pub const ROOT: DirId = DirId(0);
}

/// How many shards a cluster has. Fixed when it is founded.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u16", into = "u16")]
pub struct ShardCount(u16);

impl ShardCount {
    /// The most shards that a cluster can have.
    pub const MAX: u16 = 4096;

    /// The shard that holds `dir` and its entries.
    pub fn of(self, dir: DirId) -> ShardId {
        ShardId(dir.lineage() % self.0)
    }

    /// Whether there is such a shard.
    pub fn contains(self, shard: ShardId) -> bool {
        shard.0 < self.0
    }

    /// Every shard.
    pub fn all(self) -> impl ExactSizeIterator<Item = ShardId> + Clone {
        (0..self.0).map(ShardId)
    }

    /// Every group: the shards, the coordinator and the registry.
    pub fn groups(self) -> impl Iterator<Item = GroupId> + Clone {
        self.all().map(GroupId::Shard).chain([GroupId::Coordinator, GroupId::Registry])
    }
}

impl TryFrom<u16> for ShardCount {
    type Error = String;
    fn try_from(count: u16) -> Result<Self, String> {
        match count {
            1..=Self::MAX => Ok(ShardCount(count)),
            _ => Err(format!("a cluster has 1 to {} shards, not {count}", Self::MAX)),
        }
    }
}

impl From<ShardCount> for u16 {
    fn from(count: ShardCount) -> u16 {
        count.0
    }
}

/// One replicated state machine.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum GroupId {
    /// Holds some of the directories.
    Shard(ShardId),
    /// Decides what involves several shards.
    Coordinator,
    /// Knows the nodes and the volumes.
    Registry,
}

impl GroupId {
    /// A small number for each group, without gaps, for keys and tables.
    pub fn number(self) -> u32 {
        match self {
            GroupId::Coordinator => 0,
            GroupId::Registry => 1,
            GroupId::Shard(shard) => u32::from(shard.0) + 2,
        }
    }

    /// The inverse of [`GroupId::number`].
    pub fn from_number(number: u32) -> Option<GroupId> {
        match number {
            0 => Some(GroupId::Coordinator),
            1 => Some(GroupId::Registry),
            _ => Some(GroupId::Shard(ShardId((number - 2).try_into().ok()?))),
        }
    }
}

impl From<ShardId> for GroupId {
    fn from(shard: ShardId) -> GroupId {
        GroupId::Shard(shard)
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            GroupId::Shard(shard) => write!(f, "shard {shard}"),
            GroupId::Coordinator => f.write_str("the coordinator"),
            GroupId::Registry => f.write_str("the registry"),
        }
    }
}

/// A file, minted by its writer and never reused: its birth in seconds of cluster time (six bytes),
/// its home shard (two) and eight random bytes. Ids sort by birth.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId(pub [u8; 16]);

impl FileId {
    /// Mints an id at cluster time `now`.
    pub fn new(home: ShardId, now: Time, random: u64) -> FileId {
        let born_s = u128::from(now.since(Time::ZERO).as_secs());
        FileId((born_s << 80 | u128::from(home.0) << 64 | u128::from(random)).to_be_bytes())
    }

    /// Mints an id for the state machines, which have no randomness. Nobody can guess it who does not
    /// know all of `unique`, and no writer has its key.
    pub fn derived(home: ShardId, now: Time, unique: &impl Serialize) -> FileId {
        FileId::new(home, now, hash(&codec::encode(&(now, unique))))
    }

    /// The shard that keeps the file's record, and alone decides that its blocks may be erased.
    pub fn home(self) -> ShardId {
        ShardId((u128::from_be_bytes(self.0) >> 64) as u16)
    }

    /// When the writer created the file, to the second.
    pub fn born(self) -> Time {
        Time::ZERO + Duration::from_secs((u128::from_be_bytes(self.0) >> 80) as u64)
    }

    /// The random part, which is a secret of those who may read the file.
    pub fn random(self) -> u64 {
        u128::from_be_bytes(self.0) as u64
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "FileId({self})")
    }
}

#[cfg(test)]
tidewater_formats::pin!(Wire, Metadata, Disk: |samples| {
    let born = Time::ZERO + Duration::from_secs(0x0102);
    samples.bytes("new file id", FileId::new(ShardId(0x0304), born, 0x0506).0);
});
