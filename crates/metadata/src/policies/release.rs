//! Checking that one copy of its replacement is really enough for a held version.
//!
//! The regions in the two entries come from labels, which may have been out of date: a tree is published by a rename, and
//! a file in it is replaced before the new label arrives. Nor does an entry know that a `cp` has widened its record.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use tidewater_namespace::shard::{HeldVersion, SingleCopy};
use tidewater_protocol::policy::{Demand, FindCopies, InForce, RegionSet};
use tidewater_protocol::{DirId, FsError, RegionState, RpcError};

use super::queries::chain;
use crate::node::Node;

/// How many directories or records are asked about at once. A guess.
const PARALLEL_CALLS: usize = 16;

/// Has each of `held` wait for two copies, unless both the tree and its record are seen to want no more than one.
pub async fn demand_second_copies(node: &Node, held: &mut [HeldVersion]) {
    let (map, seen) = (node.map(), held.iter().map(|it| it.since).max().unwrap_or_default());
    let unretired = map.all_region_ids().filter(|&it| map.region_state(it) != RegionState::Retired);
    let unretired = RegionSet::from_iter(unretired);
    let wanted_in = |dir: DirId| async move {
        let wanted = match chain(node, dir, seen).await {
            Ok(Ok(dirs)) => InForce::at_end_of(&dirs).policy.wanted(),
            // A directory that has been removed wants nothing.
            Ok(Err(FsError::NotFound)) => RegionSet::NONE,
            _ => RegionSet::ALL,
        };
        (dir, wanted)
    };
    let dirs =
        BTreeSet::from_iter(held.iter().filter(|it| it.single.is_some()).map(|it| it.version.dir));
    let by_dir: BTreeMap<_, _> =
        stream::iter(dirs).map(wanted_in).buffered(PARALLEL_CALLS).collect().await;
    let is_one_enough = async |dir, SingleCopy { replacement, record }| {
        let is_wanted_once = ((replacement | by_dir[&dir]) & unretired).count() < 2;
        let Some(file) = record.filter(|_| is_wanted_once) else { return Ok(is_wanted_once) };
        let (home, call) = (file.home().into(), FindCopies { file, tail: None, seen });
        let (copies, _) = node.call_any(map.replicas(home, node.region), &call).await?;
        Ok::<_, RpcError>(copies.wanted.len() < 2)
    };
    let check = async |held: &mut HeldVersion| {
        if let Some(single) = held.single
            && is_one_enough(held.version.dir, single).await != Ok(true)
        {
            held.demand = Demand::Two;
        }
    };
    stream::iter(held).for_each_concurrent(PARALLEL_CALLS, check).await;
}
