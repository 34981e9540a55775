//! What the program does under the name `mount.tidewater`, which `mount` runs for a line of fstab:
//! it starts `tidewater mount` in the background, and returns once that serves.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use clap::Parser;

use crate::exit::Exit;

/// The exit code by which a helper tells `mount` that it failed.
const MOUNT_FAILURE: u8 = 32;

/// Options that are meant for `mount` itself, or that ask for what is so anyway.
const IGNORED: [&str; 16] = [
    "rw",
    "defaults",
    "auto",
    "noauto",
    "nofail",
    "_netdev",
    "user",
    "users",
    "nouser",
    "exec",
    "nosuid",
    "nodev",
    "async",
    "noatime",
    "nodiratime",
    "relatime",
];

#[derive(Parser)]
#[command(name = "mount.tidewater")]
pub struct Helper {
    /// The cluster file
    cluster: PathBuf,
    /// Where to mount it
    dir: PathBuf,
    /// region=NAME, timeout=30s, spool=DIR, cache=TIME, cache-all, cache-dir=DIR, cache-size=100GiB, wait-for-primary=TIME, locks=local, metrics=ADDRESS, snapshot=NAME, log=FILE, ro, noexec, allow_other, noprefetch
    #[arg(short, value_delimiter = ',')]
    options: Vec<String>,
    /// Ignore unknown options
    #[arg(short)]
    sloppy: bool,
    /// Only check the options
    #[arg(short)]
    fake: bool,
    #[arg(short = 'n', short_alias = 'v', hide = true, action = clap::ArgAction::Count)]
    _quiet_or_verbose: u8,
}

impl Helper {
    /// The helper's arguments, if the program was run by that name.
    pub fn invoked() -> Option<Helper> {
        let program = std::env::args_os().next()?;
        Path::new(&program).ends_with("mount.tidewater").then(Helper::parse)
    }

    pub fn run(self) -> Result<()> {
        let mut command = self.command()?;
        if self.fake {
            return Ok(());
        }
        let mut mount = command.spawn()?;
        let stdout = mount.stdout.take().context("the mount has no stdout")?;
        if BufReader::new(stdout).lines().next().is_some() {
            return Ok(());
        }
        let complaint = String::from_utf8_lossy(&mount.wait_with_output()?.stderr).into_owned();
        let complaint = complaint.trim().rsplit("tidewater: ").next().filter(|it| !it.is_empty());
        Err(Exit(MOUNT_FAILURE, complaint.unwrap_or("cannot mount: see the log").into()).into())
    }

    fn command(&self) -> Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg0("tidewater").arg("mount").arg(std::path::absolute(&self.dir)?);
        command.arg("--cluster").arg(std::path::absolute(&self.cluster)?);
        command.current_dir("/").process_group(0);
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        for option in &self.options {
            match option.split_once('=').unwrap_or((option, "")) {
                ("region" | "timeout" | "spool" | "locks" | "metrics" | "snapshot", _) => {
                    command.arg(format!("--{option}"))
                }
                ("cache" | "cache-all" | "cache-dir" | "cache-size", _) => {
                    command.arg(format!("--{option}"))
                }
                ("wait-for-primary", _) => command.arg(format!("--{option}")),
                ("log", file) => command.stderr(open_log(file)?),
                ("ro", _) => command.arg("--read-only"),
                ("noexec", _) => command.arg("--no-exec"),
                ("noprefetch", _) => command.arg("--no-prefetch"),
                ("allow_other", _) => command.arg("--allow-other"),
                (name, _) if self.sloppy || name.starts_with("x-") || IGNORED.contains(&name) => {
                    continue;
                }
                _ => return Err(Exit(MOUNT_FAILURE, format!("unknown option {option}")).into()),
            };
        }
        Ok(command)
    }
}

fn open_log(file: &str) -> Result<File> {
    File::options()
        .create(true)
        .append(true)
        .mode(0o600)
        .open(file)
        .with_context(|| format!("log {file}"))
}
