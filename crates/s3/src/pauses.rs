//! Holding up the writers of a key that never rests, so that copies of it get through.
//!
//! A copy takes effect only while its source is as it was read. All this gateway's copies of one source share a pause
//! of it. Whoever may read the source can cause one, so it is short, and the writers then get as long without.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_client::{Client, User};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

/// The longest that a source's writers wait. A guess: several tries from the furthest region.
const MAX_PAUSE: Duration = Duration::from_secs(5);

/// The sources that are paused or were just now, each with whether the pause has begun.
#[derive(Clone, Default)]
pub struct SourcePauses(Arc<Mutex<HashMap<String, watch::Sender<bool>>>>);

/// A pause ends once all its shares are dropped.
pub type Share = watch::Receiver<bool>;

impl SourcePauses {
    /// Returns once the source at `path` is paused, unless it cannot be now.
    pub async fn share(&self, client: &Client, path: &str) -> Share {
        let (mut share, new) = {
            let mut all = self.0.lock();
            let is_new = !all.contains_key(path);
            let has_begun = all.entry(path.into()).or_default();
            (has_begun.subscribe(), is_new.then(|| has_begun.clone()))
        };
        if let Some(has_begun) = new {
            tokio::spawn(self.clone().hold(client.as_user(User::ROOT), path.into(), has_begun));
        }
        _ = share.wait_for(|it| *it).await;
        share
    }

    async fn hold(self, root: Client, path: String, has_begun: watch::Sender<bool>) {
        let (pause, began) = (root.pause_for_link(&path).await, Instant::now());
        has_begun.send_replace(true);
        if pause.is_ok() {
            _ = timeout(MAX_PAUSE, has_begun.closed()).await;
            drop(pause);
            sleep(began.elapsed()).await;
        }
        self.0.lock().remove(&path);
    }
}
