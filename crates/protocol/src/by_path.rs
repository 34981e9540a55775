//! Reads by a client that does not know the directory's id, in one request all the same.
//!
//! A directory's shard follows from its parent and the name that it was made with, so the client
//! can tell from a path where to send it. The node there finds the id. Only if a directory on the
//! path has been moved does the read arrive at the wrong shard, and then the reply says which is
//! right.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::read::{Answer, Found, List, Lookup, Page, Scope};
use crate::{Access, Call, DirId, Method, Name, Time, Timed, User};

/// A read that can be sent with a path in place of its directory.
pub trait PathRead: Call<Reply = Answer<Self::Found>> + Clone {
    /// What it finds.
    type Found: Serialize + DeserializeOwned + Send + 'static;
    /// Its method when it is sent so.
    const BY_PATH: Method;
    /// Who reads, and where the directory goes once it is known.
    fn scope_mut(&mut self) -> &mut Scope;
}

impl PathRead for Lookup {
    type Found = Found;
    const BY_PATH: Method = Method::LookupByPath;
    fn scope_mut(&mut self) -> &mut Scope {
        &mut self.scope
    }
}

impl PathRead for List {
    type Found = Page;
    const BY_PATH: Method = Method::ListByPath;
    fn scope_mut(&mut self) -> &mut Scope {
        &mut self.scope
    }
}

/// Asks any metadata node to follow a path from the root, and to read the directory at its end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByPath<R> {
    /// The path.
    pub names: Vec<Name>,
    /// The read. Its directory is ignored.
    pub read: R,
}

impl<R: PathRead> Call for ByPath<R> {
    const METHOD: Method = R::BY_PATH;
    type Reply = Walked<R::Found>;
}
crate::pin_call!(ByPath<Lookup>);
crate::pin_call!(ByPath<List>);

/// The reply to [`ByPath`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Walked<T> {
    /// The directories along the path, as from [`Resolve`](crate::read::Resolve).
    pub dirs: Timed<Vec<DirId>>,
    /// The answer, if they reach the path's end and the node holds that shard.
    pub answer: Option<Answer<T>>,
}

/// A directory's entry in its parent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    /// The directory.
    pub id: DirId,
    /// The parent's permissions, which decide who may follow the link.
    pub gate: Access,
    /// A time since which the entry and those permissions have been as they are.
    pub since: Time,
}

/// As far as `user` could follow a chain of `links` at `time`. None of them may have ended by then.
pub fn follow(links: &[Link], user: &User, time: Time) -> Timed<Vec<DirId>> {
    let is_open = |link: &&Link| link.since <= time && link.gate.allows(user, Access::SEARCH);
    Timed { time, value: links.iter().take_while(is_open).map(|link| link.id).collect() }
}

#[cfg(test)]
tidewater_formats::pin!(Wire: |samples| _ = samples.of::<Link>());
