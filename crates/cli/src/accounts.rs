//! Users and groups in arguments. The cluster knows only numbers, so names are looked up on this machine.

use std::ffi::CString;

use anyhow::{Context, Result, anyhow};
use nix::unistd::{self, getgrouplist};
use tidewater_protocol::{Role, User};

fn account(name: &str) -> Result<unistd::User> {
    unistd::User::from_name(name)?.with_context(|| format!("this machine has no user `{name}`"))
}

/// Parses a user's name or number.
pub fn uid(text: &str) -> Result<u32> {
    text.parse().or_else(|_| Ok(account(text)?.uid.as_raw()))
}

/// Parses a group's name or number.
pub fn gid(text: &str) -> Result<u32> {
    text.parse().or_else(|_| {
        let group = unistd::Group::from_name(text)?;
        Ok(group.with_context(|| format!("this machine has no group `{text}`"))?.gid.as_raw())
    })
}

/// Parses `USER[:GROUP...]`. A name alone has the groups that it has here, and a number alone the group of that number.
pub fn user(text: &str) -> Result<User> {
    if let Some((user, groups)) = text.split_once(':') {
        let mut groups = groups.split(':').map(gid).collect::<Result<Vec<_>>>()?;
        return Ok(User { uid: uid(user)?, gid: groups.remove(0), groups });
    }
    if let Ok(uid) = text.parse() {
        return Ok(User { uid, gid: uid, groups: Vec::new() });
    }
    let account = account(text)?;
    let groups = getgrouplist(&CString::new(text)?, account.gid)?.into_iter();
    let groups = groups.filter(|&it| it != account.gid).map(|it| it.as_raw()).collect();
    Ok(User { uid: account.uid.as_raw(), gid: account.gid.as_raw(), groups })
}

/// Parses a credential's role, whose user may be given by name.
pub fn role(text: &str) -> Result<Role> {
    // A credential must not get a group by a guess.
    match text.split_once(':').filter(|(_, whose)| whose.parse::<u32>().is_err()) {
        Some(("user", whose)) => Ok(Role::User(user(whose)?)),
        Some(("read-only", whose)) => Ok(Role::ReadOnly(user(whose)?)),
        _ => text.parse().map_err(|why: &str| anyhow!(why)),
    }
}

#[test]
fn names_and_numbers_parse() {
    let user_of = |uid, gid, groups: &[u32]| User { uid, gid, groups: groups.to_vec() };
    assert_eq!(user("7").unwrap(), user_of(7, 7, &[]));
    assert_eq!(user("7:8:root").unwrap(), user_of(7, 8, &[0]));
    assert_eq!(role("read-only:root:9").unwrap(), Role::ReadOnly(user_of(0, 9, &[])));
    assert_eq!(role("user:root").unwrap().user().map(|it| (it.uid, it.gid)), Some((0, 0)));
    assert_eq!(role("host").unwrap(), Role::Host);
    for bad in ["user:7", "user:", "user:no such user", "user:7:no such group", "user:7:-1"] {
        assert!(role(bad).is_err(), "{bad}");
    }
}
