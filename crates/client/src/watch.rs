//! Waiting for files to change, by long polls at two nodes of each replica set that has some. A node that is paused
//! or cut off looks like one with nothing to tell.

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
    let mut polls = FuturesUnordered::new();
    for files in by_set.values().flat_map(|it| it.chunks(AwaitChange::MAX_FILES)) {
        let nodes = map.replicas(group_of(client, &files[0]), client.region()).len().clamp(1, 2);
        polls.extend((0..nodes).map(|nth| poll(client, files, nth)));
    }
    match polls.next().await {
        Some(changed) => changed,
        None => std::future::pending().await,
    }
}

/// The shared retry loop would take a call that waits for a slow node. So this tries the replicas in turn by itself.
async fn poll(client: &Client, files: &[Watched], nth: usize) -> Vec<Watched> {
    let (group, call) = (group_of(client, &files[0]), AwaitChange(files.to_vec()));
    let (mut turn, mut pause) =
        (client.shared.routing.affinity().wrapping_add(nth), Duration::ZERO);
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
