//! A recent mark on the disk, below which a region that has rebooted does not read.
//!
//! The mark can be found again from safe times only while most of the replicas that had reached it are
//! back. One node that remembers is enough to make the rest say "retry" instead of showing an older
//! tree. It is written in the background, and a write waits for it only if most storage nodes have failed to
//! [witness](super::testimony) that write.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use tidewater_consensus::SERVER_KEY;
use tidewater_kv::{KvError, Store};
use tidewater_protocol::witness::{TellWitness, Testimony};
use tidewater_protocol::{NodeId, RpcError, Time, codec};
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout};

use super::PATIENCE;
use crate::node::{Node, within};

/// The shortest time between two writes that no answer waits for.
const PERIOD: Duration = Duration::from_millis(200);

/// The floors that answers wait for.
#[derive(Default)]
pub struct Floors {
    /// The latest that this node has been asked to store, and the latest that it has stored.
    wanted: watch::Sender<Time>,
    stored: watch::Sender<Time>,
    /// The latest that most of every set are known to have stored. It is locked while they are asked, so
    /// one round of calls speaks for all the answers that wait when it begins.
    shared: Mutex<Time>,
}

pub fn load(store: &dyn Store) -> Result<Time, KvError> {
    let stored = store.get(SERVER_KEY)?.map(|bytes| codec::decode(&bytes)).transpose();
    Ok(stored.map_err(|error| KvError(error.to_string()))?.unwrap_or_default())
}

impl Node {
    /// Stores what has been answered in the region, which most replicas can serve.
    pub async fn store_floor(self: Arc<Self>, store: Arc<dyn Store>) {
        let (mut tide, mut wanted) = (self.tide.subscribe(), self.floors.wanted.subscribe());
        let mut stored = tide.borrow().floor;
        loop {
            self.floors.stored.send_replace(stored);
            let is_due = async {
                sleep(PERIOD).await;
                _ = tide.wait_for(|it| it.mark.visible() > stored).await;
            };
            tokio::select! {
                biased;
                _ = wanted.wait_for(|&wanted| wanted > stored) => {}
                () = is_due => {}
            }
            let floor = self.shown_everywhere().max(*wanted.borrow());
            let (store, row) =
                (store.clone(), (SERVER_KEY.into(), Some(codec::encode(&floor).into())));
            if let Err(fault) = self.env.blocking(move || store.write(vec![row], true)).await {
                self.stop(fault);
                return;
            }
            stored = floor;
        }
    }

    /// Returns once this node has stored a floor at `mark`, which must be visible, or later.
    pub async fn raise_floor(&self, mark: Time) -> Result<(), RpcError> {
        self.floors.wanted.send_modify(|wanted| *wanted = mark.max(*wanted));
        let mut stored = self.floors.stored.subscribe();
        let waited = timeout(PATIENCE, stored.wait_for(|&stored| stored >= mark)).await;
        waited.map(drop).map_err(|_| RpcError::Busy)
    }

    /// Returns once most of every set have. Nodes that go by their disks have heard all of some set, and so
    /// one of those whose disk is not old.
    pub async fn raise_floors(&self, time: Time) -> Result<(), RpcError> {
        let raise = async {
            let mut shared = self.floors.shared.lock().await;
            if *shared < time {
                let (map, mark) = (self.map(), time.max(self.shown_everywhere()));
                let sets = map.sets(self.region).iter();
                try_join_all(sets.map(|set| self.raise_floors_of_most(set, mark))).await?;
                *shared = mark;
            }
            Ok(())
        };
        within(PATIENCE, RpcError::Lost, raise).await
    }

    async fn raise_floors_of_most(&self, set: &[NodeId], tide_mark: Time) -> Result<(), RpcError> {
        let call = &TellWitness(Testimony { tide_mark, ..Testimony::default() });
        let tell = |&node: &NodeId| async move {
            match node == self.id {
                true => self.raise_floor(tide_mark).await,
                false => self.call_node(node, call).await,
            }
        };
        let (mut calls, mut stored) = (FuturesUnordered::from_iter(set.iter().map(tell)), 0);
        while stored <= set.len() / 2 {
            stored += usize::from(calls.next().await.ok_or(RpcError::Lost)?.is_ok());
        }
        Ok(())
    }
}

#[cfg(test)]
tidewater_formats::pin!(Metadata: |samples| _ = samples.after::<Time>("floor", SERVER_KEY));
