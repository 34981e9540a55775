//! The newest map that the node has heard of, kept so that it knows whom to ask after a restart.
//!
//! The node takes only addresses, its witnesses and its [electorate](crate::electorate) from it. A map only ever gives way to a higher version, so if the registry was
//! restored from a backup, a stored map would stand in the way of the real one for good.

use std::sync::Arc;

use tidewater_consensus::SERVER_KEY;
use tidewater_kv::{KvError, Store};
use tidewater_protocol::{ClusterMap, codec};

use crate::node::Node;

fn key() -> Vec<u8> {
    [SERVER_KEY, b"map"].concat()
}

pub fn load(store: &dyn Store) -> Result<Option<ClusterMap>, KvError> {
    let stored = store.get(&key())?.map(|bytes| codec::decode(&bytes)).transpose();
    stored.map_err(|error| KvError(error.to_string()))
}

impl Node {
    pub async fn store_maps(self: Arc<Self>, store: Arc<dyn Store>) {
        let mut news = self.news.subscribe();
        news.mark_changed();
        let electorate = &self.transition.lease.electorate;
        loop {
            let is_news = tokio::select! {
                biased;
                _ = news.changed() => !news.borrow_and_update().is_empty(),
                () = electorate.has_shrunk.notified() => true,
            };
            if is_news {
                let (store, map) =
                    (store.clone(), codec::encode(&electorate.to_store(&self.map())).into());
                let write = move || store.write(vec![(key().into(), Some(map))], true);
                drop(self.env.blocking(write).await.map_err(|fault| self.stop(fault)));
            }
        }
    }
}

#[cfg(test)]
tidewater_formats::pin!(Metadata: |samples| _ = samples.after::<ClusterMap>("map", &key()));
