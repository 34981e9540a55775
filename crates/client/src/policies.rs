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
use tokio::time::sleep;

use crate::copying::Copying;
use crate::path::{Ending, Path};
use crate::read::{LastLink, Reached};
use crate::retry::Purpose;
use crate::walk::{Target, Walk};
use crate::{AsPath, Client, Error, Result, TreeEntry};

/// A guess: half of the time between two looks of a shard's leader.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// How many directories or shards are asked about at once. A guess.
const PARALLEL_CALLS: usize = 64;

/// The policies of a cluster, as one client sees them.
#[derive(Clone, Copy)]
pub struct Policies<'a>(&'a Client);

/// A file, and the policy of its directory.
pub struct Governed {
    /// Its path from the top of the tree, which is empty if it is the top itself.
    pub path: Vec<u8>,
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

    /// Changes the policy of a directory, which only root may. Nothing expires by the old one once this has returned.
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

    /// The directories from the root down to the one at `path`, or to the one that the file at `path` is in.
    pub async fn above(self, path: impl AsPath) -> Result<Vec<DirPolicy>> {
        let (dir, _) = self.find(&path).await?;
        let call = GetPolicies { dir, seen: self.present().await?, is_alone: false };
        self.ask(call).await?.map_err(|no| Error::FsError(no, self.0.seen()))
    }

    /// A time that has every change which this region shows.
    async fn present(self) -> Result<Time> {
        self.0.snapshot().await.map(|_| self.0.seen())
    }

    async fn ask(self, call: GetPolicies) -> Result<Result<Vec<DirPolicy>, FsError>> {
        self.0.call_replica(self.0.map().shards.of(call.dir).into(), &call).await
    }

    /// The directory at `path`, or the file at `path` with the directory that it is in.
    async fn find(self, path: &impl AsPath) -> Result<(DirId, Option<Timed<Found>>)> {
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
                return found;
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
        let (top, file) = self.find(&path).await?;
        let above = self.ask(GetPolicies { dir: top, seen: time, is_alone: false }).await?;
        let in_force = above.ok().map(|dirs| InForce::at_end_of(&dirs));
        if let Some(found) = file {
            let mut all = C::default();
            all.extend([visit(Governed { path: Vec::new(), found, in_force }).await?]);
            return Ok(all);
        }
        let mut tree = self.0.list_tree(top).await?.value;
        let by_dir = &self.in_force_in(&tree, time, in_force).await?;
        tree.retain(|it| matches!(&it.listed, Listed::File(file) if is_wanted(file)));
        let visit = &visit;
        let look_up = |TreeEntry { path, .. }| async move {
            let found = self.0.lookup((top, &path[..])).await?;
            visit(Governed { in_force: by_dir.get(parent_of(&path)).copied(), path, found }).await
        };
        stream::iter(tree).map(look_up).buffer_unordered(2 * PARALLEL_CALLS).try_collect().await
    }

    /// What is in force in each directory of a `tree`, by its path.
    async fn in_force_in(
        self,
        tree: &[TreeEntry],
        seen: Time,
        at_top: Option<InForce>,
    ) -> Result<BTreeMap<Vec<u8>, InForce>> {
        let Some(at_top) = at_top else { return Ok(BTreeMap::new()) };
        let dirs = Vec::from_iter(tree.iter().filter_map(|it| match it.listed {
            Listed::Directory(dir) => Some((it.path.clone(), dir)),
            Listed::File(_) => None,
        }));
        let ask = |(path, dir): (Vec<u8>, DirId)| async move {
            Ok::<_, Error>((path, self.ask(GetPolicies { dir, seen, is_alone: true }).await?))
        };
        let mut replies = stream::iter(dirs).map(ask).buffered(PARALLEL_CALLS);
        let mut by_dir = BTreeMap::from([(Vec::new(), at_top)]);
        while let Some((path, reply)) = replies.try_next().await? {
            if let (Some(&above), Ok([own])) = (by_dir.get(parent_of(&path)), reply.as_deref()) {
                by_dir.insert(path, above.in_child(own));
            }
        }
        Ok(by_dir)
    }

    /// Which regions are to keep a file's bytes and which have them, as far as this region has heard. The user must be
    /// allowed to read it. Bytes that live in the metadata are everywhere.
    pub async fn copies(self, found: &Timed<Found>) -> Result<Copies> {
        let mut copies = Copies::of_nothing(self.0.map().region_ids());
        let Entry::File(file) = &found.value.entry else {
            return Err(Error::FsError(FsError::IsDirectory, found.time));
        };
        if file.id == file.id.redacted() {
            return Err(Error::FsError(FsError::AccessDenied, found.time));
        }
        let mut next = file.records().next().map(|_| 0);
        while let Some(offset) = next {
            let tail = file.tail.map(|tail| (tail, offset));
            let call = FindCopies { file: file.id, tail, seen: found.time.max(self.0.seen()) };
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

    /// Work goes from shard to shard, and one look at each could miss it. So it takes two looks in which no shard has passed any on.
    async fn until_done(self, time: Time, oldest: fn(&PolicyWork) -> Option<Time>) -> Result<()> {
        let client = self.0;
        let mut copying = Copying::new(vec![client.region()], time, client.timeout);
        let (mut last, mut was_done) = (None, false);
        loop {
            let status = client.status().await?;
            let work = |shard| Some(status.newest_in(shard, client.region())?.policy_work);
            let all: Option<Vec<_>> = client.map().shards.all().map(work).collect();
            let all = all.map(|all| Vec::from_iter(all.into_iter().flatten()));
            let is_done = all.as_ref().is_some_and(|all| {
                all.iter().all(|work| oldest(work).is_none_or(|cause| cause > time))
            });
            let spreads = all.as_ref().map(|all| all.iter().map(|it| it.spreads).sum::<u64>());
            let has_moved = spreads.is_some() && std::mem::replace(&mut last, spreads) != spreads;
            if all.is_some_and(|all| all.is_empty()) || (was_done && is_done && !has_moved) {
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

fn parent_of(path: &[u8]) -> &[u8] {
    &path[..path.iter().rposition(|&byte| byte == b'/').unwrap_or(0)]
}
