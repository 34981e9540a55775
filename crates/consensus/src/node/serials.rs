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
//!
//! A log that may be old skips to a later *generation* of serials. Until something relies on that log, its process tells only
//! the first serial of the generation, which no write has. So the echo of any other serial shows that writes were lost,
//! and a mistaken start on an empty disk does not make the right disk count as one that has lost any.
//!
//! A process that was only paused has met most voters long ago. So whoever has heard of a later generation of its node
//! ignores it, until it has had its echo and skipped past that.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Date, NodeId};

/// The serials of one generation. A log that may be old skips at least as many, to pass those that were written and never
/// heard of.
const SKIPPED_SERIALS: u64 = 1 << 32;

fn generation(number: u64) -> u64 {
    number / SKIPPED_SERIALS
}

fn skip_past(number: u64) -> u64 {
    (number.div_ceil(SKIPPED_SERIALS) + 1).saturating_mul(SKIPPED_SERIALS)
}

/// A serial, and the process that wrote it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Serial {
    pub boot: u64,
    pub number: u64,
}

impl Serial {
    fn is_of_a_write(&self) -> bool {
        !self.number.is_multiple_of(SKIPPED_SERIALS)
    }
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

/// What an echo has newly shown about this disk.
pub struct Echo {
    /// Another process of this node wrote what this disk lacks, and was relied on.
    pub shows_loss: bool,
    /// That process has gone beyond this one, so it may have run after this one was proven.
    pub is_ahead: bool,
}

pub struct Serials {
    /// The nonces that this process has gone by.
    boots: Vec<u64>,
    latest: StoredSerials,
    /// The last serial of a write that was relied on, for the peers that have since told only of a new generation.
    relied_on: BTreeMap<NodeId, Serial>,
    /// The highest that is known of earlier processes, and the highest that this log has or is known to have lost.
    inherited: u64,
    accounted_for: u64,
    /// This node's, as last synced.
    synced: u64,
    /// Whether they must be written now, and not only along with something else.
    pub is_write_due: bool,
    /// Whether [`Serials::take_generations`] has news.
    has_skipped: bool,
}

impl Serials {
    /// `marked` is the serial of the durable high-water mark. Later marks must be above it.
    pub fn new(boot: u64, mut latest: StoredSerials, is_whole: bool, marked: u64) -> Serials {
        let inherited = latest.own;
        if !is_whole {
            latest.own = skip_past(inherited.max(marked));
        } else if inherited == marked.saturating_add(1) {
            // The last write never got its mark, so nobody has heard of its serial. The first write takes that again, and so
            // stays within one of the mark however often the power goes between the two.
            latest.own = marked;
        }
        Serials {
            boots: vec![boot],
            latest,
            relied_on: BTreeMap::new(),
            inherited,
            accounted_for: inherited,
            synced: inherited,
            is_write_due: false,
            has_skipped: true,
        }
    }

    /// What this process tells others of its log.
    pub fn told(&self, is_relied_on: bool) -> u64 {
        if is_relied_on { self.synced } else { generation(self.synced) * SKIPPED_SERIALS }
    }

    pub fn heard_of(&self, node: NodeId) -> Option<Serial> {
        self.latest.heard.get(&node).copied()
    }

    /// The last write of `node` that was relied on, if [`Serials::heard_of`] hides it.
    pub fn relied_on(&self, node: NodeId) -> Option<Serial> {
        self.relied_on.get(&node).copied()
    }

    /// Whether `node` has begun a later generation than that of the process which tells `number`.
    pub fn is_superseded(&self, node: NodeId, number: u64) -> bool {
        self.heard_of(node).is_some_and(|heard| generation(heard.number) > generation(number))
    }

    /// The latest generation of each node, if any has changed since the last call.
    pub fn take_generations(&mut self, me: NodeId) -> Option<BTreeMap<NodeId, u64>> {
        let heard = self.latest.heard.iter().map(|(&node, serial)| (node, serial.number));
        let all = heard.chain([(me, self.latest.own)]).map(|(node, it)| (node, generation(it)));
        std::mem::take(&mut self.has_skipped).then(|| all.collect())
    }

    /// Takes in what a peer has heard of this node. It is nothing unless this disk is older than that, and that is news.
    pub fn handle_echo(&mut self, serial @ Serial { boot, number }: Serial) -> Option<Echo> {
        let shows_loss = serial.is_of_a_write() && number > self.accounted_for;
        if self.boots.contains(&boot) || !(shows_loss || number > self.inherited) {
            return None;
        }
        let is_ahead = number > self.latest.own;
        self.inherited = self.inherited.max(number);
        if shows_loss {
            self.accounted_for = number;
        }
        self.skip_past(number);
        Some(Echo { shows_loss, is_ahead })
    }

    /// The operator has given up whatever earlier processes wrote. The wall clock, in nanoseconds, is beyond all their serials.
    /// So a voter that returns with one of those does not stop the set again.
    pub fn disown_earlier(&mut self, wall: Date) {
        self.skip_past(u64::try_from(wall.0).unwrap_or(0));
        (self.inherited, self.accounted_for) = (self.latest.own, self.latest.own);
    }

    fn skip_past(&mut self, number: u64) {
        self.latest.own = self.latest.own.max(skip_past(number));
        (self.is_write_due, self.has_skipped) = (true, true);
    }

    pub fn add_boot(&mut self, boot: u64) {
        self.boots.push(boot);
    }

    pub fn handle_serial(&mut self, from: NodeId, serial: Serial) {
        let known = self.heard_of(from);
        if known.is_some_and(|known| serial.number <= known.number) {
            return;
        }
        let has_skipped = known.is_none_or(|it| generation(it.number) < generation(serial.number));
        self.has_skipped |= has_skipped;
        self.is_write_due |=
            has_skipped || known.is_some_and(|it| it.boot != serial.boot || !it.is_of_a_write());
        match serial.is_of_a_write() {
            true => _ = self.relied_on.remove(&from),
            false => {
                self.relied_on.extend(known.filter(Serial::is_of_a_write).map(|it| (from, it)))
            }
        }
        self.latest.heard.insert(from, serial);
    }

    /// Takes in what another voter has heard from `node`, if that shows a skip, and says whether it does. Lesser steps could be
    /// those of an old disk that has not had this node's echo.
    pub fn handle_hearsay(&mut self, node: NodeId, serial: Serial) -> bool {
        let known = self.heard_of(node).map_or(0, |known| known.number);
        let is_skip = generation(serial.number) > generation(known);
        if is_skip {
            self.handle_serial(node, serial);
        }
        is_skip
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
