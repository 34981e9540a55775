//! `admin rejoin`.

use std::ffi::OsStr;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewater_client::{Client, Kind, Listed};
use tidewater_deploy::create_private_dir;
use tidewater_promotion::Operator;
use tidewater_protocol::{Date, DirId, RegionId, RegionState, Time};

use super::{CALL_PATIENCE, Cluster, region_named, update_files, wait};
use crate::exit::Exit;
use crate::output;
use crate::times::rfc3339;
use crate::transfer::PARALLEL_FILES;

/// Bring back a region that `promote` gave up, as an ordinary one
///
/// It keeps its blocks, so the lost files can be read again. The writes that it alone acknowledged are given up for
/// good. Until then its own tree can still be read with --region, and --export copies those files out.
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  tidewater admin rejoin east --export ./only-in-east --yes")]
pub struct Rejoin {
    /// The region
    #[arg(value_name = "REGION")]
    name: String,
    /// First copy the files, links and empty directories that were made, moved or changed there after the cut into this directory
    #[arg(long, value_name = "DIR")]
    export: Option<PathBuf>,
    /// Do it
    #[arg(long)]
    yes: bool,
}

impl Rejoin {
    pub async fn run(self, cluster: &Cluster<'_>) -> Result<()> {
        let (map, name, options) = (cluster.client.map(), &self.name, cluster.options);
        let (region, file) = (region_named(&map, name)?, options.cluster_file()?);
        let connect = |timeout| Client::from_file(&file, Some(name), timeout);
        let cut = date_of_loss(cluster, region).await?;
        if region == cluster.client.region() && (cut.is_none() || region == map.primary) {
            bail!(Exit::usage("run this with the --region of one that survived"));
        }
        let (cut, date) =
            cut.ok_or_else(|| Exit::no(format!("{name} has never been declared lost")))?;
        if map.region_state(region) != RegionState::Active {
            if let Some(into) = &self.export {
                let export = async {
                    Export { client: connect(options.timeout).await?.snapshot().await?, cut, into }
                        .run()
                        .await
                };
                export
                    .await
                    .with_context(|| format!("cannot export from {name}, which stays as it is"))?;
            }
            match (self.yes, &self.export) {
                (true, _) => cluster.set_state(region, RegionState::Active).await?,
                (false, Some(_)) => return Ok(()),
                (false, None) => bail!(Exit::no(format!(
                    "this gives up what was written in {name} after {}. Save that with --export, and add --yes",
                    rfc3339(date)
                ))),
            }
        } else if self.export.is_some() {
            bail!(Exit::no(format!("{name} has rejoined already, and has nothing to export")));
        }
        wait(async || {
            let synced = async {
                let client = connect(CALL_PATIENCE).await?;
                client.sync().await.map(|_| client.map())
            };
            // A region that has yet to hear of it is in step with its own history.
            let is_behind =
                !synced.await.is_ok_and(|it| (it.epoch, it.primary) == (map.epoch, map.primary));
            Ok(is_behind.then(|| format!("waiting for {name} to catch up")))
        })
        .await?;
        update_files(options, &cluster.client.map())?;
        output::lines([format!(
            "{name} is part of the cluster again. `tidewater status` shows what is left to copy."
        )])
    }
}

/// Where the history of `region` last parted from the cluster's.
async fn date_of_loss(
    Cluster { client, options }: &Cluster<'_>,
    region: RegionId,
) -> Result<Option<(Time, Date)>> {
    let mut operator =
        Operator::new(client.env().clone(), (*client.map()).clone(), options.timeout);
    let record = operator.record().await.map_err(Exit::no)?;
    let ending = record.into_iter().flat_map(|it| it.endings).rfind(|it| it.lost.contains(&region));
    let calendar = client.calendar().await?;
    Ok(ending.map(|it| (it.time, calendar.date_of(it.time))))
}

/// A walk through a lost region's own tree.
struct Export<'a> {
    client: Client,
    cut: Time,
    into: &'a Path,
}

impl Export<'_> {
    async fn run(&self) -> Result<()> {
        create_private_dir(self.into)?;
        let (mut unvisited, mut visits) =
            (vec![(DirId::ROOT, PathBuf::new())], FuturesUnordered::new());
        loop {
            while visits.len() < PARALLEL_FILES
                && let Some((dir, path)) = unvisited.pop()
            {
                visits.push(self.visit(dir, path));
            }
            let Some(below) = visits.next().await else { break };
            unvisited.extend(below?);
        }
        // The names too must be on the disk before the region gives up its own.
        Ok(rustix::fs::syncfs(std::fs::File::open(self.into)?)?)
    }

    /// Returns the directories in `dir`.
    async fn visit(&self, dir: DirId, path: PathBuf) -> Result<Vec<(DirId, PathBuf)>> {
        let (mut next, mut below) = (Some(self.client.list_page(dir, None).await?), Vec::new());
        let mut is_empty = true;
        while let Some(page) = next {
            is_empty &= page.entries.is_empty();
            for (name, listed) in &page.entries {
                let path = path.join(OsStr::from_bytes(name.as_bytes()));
                match *listed {
                    Listed::Directory(dir) => below.push((dir, path)),
                    Listed::File(file) if matches!(file.kind, Kind::File | Kind::Symlink) => {
                        self.export(&path, file.kind).await?;
                    }
                    Listed::File(_) => {}
                }
            }
            next = self.client.next_page(&page).await?;
        }
        if is_empty && dir != DirId::ROOT {
            self.export(&path, Kind::Directory).await?;
        }
        Ok(below)
    }

    async fn export(&self, relative: &Path, kind: Kind) -> Result<()> {
        self.copy_if_new(relative, kind).await.with_context(|| format!("/{}", relative.display()))
    }

    /// A listing has only dates, which wall clocks can move. So the file is looked up.
    async fn copy_if_new(&self, relative: &Path, kind: Kind) -> Result<()> {
        let (path, local) = (Path::new("/").join(relative), self.into.join(relative));
        let found = self.client.lookup(&path).await?;
        if found.value.since <= self.cut {
            return Ok(());
        }
        let parent = local.parent().expect("it has a name");
        // An earlier export may have left a user's link there, which leads wherever that user likes.
        let mut above = parent.ancestors().take_while(|&it| it != self.into);
        if let Some(link) = above.find(|it| it.is_symlink()) {
            bail!("{} is a symbolic link", link.display());
        }
        create_private_dir(parent)?;
        match kind {
            Kind::Directory => create_private_dir(&local)?,
            Kind::Symlink => {
                let target = self.client.read_link(&path).await?.value;
                let link = |draft: &Path| symlink(OsStr::from_bytes(&target), draft);
                tempfile::Builder::new().make_in(parent, link)?.persist(&local)?;
            }
            _ => {
                let (mut reader, mut draft) = (
                    self.client.open_found(found).await?,
                    tempfile::NamedTempFile::new_in(parent)?,
                );
                while let Some(bytes) = reader.read().await? {
                    draft.write_all(&bytes)?;
                }
                draft.persist(&local)?.sync_all()?;
            }
        }
        output::lines([path.as_os_str().as_bytes()])
    }
}
