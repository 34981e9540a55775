//! Adding up a shard's usage again, for `check`.
//!
//! Sums have no history, so they can be compared with the rows only in a frozen copy of the state. Reading that can
//! outlast a call, so it goes on in the background, and the caller asks again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_kv::Store;
use tidewater_namespace::shard::usage;
use tidewater_net::{Context, Router};
use tidewater_protocol::inspect::RecountUsage;
use tidewater_protocol::{RpcError, ShardId, Timed};
use tokio::time::timeout;

use crate::node::Node;
use crate::reads::TIMEOUT;

/// How long a call waits for a count. It is less than a client waits for an answer.
const POLL: Duration = Duration::from_millis(500);

/// A shard's last verdict, which is locked while the next is worked out.
type Verdict = Arc<tokio::sync::Mutex<Option<Timed<bool>>>>;

struct Recounts {
    node: Arc<Node>,
    store: Arc<dyn Store>,
    verdicts: Mutex<BTreeMap<ShardId, Verdict>>,
}

pub fn routes(node: &Arc<Node>, store: Arc<dyn Store>, router: &mut Router) {
    let recounts = Recounts { node: node.clone(), store, verdicts: Mutex::default() };
    router.on(&Arc::new(recounts), Recounts::answer);
}

impl Recounts {
    async fn answer(
        self: Arc<Self>,
        _: Context,
        RecountUsage { shard, seen }: RecountUsage,
    ) -> Result<Option<bool>, RpcError> {
        self.node.bring_to(shard, seen).await?;
        self.node.read_until(shard, TIMEOUT, |_, _, now| Ok((now >= seen).then_some(()))).await?;
        let verdict = self.verdicts.lock().entry(shard).or_default().clone();
        while let Ok(mut last) = timeout(POLL, verdict.clone().lock_owned()).await {
            if let Some(verdict) = last.as_ref().filter(|it| it.time >= seen) {
                return Ok(Some(verdict.value));
            }
            let node = self.node.clone();
            let (state, time) =
                node.host.read(shard.into(), |_, it, now| (it.freeze(self.store.freeze()), now))?;
            self.node.env.spawn(async move {
                let count = move || Ok(!usage::is_counted(&state)? || usage::recount(&state)?);
                let counted = node.env.blocking(count).await.map_err(|fault| node.stop(fault));
                *last = counted.ok().map(|value| Timed { time, value });
            });
        }
        Ok(None)
    }
}
