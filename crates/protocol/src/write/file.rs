//! What a save stores.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Change, Onto};
use crate::block::WriteKey;
use crate::link::LinkSource;
use crate::volume::Epoch;
use crate::{
    Access, Extent, FileId, Inode, InodeNumber, Layout, NumberedSpan, Place, Special, VolumeId,
    Xattrs,
};

/// A file, or bytes for a file, about to be saved.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewFile {
    /// Its id. A save is quickest into a directory of the id's home shard.
    pub id: FileId,
    /// The proof that the id is the writer's own. The first node takes it out, so it is never logged.
    pub key: Option<WriteKey>,
    /// For its inode, if it is a first version.
    pub salt: Option<crate::InodeSalt>,
    /// The permission bits of a new file. It belongs to the user, and is modified at the time of the save.
    pub mode: u16,
    /// What its writer did to those attributes before closing it.
    pub change: Change,
    /// All its extended attributes, unless they are to stay as they were.
    pub xattrs: Option<Xattrs>,
    /// Whether those `xattrs` were read together with these very bytes, so that their [binding](Xattrs::binding) stands.
    pub has_own_xattrs: bool,
    /// Whether only the [bound](Xattrs::with_bound_of) among `xattrs` are meant. The file keeps the others that it has.
    pub only_bound_xattrs: bool,
    /// The file that its writer meant it for, if the save may find another under the name.
    pub opened: Option<Opened>,
    /// Whether it goes on with a version by which the same writer overwrote the file.
    pub continues_overwrite: bool,
    /// Whether an append adds to the [earlier branches](crate::File::earlier_branches). Every append asks for it, but
    /// for those in the logs of release 0.1.
    pub remembers_branch: bool,
    /// What it holds.
    pub contents: NewContents,
    /// The first slice of each version whose slices the contents name by their aliases. The first node takes
    /// these out, and puts in the true ids.
    pub sources: Vec<crate::slice::SliceKey>,
    /// The file of which it is to be a hard link. It gets that file's inode and attributes.
    pub link_of: Option<Box<LinkSource>>,
    /// Where the file that it is appended to is moved in the same step. The bytes then need room only in the quotas there.
    pub moves: Option<Box<MoveTo>>,
    /// The epochs of the sites on which its writer found its blocks. The primary takes them out if the
    /// registry confirms them. A save that is logged with any left ends in [`SiteChanged`](crate::FsError::SiteChanged).
    pub epochs: BTreeMap<VolumeId, Epoch>,
    /// Whether the bytes are the start of a stream that is still being written, so the file is [cut short](crate::File::cut_short).
    pub is_streaming: bool,
    /// The spans that its writer stored, wholly or in part, and then stored anew. The save has their blocks erased.
    pub abandoned: Vec<NumberedSpan>,
}

/// The end of a move that goes with an append.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveTo {
    /// The new name.
    pub to: Place,
    /// Whether a file that has that name is replaced.
    pub replace: bool,
}

/// A file as its writer saw it. Its bytes go into no other file that would show them to more users.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opened {
    /// Which file.
    pub inode: InodeNumber,
    /// Its owner and permissions.
    pub access: Access,
    /// Whether other users have opened it by those permissions. Any other file must then have the very same.
    pub is_shared: bool,
    /// Whether a user other than root has changed the bytes. Even root's save then clears the set-id bits.
    pub has_unprivileged_write: bool,
    /// What it had when its writer asked for the save's [`Change`], if it was listed then. An attribute that has been
    /// set since stays as it is.
    pub access_changes: Option<AccessChanges>,
}

impl Opened {
    /// A file that one user has just opened.
    pub fn new(inode: InodeNumber, access: Access) -> Opened {
        Opened {
            inode,
            access,
            is_shared: false,
            has_unprivileged_write: false,
            access_changes: None,
        }
    }
}

/// How often a file's mode, owner and group have each been set, even to what they were. The counts wrap around.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessChanges([u16; 3]);

impl AccessChanges {
    /// The counts once `change` has been made.
    pub fn after(self, change: &Change) -> AccessChanges {
        let sets = [change.mode.is_some(), change.uid.is_some(), change.gid.is_some()];
        AccessChanges(std::array::from_fn(|n| self.0[n].wrapping_add(sets[n].into())))
    }

    /// What is left of a `change` that was asked for at these counts, if they are `now` those.
    pub fn left_of(self, change: Change, now: AccessChanges) -> Change {
        Change {
            mode: change.mode.filter(|_| self.0[0] == now.0[0]),
            uid: change.uid.filter(|_| self.0[1] == now.0[1]),
            gid: change.gid.filter(|_| self.0[2] == now.0[2]),
            ..change
        }
    }
}

/// What a new file holds. See [`Contents`](crate::Contents).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "as in Contents")]
pub enum NewContents {
    Inline {
        bytes: Bytes,
        crc: u32,
    },
    /// Every block is on its disk already.
    Stored(Layout),
    Symlink(Bytes),
    Special(Special),
    /// The bytes of other files, which are shared and not stored again. They become the tail of an empty file.
    /// Each stored extent names a record at the new file's home, and leaves out its layout. If one has been
    /// purged the save ends in [`Fenced`](crate::FsError::Fenced).
    Joined(Vec<Extent>),
    /// Like `Joined`, with new bytes as well. Those are stored under the new file's own id, which at least one extent names.
    Patched(Layout, Vec<Extent>),
}

impl NewContents {
    /// The most extents in a join: as many as an upload to S3 can have parts. One command writes two rows for each.
    pub const MAX_EXTENTS: usize = 10_000;

    /// No bytes.
    pub const EMPTY: NewContents = NewContents::Inline { bytes: Bytes::new(), crc: 0 };

    /// How many bytes they are, if they are a regular file's.
    pub fn size(&self) -> Option<u64> {
        match self {
            NewContents::Inline { bytes, .. } => Some(bytes.len() as u64),
            NewContents::Stored(layout) => Some(layout.size()),
            NewContents::Joined(extents) | NewContents::Patched(_, extents) => {
                Some(extents.iter().map(Extent::size).fold(0, u64::saturating_add))
            }
            NewContents::Symlink(_) | NewContents::Special(_) => None,
        }
    }
}

impl NewFile {
    /// A file with the usual permissions, and no key.
    pub fn new(id: FileId, contents: NewContents) -> NewFile {
        let (key, change, xattrs, opened, continues_overwrite, epochs) = Default::default();
        NewFile {
            id,
            key,
            salt: None,
            mode: 0o644,
            change,
            xattrs,
            opened,
            continues_overwrite,
            has_own_xattrs: false,
            only_bound_xattrs: false,
            remembers_branch: false,
            contents,
            sources: Vec::new(),
            link_of: None,
            moves: None,
            epochs,
            is_streaming: false,
            abandoned: Vec::new(),
        }
    }

    /// Its inode as a first version, unless that follows from its id.
    pub fn salted_inode(&self) -> Option<Inode> {
        self.salt.map(|salt| Inode::salted(self.id, Some(salt)))
    }

    /// Whether saving it `onto` that writes a row at its id's home: a record, or an extent.
    pub fn needs_home(&self, onto: Onto) -> bool {
        self.layout().is_some() || onto.appends() || self.joined().is_some()
    }

    /// The extents that it is [joined](NewContents::Joined) from, if it is.
    pub fn joined(&self) -> Option<&[Extent]> {
        match &self.contents {
            NewContents::Joined(extents) | NewContents::Patched(_, extents) => Some(extents),
            _ => None,
        }
    }

    /// The file's layout, if it has blocks, and so needs a record at its home.
    pub fn layout(&self) -> Option<&Layout> {
        match &self.contents {
            NewContents::Stored(layout) | NewContents::Patched(layout, _) => Some(layout),
            _ => None,
        }
    }
}
