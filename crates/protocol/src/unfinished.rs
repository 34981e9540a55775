//! Unfinished versions: bytes that were written for a name and could not be saved there.
//!
//! One is stored by a save with [`Onto::Unfinished`](crate::write::Onto::Unfinished). Its owner is its writer, and only
//! that user and root are ever told of it. No other read or write of the tree sees it.

use serde::{Deserialize, Serialize};

use crate::read::{Answer, Found, Scope};
use crate::volume::RegionHealth;
use crate::{Name, Redact, User, call};

/// The most that one name keeps. One more takes the place of the oldest of the user who has the most. A guess.
pub const MAX_PER_NAME: usize = 32;

/// They are purged early while less than one part in so many of a region's capacity is available. A guess.
const SHORT_BELOW: u64 = 32;

/// Reads the unfinished versions of a name that the caller may see. A directory that is removed is named by its handle.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListUnfinished {
    /// The directory.
    pub scope: Scope,
    /// The name.
    pub name: Name,
}
call!(ListUnfinished => Answer<UnfinishedVersions>);

/// The reply to [`ListUnfinished`], oldest first.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnfinishedVersions(pub Vec<Found>);

/// The shard has left out those of other users.
impl Redact for UnfinishedVersions {
    fn redact(&mut self, _: &User) {
        self.0.iter_mut().for_each(Found::hide_pieces);
    }
}

/// Whether any region is so full that unfinished versions must give way.
pub fn is_space_short(regions: &[RegionHealth]) -> bool {
    regions.iter().any(|it| it.available_bytes < it.capacity_bytes / SHORT_BELOW)
}

/// Whether `size` more bytes leave every region well clear of that, so that they would not be purged at once.
pub fn has_room_for(size: u64, regions: &[RegionHealth]) -> bool {
    let is_clear = |it: &RegionHealth| {
        it.available_bytes.saturating_sub(size) >= it.capacity_bytes / SHORT_BELOW * 3 / 2
    };
    regions.iter().all(is_clear)
}
