//! The lists of the names of linked files, for those whose home this shard is. `rules/links.rs` decides what is in them.

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::link::{LinkId, LinkedNames};
use tidewater_protocol::read::Found;
use tidewater_protocol::txn::{Fact, Lock};
use tidewater_protocol::write::Mutation;
use tidewater_protocol::{Date, Entry, FileId, Time, Timed};

use super::{Shard, dirs};
use crate::Inspection;
use crate::table::Table;

const LINKS: Table<FileId, Links> = Table::new(b'=');

#[derive(Serialize, Deserialize)]
struct Links {
    names: LinkedNames,
    since: Time,
    ctime: Date,
}

/// How many names a list has, and the date of its last change, with the time of that.
pub fn count(state: &dyn State, id: LinkId) -> Result<Option<Timed<(u32, Date)>>, KvError> {
    let count = |it: Links| Timed { time: it.since, value: (it.names.len() as u32, it.ctime) };
    Ok(LINKS.get(state, &id.0)?.map(count))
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

    /// Whether `request` names a linked file that has a name in a directory with an intent. This shard decides such a request
    /// only if it has the list.
    pub(super) fn has_link_among_intents(
        &self,
        state: &dyn State,
        request: &Mutation,
    ) -> Result<bool, KvError> {
        for at in request.op.places().filter(|_| self.intents.len() > 0) {
            if let Some(Found { entry: Entry::File(file), .. }) =
                dirs::entry(state, at.dir.id, &at.name)?
                && let Some(id) = file.link
                && let Some(links) = LINKS.get(state, &id.0)?
                && links.names.iter().any(|&(dir, _)| self.intents.locks().any_name_in(dir))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

pub fn inspect(state: &dyn State, page: &mut Inspection) -> Result<(), KvError> {
    LINKS.inspect(state, page, |id, Links { names, since, .. }| {
        Ok(Some(Row::HardLinks { id: LinkId(id), names, since }))
    })
}

pin_tables!(LINKS);
