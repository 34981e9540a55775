//! What the holder of a credential is, and whom it may speak for. `call.rs` says which calls it may
//! make.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{NodeId, RegionId, User};

/// What a credential lets its holder do.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// A metadata node of any region, which is trusted with everything.
    Meta(NodeId),
    /// A storage node. It may read any block, but change only those of its region, and not the
    /// tree.
    Storage(NodeId, RegionId),
    /// An operator.
    Admin,
    /// A mount, which speaks for any user of its machine.
    Host,
    /// One user.
    User(User),
    /// One user, who may change nothing.
    ReadOnly(User),
}

impl Role {
    /// Which node the holder is, if it is one.
    pub fn node(&self) -> Option<NodeId> {
        match *self {
            Role::Meta(id) | Role::Storage(id, _) => Some(id),
            _ => None,
        }
    }

    /// The one user that the holder is, unless it is trusted with more.
    pub fn user(&self) -> Option<&User> {
        match self {
            Role::User(user) | Role::ReadOnly(user) => Some(user),
            _ => None,
        }
    }

    /// Whether the holder may erase and replace the blocks of `region`, and say what it holds.
    pub fn keeps(&self, region: RegionId) -> bool {
        match *self {
            Role::Meta(_) => true,
            Role::Storage(_, own) => own == region,
            _ => false,
        }
    }

    /// Whether the holder may make requests in the name of `user`.
    pub fn speaks_for(&self, user: &User) -> bool {
        match self {
            _ if user.groups.len() > User::MAX_GROUPS => false,
            Role::Meta(_) | Role::Admin | Role::Host => true,
            Role::Storage(..) => false,
            // No group may be left out either: its permissions may be less than a stranger's.
            Role::User(own) | Role::ReadOnly(own) => {
                own == user
                    || (own.uid == user.uid && has_groups_of(own, user) && has_groups_of(user, own))
            }
        }
    }
}

fn has_groups_of(user: &User, other: &User) -> bool {
    user.is_in(other.gid) && other.groups.iter().all(|&gid| user.is_in(gid))
}

/// As written in a credential: `meta:7`, `storage:8:0` with its region, `admin`, `host`, or `user:`
/// or `read-only:` followed by the uid, the gid and any other groups, as in `user:1000:100:4:27`.
impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, user) = match self {
            Role::Meta(id) => return write!(f, "meta:{id}"),
            Role::Storage(id, region) => return write!(f, "storage:{id}:{region}"),
            Role::Admin => return f.write_str("admin"),
            Role::Host => return f.write_str("host"),
            Role::User(user) => ("user", user),
            Role::ReadOnly(user) => ("read-only", user),
        };
        write!(f, "{name}:{}:{}", user.uid, user.gid)?;
        user.groups.iter().try_for_each(|gid| write!(f, ":{gid}"))
    }
}

impl FromStr for Role {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Role, Self::Err> {
        let mut parts = text.split(':');
        let name = parts.next();
        let ids: Result<Vec<u32>, _> = parts.map(str::parse).collect();
        let user = |&uid, &gid, groups: &[u32]| User { uid, gid, groups: groups.to_vec() };
        match (name, ids.as_deref()) {
            (Some("meta"), Ok(&[id])) => Ok(Role::Meta(NodeId(id))),
            (Some("storage"), Ok(&[id, region @ 0..=255])) => {
                Ok(Role::Storage(NodeId(id), RegionId(region as u8)))
            }
            (Some("admin"), Ok([])) => Ok(Role::Admin),
            (Some("host"), Ok([])) => Ok(Role::Host),
            (Some("user"), Ok([uid, gid, more @ ..])) => Ok(Role::User(user(uid, gid, more))),
            (Some("read-only"), Ok([uid, gid, more @ ..])) => {
                Ok(Role::ReadOnly(user(uid, gid, more)))
            }
            _ => Err("a role is admin, host, user:UID:GID or read-only:UID:GID"),
        }
    }
}

#[cfg(test)]
tidewater_formats::pin!(Wire: |samples| {
    use tidewater_formats::example;
    samples.of::<Role>();
    let (node, user) = (NodeId(1), example::<User>());
    let (writer, reader) = (Role::User(user.clone()), Role::ReadOnly(user));
    for role in [Role::Meta(node), Role::Storage(node, example()), Role::Admin, Role::Host, writer, reader] {
        samples.text("in a certificate", &role.to_string());
    }
});
