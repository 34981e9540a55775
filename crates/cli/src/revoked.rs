//! What a node does so that it accepts no revoked credential in its first moments either.
//!
//! A running node hears of revocations with each new map, and as signed records. One that starts has no map yet, so before it
//! listens it reads those that it has written down, and asks the metadata nodes for any that it missed.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewater_deploy::{NodeConfig, Work};
use tidewater_net::{Env, Peers, Task};
use tidewater_protocol::node::{ListRevoked, Revocation};
use tidewater_protocol::{RpcError, Serial};
use tidewater_storage::REVOKED_FILE;

/// How long a start waits for silent nodes. A region that is cut off has to serve all the same.
const ASK_TIMEOUT: Duration = Duration::from_secs(2);

/// Finds out what is revoked. The tasks go on writing that into each of the node's directories.
pub async fn recall(env: &Env, config: &NodeConfig) -> Result<Vec<Task>> {
    let (files, own_answers) = match config.work()? {
        Work::Meta(data_dir) => (vec![data_dir.join(REVOKED_FILE)], 1),
        Work::Storage(disks) => {
            (disks.iter().map(|disk| disk.path.join(REVOKED_FILE)).collect(), 0)
        }
    };
    env.revocations().add(&config.founding.revoked);
    let found: Vec<_> = files.into_iter().map(|path| (read(&path), path)).collect();
    // The records come first, since that of a serial which is known already is not kept.
    found.iter().for_each(|((_, records), _)| env.revocations().accept(records.clone()));
    let tasks = found.into_iter().map(|((written, _), path)| {
        env.revocations().add(&written);
        env.revocations().note_stored(&written);
        env.spawn_owned(keep_writing(env.clone(), path, written))
    });
    let tasks = tasks.collect();
    let majority = config.cluster.region(Some(&config.region))?.metadata.len() / 2 + 1;
    let asking = ask_around(env, config, (majority - own_answers).max(1));
    _ = tokio::time::timeout(ASK_TIMEOUT, asking).await;
    Ok(tasks)
}

/// Asks every metadata node, until `wanted` of this region have answered or nobody is left.
async fn ask_around(env: &Env, config: &NodeConfig, mut wanted: usize) {
    let (peers, mut answers) = (Peers::new(env.clone()), FuturesUnordered::new());
    for region in &config.cluster.regions {
        for address in &region.metadata {
            let answer = peers.metadata_at(address).call(&ListRevoked);
            answers.push(async move { (region.name == config.region, answer.await) });
        }
    }
    while wanted > 0
        && let Some((is_near, answer)) = answers.next().await
    {
        match answer {
            Ok(serials) => {
                env.revocations().add(&serials);
                wanted -= usize::from(is_near);
            }
            Err(failure @ RpcError::Untrusted(_)) => tracing::error!("{failure}"),
            Err(_) => {}
        }
    }
}

async fn keep_writing(env: Env, path: PathBuf, mut written: BTreeSet<Serial>) {
    let mut known = env.revocations().subscribe();
    while let Ok(new) =
        known.wait_for(|all| all.len() > written.len()).await.map(|all| &*all - &written)
    {
        let (path, lines) =
            (path.clone(), lines(&new, &env.revocations().records_beyond(&written)));
        let write = move || {
            if let Err(error) = append(&path, &lines) {
                tracing::warn!(path = %path.display(), %error, "cannot write down a revocation");
            }
        };
        env.blocking(write).await;
        env.revocations().note_stored(&new);
        written.extend(new);
    }
}

/// Each line of the file has a serial, or a serial with its signer and signature, so damage to one costs no other.
fn read(path: &Path) -> (BTreeSet<Serial>, Vec<Revocation>) {
    let bytes = fs::read(path).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let record = |line: &str| {
        let mut words = line.split(' ');
        let serial = words.next()?.parse().ok()?;
        let mut decode = || Some(BASE64_STANDARD.decode(words.next()?).ok()?.into());
        Some(Revocation { serial, signer: decode()?, signature: decode()? })
    };
    let serials = text.lines().filter_map(|line| line.parse().ok());
    (serials.collect(), text.lines().filter_map(record).collect())
}

/// Each begins its own line, in case the last write was torn.
fn lines(serials: &BTreeSet<Serial>, records: &[Revocation]) -> String {
    let records = records.iter().map(|Revocation { serial, signer, signature }| {
        let [signer, signature] = [signer, signature].map(|it| BASE64_STANDARD.encode(it));
        format!("\n{serial} {signer} {signature}")
    });
    records.chain(serials.iter().map(|serial| format!("\n{serial}"))).collect()
}

fn append(path: &Path, text: &str) -> io::Result<()> {
    let mut file = File::options().append(true).create(true).open(path)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    File::open(path.parent().unwrap_or(path))?.sync_all()
}
