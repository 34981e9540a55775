//! The writes that wait at the gate: a line for each user, the oldest write first. There is no clock in here.
//!
//! The lines take turns by deficit round robin: a write that costs three lets two turns pass after its own.

use std::collections::{BTreeMap, VecDeque};

use tidewater_protocol::{HashMap, Time};

/// A write's place: since when its client has been trying, and a number to break ties.
pub type Place = (Time, u64);

pub struct Lines<W> {
    /// With each write's cost. A line goes only at its turn, so it may be empty.
    by_uid: HashMap<u32, BTreeMap<Place, (u32, W)>>,
    /// Each uid, and how many turns it must let pass.
    turns: VecDeque<(u32, u32)>,
}

impl<W> Default for Lines<W> {
    fn default() -> Lines<W> {
        Lines { by_uid: HashMap::default(), turns: VecDeque::new() }
    }
}

impl<W> Lines<W> {
    pub fn has_writes_of(&self, uid: u32) -> bool {
        self.by_uid.get(&uid).is_some_and(|line| !line.is_empty())
    }

    /// Returns the user's youngest write, which may be this one, if the line would be longer than `max_len`.
    pub fn push(
        &mut self,
        uid: u32,
        place: Place,
        cost: u32,
        write: W,
        max_len: usize,
    ) -> Option<W> {
        let line = self.by_uid.entry(uid).or_insert_with(|| {
            self.turns.push_back((uid, 0));
            BTreeMap::new()
        });
        line.insert(place, (cost, write));
        (line.len() > max_len).then(|| line.pop_last())?.map(|(_, (_, youngest))| youngest)
    }

    pub fn remove(&mut self, uid: u32, place: Place) -> Option<W> {
        Some(self.by_uid.get_mut(&uid)?.remove(&place)?.1)
    }

    /// The write whose turn it is, and its user.
    pub fn pop(&mut self) -> Option<(u32, W)> {
        loop {
            let (uid, debt) = self.turns.pop_front()?;
            if debt > 0 {
                self.turns.push_back((uid, debt - 1));
                continue;
            }
            match self.by_uid.get_mut(&uid).and_then(BTreeMap::pop_first) {
                Some((_, (cost, write))) => {
                    self.turns.push_back((uid, cost - 1));
                    return Some((uid, write));
                }
                None => drop(self.by_uid.remove(&uid)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn users_take_turns_at_the_cost_of_their_writes() {
        let mut lines = Lines::default();
        for (number, cost) in (0..).zip([3, 3, 1, 1, 1, 1]) {
            lines.push(cost, (Time::ZERO, number), cost, (), 9);
        }
        let order = Vec::from_iter(std::iter::from_fn(|| Some(lines.pop()?.0)));
        assert_eq!(order, [3, 1, 1, 1, 3, 1]);
        assert!(lines.by_uid.is_empty());
    }

    #[test]
    fn an_older_write_takes_the_place_of_its_users_youngest() {
        let mut lines = Lines::default();
        let mut push = |uid, since| lines.push(uid, (Time(since), 0), 1, since, 2);
        let turned_away = [push(1, 5), push(1, 7), push(1, 8), push(1, 3), push(2, 9)];
        assert_eq!(turned_away, [None, None, Some(8), Some(7), None]);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| Some(lines.pop()?.1))), [3, 9, 5]);
    }
}
