//! Walking directories without their files, by the coordinator's tree.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidewater_namespace::coordinator;
use tidewater_namespace::shard::usage;
use tidewater_net::Router;
use tidewater_protocol::quota::Amount;
use tidewater_protocol::{DirId, GroupId, Name, RpcError, ShardId, call};

use super::reckoning::counts_history;
use super::{ask, catch_up};
use crate::machine::TheCoordinator;
use crate::node::Node;

/// The most directories that one move can bring into a quota. See journal/quotas.md for how long they take to add up.
const MAX_MEASURED: usize = 20_000;

/// The most parents in a call, and the most subdirectories in a reply. The coordinator is read under its lock.
const MAX_PARENTS: usize = 256;
const MAX_PAGE: usize = 1024;

/// Asks for the subdirectories of these parents in turn. Of the first, only those after the name.
#[derive(Serialize, Deserialize)]
struct ListSubdirectories(Vec<DirId>, Option<Name>);
call!(ListSubdirectories => Vec<Subdirectory>);

#[derive(Serialize, Deserialize)]
pub struct Subdirectory {
    pub parent: DirId,
    pub name: Name,
    pub id: DirId,
}

/// Asks for the sum of the accounts of these directories, and for those of them that have subdirectories. There is no
/// answer from a shard that has rows left to count.
#[derive(Serialize, Deserialize)]
struct SumAccounts(ShardId, Vec<DirId>);
call!(SumAccounts => Option<(Survey, Vec<DirId>)>);

/// What some directories have.
#[derive(Default, Serialize, Deserialize)]
pub struct Survey {
    amount: Amount,
    /// Whether one of them has yet to pass its label on.
    pub is_spreading: bool,
}

impl Survey {
    fn add(&mut self, other: Survey) {
        self.amount = self.amount.plus(other.amount);
        self.is_spreading |= other.is_spreading;
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node: Arc<Node>, _, ListSubdirectories(parents, mut after)| {
        if node.is_primary() {
            node.host.confirm(GroupId::Coordinator).await?;
        }
        let mut page = Vec::new();
        for parent in parents {
            let (after, limit) = (after.take(), MAX_PAGE - page.len());
            let children = node.read_or_fetch(TheCoordinator, |_, state, _| {
                coordinator::children(state, parent, &after, limit)
            });
            let children = children.await?.into_iter();
            page.extend(children.map(|(name, id)| Subdirectory { parent, name, id }));
        }
        Ok(page)
    });
    router.on(node, async |node: Arc<Node>, _, SumAccounts(shard, dirs)| {
        catch_up(&node, shard).await?;
        if !node.read(shard, |_, state, _| usage::is_counted(state))? {
            return Ok(None);
        }
        let (mut sum, mut parents) = (Survey::default(), Vec::new());
        for dir in dirs {
            let account = node.read_or_fetch(shard, |_, state, _| usage::account(state, dir));
            let usage::Account { usage, is_unspread, .. } = account.await?;
            let amount = if counts_history(&node) { usage.charged() } else { usage.lasting() };
            sum.add(Survey { amount, is_spreading: is_unspread });
            parents.extend((usage.directories > 0).then_some(dir));
        }
        Ok(Some((sum, parents)))
    });
}

/// The subdirectories of some parents, a page at a time.
pub struct Subdirectories {
    parents: VecDeque<DirId>,
    after: Option<Name>,
}

impl Subdirectories {
    pub fn of(parents: Vec<DirId>) -> Subdirectories {
        Subdirectories { parents: parents.into(), after: None }
    }

    pub async fn next_page(&mut self, node: &Node) -> Result<Option<Vec<Subdirectory>>, RpcError> {
        if self.parents.is_empty() {
            return Ok(None);
        }
        let parents = self.parents.iter().take(MAX_PARENTS).copied().collect();
        let call = ListSubdirectories(parents, self.after.take());
        let page = ask(node, GroupId::Coordinator, &call).await?;
        let last = page.get(MAX_PAGE - 1);
        let ended = call.0.iter().take_while(|&&it| last.is_none_or(|last| last.parent != it));
        self.parents.drain(..ended.count());
        self.after = last.map(|it| it.name.clone());
        Ok(Some(page))
    }
}

/// What is below `top`, unless that cannot be added up quickly.
pub async fn measure(node: &Node, top: DirId) -> Result<Option<Amount>, RpcError> {
    Ok(survey(node, top).await?.map(|it| it.amount))
}

/// The same, and whether labels are on their way down. It goes down as they do, so it cannot miss one.
pub async fn survey(node: &Node, top: DirId) -> Result<Option<Survey>, RpcError> {
    let (mut sum, mut level, mut count) = (Survey::default(), vec![top], 1);
    while !level.is_empty() {
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        level.drain(..).for_each(|dir| by_shard.entry(node.shards.of(dir)).or_default().push(dir));
        let add_up =
            async |(shard, dirs)| ask(node, GroupId::Shard(shard), &SumAccounts(shard, dirs)).await;
        let mut parents = Vec::new();
        for part in try_join_all(by_shard.into_iter().map(add_up)).await? {
            let Some((part, more)) = part else { return Ok(None) };
            sum.add(part);
            parents.extend(more);
        }
        let mut subdirectories = Subdirectories::of(parents);
        while let Some(page) = subdirectories.next_page(node).await? {
            count += page.len();
            if count > MAX_MEASURED {
                return Ok(None);
            }
            level.extend(page.iter().map(|it| it.id));
        }
    }
    Ok(Some(sum))
}
