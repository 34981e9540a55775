//! What is wrong with a cluster, in plain words, and what to do about it.
//!
//! A cause hides its symptoms: of a region that is lost, the nodes and disks are not listed one by one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytesize::ByteSize;
use serde::Serialize;
use tidewater_client::ClusterStatus;
use tidewater_protocol::node::{MarkFound, NodeStatus, ReplicaStatus};
use tidewater_protocol::volume::Geometry;
use tidewater_protocol::{GroupId, NodeId, NodeKind, RegionId, RegionState};

use self::Verdict::{Degraded, Failing};
use super::storage::Storage;
use crate::words::{count, in_words, percent, some_of};

/// A region is usually behind by less than half a second.
const WORRYING_LAG: Duration = Duration::from_secs(3);

const NEARLY_FULL_PERCENT: u64 = 85;

/// The advice for a full region names its unsaved uploads if they take this much of it. A guess.
const UNSAVED_PERCENT: u64 = 1;

/// The rest is kept for repair. A large file is refused a little before every disk is at this.
const FULL_PERCENT: u64 = 95;

/// How bad something is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    /// Nothing is short.
    Ok,
    /// Calls are served, with less to spare than there should be.
    Degraded,
    /// Some calls fail, or show a tree that is not the primary's.
    Failing,
}

/// One finding.
#[derive(Serialize)]
pub struct Trouble {
    /// How bad it is.
    pub verdict: Verdict,
    /// What is wrong.
    pub what: String,
    /// What to do about it.
    pub remedy: String,
    /// The part of docs/running/operations.md that says more.
    pub section: &'static str,
}

struct Doctor<'a> {
    status: &'a ClusterStatus,
    troubles: Vec<Trouble>,
}

/// The troubles, the worst first. `storage` has an item for each region.
pub fn find(status: &ClusterStatus, storage: &[Storage]) -> Vec<Trouble> {
    let mut doctor = Doctor { status, troubles: super::primary::troubles(status) };
    if status.nodes.values().any(|it| it.is_deposed) {
        return doctor.troubles;
    }
    for (region, storage) in status.map.region_ids().zip(storage) {
        doctor.retiring(region);
        if doctor.is_lost(region) {
            doctor.lost_region(region);
            continue;
        }
        if region == status.map.primary {
            doctor.diverged_voters();
            doctor.leaders();
            doctor.intents();
            doctor.lost_writes();
        } else {
            doctor.secondary(region);
        }
        doctor.metadata_nodes(region);
        doctor.moving(region);
        doctor.metadata_disks(region);
        doctor.losses(region);
        doctor.storage_nodes(region, storage);
        doctor.room(region, storage);
        doctor.lost_files(region);
        doctor.copying(region);
        doctor.troubles.extend(super::racks::troubles(status, region));
    }
    doctor.troubles.sort_by_key(|trouble| std::cmp::Reverse(trouble.verdict));
    doctor.troubles
}

/// Whether there is a trouble that a change of leader also shows for a moment.
pub fn may_pass(status: &ClusterStatus) -> bool {
    let doctor = Doctor { status, troubles: Vec::new() };
    status.is_being_mended()
        || doctor.stuck_intent().is_some()
        || status.nodes.keys().any(|&node| doctor.is_out_of_touch(node))
}

impl Doctor<'_> {
    fn note(
        &mut self,
        verdict: Verdict,
        section: &'static str,
        what: String,
        remedy: impl Into<String>,
    ) {
        self.troubles.push(Trouble { verdict, what, remedy: remedy.into(), section });
    }

    fn answers(&self, node: &NodeId) -> bool {
        self.status.nodes.contains_key(node)
    }

    fn meta(&self, region: RegionId) -> impl Iterator<Item = NodeId> {
        self.status.map.nodes_in(region, NodeKind::Meta).map(|(id, _)| id)
    }

    fn name(&self, region: RegionId) -> String {
        self.status.map.region_name(region).into()
    }

    fn names(&self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<String> {
        let known = nodes.into_iter().filter_map(|id| self.status.map.nodes.get(&id));
        known.map(|node| node.name.clone()).collect()
    }

    fn is_lost(&self, region: RegionId) -> bool {
        !self.meta(region).any(|node| self.answers(&node))
    }

    fn lost_region(&mut self, region: RegionId) {
        let name = self.name(region);
        let (verdict, section, effect) = match region {
            _ if region == self.status.map.primary => (
                Failing,
                "the-primary-region-is-lost",
                "It is the primary: writes are refused, and the others read the tree as it was.",
            ),
            _ => (
                Degraded,
                "another-region-is-lost",
                "The others go on, but cannot read files that only it has yet.",
            ),
        };
        let what = format!("No metadata node of {name} answers from here. {effect}");
        let mut remedy =
            format!("Mend the network or the power of {name}. It then catches up by itself.");
        if region != self.status.map.primary {
            remedy += &self.held_space(&name);
        } else {
            remedy += " If it is gone for good, see `tidewater admin promote --help`.";
        }
        self.note(verdict, section, what, remedy);
    }

    /// What a region that is away costs the others.
    fn held_space(&self, name: &str) -> String {
        let grace = in_words(self.status.map.care.region_grace);
        let replaced = match self.status.map.region_ids().count() {
            2 => format!(", and replaced files until {name} is back"),
            _ => String::new(),
        };
        format!(
            " Meanwhile removed files keep their room for {grace} at least{replaced}. If it is gone for good, run `tidewater admin retire-region {name}`."
        )
    }

    fn retiring(&mut self, region: RegionId) {
        if self.status.map.region_state(region) == RegionState::Retiring {
            let name = self.name(region);
            let what = format!("{name} is being retired, and takes no writes.");
            let remedy = format!(
                "If that was interrupted, run `tidewater admin retire-region {name}` again, or with --cancel."
            );
            self.note(Degraded, "retiring-a-region", what, remedy);
        }
    }

    fn lost_files(&mut self, region: RegionId) {
        if let lost @ 1.. = self.status.lost_files(region) {
            let (name, files) = (self.name(region), count(lost as usize, "file"));
            let what = format!("{name} cannot copy {files} that no region has the blocks of.");
            let remedy = "Bring back the disks of the region that wrote them. If those are gone, `tidewater check` names the files: restore what they replaced, or remove them.";
            self.note(Degraded, "a-lost-replacement", what, remedy);
        }
    }

    fn lost_writes(&mut self) {
        if self.status.is_being_mended() {
            let what = "The pass that follows a `vouch` has yet to end. If writes were lost, some files may be unreadable.";
            let remedy =
                "Wait. The pass needs every shard, and may wait for disks that do not answer.";
            self.note(Degraded, "a-diverged-region", what.to_owned(), remedy);
        }
        if let broken @ 1.. = self.status.broken_files() {
            let files = count(broken as usize, "file");
            let what =
                format!("{files} cannot be read whole, since a replica set has lost writes.");
            let remedy = "`tidewater admin lost-files` names those that are listed: restore an earlier version, or remove them. They count until they are purged.";
            self.note(Degraded, "a-diverged-region", what, remedy);
        }
    }

    fn copying(&mut self, region: RegionId) {
        // Without the primary no copy can be logged as done, and that has been said.
        let overdue = self.status.overdue_copy(region);
        let Some(age) = overdue.filter(|_| self.leaderless().next().is_none()) else { return };
        let (name, backlog) = (self.name(region), ByteSize(self.status.backlog_bytes(region)));
        let what = format!(
            "{name} has {backlog} to copy, and the oldest file has waited for {}. Until they are copied, files may exist in one region only.",
            in_words(age)
        );
        let volumes = |it: RegionId| Some(self.status.storage.get(usize::from(it.0))?.volumes);
        let most = self.status.map.region_ids().filter_map(volumes).max();
        let remedy = match volumes(region).zip(most) {
            Some((own, most)) if own < most => format!(
                "{name} has no disks for {}. Add storage nodes with room: it needs 3 for copies, 6 for files coded 4+2, and 14 for 10+4.",
                count((most - own) as usize, "volume")
            ),
            _ => format!(
                "See first to any trouble with disks. If the backlog does not shrink, check that the storage nodes of {name} can reach those of the other regions."
            ),
        };
        self.note(Degraded, "another-region-is-lost", what, remedy);
    }

    /// The groups that no node which answers claims to lead with a majority behind it.
    fn leaderless(&self) -> impl Iterator<Item = GroupId> {
        self.status.map.shards.groups().filter(|&group| {
            let set = self.status.map.replicas(group, self.status.map.primary);
            !(self.status.leader(group).is_some_and(|leader| self.answers(&leader))
                && self.most_answer(set))
        })
    }

    fn most_answer(&self, set: &[NodeId]) -> bool {
        set.iter().filter(|node| self.answers(node)).count() > set.len() / 2
    }

    fn diverged_voters(&mut self) {
        let voters = self.meta(self.status.map.primary);
        let diverged = self.names(voters.filter(|node| self.status.diverged.contains_key(node)));
        if !diverged.is_empty() {
            let what = format!(
                "DIVERGED: {}. The rest of the set went on without writes that are still there, so it takes no part.",
                some_of(&diverged)
            );
            let remedy = "Stop those nodes, move their data directories aside, and start them. Stop no other metadata node meanwhile.";
            self.note(Degraded, "a-diverged-region", what, remedy);
        }
    }

    fn leaders(&mut self) {
        let mut by_set = BTreeMap::<_, Vec<_>>::new();
        for group in self.leaderless() {
            let set = self.status.map.replicas(group, self.status.map.primary);
            by_set.entry(set).or_default().push(group);
        }
        for (set, groups) in by_set {
            let names: Vec<_> = groups.iter().map(GroupId::to_string).collect();
            let what = format!("There is no leader for {}.", some_of(&names));
            self.note(Failing, "a-stuck-shard", what, self.remedy_for_leaderless(set, &groups));
        }
    }

    /// A group without a leader explains it, and that has been said.
    fn stuck_intent(&self) -> Option<(Duration, GroupId)> {
        self.status.overdue_intent().filter(|_| self.leaderless().next().is_none())
    }

    fn intents(&mut self) {
        if let Some((age, group)) = self.stuck_intent() {
            let what = format!("A transaction has locked a name on {group} for {}.", in_words(age));
            let remedy = "Check that the primary's replica sets can reach each other. If they can, restart the coordinator's leader.";
            self.note(Failing, "a-stuck-name", what, remedy);
        }
    }

    fn remedy_for_leaderless(&self, set: &[NodeId], groups: &[GroupId]) -> String {
        let (present, absent): (Vec<_>, Vec<_>) = set.iter().partition(|node| self.answers(node));
        let waiting = self.names(present.iter().copied().filter(|&it| self.is_catching_up(it)));
        let absent = self.names(absent).join(", ");
        let replicas = || {
            let all = present.iter().flat_map(|node| &self.status.nodes[node].replicas);
            all.filter(|replica| groups.contains(&replica.group))
        };
        let damaged = present.iter().filter(|it| !self.status.nodes[it].disk.set_aside.is_empty());
        if !self.most_answer(set) {
            format!(
                "Most of their replica set is down. Start {absent}, with the disks that they have."
            )
        } else if 2 * damaged.count() > set.len() && !waiting.is_empty() && absent.is_empty() {
            "Most of their nodes have set a damaged log or store aside, which may hold the only copy. Erase nothing, and read docs/running/operations.md#a-metadata-nodes-disk before you vouch.".into()
        } else if replicas().all(|replica| replica.log.is_empty()) {
            "Their nodes' disks are empty. If the cluster has been in use, put the right disks back and restart the nodes. Only if it is new, start every node and run `tidewater admin bootstrap`.".into()
        } else if 2 * waiting.len() < set.len() && absent.is_empty() || waiting.is_empty() {
            "An election takes a second. If this lasts, look at the network between their nodes, and at their logs.".into()
        } else {
            self.remedy_for_unproven(set, &absent) + &self.advice_on_witnesses(replicas().collect())
        }
    }

    /// Most of `set` answer, but too few of them can be sure of their disks.
    fn remedy_for_unproven(&self, set: &[NodeId], absent: &str) -> String {
        let present = set.iter().copied().filter(|it| self.answers(it));
        let (lost, intact): (Vec<_>, Vec<_>) =
            present.partition(|it| self.status.nodes[it].knows_of_loss);
        let waiting = |nodes: &[NodeId]| {
            self.names(nodes.iter().copied().filter(|&it| self.is_catching_up(it))).join(" ")
        };
        if intact.len() <= set.len() / 2 {
            let first = match absent {
                "" => "Put the right disks back.".into(),
                _ => format!("Start {absent}, which may have them, or put the right disks back."),
            };
            return format!(
                "Writes are known to be missing on {}. {first} If you cannot, read the page, and then give those writes up with `tidewater admin vouch --accept-loss {}`.",
                self.names(lost.clone()).join(", "),
                waiting(&[lost, intact].concat())
            );
        }
        if absent.is_empty() {
            return format!(
                "After a reboot they must all hear from each other, and from half of the storage nodes of {}. Start those, and look at the network between them. If you cannot, and no machine was restored from an image, run `tidewater admin vouch {}`.",
                self.name(self.status.map.primary),
                waiting(&intact)
            );
        }
        let why = match self.status.trust().is_on {
            true => "A mark was missing, old or not yet trusted when its node started.",
            false => "`tidewater admin set --trust-marks true` would spare the next such wait.",
        };
        format!(
            "Their nodes cannot tell that their disks are current. They wait to hear from {absent}: start that. If you cannot, and no machine was restored from an image, run `tidewater admin vouch {}`, and then replace what is gone. {why}",
            waiting(&intact)
        )
    }

    /// Which other nodes know of writes that all of these `replicas` lack.
    fn advice_on_witnesses(&self, replicas: Vec<&ReplicaStatus>) -> String {
        let is_ahead_of_all = |group, witness: &NodeId| {
            let mut of_group = replicas.iter().filter(|it| it.group == group);
            of_group.all(|it| it.witnesses_ahead.contains(witness))
        };
        let ahead = replicas.iter().flat_map(|replica| {
            replica.witnesses_ahead.iter().filter(|it| is_ahead_of_all(replica.group, it))
        });
        match &self.names(BTreeSet::from_iter(ahead.copied()))[..] {
            [] => String::new(),
            ahead => format!(" Later writes than any of them has are known to {}.", some_of(ahead)),
        }
    }

    fn is_catching_up(&self, node: NodeId) -> bool {
        let said = self.status.nodes.get(&node);
        said.is_some_and(|said| !said.catching_up(node, &self.status.map).is_empty())
            && !said.is_some_and(|said| said.replicas.iter().any(|replica| replica.diverged))
            && !said.is_some_and(|said| said.disk.is_stalled)
    }

    /// Unless a trouble of its own explains that.
    fn is_out_of_touch(&self, node: NodeId) -> bool {
        let status = self.status;
        status.is_out_of_touch(node)
            && status.nodes[&node].catching_up(node, &status.map).is_empty()
            && !status.diverged.contains_key(&node)
    }

    fn secondary(&mut self, region: RegionId) {
        let name = self.name(region);
        let diverged =
            self.names(self.meta(region).filter(|node| self.status.diverged.contains_key(node)));
        if !diverged.is_empty() {
            let what = format!(
                "DIVERGED: {}. Readers in {name} may see writes that the primary has lost.",
                some_of(&diverged)
            );
            let remedy = format!(
                "Copy out of {name} what you want to keep. Then stop those nodes, empty their data directories, and start them."
            );
            return self.note(Failing, "a-diverged-region", what, remedy);
        }
        if !self.status.map.sets(region).iter().all(|set| self.most_answer(set)) {
            let what = format!("Most of a replica set in {name} is down, so calls there may fail.");
            let remedy = "Start those nodes. Until then, use another region.";
            return self.note(Failing, "a-dead-metadata-node", what, remedy);
        }
        if !self.status.serves_reads(region) {
            let what = format!(
                "{name} cannot serve reads: its nodes do not know the tide mark, or have not reached it."
            );
            let remedy = format!(
                "After a reboot that ends once they reach the primary, or all of their set. If it lasts, see the page. Until then, use another region than {name}."
            );
            return self.note(Failing, "a-region-that-cannot-read", what, remedy);
        }
        // Without the primary no region moves on, and that has been said.
        let lag = self.status.lag(region).filter(|&lag| lag >= WORRYING_LAG);
        let Some(lag) = lag.filter(|_| self.leaderless().next().is_none()) else { return };
        let behind = match lag > self.status.map.retention {
            true => "far".into(),
            false => in_words(lag),
        };
        let backlog = ByteSize(self.status.backlog_bytes(region));
        let what = format!(
            "{name} is {behind} behind the primary, with {backlog} to copy. Its readers see an old tree, and if it is cut off its writes are refused."
        );
        let remedy = format!(
            "Check the network between {} and {name}. It then catches up by itself. If it is sound, run `tidewater check --tree-only`.",
            self.name(self.status.map.primary)
        );
        self.note(Degraded, "another-region-is-lost", what, remedy + &self.held_space(&name));
    }

    fn metadata_nodes(&mut self, region: RegionId) {
        let absent = self.names(self.meta(region).filter(|node| !self.answers(node)));
        if let [first, ..] = &absent[..] {
            let remedy = format!(
                "Restart what is down. If a machine is gone for good, add another and run `tidewater admin replace {first} NEW`."
            );
            let what = format!("No answer from {}.", some_of(&absent));
            self.note(Degraded, "a-dead-metadata-node", what, remedy);
        }
        let apart = self.names(self.meta(region).filter(|&node| self.is_out_of_touch(node)));
        if !apart.is_empty() {
            let what = format!("Running, but out of touch with a leader: {}.", some_of(&apart));
            let remedy = "Mend the network between those nodes and the primary's metadata nodes, both ways. Stop no other metadata node meanwhile.";
            self.note(Degraded, "a-dead-metadata-node", what, remedy);
        }
        let behind = self.names(self.meta(region).filter(|&node| self.is_catching_up(node)));
        if !behind.is_empty() && self.leaderless().next().is_none() {
            let what = format!("Still catching up: {}.", some_of(&behind));
            let remedy = "Wait, and stop no other metadata node meanwhile.";
            self.note(Degraded, "a-dead-metadata-node", what, remedy);
        }
    }

    /// The present sets serve meanwhile, so nothing is short.
    fn moving(&mut self, region: RegionId) {
        let next_sets = &self.status.map.regions[usize::from(region.0)].next_sets;
        if !next_sets.is_empty() {
            let sets: Vec<_> =
                next_sets.iter().map(|set| self.names(set.clone()).join(",")).collect();
            let what = format!(
                "The shards of {} are being moved to {}, and the old nodes are still needed.",
                self.name(region),
                sets.join(" ")
            );
            let remedy = "If `tidewater admin place` or `replace` was interrupted, run it again. To call it off, run `place` with the old sets.";
            self.note(Verdict::Ok, "a-dead-metadata-node", what, remedy);
        }
    }

    fn metadata_disks(&mut self, region: RegionId) {
        let (status, section) = (self.status, "a-metadata-nodes-disk");
        if region == status.map.primary && status.nodes.values().any(|it| it.disk.refuses_growth) {
            let what = "The primary's metadata disks are full. New files, versions and directories are refused.";
            let remedy = "Give them more room, or remove files and shorten `retention`.";
            self.note(Failing, section, what.to_owned(), remedy);
        }
        for (id, node) in status.map.nodes_in(region, NodeKind::Meta) {
            let Some(NodeStatus { disk, high_water, .. }) = status.nodes.get(&id) else { continue };
            let name = &node.name;
            if status.trust().is_on && high_water.found == MarkFound::NoDevice {
                let what = format!("{name} has no mark to trust, so after a reboot it may wait.");
                let remedy = "Add `mark_dir` to its configuration, and restart it.";
                self.note(Degraded, section, what, remedy);
            }
            if disk.is_stalled {
                let what = format!("The disk of {name} takes no writes.");
                let remedy =
                    "Mend the disk, or replace the node. Stop no other metadata node meanwhile.";
                self.note(Degraded, section, what, remedy);
            }
            if disk.is_nearly_full {
                let what = format!("The disk of {name} is nearly full.");
                self.note(
                    Degraded,
                    section,
                    what,
                    "Give it more room. It stops when there is none.",
                );
            }
            if !disk.set_aside.is_empty() {
                let kept = some_of(&disk.set_aside);
                let what =
                    format!("{name} has found damage, and keeps {kept} in its data directory.");
                let remedy = "It may be the last copy of some files. Remove it once the verdict is OK and `tidewater check` finds nothing.";
                self.note(Verdict::Ok, section, what, remedy);
            }
        }
    }

    fn losses(&mut self, region: RegionId) {
        let (name, section) = (self.name(region), "files-that-cannot-be-read");
        let Some(health) = self.status.storage.get(usize::from(region.0)) else {
            // Without a leader the registry may not answer, and that has been said.
            if self.leaderless().next().is_none() {
                let what = format!("The registry has not said how the disks of {name} are.");
                self.note(
                    Degraded,
                    "a-stuck-shard",
                    what,
                    "Ask again. If this lasts, look at the metadata nodes' logs.",
                );
            }
            return;
        };
        if health.lost_spans > 0 {
            let what = format!(
                "{name} has lost {} of files, which no region can give it now.",
                count(health.lost_spans as usize, "span")
            );
            let remedy = "Bring back every disk that is missing, and wipe none: it gives back what it holds, however long it was away. `tidewater check --contents` names the files. If they are lost for good, remove them.";
            self.note(Failing, section, what, remedy);
        }
        if health.unreadable_volumes > 0 {
            let mut regions = self
                .status
                .map
                .region_ids()
                .filter_map(|it| self.status.storage.get(usize::from(it.0)));
            let is_stored_elsewhere =
                regions.any(|it| it.volumes > 0 && it.unreadable_volumes == 0);
            let (verdict, effect) = match is_stored_elsewhere {
                true => (Degraded, "Only the files that another region has copied can be read."),
                false => (Failing, "Their files cannot be read."),
            };
            let volumes = count(health.unreadable_volumes as usize, "volume");
            let what = format!("{name} has {volumes} with too few disks left. {effect}");
            self.note(
                verdict,
                section,
                what,
                "Bring back the disks that are missing, and wipe none.",
            );
        }
        if health.suspect_volumes > 0 {
            let what = format!(
                "{name} has {} that lost more disks than a file outlasts. Files may be lost.",
                count(health.suspect_volumes as usize, "volume")
            );
            let remedy = "Wait while they are compared with the records of files, and wipe no disk meanwhile.";
            self.note(Degraded, section, what, remedy);
        }
    }

    fn storage_nodes(&mut self, region: RegionId, storage: &Storage) {
        let Some(health) = self.status.storage.get(usize::from(region.0)) else { return };
        let (name, map) = (self.name(region), &self.status.map);
        let grace = in_words(map.care.repair_grace);
        let absent = self.names(storage.absent.iter().copied());
        if let [first, ..] = &absent[..] {
            let remedy = format!(
                "Restart what is down. After {grace} its blocks are rebuilt on others; then `tidewater admin remove {first}` forgets a node that is gone for good."
            );
            let what = format!("No answer from {}.", some_of(&absent));
            self.note(Degraded, "a-dead-storage-node", what, remedy);
        }
        let dead = storage.silent_disks.iter().filter(|at| !storage.absent.contains(&at.node));
        let dead: BTreeSet<_> =
            dead.map(|at| format!("{} of {}", at.disk, self.names([at.node]).concat())).collect();
        if !dead.is_empty() {
            let what = format!("No answer from disk {}.", some_of(&Vec::from_iter(dead)));
            let remedy = format!(
                "After {grace} its blocks are rebuilt on others. Mount it or put an empty disk in its place, and restart the node."
            );
            self.note(Degraded, "a-dead-disk", what, remedy);
        }
        let waiting = self.names(storage.with_new_disks.iter().copied());
        if !waiting.is_empty() {
            let what = format!("An empty disk is not in service on {}.", some_of(&waiting));
            let remedy = format!(
                "If a disk is not mounted, mount it and restart the node. If the disk is new, run `tidewater admin accept-disks {}`.",
                waiting.join(" ")
            );
            self.note(Degraded, "disks-that-are-not-mounted", what, remedy);
        }
        // Without a leader the disks cannot check themselves, and nothing can be rebuilt.
        if health.degraded_volumes > 0 && self.leaderless().next().is_none() {
            let what = format!(
                "{name} has {} short of a disk. A file outlasts the loss of two.",
                count(health.degraded_volumes as usize, "volume")
            );
            let remedy = match health.moving_volumes {
                0 => format!(
                    "Nothing is being rebuilt yet. If that is still so after {grace}, {name} has too few machines or too little room: add a storage node."
                ),
                _ => format!(
                    "They are being rebuilt. Stop no other storage node of {name} until that is done."
                ),
            };
            self.note(Degraded, "a-dead-storage-node", what, remedy);
        }
    }

    fn room(&mut self, region: RegionId, storage: &Storage) {
        let Some(health) = self.status.storage.get(usize::from(region.0)) else { return };
        let (name, used) = (self.name(region), percent(health.used_bytes, health.capacity_bytes));
        let mut remedy = "Add disks or storage nodes, or remove files. Removed files keep their room until the retention period has passed.".to_owned();
        if percent(health.unsaved_bytes, health.capacity_bytes) >= UNSAVED_PERCENT {
            remedy += &format!(
                " Uploads that are not saved take {}. Those of killed writers go after `abandon_after`, which `tidewater admin set` can shorten.",
                ByteSize(health.unsaved_bytes)
            );
        }
        if health.kept_bytes > 0 {
            remedy += &format!(
                " Erased blocks that are kept for backups take {}. They go sooner only if `keep_erased` is shortened in the storage nodes' own files.",
                ByteSize(health.kept_bytes)
            );
        }
        let machines = self.status.map.nodes_in(region, NodeKind::Storage).count();
        if storage.is_full || used >= FULL_PERCENT {
            let what =
                format!("{name} is full ({used}% used). It refuses new files, or is about to.");
            self.note(Failing, "a-full-cluster", what, remedy);
        } else if used >= NEARLY_FULL_PERCENT {
            let what = format!("{name} is {used}% full. At {FULL_PERCENT}% it refuses new files.");
            self.note(Degraded, "a-full-cluster", what, remedy);
        } else if !storage.absent.is_empty()
            && machines - storage.absent.len() < Geometry::Copies.width()
        {
            let what = format!("{name} has too few storage nodes left to take new files.");
            self.note(Failing, "a-dead-storage-node", what, "Start or add storage nodes.");
        } else if storage.takes_no_files && health.degraded_volumes > 0 {
            let what = format!("{name} has too few disks in service to take new files.");
            self.note(
                Failing,
                "a-dead-storage-node",
                what,
                "Bring back or replace its disks, or add storage nodes.",
            );
        }
    }
}
