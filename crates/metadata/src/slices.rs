//! What a version's key opens of the records that it has [slices](tidewater_protocol::slice) of.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_kv::State;
use tidewater_namespace::shard::Files;
use tidewater_net::{Context, Router};
use tidewater_protocol::read::GetExtents;
use tidewater_protocol::slice::{GetSlice, IsSliceReplicated, SliceKey, SliceLayout};
use tidewater_protocol::upkeep::AreReplicated;
use tidewater_protocol::write::{NewContents, Op};
use tidewater_protocol::{Extent, FileId, FsError, Role, RpcError};

use crate::node::Node;

/// How many pages of extents one save may have read. A joined file has ten at most.
const MAX_SOURCE_PAGES: usize = 256;

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, get_slice).on(node, is_replicated);
}

async fn layout(
    node: &Node,
    role: &Role,
    key: SliceKey,
) -> Result<Result<SliceLayout, FsError>, RpcError> {
    if let Err(no) = crate::tokens::check(node, role, key.tail.id, key.tail.token)? {
        return Ok(Err(no));
    }
    let read = |files: &Files, state: &dyn State| files.slice(state, key.tail, key.offset);
    node.read_tail(key.tail, true, key.seen, read).await
}

async fn get_slice(
    node: Arc<Node>,
    context: Context,
    GetSlice(key): GetSlice,
) -> Result<Result<SliceLayout, FsError>, RpcError> {
    Ok(layout(&node, &context.role, key).await?.map(|slice| match context.role.node() {
        Some(_) => slice,
        None => SliceLayout { record: slice.record.alias(), ..slice },
    }))
}

async fn is_replicated(
    node: Arc<Node>,
    context: Context,
    IsSliceReplicated { key, saved_by, heard_within, demand }: IsSliceReplicated,
) -> Result<bool, RpcError> {
    // A version that has been purged has nothing left to lose.
    let record = match layout(&node, &context.role, key).await? {
        Ok(slice) => slice.record,
        Err(no) => return Ok(no != FsError::AccessDenied),
    };
    let call = AreReplicated {
        shard: record.home(),
        files: vec![record],
        saved_by,
        heard_within,
        believes_absent: false,
        demand,
    };
    Ok(node.are_replicated(context, call).await? == [true])
}

/// Gives true ids to those slices of a new file that lie within slices of its sources. No record has an alias
/// for its id, so the save's group refuses any other as fenced, or knows the save for a repeat.
pub async fn resolve_aliases(node: &Node, op: &mut Op) -> Result<(), RpcError> {
    let (Op::Save { file, .. } | Op::Claim { file, .. }) = op else { return Ok(()) };
    let sources = std::mem::take(&mut file.sources);
    let (NewContents::Joined(extents) | NewContents::Patched(_, extents)) = &mut file.contents
    else {
        return Ok(());
    };
    let readable = Box::pin(slices_of(node, sources)).await?;
    for extent in extents {
        if let Extent::Slice { id, start, len, .. } = extent
            && let Some((_, &(end, record))) = readable.range((*id, 0)..=(*id, *start)).next_back()
            && start.saturating_add(*len) <= end
        {
            *id = record;
        }
    }
    Ok(())
}

/// The slices of some versions. An alias and a start in its record lead to an end and the true id.
async fn slices_of(
    node: &Node,
    sources: Vec<SliceKey>,
) -> Result<BTreeMap<(FileId, u64), (u64, FileId)>, RpcError> {
    let (map, mut slices, mut pages) = (node.map(), BTreeMap::new(), sources.len());
    let too_many = || RpcError::Malformed("a file shares the slices of too many others".into());
    for key @ SliceKey { tail, offset, seen } in sources {
        if pages > MAX_SOURCE_PAGES {
            return Err(too_many());
        } else if !map.shards.contains(tail.id.home()) {
            continue;
        }
        let replicas = map.replicas(tail.id.home().into(), node.region);
        // This call checks the key. That for extents trusts a metadata node.
        let mut next = node.call_any(replicas, &GetSlice(key)).await?.is_ok().then_some(offset);
        let mut listed = 0;
        while let Some(offset) = next.filter(|_| listed < NewContents::MAX_EXTENTS) {
            let page = node.call_any(replicas, &GetExtents { tail, offset, seen }).await?;
            let page = page.unwrap_or_default();
            (next, listed, pages) = (tail.goes_on_at(&page), listed + page.len(), pages + 1);
            for (_, extent) in page {
                if let Extent::Slice { id, start, len, .. } = extent {
                    let known = slices.entry((id.alias(), start)).or_insert((start + len, id));
                    known.0 = known.0.max(start + len);
                }
            }
        }
    }
    // A slice may lie within a longer one, and only that with the nearest start is looked at.
    let mut furthest = None;
    for (end, record) in slices.values_mut() {
        *end = furthest.filter(|(_, it)| it == record).map_or(*end, |(it, _)| (*end).max(it));
        furthest = Some((*end, *record));
    }
    Ok(slices)
}
