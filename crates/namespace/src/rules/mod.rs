//! What each operation means: from the facts to its effects, or to a no.
//!
//! A shard decides by these rules when it has all the facts itself, and the coordinator when it has
//! gathered them from several. Where several errors apply, the order is that of Linux.

pub mod conditions;
mod join;
mod leases;
pub mod links;
mod policies;
pub mod quotas;
mod restore;
mod save;
mod snapshots;
mod validate;

use tidewater_protocol::codec::Since;
use tidewater_protocol::format::Level;
use tidewater_protocol::permissions::{
    changed_access, changed_times, check_sticky, check_xattr_change, of_new_dir,
};
use tidewater_protocol::successors::Restoring;
use tidewater_protocol::txn::{Effect, Fact};
use tidewater_protocol::write::{Change, Extras, Made, MoveTo, Mutation, Op, StreamEnd};
use tidewater_protocol::{
    Access, Date, DirId, Entry, File, FileId, FsError, Kind, Place, Time, Times, User, XattrChange,
};

use conditions::Stage;
pub use validate::{validate, validate_at_any_depth};

/// The root's permissions until someone changes them. As in `/tmp`, anyone can make a start.
pub const ROOT_ACCESS: Access = Access { mode: 0o1777, uid: 0, gid: 0 };

const ALL_SEARCH: u16 = 0o111;

/// One operation, and everything that bears on it. All of it is true when it is decided.
pub struct OpContext<'a> {
    pub write: &'a Mutation,
    /// Its operation and its user, which nearly every rule needs.
    pub op: &'a Op,
    pub user: &'a User,
    /// The format level of the group that decides it.
    pub level: Level,
    /// The date of the decision.
    pub date: Date,
    /// Its log time, by which leases run out.
    pub now: Time,
    /// What is under the operation's locks.
    pub facts: &'a [Fact],
    /// The directories that it names. The coordinator adds those that its entries lead to.
    pub dirs: &'a [(DirId, Access)],
    /// The id for a new directory. Only the coordinator has one to give.
    pub new_dir: Option<DirId>,
    /// Whether a directory may go where it is moved to, as far as the tree's shape goes. Only the
    /// coordinator can tell.
    pub fits_in_tree: Option<Result<(), FsError>>,
}

/// All that an operation does, or why it does nothing.
type OpPlan = Result<Vec<Effect>, FsError>;

/// An operation that can go ahead.
pub struct Plan {
    pub effects: Vec<Effect>,
    /// What its client is told.
    pub made: Option<Made>,
}

impl OpContext<'_> {
    pub fn plan(&self) -> Result<Plan, FsError> {
        let mut effects = self.ruling()?;
        self.check_conditions(Stage::Last)?;
        effects.extend(self.take_over(&effects));
        self.place(&mut effects);
        if !effects.is_empty() {
            effects.extend(self.require_grant()?);
            effects.extend(self.receipt());
        }
        let made = match self.op {
            Op::MakeDir { .. } => self.new_dir.map(Made::Directory),
            Op::Save { at, onto, .. } if !onto.is_new_file() => {
                let entry = effects.iter().find_map(|effect| match effect {
                    Effect::Put(.., it) | Effect::Amend(.., it) | Effect::Rewrite(_, _, it, _) => {
                        Some(it)
                    }
                    _ => None,
                });
                match entry.or(self.entry(at)) {
                    Some(Entry::File(file)) => Some(Made::Version(file.version())),
                    _ => unreachable!("a save leaves a file under its name"),
                }
            }
            _ => None,
        };
        Ok(Plan { effects, made })
    }

    /// Only an operation on one name, or on a directory's extended attributes, leaves its receipt.
    fn receipt(&self) -> Option<Effect> {
        let receipt = Since::new(self.level, (self.user.uid, self.write.receipt?)).ok()?;
        let dir = match self.op {
            Op::Save { at, .. }
            | Op::Remove { at }
            | Op::MakeDir { at, .. }
            | Op::RemoveDir { at, .. } => &at.dir,
            Op::ChangeDirXattr { dir, .. } => dir,
            _ => return None,
        };
        Some(Effect::KeepReceipt(dir.id, receipt))
    }

    fn ruling(&self) -> OpPlan {
        self.check_conditions(Stage::Path)?;
        for fact in self.facts {
            if let Fact::FsError(no) = fact
                && *no != FsError::Outdated
            {
                return Err(*no);
            }
        }
        for place in self.op.places() {
            self.require(place.dir.id, Access::SEARCH)?;
        }
        self.check_conditions(Stage::Target)?;
        match self.op {
            Op::Save { at, file, onto } => match &file.link_of {
                Some(source) => self.link(at, file, source),
                None => {
                    let effects = self.unless_linked(file, *onto, self.save(at, file, *onto)?)?;
                    match &file.moves {
                        Some(moves) => self.move_appended(at, effects, moves),
                        None => Ok(effects),
                    }
                }
            },
            Op::Remove { at } => self.remove(at),
            Op::MakeDir { at, mode } => self.make_dir(at, *mode),
            Op::RemoveDir { at, emptied_after } => self.remove_dir(at, *emptied_after),
            Op::Move { from, to, replace, .. } => self.move_entry(from, to, *replace),
            Op::ChangeFile { at, stream_end: Some((id, end)), .. } => {
                self.end_stream(at, *id, *end)
            }
            Op::ChangeFile { at, change, .. } => self.change_file(at, change),
            Op::ChangeDir { dir, change } => self.change_dir(dir.id, change),
            Op::Restore { from, to, replace, .. } => self.restore(from, to, *replace),
            Op::ChangeFileXattr { at, change } => self.change_file_xattr(at, change),
            Op::ChangeDirXattr { dir, change } => self.change_dir_xattr(dir.id, change),
            Op::Claim { at, file, id } => self.claim(at, file, *id),
            Op::ListClaim { at, met } => self.list_claim(at, *met),
            Op::Pause { at, id, for_link } => self.pause(at, *id, *for_link),
            Op::Lock(request) => self.lock(request),
            // The catalog has rules of its own, and decides alone.
            Op::Snapshot(_) => Err(FsError::Invalid),
            Op::Renew(lease) => self.renew(lease),
            Op::Release(lease) => self.release(lease),
            Op::SetQuota { dir, change } => self.set_quota(dir.id, change),
            Op::SetPolicy { dir, change } => self.set_policy(dir.id, **change),
            Op::CheckPath { .. } => Ok(Vec::new()),
        }
    }

    fn remove(&self, at: &Place) -> OpPlan {
        let entry = self.entry(at).ok_or(FsError::NotFound)?;
        self.may_remove_file(at, entry)?;
        Ok(vec![Effect::Remove(at.dir.id, at.name.clone(), self.write.bulk)])
    }

    fn make_dir(&self, at: &Place, mode: u16) -> OpPlan {
        if self.entry(at).is_some() {
            return Err(FsError::Exists);
        }
        self.require(at.dir.id, Access::WRITE)?;
        self.require_unclaimed(at)?;
        let dir = self.new_dir.ok_or(FsError::NeedsCoordinator)?;
        let mut access = of_new_dir(self.access(at.dir.id)?, self.user, mode);
        if let Some(change) = self.extras().and_then(|it| it.dir_change) {
            access = changed_access(access, self.user, &change, true)?;
        }
        let made = [Effect::MakeDir(dir, at.dir.id, access), put(at, Entry::Directory(dir))];
        let xattrs =
            self.extras().and_then(|it| Since::new(self.level, it.dir_xattrs.clone()).ok());
        let xattrs = xattrs.map(|it| Effect::FirstXattrs(dir, it));
        let labels = self.label(dir, at).into_iter().chain(self.inherit_policy(dir, at));
        Ok(made.into_iter().chain(xattrs).chain(labels).collect())
    }

    fn remove_dir(&self, at: &Place, emptied_after: Option<Time>) -> OpPlan {
        let entry = self.entry(at).ok_or(FsError::NotFound)?;
        let dir = self.may_remove_dir(at, entry)?;
        self.require_empty(dir)?;
        Ok(vec![
            Effect::Remove(at.dir.id, at.name.clone(), self.write.bulk),
            Effect::RemoveDir(dir, emptied_after),
        ])
    }

    fn move_entry(&self, from: &Place, to: &Place, replace: bool) -> OpPlan {
        let entry = self.entry(from).ok_or(FsError::NotFound)?;
        if !replace && self.entry(to).is_some() {
            return Err(FsError::Exists);
        }
        if (from.dir.id, &from.name) == (to.dir.id, &to.name) || self.are_linked(from, to) {
            return Ok(Vec::new());
        }
        let mut effects = match entry {
            Entry::Directory(dir) => {
                let effects = self.move_dir(*dir, from, to)?;
                self.may_take_free_name(to, replace).map(|()| effects)?
            }
            Entry::File(file) => {
                self.may_remove_file(from, entry)?;
                self.may_put_file(to, replace)?;
                self.require_whole(file)?;
                Vec::new()
            }
        };
        // A move, unlike `Remove`, leaves a version that does not own the file, so pruning it
        // purges nothing.
        let (dir, name) = (from.dir.id, from.name.clone());
        effects.extend(match entry {
            Entry::Directory(_) => [Effect::MoveOut(dir, name), put(to, entry.clone())],
            Entry::File(file) => [
                Effect::MoveFile(dir, name, to.dir.id, to.name.clone()),
                put(to, Entry::File(File { moved_size: file.size(), ..file.clone() })),
            ],
        });
        Ok(effects)
    }

    /// Has the `effects` of an append put the longer file where it is moved to.
    fn move_appended(&self, from: &Place, mut effects: Vec<Effect>, moves: &MoveTo) -> OpPlan {
        let amended = effects.extract_if(.., |it| matches!(it, Effect::Amend(..))).next();
        let moved = self.move_entry(from, &moves.to, moves.replace)?;
        let (Some(Effect::Amend(.., Entry::File(file))), [leaves, _]) = (amended, &moved[..])
        else {
            return Err(FsError::Invalid);
        };
        let file = File { moved_size: file.size(), ..file };
        effects.extend([leaves.clone(), put(&moves.to, Entry::File(file))]);
        Ok(effects)
    }

    /// What moving a directory takes, beyond moving its entry.
    fn move_dir(&self, dir: DirId, from: &Place, to: &Place) -> OpPlan {
        self.fits_in_tree.ok_or(FsError::NeedsCoordinator)??;
        self.may_remove(from, self.access(dir)?)?;
        self.require(to.dir.id, Access::WRITE)?;
        let replaced = self.entry(to).map(|entry| self.may_remove_dir(to, entry)).transpose()?;
        if from.dir.id != to.dir.id {
            self.require(dir, Access::WRITE)?;
        }
        replaced.map_or(Ok(()), |replaced| self.require_empty(replaced))?;
        let set_parent = (from.dir.id != to.dir.id).then_some(Effect::SetParent(dir, to.dir.id));
        let remove = replaced.map(|replaced| Effect::RemoveDir(replaced, None));
        let effects = [remove, set_parent, Some(Effect::BreakPaths(dir)), self.label(dir, to)];
        Ok(effects.into_iter().flatten().chain(self.inherit_policy(dir, to)).collect())
    }

    fn change_file(&self, at: &Place, change: &Change) -> OpPlan {
        let file = self.changed_file(self.file(at)?.clone(), change)?;
        Ok(vec![Effect::Amend(at.dir.id, at.name.clone(), Entry::File(file))])
    }

    fn end_stream(&self, at: &Place, id: FileId, end: StreamEnd) -> OpPlan {
        let file = self.file(at)?;
        self.may_write(file)?;
        let is_overwritten = file.id.redacted() != id.redacted() && file.is_overwrite;
        let is_whole_already = end == StreamEnd::Whole && file.cut_short.is_none();
        if is_overwritten || is_whole_already || file.contents.kind() != Kind::File {
            return Ok(Vec::new());
        }
        let cut_short = Since::new(self.level, ()).ok().filter(|_| end == StreamEnd::CutShort);
        let file = File { cut_short, ..file.clone() };
        Ok(vec![Effect::Amend(at.dir.id, at.name.clone(), Entry::File(file))])
    }

    fn change_file_xattr(&self, at: &Place, change: &XattrChange) -> OpPlan {
        let mut file = self.file(at)?.clone();
        if file.contents.kind() != Kind::File {
            return Err(FsError::NotPermitted);
        }
        check_xattr_change(file.access, self.user, false)?;
        match self.level {
            Level::FIRST => file.xattrs.apply(change)?,
            _ => file.xattrs.apply_to_file(change)?,
        }
        Ok(vec![Effect::Amend(at.dir.id, at.name.clone(), Entry::File(file))])
    }

    fn change_dir_xattr(&self, dir: DirId, change: &XattrChange) -> OpPlan {
        check_xattr_change(self.access(dir)?, self.user, true)?;
        let xattrs = self.facts.iter().find_map(|fact| match fact {
            Fact::Xattrs(xattrs) => Some(xattrs.clone()),
            _ => None,
        });
        let mut xattrs = xattrs.ok_or(FsError::NotFound)?;
        xattrs.apply(change)?;
        Ok(vec![Effect::DirXattrs(dir, xattrs)])
    }

    fn change_dir(&self, dir: DirId, change: &Change) -> OpPlan {
        if let Some(after) = self.extras().and_then(|it| it.interrupted_after) {
            let after = Since::new(self.level, after).or(Err(FsError::Invalid))?;
            return self.require(dir, Access::WRITE).map(|()| vec![Effect::Interrupt(dir, after)]);
        }
        let old = self.access(dir)?;
        let new = changed_access(old, self.user, change, true)?;
        let break_paths = alters_search(old, new).then_some(Effect::BreakPaths(dir));
        Ok(break_paths.into_iter().chain([Effect::ChangeDir(dir, new, *change)]).collect())
    }

    fn changed_file(&self, file: File, change: &Change) -> Result<File, FsError> {
        let access = changed_access(file.access, self.user, change, false)?;
        let access_changes = file.access_changes.after(change);
        Ok(File {
            access,
            access_changes,
            times: changed_times(file.times, change, self.date),
            ..file
        })
    }

    fn may_put_file(&self, at: &Place, replace: bool) -> Result<(), FsError> {
        match self.entry(at) {
            None => {
                self.require(at.dir.id, Access::WRITE).and(self.may_take_free_name(at, replace))
            }
            Some(old) if replace => {
                self.may_remove_file(at, old).and_then(|()| self.require_no_link_under_way(at))
            }
            Some(_) => Err(FsError::Exists),
        }
    }

    fn may_remove_file(&self, at: &Place, entry: &Entry) -> Result<(), FsError> {
        match entry {
            Entry::File(file) => self.may_remove(at, file.access),
            Entry::Directory(_) => {
                self.require(at.dir.id, Access::WRITE).and(Err(FsError::IsDirectory))
            }
        }
    }

    fn may_remove_dir(&self, at: &Place, entry: &Entry) -> Result<DirId, FsError> {
        match entry {
            Entry::Directory(dir) => {
                self.may_remove(at, self.access(*dir)?)?;
                self.may_end_quota(*dir).and(self.may_end_policy(*dir)).map(|()| *dir)
            }
            Entry::File(file) => self.may_remove(at, file.access).and(Err(FsError::NotDirectory)),
        }
    }

    fn may_remove(&self, at: &Place, entry: Access) -> Result<(), FsError> {
        self.require(at.dir.id, Access::WRITE)?;
        check_sticky(self.access(at.dir.id)?, entry, self.user)
    }

    fn require(&self, dir: DirId, wanted: u16) -> Result<(), FsError> {
        if self.access(dir)?.allows(self.user, wanted) {
            Ok(())
        } else {
            Err(FsError::AccessDenied)
        }
    }

    fn require_empty(&self, dir: DirId) -> Result<(), FsError> {
        self.facts.iter().try_for_each(|fact| match *fact {
            Fact::NotEmpty(it) if it == dir => Err(FsError::NotEmpty),
            Fact::Occupied(it, renewed) if it == dir => Err(FsError::Occupied(renewed)),
            _ => Ok(()),
        })
    }

    fn access(&self, dir: DirId) -> Result<Access, FsError> {
        let known = self.dirs.iter().find(|(id, _)| *id == dir);
        known.map(|(_, access)| *access).ok_or(FsError::NeedsCoordinator)
    }

    fn file(&self, at: &Place) -> Result<&File, FsError> {
        match self.entry(at) {
            Some(Entry::File(file)) => Ok(file),
            Some(Entry::Directory(_)) => Err(FsError::IsDirectory),
            None => Err(FsError::NotFound),
        }
    }

    fn extras(&self) -> Option<&Extras> {
        self.write.extras.as_deref()
    }

    fn restoring(&self) -> Option<&Restoring> {
        self.write.restoring.as_deref()
    }

    fn entry(&self, at: &Place) -> Option<&Entry> {
        entry_among(self.facts, at)
    }
}

fn entry_among<'a>(facts: &'a [Fact], at: &Place) -> Option<&'a Entry> {
    facts.iter().find_map(|fact| match fact {
        Fact::Entry(dir, name, entry) if *dir == at.dir.id && *name == at.name => Some(entry),
        _ => None,
    })
}

fn put(at: &Place, entry: Entry) -> Effect {
    Effect::Put(at.dir.id, at.name.clone(), entry)
}

/// The times of something that is made on `date`.
pub fn times_at(date: Date) -> Times {
    Times { mtime_ns: date.0, atime_ns: None }
}

/// Whether a change alters who may search a directory. The shards below must log it: those who lose
/// the right have cached paths, and those who gain it must not be answered as of an earlier time.
pub fn alters_search(old: Access, new: Access) -> bool {
    let same_people = (old.uid, old.gid) == (new.uid, new.gid);
    let (old_bits, new_bits) = (old.mode & ALL_SEARCH, new.mode & ALL_SEARCH);
    old_bits != new_bits || (!same_people && new_bits != ALL_SEARCH)
}
