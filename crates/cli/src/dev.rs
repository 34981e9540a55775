//! The commands for a cluster on one machine.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail};
use bytesize::ByteSize;
use tidewater_dev::{DevCluster, DevNode, Shape, Signal};
use tidewater_protocol::NodeKind;
use tidewater_protocol::registry::StoragePolicy;

use crate::output::{self, or_dash};
use crate::stand_ins::StandIns;
use crate::times::duration;

/// Run a whole cluster on this machine, each node a process of its own
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater dev up /tmp/tw\n  tidewater dev down /tmp/tw")]
pub struct Dev {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Start a cluster, or whatever of it is not running, and wait until it serves
    #[command(after_help = "Example:\n  tidewater dev up /tmp/tw --regions 1\n  \
                            export TIDEWATER_CLUSTER=/tmp/tw/cluster.toml")]
    Up {
        dir: PathBuf,
        #[command(flatten)]
        shape: ShapeArgs,
    },
    /// Stop every process. The data stays
    #[command(after_help = "Example:\n  tidewater dev down /tmp/tw")]
    Down { dir: PathBuf },
    /// List the nodes
    #[command(after_help = "Example:\n  tidewater dev nodes /tmp/tw --json")]
    Nodes {
        dir: PathBuf,
        /// Print [{"name", "region", "rack", "role", "pid", "data_dir", "mark_dir", "address", "http"}]
        #[arg(long)]
        json: bool,
    },
    /// Start one node again. Its data may be old, damaged or gone
    #[command(after_help = "Example:\n  tidewater dev start /tmp/tw east-meta-1")]
    Start {
        dir: PathBuf,
        node: String,
        /// Start it as a boot would: a storage node's empty disks wait for `admin accept-disks`
        #[arg(long)]
        unattended: bool,
    },
    /// Stop one node
    #[command(after_help = "Example:\n  tidewater dev stop /tmp/tw east-meta-1 --kill")]
    Stop {
        dir: PathBuf,
        node: String,
        /// Send SIGKILL, as in a crash
        #[arg(long)]
        kill: bool,
    },
    /// Kill nodes all at once, and drop what a reboot of their machines would. Their disks stay
    #[command(after_help = "Example:\n  tidewater dev power-off /tmp/tw east-meta-1 east-meta-2")]
    PowerOff {
        dir: PathBuf,
        #[arg(required = true, value_name = "NODE")]
        nodes: Vec<String>,
    },
    /// Print a free address for `admin add`. The other regions reach it through the relay
    #[command(
        after_help = "Example:\n  tidewater admin add w4 $(tidewater dev address /tmp/tw west) \\\n    \
                            --region west --data-dir ../data/w4\n  tidewater dev start /tmp/tw w4"
    )]
    Address {
        dir: PathBuf,
        #[arg(value_name = "REGION")]
        name: String,
    },
    /// Silently drop all traffic between one region and the others
    #[command(after_help = "Example:\n  tidewater dev cut /tmp/tw west")]
    Cut {
        dir: PathBuf,
        #[arg(value_name = "REGION")]
        name: String,
    },
    /// End every cut
    #[command(after_help = "Example:\n  tidewater dev heal /tmp/tw")]
    Heal { dir: PathBuf },
    /// Be the relay between the regions, which `up` starts
    #[command(hide = true, after_help = "Example:\n  tidewater dev relay /tmp/tw")]
    Relay { dir: PathBuf },
    /// Stand in for thousands of storage nodes, in a benchmark. They lose files
    #[command(hide = true, after_help = "Example:\n  tidewater dev stand-ins /tmp/tw add 500")]
    StandIns {
        dir: PathBuf,
        #[command(subcommand)]
        action: StandIns,
    },
}

#[derive(clap::Args)]
#[command(next_help_heading = "The shape of a new cluster")]
struct ShapeArgs {
    /// How many of east (the primary), west and north
    #[arg(long, value_name = "N", default_value_t = Shape::default().regions)]
    regions: usize,
    /// Metadata nodes in each region
    #[arg(long, value_name = "N", default_value_t = Shape::default().meta_nodes)]
    meta_nodes: usize,
    /// Nodes in a replica set [default: 5 or 3, whichever divides the metadata nodes, or else all]
    #[arg(long, value_name = "N")]
    replicas: Option<usize>,
    /// Storage nodes in each region
    #[arg(long, value_name = "N", default_value_t = Shape::default().storage_nodes)]
    storage_nodes: usize,
    /// Racks in each region, rack-1 and up. Nodes of each kind are dealt into them in turn [default: none]
    #[arg(long, value_name = "N")]
    racks: Option<NonZeroUsize>,
    /// Disks in each storage node
    #[arg(long, value_name = "N", default_value_t = Shape::default().disks)]
    disks: usize,
    /// The size of each disk
    #[arg(long, value_name = "SIZE", default_value_t = Shape::default().disk_size)]
    disk_size: ByteSize,
    /// Shards of the directory tree
    #[arg(long, value_name = "N", default_value_t = Shape::default().shards)]
    shards: u16,
    /// Round trips in ms: east to west, east to north, west to north. The last stands for the rest
    #[arg(long, value_name = "MS,MS,MS", default_value = "60,100,150", value_parser = round_trips)]
    rtt: [Duration; 3],
    /// Cap what one region sends to another, in Mbit/s [default: no cap]
    #[arg(long, value_name = "N")]
    link_mbit: Option<std::num::NonZeroU32>,
    /// How long removed and replaced files are kept [default: 24h]
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    retention: Option<Duration>,
    /// How long every storage node keeps erased blocks, which backups need [default: not at all]
    #[arg(long, value_name = "TIME", value_parser = keep_erased)]
    keep_erased: Option<Duration>,
    /// How often every block is read and checked
    #[arg(long, value_name = "DURATION", value_parser = duration, default_value = "5m")]
    scrub_period: Duration,
    /// How long a disk may be silent before it is rebuilt on others [default: 10s]
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    repair_grace: Option<Duration>,
}

fn keep_erased(text: &str) -> Result<Duration> {
    match duration(text).map_err(anyhow::Error::msg)? {
        short if short < tidewater_deploy::MIN_SETTING => bail!("it must be a second at least"),
        time => Ok(time),
    }
}

fn round_trips(text: &str) -> Result<[Duration; 3]> {
    let given: Vec<u16> = text.split(',').map(str::parse).collect::<Result<_, _>>()?;
    let all_ms = match given[..] {
        [all] => [all; 3],
        [first, rest] => [first, rest, rest],
        [first, second, third] => [first, second, third],
        _ => bail!("three regions have only three round trips"),
    };
    Ok(all_ms.map(|ms| Duration::from_millis(ms.into())))
}

impl From<ShapeArgs> for Shape {
    fn from(args: ShapeArgs) -> Shape {
        let repair_grace = args.repair_grace.unwrap_or(StoragePolicy::DEV.repair_grace);
        Shape {
            regions: args.regions,
            meta_nodes: args.meta_nodes,
            replicas: args.replicas,
            storage_nodes: args.storage_nodes,
            racks: args.racks,
            disks: args.disks,
            disk_size: args.disk_size,
            shards: args.shards,
            round_trips: args.rtt,
            link_rate: args.link_mbit.map(|mbit| ByteSize(u64::from(mbit.get()) * 125_000)),
            retention: args.retention,
            keep_erased: args.keep_erased,
            care: StoragePolicy {
                repair_grace,
                scrub_period: args.scrub_period,
                ..StoragePolicy::DEV
            },
            severable: false,
        }
    }
}

impl Dev {
    pub async fn run(self) -> Result<()> {
        let program = std::env::current_exe()?;
        let open = |dir: &Path| DevCluster::open(dir, &program);
        match self.action {
            Action::Up { dir, shape } => {
                let cluster = DevCluster::open_or_found(&dir, &program, &shape.into())?;
                cluster.up().await?;
                let (file, nodes) = (cluster.deployment().cluster_file(), cluster.nodes().len());
                output::lines([
                    format!("The cluster's {nodes} nodes are serving. To use it:"),
                    format!("  export TIDEWATER_CLUSTER={}", file.display()),
                ])
            }
            Action::Down { dir } => open(&dir)?.down().await,
            Action::Nodes { dir, json: true } => output::json(&open(&dir)?.nodes()),
            Action::Nodes { dir, json: false } => {
                let head = ["NAME", "REGION", "ROLE", "PID", "ADDRESS", "HTTP", "DATA", "RACK"];
                output::table(head, open(&dir)?.nodes().into_iter().map(row))
            }
            Action::Start { dir, node, unattended: false } => open(&dir)?.start(&node).await,
            Action::Start { dir, node, unattended: true } => {
                open(&dir)?.start_unattended(&node).await
            }
            Action::Stop { dir, node, kill } => {
                open(&dir)?.stop(&node, if kill { Signal::KILL } else { Signal::TERM }).await
            }
            Action::PowerOff { dir, nodes } => open(&dir)?.power_off(&nodes).await,
            Action::Address { dir, name } => output::lines([open(&dir)?.spare_address(&name)?]),
            Action::Cut { dir, name } => open(&dir)?.cut(&name).await,
            Action::Heal { dir } => open(&dir)?.heal().await,
            Action::Relay { dir } => open(&dir)?.relay().await,
            Action::StandIns { dir, action } => action.run(&open(&dir)?.deployment()).await,
        }
    }
}

fn row(
    DevNode { name, region, rack, role, pid, data_dir, address, http, .. }: DevNode,
) -> [String; 8] {
    let role = if role == NodeKind::Meta { "meta" } else { "storage" };
    [
        name,
        region,
        role.into(),
        or_dash(pid),
        address,
        or_dash(http),
        data_dir.display().to_string(),
        or_dash(rack),
    ]
}
