//! Once the faults and the load have stopped, all work must end, and give back the room that it took.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use tidewater_protocol::vitals::Vitals;
use tidewater_protocol::{Bound, Method};
use tokio::time::sleep;

use crate::check::Violation;
use crate::cluster::Cluster;

/// It outlasts the longest pause of anything that is tried again in the background, which is a minute.
const AT_REST_WITHIN: Duration = Duration::from_secs(90);

/// For how long a quiet cluster makes no call that is work. It is twice the longest pause within a call.
const QUIET_TIME: Duration = Duration::from_secs(2);

/// Waits until each pool of each process has been seen whole. A scrub takes a turn now and then, so all need not be whole at once.
pub async fn until_pools_are_whole(cluster: &Cluster) -> Result<(), Violation> {
    let in_use = || {
        let machines = cluster.world.machines();
        BTreeSet::from_iter(machines.iter().flat_map(|machine| {
            machine
                .pools_in_use()
                .into_iter()
                .map(|(number, name)| (machine.to_string(), name, number))
        }))
    };
    let mut never_whole = in_use();
    let are_whole = async || {
        never_whole = &never_whole & &in_use();
        never_whole
            .first()
            .map_or(Ok(()), |(machine, name, _)| Err(format!("{name} of {machine} is not whole")))
    };
    cluster.world.until(AT_REST_WITHIN, are_whole).await
}

/// Waits until the nodes answer only the calls that an idle cluster makes too, such as heartbeats.
pub async fn until_quiet(cluster: &Cluster) -> Result<(), Violation> {
    let is_quiet = async || {
        let before = work_so_far(cluster).await;
        sleep(QUIET_TIME).await;
        match work_so_far(cluster)
            .await
            .into_iter()
            .find(|(of, calls)| before.get(of) != Some(calls))
        {
            Some(((node, method), _)) => {
                Err(format!("{node} is not quiet: it still answers {method:?}"))
            }
            None => Ok(()),
        }
    };
    cluster.world.until(AT_REST_WITHIN, is_quiet).await
}

fn is_work(method: Method) -> bool {
    use Method::*;
    matches!(method.bound(), Bound::Write | Bound::Question | Bound::Survey)
        || matches!(method, GiveUp | Upkeep | PassOn | Steps | PassSteps | Wave)
        || matches!(
            method,
            CopySpan | FetchBlock | BorrowBlock | WriteBlock | WriteBlocks | EraseBlocks
        )
}

/// How many such calls each node has answered.
async fn work_so_far(cluster: &Cluster) -> BTreeMap<(String, Method), u64> {
    let of_node = async |address: String| {
        let vitals = cluster.observer.call(&address, &Vitals).await;
        let tallies = vitals.into_iter().flat_map(|it| it.calls);
        let counts = tallies
            .filter_map(|(number, tally)| Some((Method::from_number(number)?, tally.calls())));
        Vec::from_iter(
            counts
                .filter(|it| is_work(it.0))
                .map(|(method, calls)| ((address.clone(), method), calls)),
        )
    };
    let addresses = cluster.map().nodes.into_values().map(|node| node.address);
    join_all(addresses.map(of_node)).await.into_iter().flatten().collect()
}
