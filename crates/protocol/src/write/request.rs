//! A write as its client sends it.

use serde::{Deserialize, Serialize};

use super::{Bulk, Change, Condition, Detour, Op, Outcome, RequestId};
use crate::quota::Sources;
use crate::successors::Original;
use crate::{GroupId, LeaseId, Resolved, ShardCount, Time, User, Xattrs, call};

/// Applies an operation exactly once. It goes to the leader of [`Mutate::group`]; outside the primary,
/// to any local replica of that group.
///
/// A retry must be the very same message. Only after an [`Outcome`], or if it has expired with no
/// attempt lost, may the client send the operation again under a new request id.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mutate {
    /// What makes a repeat recognisable.
    pub id: RequestId,
    /// The highest time in any answer that the client has had. The operation comes after that.
    pub seen: Time,
    /// Who asks.
    pub user: User,
    /// What for.
    pub op: Op,
    /// What must be true for it to take effect.
    #[serde(deserialize_with = "super::condition::decode_list")]
    pub conditions: Vec<Condition>,
    /// The latest time at which the operation may take effect. After that its outcome is
    /// [`TooLate`](crate::FsError::TooLate), so a request that was held up on its way cannot undo what was written since.
    pub not_after: Time,
    /// Whether the coordinator decides it even if one shard could, after [`NeedsCoordinator`](crate::FsError::NeedsCoordinator).
    pub to_coordinator: bool,
    /// Whether a removal is one of many by which its directory is emptied. Other operations ignore it.
    pub bulk: Option<Bulk>,
    /// What else it does in the same step.
    pub extras: Option<Box<Extras>>,
    /// The caller's name for its call, to be [kept](crate::receipts) with its directory.
    pub receipt: Option<Receipt>,
    /// What it restores a copy of. The file that is saved, or the directory whose permissions are set, becomes its successor.
    pub copy_of: Option<Box<Original>>,
    /// What its restore reads from, if it saves a copy for one.
    pub sources: Sources,
    /// The highest [term jump](crate::node::Welcome::term_jump) that the client had heard of when it learnt what the request goes
    /// by. If the deciding group's term has jumped since, the outcome is [`TooLate`](crate::FsError::TooLate).
    pub term_jump: Option<u64>,
    /// Whether it is refused where it would fit in a quota only if history gave way.
    pub spares_history: bool,
    /// Whether the leader may restore a later removal of the name in place of the [last](Condition::LastRemoved) that the
    /// client saw. A name that others save and remove all the time could otherwise never be restored.
    pub restores_newest: bool,
}
call!(Mutate => Outcome);

impl Mutate {
    /// A request that relies on nothing but what `op` names, and is good until the horizon.
    pub fn new(id: RequestId, user: User, op: Op) -> Mutate {
        Mutate {
            id,
            seen: Time::ZERO,
            user,
            op,
            conditions: Vec::new(),
            not_after: Time::MAX,
            to_coordinator: false,
            bulk: None,
            extras: None,
            receipt: None,
            copy_of: None,
            sources: Sources::None,
            term_jump: None,
            spares_history: false,
            restores_newest: false,
        }
    }

    /// The group that decides it: [`Op::group`], unless it relies on another shard too.
    pub fn group(&self, shards: ShardCount) -> GroupId {
        let original = self.copy_of.iter().map(|it| it.dir());
        match self.to_coordinator {
            true => GroupId::Coordinator,
            false => self.op.group_with(&self.conditions, original, shards),
        }
    }

    /// What its paths have passed.
    pub fn detours(&self) -> impl Iterator<Item = &Detour> {
        self.conditions.iter().filter_map(Condition::detour)
    }

    /// The directories of the operation, and those of its detours.
    pub fn dirs(&self) -> impl Iterator<Item = &Resolved> {
        self.op.dirs().chain(self.detours().map(Detour::dir))
    }

    /// The directories of [`Mutate::dirs`], to be changed.
    pub fn dirs_mut(&mut self) -> impl Iterator<Item = &mut Resolved> {
        self.op.dirs_mut().chain(self.conditions.iter_mut().filter_map(Condition::dir_mut))
    }
}

/// Waits at a crowded metadata node until a save by `user` would be admitted. A client asks that before it stores a new file's
/// blocks. It may be [deferred](crate::RpcError::Deferred), and it promises nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitTurn {
    /// Whose turn.
    pub user: User,
    /// When the client first asked.
    pub since: Time,
}
call!(AwaitTurn => ());

/// What few requests add to their operations.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extras {
    /// The client's own [pause](Op::Pause) of the name, which the operation does not wait for.
    pub pause: Option<LeaseId>,
    /// The extended attributes of the directory that it makes.
    pub dir_xattrs: Xattrs,
    /// A `chown` and `chmod` of that directory. Its times are ignored.
    pub dir_change: Option<Change>,
    /// In place of a change of the directory: a process that had listed it at this time was killed while it emptied it.
    pub interrupted_after: Option<Time>,
}

/// What all attempts at one call have in common, even those that another client makes under another [`RequestId`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Receipt(pub [u8; 16]);

#[test]
fn many_short_conditions_do_not_swell_a_request_in_memory() {
    use crate::codec::{decode_message, encode_message};

    let op = Op::CheckPath { dir: Resolved::handle(crate::DirId::ROOT) };
    let example = Mutate::new(tidewater_formats::example(), User::ROOT, op);
    let climb = Condition::Path(Detour::Climb(Resolved::handle(crate::DirId::ROOT)));
    for (condition, count, is_decoded) in [
        (Condition::NotSymlink, 3, true),
        (Condition::NotSymlink, 1000, false),
        (Condition::LastRemoved(Time::ZERO), 1000, false),
        (climb, 1000, true),
    ] {
        let request = Mutate { conditions: vec![condition; count], ..example.clone() };
        let bytes = encode_message(&request);
        assert_eq!(decode_message::<Mutate>(&bytes).is_ok(), is_decoded);
        assert!(!is_decoded || size_of_val(&request.conditions[..]) < 20 * bytes.len());
    }
}
