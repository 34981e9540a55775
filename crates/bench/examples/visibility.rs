//! Measures how long after a save in the primary region the file is listed in each of the others.
//!
//!     cargo run --release -p tidewater-bench --example visibility -- CLUSTER_FILE
//!
//! It prints a line for each region: its name, then the median and the slowest 1% in milliseconds.

use std::error::Error;
use std::time::Duration;

use futures::future::try_join_all;
use tidewater_client::{Client, ClusterFile, Result};
use tokio::time::{Instant, sleep, sleep_until};

const SAVES: u32 = 500;
/// It does not divide the periods of the servers' timers, so the saves meet all their phases.
const GAP: Duration = Duration::from_micros(9_700);
const DIRECTORIES: u32 = 64;
/// A wait is overstated by up to this much.
const POLL: Duration = Duration::from_millis(4);
const TIMEOUT: Duration = Duration::from_secs(30);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let path = std::env::args().nth(1).ok_or("usage: visibility CLUSTER_FILE")?;
    let cluster = ClusterFile::load(path.as_ref())?;
    let names = cluster.regions.iter().map(|region| region.name.as_str());
    let connect = |name| Client::from_file(&cluster, Some(name), TIMEOUT);
    let clients = try_join_all(names.clone().map(connect)).await?;
    let (primary, others) = clients.split_first().ok_or("the cluster has no region")?;

    let top = format!("/visibility-{:x}", primary.env().random());
    let dir = |number: u32| format!("{top}/{}", number % DIRECTORIES);
    for number in 0..DIRECTORIES {
        primary.make_dir_all(dir(number).as_str(), 0o755).await?;
    }
    try_join_all(others.iter().map(Client::sync)).await?;

    let start = Instant::now();
    let saves = (0..SAVES).map(|number| {
        let (dir, name) = (dir(number), number.to_string());
        async move {
            sleep_until(start + GAP * number).await;
            primary.put(format!("{dir}/{name}").as_str(), "saved").await?;
            try_join_all(others.iter().map(|other| until_listed(other, &dir, &name))).await
        }
    });
    let saves = try_join_all(saves).await?;

    for (index, name) in names.skip(1).enumerate() {
        let mut waits: Vec<Duration> = saves.iter().map(|waits| waits[index]).collect();
        waits.sort();
        let ms_at = |percent: usize| waits[waits.len() * percent / 100].as_millis();
        println!("{name} {} {}", ms_at(50), ms_at(99));
    }
    Ok(())
}

async fn until_listed(client: &Client, dir: &str, name: &str) -> Result<Duration> {
    let saved = Instant::now();
    loop {
        let listing = client.list(dir).await?;
        if listing.entries.iter().any(|(listed, _)| listed.as_bytes() == name.as_bytes()) {
            return Ok(saved.elapsed());
        }
        sleep(POLL).await;
    }
}
