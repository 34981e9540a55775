//! Which shards take part in a transaction.
//!
//! Most locks and effects belong to one shard. Breaking the paths through a directory belongs to
//! the shards of that directory and of all below it, as they are at the decision. That is enough:
//!
//! A path is checked by the shard of the directory at its end. Until it first breaks it still leads
//! there, so that directory is below the one that moves, and its shard is told. Of later breaks the
//! shard may never hear, but one is all it takes. If the directory was removed first, its shard
//! knows that.
//!
//! The parent's shard takes part too. It dates the new path, which must not look older than the
//! break.

use std::collections::BTreeSet;

use tidewater_kv::{KvError, State};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::txn::{Effect, Lock, Question};
use tidewater_protocol::{DirId, ShardCount, ShardId};

use super::dirs;

/// A subtree with more directories than this, or than there are shards, is taken to be on all
/// shards. It is on most of them anyway, and every replica has to walk it while it applies the
/// decision.
const MAX_WALK: usize = 128;

/// Some shards.
pub type Participants = BTreeSet<ShardId>;

/// The shards that must take `locks`, with the tree as it is now.
pub fn of(state: &dyn State, shards: ShardCount, locks: &[Lock]) -> Result<Participants, KvError> {
    let mut reach = BTreeSet::new();
    for lock in locks {
        match lock {
            Lock::PathsThrough(dir) => reach.extend(around(state, shards, *dir)?),
            _ => reach.extend(shard_of_lock(shards, lock)),
        }
    }
    Ok(reach)
}

/// Whether `reach` has every shard that `effects` are for. It may not: while the move of a
/// directory is being prepared, other transactions can make or move directories below it, which are
/// on other shards.
pub fn covers(
    state: &dyn State,
    shards: ShardCount,
    reach: &Participants,
    effects: &[Effect],
) -> Result<bool, KvError> {
    let broken = effects.iter().find_map(|effect| match effect {
        Effect::BreakPaths(dir) => Some(*dir),
        _ => None,
    });
    Ok(match broken {
        Some(dir) if reach.len() < shards.all().len() && !planted::is(Bug::MissGrownSubtree) => {
            around(state, shards, dir)?.is_subset(reach)
        }
        _ => true,
    })
}

/// The shards of `dir`, of its parent, and of all below it.
fn around(state: &dyn State, shards: ShardCount, dir: DirId) -> Result<Participants, KvError> {
    let subtree = match planted::is(Bug::MissSubdirectories) {
        true => Some(vec![dir]),
        false if dirs::is_doubted(state)? => None,
        false => dirs::subtree(state, dir, MAX_WALK.min(shards.all().len()))?,
    };
    let Some(subtree) = subtree else { return Ok(shards.all().collect()) };
    Ok(subtree.into_iter().chain(dirs::parent(state, dir)?).map(|dir| shards.of(dir)).collect())
}

/// The shard that takes `lock`, or `None` if all do that take part.
pub fn shard_of_lock(shards: ShardCount, lock: &Lock) -> Option<ShardId> {
    match lock {
        Lock::Name(dir, _)
        | Lock::Directory(dir)
        | Lock::NewDirectory(dir)
        | Lock::Passed(dir, ..)
        | Lock::Ask(Question::LongJoin(dir, _))
        | Lock::Ask(Question::Xattrs(dir) | Question::Directory(dir) | Question::NameOf(dir, _)) => {
            Some(shards.of(*dir))
        }
        Lock::Ask(Question::HasRoomForLease(shard, _)) | Lock::Shared(shard, _) => Some(*shard),
        Lock::Removed(removed) | Lock::Ask(Question::IsLastRemoved(removed, _)) => {
            Some(shards.of(removed.dir))
        }
        Lock::Ask(Question::Holds(condition)) => Some(shards.of(condition.dir())),
        Lock::Record(file) => Some(file.home()),
        Lock::Lease(inode)
        | Lock::Ask(Question::Share(inode, _) | Question::ShareAgainst(inode, ..)) => {
            Some(inode.home())
        }
        Lock::Links(id) => Some(id.home()),
        Lock::PathsThrough(_) => None,
    }
}

/// The shard that `effect` changes, or `None` if it changes all that take part.
pub fn shard_of_effect(shards: ShardCount, effect: &Effect) -> Option<ShardId> {
    match effect {
        Effect::Put(dir, ..)
        | Effect::Amend(dir, ..)
        | Effect::Rewrite(dir, ..)
        | Effect::DirXattrs(dir, _)
        | Effect::FirstXattrs(dir, _)
        | Effect::KeepLongJoin(dir, _)
        | Effect::Remove(dir, ..)
        | Effect::MoveOut(dir, _)
        | Effect::MoveFile(dir, ..)
        | Effect::KeepUnfinished(dir, ..)
        | Effect::CountAsKept(dir, ..)
        | Effect::MakeDir(dir, ..)
        | Effect::SetParent(dir, _)
        | Effect::Label(dir, _)
        | Effect::SetQuota(dir, _)
        | Effect::Policy(dir, _)
        | Effect::Interrupt(dir, _)
        | Effect::KeepReceipt(dir, _)
        | Effect::HandOnDir(dir, ..)
        | Effect::ChangeDir(dir, ..)
        | Effect::RemoveDir(dir, _) => Some(shards.of(*dir)),
        Effect::Reclaim(removed)
        | Effect::PassDiscount(removed, _)
        | Effect::HandOn(removed, _) => Some(shards.of(removed.dir)),
        Effect::Record(file, _)
        | Effect::PlacedRecord(file, ..)
        | Effect::EraseAbandoned(file, ..)
        | Effect::BeginTail(file, ..)
        | Effect::Join(file, ..) => Some(file.home()),
        Effect::Extend(tail, _) => Some(tail.id.home()),
        Effect::Lease(on, _) => Some(on.shard(shards)),
        Effect::Links(id, _) => Some(id.home()),
        Effect::BreakPaths(_) => None,
    }
}
