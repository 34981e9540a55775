//! What a metadata node counts for those who watch it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use thread_local::ThreadLocal;
use tidewater_net::Router;
use tidewater_protocol::vitals::{NodeVitals, RoleStats, Vitals};
use tidewater_protocol::{ShardCount, ShardId};

use crate::node::Node;

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(&(node.clone(), router.traffic()), |(node, traffic), _, Vitals| async move {
        Ok(NodeVitals {
            uptime: traffic.uptime(),
            calls: traffic.tallies(),
            expiries: node.env.platform().expiries(),
            duties: RoleStats::Meta { reads: node.reads.sums(), port: traffic.port_counts() },
            wall_clock: node.env.wall_time(),
            clock: Some(node.date_offset().date_of(node.estimated_now())),
        })
    });
}

/// A count for each shard. Each thread has its own, so that a hot shard costs no more than a cold one.
pub struct ShardCounts {
    shards: usize,
    threads: ThreadLocal<Box<[AtomicU64]>>,
}

impl ShardCounts {
    pub fn new(shards: ShardCount) -> ShardCounts {
        ShardCounts { shards: shards.all().len(), threads: ThreadLocal::new() }
    }

    pub fn count(&self, shard: ShardId) {
        let own = self.threads.get_or(|| (0..self.shards).map(|_| AtomicU64::new(0)).collect());
        let count = &own[usize::from(shard.0)];
        // No other thread writes it, so it needs no locked instruction.
        count.store(count.load(Relaxed) + 1, Relaxed);
    }

    fn sums(&self) -> Vec<u64> {
        let sum = |shard: usize| self.threads.iter().map(|own| own[shard].load(Relaxed)).sum();
        (0..self.shards).map(sum).collect()
    }
}
