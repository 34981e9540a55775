//! Which replica set of a region holds each shard.
//!
//! A region begins with its shards dealt out in turn, but for a lighter first set among many. Dealing them out again for one more set would move nearly all. So
//! a change of the number of sets moves only the shards that it must, and the map lists where each one then is.

use serde::{Deserialize, Serialize};

use crate::{GroupId, ShardCount};

/// The set of each shard, for one number of sets. With any other number the shards are dealt out in turn.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSets {
    sets: u16,
    table: Vec<u16>,
}

/// For every number of sets.
pub static IN_TURN: ShardSets = ShardSets { sets: 0, table: Vec::new() };

/// The coordinator and the registry count as one part in this many of all shards. At 2,000,000 calls a second they cost a voter
/// about as much as a twelfth do, and every transaction and tide mark waits for them (journal/the-first-set.md).
const PARTS_PER_COORDINATOR: usize = 8;

/// With fewer sets, the others would lose more room for reads than the first needs.
const MIN_SETS_TO_SPARE_FIRST: usize = 4;

impl ShardSets {
    /// Where the shards of a new region of so many `sets` are.
    pub fn founding(shards: ShardCount, sets: usize) -> ShardSets {
        if sets < MIN_SETS_TO_SPARE_FIRST {
            return IN_TURN.clone();
        }
        let (count, parts) = (shards.all().len(), PARTS_PER_COORDINATOR);
        let first = (count * (parts + 1).saturating_sub(sets) / (parts * sets)).max(1);
        let set_of = |shard: usize| match (shard / sets, shard % sets) {
            (turn, 0) if turn >= first => 1 + turn % (sets - 1),
            (_, set) => set,
        };
        ShardSets { sets: sets as u16, table: (0..count).map(|it| set_of(it) as u16).collect() }
    }

    /// Which of so many `sets` holds `group`. The coordinator and the registry share the first with shard 0.
    pub fn of(&self, group: GroupId, sets: usize) -> usize {
        let GroupId::Shard(shard) = group else { return 0 };
        let listed =
            self.table.get(usize::from(shard.0)).filter(|_| usize::from(self.sets) == sets);
        usize::from(*listed.unwrap_or(&shard.0)) % sets.max(1)
    }

    /// Where the shards are once `old` sets have become `new` ones. Each set keeps its lowest, up to its share,
    /// unless dealing them out in turn moves no more, as it does when the sets are doubled.
    pub fn resized(&self, shards: ShardCount, old: usize, new: usize) -> ShardSets {
        if old == new || new == 0 {
            return self.clone();
        }
        let count = shards.all().len();
        let mut room =
            Vec::from_iter((0..new).map(|set| count / new + usize::from(set < count % new)));
        let mut take_room = |set: usize| {
            room.get_mut(set).filter(|left| **left > 0).map(|left| *left -= 1).map(|()| set)
        };
        let kept = Vec::from_iter(shards.all().map(|it| take_room(self.of(it.into(), old))));
        let mut free = (0..new).flat_map(|set| std::iter::repeat_n(set, room[set]));
        let table = kept.into_iter().filter_map(|set| set.or_else(|| free.next()));
        let table = Vec::from_iter(table.map(|set| set as u16));
        let listed = ShardSets { sets: new as u16, table };
        let moves = |to: &&ShardSets| {
            shards.all().filter(|&it| self.of(it.into(), old) != to.of(it.into(), new)).count()
        };
        std::cmp::min_by_key(&IN_TURN, &listed, moves).clone()
    }
}

#[test]
fn the_first_of_many_sets_begins_with_fewer_shards() {
    let held = |count: u16, sets| {
        let (shards, mut held) = (ShardCount::try_from(count).unwrap(), vec![0; sets]);
        let placing = ShardSets::founding(shards, sets);
        shards.all().for_each(|it| held[placing.of(it.into(), sets)] += 1);
        assert!((0..sets).all(|set| placing.of(crate::ShardId(set as u16).into(), sets) == set));
        held
    };
    assert_eq!(held(256, 3), [86, 85, 85]);
    assert_eq!(held(256, 4), [40, 72, 72, 72]);
    assert_eq!(held(256, 6), [16, 48, 49, 49, 47, 47]);
    assert_eq!(held(256, 16)[..2], [1, 17]);
    assert_eq!(held(4, 4), [1; 4]);
}

#[test]
fn a_set_that_comes_or_goes_moves_only_its_share() {
    for count in [5u16, 256] {
        let shards = ShardCount::try_from(count).unwrap();
        let (mut placing, mut sets) = (ShardSets::default(), 4);
        for new in [5, 4, 2, 3, 5, 1, 2] {
            let next = placing.resized(shards, sets, new);
            let (mut held, mut moved) = (vec![0; new], 0);
            for group in shards.all().map(GroupId::Shard) {
                held[next.of(group, new)] += 1;
                moved += usize::from(next.of(group, new) != placing.of(group, sets));
            }
            let share = usize::from(count) / new;
            assert!(held.iter().all(|it| (share..=share + 1).contains(it)), "{held:?}");
            assert!(moved <= (usize::from(count) * sets.abs_diff(new)).div_ceil(sets.max(new)));
            assert_eq!(next.of(crate::ShardId(0).into(), new), 0);
            (placing, sets) = (next, new);
        }
    }
}
