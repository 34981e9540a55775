//! Which calls `top` counts, and for whom.

use std::net::IpAddr;
use std::sync::Arc;

use tidewater_net::Router;
use tidewater_protocol::Role;
use tidewater_protocol::busiest::{CallCounts, GetBusiest};
use tidewater_protocol::read::Scope;
use tidewater_protocol::write::Mutate;
use tokio::time::Instant;

use crate::node::Node;

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node, _, GetBusiest| Ok(node.callers.0.busiest()));
}

#[derive(Default)]
pub struct CallerCounts(tidewater_net::CallerCounts);

impl CallerCounts {
    pub fn count_read(&self, now: Instant, machine: Option<IpAddr>, scope: &Scope) {
        let caller = (Some(scope.user.uid), machine);
        self.0.count(now, CallCounts::READ, caller, [scope.dir.id].into_iter());
    }

    /// A write that another metadata node passes on has been counted there.
    pub fn count_write(&self, role: &Role, machine: Option<IpAddr>, request: &Mutate) {
        if !matches!(role, Role::Meta(_)) {
            let (write, mut last) = (CallCounts { writes: 1, ..CallCounts::READ }, None);
            let dirs = request.op.dirs().map(|it| it.id).filter(|&it| last.replace(it) != Some(it));
            self.0.count(Instant::now(), write, (Some(request.user.uid), machine), dirs);
        }
    }
}
