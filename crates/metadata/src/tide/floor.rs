//! A recent mark on the disk, below which a region that has rebooted does not read.
//!
//! The mark can be found again from safe times only while most of the replicas that had reached it are
//! back. One node that remembers is enough to make the rest say "retry" instead of showing an older
//! tree. It is written in the background, so no write waits for it.

use std::sync::Arc;
use std::time::Duration;

use tidewater_consensus::SERVER_KEY;
use tidewater_protocol::{Time, codec};
use tidewater_store::{Fault, Store};
use tokio::time::sleep;

use crate::node::Node;

/// The shortest time between two writes.
const PERIOD: Duration = Duration::from_millis(200);

pub fn load(store: &dyn Store) -> Result<Time, Fault> {
    let stored = store.get(SERVER_KEY)?.map(|bytes| codec::decode(&bytes)).transpose();
    Ok(stored.map_err(|error| Fault(error.to_string()))?.unwrap_or_default())
}

impl Node {
    /// Stores what has been answered in the region, which most replicas can serve.
    pub async fn store_floor(self: Arc<Self>, store: Arc<dyn Store>) {
        let (mut tide, mut stored) = (self.tide.subscribe(), self.tide.borrow().floor);
        while let Ok(visible) =
            tide.wait_for(|it| it.mark.visible() > stored).await.map(|it| it.mark.visible())
        {
            let (store, row) =
                (store.clone(), (SERVER_KEY.into(), Some(codec::encode(&visible).into())));
            // A store that fails will stop the host, which reports it.
            if self.env.blocking(move || store.write(vec![row], true)).await.is_ok() {
                stored = visible;
            }
            sleep(PERIOD).await;
        }
    }
}

#[cfg(test)]
tidewater_formats::pin!(Metadata: |samples| _ = samples.after::<Time>("floor", SERVER_KEY));
