//! What is slow?

use super::Level::{Down, Good, Risk, Warn};
use super::{Finding, Verdict};
use crate::region::Region;
use crate::sample::Sample;
use crate::traffic::Calls;

pub fn speed(sample: &Sample, regions: &[Region]) -> Verdict {
    let mut found = Vec::from_iter(intents(sample));
    if sample.leaderless() > 0 {
        found.push(Risk.says("Calls to groups with no leader are not being answered.".into()));
    }
    for region @ Region { name, calls, .. } in regions {
        found.extend(lag(region));
        found.extend(calls.iter().filter_map(|calls| waits(name, calls)));
        if calls.iter().any(|calls| calls.shed > 0) {
            found.push(Warn.says(format!("Nodes in {name} are overloaded, and turn calls away.")));
        }
    }
    Verdict::new(found, |worst| match worst {
        Down | Risk => "Something is stuck",
        Warn => "Some things are slow",
        Good => "Nothing is slow",
    })
}

fn lag(Region { name, lag_ms, is_lagging, .. }: &Region) -> Option<Finding> {
    let lag = format!("{name} is {} s behind the primary", (*lag_ms)? / 1000);
    is_lagging.then(|| Warn.says(format!("{lag}, so its writes wait or are refused.")))
}

fn waits(region: &str, calls: &Calls) -> Option<Finding> {
    let (kind, p99, bound) = (calls.kind, calls.p99_ms?, calls.bound_ms?);
    let waits = format!("the slowest 1% wait {p99:.0} ms, and the bound is {bound}");
    calls.is_slow.then(|| Warn.says(format!("{kind} in {region}: {waits}.")))
}

fn intents(sample: &Sample) -> Option<Finding> {
    let (age, group) = sample.status.overdue_intent()?;
    Some(Risk.says(format!("An intent on {group} has locked a name for {age:.0?}.")))
}
