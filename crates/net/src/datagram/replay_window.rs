//! The sliding window of IPsec and DTLS, which lets each packet's number through once.

/// A packet that this many later ones have overtaken counts as lost.
const WIDTH: u64 = u128::BITS as u64;

#[derive(Default)]
pub struct ReplayWindow {
    highest: u64,
    /// Bit `n` stands for `highest - n`.
    seen: u128,
}

impl ReplayWindow {
    /// Ask only about a packet that has proved authentic, or a forgery could move the window.
    pub fn is_new(&mut self, number: u64) -> bool {
        if number > self.highest {
            let ahead = number - std::mem::replace(&mut self.highest, number);
            self.seen = if ahead < WIDTH { self.seen << ahead } else { 0 };
        }
        let age = self.highest - number;
        let is_new = age < WIDTH && self.seen & (1 << age) == 0;
        if is_new {
            self.seen |= 1 << age;
        }
        is_new
    }
}
