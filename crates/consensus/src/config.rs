//! What a host is started with.

use std::collections::BTreeMap;

use tidewater_protocol::transition::Ending;
use tidewater_protocol::{GroupId, NodeId};

use crate::Placement;

/// The settings of one host.
#[derive(Debug, Clone)]
pub struct Config {
    /// This node.
    pub node: NodeId,
    /// Where nodes listen, this one included. Others make themselves known when they call.
    pub addresses: BTreeMap<NodeId, String>,
    /// The members that each group was founded with, which must be the same on every founder at
    /// every start. A node that joins later needs none.
    pub founding: BTreeMap<GroupId, Placement>,
    /// Whether voters whose logs are all empty may begin at once. If not, they wait for
    /// [`Host::allow_founding`](crate::Host::allow_founding), since they may all have lost their disks.
    pub may_found: bool,
    /// Whether surveys wait for [`Host::hear_witnesses`](crate::Host::hear_witnesses).
    pub has_witnesses: bool,
    /// What it needs to know of changes of the primary region, past and to come.
    pub epoch: EpochConfig,
    /// The sizes of logs, flushes and the cache.
    pub limits: Limits,
}

/// An operator can end an *epoch*: cut all logs at one time, and give the groups other voters.
#[derive(Debug, Clone, Default)]
pub struct EpochConfig {
    /// How the earlier epochs ended, in order.
    pub endings: Vec<Ending>,
    /// The members that this one began with, unless it is the first.
    pub members: BTreeMap<GroupId, Placement>,
    /// Whether flushes wait for [`Host::raise_tide_mark`](crate::Host::raise_tide_mark), so that the logs can be cut.
    pub holds_flushes: bool,
    /// Whether it starts as after [`Host::fence`](crate::Host::fence).
    pub is_fenced: bool,
}

/// How much of a group's log is kept, and how state reaches the disk and other nodes.
#[derive(Debug, Clone, Copy)]
pub struct Limits {
    /// Entries kept although every member has them, for one that returns with a slightly old disk.
    pub min_log_entries: u64,
    /// Entries kept for a member that is away. If it misses more, it gets a snapshot. Unless a test
    /// sets this, the size of the node's log is the limit that is met first.
    pub max_log_entries: u64,
    /// States are flushed to the store when their changes reach this size, and twice a second.
    pub flush_bytes: usize,
    /// The largest piece of a snapshot.
    pub chunk_bytes: usize,
    /// How many pieces are sent for one pull, and so in one round trip, if the window has room.
    pub chunks_per_pull: usize,
    /// No more entries or snapshots are started toward a peer that has this much still to receive.
    pub window_bytes: usize,
    /// How much of the stored states is kept in memory.
    pub cache_bytes: u64,
    /// The driver applies this many entries itself, since waking another thread would cost more.
    pub inline_entries: usize,
}

impl Limits {
    /// How many of the largest appends fill a window.
    pub(crate) const APPENDS_PER_WINDOW: usize = 32;

    /// The most that one append carries, unless a single entry is larger.
    pub(crate) fn append_bytes(&self) -> usize {
        self.window_bytes / Self::APPENDS_PER_WINDOW
    }
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            min_log_entries: 256,
            max_log_entries: 1 << 24,
            flush_bytes: 4 << 20,
            chunk_bytes: 2 << 20,
            // They fill the window.
            chunks_per_pull: 4,
            // It fills a link of 50 MB/s and 150 ms.
            window_bytes: 8 << 20,
            cache_bytes: 64 << 20,
            inline_entries: 8,
        }
    }
}
