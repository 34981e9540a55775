//! The directories that a directory belongs to: itself, unless it has been removed and restored.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_net::Context;
use tidewater_protocol::codec::Added;
use tidewater_protocol::permissions::within;
use tidewater_protocol::policy::Policy;
use tidewater_protocol::quota::Amount;
use tidewater_protocol::read::{StatDir, When};
use tidewater_protocol::successors::{DirSettings, DirSuccessor, FileSuccessor, Regrouped};
use tidewater_protocol::{Access, DirId, RpcError, Time, Timed, call};

use super::as_root;
use crate::node::Node;

/// Asks a replica of a directory's shard what is left of it, if it was removed by `time`.
#[derive(Serialize, Deserialize)]
pub struct GetRemovedDir {
    dir: DirId,
    time: Time,
}
call!(GetRemovedDir => Option<RemovedDir>);

/// A directory as it last was.
#[derive(Serialize, Deserialize)]
pub struct RemovedDir {
    parent: DirId,
    access: Access,
    /// The last of its `successors`, for a node that follows only one.
    #[serde(default, with = "Added::<5504>")]
    successor: Option<DirId>,
    #[serde(default, with = "Added::<5610>")]
    successors: Vec<DirSuccessor>,
    #[serde(default, with = "Added::<5611>")]
    quota: Option<Amount>,
    #[serde(default, with = "Added::<933>")]
    policy: Option<Policy>,
}

/// All that a directory belongs to. There are none once its removal has been pruned.
#[derive(Default)]
pub struct DirEnds {
    pub all: Vec<DirEnd>,
    /// The directory's own last permissions, if it has been removed.
    last: Option<Access>,
}

/// A directory that has gone on in no other, unless it is superseded.
pub struct DirEnd {
    pub dir: DirId,
    pub access: Access,
    regrouped: Option<Regrouped>,
    pub state: DirState,
}

#[derive(Clone, Copy, PartialEq)]
pub enum DirState {
    Listed,
    Removed {
        parent: DirId,
        settings: DirSettings,
    },
    /// It has an [indirect](tidewater_protocol::successors::Descent::is_indirect) successor, so only the way to it counts.
    Superseded {
        parent: DirId,
    },
}

impl DirEnds {
    /// Those whose owners and permissions count.
    pub fn in_force(&self) -> impl Iterator<Item = &DirEnd> {
        self.all.iter().filter(|it| !matches!(it.state, DirState::Superseded { .. }))
    }

    /// The permissions that a restore of the directory must stay within.
    pub fn present_access(&self) -> Option<Access> {
        let present = || self.in_force().map(|it| Regrouped::undo(it.regrouped, it.access));
        let first = present().next()?;
        Some(within(Access { mode: first.mode, ..self.last.unwrap_or(first) }, present(), true))
    }
}

pub async fn get_removed_dir(
    node: Arc<Node>,
    _: Context,
    GetRemovedDir { dir, time }: GetRemovedDir,
) -> Result<Option<RemovedDir>, RpcError> {
    let shard = node.shards.of(dir);
    node.bring_to(shard, time).await?;
    node.read_until(shard, node.read_timeout(shard, When::At(time)), |it, state, now| {
        if now < time || it.may_yet_change(dir, time) {
            return Ok(None);
        }
        let (successors, DirSettings { quota, policy }) =
            (it.successors_of_dir(state, dir, time)?, it.last_settings(state, dir)?);
        let (last, successor) = (it.last_position(state, dir)?, successors.last().map(|it| it.dir));
        Ok(Some(last.map(|(parent, access)| RemovedDir {
            parent,
            access,
            successor,
            successors,
            quota,
            policy,
        })))
    })
    .await
}

impl Node {
    /// Follows `dir` through its successors. If there are too many, one that is closed to all but its owner stands for the rest.
    pub async fn dir_ends(&self, dir: DirId, when: When) -> Result<DirEnds, RpcError> {
        let (mut ends, mut followed) = (DirEnds::default(), BTreeSet::new());
        let mut ahead = vec![(dir, None)];
        while let Some((dir, regrouped)) = ahead.pop() {
            if !followed.insert(dir) {
                continue;
            }
            let mut end = |access, state| ends.all.push(DirEnd { dir, access, regrouped, state });
            let Timed { time, value: listed } = self.access_of_dir(dir, when).await?;
            if let Some(access) = listed {
                end(access, DirState::Listed);
            } else if let Some(RemovedDir { parent, access, successors, quota, policy, .. }) =
                self.ask_shard_of(dir, &GetRemovedDir { dir, time }).await?
            {
                ends.last.get_or_insert(access);
                let settings = DirSettings { quota, policy };
                if followed.len() > FileSuccessor::MAX_FOLLOWED {
                    end(Access { mode: 0o700, ..access }, DirState::Removed { parent, settings });
                    break;
                } else if successors.is_empty() {
                    end(access, DirState::Removed { parent, settings });
                } else if successors.iter().all(|it| it.descent.is_indirect) {
                    end(access, DirState::Superseded { parent });
                }
                ahead.extend(
                    successors.iter().map(|it| (it.dir, it.descent.regrouped.or(regrouped))),
                );
            }
        }
        Ok(ends)
    }

    /// The permissions of `dir`, if it was listed then.
    pub async fn access_of_dir(
        &self,
        dir: DirId,
        when: When,
    ) -> Result<Timed<Option<Access>>, RpcError> {
        let stat = self.ask_shard_of(dir, &StatDir { scope: as_root(dir, when) }).await?;
        Ok(Timed { time: stat.time, value: stat.value.ok().map(|it| it.access) })
    }
}
