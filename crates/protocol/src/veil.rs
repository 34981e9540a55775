//! What a user is told of a file that they may not read.
//!
//! Storage nodes know nothing of owners: to know a file's id is to be allowed to read it. So such a user
//! gets neither the contents nor the id, but a *veiled* id, from which the real one cannot be worked out.

use crate::block::hash;
use crate::read::{Found, Listed, Page, RemovedPage, Whereabouts};
use crate::{Access, Contents, DirId, Directory, Entry, FileId, Kind, Stored, Time, User, Xattrs};

/// It is the top bit of an id's birth, so no real id has it.
const VEILED: u128 = 1 << 127;

impl FileId {
    /// Tells this file from others, and opens nothing. It keeps the home, which a user who may only
    /// append must know. An id that is veiled already stays as it is.
    pub fn veiled(self) -> FileId {
        match u128::from_be_bytes(self.0) & VEILED {
            0 => {
                let shown =
                    FileId::new(self.home(), Time::ZERO, hash(&self.random().to_le_bytes()));
                FileId((VEILED | u128::from_be_bytes(shown.0)).to_be_bytes())
            }
            _ => self,
        }
    }

    /// What the reader of a [slice](crate::slice) knows this record by. It is veiled too, but unlike a veiled id it
    /// differs between the attempts that a writer makes with one key.
    pub fn alias(self) -> FileId {
        FileId::new(self.home(), Time::ZERO, hash(&self.0)).veiled()
    }
}

impl DirId {
    /// A number that tells this directory from others, and that all may see.
    pub fn number(self) -> u64 {
        hash(&self.0.to_le_bytes())
    }
}

/// The value of a read.
pub trait Redact {
    /// Takes out what would let `user` read a file against its permissions.
    fn veil(&mut self, user: &User);
}

/// Whether a file is veiled. An owner could change the permissions, and a file that is run has to be read.
pub fn is_closed_to(user: &User, kind: Kind, access: Access) -> bool {
    kind == Kind::File
        && !access.is_owned_by(user)
        && !access.allows(user, Access::READ)
        && !access.allows(user, Access::SEARCH)
}

impl Redact for Found {
    fn veil(&mut self, user: &User) {
        if let Entry::File(file) = &self.entry
            && is_closed_to(user, file.contents.kind(), file.access)
        {
            self.veil_anyway(user);
        }
    }
}

impl Found {
    /// Takes out what would let `user` read the file, whatever its permissions say.
    pub fn veil_anyway(&mut self, user: &User) {
        if let Entry::File(file) = &mut self.entry {
            let (inode, may_lock) = (file.inode(), file.access.allows(user, Access::WRITE));
            file.inherited = Some(if may_lock { inode } else { inode.without_secret() });
            file.id = file.id.veiled();
            file.contents = Contents::Stored(Stored { size: file.contents.size(), layout: None });
            if let Some(tail) = &mut file.tail {
                (tail.id, tail.key) = (FileId::new(tail.id.home(), Time::ZERO, 0), 0);
                tail.branch = crate::Branch::default();
            }
            (file.xattrs, file.earlier_branches) = Default::default();
        }
    }
}

impl Redact for Whereabouts {
    fn veil(&mut self, user: &User) {
        if let Whereabouts::Here(found) | Whereabouts::Ended(found, ..) = self {
            found.veil(user);
        }
        if let Whereabouts::Ended(.., heirs) | Whereabouts::Moved(.., heirs) = self
            && !user.is_root()
        {
            heirs.clear();
        }
    }
}

impl Redact for Listed {
    fn veil(&mut self, user: &User) {
        if let Listed::File(file) = self
            && is_closed_to(user, file.kind, file.access)
        {
            file.id = file.id.veiled();
        }
    }
}

impl Redact for Page {
    fn veil(&mut self, user: &User) {
        self.entries.veil(user);
    }
}

/// A version is restored by its name and time, so nobody needs its id.
impl Redact for RemovedPage {
    fn veil(&mut self, _: &User) {
        for (.., listed) in &mut self.entries {
            if let Listed::File(file) = listed {
                file.id = file.id.veiled();
            }
        }
    }
}

impl Redact for Directory {
    fn veil(&mut self, user: &User) {
        if !self.access.allows(user, Access::READ) {
            self.xattrs = Xattrs::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::ShardId;

    /// If the veil depends on nothing but the 64 random bits, one hash tries a guess against every file at once.
    #[test]
    #[should_panic = "bug 2207"]
    fn a_guess_at_an_id_must_be_tried_for_each_file_apart() {
        let born = |second| FileId::new(ShardId(0), Time::ZERO + Duration::from_secs(second), 7);
        assert_ne!(born(1).veiled(), born(2).veiled(), "bug 2207");
    }
}
