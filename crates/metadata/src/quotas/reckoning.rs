//! What a write must have room for, from the format level at which no history gives way to it.
//!
//! History counts against no quota, so a job can rewrite a file for ever and lose no version. There are two exceptions. A
//! version that a snapshot keeps counts from its end, or writing, snapshotting and removing in turn would keep any amount for
//! good. And all history counts while a region is short of room, or one job could fill the cluster.

use std::time::Duration;

use tidewater_namespace::{charge, ended_file, lasting_charge};
use tidewater_protocol::codec::Since;
use tidewater_protocol::quota::{Charge, HISTORY_IS_SPARED};
use tidewater_protocol::txn::Fact;
use tidewater_protocol::write::{Mutation, Op};
use tidewater_protocol::{File, RpcError, Time};
use tokio::time::timeout;

use super::vetting::held_among;
use crate::node::Node;

/// How long a removal waits for the home of its file, if that is on other nodes. It outlasts an election.
const HOME_TIMEOUT: Duration = Duration::from_secs(2);

/// What a ledger is asked for, before the subtree of a move is added.
pub struct Bid {
    pub charge: Charge,
    pub ignores_history: bool,
}

/// Whether a write's history counts against its quotas now, by the last that this node has heard.
pub fn counts_history(node: &Node) -> bool {
    node.map().level < HISTORY_IS_SPARED || node.quotas.shortage.is_on()
}

/// The bids for `request`, of which any one is enough, the most generous first. There are none if it needs no grant.
///
/// The exact charge of a rewrite depends on the file that it replaces, so it is void if another writer comes between.
/// Where there is room, the write therefore asks for as much as if it replaced nothing.
pub async fn bids(node: &Node, request: &Mutation, facts: &[Fact]) -> Result<Vec<Bid>, RpcError> {
    let (op, mut keeps) = (&request.op, None);
    if let Some((_, file)) = ended_file(op, facts)
        && is_kept(node, op, file).await?
    {
        keeps = Some(Since::new(node.map().level, file.id)?);
    }
    let lasting = lasting_charge(op, keeps.is_some(), facts);
    let whole = charge(op, request.restoring.as_deref(), facts);
    if (&keeps, &lasting, &whole) == (&None, &None, &None) {
        return Ok(Vec::new());
    }
    let exact = Charge { keeps, ..lasting.unwrap_or_default() };
    let generous = exact.clone().covering(whole.unwrap_or_default());
    node.quotas.shortage.pace(op).await?;
    // A restore stores nothing new, and takes its bytes out of the history.
    if counts_history(node) && !matches!(op, Op::Restore { .. }) {
        return Ok(vec![Bid { charge: generous, ignores_history: false }]);
    }
    let has_room = generous.amounts.iter().all(|it| it.1.fits_in(node.quotas.posted(it.0)));
    let all = (has_room && generous != exact).then_some(generous).into_iter().chain([exact]);
    Ok(all.map(|charge| Bid { charge, ignores_history: true }).collect())
}

/// Whether a snapshot keeps the `file` that `op` ends. A removal goes on without an answer from afar, and its file then counts.
async fn is_kept(node: &Node, op: &Op, file: &File) -> Result<bool, RpcError> {
    let asking = is_held(node, file, node.now());
    match matches!(op, Op::Remove { .. }) && file.records().any(|id| !node.holds(id.home())) {
        true => Ok(!matches!(timeout(HOME_TIMEOUT, asking).await, Ok(Ok(false)))),
        // The failure is of the home. The client must not take it for one of its request's leader.
        false => asking.await.or(Err(RpcError::Behind)),
    }
}

/// Whether any snapshot that was complete by the time `seen` has `file`.
pub async fn is_held(node: &Node, file: &File, seen: Time) -> Result<bool, RpcError> {
    Ok(!held_among(node, file.records().collect(), seen).await?.is_empty())
}
