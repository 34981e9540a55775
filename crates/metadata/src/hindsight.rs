//! A user reads the past only as far as the present permissions allow too.
//!
//! Otherwise `chmod` would close nothing until the retention period had passed. So once a read of an earlier time has
//! its answer, the node checks the way to the directory as it is now, and follows a file to its
//! [successors](crate::successors). What has been removed and has none is judged as it last was, under what is left of its ancestors.
//!
//! "Now" is what a read of the present would see in this region, so a cut stops none of this. As in
//! [`ancestry`](crate::ancestry), only a credential that is bound to one user is checked.

use std::collections::BTreeSet;

use tidewater_namespace::shard::Query;
use tidewater_protocol::read::{
    Answer, Found, List, ListRemoved, Listed, Locate, Lookup, Page, StatDir, When, Whereabouts,
};
use tidewater_protocol::receipts::FindReceipt;
use tidewater_protocol::successors::{FileSuccessor, Original};
use tidewater_protocol::unfinished::ListUnfinished;
use tidewater_protocol::write::{Condition, Mutate, Op, Removed};
use tidewater_protocol::{
    Access, DirId, Directory, Entry, File, FsError, Kind, MAX_DEPTH, Name, RpcError, Time, Timed,
    User, Xattrs, is_closed_to,
};

use crate::node::Node;
use crate::successors::{DirState, FileEnd, FileEnds};

/// What a kind of read can give away of the past.
pub trait PastRead: Query {
    /// Whether it shows the past.
    fn is_of_the_past(&self) -> bool {
        matches!(self.scope().when, When::At(_))
    }

    /// The one file that its `value` opens, and its name.
    fn opens<'a>(&'a self, _value: &'a Self::Value) -> Option<(&'a Name, &'a Found)> {
        None
    }

    /// A version in its `value` that has ended, whatever time was read, unless the caller has shown that it can open it.
    fn ended<'a>(
        &'a self,
        _value: &'a mut Self::Value,
    ) -> Option<(&'a Name, Timed<&'a mut Found>)> {
        None
    }

    /// The whole entries in its `value`.
    fn entries(_value: &mut Self::Value) -> &mut [Found] {
        &mut []
    }

    /// Takes out what opens any other file.
    fn redact_others(_value: &mut Self::Value) {}

    /// The directory's own extended attributes, if its `value` has them.
    fn xattrs(_value: &mut Self::Value) -> Option<&mut Xattrs> {
        None
    }
}

impl PastRead for StatDir {
    fn xattrs(directory: &mut Directory) -> Option<&mut Xattrs> {
        Some(&mut directory.xattrs)
    }
}

impl PastRead for Lookup {
    fn entries(found: &mut Found) -> &mut [Found] {
        std::slice::from_mut(found)
    }

    fn opens<'a>(&'a self, found: &'a Found) -> Option<(&'a Name, &'a Found)> {
        Some((&self.name, found))
    }
}

impl PastRead for Locate {
    fn entries(value: &mut Whereabouts) -> &mut [Found] {
        match value {
            Whereabouts::Here(found) | Whereabouts::Ended(found, ..) => std::slice::from_mut(found),
            Whereabouts::Moved(..) => &mut [],
        }
    }

    fn opens<'a>(&'a self, value: &'a Whereabouts) -> Option<(&'a Name, &'a Found)> {
        match value {
            Whereabouts::Here(found) | Whereabouts::Ended(found, ..) => Some((&self.name, found)),
            Whereabouts::Moved(..) => None,
        }
    }

    fn ended<'a>(&'a self, value: &'a mut Whereabouts) -> Option<(&'a Name, Timed<&'a mut Found>)> {
        let Whereabouts::Ended(found, until, _) = value else { return None };
        let is_known = matches!(&found.entry, Entry::File(file) if self.only == Some(file.id));
        (!is_known).then(|| (&self.name, Timed { time: until.previous(), value: found }))
    }
}

/// A file is opened by a lookup, so nobody needs its id from a listing.
impl PastRead for List {
    fn redact_others(page: &mut Page) {
        for (_, listed) in page.entries.iter_mut() {
            if let Listed::File(file) = listed {
                file.id = file.id.redacted();
            }
        }
    }
}

impl PastRead for ListRemoved {
    fn is_of_the_past(&self) -> bool {
        true
    }
}

/// A receipt tells its own user of that user's own write.
impl PastRead for FindReceipt {}

impl PastRead for ListUnfinished {
    fn entries(versions: &mut Self::Value) -> &mut [Found] {
        &mut versions.0
    }

    fn is_of_the_past(&self) -> bool {
        true
    }
}

impl Node {
    /// Takes out of the `answer` to a read of the past whatever has been closed to `user` since.
    pub async fn close_since<Q: PastRead>(
        &self,
        user: &User,
        query: &Q,
        answer: &mut Answer<Q::Value>,
    ) -> Result<(), RpcError> {
        let (dir, time) = (query.scope().dir.id, answer.time);
        if !matches!(answer.value, Ok(_) | Err(FsError::NotFound)) {
            return Ok(());
        }
        match (self.require_still_open(user, dir, Q::NEEDS, time).await?, &mut answer.value) {
            (Ok(()), Ok(value)) => {
                Q::redact_others(value);
                if let Some(xattrs) = Q::xattrs(value).filter(|it| **it != Xattrs::default())
                    && self.require_still_open(user, dir, Access::READ, time).await?.is_err()
                {
                    *xattrs = Xattrs::default();
                }
                if let Some((name, found)) = query.opens(value)
                    && self.has_lost_reading(user, (dir, name), found, time).await?
                {
                    answer.value = Err(FsError::AccessDenied);
                }
            }
            (Err(no @ FsError::AccessDenied), _) | (Err(no), Ok(_)) => answer.value = Err(no),
            (_, Err(_)) => {}
        }
        Ok(())
    }

    /// Redacts a version of a file in `dir` that was there at some time, if the file or the way to it has been closed to `user` since.
    pub async fn redact_since(
        &self,
        user: &User,
        dir: DirId,
        (name, Timed { time, value: found }): (&Name, Timed<&mut Found>),
    ) -> Result<(), RpcError> {
        if self.is_shut_out(user, dir, time).await?
            || self.has_lost_reading(user, (dir, name), found, time).await?
        {
            found.redact_anyway(user);
        }
        Ok(())
    }

    /// Has a step of a restore name an original that does not exist, if `user` may not restore the real one.
    pub async fn confine_restore(&self, user: &User, request: &mut Mutate) -> Result<(), RpcError> {
        let seen = request.seen;
        if let Op::Restore { from, .. } = &mut request.op
            && self.would_reopen(user, from).await?
        {
            // With that condition the answer would be to look again, and the client would find the same version.
            from.dir = from.dir.nonexistent_twin();
            request.conditions.retain(|it| !matches!(it, Condition::LastRemoved(_)));
        }
        // A successor decides who reads the past. So anybody's copy is saved, but only the owner's is a successor.
        if let Some(original) = request.copy_of.as_deref_mut()
            && !(self.has_way_to(user, original, seen).await?
                && self
                    .present_access(original, seen)
                    .await?
                    .is_some_and(|it| it.is_owned_by(user)))
        {
            let (Original::File(Removed { dir, .. }) | Original::Directory(dir)) = original;
            *dir = dir.nonexistent_twin();
        }
        Ok(())
    }

    /// Whether a restore would give `user` a right to a file, or a way to it, that they have lost since. Or else let
    /// them read a version that was closed to them, because the file has been handed to them or to their group.
    pub async fn would_reopen(&self, user: &User, from: &Removed) -> Result<bool, RpcError> {
        let time = from.until.previous();
        if !self.has_way_to(user, &Original::File(from.clone()), time).await? {
            return Ok(true);
        }
        let Some(file) = self.file_of(from).await? else { return Ok(false) };
        let (ends, kind) = (self.file_ends(from, &file, time).await?, file.contents.kind());
        let restored = ends.restored_access(file.access);
        Ok((is_closed_to(user, kind, file.access) && !is_closed_to(user, kind, restored))
            || self.has_lost(user, Access::READ | Access::WRITE, (from.dir, &file), &ends).await?)
    }

    /// Whether `user` could reach `original`, and has not been shut out since.
    pub async fn has_way_to(
        &self,
        user: &User,
        original: &Original,
        seen: Time,
    ) -> Result<bool, RpcError> {
        Ok(match original {
            Original::File(Removed { dir, until, .. }) => {
                self.could_search(user, *dir, until.previous()).await?
                    && !self.is_shut_out(user, *dir, seen).await?
            }
            Original::Directory(dir) => self.require_still_open(user, *dir, 0, seen).await?.is_ok(),
        })
    }

    /// Whether `user` is known to have no way into `dir` now.
    async fn is_shut_out(&self, user: &User, dir: DirId, seen: Time) -> Result<bool, RpcError> {
        Ok(self.require_still_open(user, dir, Access::SEARCH, seen).await?
            == Err(FsError::AccessDenied))
    }

    /// Checks that `user` can reach `dir` now, and has the `wanted` permissions there.
    pub async fn require_still_open(
        &self,
        user: &User,
        dir: DirId,
        wanted: u16,
        seen: Time,
    ) -> Result<Result<(), FsError>, RpcError> {
        let verdict = |is_open: bool| Ok(if is_open { Ok(()) } else { Err(FsError::AccessDenied) });
        let time = match self.in_region(seen).await? {
            When::At(mark) => mark,
            // Most paths are not changing, and then no other shard need be asked for its time.
            When::Latest { .. } => match self.steady_chain(dir).await? {
                Some(chain) => return verdict(chain.allows(user, wanted)),
                None => self.newest_time().await?,
            },
        };
        let (mut ahead, mut checked) = (vec![(dir, wanted)], BTreeSet::new());
        while let Some((dir, wanted)) = ahead.pop() {
            if !checked.insert((dir, wanted)) {
                continue;
            }
            match self.chain_at(dir, time).await? {
                _ if checked.len() > MAX_DEPTH + FileSuccessor::MAX_FOLLOWED => {
                    return verdict(false);
                }
                Ok(chain) if chain.allows(user, wanted) => continue,
                Ok(_) => return verdict(false),
                Err(FsError::NotFound) => {}
                Err(_) => return Err(RpcError::Behind),
            }
            let ends = Box::pin(self.dir_ends(dir, When::At(time))).await?.all;
            // A directory is listed and has no way to it only if writes have been lost.
            if ends.iter().all(|it| (it.dir, it.state) == (dir, DirState::Listed)) {
                return Ok(Err(FsError::Pruned));
            }
            for end in ends {
                // Its owner can no longer open one that has been removed.
                let is_open = end.access.is_owned_by(user) || end.access.allows(user, wanted);
                ahead.push(match end.state {
                    DirState::Listed => (end.dir, wanted),
                    DirState::Removed { .. } if !is_open => return verdict(false),
                    DirState::Removed { parent, .. } | DirState::Superseded { parent } => {
                        (parent, Access::SEARCH)
                    }
                });
            }
        }
        verdict(true)
    }

    /// Whether `user` could read the file that was `found` at `time`, and no longer can.
    async fn has_lost_reading(
        &self,
        user: &User,
        (dir, name): (DirId, &Name),
        found: &Found,
        time: Time,
    ) -> Result<bool, RpcError> {
        let file = match &found.entry {
            Entry::File(file) if !is_closed_to(user, file.contents.kind(), file.access) => file,
            _ => return Ok(false),
        };
        let version = Removed { dir, name: name.clone(), until: found.since.next() };
        let ends = self.file_ends(&version, file, time).await?;
        self.has_lost(user, Access::READ, (dir, file), &ends).await
    }

    /// Whether `user` had any of the `rights` to a `file` in `dir`, and lacks it on one of its `ends`, or the way there.
    async fn has_lost(
        &self,
        user: &User,
        rights: u16,
        (dir, file): (DirId, &File),
        ends: &FileEnds,
    ) -> Result<bool, RpcError> {
        let kind = file.contents.kind();
        let had = rights_under(file.access, kind, user) & rights;
        for end in ends.all.iter().filter(|_| had != 0) {
            if (!end.is_superseded && had & !rights_under(end.file.access, kind, user) != 0)
                || (end.file.dir != dir && self.has_lost_way(user, end, ends.seen).await?)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether `user` cannot reach `end`. Its owner loses nothing by a hard link that was out of their reach when their own
    /// name for it ended, as one in a backup is. For others that cannot be told from a move by `ln` and `rm`.
    async fn has_lost_way(&self, user: &User, end: &FileEnd, seen: Time) -> Result<bool, RpcError> {
        if self.require_still_open(user, end.file.dir, Access::SEARCH, seen).await?.is_ok() {
            return Ok(false);
        }
        for link in end.links.iter().filter(|_| end.file.access.is_owned_by(user)) {
            if !self.could_search(user, link.to, link.time).await? {
                return Ok(self
                    .require_still_open(user, link.from, Access::SEARCH, seen)
                    .await?
                    .is_err());
            }
        }
        Ok(true)
    }
}

/// Which of the rights to read and to write a file `user` has, or could take.
fn rights_under(access: Access, kind: Kind, user: &User) -> u16 {
    let reads = !is_closed_to(user, kind, access);
    let writes = access.is_owned_by(user) || access.allows(user, Access::WRITE);
    u16::from(reads) * Access::READ + u16::from(writes) * Access::WRITE
}
