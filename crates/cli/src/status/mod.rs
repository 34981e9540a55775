//! `status`.

mod upgrade;

use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use serde::Serialize;
use tidewater_client::ClusterStatus;
use tidewater_client::upgrade::Servers;
use tidewater_health::{Health, Trouble, Verdict, examine};
use tidewater_protocol::node::MarkFound;
use tidewater_protocol::{GroupId, NodeId, NodeKind, RegionId};

use self::upgrade::Upgrade;
use crate::options::Options;
use crate::output::{self, count, or_dash};
use crate::times::in_words;

/// A backlog is mentioned from this size and time on. Copies are logged up to three seconds after they are made.
const NOTABLE_BACKLOG: ByteSize = ByteSize::mib(64);
const NOTABLE_BACKLOG_TIME: Duration = Duration::from_secs(10);

/// Say whether all is well, and if not, what is wrong and what to do about it
///
/// The verdict is OK, DEGRADED (calls are served, with less to spare) or FAILING (some are not).
/// It is OK only if no file is known to be unreadable, or could be for the disks that were lost.
/// The exit code is 0 whatever it is.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tidewater status\n  tidewater status --json | jq -r .verdict")]
pub struct Status {
    /// Also list every region and metadata node
    #[arg(short, long)]
    verbose: bool,
    /// Print {"verdict", "troubles", "trust_marks", "upgrade", "coordinator", "registry", "shards", "regions", "nodes"}. What is unknown is null
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Report<'a> {
    verdict: Verdict,
    troubles: Vec<Trouble>,
    cluster: String,
    trust_marks: bool,
    upgrade: Upgrade,
    coordinator: Group<'a>,
    registry: Group<'a>,
    shards: Vec<Group<'a>>,
    regions: Vec<Region<'a>>,
    nodes: Vec<MetaNode<'a>>,
}

#[derive(Serialize)]
struct Group<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<u16>,
    leader: Option<&'a str>,
}

#[derive(Serialize)]
struct Region<'a> {
    name: &'a str,
    primary: bool,
    lag_ms: Option<u128>,
    backlog_bytes: u64,
    copy_bytes_per_s: Option<u64>,
    /// How long that backlog takes at that rate.
    backlog_s: Option<u64>,
    degraded_volumes: Option<u32>,
    unreadable_volumes: Option<u32>,
    suspect_volumes: Option<u32>,
    /// Those that would not outlast the loss of a rack.
    exposed_volumes: Option<u32>,
    moving_volumes: Option<u32>,
    volumes: Option<u32>,
    lost_spans: Option<u32>,
    oldest_scrub_s: Option<u64>,
    disks: Option<u32>,
    used_bytes: Option<u64>,
    unsaved_bytes: Option<u64>,
    kept_bytes: Option<u64>,
    capacity_bytes: Option<u64>,
}

#[derive(Serialize)]
struct MetaNode<'a> {
    name: &'a str,
    answers: bool,
    replicas: usize,
    leading: usize,
    /// Replicas that it should have, and lacks or has yet to catch up.
    unproven: usize,
    /// Replicas that have applied writes which the primary has lost.
    diverged: usize,
    /// Whether it keeps a durable high-water mark.
    has_mark_dir: Option<bool>,
}

impl Status {
    pub async fn run(self, options: &Options) -> Result<()> {
        let client = options.reader_anywhere().await?;
        let map = client.map();
        let servers = Servers::new(&client, &map);
        let (asked, releases) = tokio::join!(examine(&client), servers.releases());
        let Health { status, troubles, copy_bytes_per_s } = asked?;
        let upgrade = Upgrade::new(&client.map(), &releases);
        let report = Report::new(&status, troubles, &copy_bytes_per_s, upgrade);
        if self.json {
            return output::json(&report);
        }
        report.print_verdict(map.nodes.len())?;
        if self.verbose { report.print_tables() } else { Ok(()) }
    }
}

impl<'a> Report<'a> {
    fn new(
        status: &'a ClusterStatus,
        troubles: Vec<Trouble>,
        copy_bytes_per_s: &[Option<u64>],
        upgrade: Upgrade,
    ) -> Report<'a> {
        let map = &status.map;
        let group = |id, group| {
            let leader = status.leader(group).and_then(|leader| map.nodes.get(&leader));
            Group { id, leader: leader.map(|node| node.name.as_str()) }
        };
        let meta = map.members().filter(|(_, node)| node.kind == NodeKind::Meta);
        Report {
            verdict: troubles.first().map_or(Verdict::Ok, |worst| worst.verdict),
            troubles,
            cluster: map.cluster.to_string(),
            trust_marks: status.trust().is_on,
            upgrade,
            coordinator: group(None, GroupId::Coordinator),
            registry: group(None, GroupId::Registry),
            shards: map.shards.all().map(|shard| group(Some(shard.0), shard.into())).collect(),
            regions: (map.region_ids().zip(copy_bytes_per_s))
                .map(|(region, &rate)| Region::new(status, region, rate))
                .collect(),
            nodes: meta.map(|(&id, _)| MetaNode::new(status, id)).collect(),
        }
    }

    fn print_verdict(&self, nodes: usize) -> Result<()> {
        let (shards, things) = (self.shards.len(), count(self.troubles.len(), "thing"));
        let verdict = match self.verdict {
            Verdict::Ok => format!(
                "OK: {nodes} of {nodes} nodes answer, {shards} of {shards} shards have a leader, and nothing is behind or degraded."
            ),
            Verdict::Degraded => format!("DEGRADED: the cluster serves, with {things} to see to."),
            Verdict::Failing => format!(
                "FAILING: not every call can be served. {things} to see to, the worst first."
            ),
        };
        let troubles = self.troubles.iter().map(|Trouble { what, remedy, section, .. }| {
            let (what, remedy) = (output::wrap("* ", what), output::wrap("  Do:  ", remedy));
            format!("\n{what}\n{remedy}\n  See: docs/running/operations.md#{section}")
        });
        let oldest = self.regions.iter().filter_map(|region| region.oldest_scrub_s).max();
        let scrub = oldest.map(|seconds| {
            let gap = if self.troubles.is_empty() { "" } else { "\n" };
            format!("{gap}The oldest scrub was {} ago.", in_words(Duration::from_secs(seconds)))
        });
        let trust = "--trust-marks is on: never restore a metadata machine from an image.";
        let trust = self.trust_marks.then(|| trust.into());
        let forecasts = self.regions.iter().filter_map(Region::forecast);
        let forecasts = forecasts.chain(self.regions.iter().filter_map(Region::kept));
        let notes = scrub.into_iter().chain(forecasts).chain(trust).chain(self.upgrade.lines());
        output::lines([verdict].into_iter().chain(troubles).chain(notes))
    }

    fn print_tables(&self) -> Result<()> {
        let coordinator = self.coordinator.leader.unwrap_or("nobody");
        output::lines([format!(
            "\nCluster {}. The coordinator is led by {coordinator}. --trust-marks is {}.\n",
            self.cluster,
            if self.trust_marks { "on" } else { "off" }
        )])?;
        let head = ["REGION", "LAG", "BACKLOG", "DISKS", "USED", "CAPACITY", "DEGRADED VOLUMES"];
        output::table(head, self.regions.iter().map(Region::row))?;
        output::lines([""])?;
        let head = ["METADATA NODE", "STATE", "REPLICAS", "LEADING"];
        output::table(head, self.nodes.iter().map(MetaNode::row))
    }
}

impl Region<'_> {
    fn new(status: &ClusterStatus, id: RegionId, copy_bytes_per_s: Option<u64>) -> Region<'_> {
        let backlog_bytes = status.backlog_bytes(id);
        let storage = status.storage.get(usize::from(id.0));
        Region {
            name: status.map.region_name(id),
            primary: id == status.map.primary,
            lag_ms: status.lag(id).map(|lag| lag.as_millis()),
            backlog_bytes,
            copy_bytes_per_s,
            backlog_s: copy_bytes_per_s
                .filter(|&rate| rate > 0)
                .map(|rate| backlog_bytes.div_ceil(rate)),
            degraded_volumes: status.degraded_volumes(id),
            unreadable_volumes: storage.map(|storage| storage.unreadable_volumes),
            suspect_volumes: storage.map(|storage| storage.suspect_volumes),
            exposed_volumes: storage.map(|storage| storage.exposed_volumes),
            moving_volumes: storage.map(|storage| storage.moving_volumes),
            volumes: storage.map(|storage| storage.volumes),
            lost_spans: storage.map(|storage| storage.lost_spans),
            oldest_scrub_s: storage.filter(|it| it.disks > 0).map(|it| it.scrub_age.as_secs()),
            disks: storage.map(|storage| storage.disks),
            used_bytes: storage.map(|storage| storage.used_bytes),
            unsaved_bytes: storage.map(|storage| storage.unsaved_bytes),
            kept_bytes: storage.map(|storage| storage.kept_bytes),
            capacity_bytes: storage.map(|storage| storage.capacity_bytes),
        }
    }

    /// When a backlog that is worth a word will be gone.
    fn forecast(&self) -> Option<String> {
        let (rate, time) = (ByteSize(self.copy_bytes_per_s?), Duration::from_secs(self.backlog_s?));
        let (name, backlog) = (self.name, ByteSize(self.backlog_bytes));
        (backlog >= NOTABLE_BACKLOG && time >= NOTABLE_BACKLOG_TIME).then(|| {
            let time = in_words(time);
            format!("{name} has {backlog} to copy. At {rate} a second that is gone in {time}, and new files come on top.")
        })
    }

    fn kept(&self) -> Option<String> {
        let (name, kept) = (self.name, ByteSize(self.kept_bytes.filter(|&bytes| bytes > 0)?));
        Some(format!("{name} keeps {kept} of erased blocks for backups."))
    }

    fn row(&self) -> [String; 7] {
        let lag = or_dash(self.lag_ms.map(|ms| format!("{ms} ms")));
        [
            self.name.into(),
            if self.primary { "primary".into() } else { lag },
            ByteSize(self.backlog_bytes).to_string(),
            or_dash(self.disks),
            or_dash(self.used_bytes.map(ByteSize)),
            or_dash(self.capacity_bytes.map(ByteSize)),
            or_dash(self.degraded_volumes),
        ]
    }
}

impl MetaNode<'_> {
    fn new(status: &ClusterStatus, id: NodeId) -> MetaNode<'_> {
        let (node, said) = (&status.map.nodes[&id], status.nodes.get(&id));
        let replicas = said.map_or(&[][..], |said| &said.replicas);
        MetaNode {
            name: &node.name,
            answers: said.is_some(),
            replicas: replicas.len(),
            leading: replicas.iter().filter(|replica| replica.leader == Some(id)).count(),
            unproven: said.map_or(0, |said| said.catching_up(id, &status.map).len()),
            diverged: status.diverged.get(&id).map_or(0, Vec::len),
            has_mark_dir: said.map(|said| said.high_water.found != MarkFound::NoDevice),
        }
    }

    fn row(&self) -> [String; 4] {
        let state = match self {
            MetaNode { answers: false, .. } => "no answer",
            MetaNode { diverged: 1.., .. } => "DIVERGED",
            MetaNode { unproven: 1.., .. } => "catching up",
            _ => "up",
        };
        [self.name.into(), state.into(), self.replicas.to_string(), self.leading.to_string()]
    }
}
