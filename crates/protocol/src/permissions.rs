//! POSIX's rules for owners and permission bits.
//!
//! Servers apply them to what is saved, and a mount to its drafts, so the two must agree.

use crate::write::{Change, SetTime};
use crate::{Access, Date, No, Times, User};

const ALL_BITS: u16 = 0o7777;
const SET_UID: u16 = 0o4000;
const SET_GID: u16 = 0o2000;
const STICKY: u16 = 0o1000;
const GROUP_RUNS: u16 = 0o010;

/// The owner and permissions of a file that `user` makes in a directory.
pub fn of_new_file(parent: Access, user: &User, mode: u16) -> Access {
    let gid = inherited_gid(parent, user);
    Access { mode: settable_mode(mode, gid, user), uid: user.uid, gid }
}

/// The same, of a directory.
pub fn of_new_dir(parent: Access, user: &User, mode: u16) -> Access {
    let mode = mode & (0o777 | STICKY) | parent.mode & SET_GID;
    Access { mode, uid: user.uid, gid: inherited_gid(parent, user) }
}

fn inherited_gid(parent: Access, user: &User) -> u32 {
    if parent.mode & SET_GID == 0 { user.gid } else { parent.gid }
}

/// Nobody gets the rights of a group that they are not in.
fn settable_mode(mode: u16, gid: u32, user: &User) -> u16 {
    if user.is_root() || user.is_in(gid) { mode & ALL_BITS } else { mode & ALL_BITS & !SET_GID }
}

/// In a sticky directory only the entry's owner, or the directory's, may remove an entry.
pub fn check_sticky(dir: Access, entry: Access, user: &User) -> Result<(), No> {
    permit(dir.mode & STICKY == 0 || dir.is_owned_by(user) || entry.is_owned_by(user))
}

/// Checks that `user` may make all of `change`, its times too, and applies the rest of it.
pub fn changed_access(
    old: Access,
    user: &User,
    change: &Change,
    is_dir: bool,
) -> Result<Access, No> {
    let owns = old.is_owned_by(user);
    let (uid, gid) = (change.uid.unwrap_or(old.uid), change.gid.unwrap_or(old.gid));
    let times = [change.mtime, change.atime];
    let names_a_time = times.iter().any(|time| matches!(time, Some(SetTime::To(_))));
    permit(owns || !(change.touches_access() || names_a_time))?;
    permit(user.is_root() || (uid == old.uid && (gid == old.gid || user.is_in(gid))))?;
    if !owns && times != [None, None] && !old.allows(user, Access::WRITE) {
        return Err(No::AccessDenied);
    }
    let changes_hands = !is_dir && (change.uid.is_some() || change.gid.is_some());
    let mode = match change.mode {
        Some(mode) => settable_mode(mode, gid, user),
        None if changes_hands => without_privileges(old.mode),
        None => old.mode,
    };
    Ok(Access { mode, uid, gid })
}

/// The permissions of a file after `user` has written to it: it no longer runs with its owner's rights.
pub fn after_write(old: Access, user: &User) -> Access {
    if user.is_root() { old } else { Access { mode: without_privileges(old.mode), ..old } }
}

fn without_privileges(mode: u16) -> u16 {
    mode & !(if mode & GROUP_RUNS == 0 { SET_UID } else { SET_UID | SET_GID })
}

/// Checks that `user` may change the extended attributes of a file or directory.
pub fn check_xattr_change(access: Access, user: &User, is_dir: bool) -> Result<(), No> {
    permit(!is_dir || access.mode & STICKY == 0 || access.is_owned_by(user))?;
    if access.allows(user, Access::WRITE) { Ok(()) } else { Err(No::AccessDenied) }
}

/// Applies the times of a `change` that is made at `now`.
pub fn changed_times(old: Times, change: &Change, now: Date) -> Times {
    let ns = |time| match time {
        SetTime::Now => now.0,
        SetTime::To(ns) => ns,
    };
    Times {
        mtime_ns: change.mtime.map_or(old.mtime_ns, ns),
        atime_ns: change.atime.map(ns).or(old.atime_ns),
    }
}

fn permit(permitted: bool) -> Result<(), No> {
    if permitted { Ok(()) } else { Err(No::NotPermitted) }
}
