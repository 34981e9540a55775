//! Holds the steps on one directory's shared files against what versions, locks and claims promise.

use std::collections::BTreeSet;

use tidewater_protocol::RegionId;
use tidewater_protocol::lease::TERM;

use super::{Ending, Line, Step, Way};
use crate::check::Violation;

/// Checks steps whose times are all on one clock.
pub fn check(steps: &[Step]) -> Result<(), Violation> {
    Way::ALL.into_iter().try_for_each(|way| {
        let steps: Vec<_> = steps.iter().filter(|step| step.way == way).collect();
        let lines = steps.iter().filter_map(|step| step.lines()).max_by_key(|lines| lines.len());
        let lines = lines.unwrap_or_default();
        for step in &steps {
            alone(step, &steps, lines).map_err(|why| Violation(format!("{why}:\n  {step:?}")))?;
            for other in steps.iter().filter(|other| !std::ptr::eq(**other, *step)) {
                let violation = |why| Violation(format!("{why}:\n  {other:?}\n  {step:?}"));
                after(other, step, lines).map_err(violation)?;
            }
        }
        Ok(())
    })
}

/// What must hold of one step. `longest` is the most that any read found.
fn alone(step: &Step, all: &[&Step], longest: &[Line]) -> Result<(), &'static str> {
    let was_written = |line: &Line| {
        all.iter().any(
            |it| matches!(it.ending, Ending::Saved(own) | Ending::Unknown(own) if own == *line),
        )
    };
    let may_have_replaced = |it: &&Step| {
        matches!(it.ending, Ending::Saved(_) | Ending::Unknown(_))
            && it.during.start < step.during.end
    };
    match &step.ending {
        Ending::Gone if step.way == Way::Append || !all.iter().any(may_have_replaced) => {
            Err("a version that nobody replaced is gone")
        }
        Ending::Wrong(_) => Err("an answer is wrong"),
        Ending::Read(lines) if !longest.starts_with(lines) => Err("a line that was read is lost"),
        Ending::Read(lines) if BTreeSet::from_iter(lines).len() < lines.len() => {
            Err("a line is there twice")
        }
        Ending::Read(lines) if !lines.iter().all(was_written) => Err("a refused line was read"),
        _ => Ok(()),
    }
}

/// What must hold of `step`, given `earlier`.
fn after(earlier: &Step, step: &Step, longest: &[Line]) -> Result<(), &'static str> {
    if let (Some(first), Some(second)) = (&earlier.held, &step.held) {
        let could_run_out = earlier.during.start.min(step.during.start) + TERM;
        if first.contains(&second.start) && second.start < could_run_out {
            return Err("two clients held one lock or claim");
        }
    }
    let position = |line| longest.iter().position(|it| it == line).unwrap_or(usize::MAX);
    match (&earlier.ending, &step.ending) {
        _ if earlier.during.end >= step.during.start => Ok(()),
        (Ending::Saved(first), Ending::Saved(second)) if position(first) > position(second) => {
            Err("a saved line is lost, or comes after a later one")
        }
        _ if !step.must_see(earlier) => Ok(()),
        (Ending::Saved(_) | Ending::Exists | Ending::Read(_), Ending::Missing) => {
            Err("a file that exists is not listed")
        }
        (Ending::Saved(line), Ending::Read(lines)) if !lines.contains(line) => {
            Err("a saved line is lost")
        }
        (Ending::Read(before), Ending::Read(lines)) if lines.len() < before.len() => {
            Err("a read went back in time")
        }
        _ => Ok(()),
    }
}

impl Step {
    fn lines(&self) -> Option<&[Line]> {
        if let Ending::Read(lines) = &self.ending { Some(lines) } else { None }
    }

    /// Whether it must show what an `earlier` step did or saw. Another region may lag.
    fn must_see(&self, earlier: &Step) -> bool {
        let is_saved_here =
            matches!(earlier.ending, Ending::Saved(_)) && earlier.region == self.region;
        self.region == RegionId::FIRST || self.client == earlier.client || is_saved_here
    }
}

#[test]
fn each_broken_promise_is_named() {
    use std::time::Duration;

    use Ending::*;
    let [a, b] = [1, 2].map(|number| Line { number, padding: 0 });
    let at = Duration::from_secs;
    let judge = |endings: Vec<Ending>, held: Option<std::ops::Range<Duration>>| {
        let step = |(client, ending): (u32, _)| {
            let during = at(2 * u64::from(client))..at(2 * u64::from(client) + 1);
            Step {
                client,
                region: RegionId::FIRST,
                way: Way::Lock,
                during,
                held: held.clone(),
                ending,
            }
        };
        check(&Vec::from_iter((0..).zip(endings).map(step)))
            .err()
            .map(|it| it.0)
            .unwrap_or_default()
    };
    assert_eq!(judge(vec![Unknown(b), Saved(a), Read(vec![a]), Read(vec![a, b])], None), "");
    assert!(judge(vec![Failed, Failed], Some(at(0)..at(9))).starts_with("two clients"));
    for (endings, why) in [
        (vec![Ending::of_read(b"1:3..\n")], "an answer is wrong"),
        (vec![Unknown(a), Unknown(b), Read(vec![a]), Read(vec![b])], "a line that was read"),
        (vec![Saved(a), Read(vec![a, a])], "a line is there twice"),
        (vec![Failed, Read(vec![a])], "a refused line"),
        (vec![Saved(a), Saved(b), Read(vec![b, a])], "a saved line is lost, or"),
        (vec![Saved(a), Read(vec![])], "a saved line is lost:"),
        (vec![Exists, Missing], "a file that exists"),
        (vec![Unknown(a), Read(vec![a]), Read(vec![])], "a read went back"),
    ] {
        assert!(judge(endings, None).starts_with(why), "{why}");
    }
}
