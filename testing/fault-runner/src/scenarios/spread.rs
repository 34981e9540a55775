//! The spread of some figure, such as a wait.

use hdrhistogram::Histogram;
use serde_json::{Value, json};

pub struct Spread(Histogram<u64>);

impl Default for Spread {
    fn default() -> Spread {
        Spread(Histogram::new(3).expect("3 digits are allowed"))
    }
}

impl FromIterator<u64> for Spread {
    fn from_iter<I: IntoIterator<Item = u64>>(values: I) -> Spread {
        let mut spread = Spread::default();
        values.into_iter().for_each(|value| spread.add(value));
        spread
    }
}

impl Spread {
    pub fn add(&mut self, value: u64) {
        self.0.record(value).expect("the histogram grows as needed");
    }

    pub fn summary(&self) -> Value {
        let [median, p99, max] = [0.5, 0.99, 1.0].map(|it| self.0.value_at_quantile(it));
        json!({"count": self.0.len(), "median": median, "p99": p99, "max": max})
    }
}
