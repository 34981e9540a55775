//! POSIX's rules for owners and permission bits.
//!
//! Servers apply them to what is saved, and a mount to its drafts, so the two must agree.

use crate::write::{Change, Opened, SetTime};
use crate::{Access, Date, FsError, Times, User};

const ALL_BITS: u16 = 0o7777;
const SET_UID: u16 = 0o4000;
const SET_GID: u16 = 0o2000;
const STICKY: u16 = 0o1000;
const OWNER_BITS: u16 = 0o700;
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

/// Whether a stranger may have put `file` in a shared directory to catch what `user` writes to its name. Linux
/// judges so for `fs.protected_regular`.
pub fn may_be_planted(dir: Access, file: Access, user: &User) -> bool {
    dir.mode & STICKY != 0 && ![0, user.uid, dir.uid].contains(&file.uid)
}

/// In a sticky directory only the entry's owner, or the directory's, may remove an entry.
pub fn check_sticky(dir: Access, entry: Access, user: &User) -> Result<(), FsError> {
    permit(dir.mode & STICKY == 0 || dir.is_owned_by(user) || entry.is_owned_by(user))
}

/// Checks that `user` may make all of `change`, its times too, and applies the rest of it.
pub fn changed_access(
    old: Access,
    user: &User,
    change: &Change,
    is_dir: bool,
) -> Result<Access, FsError> {
    let owns = old.is_owned_by(user);
    let (uid, gid) = (change.uid.unwrap_or(old.uid), change.gid.unwrap_or(old.gid));
    let times = [change.mtime, change.atime];
    let names_a_time = times.iter().any(|time| matches!(time, Some(SetTime::To(_))));
    permit(owns || !(change.touches_access() || names_a_time))?;
    permit(user.is_root() || (uid == old.uid && (gid == old.gid || user.is_in(gid))))?;
    if !owns && times != [None, None] && !old.allows(user, Access::WRITE) {
        return Err(FsError::AccessDenied);
    }
    let changes_hands = !is_dir && (change.uid.is_some() || change.gid.is_some());
    let mode = match change.mode {
        Some(mode) => settable_mode(mode, gid, user),
        None if changes_hands => without_privileges(old.mode),
        None => old.mode,
    };
    Ok(Access { mode, uid, gid })
}

/// The permissions of a file after `user` has saved it: it no longer runs with its owner's rights, unless only root
/// has written. Others can write through a descriptor that root has `opened`.
pub fn after_write(old: Access, user: &User, opened: Option<Opened>) -> Access {
    let is_roots = user.is_root() && !opened.is_some_and(|it| it.has_unprivileged_write);
    if is_roots { old } else { Access { mode: without_privileges(old.mode), ..old } }
}

/// The permissions with which the file `found` in `dir` may take bytes that `user` wrote for the one that was
/// `opened`. Nobody may gain any of the `rights` to them. The user's own file is narrowed, and another's is refused.
pub fn in_place_of(
    opened: Opened,
    found: Access,
    dir: Access,
    user: &User,
    rights: u16,
) -> Result<Access, FsError> {
    let meant = opened.access;
    let (group, others) = (meant.mode >> 3 & rights, meant.mode & rights);
    let (anyone, is_same_group) = (group & others, found.gid == meant.gid);
    let allowed = if is_same_group { group << 3 | others } else { anyone << 3 | anyone };
    let excess = found.mode & (rights << 3 | rights) & !allowed;
    // An owner can give itself any right. Where all may create files, a file's group need not be its owner's.
    let is_member = is_same_group && dir.mode & Access::WRITE == 0;
    let is_owner_allowed = [0, meant.uid, user.uid].contains(&found.uid)
        || rights == if is_member { group } else { anyone };
    let is_allowed = match opened.is_shared {
        true => found == meant,
        false => is_owner_allowed && (excess == 0 || found.uid == user.uid),
    };
    is_allowed
        .then_some(Access { mode: found.mode & !excess, ..found })
        .ok_or(FsError::AccessDenied)
}

/// The bits that a file of the group `gid` may have in place of one that had `old`. If that is another group, each
/// class has both members and strangers of the old one, so it gets only what both had.
pub fn bits_for_group(old: Access, gid: u32) -> u16 {
    let anyone = old.mode & old.mode >> 3 & 0o7;
    if old.gid == gid { 0o777 } else { OWNER_BITS | anyone << 3 | anyone }
}

/// Whether `new` may give a right to a user who had none under `old`, and could not have taken it.
pub fn widens(old: Access, new: Access) -> bool {
    (old.uid, old.gid) != (new.uid, new.gid) || new.mode & !old.mode & !OWNER_BITS != 0
}

/// The permissions with which a version that had `old` comes back, if what it belongs to has the `present` ones. Every
/// `chown` since stands, and so does every bit that was cleared.
pub fn within(old: Access, present: impl IntoIterator<Item = Access>, is_dir: bool) -> Access {
    // This bit takes rights away.
    let sticky = if is_dir { STICKY } else { 0 };
    let new = present.into_iter().fold(old, |new, it| Access {
        mode: (new.mode | sticky) & it.mode | new.mode & sticky,
        uid: if it.uid == old.uid { new.uid } else { it.uid },
        gid: if it.gid == old.gid { new.gid } else { it.gid },
    });
    let changes_hands = !is_dir && (new.uid, new.gid) != (old.uid, old.gid);
    Access { mode: if changes_hands { without_privileges(new.mode) } else { new.mode }, ..new }
}

/// The `mode` for a copy that cannot have the group of its original. Users move between the group and the others, so
/// both keep only what both had. The set-gid bit would be for the wrong group, and a private directory is not left
/// sticky, which marks an unfinished restore.
pub fn under_another_group(mode: u16) -> u16 {
    match mode & mode >> 3 & 0o7 {
        0 => mode & 0o4700,
        both => mode & 0o5700 | both << 3 | both,
    }
}

/// Whether the directory `new`, in the one `above`, lets nobody in who was shut out of `old`. Its owner can take any right, and so
/// must be `trusted` or have had them all.
pub fn may_stand_for(old: Access, new: Access, above: Access, trusted: &[u32]) -> bool {
    let allowed = if new.gid == old.gid { old.mode } else { under_another_group(old.mode) };
    // Where all may make directories, one's group need not be its owner's.
    let is_member = new.gid == old.gid && above.mode & Access::WRITE == 0;
    let had = if is_member { old.mode >> 3 } else { old.mode >> 3 & old.mode };
    let had_all = had & 0o7 == 0o7 && old.mode & STICKY == 0;
    new.mode & !allowed & 0o077 == 0
        && (new.uid == old.uid || trusted.contains(&new.uid) || had_all)
}

/// Only its owner and root bring back a program that runs with the rights of its owner or its group.
pub fn restored_by(user: &User, access: Access) -> Access {
    if access.is_owned_by(user) {
        access
    } else {
        Access { mode: without_privileges(access.mode), ..access }
    }
}

/// `mode` without the bits that let a program run as its owner or its group.
fn without_privileges(mode: u16) -> u16 {
    mode & !(if mode & GROUP_RUNS == 0 { SET_UID } else { SET_UID | SET_GID })
}

/// Checks that `user` may change the extended attributes of a file or directory.
pub fn check_xattr_change(access: Access, user: &User, is_dir: bool) -> Result<(), FsError> {
    permit(!is_dir || access.mode & STICKY == 0 || access.is_owned_by(user))?;
    if access.allows(user, Access::WRITE) { Ok(()) } else { Err(FsError::AccessDenied) }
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

fn permit(permitted: bool) -> Result<(), FsError> {
    if permitted { Ok(()) } else { Err(FsError::NotPermitted) }
}

#[test]
fn bytes_go_into_another_file_only_if_nobody_gains_by_it() {
    let (alice, team) = (User { uid: 1, gid: 9, groups: Vec::new() }, 9);
    let check = |meant, (mode, uid, gid), dir, expected: Option<u16>| {
        let access = Access { mode: meant, uid: alice.uid, gid: team };
        let opened = Opened {
            inode: crate::InodeNumber(1),
            access,
            is_shared: false,
            has_unprivileged_write: false,
            access_changes: None,
        };
        let (found, dir) = (Access { mode, uid, gid }, Access { mode: dir, uid: 0, gid: team });
        let result = in_place_of(opened, found, dir, &alice, Access::READ);
        assert_eq!(result.ok().map(|it| it.mode), expected, "{meant:o} into {found:?}");
    };
    check(0o644, (0o666, 2, 2), 0o1777, Some(0o666));
    check(0o600, (0o622, 2, 2), 0o1777, None);
    check(0o600, (0o622, 0, 0), 0o1777, Some(0o622));
    check(0o600, (0o666, 0, 0), 0o1777, None);
    check(0o600, (0o644, 1, team), 0o1777, Some(0o600));
    check(0o640, (0o640, 1, 2), 0o1777, Some(0o600));
    check(0o660, (0o660, 2, team), 0o2770, Some(0o660));
    check(0o660, (0o660, 2, team), 0o3777, None);
}

#[test]
fn a_version_comes_back_with_no_right_that_was_taken() {
    let access = |(mode, uid, gid)| Access { mode, uid, gid };
    let check = |old, present: &[(u16, u32, u32)], is_dir, expected| {
        let present = present.iter().copied().map(access);
        assert_eq!(within(access(old), present, is_dir), access(expected));
    };
    check((0o4755, 1, 1), &[], false, (0o4755, 1, 1));
    check((0o640, 1, 1), &[(0o606, 1, 1)], false, (0o600, 1, 1));
    check((0o666, 1, 1), &[(0o664, 2, 1), (0o646, 1, 3)], false, (0o644, 2, 3));
    check((0o4755, 1, 1), &[(0o4755, 0, 1)], false, (0o755, 0, 1));
    check((0o2777, 1, 1), &[(0o3777, 1, 2)], true, (0o3777, 1, 2));
    check((0o1777, 1, 1), &[(0o775, 1, 1)], true, (0o1775, 1, 1));
}
