//! Noticing an old disk that its high-water mark takes for current.
//!
//! The mark belongs to a machine. If the node has since run on another, or the machine has gone back
//! to a snapshot of its memory, the mark still fits. Only the other voters can tell. So each node
//! numbers the writes of its log, across processes, with a *serial*. Voters store the highest that
//! they have heard from each other, and every envelope tells its receiver which that is. A process
//! that started below it is on an old disk, and all its replicas become unproven.
//!
//! Voters pass on to each other when a node has begun on another log, so all that helped to prove it there
//! know of that. A replica is counted only once its process has heard from most voters, and so from one of
//! those.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_protocol::NodeId;

/// A log that may be old skips this many serials, to pass those that were written and never heard of.
const SKIPPED_SERIALS: u64 = 1 << 32;

/// A serial, and the process that wrote it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Serial {
    pub boot: u64,
    pub number: u64,
}

/// What the header of the log stores.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct StoredSerials {
    own: u64,
    heard: BTreeMap<NodeId, Serial>,
}

impl StoredSerials {
    pub fn own(&self) -> u64 {
        self.own
    }
}

pub struct Serials {
    boot: u64,
    latest: StoredSerials,
    /// The highest that is known of earlier processes.
    inherited: u64,
    /// This node's, as last synced.
    synced: u64,
    /// Whether they must be written now, and not only along with something else.
    pub is_write_due: bool,
}

impl Serials {
    /// `marked` is the serial of the durable high-water mark. Later marks must be above it.
    pub fn new(boot: u64, mut latest: StoredSerials, is_whole: bool, marked: u64) -> Serials {
        let inherited = latest.own;
        if !is_whole {
            latest.own = inherited.max(marked).saturating_add(SKIPPED_SERIALS);
        }
        Serials { boot, latest, inherited, synced: inherited, is_write_due: false }
    }

    pub fn synced(&self) -> u64 {
        self.synced
    }

    pub fn heard_of(&self, node: NodeId) -> Option<Serial> {
        self.latest.heard.get(&node).copied()
    }

    /// Takes in what a peer has heard of this node, and says whether this disk is older than that.
    pub fn handle_echo(&mut self, Serial { boot, number }: Serial) -> bool {
        let is_old = boot != self.boot && number > self.inherited;
        if is_old {
            self.latest.own = self.latest.own.max(number.saturating_add(SKIPPED_SERIALS));
            (self.inherited, self.is_write_due) = (number, true);
        }
        is_old
    }

    pub fn handle_serial(&mut self, from: NodeId, serial: Serial) {
        let known = self.heard_of(from);
        if known.is_none_or(|known| serial.number > known.number) {
            self.is_write_due |= known.is_none_or(|known| known.boot != serial.boot);
            self.latest.heard.insert(from, serial);
        }
    }

    /// Takes in what another voter has heard from `node`, if that shows a skip. Lesser steps could be those
    /// of an old disk that has not had this node's echo.
    pub fn handle_hearsay(&mut self, node: NodeId, serial: Serial) {
        let known = self.heard_of(node).map_or(0, |known| known.number);
        if serial.number.saturating_sub(known) > SKIPPED_SERIALS / 2 {
            self.handle_serial(node, serial);
        }
    }

    /// What the next write of the log stores.
    pub fn take_write(&mut self) -> StoredSerials {
        self.latest.own = self.latest.own.saturating_add(1);
        self.is_write_due = false;
        self.latest.clone()
    }

    pub fn handle_written(&mut self, serial: u64) {
        self.synced = serial;
    }
}
