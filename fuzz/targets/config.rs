//! Damaged hosts files, cluster files and node configurations, with the credentials in them.
#![no_main]

use std::path::PathBuf;
use std::sync::LazyLock;

use bytes::Bytes;
use tidewater_deploy::{Deployment, NodeConfig};
use tidewater_fuzz::{Dice, Edits};
use tidewater_net::{ClusterFile, read_toml};
use tidewater_protocol::Role;

const HOSTS: &str = r#"
shards = 4
replicas = 1
retention = "24h"
repair_grace = "15m"
[[regions]]
name = "east"
nodes = [
  { name = "m", address = "m:1", data_dir = "m" },
  { name = "s", address = "s:1", listen = "s:2", disks = [{ path = "d", size = "1.5 GiB" }] },
]
"#;

static SCRATCH: LazyLock<PathBuf> = LazyLock::new(|| {
    let dir = std::env::temp_dir().join(format!("tidewater-fuzz-{}", std::process::id()));
    std::fs::create_dir_all(&dir).unwrap();
    dir
});

static GENUINE: LazyLock<[Bytes; 3]> = LazyLock::new(|| {
    let (hosts, deployment) = (SCRATCH.join("hosts"), Deployment::at(&SCRATCH.join("genuine")));
    std::fs::write(&hosts, HOSTS).unwrap();
    deployment.found(&read_toml(&hosts).unwrap(), |_| ()).unwrap();
    [hosts, deployment.cluster_file(), deployment.node_config("s")]
        .map(|path| std::fs::read(path).unwrap().into())
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    _ = String::from_utf8_lossy(input).parse::<Role>();
    let mut dice = Dice::new(input);
    let (kind, path) = (dice.place() % GENUINE.len(), SCRATCH.join("damaged"));
    let mut text = GENUINE[kind].clone();
    Edits::draw(&mut dice, 1).pass(&mut text);
    std::fs::write(&path, text).unwrap();
    if let Ok(hosts) = read_toml(&path) {
        // Below a file nothing can be written, so founding ends once it has checked the hosts.
        assert!(Deployment::at(&path).found(&hosts, |_| ()).is_err());
    }
    _ = ClusterFile::load(&path);
    _ = NodeConfig::load(&path);
    std::fs::remove_file(&path).unwrap();
});
