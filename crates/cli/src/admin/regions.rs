//! `admin retire-region`.
//!
//! The region first stops taking writes. The others then copy what only it has, whatever the policies say, and are checked for
//! every block. Only then does it leave the map. Nothing on its own disks is erased.

use anyhow::{Context, Result, bail};
use futures::TryFutureExt;
use futures::future::{join_all, try_join_all};
use tidewater_check::{Depth, whole_in_none};
use tidewater_client::{Client, Error, OVERDUE_COPY, Policies};
use tidewater_protocol::reconcile::GetBookmark;
use tidewater_protocol::transition::GetStanding;
use tidewater_protocol::{
    ClusterMap, NodeKind, PrimaryEpoch, RegionId, RegionState, ShardId, Time,
};
use tokio::time::Instant;

use super::kept::{KeptBlocks, Leaving};
use super::rejoin::list_own_writes;
use super::{CALL_TIMEOUT, Cluster, is_overtaken, region_named, wait};
use crate::exit::Exit;
use crate::output::{self, count};

/// Take a region, dead or alive, out of the cluster for good, with all of its nodes
///
/// It is refused, and the files are listed, if any file is whole in no other region. That takes
/// reading every block of the others, like `check --contents`. It is also refused for a region that has
/// diverged, and for a lost one that is in reach and has writes of its own.
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  tidewater admin retire-region north")]
pub struct RetireRegion {
    /// The region. It cannot be the primary
    name: String,
    /// Go on even so, and give up what only that region has
    #[arg(long)]
    lose_files: bool,
    /// Instead, let a region whose retirement was interrupted take writes again
    #[arg(long, conflicts_with = "lose_files")]
    cancel: bool,
    #[command(flatten)]
    kept: KeptBlocks,
}

impl RetireRegion {
    pub async fn run(self, cluster: &Cluster<'_>) -> Result<()> {
        let (map, name) = (cluster.next_map().await?, &self.name);
        let region = region_named(&map, name)?;
        // One that is lost takes no writes anyway, and must not rejoin by accident.
        let state = map.region_state(region);
        let leaving = if state == RegionState::Lost { state } else { RegionState::Retiring };
        if self.cancel {
            return cluster.cancel_retirement(region).await;
        }
        if region != map.primary && region == cluster.client.region() {
            bail!(Exit::usage("run this with the --region of one that stays"));
        }
        if state != RegionState::Retired {
            let nodes = map.nodes_in(region, NodeKind::Storage).map(|(id, _)| id).collect();
            let disks = Leaving { nodes, ..Leaving::default() };
            let allow_dropping = || self.kept.allow_dropping(cluster, (name, region), &disks);
            allow_dropping().await?;
            cluster.change_state(region, map.epoch, state, leaving).await?;
            // The hand-over can take hours, in which the region goes on erasing.
            let handed_over = self.hand_over_files(cluster, region).and_then(|()| allow_dropping());
            if let Err(refusal) = handed_over.await {
                cluster.cancel_retirement(region).await?;
                let refusal = refusal.context(format!("{name} stays in the cluster"));
                // All has been undone, so a check that could not be made leaves no outcome unknown.
                return Err(match refusal.downcast_ref() {
                    Some(Error::RetryLater(_)) => Exit::retry_later(format!("{refusal:#}")).into(),
                    _ => refusal,
                });
            }
            cluster.change_state(region, map.epoch, leaving, RegionState::Retired).await?;
        }
        cluster.update_files(&cluster.client.map())?;
        // A save that was under way when writes were stopped may have got past the first look.
        // A region that has begun to retire since still has its files, and its own command answers for them.
        let others = cluster.other_regions(region, RegionState::takes_part).await?;
        let is_unheard = others.len() == 1 && cluster.client.map().region_ids().count() > 1;
        if is_unheard && state.takes_part() {
            eprintln!(
                "no other region has heard of this. If none does within 30 seconds, writes wait for one, or for `tidewater admin go-alone`"
            );
        }
        if !self.lose_files && list_lacking(&others, Depth::Tree).await? > 0 {
            bail!(Exit::no(format!("{name} is retired, but only its disks have these files")));
        }
        if self.lose_files {
            // `status` must not say OK from now on. It shows such a file once a region has found that it
            // is lost, which ends this wait, or else once its copy is overdue.
            let find = async |it: &Client| it.with_timeout(OVERDUE_COPY).sync_contents().await;
            join_all(others.iter().map(find)).await;
        }
        // A promotion can undo a retirement that no other region has heard of. Nothing undoes a revocation.
        match is_unheard {
            true => eprintln!(
                "its credentials are not revoked. Run this again when another region is back"
            ),
            false => super::credentials::revoke_departed(cluster).await?,
        }
        output::lines([format!(
            "{name} is no longer part of the cluster, and can be switched off."
        )])
    }

    async fn hand_over_files(&self, cluster: &Cluster<'_>, region: RegionId) -> Result<()> {
        self.unless_given_up(require_no_own_writes(cluster, region).await)?;
        self.unless_given_up(require_primary_knows_all(cluster, region).await)?;
        if let Err(error) = name_narrowed_policies(&cluster.client, region).await {
            eprintln!("cannot tell which policies name the region: {error:#}");
        }
        // Two regions that are retired at once must not each rely on the other's copies.
        let others = cluster.other_regions(region, |it| it == RegionState::Active).await?;
        // One region with each file is enough, and the check says if there is one.
        let copy_out = async || {
            _ = Policies::of(&others[0]).copy_out().await;
            join_all(others.iter().map(Client::sync_contents)).await;
        };
        copy_out().await;
        let lacking = list_lacking(&others, Depth::Contents).await?;
        if lacking == 0 {
            // A save that was under way when writes were stopped has no copy queued, if a policy keeps it there.
            copy_out().await;
        }
        match lacking {
            lacking @ 1.. if !self.lose_files => bail!(Exit::no(format!(
                "no other region has all of {}. Bring it back, or give them up with --lose-files",
                count(lacking, "file")
            ))),
            // A set may have been restored in the hours that this has taken.
            _ if !self.lose_files => require_primary_knows_all(cluster, region).await,
            _ => Ok(()),
        }
    }

    /// With `--lose-files`, a refusal is only printed.
    fn unless_given_up(&self, checked: Result<()>) -> Result<()> {
        match checked {
            Err(refusal) if self.lose_files => eprintln!("going on, though {refusal:#}"),
            checked => checked?,
        }
        Ok(())
    }
}

/// A lost region may have confirmed writes after the cut, which no `rejoin` can export once it is retired.
async fn require_no_own_writes(cluster: &Cluster<'_>, region: RegionId) -> Result<()> {
    let map = cluster.client.map();
    if map.region_state(region) != RegionState::Lost {
        return Ok(());
    }
    // A node of an earlier epoch answers few other calls.
    let (name, probe) = (map.region_name(region), GetStanding(Time::MAX));
    let calls = map.nodes_in(region, NodeKind::Meta).map(|(id, node)| {
        cluster.client.peers().node(id, &node.address).call_within(CALL_TIMEOUT, &probe)
    });
    if join_all(calls).await.iter().all(Result::is_err) {
        eprintln!("{name} is out of reach, so what it wrote after it was cut off is not listed");
        return Ok(());
    }
    let listed = list_own_writes(cluster, region).await;
    match listed.context("its own writes cannot be listed")? {
        0 => Ok(()),
        listed => bail!(Exit::no(format!(
            "only {name} has {}, as listed. `tidewater admin rejoin {name} --export DIR` saves that, and --lose-files gives it up",
            count(listed, "confirmed change")
        ))),
    }
}

/// Files are copied out and checked by the primary's records. After a restore of the primary those can lack a file:
/// until the pass has written its record again, or for good if only a diverged region lists it.
async fn require_primary_knows_all(cluster: &Cluster<'_>, region: RegionId) -> Result<()> {
    let (client, began) = (&cluster.client, Instant::now());
    let needs_pass = async |shard: ShardId| {
        let (progress, _) = client.call_leader(shard.into(), &GetBookmark { shard }).await?;
        Ok::<_, Error>(progress.lost_after.is_some())
    };
    wait(async || {
        let is_due = try_join_all(client.map().shards.all().map(needs_pass)).await?.contains(&true);
        if is_due && began.elapsed() > cluster.options.timeout {
            bail!(Exit::retry_later(
                "the pass that follows a restore or a reboot has yet to end, so files could be missed".into()
            ));
        }
        Ok(is_due.then(|| "waiting for the pass that follows a restore or a reboot".into()))
    })
    .await?;
    let status = client.status().await?;
    if status.diverged.keys().any(|id| status.map.nodes[id].region == region) {
        bail!(Exit::no(
            "it has diverged, and may list files that the primary has lost. Copy those out, as docs/running/operations.md#a-diverged-region says. --lose-files gives them up"
        ));
    }
    Ok(())
}

/// Prints the directories whose policies name the `leaving` region, and fewer than two that stay.
async fn name_narrowed_policies(client: &Client, leaving: RegionId) -> Result<()> {
    let map = client.map();
    let staying = Vec::from_iter(map.region_ids().filter(|&it| it != leaving));
    if staying.len() < 2 {
        return Ok(());
    }
    for (names, policy) in Policies::of(client).list().await? {
        let wanted = policy.wanted();
        if wanted.contains(leaving) && staying.iter().filter(|&&it| wanted.contains(it)).count() < 2
        {
            let path = Vec::from_iter(names.iter().map(ToString::to_string)).join("/");
            let name = map.region_name(leaving);
            let note = format!("/{path}: without {name}, its policy may keep files in one region");
            eprintln!("{}. Name another with `tidewater policy set`", output::tame(&note));
        }
    }
    Ok(())
}

/// Prints the files that are whole in none of these regions, and returns how many there are.
async fn list_lacking(regions: &[Client], depth: Depth) -> Result<usize> {
    let files = whole_in_none(regions, depth).await.context("cannot check the other regions")?;
    let unnamed = files.records.iter().filter(|(_, names)| names.is_empty());
    let unnamed =
        unnamed.map(|(file, _)| format!("file {file}, which has been removed or replaced"));
    let named = files.names().into_iter().map(|it| it.path.clone());
    let lines = Vec::from_iter(named.chain(unnamed.map(Vec::from)));
    output::lines(&lines).map(|()| lines.len())
}

impl Cluster<'_> {
    /// Takes a step that was decided in `epoch`, on a region in the state `from`. Once either has
    /// changed, the region may have writes or last copies that the command has not seen.
    pub(super) async fn change_state(
        &self,
        region: RegionId,
        epoch: PrimaryEpoch,
        from: RegionState,
        to: RegionState,
    ) -> Result<()> {
        let decide = |map: &ClusterMap| {
            let overtaken = match map.region_state(region) {
                _ if map.epoch != epoch => "changed the primary",
                state if state == from || state == to => return Ok(to),
                RegionState::Active if from == RegionState::Retiring => "cancelled the retirement",
                _ => "rejoined or retired the region",
            };
            Err(Exit::no(format!(
                "another command has {overtaken} meanwhile; see `tidewater status` before you run this again"
            )))
        };
        self.set_state(region, decide).await
    }

    /// A region that is lost by now stays so.
    async fn cancel_retirement(&self, region: RegionId) -> Result<()> {
        let decide = |map: &ClusterMap| match map.region_state(region) {
            RegionState::Lost => Ok(RegionState::Lost),
            _ => Ok(RegionState::Active),
        };
        self.set_state(region, decide).await
    }

    /// Gives `region` the state that is decided from the very map that this replaces. Returns once
    /// every node of the primary that answers goes by it.
    async fn set_state(
        &self,
        region: RegionId,
        decide: impl Fn(&ClusterMap) -> Result<RegionState, Exit>,
    ) -> Result<()> {
        let version = loop {
            let mut map = self.next_map().await?;
            match decide(&map)? {
                RegionState::Retired => map.retire(region),
                state => map.regions[usize::from(region.0)].state = state,
            }
            let version = map.version;
            match self.set_map(map).await {
                // A command that started over would forget what it had decided on.
                Err(error) if is_overtaken(&error) => {}
                set => break set.map(|()| version)?,
            }
        };
        wait(async || {
            let status = self.client.status().await?;
            let voters = status.map.sets(status.map.primary).concat();
            let mut answers = voters.iter().filter_map(|node| status.nodes.get(node));
            let is_known = answers.all(|node| node.map_version >= version);
            Ok((!is_known).then(|| "waiting for the primary's nodes to hear of it".into()))
        })
        .await
    }

    /// A client of the primary, and of each other region whose state `counts` and that has caught up with it.
    async fn other_regions(
        &self,
        leaving: RegionId,
        counts: fn(RegionState) -> bool,
    ) -> Result<Vec<Client>> {
        let (map, file) = (self.client.map(), self.options.cluster_file()?);
        let connect = async |map: &ClusterMap, region| {
            let name = Some(map.region_name(region));
            let client = Client::from_file(&file, name, self.options.timeout).await?;
            // A primary that yields to a rival answers no catch-up, and has nothing to catch up with.
            if region == map.primary { Ok(client) } else { client.sync().await.map(|_| client) }
        };
        let primary = connect(&map, map.primary).await?;
        let others = map.region_ids().filter(|&it| it != map.primary && it != leaving);
        let others = others.filter(|&it| counts(map.region_state(it)));
        let others = join_all(others.map(|region| connect(&map, region))).await;
        Ok([primary].into_iter().chain(others.into_iter().flatten()).collect())
    }
}
