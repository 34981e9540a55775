//! Which credentials may have history erased before its retention ends.
//!
//! A `host` may act as any user, and a credential for root can take over any file. So for those two, "only root may" and
//! "only your own files" protect nothing. They may neither purge nor set a limit, to which history would give way.
//! The node that a client calls decides this, since a call that it forwards has that node's role.

use tidewater_net::Context;
use tidewater_protocol::quota::{PurgeHistory, QuotaChange};
use tidewater_protocol::write::Op;
use tidewater_protocol::{Role, RpcError, User};

use crate::node::permit;

/// Lets an admin purge, and a user other than root. That the history is the user's own is checked later.
pub fn authorize_purge(context: &Context, call: &PurgeHistory) -> Result<(), RpcError> {
    let (role, is_allowed) = (&*context.role, !poses_as_others(&context.role));
    if role.node().is_none() {
        let PurgeHistory { shard, owner, scope, kind, .. } = call;
        let (from, shard) = (context.line.machine(), shard.0);
        tracing::info!(%role, ?from, is_allowed, shard, ?owner, ?scope, ?kind, "a client asks for a purge");
    }
    permit(is_allowed)
}

/// Lets only an admin set or remove a quota or a policy. A user other than root is refused later, by the rules of the tree.
pub fn authorize_limits(context: &Context, user: &User, op: &Op) -> Result<(), RpcError> {
    let (what, dir, change): (_, _, &dyn std::fmt::Debug) = match op {
        Op::SetQuota { dir, change: change @ (QuotaChange::Set { .. } | QuotaChange::Remove) } => {
            ("quota", dir, change)
        }
        Op::SetPolicy { dir, change } => ("policy", dir, &**change),
        _ => return Ok(()),
    };
    let role = &*context.role;
    let is_allowed = !(user.is_root() && poses_as_others(role));
    if role.node().is_none() && user.is_root() {
        let (from, dir) = (context.line.machine(), dir.id);
        tracing::info!(%role, ?from, is_allowed, ?dir, ?change, "a client asks to change a {what}");
    }
    permit(is_allowed)
}

fn poses_as_others(role: &Role) -> bool {
    *role == Role::Host || role.user().is_some_and(User::is_root)
}
