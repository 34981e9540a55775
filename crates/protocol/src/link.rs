//! Hard links.
//!
//! Each name of a linked file is an entry of its own, which shares the stored bytes of the others. All have one inode and
//! the same attributes, and none can be changed in place. So a program cannot tell them from one file.
//! `namespace/rules/links.rs` keeps that true.

use serde::{Deserialize, Serialize};

use crate::{Date, DirId, FileId, Name, Place, ShardId, Time, Version, call};

/// The most names of one file. A change of its attributes is one transaction on all of them.
pub const MAX_LINKS: usize = 1000;

/// Names a set of linked entries, from its second name until only one is left. It opens nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LinkId(pub FileId);

impl LinkId {
    /// The shard that keeps the list of the names.
    pub fn home(self) -> ShardId {
        self.0.home()
    }
}

/// The names of a linked file.
pub type LinkedNames = Vec<(DirId, Name)>;

/// The file of which a save makes another name.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkSource {
    /// Where it is.
    pub at: Place,
    /// The version whose bytes the save has. With any other there, the outcome is [`Outdated`](crate::FsError::Outdated).
    pub version: Version,
}

/// Asks the home of a set of links how many names it has, and when that last changed. The reply is `None` once it has ended.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CountLinks {
    /// The set.
    pub link: LinkId,
    /// The highest time in any answer that the client has had.
    pub seen: Time,
}
call!(CountLinks => Option<(u32, Date)>);
