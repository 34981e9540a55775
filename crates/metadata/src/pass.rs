//! One pass over the whole tree, as the coordinator's leader runs it.
//!
//! After each page it logs a bookmark on the shard that it read, so the next leader goes on from there. It
//! rests between pages, for longer if the cluster is slow to serve them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::codec::Since;
use tidewater_protocol::format::Level;
use tidewater_protocol::read::GetExtents;
use tidewater_protocol::reconcile::{
    Bookmark, FindPurged, GetBookmark, GetLongJoin, ListSuspects, ListedJoin, OldVersion, Piece,
    Progress, Step, Suspects,
};
use tidewater_protocol::{File, FileId, ShardId, Tail, Time, Timed};
use tokio::time::{Instant, sleep};

use crate::erased::BlockSearch;
use crate::node::Node;
use crate::snapshots::mending;

/// How many shards are read at once for each replica set, and how long each reader rests for each
/// second of work. Together they keep half a request under way in a set. See journal/pacing-the-pass.md.
const READERS_PER_SET: usize = 2;
const REST_PER_WORK: u32 = 3;

/// A page that has waited for an election says nothing about load.
const MAX_REST: Duration = Duration::from_secs(2);

/// A shard's term has jumped since the pass began, or another pass has taken its place.
pub struct Superseded;

pub struct Pass<'a> {
    node: &'a Node,
    /// When it began on each shard.
    began: BTreeMap<ShardId, Time>,
    /// The shards that may have lost writes, each with the time after which.
    homes: BTreeMap<ShardId, Time>,
    /// Until when it waits for disks that do not answer.
    deadline: Instant,
}

impl Pass<'_> {
    /// Goes on with the pass that all shards are in, or else begins one, and runs it to its end.
    pub async fn run(node: &Node) -> Result<(), Superseded> {
        let get = async |shard| (shard, node.insist(shard, &GetBookmark { shard }).await);
        let mut states = BTreeMap::from_iter(join_all(node.shards.all().map(get)).await);
        let passes: BTreeSet<_> =
            states.values().map(|(_, bookmark)| bookmark.as_ref().map(|it| it.pass)).collect();
        let is_one_pass = passes.len() == 1 && !passes.contains(&None);
        if states.values().all(|(progress, _)| *progress == Progress::default()) {
            return Ok(());
        } else if is_one_pass {
            tracing::info!("going on with reconciling where it stopped");
        } else {
            tracing::info!("reconciling records with entries; nothing is purged meanwhile");
            states = Pass::begin(node).await?;
        }
        let times = |time: fn(&Progress) -> Option<Time>| {
            states.iter().filter_map(|(&shard, (it, _))| Some((shard, time(it)?))).collect()
        };
        let deadline = Instant::now() + node.map().care.region_grace;
        let pass =
            Pass { node, began: times(|it| it.began), homes: times(|it| it.lost_after), deadline };
        // If a shard has ended the pass, all had been read.
        if !pass.homes.is_empty() && pass.began.len() == states.len() {
            let unread = states.into_iter().filter_map(|(shard, (_, it))| Some((shard, it?)));
            let reads = stream::iter(unread).map(|(shard, bookmark)| pass.read(shard, bookmark));
            let readers = READERS_PER_SET * node.map().sets(node.primary).len();
            reads.buffer_unordered(readers).try_collect::<()>().await?;
            mending::run(node, &pass).await?;
            crate::policies::mend_after_loss(node).await;
        }
        join_all(pass.began.iter().map(|(&shard, &it)| node.take_step(shard, Step::End(it)))).await;
        Ok(())
    }

    async fn begin(
        node: &Node,
    ) -> Result<BTreeMap<ShardId, (Progress, Option<Bookmark>)>, Superseded> {
        let pass = node.env.random();
        let begin = async |shard| {
            let began = node.take_step(shard, Step::Begin).await.began.ok_or(Superseded)?;
            let bookmark = Bookmark { pass, seen: began, next: Some(Bytes::new()) };
            let progress = node.take_step(shard, Step::Bookmark(began, bookmark.clone())).await;
            let is_heeded = progress.began == Some(began);
            is_heeded.then_some((shard, (progress, Some(bookmark)))).ok_or(Superseded)
        };
        try_join_all(node.shards.all().map(begin)).await.map(BTreeMap::from_iter)
    }

    /// The time at which it reads the tree.
    pub fn instant(&self) -> Time {
        self.began.values().copied().max().unwrap_or_default()
    }

    pub fn began_on(&self, shard: ShardId) -> Time {
        self.began[&shard]
    }

    /// Gives the homes what they may have lost of files that only a snapshot may list. Each comes with when its version began.
    pub async fn keep(&self, files: &[Timed<File>]) -> Result<(), Superseded> {
        let (mut wholes, mut tails, mut joins) = (Vec::new(), Vec::new(), Vec::new());
        for Timed { value: file, .. } in files.iter().filter(|it| self.may_have_lost(it)) {
            wholes.extend(file.listed_whole());
            tails.extend(file.listed_tail());
            joins.extend(file.listed_join());
        }
        self.tell_homes(wholes, Step::Keep).await?;
        self.tell_homes(joins, keep_joins).await?;
        self.tell_homes(tails, Step::KeepTails).await
    }

    /// Whether the home of a file may have lost a part of the version that began then.
    pub fn may_have_lost(&self, Timed { time, value: file }: &Timed<File>) -> bool {
        self.homes.get(&file.id.home()).is_some_and(|lost_after| time >= lost_after)
    }

    async fn read(&self, shard: ShardId, mut bookmark: Bookmark) -> Result<(), Superseded> {
        let at = self.instant();
        while let Some(from) = bookmark.next.take() {
            let (start, began, homes) = (Instant::now(), self.began[&shard], self.homes.clone());
            let call = ListSuspects { shard, began, at, homes, from, seen: bookmark.seen.max(at) };
            let page = self.node.insist(shard, &call).await.ok_or(Superseded)?;
            (bookmark.seen, bookmark.next) = (page.time, page.next.clone());
            self.reconcile(shard, at, page).await?;
            self.tell(shard, |began| Step::Bookmark(began, bookmark.clone())).await?;
            if bookmark.next.is_some() {
                sleep((start.elapsed() * REST_PER_WORK).min(MAX_REST)).await;
            }
        }
        Ok(())
    }

    /// Tells the homes what `shard` lists, and then has it remove what they or the disks no longer have.
    async fn reconcile(&self, shard: ShardId, at: Time, page: Suspects) -> Result<(), Superseded> {
        self.tell_homes(page.files, Step::Keep).await?;
        self.tell_homes(page.joins, keep_joins).await?;
        for (file, tail) in page.long_joins {
            let extents = self.node.insist(shard, &GetLongJoin { shard, at, tail }).await;
            let Some(extents) = extents else { continue };
            let pieces = extents.into_iter().map(|it| Piece::of(with_pieces(it))).collect();
            self.tell(file.home(), |began| keep_joins(began, vec![(file, (tail, pieces))])).await?;
        }
        let tails: Vec<_> = page.tails.iter().map(|(_, (tail, _))| *tail).collect();
        self.tell_homes(page.tails, Step::KeepTails).await?;
        let mut broken = Vec::new();
        for tail in tails {
            broken.extend(self.is_broken(tail, at).await.then_some((tail.id, None)));
        }
        self.tell_homes(broken, Step::Keep).await?;
        crate::policies::widen_after_loss(self.node, page.time, page.widenings).await;
        self.tell_homes(page.owners, Step::Count).await?;
        let purged = self.purged_among(at, &page.old).await?;
        let (mut gone, others): (Vec<_>, _) =
            page.old.into_iter().partition(|it| it.ids().any(|id| purged.contains(&id)));
        if page.was_vouched_for {
            gone.extend(BlockSearch::new(self.node, at, self.deadline).erased_among(others).await);
        }
        if gone.is_empty() {
            return Ok(());
        }
        let owners: Vec<_> = gone.into_iter().map(|it| it.owner).collect();
        for (dir, name, _) in &owners {
            tracing::warn!(
                ?dir,
                ?name,
                "removing a file that was purged after its backup was made"
            );
        }
        self.tell(shard, |began| Step::Unlist(began, owners)).await
    }

    /// Whether the home lacks an extent of a tail that was listed `at` that time.
    async fn is_broken(&self, tail: Tail, at: Time) -> bool {
        let mut next = (tail.len > 0).then_some(0);
        while let Some(offset) = next {
            match self.node.insist(tail.id.home(), &GetExtents { tail, offset, seen: at }).await {
                Ok(page) => next = tail.goes_on_at(&page),
                Err(_) => return true,
            }
        }
        false
    }

    async fn purged_among(
        &self,
        at: Time,
        old: &[OldVersion],
    ) -> Result<BTreeSet<FileId>, Superseded> {
        let ask = async |(shard, ids): (ShardId, Vec<(FileId, ())>)| {
            let Some(&began) = self.began.get(&shard) else { return Ok(Vec::new()) };
            let ids = ids.into_iter().map(|(id, ())| id).collect();
            self.node.insist(shard, &FindPurged { shard, began, at, ids }).await.ok_or(Superseded)
        };
        let homes = by_home(old.iter().flat_map(OldVersion::ids).map(|id| (id, ())));
        Ok(try_join_all(homes.into_iter().map(ask)).await?.into_iter().flatten().collect())
    }

    async fn tell_homes<T>(
        &self,
        files: Vec<(FileId, T)>,
        step: fn(Time, Vec<(FileId, T)>) -> Step,
    ) -> Result<(), Superseded> {
        let tell = |(home, files)| self.tell(home, move |began| step(began, files));
        try_join_all(by_home(files).into_iter().map(tell)).await.map(drop)
    }

    /// If a shard has left the pass, none may end it: one might then prune an owner that was not counted.
    async fn tell(
        &self,
        shard: ShardId,
        step: impl FnOnce(Time) -> Step,
    ) -> Result<(), Superseded> {
        let Some(&began) = self.began.get(&shard) else { return Ok(()) };
        let is_heeded = self.node.take_step(shard, step(began)).await.began == Some(began);
        is_heeded.then_some(()).ok_or(Superseded)
    }
}

fn keep_joins(began: Time, joins: Vec<ListedJoin>) -> Step {
    Step::KeepJoins(began, with_pieces(joins))
}

fn with_pieces<T>(value: T) -> Since<1, T> {
    Since::new(Level(1), value).expect("entries have pieces from that level on")
}

pub fn by_home<T>(
    files: impl IntoIterator<Item = (FileId, T)>,
) -> BTreeMap<ShardId, Vec<(FileId, T)>> {
    let mut homes = BTreeMap::<_, Vec<_>>::new();
    files.into_iter().for_each(|it| homes.entry(it.0.home()).or_default().push(it));
    homes
}
