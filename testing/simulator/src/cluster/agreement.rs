//! Clients read from few replicas. This asks all of them, in every region.

use tidewater_protocol::read::{List, Listed, Page, Scope, When};
use tidewater_protocol::{DirId, NodeId, Resolved, Time, User};

use super::{Cluster, TIMEOUT};
use crate::check::Violation;

impl Cluster {
    /// Every replica of each directory lists the same entries as of `time`.
    pub(super) async fn replicas_agree(&self, time: Time) -> Result<(), Violation> {
        let (map, mut dirs) = (self.map(), vec![DirId::ROOT]);
        while let Some(dir) = dirs.pop() {
            let shard = map.shards.of(dir).into();
            let replicas: Vec<_> =
                map.region_ids().flat_map(|it| map.replicas(shard, it)).collect();
            let first = self.list_at(*replicas[0], dir, time).await?;
            for &other in &replicas[1..] {
                let page = self.list_at(*other, dir, time).await?;
                if page != first {
                    return Err(Violation(format!("node {other} has {page:?}, not {first:?}")));
                }
            }
            dirs.extend(first.entries.iter().filter_map(|(_, listed)| match listed {
                Listed::Directory(child) => Some(*child),
                Listed::File(_) => None,
            }));
        }
        Ok(())
    }

    async fn list_at(&self, node: NodeId, dir: DirId, time: Time) -> Result<Page, Violation> {
        let scope = Scope { user: User::ROOT, when: When::At(time), dir: Resolved::handle(dir) };
        let (list, node) = (List { scope, after: None, limit: List::MAX_LIMIT }, self.node(node));
        let ask = async || {
            let answer = self.observer.call(node.machine.name(), &list).await;
            answer.map_err(|failure| format!("{} cannot list {dir}: {failure}", node.machine))
        };
        let page = self.world.until(TIMEOUT, ask).await?.value;
        page.map_err(|no| Violation(format!("{} says of directory {dir}: {no}", node.machine)))
    }
}
