//! The lists of the names of linked files, for those whose home this shard is. `rules/links.rs` decides what is in them.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::link::{LinkId, LinkedNames};
use tidewater_protocol::txn::{Fact, Lock};
use tidewater_protocol::{Date, FileId, Time};

use super::Shard;
use crate::Inspection;
use crate::table::Table;

const LINKS: Table<FileId, Links> = Table::new(b'=');

#[derive(Serialize, Deserialize)]
struct Links {
    names: LinkedNames,
    since: Time,
    ctime: Date,
}

/// How many of a shard's last changes to lists are remembered. A guess: far more than it makes while the tide mark lags.
const MAX_RECENT: usize = 1024;

/// How many names a list has, and when that last changed.
type Count = Option<(u32, Date)>;

/// The time of each of the last changes, and the count before it. A list has no stored history, and a region reads at its
/// tide mark, which is a little behind its shards. No log entry depends on these, so they are only in memory.
#[derive(Default)]
pub struct RecentCounts(VecDeque<(LinkId, Time, Count)>);

/// They are no part of the state on which replicas agree.
impl std::fmt::Debug for RecentCounts {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("RecentCounts").finish_non_exhaustive()
    }
}

impl RecentCounts {
    /// Comes before a change at `time`.
    pub fn note(&mut self, state: &dyn State, id: LinkId, time: Time) -> Result<(), KvError> {
        if self.0.len() == MAX_RECENT {
            self.0.pop_front();
        }
        self.0.push_back((id, time, count(state, id)?));
        Ok(())
    }
}

fn count(state: &dyn State, id: LinkId) -> Result<Count, KvError> {
    Ok(LINKS.get(state, &id.0)?.map(|links| (links.names.len() as u32, links.ctime)))
}

pub fn fact(state: &dyn State, id: LinkId) -> Result<Option<Fact>, KvError> {
    Ok(LINKS.get(state, &id.0)?.map(|links| Fact::Links(id, links.names)))
}

pub fn set(state: &mut dyn State, since: Time, ctime: Date, id: LinkId, names: LinkedNames) {
    assert_ne!(names.len(), 1, "a file with one name is not linked");
    match names.is_empty() {
        true => LINKS.delete(state, &id.0),
        false => LINKS.put(state, &id.0, &Links { names, since, ctime }),
    }
}

impl Shard {
    /// When the intent was logged that may change the names of `id`, if there is one.
    pub fn intent_on_links(&self, id: LinkId) -> Option<Time> {
        self.intents.locks().on(&Lock::Links(id)).map(|held| held.since)
    }

    /// See [`CountLinks`](tidewater_protocol::link::CountLinks).
    pub fn count_links(&self, state: &dyn State, id: LinkId, at: Time) -> Result<Count, KvError> {
        let next = self.recent_counts.0.iter().find(|&&(of, time, _)| of == id && time > at);
        next.map_or_else(|| count(state, id), |&(.., before)| Ok(before))
    }
}

pub fn inspect(state: &dyn State, page: &mut Inspection) -> Result<(), KvError> {
    LINKS.inspect(state, page, |id, Links { names, since, .. }| {
        Ok(Some(Row::HardLinks { id: LinkId(id), names, since }))
    })
}

pin_tables!(LINKS);
