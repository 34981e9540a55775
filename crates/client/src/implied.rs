//! The directories that an S3 key has implied. The gateway removes one with its last object, whoever else is writing a
//! file there, so a writer makes it again.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tidewater_protocol::permissions::of_new_dir;
use tidewater_protocol::{Access, FileId, FsError, Inode, ShardId, Time, XattrChange, Xattrs};

use crate::error::IsNo;
use crate::path::Path;
use crate::{AsPath, Client, Error, FileLock, History, Result};

/// The extended attribute in which the gateway says why a directory is there.
pub const MARK: &str = "user.s3.directory";

/// How often the directories above a file are made, while deletes of its neighbours keep pruning them. A guess.
pub const MAX_TRIES: usize = 8;

/// How long a pruning waits to hear whether a writer needs its directory. A guess.
const PATIENCE: Duration = Duration::from_secs(1);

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
        let (lock, hasty) = (lock_of(client, &path, path.end()), client.with_timeout(PATIENCE));
        matches!(hasty.last_known_lock(lock, client.seen()).await, Ok(Some(_)))
    }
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
    let parsed = Path::new(&path)?;
    let above = [parsed.prefix(parsed.before(parsed.end())), b"."].concat();
    let making = async {
        let parent = client.stat((parsed.base, &above[..])).await?.access;
        let value = Some(mark(of_new_dir(parent, client.user(), mode)).into());
        client
            .make_dir_with(
                &path,
                mode,
                XattrChange { name: MARK.into(), value, expect: Some(false) },
            )
            .await
    };
    match making.await {
        Err(Error::FsError(FsError::Exists | FsError::NotFound, _)) => Ok(()),
        made => made,
    }
}

/// Makes the missing directories above `path` again, with the modes that they had. It says [`FsError::NotFound`] unless
/// all of them were only implied.
pub async fn remake_parents(client: &Client, path: impl AsPath) -> Result<()> {
    let (path, mut missing) = (Path::new(path)?, Vec::new());
    for component in path.components(0..path.last().start) {
        let dir = (path.base, path.prefix(component.end - 1));
        if client.lookup(dir).await.is_no(FsError::NotFound) {
            let last = History::of(client, dir).await?.last_directory().await?;
            let then = client.at(last.time);
            let access = then.stat(last.value).await?.access;
            if !is_only_implied(&then.xattrs(last.value).await?.value, access) {
                return Err(FsError::NotFound.into());
            }
            missing.push((dir, access.mode));
        }
    }
    for (dir, mode) in missing {
        make_dir(client, dir, mode).await?;
    }
    Ok(())
}
