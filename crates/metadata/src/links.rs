//! Counting the names of a linked file, for `st_nlink`.

use std::sync::Arc;
use std::time::Duration;

use tidewater_net::{Context, Router};
use tidewater_protocol::link::CountLinks;
use tidewater_protocol::read::When;
use tidewater_protocol::{Date, RpcError, Time};

use crate::node::Node;

/// How far behind the tide mark a count may be. A guess: the marks of a region's nodes differ by less.
const MAX_LAG: Duration = Duration::from_millis(500);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, count);
}

/// The reply has no time, and the client's next read may go to a node whose tide mark is behind this one's. So outside
/// the primary it counts at the time that the client has seen.
async fn count(
    node: Arc<Node>,
    _: Context,
    CountLinks { link, seen }: CountLinks,
) -> Result<Option<(u32, Date)>, RpcError> {
    let (home, when) = (link.home(), node.in_region(seen).await?);
    if !node.shards.contains(home) {
        return Ok(None);
    }
    let time = match when {
        When::At(time) => time,
        When::Latest { .. } => {
            node.host.confirm(home.into()).await?;
            node.read(home, |_, _, now| Ok(now))?
        }
    };
    let at = if matches!(when, When::At(_)) { seen.max(time - MAX_LAG) } else { Time::MAX };
    let counted = node.read_until(home, node.read_timeout(home, when), |shard, state, now| {
        let is_settled =
            now >= time && shard.intent_on_links(link).is_none_or(|since| since > time);
        let count = is_settled.then(|| shard.count_links(state, link, at)).transpose()?.flatten();
        // The intent that begins a list does not name it. But the client has seen that transaction.
        Ok(count.filter(|count| count.is_some() || shard.safe_time(seen) == seen))
    });
    counted.await
}
