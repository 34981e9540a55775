//! How long to pause before trying something again. Clients, dialing, repair and chores all use this.

use std::time::Duration;

/// Exponential backoff with jitter, which needs no state: each pause is a part of the wait so far.
#[derive(Debug, Clone, Copy)]
pub struct Backoff {
    /// The shortest pause, before jitter.
    pub min: Duration,
    /// The longest pause.
    pub max: Duration,
    /// A pause is the wait so far divided by this. So 1 doubles the wait each time, and 8 makes it at
    /// most an eighth longer than it had to be.
    pub divisor: u32,
}

impl Backoff {
    /// The pause for one who has `waited` since the first try. `random` takes off up to a half, so that
    /// those who failed together do not come back together.
    pub fn pause(&self, waited: Duration, random: u64) -> Duration {
        let pause = (waited / self.divisor).clamp(self.min, self.max);
        pause - pause * u32::from(random as u8) / 512
    }
}

#[test]
fn a_pause_is_a_part_of_the_wait_within_its_bounds() {
    let ms = Duration::from_millis;
    let backoff = Backoff { min: ms(10), max: ms(1000), divisor: 8 };
    assert_eq!([0, 800, 60_000].map(|it| backoff.pause(ms(it), 0)), [10, 100, 1000].map(ms));
    assert_eq!(backoff.pause(ms(800), 128), ms(75));
}
