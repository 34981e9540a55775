//! The steps of a path at and below `/.snapshots`.
//!
//! They are answered from the cache, which is filled a page at a time. All users of a client share
//! the cache, so the client checks their permissions as a shard would.

use std::sync::Arc;

use tidewater_protocol::read::{Found, List, Listed};
use tidewater_protocol::snapshot::manifest::{Position, ReadSnapshot, Stretch};
use tidewater_protocol::snapshot::{FindSnapshot, Snapshot};
use tidewater_protocol::{
    Access, Date, DirId, Directory, Entry, Failure, GroupId, Name, No, Place, Time, Timed, Times,
    Xattrs, codec,
};
use tokio::time::timeout_at;

use crate::walk::Walk;
use crate::{Error, Listing, Result};

impl Walk<'_> {
    pub(crate) async fn lookup_read_only(&self, place: &Place) -> Result<Timed<Found>> {
        let directory = |id, since, ctime| Found { since, ctime, entry: Entry::Directory(id) };
        let found = match place.dir.id {
            DirId::ROOT => directory(DirId::SNAPSHOTS, Time::ZERO, Date::default()),
            DirId::SNAPSHOTS => {
                let snapshot = self.find_snapshot(&place.name).await?;
                directory(snapshot.top(), snapshot.published, snapshot.date)
            }
            dir => {
                let position = Position::of(&place.name);
                let stretch = self.stretch(dir, &position, Access::SEARCH).await?;
                let entry = stretch.entries_from(&position).first();
                entry
                    .filter(|it| it.0 == place.name)
                    .ok_or_else(|| self.no(No::NotFound))?
                    .1
                    .clone()
            }
        };
        Ok(Timed { time: self.time(), value: found })
    }

    pub(crate) async fn stat_read_only(&self, dir: DirId) -> Result<Timed<Directory>> {
        let value = match dir {
            DirId::SNAPSHOTS => Directory {
                access: Access { mode: 0o555, uid: 0, gid: 0 },
                times: Times { mtime_ns: 0, atime_ns: None },
                changed: Time::ZERO,
                ctime: Date::default(),
                subdirectories: None,
                xattrs: Xattrs::default(),
            },
            _ => self.stretch(dir, &Position::START, 0).await?.directory.clone(),
        };
        Ok(Timed { time: self.time(), value })
    }

    pub(crate) async fn list_read_only(&self, dir: DirId, after: Option<Name>) -> Result<Listing> {
        const LIMIT: usize = List::MAX_LIMIT as usize;
        let mut entries = Vec::new();
        if dir == DirId::SNAPSHOTS {
            let all = self.client.snapshots().await.map_err(|it| self.for_purpose(it))?.value;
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

    pub(super) async fn find_snapshot(&self, name: &Name) -> Result<Arc<Snapshot>> {
        let (cache, user) = (&self.client.shared.snapshots, self.client.user());
        let snapshot = match cache.named(name) {
            Some(snapshot) => snapshot,
            None => {
                let (user, when, name) = (user.clone(), self.client.when(), name.clone());
                let answer =
                    self.send(self.any_group(), &FindSnapshot { user, when, name }).await?;
                let snapshot = Arc::new(self.take_in(answer)?.value);
                cache.add_name(snapshot.clone());
                snapshot
            }
        };
        match () {
            () if self.time() < snapshot.published => Err(self.no(No::NotFound)),
            () if !snapshot.ancestors.admit(user) => Err(self.no(No::AccessDenied)),
            () => Ok(snapshot),
        }
    }

    /// The stretch of `dir` that covers `position`, if the user has the `wanted` permissions there.
    async fn stretch(&self, dir: DirId, position: &Position, wanted: u16) -> Result<Arc<Stretch>> {
        let stretch = match self.client.shared.snapshots.stretch(dir, position) {
            Some(stretch) => stretch,
            None => Box::pin(self.fetch(dir, position)).await?,
        };
        let is_allowed = stretch.directory.access.allows(self.client.user(), wanted);
        if is_allowed { Ok(stretch) } else { Err(self.no(No::AccessDenied)) }
    }

    async fn fetch(&self, dir: DirId, position: &Position) -> Result<Arc<Stretch>> {
        let cache = &self.client.shared.snapshots;
        let turn = timeout_at(self.deadline, cache.turn_to_fetch(dir).lock()).await;
        let _turn = turn.map_err(|_| self.for_purpose(Error::RetryLater(Failure::Behind)))?;
        if let Some(stretch) = cache.stretch(dir, position) {
            return Ok(stretch);
        }
        let call = ReadSnapshot { dir, position: position.clone(), seen: self.client.seen() };
        let page = self.send(self.any_group(), &call).await?.map_err(|no| {
            cache.forget(|it| no == No::SnapshotDeleted && Some(it.id) == dir.snapshot());
            self.no(no)
        })?;
        let stretches: Vec<Stretch> = codec::decode(&page).unwrap_or_default();
        let stretches: Vec<_> = stretches.into_iter().map(Arc::new).collect();
        cache.add_page(&stretches, page.len());
        let wanted = stretches.into_iter().find(|stretch| stretch.covers(dir, position));
        wanted.ok_or_else(|| Error::Config("a page of a snapshot is malformed".into()))
    }

    /// Any node answers for any snapshot. Each client keeps to one replica set, so a crowd is spread
    /// over all of them.
    fn any_group(&self) -> GroupId {
        self.client.shared.routing.shards.of(DirId(self.client.shared.id.0)).into()
    }

    /// What a snapshot shows is true at any time from its publication on.
    fn time(&self) -> Time {
        self.client.past.unwrap_or_else(|| self.client.seen())
    }

    fn no(&self, no: No) -> Error {
        Error::No(no, self.time())
    }
}
