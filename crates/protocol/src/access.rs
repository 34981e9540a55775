//! Who is asking, and who owns what.

use serde::{Deserialize, Serialize};

/// The user on whose behalf a request is made.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct User {
    /// The user id.
    pub uid: u32,
    /// The group that new files get.
    pub gid: u32,
    /// The user's other groups.
    pub groups: Vec<u32>,
}

impl User {
    /// The user whom permissions do not stop.
    pub const ROOT: User = User { uid: 0, gid: 0, groups: Vec::new() };

    /// The most groups that a request may name, which is the most that Linux gives a process.
    pub const MAX_GROUPS: usize = 65_536;

    /// Whether this is root.
    pub fn is_root(&self) -> bool {
        self.uid == 0
    }

    /// Whether the user belongs to group `gid`.
    pub fn is_in(&self, gid: u32) -> bool {
        self.gid == gid || self.groups.contains(&gid)
    }
}

/// The owner and the permission bits of a file or directory, as in POSIX.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    /// The twelve permission bits.
    pub mode: u16,
    /// The owner.
    pub uid: u32,
    /// The group.
    pub gid: u32,
}

impl Access {
    /// Permission to read.
    pub const READ: u16 = 4;
    /// Permission to write.
    pub const WRITE: u16 = 2;
    /// Permission to search a directory or run a file.
    pub const SEARCH: u16 = 1;

    /// Whether `user` has all of the `wanted` permissions.
    pub fn allows(self, user: &User, wanted: u16) -> bool {
        let shift = match () {
            () if user.uid == self.uid => 6,
            () if user.is_in(self.gid) => 3,
            () => 0,
        };
        user.is_root() || (self.mode >> shift) & wanted == wanted
    }

    /// Whether every user has all of the `wanted` permissions.
    pub fn allows_all(self, wanted: u16) -> bool {
        self.mode & (wanted * 0o111) == wanted * 0o111
    }

    /// Whether `user` may do what only an owner may.
    pub fn is_owned_by(self, user: &User) -> bool {
        user.is_root() || user.uid == self.uid
    }
}
