//! `backup get`: walks a backup, and feeds the writer of local trees that `export` has.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use futures::{TryStreamExt, stream};
use tidewater_backup::{Backup, Dir, Item, Step, StorageNodes, Walk};
use tidewater_client::{ClusterFile, Env, Name};
use tidewater_deploy::NodeConfig;
use tidewater_net::Peers;
use tidewater_protocol::node::Hello;
use tidewater_protocol::{ClusterMap, File, NodeKind};

use crate::exit::Exit;
use crate::export::directory::LocalDir;
use crate::export::tree::LocalTree;
use crate::options::Options;
use crate::paths::absolute;
use crate::times::rfc3339;
use crate::transfer::PARALLEL_FILES;
use crate::transfer::attributes::Attributes;
use crate::transfer::report::Report;

/// How long a metadata node has to name the storage nodes, in case any is left. Enough for another continent.
const MAP_TIMEOUT: Duration = Duration::from_millis(1500);

/// Copy a tree out of a backup, with its owners, permissions, times and attributes. It needs `admin`, and only storage nodes
///
/// LOCAL becomes a copy of PATH as it was at the backup's instant, as with `export`. Run again, it copies only what is missing
/// or changed. It names each entry that it cannot read, goes on, and exits with 1. Snapshots are below /.snapshots.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater backup get /vault/monday /projects --to /recovered")]
pub struct Get {
    /// The backup
    dir: PathBuf,
    /// A directory or a file in it. No symbolic link is followed
    path: PathBuf,
    /// What it is to be called on this machine
    #[arg(long, value_name = "LOCAL")]
    to: PathBuf,
    /// A storage node that was added since, if neither a metadata node nor a file in nodes/ beside the cluster file names it
    #[arg(long, value_name = "HOST:PORT")]
    node: Vec<String>,
    /// Compare the bytes of each earlier copy, and copy it again if they differ
    #[arg(long)]
    verify: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

impl Get {
    pub async fn run(self, options: &Options) -> Result<()> {
        let (file, backup) = (options.cluster_file()?, Backup::open(&self.dir)?);
        super::require_admin(&file)?;
        let plan = &backup.manifest.plan;
        if file.id != plan.map.cluster {
            let (own, other) = (plan.map.cluster, file.id);
            bail!(Exit::usage(format!(
                "the backup is of cluster {own}, and the cluster file of {other}"
            )));
        }
        let path = absolute(&self.path);
        let top = backup.find(path.as_os_str().as_bytes());
        let top = top.with_context(|| path.display().to_string())?;
        let (env, near) = (Env::real(&file)?, &file.region(options.region())?.name);
        let others = later_nodes(&env, &file, options).await.into_iter().chain(self.node);
        let near = plan.map.region_named(near);
        let nodes = StorageNodes::new(&env, &backup, others, near, options.timeout);
        let expiry = plan.good_until().filter(|&end| end <= env.wall_time());

        let report = Arc::new(Report::new("recovered")?);
        let ended = LocalTree::write(&self.to, self.verify, &report, async |tree| {
            let getter = Arc::new(Getter { env, backup, nodes, tree });
            match top {
                Item::Dir(dir) => getter.tree(dir, &path).await,
                Item::File(file) => {
                    let (directory, name) = getter.tree.place_of_lone_file(&file).await?;
                    getter.file((directory, name), path.clone(), file).await
                }
            }
        })
        .await;
        report.print(self.json)?;
        ended?;
        if report.failed() > 0 {
            let hint = expiry.map(|end| format!("; the backup was good until {}", rfc3339(end)));
            let (failed, hint) = (report.failed(), hint.unwrap_or_default());
            bail!(Exit::no(format!("{failed} of the entries could not be recovered{hint}")));
        }
        Ok(())
    }
}

/// The addresses of storage nodes that the backup may be too old to name.
async fn later_nodes(env: &Env, file: &ClusterFile, options: &Options) -> Vec<String> {
    let (peers, hello) = (Peers::new(env.clone()), Hello { map_version: 0 });
    let metadata = file.regions.iter().flat_map(|region| &region.metadata);
    let asked = metadata.map(|it| peers.metadata_at(it).call_within(MAP_TIMEOUT, &hello));
    let told = join_all(asked).await.into_iter().flatten().filter_map(|welcome| welcome.map);
    // A node's file has the map that it joined with.
    let paths = options.deployment().and_then(|it| it.node_configs().ok()).unwrap_or_default();
    let filed = paths.iter().flat_map(|path| NodeConfig::load(path)).map(|it| it.founding);
    let storage =
        |map: ClusterMap| map.nodes.into_values().filter(|it| it.kind == NodeKind::Storage);
    let addresses = told.chain(filed).flat_map(storage).map(|node| node.address);
    std::collections::BTreeSet::from_iter(addresses).into_iter().collect()
}

struct Getter {
    env: Env,
    backup: Backup,
    nodes: StorageNodes,
    tree: Arc<LocalTree>,
}

/// A file, its path, and where its copy goes.
type Wanted = ((Arc<LocalDir>, Name), PathBuf, File);

impl Getter {
    async fn tree(self: Arc<Self>, top: Dir, path: &Path) -> Result<()> {
        let attributes = self.attributes(top).with_context(|| path.display().to_string())?;
        let mut walk = Walk::new(&self.backup);
        walk.enter(top, path.as_os_str().as_bytes().into(), self.tree.top(path, attributes).await?);
        let files = stream::try_unfold(walk, async |mut walk| {
            Ok(self.next_file(&mut walk).await?.map(|file| (file, walk)))
        });
        let spawn =
            |(place, path, file)| self.env.spawn_owned(self.clone().file(place, path, file));
        files.try_for_each_concurrent(PARALLEL_FILES, spawn).await
    }

    /// Makes the directories on the way to it.
    async fn next_file(&self, walk: &mut Walk<'_, Arc<LocalDir>>) -> Result<Option<Wanted>> {
        while let Some(Step { path, parent, entry }) = walk.next() {
            let shown = PathBuf::from(OsStr::from_bytes(&path));
            match self.tree.judge(&shown, entry)? {
                Some((name, Item::File(file))) => return Ok(Some(((parent, name), shown, file))),
                Some((name, Item::Dir(dir))) => {
                    if let Some(original) = self.tree.judge(&shown, self.attributes(dir))?
                        && let Some(copy) =
                            self.tree.directory((&parent, &name), &shown, original).await?
                    {
                        walk.enter(dir, path, copy);
                    }
                }
                None => {}
            }
        }
        Ok(None)
    }

    fn attributes(&self, dir: Dir) -> Result<Attributes> {
        let original = self.backup.attributes(dir)?;
        let access = self.backup.access_of_copy(dir, original.access);
        Ok(Attributes::new(original.access, original.times, original.xattrs).with(access))
    }

    async fn file(
        self: Arc<Self>,
        (parent, name): (Arc<LocalDir>, Name),
        shown: PathBuf,
        file: File,
    ) -> Result<()> {
        let read = || self.backup.read(&file, &self.nodes);
        self.tree.file((&parent, &name), &shown, (&file, file.access), read).await
    }
}
