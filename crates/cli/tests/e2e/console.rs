//! The web console: who gets in, and what Chromium shows of a cluster that loses nodes.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use crate::harness::{Cluster, Ended, PROGRAM, noise, run, search_path};
use crate::monitoring::http_get;

struct Console {
    process: Child,
    /// As it was printed.
    url: String,
}

impl Console {
    fn start(cluster: &Cluster, options: &str) -> Console {
        let mut command = cluster.command(&format!("console --listen 127.0.0.1:0 {options}"));
        let (mut process, mut url) =
            (command.stdout(Stdio::piped()).spawn().unwrap(), String::new());
        BufReader::new(process.stdout.take().unwrap()).read_line(&mut url).unwrap();
        Console { process, url: url.trim().into() }
    }

    fn status(&self, path: &str, token: &str) -> u16 {
        let address = self.url.split('/').nth(2).unwrap();
        http_get(address, path, &format!("Authorization: Bearer {token}\r\n")).unwrap().0
    }
}

impl Drop for Console {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
    }
}

#[test]
fn nothing_of_the_cluster_is_served_without_the_token() {
    const TOKEN: &str = "correct-horse-battery";
    let cluster = Cluster::small();
    cluster.put("/file", "x");
    cluster.ok("issue tw host host.toml");
    cluster.fails("console --cluster host.toml", 2, "an admin's credential");
    std::fs::write(cluster.local("token"), "\n").unwrap();
    cluster.fails("console --token-file token", 2, "16 or more");

    std::fs::write(cluster.local("token"), format!("{TOKEN}\n")).unwrap();
    let console = Console::start(&cluster, "--token-file token");
    assert!(!console.url.contains(TOKEN));
    for path in ["/api/overview", "/api/directory", "/api/file?path=/file"] {
        for wrong in ["", &TOKEN[..20], &format!("{TOKEN}x"), "correct-horse-batterz"] {
            assert_eq!(console.status(path, wrong), 401, "{path} with {wrong:?}");
        }
        assert_eq!(console.status(path, TOKEN), 200, "{path}");
    }
    for (path, status) in [
        ("/../Cargo.toml", 404),
        ("/api/file?path=/none", 404),
        ("/api/file?path=/", 400),
        ("/api/file?path=/file&from=18446744073709551615", 200),
        ("/api/directory?path=/file", 400),
        ("/api/directory?path=%00", 400),
        ("/api/directory?after=%2F", 400),
        ("/api/directory?at=soon", 400),
    ] {
        assert_eq!(console.status(path, TOKEN), status, "{path}");
    }
}

#[test]
fn in_a_browser() {
    let cluster = Cluster::up("--regions 2 --rtt 2 --storage-nodes 3 --shards 8 --repair-grace 1h");
    cluster.ok("mkdir /jobs");
    cluster.put("/jobs/result", noise(0, 300_000));
    cluster.ok("--region west sync --contents");
    let console = Console::start(&cluster, "");

    let mut script = Command::new("python3");
    script.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/e2e/console.py"));
    script.arg(&console.url).arg(PROGRAM).arg(cluster.local("tw")).env("PATH", search_path());
    let Ended { code, stderr, .. } = run(script, &[]);
    assert_eq!(code, Some(0), "{stderr}");
}
