//! Keeping the lists of open files through a restart, since a client that is stopped cannot send its list again.
//!
//! The new process has no connection that would tell it of such a client's end. But a client that runs turns to some node of
//! the region with a later serial. So an *inherited* list is dropped once any node has seen one, or else like any quiet client's.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidewater_consensus::SERVER_KEY;
use tidewater_kv::{Batch, KvError, Store};
use tidewater_protocol::codec::{self, Since};
use tidewater_protocol::{FileId, Time, call};
use tokio::time::{Instant, sleep, timeout};

use super::{Key, List, Lists};
use crate::node::Node;

/// It is short, since the list of a client that ends within this of a crash outlives it.
const STORE_PERIOD: Duration = Duration::from_millis(50);

/// How often the region is asked for serials, and how often at most while slots keep becoming lists.
const ASK_PERIOD: Duration = Duration::from_secs(1);
const MIN_ASK_PERIOD: Duration = Duration::from_millis(200);

/// A list is stored once it has stood for this long, and longer for each of its files. So a busy client's list seldom is. Guesses.
pub const REST: Duration = Duration::from_millis(400);
const REST_PER_FILE: Duration = Duration::from_micros(500);

#[derive(Serialize, Deserialize)]
struct Row {
    key: Key,
    files: Vec<FileId>,
    instant: Option<Time>,
    serial: u64,
    named: Time,
}

/// Asks a metadata node for the highest serial that each of these clients has sent it, or zero.
#[derive(Serialize, Deserialize)]
pub struct FindListSerials(pub Vec<Key>);
call!(FindListSerials => Vec<u64>);

fn row_key(key: Key) -> Bytes {
    [SERVER_KEY, b"open/", &codec::encode(&key)].concat().into()
}

impl Lists {
    /// What must be written for the store to have these lists. It has those of the clients in `stored`.
    fn take_changes(&mut self, stored: &mut BTreeSet<Key>, now: Since<1, Time>) -> Batch {
        let mut batch = Batch::new();
        self.unstored.retain(|&key| {
            match self.by_client.get(&key) {
                Some(list)
                    if list.named.elapsed() < REST + REST_PER_FILE * list.files.len() as u32 =>
                {
                    return true;
                }
                Some(&List { ref files, instant, serial, named, .. }) => {
                    let row = now.map(|now| Row {
                        key,
                        files: files.clone(),
                        instant,
                        serial,
                        named: now - named.elapsed(),
                    });
                    batch.push((row_key(key), Some(codec::encode(&row).into())));
                    stored.insert(key);
                }
                None => batch.extend(stored.take(&key).map(|key| (row_key(key), None))),
            }
            false
        });
        batch
    }
}

impl Node {
    /// Takes over the lists of the process before, and returns whose they are.
    pub fn inherit_open_files(&self, store: &dyn Store) -> Result<BTreeSet<Key>, KvError> {
        let [from, to] = [b"open/", b"open0"].map(|it| [SERVER_KEY, it].concat());
        let (mut lists, mut stored) = (self.open_files.lists.lock(), BTreeSet::new());
        for pair in store.scan(&from, &to) {
            let row: Since<1, Row> =
                codec::decode(&pair?.1).map_err(|it| KvError(it.to_string()))?;
            let Row { key, files, instant, serial, named } = row.into_inner();
            let named =
                Instant::now().checked_sub(self.now().since(named)).unwrap_or_else(Instant::now);
            _ = lists.replace(key, List { files, instant, serial, line: None, named });
            lists.unstored.insert(key);
            stored.insert(key);
        }
        Ok(stored)
    }

    pub async fn store_open_files(
        self: Arc<Self>,
        store: Arc<dyn Store>,
        mut stored: BTreeSet<Key>,
    ) {
        loop {
            sleep(STORE_PERIOD).await;
            self.open_files.lists.lock().drop_gone(Duration::MAX);
            self.open_files.follow_slots();
            let now = Since::in_base(self.now());
            let (batch, store) =
                (self.open_files.lists.lock().take_changes(&mut stored, now), store.clone());
            if !batch.is_empty()
                && let Err(fault) = self.env.blocking(move || store.write(batch, true)).await
            {
                return drop(self.stop(fault));
            }
        }
    }

    /// Drops the lists without a connection whose clients have turned to another node, or have hung up on it.
    pub async fn drop_superseded_lists(self: Arc<Self>) {
        loop {
            let inherited = |(key, list): (&Key, &List)| list.line.is_none().then_some(*key);
            let call = FindListSerials(
                self.open_files.lists.lock().by_client.iter().filter_map(inherited).collect(),
            );
            if call.0.is_empty() {
                self.open_files.adopted.notified().await;
                continue;
            }
            let asks =
                self.peers_in(self.region).into_iter().map(|(_, peer)| self.call_peer(peer, &call));
            for serials in join_all(asks).await.into_iter().flatten() {
                let mut lists = self.open_files.lists.lock();
                for (&key, serial) in call.0.iter().zip(serials) {
                    if lists.by_client.get(&key).is_some_and(|it| {
                        it.line.is_none()
                            && self.open_files.slots.lock().is_voided_by(key, it.serial, serial)
                    }) {
                        lists.remove(key);
                    }
                }
            }
            sleep(MIN_ASK_PERIOD).await;
            _ = timeout(ASK_PERIOD - MIN_ASK_PERIOD, self.open_files.adopted.notified()).await;
        }
    }
}

#[cfg(test)]
tidewater_formats::pin!(Metadata: |samples| {
    samples.after::<Since<1, Row>>("open files", &row_key((Some(1), tidewater_protocol::ClientId(2))));
});
