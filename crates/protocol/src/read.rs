//! Calls that read the tree. Any replica in the client's region answers them.

use serde::{Deserialize, Serialize};

use crate::codec::{Added, Since};
use crate::quota::Amount;
use crate::successors::FileSuccessor;
use crate::write::Bulk;
use crate::{
    Access, ClientId, Date, DirId, Directory, Entry, Extent, FileId, FsError, Inode, InodeNumber,
    Kind, Layout, Name, Resolved, ShardId, Tail, Time, Timed, Times, User, Version, call,
};

/// The answer to a read. In the primary its time is the shard's, which on an idle shard is earlier
/// than times that the client has seen elsewhere.
///
/// The path that the request relied on was still good at the answer's time. So the client may cache
/// that path, and a directory found below it, as of then.
pub type Answer<T> = Timed<Result<T, FsError>>;

/// Which state of the tree a read wants.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum When {
    /// The newest that the region has: linearizable in the primary, at the tide mark elsewhere.
    Latest {
        /// The highest time in any answer that the client has had. It never goes back before that.
        seen: Time,
    },
    /// The state at exactly this time. A path must not have been resolved later than that.
    At(Time),
}

/// What all reads of a directory have in common. They go to that directory's shard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// Who asks.
    pub user: User,
    /// As of when.
    pub when: When,
    /// In which directory.
    pub dir: Resolved,
}

/// Asks a replica of the coordinator for the directories along a path from the root.
///
/// The reply is as many of them as it can vouch for at the reply's time, which may be a little in
/// the past. It never says that a name is missing: only a [`Lookup`] of the next name can.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resolve {
    /// Who asks. The walk stops at a directory that they may not search.
    pub user: User,
    /// The reply's time is no later than what this means.
    pub when: When,
    /// The path.
    pub names: Vec<Name>,
}
call!(Resolve => Timed<Vec<DirId>>);

/// Reads one entry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lookup {
    /// Where.
    pub scope: Scope,
    /// Its name.
    pub name: Name,
    /// Whether its instant is held for a walk. A version that has been purged since is then given while its bytes are kept.
    #[serde(default, with = "crate::codec::Added::<6101>")]
    pub is_of_walk: bool,
}
call!(Lookup => Answer<Found>);

/// An entry, as it is from some time on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    /// When it was saved, moved here or last changed.
    pub since: Time,
    /// The date of that: a file's ctime.
    pub ctime: Date,
    /// The entry.
    pub entry: Entry,
}

impl Found {
    /// When the time until a file expires last began again by a change of its own.
    pub fn ages_from(&self) -> Time {
        match &self.entry {
            Entry::File(file) => file.unchanged_since.map_or(self.since, Since::into_inner),
            Entry::Directory(_) => self.since,
        }
    }
}

/// Asks what has become of a file that had a name at some time. The answer is [`FsError::NotFound`] if it
/// has not had that name since, or left it before the history begins.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Locate {
    /// Where it was.
    pub scope: Scope,
    /// The name that it had.
    pub name: Name,
    /// A time no later than when it left that name.
    pub since: Time,
    /// The file. Only those who may open it know this.
    pub inode: Inode,
    /// The id of one rewrite, if later ones are not wanted. It may be redacted.
    pub only: Option<FileId>,
}
call!(Locate => Answer<Whereabouts>);

/// The reply to [`Locate`]. Root is also told the successors that the file has left at that name.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Whereabouts {
    /// It has that name.
    Here(Found),
    /// It was removed or replaced there at this time, and this is how it last was.
    Ended(Found, Time, #[serde(default, with = "Added::<5501>")] Vec<FileSuccessor>),
    /// It was moved to this name, at this time.
    Moved(DirId, Name, Time, #[serde(default, with = "Added::<5502>")] Vec<FileSuccessor>),
}

/// Reads a directory's own attributes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatDir {
    /// The directory.
    pub scope: Scope,
}
call!(StatDir => Answer<Directory>);

/// Reads one page of a directory. For a snapshot, ask for each further page by
/// [`Resolved::handle`], at the time of the first page's answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct List {
    /// The directory.
    pub scope: Scope,
    /// The last name of the previous page.
    pub after: Option<Name>,
    /// The most entries wanted. No page has more than [`List::MAX_LIMIT`].
    pub limit: u32,
}
call!(List => Answer<Page>);

impl List {
    /// The most entries on a page.
    pub const MAX_LIMIT: u32 = 1000;
}

/// Entries of a directory, in the order of their names' bytes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// The entries.
    pub entries: crate::Entries,
    /// Whether others follow.
    pub more: bool,
}

/// An entry without its contents.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Listed {
    /// A directory.
    Directory(DirId),
    /// Anything else.
    File(FileStat),
}

/// A file's attributes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileStat {
    /// The id of its contents.
    pub id: FileId,
    /// Its inode number, unless that follows from its id and it has never been linked.
    pub inherited: Option<ListedInode>,
    /// Its type.
    pub kind: Kind,
    /// Its length.
    pub size: u64,
    /// Its owner and permissions.
    pub access: Access,
    /// Its times.
    pub times: Times,
    /// When it was saved, moved or last changed.
    pub ctime: Date,
}

impl FileStat {
    /// The number that it has in all of its versions.
    pub fn inode(&self) -> InodeNumber {
        self.inherited.map_or_else(|| InodeNumber::of(self.id), ListedInode::number)
    }
}

/// An inode number, and whether the file has other [names](crate::link). That takes a bit which no number has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedInode(#[serde(with = "postcard::fixint::le")] u64);

impl ListedInode {
    const LINKED: u64 = 1 << 63;

    /// Puts the two together.
    pub fn new(number: InodeNumber, is_linked: bool) -> ListedInode {
        ListedInode(number.0 | if is_linked { Self::LINKED } else { 0 })
    }

    /// The number.
    pub fn number(self) -> InodeNumber {
        InodeNumber(self.0 & !Self::LINKED)
    }

    /// Whether the file has other names.
    pub fn is_linked(self) -> bool {
        self.0 & Self::LINKED != 0
    }
}

impl From<&Found> for Listed {
    fn from(found: &Found) -> Listed {
        match &found.entry {
            Entry::Directory(dir) => Listed::Directory(*dir),
            Entry::File(file) => Listed::File(FileStat {
                id: file.id,
                inherited: file
                    .inherited
                    .map(|it| ListedInode::new(it.number(), file.link.is_some())),
                kind: file.contents.kind(),
                size: file.size(),
                access: file.access,
                times: file.times,
                ctime: found.ctime,
            }),
        }
    }
}

/// Reads one page of what was removed from or replaced in a directory and can still be restored,
/// by name and then oldest first. A directory that is itself removed is named by its handle.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListRemoved {
    /// The directory.
    pub scope: Scope,
    /// The one name whose versions are wanted, unless all are.
    pub only: Option<Name>,
    /// The [`RemovedPage::next`] of the previous page.
    pub after: Option<(Name, Time)>,
    /// Whether the versions that were purged to make room are wanted too.
    #[serde(default, with = "Added::<5505>")]
    pub with_purged: bool,
    /// Whether the files and directories that were moved away are.
    #[serde(default, with = "Added::<6501>")]
    pub with_moved: bool,
}
call!(ListRemoved => Answer<RemovedPage>);

/// The reply to [`ListRemoved`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemovedPage {
    /// When each was removed, its name, whether it went with others, and what it was.
    pub entries: Vec<(Time, Name, Option<Bulk>, Listed)>,
    /// Whether others may follow. If so, this page is not empty.
    pub more: bool,
    /// Nothing is known of this until the directory has been removed.
    pub emptied: Emptied,
}

/// How a directory that has been removed came to be empty.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Emptied {
    /// If a client emptied it in order to remove it, what that client first listed was of this time.
    pub after: Option<Time>,
    /// If entries that were removed from it have been pruned since: when the last went, and the surest of their marks.
    pub pruned: Option<(Time, Option<Bulk>)>,
    /// The limits of the quota that ended with it.
    #[serde(default, with = "Added::<5613>")]
    pub quota: Option<Since<1, Amount>>,
    /// Between these times, processes that were emptying it ran until they were killed.
    #[serde(default, with = "Added::<6808>")]
    pub interrupted: Option<Since<1, (Time, Time)>>,
    /// The policy that ended with it.
    #[serde(default, with = "Added::<932>")]
    pub policy: Option<Since<3, crate::policy::Policy>>,
}

impl Emptied {
    /// What ended with the directory, and comes back with a restore.
    pub fn settings(&self) -> crate::successors::DirSettings {
        crate::successors::DirSettings {
            quota: self.quota.map(|it| *it),
            policy: self.policy.map(|it| *it),
        }
    }
}

impl RemovedPage {
    /// What the next page comes after, if there is one.
    pub fn next(&self) -> Option<(Name, Time)> {
        self.entries.last().filter(|_| self.more).map(|(until, name, ..)| (name.clone(), *until))
    }
}

/// Reads a long file's layout from its record, at its home shard. To know the id is to be allowed, unless it needs a [token](crate::token).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetLayout {
    /// The file.
    pub file: FileId,
    /// The time of the answer in which the client found it, or a later one.
    pub seen: Time,
    /// As it came with the id.
    #[serde(default, with = "Added::<2852>")]
    pub token: crate::IdToken,
}
call!(GetLayout => Result<Layout, FsError>);

impl GetLayout {
    /// With no token.
    pub fn new(file: FileId, seen: Time) -> GetLayout {
        GetLayout { file, seen, token: crate::IdToken::NONE }
    }
}

/// Reads one page of the extents of a tail, at its home shard. The reply begins with the extent that
/// holds the byte at `offset`, and gives the offset at which each ends.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetExtents {
    /// The tail, as one version of its file has it. A metadata node needs no key.
    pub tail: Tail,
    /// An offset within it.
    pub offset: u64,
    /// The time of the answer in which the client found a version that long, or a later one.
    pub seen: Time,
}
call!(GetExtents => Result<Vec<(u64, Extent)>, FsError>);

/// Asks a tail's home how far it had grown at some time, however long ago. The reply is `None` if the
/// file's last whole save was all that it had.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetTailAt {
    /// The tail, as a later version has it.
    pub tail: Tail,
    /// The time.
    pub time: Time,
    /// Appends that made the tail longer than this are left out too.
    pub max_len: u64,
    /// The time of the answer in which the client found that later version.
    pub seen: Time,
}
call!(GetTailAt => Result<Option<Tail>, FsError>);

/// Tells the home of some files that they are open. Any that is removed is kept for a retention period
/// from now. The reply is whether that is known to have been logged: a node that cannot reach the primary
/// still serves reads, and must not look as if it had failed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    /// Their home.
    pub shard: ShardId,
    /// The id of the last whole save of each. To know the id is to be allowed.
    pub files: Vec<FileId>,
}
call!(Pin => bool);

impl Pin {
    /// The most files in one call. A guess that keeps a log entry short.
    pub const MAX_FILES: usize = 256;
}

/// Tells a metadata node which files a client has open, in place of what it was told before. The node
/// [pins](Pin) them while the client is quiet and has not hung up. The reply is the version of the node's map.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameOpenFiles {
    /// The client.
    pub client: ClientId,
    /// Their ids, as in a pin.
    pub files: Vec<FileId>,
    /// The oldest instant that it is reading a tree at. History is not pruned past that, within bounds.
    pub instant: Option<Time>,
    /// It rises with each list, and so voids those that the client has left elsewhere.
    #[serde(default, with = "crate::codec::Added::<6001>")]
    pub serial: u64,
}
call!(NameOpenFiles => u64);

impl NameOpenFiles {
    /// The most files in one list, which keeps the call within what a user may send.
    pub const MAX_FILES: usize = 65_536;
}

/// A version of a file, and the name that had it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watched {
    /// The directory.
    pub dir: DirId,
    /// The name.
    pub name: Name,
    /// Only those who may open the file know this, so nobody else learns when it changes.
    pub version: Version,
}

/// Asks a replica of these names' shards to answer once one of them has another version, or none. The reply has their
/// places in the list, and may be empty. It is only a hint to look: the replica may be ahead of its region, or behind.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitChange(pub Vec<Watched>);
call!(AwaitChange => Vec<u16>);

impl AwaitChange {
    /// The most files in one call. A guess, which keeps its work near that of a page of a listing.
    pub const MAX_FILES: usize = 1024;
}
