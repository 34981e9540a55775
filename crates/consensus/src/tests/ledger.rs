//! A machine for tests, which checks that all its replicas agree.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_kv::{KvError, State, Write};
use tidewater_protocol::{GroupId, Time};

use crate::Machine;
use crate::machine::Loader;

/// What any replica has ever applied at each place of each group.
#[derive(Clone, Default)]
pub struct Witness(Arc<Mutex<BTreeMap<GroupId, History>>>);

#[derive(Default)]
struct History {
    lines: Vec<Line>,
    /// The latest time at which any replica has shown all those lines and no more.
    shown: Time,
}

type Line = (Bytes, Time);

/// Numbers its commands, and keeps each under its number.
pub struct Ledger {
    pub count: usize,
    /// Whether its next entry meets a fault after it has written.
    pub is_doomed: bool,
    group: GroupId,
    witness: Witness,
}

impl Witness {
    /// Loads ledgers, and checks that each holds exactly a prefix of what has been applied.
    pub fn loader(&self) -> Loader<Ledger> {
        let witness = self.clone();
        Box::new(move |group, state| {
            let held = lines(state)?;
            let applied = witness.lines(group);
            assert!(applied.starts_with(&held), "{group} holds {held:?}, but applied {applied:?}");
            Ok(Ledger { count: held.len(), is_doomed: false, group, witness: witness.clone() })
        })
    }

    pub fn lines(&self, group: GroupId) -> Vec<Bytes> {
        let mut all = self.0.lock();
        all.entry(group).or_default().lines.iter().map(|(line, _)| line.clone()).collect()
    }

    /// The log time of the group's last line.
    pub fn last_time(&self, group: GroupId) -> Time {
        self.0.lock()[&group].lines.last().expect("it has a line").1
    }

    /// The witness of another history, which goes on from the first `count` lines of this one.
    pub fn up_to(&self, group: GroupId, count: usize) -> Witness {
        let lines = self.0.lock()[&group].lines[..count].to_vec();
        Witness(Arc::new(Mutex::new([(group, History { lines, shown: Time::ZERO })].into())))
    }

    /// A replica has shown `count` lines at `time`, so the next line must be later.
    pub fn note_shown(&self, group: GroupId, count: usize, time: Time) {
        let mut all = self.0.lock();
        let History { lines, shown } = all.entry(group).or_default();
        match lines.get(count) {
            Some((_, next)) => assert!(time < *next, "{group} hid line {count}"),
            None => *shown = time.max(*shown),
        }
    }
}

pub fn lines(state: &dyn State) -> Result<Vec<Bytes>, KvError> {
    state.scan(&[], &[0xff]).map(|pair| Ok(pair?.1)).collect()
}

impl Machine for Ledger {
    type Output = usize;
    type Command = Bytes;

    fn decode(_: GroupId, command: &[u8]) -> Result<Bytes, KvError> {
        Ok(Bytes::copy_from_slice(command))
    }

    /// A line that begins with a question mark reads the row that it names.
    fn rehearse(&self, state: &dyn State, _: Time, command: &Bytes) -> Result<bool, KvError> {
        if command.starts_with(b"?") {
            state.get(command)?;
        }
        Ok(true)
    }

    fn apply(
        &mut self,
        state: &mut dyn State,
        _: u64,
        now: &mut Time,
        command: Bytes,
    ) -> Result<usize, KvError> {
        self.rehearse(state, *now, &command)?;
        let line = (command, *now);
        let mut all = self.witness.0.lock();
        let History { lines: applied, shown } = all.entry(self.group).or_default();
        if applied.len() == self.count {
            assert!(applied.last().is_none_or(|(_, last)| last < now), "log time stood still");
            assert!(shown < now, "{} broke a seal", self.group);
            applied.push(line.clone());
        }
        assert_eq!(applied[self.count], line, "{} forked at line {}", self.group, self.count);
        state.write(&self.count.to_be_bytes(), Write::Put(&line.0));
        if self.is_doomed {
            return Err(KvError("the store cannot be read".into()));
        }
        self.count += 1;
        Ok(self.count)
    }
}
