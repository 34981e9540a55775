//! Operators who move the primary region.

use std::time::Duration;

use futures::future::join_all;
use tidewater_promotion::Operator;
use tidewater_protocol::{RegionId, Role};
use tokio::time::{sleep, timeout};

use crate::check::Violation;
use crate::cluster::Cluster;

/// The command's default timeout.
const TIMEOUT: Duration = Duration::from_secs(30);

/// An operator's command on a new machine in `region`.
pub fn operator(cluster: &Cluster, region: RegionId) -> Operator {
    let name = format!("operator-{}", cluster.world.machines().len());
    let machine = cluster.world.add_machine(&name, region);
    Operator::new(machine.boot(Role::Admin, drop), cluster.map(), TIMEOUT)
}

/// Moves the primary to `region`, which must succeed.
pub async fn move_primary(cluster: &Cluster, region: RegionId) -> Result<(), Violation> {
    let mut operator = operator(cluster, region);
    operator.move_primary(region).await.map_err(Violation::of)?;
    cluster.follow(operator.map());
    Ok(())
}

/// Begins `count` moves to any regions within `period`. They race, and each may be killed or refused.
pub async fn meddle(cluster: &Cluster, count: usize, period: Duration) {
    let (world, regions) = (&cluster.world, Vec::from_iter(cluster.map().region_ids()));
    let commands = (0..count).map(async |_| {
        sleep(world.draw_ms(0..=period.as_millis() as u64)).await;
        let (mut operator, to) = (operator(cluster, world.pick(&regions)), world.pick(&regions));
        let life = world.draw_ms(0..=world.pick(&[1_000, 2_000, 10_000]));
        world.note(format_args!("a move to region {to} begins"));
        let ended = timeout(life, operator.move_primary(to)).await;
        world.note(format_args!("a move to region {to} ends: {ended:?}"));
    });
    join_all(commands).await;
}
