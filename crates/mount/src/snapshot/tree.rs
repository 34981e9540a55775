//! What each of the kernel's requests finds in the snapshot.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tidewater_client::{
    Client, DirId, Error as ClientError, Found, FsError, Id, Kind, Listed, Listing, Name, Reader,
    Snapshot, Snapshots, Stat, Timed, User, Xattrs,
};
use tidewater_protocol::read::List;
use tidewater_protocol::snapshot::MAX_ENTRIES;
use tidewater_protocol::{Access, HashMap, RpcError};
use tokio::sync::OnceCell;

use super::gate::Gate;
use super::inodes::{Inodes, Node};
use super::rosters::Rosters;
use crate::attributes::{Attributes, Lifetimes};
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::fs::Handle;
use crate::inodes::{Ino, Place, ROOT, stat_of};

/// For how long the kernel may rely on any answer.
pub const FOR_GOOD: Lifetimes = Lifetimes { name: LONGEST, attributes: LONGEST };
const LONGEST: Duration = Duration::from_secs(u32::MAX as u64);

/// For how long it keeps a snapshot's own name, which goes when that is deleted. As long as the client does.
const SNAPSHOT_NAME_LIFETIME: Duration = Duration::from_secs(1);

/// So many directories can be listed at once before any page is made twice. A guess: each takes up to 150 kB.
const CACHED_PAGES: usize = 256;

/// With more open files than this, those that no read is using are closed at once. A guess.
const MAX_OPEN_FILES: usize = 1024;

pub struct Tree {
    pub client: Client,
    /// Nothing if it is all of `/.snapshots`.
    pub snapshot: Option<Arc<Snapshot>>,
    pub checker: Checker,
    pub gate: Option<Gate>,
    pub inodes: Mutex<Inodes>,
    pub rosters: Rosters,
    /// Pages of listings by their numbers. The kernel goes by offsets, and the client by names.
    pages: Cache<(DirId, usize), Arc<Listing>>,
    /// The files that are being read, each with whether it has been since the last look.
    open: Mutex<HashMap<Ino, (SharedReader, bool)>>,
}

type SharedReader = Arc<OnceCell<Reader>>;

/// Who checks permissions.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Checker {
    Kernel,
    /// All callers act as its one user.
    Client,
    /// It checks each caller. The kernel then keeps no name in a directory that is closed to anybody.
    Tree,
}

/// One line of a listing.
pub struct Row<'a> {
    /// Where the listing goes on after it.
    pub next: u64,
    pub name: &'a [u8],
    pub shown: Attributes,
}

impl Tree {
    pub fn new(client: Client, snapshot: Option<Arc<Snapshot>>, checker: Checker) -> Tree {
        let client = if checker == Checker::Client { client } else { client.as_user(User::ROOT) };
        let top = snapshot.as_ref().map_or(DirId::SNAPSHOTS, |it| it.top());
        let (inodes, pages) = (Inodes::new(top).into(), Cache::new(CACHED_PAGES));
        let (gate, rosters, open) = Default::default();
        Tree { client, snapshot, checker, gate, inodes, rosters, pages, open }
    }

    /// Acts for the `caller`, if the tree has to check that.
    fn client_for(&self, caller: Option<&Caller>) -> Client {
        caller.map_or_else(|| self.client.clone(), |it| self.client.as_user(it.user().clone()))
    }

    fn path(&self, ino: Ino) -> Result<(DirId, Vec<u8>)> {
        Ok(match self.inodes.lock().get(ino)?.0 {
            Node::Directory(dir) => (dir, b".".into()),
            Node::File(dir, name) => (dir, name.as_bytes().into()),
        })
    }

    pub async fn attributes(&self, ino: Ino) -> Result<Attributes> {
        let mut stat = self.client.lstat(self.path(ino)?).await?;
        if let (ROOT, Checker::Kernel, Some(snapshot)) = (ino, self.checker, &self.snapshot) {
            stat.access = snapshot.ancestors.folded_into(stat.access).unwrap_or(stat.access);
        }
        let is_gated = ino == ROOT && self.gate.is_some();
        let lifetimes = match () {
            () if is_gated => Lifetimes::default(),
            () if stat.id == Id::Directory(DirId::SNAPSHOTS) => {
                Lifetimes { attributes: Duration::ZERO, ..FOR_GOOD }
            }
            () => FOR_GOOD,
        };
        Ok(Attributes { lifetimes, ..self.shown(ino, stat) })
    }

    /// The cluster lists a directory only for those who may search it too. The kernel would not ask for that.
    fn shown(&self, ino: Ino, mut stat: Stat) -> Attributes {
        if self.checker == Checker::Kernel && stat.kind == Kind::Directory {
            stat.access.mode &= !((!stat.access.mode & 0o011) << 2);
        }
        Attributes::new(ino, stat)
    }

    /// For how long the kernel may keep the names in a directory with these attributes.
    fn name_lifetime(&self, directory: &Stat) -> Duration {
        let is_closed =
            self.checker == Checker::Tree && !directory.access.allows_all(Access::SEARCH);
        let is_gated = self.gate.as_ref().is_some_and(|it| directory.id == Id::Directory(it.top()));
        if is_closed || is_gated || directory.id == Id::Directory(DirId::SNAPSHOTS) {
            Duration::ZERO
        } else {
            LONGEST
        }
    }

    /// Whether it is a directory that is closed to somebody, and that the kernel would let them watch by a name that it kept.
    fn needs_hiding(&self, stat: &Stat) -> bool {
        self.checker == Checker::Tree
            && stat.kind == Kind::Directory
            && !stat.access.allows_all(Access::SEARCH)
    }

    /// For a name that is absent the inode is zero, which the kernel remembers like any other answer.
    pub async fn lookup(
        &self,
        caller: Option<&Caller>,
        parent: Ino,
        name: Name,
    ) -> Result<Attributes> {
        let ((dir, _), directory) = (self.path(parent)?, self.attributes(parent).await?);
        caller.map_or(Ok(()), |it| it.require(directory.stat.access, Access::SEARCH))?;
        let mut lifetimes = Lifetimes { name: self.name_lifetime(&directory.stat), ..FOR_GOOD };
        if dir == DirId::SNAPSHOTS {
            let snapshot = Snapshots::of(&self.client_for(caller)).find(name.as_bytes()).await?;
            if caller.is_none() || snapshot.ancestors.restrictions() == 0 {
                lifetimes.name = SNAPSHOT_NAME_LIFETIME;
            }
        }
        let found = match self.client.lstat((dir, &name)).await {
            Err(error) if error.is(FsError::NotFound) => Attributes { ino: 0, ..directory },
            Ok(stat) if let Some(caller) = caller.filter(|_| self.needs_hiding(&stat)) => {
                require(
                    caller.may_list_or_enter(stat.access) || !caller.may_lead_to_a_watch().await,
                )?;
                lifetimes.name = Duration::ZERO;
                self.give((parent, dir), &name, stat)
            }
            stat => self.give((parent, dir), &name, stat?),
        };
        Ok(Attributes { lifetimes, ..found })
    }

    fn give(&self, (parent, dir): (Ino, DirId), name: &Name, stat: Stat) -> Attributes {
        let node = match stat.id {
            Id::Directory(id) => Node::Directory(id),
            Id::File(_) => Node::File(dir, name.clone()),
        };
        self.shown(self.inodes.lock().add(&stat, parent, node), stat)
    }

    /// Offers the rows from `offset` on, until `take` refuses one. The first two are `.` and `..`.
    /// If the listing `gives_inodes`, each other row that is taken counts as a lookup.
    pub async fn list(
        &self,
        caller: Option<&Caller>,
        (ino, handle, offset): (Ino, Handle, u64),
        gives_inodes: bool,
        mut take: impl FnMut(Row) -> bool,
    ) -> Result<()> {
        const PAGE: usize = List::MAX_LIMIT as usize;
        let (Node::Directory(dir), parent) = self.inodes.lock().get(ino)? else {
            return Err(FsError::NotDirectory.into());
        };
        let roster = match dir {
            DirId::SNAPSHOTS => {
                Some(self.rosters.pages(&self.client_for(caller), handle, offset).await?)
            }
            _ => None,
        };
        let directory = self.attributes(ino).await?;
        let lifetimes = Lifetimes { name: self.name_lifetime(&directory.stat), ..FOR_GOOD };
        for (next, name, ino) in [(1, ".", ino), (2, "..", parent)] {
            if next > offset {
                take(Row { next, name: name.as_bytes(), shown: Attributes { ino, ..directory } });
            }
        }
        let mut page = None;
        for index in offset.max(2) as usize - 2.. {
            let row = async {
                if page.is_none() || index % PAGE == 0 {
                    page = match &roster {
                        Some(pages) => pages.get(index / PAGE).cloned(),
                        None => self.page(dir, index / PAGE).await?,
                    };
                }
                let Some((time, (name, listed))) = page
                    .as_ref()
                    .and_then(|it| Some((it.time, it.entries.get(index % PAGE)?.clone())))
                else {
                    return Ok::<_, Error>(None);
                };
                Ok(Some(match listed {
                    // One snapshot that is damaged must not hide the others.
                    Listed::Directory(id) if gives_inodes && dir != DirId::SNAPSHOTS => {
                        let stat = self.client.stat(id).await?;
                        let kept =
                            if self.needs_hiding(&stat) { Duration::ZERO } else { lifetimes.name };
                        (name, stat, Lifetimes { name: kept, ..lifetimes })
                    }
                    Listed::Directory(_) => (name, stat_of(listed, time), Lifetimes::default()),
                    Listed::File(_) => (name, stat_of(listed, time), lifetimes),
                }))
            };
            let next = index as u64 + 3;
            let (name, stat, lifetimes) = match row.await {
                Ok(Some(row)) => row,
                Err(error) if next - 1 == offset => return Err(error),
                // The lookups so far have been counted, so the kernel must get them.
                Ok(None) | Err(_) => break,
            };
            let shown = match gives_inodes {
                true => Attributes { lifetimes, ..self.give((ino, dir), &name, stat) },
                false => Attributes::new(self.inodes.lock().number_of(&stat), stat),
            };
            if !take(Row { next, name: name.as_bytes(), shown }) {
                self.inodes.lock().forget(shown.ino, gives_inodes.into());
                break;
            }
        }
        Ok(())
    }

    /// Every page but the last is full.
    async fn page(&self, dir: DirId, wanted: usize) -> Result<Option<Arc<Listing>>> {
        // A program can seek to any offset.
        if wanted as u64 > MAX_ENTRIES / u64::from(List::MAX_LIMIT) {
            return Ok(None);
        }
        let mut known = (0..=wanted).rev().find_map(|it| Some((it, self.pages.get(&(dir, it))?)));
        loop {
            let (number, after) = match known {
                Some((number, page)) if number == wanted => return Ok(Some(page)),
                Some((_, page)) if !page.more => return Ok(None),
                Some((number, page)) => (number + 1, page.entries.last().map(|it| it.0.clone())),
                None => (0, None),
            };
            let page = Arc::new(self.client.list_page(dir, after).await?);
            self.pages.insert((dir, number), page.clone());
            known = Some((number, page));
        }
    }

    /// The entry of a file, and where it is.
    pub async fn entry(&self, ino: Ino) -> Result<(Place, Timed<Found>)> {
        let Node::File(dir, name) = self.inodes.lock().get(ino)?.0 else {
            return Err(FsError::IsDirectory.into());
        };
        let found = self.client.lookup((dir, &name)).await?;
        Ok((Place { dir, name }, found))
    }

    pub async fn link_target(&self, ino: Ino) -> Result<Bytes> {
        Ok(self.client.read_link(self.path(ino)?).await?.value)
    }

    pub async fn xattrs(&self, caller: Option<&Caller>, ino: Ino) -> Result<Xattrs> {
        Ok(self.client_for(caller).xattrs(self.path(ino)?).await?.value)
    }

    /// Fails unless the `caller`, or else the client's user, has the `wanted` permissions.
    pub async fn require_access(
        &self,
        caller: Option<&Caller>,
        ino: Ino,
        wanted: u16,
    ) -> Result<()> {
        if wanted & Access::WRITE != 0 {
            return Err(FsError::ReadOnly.into());
        }
        let Stat { kind, access, .. } = self.client.lstat(self.path(ino)?).await?;
        let runs = wanted & Access::SEARCH != 0 && kind != Kind::Directory;
        require(!runs || access.mode & 0o111 != 0)?;
        match caller {
            Some(caller) => caller.require(access, wanted),
            None => require(access.allows(self.client.user(), wanted)),
        }
    }

    /// Says [`Error::OUT_OF_REACH`] for as long as the bytes may yet come.
    pub async fn read(&self, ino: Ino, offset: u64, len: usize) -> Result<Bytes> {
        let (path, shared) = (self.path(ino)?, self.reader_of(ino));
        let open = || async { self.client.open_found(self.client.lookup(&path).await?).await };
        let read = async { shared.get_or_try_init(open).await?.read_at(offset, len).await };
        read.await.map_err(|error| match error {
            ClientError::RetryLater(failure) if failure != RpcError::Purged => {
                tracing::warn!(%failure, "a read has to wait");
                Error::OUT_OF_REACH
            }
            error => {
                tracing::warn!(%error, "a read failed");
                Error::GONE
            }
        })
    }

    fn reader_of(&self, ino: Ino) -> SharedReader {
        let mut open = self.open.lock();
        if open.len() >= MAX_OPEN_FILES {
            open.retain(|&other, (reader, _)| other == ino || Arc::strong_count(reader) > 1);
        }
        let (reader, is_used) = open.entry(ino).or_default();
        *is_used = true;
        reader.clone()
    }

    /// Closes the files that have not been read since the last call. The kernel does not say when they are closed.
    pub fn close_idle_files(&self) {
        self.open.lock().retain(|_, (_, is_used)| std::mem::take(is_used));
    }
}

fn require(is_allowed: bool) -> Result<()> {
    if is_allowed { Ok(()) } else { Err(FsError::AccessDenied.into()) }
}
