//! The busiest users, machines and directories, added up over the nodes of all regions.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use tidewater_protocol::busiest::{Busiest, CallCounts, GetAncestors, GetBusiest};
use tidewater_protocol::{DirId, Name, Node, NodeKind, RpcError, Time};
use tokio::time::{Instant, timeout_at};

use crate::{Client, Error, Listed, Result};

/// For each step: the counts, the directories' places, and their names. A guess, for a cluster that is overloaded.
const TIMEOUT: Duration = Duration::from_secs(2);

/// Who has made the most calls and moved the most bytes in the last few seconds, the busiest first.
#[derive(Debug, Serialize)]
pub struct Top {
    /// Everybody's calls.
    #[serde(flatten)]
    pub all: Rate,
    /// The users.
    pub users: Vec<BusyUser>,
    /// The machines.
    pub clients: Vec<BusyMachine>,
    /// The directories.
    pub directories: Vec<BusyDirectory>,
    /// The nodes that did not answer, and whose calls or bytes are missing.
    pub silent_nodes: Vec<String>,
}

/// Calls and bytes a second.
#[derive(Debug, Clone, Copy, Default, Serialize)]
pub struct Rate {
    /// Reads and writes.
    pub ops_per_s: f64,
    /// The writes among them.
    pub writes_per_s: f64,
    /// Bytes from storage nodes. They have no directory, and a user only if the credential names one.
    pub read_bytes_per_s: f64,
    /// The same to them.
    pub write_bytes_per_s: f64,
}

/// A row of [`Top::users`].
#[derive(Debug, Serialize)]
pub struct BusyUser {
    /// The user that the calls spoke for, also through a mount that all share.
    pub uid: u32,
    /// Their calls.
    #[serde(flatten)]
    pub rate: Rate,
}

/// A row of [`Top::clients`].
#[derive(Debug, Serialize)]
pub struct BusyMachine {
    /// Its IP address.
    pub address: String,
    /// Its calls.
    #[serde(flatten)]
    pub rate: Rate,
}

/// A row of [`Top::directories`].
#[derive(Debug, Serialize)]
pub struct BusyDirectory {
    /// Nothing if it has been removed. A name that could not be found in time is `?`.
    pub path: Option<String>,
    /// The shard that bears its calls.
    pub shard: u16,
    /// The calls that were made in it.
    #[serde(flatten)]
    pub rate: Rate,
}

impl Rate {
    fn add(&mut self, counts: CallCounts, window: Duration) {
        let seconds = window.as_secs_f64().max(1.0);
        self.ops_per_s += counts.calls as f64 / seconds;
        self.writes_per_s += counts.writes as f64 / seconds;
        self.read_bytes_per_s += counts.read_bytes as f64 / seconds;
        self.write_bytes_per_s += counts.written_bytes as f64 / seconds;
    }

    /// As [`CallCounts::weight`].
    fn weight(&self) -> f64 {
        self.ops_per_s * CallCounts::BYTES_PER_CALL as f64
            + self.read_bytes_per_s
            + self.write_bytes_per_s
    }
}

impl Top {
    /// Asks for up to so many `rows` of each kind. That needs an admin's credential.
    pub async fn of(client: &Client, rows: usize) -> Result<Top> {
        let map = client.map();
        let asked = map.nodes.iter().map(async |(&id, node)| {
            (node, client.peers().node(id, &node.address).call_within(TIMEOUT, &GetBusiest).await)
        });
        let (mut replies, mut silent_nodes) = (Vec::new(), Vec::new());
        for (node, reply) in join_all(asked).await {
            match reply {
                Ok(reply) => replies.push(reply),
                Err(RpcError::Forbidden) => return Err(Error::Forbidden),
                Err(_) => silent_nodes.push(node.name.clone()),
            }
        }
        let has_answered = |node: &&Node| !silent_nodes.contains(&node.name);
        if !map.nodes.values().filter(has_answered).any(|node| node.kind == NodeKind::Meta) {
            return Err(Error::RetryLater(RpcError::Unreachable));
        }
        let mut all = Rate::default();
        replies.iter().for_each(|it| all.add(it.all, it.window));
        let (dirs, rates): (Vec<_>, Vec<_>) = highest(&replies, |it| &it.directories, rows).unzip();
        let directories = paths_of(client, &dirs).await.into_iter().zip(dirs).zip(rates);
        let directory =
            |((path, dir), rate)| BusyDirectory { path, shard: map.shards.of(dir).0, rate };
        let users = highest(&replies, |it| &it.users, rows);
        let machines = highest(&replies, |it| &it.machines, rows);
        Ok(Top {
            all,
            users: users.map(|(uid, rate)| BusyUser { uid, rate }).collect(),
            clients: machines.map(|(address, rate)| BusyMachine { address, rate }).collect(),
            directories: directories.map(directory).collect(),
            silent_nodes,
        })
    }
}

fn highest<K: Clone + Ord>(
    replies: &[Busiest],
    list: fn(&Busiest) -> &[(K, CallCounts)],
    rows: usize,
) -> impl Iterator<Item = (K, Rate)> + use<K> {
    let mut rates = BTreeMap::<K, Rate>::new();
    for reply in replies {
        for (key, counts) in list(reply) {
            rates.entry(key.clone()).or_default().add(*counts, reply.window);
        }
    }
    let mut rates = Vec::from_iter(rates);
    rates.sort_by(|a, b| b.1.weight().total_cmp(&a.1.weight()));
    rates.into_iter().take(rows)
}

/// A shard knows a directory's parent but not its name, so each parent is listed, once.
async fn paths_of(client: &Client, dirs: &[DirId]) -> Vec<Option<String>> {
    let client = &client.with_timeout(TIMEOUT);
    let unknown = || Some("?".to_owned());
    let Ok(time) = client.stat(DirId::ROOT).await.map(|it| it.as_of) else {
        return vec![unknown(); dirs.len()];
    };
    let climb = async |&dir: &DirId| {
        client.call_replica(client.map().shards.of(dir).into(), &GetAncestors { dir, time }).await
    };
    let chains = join_all(dirs.iter().map(climb)).await;
    let mut children = BTreeMap::<DirId, BTreeMap<DirId, Option<Name>>>::new();
    for pair in chains.iter().flatten().flatten().flat_map(|chain| chain.windows(2)) {
        children.entry(pair[0]).or_default().insert(pair[1], None);
    }
    let searches = children.iter_mut().map(|(&dir, names)| find_names(client, dir, time, names));
    _ = timeout_at(Instant::now() + TIMEOUT, join_all(searches)).await;
    let step = |pair: &[DirId]| match &children[&pair[0]][&pair[1]] {
        Some(name) => format!("/{name}"),
        None => "/?".to_owned(),
    };
    let path = |chain: &Result<Result<Vec<DirId>, _>>| match chain {
        Ok(Ok(chain)) if chain.len() == 1 => Some("/".to_owned()),
        Ok(Ok(chain)) => Some(chain.windows(2).map(step).collect()),
        Ok(Err(_)) => None,
        Err(_) => unknown(),
    };
    chains.iter().map(path).collect()
}

async fn find_names(
    client: &Client,
    parent: DirId,
    time: Time,
    names: &mut BTreeMap<DirId, Option<Name>>,
) -> Result<()> {
    let client = client.at(time);
    let mut next = Some(client.list_page(parent, None).await?);
    while let Some(page) = next.take() {
        for (name, listed) in &page.entries {
            if let Listed::Directory(dir) = listed {
                names.entry(*dir).and_modify(|it| *it = Some(name.clone()));
            }
        }
        if names.values().any(Option::is_none) {
            next = client.next_page(&page).await?;
        }
    }
    Ok(())
}
