//! What became of a save whose outcome the cluster has forgotten.
//!
//! A save leaves a mark that no other can: a whole version has its id, and an append has a key that is
//! [drawn](Tail::draw) from its id. It can have taken effect only between its request's `seen` and `not_after`. So if no
//! version of that time has the mark, it never did. Bytes prove nothing, since two writers may append the same line.

use tidewater_protocol::read::{Found, GetTailAt, ListRemoved};
use tidewater_protocol::write::{HORIZON, Mutate, Onto, Op};
use tidewater_protocol::{
    Entry, File, FileId, FsError, Inode, Place, Resolved, RpcError, Tail, Time, Timed, Version,
};

use crate::path::Path;
use crate::retry::Purpose;
use crate::walk::Walk;
use crate::{Client, Error, Result};

type Saved = Option<Timed<Version>>;

struct Search<'a> {
    client: &'a Client,
    place: &'a Place,
    onto: Onto,
    id: FileId,
    /// The file that the save is for, or else the one that it would make.
    inode: Inode,
    len: u64,
    /// The save came after the first time, and no later than the second.
    after: Time,
    until: Time,
}

impl Client {
    /// The version that `request` made, if any. It must be a save whose repeat has got [`RpcError::Expired`]. The outcome
    /// stays [unknown](Error::OutcomeUnknown) if the versions of that time are gone, or are closed to this user.
    pub async fn find_forgotten_save(&self, request: &Mutate) -> Result<Saved> {
        let Op::Save { at, file, onto, .. } = &request.op else {
            return Err(FsError::Invalid.into());
        };
        self.sync().await?;
        // A request in a spool of release 0.2 can lack its deadline.
        let deadline = Some(request.not_after).filter(|&it| it > request.id.first_sent);
        let search = Search {
            client: self,
            place: at,
            onto: *onto,
            id: file.id,
            inode: onto.version().unwrap_or(Version::first(file.id, file.salt, 0)).inode,
            len: file.contents.size().unwrap_or(0),
            after: request.seen,
            until: deadline
                .unwrap_or(Time::MAX)
                .min(request.id.first_sent + HORIZON)
                .min(self.seen()),
        };
        search.run().await.map_err(|error| match error {
            Error::FsError(..) => Error::OutcomeUnknown(RpcError::Expired),
            error => error,
        })
    }
}

impl Search<'_> {
    async fn run(&self) -> Result<Saved> {
        let (last, now) = (self.onto.version(), self.client.seen());
        // The present needs no history, and a tail keeps the times of its appends for ever.
        if let Some((since, file)) = self.file_at(now, last.map(|it| it.inode)).await? {
            let saved = self.find_in(since, &file).await?;
            if saved.is_some() || last.is_some_and(|it| it.id == file.version().id) {
                return Ok(saved);
            }
        }
        // Unlike a search for an inode, this fails if the history does not go back so far.
        let first = self.file_at(self.after, None).await?.map(|(_, it)| it.inode());
        let others = [None].into_iter().chain(first.map(Some)).filter(|_| last.is_none());
        for inode in Vec::from_iter([Some(self.inode)].into_iter().chain(others)) {
            if let Some(saved) = self.find_in_history(inode, self.until).await? {
                return Ok(Some(saved));
            }
        }
        if last.is_some() || matches!(self.onto, Onto::Nothing | Onto::Replace) {
            return Ok(None);
        }
        // It may have gone into another's file, which came and left again meanwhile.
        for end in self.departures().await? {
            if let Some(saved) = self.find_in_history(None, end.previous()).await? {
                return Ok(Some(saved));
            }
        }
        Ok(None)
    }

    /// When files left the name, while the save could take effect.
    async fn departures(&self) -> Result<Vec<Time>> {
        let (path, name) = (Path::new(self.place.dir.id)?, self.place.name.clone());
        let walk = Walk::new(self.client, &path, Purpose::Read);
        let call = ListRemoved {
            scope: walk.scope(Resolved::handle(self.place.dir.id)),
            after: Some((name.clone(), self.after)),
            only: Some(name),
            with_purged: true,
            with_moved: true,
        };
        let ends = walk.all_pages(call).await?.value.entries.into_iter().map(|it| it.0);
        Ok(ends.filter(|&it| it <= self.until).collect())
    }

    /// Goes back from `time` through the versions of `inode`, or else of whatever had the name.
    async fn find_in_history(&self, inode: Option<Inode>, mut time: Time) -> Result<Saved> {
        let mut searched = None;
        while time > self.after
            && let Some((since, file)) = self.file_at(time, inode).await?
        {
            if searched.replace(file.id) != Some(file.id)
                && let Some(saved) = self.find_in(since, &file).await?
            {
                return Ok(Some(saved));
            }
            time = since.min(time).previous();
        }
        Ok(None)
    }

    /// The last version of `inode` by `time`, wherever that had gone, or else what had the name. With when it began.
    async fn file_at(&self, time: Time, inode: Option<Inode>) -> Result<Option<(Time, File)>> {
        let (past, place) = (self.client.at(time), (self.place.dir.id, &self.place.name));
        let found = match inode {
            Some(inode) => past.locate(place, self.after, inode, None).await.map(|it| it.found),
            None => past.lookup(place).await,
        };
        match found.map(|it| it.value) {
            Ok(Found { since, entry: Entry::File(file), .. }) => Ok(Some((since, file))),
            Err(error) if !error.is(FsError::NotFound) => Err(error),
            _ => Ok(None),
        }
    }

    /// Looks for the mark in a version that has been there `since` that time.
    async fn find_in(&self, since: Time, file: &File) -> Result<Saved> {
        if file.id.redacted() == self.id.redacted() && (file.id == self.id || !is_readable(file)) {
            // It may have left its name since, and is found only from a time before that.
            let value = Version { size: self.len, ..file.version() };
            return Ok(Some(Timed { time: self.after.next(), value }));
        }
        let Some(whole) = file.tail.filter(|_| self.onto.appends() && since > self.after) else {
            return Ok(None);
        };
        let start = self.tail_at(whole, self.after, whole.len).await?.map_or(0, |it| it.len);
        let mut next = self.tail_at(whole, self.until, whole.len).await?;
        while let Some(tail) = next.filter(|it| it.len > start) {
            next = self.tail_at(whole, self.until, tail.len - 1).await?;
            if tail.len - next.map_or(0, |it| it.len) != self.len {
                continue;
            }
            let time = self.time_of(whole, tail.len).await?;
            let draw =
                |last_key| Tail::draw(self.id, (file.id, last_key), time, self.place).random();
            // A first append moves the entry's own bytes to the tail, and those have had no key.
            if [next.map(|it| it.key), None].map(draw).contains(&tail.key) {
                let value = File { tail: Some(tail), ..file.clone() }.version();
                return Ok(Some(Timed { time, value }));
            }
        }
        Ok(None)
    }

    /// When `tail` came to be `len` bytes long, by a binary search.
    async fn time_of(&self, tail: Tail, len: u64) -> Result<Time> {
        let (mut before, mut by) = (self.after, self.until);
        while before.next() < by {
            let middle = Time(before.0.midpoint(by.0));
            match self.tail_at(tail, middle, len).await? {
                Some(it) if it.len == len => by = middle,
                _ => before = middle,
            }
        }
        Ok(by)
    }

    async fn tail_at(&self, tail: Tail, time: Time, max_len: u64) -> Result<Option<Tail>> {
        let call = GetTailAt { tail, time, max_len, seen: self.client.seen() };
        Ok(self.client.call_replica(tail.id.home().into(), &call).await??)
    }
}

/// The attempts that a writer makes with one key differ only in their unredacted ids.
fn is_readable(file: &File) -> bool {
    file.id != file.id.redacted()
}
