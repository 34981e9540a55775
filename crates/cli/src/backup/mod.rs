//! `backup create`, `verify` and `get`.

mod get;

use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, bail};
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;
use tidewater_backup::{Manifest, Progress};
use tidewater_client::{Client, ClusterFile, Error, FsError};
use tidewater_protocol::Role;

use crate::exit::{Exit, complain};
use crate::options::Options;
use crate::output::{self, count};
use crate::process::stop_signal;
use crate::times::rfc3339;

const REDRAW_EVERY: Duration = Duration::from_millis(200);

/// Without a terminal, progress is a line on stderr after so many of those.
const REDRAWS_PER_LINE: u32 = 50;

/// How long a command that has found no room waits to learn why. A guess.
const EXPLAINING_TIMEOUT: Duration = Duration::from_secs(1);

/// Copy the metadata of one instant to this machine, and get that instant's files back even if they are purged
///
/// The bytes stay on the storage nodes, which must have `keep_erased` in their own files in at least one region.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater backup create /vault/monday\n  \
                        tidewater backup get /vault/monday /projects --to /recovered")]
pub struct Backup {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a backup to a new local directory, or go on with one that was interrupted. It needs `admin`
    ///
    /// It waits until every file is in a region that keeps erased blocks, for as long as copying makes progress.
    /// If any is not, it names those and exits with 1. The backup then serves for the other files.
    #[command(after_help = "Example:\n  tidewater backup create /vault/$(date +%F)")]
    Create {
        dir: PathBuf,
        #[command(flatten)]
        format: Format,
    },
    /// Read all of a backup, and exit with 1 if it is unfinished, damaged or past its time, or leaves a file unprotected. It needs no cluster
    #[command(after_help = "Example:\n  tidewater backup verify /vault/monday")]
    Verify {
        dir: PathBuf,
        #[command(flatten)]
        format: Format,
    },
    Get(get::Get),
}

#[derive(clap::Args)]
struct Format {
    /// Print {"instant", "good_until", "regions", "files", "snapshots", "bytes", "unprotected": [{"path", "why"}]}
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Summary<'a> {
    instant: String,
    /// Unless no region keeps erased blocks.
    good_until: Option<String>,
    /// Those that each have all of its bytes.
    regions: Vec<&'a str>,
    #[serde(skip)]
    keepers: Vec<&'a str>,
    files: u64,
    snapshots: Vec<String>,
    bytes: u64,
}

impl Backup {
    pub async fn run(self, options: &Options) -> Result<()> {
        match self.action {
            Action::Create { dir, format } => {
                require_admin(&options.cluster_file()?)?;
                let (client, progress) = (options.reader().await?, Arc::default());
                let backup = tokio::select! {
                    backup = tidewater_backup::create(&client, &dir, &progress) => backup?,
                    exit = stop_signal()? => bail!(exit),
                    never = show(&progress) => never?,
                };
                if progress.is_resumed.load(Relaxed) {
                    eprintln!("this has finished an interrupted backup, at that one's instant");
                }
                format.report(&backup)
            }
            Action::Verify { dir, format } => {
                let backup = tidewater_backup::Backup::open(&dir)?;
                let (parts, bar) = (backup.verify(), bar()?);
                bar.set_length(parts.len() as u64);
                let errors = parts.inspect(|_| bar.inc(1)).filter_map(Result::err);
                let damaged = errors.inspect(|error| bar.suspend(|| complain(error))).count();
                drop(bar);
                if damaged > 0 {
                    bail!(Exit::no(format!("the backup in {} is damaged", dir.display())));
                }
                format.report(&backup)?;
                match backup.manifest.plan.good_until() {
                    Some(end) if i128::from(end.0) <= jiff::Timestamp::now().as_nanosecond() => {
                        bail!(Exit::no(
                            "its time has passed, so the storage nodes may have given up its blocks"
                        ))
                    }
                    _ => Ok(()),
                }
            }
            Action::Get(command) => command.run(options).await,
        }
    }
}

fn require_admin(file: &ClusterFile) -> Result<()> {
    match file.role()? {
        Role::Admin | Role::Meta(_) => Ok(()),
        _ => Err(anyhow::Error::from(Error::Forbidden).context("a backup needs `admin`")),
    }
}

fn bar() -> Result<ProgressBar> {
    let style = ProgressStyle::with_template("{wide_bar} {percent}% {msg} {eta} left")?;
    Ok(ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear))
}

/// Never ends well.
async fn show<T>(progress: &Progress) -> Result<T> {
    let bar = bar()?;
    loop {
        for _ in 0..REDRAWS_PER_LINE {
            tokio::time::sleep(REDRAW_EVERY).await;
            bar.set_length(progress.steps.load(Relaxed));
            bar.set_position(progress.done.load(Relaxed));
            bar.set_message(match progress.awaited.load(Relaxed) {
                0 => count(progress.files.load(Relaxed) as usize, "file"),
                awaited => format!("waiting for {} to be copied", count(awaited as usize, "file")),
            });
        }
        if bar.is_hidden() {
            let percent = output::percent(bar.position(), progress.steps.load(Relaxed));
            // If stderr is closed, nobody wants to know.
            _ = writeln!(io::stderr(), "so far: {percent}%, {}", bar.message());
        }
    }
}

impl Format {
    /// Says what a finished backup holds, and fails unless that is everything.
    fn report(&self, backup: &tidewater_backup::Backup) -> Result<()> {
        let Manifest { plan, deleted_snapshots, other_regions, .. } = &backup.manifest;
        let summary = Summary {
            instant: rfc3339(plan.date),
            good_until: plan.good_until().map(rfc3339),
            regions: backup.manifest.regions().map(|it| plan.map.region_name(it)).collect(),
            keepers: plan.keepers.keys().map(|&region| plan.map.region_name(region)).collect(),
            files: backup.manifest.files,
            snapshots: plan.snapshots.iter().map(|it| it.name.to_string()).collect(),
            bytes: backup.manifest.table_bytes,
        };
        for name in deleted_snapshots {
            eprintln!(
                "{}",
                output::tame(&format!("the snapshot {name} was deleted before it was read"))
            );
        }
        // Every one of a billion files may be unprotected.
        let (mut stdout, mut unprotected) = (BufWriter::new(io::stdout().lock()), 0);
        if self.json {
            let fields = serde_json::to_string(&summary)?;
            write!(stdout, "{},\"unprotected\":[", fields.trim_end_matches('}'))?;
        }
        for (path, why) in backup.unprotected() {
            let (path, why) = (String::from_utf8_lossy(&path), format!("{why:#}"));
            if self.json {
                let comma = if unprotected == 0 { "" } else { "," };
                write!(stdout, "{comma}\n{}", serde_json::json!({"path": path, "why": why}))?;
            } else {
                writeln!(stdout, "{}", output::tame(&format!("not protected: {path}: {why}")))?;
            }
            unprotected += 1;
        }
        let is_whole = backup.manifest.is_whole();
        match self.json {
            true => writeln!(stdout, "]}}")?,
            false if is_whole => writeln!(stdout, "{summary}")?,
            false => {}
        }
        stdout.flush()?;
        if !is_whole {
            let lack = format!("the backup does not protect {}", count(unprotected, "file"));
            bail!(Exit::no([&[lack][..], other_regions].concat().join("; ")));
        }
        Ok(())
    }
}

impl std::fmt::Display for Summary<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (files, snapshots) = (count(self.files as usize, "file"), self.snapshots.len());
        let (snapshots, size) = (count(snapshots, "snapshot"), ByteSize(self.bytes));
        writeln!(f, "The backup of {} has {files} and {snapshots}, in {size}.", self.instant)?;
        match &self.good_until {
            Some(end) if self.regions.is_empty() => {
                let all = self.keepers.join(" and ");
                write!(
                    f,
                    "It is good until {end}, by the storage nodes of {all} together: no one region is known to have all of it."
                )
            }
            Some(end) => {
                let each = self.regions.join(", ");
                write!(f, "It is good until {end}, by the storage nodes of {each}.")
            }
            None => write!(f, "It holds all of their bytes itself."),
        }
    }
}

/// Says why, if a command has found no room in a region that keeps erased blocks. Removing files makes none there.
pub async fn explain_lack_of_room(client: &Client, outcome: Result<()>) -> Result<()> {
    let Err(error) = outcome else { return Ok(()) };
    if error.downcast_ref::<Error>().is_some_and(|it| it.is(FsError::NoSpace))
        && let Ok(health) = client.with_timeout(EXPLAINING_TIMEOUT).space().await
        && health.kept_bytes > 0
    {
        let kept = ByteSize(health.kept_bytes);
        return Err(
            error.context(format!("{kept} of erased blocks are kept for backups (`keep_erased`)"))
        );
    }
    Err(error)
}
