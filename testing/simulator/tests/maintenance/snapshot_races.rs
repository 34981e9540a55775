//! Snapshots are made, read and deleted while writers change their trees, history is pruned within a
//! second, and nodes fail.
//!
//! The checker knows nothing of how the cluster reads the past. It replays the writes that were answered,
//! in the order of their times, up to a snapshot's instant. `SNAPSHOT_SEEDS=100..400` runs other seeds.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use clap::ValueEnum;
use futures::future::{try_join_all, try_join4};
use tidewater_client::{Client, Error, FsError, Listed, Onto, Snapshot, Snapshots, Time};
use tidewater_protocol::RegionId;
use tidewater_protocol::planted::Bug;
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::faults::{Fault, Nemesis};
use tokio::time::{sleep, timeout};

use crate::shelf::violation;
use crate::snapshots::{fails_with, forgetful, until_no_block_is_left};
use crate::{EAST, Outcome, Shelf, check, pass_s};

/// A writer waits this long, so that it always learns its outcome.
const OUTLASTS_FAULTS: Duration = Duration::from_secs(300);

const DIRS: [&str; 6] = ["/0/a", "/0/b", "/1/a", "/1/b", "/0/a/a", "/1/b/b"];
const SOURCES: [&str; 4] = ["/", "/0", "/1", "/0/a"];

/// For each path, nothing if it is a directory, or else the file's mode and bytes.
type Tree = BTreeMap<String, Option<(u16, Vec<u8>)>>;

#[derive(Debug, Clone)]
enum Write {
    Replace(String, Vec<u8>),
    Append(String, Vec<u8>),
    Chmod(String, u16),
    Remove(String),
    MakeDir(String),
    RemoveDir(String),
    Move(String, String),
}

impl Write {
    async fn send(&self, client: &Client) -> tidewater_client::Result<Time> {
        match self {
            Write::Replace(path, bytes) => Ok(client.replace(path, bytes.clone()).await?.time),
            Write::Append(path, bytes) => {
                let mut writer = client.writer(path, Onto::Append(None)).await?;
                writer.write(bytes.clone()).await?;
                Ok(writer.save().await?.time)
            }
            Write::Chmod(path, mode) => client.chmod(path, *mode).await,
            Write::Remove(path) => client.remove(path).await,
            Write::MakeDir(path) => Ok(client.make_dir(path, 0o755).await?.time),
            Write::RemoveDir(path) => client.remove_dir(path).await,
            Write::Move(from, to) => client.rename(from, to).await,
        }
    }

    fn apply(self, tree: &mut Tree) {
        match self {
            Write::Replace(path, bytes) => drop(tree.insert(path, Some((0o644, bytes)))),
            Write::Append(path, bytes) => {
                let file = tree.entry(path).or_insert(Some((0o644, Vec::new())));
                file.as_mut().unwrap().1.extend(bytes);
            }
            Write::Chmod(path, mode) => tree.get_mut(&path).unwrap().as_mut().unwrap().0 = mode,
            Write::Remove(path) | Write::RemoveDir(path) => drop(tree.remove(&path).unwrap()),
            Write::MakeDir(path) => drop(tree.insert(path, None)),
            Write::Move(from, to) => {
                let is_moved = |path: &String, _: &mut _| {
                    *path == from || path.starts_with(&format!("{from}/"))
                };
                let moved: Vec<_> = tree.extract_if(.., is_moved).collect();
                tree.extend(moved.into_iter().map(|(path, it)| (path.replacen(&from, &to, 1), it)));
            }
        }
    }
}

struct Race<'a> {
    shelf: &'a Shelf<'a>,
    is_over: Cell<bool>,
    writes: RefCell<Vec<(Time, Write)>>,
    /// What readers have seen in each snapshot.
    sightings: RefCell<Vec<(Arc<Snapshot>, Tree)>>,
    /// The names that must be listed, and those that must not be, in the end.
    promised: RefCell<BTreeMap<String, bool>>,
}

impl Race<'_> {
    fn draw_write(&self) -> Write {
        let world = self.shelf.world;
        let dir = || world.pick(&DIRS).to_owned();
        let file = || {
            let dir = if world.chance(0.5) { dir() } else { format!("/{}", world.draw(0..4)) };
            format!("{dir}/f{}", world.draw(0..2))
        };
        let bytes = || vec![world.draw(0..=255); world.pick(&[5, 1500, 3000])];
        match world.draw(0..16) {
            0..4 => Write::Replace(file(), bytes()),
            4..6 => Write::Append(file(), bytes()),
            6 => Write::Chmod(file(), world.pick(&[0o600, 0o755])),
            7..9 => Write::Remove(file()),
            9..12 => Write::Move(file(), file()),
            12..14 => Write::MakeDir(dir()),
            14 => Write::RemoveDir(dir()),
            _ => Write::Move(dir(), dir()),
        }
    }

    async fn write(&self) -> Outcome {
        let client = self.shelf.cluster.caller(EAST).await?.client.with_timeout(OUTLASTS_FAULTS);
        while !self.is_over.get() {
            let write = self.draw_write();
            match write.send(&client).await {
                Ok(time) => self.writes.borrow_mut().push((time, write)),
                Err(Error::FsError(..) | Error::Refused(_)) => {}
                Err(error) => return Err(violation((write, error))),
            }
            sleep(self.shelf.world.draw_ms(0..150)).await;
        }
        Ok(())
    }

    /// Makes snapshots and deletes some. One creator in four dies during its call.
    async fn create(&self, region: RegionId) -> Outcome {
        let (world, client) = (self.shelf.world, self.shelf.client(region));
        for name in (0..).map(|number| format!("{region}-{number}")) {
            sleep(world.draw_ms(0..2000)).await;
            if self.is_over.get() {
                break;
            }
            let lives_for =
                if world.chance(0.25) { world.draw_ms(0..150) } else { OUTLASTS_FAULTS };
            let answered = self.writes.borrow().iter().map(|(time, _)| *time).max();
            match timeout(lives_for, Snapshots::of(client).create(world.pick(&SOURCES), &name))
                .await
            {
                Ok(Ok(published)) => {
                    self.promised.borrow_mut().insert(name.clone(), true);
                    match Snapshots::of(client).find(&name).await {
                        Ok(it) if answered <= Some(it.instant) && it.instant < published => {}
                        Err(Error::RetryLater(_)) => {}
                        other => return Err(violation((name, answered, published, other))),
                    }
                }
                Ok(Err(Error::FsError(FsError::NotFound, _) | Error::Refused(_))) => {
                    self.promised.borrow_mut().insert(name, false);
                    continue;
                }
                Ok(Err(Error::OutcomeUnknown(_))) | Err(_) => continue,
                Ok(Err(error)) => return Err(violation((name, error))),
            }
            if world.chance(0.4) {
                sleep(world.draw_ms(0..2000)).await;
                match Snapshots::of(client).delete(&name).await {
                    Ok(_) => drop(self.promised.borrow_mut().insert(name, false)),
                    Err(Error::Refused(_)) => {}
                    Err(Error::OutcomeUnknown(_)) => drop(self.promised.borrow_mut().remove(&name)),
                    Err(error) => return Err(violation((name, error))),
                }
            }
        }
        Ok(())
    }

    /// Reads whole snapshots, as far as that can be done.
    async fn read(&self, region: RegionId) -> Outcome {
        let client = self.shelf.cluster.caller(region).await?.client;
        while !self.is_over.get() {
            sleep(self.shelf.world.draw_ms(0..1000)).await;
            let Some(snapshot) =
                Snapshots::of(&client).list().await.ok().and_then(|all| {
                    (!all.value.is_empty()).then(|| self.shelf.world.pick(&all.value))
                })
            else {
                continue;
            };
            match self.look_at(&client, snapshot.clone()).await {
                Ok(()) | Err(Error::RetryLater(_)) => {}
                Err(Error::FsError(FsError::NotFound | FsError::SnapshotDeleted, _)) => {
                    self.require_deleted(&snapshot).await?;
                }
                Err(error) => return Err(violation((snapshot, error))),
            }
        }
        Ok(())
    }

    async fn require_deleted(&self, snapshot: &Snapshot) -> Outcome {
        let patient = self.shelf.client(EAST).with_timeout(OUTLASTS_FAULTS);
        let all = Snapshots::of(&patient).list().await.map_err(violation)?.value;
        if all.iter().any(|it| it.id == snapshot.id) {
            Err(violation(("has lost a name", snapshot)))
        } else {
            Ok(())
        }
    }

    async fn look_at(
        &self,
        client: &Client,
        snapshot: Arc<Snapshot>,
    ) -> tidewater_client::Result<()> {
        let (top, mut tree) = (format!("/.snapshots/{}", snapshot.name), Tree::new());
        for entry in client.list_tree(&top).await?.value {
            let path = format!("/{}", String::from_utf8(entry.path).unwrap());
            let file = match entry.listed {
                Listed::Directory(_) => None,
                Listed::File(file) => {
                    Some((file.access.mode, client.get(format!("{top}{path}")).await?.to_vec()))
                }
            };
            tree.insert(path, file);
        }
        self.sightings.borrow_mut().push((snapshot, tree));
        Ok(())
    }

    /// What the source of `snapshot` held at its instant.
    fn expected(&self, snapshot: &Snapshot) -> Tree {
        let mut tree: Tree = (0..Shelf::DIRS).map(|dir| (format!("/{dir}"), None)).collect();
        let mut writes = self.writes.borrow().clone();
        writes.retain(|(time, _)| *time <= snapshot.instant);
        writes.sort_by_key(|(time, _)| *time);
        writes.into_iter().for_each(|(_, write)| write.apply(&mut tree));
        let source = snapshot.source_path().trim_end_matches('/').to_owned();
        assert!(source.is_empty() || tree.contains_key(&source), "{snapshot:?} had no source");
        let below = |path: &str| Some(path.strip_prefix(&source)?.strip_prefix('/')?.to_owned());
        tree.into_iter()
            .filter_map(|(path, it)| Some((format!("/{}", below(&path)?), it)))
            .collect()
    }

    fn compare(&self) -> Outcome {
        let outline = |tree: &Tree| -> Vec<_> {
            let short =
                |(mode, bytes): &(u16, Vec<u8>)| (*mode, bytes.len(), bytes.last().copied());
            tree.iter().map(|(path, file)| (path.clone(), file.as_ref().map(short))).collect()
        };
        for (snapshot, seen) in self.sightings.take() {
            let expected = self.expected(&snapshot);
            if seen != expected {
                let (seen, expected) = (outline(&seen), outline(&expected));
                return Err(Violation(format!(
                    "{snapshot:?}\nshows {seen:?}\nand not {expected:?}"
                )));
            }
        }
        Ok(())
    }
}

async fn race(shelf: &Shelf<'_>, faults: usize) -> Outcome {
    let (is_over, writes, sightings, promised) = Default::default();
    let (race, east) = (Race { shelf, is_over, writes, sightings, promised }, shelf.client(EAST));
    let regions: Vec<_> = shelf.cluster.map().region_ids().collect();
    let mut kinds = Fault::value_variants().to_vec();
    kinds.retain(|kind| !Fault::OF_BLOCKS.contains(kind));
    let mut kinds: Vec<_> = (0..3).map(|_| shelf.world.pick(&kinds)).collect();
    kinds.push(Fault::Kill);
    let rage = async {
        // Whatever else is drawn, one snapshot with blocks lives through all of the faults.
        let write = Write::Replace("/3/first".into(), vec![1; 3000]);
        let time = write.send(east).await.map_err(violation)?;
        race.writes.borrow_mut().push((time, write));
        pass_s(1).await;
        Snapshots::of(east).create("/", "first").await.map_err(violation)?;
        race.promised.borrow_mut().insert("first".into(), true);
        Nemesis::new(shelf.cluster).rage(&kinds, faults, Duration::from_secs(8)).await?;
        pass_s(4).await;
        race.is_over.set(true);
        Ok(())
    };
    let writers = try_join_all((0..4).map(|_| race.write()));
    let creators = try_join_all(regions.iter().map(|&region| race.create(region)));
    let readers = try_join_all(regions.iter().map(|&region| race.read(region)));
    try_join4(rage, writers, creators, readers).await?;
    race.compare()?;

    // From here on, only the snapshots keep any file.
    pass_s(5).await;
    for dir in (0..Shelf::DIRS).map(|dir| format!("/{dir}")) {
        east.remove_all(&dir).await.map_err(violation)?;
        east.make_dir(&dir, 0o777).await.map_err(violation)?;
    }
    pass_s(8).await;
    let snapshots = Snapshots::of(east).list().await.map_err(violation)?.value;
    for (name, is_there) in race.promised.take() {
        let is_listed = snapshots.iter().any(|it| it.name.as_bytes() == name.as_bytes());
        assert_eq!(is_listed, is_there, "snapshot {name}");
    }
    for &region in &regions {
        let cold = shelf.cluster.caller(region).await?.client;
        cold.sync().await.map_err(violation)?;
        for snapshot in &snapshots {
            let seen = race.look_at(&cold, snapshot.clone()).await;
            seen.map_err(|error| violation(("cannot be read", snapshot, error)))?;
        }
    }
    race.compare()?;
    shelf.verify().await?;

    try_join_all(snapshots.iter().map(|it| Snapshots::of(east).delete(it.name.as_bytes())))
        .await
        .map_err(violation)?;
    until_no_block_is_left(shelf).await
}

fn shape() -> Shape {
    Shape { sets: 2, ..forgetful(2) }
}

pub fn seeds(variable: &str, usual: Range<u64>) -> Range<u64> {
    let Ok(seeds) = std::env::var(variable) else { return usual };
    let (first, end) = seeds.split_once("..").expect("a range");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn each_shows_the_tree_of_its_instant_whatever_fails() {
    check(seeds("SNAPSHOT_SEEDS", 0..8), shape(), async |shelf| race(shelf, 8).await);
}

#[test]
fn the_race_catches_a_purge_that_ignores_holds() {
    fails_with((Bug::PurgeHeldFile, "cannot be read"), shape(), async |shelf| race(shelf, 0).await);
}
