//! When the calls of an open loop fall due: a Poisson process, whose rate a flood may raise for a while.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use tokio::time::Instant;

/// A stretch of the measured time in which the rate is multiplied.
#[derive(Debug, Clone, PartialEq)]
pub struct Flood {
    /// What it is multiplied by.
    pub factor: f64,
    /// When, counted from the end of the warm-up.
    pub during: Range<Duration>,
}

/// Yields the times, in order.
pub(crate) struct Arrivals {
    dice: SmallRng,
    last: Instant,
    /// The end and the rate of each stretch that is left, the latest first.
    stretches: Vec<(Instant, f64)>,
}

impl Arrivals {
    /// `rate` calls a second from `begin` to the end of the measured `window`.
    pub fn new(
        key: u64,
        rate: f64,
        flood: Option<&Flood>,
        (begin, window): (Instant, &Range<Instant>),
    ) -> Arrivals {
        let mut stretches = vec![(window.end, rate)];
        if let Some(Flood { factor, during }) = flood {
            stretches.push((window.start + during.end, rate * factor));
            stretches.push((window.start + during.start, rate));
        }
        Arrivals { dice: SmallRng::seed_from_u64(key), last: begin, stretches }
    }
}

impl Iterator for Arrivals {
    type Item = Instant;

    fn next(&mut self) -> Option<Instant> {
        loop {
            let &(end, rate) = self.stretches.last()?;
            let gap_s = self.dice.sample::<f64, _>(Exp1) / rate;
            if gap_s < (end - self.last).as_secs_f64() {
                self.last += Duration::from_secs_f64(gap_s);
                return Some(self.last);
            }
            // The process has no memory, so it can begin anew with each stretch.
            self.last = self.last.max(end);
            self.stretches.pop();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_multiplies_the_rate_while_it_lasts() {
        let (begin, second) = (Instant::now(), Duration::from_secs(1));
        let flood = Flood { factor: 3.0, during: second..3 * second };
        let window = begin + second..begin + 5 * second;
        let mut counts = [0.0; 5];
        for due in Arrivals::new(1, 10_000.0, Some(&flood), (begin, &window)) {
            counts[(due - begin).as_secs() as usize] += 1.0;
        }
        assert_eq!(counts.map(|count: f64| (count / 1e4).round()), [1.0, 1.0, 3.0, 3.0, 1.0]);
    }
}
