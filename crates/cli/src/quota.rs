//! `quota`.

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bytesize::ByteSize;
use serde::Serialize;
use tidewater_client::{Client, Error, FsError, Id, Quotas, ROOM_ANSWER_LIFE};
use tidewater_protocol::RpcError;
use tidewater_protocol::quota::{self, PurgeScope, QuotaChange};
use tokio::time::{Instant, sleep, sleep_until};

use crate::options::Options;
use crate::output::{self, Sizes};

/// The shortest and the longest pause between looks at a count that is under way.
const MIN_PAUSE: Duration = Duration::from_millis(50);
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// Limit what a directory may hold, and show who uses how much
///
/// A quota counts the lengths of the files below its directory, and of those that snapshots keep after their removal.
/// History counts only while a region is over 85% full, and no write erases any.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater quota set /teams/vision --bytes 10TB\n  \
                        tidewater quota list -h")]
pub struct Quota {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Give a directory a quota, or change a limit. Only an admin may. It returns once all that is there is counted
    #[command(
        after_help = "Example:\n  tidewater quota set /teams/vision --bytes 10TB --files 5000000"
    )]
    Set {
        path: PathBuf,
        /// As in 500GiB or 10TB, or `none`
        #[arg(long, value_name = "SIZE", value_parser = parse_bytes)]
        bytes: Option<u64>,
        /// How many files and directories, or `none`
        #[arg(long, value_name = "N", value_parser = parse_files)]
        files: Option<u64>,
    },
    /// Take a directory's quota away. Only an admin may
    #[command(after_help = "Example:\n  tidewater quota remove /teams/vision")]
    Remove { path: PathBuf },
    /// List the quotas whose directories you could find, with what each holds
    #[command(disable_help_flag = true, after_help = "Example:\n  tidewater quota list -h")]
    List {
        /// Print [{"path", "bytes", "max_bytes", "files", "max_files", "history_bytes", "snapshot_bytes", "counting"}]
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        sizes: Sizes,
    },
    /// Show what each user owns in the whole tree, most first. Only root sees others
    #[command(disable_help_flag = true, after_help = "Example:\n  tidewater quota users -h")]
    Users {
        /// Print [{"uid", "bytes", "files", "history_bytes", "counting"}]
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        sizes: Sizes,
    },
    /// Erase for good the removed, replaced and unfinished versions of your files, to have their room now
    ///
    /// That takes your own `user` credential, or an admin's. A `host` credential, or one for root, could name anybody, and is refused.
    #[command(after_help = "Examples:\n  tidewater quota purge /teams/vision\n  \
                            tidewater quota purge / --user alice")]
    Purge {
        /// A directory that has a quota, or / for the whole tree
        path: PathBuf,
        /// Those of this user's files instead. Only an admin may
        #[arg(long, value_parser = crate::accounts::uid)]
        user: Option<u32>,
        /// Those of everybody's files. Only an admin may
        #[arg(long, conflicts_with = "user")]
        all_users: bool,
    },
}

fn parse_bytes(text: &str) -> Result<u64, String> {
    match text {
        "none" => Ok(u64::MAX),
        // The parser saturates.
        _ => match text.parse::<ByteSize>()?.0 {
            u64::MAX => Err("that is too large".into()),
            bytes => Ok(bytes),
        },
    }
}

fn parse_files(text: &str) -> Result<u64, std::num::ParseIntError> {
    if text == "none" { Ok(u64::MAX) } else { text.parse() }
}

#[derive(Serialize)]
struct QuotaRow {
    path: String,
    bytes: u64,
    max_bytes: Option<u64>,
    files: u64,
    max_files: Option<u64>,
    history_bytes: u64,
    snapshot_bytes: u64,
    counting: bool,
}

#[derive(Serialize)]
struct UserRow {
    uid: u32,
    bytes: u64,
    files: u64,
    history_bytes: u64,
    counting: bool,
}

impl Quota {
    pub async fn run(self, options: &Options) -> Result<()> {
        let named = |path: &Path| path.display().to_string();
        match self.action {
            Action::Set { path, bytes, files } => {
                let change = QuotaChange::Set { bytes, files };
                set(&options.writer().await?, &path, change).await.with_context(|| named(&path))
            }
            Action::Remove { path } => {
                let client = options.writer().await?;
                let removed = Quotas::of(&client).change(&path, QuotaChange::Remove).await;
                removed.map(drop).with_context(|| named(&path))
            }
            Action::List { json, sizes } => list(&options.reader().await?, json, sizes).await,
            Action::Users { json, sizes } => users(&options.reader().await?, json, sizes).await,
            Action::Purge { path, user, all_users } => {
                let client = options.writer().await?;
                let owner = (!all_users).then(|| user.unwrap_or(client.user().uid));
                purge(&client, &path, owner).await.with_context(|| named(&path))
            }
        }
    }
}

async fn set(client: &Client, path: &Path, change: QuotaChange) -> Result<()> {
    let quotas = Quotas::of(client);
    let (dir, began) = (quotas.change(path, change).await?, Instant::now());
    let mut has_spoken = !std::io::stderr().is_terminal();
    loop {
        let list = quotas.list().await.context("the quota is set, and is being counted")?;
        if !list.iter().any(|it| it.dir == dir && it.is_counting) {
            break;
        } else if began.elapsed() > MAX_PAUSE && !std::mem::replace(&mut has_spoken, true) {
            eprintln!(
                "The quota is set. Counting what is there, which goes on if you interrupt this."
            );
        }
        sleep((began.elapsed() / 4).clamp(MIN_PAUSE, MAX_PAUSE)).await;
    }
    // By then mounts have heard of it, and fail a `write` and not only its close.
    sleep_until(began + ROOM_ANSWER_LIFE).await;
    Ok(())
}

async fn list(client: &Client, json: bool, sizes: Sizes) -> Result<()> {
    let rows: Vec<_> = Quotas::of(client).list().await?.into_iter().map(QuotaRow::of).collect();
    if json {
        return output::json(&rows);
    }
    let cells = rows.into_iter().map(|row| {
        [
            if row.counting { format!("{} (counting)", row.path) } else { row.path },
            sizes.show(row.bytes),
            output::or_dash(row.max_bytes.map(|it| sizes.show(it))),
            row.files.to_string(),
            output::or_dash(row.max_files),
            sizes.show(row.history_bytes),
            sizes.show(row.snapshot_bytes),
        ]
    });
    output::table(["PATH", "BYTES", "LIMIT", "FILES", "LIMIT", "IN HISTORY", "IN SNAPSHOTS"], cells)
}

async fn users(client: &Client, json: bool, sizes: Sizes) -> Result<()> {
    let all = Quotas::of(client).owners().await?;
    let row = |(uid, usage): (u32, quota::Usage)| UserRow {
        uid,
        bytes: usage.charged().bytes,
        files: usage.files,
        history_bytes: usage.history_bytes,
        counting: all.is_counting,
    };
    let mut rows: Vec<_> = all.owners.into_iter().map(row).collect();
    rows.sort_by_key(|row| std::cmp::Reverse(row.bytes));
    if all.is_counting {
        eprintln!("tidewater: these are too low: what an earlier release stored is being counted");
    }
    if json {
        return output::json(&rows);
    }
    let cells = rows.into_iter().map(|UserRow { uid, bytes, files, history_bytes, .. }| {
        [uid.to_string(), sizes.show(bytes), files.to_string(), sizes.show(history_bytes)]
    });
    output::table(["UID", "BYTES", "FILES", "IN HISTORY"], cells)
}

async fn purge(client: &Client, path: &Path, owner: Option<u32>) -> Result<()> {
    let (quotas, began) = (Quotas::of(client), Instant::now());
    let scope = async {
        client.sync().await?;
        let Id::Directory(dir) = client.stat(path).await?.id else {
            return Err(Error::from(FsError::NotDirectory));
        };
        Ok(match dir {
            tidewater_client::DirId::ROOT => Some(PurgeScope::Everywhere),
            _ => quotas
                .list()
                .await?
                .iter()
                .any(|it| it.dir == dir)
                .then_some(PurgeScope::Quota(dir)),
        })
    };
    let scope = scope.await.map_err(Error::before_write)?;
    let scope = scope.ok_or(Error::from(FsError::Invalid)).context("it has no quota of its own")?;
    // A directory that has just been moved out must not be reached.
    let is_counting = |it: &quota::Quota| scope == PurgeScope::Quota(it.dir) && it.is_counting;
    while quotas.list().await.map_err(Error::before_write)?.iter().any(is_counting) {
        sleep(MAX_PAUSE).await;
    }
    // What is removed while this runs was not meant.
    let ended_by = client.seen();
    loop {
        match quotas.purge(scope, owner, ended_by).await? {
            0 => return Ok(()),
            _ if began.elapsed() < client.timeout() => sleep(MAX_PAUSE).await,
            kept => {
                let kept = output::count(kept as usize, "version");
                let why = "they are open, their replacements are being copied, or a snapshot is being built";
                let later = anyhow!(Error::RetryLater(RpcError::NotReplicated));
                return Err(later.context(format!("up to {kept} must stay while {why}")));
            }
        }
    }
}

impl QuotaRow {
    fn of(quota::Quota { path, limits, usage, is_counting, .. }: quota::Quota) -> QuotaRow {
        let names: Vec<_> = path.iter().map(ToString::to_string).collect();
        let limit = |it: u64| Some(it).filter(|&it| it < u64::MAX);
        QuotaRow {
            path: format!("/{}", names.join("/")),
            bytes: usage.charged().bytes,
            max_bytes: limit(limits.bytes),
            files: usage.charged().files,
            max_files: limit(limits.files),
            history_bytes: usage.history_bytes,
            snapshot_bytes: usage.snapshot_bytes,
            counting: is_counting,
        }
    }
}
