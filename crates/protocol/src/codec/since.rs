//! What a level of the stored formats has added.
//!
//! Only the encoding of such a value touches the thread-local, so other values cost what they did.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Serialize, Serializer};

use crate::RpcError;
use crate::format::Level;

/// A `T` that no release before `LEVEL` can read where it stands. It is encoded as the `T` alone.
///
/// Every new stored field, variant and table must hold one, or the tests of the formats fail. It can be made only with
/// a level that allows it. A metadata node also refuses to log it or to put it in a row any sooner.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub struct Since<const LEVEL: u16, T>(T);

thread_local! {
    static NEEDED: Cell<Level> = const { Cell::new(Level::FIRST) };
}

impl<const LEVEL: u16, T> Since<LEVEL, T> {
    /// `in_force` is the level of the place that the value is for: the map's, a group's or a disk's.
    pub fn new(in_force: Level, value: T) -> Result<Self, RpcError> {
        let needs = Level(LEVEL);
        if in_force >= needs { Ok(Since(value)) } else { Err(RpcError::NotFinalized { needs }) }
    }

    /// For a request, a command or the map, whose level is never below [`Level::BASE`]. Not for a row: an old log
    /// entry is applied at the level that its group had then.
    pub fn in_base(value: T) -> Self {
        const { assert!(LEVEL <= Level::BASE.0) };
        Since(value)
    }

    /// Another value for the same place.
    pub fn map<U>(self, convert: impl FnOnce(T) -> U) -> Since<LEVEL, U> {
        Since(convert(self.0))
    }

    /// The value itself.
    pub fn into_inner(self) -> T {
        self.0
    }
}

/// Runs `work`, and gives the highest level of any [`Since`] that it has encoded or measured.
#[inline]
pub fn level_needed_by<R>(work: impl FnOnce() -> R) -> (R, Level) {
    let outer = NEEDED.replace(Level::FIRST);
    let (result, needed) = (work(), NEEDED.get());
    NEEDED.set(outer.max(needed));
    (result, needed)
}

impl<const LEVEL: u16, T: Serialize> Serialize for Since<LEVEL, T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        NEEDED.set(NEEDED.get().max(Level(LEVEL)));
        self.0.serialize(to)
    }
}

impl<const LEVEL: u16, T> Deref for Since<LEVEL, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<const LEVEL: u16, T> DerefMut for Since<LEVEL, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

#[cfg(test)]
tidewater_formats::pin!(Wire: |samples| _ = samples.of::<Since<0, u8>>());
