//! The directories that an S3 key has implied. The gateway removes one with its last object, whoever else is writing a
//! file there, so a writer makes it again.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tidewater_protocol::permissions::{changed_access, of_new_dir, under_another_group};
use tidewater_protocol::{
    Access, DirId, FileId, FsError, Inode, ShardId, Time, Timed, XattrChange, Xattrs,
};

use crate::error::IsNo;
use crate::path::Path;
use crate::{AsPath, Change, Client, Error, FileLock, History, Id, Result, Stat, Writing};

/// The extended attribute in which the gateway says why a directory is there.
pub const MARK: &str = "user.s3.directory";

/// How often the directories above a file are made, while deletes of its neighbours keep pruning them. A guess.
pub const MAX_TRIES: usize = 8;

/// A writer in a region that lags may have found a directory that had been pruned so long before. A guess.
const MAX_LAG: Duration = Duration::from_secs(30);

/// How long a pruning waits to hear whether a writer needs its directory. A guess.
const TIMEOUT: Duration = Duration::from_secs(1);

/// Has the directories above a file spared from pruning while their writer makes them and saves. That takes a round trip for
/// each, so a neighbour that is nearer to the primary could otherwise remove them every time.
///
/// It is an advisory lock on each *path*, which needs no directory to exist. Nothing but progress depends on it.
#[derive(Default)]
pub struct Reprieve {
    misses: usize,
    locks: BTreeMap<Inode, FileLock>,
}

impl Reprieve {
    /// Notes that a directory above `path` was missing. The first time, that is no sign of a race.
    pub async fn missed(&mut self, client: &Client, path: impl AsPath) {
        self.misses += 1;
        let (2.., Ok(path)) = (self.misses, Path::new(path)) else { return };
        let all = path.components(0..path.last().start).map(|it| lock_of(client, &path, it.end));
        // A lock that another writer has does as well, and is asked for again after the next miss.
        let lock = |inode| async move { Some((inode, client.try_lock(inode).await.ok()?)) };
        let lacking: Vec<_> = all.filter(|it| !self.locks.contains_key(it)).collect();
        self.locks.extend(join_all(lacking.into_iter().map(lock)).await.into_iter().flatten());
    }

    /// Returns whether it may have kept a directory from being pruned.
    pub async fn end(self) -> bool {
        !join_all(self.locks.into_values().map(FileLock::unlock)).await.is_empty()
    }

    /// Whether a writer is known to have one for the directory at `path`.
    pub async fn covers(client: &Client, path: impl AsPath) -> bool {
        let Ok(path) = Path::new(path) else { return false };
        let (lock, hasty) = (lock_of(client, &path, path.end()), client.with_timeout(TIMEOUT));
        matches!(hasty.last_known_lock(lock, client.seen()).await, Ok(Some(_)))
    }
}

/// When a file was begun, and what its writer knows of the directories above it at that time.
#[derive(Clone)]
pub struct Begun {
    /// Unlike the birth of the file's id, this is never before anything that the client had seen by then.
    pub time: Time,
    /// Those that were only implied, by their paths. The history tells that too, but only within the retention period.
    implied: BTreeMap<(DirId, Vec<u8>), (DirId, Access)>,
}

impl Begun {
    pub(crate) fn at(time: Time) -> Begun {
        Begun { time, implied: BTreeMap::new() }
    }

    /// Reads the directories above `path`, up to the first that no delete prunes. Mostly that is one read.
    pub(crate) async fn note_implied(&mut self, client: &Client, path: &Path) -> Result<()> {
        let ends = Vec::from_iter(path.components(0..path.last().start).map(|it| it.end));
        for prefix in ends.into_iter().rev().map(|end| path.prefix(end - 1)) {
            match if_only_implied(client, (path.base, prefix)).await {
                Ok(Some(dir)) => self.implied.insert((path.base, prefix.into()), dir),
                Ok(None) | Err(Error::FsError(..)) => break,
                Err(error) => return Err(error.before_write()),
            };
        }
        Ok(())
    }

    /// The permissions of the directory that was `at` a path, if it was only implied and exists nowhere now.
    async fn implied_and_gone(
        &self,
        client: &Client,
        at: (DirId, &[u8]),
    ) -> Option<(DirId, Access)> {
        let &(dir, access) = self.implied.get(&(at.0, at.1.into()))?;
        client.stat(dir).await.is_no(FsError::NotFound).then_some((dir, access))
    }
}

async fn if_only_implied(client: &Client, at: (DirId, &[u8])) -> Result<Option<(DirId, Access)>> {
    let xattrs = client.xattrs(at).await?.value;
    if xattrs.get(MARK.as_bytes()).is_none() {
        return Ok(None);
    }
    let Stat { id: Id::Directory(dir), access, .. } = client.lstat(at).await? else {
        return Ok(None);
    };
    Ok(is_only_implied(&xattrs, access).then_some((dir, access)))
}

/// Stands for the components of `path` up to `end`. No file has it.
fn lock_of(client: &Client, path: &Path, end: usize) -> Inode {
    let name = (MARK, path.base, path.prefix(end));
    let hash = FileId::derived(ShardId(0), Time::ZERO, &name).random();
    let home = ShardId((hash % client.map().shards.all().len() as u64) as u16);
    Inode::of(FileId::new(home, Time::ZERO, hash))
}

/// The mark of an implied directory with these permissions.
pub fn mark(Access { mode, uid, gid }: Access) -> String {
    format!("implied {mode:o} {uid}:{gid}")
}

/// Whether a directory is implied, and has been given no other permissions or attributes since.
pub fn is_only_implied(xattrs: &Xattrs, access: Access) -> bool {
    xattrs.get(MARK.as_bytes()).is_some_and(|it| it == mark(access)) && xattrs.names().count() == 1
}

/// Makes an implied directory, unless the name is taken or its parent has gone.
pub async fn make_dir(client: &Client, path: impl AsPath, mode: u16) -> Result<()> {
    make_dir_by(&client.plain(), path, mode).await
}

async fn make_dir_by(writing: &Writing<'_>, path: impl AsPath, mode: u16) -> Result<()> {
    let client = writing.client;
    let making = async {
        let new = of_new_dir(client.access_above(&path).await?, client.user(), mode);
        writing.make_dir_with(&path, mode, marking(new)).await
    };
    unless_overtaken(making.await)
}

fn marking(access: Access) -> XattrChange {
    XattrChange { name: MARK.into(), value: Some(mark(access).into()), expect: None }
}

fn unless_overtaken(made: Result<()>) -> Result<()> {
    match made {
        Err(Error::FsError(FsError::Exists | FsError::NotFound, _)) => Ok(()),
        made => made,
    }
}

/// Has `dir` count as only implied, with the permissions that it has now.
pub(crate) async fn mark_anew(client: &Client, dir: DirId) -> Result<()> {
    let access = client.stat(dir).await?.access;
    client.change_xattr(dir, None, marking(access)).await.map(drop)
}

/// Makes the missing directories above `path` again, for a file that was `begun` there. It says [`FsError::NotFound`] unless
/// all of them may have been pruned since, and otherwise whether any was missing.
pub async fn remake_parents(client: &Client, path: impl AsPath, begun: &Begun) -> Result<bool> {
    remake_parents_by(&client.plain(), path, begun).await
}

pub(crate) async fn remake_parents_by(
    writing: &Writing<'_>,
    path: impl AsPath,
    begun: &Begun,
) -> Result<bool> {
    let client = writing.client;
    let (path, mut missing) = (Path::new(path)?, Vec::new());
    for component in path.components(0..path.last().start) {
        let at = (path.base, path.prefix(component.end - 1));
        if client.lookup(at).await.is_no(FsError::NotFound) {
            missing.push((at, pruned_since(client, at, begun).await?.ok_or(FsError::NotFound)?));
        }
    }
    for &(at, old) in &missing {
        unless_overtaken(remake(writing, at, old).await)?;
    }
    Ok(!missing.is_empty())
}

/// The permissions of the directory that was last removed `at` a path, if it and the one that the file was `begun` in were only implied.
async fn pruned_since(
    client: &Client,
    at: (DirId, &[u8]),
    begun: &Begun,
) -> Result<Option<Access>> {
    let ended = match History::whole(client, at).await {
        // The directory above has gone too, before the history begins.
        Err(error) if error.is(FsError::NotFound) => Vec::new(),
        history => history?.directories().await?,
    };
    let last = ended.last().filter(|it| it.time > begun.time - MAX_LAG);
    let first = match client.at(begun.time).lstat(at).await {
        Ok(then) => ended.iter().find(|it| then.id == Id::Directory(it.value)),
        Err(Error::FsError(FsError::NotFound, _)) => last,
        Err(Error::FsError(FsError::Pruned, _)) => {
            let Some((dir, access)) = begun.implied_and_gone(client, at).await else {
                return Ok(None);
            };
            match (ended.iter().find(|it| it.value == dir), last) {
                (None, None) => return Ok(Some(access)),
                (first, last) => first.or(last),
            }
        }
        // What was there is not known, and may have been private.
        Err(Error::FsError(..)) => None,
        Err(error) => return Err(error),
    };
    let Some((first, last)) = first.zip(last) else { return Ok(None) };
    Ok(if_prunable(client, first).await?.and(if_prunable(client, last).await?))
}

async fn if_prunable(client: &Client, dir: &Timed<DirId>) -> Result<Option<Access>> {
    let then = client.at(dir.time);
    let access = then.stat(dir.value).await?.access;
    let is_prunable = is_only_implied(&then.xattrs(dir.value).await?.value, access)
        && client.list_removed(dir.value, None).await?.emptied.settings() == Default::default();
    Ok(is_prunable.then_some(access))
}

/// Makes an implied directory with as much of the `old` permissions as this user can give it, and open to nobody else.
async fn remake(writing: &Writing<'_>, at: (DirId, &[u8]), old: Access) -> Result<()> {
    let (client, user) = (writing.client, writing.client.user());
    let plain = of_new_dir(client.access_above(at).await?, user, old.mode);
    let uid = Some(old.uid).filter(|&it| it != plain.uid && user.is_root());
    let gid = Some(old.gid).filter(|&it| it != plain.gid && (user.is_root() || user.is_in(it)));
    let mode = if plain.gid == old.gid { old.mode } else { under_another_group(old.mode) };
    if (uid, gid) == (None, None) {
        return make_dir_by(writing, at, mode).await;
    }
    let change = Change { mode: Some(old.mode), uid, gid, ..Change::default() };
    let mark = marking(changed_access(plain, user, &change, true)?);
    writing.with_dir_change(change).make_dir_with(at, mode, mark).await
}
