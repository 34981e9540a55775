//! Real programs on real mounts. `scripts/test` installs the programs.
//!
//! Scripts run in the cluster's scratch directory, where `a` and `b` are two mounts of it.

mod afar;
mod cache;
mod close;
mod corpus;
mod faults;
mod large_files;
mod lifetime;
mod links;
mod locks;
mod logs;
mod mappings;
mod model;
mod names;
mod paths;
mod patience;
mod primary;
mod programs;
mod quotas;
mod replacement;
mod snapshots;
mod stalls;
mod users;
mod versions;
mod xattrs;

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process, kill_process_group};

use crate::harness::{Cluster, PROGRAM, TIMEOUT, search_path};

const ONE_REGION: &str = "--regions 1 --storage-nodes 6 --shards 8";

/// Some scripts make a hundred thousand calls, one after another.
const SCRIPT_TIMEOUT: Duration = Duration::from_secs(900);

/// What every shell script begins with.
const SHELL_PRELUDE: &str = r#"
set -eu
holds() { [ "$(cat "$1")" = "$(printf "$2")" ] || { echo "$1 holds: $(cat "$1")"; exit 1; }; }
absent() { [ ! -e "$1" ] || { echo "$1 exists"; exit 1; }; }
fails() {
  complaint=$1; shift
  if said=$("$@" 2>&1); then echo "succeeded: $*"; exit 1; fi
  case $said in *"$complaint"*) ;; *) echo "$*: $said"; exit 1;; esac
}
"#;

/// A cluster and its mounts, which are unmounted however the test ends.
struct Machine {
    mounts: Vec<Mount>,
    cluster: Cluster,
}

struct Mount {
    process: Child,
    dir: PathBuf,
}

impl Machine {
    /// One region, mounted twice.
    fn new() -> Machine {
        Machine::up(ONE_REGION, &["a", "b"])
    }

    /// Each mount is given as its directory, and then any options.
    fn up(options: &str, mounts: &[&str]) -> Machine {
        let mut machine = Machine { mounts: Vec::new(), cluster: Cluster::up(options) };
        fs::set_permissions(machine.cluster.local(""), fs::Permissions::from_mode(0o755)).unwrap();
        mounts.iter().for_each(|arguments| machine.mount(arguments));
        machine
    }

    fn mount(&mut self, arguments: &str) {
        let dir = self.cluster.local(arguments.split(' ').next().unwrap());
        drop(fs::create_dir(&dir));
        let mut command = self.cluster.command(&format!("mount {arguments}"));
        let log = self.cluster.local(&format!("tw/logs/mount-{}.log", self.mounts.len()));
        drop(fs::create_dir(self.cluster.local("unsaved")));
        command.env("TMPDIR", self.cluster.local("unsaved"));
        command.stdout(Stdio::piped()).stderr(File::create(log).unwrap());
        let mut process = command.spawn().unwrap();
        let stdout = BufReader::new(process.stdout.take().unwrap());
        self.mounts.push(Mount { process, dir });
        assert!(stdout.lines().next().is_some(), "cannot mount {arguments}");
    }

    /// Mounts `a` with `options` and with metrics, and returns a line of Python that names their `address`.
    fn mount_with_metrics(&mut self, options: &str) -> String {
        let free = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        self.mount(format!("a --metrics {free} {options}").trim_end());
        format!("\n        address = '{free}'")
    }

    #[track_caller]
    fn bash(&self, script: &str) {
        self.shell("bash", script);
    }

    #[track_caller]
    fn shell(&self, shell: &str, script: &str) {
        self.run(&[shell, "-c", &format!("{SHELL_PRELUDE}{script}")]);
    }

    #[track_caller]
    fn python(&self, script: &str) {
        self.python_with("", script);
    }

    /// The script is indented to suit the Rust around it, so it becomes the body of a block.
    #[track_caller]
    fn python_with(&self, helpers: &str, script: &str) {
        let prelude = include_str!("prelude.py");
        self.run(&["python3", "-c", &format!("{prelude}{helpers}if True:{script}")]);
    }

    /// Runs a program that must succeed, and ends whatever it leaves behind.
    #[track_caller]
    fn run(&self, words: &[&str]) {
        let output = tempfile::NamedTempFile::new().unwrap();
        let log = || File::options().append(true).open(output.path()).unwrap();
        let mut command = Command::new(words[0]);
        command.args(&words[1..]).current_dir(self.cluster.local("")).process_group(0);
        command.env("PATH", search_path()).env("LC_ALL", "C").env("TIDEWATER", PROGRAM);
        command.env("TIDEWATER_CLUSTER", self.cluster.dev.deployment().cluster_file());
        let mut child = command.stdin(Stdio::null()).stdout(log()).stderr(log()).spawn().unwrap();
        let status = wait(&mut child, SCRIPT_TIMEOUT);
        let _ = kill_process_group(Pid::from_child(&child), Signal::KILL);
        let output = String::from_utf8_lossy(&fs::read(output.path()).unwrap()).into_owned();
        assert!(status.is_some_and(|status| status.success()), "{status:?}\n{output}");
        print!("{output}");
    }
}

impl Mount {
    fn stop(&mut self, signal: Signal) -> Option<ExitStatus> {
        if self.process.try_wait().unwrap().is_none() {
            kill_process(Pid::from_child(&self.process), signal).unwrap();
        }
        wait(&mut self.process, TIMEOUT)
    }

    fn is_mounted(&self) -> bool {
        fs::read_to_string("/proc/mounts").unwrap().contains(&format!(" {} ", self.dir.display()))
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        if self.stop(Signal::TERM).is_none() {
            self.stop(Signal::KILL);
        }
        if self.is_mounted() {
            drop(Command::new("fusermount3").arg("-uz").arg(&self.dir).status());
        }
    }
}

fn wait(child: &mut Child, timeout: Duration) -> Option<ExitStatus> {
    let deadline = Instant::now() + timeout;
    while child.try_wait().unwrap().is_none() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(10));
    }
    child.try_wait().unwrap()
}

/// Only root can act as other users. Anyone else is told that the test checked nothing.
fn is_root() -> bool {
    has("root", rustix::process::geteuid().is_root())
}

fn can_mount() -> bool {
    has("FUSE", File::options().read(true).write(true).open("/dev/fuse").is_ok())
}

fn has(need: &str, is_met: bool) -> bool {
    if !is_met {
        // The test runner hides what a passing test says with `eprintln`.
        let thread = std::thread::current();
        let test = thread.name().unwrap_or("a test");
        let _ = writeln!(std::io::stderr(), "{test} needs {need}, and was skipped");
    }
    is_met
}
