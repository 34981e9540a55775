//! Which replica set of a region holds each shard.
//!
//! A region begins with its shards dealt out in turn. Dealing them out again for one more set would move nearly all. So
//! a change of the number of sets moves only the shards that it must, and the map lists where each one then is.

use serde::{Deserialize, Serialize};

use crate::codec::Since;
use crate::{GroupId, ShardCount};

/// Says nothing while the shards are dealt out in turn. Otherwise it has a number of sets, and the set of each shard.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ShardSets(Option<Since<2, (u16, Vec<u16>)>>);

impl ShardSets {
    /// Which of so many `sets` holds `group`. The coordinator and the registry share the first with shard 0.
    pub fn of(&self, group: GroupId, sets: usize) -> usize {
        let GroupId::Shard(shard) = group else { return 0 };
        let table = self.0.as_deref().filter(|(count, _)| usize::from(*count) == sets);
        let listed = table.and_then(|(_, table)| table.get(usize::from(shard.0)));
        usize::from(*listed.unwrap_or(&shard.0)) % sets.max(1)
    }

    /// Where the shards are once `old` sets have become `new` ones. Each set keeps its lowest, up to its share.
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
        let is_in_turn = (0..).zip(&table).all(|(shard, &set)| usize::from(set) == shard % new);
        ShardSets((!is_in_turn).then(|| Since::in_base((new as u16, table))))
    }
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
