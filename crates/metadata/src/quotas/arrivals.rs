//! Holding back the answer to a move that brings a directory into a quota, until all below it has the quota's label.
//!
//! A write is checked only against the labels of its own directory. So after an earlier answer, the mover's next save deep
//! in that tree would not be checked at all. Labels can take any time to spread, and the client repeats its request
//! meanwhile, perhaps to a new leader. So nothing is remembered: each answer, a repeat's too, looks at the tree as it is.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_net::Router;
use tidewater_protocol::txn::{Fact, Lock};
use tidewater_protocol::write::Op;
use tidewater_protocol::{DirId, Entry, Name, RpcError, Time, call};

use super::{Admission, ask, catch_up, subtrees};
use crate::node::Node;

/// Asks for a directory's label and for the subdirectory that it has by a name, if any, after all that is done so far.
#[derive(Serialize, Deserialize)]
struct GetLabel(DirId, Name);
call!(GetLabel => (Vec<DirId>, Option<DirId>));

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node: Arc<Node>, _, GetLabel(dir, name)| {
        let (shard, locks) = (node.shards.of(dir), [Lock::Name(dir, name)]);
        catch_up(&node, shard).await?;
        let (mut label, mut subdirectory) = (Vec::new(), None);
        for fact in node.read_or_fetch(shard, |it, state, now| it.facts(state, now, &locks)).await?
        {
            match fact {
                Fact::Quotas(_, quotas) => label = quotas,
                Fact::Entry(_, _, Entry::Directory(id)) => subdirectory = Some(id),
                _ => {}
            }
        }
        Ok((label, subdirectory))
    });
}

/// A move between directories, in a cluster that may have quotas.
pub struct Arrival {
    from: GetLabel,
    to: GetLabel,
    /// If the move is no later than this, it may have brought a directory. A later one was judged to bring none.
    in_doubt_until: Time,
}

impl Arrival {
    pub fn of(node: &Node, op: &Op, admission: &Admission) -> Option<Box<Arrival>> {
        let Op::Move { from, to, .. } = op else { return None };
        let in_doubt_until = match admission {
            Admission::Unsettled(..) => Time::MAX,
            // A repeat finds its source gone, so its admission sees nothing to charge.
            _ if from.dir.id != to.dir.id && node.quotas.may_have_quotas() => node.now(),
            _ => return None,
        };
        let [from, to] = [from, to].map(|it| GetLabel(it.dir.id, it.name.clone()));
        Some(Box::new(Arrival { from, to, in_doubt_until }))
    }

    /// Whether the move, which took effect at that time, is known to have left nothing to count.
    pub async fn is_counted(&self, node: &Node, moved: Time) -> bool {
        moved > self.in_doubt_until || self.is_spreading(node).await == Ok(false)
    }

    async fn is_spreading(&self, node: &Node) -> Result<bool, RpcError> {
        let get = async |call: &GetLabel| ask(node, node.shards.of(call.0).into(), call).await;
        let (new, Some(top)) = get(&self.to).await? else { return Ok(false) };
        let (old, _) = get(&self.from).await?;
        if new.iter().all(|quota| old.contains(quota)) {
            return Ok(false);
        }
        Ok(subtrees::survey(node, top).await?.is_some_and(|it| it.is_spreading))
    }
}
