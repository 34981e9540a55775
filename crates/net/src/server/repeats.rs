//! Recognises frames that a connection has carried before.

/// The ids seen lately on one connection, where they rise unless frames are repeated or reordered.
///
/// If a call ran twice, the copy could be answered `Busy` while the original took effect, and the
/// caller would take that for proof that nothing had happened.
#[derive(Default)]
pub struct Repeats {
    highest: u64,
    /// Bit `n` is set if `highest - n` was seen.
    seen: u128,
}

impl Repeats {
    /// Notes an id, and says whether it is certainly new.
    pub fn is_new(&mut self, id: u64) -> bool {
        let shifted = |bits: u128, by: u64| bits.unbounded_shl(by.try_into().unwrap_or(u32::MAX));
        if id > self.highest {
            self.seen = shifted(self.seen, id - self.highest);
            self.highest = id;
        }
        let unseen = shifted(1, self.highest - id) & !self.seen;
        self.seen |= unseen;
        unseen != 0
    }
}

#[test]
fn late_frames_pass_once_and_very_late_ones_never() {
    let mut repeats = Repeats::default();
    let ids = [1, 1, 3, 2, 3, 2, 200, 73, 72, 73, u64::MAX, 200, u64::MAX];
    let passed: Vec<_> = ids.into_iter().filter(|&id| repeats.is_new(id)).collect();
    assert_eq!(passed, [1, 3, 2, 200, 73, u64::MAX]);
}
