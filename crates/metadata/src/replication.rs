//! Whether files have reached a second region, and releasing the replaced versions that wait for that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewater_namespace::shard::{Awaited, Command, HeldVersion};
use tidewater_net::{Context, Router};
use tidewater_protocol::losses::ListDoubts;
use tidewater_protocol::policy::{Copies, Demand, RegionSet};
use tidewater_protocol::read::GetExtents;
use tidewater_protocol::upkeep::{AreKept, AreReplicated, FindTails, HeldFile, ListHeld};
use tidewater_protocol::write::Removed;
use tidewater_protocol::{
    Call, DirId, FileId, GroupId, Layout, RegionId, RpcError, ShardId, Tail, Time,
};

use crate::node::Node;
use crate::pruning::MAX_BATCHES;
use crate::quotas::MAX_LAG;
use crate::reads::TIMEOUT;

const _: () = assert!(HeldVersion::BATCH <= AreReplicated::MAX_FILES);

/// The most records in a reply to [`ListHeld`], which keeps it within a frame.
const MAX_HELD_RECORDS: usize = 32_768;

/// A home is asked about so many replacements in one call. Each can take several reads of its disk, and a call that outlasts
/// its caller's timeout would do so in every round. A guess.
const REPLACEMENTS_PER_CALL: usize = 16;

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, Node::are_replicated).on(node, Node::find_tails).on(node, Node::are_kept);
    router.on(node, async |node: Arc<Node>, _, ListHeld(shard)| held_files(&node, shard).await);
}

async fn held_files(node: &Node, shard: ShardId) -> Result<Vec<HeldFile>, RpcError> {
    let (mut files, mut room) = (Vec::new(), MAX_HELD_RECORDS);
    for held in node.read(shard, |it, state, _| it.held(state, None))? {
        if let (Some(file), Some(Awaited::Replacement(replacement))) = (held.owns, held.waits_for) {
            let records = records_of(node, file, held.since).await?;
            let replacement_records = records_of(node, replacement, held.since).await?;
            if let Some(left) = room.checked_sub(records.len() + replacement_records.len()) {
                room = left;
                files.push(HeldFile { file, records, replacement, replacement_records });
            }
        }
    }
    files.reverse();
    Ok(files)
}

/// The id of `file`, and those of the records that had been appended to it by the time `seen`.
async fn records_of(node: &Node, file: FileId, seen: Time) -> Result<Vec<FileId>, RpcError> {
    let (shard, mut records, mut next) = (file.home(), vec![file], Some(0));
    let tail = node.ask_home(shard, &FindTails { shard, files: vec![(file, seen)] }).await?.pop();
    while let Some((tail, offset)) = tail.flatten().zip(next) {
        let page =
            node.ask_home(shard, &GetExtents { tail, offset, seen }).await?.unwrap_or_default();
        records.extend(tail.records_on(&page));
        next = tail.goes_on_at(&page);
    }
    Ok(records)
}

impl Node {
    pub async fn are_replicated(
        self: Arc<Self>,
        _: Context,
        AreReplicated { shard, files, saved_by, heard_within, believes_absent, demand }: AreReplicated,
    ) -> Result<Vec<bool>, RpcError> {
        self.until_final(shard, files.iter().map(|it| it.home()), saved_by).await?;

        let (map, marks) = (self.map(), self.marks());
        let two = map.region_ids().count().min(2);
        let least = |copies: &Copies| match demand {
            Demand::TwoIfWanted => copies.wanted.len().clamp(1, two),
            Demand::Two | Demand::TwoIncluding(_) => two,
        };
        let named = if let Demand::TwoIncluding(it) = demand { it } else { RegionSet::NONE };
        let shows_them = |&&region: &&RegionId| {
            map.region_state(region).takes_part() && marks[usize::from(region.0)] >= saved_by
        };
        let mut copied = Vec::new();
        for file in files {
            let records = self.read_or_fetch(shard, |it, state, _| {
                let (files, mut records) = (it.files(), Vec::new());
                for id in [file].into_iter().chain(files.survivors(state, file)?) {
                    let record = files.copies(state, id)?.zip(files.layout(state, id)?);
                    records.extend(record.map(|(copies, layout)| (id, copies, layout)));
                }
                Ok((!files.may_have_lost(state, file)?).then_some(records))
            });
            copied.push(records.await?);
        }
        // A chore that is done says only that the region had the file once.
        let doubts =
            match copied.iter().flatten().flatten().any(|it| it.1.held.len() >= least(&it.1)) {
                true => {
                    let registry = map.replicas(GroupId::Registry, self.region);
                    let lags =
                        map.region_ids().map(|it| (it, self.now().since(marks[usize::from(it.0)])));
                    let away = lags.filter(|it| believes_absent && it.1 > MAX_LAG).collect();
                    self.call_any(registry, &ListDoubts { heard_within, away, margin: 0 }).await?
                }
                false => BTreeMap::new(),
            };
        let is_replicated = |(file, copies, layout): (FileId, Copies, Layout)| {
            let can_read =
                |it: &&RegionId| doubts.get(it).is_some_and(|it| !it.cover(file, &layout));
            let sound = Vec::from_iter(copies.held.iter().filter(shows_them).filter(can_read));
            sound.len() >= least(&copies)
                && map.region_ids().all(|it| !named.contains(it) || sound.contains(&&it))
        };
        Ok(copied
            .into_iter()
            .map(|it| it.is_some_and(|it| it.into_iter().all(is_replicated)))
            .collect())
    }

    async fn find_tails(
        self: Arc<Self>,
        _: Context,
        FindTails { shard, files }: FindTails,
    ) -> Result<Vec<Option<Tail>>, RpcError> {
        let latest = files.iter().map(|&(_, time)| time).max().unwrap_or_default();
        self.until_final(shard, files.iter().map(|(file, _)| file.home()), latest).await?;
        let mut tails = Vec::new();
        for (file, time) in files {
            let tail =
                self.read_or_fetch(shard, |it, state, _| it.files().tail_of(state, file, time));
            tails.push(tail.await?);
        }
        Ok(tails)
    }

    async fn are_kept(
        self: Arc<Self>,
        _: Context,
        AreKept { shard, dirs, removed_by }: AreKept,
    ) -> Result<Vec<bool>, RpcError> {
        self.until_final(shard, dirs.iter().map(|&dir| self.shards.of(dir)), removed_by).await?;
        let mut kept = Vec::new();
        for dir in dirs {
            kept.push(
                self.read_or_fetch(shard, |it, state, _| it.keeps_removed(state, dir)).await?,
            );
        }
        Ok(kept)
    }

    /// Waits until this replica of `shard` has all that was done by `time`. From then on, what is
    /// missing has been purged. `homes` are the shards of what it is asked about.
    async fn until_final(
        &self,
        shard: ShardId,
        mut homes: impl ExactSizeIterator<Item = ShardId>,
        time: Time,
    ) -> Result<(), RpcError> {
        if homes.len() > AreReplicated::MAX_FILES || homes.any(|home| home != shard) {
            return Err(RpcError::Malformed("too many files, or not of that shard".into()));
        }
        self.until_final_at(shard, time).await
    }

    /// Waits until this replica of `shard` has all that was done by `time`.
    pub async fn until_final_at(&self, shard: ShardId, time: Time) -> Result<(), RpcError> {
        if self.is_primary() {
            self.host.confirm(shard.into()).await?;
        }
        self.bring_to(shard, time).await?;
        let is_final = |now| (now >= time).then_some(());
        self.read_until(shard, TIMEOUT, |it, _, now| Ok(is_final(it.safe_time(now)))).await
    }

    /// Goes through the shard's held versions, beginning at `from`, for as long as that releases
    /// any. Returns where to go on later, unless it has reached the end.
    pub async fn release_held(
        &self,
        id: ShardId,
        mut from: Option<Removed>,
    ) -> Result<Option<Removed>, RpcError> {
        for _ in 0..MAX_BATCHES {
            let held =
                self.rehearse_and_read(id, |it, state, _| it.held(state, from.as_ref())).await?;
            from = held.get(HeldVersion::BATCH - 1).map(|last| last.version.clone());
            let released = self.releasable(held, false).await;
            if released.is_empty() {
                break;
            }
            self.propose(id, &Command::Release(released)).await?;
            if from.is_none() {
                break;
            }
        }
        Ok(from)
    }

    /// Those of `held` whose replacement is in two regions, is purged, or is about to be, and the names
    /// of the directories that are no longer kept. See [`AreReplicated::believes_absent`].
    pub async fn releasable(
        &self,
        mut held: Vec<HeldVersion>,
        believes_absent: bool,
    ) -> Vec<Removed> {
        crate::policies::demand_second_copies(self, &mut held).await;
        let (mut files, mut dirs) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for version in &held {
            match version.waits_for {
                Some(Awaited::Replacement(file)) => {
                    files.entry(file.home()).or_default().push((file, version))
                }
                Some(Awaited::Directory(dir)) => {
                    dirs.entry(self.shards.of(dir)).or_default().push((dir, version))
                }
                None => {}
            }
        }
        // A shard that does not answer holds back only the versions that wait for it.
        let files = join_all(files.into_iter().map(|(home, mut waits)| async move {
            let mut settled = Vec::new();
            waits.sort_by_key(|it| it.1.demand != Demand::Two);
            // A call is judged by its latest version, which a region that is away may not show.
            let passed = if believes_absent { self.lowest_mark() } else { Time::MAX };
            let (shown, later): (Vec<_>, Vec<_>) =
                waits.into_iter().partition(|it| it.1.replaced <= passed);
            let alike = [&shown, &later].map(|it| it.chunk_by(|a, b| a.1.demand == b.1.demand));
            let calls = alike.into_iter().flatten().flat_map(|it| it.chunks(REPLACEMENTS_PER_CALL));
            for few in Vec::from_iter(calls) {
                settled.extend(self.settled_among(home, few.to_vec(), believes_absent).await?);
            }
            Ok::<_, RpcError>(settled)
        }));
        let dirs = join_all(dirs.into_iter().map(|(shard, waits)| self.gone_among(shard, waits)));
        let answers = files.await.into_iter().chain(dirs.await);
        let settled = Vec::from_iter(answers.flat_map(Result::unwrap_or_default));
        let (mut released, mut purged) = (Vec::new(), BTreeSet::new());
        for HeldVersion { version, owns, waits_for, .. } in held {
            let is_purged = |it| matches!(it, Awaited::Replacement(file) if purged.contains(&file));
            if waits_for.is_none_or(is_purged) || settled.contains(&version) {
                purged.extend(owns);
                released.push(version);
            }
        }
        released
    }

    /// Those of the names of removed directories of one `shard` whose directory it no longer keeps.
    async fn gone_among(
        &self,
        shard: ShardId,
        waits: Vec<(DirId, &HeldVersion)>,
    ) -> Result<Vec<Removed>, RpcError> {
        let removed_by = waits.iter().map(|(_, held)| held.version.until).max().unwrap_or_default();
        let dirs = waits.iter().map(|&(dir, _)| dir).collect();
        let kept = self.ask_home(shard, &AreKept { shard, dirs, removed_by }).await?;
        let gone = waits.into_iter().zip(kept).filter(|&(_, is_kept)| !is_kept);
        Ok(gone.map(|((_, held), _)| held.version.clone()).collect())
    }

    /// Those of the versions that wait for files of one `home` whose file is in two regions or is purged. All have one demand.
    async fn settled_among(
        &self,
        home: ShardId,
        waits: Vec<(FileId, &HeldVersion)>,
        believes_absent: bool,
    ) -> Result<Vec<Removed>, RpcError> {
        let replaced = waits.iter().map(|(_, held)| held.replaced).max().unwrap_or_default();
        let files = waits.iter().map(|&(file, _)| file).collect();
        let call = AreReplicated {
            shard: home,
            files,
            saved_by: replaced,
            heard_within: Duration::MAX,
            believes_absent,
            demand: waits.first().map_or(Demand::Two, |(_, held)| held.demand),
        };
        let wholes = self.ask_home(home, &call).await?;
        let files = waits.iter().map(|(file, held)| (*file, held.since)).collect();
        let tails = self.ask_home(home, &FindTails { shard: home, files }).await?;
        let judge = async |((&(_, held), is_whole_safe), tail): ((&(_, &HeldVersion), _), _)| {
            let is_safe = match tail {
                Some(tail) if is_whole_safe => {
                    self.is_tail_replicated(tail, held, believes_absent).await == Ok(true)
                }
                _ => is_whole_safe,
            };
            is_safe.then(|| held.version.clone())
        };
        let verdicts = join_all(waits.iter().zip(wholes).zip(tails).map(judge)).await;
        Ok(verdicts.into_iter().flatten().collect())
    }

    /// Whether the tail that a version is `held` for is in two regions or is purged.
    async fn is_tail_replicated(
        &self,
        tail: Tail,
        held: &HeldVersion,
        believes_absent: bool,
    ) -> Result<bool, RpcError> {
        let (home, mut next) = (tail.id.home(), Some(0));
        while let Some(offset) = next {
            let call = GetExtents { tail, offset, seen: held.since };
            // If a page is missing, the home says whether the tail has been purged or lost.
            let page = self.ask_home(home, &call).await?.ok();
            let records = page.as_ref().map_or(vec![tail.id], |it| tail.records_on(it).collect());
            for call in AreReplicated::calls(records, held.since, Duration::MAX) {
                if self
                    .ask_home(home, &AreReplicated { believes_absent, demand: held.demand, ..call })
                    .await?
                    .contains(&false)
                {
                    return Ok(false);
                }
            }
            next = page.and_then(|it| tail.goes_on_at(&it));
        }
        Ok(true)
    }

    async fn ask_home<C: Call>(&self, home: ShardId, call: &C) -> Result<C::Reply, RpcError> {
        self.call_any(self.map().replicas(home.into(), self.region), call).await
    }
}
