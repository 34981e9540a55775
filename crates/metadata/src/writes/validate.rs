//! The first stage of a write: whether its caller may send it, and whether what it says of its paths and blocks is true.

use tidewater_net::{Charge, Context};
use tidewater_protocol::lease::{Leased, read_only_account};
use tidewater_protocol::write::{Mutate, Op, Outcome};
use tidewater_protocol::{FsError, GroupId, Role, RpcError, Time};

use crate::gate::{Entrant, Pass, WriteGate};
use crate::node::{Node, authorize, permit};

/// A request that may go on. It counts against its caller's share of this node until this is dropped.
pub struct Valid {
    /// The group that decides it.
    pub group: GroupId,
    /// Its place at the gate.
    pass: Option<Pass>,
    _charges: Vec<Charge>,
}

impl Valid {
    /// Waits for the turn of its user at `gate`.
    pub async fn pass(
        &mut self,
        node: &Node,
        gate: &WriteGate,
        context: &Context,
        request: &Mutate,
    ) -> Result<(), RpcError> {
        if let Some(write) = Entrant::of(request, &context.line, self.group, node.now()) {
            self.pass = Some(gate.admit(write, node.regions.least_round_trip()).await?);
        }
        Ok(())
    }

    /// Gives up its place at the gate, since its group has decided it.
    pub fn handle_outcome(&mut self, outcome: &Outcome) {
        let was_in_time = outcome.value != Err(FsError::TooLate);
        self.pass.take().filter(|_| was_in_time).into_iter().for_each(Pass::finish);
    }
}

/// The inner error is the outcome of a request that is wrong whatever the tree holds, so a repeat gets it too.
pub async fn validate(
    node: &Node,
    context: &Context,
    request: &mut Mutate,
) -> Result<Result<Valid, FsError>, RpcError> {
    authorize(context, &request.user)?;
    crate::quotas::authorize_limits(context, &request.user, &request.op)?;
    node.callers.count_write(&context.role, context.line.machine(), request);
    confine_reader(&context.role, request)?;
    take_key(context, &mut request.op)?;
    let check = match (&*context.role, &request.op) {
        // It is an expiry, or a client's removal that the first node has checked.
        (Role::Meta(_), Op::Remove { .. }) => tidewater_namespace::validate_at_any_depth,
        _ => tidewater_namespace::validate,
    };
    if let Err(no) = check(request, &node.map.read()) {
        return Ok(Err(no));
    }
    if let Err(no) = crate::tokens::check_join(node, &context.role, request)? {
        return Ok(Err(no));
    }
    let group = request.group(node.shards);
    let mut valid = Valid { group, pass: None, _charges: Vec::new() };
    if context.role.node().is_none() {
        valid.pass(node, &node.gate, context, request).await?;
    }
    // A request that is out of time asks only for its outcome. It is made one that must fail, so there is nothing to check.
    if request.not_after < node.now() {
        request.not_after = Time::ZERO;
    } else {
        valid._charges = node.bind_to_ancestors(context, request).await?;
        node.confirm_blocks(context, group, &mut request.op).await?;
    }
    crate::slices::resolve_aliases(node, &mut request.op).await?;
    Ok(Ok(valid))
}

/// A credential that can only read may hold shared locks and ask about any, and nothing else. Locks go by the file's
/// inode, which only those who may open it know, so all that their user decides is whose share they take.
fn confine_reader(role: &Role, request: &mut Mutate) -> Result<(), RpcError> {
    if !matches!(role, Role::ReadOnly(_)) {
        return Ok(());
    }
    request.user.uid = read_only_account(request.user.uid);
    permit(match &request.op {
        Op::Lock(lock) => lock.is_shared || lock.is_test,
        Op::Renew(lease) | Op::Release(lease) => matches!(lease.on, Leased::Share(..)),
        _ => false,
    })
}

/// Checks that a user's or a host's new file has an id of their own, and takes its key out so that it is never
/// logged. Under another's id a file would pass for that one, or keep it from being saved.
fn take_key(context: &Context, op: &mut Op) -> Result<(), RpcError> {
    let (Op::Save { file, .. } | Op::Claim { file, .. }) = op else { return Ok(()) };
    let key = file.key.take();
    let is_trusted = matches!(*context.role, Role::Meta(_) | Role::Admin);
    permit(is_trusted || key.is_some_and(|key| key.fits(file.id)))
}

#[test]
fn a_read_only_credential_takes_nothing_of_its_users_share_of_leases() {
    use tidewater_protocol::lease::LockRequest;
    use tidewater_protocol::write::RequestId;
    use tidewater_protocol::{ClientId, FileId, Inode, LeaseId, Time, User};
    let lock = LockRequest::whole(Inode::of(FileId([0; 16])), LeaseId(1));
    let account = |role| {
        let id = RequestId { first_sent: Time::ZERO, client: ClientId(1), sequence: 1 };
        let op = Op::Lock(LockRequest { is_shared: true, ..lock.clone() });
        let mut request = Mutate::new(id, User::ROOT, op);
        confine_reader(&role, &mut request).map(|()| request.user.uid)
    };
    assert_eq!(account(Role::User(User::ROOT)), Ok(0));
    assert_eq!(account(Role::ReadOnly(User::ROOT)), Ok(1 << 31));
}
