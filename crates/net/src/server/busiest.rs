//! Counts the last seconds' calls or bytes by user, machine and directory, in bounded memory.
//!
//! Each thread has a Misra-Gries summary of each, for each second. So a call shares no cache line with another thread's.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hash::Hash;
use std::net::IpAddr;
use std::time::Duration;

use parking_lot::Mutex;
use thread_local::ThreadLocal;
use tidewater_protocol::busiest::{Busiest, CallCounts};
use tidewater_protocol::{DirId, HashMap};
use tokio::time::Instant;

/// How many seconds are kept, the present one included. A guess at what an operator means by now.
const SECONDS: usize = 4;

/// A summary holds twice as many keys at most, and a reply this many of each kind.
const KEYS: usize = 256;

/// Who has kept a server busy lately.
pub struct CallerCounts {
    started: Instant,
    threads: ThreadLocal<Mutex<[Second; SECONDS]>>,
}

#[derive(Clone, Default)]
struct Second {
    number: u64,
    all: CallCounts,
    users: Summary<u32>,
    machines: Summary<IpAddr>,
    directories: Summary<DirId>,
}

impl Default for CallerCounts {
    fn default() -> CallerCounts {
        CallerCounts { started: Instant::now(), threads: ThreadLocal::new() }
    }
}

impl CallerCounts {
    /// Counts a call for its user and its machine, as far as those are known, and for each of its directories.
    pub fn count(
        &self,
        now: Instant,
        call: CallCounts,
        (uid, machine): (Option<u32>, Option<IpAddr>),
        dirs: impl Iterator<Item = DirId>,
    ) {
        let number = (now - self.started).as_secs();
        let second = &mut self.threads.get_or_default().lock()[number as usize % SECONDS];
        if second.number != number {
            *second = Second { number, ..Second::default() };
        }
        second.all += call;
        uid.into_iter().for_each(|it| second.users.count(it, call));
        machine.into_iter().for_each(|it| second.machines.count(it, call));
        dirs.for_each(|it| second.directories.count(it, call));
    }

    /// The counts of the last few seconds.
    pub fn busiest(&self) -> Busiest {
        let uptime = self.started.elapsed();
        let first = (uptime.as_secs() + 1).saturating_sub(SECONDS as u64);
        let seconds = self.threads.iter().flat_map(|thread| thread.lock().clone());
        let seconds = Vec::from_iter(seconds.filter(|it| it.number >= first));
        let mut all = CallCounts::default();
        seconds.iter().for_each(|it| all += it.all);
        let machines = highest(seconds.iter().map(|it| &it.machines)).into_iter();
        Busiest {
            window: uptime - Duration::from_secs(first),
            all,
            users: highest(seconds.iter().map(|it| &it.users)),
            machines: machines
                .map(|(it, counts)| (it.to_canonical().to_string(), counts))
                .collect(),
            directories: highest(seconds.iter().map(|it| &it.directories)),
        }
    }
}

/// For each key a weight, which decides whether it stays, and its calls since it was taken in.
#[derive(Clone)]
struct Summary<K>(HashMap<K, (u64, CallCounts)>);

impl<K> Default for Summary<K> {
    fn default() -> Self {
        Summary(HashMap::default())
    }
}

impl<K: Eq + Hash> Summary<K> {
    fn count(&mut self, key: K, call: CallCounts) {
        let (weight, counts) = self.0.entry(key).or_default();
        *weight += call.weight();
        *counts += call;
        if self.0.len() == 2 * KEYS {
            // More than `KEYS` keys lose the median, so no key ever loses more than one part in `KEYS` of all weight.
            let mut weights = Vec::from_iter(self.0.values().map(|it| it.0));
            let median = *weights.select_nth_unstable(KEYS - 1).1;
            self.0.retain(|_, (weight, _)| {
                *weight = weight.saturating_sub(median);
                *weight > 0
            });
        }
    }
}

fn highest<'a, K: Copy + Ord + 'a>(
    summaries: impl Iterator<Item = &'a Summary<K>>,
) -> Vec<(K, CallCounts)> {
    let mut sums = BTreeMap::<K, CallCounts>::new();
    for (&key, &(_, counts)) in summaries.flat_map(|it| &it.0) {
        *sums.entry(key).or_default() += counts;
    }
    let mut sums = Vec::from_iter(sums);
    sums.sort_by_key(|(_, counts)| Reverse(counts.weight()));
    sums.truncate(KEYS);
    sums
}

#[test]
fn a_busy_key_that_comes_late_is_found_among_a_million_in_bounded_memory() {
    let (mut summary, call) = (Summary::default(), CallCounts::READ);
    (0..1_000_000).for_each(|n| summary.count(1 + n % 500, call));
    for n in 0..1_000_000 {
        summary.count(if n % 20 == 0 { 0 } else { 1000 + n }, call);
        assert!(summary.0.len() < 2 * KEYS);
    }
    let (key, CallCounts { calls, .. }) = highest([&summary].into_iter())[0];
    assert!(
        key == 0 && (50_000 - 2_000_000 / KEYS as u64..=50_000).contains(&calls),
        "{key}: {calls}"
    );
}
