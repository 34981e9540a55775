//! A user reads the past only as far as the present permissions allow too.
//!
//! Otherwise `chmod` would close nothing until the retention period had passed. So once a read of an earlier time has
//! its answer, the node checks the way to the directory as it is now, and follows a file through its moves to
//! where it is now. What has been removed is judged as it last was, under what is left of its ancestors.
//!
//! "Now" is what a read of the present would see in this region, so a cut stops none of this. As in
//! [`ancestry`](crate::ancestry), only a credential that is bound to one user is checked.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_namespace::shard::Query;
use tidewater_net::Router;
use tidewater_protocol::read::{
    Answer, Found, List, ListRemoved, Listed, Locate, Lookup, Page, Scope, StatDir, When,
    Whereabouts,
};
use tidewater_protocol::unfinished::ListUnfinished;
use tidewater_protocol::write::Removed;
use tidewater_protocol::{
    Access, Call, DirId, Directory, Entry, FsError, MAX_DEPTH, Name, Resolved, RpcError, Time,
    Timed, User, Xattrs, call, is_closed_to,
};

use crate::node::Node;

/// A file that has moved more often than this since the time that is read counts as closed. A guess.
const MAX_MOVES: usize = 1024;

/// Asks a replica of a directory's shard for its last parent and permissions, if it was removed by `time`.
#[derive(Serialize, Deserialize)]
struct GetRemovedDir {
    dir: DirId,
    time: Time,
}
call!(GetRemovedDir => Option<(DirId, Access)>);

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

    /// Takes out what opens any other file.
    fn veil_others(_value: &mut Self::Value) {}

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
    fn opens<'a>(&'a self, found: &'a Found) -> Option<(&'a Name, &'a Found)> {
        Some((&self.name, found))
    }
}

impl PastRead for Locate {
    fn opens<'a>(&'a self, value: &'a Whereabouts) -> Option<(&'a Name, &'a Found)> {
        match value {
            Whereabouts::Here(found) | Whereabouts::Ended(found, _) => Some((&self.name, found)),
            Whereabouts::Moved(..) => None,
        }
    }

    fn ended<'a>(&'a self, value: &'a mut Whereabouts) -> Option<(&'a Name, Timed<&'a mut Found>)> {
        let Whereabouts::Ended(found, until) = value else { return None };
        let is_known = matches!(&found.entry, Entry::File(file) if self.only == Some(file.id));
        (!is_known).then(|| (&self.name, Timed { time: until.previous(), value: found }))
    }
}

/// A file is opened by a lookup, so nobody needs its id from a listing.
impl PastRead for List {
    fn veil_others(page: &mut Page) {
        for (_, listed) in page.entries.iter_mut() {
            if let Listed::File(file) = listed {
                file.id = file.id.veiled();
            }
        }
    }
}

impl PastRead for ListRemoved {
    fn is_of_the_past(&self) -> bool {
        true
    }
}

impl PastRead for ListUnfinished {
    fn is_of_the_past(&self) -> bool {
        true
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, |node, _, GetRemovedDir { dir, time }| async move {
        let shard = node.shards.of(dir);
        node.bring_to(shard, time).await?;
        node.read_until(shard, node.patience(shard, When::At(time)), |it, state, now| {
            let is_known = now >= time && !it.may_yet_change(dir, time);
            is_known.then(|| it.last_position(state, dir)).transpose()
        })
        .await
    });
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
                Q::veil_others(value);
                if let Some(xattrs) = Q::xattrs(value).filter(|it| **it != Xattrs::default())
                    && self.require_still_open(user, dir, Access::READ, time).await?.is_err()
                {
                    *xattrs = Xattrs::default();
                }
                if let Some((name, found)) = query.opens(value)
                    && self.has_lost(user, Access::READ, (dir, name), found, time).await?
                {
                    answer.value = Err(FsError::AccessDenied);
                }
            }
            (Err(no @ FsError::AccessDenied), _) | (Err(no), Ok(_)) => answer.value = Err(no),
            (_, Err(_)) => {}
        }
        Ok(())
    }

    /// Veils a version of a file in `dir` that was there at some time, if the file or the way to it has been closed to `user` since.
    pub async fn veil_since(
        &self,
        user: &User,
        dir: DirId,
        (name, Timed { time, value: found }): (&Name, Timed<&mut Found>),
    ) -> Result<(), RpcError> {
        if self.is_shut_out(user, dir, time).await?
            || self.has_lost(user, Access::READ, (dir, name), found, time).await?
        {
            found.veil_anyway(user);
        }
        Ok(())
    }

    /// Whether a restore would give `user` a right to a file, or a way to it, that they have lost since.
    pub async fn would_reopen(&self, user: &User, from: &Removed) -> Result<bool, RpcError> {
        let time = from.until.previous();
        if self.is_shut_out(user, from.dir, time).await? {
            return Ok(true);
        }
        let rights = Access::READ | Access::WRITE;
        let lookup = Lookup { scope: as_root(from.dir, When::At(time)), name: from.name.clone() };
        match self.ask_shard_of(from.dir, &lookup).await?.value {
            Ok(found) => self.has_lost(user, rights, (from.dir, &from.name), &found, time).await,
            Err(_) => Ok(false),
        }
    }

    /// Whether `user` is known to have no way into `dir` now.
    async fn is_shut_out(&self, user: &User, dir: DirId, seen: Time) -> Result<bool, RpcError> {
        Ok(self.require_still_open(user, dir, Access::SEARCH, seen).await?
            == Err(FsError::AccessDenied))
    }

    /// Checks that `user` can reach `dir` now, and has the `wanted` permissions there.
    async fn require_still_open(
        &self,
        user: &User,
        mut dir: DirId,
        mut wanted: u16,
        seen: Time,
    ) -> Result<Result<(), FsError>, RpcError> {
        let verdict = |is_open: bool| Ok(if is_open { Ok(()) } else { Err(FsError::AccessDenied) });
        let time = match self.in_region(When::Latest { seen })? {
            When::At(mark) => mark,
            // Most paths are not changing, and then no other shard need be asked for its time.
            When::Latest { .. } => match self.steady_chain(dir).await? {
                Some(chain) => return verdict(chain.allows(user, wanted)),
                None => self.newest_time().await?,
            },
        };
        for _ in 0..=MAX_DEPTH {
            match self.chain_at(dir, time).await? {
                Ok(chain) => return verdict(chain.allows(user, wanted)),
                Err(FsError::NotFound) => {}
                Err(_) => return Err(RpcError::Behind),
            }
            let last = self.ask_shard_of(dir, &GetRemovedDir { dir, time }).await?;
            let Some((parent, access)) = last else { return Ok(Err(FsError::Pruned)) };
            // Its owner can no longer open it.
            if !access.is_owned_by(user) && !access.allows(user, wanted) {
                return verdict(false);
            }
            (dir, wanted) = (parent, Access::SEARCH);
        }
        Ok(Err(FsError::NameTooLong))
    }

    /// Whether `user` had any of the `rights` to the file that was `found` at `time`, and has since lost it, or the way to where the file has moved.
    async fn has_lost(
        &self,
        user: &User,
        rights: u16,
        (dir, name): (DirId, &Name),
        found: &Found,
        time: Time,
    ) -> Result<bool, RpcError> {
        let had = rights_to(found, user) & rights;
        let inode = match &found.entry {
            Entry::File(file) if had != 0 => file.inode(),
            _ => return Ok(false),
        };
        let (scope, since) = (as_root(dir, When::Latest { seen: time }), found.since.next());
        let mut call = Locate { scope, name: name.clone(), since, inode, only: None };
        for _ in 0..MAX_MOVES {
            let at = call.scope.dir.id;
            let Timed { time, value } = self.ask_shard_of(at, &call).await?;
            let last = match value {
                Ok(Whereabouts::Moved(to, name, moved)) => {
                    let scope = as_root(to, When::Latest { seen: time });
                    call = Locate { scope, name, since: moved.next(), ..call };
                    continue;
                }
                Ok(Whereabouts::Here(last) | Whereabouts::Ended(last, _)) => last,
                // The version is held beyond its retention, and nothing is known of later ones.
                Err(_) => return Ok(false),
            };
            return Ok(had & !rights_to(&last, user) != 0
                || at != dir
                    && self.require_still_open(user, at, Access::SEARCH, time).await?.is_err());
        }
        Ok(true)
    }

    async fn ask_shard_of<C: Call>(&self, dir: DirId, call: &C) -> Result<C::Reply, RpcError> {
        self.call_any(self.map().replicas(self.shards.of(dir).into(), self.region), call).await
    }
}

/// Which of the rights to read and to write a file `user` has, or could take.
fn rights_to(found: &Found, user: &User) -> u16 {
    let Entry::File(file) = &found.entry else { return 0 };
    let reads = !is_closed_to(user, file.contents.kind(), file.access);
    let writes = file.access.is_owned_by(user) || file.access.allows(user, Access::WRITE);
    u16::from(reads) * Access::READ + u16::from(writes) * Access::WRITE
}

fn as_root(dir: DirId, when: When) -> Scope {
    Scope { user: User::ROOT, when, dir: Resolved::handle(dir) }
}
