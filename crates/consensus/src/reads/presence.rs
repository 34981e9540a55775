//! Whether a node's stances count at all. Those of a process that was paused may be out of date in two ways.
//!
//! * Its node may have run on another disk meanwhile, and acknowledged entries there. That disk has a later generation
//!   (`node/serials.rs`), and every majority has a voter that has heard of it.
//! * It still believes in the leader that it last heard, and may not have read the entries that wait in its sockets. So it
//!   is *drowsy* until its timers have had time to run out.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_protocol::NodeId;
use tokio::time::Instant;

use crate::links::{BEAT_TICKS, SILENCE_TICKS};

/// A longer gap between two ticks is a pause. A guess, above the stalls of a busy node.
const LONGEST_GAP: Duration = Duration::from_secs(1);

/// What a node says of itself along with its stances. The default is that of a release which says nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    pub is_drowsy: bool,
    /// Its own, and the latest that it has heard of each other voter.
    generations: BTreeMap<NodeId, u64>,
}

impl Presence {
    /// Whether this knows of a later disk of `node` than the one that gave `other`.
    pub fn supersedes(&self, node: NodeId, other: &Presence) -> bool {
        let own = other.generations.get(&node);
        own.is_some() && self.generations.get(&node) > own
    }
}

/// This node's presence, which its driver keeps and any thread reads.
#[derive(Debug, Default)]
pub struct OwnPresence(Mutex<Kept>);

#[derive(Debug, Default)]
struct Kept {
    presence: Presence,
    last_tick: Option<Instant>,
    drowsy_ticks: u64,
}

impl Kept {
    fn has_paused(&self) -> bool {
        self.last_tick.is_some_and(|last| last.elapsed() > LONGEST_GAP)
    }
}

impl OwnPresence {
    pub fn handle_tick(&self) {
        let kept = &mut *self.0.lock();
        kept.drowsy_ticks = match kept.has_paused() {
            true => SILENCE_TICKS + BEAT_TICKS,
            false => kept.drowsy_ticks.saturating_sub(1),
        };
        kept.last_tick = Some(Instant::now());
    }

    pub fn set_generations(&self, generations: BTreeMap<NodeId, u64>) {
        self.0.lock().presence.generations = generations;
    }

    pub fn read<R>(&self, read: impl FnOnce(&Presence) -> R) -> R {
        let kept = &mut *self.0.lock();
        kept.presence.is_drowsy = kept.drowsy_ticks > 0 || kept.has_paused();
        read(&kept.presence)
    }
}
