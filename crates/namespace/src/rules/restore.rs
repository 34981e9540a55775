//! What a restore means, and which operations leave [successors](tidewater_protocol::successors).

use tidewater_protocol::codec::Since;
use tidewater_protocol::format::Level;
use tidewater_protocol::permissions::{restored_by, within};
use tidewater_protocol::policy::{PolicyChange, PolicyEffect};
use tidewater_protocol::quota::QuotaChange;
use tidewater_protocol::successors::{
    Descent, FileSuccessor, Original, Regrouped, Restoring, Succession,
};
use tidewater_protocol::txn::{Effect, Fact};
use tidewater_protocol::write::{Mutate, Onto, Op, Removed};
use tidewater_protocol::{Access, DirId, Entry, File, FileId, FsError, Inode, Name, Place, Time};

use super::links::files;
use super::quotas::kept_share;
use super::{OpContext, OpPlan, put};

impl OpContext<'_> {
    pub(super) fn restore(&self, from: &Removed, to: &Place, replace: bool) -> OpPlan {
        self.require(to.dir.id, Access::READ)?;
        let restorable = self.facts.iter().find_map(|fact| match fact {
            Fact::Restorable(file) => Some(file),
            _ => None,
        });
        let (file, current) = (restorable.ok_or(FsError::NotFound)?, self.file(to).ok());
        let access = self.restored_access(file)?;
        self.may_put_file(to, replace)?;
        // Whoever could have removed it may put it back. Only its owner may take it elsewhere.
        self.may_remove(to, access)?;
        if from.dir != to.dir.id && !access.is_owned_by(self.user) {
            return Err(FsError::NotPermitted);
        }
        // Another version of the file may be listed elsewhere, and two files cannot share an inode.
        let (inode, ever_appended) = match current {
            Some(current) if current.inode() == file.inode() && current.link.is_none() => {
                (file.inode(), current.ever_appended)
            }
            _ => (Inode::of(FileId::derived(file.id.home(), self.now, &file.id)), 0),
        };
        // However its bytes were first saved, they now come in one piece.
        let (appended, is_overwrite, moved_size) = (0, true, 0);
        let file = File {
            inherited: Some(inode),
            link: None,
            access,
            appended,
            ever_appended,
            is_overwrite,
            moved_size,
            ..file.clone()
        };
        let mut effects = vec![Effect::Reclaim(from.clone())];
        match kept_share(self.op, self.restoring(), self.facts) {
            0 => effects.push(put(to, Entry::File(file))),
            shared => {
                effects.push(Effect::Rewrite(
                    to.dir.id,
                    to.name.clone(),
                    Entry::File(file),
                    shared,
                ));
                let name = Since::new(self.level, to.name.clone()).ok();
                effects.extend(name.map(|name| Effect::PassDiscount(from.clone(), name)));
            }
        }
        Ok(effects)
    }

    /// The leader has found what the version belongs to. Those that are listed may have changed since.
    fn restored_access(&self, file: &File) -> Result<Access, FsError> {
        let Some(Restoring::Within(found, succession)) = self.restoring() else {
            return Ok(file.access);
        };
        let present = found.iter().map(|it| {
            let is_it = |now: &(_, &_, &File)| {
                (now.0, Some(now.1), now.2.inode().number()) == (it.dir, it.name.as_ref(), it.inode)
            };
            let access =
                if it.name.is_some() { files(self.facts).find(is_it)?.2.access } else { it.access };
            Some(Regrouped::undo(it.regrouped, access))
        });
        let present: Option<Vec<_>> = present.collect();
        let access = within(file.access, present.ok_or(FsError::StalePath)?, false);
        Ok(if succession.is_some() { restored_by(self.user, access) } else { access })
    }

    /// If `effects` restore a file or a directory, makes it the successor of its original and of all else that it succeeds.
    pub(super) fn take_over(&self, effects: &[Effect]) -> Vec<Effect> {
        if self.restoring().is_none() && !matches!(self.op, Op::Restore { .. }) {
            return Vec::new();
        }
        let succession = self.restoring().and_then(Restoring::succession);
        let given = effects.iter().find_map(|effect| match effect {
            Effect::Put(.., Entry::File(file)) => Some(file.access),
            Effect::ChangeDir(_, access, _) => Some(*access),
            _ => None,
        });
        let regrouped =
            succession.zip(given).map(|(it, given)| Regrouped { meant: it.access, given });
        let regrouped = regrouped.filter(|it| match self.op {
            Op::Restore { .. } => {
                it.given != it.meant && it.given == restored_by(self.user, it.meant)
            }
            _ => it.meant.gid != it.given.gid,
        });
        let original = match (self.op, self.restoring()) {
            // A plain restore under the same name needs no pointer.
            (Op::Restore { from, to, .. }, _) => (regrouped.is_some()
                || (from.dir, &from.name) != (to.dir.id, &to.name))
                .then(|| Original::File(from.clone())),
            (_, Some(Restoring::CopyOf(original, _))) => Some(original.clone()),
            _ => None,
        };
        let others = succession
            .into_iter()
            .flat_map(|it| it.ended.iter().cloned().chain(self.replaced(it, effects)));
        let others = others.filter(|it| Some(it) != original.as_ref()).map(|it| (it, true));
        let hand_on = |(ended, is_indirect)| {
            let descent = Descent { is_indirect, regrouped };
            match (ended, self.op) {
                (Original::File(version), _) => self.hand_on_to_new_file(version, descent, effects),
                (Original::Directory(old), Op::ChangeDir { dir, .. }) => {
                    let descent = succession.and(Since::new(self.level, descent).ok());
                    Some(Effect::HandOnDir(old, Since::new(self.level, dir.id).ok()?, descent))
                }
                _ => None,
            }
        };
        let all = original.clone().map(|it| (it, false)).into_iter().chain(others);
        let mut more: Vec<_> = all.filter_map(hand_on).collect();
        if let (Op::ChangeDir { dir, .. }, Some(limits)) =
            (self.op, succession.and_then(|it| it.quota))
        {
            let change = QuotaChange::Set { bytes: Some(limits.bytes), files: Some(limits.files) };
            more.push(Effect::SetQuota(dir.id, change));
        }
        if let (Op::MakeDir { .. }, Some(dir), Some(policy)) =
            (self.op, self.new_dir, succession.and_then(|it| it.policy))
        {
            more.push(Effect::Policy(
                dir,
                Since::in_base(PolicyEffect::Change(PolicyChange::Set(*policy))),
            ));
        }
        more
    }

    /// The version that `effects` end, if its file is in the `succession` and does not simply go on.
    fn replaced(&self, succession: &Succession, effects: &[Effect]) -> Option<Original> {
        let (dir, name, new) = new_file_in(effects)?;
        let old = self.file(self.op.places().next()?).ok()?.inode();
        (old != new.inode() && succession.listed.contains(&old.number()))
            .then(|| Original::File(Removed { dir, name: name.clone(), until: Time::MAX }))
    }

    /// What makes the file that `effects` put under a name the successor of `version`.
    pub(super) fn hand_on_to_new_file(
        &self,
        version: Removed,
        descent: Descent,
        effects: &[Effect],
    ) -> Option<Effect> {
        let (dir, name, file) = new_file_in(effects)?;
        let successor = FileSuccessor {
            descent,
            ..FileSuccessor::new(dir, name.clone(), self.now, file.inode())
        };
        hand_on(self.level, version, successor)
    }
}

fn new_file_in(effects: &[Effect]) -> Option<(DirId, &Name, &File)> {
    effects.iter().find_map(|effect| match effect {
        Effect::Put(dir, name, Entry::File(file))
        | Effect::Rewrite(dir, name, Entry::File(file), _) => Some((*dir, name, file)),
        _ => None,
    })
}

/// Nothing at the first format level, which cannot store it.
pub(super) fn hand_on(level: Level, version: Removed, successor: FileSuccessor) -> Option<Effect> {
    Some(Effect::HandOn(version, Since::new(level, successor).ok()?))
}

/// Only a new file, or another directory, can be a copy.
pub(super) fn validate(request: &Mutate) -> Result<(), FsError> {
    let fits = match (request.copy_of.as_deref(), &request.op) {
        (None, _) => true,
        (Some(Original::File(_)), Op::Save { file, onto, .. }) => {
            matches!(onto, Onto::Nothing | Onto::Replace) && file.link_of.is_none()
        }
        (Some(Original::Directory(old)), Op::ChangeDir { dir, .. }) => *old != dir.id,
        (Some(Original::Directory(_)), Op::MakeDir { .. }) => true,
        _ => false,
    };
    fits.then_some(()).ok_or(FsError::Invalid)
}
