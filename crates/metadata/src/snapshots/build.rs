//! Building one snapshot: reading a subtree at one instant, and writing its manifest and its pins.
//!
//! The reads are ordinary reads of the past, with the creator's rights, so no writer waits for them.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join;
use futures::stream::{FuturesOrdered, FuturesUnordered};
use tidewater_protocol::read::{Answer, Found, List, Lookup, Scope, StatDir, When};
use tidewater_protocol::snapshot::manifest::{CopiedPage, CopyDir};
use tidewater_protocol::snapshot::{Ancestors, CATALOG, Snapshot, Totals};
use tidewater_protocol::{
    Call, DirId, Entry, Failure, FileId, Inode, Kind, Name, No, RegionId, Resolved, ShardId,
    SnapshotId, Time,
};
use tidewater_tree::manifest::{self, ManifestWriter, PAGE_BYTES};
use tidewater_tree::shard::catalog::{Build, Builds, Update};
use tidewater_tree::shard::snapshots::{Building, Step};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::steps::{PARALLEL_STEPS, insist};
use crate::node::Node;

/// The most entries in one snapshot. A guess: every replica set stores its share of some gigabytes
/// for it, and it takes minutes, during which history is not pruned beyond its instant.
const MAX_ENTRIES: u64 = 50_000_000;

/// The most different permissions that may stop somebody on the way to one directory. Each directory's
/// part of the manifest repeats them. A guess, far above what any tree has.
const MAX_RESTRICTIONS: usize = 64;

/// How many directories are read ahead of the one that is being copied. A guess.
const PARALLEL_READS: usize = 32;

/// How often the catalog is told how far a build has got. Its client waits for as long as that grows.
const PROGRESS_PERIOD: Duration = Duration::from_millis(500);

impl Node {
    /// Makes attempts until the catalog has the outcome of one.
    pub(super) async fn build_snapshot(self: Arc<Self>, build: Build) {
        while let Some((id, building)) = insist(|| self.begin_attempt(build.began)).await {
            self.step_everywhere(&building, Step::Note).await;
            let instant = insist(|| self.newest_time()).await;
            let update =
                match (Attempt { node: &self, build: &build, id, instant }).run(&building).await {
                    Ok(snapshot) => Update::Publish(Box::new(snapshot)),
                    Err(no) => Update::Fail(id, no),
                };
            // A region shows a snapshot only once all of its shards have their parts.
            let stored = insist(|| self.newest_time()).await;
            insist(|| self.wait_for_clock(stored)).await;
            insist(|| self.update_catalog(update.clone())).await;
        }
    }

    /// Draws an id that no other task has, unless the build has ended.
    async fn begin_attempt(&self, began: Time) -> Result<Option<(SnapshotId, Building)>, Failure> {
        let builds = || self.read(CATALOG, |_, state, _| Builds::load(state));
        loop {
            let before = builds()?;
            if !before.under_way.iter().any(|build| build.began == began) {
                return Ok(None);
            }
            if self.update_catalog(Update::Attempt(began, before.next_id())).await? {
                return Ok(Some((before.next_id(), builds()?.building())));
            }
        }
    }
}

#[derive(Clone, Copy)]
struct Attempt<'a> {
    node: &'a Node,
    build: &'a Build,
    id: SnapshotId,
    instant: Time,
}

impl Attempt<'_> {
    async fn run(&self, building: &Building) -> Result<Snapshot, No> {
        let (top, ancestors) = self.find_source().await?;
        let owner = self.read(top, |scope| StatDir { scope }).await?.access.uid;
        let (steps, to_send) = mpsc::channel(PARALLEL_STEPS);
        let copied = Copier::new(self, steps).copy(top, &ancestors);
        let (totals, ()) = try_join(copied, self.send_steps(building, to_send)).await?;
        let (Attempt { id, instant, .. }, Build { name, source, user, .. }) =
            (*self, self.build.clone());
        Ok(Snapshot {
            id,
            name,
            source,
            creator: user.uid,
            owner,
            ancestors,
            instant,
            date: self.node.date_offset().date_of(instant),
            published: Time::ZERO,
            totals,
        })
    }

    /// Fails if a shard has heard that this attempt was given up.
    async fn send_steps(
        &self,
        building: &Building,
        mut steps: mpsc::Receiver<(ShardId, Step)>,
    ) -> Result<(), No> {
        let mut sending = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(is_done) = sending.next() => bool::then_some(is_done, ()).ok_or(No::SnapshotDeleted)?,
                Some((shard, step)) = steps.recv(), if sending.len() < PARALLEL_STEPS => {
                    sending.push(self.node.step(shard, building, step));
                }
                else => return Ok(()),
            }
        }
    }

    /// Follows the source's path as it was at the instant.
    async fn find_source(&self) -> Result<(DirId, Ancestors), No> {
        let (mut dir, mut ancestors) = (DirId::ROOT, Ancestors::default());
        for name in &self.build.source {
            ancestors.push(self.read(dir, |scope| StatDir { scope }).await?.access);
            dir = match self.read(dir, |scope| Lookup { scope, name: name.clone() }).await?.entry {
                Entry::Directory(next) => next,
                // The client follows links, and this was none when it looked.
                Entry::File(file) if file.contents.kind() == Kind::Symlink => {
                    return Err(No::StalePath);
                }
                Entry::File(_) => return Err(No::NotDirectory),
            };
        }
        Ok((dir, ancestors))
    }

    async fn read_page(&self, dir: DirId, after: Option<Name>) -> Result<CopiedPage, No> {
        self.read(dir, |scope| CopyDir(List { scope, after, limit: List::MAX_LIMIT })).await
    }

    async fn read<T, C: Call<Reply = Answer<T>>>(
        &self,
        dir: DirId,
        call: impl FnOnce(Scope) -> C,
    ) -> Result<T, No> {
        let (node, user, when) = (self.node, self.build.user.clone(), When::At(self.instant));
        let call = &call(Scope { user, when, dir: Resolved::handle(dir) });
        let ask = || async move {
            let map = node.map();
            node.call_any(map.replicas(node.shards.of(dir).into(), RegionId::PRIMARY), call).await
        };
        insist(ask).await.value
    }
}

/// Walks the subtree breadth first, and turns it into steps for the shards.
struct Copier<'a> {
    attempt: &'a Attempt<'a>,
    steps: mpsc::Sender<(ShardId, Step)>,
    manifest: ManifestWriter,
    /// The live directories that have been given numbers, and are not yet being read.
    unread: VecDeque<(DirId, Arc<Ancestors>)>,
    /// For each home, the files that have yet to be pinned.
    unpinned: BTreeMap<ShardId, Vec<FileId>>,
    batches: u32,
    totals: Totals,
    reported: Instant,
}

impl<'a> Copier<'a> {
    fn new(attempt: &'a Attempt, steps: mpsc::Sender<(ShardId, Step)>) -> Copier<'a> {
        Copier {
            attempt,
            steps,
            manifest: ManifestWriter::new(PAGE_BYTES),
            unread: VecDeque::new(),
            unpinned: BTreeMap::new(),
            batches: 0,
            totals: Totals::default(),
            reported: Instant::now(),
        }
    }

    async fn copy(mut self, top: DirId, ancestors: &Ancestors) -> Result<Totals, No> {
        let (attempt, mut reading) = (self.attempt, FuturesOrdered::new());
        self.enqueue(top, Arc::new(ancestors.clone()));
        for number in 0.. {
            while reading.len() < PARALLEL_READS
                && let Some((dir, ancestors)) = self.unread.pop_front()
            {
                reading
                    .push_back(async move { (dir, ancestors, attempt.read_page(dir, None).await) });
            }
            let Some((dir, ancestors, first)) = reading.next().await else { break };
            self.copy_dir(dir, attempt.id.dir(number), &ancestors, first?).await?;
        }
        self.manifest.finish();
        self.send_pages().await;
        for (home, files) in take(&mut self.unpinned) {
            self.send_pins(home, files).await;
        }
        Ok(self.totals)
    }

    /// Returns the id that `dir` has in the snapshot.
    fn enqueue(&mut self, dir: DirId, ancestors: Arc<Ancestors>) -> DirId {
        self.unread.push_back((dir, ancestors));
        self.totals.directories += 1;
        self.attempt.id.dir(self.totals.directories as u32 - 1)
    }

    async fn copy_dir(
        &mut self,
        live: DirId,
        copy: DirId,
        ancestors: &Ancestors,
        mut page: CopiedPage,
    ) -> Result<(), No> {
        let mut below = ancestors.clone();
        below.push(page.directory.access);
        if below.restrictions() > MAX_RESTRICTIONS {
            return Err(No::NameTooLong);
        }
        let below = Arc::new(below);
        self.manifest.add_dir(copy, page.directory, ancestors.clone());
        loop {
            let last = page.entries.last().filter(|_| page.more).map(|(name, _)| name.clone());
            for (name, found) in page.entries {
                let found = self.copy_entry(copy, &name, found, &below).await;
                self.manifest.add_entry(name, found);
            }
            self.send_pages().await;
            self.note_progress().await?;
            let Some(last) = last else { return Ok(()) };
            page = self.attempt.read_page(live, Some(last)).await?;
        }
    }

    async fn copy_entry(
        &mut self,
        dir: DirId,
        name: &Name,
        mut found: Found,
        below: &Arc<Ancestors>,
    ) -> Found {
        match &mut found.entry {
            Entry::Directory(child) => *child = self.enqueue(*child, below.clone()),
            Entry::File(file) => {
                // With the live file's inode, `cp` and `diff` would take the two for one file.
                let own = FileId::derived(CATALOG, Time::ZERO, &(dir, name, file.id));
                file.inherited = Some(Inode::of(own));
                self.totals.files += 1;
                self.totals.bytes = self.totals.bytes.saturating_add(file.size());
                for id in file.records() {
                    let unpinned = self.unpinned.entry(id.home()).or_default();
                    unpinned.push(id);
                    if unpinned.len() == Step::MAX_PINS {
                        let files = self.unpinned.remove(&id.home()).unwrap_or_default();
                        self.send_pins(id.home(), files).await;
                    }
                }
            }
        }
        found
    }

    async fn note_progress(&mut self) -> Result<(), No> {
        let entries = self.totals.directories + self.totals.files;
        if entries > MAX_ENTRIES {
            return Err(No::TooManyEntries);
        }
        if self.reported.elapsed() >= PROGRESS_PERIOD {
            let Attempt { node, id, .. } = *self.attempt;
            drop(node.update_catalog(Update::Copied(id, entries)).await);
            self.reported = Instant::now();
        }
        Ok(())
    }

    async fn send_pages(&mut self) {
        let Attempt { node, id, .. } = *self.attempt;
        while let Some((number, page)) = self.manifest.poll_page() {
            let shard = manifest::shard_of(node.shards, id, number);
            self.send(shard, Step::Store(id, number, page)).await;
        }
    }

    async fn send_pins(&mut self, home: ShardId, files: Vec<FileId>) {
        self.batches += 1;
        self.send(home, Step::Pin(self.attempt.id, self.batches, files)).await;
    }

    async fn send(&self, shard: ShardId, step: Step) {
        self.steps.send((shard, step)).await.expect("the receiver outlives the copier");
    }
}
