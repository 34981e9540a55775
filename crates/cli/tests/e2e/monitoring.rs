//! `/metrics`, `/health`, logs as JSON, and the alert rules, which `promtool` runs on real scrapes.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use serde_json::{Value, json};
use walkdir::WalkDir;

use crate::harness::{Cluster, Ended, eventually, noise, run};

const RULES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../monitoring/alerts.yml");

/// The status and the body of the answer to a `GET`, with these further lines in its head.
pub fn http_get(address: &str, path: &str, headers: &str) -> Option<(u16, String)> {
    let (mut stream, mut response) = (TcpStream::connect(address).ok()?, String::new());
    write!(stream, "GET {path} HTTP/1.1\r\nHost: {address}\r\n{headers}\r\n").ok()?;
    stream.read_to_string(&mut response).ok()?;
    let (head, body) = response.split_once("\r\n\r\n")?;
    Some((head.split(' ').nth(1)?.parse().ok()?, body.to_owned()))
}

fn get(cluster: &Cluster, node: &str, path: &str) -> Option<(u16, String)> {
    http_get(&cluster.node(node).http?, path, "")
}

/// The pages of the nodes that are running.
fn scrape(cluster: &Cluster) -> Vec<String> {
    let nodes = cluster.dev.nodes().into_iter();
    nodes.filter_map(|node| Some(http_get(&node.http?, "/metrics", "")?.1)).collect()
}

fn samples(pages: &[String]) -> impl Iterator<Item = (&str, f64)> {
    let lines = pages.iter().flat_map(|page| page.lines()).filter(|line| !line.starts_with('#'));
    lines.map(|line| line.rsplit_once(' ').unwrap()).map(|(it, value)| (it, value.parse().unwrap()))
}

/// The sum over all nodes of the samples of a metric whose labels hold `label`.
fn sum(cluster: &Cluster, name: &str, label: &str) -> f64 {
    let (pages, start) = (scrape(cluster), format!("tidewater_{name}{{"));
    let wanted = samples(&pages).filter(|(it, _)| it.starts_with(&start) && it.contains(label));
    wanted.map(|(_, value)| value).sum()
}

#[track_caller]
fn assert_promtool(arguments: &[&str], stdin: &str) {
    let mut command = Command::new("promtool");
    command.args(arguments);
    let Ended { code, stdout, stderr } = run(command, stdin.as_bytes());
    assert_eq!(code, Some(0), "{}{stderr}", String::from_utf8_lossy(&stdout));
}

/// Asserts which alerts would fire if the cluster stayed as it is for 90 s, but for its marks.
#[track_caller]
fn assert_alerts(cluster: &Cluster, expected: &[&str]) {
    let pages = scrape(cluster);
    let series = samples(&pages).map(|(series, value)| {
        let step = u8::from(series.starts_with("tidewater_tide_mark"));
        json!({"series": series, "values": format!("{value}+{step}x6")})
    });
    let firing = expected
        .iter()
        .map(|it| json!({"labels": format!("{{alertname='Tidewater{it}'}}"), "value": 1}));
    let query = json!({
        "expr": "group by (alertname) (ALERTS{alertstate='firing'})",
        "eval_time": "90s",
        "exp_samples": Value::from_iter(firing),
    });
    let test = json!({"interval": "15s", "input_series": Value::from_iter(series), "promql_expr_test": [query]});
    let file = cluster.local("scraped.yml");
    let tests = json!({"rule_files": [RULES], "evaluation_interval": "15s", "tests": [test]});
    fs::write(&file, tests.to_string()).unwrap();
    assert_promtool(&["test", "rules", file.to_str().unwrap()], "");
}

fn wait_until_healthy(cluster: &Cluster) {
    eventually("all are healthy", || {
        sum(cluster, "healthy", "") == cluster.dev.nodes().len() as f64
    });
}

#[test]
fn the_rules_are_valid_and_each_alert_fires_when_it_should() {
    let tests = RULES.replace("alerts.yml", "alerts.test.yml");
    assert_promtool(&["check", "rules", RULES], "");
    assert_promtool(&["test", "rules", &tests], "");
    let (rules, tests) = (fs::read_to_string(RULES).unwrap(), fs::read_to_string(tests).unwrap());
    for (_, alert) in rules.lines().filter_map(|line| line.split_once("- alert: ")) {
        assert!(tests.contains(&format!("\"{alert}\"")), "{alert} has no test");
    }
}

#[test]
fn the_rules_name_only_real_metrics_and_fire_on_real_faults() {
    let cluster = Cluster::up("--regions 2 --rtt 2 --storage-nodes 3 --shards 8 --repair-grace 1h");
    cluster.ok("issue tw host brief.toml --valid-for 10d");
    cluster.put("/file --cluster brief.toml", noise(0, 5000));
    wait_until_healthy(&cluster);

    let pages = scrape(&cluster);
    pages.iter().for_each(|page| assert_promtool(&["check", "metrics"], page));
    let real: BTreeSet<_> = samples(&pages).map(|(it, _)| it.split('{').next().unwrap()).collect();
    let rules = fs::read_to_string(RULES).unwrap();
    let words = rules.split(|it: char| !it.is_ascii_alphanumeric() && !"_:".contains(it));
    for named in words.filter(|word| word.starts_with("tidewater_")) {
        assert!(real.contains(named), "no node has {named}");
    }
    assert_alerts(&cluster, &["CredentialExpiring"]);
    let mark = || sum(&cluster, "tide_mark_seconds", "west-meta-1");
    let first = mark();
    eventually("the mark moves", || mark() > first);

    for node in ["east-meta-3", "west-storage-1", "west-storage-2"] {
        cluster.kill(node);
    }
    eventually("the losses show", || {
        let knows =
            |number| sum(&cluster, "volumes_endangered", &format!("west-meta-{number}")) > 0.0;
        sum(&cluster, "healthy", "") == 9.0 && (1..=3).all(knows)
    });
    assert_alerts(&cluster, &["CredentialExpiring", "SetNearMajority", "VolumesEndangered"]);
    assert_eq!(sum(&cluster, "volumes_unreadable", ""), 0.0);
    cluster.kill("west-storage-3");
    eventually("too many are lost", || sum(&cluster, "volumes_unreadable", "west-meta-1") > 0.0);
}

#[test]
fn calls_and_damage_are_counted() {
    let cluster = Cluster::up("--regions 1 --storage-nodes 3 --shards 8 --scrub-period 2s");
    let client = cluster.client("east");
    cluster.put("/file", noise(0, 5000));
    let counts = || {
        let all = [
            ("calls_total", "\"Lookup\""),
            ("wait_seconds_count", "\"Lookup\""),
            ("shard_reads_total", ""),
        ];
        all.map(|(name, label)| sum(&cluster, name, label))
    };
    let sent = client.requests();
    (0..100).for_each(|_| drop(cluster.block_on(client.lookup("/file")).unwrap()));
    let most = (client.requests() - sent) as f64;
    eventually("each is counted", || counts().iter().all(|&count| count >= 100.0));
    // Saving the file took a few reads too.
    assert!(counts().iter().all(|&count| count <= most + 5.0), "{:?}", counts());
    assert_eq!(sum(&cluster, "blocks_damaged_total", ""), 0.0);

    let needle = &noise(0, 5000)[..64];
    for entry in WalkDir::new(cluster.node("east-storage-2").data_dir).into_iter().flatten() {
        let mut bytes = fs::read(entry.path()).unwrap_or_default();
        if let Some(start) = bytes.windows(needle.len()).position(|window| window == needle) {
            bytes[start] ^= 1;
            fs::File::options().write(true).open(entry.path()).unwrap().write_all(&bytes).unwrap();
        }
    }
    eventually("the scrub finds and mends it", || {
        let counted = |name| sum(&cluster, name, "east-storage-2") >= 1.0;
        counted("blocks_damaged_total") && counted("blocks_restored_total")
    });
}

#[test]
fn a_voter_without_a_majority_is_not_healthy_and_logs_are_json_on_request() {
    let cluster = Cluster::small();
    let health = || get(&cluster, "east-meta-1", "/health").unwrap();
    eventually("it is healthy", || health() == (200, "ok\n".into()));
    assert_eq!(get(&cluster, "east-meta-1", "/other").unwrap().0, 404);
    let address = cluster.node("east-meta-1").http.unwrap();
    let idlers = [(); 150].map(|()| TcpStream::connect(&address).unwrap());
    assert!(get(&cluster, "east-meta-1", "/health").is_some(), "idlers are turned out");
    drop(idlers);
    cluster.kill("east-meta-2");
    cluster.kill("east-meta-3");
    eventually("it says why", || health() == (503, "10 groups have no leader\n".into()));

    let mut command = cluster.command("node tw/nodes/east-meta-2.toml");
    let command = command.env("TIDEWATER_LOG_FORMAT", "json").stderr(Stdio::piped());
    let mut node = command.spawn().unwrap();
    let lines = BufReader::new(node.stderr.take().unwrap()).lines().map_while(Result::ok);
    let mut events = lines.map_while(|line| serde_json::from_str::<Value>(&line).ok());
    let serving = events.find(|event| event["message"] == "serving");
    node.kill().and_then(|()| node.wait()).unwrap();
    let serving = serving.expect("every line is JSON, and one says that the node serves");
    assert_eq!((&serving["level"], &serving["node"]), (&json!("INFO"), &json!("east-meta-2")));
}
