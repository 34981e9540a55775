//! The lists of the names of linked files, for those whose home this shard is. `rules/links.rs` decides what is in them.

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
    pub fn count_links(
        &self,
        state: &dyn State,
        id: LinkId,
    ) -> Result<Option<(u32, Date)>, KvError> {
        Ok(LINKS.get(state, &id.0)?.map(|links| (links.names.len() as u32, links.ctime)))
    }
}

pub fn inspect(state: &dyn State, page: &mut Inspection) -> Result<(), KvError> {
    LINKS.inspect(state, page, |id, Links { names, since, .. }| {
        Ok(Some(Row::HardLinks { id: LinkId(id), names, since }))
    })
}

pin_tables!(LINKS);
