//! A storage node's part in an upgrade. `protocol::upgrade` has the argument.

use std::sync::Arc;

use futures::future::join_all;
use tidewater_client::Client;
use tidewater_net::{Env, Router};
use tidewater_protocol::format::{Level, TooOld};
use tidewater_protocol::registry::Heartbeat;
use tidewater_protocol::upgrade::{GetRelease, Installed, MarkLevel};
use tidewater_storage::{Storage, Urgency};
use tokio::time::{sleep, timeout};

pub fn routes(env: &Env, storage: &Arc<Storage>, router: &mut Router) {
    let node = (env.clone(), storage.clone());
    router.on(&node, |(env, storage), _, GetRelease| async move {
        Ok(Installed { release: env.release().clone(), marked: marked(&storage) })
    });
    router.on(&node, |(env, storage), _, MarkLevel(level)| async move {
        if level > env.release().newest {
            return Ok(Err(format!("it does not know {level}")));
        }
        mark(&storage, level).await;
        let is_marked = marked(&storage) >= level;
        Ok(is_marked.then_some(()).ok_or_else(|| "none of its disks takes a write".into()))
    });
}

/// Marks the disks that are new, or were broken, with the map's level. It ends at a level that this release lacks.
pub async fn follow(client: &Client, storage: &Storage) -> TooOld {
    loop {
        let level = client.map().level;
        if let Err(too_old) = client.env().release().newest.admit(level) {
            return too_old;
        }
        mark(storage, level).await;
        sleep(Heartbeat::PERIOD).await;
    }
}

/// One marked disk keeps an older release from starting.
fn marked(storage: &Storage) -> Level {
    storage.disks().into_iter().map(|disk| storage.level(disk)).max().unwrap_or_default()
}

/// It does not wait for a disk that hangs. A mark that has been begun is finished even so.
async fn mark(storage: &Storage, level: Level) {
    let unmarked = storage.disks().into_iter().filter(|&disk| storage.level(disk) < level);
    let raise = |disk| storage.on_disk(disk, Urgency::Health, move |disk| disk.raise_level(level));
    drop(timeout(Heartbeat::PERIOD, join_all(unmarked.map(raise))).await);
}
