//! The layout of a write up to format level 1, when one type was both the request and the log entry.
//!
//! Old logs and spools hold it, so it never changes. It is converted where it is read, and nothing makes a new one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    Bulk, Change, Condition, Detour, DirCondition, Extras, MoveTo, Mutation, NewContents, Onto,
    Opened, Removed, RequestId,
};
use crate::block::WriteKey;
use crate::codec::{Added, Required, Since, Unstored};
use crate::lease::{Lease, LockRequest};
use crate::link::LinkSource;
use crate::quota::{Charge, QuotaChange, Sources};
use crate::snapshot::SnapshotOp;
use crate::successors::Restoring;
use crate::volume::Epoch;
use crate::{
    FileId, InodeNumber, LeaseId, Place, Resolved, Time, User, VolumeId, XattrChange, Xattrs,
};

/// A request in an old spool, or an entry in an old log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mutate {
    id: RequestId,
    seen: Time,
    user: User,
    op: Op,
    detours: Vec<Detour>,
    not_after: Time,
    to_coordinator: bool,
    bulk: Option<Bulk>,
    #[serde(default, with = "Added::<5500>")]
    restoring: Option<Since<1, Box<Restoring>>>,
    #[serde(default, with = "Required::<5700>")]
    terms: Option<Since<1, Box<Terms>>>,
    #[serde(default, with = "Unstored::<5606>")]
    sources: Sources,
    #[serde(default, with = "Added::<4000>")]
    grant: Option<Box<Charge>>,
    #[serde(default, with = "Unstored::<5400>")]
    term_jump: Option<u64>,
    #[serde(default, with = "Unstored::<5701>")]
    spares_history: bool,
    #[serde(default, with = "Unstored::<6102>")]
    restores_newest: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Terms {
    conditions: Vec<DirCondition>,
    pause: Option<LeaseId>,
    dir_xattrs: Xattrs,
    #[serde(default, with = "Required::<6806>")]
    dir_change: Option<Since<1, Change>>,
    #[serde(default, with = "Required::<6807>")]
    interrupted_after: Option<Since<1, Time>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
enum Op {
    Save {
        at: Place,
        file: NewFile,
        onto: Onto,
        lock: Option<Box<Lease>>,
    },
    Remove {
        at: Place,
    },
    MakeDir {
        at: Place,
        mode: u16,
    },
    RemoveDir {
        at: Place,
        emptied_after: Option<Time>,
    },
    Move {
        from: Place,
        to: Place,
        replace: bool,
        maybe_directory: bool,
    },
    ChangeFile {
        at: Place,
        only: Option<InodeNumber>,
        change: Change,
        #[serde(default, with = "Added::<5003>")]
        unless_symlink: Option<Since<1, ()>>,
        #[serde(default, with = "Required::<6203>")]
        cut_short: Option<Since<1, FileId>>,
    },
    ChangeDir {
        dir: Resolved,
        change: Change,
    },
    Restore {
        from: Removed,
        to: Place,
        replace: bool,
        last_as_of: Option<Time>,
    },
    ChangeFileXattr {
        at: Place,
        only: Option<InodeNumber>,
        change: XattrChange,
    },
    ChangeDirXattr {
        dir: Resolved,
        change: XattrChange,
    },
    Claim {
        at: Place,
        file: NewFile,
        id: LeaseId,
    },
    ListClaim {
        at: Place,
        met: Time,
    },
    Pause {
        at: Place,
        id: LeaseId,
        #[serde(default, with = "Added::<6502>")]
        for_link: Option<Since<1, ()>>,
    },
    Lock(LockRequest),
    Renew(Lease),
    Release(Lease),
    CheckPath {
        dir: Resolved,
    },
    Snapshot(SnapshotOp),
    SetQuota {
        dir: Resolved,
        change: QuotaChange,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct NewFile {
    id: FileId,
    key: Option<WriteKey>,
    #[serde(default, with = "Added::<6100>")]
    salt: Option<crate::InodeSalt>,
    mode: u16,
    change: Change,
    xattrs: Option<Xattrs>,
    #[serde(default, with = "Added::<6801>")]
    has_own_xattrs: Option<Since<1, ()>>,
    #[serde(default, with = "Added::<7005>")]
    only_bound_xattrs: Option<Since<1, ()>>,
    opened: Option<Opened>,
    continues_overwrite: bool,
    #[serde(default, with = "Added::<166>")]
    remembers_branch: bool,
    contents: NewContents,
    #[serde(default, with = "Added::<3400>")]
    sources: Vec<crate::slice::SliceKey>,
    #[serde(default, with = "Required::<4101>")]
    link_of: Option<Box<LinkSource>>,
    #[serde(default, with = "Required::<7002>")]
    moves: Option<Since<1, Box<MoveTo>>>,
    epochs: BTreeMap<VolumeId, Epoch>,
}

/// The same request, with the same id, so its group knows it for a repeat.
impl From<Mutate> for super::Mutate {
    fn from(old: Mutate) -> super::Mutate {
        let mut conditions: Vec<_> = old.detours.into_iter().map(Condition::Path).collect();
        let op = old.op.convert(&mut conditions);
        let extras = old.terms.map(|terms| Box::new(terms.into_inner().convert(&mut conditions)));
        let copy_of = old.restoring.and_then(|restoring| match *restoring.into_inner() {
            Restoring::CopyOf(original, _) => Some(Box::new(original)),
            Restoring::Within(..) => None,
        });
        super::Mutate {
            seen: old.seen,
            conditions,
            not_after: old.not_after,
            to_coordinator: old.to_coordinator,
            bulk: old.bulk,
            extras,
            copy_of,
            sources: old.sources,
            term_jump: old.term_jump,
            spares_history: old.spares_history,
            restores_newest: old.restores_newest,
            ..super::Mutate::new(old.id, old.user, op)
        }
    }
}

/// An entry that has the same effect.
impl From<Mutate> for Mutation {
    fn from(mut old: Mutate) -> Mutation {
        let (restoring, grant) = (old.restoring.take().map(Since::into_inner), old.grant.take());
        Mutation { restoring, grant, ..super::Mutate::from(old).split().0 }
    }
}

impl Terms {
    fn convert(self, conditions: &mut Vec<Condition>) -> Extras {
        conditions.extend(self.conditions.into_iter().map(Condition::Dir));
        Extras {
            pause: self.pause,
            dir_xattrs: self.dir_xattrs,
            dir_change: self.dir_change.map(Since::into_inner),
            interrupted_after: self.interrupted_after.map(Since::into_inner),
        }
    }
}

impl Op {
    fn convert(self, conditions: &mut Vec<Condition>) -> super::Op {
        use super::Op as New;
        match self {
            Op::Save { at, file, onto, lock } => {
                conditions.extend(lock.map(|lease| Condition::Holds(*lease)));
                New::Save { at, file: file.convert(), onto }
            }
            Op::Remove { at } => New::Remove { at },
            Op::MakeDir { at, mode } => New::MakeDir { at, mode },
            Op::RemoveDir { at, emptied_after } => New::RemoveDir { at, emptied_after },
            Op::Move { from, to, replace, maybe_directory } => {
                New::Move { from, to, replace, maybe_directory }
            }
            Op::ChangeFile { at, only, change, unless_symlink, cut_short } => {
                conditions.extend(unless_symlink.map(|_| Condition::NotSymlink));
                conditions.extend(only.map(Condition::SameFile));
                let stream_end = cut_short.map(|id| (id.into_inner(), super::StreamEnd::CutShort));
                New::ChangeFile { at, change, stream_end }
            }
            Op::ChangeDir { dir, change } => New::ChangeDir { dir, change },
            Op::Restore { from, to, replace, last_as_of } => {
                conditions.extend(last_as_of.map(Condition::LastRemoved));
                New::Restore { from, to, replace }
            }
            Op::ChangeFileXattr { at, only, change } => {
                conditions.extend(only.map(Condition::SameFile));
                New::ChangeFileXattr { at, change }
            }
            Op::ChangeDirXattr { dir, change } => New::ChangeDirXattr { dir, change },
            Op::Claim { at, file, id } => New::Claim { at, file: file.convert(), id },
            Op::ListClaim { at, met } => New::ListClaim { at, met },
            Op::Pause { at, id, for_link } => New::Pause { at, id, for_link: for_link.is_some() },
            Op::Lock(request) => New::Lock(request),
            Op::Renew(lease) => New::Renew(lease),
            Op::Release(lease) => New::Release(lease),
            Op::CheckPath { dir } => New::CheckPath { dir },
            Op::Snapshot(op) => New::Snapshot(op),
            Op::SetQuota { dir, change } => New::SetQuota { dir, change },
        }
    }
}

impl NewFile {
    fn convert(self) -> super::NewFile {
        super::NewFile {
            key: self.key,
            salt: self.salt,
            mode: self.mode,
            change: self.change,
            xattrs: self.xattrs,
            has_own_xattrs: self.has_own_xattrs.is_some(),
            only_bound_xattrs: self.only_bound_xattrs.is_some(),
            opened: self.opened,
            continues_overwrite: self.continues_overwrite,
            remembers_branch: self.remembers_branch,
            sources: self.sources,
            link_of: self.link_of,
            moves: self.moves.map(Since::into_inner),
            epochs: self.epochs,
            ..super::NewFile::new(self.id, self.contents)
        }
    }
}

#[cfg(test)]
tidewater_formats::pin!(Wire: |samples| _ = samples.of::<Mutate>());

#[test]
fn a_spooled_save_keeps_all_its_fields_and_then_needs_no_trailer() {
    use tidewater_formats::example;

    use crate::codec;

    let mut old: Mutate = example();
    let Op::Save { at, file, onto, lock: Some(lock) } = &mut old.op else { panic!("{old:?}") };
    let moves = Box::new(MoveTo { to: at.clone(), replace: true });
    let (salt, is_set) = (Some(Since::in_base(7)), Some(Since::in_base(())));
    (file.salt, file.has_own_xattrs, file.remembers_branch) = (salt, is_set, true);
    file.moves = Some(Since::in_base(moves.clone()));
    let (at, file, onto, lock) = (at.clone(), file.clone(), *onto, lock.clone());
    let terms = Terms { conditions: vec![example()], pause: Some(LeaseId(3)), ..Terms::default() };
    (old.terms, old.term_jump) = (Some(Since::in_base(Box::new(terms))), Some(9));

    let read: Mutate = codec::decode_message(&codec::encode_message(&old)).unwrap();
    let new = super::Mutate::from(read);
    assert_eq!(
        (new.id, new.seen, new.not_after, new.term_jump),
        (old.id, old.seen, old.not_after, old.term_jump)
    );
    let path = Condition::Path(old.detours[0].clone());
    assert_eq!(new.conditions, [path, Condition::Holds(*lock), Condition::Dir(example())]);
    assert_eq!(new.extras.as_ref().unwrap().pause, Some(LeaseId(3)));
    let super::Op::Save { at: new_at, file: saved, onto: new_onto } = &new.op else { panic!() };
    assert_eq!((new_at, *new_onto, saved.key, saved.salt), (&at, onto, file.key, salt));
    assert_eq!(
        (&saved.contents, &saved.epochs, &saved.moves),
        (&file.contents, &file.epochs, &Some(moves))
    );
    assert!(saved.has_own_xattrs && saved.remembers_branch);

    let positional = postcard::to_extend(&new, Vec::new()).unwrap();
    assert_eq!(codec::encode_message(&new), positional);
    let entry = new.split().0;
    assert_eq!(codec::encode(&entry), postcard::to_extend(&entry, Vec::new()).unwrap());
}
