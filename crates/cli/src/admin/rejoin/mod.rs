//! `admin rejoin`.
//!
//! The lost region is first made to stop taking writes. `changes` then finds all that it alone has, and `export` copies
//! that out. Only then does the map let it back in, whereupon its nodes cut their logs.

mod changes;
mod export;
mod manifest;

use std::cell::Cell;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use tidewater_client::{Client, Error, User};
use tidewater_promotion::{Operator, OwnHistory};
use tidewater_protocol::transition::EpochRecord;
use tidewater_protocol::{RegionId, RegionState, Time};

use self::changes::{Change, Histories};
use self::export::Export;
use self::manifest::Manifest;
use super::{CALL_TIMEOUT, Cluster, region_named, update_files, wait};
use crate::exit::Exit;
use crate::output::{self, count};
use crate::times::rfc3339;

const DISKS_ARE_MISSING: &str = "its metadata disks are empty, but its marks show that it had others, which may only be unmounted";

/// Bring back a region that `promote` gave up, as an ordinary one
///
/// It keeps its blocks, so the lost files can be read again. The writes that it alone acknowledged are listed, and then
/// given up for good. If there are any, that takes --export or --lose-files. Until then its own tree can still be read with --region.
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  tidewater admin rejoin east --export ./only-in-east --yes")]
pub struct Rejoin {
    /// The region
    #[arg(value_name = "REGION")]
    name: String,
    /// First copy all that was made, moved or changed there after the cut into this directory: snapshots, and replaced and unfinished versions too
    #[arg(long, value_name = "DIR")]
    export: Option<PathBuf>,
    /// Give up whatever is not exported: all of that without --export, or else what cannot be read, be it the region's whole tree
    #[arg(long)]
    lose_files: bool,
    /// Do it
    #[arg(long)]
    yes: bool,
}

impl Rejoin {
    pub async fn run(self, cluster: &Cluster<'_>) -> Result<()> {
        let (mut map, name, options) = (cluster.next_map().await?, &self.name, cluster.options);
        let (region, file) = (region_named(&map, name)?, options.cluster_file()?);
        let connect = |timeout| Client::from_file(&file, Some(name), timeout);
        let loss = last_loss(cluster, region).await?;
        if region == cluster.client.region() && (loss.is_none() || region == map.primary) {
            bail!(Exit::usage("run this with the --region of one that survived"));
        }
        let (record, cut) =
            loss.ok_or_else(|| Exit::no(format!("{name} has never been declared lost")))?;
        if map.region_state(region) == RegionState::Lost {
            let shown = self.show_changes(cluster, region, &record, cut).await;
            shown.with_context(|| format!("{name} stays as it is"))?;
            match (self.yes, &self.export) {
                (true, _) => {
                    let mut operator = operator(cluster);
                    let before = operator.map().epoch;
                    operator.outrank(region).await.map_err(Exit::no)?;
                    if before == map.epoch {
                        map.epoch = operator.map().epoch;
                    }
                    cluster
                        .change_state(region, map.epoch, RegionState::Lost, RegionState::Active)
                        .await?
                }
                (false, Some(_)) => return Ok(()),
                (false, None) => bail!(Exit::no(format!(
                    "this gives up what was written in {name} after {}, as listed. Save that with --export, and add --yes",
                    rfc3339(cluster.client.calendar().await?.date_of(cut))
                ))),
            }
        } else if map.region_state(region) == RegionState::Retired {
            bail!(Exit::no(format!("{name} was retired, and stays so")));
        } else if let Some(dir) = &self.export {
            let said = format!("{name} has rejoined already, and has nothing more to export");
            // This same command may have been interrupted after its export.
            if !self.yes || !Manifest::path(dir, cut).exists() {
                bail!(Exit::no(said));
            }
            eprintln!("{said}");
        }
        wait(async || {
            // The survivors do not answer while their primary changes.
            _ = cluster.client.with_timeout(CALL_TIMEOUT).refresh_map().await;
            let map = cluster.client.map();
            if !map.region_state(region).takes_part() {
                bail!(Exit::no(format!("{name} has been given up again meanwhile")));
            }
            let synced = async {
                let client = connect(CALL_TIMEOUT).await?;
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

    /// Lists, and exports if asked to, all that `region` alone has. It fails unless that is all, or the operator
    /// accepts less.
    async fn show_changes(
        &self,
        cluster: &Cluster<'_>,
        region: RegionId,
        record: &EpochRecord,
        cut: Time,
    ) -> Result<()> {
        let export = self
            .export
            .as_deref()
            .map(|it| Export::new(it, cut, cluster.client.map()))
            .transpose()?;
        let (listed, unread, unwritten) = (Cell::new(0), Cell::new(0), Cell::new(0));
        let take = async |change: Change| {
            list(&change, &listed)?;
            if let Some(export) = &export
                && let Err(error) = export.copy(&change).await
            {
                let line = String::from_utf8_lossy(&change.line()).into_owned();
                eprintln!("{}", output::tame(&format!("not exported: {line}: {error:#}")));
                if error.is::<Error>() { &unread } else { &unwritten }.update(|it| it + 1);
            }
            Ok(())
        };
        let own = operator(cluster).depose(region, record).await;
        let unseen = match own {
            Ok(OwnHistory::Empty) if export.is_some() => {
                Some("its metadata disks are empty, and may only be unmounted".into())
            }
            Ok(OwnHistory::Empty) => {
                eprintln!(
                    "the metadata disks of {} are empty, so no writes of its own can be listed",
                    self.name
                );
                None
            }
            Ok(OwnHistory::Missing) => Some(DISKS_ARE_MISSING.into()),
            Ok(OwnHistory::Ended) => match compare(cluster, region, cut, &take).await {
                Err(error) if error.is::<Error>() => {
                    Some(format!("its tree cannot be read: {error:#}"))
                }
                compared => compared.map(|()| None)?,
            },
            Ok(OwnHistory::Rival(parted)) => {
                compare(cluster, region, parted, &take).await?;
                export.as_ref().map_or(Ok(()), Export::sync)?;
                bail!(Exit::no(format!(
                    "it has been promoted too, and cannot rejoin. Save what is listed with --export, switch it off, and run `tidewater admin retire-region {}`",
                    self.name
                )));
            }
            Err(refusal) => Some(refusal.to_string()),
        };
        export.map_or(Ok(()), |it| it.sync())?;
        if unwritten.get() > 0 {
            bail!(Exit::no(format!(
                "{} could not be written here",
                count(unwritten.get(), "file")
            )));
        }
        let unread = (unread.get() > 0)
            .then(|| format!("{} could not be read", count(unread.get(), "file")));
        match unseen.or(unread) {
            Some(what) if self.lose_files => eprintln!("going on, though {what}"),
            Some(what) => bail!(Exit::no(format!(
                "{what}. Mend that and run this again, or give that up with --lose-files"
            ))),
            None if self.yes && self.export.is_none() && !self.lose_files && listed.get() > 0 => {
                bail!(Exit::no(format!(
                    "this would give up {}, as listed. Save that with --export DIR, or give it up with --lose-files",
                    count(listed.get(), "confirmed change")
                )))
            }
            None => {}
        }
        Ok(())
    }
}

/// Ends the history of a lost `region`, prints the changes that only it has, and returns how many there are.
pub async fn list_own_writes(cluster: &Cluster<'_>, region: RegionId) -> Result<usize> {
    let (record, cut) = last_loss(cluster, region).await?.context("its loss is not on record")?;
    let since = match operator(cluster).depose(region, &record).await.map_err(Exit::no)? {
        OwnHistory::Empty => return Ok(0),
        OwnHistory::Missing => bail!(Exit::no(DISKS_ARE_MISSING)),
        OwnHistory::Ended => cut,
        OwnHistory::Rival(parted) => parted,
    };
    let listed = Cell::new(0);
    compare(cluster, region, since, &async |change| list(&change, &listed)).await?;
    Ok(listed.get())
}

/// The record of this epoch, and the time at which `region` was last given up, if ever.
async fn last_loss(cluster: &Cluster<'_>, region: RegionId) -> Result<Option<(EpochRecord, Time)>> {
    let record = operator(cluster).record().await.map_err(Exit::no)?;
    let endings = record.iter().flat_map(|it| &it.endings);
    let cut = endings.rev().find(|it| it.lost.contains(&region)).map(|it| it.time);
    Ok(record.zip(cut))
}

/// Gives `take` each change that the lost `region` has made `since` that time.
async fn compare(
    cluster: &Cluster<'_>,
    region: RegionId,
    since: Time,
    take: &impl AsyncFn(Change) -> Result<()>,
) -> Result<()> {
    let (map, file) = (cluster.client.map(), cluster.options.cluster_file()?);
    let name = Some(map.region_name(region));
    let lost = Client::from_file(&file, name, cluster.options.timeout).await?;
    let [lost, survivors] = [&lost, &cluster.client].map(|it| it.as_user(User::ROOT));
    Histories::new(&lost, &survivors, since).await?.compare(take).await
}

fn list(change: &Change, listed: &Cell<usize>) -> Result<()> {
    listed.update(|it| it + usize::from(change.is_listed()));
    output::lines(change.is_listed().then(|| change.line()))
}

fn operator(Cluster { client, options }: &Cluster<'_>) -> Operator {
    Operator::new(client.env().clone(), (*client.map()).clone(), options.timeout)
}
