//! Distributions.
//!
//! Sizes and the mix are not drawn at random, but spread evenly over their distribution. With a
//! skew over heavy tails, one lucky draw for the hottest file would otherwise decide a whole run.

use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::Zipf;
use serde::Deserialize;

/// 2^64 divided by the golden ratio.
const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

/// The `n`th point of a sequence of which any stretch covers all 64-bit numbers evenly. It begins in
/// the middle.
pub(crate) fn evenly(n: u64) -> u64 {
    n.wrapping_mul(GOLDEN).wrapping_add(1 << 63)
}

/// Derives an unrelated number for each `n` from `key`, as SplitMix64 does.
pub(crate) fn derive(key: u64, n: u64) -> u64 {
    let mut x = key.wrapping_add(evenly(n));
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct LogNormal {
    pub median: f64,
    p99: f64,
}

impl LogNormal {
    pub fn new((median, p99): (u64, u64)) -> LogNormal {
        LogNormal { median: median as f64, p99: p99 as f64 }
    }

    pub fn constant(value: u64) -> LogNormal {
        LogNormal::new((value, value))
    }

    pub fn is_valid(self) -> bool {
        self.median >= 1.0 && self.median <= self.p99 && self.p99.is_finite()
    }

    /// The `n`th of a sequence of values that has this distribution. The first is the median.
    pub fn nth(self, n: u64) -> u64 {
        if self.median == self.p99 {
            return self.median as u64;
        }
        let deviations = normal_quantile(evenly(n) as f64 / u64::MAX as f64);
        let ratio = (self.p99 / self.median).powf(deviations / normal_quantile(0.99));
        (self.median * ratio).round() as u64
    }
}

/// By the approximation with Tukey's lambda distribution, whose tails end at 4.91 deviations.
fn normal_quantile(p: f64) -> f64 {
    4.91 * (p.powf(0.14) - (1.0 - p).powf(0.14))
}

/// Picks ranks from zero up, the low ones more often.
pub(crate) struct Skew {
    zipf: Zipf<f64>,
    count: u64,
}

impl Skew {
    pub fn new(count: u64, exponent: f64) -> Skew {
        let count = count.max(1);
        Skew { zipf: Zipf::new(count as f64, exponent).expect("the workload was checked"), count }
    }

    pub fn pick(&self, dice: &mut SmallRng) -> u64 {
        (dice.sample(self.zipf) as u64).clamp(1, self.count) - 1
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn sizes_have_the_median_and_the_tail_that_were_asked_for() {
        let wanted = LogNormal { median: 4096.0, p99: 262_144.0 };
        let mut sizes: Vec<_> = (0..20_000).map(|n| wanted.nth(n) as f64).collect();
        sizes.sort_by(f64::total_cmp);
        // One standard deviation up is the 84.13th percentile.
        let one_up = wanted.median * (wanted.p99 / wanted.median).powf(1.0 / 2.3263);
        for (rank, size) in [(10_000, wanted.median), (16_826, one_up), (19_800, wanted.p99)] {
            assert!((sizes[rank] / size - 1.0).abs() < 0.02, "{} for {size}", sizes[rank]);
        }
    }

    #[test]
    fn the_first_rank_gets_its_share() {
        let dice = &mut SmallRng::seed_from_u64(1);
        for exponent in [0.0, 0.7, 0.99] {
            let skew = Skew::new(64, exponent);
            let share = 1.0 / (1..=64).map(|rank| f64::from(rank).powf(-exponent)).sum::<f64>();
            let picked = (0..200_000).filter(|_| skew.pick(dice) == 0).count() as f64 / 200_000.0;
            assert!((picked / share - 1.0).abs() < 0.05, "{picked} for {share}");
        }
    }
}
