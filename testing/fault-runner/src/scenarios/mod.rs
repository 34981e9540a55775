//! Three failures that show only at scale.
//!
//! Each is a load that watches the cluster through the public client, and ends in a few figures.
//! Given a cluster file it leaves the faults to others. Without one it starts a dev cluster and
//! strikes that itself.

mod backlog;
mod failovers;
mod lost_replies;
mod spread;
mod tokens;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use tidewater_client::ClusterFile;
use tidewater_deploy::parse_duration;
use tidewater_dev::Shape;
use tidewater_protocol::{GroupId, ShardId};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep};

pub use self::backlog::Backlog;
pub use self::failovers::Failovers;
pub use self::lost_replies::LostReplies;
use crate::stage::{Stage, Venue};

/// Long enough for any call to outlast a failover or a cut.
const CALL_TIMEOUT: Duration = Duration::from_secs(120);

/// The load runs undisturbed for this long before the first fault.
const RUN_UP: Duration = Duration::from_secs(2);

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The most problems that are described.
const MAX_PROBLEMS: usize = 10;

/// Which cluster a scenario runs on.
#[derive(clap::Args)]
pub struct Setting {
    /// A cluster that others strike, in place of a dev cluster
    #[arg(long, requires = "duration")]
    cluster: Option<PathBuf>,
    /// How long the load on that cluster lasts
    #[arg(long, value_parser = parse_duration, requires = "cluster")]
    duration: Option<Duration>,
    /// How many shards a dev cluster has
    #[arg(long, default_value_t = 256)]
    shards: u16,
    #[command(flatten)]
    venue: Venue,
}

/// How a load and its faults keep in step.
#[derive(Default)]
struct Cues {
    under_way: SetOnce<()>,
    stop: SetOnce<()>,
}

/// What a load measured, and what it found wrong.
#[derive(Serialize)]
struct Figures {
    #[serde(flatten)]
    measured: serde_json::Value,
    problems: Vec<String>,
}

impl Setting {
    async fn perform(
        &self,
        shape: Shape,
        load: impl AsyncFn(&ClusterFile, &Cues) -> Result<Figures>,
        strike: impl AsyncFn(&Stage) -> Result<()>,
    ) -> Result<bool> {
        let cues = Cues::default();
        if let Some((path, duration)) = self.cluster.as_ref().zip(self.duration) {
            let file = ClusterFile::load(path)?;
            let waiting = cues.stop_after(async {
                sleep(duration).await;
                Ok(())
            });
            return tokio::try_join!(load(&file, &cues), waiting)?.0.publish();
        }
        let play = async |stage: &Stage| {
            let file = stage.dev.cluster_file()?;
            let striking = cues.stop_after(async {
                sleep(RUN_UP).await;
                strike(stage).await
            });
            let (mut figures, ()) = tokio::try_join!(load(&file, &cues), striking)?;
            stage.until_whole().await?;
            stage.check_contents().await?;
            stage.read_logs()?;
            let findings = std::mem::take(&mut stage.findings.lock().by_promise);
            figures.problems.extend(findings.into_values().flat_map(|it| it.examples));
            figures.publish()
        };
        self.venue.host(&Shape { shards: self.shards, ..shape }, play).await
    }
}

impl Cues {
    fn begin(&self) {
        eprintln!("{}", crate::load::UNDER_WAY);
        self.under_way.set(()).ok();
    }

    fn is_over(&self) -> bool {
        self.stop.initialized()
    }

    async fn stop_after(&self, faults: impl Future<Output = Result<()>>) -> Result<()> {
        self.under_way.wait().await;
        faults.await?;
        Ok(self.stop.set(())?)
    }
}

impl Figures {
    fn new(measured: serde_json::Value, mut problems: Vec<String>) -> Figures {
        problems.truncate(MAX_PROBLEMS);
        Figures { measured, problems }
    }

    fn publish(&self) -> Result<bool> {
        println!("{:#}", json!(self));
        Ok(self.problems.is_empty())
    }
}

/// Kills the coordinator's leader and a shard's in turn. Each stays dead until all that it led has
/// another leader, and for `at_least` that long.
async fn kill_leaders(stage: &Stage, count: u16, at_least: Duration) -> Result<()> {
    let shards = stage.observer.map().shards;
    for number in 0..count {
        let shard = ShardId(number / 2 % u16::from(shards));
        let group = if number % 2 == 0 { GroupId::Coordinator } else { shard.into() };
        let leader = stage.leader(group).await?;
        stage.kill(leader).await?;
        let died = Instant::now();
        while died.elapsed() < at_least || still_leads(stage, &leader.name).await {
            anyhow::ensure!(died.elapsed() < CALL_TIMEOUT, "{} was not replaced", leader.name);
            sleep(POLL_INTERVAL).await;
        }
        stage.dev.start(&leader.name).await?;
        stage.until_whole().await?;
    }
    Ok(())
}

/// Whether some group has no leader yet but this dead one.
async fn still_leads(stage: &Stage, dead: &str) -> bool {
    let Ok(status) = stage.observer.status().await else { return true };
    let name = |group| Some(&status.map.nodes.get(&status.leader(group)?)?.name);
    status.map.shards.groups().any(|group| name(group).is_none_or(|name| name == dead))
}
