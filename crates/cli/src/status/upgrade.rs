//! How far an upgrade has come. It is no trouble, so it leaves the verdict alone.

use std::collections::BTreeMap;

use serde::Serialize;
use tidewater_client::upgrade::Releases;
use tidewater_protocol::ClusterMap;
use tidewater_protocol::format::Level;

use crate::output::some_of;

#[derive(Serialize)]
pub struct Upgrade {
    state: State,
    level: Level,
    /// Those of the servers that answer, by their levels.
    releases: Vec<Running>,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "lowercase")]
enum State {
    None,
    Mixed,
    Unfinalized,
    Finalizing,
}

#[derive(Serialize)]
struct Running {
    name: String,
    level: Level,
    nodes: Vec<String>,
}

impl Upgrade {
    pub fn new(map: &ClusterMap, installed: &Releases) -> Upgrade {
        let mut by_release = BTreeMap::<_, Vec<_>>::new();
        for (id, it) in installed {
            let name = map.nodes.get(id).map(|node| node.name.clone());
            by_release.entry(it.release.clone()).or_default().extend(name);
        }
        let state = if installed.values().any(|it| it.marked > map.level) {
            State::Finalizing
        } else if by_release.len() > 1 {
            State::Mixed
        } else if by_release.keys().any(|it| it.newest > map.level) {
            State::Unfinalized
        } else {
            State::None
        };
        let releases = by_release.into_iter();
        let releases =
            releases.map(|(it, nodes)| Running { name: it.name, level: it.newest, nodes });
        Upgrade { state, level: map.level, releases: releases.collect() }
    }

    /// There are none unless an upgrade is under way.
    pub fn lines(&self) -> Vec<String> {
        let news = match self.state {
            State::None => return Vec::new(),
            State::Mixed => "The servers run different releases.",
            State::Unfinalized => {
                "The upgrade is not finalized, so going back still works. `tidewater admin finalize` ends it."
            }
            State::Finalizing => {
                "`tidewater admin finalize` has begun and has not ended. If it was interrupted, run it again."
            }
        };
        let releases = self.releases.iter().map(|Running { name, level, nodes }| {
            format!("  {name} knows {level}, and runs on {}", some_of(nodes))
        });
        [format!("{news} The cluster is at {}.", self.level)].into_iter().chain(releases).collect()
    }
}

#[test]
fn each_stage_of_an_upgrade_is_told() {
    use tidewater_protocol::NodeId;
    use tidewater_protocol::upgrade::{Installed, Release};

    // The map's level; each server's release, its newest level and its mark; what is said.
    for (level, servers, words) in [
        (0, [("a", 0, 0), ("a", 0, 0)], None),
        (0, [("a", 0, 0), ("b", 0, 0)], Some("different releases")),
        (0, [("a", 0, 0), ("c", 1, 0)], Some("different releases")),
        (0, [("c", 1, 0), ("c", 1, 0)], Some("not finalized")),
        (0, [("a", 0, 0), ("c", 1, 1)], Some("has not ended")),
        (1, [("c", 1, 0), ("c", 1, 1)], None),
    ] {
        let map = ClusterMap { level: Level(level), ..tidewater_formats::example() };
        let servers = servers.map(|(name, newest, marked)| Installed {
            release: Release { newest: Level(newest), name: name.into() },
            marked: Level(marked),
        });
        let lines = Upgrade::new(&map, &(1..).map(NodeId).zip(servers).collect()).lines();
        assert!(words.map_or(lines.is_empty(), |it| lines[0].contains(it)), "{lines:?}");
    }
}
