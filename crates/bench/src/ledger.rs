//! What one job has made, and where each thing must be.
//!
//! A call takes its item out of the ledger, so no two calls ever touch the same one, and every
//! definite no is a wrong answer. An item whose fate is unknown is left alone until the audit.

use std::collections::VecDeque;

use tidewater_client::{Id, Stat, Time};

use crate::fault::{Checked, Fault};
use crate::pattern::Mark;

/// A name that is used for one thing only, in one of the run's directories.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Spot {
    pub directory: usize,
    pub job: usize,
    pub serial: u64,
}

/// A file or an empty directory.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Item {
    pub spot: Spot,
    pub id: Id,
    /// None for a directory.
    pub mark: Option<Mark>,
    /// When it got to its spot.
    pub since: Time,
}

impl Item {
    pub fn check_id(&self, id: Id, path: &str) -> Checked {
        if id == self.id {
            return Ok(());
        }
        Err(Fault::Wrong(format!("{path}: was made as {:?}, but is {id:?}", self.id)))
    }

    pub fn check(&self, stat: &Stat, path: &str) -> Checked {
        self.check_id(stat.id, path)?;
        self.mark.map_or(Ok(()), |mark| mark.check(stat, path))
    }
}

/// A write whose outcome is unknown.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Doubt {
    /// Something may have been made or removed there.
    Maybe(Spot),
    /// The item is where it was or at that spot: never at both, or at neither.
    Either(Item, Spot),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pool {
    /// Files in the job's own directories.
    Own,
    /// Files that it has moved to shared directories.
    Shared,
    /// Its empty directories.
    Directories,
}

#[derive(Default)]
pub(crate) struct Ledger {
    /// Each is oldest first.
    pools: [VecDeque<Item>; 3],
    pub doubts: Vec<Doubt>,
}

impl Ledger {
    pub fn pool(&mut self, pool: Pool) -> &mut VecDeque<Item> {
        &mut self.pools[pool as usize]
    }

    /// The pool of files to take from, so that neither runs dry.
    pub fn fuller(&mut self) -> Pool {
        let own = self.pool(Pool::Own).len();
        if own > self.pool(Pool::Shared).len() { Pool::Own } else { Pool::Shared }
    }

    pub fn items(&self) -> impl DoubleEndedIterator<Item = &Item> {
        self.pools.iter().flatten()
    }
}
