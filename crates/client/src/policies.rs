//! Setting and reading directory policies, and asking where a file is kept.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::codec::Since;
use tidewater_protocol::policy::{
    Copies, CopyOut, DirPolicy, FindCopies, GetPolicies, InForce, ListPolicies, Policy,
    PolicyChange, PolicyWork,
};
use tidewater_protocol::read::{Found, Listed};
use tidewater_protocol::write::Op;
use tidewater_protocol::{DirId, Entry, FsError, GroupId, Name, RpcError, ShardId, Time, Timed};
use tokio::time::{Instant, sleep};

use crate::copying::Copying;
use crate::path::{Ending, Path};
use crate::read::{LastLink, Reached};
use crate::retry::Purpose;
use crate::walk::{Target, Walk};
use crate::{AsPath, Client, Error, Result, TreeEntry};

/// A guess: half of the time between two looks of a shard's leader.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A region that keeps up is heard to show an entry within this time, and is not left out just because the entry is new. A guess.
const NEWS_OF_MARKS: Duration = Duration::from_millis(1500);

/// How many directories or shards are asked about at once. A guess.
const PARALLEL_CALLS: usize = 64;

/// The policies of a cluster, as one client sees them.
#[derive(Clone, Copy)]
pub struct Policies<'a>(&'a Client);

/// Where a path leads.
struct Way {
    /// The names from `base` down to `dir`, with no link or `..` among them.
    base: DirId,
    names: Vec<Name>,
    dir: DirId,
    /// The file in that directory, unless the path names the directory itself.
    file: Option<Timed<Found>>,
}

/// A file, and the policy of its directory.
pub struct Governed {
    /// Its path from the top of the tree, which is empty if it is the top itself.
    pub path: Vec<u8>,
    /// The directory that it is in.
    pub dir: DirId,
    /// Its entry.
    pub found: Timed<Found>,
    /// There is none in a snapshot, or if its directory has been removed since.
    pub in_force: Option<InForce>,
}

impl<'a> Policies<'a> {
    /// For the user of `client`.
    pub fn of(client: &'a Client) -> Policies<'a> {
        Policies(client)
    }

    /// Changes the policy of a directory, which takes an admin. Nothing expires by the old one once this has returned.
    /// New files far below may go by the old regions [for a moment](Policies::until_spread), and are then given the new ones too.
    pub async fn change(self, path: impl AsPath, change: PolicyChange) -> Result<Time> {
        let (path, change) = (Path::new(path)?, Since::in_base(change));
        let mut walk = self.0.walk_to_write(&path)?;
        loop {
            let changed = match walk.target(Ending::Name).await {
                Ok(Target::Directory(dir)) => {
                    walk.mutate(Op::SetPolicy { dir, change }).await.map(|it| it.time)
                }
                Ok(Target::Entry(_)) => unreachable!("the path is walked to its end"),
                Err(error) => Err(error),
            };
            if walk.stands(&changed).await? {
                return changed;
            }
        }
    }

    /// The directories that have policies of their own and that the user could find, by path.
    pub async fn list(self) -> Result<Vec<(Vec<Name>, Policy)>> {
        let call = ListPolicies { user: self.0.user().clone(), seen: self.present().await? };
        self.0.call_replica(GroupId::Coordinator, &call).await
    }

    /// The directories from the root down to the one at `path`, or to the one that the file at `path` is in, and what is in force there.
    pub async fn in_force(self, path: impl AsPath) -> Result<(Vec<DirId>, InForce)> {
        let (way, seen) = (self.find(&path).await?, self.present().await?);
        self.descend(&way, seen).await?.map_err(|no| Error::FsError(no, self.0.seen()))
    }

    /// Goes down by the entries, since the parent that a directory's own shard names may be out of date.
    async fn descend(
        self,
        way: &Way,
        seen: Time,
    ) -> Result<Result<(Vec<DirId>, InForce), FsError>> {
        let (mut dirs, mut in_force) =
            match self.ask(GetPolicies { dir: way.base, seen, is_alone: false }).await? {
                Ok(above) => {
                    (Vec::from_iter(above.iter().map(|it| it.dir)), InForce::at_end_of(&above))
                }
                Err(no) => return Ok(Err(no)),
            };
        let mut parent = way.base;
        for name in &way.names {
            let (child, since) = match self.subdirectory((parent, name.as_bytes()), seen).await? {
                Ok(found) => found,
                Err(no) => return Ok(Err(no)),
            };
            in_force = in_force.in_entry((parent, name.as_bytes(), since), child);
            parent = child.dir;
            dirs.push(parent);
        }
        Ok(Ok((dirs, in_force)))
    }

    /// The own policy of the directory `at` a path, and since when it has had that name.
    async fn subdirectory(
        self,
        at: (DirId, &[u8]),
        seen: Time,
    ) -> Result<Result<(DirPolicy, Time), FsError>> {
        let Found { entry: Entry::Directory(dir), since, .. } = self.0.lookup(at).await?.value
        else {
            return Ok(Err(FsError::NotDirectory));
        };
        let reply = self.ask(GetPolicies { dir, seen, is_alone: true }).await?;
        Ok(reply.and_then(|mut it| Ok((it.pop().ok_or(FsError::NotFound)?, since))))
    }

    /// A time that has every change which this region shows.
    async fn present(self) -> Result<Time> {
        self.0.snapshot().await.map(|_| self.0.seen())
    }

    async fn ask(self, call: GetPolicies) -> Result<Result<Vec<DirPolicy>, FsError>> {
        self.0.call_replica(self.0.map().shards.of(call.dir).into(), &call).await
    }

    async fn find(self, path: &impl AsPath) -> Result<Way> {
        let path = Path::new(path)?;
        let mut walk = Walk::new(self.0, &path, Purpose::Read);
        loop {
            let found = match walk.reach(LastLink::Follow).await {
                Ok(Reached::Directory(dir)) => {
                    walk.stat_dir(dir.clone()).await.map(|_| (dir.id, None))
                }
                Ok(Reached::Entry(place, found)) => Ok(match found.value.entry {
                    Entry::Directory(dir) => (dir, None),
                    Entry::File(_) => (place.dir.id, Some(found)),
                }),
                Err(error) => Err(error),
            };
            if walk.stands(&found).await? {
                let ((dir, file), path) = (found?, &walk.path);
                let end = if file.is_some() { path.before(path.end()) } else { path.end() };
                return Ok(Way { base: path.base, names: path.names(end)?, dir, file });
            }
        }
    }

    /// Shows `visit` each file at or below `path` that `is_wanted`, and collects what it returns. The client must stay at the `time`.
    pub async fn visit<T, C: Default + Extend<T>, F: Future<Output = Result<T>>>(
        self,
        (path, time): (impl AsPath, Time),
        is_wanted: impl Fn(&crate::FileStat) -> bool,
        visit: impl Fn(Governed) -> F,
    ) -> Result<C> {
        let way = self.find(&path).await?;
        let (top, in_force) = (way.dir, self.descend(&way, time).await?.ok().map(|it| it.1));
        if let Some(found) = way.file {
            let mut all = C::default();
            all.extend([visit(Governed { path: Vec::new(), dir: top, found, in_force }).await?]);
            return Ok(all);
        }
        let mut tree = self.0.list_tree(top).await?.value;
        let by_dir = &self.in_force_in((top, &tree), time, in_force).await?;
        tree.retain(|it| matches!(&it.listed, Listed::File(file) if is_wanted(file)));
        let visit = &visit;
        let look_up = |TreeEntry { path, .. }| async move {
            let found = self.0.lookup((top, &path[..])).await?;
            let (dir, in_force) = by_dir[split(&path).0];
            visit(Governed { path, dir, found, in_force }).await
        };
        stream::iter(tree).map(look_up).buffer_unordered(2 * PARALLEL_CALLS).try_collect().await
    }

    /// Each directory of a `tree` and what is in force there, by its path.
    async fn in_force_in(
        self,
        (top, tree): (DirId, &[TreeEntry]),
        seen: Time,
        at_top: Option<InForce>,
    ) -> Result<BTreeMap<Vec<u8>, (DirId, Option<InForce>)>> {
        let dirs = Vec::from_iter(tree.iter().filter_map(|it| match it.listed {
            Listed::Directory(dir) => Some((it.path.clone(), dir)),
            Listed::File(_) => None,
        }));
        let ids = dirs.iter().map(|(path, dir)| (path.clone(), *dir));
        let ids = &BTreeMap::from_iter(ids.chain([(Vec::new(), top)]));
        let ask = |(path, dir): (Vec<u8>, DirId)| async move {
            let (above, name) = split(&path);
            let own = match at_top {
                Some(_) => self.subdirectory((ids[above], name), seen).await?.ok(),
                None => None,
            };
            Ok::<_, Error>((path, dir, own))
        };
        let mut replies = stream::iter(dirs).map(ask).buffered(PARALLEL_CALLS);
        let mut by_dir = BTreeMap::from([(Vec::new(), (top, at_top))]);
        while let Some((path, dir, own)) = replies.try_next().await? {
            let (above, name) = split(&path);
            let (parent, above) = by_dir[above];
            let in_force =
                above.zip(own).map(|(it, (own, since))| it.in_entry((parent, name, since), own));
            by_dir.insert(path, (dir, in_force));
        }
        Ok(by_dir)
    }

    /// Which regions are to keep a file's bytes and which have them, as far as this region has heard. The user must be
    /// allowed to read it. Bytes that live in the metadata are in each region that shows the entry.
    pub async fn copies(self, found: &Timed<Found>) -> Result<Copies> {
        let (mut copies, Found { entry, since, .. }) =
            (self.copies_of_records(found).await?, &found.value);
        let may_have_inline =
            matches!(entry, Entry::File(it) if it.whole_record().is_none() || it.tail.is_some());
        if may_have_inline && copies.held.iter().any(|&it| it != self.0.region()) {
            let mut shown = self.0.regions_showing(*since).await?;
            let until = Instant::now() + NEWS_OF_MARKS.saturating_sub(self.0.now().since(*since));
            while Instant::now() < until && !copies.held.iter().all(|it| shown.contains(it)) {
                sleep(POLL_INTERVAL).await;
                shown = self.0.regions_showing(*since).await?;
            }
            copies.held.retain(|it| *it == self.0.region() || shown.contains(it));
        }
        Ok(copies)
    }

    pub(crate) async fn copies_of_records(self, found: &Timed<Found>) -> Result<Copies> {
        let mut copies = Copies::of_nothing(self.0.map().region_ids());
        let Entry::File(file) = &found.value.entry else {
            return Err(Error::FsError(FsError::IsDirectory, found.time));
        };
        if file.id == file.id.redacted() {
            return Err(Error::FsError(FsError::AccessDenied, found.time));
        }
        // The id of a copy, or of a tiny file with a tail, is that of no record. Its home would take that for a lost one.
        let Some(first) = file.records().next() else { return Ok(copies) };
        let mut next = Some(0);
        while let Some(offset) = next {
            let tail = file.tail.map(|tail| (tail, offset));
            let call = FindCopies { file: first, tail, seen: found.time.max(self.0.seen()) };
            let (page, more) = self.0.call_replica(file.id.home().into(), &call).await?;
            copies.join(&page);
            next = more.filter(|&it| it > offset);
        }
        Ok(copies)
    }

    /// Waits until every change up to `time` has reached all the directories below it.
    pub async fn until_spread(self, time: Time) -> Result<()> {
        self.until_done(time, |work| work.unspread).await
    }

    /// Waits until all copies are queued that the changes up to `time` call for, and this region shows that.
    pub async fn until_queued(self, time: Time) -> Result<()> {
        self.until_done(time, |work| work.unspread.into_iter().chain(work.unwidened).min()).await
    }

    /// Work goes from shard to shard, and one look at each could miss it. So it takes two looks, between which no shard has
    /// passed on any work of the changes up to `time`.
    async fn until_done(self, time: Time, oldest: fn(&PolicyWork) -> Option<Time>) -> Result<()> {
        let client = self.0;
        let mut copying = Copying::new(vec![client.region()], time, client.timeout);
        let (mut last, mut was_done) = (Vec::new(), false);
        loop {
            let status = client.status().await?;
            let work = |shard| Some(status.newest_in(shard, client.region())?.policy_work.as_ref());
            let all: Option<Vec<_>> = client.map().shards.all().map(work).collect();
            let (mut is_done, mut has_moved) = (false, false);
            if let Some(all) = all {
                if all.iter().all(Option::is_none) {
                    return Ok(());
                }
                is_done =
                    all.iter().flatten().all(|it| oldest(it).is_none_or(|cause| cause > time));
                has_moved = all.iter().zip(&last).any(|(now, &spreads)| {
                    now.is_some_and(|it| it.last_spread_for(time) > spreads)
                });
                last = all.iter().map(|it| it.map_or(0, |it| it.spreads)).collect();
            }
            if was_done && is_done && !has_moved {
                return Ok(());
            }
            if has_moved && !is_done {
                copying.note_progress();
            }
            if copying.has_stalled(client).await {
                return Err(Error::RetryLater(RpcError::Behind));
            }
            was_done = is_done;
            match is_done {
                true => _ = client.sync().await?,
                false => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Queues a copy to the primary of all that only regions keep which are being retired, or are lost. It takes an admin.
    pub async fn copy_out(self) -> Result<()> {
        let copy_out = |shard: ShardId| async move {
            let mut call = CopyOut { shard, from: None };
            while let from @ Some(_) = self.0.call_leader(shard.into(), &call).await? {
                call.from = from;
            }
            Ok(())
        };
        let shards = stream::iter(self.0.map().shards.all());
        shards.map(copy_out).buffer_unordered(PARALLEL_CALLS).try_collect().await
    }
}

/// The path of an entry's directory, and its name.
fn split(path: &[u8]) -> (&[u8], &[u8]) {
    path.iter()
        .rposition(|&byte| byte == b'/')
        .map_or((&[], path), |at| (&path[..at], &path[at + 1..]))
}
