//! Whether all readers of a snapshot saw one state of its source, from during the call that made it.
//!
//! Files move in the order of their names, so a state is the number that have moved.

use std::collections::BTreeSet;

use tidewater_lab::history::{Answer, Op, Outcome, Record};

use crate::record::SnapshotRound;

pub fn check(SnapshotRound { writes, created, reads }: &SnapshotRound) -> Result<(), String> {
    let files: Vec<_> = writes
        .calls
        .iter()
        .filter_map(|call| match &call.op {
            Op::Save { path, data, .. } => Some((last_name(path), *data)),
            _ => None,
        })
        .collect();
    let moves = || writes.calls.iter().filter(|call| matches!(call.op, Op::Move { .. }));
    let fewest = moves().filter(|it| it.is_applied() && it.ended <= created.start).count();
    let most = moves().filter(|it| it.began < created.end).count();
    let explains = |moved: usize, read: &Record| {
        let shown =
            |dir: &str| if dir.ends_with("/to") { &files[..moved] } else { &files[moved..] };
        match (&read.op, &read.outcome) {
            (_, Outcome::RetryLater) => true,
            (Op::List { path, .. }, Outcome::Answered(_, Ok(Answer::Listing(listing)))) => {
                listing.keys().eq(shown(path).iter().map(|(name, _)| name))
            }
            (Op::Get { path }, Outcome::Answered(_, Ok(Answer::Data(data)))) => {
                let (dir, name) = path.rsplit_once('/').unwrap_or_default();
                shown(dir).iter().any(|file| file.0 == name && Some(file.1) == *data)
            }
            _ => false,
        }
    };
    let mut states: BTreeSet<_> = (fewest..=most).collect();
    for read in &reads.calls {
        let before = states.clone();
        states.retain(|&moved| explains(moved, read));
        if states.is_empty() {
            return Err(format!("{}: {before:?} files had moved, but {read}", writes.dir));
        }
    }
    reads.surprises.first().cloned().map_or(Ok(()), Err)
}

fn last_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewater_client::{No, RegionId, Time, User};

    use super::*;
    use crate::record::{Game, Round};

    fn round(calls: Vec<(&str, Result<Answer, No>)>) -> Round {
        let record = |(second, (op, answer)): (u64, (&str, _))| Record {
            client: 0,
            region: RegionId::PRIMARY,
            user: User::ROOT,
            op: op.into(),
            began: Duration::from_secs(second),
            ended: Duration::from_secs(second + 1),
            outcome: Outcome::Answered(Time::ZERO, answer),
        };
        Round {
            calls: (0..).zip(calls).map(record).collect(),
            ..Round::new(Game::Visit, "/d".into())
        }
    }

    #[test]
    fn it_takes_one_state_from_during_the_call_and_no_other() {
        let writes =
            ["put /d/from/0 1", "put /d/from/1 2", "mv /d/from/0 /d/to/0", "mv /d/from/1 /d/to/1"];
        let writes = round(writes.map(|op| (op, Ok(Answer::Done))).into());
        let Op::Save { data, .. } = writes.calls[0].op else { unreachable!() };
        let names = |names: &[&str]| {
            Ok(Answer::Listing(names.iter().map(|it| (it.to_string(), None)).collect()))
        };
        let is_right = |reads| {
            let created = Duration::from_secs(3)..Duration::from_secs(4);
            check(&SnapshotRound { writes: writes.clone(), created, reads: round(reads) }).is_ok()
        };
        let bytes = || Ok(Answer::Data(Some(data)));
        assert!(is_right(vec![
            ("ls /d/to", names(&["0"])),
            ("ls /d/from", names(&["1"])),
            ("get /d/to/0", bytes())
        ]));
        assert!(!is_right(vec![("ls /d/to", names(&[]))]), "older than the call");
        assert!(
            !is_right(vec![("ls /d/to", names(&["0"])), ("ls /d/from", names(&[]))]),
            "a file in neither"
        );
        assert!(!is_right(vec![("get /d/to/1", bytes())]), "another file's bytes");
        assert!(!is_right(vec![("get /d/to/0", Err(No::NotFound))]));
    }
}
