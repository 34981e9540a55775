//! What a forecast may take off a write for the file that it replaces, or for the version that it restores.

use tidewater_protocol::quota::{Frees, GetRoom, HISTORY_IS_SPARED};
use tidewater_protocol::txn::{Fact, Lock};
use tidewater_protocol::{DirId, Entry, RpcError, Time};

use super::admission::facts_of;
use super::reckoning::{counts_history, is_held};
use crate::node::Node;

/// Whether the write that `call` asks about must fit only beside what is no history.
pub fn ignores_history(node: &Node, call: &GetRoom) -> bool {
    let restores = matches!(call.frees, Frees::Restoring(_));
    !counts_history(node) || (restores && node.map().level >= HISTORY_IS_SPARED)
}

/// See [`Room::freed_bytes`](tidewater_protocol::quota::Room::freed_bytes). The write would be under `quotas`.
pub async fn freed_bytes(
    node: &Node,
    call: &GetRoom,
    quotas: &[DirId],
) -> Result<Option<u64>, RpcError> {
    if quotas.is_empty() || !ignores_history(node, call) {
        return Ok(None);
    }
    let seen = if node.is_primary() { node.now() } else { Time::ZERO };
    if let Frees::Restoring(version) = &call.frees {
        let facts =
            facts_of(node, version.dir, Lock::Name(version.dir, version.name.clone())).await?;
        let is_shared = |it: &Fact| matches!(it, Fact::Quotas(_, own) if own.starts_with(quotas));
        let counts = match node.file_of(version).await? {
            Some(file) if facts.iter().any(is_shared) => is_held(node, &file, seen).await?,
            _ => false,
        };
        return Ok(Some(if counts { call.wanted.bytes } else { 0 }));
    }
    let Some(name) = &call.name else { return Ok(Some(0)) };
    for fact in facts_of(node, call.dir, Lock::Name(call.dir, name.clone())).await? {
        if let Fact::Entry(.., Entry::File(file)) = fact
            && !is_held(node, &file, seen).await?
        {
            return Ok(Some(file.size()));
        }
    }
    Ok(Some(0))
}
