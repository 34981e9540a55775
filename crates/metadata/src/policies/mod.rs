//! Directory policies. `namespace::shard::policies` says what each shard stores, and `namespace::rules::policies` what a write adds.
//!
//! Each shard's leader does the `spreading` of labels, the `widening` of files that want more regions, and their `expiry`.
//! Any node answers the `queries`. Before a `release` of a replaced version, its labels are checked too.
//! After writes were lost, `mending` makes the labels true again. See docs/design/policies.md.

mod entries;
mod expiry;
mod mending;
mod queries;
mod release;
mod spreading;
mod widening;

use std::sync::Arc;
use std::time::Duration;

pub use expiry::is_outage;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
pub use mending::mend_after_loss;
pub use release::demand_second_copies;
use tidewater_namespace::shard::policies::PolicyStep;
use tidewater_namespace::shard::{Command, Output};
use tidewater_net::{Router, Task};
use tidewater_protocol::codec::Since;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::{HashSet, RpcError, ShardId};
use tokio::time::{Instant, sleep_until};
pub use widening::widen_after_loss;

use crate::node::Node;
use crate::quotas::led;

/// How often a leader looks for work. It is as often as for the labels of quotas.
const LOOK_PERIOD: Duration = Duration::from_millis(200);

/// Serves policies for as long as the tasks are kept.
pub fn start(node: &Arc<Node>, router: &mut Router) -> Vec<Task> {
    queries::routes(node, router);
    if !node.is_primary() {
        return Vec::new();
    }
    mending::routes(node, router);
    spreading::routes(node, router);
    widening::routes(node, router);
    vec![node.env.spawn_owned(work(node.clone()))]
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Duty {
    Spread,
    Widen,
    Expire,
}

/// Runs each duty of each shard that this node leads. None waits for another, and what fails is found again at the next look.
async fn work(node: Arc<Node>) {
    let (node, expirer) = (&*node, &expiry::Expirer::default());
    let (mut running, mut tasks) = (HashSet::default(), FuturesUnordered::new());
    let run = |(shard, duty)| async move {
        let outcome = match duty {
            Duty::Spread => spreading::spread(node, shard).await,
            Duty::Widen => widening::widen(node, shard).await,
            Duty::Expire => expirer.pass(node, shard).await,
        };
        outcome
            .unwrap_or_else(|failure| tracing::debug!(shard = shard.0, %failure, "policies wait"));
        (shard, duty)
    };
    let mut next_look = Instant::now();
    loop {
        tokio::select! {
            biased;
            Some(ended) = tasks.next() => { running.remove(&ended); }
            () = sleep_until(next_look) => {
                next_look = Instant::now() + LOOK_PERIOD;
                let due = led(node).into_iter().flat_map(|shard| duties(node, expirer, shard));
                tasks.extend(due.filter(|&it| running.insert(it)).map(run));
            }
        }
    }
}

fn duties(node: &Node, expirer: &expiry::Expirer, shard: ShardId) -> Vec<(ShardId, Duty)> {
    let found = node.read(shard, |it, state, _| {
        Ok((it.policies().work(state)?.unwrap_or_default(), it.policies().shortest_lifetime()))
    });
    let (work, shortest) = found.unwrap_or_default();
    let due = [
        work.unspread.filter(|_| !planted::is(Bug::StopSpreading)).map(|_| Duty::Spread),
        work.unwidened.map(|_| Duty::Widen),
        shortest.filter(|&it| expirer.is_due(shard, it)).map(|_| Duty::Expire),
    ];
    due.into_iter().flatten().map(|duty| (shard, duty)).collect()
}

/// Returns whether the step was heeded.
async fn log(node: &Node, shard: ShardId, step: PolicyStep) -> Result<bool, RpcError> {
    let command = Command::Policy(Since::in_base(step));
    Ok(node.propose(shard, &command).await? == Output::IsHeeded(true))
}
