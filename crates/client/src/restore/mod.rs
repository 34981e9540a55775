//! Bringing back what was removed or replaced.

mod as_of;
mod directory;
mod former;
mod parents;
mod survey;
mod version;

use std::cmp::Reverse;

use tidewater_protocol::permissions::restored_by;
use tidewater_protocol::read::{FileStat, ListRemoved, Listed, RemovedPage};
use tidewater_protocol::successors::Original;
use tidewater_protocol::write::{Condition, Op, Removed};
use tidewater_protocol::{Date, DirId, Entry, FsError, Name, Resolved, Time, Timed};

use self::survey::Survey;
use crate::error::IsNo;
use crate::options::{NO_OPTIONS, WriteOptions, Writing};
use crate::path::Path;
use crate::retry::Purpose;
use crate::walk::Walk;
use crate::{AsPath, Client, Error, Result};

/// What the restore of a directory has done.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RestoredDir {
    /// The new directory, and a time by which it was filled.
    pub dir: Timed<DirId>,
    /// The time that was asked for, or else the last before the directory's removal began.
    pub as_of: Time,
    /// What had been removed apart from that removal, and so is not back: when its own removal began, and its path below the
    /// directory. The last comes first.
    pub left_out: Vec<(Time, Vec<u8>)>,
    /// All that is not as it was, by its path below the directory. The empty path is the directory's own.
    pub differences: Vec<(Vec<u8>, Difference)>,
}

/// Why a name in a restored directory does not lead to what it did.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Difference {
    /// It could not be brought back.
    #[error("{0}")]
    Missing(FsError),
    /// It is listed elsewhere.
    #[error("it has been moved out since, and stays where it is")]
    MovedOut,
    /// Something else was put there since an earlier run, or by one for another time.
    #[error("this is not what the directory held, and was left as it is")]
    Other,
    /// A process on a mount that had listed the directory removed it, before a pause. It may have been interrupted.
    #[error("left out, though an interrupted run of the same removal may have taken it")]
    MaybeTaken,
    /// It is back, but its group and others have only the permissions that both had.
    #[error("it has another group, since you are not in the one that it had")]
    Regrouped,
}

impl Difference {
    /// Whether it would stay however often the restore is run again, and by whom.
    fn is_final(self) -> bool {
        use FsError::{PartlyPruned, Pruned, Purged};
        !matches!(self, Difference::Missing(no) if !matches!(no, Pruned | PartlyPruned | Purged))
    }
}

/// What is back, and the report if that is a directory.
type Restored = (Timed<Listed>, Option<RestoredDir>);

impl RestoredDir {
    fn into_restored(self) -> Restored {
        (Timed { time: self.dir.time, value: Listed::Directory(self.dir.value) }, Some(self))
    }

    /// The directory, unless a part of it is missing.
    fn unless_partial(self) -> Result<Timed<DirId>> {
        let noes = self.differences.iter().filter_map(|&(_, it)| match it {
            Difference::Missing(no) => Some(if it.is_final() { FsError::PartlyPruned } else { no }),
            _ => None,
        });
        let no = noes.min_by_key(|no| *no == FsError::PartlyPruned);
        let time = self.dir.time;
        no.map_or(Ok(self.dir), |no| Err(Error::FsError(no, time)))
    }
}

/// What was last removed at a name.
enum Last {
    /// A file, which is now back.
    Restored(Timed<Listed>),
    /// A directory. It comes last among those that were removed there.
    Directories(Vec<Timed<DirId>>),
}

impl Client {
    /// Brings back the version of `path` that was last removed or replaced.
    ///
    /// A file replaces the one that is there, which can be restored in its turn. A directory is made
    /// anew, with what it held when its removal began. If that is interrupted, another call finishes it.
    /// If the path's directory has no version, it is the last in those that were removed from that path, which are made again.
    /// If some of that is past its retention or purged, the rest is restored and the answer is [`FsError::PartlyPruned`].
    pub async fn restore(&self, path: impl AsPath) -> Result<Timed<Listed>> {
        self.plain().restore(path).await
    }

    /// Like [`Client::restore`], but only from the directory that the path leads into now. So a file comes back in one step.
    pub async fn restore_in_place(&self, path: impl AsPath) -> Result<Timed<Listed>> {
        let (restored, report) = self.restore_from_present_dir(path, &NO_OPTIONS).await?;
        report.map(|it| it.unless_partial()).transpose().map(|_| restored)
    }

    /// Like [`Client::restore`], but a directory that is back only in part is no error. The report says where it has drawn the
    /// line, and what differs.
    pub async fn restore_and_report(
        &self,
        path: impl AsPath,
    ) -> Result<(Timed<Listed>, Option<RestoredDir>)> {
        self.restore_with(path, &NO_OPTIONS).await
    }

    async fn restore_with(&self, path: impl AsPath, options: &WriteOptions) -> Result<Restored> {
        let steps = self.in_steps();
        let restored = steps.restore_from_present_dir(&path, options).await;
        if !restored.is_no(FsError::NotFound) {
            return restored;
        }
        let former = Box::pin(steps.restore_from_former_dir(path.parts())).await;
        former.map_err(|error| steps.after_steps(error.before_write()))?.map_or(restored, Ok)
    }

    async fn restore_from_present_dir(
        &self,
        path: impl AsPath,
        options: &WriteOptions,
    ) -> Result<Restored> {
        let parsed = Path::new(&path)?;
        let mut walk = self.walk_to_write(&parsed)?;
        walk.options = options;
        walk.catch_up().await?;
        let removed = loop {
            let last = walk.restore_file().await;
            if walk.stands(&last).await? {
                match last? {
                    Last::Restored(file) => return Ok((file, None)),
                    Last::Directories(removed) => break removed,
                }
            }
        };
        let survey = self.survey_last(removed).await.map_err(Error::before_write)?;
        let report = self.in_steps().restore_dir(path.parts(), survey).await?;
        Ok(report.into_restored())
    }

    /// Brings back the directory that `path` led to on `date` and that has been removed since, with what it held then.
    /// What has been moved out of it since stays where it is. If a part is missing, the error is as from [`Client::restore`].
    pub async fn restore_dir_as_of(&self, path: impl AsPath, date: Date) -> Result<Timed<DirId>> {
        self.restore_dir_as_of_and_report(path, date).await?.unless_partial()
    }

    /// Like [`Client::restore_dir_as_of`], but what differs is reported, and is no error.
    pub async fn restore_dir_as_of_and_report(
        &self,
        path: impl AsPath,
        date: Date,
    ) -> Result<RestoredDir> {
        let steps = self.in_steps();
        let prepare = async {
            self.sync().await?;
            let found = self.at_date(date).await?.lookup(&path).await?;
            let survey = match found.value.entry {
                Entry::Directory(dir) if self.is_removed(dir).await? => {
                    self.survey_instant(dir, found.time).await?
                }
                _ => return Err(Error::FsError(FsError::IsDirectory, found.time)),
            };
            self.require_room_with_parents(&path, 0, None).await?;
            steps.remake_parents(&path, found.time).await.map(|()| survey)
        };
        let survey = prepare.await.map_err(|error| steps.after_steps(error.before_write()))?;
        steps.restore_dir(path.parts(), survey).await
    }

    /// This view must count its steps.
    async fn restore_dir(&self, at: (DirId, &[u8]), survey: Survey) -> Result<RestoredDir> {
        let (as_of, mut left_out) = (survey.began.previous(), Vec::new());
        survey.list_left_out(b"", &mut left_out);
        left_out.sort_by_key(|(began, _)| Reverse(*began));
        let remade = self.remake(at, survey).await;
        let (dir, differences) = remade.map_err(|error| self.after_steps(error.before_write()))?;
        Ok(RestoredDir { dir, as_of, left_out, differences })
    }

    /// One page of what was removed from or replaced in `dir` and is still kept, by name and then
    /// oldest first. `after` is the `next` of the page before.
    pub async fn list_removed(
        &self,
        dir: DirId,
        after: Option<(Name, Time)>,
    ) -> Result<RemovedPage> {
        let path = Path::new(dir)?;
        let walk = Walk::new(self, &path, Purpose::Read);
        let call = ListRemoved {
            scope: walk.scope(Resolved::handle(dir)),
            only: None,
            after,
            with_purged: false,
            with_moved: false,
        };
        Ok(walk.ask(&call.scope, &call).await?.value)
    }
}

impl Writing<'_> {
    /// See [`Client::restore`]. The options apply only where that is one write: to a file whose directory is still there.
    pub async fn restore(&self, path: impl AsPath) -> Result<Timed<Listed>> {
        let (restored, report) = self.client.restore_with(path, &self.options).await?;
        report.map(|it| it.unless_partial()).transpose().map(|_| restored)
    }
}

impl Walk<'_> {
    /// Restores the last version if that is a file.
    async fn restore_file(&mut self) -> Result<Last> {
        let to = self.place(FsError::Invalid).await?;
        let Timed { time: as_of, value: all } =
            self.versions(to.dir.clone(), Some(&to.name)).await?;
        let (until, .., last) =
            all.entries.last().ok_or(Error::FsError(FsError::NotFound, as_of))?;
        let after = Some((to.name.clone(), *until));
        let later = self.versions_with_purged(to.dir.clone(), Some(&to.name), after).await?;
        if later.entries.iter().any(|(until, ..)| *until <= as_of) {
            return Err(Error::FsError(FsError::Purged, as_of));
        }
        let Listed::File(file) = *last else {
            let directories = all.entries.iter().filter_map(|&(time, .., listed)| match listed {
                Listed::Directory(value) => Some(Timed { time, value }),
                Listed::File(_) => None,
            });
            return Ok(Last::Directories(directories.collect()));
        };
        let (dir, name) = (to.dir.id, to.name.clone());
        let from = Removed { dir, name: to.name.clone(), until: *until };
        let access = self.client.restored_access(Original::File(from.clone()), file.access).await?;
        let file = FileStat { access: restored_by(self.client.user(), access), ..file };
        let restore = Op::Restore { from, to, replace: true };
        let time = match self.mutate_if(restore, Some(Condition::LastRemoved(as_of))).await {
            // A version that has gone makes the path stale. One that is closed to the user is not found.
            Err(Error::FsError(FsError::NotFound, time)) if self.client.stat(dir).await.is_ok() => {
                return Err(Error::FsError(FsError::AccessDenied, time));
            }
            restored => restored?.time,
        };
        let value = match self.may_starve() {
            false => Listed::File(FileStat { ctime: self.client.date_of(time), ..file }),
            true => match Box::pin(self.client.at(time).lookup((dir, &name))).await {
                Ok(found) => Listed::from(&found.value),
                Err(_) => return Err(Error::OutcomeUnknown(tidewater_protocol::RpcError::Behind)),
            },
        };
        Ok(Last::Restored(Timed { time, value }))
    }

    /// Whether it has lost a race from afar. A name that changes more often than once a round trip would overtake every try.
    pub(crate) fn may_starve(&self) -> bool {
        self.stale_tries > 0 && !self.client.is_in_primary()
    }

    /// All that can be restored from `dir`, under `only` that name or under any.
    pub(crate) async fn versions(
        &self,
        dir: Resolved,
        only: Option<&Name>,
    ) -> Result<Timed<RemovedPage>> {
        let (scope, only) = (self.scope(dir), only.cloned());
        self.all_pages(ListRemoved {
            scope,
            only,
            after: None,
            with_purged: false,
            with_moved: false,
        })
        .await
    }

    /// The same from `after` a version on, with those that were purged to make room.
    pub(crate) async fn versions_with_purged(
        &self,
        dir: Resolved,
        only: Option<&Name>,
        after: Option<(Name, Time)>,
    ) -> Result<RemovedPage> {
        let (scope, only) = (self.scope(dir), only.cloned());
        Ok(self
            .all_pages(ListRemoved { scope, only, after, with_purged: true, with_moved: false })
            .await?
            .value)
    }

    pub(crate) async fn all_pages(&self, mut call: ListRemoved) -> Result<Timed<RemovedPage>> {
        let mut entries = Vec::new();
        loop {
            let Timed { time, value: mut page } = self.ask(&call.scope, &call).await?;
            call.after = page.next();
            entries.append(&mut page.entries);
            if call.after.is_none() {
                return Ok(Timed { time, value: RemovedPage { entries, ..page } });
            }
        }
    }
}
