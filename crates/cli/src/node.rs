//! Running a server.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use rustix::fs::Mode;
use tidewater_client::{Client, Settings};
use tidewater_consensus::{Limits, OpenError};
use tidewater_deploy::{Disk, NodeConfig, Work, cache_within, log_size_for, memory};
use tidewater_kv::KvError;
use tidewater_maintenance::{NewDisks, StorageNode};
use tidewater_metadata::MetadataServer;
use tidewater_metrics::{Monitor, Watched};
use tidewater_net::{Env, Task};
use tidewater_protocol::rack::NameRack;
use tidewater_protocol::{GroupId, Role};
use tidewater_storage::{DiskConfig, Storage};

use crate::exit::Exit;
use crate::process::{block_on_threads, notify_ready, spare_memory, stop_signal};
use crate::{revoked, version};

/// With a smaller `cache`, what the allocator keeps in hand would outweigh it.
const AMPLE_CACHE: ByteSize = ByteSize::mib(512);

/// With less than this beside the `cache`, a node cannot afford that.
const AMPLE_HEADROOM: ByteSize = ByteSize::gib(2);

/// If the whole cluster is stopping, there is nobody to hand over to.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(1);

/// How long one attempt to name the node's rack goes on, and the pause before the next. Both are guesses.
const NAMING_TIMEOUT: Duration = Duration::from_secs(10);
const NAMING_PAUSE: Duration = Duration::from_secs(1);

/// The pause between starts that find too little room. A guess.
const ROOM_PAUSE: Duration = Duration::from_secs(5);

/// The task that serves the `http` address, if the node has one.
type Monitoring = Result<Option<Task>>;

/// Run a metadata or storage node in the foreground, until SIGTERM
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  TIDEWATER_LOG=debug TIDEWATER_LOG_FORMAT=json tidewater node deploy/nodes/east-meta-1.toml"
)]
pub struct Node {
    /// The node's configuration, as written by `init`
    config: PathBuf,
    /// Put empty disks into service, as `admin accept-disks` does. Not for a start at boot, when an empty
    /// directory may be a disk that is not mounted
    #[arg(long)]
    accept_new_disks: bool,
}

impl Node {
    pub fn run(self) -> Result<()> {
        let config = NodeConfig::load(&self.config)?;
        config.check_devices().with_context(|| self.config.display().to_string())?;
        let work = config.work()?;
        // What a node stores is every user's data, with none of their permissions.
        rustix::process::umask(Mode::RWXG | Mode::RWXO);
        if matches!(work, Work::Meta(_)) && is_tight(cache_of(&config)) {
            spare_memory();
        }
        let new_disks = if self.accept_new_disks { NewDisks::Accepted } else { NewDisks::Wait };
        let ended = block_on_threads(config.threads, async {
            let env = Env::for_node(&config.cluster)?.of_release(version::release());
            let _naming = env.spawn_owned(name_rack(env.clone(), config.clone()));
            let monitor = start_monitor(&env, &config).await;
            match work {
                Work::Meta(data_dir) => serve_metadata(&env, &config, data_dir, monitor).await,
                Work::Storage(disks) => {
                    serve_storage(&env, &config, disks, new_disks, monitor).await
                }
            }
        });
        match (ended, work) {
            (Err(error), Work::Meta(data_dir))
                if error.is::<KvError>() && tidewater_consensus::is_damaged(data_dir) =>
            {
                tracing::error!(%error, "starting again, to set the damage aside");
                Err(start_again()?.into())
            }
            (Err(error), _) if error.downcast_ref().is_some_and(KvError::is_passing) => {
                tracing::error!(%error, "starting again, since the trouble may have passed");
                Err(start_again()?.into())
            }
            (ended, _) => ended.with_context(|| self.config.display().to_string()),
        }
    }
}

/// Tells the registry which rack the configuration names, and goes on trying until the primary has heard.
async fn name_rack(env: Env, config: NodeConfig) -> Result<()> {
    let Some(rack) = config.rack.clone() else { return Ok(()) };
    let call = NameRack { node: config.id()?, rack: Some(rack).filter(|name| !name.is_empty()) };
    let settings = Settings::new(&config.cluster, Some(&config.region), NAMING_TIMEOUT)?;
    loop {
        let named = async {
            let client = Client::connect(env.clone(), settings.clone()).await?;
            client.call_leader(GroupId::Registry, &call).await
        };
        match named.await {
            Ok(()) => return Ok(()),
            Err(error) => tracing::debug!(%error, "the registry has not been told of the rack"),
        }
        tokio::time::sleep(NAMING_PAUSE).await;
    }
}

fn cache_of(config: &NodeConfig) -> ByteSize {
    config.cache.unwrap_or_else(|| cache_within(memory()))
}

fn is_tight(cache: ByteSize) -> bool {
    cache < AMPLE_CACHE || memory() < cache + AMPLE_HEADROOM
}

/// It starts first, so that a node that takes long to recover can say so. Its error is
/// raised last, since a node that is already running is better told that its disks are in use.
async fn start_monitor(env: &Env, config: &NodeConfig) -> Monitoring {
    let Some(http) = &config.http else { return Ok(None) };
    let node = Watched {
        cluster: config.cluster.id,
        id: config.id()?,
        name: config.name.clone(),
        region: config.region.clone(),
        address: config.listen.clone(),
        disks: config.disks.len(),
    };
    let monitor = Monitor::start(env, http, node).await;
    Ok(Some(monitor.with_context(|| format!("cannot listen at {http}, the `http` address"))?))
}

async fn serve_metadata(
    env: &Env,
    config: &NodeConfig,
    data_dir: &Path,
    monitor: Monitoring,
) -> Result<()> {
    use tidewater_metadata::{Config, StartError};

    let (node, cache) = (config.id()?, cache_of(config).as_u64());
    // A ninth is for the store, five for what the machines have read from it, two for paths and one for the flat index.
    let store_bytes = cache / 9;
    let limits = Limits { cache_bytes: cache / 9 * 5, ..Limits::default() };
    let log_bytes = config.log_size.unwrap_or_else(|| log_size_for(ByteSize(cache))).as_u64();
    let (cluster, mark_dir) = (config.cluster.id, config.mark_dir.as_deref());
    let disks = match tidewater_consensus::open(
        data_dir,
        mark_dir,
        cluster,
        node,
        store_bytes,
        log_bytes,
    ) {
        Ok(disks) => disks,
        Err(OpenError::KvError(fault)) if fault.is_passing() => {
            tokio::time::sleep(ROOM_PAUSE).await;
            Err(fault)?
        }
        Err(error @ OpenError::KvError(_)) => Err(error)?,
        Err(error @ OpenError::Io { .. }) => {
            Err(error).context("`data_dir` must be a directory that this user can write")?
        }
        Err(error @ OpenError::NoMark(_)) => {
            Err(error).context("`mark_dir` must be a directory that this user can write")?
        }
        Err(mistake) => Err(Exit::usage(mistake)).context("`data_dir`")?,
    };
    let _writing = revoked::recall(env, config).await?;
    let (listen, map) = (config.listen.clone(), config.founding.clone());
    let contacts = config.cluster.regions.iter().flat_map(|it| it.metadata.clone()).collect();
    let settings = Config { node, listen, map, contacts, data_dir: Some(data_dir.into()), limits };
    let server = match MetadataServer::start(env, settings, disks).await {
        Ok(server) => server,
        Err(StartError::KvError(fault)) => Err(fault)?,
        Err(StartError::Config(mistake)) => Err(Exit::usage(mistake))?,
        Err(StartError::TooOld(too_old)) => Err(Exit::usage(too_old))?,
        Err(StartError::Listen(listen, error)) => Err(error).context(cannot_listen(&listen))?,
    };
    let _monitor = monitor?;
    let stopped = announce(config)?;
    tokio::select! {
        fault = server.failed() => return Err(server.too_old().map_or(fault.into(), |it| Exit::usage(it).into())),
        () = server.outdated() => return Err(start_again()?).context("cannot start again in the new epoch"),
        _ = stopped => tracing::info!("handing over, to stop"),
    }
    match tokio::time::timeout(HAND_OVER_TIMEOUT, server.hand_over()).await {
        Ok(()) => tracing::info!("it leads nothing any more that another could"),
        Err(_) => tracing::warn!("stopping before every leadership was handed over"),
    }
    Ok(())
}

async fn serve_storage(
    env: &Env,
    config: &NodeConfig,
    disks: &[Disk],
    new_disks: NewDisks,
    monitor: Monitoring,
) -> Result<()> {
    let Role::Storage(id, region) = config.cluster.role()? else {
        Err(Exit::usage("`credential`: it is a metadata node's, but this node has `disks`"))?
    };
    let disks = lock(disks).map_err(Exit::usage).context("`disks`")?;
    let keep_erased = config.keep_erased;
    let disks = disks.into_iter().map(|disk| DiskConfig { keep_erased, ..disk }).collect();
    let storage = Storage::open(env, config.cluster.id, region, disks)
        .await
        .map_err(Exit::usage)
        .context("`disks`")?;
    let _writing = revoked::recall(env, config).await?;
    let listen = &config.listen;
    let metadata = config.cluster.region(Some(&config.region))?.metadata.clone();
    let mut node =
        StorageNode::start(env, id, listen, storage, &config.region, metadata, new_disks)
            .with_context(|| cannot_listen(listen))?;
    let _monitor = monitor?;
    let stopped = announce(config)?;
    tokio::select! {
        too_old = node.too_old() => Err(Exit::usage(too_old).into()),
        _ = stopped => Ok(()),
    }
}

fn cannot_listen(address: &str) -> String {
    format!(
        "cannot listen at {address}; `listen` must be a free port at an address of this machine, or at 0.0.0.0"
    )
}

/// Leaves out the disks that have died, unless all have: one must not keep the others from serving.
fn lock(disks: &[Disk]) -> Result<Vec<DiskConfig>, tidewater_storage::StartError> {
    let mut locked = Vec::new();
    for (index, disk) in disks.iter().enumerate() {
        let is_last_hope = locked.is_empty() && index + 1 == disks.len();
        match DiskConfig::local(&disk.path, disk.size.as_u64()) {
            Err(error @ tidewater_storage::StartError::Unusable(..)) if !is_last_hope => {
                tracing::error!(%error, "left out a disk");
            }
            disk => locked.push(disk?),
        }
    }
    Ok(locked)
}

/// Says that the node is serving, and returns a future for the signal to stop.
fn announce(config: &NodeConfig) -> Result<impl Future<Output = Exit> + use<>> {
    let stopped = stop_signal()?;
    tracing::info!(node = config.name, cluster = %config.cluster.id, at = config.listen, "serving");
    notify_ready();
    Ok(stopped)
}

/// Replaces this process with a new one like it, under the same pid. It returns only an error.
fn start_again() -> std::io::Result<std::io::Error> {
    Ok(Command::new(std::env::current_exe()?).args(std::env::args_os().skip(1)).exec())
}
