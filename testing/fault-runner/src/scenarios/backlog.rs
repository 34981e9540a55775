//! Copying falls far behind the writers, while readers in other regions chase the newest files.
//!
//! A dev cluster gets its backlog from a cut of the primary. Once that heals, the other regions list
//! the newest files at once, and their bytes are at the very end of the queue.

use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde_json::json;
use tidewater_client::{Client, ClusterFile, Error};
use tidewater_deploy::parse_duration;
use tidewater_dev::{REGIONS, Shape};
use tidewater_simulator::history::Data;
use tokio::time::{Instant, sleep, sleep_until};

use super::spread::Spread;
use super::{CALL_TIMEOUT, Cues, Figures, POLL_INTERVAL, Setting};
use crate::stage::Stage;

const FILE_BYTES: u64 = 1 << 20;
const WRITERS: usize = 16;
const CHASERS_PER_REGION: usize = 4;
const PARALLEL_READS: usize = 16;

/// A chaser gives up on a file after this long, and goes for the newest again.
const CHASE_TIMEOUT: Duration = Duration::from_secs(5);

/// A region is behind once it lacks the writes of this many seconds.
const BEHIND_S: f64 = 2.0;

/// Have copying fall behind while other regions read the newest files
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater-fault-runner backlog --behind 30s --mb-per-s 20")]
pub struct Backlog {
    /// For how long the primary of a dev cluster is cut off. The load goes on for half as long again
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    behind: Duration,
    /// The most that is written. Each region keeps one and a half times that
    #[arg(long, default_value_t = 20)]
    mb_per_s: u32,
    #[command(flatten)]
    setting: Setting,
}

struct Chase {
    top: String,
    began: Instant,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    begun: u64,
    saved: Vec<u64>,
    /// For each region, how many seconds of writes it lacks.
    behind_s: Vec<f64>,
    most_behind_s: f64,
    most_backlog_bytes: u64,
    reads_ms: Spread,
    reads_while_behind_ms: Spread,
    retry_later: u64,
    busy_writes: u64,
    problems: Vec<String>,
}

impl Backlog {
    pub async fn run(self) -> Result<bool> {
        let load = async |file: &ClusterFile, cues: &Cues| self.load(file, cues).await;
        let strike = async |stage: &Stage| {
            stage.dev.cut(REGIONS[0]).await?;
            sleep(self.behind).await;
            stage.dev.heal().await?;
            sleep(self.behind / 2).await;
            Ok(())
        };
        self.setting.perform(Shape::default(), load, strike).await
    }

    async fn load(&self, file: &ClusterFile, cues: &Cues) -> Result<Figures> {
        let names = file.regions.iter().map(|region| Some(region.name.as_str()));
        let clients =
            try_join_all(names.map(|name| Client::from_file(file, name, CALL_TIMEOUT))).await?;
        let top = format!("/backlog-{:08x}", rand::random::<u32>());
        clients[0].make_dir(&top, 0o755).await?;
        let chase = Chase { top, began: Instant::now(), state: Mutex::default() };
        let gap =
            Duration::from_secs_f64(FILE_BYTES as f64 / 1e6 / f64::from(self.mb_per_s.max(1)));

        cues.begin();
        let chasers = clients[1..].iter().flat_map(|client| [client; CHASERS_PER_REGION]);
        tokio::join!(
            join_all((0..WRITERS).map(|_| chase.write(&clients[0], gap, cues))),
            join_all(chasers.map(|client| chase.chase(client, cues))),
            chase.watch(&clients[0], cues),
        );
        let (mb_per_s, stopped) = (chase.bytes_per_s() / 1e6, Instant::now());
        try_join_all(clients.iter().map(Client::sync_contents)).await?;
        let drained = stopped.elapsed();
        join_all(clients.iter().map(|client| chase.read_all(client))).await;

        let mut state = chase.state.lock();
        let figures = json!({
            "written_mb_per_s": mb_per_s.round(),
            "files_read_back_in_every_region": state.saved.len(),
            "most_backlog_mb": state.most_backlog_bytes / 1_000_000,
            "most_backlog_s": state.most_behind_s.round(),
            "newest_file_ms": state.reads_ms.summary(),
            "newest_file_while_behind_ms": state.reads_while_behind_ms.summary(),
            "retry_later": state.retry_later,
            "writes_told_of_overload": state.busy_writes,
            "drained_after_the_last_write_ms": drained.as_millis() as u64,
        });
        Ok(Figures::new(figures, std::mem::take(&mut state.problems)))
    }
}

impl Chase {
    /// Saves files, and after each says that it is the newest.
    async fn write(&self, client: &Client, gap: Duration, cues: &Cues) {
        loop {
            let number = self.take_number();
            sleep_until(self.began + gap.mul_f64(number as f64)).await;
            if cues.is_over() {
                return;
            }
            let (client, top) = (client.clone(), self.top.clone());
            let publish = tokio::spawn(async move {
                client
                    .put(format!("{top}/{number}"), Data { number, size: FILE_BYTES }.bytes())
                    .await?;
                client.replace(format!("{top}/newest"), number.to_le_bytes().to_vec()).await
            });
            match publish.await.expect("a write does not panic") {
                Ok(_) => self.state.lock().saved.push(number),
                Err(Error::Refused(_) | Error::OutcomeUnknown(_)) => {}
                Err(Error::RetryLater(tidewater_protocol::RpcError::Busy)) => {
                    self.state.lock().busy_writes += 1
                }
                Err(error) => return self.state.lock().problems.push(format!("{number}: {error}")),
            }
        }
    }

    fn take_number(&self) -> u64 {
        let mut state = self.state.lock();
        state.begun += 1;
        state.begun
    }

    async fn chase(&self, client: &Client, cues: &Cues) {
        let (client, mut last) = (client.with_timeout(CHASE_TIMEOUT), None);
        while !cues.is_over() {
            let newest = client.get(format!("{}/newest", self.top)).await.unwrap_or_default();
            let newest = newest.first_chunk().map(|bytes| u64::from_le_bytes(*bytes));
            let Some(number) = newest.filter(|_| newest != last) else {
                sleep(POLL_INTERVAL).await;
                continue;
            };
            let (began, region) = (Instant::now(), usize::from(client.region().0));
            let is_behind = self.state.lock().behind_s.get(region).is_some_and(|&it| it > BEHIND_S);
            let is_read = self.read(&client, number).await;
            let (wait_ms, mut state) = (began.elapsed().as_millis() as u64, self.state.lock());
            match is_read {
                false => state.retry_later += 1,
                true if is_behind => state.reads_while_behind_ms.add(wait_ms),
                true => state.reads_ms.add(wait_ms),
            }
            last = newest.filter(|_| is_read);
        }
    }

    /// Reads a file that the client has reason to expect. Returns false if it is to retry later.
    async fn read(&self, client: &Client, number: u64) -> bool {
        let problem = match client.get(format!("{}/{number}", self.top)).await {
            Ok(bytes) if Data::recognise(&bytes) == Some(Data { number, size: FILE_BYTES }) => {
                return true;
            }
            Ok(_) => "wrong bytes".into(),
            Err(Error::RetryLater(_)) => return false,
            Err(error) => error.to_string(),
        };
        let region = client.region();
        self.state.lock().problems.push(format!("{number} in region {region}: {problem}"));
        true
    }

    async fn read_all(&self, client: &Client) {
        let saved = self.state.lock().saved.clone();
        let read = async |number| {
            if !self.read(client, number).await {
                let region = client.region();
                self.state.lock().problems.push(format!("{number} never came to region {region}"));
            }
        };
        stream::iter(saved).for_each_concurrent(PARALLEL_READS, read).await;
    }

    async fn watch(&self, client: &Client, cues: &Cues) {
        while !cues.is_over() {
            sleep(POLL_INTERVAL).await;
            let Ok(status) = client.status().await else { continue };
            let backlogs: Vec<_> =
                status.map.region_ids().map(|it| status.backlog_bytes(it)).collect();
            let (bytes_per_s, mut state) = (self.bytes_per_s().max(1.0), self.state.lock());
            state.behind_s = backlogs.iter().map(|&bytes| bytes as f64 / bytes_per_s).collect();
            state.most_behind_s =
                state.behind_s.iter().copied().fold(state.most_behind_s, f64::max);
            state.most_backlog_bytes =
                backlogs.into_iter().fold(state.most_backlog_bytes, u64::max);
        }
    }

    fn bytes_per_s(&self) -> f64 {
        (self.state.lock().saved.len() as u64 * FILE_BYTES) as f64
            / self.began.elapsed().as_secs_f64()
    }
}
