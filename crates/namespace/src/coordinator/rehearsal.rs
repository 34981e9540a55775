//! Reading the rows that a command will read, as a [shard](crate::Shard::rehearse) does.

use tidewater_kv::{KvError, State};
use tidewater_protocol::txn::Fact;
use tidewater_protocol::write::Op;
use tidewater_protocol::{DirId, Entry, Time};

use super::decision::TALLIES;
use super::{Command, Coordinator, Prepared, dirs, ids, vacated};
use crate::level;

impl Command {
    /// See [`shard::Command::is_brief`](crate::shard::Command::is_brief).
    pub fn is_brief(&self) -> bool {
        matches!(self, Command::Decide { .. })
    }
}

impl Coordinator {
    /// Reads what `command` will read at about log time `now`. Returns whether that was all, unless writes have been lost.
    pub fn rehearse(
        &self,
        state: &dyn State,
        now: Time,
        command: &Command,
    ) -> Result<bool, KvError> {
        match command {
            Command::Decide { decide, .. } => {
                level::of(state)?;
                let mut is_all = !dirs::is_doubted(state)?;
                // The paths of one entry share their first steps.
                let mut steps = Vec::new();
                for prepared in decide.iter() {
                    is_all &= self.rehearse_decision(state, now, prepared, &mut steps)?;
                }
                steps.sort_unstable();
                steps.dedup();
                steps.into_iter().try_for_each(|dir| dirs::rehearse(state, dir))?;
                Ok(is_all)
            }
            Command::Prune => self.needs_pruning(state, now).map(|_| false),
            _ => Ok(false),
        }
    }

    fn rehearse_decision(
        &self,
        state: &dyn State,
        now: Time,
        Prepared { txn, reach, vote, .. }: &Prepared,
        steps: &mut Vec<DirId>,
    ) -> Result<bool, KvError> {
        let request = &txn.request;
        self.outcomes.recall(state, &request.id, now)?;
        steps.extend(request.dirs().flat_map(|dir| dir.relied_on().chain([dir.id])));
        let (mut meets_file, mut is_all) = (false, true);
        for fact in &vote.facts {
            match fact {
                Fact::Entry(parent, name, Entry::Directory(dir)) => {
                    steps.push(*dir);
                    dirs::child(state, *parent, name)?;
                    vacated::rehearse(state, *dir)?;
                    ids::floor(state)?;
                    is_all = false;
                }
                Fact::Entry(.., Entry::File(file)) => {
                    (meets_file, is_all) = (true, is_all && file.link.is_none());
                }
                Fact::NoDirectory(_) => is_all = false,
                _ => {}
            }
        }
        // Only the move of a file is in no checksum.
        let moves_file = meets_file && is_all && matches!(request.op, Op::Move { .. });
        for shard in reach.iter().filter(|_| !moves_file) {
            TALLIES.rehearse(state, &shard.0.into())?;
        }
        let is_plain = moves_file || matches!(request.op, Op::MakeDir { .. } | Op::Save { .. });
        Ok(is_all && is_plain && request.restoring.is_none())
    }
}
