//! What a restore means, and which operations leave [heirs](tidewater_protocol::heirs).

use tidewater_protocol::codec::Since;
use tidewater_protocol::format::Level;
use tidewater_protocol::heirs::{Heir, Original, Restoring};
use tidewater_protocol::permissions::within;
use tidewater_protocol::txn::{Effect, Fact};
use tidewater_protocol::write::{Mutate, Onto, Op, Removed};
use tidewater_protocol::{Access, Entry, File, FileId, FsError, Inode, Place};

use super::links::files;
use super::{OpContext, OpPlan, put};

impl OpContext<'_> {
    pub(super) fn restore(&self, from: &Removed, to: &Place, replace: bool) -> OpPlan {
        self.require(to.dir.id, Access::READ)?;
        let restorable = self.facts.iter().find_map(|fact| match fact {
            Fact::Restorable(file) => Some(file),
            _ => None,
        });
        let (file, current) = (restorable.ok_or(FsError::NotFound)?, self.file(to, None).ok());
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
        let mut effects = vec![Effect::Reclaim(from.clone()), put(to, Entry::File(file))];
        if (from.dir, &from.name) != (to.dir.id, &to.name) {
            effects.extend(self.hand_on_to_new_file(from.clone(), &effects));
        }
        Ok(effects)
    }

    /// The leader has found what the version belongs to. Those that are listed may have changed since.
    fn restored_access(&self, file: &File) -> Result<Access, FsError> {
        let Some(Restoring::Within(found)) = self.restoring else { return Ok(file.access) };
        let present = found.iter().map(|it| match &it.name {
            None => Some(it.access),
            Some(name) => files(self.facts)
                .find(|now| (now.0, now.1, now.2.inode().number()) == (it.dir, name, it.inode))
                .map(|(.., now)| now.access),
        });
        let present: Option<Vec<_>> = present.collect();
        Ok(within(file.access, present.ok_or(FsError::StalePath)?, false))
    }

    /// What makes a copy the heir of its original, if `effects` restore one.
    pub(super) fn hand_on_to_copy(&self, effects: &[Effect]) -> Option<Effect> {
        match (self.restoring?, self.op) {
            (Restoring::CopyOf(Original::File(version)), _) => {
                self.hand_on_to_new_file(version.clone(), effects)
            }
            (Restoring::CopyOf(Original::Directory(old)), Op::ChangeDir { dir, .. }) => {
                Some(Effect::HandOnDir(*old, Since::new(self.level, dir.id).ok()?))
            }
            _ => None,
        }
    }

    /// What makes the file that `effects` put under a name the heir of `version`.
    pub(super) fn hand_on_to_new_file(
        &self,
        version: Removed,
        effects: &[Effect],
    ) -> Option<Effect> {
        let heir = effects.iter().find_map(|effect| match effect {
            Effect::Put(dir, name, Entry::File(file)) => {
                Some(Heir { dir: *dir, name: name.clone(), time: self.now, inode: file.inode() })
            }
            _ => None,
        });
        hand_on(self.level, version, heir?)
    }
}

/// Nothing at the first format level, which cannot store it.
pub(super) fn hand_on(level: Level, version: Removed, heir: Heir) -> Option<Effect> {
    Some(Effect::HandOn(version, Since::new(level, heir).ok()?))
}

/// Only a new file, or another directory, can be a copy.
pub(super) fn validate(request: &Mutate) -> Result<(), FsError> {
    let fits = match (request.original(), &request.op) {
        (None, op) => request.restoring.is_none() || matches!(op, Op::Restore { .. }),
        (Some(Original::File(_)), Op::Save { file, onto, .. }) => {
            matches!(onto, Onto::Nothing | Onto::Replace) && file.link_of.is_none()
        }
        (Some(Original::Directory(old)), Op::ChangeDir { dir, .. }) => *old != dir.id,
        _ => false,
    };
    fits.then_some(()).ok_or(FsError::Invalid)
}
