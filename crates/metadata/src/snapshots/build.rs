//! Building one snapshot: reading a subtree at one instant, and writing its manifest and its holds.
//!
//! The reads are ordinary reads of the past, with the creator's rights, so they lock nothing.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join;
use futures::stream::{FuturesOrdered, FuturesUnordered};
use serde::{Deserialize, Serialize};
use tidewater_namespace::coordinator;
use tidewater_namespace::manifest::{self, ManifestWriter, PAGE_BYTES};
use tidewater_namespace::shard::snapshots::builds::{Build, Stage, Update};
use tidewater_namespace::shard::snapshots::parts::PartStep;
use tidewater_net::Router;
use tidewater_protocol::codec::Since;
use tidewater_protocol::read::{Answer, Found, List, Lookup, Scope, StatDir, When};
use tidewater_protocol::snapshot::manifest::{CopiedPage, CopyDir};
use tidewater_protocol::snapshot::{
    Ancestors, CATALOG, Hidden, MAX_ENTRIES, SNAPSHOTS_NAME, Snapshot, Totals,
};
use tidewater_protocol::{
    Access, Call, Descent, DirId, Entry, FileId, FsError, GroupId, Inode, Kind, Name, Resolved,
    ShardId, SnapshotId, Time, call, codec,
};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::leader::log;
use super::steps::{self, insist};
use crate::hindsight::PastRead;
use crate::machine::TheCoordinator;
use crate::node::Node;

/// The most different permissions that may stop somebody on the way to one directory. Each directory's
/// part of the manifest repeats them. A guess, far above what any tree has.
const MAX_RESTRICTIONS: usize = 64;

/// How many directories are read ahead of the one that is being copied, and how many pages and batches
/// are on their way to the shards. Other writes queue behind the latter. See journal/snapshots.md.
const PARALLEL_READS: usize = 32;
const PARALLEL_STEPS: usize = 8;

/// How often the catalog is told how far a build has got. Its client waits for as long as that changes.
const PROGRESS_PERIOD: Duration = Duration::from_millis(500);

/// Asks the coordinator whether no live directory has an id that one of this snapshot could get.
#[derive(Serialize, Deserialize)]
struct AreIdsUnused(SnapshotId);
call!(AreIdsUnused => bool);

impl PastRead for CopyDir {}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node, context, call: CopyDir| node.query(&context, &call).await);
    router.on(node, async |node: Arc<Node>, _, AreIdsUnused(id)| {
        node.host.confirm(GroupId::Coordinator).await?;
        node.read(TheCoordinator, |_, state, _| coordinator::are_unused(state, id.possible_dirs()))
    });
}

/// Makes attempts until the catalog has the outcome of one.
pub async fn run(node: &Node, build: &Build) {
    loop {
        let id = SnapshotId::new(node.env.random());
        let call = AreIdsUnused(id);
        if !insist(|| node.call_leader(GroupId::Coordinator, &call)).await {
            continue;
        }
        if !insist(|| log(node, Update::Attempt(build.began, id))).await {
            return;
        }
        steps::take_everywhere(node, id, &PartStep::Open).await;
        let instant = insist(|| node.newest_time()).await;
        let stage = match (Attempt { node, build, id, instant }).run().await {
            // A shard has come back from a backup, without its part.
            Err(FsError::Pruned) => continue,
            outcome => outcome.unwrap_or_else(Stage::Failed),
        };
        // So a region shows the snapshot only once all of its shards have their parts.
        let stored = insist(|| node.newest_time()).await;
        insist(|| node.wait_for_clock(stored)).await;
        if insist(|| log(node, Update::Advance(id, stage.clone()))).await {
            return;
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
    async fn run(&self) -> Result<Stage, FsError> {
        if self.lookup(DirId::ROOT, Name::new(SNAPSHOTS_NAME)?).await.is_ok() {
            return Err(FsError::SnapshotsHidden);
        }
        let (top, ancestors, hidden) = self.find_source().await?;
        let (steps, to_send) = mpsc::channel(PARALLEL_STEPS);
        let copied = Copier::new(self, steps).copy(top, &ancestors);
        let (totals, checksum) = try_join(copied, self.send_steps(to_send)).await?;
        let snapshot = Snapshot {
            id: self.id,
            name: self.build.name.clone(),
            source: self.build.source.clone(),
            owner: self.build.user.uid,
            ancestors,
            hidden: hidden.map(Since::in_base),
            instant: self.instant,
            date: self.node.date_offset().date_of(self.instant),
            published: Time::MAX,
            totals,
            is_damaged: false,
        };
        Ok(Stage::Built(Box::new(snapshot), checksum))
    }

    /// Returns the sum of their checksums. It fails if a shard's part is not open.
    async fn send_steps(
        &self,
        mut to_send: mpsc::Receiver<(ShardId, PartStep)>,
    ) -> Result<u64, FsError> {
        let (mut sending, mut checksum) = (FuturesUnordered::new(), 0);
        loop {
            tokio::select! {
                biased;
                Some(is_heeded) = sending.next() => bool::then_some(is_heeded, ()).ok_or(FsError::Pruned)?,
                Some((shard, step)) = to_send.recv(), if sending.len() < PARALLEL_STEPS => {
                    checksum = step.checksum().wrapping_add(checksum);
                    sending.push(steps::take(self.node, shard, self.id, step));
                }
                else => return Ok(checksum),
            }
        }
    }

    /// Follows the source's path as it was at the instant.
    async fn find_source(&self) -> Result<(DirId, Ancestors, Option<Hidden>), FsError> {
        let (mut dir, mut above) = (DirId::ROOT, Vec::new());
        for name in &self.build.source {
            above.push(self.read(dir, |scope| StatDir { scope }).await?.access);
            dir = match self.lookup(dir, name.clone()).await?.entry {
                Entry::Directory(next) => next,
                // The client follows links, and this was none when it looked.
                Entry::File(file) if file.contents.kind() == Kind::Symlink => {
                    return Err(FsError::StalePath);
                }
                Entry::File(_) => return Err(FsError::NotDirectory),
            };
        }
        let mut ancestors = Ancestors::default();
        above.iter().for_each(|access| ancestors.push(*access));
        let source = self.read(dir, |scope| StatDir { scope }).await?.access;
        Ok((dir, ancestors, Hidden::of(above, source)))
    }

    /// A snapshot keeps a file readable whatever its owner does later, so no other user may make one of it.
    fn require_owned(&self, access: Access) -> Result<(), FsError> {
        access.is_owned_by(&self.build.user).then_some(()).ok_or(FsError::NotAllOwned)
    }

    async fn lookup(&self, dir: DirId, name: Name) -> Result<Found, FsError> {
        self.read(dir, |scope| Lookup { scope, name, is_of_walk: false }).await
    }

    async fn read_page(&self, dir: DirId, after: Option<Name>) -> Result<CopiedPage, FsError> {
        self.read(dir, |scope| CopyDir(List { scope, after, limit: List::MAX_LIMIT })).await
    }

    async fn read<T, C: Call<Reply = Answer<T>>>(
        &self,
        dir: DirId,
        call: impl FnOnce(Scope) -> C,
    ) -> Result<T, FsError> {
        let (node, user, when) = (self.node, self.build.user.clone(), When::At(self.instant));
        let call = &call(Scope { user, when, dir: Resolved::handle(dir) });
        let ask = || async move {
            let map = node.map();
            node.call_any(map.replicas(node.shards.of(dir).into(), node.primary), call).await
        };
        insist(ask).await.value
    }
}

/// Walks the subtree breadth first, and turns it into steps for the shards.
struct Copier<'a> {
    attempt: &'a Attempt<'a>,
    steps: mpsc::Sender<(ShardId, PartStep)>,
    manifest: ManifestWriter,
    /// The live directories that have been given numbers, and are not yet being read.
    unread: VecDeque<(Descent, Arc<Ancestors>)>,
    /// The files that have yet to be held, by their home and the quotas that they are under.
    unheld: BTreeMap<(ShardId, Vec<DirId>), Vec<FileId>>,
    totals: Totals,
    reported: Instant,
}

impl<'a> Copier<'a> {
    fn new(attempt: &'a Attempt, steps: mpsc::Sender<(ShardId, PartStep)>) -> Copier<'a> {
        Copier {
            attempt,
            steps,
            manifest: ManifestWriter::new(PAGE_BYTES),
            unread: VecDeque::new(),
            unheld: BTreeMap::new(),
            totals: Totals::default(),
            reported: Instant::now(),
        }
    }

    async fn copy(mut self, top: DirId, ancestors: &Ancestors) -> Result<Totals, FsError> {
        let (attempt, mut reading) = (self.attempt, FuturesOrdered::new());
        self.enqueue(Descent::from_top(top), Arc::new(ancestors.clone()));
        for number in 0.. {
            while reading.len() < PARALLEL_READS
                && let Some((dir, ancestors)) = self.unread.pop_front()
            {
                reading.push_back(async move {
                    (attempt.read_page(dir.dir(), None).await, dir, ancestors)
                });
            }
            let Some((first, dir, ancestors)) = reading.next().await else { break };
            self.copy_dir(dir, attempt.id.dir(number), &ancestors, first?).await?;
        }
        self.manifest.finish();
        self.send_pages().await;
        for (batch, files) in take(&mut self.unheld) {
            self.send_holds(batch, files).await;
        }
        Ok(self.totals)
    }

    /// Returns the id that `dir` has in the snapshot.
    fn enqueue(&mut self, dir: Descent, ancestors: Arc<Ancestors>) -> DirId {
        self.unread.push_back((dir, ancestors));
        self.totals.directories += 1;
        self.attempt.id.dir(self.totals.directories - 1)
    }

    async fn copy_dir(
        &mut self,
        live: Descent,
        copy: DirId,
        ancestors: &Ancestors,
        mut page: CopiedPage,
    ) -> Result<(), FsError> {
        self.attempt.require_owned(page.directory.access)?;
        let mut below = ancestors.clone();
        below.push(page.directory.access);
        if below.restrictions() > MAX_RESTRICTIONS {
            return Err(FsError::TooManyEntries);
        }
        let below = Arc::new(below);
        self.manifest.add_dir(copy, page.directory, ancestors.clone());
        loop {
            let last = page.entries.last().filter(|_| page.more).map(|(name, _)| name.clone());
            for (name, found) in page.entries {
                let found =
                    self.copy_entry((&live, copy), &name, found, &below, &page.quotas).await?;
                self.manifest.add_entry(name, found);
            }
            self.send_pages().await;
            self.note_progress().await?;
            let Some(last) = last else { return Ok(()) };
            page = self.attempt.read_page(live.dir(), Some(last)).await?;
        }
    }

    async fn copy_entry(
        &mut self,
        (live, dir): (&Descent, DirId),
        name: &Name,
        mut found: Found,
        below: &Arc<Ancestors>,
        quotas: &[DirId],
    ) -> Result<Found, FsError> {
        match &mut found.entry {
            Entry::Directory(child) => *child = self.enqueue(live.enter(*child)?, below.clone()),
            Entry::File(file) => {
                self.attempt.require_owned(file.access)?;
                // With the live file's inode, `cp` and `diff` would take the two for one file.
                let own = FileId::derived(CATALOG, Time::ZERO, &(dir, name, file.id));
                (file.inherited, file.link) = (Some(Inode::of(own)), None);
                self.totals.files += 1;
                self.totals.bytes = self.totals.bytes.saturating_add(file.size());
                for id in file.records() {
                    let batch = || (id.home(), quotas.to_vec());
                    let unheld = self.unheld.entry(batch()).or_default();
                    unheld.push(id);
                    if unheld.len() == PartStep::MAX_HOLDS {
                        let files = self.unheld.remove(&batch()).unwrap_or_default();
                        self.send_holds(batch(), files).await;
                    }
                }
            }
        }
        Ok(found)
    }

    async fn note_progress(&mut self) -> Result<(), FsError> {
        let Attempt { node, build, id, .. } = *self.attempt;
        let entries = self.totals.directories + self.totals.files;
        match () {
            () if entries > MAX_ENTRIES => return Err(FsError::TooManyEntries),
            () if self.totals.manifest_bytes > build.room_bytes => {
                return Err(FsError::QuotaExceeded);
            }
            () if node.reserve.refuses_growth() => return Err(FsError::NoSpace),
            () => {}
        }
        if self.reported.elapsed() >= PROGRESS_PERIOD {
            _ = log(node, Update::Advance(id, Stage::Copying(id, entries))).await;
            self.reported = Instant::now();
        }
        Ok(())
    }

    async fn send_pages(&mut self) {
        let Attempt { node, id, .. } = *self.attempt;
        while let Some((number, page)) = self.manifest.poll_page() {
            self.totals.pages += 1;
            self.totals.manifest_bytes += codec::size(&page) as u64;
            let shard = manifest::shard_of(node.shards, id, number);
            self.send(shard, PartStep::Store(number, page)).await;
        }
    }

    async fn send_holds(&self, (home, quotas): (ShardId, Vec<DirId>), files: Vec<FileId>) {
        self.send(home, PartStep::Hold(self.attempt.node.env.random(), files, quotas)).await;
    }

    async fn send(&self, shard: ShardId, step: PartStep) {
        self.steps.send((shard, step)).await.expect("the receiver outlives the copier");
    }
}
