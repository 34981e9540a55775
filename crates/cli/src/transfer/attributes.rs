//! What a copy has of its original beside the bytes.

use tidewater_protocol::{Access, Times, User, Xattrs};

const SET_UID: u16 = 0o4000;
const SET_GID: u16 = 0o2000;

/// What a copy is to have.
#[derive(Clone)]
pub struct Attributes {
    pub access: Access,
    pub times: Times,
    pub xattrs: Xattrs,
    /// What the original has beyond that, in words.
    pub not_kept: Vec<String>,
}

impl Attributes {
    pub fn new(access: Access, times: Times, xattrs: Xattrs) -> Attributes {
        Attributes { access, times, xattrs, not_kept: Vec::new() }
    }

    /// With the `access` that a copy may have, if the original's would give back a right that has been taken.
    pub fn with(mut self, access: Access) -> Attributes {
        let Access { mode, uid, gid } = std::mem::replace(&mut self.access, access);
        if (mode, uid, gid) != (access.mode, access.uid, access.gid) {
            let why = "that would give a right that the cluster withholds";
            self.not_kept.push(format!("its owner {uid}:{gid} and mode {mode:o}: {why}"));
        }
        self
    }

    /// Makes them what a `user` who is not root can give, with no right that the original does not give.
    pub fn give_to(&mut self, user: &User, is_directory: bool) {
        let Access { mode, uid, gid } = &mut self.access;
        if *uid != user.uid {
            self.not_kept.push(format!("its owner {uid}: that takes root's rights"));
            // The new owner must be able to read the copy, as it could the original.
            let reads = if is_directory { 0o500 } else { 0o400 };
            (*uid, *mode) = (user.uid, *mode & !SET_UID | reads);
        }
        if !user.is_in(*gid) {
            self.not_kept.push(format!("its group {gid}: that takes a member, or root's rights"));
            // Members of either group may now count as others, or the reverse.
            let both = *mode >> 3 & *mode & 0o7;
            (*gid, *mode) = (user.gid, *mode & !(SET_GID | 0o077) | both << 3 | both);
        }
    }
}
