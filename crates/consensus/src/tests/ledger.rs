//! A machine for tests, which checks that all its replicas agree.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_protocol::{GroupId, Time};
use tidewater_store::{Fault, State};

use crate::Machine;
use crate::group::Loader;

/// What any replica has ever applied at each place of each group.
#[derive(Clone, Default)]
pub struct Witness(Arc<Mutex<BTreeMap<GroupId, Vec<Line>>>>);

type Line = (Bytes, Time);

/// Numbers its commands, and keeps each under its number.
pub struct Ledger {
    pub count: usize,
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
            Ok(Ledger { count: held.len(), group, witness: witness.clone() })
        })
    }

    pub fn lines(&self, group: GroupId) -> Vec<Bytes> {
        self.0.lock().get(&group).into_iter().flatten().map(|(line, _)| line.clone()).collect()
    }
}

pub fn lines(state: &dyn State) -> Result<Vec<Bytes>, Fault> {
    state.scan(&[], &[0xff]).map(|pair| Ok(pair?.1)).collect()
}

impl Machine for Ledger {
    type Output = usize;

    fn apply(
        &mut self,
        state: &mut dyn State,
        _: u64,
        now: &mut Time,
        command: &[u8],
    ) -> Result<usize, Fault> {
        let line = (Bytes::copy_from_slice(command), *now);
        let mut all = self.witness.0.lock();
        let applied = all.entry(self.group).or_default();
        if applied.len() == self.count {
            assert!(applied.last().is_none_or(|(_, last)| last < now), "log time stood still");
            applied.push(line.clone());
        }
        assert_eq!(applied[self.count], line, "{} forked at line {}", self.group, self.count);
        state.put(Bytes::copy_from_slice(&self.count.to_be_bytes()), line.0);
        self.count += 1;
        Ok(self.count)
    }
}
