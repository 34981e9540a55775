//! How many names a linked file had at a past time. A region reads at its tide mark, which is behind its shards.
//!
//! Each change of a list stores the count that it ends, and that is pruned with the rest of the history. The first format
//! level stored none, so the counts that ended at that level are unknown, as if they had been pruned.

use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Since;
use tidewater_protocol::format::Level;
use tidewater_protocol::link::LinkId;
use tidewater_protocol::{Date, FileId, Time, Timed};

use super::{Shard, links};
use crate::level;
use crate::table::{Cell, Table, due_keys};

/// The counts by when they ended, and the same keys by time.
const PAST_COUNTS: Table<(FileId, Time), Since<1, Version>> = Table::new(b'[');
const COUNTS_ENDED: Table<(Time, FileId), Since<1, ()>> = Table::new(b']');

/// When the last count that was pruned, or never stored, may have ended.
const COUNTS_PRUNED: Cell<Since<1, Time>> = Table::new(b'`');

/// How many names a list has and when that last changed, unless there is no such list.
type Count = Option<(u32, Date)>;

/// A count, with when it began.
type Version = Option<Timed<(u32, Date)>>;

/// Comes before a change at `time`.
pub fn note(state: &mut dyn State, id: LinkId, time: Time) -> Result<(), KvError> {
    if let Ok(stored) = Since::new(level::of(state)?, ()) {
        let version = links::count(state, id)?;
        COUNTS_ENDED.put(state, &(time, id.0), &stored);
        PAST_COUNTS.put(state, &(id.0, time), &stored.map(|()| version));
    }
    Ok(())
}

impl Shard {
    /// Comes when the shard has risen from the first level at `now`, before the command that has raised it.
    pub fn begin_counting_links(&self, state: &mut dyn State, now: Time) -> Result<(), KvError> {
        if let Ok(now) = Since::new(level::of(state)?, now) {
            COUNTS_PRUNED.put(state, &(), &now);
        }
        Ok(())
    }

    /// The count of time `at`, unless that has been forgotten. See [`CountLinks`](tidewater_protocol::link::CountLinks).
    pub fn count_links(
        &self,
        state: &dyn State,
        id: LinkId,
        at: Time,
    ) -> Result<Option<Count>, KvError> {
        let first = PAST_COUNTS.scan(state, &id.0, &Time(at.0.saturating_add(1))).next();
        let ended = first.transpose()?.map(|(_, version)| version.into_inner());
        let forgotten = match level::of(state)? {
            Level::FIRST => Time::MAX,
            _ => COUNTS_PRUNED.get(state, &())?.map_or(Time::ZERO, Since::into_inner),
        };
        Ok(match ended.clone().map_or_else(|| links::count(state, id), Ok)? {
            Some(Timed { time, value }) => (time <= at).then_some(Some(value)),
            None => (ended.is_some() || forgotten <= at).then_some(None),
        })
    }
}

pub fn any_ended_by(state: &dyn State, time: Time) -> Result<bool, KvError> {
    Ok(ended_by(state, time)?.next().transpose()?.is_some())
}

/// Drops a batch of the counts that ended by `time`.
pub fn prune(state: &mut dyn State, time: Time) -> Result<(), KvError> {
    let batch: Vec<_> = ended_by(state, time)?.collect::<Result<_, _>>()?;
    for (until, file) in batch {
        COUNTS_ENDED.delete(state, &(until, file));
        PAST_COUNTS.delete(state, &(file, until));
        if let Ok(until) = Since::new(level::of(state)?, until) {
            COUNTS_PRUNED.put(state, &(), &until);
        }
    }
    Ok(())
}

fn ended_by(
    state: &dyn State,
    time: Time,
) -> Result<impl Iterator<Item = Result<(Time, FileId), KvError>>, KvError> {
    let pruned = COUNTS_PRUNED.get(state, &())?.map_or(Time::ZERO, Since::into_inner);
    Ok(due_keys(COUNTS_ENDED.queue(state, &(), &pruned), move |ended| ended.0 <= time))
}

pin_tables!(PAST_COUNTS, COUNTS_ENDED, COUNTS_PRUNED);
