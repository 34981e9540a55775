//! What each of the kernel's requests finds in the snapshot.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::{FileAttr, Generation, INodeNo, ReplyDirectoryPlus};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tidewater_client::{
    Client, DirId, Error as ClientError, FsError, Id, Listed, Listing, Name, Reader, Snapshot,
    Stat, Xattrs,
};
use tidewater_protocol::read::List;
use tidewater_protocol::{HashMap, RpcError, is_closed_to};
use tokio::sync::OnceCell;
use tokio::time::sleep;

use super::inodes::{Inodes, Node};
use crate::attributes::Attributes;
use crate::error::{Error, Result};
use crate::inodes::{Ino, ROOT, number_of};

/// For how long the kernel may rely on any answer.
pub const FOR_GOOD: Duration = Duration::from_secs(u32::MAX as u64);

/// So many directories can be listed at once before any page is made twice. A guess: each takes up to 150 kB.
const CACHED_PAGES: usize = 256;

/// With more open files than this, those that no read is using are closed at once. A guess.
const MAX_OPEN_FILES: usize = 1024;

/// The pause before a read that could not be served is tried again. A guess.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub struct Tree {
    pub client: Client,
    pub snapshot: Arc<Snapshot>,
    /// Whether the kernel checks each caller's permissions. Otherwise the client checks its own user's.
    pub kernel_checks: bool,
    pub inodes: Mutex<Inodes>,
    /// Pages of listings by their numbers. The kernel goes by offsets, and the client by names.
    pages: Cache<(DirId, usize), Arc<Listing>>,
    /// The files that are being read, each with whether it has been since the last look.
    open: Mutex<HashMap<Ino, (SharedReader, bool)>>,
}

type SharedReader = Arc<OnceCell<Reader>>;

impl Tree {
    pub fn new(client: Client, snapshot: Arc<Snapshot>, kernel_checks: bool) -> Tree {
        let (inodes, pages) = (Inodes::new(snapshot.top()).into(), Cache::new(CACHED_PAGES));
        Tree { client, snapshot, kernel_checks, inodes, pages, open: Mutex::default() }
    }

    fn path(&self, ino: Ino) -> Result<(DirId, Vec<u8>)> {
        Ok(match self.inodes.lock().get(ino)?.0 {
            Node::Directory(dir) => (dir, b".".into()),
            Node::File(dir, name) => (dir, name.as_bytes().into()),
        })
    }

    pub async fn attributes(&self, ino: Ino) -> Result<FileAttr> {
        let mut stat = self.client.lstat(self.path(ino)?).await?;
        if ino == ROOT && self.kernel_checks {
            stat.access = self.snapshot.ancestors.folded_into(stat.access);
        }
        Ok(Attributes::new(ino, stat).into())
    }

    /// For a name that is absent the inode is zero, which the kernel remembers like any other answer.
    pub async fn lookup(&self, parent: Ino, name: Name) -> Result<FileAttr> {
        let (dir, _) = self.path(parent)?;
        match self.client.lstat((dir, &name)).await {
            Err(error) if error.is(FsError::NotFound) => {
                Ok(FileAttr { ino: INodeNo(0), ..self.attributes(parent).await? })
            }
            stat => Ok(self.give((parent, dir), &name, stat?)),
        }
    }

    fn give(&self, (parent, dir): (Ino, DirId), name: &Name, stat: Stat) -> FileAttr {
        let node = match stat.id {
            Id::Directory(id) => Node::Directory(id),
            Id::File(_) => Node::File(dir, name.clone()),
        };
        Attributes::new(self.inodes.lock().add(number_of(&stat), parent, node), stat).into()
    }

    /// Fills `reply` with the entries from `offset` on. The first two are `.` and `..`.
    pub async fn list(&self, ino: Ino, offset: u64, reply: &mut ReplyDirectoryPlus) -> Result<()> {
        let (Node::Directory(dir), parent) = self.inodes.lock().get(ino)? else {
            return Err(FsError::NotDirectory.into());
        };
        let mut is_full = |index: u64, name: &[u8], attributes: FileAttr| {
            let name = OsStr::from_bytes(name);
            reply.add(attributes.ino, index + 1, name, &FOR_GOOD, &attributes, Generation(0))
        };
        for (index, name, number) in [(0, ".", ino), (1, "..", parent)] {
            if index >= offset {
                let attributes = FileAttr { ino: INodeNo(number), ..self.attributes(ino).await? };
                is_full(index, name.as_bytes(), attributes);
            }
        }
        for index in offset.max(2).. {
            let (name, stat) = match self.entry(dir, index as usize - 2).await {
                Ok(Some(entry)) => entry,
                Err(error) if index == offset => return Err(error),
                // The lookups so far have been counted, so the kernel must get them.
                Ok(None) | Err(_) => break,
            };
            let attributes = self.give((ino, dir), &name, stat);
            if is_full(index, name.as_bytes(), attributes) {
                self.inodes.lock().forget(attributes.ino.0, 1);
                break;
            }
        }
        Ok(())
    }

    async fn entry(&self, dir: DirId, index: usize) -> Result<Option<(Name, Stat)>> {
        const PAGE: usize = List::MAX_LIMIT as usize;
        let page = self.page(dir, index / PAGE).await?;
        let Some((name, listed)) = page.as_ref().and_then(|it| it.entries.get(index % PAGE)) else {
            return Ok(None);
        };
        let stat = match *listed {
            Listed::Directory(id) => self.client.stat(id).await?,
            Listed::File(file) => Stat::of_file(file, self.snapshot.published),
        };
        Ok(Some((name.clone(), stat)))
    }

    /// In a snapshot every page but the last is full.
    async fn page(&self, dir: DirId, wanted: usize) -> Result<Option<Arc<Listing>>> {
        // A program can seek to any offset.
        let totals = self.snapshot.totals;
        if wanted as u64 > (totals.directories + totals.files) / u64::from(List::MAX_LIMIT) {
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

    pub async fn link_target(&self, ino: Ino) -> Result<Bytes> {
        Ok(self.client.read_link(self.path(ino)?).await?.value)
    }

    pub async fn xattrs(&self, ino: Ino) -> Result<Xattrs> {
        Ok(self.client.xattrs(self.path(ino)?).await?.value)
    }

    /// Fails unless the client's user may read or run the file.
    pub async fn require_open(&self, ino: Ino) -> Result<()> {
        let Stat { kind, access, .. } = self.client.lstat(self.path(ino)?).await?;
        require(!is_closed_to(self.client.user(), kind, access))
    }

    pub async fn require_access(&self, ino: Ino, wanted: u16) -> Result<()> {
        require(self.client.lstat(self.path(ino)?).await?.access.allows(self.client.user(), wanted))
    }

    /// A read cannot say "retry later", so it waits for as long as the bytes may yet come.
    pub async fn read(&self, ino: Ino, offset: u64, len: usize) -> Result<Bytes> {
        let path = self.path(ino)?;
        loop {
            let shared = self.reader_of(ino);
            let open = || async { self.client.open_found(self.client.lookup(&path).await?).await };
            let read = async { shared.get_or_try_init(open).await?.read_at(offset, len).await };
            match read.await {
                Ok(bytes) => return Ok(bytes),
                Err(ClientError::RetryLater(failure)) if failure != RpcError::Purged => {
                    tracing::warn!(%failure, "a read has to wait");
                    sleep(RETRY_PAUSE).await;
                }
                Err(error) => {
                    tracing::warn!(%error, "a read failed");
                    return Err(Error::GONE);
                }
            }
        }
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
