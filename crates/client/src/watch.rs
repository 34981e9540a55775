//! Waiting for files to change, by one long poll for each replica set that has some.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewater_protocol::GroupId;
use tidewater_protocol::read::{AwaitChange, Watched};
use tokio::time::sleep;

use crate::Client;
use crate::pins::{LONGEST_PAUSE, LOOK_PERIOD};

/// Waits until the names of some `files` seem to have another version or none, and returns those. It may also return
/// nothing, as it does once a minute. This is only a hint to look: a lookup may not show the change yet, and a replica that lags tells of it late.
pub async fn until_changed(client: &Client, files: Vec<Watched>) -> Vec<Watched> {
    let (map, mut by_set) = (client.map(), BTreeMap::<_, Vec<_>>::new());
    for file in files {
        by_set.entry(map.set_of(group_of(client, &file), client.region())).or_default().push(file);
    }
    let calls = by_set.values().flat_map(|it| it.chunks(AwaitChange::MAX_FILES));
    match calls.map(|it| poll(client, it)).collect::<FuturesUnordered<_>>().next().await {
        Some(changed) => changed,
        None => std::future::pending().await,
    }
}

/// The shared retry loop would take a call that waits for a slow node. So this tries the replicas in turn by itself.
async fn poll(client: &Client, files: &[Watched]) -> Vec<Watched> {
    let (group, call) = (group_of(client, &files[0]), AwaitChange(files.to_vec()));
    let (mut turn, mut pause) = (client.shared.routing.affinity(), Duration::ZERO);
    loop {
        let map = client.map();
        let replicas = map.replicas(group, client.region());
        let Some(node) = replicas.get(turn % replicas.len().max(1)) else { return Vec::new() };
        client.count_request();
        match client.peers().metadata_at(&map.nodes[node].address).near().call(&call).await {
            Ok(places) => {
                return places
                    .iter()
                    .filter_map(|&it| files.get(usize::from(it)))
                    .cloned()
                    .collect();
            }
            Err(_) => turn = turn.wrapping_add(1),
        }
        sleep(pause).await;
        pause = (2 * pause).clamp(LOOK_PERIOD, LONGEST_PAUSE);
    }
}

fn group_of(client: &Client, file: &Watched) -> GroupId {
    client.shared.routing.shards.of(file.dir).into()
}
