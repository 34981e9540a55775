//! The one call that changes the tree.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::block::WriteKey;
use crate::codec::Since;
use crate::heirs::{Original, Restoring, Succession};
use crate::lease::{Lease, Leased, LockRequest};
use crate::link::LinkSource;
use crate::quota::{Charge, QuotaChange, Sources};
use crate::snapshot::{CATALOG, SnapshotOp};
use crate::terms::Terms;
use crate::volume::Epoch;
use crate::{
    Access, ClientId, DirId, Extent, FileId, FsError, GroupId, Inode, InodeNumber, Layout, LeaseId,
    Name, NumberedSpan, Place, Resolved, ShardCount, Special, Time, Timed, User, Version, VolumeId,
    XattrChange, Xattrs, call,
};

/// How long after a request was first sent its outcome is kept. An older one is never run.
pub const HORIZON: Duration = Duration::from_secs(10 * 60);

/// Applies an operation exactly once. It goes to the leader of [`Mutate::group`]; outside the primary,
/// to any local replica of that group.
///
/// A retry must be the very same message. Only after an [`Outcome`], or if it has expired with no
/// attempt lost, may the client send the operation again under a new request id.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mutate {
    /// What makes a repeat recognisable.
    pub id: RequestId,
    /// The highest time in any answer that the client has had. The operation comes after that.
    pub seen: Time,
    /// Who asks.
    pub user: User,
    /// What for.
    pub op: Op,
    /// What else must still hold for the caller's paths to lead to the operation's directories.
    pub detours: Vec<Detour>,
    /// The latest time at which the operation may take effect. After that its outcome is
    /// [`FsError::TooLate`], so a request that was held up on its way cannot undo what was written since.
    pub not_after: Time,
    /// Whether the coordinator decides it even if one shard could, after [`FsError::NeedsCoordinator`].
    pub to_coordinator: bool,
    /// Whether a removal is one of many by which its directory is emptied. Other operations ignore it.
    pub bulk: Option<Bulk>,
    /// What it is to a restore, if it is a step of one.
    #[serde(default, with = "crate::codec::Added::<5500>")]
    pub restoring: Option<Since<1, Box<Restoring>>>,
    /// What else it depends on, or does in the same step.
    #[serde(default, with = "crate::codec::Required::<5700>")]
    pub terms: Option<Since<1, Box<Terms>>>,
    /// What its restore reads from, if it saves a copy for one.
    #[serde(default, with = "crate::codec::Unstored::<5606>")]
    pub sources: Sources,
    /// The room in quotas that the leader has reserved for it. What a client puts here is dropped.
    #[serde(default, with = "crate::codec::Added::<4000>")]
    pub grant: Option<Box<Charge>>,
    /// The highest [leap](crate::node::Welcome::leap) that the client had heard of when it learnt what the request goes
    /// by. If the deciding group has leapt since, the outcome is [`FsError::TooLate`].
    #[serde(default, with = "crate::codec::Unstored::<5400>")]
    pub leap: Option<u64>,
    /// Whether it is refused where it would fit in a quota only if history gave way.
    #[serde(default, with = "crate::codec::Unstored::<5701>")]
    pub spares_history: bool,
    /// Whether the leader may have a restore of a name's last version take a file that has been removed since.
    #[serde(default, with = "crate::codec::Unstored::<6102>")]
    pub restores_newest: bool,
    /// The caller's name for its call, to be kept with the version that the operation ends.
    #[serde(default, with = "crate::codec::Added::<9002>")]
    pub receipt: Option<Since<2, Receipt>>,
    /// What a save or a move takes from the permissions of the file that it replaces.
    #[serde(default, with = "crate::codec::Added::<9003>")]
    pub closes_replaced: Option<Since<2, Closing>>,
}
call!(Mutate => Outcome);

/// What all attempts at one call have in common, even those that another client makes under another [`RequestId`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Receipt(pub [u8; 16]);

/// Narrower permissions for a file that is being replaced, and so for its history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closing {
    /// Which file.
    pub inode: InodeNumber,
    /// The permission bits that it may keep.
    pub at_most: u16,
    /// A new owner.
    pub uid: Option<u32>,
}

/// How sure a client is that it removes an entry only in order to remove the directory. The removed version
/// keeps that, so a restore of the directory finds it although that client was interrupted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Bulk {
    /// A process on a mount removes it after it has listed the directory. It may mean to leave others.
    Maybe,
    /// It is `tidewater rm -r`.
    Surely,
}

/// Something that a path relied on, other than the directories above its end. If it has changed, the
/// outcome is [`FsError::StalePath`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Detour {
    /// An entry, such as a symbolic link, as it had been since that time.
    Entry(Place, Time),
    /// A directory that was left by `..`.
    Climb(Resolved),
}

impl Detour {
    /// The directory that it was in.
    pub fn dir(&self) -> &Resolved {
        let (Detour::Entry(Place { dir, .. }, _) | Detour::Climb(dir)) = self;
        dir
    }
}

impl Mutate {
    /// A request that relies on nothing but what `op` names, and is good until the horizon.
    pub fn new(id: RequestId, user: User, op: Op) -> Mutate {
        let (seen, not_after) = (Time::ZERO, Time::MAX);
        Mutate {
            id,
            seen,
            user,
            op,
            detours: Vec::new(),
            not_after,
            to_coordinator: false,
            bulk: None,
            restoring: None,
            terms: None,
            sources: Sources::default(),
            grant: None,
            leap: None,
            spares_history: false,
            restores_newest: false,
            receipt: None,
            closes_replaced: None,
        }
    }

    /// The group that decides it: [`Op::group`], unless it relies on another shard too.
    pub fn group(&self, shards: ShardCount) -> GroupId {
        let group = self.op.group(shards);
        let passed = self.detours.iter().map(|detour| detour.dir().id);
        let passed = passed.chain(self.descendants().map(|(dir, _)| dir));
        let mut others =
            passed.chain(self.original().into_iter().chain(self.succeeded()).map(Original::dir));
        match !self.to_coordinator && others.all(|dir| group == shards.of(dir).into()) {
            true => group,
            false => GroupId::Coordinator,
        }
    }

    /// The names of the files that the version which it restores belongs to.
    pub fn descendants(&self) -> impl Iterator<Item = (DirId, &Name)> {
        let all = match self.restoring.as_ref().map(|it| &***it) {
            Some(Restoring::Within(all, _)) => &all[..],
            _ => &[],
        };
        all.iter().filter_map(|it| Some((it.dir, it.name.as_ref()?)))
    }

    /// What it takes over, if it is a step of a restore.
    pub fn succession(&self) -> Option<&Succession> {
        self.restoring.as_ref()?.succession()
    }

    /// The removed files or directories whose indirect heir it makes.
    pub fn succeeded(&self) -> &[Original] {
        self.succession().map_or(&[], |it| &it.ended)
    }

    /// What it restores a copy of, if it does.
    pub fn original(&self) -> Option<&Original> {
        match &***self.restoring.as_ref()? {
            Restoring::CopyOf(original, _) => Some(original),
            Restoring::Within(..) => None,
        }
    }

    /// The directories of the operation, and those of its detours.
    pub fn dirs(&self) -> impl Iterator<Item = &Resolved> {
        self.op.dirs().chain(self.detours.iter().map(Detour::dir))
    }

    /// The directories of [`Mutate::dirs`], to be changed.
    pub fn dirs_mut(&mut self) -> impl Iterator<Item = &mut Resolved> {
        let passed = self.detours.iter_mut();
        let passed = passed.map(|(Detour::Entry(Place { dir, .. }, _) | Detour::Climb(dir))| dir);
        self.op.dirs_mut().chain(passed)
    }
}

/// What became of an operation, and its time.
pub type Outcome = Timed<Result<Option<Made>, FsError>>;

/// What an operation made, if the client could not have known.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Made {
    /// A directory.
    Directory(DirId),
    /// A version of a file.
    Version(Version),
}

/// The identity of one mutation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId {
    /// The cluster time, as the client reckoned it, when it first sent the request.
    pub first_sent: Time,
    /// The client.
    pub client: ClientId,
    /// A number that the client uses once.
    pub sequence: u64,
}

/// A change to the tree.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum Op {
    /// Saves a new file, or the next version of one. With a `lock`, only if that is still held.
    Save { at: Place, file: NewFile, onto: Onto, lock: Option<Box<Lease>> },
    /// Removes anything but a directory.
    Remove { at: Place },
    /// Makes an empty directory.
    MakeDir { at: Place, mode: u16 },
    /// Removes an empty directory. A client that has emptied it for that says after which time it did, so
    /// that a restore can leave out what had been removed before.
    RemoveDir { at: Place, emptied_after: Option<Time> },
    /// Renames or moves. Without `maybe_directory`, a move within one shard takes one log entry,
    /// and ends in [`FsError::NeedsCoordinator`] if it finds a directory.
    Move { from: Place, to: Place, replace: bool, maybe_directory: bool },
    /// Changes the attributes of anything but a directory. With `only`, of no other file than that.
    /// With `unless_symlink`, a symbolic link is [`FsError::NotFound`].
    ChangeFile {
        at: Place,
        only: Option<InodeNumber>,
        change: Change,
        #[serde(default, with = "crate::codec::Added::<5003>")]
        unless_symlink: Option<crate::codec::Since<1, ()>>,
        /// A stream has failed for good on the version with this veiled id. The file is marked as
        /// [cut short](crate::File::cut_short), unless it has been overwritten since.
        #[serde(default, with = "crate::codec::Required::<6203>")]
        cut_short: Option<Since<1, FileId>>,
    },
    /// Changes a directory's attributes.
    ChangeDir { dir: Resolved, change: Change },
    /// Brings back a removed or replaced file. What is at `to` is replaced only if `replace` is set.
    ///
    /// With `last_as_of`, the client chose the version for being the last one removed under its name
    /// at that time. If it no longer is, the answer is [`FsError::StalePath`]. `to` is then that name.
    Restore { from: Removed, to: Place, replace: bool, last_as_of: Option<Time> },
    /// Changes an extended attribute of a regular file. With `only`, of no other file than that.
    ChangeFileXattr { at: Place, only: Option<InodeNumber>, change: XattrChange },
    /// Changes an extended attribute of a directory.
    ChangeDirXattr { dir: Resolved, change: XattrChange },
    /// Claims a free name for an empty `file`, and lists nothing.
    Claim { at: Place, file: NewFile, id: LeaseId },
    /// Lists the empty file of a claim, if there is one. It ends in [`FsError::Claimed`] unless the holder
    /// has shown that it still wants the name, by a renewal after the time `met`.
    ListClaim { at: Place, met: Time },
    /// Has saves onto the file at a name wait, but for an [`Onto::Carry`]. They are told [`FsError::Claimed`] until the
    /// file is rewritten, or for [`MAX_PAUSE`](crate::lease::MAX_PAUSE).
    /// With `for_link`, whatever would replace the file waits too.
    Pause {
        at: Place,
        id: LeaseId,
        #[serde(default, with = "crate::codec::Added::<6502>")]
        for_link: Option<Since<1, ()>>,
    },
    /// Takes a lock on a file, or changes what it covers.
    Lock(LockRequest),
    /// Begins another term of a lock or claim.
    Renew(Lease),
    /// Ends a lock or claim.
    Release(Lease),
    /// Changes nothing. Like any operation, it fails if the path to `dir` no longer leads there.
    CheckPath { dir: Resolved },
    /// Changes the catalog of snapshots.
    Snapshot(SnapshotOp),
    /// Sets or removes a directory's quota.
    SetQuota { dir: Resolved, change: QuotaChange },
}

/// What a save expects of its name, and what becomes of the file that is there.
///
/// A next version keeps the file's inode, owner, permissions and extended attributes. It needs the
/// right to write the file, or to own it, and no right to write the directory.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Onto {
    /// The name must be free.
    Nothing,
    /// A file that has the name is removed, and the new one is another file.
    Replace,
    /// The bytes are the next version of whichever file has the name, or else a new file.
    Overwrite,
    /// Like `Overwrite`, for a writer that truncated the file when it held this version, or none. Of two
    /// who overwrite the last wins, and a file that was created whole is replaced. But an append or update
    /// since then, of that file or of another that has taken the name, makes it [`FsError::Outdated`].
    Truncate(Option<Version>),
    /// Like `Follow`, for a truncation that keeps what others have appended since. So many of its last bytes are a
    /// copy of those.
    Carry(Version, u64),
    /// The bytes are the next version after exactly this one.
    Follow(Version),
    /// The bytes go on the end of exactly this version.
    Extend(Version),
    /// The bytes go on the end of the current version of this file. With `None`, of whichever file
    /// has the name, or else they are a new file.
    Append(Option<Version>),
    /// Takes the rights that [`Onto::Replace`] does, but the bytes are the next version of a file that
    /// has the name, so that its lock and its permissions go on. Of those it keeps `at_most` these bits.
    /// Only a file that the user may not write, or would have to close but does not own, is replaced.
    #[allow(missing_docs, reason = "described above")]
    Supersede { at_most: u16 },
    /// The name stays as it is, and the bytes become an [unfinished](crate::unfinished) version of it. This needs the
    /// right to write the directory, or the file that is there. The id's home must be the directory's shard.
    Unfinished,
}

impl Onto {
    /// Whether the save certainly makes a new file, and never the next version of one.
    pub fn is_new_file(self) -> bool {
        matches!(self, Onto::Nothing | Onto::Replace | Onto::Unfinished)
    }

    /// Whether the bytes go on the end of a file that is there.
    pub fn appends(self) -> bool {
        matches!(self, Onto::Extend(_) | Onto::Append(_))
    }

    /// Whether it asks to be rid of what the name holds.
    pub fn overwrites(self) -> bool {
        use Onto::*;
        matches!(self, Replace | Overwrite | Supersede { .. } | Truncate(_) | Carry(..))
    }

    /// How many of its bytes are a copy of other writers'.
    pub fn carried(self) -> u64 {
        if let Onto::Carry(_, len) = self { len } else { 0 }
    }

    /// The version whose file the name must hold.
    pub fn version(self) -> Option<Version> {
        match self {
            Onto::Follow(version) | Onto::Extend(version) | Onto::Carry(version, _) => {
                Some(version)
            }
            Onto::Append(version) => version,
            Onto::Nothing | Onto::Replace | Onto::Overwrite | Onto::Supersede { .. } => None,
            Onto::Truncate(_) | Onto::Unfinished => None,
        }
    }
}

impl Op {
    /// The group that decides this operation: its shard if it touches only one, or the coordinator.
    pub fn group(&self, shards: ShardCount) -> GroupId {
        let beyond_its_dirs = match self {
            Op::MakeDir { .. } | Op::RemoveDir { .. } | Op::Move { maybe_directory: true, .. } => {
                return GroupId::Coordinator;
            }
            // The coordinator checks permissions along paths, so it must see them change.
            Op::ChangeDir { change, .. } if change.touches_access() => return GroupId::Coordinator,
            Op::Save { file, onto, .. } => file.needs_home(*onto).then(|| file.id.home()),
            Op::Snapshot(_) => Some(CATALOG),
            Op::Restore { from, .. } => Some(shards.of(from.dir)),
            _ => None,
        };
        let lease = self.leased().map(|on| on.shard(shards));
        let mut touched =
            self.dirs().map(|dir| shards.of(dir.id)).chain(beyond_its_dirs).chain(lease);
        let first = touched.next().expect("an operation names a directory or a lease");
        if touched.all(|other| other == first) {
            GroupId::Shard(first)
        } else {
            GroupId::Coordinator
        }
    }

    /// The places whose entries the operation looks at.
    pub fn places(&self) -> impl Iterator<Item = &Place> {
        let places = match self {
            Op::Save { at, file: NewFile { moves: Some(moves), .. }, .. } => {
                [Some(at), Some(&moves.to)]
            }
            Op::Save { at, file, .. } => [file.link_of.as_ref().map(|it| &it.at), Some(at)],
            Op::Remove { at }
            | Op::MakeDir { at, .. }
            | Op::RemoveDir { at, .. }
            | Op::ChangeFile { at, .. }
            | Op::ChangeFileXattr { at, .. }
            | Op::Claim { at, .. }
            | Op::ListClaim { at, .. }
            | Op::Pause { at, .. }
            | Op::Restore { to: at, .. } => [Some(at), None],
            Op::Move { from, to, .. } => [Some(from), Some(to)],
            Op::ChangeDir { .. }
            | Op::ChangeDirXattr { .. }
            | Op::Lock(_)
            | Op::Renew(_)
            | Op::Release(_)
            | Op::SetQuota { .. }
            | Op::Snapshot(_)
            | Op::CheckPath { .. } => [None, None],
        };
        places.into_iter().flatten()
    }

    /// The directories that the operation reaches by path.
    pub fn dirs(&self) -> impl Iterator<Item = &Resolved> {
        let own = match self {
            Op::ChangeDir { dir, .. }
            | Op::ChangeDirXattr { dir, .. }
            | Op::CheckPath { dir }
            | Op::SetQuota { dir, .. } => Some(dir),
            _ => None,
        };
        self.places().map(|place| &place.dir).chain(own)
    }

    /// What the lease is on that the operation takes, keeps, ends or relies on, besides the claims
    /// on its places.
    pub fn leased(&self) -> Option<Leased> {
        match self {
            Op::Save { lock, .. } => lock.as_ref().map(|lock| lock.on.clone()),
            Op::Lock(request) => Some(request.lease().on),
            Op::Renew(lease) | Op::Release(lease) => Some(lease.on.clone()),
            _ => None,
        }
    }

    /// The directories of [`Op::dirs`], to be changed.
    pub fn dirs_mut(&mut self) -> impl Iterator<Item = &mut Resolved> {
        let dirs = match self {
            Op::Save { at, file: NewFile { moves: Some(moves), .. }, .. } => {
                [Some(&mut at.dir), Some(&mut moves.to.dir)]
            }
            Op::Save { at, file, .. } => {
                [file.link_of.as_mut().map(|it| &mut it.at.dir), Some(&mut at.dir)]
            }
            Op::Remove { at }
            | Op::MakeDir { at, .. }
            | Op::RemoveDir { at, .. }
            | Op::ChangeFile { at, .. }
            | Op::ChangeFileXattr { at, .. }
            | Op::Claim { at, .. }
            | Op::ListClaim { at, .. }
            | Op::Pause { at, .. }
            | Op::Restore { to: at, .. } => [Some(&mut at.dir), None],
            Op::Move { from, to, .. } => [Some(&mut from.dir), Some(&mut to.dir)],
            Op::ChangeDir { dir, .. }
            | Op::ChangeDirXattr { dir, .. }
            | Op::CheckPath { dir }
            | Op::SetQuota { dir, .. } => [Some(dir), None],
            Op::Lock(_) | Op::Renew(_) | Op::Release(_) | Op::Snapshot(_) => [None, None],
        };
        dirs.into_iter().flatten()
    }
}

/// A file, or bytes for a file, about to be saved.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewFile {
    /// Its id. A save is quickest into a directory of the id's home shard.
    pub id: FileId,
    /// The proof that the id is the writer's own. The first node takes it out, so it is never logged.
    pub key: Option<WriteKey>,
    /// For its inode, if it is a first version.
    #[serde(default, with = "crate::codec::Added::<6100>")]
    pub salt: Option<crate::InodeSalt>,
    /// The permission bits of a new file. It belongs to the user, and is modified at the time of the save.
    pub mode: u16,
    /// What its writer did to those attributes before closing it.
    pub change: Change,
    /// All its extended attributes, unless they are to stay as they were.
    pub xattrs: Option<Xattrs>,
    /// Set if those `xattrs` were read together with these very bytes, so that the S3 digests among them are not outdated.
    #[serde(default, with = "crate::codec::Added::<6801>")]
    pub has_own_xattrs: Option<Since<1, ()>>,
    /// Set if only the [gateway's](crate::is_s3_xattr) among `xattrs` are meant. The file keeps the others that it has.
    #[serde(default, with = "crate::codec::Added::<7005>")]
    pub only_s3_xattrs: Option<Since<1, ()>>,
    /// The file that its writer meant it for, if the save may find another under the name.
    pub opened: Option<Opened>,
    /// Whether it goes on with a version by which the same writer overwrote the file.
    pub continues_overwrite: bool,
    /// Whether an append adds to the [earlier branches](crate::File::earlier_branches). Every append asks for it. It is
    /// logged, so that an entry of a release that had none has the same effect on every replica.
    #[serde(default, with = "crate::codec::Added::<166>")]
    pub remembers_branch: bool,
    /// What it holds.
    pub contents: NewContents,
    /// The first slice of each version whose slices the contents name by their aliases. The first node takes
    /// these out, and puts in the true ids.
    #[serde(default, with = "crate::codec::Added::<3400>")]
    pub sources: Vec<crate::slice::SliceKey>,
    /// The file of which it is to be a hard link. It gets that file's inode and attributes.
    #[serde(default, with = "crate::codec::Required::<4101>")]
    pub link_of: Option<Box<LinkSource>>,
    /// Where the file that it is appended to is moved in the same step. The bytes then need room only in the quotas there.
    #[serde(default, with = "crate::codec::Required::<7002>")]
    pub moves: Option<Since<1, Box<MoveTo>>>,
    /// The epochs of the sites on which its writer found its blocks. The primary takes them out if the
    /// registry confirms them. A save that is logged with any left ends in [`FsError::SiteChanged`].
    pub epochs: BTreeMap<VolumeId, Epoch>,
    /// Set if the bytes are the start of a stream that is still being written, so the file is [cut short](crate::File::cut_short).
    #[serde(default, with = "crate::codec::Added::<9000>")]
    pub is_streaming: Option<Since<2, ()>>,
    /// The spans that its writer stored, wholly or in part, and then stored anew. The save has their blocks erased.
    #[serde(default, with = "crate::codec::Added::<9001>")]
    pub abandoned: Option<Since<2, Vec<NumberedSpan>>>,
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
    /// purged the save ends in [`FsError::Fenced`].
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
            has_own_xattrs: None,
            only_s3_xattrs: None,
            remembers_branch: false,
            contents,
            sources: Vec::new(),
            link_of: None,
            moves: None,
            epochs,
            is_streaming: None,
            abandoned: None,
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

/// chmod, chown and utimes in one. What is `None` stays as it is.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// New permission bits.
    pub mode: Option<u16>,
    /// A new owner.
    pub uid: Option<u32>,
    /// A new group.
    pub gid: Option<u32>,
    /// A new time of modification.
    pub mtime: Option<SetTime>,
    /// A new time of access.
    pub atime: Option<SetTime>,
}

impl Change {
    /// Whether it sets the owner, the group or the permissions.
    pub fn touches_access(&self) -> bool {
        self.mode.is_some() || self.uid.is_some() || self.gid.is_some()
    }
}

/// A time to set.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetTime {
    /// The time of the operation. Anyone who may write may set that.
    Now,
    /// Nanoseconds since 1970. Only the owner may set that.
    To(i64),
}

/// One removed or replaced version of an entry, as [`ListRemoved`](crate::read::ListRemoved) finds it.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Removed {
    /// The directory that it was in, which may be removed too.
    pub dir: DirId,
    /// Its name there.
    pub name: Name,
    /// When it was removed.
    pub until: Time,
}
