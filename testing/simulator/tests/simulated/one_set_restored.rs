//! Some of the primary's replica sets come back from a backup, after directories were made, moved and removed.
//!
//! Writes are lost, so no model explains the result. But paths must lead where the listings say, no move may
//! put anything out of reach, and every listed name must be removable.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

use tidewater_check::Depth;
use tidewater_client::{Client, Id};
use tidewater_protocol::node::Vouch;
use tidewater_protocol::read::Listed;
use tidewater_protocol::{DirId, FsError, RegionId};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Node, Shape};
use tidewater_simulator::sim::{Death, Detail, World};
use tidewater_simulator::sweep::{cores, sweep};
use tokio::time::sleep;

use crate::EAST;

/// Longer than any node waits for another.
const A_WHILE: Duration = Duration::from_secs(6);

/// The directories that listings lead to, by their paths, and the paths of names whose directories do not exist.
async fn listed(client: &Client) -> (BTreeMap<String, DirId>, Vec<String>) {
    let (mut found, mut dangling) = (BTreeMap::new(), Vec::new());
    let mut left = vec![(String::new(), vec![DirId::ROOT])];
    while let Some((path, above)) = left.pop() {
        let id = above[above.len() - 1];
        let listing = match client.list(id).await {
            Err(error) if error.is(FsError::NotFound) => {
                dangling.push(path);
                continue;
            }
            listing => listing.unwrap(),
        };
        for (name, entry) in listing.entries {
            if let Listed::Directory(child) = entry
                && !above.contains(&child)
            {
                left.push((format!("{path}/{name}"), [&above[..], &[child]].concat()));
            }
        }
        found.insert(path, id);
    }
    (found, dangling)
}

/// Makes, moves or removes one directory. A move goes by path or by id, and may be into itself.
async fn change(world: &World, client: &Client, tree: &BTreeMap<String, DirId>, may_remove: bool) {
    let paths: Vec<_> = tree.keys().collect();
    let (one, other, name) = (world.pick(&paths), world.pick(&paths), world.draw(0..4).to_string());
    let result = match world.draw(0..7) {
        0..3 => client.make_dir(format!("{one}/{name}").as_str(), 0o755).await.map(|it| it.time),
        _ if one.is_empty() => return,
        3 => client.rename_no_replace(one.as_str(), format!("{other}/{name}").as_str()).await,
        4 | 5 => client.rename_no_replace(one.as_str(), (tree[other], name.as_bytes())).await,
        _ if may_remove => client.remove_dir(one.as_str()).await,
        _ => return,
    };
    world.note(format_args!("{one} and {other}, {name}: {result:?}"));
    let is_answer =
        |error: &tidewater_client::Error| matches!(error, tidewater_client::Error::FsError(..));
    assert!(result.as_ref().err().is_none_or(is_answer), "{result:?}");
}

async fn restore(world: World) -> Result<(), Violation> {
    let cluster = Cluster::found(world, Shape { sets: 2, shards: 8, ..Shape::default() }).await?;
    let (world, map) = (&cluster.world, cluster.map());
    let old = cluster.caller(EAST).await?.client.with_timeout(A_WHILE);
    let sets = map.sets(RegionId::FIRST);
    let restored = [&sets[..1], &sets[1..], sets][world.seed() as usize % 3];
    let nodes: Vec<_> = restored.iter().flatten().map(|&id| cluster.node(id)).collect();

    let (mut images, mut ever) = (Vec::new(), BTreeSet::new());
    for step in 0..50 {
        let (tree, _) = listed(&old).await;
        change(world, &old, &tree, true).await;
        ever.extend(tree.into_keys().filter(|path| !path.is_empty()));
        if step == 25 {
            // A backup may have the intents of the last change.
            images = nodes.iter().map(|node| cluster.meta_disks(node.id).image()).collect();
        }
    }
    for path in &ever {
        _ = old.stat(path.as_str()).await;
    }
    let seen = old.seen();
    for (node, image) in nodes.iter().zip(images) {
        node.machine.stop(Death::PowerCut);
        cluster.meta_disks(node.id).restore_both(image);
    }
    nodes.iter().for_each(Node::start);
    sleep(A_WHILE).await;
    for node in &nodes {
        cluster
            .observer
            .call(&map.nodes[&node.id].address, &Vouch { accepts_loss: true })
            .await
            .unwrap()
            .unwrap();
    }
    // The old client is idle until the cluster's time has passed all that it saw.
    sleep(2 * A_WHILE).await;
    let new = cluster.caller(EAST).await?.client.with_timeout(A_WHILE);
    assert!(new.now() > seen);
    old.refresh_map().await.unwrap();

    let (mut tree, dangling) = listed(&new).await;
    let findings = tidewater_check::check(&cluster.operator().await?, Depth::Tree).await.unwrap();
    let kinds: BTreeSet<_> = findings.problems.iter().map(|problem| problem.kind()).collect();
    let is_any_twice = BTreeSet::from_iter(tree.values()).len() < tree.len();
    assert!(dangling.is_empty() || kinds.contains("dangling-entry"), "{kinds:?}");
    assert!(!is_any_twice || kinds.contains("listed-twice"), "{kinds:?}");
    assert!(!kinds.contains("stranded-intent"));
    ever.extend(tree.keys().chain(&dangling).filter(|path| !path.is_empty()).cloned());
    for (client, path) in ever.iter().flat_map(|path| [(&old, path), (&new, path)]) {
        let mut by_names = Ok(DirId::ROOT);
        for name in path.split('/').skip(1) {
            let Ok(dir) = by_names else { break };
            by_names = new.stat((dir, name.as_bytes())).await.map(|it| dir_of(it.id));
        }
        let by_path = client.stat(path.as_str()).await.map(|it| dir_of(it.id));
        let if_found = |result: tidewater_client::Result<DirId>| {
            result.inspect_err(|error| assert!(error.is(FsError::NotFound), "{path}: {error}")).ok()
        };
        assert_eq!(if_found(by_path), if_found(by_names), "{path} leads elsewhere");
    }
    for _ in 0..25 {
        change(world, &new, &tree, false).await;
        let (after, _) = listed(&new).await;
        let lost = tree.iter().find(|(_, id)| after.values().all(|it| it != *id));
        assert_eq!(lost, None, "it is out of reach");
        tree = after;
    }
    for (name, _) in new.list("/").await.unwrap().entries {
        let removed = new.remove_all(format!("/{name}").as_str()).await;
        removed.map_err(|error| Violation(format!("/{name} stays listed: {error}")))?;
    }
    assert!(new.list("/").await.unwrap().entries.is_empty());
    cluster.until_at_rest().await
}

fn dir_of(id: Id) -> DirId {
    let Id::Directory(dir) = id else { unreachable!("there are no files") };
    dir
}

/// Where the environment has `RESTORE_SEEDS`, that many are run.
#[test]
fn every_listed_name_can_be_used_and_removed() {
    let seeds = std::env::var("RESTORE_SEEDS").map_or(24, |seeds| seeds.parse().unwrap());
    let run = |seed| World::run(seed, Detail::from_environment(), restore);
    sweep(0..seeds, cores(), run, |_, report| {
        report.assert_passed();
        ControlFlow::<()>::Continue(())
    });
}

/// With this seed `rm -r` meets a cycle, and a name that is not empty. A change of schedules can take that away.
#[test]
fn a_tree_with_a_cycle_is_removed() {
    World::run(351, Detail::from_environment(), restore).assert_passed();
}
