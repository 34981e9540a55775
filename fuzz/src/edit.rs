//! Damage to genuine bytes.

use bytes::Bytes;

use crate::Dice;

/// Replaces a few bytes with others.
pub struct Edit {
    at: usize,
    cut: usize,
    with: Vec<u8>,
}

impl Edit {
    pub fn draw(dice: &mut Dice) -> Edit {
        let (at, shape) = (dice.place(), usize::from(dice.byte()));
        // Most edits keep the length, since what follows them then still decodes.
        let (cut, added) = if shape < 128 { (1, 1) } else { (shape % 8, shape / 8 % 16) };
        Edit { at, cut, with: (0..added).map(|_| dice.byte()).collect() }
    }

    pub fn apply(&self, genuine: &[u8]) -> Bytes {
        let (before, after) = genuine.split_at(self.at % genuine.len().max(1));
        [before, &self.with, after.get(self.cut..).unwrap_or_default()].concat().into()
    }
}

/// Edits to some of the items in a stream, such as the frames that reach one machine.
pub struct Edits {
    planned: Vec<(usize, Edit)>,
    passed: usize,
}

impl Edits {
    /// Spends the rest of the dice on edits among the first so many items.
    pub fn draw(dice: &mut Dice, items: usize) -> Edits {
        let draw = || dice.has_more().then(|| (dice.place() % items, Edit::draw(dice)));
        Edits { planned: std::iter::from_fn(draw).collect(), passed: 0 }
    }

    /// Takes the next item of the stream.
    pub fn pass(&mut self, item: &mut Bytes) {
        for (_, edit) in self.planned.iter().filter(|(number, _)| *number == self.passed) {
            *item = edit.apply(item);
        }
        self.passed += 1;
    }
}
