//! From a hosts file to the files that nodes and clients load.

use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use tidewater_deploy::{Deployment, Disk, Hosts, NodeConfig, Work};
use tidewater_net::ClusterFile;
use tidewater_protocol::{ClusterMap, NodeId, RegionId, Role};

/// The example in the guide, so that it stays right.
fn example() -> &'static str {
    let guide = include_str!("../../../docs/running/deployment.md");
    guide.split("```toml\n").nth(1).unwrap().split("```").next().unwrap()
}

fn found(text: &str) -> Result<(ClusterMap, Deployment, tempfile::TempDir), String> {
    let hosts: Hosts = toml::from_str(text).map_err(|error| error.to_string())?;
    let dir = tempfile::tempdir().unwrap();
    let deployment = Deployment::at(dir.path());
    let map = deployment.found(&hosts, |_| {}).map_err(|error| error.to_string())?;
    Ok((map, deployment, dir))
}

#[test]
fn every_node_gets_its_own_credential_and_the_same_map() {
    let (map, deployment, _dir) = found(example()).unwrap();
    for (&id, node) in &map.nodes {
        let path = deployment.node_config(&node.name);
        let config = NodeConfig::load(&path).unwrap();
        assert_eq!((config.id().unwrap(), &config.founding), (id, &map));
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0);
    }
    let storage = NodeConfig::load(&deployment.node_config("east-storage-1")).unwrap();
    let Work::Storage(disks) = storage.work().unwrap() else { panic!("it has disks") };
    assert_eq!((disks[0].path.to_str(), disks[0].size.as_u64()), (Some("/mnt/a"), 8 << 40));
    assert_eq!(ClusterFile::load(&deployment.cluster_file()).unwrap().role().unwrap(), Role::Admin);
    assert_eq!(deployment.issue(&Role::Host, "mounts", None).unwrap().role().unwrap(), Role::Host);
}

#[test]
fn a_disk_that_is_added_while_the_files_follow_a_map_is_kept() {
    let (map, deployment, _dir) = found(example()).unwrap();
    let path = deployment.node_config("east-storage-1");
    let (text, aside) = (fs::read(&path).unwrap(), path.with_extension("aside"));
    // A pipe holds `follow` up between its opening the file and its writing it.
    fs::rename(&path, &aside).unwrap();
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    thread::scope(|scope| {
        scope.spawn(|| deployment.follow(&map).unwrap());
        let mut pipe = fs::File::options().write(true).open(&path).unwrap();
        fs::rename(&aside, &path).unwrap();
        let disk = Disk { path: "/mnt/new".into(), size: "1TiB".parse().unwrap() };
        scope.spawn(|| deployment.add_disk("east-storage-1", disk).unwrap());
        thread::sleep(Duration::from_secs(1));
        pipe.write_all(&text).unwrap();
    });
    assert!(fs::read_to_string(&path).unwrap().contains("/mnt/new"));
}

#[test]
fn a_cluster_is_never_founded_over_another() {
    let (_, deployment, _dir) = found(example()).unwrap();
    let error = deployment.found(&toml::from_str(example()).unwrap(), |_| {}).unwrap_err();
    assert!(error.to_string().contains("holds a cluster already"));
}

#[test]
fn metadata_nodes_are_dealt_into_sets() {
    let set_sizes = |settings: &str, count: u32| {
        let node = |n| format!("{{ name = 'n{n}', address = 'h{n}:1', data_dir = 'd' }}");
        let nodes: Vec<_> = (0..count).map(node).collect();
        let text = format!("{settings}\n[[regions]]\nname = 'r'\nnodes = [{}]", nodes.join(","));
        let (map, ..) = found(&text)?;
        assert_eq!(map.sets(RegionId::FIRST)[0][0], NodeId(1));
        Ok::<Vec<_>, String>(map.sets(RegionId::FIRST).iter().map(Vec::len).collect())
    };
    assert_eq!(set_sizes("", 1), Ok(vec![1]));
    assert_eq!(set_sizes("", 5), Ok(vec![5]));
    assert_eq!(set_sizes("", 6), Ok(vec![3, 3]));
    assert_eq!(set_sizes("", 15), Ok(vec![5; 3]));
    assert_eq!(set_sizes("replicas = 3", 15), Ok(vec![3; 5]));
    assert!(set_sizes("replicas = 3", 5).unwrap_err().contains("no sets of 3"));
    assert!(set_sizes("", 0).unwrap_err().contains("needs metadata nodes"));
}

#[test]
fn an_error_names_the_bad_key() {
    for (from, to, expected) in [
        ("shards = 256", "shards = 0", "1 to 4096 shards"),
        ("\"24h\"", "\"-24h\"", "retention = "),
        ("east-meta-2", "east-meta-1", "`name`: `east-meta-1` twice"),
        ("east-meta-2", "../up", "`name`"),
        ("m2.east.example:7100", "m2.east.example", "`address`"),
        ("m2.east.example:7100", "127.0.0.1:0", "a port other than 0"),
        ("m2.east.example:7100", "::1:7100", "in brackets"),
        ("name = \"east\"", "name = \"\"", "`name`: `` may hold only"),
        ("name = \"east\"", "name = \"east \"", "`name`: `east ` may hold only"),
        ("name = \"east\"", "name = \"US East/1\"", "`name`"),
        ("\"/mnt/a\"", "\"\"", "`path`: `` is empty"),
        ("/mnt/a", "~/a", "is not expanded"),
        ("/mnt/a", "$HOME/a", "is not expanded"),
        ("/mnt/a", "/mnt/a ", "ends with a space"),
        ("/srv/tidewater/meta", "~/meta", "`data_dir`"),
        (
            ", data_dir = \"/srv/tidewater/meta\", mark_dir = \"/var/lib/tidewater\"",
            "",
            "east-meta-1 needs either this or `disks`",
        ),
    ] {
        let error = found(&example().replacen(from, to, 1)).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_file_that_is_not_utf_8_is_refused_with_its_line() {
    let latin_1 = [b"\n\n# Z\xfcrich\n", example().as_bytes()].concat();
    let utf_16 = format!("\u{feff}{}", example());
    let utf_16 = utf_16.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for (bytes, line) in [(latin_1, 3), (utf_16, 1)] {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, bytes).unwrap();
        let error = Hosts::load(file.path()).unwrap_err().to_string();
        assert!(error.contains(&format!("line {line} is not UTF-8; save the file as")), "{error}");
    }
}

#[test]
fn metadata_nodes_that_are_listed_rack_by_rack_are_dealt_into_sets_across_the_racks() {
    let node = |n: u32| {
        format!(r#"{{ name = "m{n}", address = "m{n}:1", data_dir = "/d", rack = "r{}" }}"#, n / 2)
    };
    let nodes = Vec::from_iter((0..6).map(node)).join(",");
    let hosts = format!("[[regions]]\nname = \"east\"\nnodes = [{nodes}]");
    let (map, deployment, _dir) = found(&hosts).unwrap();
    assert_eq!(map.sets(RegionId(0)), [[1, 3, 5].map(NodeId), [2, 4, 6].map(NodeId)]);
    assert_eq!(
        NodeConfig::load(&deployment.node_config("m5")).unwrap().rack.as_deref(),
        Some("r2")
    );
    assert!(found(&hosts.replace("r2", "r 2")).unwrap_err().contains("rack"));
}
