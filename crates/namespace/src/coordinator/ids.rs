//! Never giving out a directory's id twice, without a row for every directory that was ever removed.
//!
//! A new id has its *day* of log time in its top 16 bits. A *floor* follows a day behind, and no id below it is given out
//! again. So a removed directory needs its row only until the floor has passed it. Ids of earlier releases are random
//! throughout. Their rows wait for the floor like any other, and no more of them are made.
//!
//! That leaves 32 random bits among the directories of one day and lineage. They are enough, since the tree is asked whether
//! an id is in use. But a tree that has lost writes does not know all that are. So for two days after that may have happened,
//! the day is drawn at random too.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Since;
use tidewater_protocol::format::Level;
use tidewater_protocol::{DirId, Time};

use super::dirs;
use crate::level;
use crate::table::{Cell, Table};

const CALENDAR: Cell<Since<2, Calendar>> = Table::new(b'c');

const DAY: Duration = Duration::from_hours(24);
const DAY_SHIFT: u32 = u64::BITS - u16::BITS;

/// The ids of snapshots begin here, after 157 years.
const DAYS: u64 = DirId::SNAPSHOTS.0 >> DAY_SHIFT;

/// How many rows one command passes over, as many as a rehearsal fetches.
const ROWS_PER_SWEEP: usize = 64;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Calendar {
    day: u64,
    /// No removed directory has a row below this id.
    swept_to: u64,
}

impl Calendar {
    fn load(state: &dyn State) -> Result<Calendar, KvError> {
        Ok(CALENDAR.get(state, &())?.map(Since::into_inner).unwrap_or_default())
    }

    /// An id may have been chosen just before its day ended, and be decided just after.
    fn floor(self) -> DirId {
        DirId(self.day.saturating_sub(1) << DAY_SHIFT)
    }
}

fn day_of(time: Time) -> u64 {
    (time.since(Time::ZERO).as_secs() / DAY.as_secs()).min(DAYS - 1)
}

/// Every id below this counts as used.
pub fn floor(state: &dyn State) -> Result<DirId, KvError> {
    Ok(Calendar::load(state)?.floor())
}

/// An id for a new directory, with the lineage of `random` and most of its other bits.
pub fn choose(state: &dyn State, random: DirId) -> Result<DirId, KvError> {
    let (today, broke) = (Calendar::load(state)?.day, dirs::all_paths_broke(state)?);
    let day = match broke > Time::ZERO && today <= day_of(broke) + 1 {
        true => today + (random.0 >> DAY_SHIFT) % (DAYS - today),
        false => today,
    };
    dirs::unused_id(state, DirId(day << DAY_SHIFT | random.0 & (u64::MAX >> u16::BITS)))
}

/// Whether [`prune`] has anything to do.
pub fn needs_pruning(state: &dyn State, now: Time) -> Result<bool, KvError> {
    let calendar = Calendar::load(state)?;
    let has_sweep = calendar.swept_to < calendar.floor().0;
    if has_sweep {
        // This is what a rehearsal of the command must read.
        dirs::rows_from(state, DirId(calendar.swept_to)).next().transpose()?;
    }
    Ok((has_sweep || calendar.day < day_of(now)) && level::of(state)? >= Level(2))
}

/// Follows the day, and drops a batch of the rows of removed directories that the floor has passed.
pub fn prune(state: &mut dyn State, now: Time) -> Result<(), KvError> {
    let Ok(row) = Since::<2, _>::new(level::of(state)?, ()) else { return Ok(()) };
    if !needs_pruning(state, now)? {
        return Ok(());
    }
    let mut calendar = Calendar::load(state)?;
    calendar.day = calendar.day.max(day_of(now));
    let is_passed =
        |row: &Result<(DirId, _), _>| !matches!(row, Ok((id, _)) if *id >= calendar.floor());
    let rows = dirs::rows_from(state, DirId(calendar.swept_to)).take_while(is_passed);
    let rows: Vec<_> = rows.take(ROWS_PER_SWEEP).collect::<Result<_, _>>()?;
    calendar.swept_to =
        rows.get(ROWS_PER_SWEEP - 1).map_or(calendar.floor().0, |(last, _)| last.0 + 1);
    let removed = rows.into_iter().filter(|&(_, is_removed)| is_removed);
    removed.for_each(|(id, _)| dirs::forget(state, id));
    CALENDAR.put(state, &(), &row.map(|()| calendar));
    Ok(())
}

pin_tables!(CALENDAR);
