//! Which snapshots a node may pull, when its disk has no room for all its states twice.
//!
//! A state is erased only once its successor is whole and synced, since until then it may be the last copy.
//! So the groups take turns, in *waves*: some are replaced, their old states are erased, and the store gives
//! the room back before the next begin. The groups of a wave are neighbours in the store, which then has to
//! rewrite only that part of itself.

use std::collections::BTreeMap;

use tidewater_kv::Room;
use tidewater_protocol::GroupId;

use crate::layout::state_prefix;

/// The states of a wave take this share of the free room. The store's compactions have the rest. A guess.
const WAVE_SHARE: u64 = 3;

/// With less room than this, and than half of the store, a snapshot would only fill the disk and stop the
/// node. It is what the store's journal can grow by.
const RESERVE_BYTES: u64 = 128 << 20;

/// A group holds up no others once no leader has offered it a snapshot for this long. Five seconds are a guess.
const TURN_TICKS: u64 = 100;

#[derive(Default)]
pub struct Pacing {
    /// The groups that are offered a snapshot, by their numbers, which are in the order of their keys.
    turns: BTreeMap<u32, Turn>,
    stage: Stage,
}

struct Turn {
    offered_at: u64,
    has_begun: bool,
}

#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The last process may have left room to be given back.
    #[default]
    Unknown,
    Between,
    /// The numbers of the first and the last group that have begun.
    Wave(u32, u32),
    Reclaiming,
}

impl Pacing {
    /// Notes that a group's state is to be replaced, and whether that has begun.
    pub fn note(&mut self, group: GroupId, tick: u64, has_begun: bool) {
        self.turns.insert(group.number(), Turn { offered_at: tick, has_begun });
    }

    pub fn forget(&mut self, group: GroupId) {
        self.turns.remove(&group.number());
    }

    /// Whether `group` may begin to pull, in which case it must. One that has not been noted has no state.
    pub fn admit(&mut self, group: GroupId, tick: u64, room: &Room) -> bool {
        let (number, is_full) =
            (group.number(), room.free_bytes < RESERVE_BYTES.min(room.held_bytes / 2));
        if !room.is_short() || !self.turns.contains_key(&number) {
            return !is_full;
        }
        let (first, last) = match self.stage {
            Stage::Unknown => {
                self.stage = Stage::Wave(number, number);
                return false;
            }
            Stage::Between => (number, number),
            Stage::Wave(first, last) => (first.min(number), last.max(number)),
            Stage::Reclaiming => return false,
        };
        let next = self.live_turns(tick).next().map_or(first, |(&next, _)| next.min(first));
        let key =
            |number, generation| Some(state_prefix(GroupId::from_number(number)?, generation));
        let keys = key(next, 0).zip(key(last, u32::MAX)).unwrap_or_default();
        // The first of a wave goes ahead whatever its size, or it never would.
        let fits = (self.stage == Stage::Between && next == number)
            || room.bytes_between(&keys.0, &keys.1) <= room.free_bytes / WAVE_SHARE;
        if fits && !is_full {
            self.stage = Stage::Wave(first, last);
        }
        fits && !is_full
    }

    /// Whether the store must now give back the room of a wave. No old state may be left to erase.
    pub fn poll_reclaim(&mut self, tick: u64) -> bool {
        let is_due = matches!(self.stage, Stage::Wave(..))
            && !self.live_turns(tick).any(|(_, turn)| turn.has_begun);
        if is_due {
            self.stage = Stage::Reclaiming;
        }
        is_due
    }

    pub fn handle_reclaimed(&mut self) {
        self.stage = Stage::Between;
    }

    fn live_turns(&self, tick: u64) -> impl Iterator<Item = (&u32, &Turn)> {
        self.turns.iter().filter(move |(_, turn)| tick - turn.offered_at < TURN_TICKS)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::ShardId;

    use super::*;

    const STATE_BYTES: u64 = 100 << 20;

    fn shard(number: u16) -> GroupId {
        GroupId::Shard(ShardId(number))
    }

    /// Offers snapshots to some of ten states, on a disk with room for `spare` more. Returns those that begin.
    fn offer(pacing: &mut Pacing, shards: &[u16], tick: u64, spare: u64) -> Vec<u16> {
        let table = |it| (state_prefix(shard(it), 0)..=state_prefix(shard(it), 1), STATE_BYTES);
        let (free_bytes, held_bytes) = (spare * STATE_BYTES, 10 * STATE_BYTES);
        let room = Room {
            free_bytes,
            held_bytes,
            tables: (0..10).map(table).collect(),
            ..Room::default()
        };
        let begins = |&it: &u16| {
            pacing.note(shard(it), tick, false);
            let has_begun = pacing.admit(shard(it), tick, &room);
            pacing.note(shard(it), tick, has_begun);
            has_begun
        };
        shards.iter().copied().filter(begins).collect()
    }

    fn end_wave(pacing: &mut Pacing, installed: &[u16], tick: u64) {
        installed.iter().for_each(|&it| pacing.forget(shard(it)));
        assert!(pacing.poll_reclaim(tick) && !pacing.poll_reclaim(tick));
        assert_eq!(offer(pacing, &[9], tick, 19), [], "the room is not back yet");
        pacing.handle_reclaimed();
    }

    #[test]
    fn with_ample_room_all_states_are_replaced_at_once() {
        let mut pacing = Pacing::default();
        assert_eq!(offer(&mut pacing, &[7, 0, 9], 0, 20), [7, 0, 9]);
        assert!(!pacing.poll_reclaim(TURN_TICKS));
    }

    #[test]
    fn with_little_room_states_are_replaced_in_waves_of_neighbours() {
        let pacing = &mut Pacing::default();
        assert_eq!(offer(pacing, &[0], 0, 6), []);
        end_wave(pacing, &[], 0);

        assert_eq!(offer(pacing, &[5, 1, 2, 0, 3], 0, 6), [1, 0]);
        pacing.forget(shard(0));
        assert!(!pacing.poll_reclaim(0));
        assert_eq!(offer(pacing, &[2], 0, 6), [], "the old state still takes its room");
        end_wave(pacing, &[1], 0);

        assert_eq!(offer(pacing, &[2, 3], 0, 1), [], "the disk is full");
        assert_eq!(offer(pacing, &[3, 2], 0, 2), [2], "one goes ahead, though it is too large");
        end_wave(pacing, &[], TURN_TICKS);
        assert_eq!(offer(pacing, &[5], TURN_TICKS, 2), [5], "those before it have no leader");
    }
}
