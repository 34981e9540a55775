//! The troubles that come of changing the primary region.

use tidewater_client::ClusterStatus;
use tidewater_protocol::RegionState;

use super::troubles::{Trouble, Verdict};

pub fn troubles(status: &ClusterStatus) -> Vec<Trouble> {
    let (map, mut troubles) = (&status.map, Vec::new());
    let mut note = |verdict, section, what: &str, remedy: &str| {
        troubles.push(Trouble { verdict, section, what: what.into(), remedy: remedy.into() });
    };
    if status.nodes.values().any(|it| it.is_deposed) {
        note(
            Verdict::Failing,
            "a-lost-region-returns",
            "Another region has been promoted without this one. It takes no writes, and its tree is not the cluster's.",
            "Run `tidewater admin rejoin` with the --region of one that survived.",
        );
    } else if status.nodes.values().any(|it| it.is_fenced) {
        note(
            Verdict::Failing,
            "moving-the-primary",
            "A change of the primary has begun and has not ended. Writes may wait for it.",
            "If `tidewater admin move-primary` or `promote` was interrupted, run it again.",
        );
    }
    if let Some(rival) = status.nodes.values().find_map(|it| it.yields_to) {
        note(
            Verdict::Failing,
            "two-regions-were-promoted",
            &format!(
                "{} has been promoted too, so {} takes no writes.",
                map.region_name(rival),
                map.region_name(map.primary)
            ),
            "Choose the one that stays. From there, export the other's writes with `tidewater admin rejoin`, and retire it.",
        );
    } else if status.nodes.values().any(|it| it.lacks_lease && !it.is_deposed)
        && !status.nodes.values().any(|it| it.is_fenced)
    {
        note(
            Verdict::Failing,
            "the-primary-is-alone",
            &format!(
                "{} is the primary, and reaches too few other regions. It takes no writes, since one of those may be promoted.",
                map.region_name(map.primary)
            ),
            "Bring another region back. If none will be promoted meanwhile, run `tidewater admin go-alone`.",
        );
    }
    for lost in map.all_region_ids().filter(|&it| map.region_state(it) == RegionState::Lost) {
        let name = map.region_name(lost);
        note(
            Verdict::Degraded,
            "a-lost-region-returns",
            &format!(
                "{name} was declared lost. Every new file is still queued to be copied there."
            ),
            &format!(
                "Run `tidewater admin rejoin {name}` when it is back, or `tidewater admin retire-region {name}` if it never will be."
            ),
        );
    }
    troubles
}
