//! Runs docs/running/operations.md, so that it stays true.
//!
//! Each part has a cluster of its own. In its console blocks and its comments, a line that begins with
//! `$` goes to bash. It must print the lines that follow it, in which any number stands for any other
//! and `...` for anything. It must fail if, and only if, one of them is an error.

use std::process::Command;
use std::time::Instant;

use regex::Regex;

use crate::admin::under_load;
use crate::check::strand_an_intent;
use crate::harness::{Cluster, PROGRAM, TIMEOUT, noise, run};

const PAGE: &str = include_str!("../../../../docs/running/operations.md");

/// These only look, and what they show comes about in its own time.
const POLLED: [&str; 3] = ["tidewater status", "tidewater df", "tidewater admin disks"];

/// These parts are followed while files are published and moved, and none of those calls may fail.
const UNDER_LOAD: [&str; 4] =
    ["A dead disk", "A dead storage node", "Racks", "A dead metadata node"];

/// What stands in for systemd. Variables are kept in a file from one command to the next.
const PRELUDE: &str = r#"
set -a
[ ! -f variables ] || source variables
trap 'export -p > variables' EXIT
tidewater() { timeout "$TIMEOUT_S" "$PROGRAM" "$@"; }
systemctl() {
  local unit verb=$1
  for unit in "$@"; do
    [[ $unit = tidewater-node@* ]] || continue
    case $verb in
      start) tidewater dev start tw ${unit#*@} --unattended ;;
      stop) tidewater dev stop tw ${unit#*@} ;;
      restart) systemctl stop $unit && systemctl start $unit ;;
      kill) tidewater dev stop tw ${unit#*@} --kill ;;
      *) false ;;
    esac || return
  done
}
"#;

/// The commands of a part, each with what it must print.
pub fn steps(part: &str) -> Vec<(&str, Vec<&str>)> {
    let (mut steps, mut is_inside) = (Vec::<(_, Vec<_>)>::new(), false);
    for line in part.lines() {
        match (line, line.strip_prefix("$ ")) {
            _ if line == "```console" || line.starts_with("<!--") => is_inside = true,
            ("```" | "-->", _) => is_inside = false,
            (_, Some(command)) => steps.push((command, Vec::new())),
            _ if is_inside => steps.last_mut().unwrap().1.push(line),
            _ => {}
        }
    }
    steps
}

fn pattern(lines: &[&str]) -> Regex {
    let (number, space) =
        (Regex::new(r"(^|[ (])\d+(\\\.\d+)?").unwrap(), Regex::new(r"\s+").unwrap());
    let line = |line: &&str| {
        let escaped = regex::escape(line.trim()).replace(r"\.\.\.", ".*");
        space.replace_all(&number.replace_all(&escaped, r"$1[\d.]+"), r"\s+").into_owned()
    };
    Regex::new(&lines.iter().map(line).collect::<Vec<_>>().join("(?s:.*)")).unwrap()
}

fn follow(title: &str) {
    let part = PAGE.split("\n## ").find(|part| part.starts_with(title)).unwrap();
    let shape = part.lines().find_map(|line| line.strip_prefix("<!-- cluster: ")).unwrap();
    let cluster = Cluster::up(&format!("{shape} --shards 4 --rtt 10"));
    let model = noise(1, 3_000_000);
    std::fs::write(cluster.local("model.bin"), &model).unwrap();
    cluster.ok("mkdir /runs");
    cluster.ok("put model.bin /runs/");
    cluster.put("/runs/notes", "saved\n");
    cluster.put("/runs/plot", noise(2, 5000));
    let regions = cluster.dev.cluster_file().unwrap().regions;
    regions
        .iter()
        .for_each(|it| drop(cluster.ok(&format!("sync --contents --region {}", it.name))));

    let all =
        || steps(part).into_iter().for_each(|(command, shown)| take(&cluster, command, &shown));
    if UNDER_LOAD.contains(&title) {
        under_load(&cluster, all)
    } else {
        all()
    }
    // One part retires regions.
    for region in cluster.dev.cluster_file().unwrap().regions {
        assert!(cluster.get(&format!("--region {} /runs/model.bin", region.name)) == model);
    }
}

pub fn take(cluster: &Cluster, command: &str, shown: &[&str]) {
    if command == "# strand an intent" {
        return strand_an_intent(cluster);
    }
    let (expected, deadline) = (pattern(shown), Instant::now() + TIMEOUT);
    let should_fail = shown.iter().any(|line| line.starts_with("tidewater: "));
    let is_polled = POLLED.iter().any(|it| command.starts_with(it));
    loop {
        let (has_failed, printed) = bash(cluster, command);
        if has_failed == should_fail && expected.is_match(&printed) {
            return println!("$ {command}\n{printed}");
        }
        assert!(
            is_polled && Instant::now() < deadline,
            "$ {command}\n{printed}\nis not\n{shown:#?}"
        );
    }
}

/// Whether the command failed, and all that it printed.
fn bash(cluster: &Cluster, command: &str) -> (bool, String) {
    let mut bash = Command::new("bash");
    bash.arg("-c").arg(format!("{PRELUDE}{command}")).current_dir(cluster.local(""));
    bash.env("PROGRAM", PROGRAM).env("TIMEOUT_S", TIMEOUT.as_secs().to_string());
    bash.env("TIDEWATER_CLUSTER", "tw/cluster.toml").env_remove("TIDEWATER_REGION");
    let ended = run(bash, &[]);
    (ended.code != Some(0), format!("{}{}", String::from_utf8_lossy(&ended.stdout), ended.stderr))
}

macro_rules! parts {
    ($($test:ident: $title:literal,)*) => {
        $(#[test] fn $test() { follow($title) })*

        #[test]
        fn no_part_with_commands_is_left_out() {
            let parts = PAGE.split("\n## ").filter(|part| !steps(part).is_empty());
            assert_eq!(parts.filter_map(|part| part.lines().next()).collect::<Vec<_>>(), [$($title),*]);
        }
    };
}

parts! {
    a_dead_disk: "A dead disk",
    disks_that_are_not_mounted: "Disks that are not mounted",
    files_that_cannot_be_read: "Files that cannot be read",
    a_dead_storage_node: "A dead storage node",
    racks: "Racks",
    a_dead_metadata_node: "A dead metadata node",
    another_region_is_lost: "Another region is lost",
    a_region_that_stays_away: "A region that stays away",
    a_lost_replacement: "A lost replacement",
    retiring_a_region: "Retiring a region",
    moving_the_primary: "Moving the primary",
    the_primary_region_is_lost: "The primary region is lost",
    a_lost_region_returns: "A lost region returns",
    the_primary_is_alone: "The primary is alone",
    a_full_cluster: "A full cluster",
    a_stuck_shard: "A stuck shard",
    a_stuck_name: "A stuck name",
    a_diverged_region: "A diverged region",
}
