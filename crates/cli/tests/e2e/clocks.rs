//! Real processes whose wall clocks jump. `wrong_clock.c` does that, and the machine's stays right.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::process::Command;

use jiff::Timestamp;

use crate::harness::{Cluster, eventually, noise, run};

const YEAR_S: i64 = 365 * 24 * 60 * 60;

/// The wall clocks of all of a cluster's nodes.
pub struct Clocks<'a> {
    cluster: &'a Cluster,
    error: File,
}

impl Clocks<'_> {
    pub fn of(cluster: &Cluster) -> Clocks<'_> {
        let mut compile = Command::new("cc");
        compile.args(["-shared", "-fPIC", "-xc", "-", "-ldl", "-o"]).arg(cluster.local("clock.so"));
        assert_eq!(run(compile, include_bytes!("wrong_clock.c")).code, Some(0));
        let clocks = Clocks { cluster, error: File::create(cluster.local("clock-error")).unwrap() };
        clocks.restart_with(0);
        clocks
    }

    fn restart_with(&self, error_s: i64) {
        self.cluster.ok("dev down tw");
        self.set(error_s);
        let mut up = self.cluster.command("dev up tw");
        up.env("LD_PRELOAD", self.cluster.local("clock.so"));
        up.env("CLOCK_ERROR_FILE", self.cluster.local("clock-error"));
        assert_eq!(run(up, &[]).code, Some(0));
    }

    fn set(&self, error_s: i64) {
        self.error.write_all_at(&error_s.to_ne_bytes(), 0).unwrap();
    }

    /// Saves `path` until its date is `error_s` off, to within a minute, and returns that date.
    fn save_dated(&self, path: &str, error_s: i64) -> Timestamp {
        let mut date = Timestamp::MIN;
        eventually(&format!("a new file is dated {error_s} s from now"), || {
            self.cluster.put(&format!("--replace {path}"), error_s.to_string());
            let stat = self.cluster.json(&format!("stat {path}"));
            date = stat["mtime"].as_str().unwrap().parse().unwrap();
            (date.as_second() - Timestamp::now().as_second() - error_s).abs() < 60
        });
        date
    }
}

#[test]
fn when_every_clock_jumps_nothing_expires_and_dates_come_right_again() {
    let cluster = Cluster::up("--regions 1 --storage-nodes 3 --shards 4");
    let (clocks, client) = (Clocks::of(&cluster), cluster.client("east"));
    cluster.put("/removed", noise(1, 50_000));
    let before = clocks.save_dated("/dated", 0);
    cluster.ok("rm /removed");
    let mut open = cluster.block_on(client.create("/open")).unwrap();
    cluster.block_on(open.write(noise(2, 50_000))).unwrap();

    clocks.set(YEAR_S);
    clocks.save_dated("/dated", YEAR_S);
    // Long enough for two rounds of pruning.
    std::thread::sleep(std::time::Duration::from_secs(5));
    clocks.restart_with(-YEAR_S);
    clocks.save_dated("/dated", -YEAR_S);
    clocks.set(0);
    clocks.save_dated("/dated", 0);

    cluster.block_on(open.close()).unwrap();
    assert!(cluster.get("/open") == noise(2, 50_000));
    assert_eq!(cluster.paths(&format!("--at {before} /")), ["/dated", "/removed"]);
    cluster.ok("restore /removed");
    assert!(cluster.get("/removed") == noise(1, 50_000));
}

#[test]
fn space_comes_back_after_every_clock_has_been_a_year_ahead() {
    let cluster = Cluster::up("--regions 1 --storage-nodes 3 --shards 4 --retention 1s");
    let clocks = Clocks::of(&cluster);
    clocks.set(YEAR_S);
    clocks.save_dated("/dated", YEAR_S);
    clocks.set(0);
    cluster.put("/big", noise(1, 3_000_000));
    let used_bytes = || cluster.json("df")[0]["used_bytes"].as_u64().unwrap();
    eventually("its blocks are counted", || used_bytes() > 3_000_000);
    cluster.ok("rm /big");
    eventually("its blocks are erased", || used_bytes() < 1_000_000);
}
