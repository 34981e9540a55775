//! Starting, stopping and cutting a cluster that lives in one directory.

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use serde::Serialize;
use tidewater_deploy::{Deployment, NodeConfig, write_toml};
use tidewater_net::{ClusterFile, ConfigError, Env, Peers, read_toml};
use tidewater_protocol::NodeKind;
use tokio::process::Command;
use tokio::time::{Instant, sleep};

use crate::plan::{Plan, PlannedNode, place_mark, route};
use crate::process::Process;
use crate::relay::Cuts;
use crate::{REGIONS, Shape, Signal, ready, relay};

const PLAN_FILE: &str = "dev.toml";
/// This file is there until the cluster has served for the first time.
const NEW_FILE: &str = "new";
const RELAY: &str = "relay";

/// The options of a node that an operator starts by hand.
const AS_OPERATOR: &[&str] = &["--accept-new-disks"];

/// How long a cluster or a node may take to start, on a machine that may be small and busy.
const START_TIMEOUT: Duration = Duration::from_secs(120);

/// How long processes get to stop by themselves, and then to vanish once killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const KILL_TIMEOUT: Duration = Duration::from_secs(60);

const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// A cluster on this machine. Its processes run on when this is dropped.
pub struct DevCluster {
    dir: PathBuf,
    program: PathBuf,
    plan: Plan,
    /// The variables that nodes get besides those of this process.
    environment: Vec<(String, String)>,
}

/// One node of a [`DevCluster`].
#[derive(Debug, Clone, Serialize)]
pub struct DevNode {
    /// Its name.
    pub name: String,
    /// Its region's name.
    pub region: String,
    /// Its rack in that region, if it names one.
    pub rack: Option<String>,
    /// What it does.
    pub role: NodeKind,
    /// Its process, if it is running.
    pub pid: Option<u32>,
    /// All of its durable state but its high-water mark, and none of its configuration.
    pub data_dir: PathBuf,
    /// Where a metadata node keeps that mark.
    pub mark_dir: Option<PathBuf>,
    /// Where it listens.
    pub address: String,
    /// Where it serves `/metrics` and `/health`.
    pub http: Option<String>,
}

impl DevCluster {
    /// The cluster in `dir`, whose processes run `program`, the `tidewater` binary.
    pub fn open(dir: &Path, program: &Path) -> Result<DevCluster> {
        if !dir.join(PLAN_FILE).exists() {
            bail!(ConfigError::file(dir, "it holds no dev cluster; `tidewater dev up` makes one"));
        }
        let plan = read_toml(&dir.join(PLAN_FILE))?;
        Ok(DevCluster {
            dir: dir.canonicalize()?,
            program: program.to_owned(),
            plan,
            environment: Vec::new(),
        })
    }

    /// The same cluster, whose nodes get these environment variables when this starts them.
    pub fn with_environment(&self, variables: &[(&str, &str)]) -> Result<DevCluster> {
        let environment =
            variables.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        Ok(DevCluster { environment, ..DevCluster::open(&self.dir, &self.program)? })
    }

    /// Like [`DevCluster::open`], but first writes a cluster of that shape if `dir` holds none.
    pub fn open_or_found(dir: &Path, program: &Path, shape: &Shape) -> Result<DevCluster> {
        if !dir.join(PLAN_FILE).exists() {
            let plan = shape.found(&Deployment::at(dir))?;
            std::fs::write(dir.join(NEW_FILE), "")?;
            write_toml(&dir.join(PLAN_FILE), &plan)?;
        }
        DevCluster::open(dir, program)
    }

    /// Its cluster file, its nodes' configurations and its authority.
    pub fn deployment(&self) -> Deployment {
        Deployment::at(&self.dir)
    }

    /// The cluster file with the admin's credential.
    pub fn cluster_file(&self) -> Result<ClusterFile, ConfigError> {
        ClusterFile::load(&self.deployment().cluster_file())
    }

    /// Its nodes, as they are now.
    pub fn nodes(&self) -> Vec<DevNode> {
        let describe = |node: &PlannedNode| DevNode {
            name: node.name.clone(),
            region: node.region.clone(),
            rack: node.rack.clone(),
            role: node.kind,
            pid: self.process(&node.name).pid(),
            data_dir: node.data_dir.clone(),
            mark_dir: node.mark_dir.clone(),
            address: node.address.clone(),
            http: node.http.clone(),
        };
        self.planned().iter().map(describe).collect()
    }

    /// Starts whatever is not running, and waits until the cluster serves.
    pub async fn up(&self) -> Result<()> {
        let env = Env::real(&self.cluster_file()?)?;
        let (peers, nodes) = (Peers::new(env.clone()), self.planned());
        if let Some(config) = &self.plan.relay {
            let mut command = Command::new(&self.program);
            command.args(["dev", "relay"]).arg(&self.dir);
            self.keep_starting(RELAY, command, async || relay::refresh(config).await).await?;
        }
        try_join_all(nodes.iter().map(|node| self.start_node(&peers, node, AS_OPERATOR))).await?;

        // Whatever is cut off from the primary serves what it has, which is all it can do.
        let cut = Cuts::load(&self.dir).regions;
        let is_joined = |node: &&PlannedNode| {
            node.region == REGIONS[0] || !(cut.contains(&node.region) || cut.contains(REGIONS[0]))
        };
        let joined: Vec<_> = nodes.iter().filter(is_joined).collect();
        let is_new = self.dir.join(NEW_FILE).exists();
        let serves = until(START_TIMEOUT, async || {
            if let Some(node) = joined.iter().find(|node| self.process(&node.name).pid().is_none())
            {
                return Ok(Err(self.has_ended(&node.name)));
            }
            if is_new {
                ready::bootstrap(&peers, &joined).await?;
            }
            ready::serves(&env, &peers, &joined).await.map(Ok)
        });
        serves.await.context("the cluster does not serve; `tidewater status` says why")??;
        if is_new {
            std::fs::remove_file(self.dir.join(NEW_FILE))?;
        }
        Ok(())
    }

    /// Starts one node unless it is running, and waits until it answers. It may still be behind.
    /// This acts as its operator, and accepts a storage node's empty disks.
    pub async fn start(&self, name: &str) -> Result<()> {
        self.start_node(&self.peers()?, &self.node(name)?, AS_OPERATOR).await
    }

    /// Like [`DevCluster::start`], but as a boot would: empty disks wait for an operator.
    pub async fn start_unattended(&self, name: &str) -> Result<()> {
        self.start_node(&self.peers()?, &self.node(name)?, &[]).await
    }

    /// Sends a signal to one node, if it is running.
    pub fn signal(&self, name: &str, signal: Signal) -> Result<()> {
        self.process(name).signal(signal)
    }

    /// Kills one node, and waits until it has let go of its files.
    pub async fn kill(&self, name: &str) -> Result<()> {
        self.stop_all(&[name.to_owned()], Signal::KILL, KILL_TIMEOUT).await
    }

    /// Stops one node by `signal`, and waits until it has gone.
    pub async fn stop(&self, name: &str, signal: Signal) -> Result<()> {
        // A node that has been removed from the cluster has no configuration, but may still run.
        if self.process(name).pid().is_none() {
            return Ok(self.node(name).map(drop)?);
        }

        self.stop_all(&[name.to_owned()], signal, KILL_TIMEOUT).await
    }

    /// An address for a new node of `region`, which the other regions reach through the relay.
    pub fn spare_address(&self, region: &str) -> Result<String> {
        self.cluster_file()?.region(Some(region))?;
        let nodes = self.planned();
        let is_free = |it: &&String| {
            nodes.iter().all(|node| node.address != **it) && TcpListener::bind(it).is_ok()
        };
        let spare = self.plan.spares.get(region).into_iter().flatten().find(is_free);
        spare.cloned().with_context(|| format!("{region} has no spare address left"))
    }

    /// Kills those of the nodes that run, all at once, and drops what a reboot of their machines would.
    pub async fn power_off(&self, names: &[String]) -> Result<()> {
        let nodes = names.iter().map(|name| self.node(name)).collect::<Result<Vec<_>, _>>()?;
        self.stop_all(names, Signal::KILL, KILL_TIMEOUT).await?;
        nodes.iter().try_for_each(|node| self.forget_high_water(&node.name))
    }

    /// Has a node that is not running forget what a reboot of its machine would make it forget.
    pub fn forget_high_water(&self, name: &str) -> Result<()> {
        Ok(tidewater_consensus::forget_high_water(self.cluster_file()?.id, self.node(name)?.id)?)
    }

    /// The file that a node logs to.
    pub fn log_file(&self, name: &str) -> PathBuf {
        self.process(name).log_file
    }

    /// Stops every process. The data stays, and nothing else does, as after a reboot.
    pub async fn down(&self) -> Result<()> {
        let all = Process::names(&self.dir);
        if self.stop_all(&all, Signal::TERM, STOP_TIMEOUT).await.is_err() {
            self.stop_all(&all, Signal::KILL, KILL_TIMEOUT).await?;
        }
        self.planned().iter().try_for_each(|node| self.forget_high_water(&node.name))
    }

    /// Silently drops all traffic between `region` and the others, until [`DevCluster::heal`].
    pub async fn cut(&self, region: &str) -> Result<()> {
        self.cluster_file()?.region(Some(region))?;
        let mut cuts = Cuts::load(&self.dir);
        cuts.regions.insert(region.to_owned());
        self.set_cuts(&cuts).await
    }

    /// Silently drops what the first node of each pair sends to the second, until
    /// [`DevCluster::heal`]. They must be in one region of a [`Shape::severable`] cluster.
    pub async fn sever(&self, ways: impl IntoIterator<Item = (String, String)>) -> Result<()> {
        let mut cuts = Cuts::load(&self.dir);
        cuts.ways.extend(ways);
        self.set_cuts(&cuts).await
    }

    /// Joins all regions and nodes again.
    pub async fn heal(&self) -> Result<()> {
        self.set_cuts(&Cuts::default()).await
    }

    /// Is the relay between the regions. This is what `tidewater dev relay` runs.
    pub async fn relay(&self) -> Result<()> {
        relay::run(self.plan.relay.as_ref().context("one region needs no relay")?, &self.dir).await
    }

    async fn set_cuts(&self, cuts: &Cuts) -> Result<()> {
        cuts.save(&self.dir)?;
        match &self.plan.relay {
            Some(config) if self.process(RELAY).pid().is_some() => relay::refresh(config).await,
            _ => Ok(()),
        }
    }

    /// Gives routes and a mark directory to a node that `tidewater admin add` wrote.
    fn adopt(&self, node: &PlannedNode) -> Result<()> {
        let path = self.deployment().node_config(&node.name);
        let mut config: NodeConfig = read_toml(&path)?;
        if node.kind == NodeKind::Meta && !config.mark_shares_device && !node.data_dir.exists() {
            place_mark(&mut config);
            write_toml(&path, &config)?;
        }
        let Some(relay) = self.plan.relay.as_ref().filter(|_| config.cluster.routes.is_empty())
        else {
            return Ok(());
        };
        if !relay.links.iter().any(|link| link.target == node.address) {
            tracing::warn!(
                node.name,
                "others reach this node without delay or cuts, since its address is not from `tidewater dev address`"
            );
        }
        route(&mut config, &relay.links);
        Ok(write_toml(&path, &config)?)
    }

    async fn start_node(&self, peers: &Peers, node: &PlannedNode, options: &[&str]) -> Result<()> {
        self.adopt(node)?;
        let mut command = Command::new(&self.program);
        command.envs(self.environment.iter().cloned());
        command.arg("node").arg(self.deployment().node_config(&node.name)).args(options);
        self.keep_starting(&node.name, command, async || ready::answers(peers, node).await).await
    }

    /// A process that was killed a moment ago still looks alive, so only an answer ends this.
    async fn keep_starting(
        &self,
        name: &str,
        mut command: Command,
        answers: impl AsyncFn() -> Result<()>,
    ) -> Result<()> {
        let (process, mut started) = (self.process(name), false);
        let answered = until(START_TIMEOUT, async || {
            if started && process.pid().is_none() {
                return Ok(Err(self.has_ended(name)));
            }
            match process.start(&mut command) {
                Ok(just_now) => started |= just_now,
                Err(error) => return Ok(Err(error)),
            }
            answers().await.map(Ok)
        });
        answered.await.with_context(|| format!("{name} runs but does not answer"))?
    }

    async fn stop_all(&self, names: &[String], signal: Signal, timeout: Duration) -> Result<()> {
        for name in names {
            self.process(name).signal(signal)?;
            self.process(name).signal(Signal::CONT)?;
        }
        until(timeout, async || {
            match names.iter().find(|name| self.process(name).pid().is_some()) {
                Some(name) => bail!("{name} does not stop"),
                None => Ok(()),
            }
        })
        .await
    }

    fn has_ended(&self, name: &str) -> anyhow::Error {
        anyhow::anyhow!("{name} has ended. {}", self.process(name).last_words())
    }

    fn node(&self, name: &str) -> Result<PlannedNode, ConfigError> {
        let found = PlannedNode::load(&self.deployment().node_config(name));
        found.ok_or_else(|| ConfigError::file(&self.dir, format!("it has no node `{name}`")))
    }

    fn planned(&self) -> Vec<PlannedNode> {
        let configs = self.deployment().node_configs().unwrap_or_default();
        let mut nodes: Vec<_> = configs.iter().filter_map(|path| PlannedNode::load(path)).collect();
        nodes.sort_by_key(|node| node.id);
        nodes
    }

    fn process(&self, name: &str) -> Process {
        Process::new(&self.dir, name)
    }

    fn peers(&self) -> Result<Peers> {
        Ok(Peers::new(Env::real(&self.cluster_file()?)?))
    }
}

/// Tries until it succeeds. If the time runs out first, returns the last error.
async fn until<T>(timeout: Duration, mut attempt: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            result => return result,
        }
    }
}
