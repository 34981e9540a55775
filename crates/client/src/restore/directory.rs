//! Making a directory anew, with what a [survey](super::survey) has found.
//!
//! That takes many writes. Until the last one the new directory has a mode that means nothing else,
//! so a second run can tell that it is unfinished, and goes on filling it.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidewater_protocol::quota::Sources;
use tidewater_protocol::read::{FileStat, Listed};
use tidewater_protocol::successors::Original;
use tidewater_protocol::{Access, DirId, FsError, Name, RpcError, Timed};
use tokio::sync::Semaphore;

use super::Difference;
use super::survey::{Part, Survey, Wanted};
use super::version::file_of;
use crate::error::IsNo;
use crate::{AsPath, Client, Error, Id, Onto, Result, Stat, run_steps};

/// How many files and directories are being written at once, in the whole tree.
const PARALLEL_RESTORES: usize = 128;

/// What all directories of one restore share.
struct Restoring {
    sources: Arc<Sources>,
    /// No permit is held while a subdirectory is filled.
    turns: Semaphore,
}

/// Closed to others, and sticky, which does nothing in such a directory.
const UNFINISHED_MODE: u16 = 0o1700;

/// What is not as it should be, by its path below a directory. The empty path is the directory's own.
pub(super) type Differences = Vec<(Vec<u8>, Difference)>;

pub(super) fn is_unfinished(access: Access) -> bool {
    access.mode & 0o1777 == UNFINISHED_MODE
}

impl Client {
    /// Restores all that it can, in a new directory or in the one that an earlier run of this user has left unfinished.
    pub(super) async fn remake(
        &self,
        at: (DirId, &[u8]),
        survey: Survey,
    ) -> Result<(Timed<DirId>, Differences)> {
        let target = self.target_at(at, &survey).await?;
        if !target.is_unfinished {
            return Err(Error::FsError(FsError::Exists, self.seen()));
        }
        let dir = target.dir;
        let sources = Arc::new(Sources::of(survey.files()));
        let restoring = Arc::new(Restoring { sources, turns: Semaphore::new(PARALLEL_RESTORES) });
        let mut differences = self.fill(target, survey, &restoring).await?;
        differences.sort_by(|a, b| a.0.cmp(&b.0));
        Ok((Timed { time: self.seen(), value: dir }, differences))
    }

    /// A directory that an earlier run has finished is gone through too, so that the last run names all that differs.
    async fn fill(
        &self,
        target: Target,
        survey: Survey,
        restoring: &Arc<Restoring>,
    ) -> Result<Differences> {
        let (Target { dir, is_new, is_unfinished }, Restoring { sources, turns }) =
            (target, &**restoring);
        let entries = if is_new {
            Vec::new()
        } else {
            let _turn = turns.acquire().await;
            self.list(dir).await?.entries
        };
        let mut entries = BTreeMap::from_iter(entries);
        let (mut steps, mut differences) = (Vec::new(), Differences::new());
        if survey.is_partial {
            differences.push((Vec::new(), Difference::Missing(FsError::PartlyPruned)));
        }
        for name in survey.doubtful.iter().filter(|it| !survey.entries.contains_key(it)) {
            differences.push((name.as_bytes().to_vec(), Difference::MaybeTaken));
        }
        for (name, part) in survey.entries {
            let path = name.as_bytes().to_vec();
            match (part, entries.remove(&name)) {
                (Part::File(wanted), Some(there)) => {
                    differences.extend(compare(there, &wanted.stat).map(|it| (path, it)));
                }
                (Part::File(wanted), None) => steps.push(
                    async move {
                        let _turn = turns.acquire().await;
                        let difference =
                            match Box::pin(self.restore_into(dir, *wanted, sources)).await {
                                Err(Error::FsError(no, _)) => Some(Difference::Missing(no)),
                                restored => restored?,
                            };
                        Ok(Vec::from_iter(difference.map(|it| (path, it))))
                    }
                    .boxed(),
                ),
                (Part::Directory(_), Some(Listed::File(_))) => {
                    differences.push((path, Difference::Other))
                }
                (Part::Directory(child), _) => {
                    steps.push(self.fill_child(dir, path, child, restoring))
                }
                (Part::Missing(_), Some(Listed::Directory(_))) => {}
                (Part::Missing(difference), _) => differences.push((path, difference)),
            }
        }
        differences.extend(run_steps(steps, PARALLEL_RESTORES).await?.into_iter().flatten());
        differences.extend(entries.keys().map(|it| (it.as_bytes().to_vec(), Difference::Other)));
        if is_unfinished && differences.iter().all(|(_, it)| it.is_final()) {
            let _turn = turns.acquire().await;
            self.give_xattrs(dir, &survey.xattrs).await?;
            self.give_access(dir, survey.dir, survey.access, 0).await?;
            differences.extend(
                self.regrouping(dir, Original::Directory(survey.dir), survey.access)
                    .await?
                    .map(|it| (Vec::new(), it)),
            );
        }
        Ok(differences)
    }

    /// The paths of the differences begin with `name`.
    fn fill_child<'a>(
        &'a self,
        dir: DirId,
        name: Vec<u8>,
        child: Survey,
        restoring: &'a Arc<Restoring>,
    ) -> BoxFuture<'a, Result<Differences>> {
        Box::pin(async move {
            let fill = async {
                let turn = restoring.turns.acquire().await;
                let target = self.target_at((dir, &name), &child).await?;
                drop(turn);
                // Awaited in place, each level of a deep tree would take stack in every poll.
                let (client, restoring) = (self.clone(), restoring.clone());
                let fill = async move { client.fill(target, child, &restoring).await };
                self.env().spawn_owned(fill).await
            };
            let mut differences = match Box::pin(fill).await {
                Err(Error::FsError(no, _)) => vec![(Vec::new(), Difference::Missing(no))],
                below => below?,
            };
            for (path, _) in &mut differences {
                *path =
                    if path.is_empty() { name.clone() } else { [&name[..], b"/", path].concat() };
            }
            Ok(differences)
        })
    }

    /// Makes the directory, or finds the one that is there.
    async fn target_at(&self, at: (DirId, &[u8]), survey: &Survey) -> Result<Target> {
        let made = self.make_dir_for(at, UNFINISHED_MODE, Some((survey.dir, survey.access))).await;
        if made.is_no(FsError::Exists)
            && let Stat { id: Id::Directory(dir), access, .. } = self.lstat(at).await?
        {
            let is_unfinished = is_unfinished(access) && access.uid == self.user().uid;
            return Ok(Target { dir, is_new: false, is_unfinished });
        }
        Ok(Target { dir: made?.value, is_new: true, is_unfinished: true })
    }

    async fn restore_into(
        &self,
        dir: DirId,
        wanted: Wanted,
        sources: &Arc<Sources>,
    ) -> Result<Option<Difference>> {
        let to = (dir, &wanted.origin.name);
        match self.restore_unless_moved(&wanted, to, sources).await {
            // Another run has got there first.
            Err(error) if error.is(FsError::Exists) => {
                Ok(compare(Listed::from(&self.lookup(to).await?.value), &wanted.stat))
            }
            Err(Error::Refused(RpcError::Purged)) => Ok(Some(Difference::Missing(FsError::Purged))),
            restored => restored,
        }
    }

    async fn restore_unless_moved(
        &self,
        Wanted { origin, removed, stat }: &Wanted,
        to: (DirId, &Name),
        sources: &Arc<Sources>,
    ) -> Result<Option<Difference>> {
        let old = self.just_before(origin).await?;
        if removed.is_none() {
            let (file, at) = (file_of(&old)?, (origin.dir, &origin.name));
            // Its directory is gone, so if it is listed anywhere, that is outside.
            match self.locate(at, origin.until, file.inode(), None).await {
                Ok(located) if located.place.is_some() => return Ok(Some(Difference::MovedOut)),
                Ok(_) | Err(Error::FsError(..)) => {}
                Err(error) => return Err(error),
            }
        }
        if let Some((later, _)) = removed.as_ref().filter(|(_, it)| it.ctime != old.value.ctime) {
            // Only the version that owned the bytes says whether they were purged.
            self.just_before(later)
                .await
                .err()
                .filter(|it| it.is(FsError::Purged))
                .map_or(Ok(()), Err)?;
        }
        self.put_back((origin.clone(), old), removed.as_slice(), to, Onto::Nothing, Some(sources))
            .await?;
        self.regrouping(to, Original::File(origin.clone()), stat.access).await
    }

    /// Whether what is back at `path` could not keep the group of its `original`. A copy of what is another's is the
    /// user's own anyway, and counts only if it has lost permissions.
    async fn regrouping(
        &self,
        path: impl AsPath,
        original: Original,
        old: Access,
    ) -> Result<Option<Difference>> {
        if self.user().is_root() || self.user().is_in(old.gid) {
            return Ok(None);
        }
        let (new, owed) =
            (self.lstat(path).await?.access, self.restored_access(original, old).await?);
        let counts = new.uid == owed.uid || new.mode != owed.mode;
        Ok((new.gid != owed.gid && counts).then_some(Difference::Regrouped))
    }
}

/// A directory that is to be filled.
struct Target {
    dir: DirId,
    /// Whether this run has made it.
    is_new: bool,
    /// Whether it has yet to get its attributes.
    is_unfinished: bool,
}

/// Nothing if what is `there` is the `wanted` file, or a copy of it, which keeps the time of modification.
fn compare(there: Listed, wanted: &FileStat) -> Option<Difference> {
    let is_same = matches!(there, Listed::File(it) if (it.kind, it.size) == (wanted.kind, wanted.size)
        && (it.id.is_like(wanted.id) || it.times.mtime_ns == wanted.times.mtime_ns));
    (!is_same).then_some(Difference::Other)
}
