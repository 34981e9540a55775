//! Whether a region would outlast the loss of a rack. One whose nodes name no racks has nothing to be told.

use tidewater_client::ClusterStatus;
use tidewater_protocol::volume::RegionHealth;
use tidewater_protocol::{ClusterMap, NodeId, RegionId};

use super::troubles::{Trouble, Verdict};
use crate::words::{count, some_of};

const SECTION: &str = "racks";

pub fn troubles(status: &ClusterStatus, region: RegionId) -> impl Iterator<Item = Trouble> + use<> {
    let (map, health) = (&status.map, status.storage.get(usize::from(region.0)));
    let volumes = health.and_then(|health| volumes(map.region_name(region), health));
    [replica_sets(map, region), volumes, unnamed(map, region)].into_iter().flatten()
}

fn replica_sets(map: &ClusterMap, region: RegionId) -> Option<Trouble> {
    let (name, sets) = (map.region_name(region), map.sets(region));
    let names =
        |set: &Vec<NodeId>| Vec::from_iter(set.iter().map(|id| &*map.nodes[id].name)).join(",");
    let (set, rack) = sets.iter().find_map(|set| Some((names(set), map.critical_rack(set)?)))?;
    let what = format!(
        "The replica set {set} of {name} is in too few racks. Without {rack} it would have no majority."
    );
    let remedy = match map.sets_across_racks(sets) {
        Some(sets) => {
            format!("Run `tidewater admin place {}`.", Vec::from_iter(sets.iter().map(names)).join(" "))
        }
        None => "A set needs 3 racks, with fewer than half of its nodes in each. Add a metadata node in another rack, and run `tidewater admin replace`.".into(),
    };
    Some(Trouble { verdict: Verdict::Degraded, what, remedy, section: SECTION })
}

fn volumes(name: &str, health: &RegionHealth) -> Option<Trouble> {
    let exposed = count(health.exposed_volumes as usize, "volume");
    let (what, remedy) = match health.lacks_racks_for {
        _ if health.exposed_volumes == 0 => return None,
        Some(geometry) => (
            format!("{name} has too few racks: {exposed} would not outlast the loss of one."),
            format!(
                "Add storage nodes in other racks. {geometry} volumes need {} nodes with at most {} in a rack, so {} racks at least.",
                geometry.width(),
                geometry.parity(),
                geometry.width().div_ceil(geometry.parity())
            ),
        ),
        None => (
            format!("{name} has {exposed} that would not outlast the loss of a rack."),
            match health.moving_volumes {
                0 => "Nothing is being moved. If that lasts, the other racks have too few nodes that answer and have room.".into(),
                _ => "Wait. They are being moved to other racks.".into(),
            },
        ),
    };
    Some(Trouble { verdict: Verdict::Degraded, what, remedy, section: SECTION })
}

fn unnamed(map: &ClusterMap, region: RegionId) -> Option<Trouble> {
    let nodes = || map.nodes.values().filter(|node| node.region == region);
    let unnamed = Vec::from_iter(nodes().filter(|it| it.rack.is_none()).map(|it| it.name.clone()));
    (1..nodes().count()).contains(&unnamed.len()).then(|| Trouble {
        verdict: Verdict::Ok,
        what: format!(
            "No rack is named for {}. Each counts as a rack of its own.",
            some_of(&unnamed)
        ),
        remedy: "If that is not so, add `rack` to their configurations and restart them.".into(),
        section: SECTION,
    })
}
