//! How one region's nodes and disks are.

use std::time::Duration;

use serde::Serialize;
use tidewater_protocol::registry::{DiskStatus, Heartbeat};
use tidewater_protocol::vitals::{Mending, NodeVitals, RoleStats};
use tidewater_protocol::volume::RegionHealth;
use tidewater_protocol::{NodeId, NodeKind, RegionId};

use crate::sample::{Sample, Window};
use crate::traffic::{self, Calls};

/// These are the limits of the alert rules.
const MAX_LAG: Duration = Duration::from_secs(2);
const MAX_DISK_SHARE: f64 = 0.85;

#[derive(Serialize)]
pub struct Region {
    pub name: String,
    pub is_primary: bool,
    pub lag_ms: Option<u64>,
    pub is_lagging: bool,
    pub backlog_bytes: u64,
    /// Its metadata nodes, in their replica sets.
    pub sets: Vec<Vec<Member>>,
    /// It is unknown while the registry does not answer, or none of the storage nodes does. From
    /// another region the registry takes that for a cut link, and says that all is well.
    pub storage: Option<RegionHealth>,
    pub disks: Vec<Disk>,
    pub restored_bytes_per_second: f64,
    pub calls: Vec<Calls>,
}

#[derive(Serialize)]
pub struct Member {
    pub name: String,
    pub state: State,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    Up,
    Silent,
    CatchingUp,
    Diverged,
    Draining,
}

#[derive(Serialize)]
pub struct Disk {
    id: String,
    pub node: String,
    pub state: State,
    pub is_nearly_full: bool,
    used_bytes: u64,
    capacity_bytes: u64,
    pub volumes: u32,
}

impl Region {
    pub fn new(window: &Window, id: RegionId) -> Region {
        let (now, status, index) = (&*window.now, &window.now.status, usize::from(id.0));
        let is_here = |node: NodeId| status.map.nodes.get(&node).is_some_and(|it| it.region == id);
        let members = |set: &Vec<_>| set.iter().map(|&node| Member::new(now, node)).collect();
        let mut disks: Vec<_> = now.disks.iter().filter(|disk| is_here(disk.at.node)).collect();
        disks.sort_by_key(|disk| disk.at);
        let storage_nodes = status.map.nodes_in(id, NodeKind::Storage);
        let (heard, silent): (Vec<_>, Vec<_>) =
            storage_nodes.partition(|(node, _)| now.vitals.contains_key(node));
        let is_heard = silent.is_empty() || !heard.is_empty();
        let restored = window.nodes().filter(|&(node, ..)| is_here(node));
        let restored = restored.map(|(_, before, now, seconds)| {
            mending(now).restored_bytes.saturating_sub(mending(before).restored_bytes) as f64
                / seconds
        });
        Region {
            name: status.map.region_name(id).into(),
            is_primary: id == status.map.primary,
            lag_ms: status.lag(id).map(|lag| lag.as_millis() as u64),
            is_lagging: status.lag(id).is_some_and(|lag| lag > MAX_LAG),
            backlog_bytes: status.backlog_bytes(id),
            sets: status.map.sets(id).iter().map(members).collect(),
            storage: status.storage.get(index).filter(|_| is_heard).cloned(),
            disks: disks
                .into_iter()
                .filter(|disk| !disk.is_unaccepted)
                .map(|disk| Disk::new(now, disk))
                .collect(),
            restored_bytes_per_second: restored.sum(),
            calls: traffic::calls(window, id),
        }
    }
}

impl Member {
    fn new(sample: &Sample, id: NodeId) -> Member {
        let status = &sample.status;
        let state = match status.nodes.get(&id) {
            None => State::Silent,
            Some(_) if status.diverged.contains_key(&id) => State::Diverged,
            Some(said) if !said.catching_up(id, &status.map).is_empty() => State::CatchingUp,
            Some(_) => State::Up,
        };
        Member { name: sample.name(id), state }
    }
}

impl Disk {
    fn new(sample: &Sample, disk: &DiskStatus) -> Disk {
        let &DiskStatus { at, used_bytes, capacity_bytes, volumes, .. } = disk;
        let works = sample.vitals.get(&at.node).is_some_and(|vitals| match &vitals.duties {
            RoleStats::Storage { disks, .. } => disks.iter().any(|it| it.id == at.disk),
            RoleStats::Meta { .. } => false,
        });
        let state = match disk {
            _ if !works || disk.silence > Heartbeat::PERIOD * 4 => State::Silent,
            DiskStatus { draining: true, .. } => State::Draining,
            _ => State::Up,
        };
        let (id, node) = (at.disk.to_string(), sample.name(at.node));
        let is_nearly_full = used_bytes as f64 > capacity_bytes as f64 * MAX_DISK_SHARE;
        Disk { id, node, state, is_nearly_full, used_bytes, capacity_bytes, volumes }
    }
}

fn mending(vitals: &NodeVitals) -> Mending {
    match vitals.duties {
        RoleStats::Storage { mending, .. } => mending,
        RoleStats::Meta { .. } => Mending::default(),
    }
}
