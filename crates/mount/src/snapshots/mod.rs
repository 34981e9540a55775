//! `/.snapshots`, where nothing ever changes.
//!
//! So the kernel is told to keep names, absences, attributes, listings and pages for as long as it has
//! room, and none of the care that live files need applies: no drafts, no versions and no races. What
//! the kernel does ask is answered from the client's cache, which fetches in bulk.
//!
//! The kernel checks no permissions on a name that it has kept. So on a mount that several users share,
//! it may not keep the names that lead into or through a directory which is closed to anybody.
//!
//! `requests` takes the kernel's requests here, and `inodes` is what it knows.

mod inodes;
mod requests;

use std::collections::HashSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_client::{Client, DirId, Id, Kind, Listed, Name, No, Stat, Time, Xattrs};
use tidewater_protocol::{Access, Entry};
use tokio::sync::OnceCell;

use self::inodes::{Inode, Inodes, number_of};
pub use self::inodes::{is_in_snapshots, leads_to_snapshots};
use crate::attributes::{Attributes, Lifetimes, Lookup};
use crate::caller::Caller;
use crate::error::Result;
use crate::fs::{Handle, Handles, permissions_for};
use crate::inodes::{Ino, Place, stat_of};
use crate::listing::{Cursor, Item};
use crate::outages::Outages;
use crate::reading::{Lookahead, Read, Reading};

/// Longer than any machine stays up.
const FOR_GOOD: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

pub struct Snapshots {
    /// Has the rights of the mount's credential. Those of each caller are checked here.
    client: Client,
    /// Whether its callers can have different rights.
    is_shared: bool,
    inodes: Mutex<Inodes>,
    /// Those that the kernel has found in `/.snapshots` itself.
    names: Mutex<HashSet<Name>>,
    lookahead: Lookahead,
    files: Handles<OpenFile>,
    directories: Handles<tokio::sync::Mutex<Cursor>>,
}

/// A file whose pages the kernel has is opened without a look at its entry, and mostly never read.
struct OpenFile {
    place: Place,
    reading: OnceCell<Reading>,
}

impl Snapshots {
    pub fn new(client: Client, is_shared: bool, lookahead: Lookahead) -> Snapshots {
        let (files, directories) = (Handles::new(), Handles::new());
        Snapshots {
            client,
            is_shared,
            inodes: Mutex::default(),
            names: Mutex::default(),
            lookahead,
            files,
            directories,
        }
    }

    /// `parent` is an inode in the snapshots, or else the root, and `name` is then theirs.
    pub async fn lookup(&self, caller: &Caller, parent: Ino, name: Name) -> Result<Lookup> {
        let (place, mut is_open_to_all) = (Place { dir: self.directory(parent)?, name }, true);
        if place.dir == DirId::SNAPSHOTS {
            let snapshot = caller.client().find_snapshot(&place.name).await?;
            is_open_to_all = snapshot.ancestors.restrictions() == 0;
            self.names.lock().insert(place.name.clone());
        } else if place.dir != DirId::ROOT {
            let access = self.inode(parent)?.stat.access;
            require(caller, access, Access::SEARCH)?;
            is_open_to_all = access.lets_all_search();
        }
        let stat = match self.client.lookup(&place).await {
            Err(error) if error.is(No::NotFound) => {
                return Ok(Lookup::Absent(self.name_lifetime(is_open_to_all)));
            }
            found => match Listed::from(&found?.value) {
                Listed::Directory(dir) => self.client.stat(dir).await?,
                file => stat_of(file, self.client.seen()),
            },
        };
        if stat.kind == Kind::Directory && !stat.access.lets_all_search() {
            // The kernel would let whoever finds it watch it, and learn the names that others open.
            let has = |right| require(caller, stat.access, right).is_ok();
            if !has(Access::READ) && !has(Access::SEARCH) && caller.may_set_a_watch().await {
                return Err(No::AccessDenied.into());
            }
            is_open_to_all = false;
        }
        let ino = self.inodes.lock().found(place, stat)?;
        let lifetimes =
            Lifetimes { name: self.name_lifetime(is_open_to_all), attributes: FOR_GOOD };
        Ok(Lookup::Found(Attributes { lifetimes, ..Attributes::new(ino, stat) }))
    }

    fn name_lifetime(&self, is_open_to_all: bool) -> Duration {
        if is_open_to_all || !self.is_shared { FOR_GOOD } else { Duration::ZERO }
    }

    pub fn forget(&self, ino: Ino, lookups: u64) {
        self.inodes.lock().forget(ino, lookups);
    }

    /// The names of snapshots that the kernel keeps and the client does not, because it has heard of their
    /// deletion. The kernel should drop them too.
    pub fn take_deleted(&self) -> Vec<(Ino, Name)> {
        let parent = number_of(&stat_of(Listed::Directory(DirId::SNAPSHOTS), Time::ZERO));
        let mut names = self.names.lock();
        let deleted = names.extract_if(|name| !self.client.knows_snapshot(name));
        deleted.map(|name| (parent, name)).collect()
    }

    pub fn attributes(&self, ino: Ino) -> Result<Attributes> {
        let lifetimes = Lifetimes { attributes: FOR_GOOD, ..Lifetimes::default() };
        Ok(Attributes { lifetimes, ..Attributes::new(ino, self.inode(ino)?.stat) })
    }

    pub fn access(&self, caller: &Caller, ino: Ino, wanted: u16) -> Result<()> {
        let Stat { kind, access, .. } = self.inode(ino)?.stat;
        if wanted & Access::WRITE != 0 {
            return Err(No::ReadOnly.into());
        }
        // Not even root runs a file that nobody may.
        if wanted & Access::SEARCH != 0 && kind != Kind::Directory && access.mode & 0o111 == 0 {
            return Err(No::AccessDenied.into());
        }
        require(caller, access, wanted)
    }

    pub async fn read_link(&self, ino: Ino) -> Result<Bytes> {
        Ok(self.client.read_link(&self.inode(ino)?.place).await?.value)
    }

    pub async fn xattrs(&self, caller: &Caller, ino: Ino) -> Result<Xattrs> {
        let Inode { place, stat, .. } = &*self.inode(ino)?;
        require(caller, stat.access, Access::READ)?;
        Ok(match self.client.lookup(place).await?.value.entry {
            Entry::Directory(dir) => self.client.xattrs(dir).await?.value,
            Entry::File(file) => file.xattrs,
        })
    }

    /// As anywhere, the first open fetches the first bytes, since a read cannot say "retry later".
    pub async fn open(&self, caller: &Caller, ino: Ino, flags: i32) -> Result<Handle> {
        self.access(caller, ino, permissions_for(flags))?;
        let inode = self.inode(ino)?;
        let reading = match inode.has_been_read() {
            true => None,
            false => Some(self.begin_reading(&inode.place, false).await?),
        };
        let (place, reading) = (inode.place.clone(), OnceCell::new_with(reading));
        Ok(self.files.insert(OpenFile { place, reading }))
    }

    async fn begin_reading(&self, place: &Place, is_cached: bool) -> Result<Reading> {
        let found = self.client.lookup(place).await?;
        let reading = async {
            Reading::new(self.client.open_found(found).await?, is_cached, &self.lookahead).await
        };
        Ok(reading.await.map_err(tidewater_client::Error::after_lookup)?)
    }

    pub async fn read(&self, outages: &Outages, read: Read) -> Result<Vec<Bytes>> {
        let open = self.files.get(read.handle)?;
        self.inode(read.ino)?.set_read();
        let attempt = || async {
            let reading = open.reading.get_or_try_init(|| self.begin_reading(&open.place, true));
            reading.await?.read(read).await
        };
        outages.ride_out(read.thread, attempt).await
    }

    pub fn release(&self, handle: Handle) {
        self.files.remove(handle);
    }

    /// Also returns whether the kernel may keep the listing.
    pub fn open_dir(&self, caller: &Caller, ino: Ino) -> Result<(Handle, bool)> {
        self.access(caller, ino, Access::READ | Access::SEARCH)?;
        // Which snapshots there are changes, and depends on who asks.
        let (dir, is_lasting) = self.directory(ino).map(|dir| (dir, dir != DirId::SNAPSHOTS))?;
        let client = if is_lasting { &self.client } else { caller.client() };
        Ok((self.directories.insert(Cursor::new(client.clone(), dir).into()), is_lasting))
    }

    /// Offers the rows from `offset` on, each with the offset after it, until `take` refuses one.
    pub async fn read_dir(
        &self,
        (ino, handle): (Ino, Handle),
        offset: u64,
        mut take: impl FnMut(u64, &OsStr, &Stat) -> bool,
    ) -> Result<()> {
        let dots = [(".", self.directory(ino)?), ("..", self.inode(ino)?.place.dir)];
        let cursor = self.directories.get(handle)?;
        let mut cursor = cursor.lock().await;
        if offset == 0 || !cursor.is_begun() {
            cursor.read_anew().await?;
        }
        let items = cursor.items(offset.saturating_sub(dots.len() as u64)).await?;
        let dots = dots.into_iter().skip(offset as usize);
        let dots =
            dots.map(|(name, dir)| (name.as_bytes(), stat_of(Listed::Directory(dir), Time::ZERO)));
        let items = items.iter().filter_map(|(name, item)| match item {
            Item::Saved(stat) => Some((name.as_bytes(), *stat)),
            Item::Draft(_) => None,
        });
        let mut rows = (offset + 1..).zip(dots.chain(items));
        rows.all(|(next, (name, stat))| take(next, OsStr::from_bytes(name), &stat));
        Ok(())
    }

    pub fn release_dir(&self, handle: Handle) {
        self.directories.remove(handle);
    }

    fn inode(&self, ino: Ino) -> Result<Arc<Inode>> {
        self.inodes.lock().get(ino)
    }

    fn directory(&self, ino: Ino) -> Result<DirId> {
        match is_in_snapshots(ino).then(|| self.inode(ino)).transpose()?.map(|it| it.stat.id) {
            None => Ok(DirId::ROOT),
            Some(Id::Directory(dir)) => Ok(dir),
            Some(Id::File(_)) => Err(No::NotDirectory.into()),
        }
    }
}

/// Like [`Caller::require`], but it looks up the caller's groups only if they can matter.
fn require(caller: &Caller, access: Access, wanted: u16) -> Result<()> {
    let for_all = wanted * 0o111;
    if access.mode & for_all == for_all { Ok(()) } else { caller.require(access, wanted) }
}
