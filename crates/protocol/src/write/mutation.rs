//! A write as its group logs it.

use serde::{Deserialize, Serialize};

use super::{Bulk, Condition, Detour, Extras, Mutate, Op, Receipt, RequestId};
use crate::quota::{Charge, Sources};
use crate::successors::{Original, Restoring, Succession};
use crate::{DirId, GroupId, Name, Resolved, ShardCount, Time, User};

/// All that a replica needs to apply a [`Mutate`], whose fields of the same names these are. Only a leader makes one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "as in Mutate")]
pub struct Mutation {
    pub id: RequestId,
    pub user: User,
    pub op: Op,
    pub conditions: Vec<Condition>,
    pub not_after: Time,
    pub bulk: Option<Bulk>,
    pub extras: Option<Box<Extras>>,
    pub receipt: Option<Receipt>,
    /// What the leader has found in the history, if it is a step of a restore.
    pub restoring: Option<Box<Restoring>>,
    /// The room in quotas that the leader has reserved for it.
    pub grant: Option<Box<Charge>>,
}

/// The fields of a [`Mutate`] that only its leader goes by.
#[derive(Debug)]
#[allow(missing_docs, reason = "as in Mutate")]
pub struct Advice {
    pub seen: Time,
    pub sources: Sources,
    pub term_jump: Option<u64>,
    pub spares_history: bool,
    pub restores_newest: bool,
}

impl Mutate {
    /// What is to be logged, once the leader has added its own findings, and the rest.
    pub fn split(self) -> (Mutation, Advice) {
        // Each field is named, so that a new one must be given its place.
        let Mutate {
            id,
            seen,
            user,
            op,
            conditions,
            not_after,
            to_coordinator: _,
            bulk,
            extras,
            receipt,
            copy_of,
            sources,
            term_jump,
            spares_history,
            restores_newest,
        } = self;
        let mutation = Mutation {
            id,
            user,
            op,
            conditions,
            not_after,
            bulk,
            extras,
            receipt,
            restoring: copy_of.map(|original| Box::new(Restoring::CopyOf(*original, None))),
            grant: None,
        };
        (mutation, Advice { seen, sources, term_jump, spares_history, restores_newest })
    }
}

impl Mutation {
    /// The group that can decide it. That is its request's, unless what the leader has found lies on another shard.
    pub fn group(&self, shards: ShardCount) -> GroupId {
        let originals = self.original().into_iter().chain(self.succeeded()).map(Original::dir);
        let others = self.descendants().map(|(dir, _)| dir).chain(originals);
        self.op.group_with(&self.conditions, others, shards)
    }

    /// The directories of the operation, and those of its detours.
    pub fn dirs(&self) -> impl Iterator<Item = &Resolved> {
        self.op.dirs().chain(self.conditions.iter().filter_map(Condition::detour).map(Detour::dir))
    }

    /// The names of the files that the version which it restores belongs to.
    pub fn descendants(&self) -> impl Iterator<Item = (DirId, &Name)> {
        let all = match self.restoring.as_deref() {
            Some(Restoring::Within(all, _)) => &all[..],
            _ => &[],
        };
        all.iter().filter_map(|it| Some((it.dir, it.name.as_ref()?)))
    }

    /// What it takes over, if it is a step of a restore.
    pub fn succession(&self) -> Option<&Succession> {
        self.restoring.as_ref()?.succession()
    }

    /// The removed files or directories whose indirect successor it makes.
    pub fn succeeded(&self) -> &[Original] {
        self.succession().map_or(&[], |it| &it.ended)
    }

    /// What it restores a copy of, if it does.
    pub fn original(&self) -> Option<&Original> {
        match self.restoring.as_deref()? {
            Restoring::CopyOf(original, _) => Some(original),
            Restoring::Within(..) => None,
        }
    }
}

#[cfg(test)]
tidewater_formats::pin!(Wire: |samples| _ = samples.of::<Mutation>());
