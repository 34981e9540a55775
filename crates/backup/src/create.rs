//! Making a backup, or going on with one that was interrupted.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use tidewater_client::{Client, Copying, Error, Snapshots};
use tidewater_protocol::policy::RegionSet;
use tidewater_protocol::registry::{Heartbeat, VolumeChanges};
use tidewater_protocol::snapshot::Snapshot;
use tidewater_protocol::{Entry, FsError, GroupId, Name, ShardId};
use tokio::time::{Instant, sleep};

use crate::directory::{Directory, MANIFEST, PLAN};
use crate::homes::{self, FlawCount, KeeperDoubts, Wants};
use crate::keepers::{self, Keepers};
use crate::manifest::{self, Manifest, Plan, Tree};
use crate::source::Source;
use crate::table::{Row, TableName};
use crate::{Backup, trees};

/// The pause between two looks at the files that no keeper has yet. A guess.
const POLL_PERIOD: Duration = Duration::from_millis(250);

/// How long the other keepers get to catch up, once each file is in one. A guess: a healthy region lags by seconds, and one
/// that is cut off, or that a policy leaves out, must not hold the backup up.
const LAG_TIMEOUT: Duration = Duration::from_secs(15);

/// How far a [`create`] has got.
#[derive(Default)]
pub struct Progress {
    /// How many steps there are: one for each snapshot, and two for each shard.
    pub steps: AtomicU64,
    /// How many of those are done.
    pub done: AtomicU64,
    /// How many files of the live tree have been copied.
    pub files: AtomicU64,
    /// How many records it waits for, to be copied to a region that keeps erased blocks.
    pub awaited: AtomicU64,
    /// Whether it goes on from an earlier run, at that run's instant.
    pub is_resumed: AtomicBool,
}

/// Writes a backup to the directory at `path`. The `client` must be an admin's.
///
/// It waits for files to reach a region that keeps erased blocks, until none has for the client's timeout. If any is left
/// out then, the backup is finished all the same, and is not [whole](Manifest::is_whole).
pub async fn create(client: &Client, path: &Path, progress: &Arc<Progress>) -> Result<Backup> {
    let began = Instant::now();
    // This comes before the instant: a node that began to keep blocks later may have erased some of the instant's.
    let Keepers { regions, others } = Keepers::find(client).await?;
    let (directory, _lock) = Directory::lock(path).with_context(|| path.display().to_string())?;
    let source = match resume(client, &directory, &regions).await? {
        Some(source) => {
            progress.is_resumed.store(true, Relaxed);
            source
        }
        None => begin(client, directory, regions).await?,
    };
    let run = Run { source: Arc::new(source), progress: progress.clone(), began };
    let mut plan = run.source.plan.clone();
    let steps = plan.snapshots.len() + 2 * plan.map.shards.all().len();
    progress.steps.store(steps as u64, Relaxed);

    let wants = Arc::new(Mutex::new(Wants::new(&run.source.directory)));
    // Snapshots come first, since nothing keeps them from being deleted.
    let left_out = run.copy_snapshots(&wants).await?;
    plan.snapshots.retain(|it| !left_out.contains_key(&it.name));
    let files = run.copy_shards(&wants).await?;
    let wants = std::mem::replace(&mut *wants.lock(), Wants::new(&run.source.directory));
    run.copy_homes(Arc::new(wants)).await?;
    let (flaws, lacking) = run.until_kept().await?;
    run.copy_volumes().await?;
    run.require_plan_holds().await?;

    let named = |wanted: fn(&FsError) -> bool| {
        left_out.iter().filter(|it| wanted(it.1)).map(|it| it.0.clone()).collect()
    };
    run.finish(Manifest {
        whole_in: plan.keeper_set() - lacking,
        plan,
        map: (*client.map()).clone(),
        tables: BTreeMap::new(),
        table_bytes: 0,
        files,
        flaws,
        deleted_snapshots: named(|no| *no == FsError::SnapshotDeleted),
        damaged_snapshots: named(|no| *no != FsError::SnapshotDeleted),
        other_regions: others,
    })?;
    Backup::open(path)
}

type KeepTimes = BTreeMap<tidewater_protocol::RegionId, Duration>;

/// The source of an interrupted run, unless its instant is of no use any more.
async fn resume(
    client: &Client,
    directory: &Directory,
    keepers: &KeepTimes,
) -> Result<Option<Source>> {
    let (Ok(Some(plan)), map) = (directory.load::<Plan>(PLAN), client.map()) else {
        return Ok(None);
    };
    if plan.map.cluster != map.cluster {
        bail!("{} holds an unfinished backup of another cluster", directory.0.display());
    }
    if plan.map.epoch != map.epoch
        || plan.keepers != *keepers
        || plan.good_until().is_some_and(|end| end <= client.date())
        || plan.instant > client.sync().await?
        || plan.term_jump != client.term_jump()
    {
        return Ok(None);
    }
    let client = client.at(plan.instant).snapshot().await?;
    let source = Source { client, plan, directory: directory.clone() };
    Ok(trees::is_instant_readable(&source).await?.then_some(source))
}

async fn begin(client: &Client, directory: Directory, keepers: KeepTimes) -> Result<Source> {
    directory.tidy(|_| false)?;
    let (map, instant) = ((*client.map()).clone(), client.sync().await?);
    let (term_jump, client) = (client.term_jump(), client.at(instant).snapshot().await?);
    let snapshots = Snapshots::of(&client).list().await?.value;
    let snapshots = snapshots.into_iter().map(Arc::unwrap_or_clone).collect();
    let (id, date) = (client.env().random(), client.calendar().await?.date_of(instant));
    let plan = Plan { id, map, instant, date, keepers, snapshots, term_jump };
    directory.save(PLAN, &plan)?;
    Ok(Source { client, plan, directory })
}

#[derive(Clone)]
struct Run {
    source: Arc<Source>,
    progress: Arc<Progress>,
    began: Instant,
}

impl Run {
    /// Returns those that could not be read, and why.
    async fn copy_snapshots(&self, wants: &Arc<Mutex<Wants>>) -> Result<BTreeMap<Name, FsError>> {
        let copy = |snapshot: Snapshot| {
            let (run, wants) = (self.clone(), wants.clone());
            async move {
                match trees::copy_snapshot(&run.source, &snapshot).await? {
                    Ok(()) => run.read_back(Tree::Snapshot(snapshot.id), wants).await.map(|_| None),
                    Err(no) => Ok(Some((snapshot.name, no))),
                }
            }
        };
        let left_out = self.source.for_each(self.source.plan.snapshots.clone(), copy).await?;
        Ok(left_out.into_iter().flatten().collect())
    }

    /// Returns how many files they have.
    async fn copy_shards(&self, wants: &Arc<Mutex<Wants>>) -> Result<u64> {
        let copy = |shard| {
            let (run, wants) = (self.clone(), wants.clone());
            async move {
                trees::copy_shard(&run.source, shard).await?;
                let files = run.read_back(Tree::Shard(shard), wants).await?;
                run.progress.files.fetch_add(files, Relaxed);
                Ok(files)
            }
        };
        Ok(self.source.for_each(self.source.plan.map.shards.all(), copy).await?.into_iter().sum())
    }

    /// Notes what the files of a tree need of their homes, and counts them.
    async fn read_back(&self, tree: Tree, wants: Arc<Mutex<Wants>>) -> Result<u64> {
        let table = self.source.table(&tree.entries())?;
        let read = move || {
            let mut files = 0;
            for block in table.blocks() {
                let (block, mut wants) = (block?, wants.lock());
                for (_, entry) in &block {
                    if let Entry::File(file) = entry {
                        wants.add(file)?;
                        files += 1;
                    }
                }
            }
            Ok(files)
        };
        let files = self.source.client.env().blocking(read).await;
        self.progress.done.fetch_add(1, Relaxed);
        files
    }

    /// No disk counts that was gone when this run began.
    async fn doubts(&self) -> Result<Arc<KeeperDoubts>> {
        let Source { client, plan, .. } = &*self.source;
        keepers::doubts(client, &plan.keepers, self.began.elapsed()).await.map(Arc::new)
    }

    async fn copy_homes(&self, wants: Arc<Wants>) -> Result<()> {
        let doubts = self.doubts().await?;
        let copy = |home| {
            let (run, wants, doubts) = (self.clone(), wants.clone(), doubts.clone());
            async move {
                homes::copy(&run.source, home, &wants, &doubts).await?;
                run.progress.done.fetch_add(1, Relaxed);
                Ok(())
            }
        };
        self.source.for_each(self.source.plan.map.shards.all(), copy).await.map(drop)
    }

    /// Waits for as long as files go on reaching the keepers. Returns how many flaws are left, and the keepers that lack
    /// what another has.
    async fn until_kept(&self) -> Result<(u64, RegionSet)> {
        let Source { client, plan, .. } = &*self.source;
        let regions = plan.keepers.keys().copied().collect();
        // It lasts at least until every disk that works has sent a heartbeat.
        let timeout = client.timeout().max(3 * Heartbeat::PERIOD);
        let mut copying = Copying::new(regions, plan.instant, timeout);
        let (mut counts, mut homes) = (BTreeMap::new(), Vec::from_iter(plan.map.shards.all()));
        let mut all_kept = None;
        loop {
            let doubts = self.doubts().await?;
            let look = |home: ShardId| {
                let (source, doubts) = (self.source.clone(), doubts.clone());
                async move { Ok((home, homes::look_again(&source, home, &doubts).await?)) }
            };
            counts.extend(self.source.for_each(homes, look).await?);
            let sum = |part: fn(&FlawCount) -> u64| counts.values().map(part).sum::<u64>();
            let awaited = sum(|it| it.passing);
            if self.progress.awaited.swap(awaited, Relaxed) != awaited {
                copying.note_progress();
            }
            let lacking = counts.values().fold(RegionSet::default(), |all, it| all | it.lacking);
            let is_over = match awaited {
                0 => {
                    let waited = all_kept.get_or_insert_with(Instant::now).elapsed();
                    lacking.count() == 0 || waited >= LAG_TIMEOUT.min(timeout)
                }
                _ => plan.keepers.is_empty() || copying.has_stalled(client).await,
            };
            if is_over {
                return Ok((sum(|it| it.all), lacking));
            }
            let is_open = |it: &FlawCount| it.passing > 0 || it.lacking.count() > 0;
            homes = counts.iter().filter(|it| is_open(it.1)).map(|it| *it.0).collect();
            sleep(POLL_PERIOD).await;
        }
    }

    /// They are read last, when they have changed least by the time that the backup is needed.
    async fn copy_volumes(&self) -> Result<()> {
        let (client, mut volumes, mut after) = (&self.source.client, BTreeMap::new(), 0);
        loop {
            let call = VolumeChanges { after, takes_edits: false };
            let changes = client.call_replica(GroupId::Registry, &call).await?;
            let is_last = changes.is_last();
            volumes.extend(changes.volumes.into_iter().map(|it| (it.id, Arc::unwrap_or_clone(it))));
            if is_last {
                break;
            }
            after = changes.version;
        }
        let mut table = self.source.writer(&manifest::volumes())?;
        volumes.into_iter().try_for_each(|(id, volume)| table.push(id, volume))?;
        table.finish(client.env()).await
    }

    async fn require_plan_holds(&self) -> Result<()> {
        let Source { client, plan, .. } = &*self.source;
        client.refresh_map().await?;
        client.sync().await?;
        let now = Keepers::find(client).await?.regions;
        if client.map().epoch != plan.map.epoch {
            // A promotion can cut off writes that the shards which were read first had.
            Err(Error::InstantLost).context("the primary region has changed; run this again")
        } else if client.term_jump() != plan.term_jump {
            // So can metadata nodes that are restored from their own backups.
            Err(Error::InstantLost).context("the cluster has lost writes meanwhile; run this again")
        } else if plan.keepers.iter().any(|(region, time)| now.get(region) < Some(time)) {
            bail!("a storage node has stopped keeping erased blocks for as long; run this again")
        } else if plan.good_until().is_some_and(|end| end <= client.date()) {
            bail!("this has taken longer than the storage nodes' `keep_erased`; lengthen that")
        } else {
            Ok(())
        }
    }

    fn finish(&self, mut manifest: Manifest) -> Result<()> {
        for snapshot in manifest.plan.snapshots.clone() {
            self.list(&mut manifest, Tree::Snapshot(snapshot.id).dirs())?;
            self.list(&mut manifest, Tree::Snapshot(snapshot.id).entries())?;
        }
        for shard in manifest.map.shards.all() {
            self.list(&mut manifest, Tree::Shard(shard).dirs())?;
            self.list(&mut manifest, Tree::Shard(shard).entries())?;
            self.list(&mut manifest, manifest::tails(shard))?;
            self.list(&mut manifest, manifest::layouts(shard))?;
            self.list(&mut manifest, manifest::flaws(shard))?;
        }
        self.list(&mut manifest, manifest::volumes())?;
        let directory = &self.source.directory;
        directory.tidy(|name| manifest.tables.contains_key(name))?;
        directory.save(MANIFEST, &manifest)?;
        Ok(std::fs::remove_file(directory.0.join(PLAN))?)
    }

    fn list<K: Row + Ord, V: Row>(&self, to: &mut Manifest, name: TableName<K, V>) -> Result<()> {
        let table = self.source.table(&name)?;
        to.table_bytes += table.len_bytes;
        to.tables.insert(name.0, table.checksum);
        Ok(())
    }
}
