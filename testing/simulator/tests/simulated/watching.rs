//! A listing at one cursor, and the changes up to another, give the listing at that other, whatever happens meanwhile.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use clap::ValueEnum;
use futures::future::{join, join_all};
use tidewater_client::{Change, Client, Error, FsError, Listed, Name, NameChange, Time, Watcher};
use tidewater_protocol::{RegionId, Role};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::faults::{Fault, Nemesis};
use tidewater_simulator::sim::{Detail, World};
use tidewater_simulator::sweep::{cores, sweep};
use tokio::time::{Instant, sleep, timeout};

use crate::{ALICE, EAST, WEST, check, chmod};

const SECOND: Duration = Duration::from_secs(1);

type Entries = BTreeMap<Name, Listed>;

fn apply(entries: &mut Entries, changes: &[NameChange]) {
    for NameChange { name, before, after } in changes {
        assert_ne!(before, after, "{name} has not changed");
        assert_eq!(entries.remove(name), *before, "a change of {name} was missed or repeated");
        entries.extend(after.map(|it| (name.clone(), it)));
    }
}

/// Changes a few names of `/w` in every way that there is. Any call may fail.
async fn meddle(client: &Client, world: &World, is_over: &Cell<bool>) {
    while !is_over.get() {
        let path = || format!("/{}/{}", world.pick(&["w", "w", "w", "other"]), world.draw(0..12));
        let (mode, hasty) = (Some(world.draw(0..0o777)), client.with_timeout(2 * SECOND));
        _ = match world.draw(0..9) {
            0..=2 => hasty.put(path(), "bytes").await.is_ok(),
            3 => hasty.remove(path()).await.is_ok(),
            4 => hasty.rename(path(), path()).await.is_ok(),
            5 => hasty.change(path(), Change { mode, ..Change::default() }).await.is_ok(),
            6 => hasty.make_dir(path(), 0o755).await.is_ok(),
            7 => hasty.remove_dir(path()).await.is_ok(),
            _ => hasty.link(path(), path()).await.is_ok(),
        };
        sleep(world.draw_ms(0..40)).await;
    }
}

/// Watches `/w` until it shows `last`. Now and then it stops, also within a batch, and goes on in any region.
async fn follow(clients: &[Client], world: &World) -> Vec<(Time, Entries)> {
    let (mut entries, mut cursor, mut seen) = (Entries::new(), None::<String>, Vec::new());
    loop {
        let client = &clients[world.draw(0..clients.len())];
        let mut watcher = match Watcher::new(client, "/w", cursor.as_deref()).await {
            Err(Error::RetryLater(_)) => continue,
            watcher => watcher.unwrap(),
        };
        for _ in 0..world.draw(1..12) {
            let Ok(batch) = timeout(world.draw_ms(1..3000), watcher.next()).await else { continue };
            let (batch, stops) = (batch.unwrap(), world.chance(0.2));
            let taken =
                if stops { world.draw(0..=batch.changes.len()) } else { batch.changes.len() };
            apply(&mut entries, &batch.changes[..taken]);
            cursor = Some(batch.cursor_after(taken));
            if taken < batch.changes.len() {
                break;
            }
            seen.push((batch.time(), entries.clone()));
            if entries.contains_key(&Name::new("last").unwrap()) {
                return seen;
            }
        }
        sleep(world.pick(&[Duration::ZERO, Duration::ZERO, SECOND])).await;
    }
}

async fn watch_under_faults(world: World) -> Result<(), Violation> {
    let cluster = Cluster::found(world, Shape { regions: 2, ..Shape::default() }).await?;
    let (world, is_over) = (&cluster.world, Cell::new(false));
    let mut clients = Vec::new();
    for region in [EAST, WEST, EAST, WEST] {
        clients.push(cluster.caller(region).await?.client);
    }
    let (watching, writing) = clients.split_at(2);
    let root = &writing[0];
    for dir in ["/w", "/other"] {
        root.make_dir(dir, 0o755).await.unwrap();
    }
    // Every fourth directory grows and shrinks across the size from which it has an index.
    let fillers = if world.seed().is_multiple_of(4) { 1018 } else { 0 };
    for batch in Vec::from_iter(0..fillers).chunks(64) {
        let saves = batch.iter().map(|it| root.put(format!("/w/filler-{it}"), ""));
        join_all(saves).await.into_iter().for_each(|it| _ = it.unwrap());
    }
    watching[1].sync().await.unwrap();
    let mut kinds = Fault::value_variants().to_vec();
    kinds.retain(|it| !Fault::OF_BLOCKS.contains(it) && !Fault::OF_MARKS.contains(it));
    let kinds: Vec<_> = (0..4).map(|_| world.pick(&kinds)).collect();
    let events = async {
        let faults = async {
            let raged = Nemesis::new(&cluster).rage(&kinds, 6, 5 * SECOND).await;
            is_over.set(true);
            raged
        };
        join(faults, join_all(writing.iter().map(|it| meddle(it, world, &is_over)))).await.0?;
        cluster.until_regions_keep_up().await?;
        root.put("/w/last", "").await.map(drop).map_err(Violation::of)
    };
    let watchers = join_all([follow(watching, world), follow(watching, world)]);
    let (ended, seen) = join(events, timeout(600 * SECOND, watchers)).await;
    ended?;
    let seen = seen.expect("a watcher never heard of the last file").concat();
    for (time, entries) in seen.iter().rev().step_by(if fillers > 0 { 8 } else { 1 }) {
        let listing = root.at(*time).list("/w").await.unwrap().entries;
        assert!(Entries::from_iter(listing) == *entries, "the listing at {time:?} is another");
    }
    Ok(())
}

#[test]
fn watchers_that_stop_and_change_regions_under_faults_miss_nothing_and_repeat_nothing() {
    let run = |seed| World::run(seed, Detail::from_environment(), watch_under_faults);
    sweep(0..16, cores(), run, |_, report| {
        report.assert_passed();
        ControlFlow::<()>::Continue(())
    });
}

async fn watcher_in(cluster: &Cluster, region: RegionId) -> Result<(Client, Watcher), Violation> {
    let client = cluster.caller(region).await?.client;
    client.sync().await.unwrap();
    let mut watcher = Watcher::new(&client, "/a/w", None).await.unwrap();
    watcher.next().await.unwrap();
    Ok((client, watcher))
}

#[test]
fn an_idle_watcher_asks_next_to_nothing_and_hears_of_a_file_at_once_wherever_its_directory_is() {
    check(0..2, Shape { regions: 2, ..Shape::default() }, async |cluster| {
        let root = cluster.caller(EAST).await?;
        root.script(&["mkdir /a", "mkdir /a/w"]).await?;
        for (region, within) in [(EAST, SECOND / 20), (WEST, SECOND)] {
            let (client, mut watcher) = watcher_in(cluster, region).await?;
            let before = client.requests();
            let events = async {
                root.script(&["mv /a /b", "put /b/beside 1"]).await?;
                sleep(20 * SECOND).await;
                assert!(client.requests() - before <= 4, "{}", client.requests() - before);
                root.must(format!("put /b/w/{region} 1")).await.map(|_| Instant::now())
            };
            let (saved, batch) = join(events, watcher.next()).await;
            assert!(saved?.elapsed() < within);
            assert_eq!(
                Vec::from_iter(batch.unwrap().changes.iter().map(|it| it.word())),
                ["added"]
            );
            root.script(&["rm /b/beside", "mv /b /a"]).await?;
        }
        Ok(())
    });
}

#[test]
fn a_user_needs_the_right_to_list_at_every_time_since_the_cursor() {
    check(0..2, Shape::default(), async |cluster| {
        let root = cluster.caller(EAST).await?;
        root.script(&["mkdir /a", "mkdir /a/w"]).await?;
        let alice = cluster.caller_as(EAST, Role::User(ALICE)).await?.client.as_user(ALICE);
        let next =
            async |cursor: Option<&str>| Watcher::new(&alice, "/a/w", cursor).await?.next().await;
        for (dir, mode, is_closed) in
            [("/a", 0o711, false), ("/a", 0o700, true), ("/a/w", 0o711, true)]
        {
            let cursor = next(None).await.unwrap().cursor();
            root.must(chmod(dir, mode)).await?;
            root.must(format!("put /a/w/{mode}{} 1", dir.len())).await?;
            root.must(chmod(dir, 0o755)).await?;
            match next(Some(&cursor)).await {
                Ok(batch) => assert!(!is_closed && batch.changes.len() == 1),
                Err(error) => assert!(is_closed && error.is(FsError::AccessDenied), "{error}"),
            }
        }
        Ok(())
    });
}

#[test]
fn a_quiet_watcher_renews_its_cursor_and_one_that_is_too_old_is_refused() {
    check(0..1, Shape { retention: 4 * SECOND, ..Shape::default() }, async |cluster| {
        let root = cluster.caller(EAST).await?;
        root.script(&["mkdir /a", "mkdir /a/w"]).await?;
        let (client, mut watcher) = watcher_in(cluster, EAST).await?;
        let mut cursors = Vec::new();
        for _ in 0..10 {
            root.script(&["put /a/beside 1", "rm /a/beside"]).await?;
            let batch = watcher.next().await.unwrap();
            assert!(batch.changes.is_empty());
            cursors.push(batch.cursor());
        }
        let resume = async |cursor| Watcher::new(&client, "/a/w", Some(cursor)).await.err();
        assert!(matches!(resume(&cursors[0]).await, Some(Error::CursorLost(_))));
        assert_eq!(resume(&cursors[9]).await, None);
        Ok(())
    });
}
