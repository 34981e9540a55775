//! A dev cluster for one test, which is brought down however the test ends.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;
use tidewater_client::Client;
use tidewater_dev::{DevCluster, DevNode};
use tokio::runtime::Runtime;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");

/// Long enough for anything that is going to happen, even on a small and busy machine.
pub const TIMEOUT: Duration = Duration::from_secs(120);

const CORES_PER_CLUSTER: usize = 2;
const LOG_LINES_ON_FAILURE: usize = 15;

/// A cluster in a temporary directory. Commands run in that directory, where the cluster is `tw`.
pub struct Cluster {
    pub dev: DevCluster,
    runtime: Runtime,
    scratch: TempDir,
    _turn: Turn,
}

/// How a command ended.
#[derive(Debug)]
pub struct Ended {
    pub code: Option<i32>,
    pub stdout: Vec<u8>,
    pub stderr: String,
}

impl Cluster {
    /// One region of three metadata nodes, and no storage nodes.
    pub fn small() -> Cluster {
        Cluster::up("--regions 1 --storage-nodes 0 --shards 8")
    }

    /// A cluster made by `dev up` with those options.
    pub fn up(options: &str) -> Cluster {
        Cluster::prepare_and_start(options, |_| {})
    }

    /// A stopped cluster, which `unpack` puts in the given directory as `tw`.
    pub fn resume(unpack: impl FnOnce(&Path)) -> Cluster {
        Cluster::prepare_and_start("", unpack)
    }

    fn prepare_and_start(options: &str, prepare: impl FnOnce(&Path)) -> Cluster {
        let (_turn, scratch) = (Turn::wait(), TempDir::new().unwrap());
        prepare(scratch.path());
        let up = run(command(scratch.path(), &format!("dev up tw {options}")), &[]);
        let dev = DevCluster::open(&scratch.path().join("tw"), PROGRAM.as_ref());
        let dev = dev.unwrap_or_else(|_| panic!("dev up {options}: {}", up.stderr));
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(2).enable_all().build().unwrap();
        let cluster = Cluster { dev, runtime, scratch, _turn };
        assert_eq!(up.code, Some(0), "dev up {options}: {}", up.stderr);
        cluster
    }

    /// A path in the directory that commands run in.
    pub fn local(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    /// A command that has yet to be run. Its words are split at spaces, except within '...'.
    pub fn command(&self, line: &str) -> Command {
        let mut command = command(self.scratch.path(), line);
        command.env("TIDEWATER_CLUSTER", self.dev.deployment().cluster_file());
        command
    }

    pub fn run(&self, line: &str) -> Ended {
        run(self.command(line), &[])
    }

    /// Runs a command that must succeed, and returns what it printed.
    #[track_caller]
    pub fn ok(&self, line: &str) -> String {
        String::from_utf8(self.run(line).success(line)).unwrap()
    }

    /// Runs a command that must fail with that code, print nothing, and mention `complaint`.
    #[track_caller]
    pub fn fails(&self, line: &str, code: i32, complaint: &str) {
        let ended = self.run(line);
        let as_expected = ended.code == Some(code) && ended.stderr.contains(complaint);
        assert!(as_expected && ended.stdout.is_empty(), "{line}: {ended:?}");
    }

    /// Runs a command with `--json`.
    #[track_caller]
    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.ok(&format!("{line} --json"))).unwrap()
    }

    /// The paths that `ls` with those arguments lists.
    #[track_caller]
    pub fn paths(&self, arguments: &str) -> Vec<String> {
        let Value::Array(entries) = self.json(&format!("ls {arguments}")) else { panic!() };
        entries.iter().map(|entry| entry["path"].as_str().unwrap().to_owned()).collect()
    }

    /// Saves `contents` from stdin. The arguments end with the path.
    #[track_caller]
    pub fn put(&self, arguments: &str, contents: impl AsRef<[u8]>) {
        run(self.command(&format!("put - {arguments}")), contents.as_ref()).success(arguments);
    }

    /// Reads a file to stdout. The arguments end with the path.
    #[track_caller]
    pub fn get(&self, arguments: &str) -> Vec<u8> {
        self.run(&format!("get {arguments} -")).success(arguments)
    }

    pub fn node(&self, name: &str) -> DevNode {
        self.dev.nodes().into_iter().find(|node| node.name == name).unwrap()
    }

    /// Sends SIGKILL, and waits until the process is gone.
    pub fn kill(&self, name: &str) {
        self.block_on(self.dev.kill(name)).unwrap();
    }

    #[track_caller]
    pub fn start(&self, name: &str) {
        self.ok(&format!("dev start tw {name}"));
    }

    /// Starts whatever is not running, and waits until every node has caught up.
    #[track_caller]
    pub fn settle(&self) {
        self.ok("dev up tw");
    }

    /// A client of the library, with the admin's credential.
    pub fn client(&self, region: &str) -> Client {
        let file = self.dev.cluster_file().unwrap();
        self.block_on(Client::from_file(&file, Some(region), TIMEOUT)).unwrap()
    }

    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.block_on(future)
    }

    fn print_logs(&self) {
        for log in std::fs::read_dir(self.local("tw/logs")).into_iter().flatten().flatten() {
            let text = std::fs::read_to_string(log.path()).unwrap_or_default();
            let earlier = text.lines().count().saturating_sub(LOG_LINES_ON_FAILURE);
            eprintln!("--- {}", log.file_name().display());
            text.lines().skip(earlier).for_each(|line| eprintln!("{line}"));
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.print_logs();
        }
        if let Err(error) = self.block_on(self.dev.down()) {
            eprintln!("cannot bring the cluster down: {error:#}");
        }
    }
}

impl Ended {
    #[track_caller]
    fn success(self, what: &str) -> Vec<u8> {
        assert_eq!(self.code, Some(0), "{what}: {}", self.stderr);
        self.stdout
    }
}

/// A command that runs in `dir` and knows of no cluster.
pub fn command(dir: &Path, line: &str) -> Command {
    let words = line.split('\'').enumerate().flat_map(|(index, part)| match index % 2 {
        0 => part.split_whitespace().collect(),
        _ => vec![part],
    });
    let mut command = Command::new(PROGRAM);
    command.args(words).current_dir(dir);
    command.env_remove("TIDEWATER_CLUSTER").env_remove("TIDEWATER_REGION");
    command
}

pub fn run(mut command: Command, stdin: &[u8]) -> Ended {
    let piped = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = piped.spawn().unwrap();
    // A command that fails need not read its input.
    drop(child.stdin.take().unwrap().write_all(stdin));
    let output = child.wait_with_output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr).into_owned();
    Ended { code: output.status.code(), stdout: output.stdout, stderr }
}

/// The usual places, after the one where `scripts/test` installs its tools.
pub fn search_path() -> String {
    let variable = |name| std::env::var(name).unwrap_or_default();
    let cache = std::env::var("XDG_CACHE_HOME").unwrap_or(format!("{}/.cache", variable("HOME")));
    format!("{cache}/tidewater-tests/bin:{}", variable("PATH"))
}

/// Waits until `condition` holds.
#[track_caller]
pub fn eventually(what: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Bytes that differ from place to place and from seed to seed.
pub fn noise(seed: u64, len: usize) -> Vec<u8> {
    use rand::{RngExt, SeedableRng};
    let mut bytes = vec![0; len];
    rand::rngs::SmallRng::seed_from_u64(seed).fill(&mut bytes[..]);
    bytes
}

/// Copies a directory, as a backup would.
pub fn copy_dir(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Leave to run a cluster. Only so many run at once as the machine can carry.
pub struct Turn;

static RUNNING: Mutex<usize> = Mutex::new(0);
static ENDED: Condvar = Condvar::new();

impl Turn {
    pub fn wait() -> Turn {
        let most = std::thread::available_parallelism().unwrap().get().div_ceil(CORES_PER_CLUSTER);
        *ENDED.wait_while(RUNNING.lock().unwrap(), |running| *running >= most).unwrap() += 1;
        Turn
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *RUNNING.lock().unwrap_or_else(PoisonError::into_inner) -= 1;
        ENDED.notify_one();
    }
}
