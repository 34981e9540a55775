//! The steps of a path at and below `/.snapshots`.
//!
//! They are answered from the cache, which is filled a page at a time. All users of a client share
//! the cache, so the client checks their permissions as a shard would.

use std::sync::Arc;

use tidewater_protocol::read::{Found, List, Listed, Lookup, When};
use tidewater_protocol::snapshot::manifest::{Position, ReadSnapshot, Stretch};
use tidewater_protocol::snapshot::{CATALOG, FindSnapshot, GetCatalogChange, Snapshot};
use tidewater_protocol::{
    Access, Date, DirId, Directory, Entry, FsError, GroupId, Name, Place, RpcError, Time, Timed,
    Times, Xattrs, codec,
};
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, timeout_at};

use super::{SnapshotCache, Snapshots};
use crate::walk::Walk;
use crate::{Client, Error, Listing, Result};

/// A walk's way through snapshots.
#[derive(Clone, Copy)]
pub(crate) struct SnapshotWalk<'a> {
    walk: &'a Walk<'a>,
    client: &'a Client,
    cache: &'a SnapshotCache,
}

impl Walk<'_> {
    pub(crate) fn snapshots(&self) -> SnapshotWalk<'_> {
        SnapshotWalk { walk: self, client: self.client, cache: &self.client.shared.snapshots }
    }
}

impl<'a> SnapshotWalk<'a> {
    /// Whether `dir` is `/.snapshots`, or below that.
    pub fn has_dir(self, dir: DirId) -> bool {
        self.cache.has_dir(dir)
    }

    /// Whether `place` is for [`SnapshotWalk::lookup`].
    pub fn has_place(self, place: &Place) -> bool {
        place.is_snapshots() || self.has_dir(place.dir.id)
    }

    /// Fails if a write to `place` would change `/.snapshots`, or anything below that.
    pub async fn require_writable(self, place: &Place) -> Result<()> {
        let is_read_only = self.has_dir(place.dir.id)
            || (place.is_snapshots() && Box::pin(self.live_namesake(place)).await?.is_none());
        if is_read_only { Err(self.no(FsError::ReadOnly)) } else { Ok(()) }
    }

    pub async fn lookup(self, place: &Place) -> Result<Timed<Found>> {
        let directory = |id, since, ctime| Found { since, ctime, entry: Entry::Directory(id) };
        let found = match place.dir.id {
            DirId::ROOT => match self.live_namesake(place).await? {
                Some(live) => return Ok(live),
                None if self.client.shows_snapshots => {
                    directory(DirId::SNAPSHOTS, Time::ZERO, Date::default())
                }
                None => return Err(self.no(FsError::SnapshotsUnsupported)),
            },
            DirId::SNAPSHOTS => {
                let snapshot = self.find(&place.name).await?;
                directory(snapshot.top(), snapshot.published, snapshot.date)
            }
            dir => {
                let position = Position::of(&place.name);
                let stretch = self.stretch(dir, &position, Access::SEARCH).await?;
                let entry = stretch.entries_from(&position).first().filter(|it| it.0 == place.name);
                entry.ok_or_else(|| self.no(FsError::NotFound))?.1.clone()
            }
        };
        Ok(Timed { time: self.time(), value: found })
    }

    pub async fn stat_dir(self, dir: DirId) -> Result<Timed<Directory>> {
        let value = match dir {
            DirId::SNAPSHOTS => {
                let (changed, ctime) = Box::pin(self.last_change()).await?;
                Directory {
                    access: Access { mode: 0o555, uid: 0, gid: 0 },
                    times: Times { mtime_ns: ctime.0, atime_ns: None },
                    changed,
                    ctime,
                    subdirectories: None,
                    xattrs: Xattrs::default(),
                }
            }
            _ => self.stretch(dir, &Position::START, 0).await?.directory.clone(),
        };
        Ok(Timed { time: self.time(), value })
    }

    pub async fn list(self, dir: DirId, after: Option<Name>) -> Result<Listing> {
        const LIMIT: usize = List::MAX_LIMIT as usize;
        let mut entries = Vec::new();
        if dir == DirId::SNAPSHOTS {
            let all = Snapshots::of(self.client).list().await?.value;
            let later = all.into_iter().filter(|it| Some(&it.name) > after.as_ref());
            entries.extend(later.map(|it| (it.name.clone(), Listed::Directory(it.top()))));
        } else {
            let mut next = Some(after.map_or(Position::START, |name| Position::of(&name).next()));
            while let Some(position) = next.take().filter(|_| entries.len() <= LIMIT) {
                let stretch = self.stretch(dir, &position, Access::READ | Access::SEARCH).await?;
                let rest = stretch.entries_from(&position).iter();
                entries.extend(rest.map(|(name, found)| (name.clone(), Listed::from(found))));
                next = stretch.end.clone();
            }
        }
        let more = entries.len() > LIMIT;
        entries.truncate(LIMIT);
        Ok(Listing { dir, time: self.time(), entries, more })
    }

    pub(super) async fn find(self, name: &Name) -> Result<Arc<Snapshot>> {
        let snapshot = match self.cache.named(name) {
            Some(snapshot) => snapshot,
            None => Box::pin(self.fetch_name(name)).await?,
        };
        match () {
            () if self.time() < snapshot.published => Err(self.no(FsError::NotFound)),
            () if !snapshot.ancestors.admit(self.client.user()) => {
                Err(self.no(FsError::AccessDenied))
            }
            () => Ok(snapshot),
        }
    }

    /// When a snapshot last came or went, so that a program that goes by the mtime of `/.snapshots` lists it again.
    async fn last_change(self) -> Result<(Time, Date)> {
        if let Some(change) = self.cache.last_change().filter(|(time, _)| *time <= self.time()) {
            return Ok(change);
        }
        let (when, asked) = (self.client.when(), Instant::now());
        let time = self.walk.send(CATALOG.into(), &GetCatalogChange(when)).await?;
        let change = (time, self.client.calendar().await?.date_of(time));
        if matches!(when, When::Latest { .. }) {
            self.cache.note_change(change, asked);
        }
        Ok(change)
    }

    /// The entry that has had the name `/.snapshots` since an earlier release, if there is one.
    async fn live_namesake(self, place: &Place) -> Result<Option<Timed<Found>>> {
        if self.cache.is_name_free_at(self.time()) {
            return Ok(None);
        }
        let call = Lookup {
            scope: self.walk.scope(place.dir.clone()),
            name: place.name.clone(),
            is_of_walk: false,
        };
        match Box::pin(self.walk.ask(&call.scope, &call)).await {
            Err(Error::FsError(FsError::NotFound, time)) => {
                self.cache.note_name_free_at(time);
                Ok(None)
            }
            found => found.map(Some),
        }
    }

    async fn fetch_name(self, name: &Name) -> Result<Arc<Snapshot>> {
        let _turn = self.take_turn(&self.cache.finding).await?;
        if let Some(snapshot) = self.cache.named(name) {
            return Ok(snapshot);
        }
        let (user, when, asked) = (self.client.user().clone(), self.client.when(), Instant::now());
        let call = FindSnapshot { user, when, name: name.clone() };
        let answer = self.walk.send(CATALOG.into(), &call).await?;
        let snapshot = Arc::new(self.walk.take_in(answer)?.value);
        self.cache.add(&snapshot, asked);
        Ok(snapshot)
    }

    /// The stretch of `dir` that covers `position`, if the user has the `wanted` permissions there.
    async fn stretch(self, dir: DirId, position: &Position, wanted: u16) -> Result<Arc<Stretch>> {
        let stretch = match self.cache.stretch(dir, position) {
            Some(stretch) => stretch,
            None => Box::pin(self.fetch_page(dir, position)).await?,
        };
        let is_allowed = stretch.directory.access.allows(self.client.user(), wanted);
        if is_allowed { Ok(stretch) } else { Err(self.no(FsError::AccessDenied)) }
    }

    async fn fetch_page(self, dir: DirId, position: &Position) -> Result<Arc<Stretch>> {
        let (snapshot, totals) =
            self.cache.snapshot_of(dir).expect("no snapshot's ids are forgotten");
        let _turn = self.take_turn(self.cache.turn_to_fetch(dir, totals)).await?;
        if let Some(stretch) = self.cache.stretch(dir, position) {
            return Ok(stretch);
        }
        let call =
            ReadSnapshot { snapshot, dir, position: position.clone(), seen: self.client.seen() };
        let page = self.walk.send(self.any_group(), &call).await?;
        if page == Err(FsError::SnapshotDeleted) {
            self.cache.forget_names();
        }
        let page = page.map_err(|no| self.no(no))?;
        let stretches: Vec<Stretch> = match codec::decode_message(&page) {
            Err(error) if error.may_be_newer() => {
                return Err(Error::Config(format!("{error}; upgrade this program")));
            }
            decoded => decoded.unwrap_or_default(),
        };
        let stretches: Vec<_> = stretches.into_iter().map(Arc::new).collect();
        self.cache.add_page(&stretches, page.len());
        let wanted = stretches.into_iter().find(|stretch| stretch.covers(dir, position));
        wanted.ok_or_else(|| self.no(FsError::SnapshotDamaged))
    }

    async fn take_turn(self, turn: &'a Mutex<()>) -> Result<MutexGuard<'a, ()>> {
        let turn = timeout_at(self.walk.deadline, turn.lock()).await;
        turn.map_err(|_| self.walk.for_purpose(Error::RetryLater(RpcError::Behind)))
    }

    /// Any node answers for any page. Each client keeps to one replica set, so a crowd is spread
    /// over all of them.
    fn any_group(self) -> GroupId {
        self.client.shared.routing.shards.of(DirId(self.client.shared.id.0)).into()
    }

    /// What a snapshot shows is true at any time from its publication on.
    fn time(self) -> Time {
        self.client.past.unwrap_or_else(|| self.client.seen())
    }

    fn no(self, no: FsError) -> Error {
        Error::FsError(no, self.time())
    }
}
