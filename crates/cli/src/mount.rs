//! `tidewater mount`.

use std::ffi::OsString;
use std::io::Write;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use futures::future::select;
use tidewater_client::Snapshots;
use tidewater_mount as mount;
use tokio::net::TcpListener;

use crate::cache::CacheOptions;
use crate::exit::Exit;
use crate::mount_metrics;
use crate::options::Options;
use crate::process::{block_on_threads, notify_main, notify_ready, outlive_hangups, stop_signal};

/// A mount shares its machine with the jobs, and the allocator keeps megabytes for each thread.
const MAX_THREADS: NonZeroUsize = NonZeroUsize::new(8).unwrap();

/// What may be older than this belongs in a snapshot, and a longer outage calls for a promotion.
const MAX_TIME: Duration = Duration::from_hours(24);

/// How often a mount tries for the address of the one that it has replaced. A guess.
const BIND_EVERY: Duration = Duration::from_millis(250);

/// Mount the cluster at a directory, until SIGTERM or umount
///
/// A close saves what was written, as the next version of the file. A killed writer's own files keep their last version.
/// Root's mount serves every user of the machine. Anyone else needs fusermount3.
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater --region west mount /mnt/tw &

In /etc/fstab, once /sbin/mount.tidewater is a link to this program:
  /etc/tidewater/host.toml  /mnt/tw  tidewater  region=west,log=/var/log/tw.log,_netdev  0 0")]
pub struct Mount {
    /// Where to mount it
    dir: PathBuf,
    /// A local directory for what has been written and not yet saved. A file that is written in order need not fit
    #[arg(long, value_name = "DIR", env = "TMPDIR", default_value = "/var/tmp")]
    spool: PathBuf,
    /// Mount only this snapshot, read-only. The kernel caches all of it, so a warm program asks nobody
    #[arg(long, value_name = "NAME", conflicts_with = "metrics")]
    snapshot: Option<OsString>,
    /// Let a name that existed up to this long ago, such as 1s, still lead where it led, for writes too. New files, listings and opens stay current
    #[arg(long, value_name = "TIME", value_parser = up_to_a_day, conflicts_with = "snapshot")]
    cache: Option<Duration>,
    /// Keep absences, listings and opens for the time of --cache too. It is for data sets and software
    #[arg(long, requires_all = ["cache", "read_only"])]
    cache_all: bool,
    /// Have writes wait this long, such as 30m, for the end of an outage, where they would get EROFS. Reads go on meanwhile
    #[arg(long, value_name = "TIME", value_parser = up_to_a_day, conflicts_with_all = ["snapshot", "read_only"])]
    wait_for_primary: Option<Duration>,
    /// Take the place of the mount that is there, at a moment when no process is in it. No job's call fails. It needs Linux 6.5
    #[arg(long, conflicts_with = "snapshot")]
    replace: bool,
    /// How long --replace waits for that moment. It then fails, and the old mount serves on
    #[arg(long, value_name = "TIME", value_parser = up_to_a_day, default_value = "1m", requires = "replace")]
    replace_timeout: Duration,
    /// Refuse every change
    #[arg(long)]
    read_only: bool,
    /// Refuse to run programs
    #[arg(long)]
    no_exec: bool,
    /// Let other users in. With one user's credential, they all act as that user
    #[arg(long)]
    allow_other: bool,
    /// Never read a caller's path from its memory. Each name in a path then costs a request
    #[arg(long)]
    no_prefetch: bool,
    /// Whom exclusive locks and O_EXCL exclude
    #[arg(long, value_enum, default_value_t = Locks::Cluster)]
    locks: Locks,
    /// Serve Prometheus metrics at http://ADDRESS/metrics
    #[arg(long, value_name = "ADDRESS")]
    metrics: Option<String>,
    #[command(flatten)]
    disk_cache: CacheOptions,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Locks {
    /// The processes of all mounts
    Cluster,
    /// Only the processes of this mount, which saves a request to the primary region
    Local,
}

impl Mount {
    pub fn run(self, options: &Options) -> Result<()> {
        let threads = std::thread::available_parallelism()?.min(MAX_THREADS);
        block_on_threads(Some(threads), self.serve(options))
    }

    async fn serve(self, options: &Options) -> Result<()> {
        let Mount {
            disk_cache,
            dir,
            spool,
            snapshot,
            cache,
            cache_all,
            wait_for_primary,
            replace,
            replace_timeout,
            read_only,
            no_exec,
            allow_other,
            no_prefetch,
            locks,
            metrics,
        } = self;
        let listener = match metrics {
            Some(address) => Some(listen(address, replace).await?),
            None => None,
        };
        let (role, client) = (options.cluster_file()?.role()?, options.reader().await?);
        disk_cache.apply(&client)?;
        let source = std::path::absolute(options.cluster_path()?)?.display().to_string();
        let how = mount::Options {
            source,
            role,
            spool,
            allow_other,
            read_only,
            no_exec,
            no_prefetch,
            local_locks: locks == Locks::Local,
            cache_time: cache.unwrap_or_default(),
            caches_all: cache_all,
            wait_for_primary: wait_for_primary.unwrap_or_default(),
            replaces: replace.then_some(replace_timeout),
        };
        let stop = stop_signal()?.map(drop).shared();
        // Other users' unsaved files must not go with the terminal of whoever mounted.
        outlive_hangups()?;
        let cannot_mount = |e| Exit::usage(format!("cannot mount {}: {e}", dir.display()));
        if let Some(name) = snapshot {
            let found = Snapshots::of(&client).find(name.as_encoded_bytes()).await;
            let found = found.with_context(|| format!("snapshot {}", name.display()))?;
            let mounted =
                mount::SnapshotMount::new(client, found, &dir, how).await.map_err(cannot_mount)?;
            announce(&dir, replace);
            return mounted.serve(stop).await.context("the mount failed");
        }
        let mounted = mount::Mount::new(client, &dir, how, stop.clone()).await;
        let mounted = mounted.map_err(cannot_mount)?;
        if let Some(listener) = listener {
            let (dir, stats) = (std::path::absolute(&dir)?, mounted.stats());
            let serving = async move { mount_metrics::serve(listener.await, dir, stats).await };
            tokio::spawn(select(Box::pin(serving), Box::pin(mounted.replaced())).map(drop));
        }
        announce(&dir, replace);
        mounted.serve(stop).await.context("the mount failed")
    }
}

/// A mount that `replaces` another gets the address once that has given it up.
async fn listen(address: String, replaces: bool) -> Result<impl Future<Output = TcpListener>> {
    let mut bound = match TcpListener::bind(&address).await {
        Err(error) if !(replaces && error.kind() == std::io::ErrorKind::AddrInUse) => {
            return Err(Exit::usage(format!("cannot listen at {address}: {error}")).into());
        }
        bound => bound,
    };
    Ok(async move {
        loop {
            if let Ok(listener) = bound {
                return listener;
            }
            tokio::time::sleep(BIND_EVERY).await;
            bound = TcpListener::bind(&address).await;
        }
    })
}

fn up_to_a_day(text: &str) -> Result<Duration, String> {
    match crate::times::duration(text) {
        Ok(time) if time <= MAX_TIME => Ok(time),
        _ => Err("expected a time of up to 24h, such as 250ms".into()),
    }
}

fn announce(dir: &Path, replaces: bool) {
    if replaces {
        notify_main();
    }
    // Whoever started it may be waiting for this line, or may have stopped listening.
    drop(writeln!(std::io::stdout(), "mounted at {}", dir.display()));
    notify_ready();
}
