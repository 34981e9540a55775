//! Processes that outlive the command which started them.

use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;

/// How many lines of its log explain why a process has ended.
const LAST_LINES: usize = 8;

/// A thread that is inside a slow call to the disk stops only when that returns.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(1);

/// One named process of a cluster, which may or may not be running.
///
/// It is remembered by its pid *and* its start time, because the pid may by now be someone else's.
pub struct Process {
    pid_file: PathBuf,
    pub log_file: PathBuf,
}

impl Process {
    pub fn new(dir: &Path, name: &str) -> Process {
        let pid_file = dir.join(format!("run/{name}.pid"));
        Process { pid_file, log_file: dir.join(format!("logs/{name}.log")) }
    }

    /// The names of all that have been started, whether or not they are still part of the cluster.
    pub fn names(dir: &Path) -> Vec<String> {
        let files = fs::read_dir(dir.join("run")).into_iter().flatten().flatten();
        files
            .filter_map(|file| Some(file.file_name().to_str()?.strip_suffix(".pid")?.into()))
            .collect()
    }

    pub fn pid(&self) -> Option<u32> {
        let remembered = fs::read_to_string(&self.pid_file).ok()?;
        let pid = remembered.split(' ').next()?.parse().ok()?;
        (identify(pid)? == remembered).then_some(pid)
    }

    /// Starts `command`, unless the process is running. Returns whether it did.
    pub fn start(&self, command: &mut Command) -> Result<bool> {
        let append = |path: &Path| {
            tidewater_deploy::create_private_dir(&path.with_file_name(""))?;
            File::options().create(true).append(true).mode(0o600).open(path)
        };
        let lock = append(&self.pid_file)?;
        lock.lock()?;
        if self.pid().is_some() {
            return Ok(false);
        }
        let log = append(&self.log_file)?;
        // In a group of its own, it does not get the Ctrl-C that is meant for its starter.
        command.process_group(0).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child =
            command.spawn().with_context(|| format!("cannot run {:?}", command.as_std()))?;
        fs::write(&self.pid_file, child.id().and_then(identify).unwrap_or_default())?;
        Ok(true)
    }

    /// Sends a signal if the process is running. A process that is paused has stopped on return.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        let Some(pid) = self.pid().and_then(|pid| Pid::from_raw(pid as i32)) else { return Ok(()) };
        match kill_process(pid, signal) {
            Err(rustix::io::Errno::SRCH) => return Ok(()),
            sent => sent?,
        }
        // One thread takes the signal, and until it gets a core the others go on answering.
        let give_up = Instant::now() + PAUSE_TIMEOUT;
        while signal == Signal::STOP && has_running_thread(pid) && Instant::now() < give_up {
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    /// The end of its log, for an error message.
    pub fn last_words(&self) -> String {
        let log = fs::read(&self.log_file).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        let last = lines[lines.len().saturating_sub(LAST_LINES)..].join("\n");
        format!("{} ends with:\n{last}", self.log_file.display())
    }
}

fn has_running_thread(pid: Pid) -> bool {
    let threads = fs::read_dir(format!("/proc/{}/task", pid.as_raw_pid())).into_iter().flatten();
    let mut stats = threads.flatten().flat_map(|it| fs::read_to_string(it.path().join("stat")));
    stats.any(|stat| {
        stat.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with(['R', 'S', 'D']))
    })
}

/// The pid and start time of a process, for as long as it may hold files or ports.
fn identify(pid: u32) -> Option<String> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // These are fields 3, 20 and 22 in proc_pid_stat(5). The second may hold any character.
    let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let (state, threads, started) = (*fields.first()?, *fields.get(17)?, fields.get(19)?);
    let has_ended = matches!(state, "Z" | "X") && matches!(threads, "0" | "1");
    (!has_ended).then(|| format!("{pid} {started}\n"))
}
