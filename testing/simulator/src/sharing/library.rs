//! The steps, through the client library.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tidewater_client::{Client, Error, FileLock, FsError, Onto, Result, Version};
use tidewater_protocol::Entry;
use tidewater_protocol::lease::TERM;
use tokio::time::{Instant, timeout};

use super::{Ending, Line, Way};

/// A client waits for a lock long enough to outlast a holder that has fallen silent.
const LOCK_TIMEOUT: Duration = TERM.saturating_mul(2);

/// Makes `dir`. If `is_spread`, its files are made in another directory and moved in, so that their
/// locks are likely to be on another shard, and saves take transactions.
pub async fn set_up(client: &Client, dir: &str, is_spread: bool) -> Result<()> {
    let nursery = format!("{dir}/nursery");
    client.make_dir_all(nursery.as_str(), 0o777).await?;
    for way in [Way::Append, Way::Lock, Way::Follow] {
        client.put(way.path(if is_spread { &nursery } else { dir }), "").await?;
        if is_spread {
            client.rename(way.path(&nursery), way.path(dir)).await?;
        }
    }
    Ok(())
}

/// Reads the file of `way`.
pub async fn read(client: &Client, dir: &str, way: Way) -> Ending {
    match client.get(way.path(dir)).await {
        Ok(bytes) => Ending::of_read(&bytes),
        Err(Error::RetryLater(_)) => Ending::Failed,
        Err(error) if way == Way::Claim && error.is(FsError::NotFound) => Ending::Missing,
        Err(error) => Ending::Wrong(error.to_string()),
    }
}

/// Adds `line` to the file of `way`, and also says when it held a lock or a claim. It runs
/// `before_save` when it has all that it needs for the save.
pub async fn add(
    client: &Client,
    dir: &str,
    way: Way,
    line: Line,
    before_save: impl Future<Output = ()>,
) -> (Ending, Option<Range<Instant>>) {
    let (path, mut held) = (&way.path(dir), None);
    let save = async |onto, lock: Option<&FileLock>, old: Bytes| {
        let mut writer = client.writer(path, onto).await?;
        lock.map(|lock| writer.set_lock(lock));
        writer.write(old).await?;
        writer.write(line.text()).await?;
        before_save.await;
        match writer.save().await {
            Err(Error::OutcomeUnknown(_)) if line.number.is_multiple_of(2) => writer.save().await,
            saved => saved,
        }
    };
    let saved = async {
        match way {
            Way::Append => {
                let version = version(client, path).await?;
                save(Onto::Append(Some(version)), None, Bytes::new()).await
            }
            Way::Follow if line.number.is_multiple_of(3) => {
                save(Onto::Extend(version(client, path).await?), None, Bytes::new()).await
            }
            Way::Follow => {
                let (version, old) = version_and_bytes(client, path).await?;
                save(Onto::Follow(version), None, old).await
            }
            Way::Lock => {
                let locking = client.lock(version(client, path).await?.inode);
                let lock = timeout(LOCK_TIMEOUT, locking).await.map_err(|_| FsError::Locked)?;
                let (lock, since) = (lock.map_err(not_saved)?, Instant::now());
                // Nothing but the lock keeps this save from undoing another.
                let saved = match version_and_bytes(client, path).await {
                    Ok((_, old)) => save(Onto::Overwrite, Some(&lock), old).await,
                    Err(error) => Err(error),
                };
                held = Some(since..Instant::now());
                drop(lock.unlock().await);
                saved
            }
            Way::Claim => {
                let (claim, since) =
                    (client.claim(path, 0o644).await.map_err(not_saved)?, Instant::now());
                let saved = save(Onto::Follow(claim.version()), None, Bytes::new()).await;
                held = Some(since..Instant::now());
                saved
            }
        }
    };
    let ending = match (saved.await, way) {
        (Ok(_), _) => Ending::Saved(line),
        (Err(Error::OutcomeUnknown(_)), _) => Ending::Unknown(line),
        (Err(Error::FsError(FsError::Exists, _)), Way::Claim) => Ending::Exists,
        (Err(Error::FsError(FsError::Outdated, _)), Way::Follow | Way::Claim)
        | (Err(Error::FsError(FsError::Locked | FsError::LeaseLost, _)), Way::Lock)
        | (Err(Error::FsError(FsError::NoSpace | FsError::Fenced, _)), _)
        | (Err(Error::Refused(_) | Error::RetryLater(_)), _) => Ending::Failed,
        (Err(error), _) => Ending::Wrong(error.to_string()),
    };
    (ending, held)
}

/// Whatever became of a request for a lease, the line was not saved.
fn not_saved(error: Error) -> Error {
    if let Error::OutcomeUnknown(failure) = error { Error::Refused(failure) } else { error }
}

async fn version(client: &Client, path: &str) -> Result<Version> {
    match client.lookup(path).await?.value.entry {
        Entry::File(file) => Ok(file.version()),
        Entry::Directory(_) => Err(FsError::IsDirectory.into()),
    }
}

async fn version_and_bytes(client: &Client, path: &str) -> Result<(Version, Bytes)> {
    let found = client.lookup(path).await?;
    let Entry::File(file) = &found.value.entry else { return Err(FsError::IsDirectory.into()) };
    let version = file.version();
    Ok((version, client.open_found(found).await?.read_to_end().await?))
}
