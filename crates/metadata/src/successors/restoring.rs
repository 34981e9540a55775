//! What a restore takes from the files or directories that its original belongs to, and what it leaves to them.

use std::sync::Arc;

use tidewater_net::Context;
use tidewater_protocol::codec::Since;
use tidewater_protocol::read::When;
use tidewater_protocol::successors::{
    DirSettings, GetPresentAccess, Original, Restoring, Succession,
};
use tidewater_protocol::write::{Advice, Condition, Mutation, Op, Removed};
use tidewater_protocol::{Access, DirId, RpcError, Time};

use super::{DirState, FileEnds};
use crate::ancestry::checked_user;
use crate::node::Node;

pub async fn get_present_access(
    node: Arc<Node>,
    context: Context,
    GetPresentAccess { original, seen }: GetPresentAccess,
) -> Result<Option<Access>, RpcError> {
    match checked_user(&context) {
        Some(user) if !node.has_way_to(user, &original, seen).await? => Ok(None),
        _ => node.present_access(&original, seen).await,
    }
}

impl Node {
    /// See [`GetPresentAccess`].
    pub async fn present_access(
        &self,
        original: &Original,
        seen: Time,
    ) -> Result<Option<Access>, RpcError> {
        match original {
            Original::File(version) => {
                let Some(file) = self.file_of(version).await? else { return Ok(None) };
                Ok(Some(self.file_ends(version, &file, seen).await?.restored_access(file.access)))
            }
            Original::Directory(dir) => {
                Ok(self.dir_ends(*dir, When::Latest { seen }).await?.present_access())
            }
        }
    }

    /// On the leader that is about to log `request`, adds what the rules of a restore need from the history.
    pub async fn complete_restore(
        &self,
        request: &mut Mutation,
        advice: &Advice,
    ) -> Result<(), RpcError> {
        if advice.restores_newest {
            Box::pin(self.aim_at_newest(request)).await?;
        }
        let restoring = match (&request.op, request.original()) {
            (Op::Restore { from, .. }, _) | (_, Some(Original::File(from))) => {
                Box::pin(self.restoring_file(from.clone(), request, advice.seen)).await?
            }
            (_, Some(&Original::Directory(dir))) => {
                Box::pin(self.restoring_dir(dir, &request.op, advice.seen)).await?
            }
            (_, None) => return Ok(()),
        };
        request.restoring = Some(Box::new(restoring));
        Ok(())
    }

    /// The shard still checks that the version is the last. Whatever is left alone here makes the client look again.
    async fn aim_at_newest(
        &self,
        Mutation { op, user, conditions, .. }: &mut Mutation,
    ) -> Result<(), RpcError> {
        let is_last = conditions.iter_mut().find(|it| matches!(it, Condition::LastRemoved(_)));
        let (Op::Restore { from, .. }, Some(Condition::LastRemoved(as_of))) = (op, is_last) else {
            return Ok(());
        };
        let shard = self.shards.of(from.dir);
        if !self.holds(shard) {
            return Ok(());
        }
        let asked = from.clone();
        let later = self.read_or_fetch(shard, |it, state, _| it.later_removal(state, &asked));
        if let Some(until) = later.await? {
            let newest = Removed { until, ..asked };
            if user.is_root() || !self.would_reopen(user, &newest).await? {
                (*from, *as_of) = (newest, until);
            }
        }
        Ok(())
    }

    async fn restoring_file(
        &self,
        version: Removed,
        request: &mut Mutation,
        seen: Time,
    ) -> Result<Restoring, RpcError> {
        // A read of a time that has not come would wait for it.
        let has_come = version.until.previous() <= self.now().max(seen);
        let Some(file) = (if has_come { self.file_of(&version).await? } else { None }) else {
            return Ok(match request.op {
                Op::Restore { .. } => Restoring::Within(Vec::new(), None),
                _ => Restoring::CopyOf(Original::File(version), None),
            });
        };
        let ends = self.file_ends(&version, &file, seen).await?;
        let access = ends.restored_access(file.access);
        if let Op::Restore { .. } = request.op {
            let all = ends.in_force().map(|it| it.file.clone()).collect();
            return Ok(Restoring::Within(all, Some(succession(&ends, &version, access))));
        }
        // A copy can take long, and a `chmod` may have come meanwhile.
        if let Op::Save { file: copy, .. } = &mut request.op {
            copy.change.mode = copy.change.mode.map(|mode| mode & access.mode);
        }
        // The file's last version under that name gets the successor, since all earlier ones lead there.
        let original = Removed { until: ends.left_name.unwrap_or(version.until), ..version };
        let succession = succession(&ends, &original, access);
        Ok(Restoring::CopyOf(Original::File(original), Some(succession)))
    }

    /// The policy comes back as the directory is made, so no file is restored under another. The quota comes with its permissions, last.
    async fn restoring_dir(&self, dir: DirId, op: &Op, seen: Time) -> Result<Restoring, RpcError> {
        let ends = self.dir_ends(dir, When::Latest { seen }).await?;
        let succession = ends.present_access().map(|access| {
            let (mut ended, mut all) = (Vec::new(), DirSettings::default());
            for end in ends.all.iter().filter(|it| it.access.uid == access.uid) {
                if let DirState::Removed { settings, .. } = end.state {
                    all = all.or(settings);
                    ended.extend((end.dir != dir).then_some(Original::Directory(end.dir)));
                }
            }
            let (DirSettings { quota, policy }, is_new) = (all, matches!(op, Op::MakeDir { .. }));
            let policy =
                policy.filter(|_| is_new).and_then(|it| Since::new(self.map().level, it).ok());
            Succession {
                access,
                ended,
                listed: Vec::new(),
                quota: quota.filter(|_| !is_new),
                policy,
            }
        });
        Ok(Restoring::CopyOf(Original::Directory(dir), succession))
    }
}

/// What a restore of `original` succeeds besides. Another owner's file is left out, since a successor would pass for its `chown`.
fn succession(ends: &FileEnds, original: &Removed, access: Access) -> Succession {
    let mut all =
        Succession { access, ended: Vec::new(), listed: Vec::new(), quota: None, policy: None };
    for end in ends.in_force().filter(|it| it.file.access.uid == access.uid) {
        all.ended.extend(end.last.clone().filter(|it| it != original).map(Original::File));
        all.listed.extend(end.file.name.is_some().then_some(end.file.inode));
    }
    all
}
