//! Raising a cluster's [`Level`], once all of its servers have been upgraded.
//!
//! # Why no server meets what it cannot read
//!
//! 1. All that a level adds is within a [`Since`](crate::codec::Since), which is neither logged nor stored below it.
//! 2. `admin finalize` asks every server in the map for its [`Release`]. If all know the level, each [marks](MarkLevel)
//!    its data with it, durably. An older release refuses to open that data.
//! 3. Only then does the registry log the map with the new level, and only if no server has been added meanwhile.
//! 4. An older release can still start on empty or restored disks. It stops when it hears of that map. A group that
//!    reaches it sooner has logged the level too, before anything that needs it, and it stops at that entry or row.

use serde::{Deserialize, Serialize};

use crate::call;
use crate::format::Level;

/// A build of the program.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    /// It knows this level and all before it.
    pub newest: Level,
    /// What people call it.
    pub name: String,
}

impl Release {
    /// This one.
    pub fn own() -> Release {
        Release { newest: Level::NEWEST, name: env!("CARGO_PKG_VERSION").into() }
    }
}

/// Asks a node of either kind what it runs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetRelease;
call!(GetRelease => Installed);

/// The reply to [`GetRelease`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Installed {
    /// What it runs.
    pub release: Release,
    /// The level that a release must know to open its data.
    pub marked: Level,
}

/// Has a node of either kind mark its data with a level, for good. The reply says why it has not.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarkLevel(pub Level);
call!(MarkLevel => Result<(), String>);
