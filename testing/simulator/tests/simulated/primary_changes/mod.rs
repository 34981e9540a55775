//! Another region becomes the primary.

mod late_calls;
mod lease;
mod moves;
mod old_clients;
mod promotions;
mod stalled_disks;
mod traps;
mod watchers;

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::{try_join, try_join_all};
use tidewater_consensus::Limits;
use tidewater_promotion::Promotion;
use tidewater_protocol::{NodeKind, RegionId, RegionState, Role};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Node, Shape};
use tidewater_simulator::history::Outcome;
use tidewater_simulator::moves::{move_primary, operator};
use tidewater_simulator::sim::{Death, Route, Side, Trouble, TroubleId};
use tidewater_simulator::workload::{Mix, Workload};
use tokio::time::sleep;

use crate::{EAST, NORTH, WEST};

const SECOND: Duration = Duration::from_secs(1);

/// Three regions, whose logs are long enough that no learner needs a snapshot by chance.
fn shape() -> Shape {
    let limits = Limits { min_log_entries: 8, max_log_entries: 4096, ..Shape::default().limits };
    Shape { regions: 3, sets: 2, limits, ..Shape::default() }
}

fn spread_out(cluster: &Cluster) {
    for (a, b, one_way_ms) in [(EAST, WEST, 30), (EAST, NORTH, 50), (WEST, NORTH, 75)] {
        let route = Route::between(Side::Region(a), Side::Region(b));
        cluster.world.afflict(route, Trouble::Lag(Duration::from_millis(one_way_ms)));
    }
}

fn cut_off(cluster: &Cluster, region: RegionId) -> TroubleId {
    cluster.world.afflict(Route::around(Side::Region(region)), Trouble::Cut)
}

/// Cuts the other regions off from these nodes of the primary.
fn cut_from_abroad(cluster: &Cluster, nodes: &[Node]) -> [TroubleId; 2] {
    let side = || Side::of(nodes.iter().map(|it| &it.machine));
    [WEST, NORTH]
        .map(|it| cluster.world.afflict(Route::between(side(), Side::Region(it)), Trouble::Cut))
}

fn power_off(cluster: &Cluster, region: RegionId) {
    cluster.nodes(region, NodeKind::Meta).iter().for_each(|it| it.machine.stop(Death::PowerCut));
}

fn without_east(region: RegionId) -> Promotion {
    Promotion { region, lost: vec![EAST], switched_off: Vec::new(), accepts_damage: false }
}

/// The operator says that the `lost` regions are switched off, which it takes unless most regions survive.
fn on_the_word(region: RegionId, lost: &[RegionId]) -> Promotion {
    Promotion { lost: lost.into(), switched_off: lost.into(), ..without_east(region) }
}

async fn promote(cluster: &Cluster, promotion: Promotion) -> Result<(), Violation> {
    let mut operator = operator(cluster, promotion.region);
    operator.promote(&promotion).await.map_err(Violation::of)?;
    cluster.follow(operator.map());
    forget_what_was_given_up(cluster).await
}

/// Of the calls in a lost region, the checkers need explain only the writes up to the cut. All other calls stay.
async fn forget_what_was_given_up(cluster: &Cluster) -> Result<(), Violation> {
    let record = operator(cluster, cluster.map().primary).record().await.map_err(Violation::of)?;
    let mut endings = record.into_iter().flat_map(|it| it.endings);
    let ending = endings.rfind(|it| !it.lost.is_empty()).expect("a region has been promoted");
    cluster.amend_history(|calls| {
        calls.retain(|it| {
            !ending.lost.contains(&it.region)
                || it.outcome == Outcome::Unknown
                || (it.is_applied() && it.time() <= Some(ending.time))
        });
    });
    Ok(())
}

async fn rejoin(cluster: &Cluster, region: RegionId) -> Result<(), Violation> {
    let mut map = cluster.map();
    map.regions[usize::from(region.0)].state = RegionState::Active;
    cluster.set_map(map).await?;
    cluster.until_regions_keep_up().await
}

/// Keeps two clients of each region busy during `events`. A client ends at a call that gets no answer.
async fn under_load(
    cluster: &Cluster,
    timeout_in: fn(RegionId) -> Duration,
    events: impl Future<Output = Result<(), Violation>>,
) -> Result<(), Violation> {
    let workload = Workload::after(&cluster.history(), Mix::default(), cluster.world.seed());
    let (workload, is_over) = (RefCell::new(workload), Cell::new(false));
    let callers =
        try_join_all([EAST, WEST, NORTH].repeat(2).into_iter().map(|it| cluster.caller(it)))
            .await?;
    let clients = callers.iter().map(async |caller| {
        while !is_over.get() {
            let (user, op) = workload.borrow_mut().draw();
            let call = caller.call_as(user, op, timeout_in(caller.machine.region())).await;
            if call.is_applied() {
                workload.borrow_mut().applied(&call.user, &call.op);
            } else if call.time().is_none() {
                break;
            }
            sleep(cluster.world.draw_ms(0..=100)).await;
        }
        Ok(())
    });
    let events = async { events.await.map(|()| is_over.set(true)) };
    try_join(try_join_all(clients), events).await.map(drop)
}
