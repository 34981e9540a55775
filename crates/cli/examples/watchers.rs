//! What idle watchers cost the metadata nodes, and how soon one hears of a file.
//!
//!     cargo run --release --example watchers -- CLUSTER_FILE WATCHERS PID_OF_EACH_METADATA_NODE...

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_client::{Client, ClusterFile, Watcher};
use tokio::sync::mpsc;
use tokio::time::sleep;

/// Longer than a call waits, so that each watcher asks again once.
const IDLE: Duration = Duration::from_secs(62);
const WATCHERS_OF_CLIENT: usize = 10;
const FILES: usize = 500;

/// The unit of the times in `/proc`.
const TICKS_PER_SECOND: f64 = 100.0;

/// The cores that these processes use during the next `period`.
async fn cores(pids: &[String], period: Duration) -> Result<f64> {
    let ticks = |pid: &String| -> Result<u64> {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
        let fields = stat.rsplit(')').next().context("no name")?.split_whitespace();
        fields.skip(11).take(2).map(|it| Ok(it.parse::<u64>()?)).sum()
    };
    let before = pids.iter().map(ticks).sum::<Result<u64>>()?;
    sleep(period).await;
    let used = pids.iter().map(ticks).sum::<Result<u64>>()? - before;
    Ok(used as f64 / TICKS_PER_SECOND / period.as_secs_f64())
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().collect();
    let (file, count, pids) = (
        ClusterFile::load(arguments[1].as_ref())?,
        arguments[2].parse::<usize>()?,
        &arguments[3..],
    );
    let connect = || Client::from_file(&file, None, Duration::from_secs(30));
    let writer = connect().await?;
    let made = stream::iter(0..count).map(|it| writer.make_dir(format!("/watched-{it}"), 0o755));
    made.buffer_unordered(256).map_ok(drop).try_collect::<()>().await?;
    sleep(Duration::from_secs(5)).await;
    println!("no watchers: {:.3} cores", cores(pids, IDLE / 6).await?);

    let (heard, mut hearing) = mpsc::unbounded_channel();
    let mut client = writer.clone();
    for number in 0..count {
        if number % WATCHERS_OF_CLIENT == 0 {
            client = connect().await?;
        }
        let mut watcher = Watcher::new(&client, format!("/watched-{number}"), None).await?;
        watcher.next().await?;
        let heard = heard.clone();
        tokio::spawn(async move {
            while heard
                .send(watcher.next().await.map(|it| (it.changes.len(), Instant::now())))
                .is_ok()
            {}
        });
    }
    println!("{count} watchers: {:.3} cores", cores(pids, IDLE).await?);

    let mut waits = Vec::new();
    for number in 0..FILES {
        writer.put(format!("/watched-{}/{number}", number * 7919 % count), "").await?;
        let saved = Instant::now();
        let (changes, at) = hearing.recv().await.context("no watcher is left")??;
        anyhow::ensure!(changes == 1, "a watcher heard of {changes} changes");
        waits.push(at.saturating_duration_since(saved));
        sleep(Duration::from_micros(number as u64 * 3571 % 16_000)).await;
    }
    waits.sort();
    println!(
        "heard after {:.1?}, the slowest 1% after {:.1?}",
        waits[FILES / 2],
        waits[FILES * 99 / 100]
    );
    Ok(())
}
