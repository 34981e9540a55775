//! Many new clients that read the same files at once, as when a program starts on every machine.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Instant;

use futures::future::join_all;
use serde::Serialize;
use tidewater_client::{Client, Env, Error as Failed, Kind, Settings};

use crate::Error;

/// What to read, and by how many.
#[derive(Debug)]
pub struct Launch {
    /// Each is looked for, and then listed or read. None may change meanwhile.
    pub paths: Vec<String>,
    /// How many clients.
    pub clients: usize,
    /// How much of each file is read, unless all is.
    pub max_bytes: Option<usize>,
}

/// What a launch took, from before the clients had connected.
#[derive(Debug, Serialize)]
pub struct LaunchReport {
    /// How many clients got through all paths.
    pub clients: usize,
    /// How many gave up.
    pub errors: usize,
    /// How many saw anything else than one client did that ran alone afterwards.
    pub wrong_answers: usize,
    /// How long the median client took.
    pub median_s: f64,
    /// How long the slowest did.
    pub longest_s: f64,
    /// The bytes that each read.
    pub bytes: u64,
    /// The most requests that one sent to metadata nodes.
    pub metadata_requests: u64,
    /// The most that one sent to storage nodes.
    pub block_requests: u64,
}

/// What one client did.
struct Run {
    took_s: f64,
    digest: u64,
    bytes: u64,
    client: Client,
}

impl Launch {
    /// Runs it on the current runtime.
    pub async fn run(self, env: Env, settings: Settings) -> Result<LaunchReport, Error> {
        let launch = Arc::new(self);
        let start = |_| env.spawn_owned(launch.clone().one(env.clone(), settings.clone()));
        let ended = join_all((0..launch.clients).map(start)).await;
        let alone = start(0).await?;
        let mut runs: Vec<_> = ended.into_iter().flatten().collect();
        runs.sort_by(|a, b| a.took_s.total_cmp(&b.took_s));
        let most = |count: fn(&Client) -> u64| runs.iter().map(|it| count(&it.client)).max();
        Ok(LaunchReport {
            clients: runs.len(),
            errors: launch.clients - runs.len(),
            wrong_answers: runs.iter().filter(|run| run.digest != alone.digest).count(),
            median_s: runs.get(runs.len() / 2).map_or(0.0, |run| run.took_s),
            longest_s: runs.last().map_or(0.0, |run| run.took_s),
            bytes: alone.bytes,
            metadata_requests: most(Client::metadata_requests).unwrap_or(0),
            block_requests: most(Client::block_requests).unwrap_or(0),
        })
    }

    /// The library checks bytes against their checksums, so the digest has only ids and lengths.
    async fn one(self: Arc<Self>, env: Env, settings: Settings) -> Result<Run, Failed> {
        let (began, mut seen, mut bytes) = (Instant::now(), DefaultHasher::new(), 0);
        let client = Client::connect(env, settings).await?;
        for path in &self.paths {
            match client.stat(path).await {
                Ok(stat) if stat.kind == Kind::Directory => {
                    client.list(path).await?.entries.iter().for_each(|it| it.0.hash(&mut seen));
                }
                Ok(stat) => {
                    let (file, wanted) =
                        (client.open(path).await?, self.max_bytes.unwrap_or(usize::MAX));
                    file.read_with(0, wanted, |chunk| bytes += chunk.len() as u64).await?;
                    (stat.id, bytes).hash(&mut seen);
                }
                Err(Failed::No(no, _)) => no.hash(&mut seen),
                Err(error) => return Err(error),
            }
        }
        Ok(Run { took_s: began.elapsed().as_secs_f64(), digest: seen.finish(), bytes, client })
    }
}
