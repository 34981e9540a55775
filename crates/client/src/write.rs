//! Changing the tree. Each call returns the log time at which it took effect.
//!
//! A request is sent again only as the very same message. An operation gets a new request only once
//! the last one is known to have done nothing, for good.

use std::sync::atomic::Ordering;

use tidewater_protocol::write::{Change, Mutate, Op, RequestId};
use tidewater_protocol::{DirId, Entry, Failure, FileId, No, Place, RegionId, Time, Timed};

use crate::error::{IsNo, answered};
use crate::path::{Ending, Path};
use crate::read::{LastLink, Reached};
use crate::retry::Purpose;
use crate::walk::{Target, Walk};
use crate::{AsPath, Client, Error, Result};

impl Client {
    /// Makes a directory with the permission bits `mode`.
    pub async fn make_dir(&self, path: impl AsPath, mode: u16) -> Result<Timed<DirId>> {
        let path = Path::new(path)?;
        let mut walk = self.walk_to_write(&path)?;
        loop {
            let made = walk.make_dir(mode).await;
            if walk.stands(&made).await? {
                return made;
            }
        }
    }

    /// Makes a directory and those above it, as far as they are missing.
    pub async fn make_dir_all(&self, path: impl AsPath, mode: u16) -> Result<Timed<DirId>> {
        let (base, text) = path.parts();
        let whole = self.ensure_dir((base, text), mode).await;
        if !whole.is_no(No::NotFound) {
            return whole;
        }
        for slash in (1..text.len()).filter(|&position| text[position] == b'/') {
            self.ensure_dir((base, &text[..slash]), mode | 0o300).await?;
        }
        self.ensure_dir((base, text), mode).await
    }

    async fn ensure_dir(&self, path: (DirId, &[u8]), mode: u16) -> Result<Timed<DirId>> {
        let made = self.make_dir(path, mode).await;
        if !made.is_no(No::Exists) {
            return made;
        }
        let found = self.find(&Path::new(path)?, LastLink::Follow).await;
        let Timed { time, value: found } = found.map_err(Error::before_write)?;
        match found.entry {
            Entry::Directory(value) => Ok(Timed { time, value }),
            Entry::File(_) => Err(Error::No(No::Exists, time)),
        }
    }

    /// Removes anything but a directory.
    pub async fn remove(&self, path: impl AsPath) -> Result<Time> {
        self.write_file_at(&Path::new(path)?, No::IsDirectory, |at| Op::Remove { at }).await
    }

    /// Removes an empty directory.
    pub async fn remove_dir(&self, path: impl AsPath) -> Result<Time> {
        let path = Path::new(path)?;
        let mut walk = self.walk_to_write(&path)?;
        loop {
            let removed = walk.remove_dir().await;
            if walk.stands(&removed).await? {
                return removed;
            }
        }
    }

    /// Renames or moves a file or a directory, atomically replacing what is at `to`.
    pub async fn rename(&self, from: impl AsPath, to: impl AsPath) -> Result<Time> {
        self.move_entry(&Path::new(from)?, &Path::new(to)?, true).await
    }

    /// Like [`Client::rename`], but says [`No::Exists`] if there is something at `to`.
    pub async fn rename_no_replace(&self, from: impl AsPath, to: impl AsPath) -> Result<Time> {
        self.move_entry(&Path::new(from)?, &Path::new(to)?, false).await
    }

    async fn move_entry(&self, from: &Path, to: &Path, replace: bool) -> Result<Time> {
        let (mut source, mut target) = (self.walk_to_write(from)?, self.walk_to_write(to)?);
        // A move to another directory is likely to need the coordinator anyway. And in the primary a shard
        // takes a second round trip to confirm a lookup, where the coordinator answers at once.
        target.prefers_coordinator = self.shared.routing.region == RegionId::PRIMARY;
        loop {
            let moved = source.move_to(&mut target, replace).await;
            if source.stands(&moved).await? {
                return moved;
            }
            target.start_over()?;
        }
    }

    /// Sets the permission bits.
    pub async fn chmod(&self, path: impl AsPath, mode: u16) -> Result<Time> {
        self.change(path, Change { mode: Some(mode), ..Change::default() }).await
    }

    /// Sets the owner, the group, or both.
    pub async fn chown(
        &self,
        path: impl AsPath,
        uid: Option<u32>,
        gid: Option<u32>,
    ) -> Result<Time> {
        self.change(path, Change { uid, gid, ..Change::default() }).await
    }

    /// Sets several attributes of a file or directory at once.
    pub async fn change(&self, path: impl AsPath, change: Change) -> Result<Time> {
        self.change_with(&Path::new(path)?, LastLink::Follow, change).await
    }

    /// Like [`Client::change`], but of a symbolic link itself.
    pub async fn lchange(&self, path: impl AsPath, change: Change) -> Result<Time> {
        self.change_with(&Path::new(path)?, LastLink::Keep, change).await
    }

    /// Changes the file `id` if it is at `path`, and never another that has taken its name.
    pub async fn change_file(&self, path: impl AsPath, id: FileId, change: Change) -> Result<Time> {
        let op = |at| Op::ChangeFile { at, only: Some(id), change };
        self.write_file_at(&Path::new(path)?, No::IsDirectory, op).await
    }

    async fn change_with(&self, path: &Path, last_link: LastLink, change: Change) -> Result<Time> {
        let mut walk = self.walk_to_write(path)?;
        loop {
            let changed = walk.change(last_link, change).await;
            if walk.stands(&changed).await? {
                return changed;
            }
        }
    }

    /// Applies an operation to the file at `path`, or says `if_directory` if the path names one.
    pub(crate) async fn write_file_at(
        &self,
        path: &Path,
        if_directory: No,
        op: impl Fn(Place) -> Op + Sync,
    ) -> Result<Time> {
        let mut walk = self.walk_to_write(path)?;
        loop {
            let done = match walk.file_place(if_directory).await {
                Ok(at) => walk.mutate(op(at)).await.map(|outcome| outcome.time),
                Err(error) => Err(error),
            };
            if walk.stands(&done).await? {
                return done;
            }
        }
    }

    pub(crate) fn walk_to_write<'a>(&'a self, path: &'a Path) -> Result<Walk<'a>> {
        match self.past {
            None => Ok(Walk::new(self, path, Purpose::Write)),
            Some(_) => Err(No::NotPermitted.into()),
        }
    }
}

impl Walk<'_> {
    /// Applies `op` exactly once.
    pub(crate) async fn mutate(&self, op: Op) -> Result<Timed<Option<DirId>>> {
        let (client, shared) = (self.client, &self.client.shared);
        let group = op.group(shared.routing.shards);
        let id = self.new_request_id().await?;
        let mut call = Mutate { id, seen: client.seen(), user: client.user().clone(), op };
        let mut retry = client.retry(Purpose::Write, self.deadline);
        let outcome = loop {
            match client.call(Purpose::Write, group, &call, self.deadline).await {
                // The cluster's time has leapt away from the client's reckoning. No attempt was lost,
                // so the request never ran and none is on its way: it can be dated anew.
                Err(Error::Refused(Failure::Expired)) => client.refresh_aside(),
                outcome => break outcome?,
            }
            retry.recover(Failure::Behind, 1).await?;
            call.id = self.new_request_id().await?;
        };
        shared.clock.saw(outcome.time);
        answered(outcome)
    }

    async fn new_request_id(&self) -> Result<RequestId> {
        Ok(RequestId {
            first_sent: self.client.checked_now(self.deadline).await?,
            client: self.client.shared.id,
            sequence: self.client.shared.sequence.fetch_add(1, Ordering::Relaxed),
        })
    }

    /// The entry that the path names. If it names a directory but no entry, the answer is `if_dot`.
    pub(crate) async fn place(&mut self, if_dot: No) -> Result<Place> {
        match self.target(Ending::Dot).await? {
            Target::Entry(place) => Ok(place),
            Target::Directory(dir) => Err(Error::No(if_dot, self.stat_dir(dir).await?.time)),
        }
    }

    /// Like [`Walk::place`], for an entry that cannot be a directory, so takes no trailing slash.
    pub(crate) async fn file_place(&mut self, if_directory: No) -> Result<Place> {
        let place = self.place(if_directory).await?;
        if self.path.ending == Ending::Slash {
            return Err(Error::No(if_directory, self.require_directory(place).await?));
        }
        Ok(place)
    }

    async fn require_directory(&self, place: Place) -> Result<Time> {
        let (_, found) = self.lookup(place, self.path.before(self.path.end())).await?;
        match found.value.entry {
            Entry::Directory(_) => Ok(found.time),
            Entry::File(_) => Err(Error::No(No::NotDirectory, found.time)),
        }
    }

    async fn make_dir(&mut self, mode: u16) -> Result<Timed<DirId>> {
        let at = self.place(No::Exists).await?;
        let parent = at.dir.clone();
        let Timed { time, value } = self.mutate(Op::MakeDir { at, mode }).await?;
        let unreadable = || Failure::Malformed("a new directory came without its id".into());
        let id = value.ok_or_else(|| Error::OutcomeUnknown(unreadable()))?;
        self.descend(parent, id, self.path.end(), time);
        Ok(Timed { time, value: id })
    }

    async fn remove_dir(&mut self) -> Result<Time> {
        let at = self.place(No::Invalid).await?;
        let time = self.mutate(Op::RemoveDir { at }).await?.time;
        self.forget();
        Ok(time)
    }

    async fn move_to(&mut self, target: &mut Walk<'_>, replace: bool) -> Result<Time> {
        let from = self.place(No::Invalid).await?;
        let to = match target.place(No::Invalid).await {
            Err(no @ Error::No(..)) => {
                // What is wrong with the source comes first, and no shard has checked its path yet.
                let found = self.lookup(from, self.path.before(self.path.end())).await;
                return Err(found.err().filter(|error| !error.is(No::NotFound)).unwrap_or(no));
            }
            to => to?,
        };
        let has_slash = self.path.ending.max(target.path.ending) == Ending::Slash;
        if has_slash {
            self.require_directory(from.clone()).await?;
        }
        let maybe_directory = has_slash || self.cached(self.path.end()).is_some();
        let op = |maybe_directory| Op::Move {
            from: from.clone(),
            to: to.clone(),
            replace,
            maybe_directory,
        };
        let mut outcome = self.mutate(op(maybe_directory)).await;
        if outcome.is_no(No::NeedsCoordinator) {
            outcome = self.mutate(op(true)).await;
        }
        let time = outcome?.time;
        self.forget();
        target.forget();
        Ok(time)
    }

    async fn change(&mut self, last_link: LastLink, change: Change) -> Result<Time> {
        let (at, found) = match self.reach_into(last_link).await? {
            Reached::Directory(dir) => {
                return Ok(self.mutate(Op::ChangeDir { dir, change }).await?.time);
            }
            Reached::Entry(at, found) => (at, found),
        };
        let Entry::File(file) = found.value.entry else {
            unreachable!("the walk steps into a directory")
        };
        match self.mutate(Op::ChangeFile { at, only: Some(file.id), change }).await {
            // Whatever has the name now may be a link or a directory, so look at it first.
            Err(Error::No(No::NotFound | No::IsDirectory, time)) => {
                Err(Error::No(No::StalePath, time))
            }
            outcome => Ok(outcome?.time),
        }
    }
}
