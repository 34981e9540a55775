//! The conditions of a request: which are valid, what each locks, and whether they hold.

use tidewater_protocol::codec::Since;
use tidewater_protocol::lease::Leased;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::txn::{Fact, Lock, Question};
use tidewater_protocol::write::{Condition, Detour, DirCondition, Onto, Op};
use tidewater_protocol::{Entry, File, FsError, Kind};

use super::OpContext;

/// Besides those on its paths. No operation has a use for more.
const MAX_CONDITIONS: usize = 3;

/// When a condition is checked, which decides between its error and others that apply too.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stage {
    /// Before all else. Any other answer would be about a place that the caller's path no longer leads to.
    Path,
    /// Once the user is known to be allowed to look up the operation's names.
    Target,
    /// Only if the operation would succeed. A false condition tells of a name, so only to one who may change that.
    Last,
}

impl Stage {
    fn of(condition: &Condition) -> Stage {
        match condition {
            Condition::Path(_) | Condition::LastRemoved(_) => Stage::Path,
            Condition::Holds(_) | Condition::NotSymlink | Condition::SameFile(_) => Stage::Target,
            Condition::OwnStream(_) => Stage::Last,
            Condition::Dir(_) => Stage::Last,
        }
    }
}

/// Whether `op` can have these conditions. Those that take no lock of their own must be about something that `op` locks.
pub(super) fn are_valid(conditions: &[Condition], op: &Op) -> bool {
    use Condition::{Dir, Holds, LastRemoved, NotSymlink, OwnStream, Path, SameFile};
    use DirCondition::{NoQuota, Untouched, Vacant};
    let fits = |condition: &Condition| match (condition, op) {
        (Path(_), _)
        | (LastRemoved(_), Op::Restore { .. })
        | (NotSymlink, Op::ChangeFile { .. })
        | (SameFile(_), Op::ChangeFile { .. } | Op::ChangeFileXattr { .. })
        | (OwnStream(_), Op::Move { .. } | Op::Save { .. })
        | (Dir(Untouched(..) | NoQuota(_)), Op::RemoveDir { .. }) => true,
        (Holds(lease), Op::Save { onto, .. }) => {
            matches!(lease.on, Leased::File(_)) && *onto != Onto::Unfinished
        }
        (Dir(Vacant(dir, name, _)), Op::Save { at, .. } | Op::MakeDir { at, .. }) => {
            (at.dir.id, &at.name) == (*dir, name)
        }
        (Dir(Untouched(id, _)), Op::ChangeDirXattr { dir, .. }) => dir.id == *id,
        _ => false,
    };
    conditions.iter().filter(|it| it.detour().is_none()).count() <= MAX_CONDITIONS
        && conditions.iter().filter_map(Condition::lease).count() <= 1
        && conditions.iter().all(fits)
}

/// The lock under which a shard reports on `condition`, unless those of `op` tell enough.
pub fn lock_for(condition: &Condition, op: &Op) -> Option<Lock> {
    match (condition, op) {
        (Condition::Path(Detour::Entry(at, since)), _) => {
            Some(Lock::Passed(at.dir.id, at.name.clone(), *since))
        }
        (Condition::LastRemoved(time), Op::Restore { from, .. }) => {
            Some(Lock::Ask(Question::IsLastRemoved(from.clone(), *time)))
        }
        (Condition::Holds(lease), _) => Some(crate::locks::on_lease(lease.on.clone())),
        (Condition::Dir(it), _) => Some(Lock::Ask(Question::Holds(Since::in_base(it.clone())))),
        _ => None,
    }
}

impl OpContext<'_> {
    /// Fails with the error of the first condition of that `stage` that is false.
    ///
    /// The path to each directory that the request names, in a detour too, was checked when that was looked up.
    pub(super) fn check_conditions(&self, stage: Stage) -> Result<(), FsError> {
        let require = |holds: bool, no| if holds { Ok(()) } else { Err(no) };
        // A shard reports the error of a false condition, and not which one that is.
        let unless_reported = |no| require(!self.facts.contains(&Fact::FsError(no)), no);
        let target = || self.op.places().next().ok_or(FsError::Invalid);
        let mut conditions = self.write.conditions.iter().filter(|it| Stage::of(it) == stage);
        conditions.try_for_each(|condition| match condition {
            Condition::Path(_) | Condition::LastRemoved(_) => unless_reported(FsError::StalePath),
            Condition::Holds(_) if planted::is(Bug::SaveWithLostLock) => Ok(()),
            Condition::Holds(lease) => self.held(lease).map(drop),
            Condition::NotSymlink => {
                require(self.file(target()?)?.contents.kind() != Kind::Symlink, FsError::NotFound)
            }
            Condition::SameFile(inode) => require(
                matches!(self.entry(target()?), Some(Entry::File(it)) if it.inode().number() == *inode),
                FsError::NotFound,
            ),
            Condition::Dir(_) => unless_reported(FsError::Outdated),
            Condition::OwnStream(_) => Ok(()),
        })
    }

    /// Keeps the start of a stream from being published under another name, by anyone but its writer.
    pub(super) fn require_whole(&self, file: &File) -> Result<(), FsError> {
        let is_own = || self.write.conditions.contains(&Condition::OwnStream(file.id.redacted()));
        if file.cut_short.is_none() || is_own() {
            return Ok(());
        }
        Err(Since::new(self.level, ()).map_or(FsError::NotPermitted, FsError::CutShort))
    }
}
