//! Telling a writer beforehand whether its save will have room. Nothing is reserved or purged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_namespace::shard::usage;
use tidewater_net::Context;
use tidewater_protocol::quota::{Amount, GetRoom, Room, UnsavedAmount};
use tidewater_protocol::{DirId, FileId, Role, RpcError};

use super::admission::{call_ledger, read_when_made, target_at};
use super::ledger::{ReserveRoom, Target};
use super::{ask, replacing};
use crate::node::{Node, authorize, permit};

/// How many directories' quotas are read at once. A guess.
const PARALLEL_READS: usize = 32;

pub async fn room(node: Arc<Node>, context: Context, call: GetRoom) -> Result<Room, RpcError> {
    let (question, ignores_history) =
        (GetRoom { beside: Vec::new(), ..call.clone() }, replacing::ignores_history(&node, &call));
    let GetRoom { dir, wanted, purges_for, asked, name, mut beside, is_in_turn, .. } = call;
    if let Some(user) = &purges_for {
        authorize(&context, user).and(permit(!matches!(*context.role, Role::ReadOnly(_))))?;
    }
    let quotas = read_when_made(&node, dir, |_, state, _| usage::account(state, dir)).await?.quotas;
    beside.truncate(GetRoom::MAX_BESIDE);
    beside.iter_mut().filter(|_| ignores_history).for_each(|it| it.amount = it.lasting());
    let others = sums_under(&node, &quotas, &beside).await?;
    let others: Vec<_> = others.into_iter().map(|it| it.competing_with(wanted)).collect();
    let posted = quotas.iter().zip(&others).map(|(&it, &sum)| node.quotas.posted(it).less(sum));
    let left = posted.fold(Amount::UNLIMITED, Amount::least);
    if wanted != Amount::default() && wanted.is_ample(left) {
        return Ok(Room { quotas, left, freed_bytes: None });
    }
    let freed_bytes = replacing::freed_bytes(&node, &question, &quotas).await?;
    let wanted = question.needs(freed_bytes);
    if wanted == Amount::default() {
        return Ok(Room { quotas, left, freed_bytes });
    } else if !node.is_primary() && node.require_primary().is_err() {
        // Nothing can be saved now, for another reason.
        return Ok(Room { quotas, left: Amount::UNLIMITED, freed_bytes });
    }
    let onto = match name {
        Some(name) => target_at(&node, dir, &name).await?,
        None => Target::AnyIn(dir),
    };
    if let (Target::File(id), false) = (onto, beside.is_empty()) {
        beside.push(UnsavedAmount { dir, onto: Some(id), amount: wanted, replaced_bytes: 0 });
    }
    let mut bytes_onto = bytes_by_file(&beside);
    if is_in_turn {
        bytes_onto.values_mut().for_each(|bytes| *bytes = u64::MAX);
    }
    let call = ReserveRoom {
        amounts: quotas.iter().zip(&others).map(|(&it, &sum)| (it, wanted.plus(sum))).collect(),
        purges_for: purges_for.map(|it| it.uid),
        asked: asked.min(node.now()),
        onto,
        bytes_onto,
        ignores_history,
        ..ReserveRoom::default()
    };
    let (fits, least) = call_ledger(&node, &call).await?;
    // The outermost quota has the most of the others, but need not be the one with the least room.
    let spare = least.less(others.first().copied().unwrap_or_default());
    let left = if fits { wanted.plus(spare.less(wanted)) } else { spare };
    Ok(Room { quotas, left, freed_bytes })
}

/// How much of what is `unsaved` is under each of the `quotas` now.
async fn sums_under(
    node: &Node,
    quotas: &[DirId],
    unsaved: &[UnsavedAmount],
) -> Result<Vec<Amount>, RpcError> {
    let quotas_of = |dir| async move {
        let room = ask(node, node.shards.of(dir).into(), &GetRoom::of(dir)).await;
        room.map(|it| (dir, it.quotas))
    };
    let dirs: BTreeSet<_> = unsaved.iter().map(|it| it.dir).collect();
    let above: BTreeMap<_, _> =
        stream::iter(dirs).map(quotas_of).buffered(PARALLEL_READS).try_collect().await?;
    let sum = |quota| {
        let under = unsaved.iter().filter(|it| above[&it.dir].contains(quota));
        under.map(|it| it.amount).fold(Amount::default(), Amount::plus)
    };
    Ok(quotas.iter().map(sum).collect())
}

fn bytes_by_file(unsaved: &[UnsavedAmount]) -> BTreeMap<FileId, u64> {
    let mut sums = BTreeMap::<_, u64>::new();
    for (file, bytes) in unsaved.iter().filter_map(|it| Some((it.onto?, it.amount.bytes))) {
        let sum = sums.entry(file.redacted()).or_default();
        *sum = sum.saturating_add(bytes);
    }
    sums
}
