//! Writes that take effect only if what their caller has read is still true: optimistic concurrency control.
//!
//! That also serves a client which writes for somebody else, who may give up and retry through another client. It reads
//! the name, sees that its caller still waits, and writes on the premise that the name is unchanged. Whatever the
//! caller does to the name after giving up makes that premise false, however late the write arrives.

use std::sync::Arc;

use tidewater_protocol::read::Found;
use tidewater_protocol::write::{Change, Condition, Detour, DirCondition, Extras, Op};
use tidewater_protocol::{
    DirId, FsError, LeaseId, Place, RpcError, Time, Timed, XattrChange, Xattrs,
};

use crate::path::Path;
use crate::retry::Purpose;
use crate::walk::Walk;
use crate::{AsPath, Client, Error, Pause, Result, WriteOptions, Writing};

/// Something that a write relies on. See [`WriteOptions::premises`].
#[derive(Clone)]
pub struct Premise(Term);

#[derive(Clone)]
enum Term {
    /// The entry has been as it is since that time.
    Entry(Place, Time),
    /// The name that the write is to has been free since that time.
    FreeTarget(Time),
    Condition(DirCondition),
    OwnPause(LeaseId),
    Wanted(Arc<dyn Fn() -> bool + Send + Sync>),
    DirXattrs(Xattrs),
    DirChange(Change),
    Interrupted(Time),
    FreeRoom,
}

impl Premise {
    /// The attributes of `dir` are as they were read at `time`. The write must remove it, or change an extended attribute.
    pub fn untouched(dir: DirId, time: Time) -> Premise {
        Premise(Term::Condition(DirCondition::Untouched(dir, time)))
    }

    /// The directory that the write removes has no quota.
    pub fn no_quota(dir: DirId) -> Premise {
        Premise(Term::Condition(DirCondition::NoQuota(dir)))
    }

    /// The pause of the name is the writer's own, so the write does not wait for it.
    pub fn own_pause(pause: &Pause) -> Premise {
        Premise(Term::OwnPause(pause.id()))
    }

    /// The write fits in its quotas with no history giving way. If not, it says [`FsError::QuotaExceeded`].
    pub fn free_room() -> Premise {
        Premise(Term::FreeRoom)
    }

    /// The client asks `is_wanted` just before it sends each new request, and refuses the write if not.
    pub fn wanted(is_wanted: impl Fn() -> bool + Send + Sync + 'static) -> Premise {
        Premise(Term::Wanted(Arc::new(is_wanted)))
    }
}

impl Client {
    /// What is at `path`, if anything, and the premise that this stays so. If the name is free, only a save or a new
    /// directory of that name can rely on it.
    pub async fn observe(&self, path: impl AsPath) -> Result<(Option<Timed<Found>>, Premise)> {
        let path = Path::new(path)?;
        let mut walk = Walk::new(self, &path, Purpose::Read);
        loop {
            let found = match walk.place(FsError::IsDirectory).await {
                Ok(place) => walk.lookup(place, walk.path.before(walk.path.end())).await,
                Err(error) => Err(error),
            };
            if !walk.stands(&found).await? {
                continue;
            }
            return match found {
                Ok((place, found)) => {
                    let unchanged = Premise(Term::Entry(place, found.value.since));
                    Ok((Some(found), unchanged))
                }
                Err(Error::FsError(FsError::NotFound | FsError::NotDirectory, time)) => {
                    Ok((None, Premise(Term::FreeTarget(time))))
                }
                Err(error) => Err(error),
            };
        }
    }

    /// Makes a directory with one extended attribute.
    pub async fn make_dir_with(
        &self,
        path: impl AsPath,
        mode: u16,
        xattr: XattrChange,
    ) -> Result<()> {
        self.plain().make_dir_with(path, mode, xattr).await
    }

    /// Says that a process was killed while it removed what it had listed of `dir` at the time `listed`. Should `dir` be
    /// removed later, its restore brings that back too.
    pub async fn note_interrupted_removal(&self, dir: DirId, listed: Time) -> Result<Time> {
        self.plain().and(Term::Interrupted(listed)).change(dir, Change::default()).await
    }
}

#[allow(missing_docs, reason = "as in Client")]
impl Writing<'_> {
    pub async fn make_dir_with(
        &self,
        path: impl AsPath,
        mode: u16,
        xattr: XattrChange,
    ) -> Result<()> {
        let mut xattrs = Xattrs::default();
        xattrs.apply(&xattr)?;
        self.and(Term::DirXattrs(xattrs)).make_dir(path, mode).await.map(drop)
    }

    /// Has its new directories get that owner, group and mode at once.
    pub(crate) fn with_dir_change(&self, change: Change) -> Self {
        self.and(Term::DirChange(change))
    }

    fn and(&self, term: Term) -> Self {
        let mut more = self.clone();
        more.options.premises.push(Premise(term));
        more
    }
}

impl WriteOptions {
    pub(crate) fn spares_history(&self) -> bool {
        self.premises.iter().any(|it| matches!(it.0, Term::FreeRoom))
    }

    pub(crate) fn require_wanted(&self) -> Result<()> {
        match self
            .premises
            .iter()
            .any(|it| matches!(&it.0, Term::Wanted(is_wanted) if !is_wanted()))
        {
            true => Err(Error::Refused(RpcError::Expired)),
            false => Ok(()),
        }
    }
}

impl Walk<'_> {
    /// Has `op` rely on the premises among its options. Entries become detours, and the rest `conditions` or extras.
    pub(crate) async fn rely_on_premises(
        &mut self,
        op: &Op,
        conditions: &mut Vec<Condition>,
    ) -> Result<Option<Box<Extras>>> {
        let (options, mut extras) = (self.options, Extras::default());
        for Premise(term) in &options.premises {
            match term.clone() {
                Term::Entry(at, since) => {
                    // A shard tells of a changed entry as it does of a stale path.
                    if self.stale_tries > 0 {
                        match self.since_of(at.clone()).await {
                            Ok(now) if now == since => {}
                            Ok(_) | Err(Error::FsError(..)) => return Err(FsError::Outdated.into()),
                            Err(error) => return Err(error),
                        }
                    }
                    self.note(Detour::Entry(at, since));
                }
                Term::FreeTarget(time) => {
                    let at = op.places().last().ok_or(FsError::Invalid)?;
                    conditions.push(Condition::Dir(DirCondition::Vacant(
                        at.dir.id,
                        at.name.clone(),
                        time,
                    )));
                }
                Term::Condition(condition) => conditions.push(Condition::Dir(condition)),
                Term::OwnPause(id) => extras.pause = Some(id),
                Term::DirXattrs(xattrs) => extras.dir_xattrs = xattrs,
                Term::DirChange(it) => extras.dir_change = Some(it),
                Term::Interrupted(after) => extras.interrupted_after = Some(after),
                Term::Wanted(_) | Term::FreeRoom => {}
            }
        }
        Ok((extras != Extras::default()).then(|| Box::new(extras)))
    }
}
