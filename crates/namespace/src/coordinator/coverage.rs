//! Whether a transaction holds a lock for each of its effects.
//!
//! An effect without a lock could be overtaken by a later write, or be missed by a read, between its decision and its settle.

use tidewater_protocol::ShardCount;
use tidewater_protocol::lease::Leased;
use tidewater_protocol::policy::PolicyEffect;
use tidewater_protocol::txn::{Effect, Lock};
use tidewater_protocol::write::Op;

use super::Txn;
use super::reach::{Participants, shard_of_effect};
use crate::locks;

/// `on_dirs` are its locks on directories, and `reach` the shards that hold its intents.
pub fn is_locked(
    shards: ShardCount,
    (txn, on_dirs): (&Txn, &[Lock]),
    reach: &Participants,
    effects: &[Effect],
) -> bool {
    let own = locks::needed_by(&txn.request, shards);
    let holds = |lock| [&own, on_dirs, &txn.for_links].iter().any(|held| held.contains(&lock));
    let is_link = matches!(&txn.request.op, Op::Save { file, .. } if file.link_of.is_some());
    let has_lock = |effect: &Effect| match effect {
        Effect::Put(dir, name, _)
        | Effect::Amend(dir, name, _)
        | Effect::Rewrite(dir, name, ..)
        | Effect::Remove(dir, name, _)
        | Effect::MoveOut(dir, name)
        | Effect::MoveFile(dir, name, ..)
        | Effect::KeepUnfinished(dir, name, _)
        | Effect::CountAsKept(dir, name, _)
        | Effect::Lease(Leased::Name(dir, name), _) => holds(Lock::Name(*dir, name.clone())),
        Effect::Lease(Leased::File(inode) | Leased::Share(inode, _), _) => {
            holds(Lock::Lease(*inode))
        }
        Effect::ChangeDir(dir, ..)
        | Effect::DirXattrs(dir, _)
        | Effect::SetQuota(dir, _)
        | Effect::Interrupt(dir, _)
        | Effect::RemoveDir(dir, _) => holds(Lock::Directory(*dir)),
        Effect::MakeDir(dir, ..) | Effect::SetParent(dir, _) | Effect::Label(dir, _) => {
            *dir == txn.new_dir || holds(Lock::PathsThrough(*dir))
        }
        Effect::FirstXattrs(dir, _) => *dir == txn.new_dir,
        // Only a second name that a restore has left is dropped without that lock.
        Effect::BreakPaths(dir) => {
            holds(Lock::PathsThrough(*dir)) || matches!(effects, [Effect::MoveOut(..), _])
        }
        Effect::Reclaim(removed) | Effect::PassDiscount(removed, _) => {
            holds(Lock::Removed(removed.clone()))
        }
        Effect::HandOn(version, _) => {
            holds(Lock::Removed(version.clone()))
                || holds(locks::on_history_of(version))
                || holds(Lock::Name(version.dir, version.name.clone()))
        }
        Effect::HandOnDir(dir, ..) => holds(Lock::NewDirectory(*dir)),
        Effect::Policy(dir, effect) => match **effect {
            PolicyEffect::Change(_) => *dir == txn.new_dir || holds(Lock::Directory(*dir)),
            PolicyEffect::Inherit(_) => *dir == txn.new_dir || holds(Lock::PathsThrough(*dir)),
            // It goes with the entry that another effect writes.
            PolicyEffect::Widen(_) => true,
        },
        Effect::Record(file, _)
        | Effect::PlacedRecord(file, ..)
        | Effect::EraseAbandoned(file, ..)
        | Effect::Join(file, ..) => holds(Lock::Record(*file)),
        // The driver's outbox holds the lock of a new list.
        Effect::Links(id, _) => holds(Lock::Links(*id)) || is_link,
        // A read of a receipt waits for the lock of the effect that it is for.
        Effect::KeepReceipt(..) => true,
        // A tail is reached only through its file's entry, which another effect changes.
        Effect::Extend(..) | Effect::BeginTail(..) | Effect::KeepLongJoin(..) => true,
    };
    let has_intent = |effect| shard_of_effect(shards, effect).is_none_or(|it| reach.contains(&it));
    effects.iter().all(|effect| has_intent(effect) && has_lock(effect))
}
