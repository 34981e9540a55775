//! Makes a call through the real client, and puts its result in the words of a history.

use std::time::Duration;

use futures::future::join_all;
use tidewater_client::{Client, Error, Result};
use tidewater_protocol::node::ReadClock;
use tidewater_protocol::read::Listed;
use tidewater_protocol::{self as protocol, FsError, NodeKind, Time};

use crate::history::{Answer, Data, Kind, Op, Outcome, Stat};

/// Enough to connect to a node in another region and ask it.
const CLOCK_TIMEOUT: Duration = Duration::from_millis(1500);

/// Makes one call. Nothing if it is a write that was told of an overload, which its caller must judge.
///
/// # Panics
/// If the client's credential or configuration is wrong, which no history can express.
pub async fn perform(client: &Client, op: &Op) -> Option<Outcome> {
    let began = tokio::time::Instant::now();
    Some(match ask(client, op).await {
        Ok((time, answer)) => Outcome::Answered(time, Ok(answer)),
        // The tree has no say in that, so to the model it is a write that was not taken.
        Err(Error::FsError(FsError::NoSpace, _)) if needs_blocks(op) => Outcome::Refused,
        Err(Error::FsError(no, time)) => Outcome::Answered(time, Err(no)),
        Err(Error::Refused(_)) if op.is_write() => Outcome::Refused,
        Err(Error::RetryLater(protocol::RpcError::Busy)) if op.is_write() => return None,
        Err(Error::OutcomeUnknown(_)) if op.is_write() => Outcome::Unknown,
        Err(Error::RetryLater(_)) if !op.is_write() => Outcome::RetryLater,
        Err(Error::InstantLost | Error::CursorLost(_))
            if matches!(op, Op::List { .. }) && began.elapsed() >= client.map().retention =>
        {
            Outcome::RetryLater
        }
        Err(error) => panic!("{op} ended in: {error}"),
    })
}

fn needs_blocks(op: &Op) -> bool {
    matches!(op, Op::Save { data, .. } if data.size > protocol::MAX_INLINE_BYTES as u64)
}

async fn ask(client: &Client, op: &Op) -> Result<(Time, Answer)> {
    let applied_at = match op {
        Op::Stat { path } => {
            let stat = client.lstat(path).await?;
            return Ok((stat.as_of, Answer::Stat(timeless(stat))));
        }
        Op::Get { path } => {
            let mut file = client.open(path).await?;
            let data = match file.read_to_end().await {
                Err(Error::RetryLater(protocol::RpcError::Purged))
                    if !has_expired(client, path, file.stat()).await? =>
                {
                    return Err(FsError::NotFound.into());
                }
                bytes => Data::recognise(&bytes?),
            };
            return Ok((file.stat().as_of, Answer::Data(data)));
        }
        Op::List { path, recursive: false } => {
            let listing = client.list(path).await?;
            let entries =
                listing.entries.iter().map(|(name, listed)| entry(name.as_bytes(), listed));
            return Ok((listing.time, Answer::Listing(entries.collect())));
        }
        Op::List { path, recursive: true } => {
            let tree = client.list_tree(path).await?;
            let entries = tree.value.iter().map(|it| entry(&it.path, &it.listed));
            return Ok((tree.time, Answer::Listing(entries.collect())));
        }
        Op::Save { path, data, mode, replace } => {
            let mut file = client.create(path).await?;
            file.set_mode(*mode).set_replace(*replace).write(data.bytes()).await?;
            let abandoned = file.id().born() + client.map().care.abandon_after;
            match file.close().await {
                // A file may be refused once it has been open for too long. Sooner than that,
                // the model accepts no such answer.
                Err(Error::FsError(FsError::Fenced, time))
                    if time > abandoned || has_passed(client, abandoned).await =>
                {
                    return Err(Error::Refused(protocol::RpcError::Expired));
                }
                saved => saved?.time,
            }
        }
        Op::Symlink { path, target } => client.symlink(target, path).await?.time,
        Op::Remove { path } => client.remove(path).await?,
        Op::MakeDir { path, mode } => client.make_dir(path, *mode).await?.time,
        Op::RemoveDir { path } => client.remove_dir(path).await?,
        Op::Move { from, to, replace: true } => client.rename(from, to).await?,
        Op::Move { from, to, replace: false } => client.rename_no_replace(from, to).await?,
        Op::Change { path, change } => client.lchange(path, *change).await?,
        Op::Restore { path } => client.restore(path).await?.time,
        Op::RestoreInPlace { path } => client.restore_in_place(path).await?.time,
    };
    Ok((applied_at, Answer::Done))
}

/// Whether any node's clock has passed `time`. An answer may not show that yet: a replica set that
/// comes back from an outage logs its first entries before it hears how far the others have counted.
/// The clock in a node's status will not do, since that estimate runs on through an outage.
async fn has_passed(client: &Client, time: Time) -> bool {
    let map = client.map();
    let nodes = map.nodes.iter().filter(|(_, node)| node.kind == NodeKind::Meta);
    let clocks = nodes.map(async |(&id, node)| {
        client.peers().node(id, &node.address).call_within(CLOCK_TIMEOUT, &ReadClock).await
    });
    join_all(clocks).await.into_iter().flatten().any(|clock| clock.time > time)
}

/// Whether the file that was `opened` has left `path`, and may have been purged since. A read that an
/// outage holds up for longer than the retention period is then told that its file is gone. That says
/// nothing of the path. Sooner than that, or of a file that is still there, the model accepts no such answer.
async fn has_expired(client: &Client, path: &str, opened: tidewater_client::Stat) -> Result<bool> {
    let is_due = has_passed(client, opened.as_of + client.map().retention).await;
    match client.lstat(path).await {
        Ok(now) => Ok(is_due && now.id != opened.id),
        Err(Error::FsError(..)) => Ok(is_due),
        Err(error) => Err(error),
    }
}

fn entry(path: &[u8], listed: &Listed) -> (String, Option<Stat>) {
    let stat = match *listed {
        Listed::Directory(_) => None,
        Listed::File(file) => Some(timeless(tidewater_client::Stat::of_file(file, Time::ZERO))),
    };
    (String::from_utf8_lossy(path).into(), stat)
}

fn timeless(stat: tidewater_client::Stat) -> Stat {
    let protocol::Access { mode, uid, gid } = stat.access;
    let kind = match stat.kind {
        protocol::Kind::Directory => Kind::Directory,
        protocol::Kind::File => Kind::File,
        protocol::Kind::Symlink => Kind::Symlink,
        protocol::Kind::Special(special) => panic!("no call in a history makes a {special:?}"),
    };
    let chosen = Stat::CHOSEN_MTIMES_NS;
    let chosen_mtime_ns = Some(stat.times.mtime_ns).filter(|mtime_ns| chosen.contains(mtime_ns));
    Stat { kind, size: stat.size, mode, uid, gid, chosen_mtime_ns }
}
