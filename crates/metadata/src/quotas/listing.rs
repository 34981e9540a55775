//! Showing users the quotas, and who has how much. Each region answers from its own replicas.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_namespace::coordinator;
use tidewater_net::{Context, Router};
use tidewater_protocol::quota::{ListOwners, ListQuotas, OwnerPage, Quota};
use tidewater_protocol::{Access, DirId, GroupId, MAX_DEPTH, Name, RpcError, Time, User};

use super::subtrees::Subdirectories;
use super::sums;
use crate::machine::TheCoordinator;
use crate::node::{Node, authorize};
use crate::reads::TIMEOUT;

struct Lister {
    node: Arc<Node>,
    /// The names that the last listing found. A directory does not know its own, and a search reads all its siblings.
    names: Mutex<BTreeMap<DirId, Name>>,
}

/// The directories of quotas and all above them, each with its parent and its permissions.
type Places = BTreeMap<DirId, (DirId, Access)>;

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    let lister = Arc::new(Lister { node: node.clone(), names: Mutex::default() });
    router.on(&lister, Lister::quotas).on(node, owners);
}

async fn owners(
    node: Arc<Node>,
    context: Context,
    call: ListOwners,
) -> Result<OwnerPage, RpcError> {
    authorize(&context, &call.user)?;
    if call.user.is_root() {
        return sums::of_owners(&node, call.seen, call.from, usize::MAX).await;
    }
    let mut page = sums::of_owners(&node, call.seen, call.user.uid, 1).await?;
    page.owners.retain(|&(uid, _)| uid == call.user.uid);
    Ok(OwnerPage { next: None, ..page })
}

/// Waits until this node's replica of the coordinator has all that a client has `seen`.
async fn until_tree_has(node: &Node, seen: Time) -> Result<(), RpcError> {
    if node.is_primary() {
        node.host.confirm(GroupId::Coordinator).await?;
        return Ok(());
    }
    node.read_until(TheCoordinator, TIMEOUT, |_, _, now| Ok((now >= seen).then_some(()))).await
}

/// The paths of those of `dirs` that `user` could find.
pub async fn paths_of(
    node: &Arc<Node>,
    user: &User,
    seen: Time,
    dirs: Vec<DirId>,
) -> Result<Vec<(DirId, Vec<Name>)>, RpcError> {
    until_tree_has(node, seen).await?;
    let lister = Lister { node: node.clone(), names: Mutex::default() };
    let places = lister.places(dirs.clone()).await?;
    let names = lister.names(&places).await?;
    Ok(dirs.into_iter().filter_map(|dir| Some((dir, path(dir, user, &places, &names)?))).collect())
}

impl Lister {
    async fn quotas(
        self: Arc<Self>,
        context: Context,
        ListQuotas { user, seen }: ListQuotas,
    ) -> Result<Vec<Quota>, RpcError> {
        authorize(&context, &user)?;
        let node = &self.node;
        until_tree_has(node, seen).await?;
        let earlier = sums::of_quotas(node, seen).await?;
        let sums = sums::of_quotas(node, seen).await?;
        let places = self.places(sums.quotas.keys().copied().collect()).await?;
        let names = self.names(&places).await?;
        let quotas = sums.quotas.iter().filter_map(|(&dir, sum)| {
            let (limits, path) = (sum.total.limits?, path(dir, &user, &places, &names)?);
            let is_counting = sums.is_counting || !sums.is_settled(&earlier, dir);
            Some(Quota { dir, path, limits, usage: sum.total.usage, is_counting })
        });
        let mut quotas: Vec<_> = quotas.collect();
        quotas.sort_by(|a, b| a.path.cmp(&b.path));
        Ok(quotas)
    }

    async fn places(&self, mut wanted: Vec<DirId>) -> Result<Places, RpcError> {
        let mut places = Places::new();
        while let Some(dir) = wanted.pop() {
            let read = |_: &_, state: &dyn tidewater_kv::State, _| coordinator::place(state, dir);
            if let Entry::Vacant(entry) = places.entry(dir)
                && let Some(place) = self.node.read_or_fetch(TheCoordinator, read).await?
            {
                wanted.push(entry.insert(place).0);
            }
        }
        Ok(places)
    }

    async fn names(&self, places: &Places) -> Result<BTreeMap<DirId, Name>, RpcError> {
        let (node, mut names, mut unsearched) = (&self.node, BTreeMap::new(), BTreeSet::new());
        for (&dir, &(parent, _)) in places.iter().filter(|(dir, _)| **dir != DirId::ROOT) {
            let known = self.names.lock().get(&dir).cloned();
            let child = node.read_or_fetch(TheCoordinator, |_, state, _| {
                known.as_ref().map_or(Ok(None), |name| coordinator::child(state, parent, name))
            });
            match child.await? == Some(dir) {
                true => names.extend(known.map(|name| (dir, name))),
                false => _ = unsearched.insert(parent),
            }
        }
        let mut subdirectories = Subdirectories::of(unsearched.into_iter().collect());
        while let Some(page) = subdirectories.next_page(node).await? {
            let is_wanted = |id, parent| places.get(&id).is_some_and(|place| place.0 == parent);
            let wanted = page.into_iter().filter(|it| is_wanted(it.id, it.parent));
            names.extend(wanted.map(|it| (it.id, it.name)));
        }
        self.names.lock().clone_from(&names);
        // One that was moved meanwhile must not be left out.
        let unnamed = places.keys().filter(|dir| !names.contains_key(dir)).copied().collect();
        let is_unmoved = |(dir, now): (&DirId, &(DirId, _))| {
            places.get(dir).is_some_and(|place| place.0 == now.0)
        };
        self.places(unnamed).await?.iter().all(is_unmoved).then_some(names).ok_or(RpcError::Behind)
    }
}

/// The path of `dir`, if `user` could find it by listing, or may write there.
fn path(
    mut dir: DirId,
    user: &User,
    places: &Places,
    names: &BTreeMap<DirId, Name>,
) -> Option<Vec<Name>> {
    let may_write = places.get(&dir)?.1.allows(user, Access::WRITE);
    let needs = if may_write { Access::SEARCH } else { Access::SEARCH | Access::READ };
    let mut path = Vec::new();
    while dir != DirId::ROOT {
        path.push(names.get(&dir)?.clone());
        dir = places.get(&dir)?.0;
        (path.len() <= MAX_DEPTH && places.get(&dir)?.1.allows(user, needs)).then_some(())?;
    }
    path.reverse();
    Some(path)
}
