//! Backups, mixed with every other way to change a tree, and with repair and restarts.
//!
//! What a backup gives back is compared with what ordinary reads of its instant gave before all was destroyed.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::{join, join_all};
use tidewater_backup::{Backup, Dir, Item, Progress, Step, StorageNodes, Walk, create};
use tidewater_client::{
    Client, DirId, Entry, Excerpt, Listed, Onto, Part, Quotas, Snapshots, XattrChange, Xattrs,
};
use tidewater_protocol::backup::{FindKeptBlocks, ReadKeptBlock, Scan, ScanEntries};
use tidewater_protocol::quota::PurgeScope;
use tidewater_protocol::{Access, NodeKind, RegionId, RpcError, ShardId, Time, Times};
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::sim::{Death, World};
use tokio::time::{sleep, timeout};

use crate::shelf::{contents, violation};
use crate::{EAST, Outcome, Shelf, WEST, pass_s, run_as_admin, shape};

const WEEK: Duration = Duration::from_hours(7 * 24);

fn keeping_in(region: RegionId, time: Duration) -> Shape {
    let (keep_erased, retention) = ([(region, time)].into(), Duration::from_secs(5));
    Shape { keep_erased, retention, shards: 2, ..shape(2, 8) }
}

/// What is compared. A directory's time at a past instant is only near the true one.
#[derive(Debug, PartialEq)]
enum Seen {
    Dir(Access, Xattrs),
    File(Access, Times, Xattrs, Option<tidewater_protocol::link::LinkId>, Bytes),
}

type Tree = BTreeMap<String, Seen>;

fn seen(file: tidewater_protocol::File, bytes: Bytes) -> Seen {
    let bytes = match file.contents {
        tidewater_protocol::Contents::Symlink(target) => target,
        _ => bytes,
    };
    Seen::File(file.access, file.times, file.xattrs, file.link, bytes)
}

async fn tree_of_cluster(past: &Client, top: &str) -> tidewater_client::Result<Tree> {
    let mut tree = Tree::new();
    for entry in past.list_tree(format!("{top}/")).await?.value {
        let path = format!("{top}/{}", String::from_utf8(entry.path).unwrap());
        let found = match (past.lookup(&path).await?.value.entry, entry.listed) {
            (Entry::File(file), Listed::File(it)) if it.kind == tidewater_client::Kind::File => {
                seen(file, past.get(&path).await?)
            }
            (Entry::File(file), _) => seen(file, Bytes::new()),
            _ => Seen::Dir(past.stat(&path).await?.access, past.xattrs(&path).await?.value),
        };
        tree.insert(path, found);
    }
    Ok(tree)
}

/// What can be read of the live tree and of the snapshots, and the paths of what cannot.
async fn tree_of_backup(backup: &Backup, client: &Client) -> (Tree, Vec<String>) {
    let nodes = StorageNodes::new(client.env(), backup, [], None, Duration::from_secs(10));
    let (mut walk, mut tree, mut unread) = (Walk::new(backup), Tree::new(), Vec::new());
    walk.enter(Dir::Live(DirId::ROOT), b"/".into(), ());
    for snapshot in &backup.manifest.plan.snapshots {
        let path = format!("/.snapshots/{}", snapshot.name);
        let Item::Dir(top) = backup.find(path.as_bytes()).unwrap() else { unreachable!() };
        walk.enter(top, path.into(), ());
    }
    while let Some(Step { path, entry, .. }) = walk.next() {
        let shown = String::from_utf8(path.clone()).unwrap();
        let found = match entry.unwrap().1 {
            Item::Dir(dir) => {
                walk.enter(dir, path, ());
                backup.attributes(dir).map(|it| Seen::Dir(it.access, it.xattrs))
            }
            Item::File(file) => {
                let read = backup.read(&file, &nodes).try_collect::<Vec<_>>().await;
                read.map(|stretches| seen(file, stretches.concat().into()))
            }
        };
        match found {
            Ok(found) => assert!(tree.insert(shown, found).is_none()),
            Err(_) => unread.push(shown),
        }
    }
    (tree, unread)
}

fn noise(world: &World, len: usize) -> Vec<u8> {
    let seed: u64 = world.draw(0..=u64::MAX);
    (0..len as u64).map(|at| (at.wrapping_add(seed).wrapping_mul(seed | 1) >> 29) as u8).collect()
}

/// One change, drawn at random. Many are refused, as when a name is not there.
async fn change(world: &World, client: &Client) -> tidewater_client::Result<()> {
    let dir = || format!("/{}{}", world.draw(0..Shelf::DIRS), world.pick(&["", "", "/a", "/b"]));
    let name = || format!("{}/f{}", dir(), world.draw(0..3));
    let (from, to, len) = (name(), name(), world.pick(&[0, 30, 1000, 3000, 20_000, 270_001]));
    match world.draw(0..16) {
        0..=3 => {
            let mut writer = client.writer(&to, Onto::Replace).await?;
            // With more than four spans, only the home has the layout.
            for _ in 0..world.pick(&[0, 0, 7]) {
                writer.write(noise(world, 2000)).await.and(writer.flush().await)?;
            }
            writer.write(noise(world, len)).await?;
            writer.close().await.map(drop)
        }
        4 | 5 => {
            let Entry::File(file) = client.lookup(&to).await?.value.entry else { return Ok(()) };
            let mut writer = client.writer(&to, Onto::Append(Some(file.version()))).await?;
            writer.write(noise(world, len.clamp(1, 20_000))).await?;
            writer.save().await.map(drop)
        }
        6 => {
            let found = client.find_readable(&from).await?;
            let mut writer = client.writer(&to, Onto::Replace).await?;
            writer.join(&[Excerpt::whole(found)]).await?;
            writer.close().await.map(drop)
        }
        7 | 8 => {
            let found = client.find_readable(&to).await?;
            let Entry::File(file) = &found.value.entry else { return Ok(()) };
            let (size, mut writer) = (file.size(), client.writer(&to, Onto::Overwrite).await?);
            if size < 5000 {
                return Ok(());
            }
            writer.set_home(file.id.home())?;
            let parts = [
                (0..4100, Part::Kept),
                (4100..4200, Part::New),
                (4200..size, Part::Kept),
                (size..size + (256 << 10), Part::Hole),
            ];
            for range in writer.patch(Some(&found), &parts).await? {
                writer.write(noise(world, (range.end - range.start) as usize)).await?;
            }
            writer.close().await.map(drop)
        }
        9 => client.link(&from, &to).await.map(drop),
        10 | 11 => client.rename(&from, &to).await.map(drop),
        12 if world.chance(0.5) => client.rename(dir() + "/a", dir() + "/b").await.map(drop),
        12 => client.make_dir(dir(), 0o750).await.map(drop),
        13 if world.chance(0.2) => client.remove_all(dir() + "/b").await.map(drop),
        13 => client.remove(&to).await.map(drop),
        14 if world.chance(0.3) => {
            client.symlink("elsewhere", format!("{to}.link")).await.map(drop)
        }
        14 => client.chmod(world.pick(&[dir(), to]), world.draw(0o700..0o777)).await.map(drop),
        _ => {
            let (name, value) = ("user.note".into(), Some(noise(world, 9).into()));
            let note = XattrChange { name, value, expect: None };
            client.change_xattr(world.pick(&[dir(), to]), None, note).await.map(drop)
        }
    }
}

/// So that directories, entries and one name's history each take several pages.
async fn fill_pages(shelf: &Shelf<'_>) {
    let (client, world) = (shelf.client(EAST), shelf.world);
    let add = async |number: usize| {
        client.make_dir(format!("/0/d{number}"), 0o755).await.unwrap();
        client.put(format!("/1/s{number}"), noise(world, 1000)).await.unwrap();
    };
    join_all((0..150).map(add)).await;
}

async fn rewrite_often(client: &Client, world: &World, path: &str) {
    for _ in 0..80 {
        let mut writer = client.writer(path, Onto::Replace).await.unwrap();
        writer.write(noise(world, 1000)).await.unwrap();
        writer.close().await.unwrap();
    }
}

/// Removes and purges everything, and waits until no disk has a block in use.
async fn erase_everything(shelf: &Shelf<'_>) -> Outcome {
    let client = shelf.client(EAST);
    for snapshot in Snapshots::of(client).list().await.map_err(violation)?.value {
        Snapshots::of(client).delete(snapshot.name.as_bytes()).await.map_err(violation)?;
    }
    for (name, _) in client.list("/").await.map_err(violation)?.entries {
        client.remove_all(format!("/{name}")).await.map_err(violation)?;
    }
    Quotas::of(client).purge(PurgeScope::Everywhere, None, Time::MAX).await.map_err(violation)?;
    let is_empty = || [EAST, WEST].iter().all(|&region| shelf.blocks(region).is_empty());
    shelf.until("no block is left", is_empty).await
}

fn stop_metadata(shelf: &Shelf) {
    let nodes = [EAST, WEST].into_iter().flat_map(|it| shelf.cluster.nodes(it, NodeKind::Meta));
    nodes.for_each(|node| node.machine.stop(Death::PowerCut));
}

async fn back_up(client: &Client, dir: &Path) -> (Backup, bool) {
    let progress = Arc::<Progress>::default();
    let backup = create(client, dir, &progress).await.unwrap();
    backup.verify().for_each(Result::unwrap);
    (backup, progress.is_resumed.load(Relaxed))
}

/// Begins a backup, and drops it once it has a plan and has done so many steps.
async fn interrupt(client: &Client, dir: &Path, steps: u64) {
    let progress = Arc::<Progress>::default();
    let is_due = || progress.steps.load(Relaxed) > 0 && progress.done.load(Relaxed) >= steps;
    let mut creating = Box::pin(create(client, dir, &progress));
    while !is_due() {
        assert!(timeout(Duration::from_micros(200), &mut creating).await.is_err());
    }
    drop(creating);
    assert!(Backup::open(dir).is_err());
}

#[test]
fn a_backup_under_load_gives_back_its_instant_after_all_is_purged_and_moved_and_lost() {
    run_as_admin(0..6, keeping_in(WEST, WEEK), async |shelf| {
        let (world, east, dir) = (shelf.world, shelf.client(EAST), tempfile::tempdir().unwrap());
        let changes = async |count| {
            for _ in 0..count {
                _ = change(world, east).await;
            }
        };
        fill_pages(shelf).await;
        for (number, top) in ["/", "/2"].into_iter().enumerate() {
            join(changes(100), changes(100)).await;
            Snapshots::of(east).create(top, format!("s{number}")).await.map_err(violation)?;
        }
        // The instant must outlast the interruption, and the reads that the backup is compared with.
        let held = east.snapshot().await.map_err(violation)?;
        rewrite_often(east, world, "/1/s7").await;
        let is_over = Cell::new(false);
        let load = async |region| {
            while !is_over.get() {
                _ = change(world, shelf.client(region)).await;
                sleep(world.draw_ms(0..60)).await;
            }
        };
        let backing_up = async {
            let client = shelf.client(world.pick(&[EAST, WEST]));
            pass_s(1).await;
            interrupt(client, dir.path(), world.draw(0..4)).await;
            rewrite_often(east, world, "/1/s7").await;
            east.remove_dir("/0/d7").await.unwrap();
            let voter = world.pick(&shelf.cluster.nodes(EAST, NodeKind::Meta));
            voter.machine.stop(Death::Kill);
            let (backup, is_resumed) = back_up(client, dir.path()).await;
            voter.start();
            is_over.set(true);
            assert!(is_resumed && backup.manifest.is_whole());
            backup
        };
        let (backup, _) = join(backing_up, join_all([EAST, EAST, WEST].map(load))).await;
        let (past, mut expected) = (east.at(backup.manifest.plan.instant), Tree::new());
        for top in ["", "/.snapshots/s0", "/.snapshots/s1"] {
            expected.append(&mut tree_of_cluster(&past, top).await.map_err(violation)?);
        }

        // Three disks are replaced, so some spans are not found where the backup has them.
        let keepers = shelf.nodes(WEST);
        for node in &keepers[..3] {
            shelf.destroy(node);
            node.start();
            // Until the registry misses the old disk, the new one can look like a repair that has come and gone.
            pass_s(3).await;
            shelf.until_repaired(WEST).await?;
        }
        // Kept blocks are not repaired, so no file of the instant may be purged sooner.
        drop(held);
        erase_everything(shelf).await?;
        stop_metadata(shelf);
        keepers.iter().for_each(|node| node.machine.stop(Death::PowerCut));
        keepers.iter().for_each(|node| node.start());
        shelf.destroy(&world.pick(&keepers));
        let (found, unread) = tree_of_backup(&backup, east).await;
        assert_eq!(unread, [""; 0]);
        assert_eq!(Vec::from_iter(found.keys()), Vec::from_iter(expected.keys()));
        found.iter().for_each(|(path, it)| assert!(*it == expected[path], "{path} differs"));
        Ok(())
    });
}

#[test]
fn a_file_that_no_keeper_has_is_waited_for_and_then_named() {
    run_as_admin(0..1, keeping_in(WEST, WEEK), async |shelf| {
        let east = &shelf.client(EAST).with_timeout(Duration::from_secs(20));
        let [first, second] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        shelf.add(EAST, 1).await?;
        shelf.until_copied(WEST).await?;
        shelf.nodes(WEST).iter().for_each(|node| node.machine.stop(Death::Kill));
        shelf.add(EAST, 1).await?;
        east.put("/tiny", "in its entry").await.map_err(violation)?;
        east.link("/1/1", "/linked").await.map_err(violation)?;
        let (backup, _) = back_up(east, first.path()).await;
        let named = backup.unprotected().map(|(path, _)| String::from_utf8(path).unwrap());
        assert_eq!(Vec::from_iter(named), ["/0/0", "/1/1", "/linked"]);
        assert!(!backup.manifest.is_whole());

        let returning = async {
            pass_s(5).await;
            shelf.nodes(WEST).iter().for_each(|node| node.start());
        };
        assert!(join(back_up(east, second.path()), returning).await.0.0.manifest.is_whole());
        Ok(())
    });
}

#[test]
fn a_backup_whose_instant_is_pruned_during_an_interruption_begins_again() {
    run_as_admin(0..1, keeping_in(EAST, WEEK), async |shelf| {
        let (east, dir) = (shelf.client(EAST), tempfile::tempdir().unwrap());
        shelf.add(EAST, 2).await?;
        interrupt(east, dir.path(), 1).await;
        east.remove("/0/0").await.map_err(violation)?;
        pass_s(30).await;
        let (backup, is_resumed) = back_up(east, dir.path()).await;
        assert!(!is_resumed && backup.manifest.is_whole() && backup.manifest.files == 1);
        Ok(())
    });
}

#[test]
fn a_backup_is_good_for_as_long_as_it_says_and_then_the_room_comes_back() {
    run_as_admin(0..1, keeping_in(EAST, Duration::from_mins(1)), async |shelf| {
        let (east, dir) = (shelf.client(EAST), tempfile::tempdir().unwrap());
        shelf.add(EAST, 3).await?;
        let (backup, _) = back_up(east, dir.path()).await;
        erase_everything(shelf).await?;
        let left = backup.manifest.plan.good_until().unwrap().since(east.date());
        assert!(left > Duration::from_secs(30));
        sleep(left).await;
        let (found, unread) = tree_of_backup(&backup, east).await;
        assert!(
            unread.is_empty() && matches!(&found["/2/2"], Seen::File(.., it) if *it == contents(2))
        );
        let space = east.space().await.map_err(violation)?;
        assert!(space.kept_bytes > 0 && space.kept_bytes == space.used_bytes);
        pass_s(45).await;
        assert_eq!(east.space().await.map_err(violation)?.used_bytes, 0);
        assert_eq!(tree_of_backup(&backup, east).await.1, ["/0/0", "/1/1", "/2/2"]);
        Ok(())
    });
}

#[test]
fn a_host_may_neither_scan_a_shard_nor_read_a_kept_block() {
    crate::run(0..1, keeping_in(EAST, WEEK), async |shelf| {
        let (host, map) = (shelf.client(EAST), shelf.cluster.map());
        let call = ScanEntries(Scan { shard: ShardId(0), at: host.seen(), after: None });
        let scanned = host.call_replica(ShardId(0).into(), &call).await;
        assert_eq!(scanned, Err(tidewater_client::Error::Forbidden));
        shelf.add(EAST, 1).await?;
        let Entry::File(file) = host.lookup("/0/0").await.unwrap().value.entry else { panic!() };
        let span = host.layout(file.id, host.seen()).await.unwrap().spans[0];
        let copies = tidewater_protocol::volume::Geometry::Copies;
        let span = tidewater_protocol::block::SpanId::new(file.id, 0, span, copies);
        let node = host.peers().at(&map.nodes[&shelf.nodes(EAST)[0].id].address);
        let read = ReadKeptBlock { disk: tidewater_protocol::DiskId(0), block: span.block(0) };
        assert_eq!(node.call(&read).await, Err(RpcError::Forbidden));
        assert_eq!(node.call(&FindKeptBlocks(span)).await, Err(RpcError::Forbidden));
        Ok(())
    });
}
