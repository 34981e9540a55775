//! Finding the entry under which a parent lists a directory.
//!
//! A directory's own row names its parent, but that is only a hint. It does not change in a rename within the parent, and
//! a shard that is restored from a backup names a parent that the directory has left.

use foldhash::fast::FixedState;
use quick_cache::UnitWeighter;
use quick_cache::sync::{Cache, DefaultLifecycle};
use tidewater_protocol::read::{List, Listed, Lookup, Scope, When};
use tidewater_protocol::{DirId, Entry, FsError, Name, Resolved, RpcError, Time, User};

use crate::node::Node;

/// A guess: more than the subdirectories of a busy scratch directory, in some 20 MB.
const MAX_NAMES: u64 = 1 << 18;

/// The names that directories were last seen under. A directory does not know its own, and a search reads its siblings.
pub struct DirNames(Cache<DirId, Name, UnitWeighter, FixedState>);

impl Default for DirNames {
    fn default() -> DirNames {
        let (hasher, lifecycle) = (FixedState::default(), DefaultLifecycle::default());
        DirNames(Cache::with(1024, MAX_NAMES, UnitWeighter, hasher, lifecycle))
    }
}

impl DirNames {
    /// The name of `dir` in `parent`, and since when it has had it, with every change up to the time `seen`.
    pub async fn find(
        &self,
        node: &Node,
        (parent, dir): (DirId, DirId),
        seen: Time,
    ) -> Result<Option<(Name, Time)>, RpcError> {
        let confirm = async |name: Option<Name>| {
            let Some(name) = name else { return Ok(None) };
            let since = listed_since(node, (parent, &name), dir, seen).await?;
            Ok::<_, RpcError>(since.map(|it| (name, it)))
        };
        match confirm(self.0.get(&dir)).await? {
            None => confirm(self.search(node, (parent, dir), seen).await?).await,
            found => Ok(found),
        }
    }

    async fn search(
        &self,
        node: &Node,
        (parent, dir): (DirId, DirId),
        seen: Time,
    ) -> Result<Option<Name>, RpcError> {
        let mut call = List { scope: scope(parent, seen), after: None, limit: List::MAX_LIMIT };
        while let Ok(page) = node.ask_shard_of(parent, &call).await?.value {
            let mut found = None;
            for (name, listed) in page.entries {
                if let Listed::Directory(id) = listed {
                    self.0.insert(id, name.clone());
                    found = found.or((id == dir).then(|| name.clone()));
                }
                call.after = Some(name);
            }
            if found.is_some() || !page.more {
                return Ok(found);
            }
        }
        Ok(None)
    }
}

/// Since when `parent` has listed `dir` under `name`, if it does.
pub async fn listed_since(
    node: &Node,
    (parent, name): (DirId, &Name),
    dir: DirId,
    seen: Time,
) -> Result<Option<Time>, RpcError> {
    let call = Lookup { scope: scope(parent, seen), name: name.clone(), is_of_walk: false };
    match node.ask_shard_of(parent, &call).await?.value {
        Ok(found) => Ok((found.entry == Entry::Directory(dir)).then_some(found.since)),
        Err(FsError::NotFound) => Ok(None),
        Err(_) => Err(RpcError::Behind),
    }
}

fn scope(dir: DirId, seen: Time) -> Scope {
    Scope { user: User::ROOT, when: When::Latest { seen }, dir: Resolved::handle(dir) }
}
