//! Links and copies race with writes, removals, purges and restores, in two regions and two replica sets, while nodes fail.
//!
//! The checker replays every answer, a no too, in the order of their times on a model that has true inodes.
//! `LINK_SEEDS=100..400` runs other seeds.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use clap::ValueEnum;
use futures::future::{try_join, try_join_all};
use tidewater_check::{Depth, Problem};
use tidewater_client::{
    Client, Entry, Error, Excerpt, FsError, Listed, Onto, Part, Snapshots, Time, WriteOptions,
    Writing, XattrChange,
};
use tidewater_protocol::link::MAX_LINKS;
use tidewater_protocol::planted::Bug;
use tidewater_protocol::read::GetExtents;
use tidewater_protocol::write::Mutate;
use tidewater_protocol::{DirId, File, GroupId, RegionId, Role, RpcError, User};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::faults::{Fault, Nemesis};
use tidewater_simulator::sim::Death;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::appending::append;
use crate::lost_records::{FIRST, SECOND, back_up_at_rest, prepare};
use crate::restored_primary::restore;
use crate::shelf::violation;
use crate::snapshot_races::seeds;
use crate::snapshots::{fails_with, forgetful, until_no_block_is_left};
use crate::{EAST, Outcome, Shelf, WEST, check, pass_s, run};

/// A writer waits this long for its outcome.
const OUTLASTS_FAULTS: Duration = Duration::from_secs(300);

#[derive(Debug, Clone)]
enum Call {
    /// So many bytes of that value.
    Save(String, Onto, (u8, usize)),
    Link(String, String),
    /// The two halves of a copy, which has that number.
    Find(String, u64),
    Copy(u64, String),
    Chmod(String, u16),
    Remove(String),
    Restore(String),
    Move(String, String),
}

#[derive(Default)]
struct Model {
    names: BTreeMap<String, usize>,
    /// The mode and the bytes of each inode.
    inodes: Vec<(u16, Vec<u8>)>,
    removed: BTreeMap<String, (u16, Vec<u8>)>,
    /// The names that each removed file has gone on in. It comes back with no bit that one of them lacks.
    successors: BTreeMap<String, BTreeSet<String>>,
    /// The removed files that had gone on in each name when it ended. They go on in what is restored there too.
    passed: BTreeMap<String, Vec<String>>,
    /// The id of each directory, by which the successor is chosen among several links.
    dirs: BTreeMap<String, DirId>,
    found: BTreeMap<u64, Vec<u8>>,
}

impl Model {
    fn inode(&self, path: &str) -> Result<usize, FsError> {
        self.names.get(path).copied().ok_or(FsError::NotFound)
    }

    fn links(&self, inode: usize) -> usize {
        self.names.values().filter(|&&it| it == inode).count()
    }

    /// Frees a name. Its file goes on in another link, and in the next file of that name if it `is_superseded`.
    fn end(&mut self, path: &str, is_superseded: bool) {
        let Some(inode) = self.names.remove(path) else { return };
        let links = self.names.iter().filter(|(_, it)| **it == inode).map(|(link, _)| link);
        let link = links.max_by_key(|it| (it[..2] == path[..2], self.dirs[&it[..2]])).cloned();
        for (removed, successors) in &mut self.successors {
            if successors.remove(path) {
                self.passed.entry(path.into()).or_default().push(removed.clone());
                successors
                    .extend(link.clone().into_iter().chain(is_superseded.then(|| path.into())));
                if link.is_none() {
                    self.removed.get_mut(removed).unwrap().0 &= self.inodes[inode].0;
                }
            }
        }
    }

    fn create(&mut self, path: String, file: (u16, Vec<u8>)) {
        self.end(&path, false);
        self.names.insert(path, self.inodes.len());
        self.inodes.push(file);
    }

    fn apply(&mut self, call: Call) -> Result<(), FsError> {
        match call {
            Call::Save(path, onto, (value, len)) => {
                match self.inode(&path).ok().filter(|_| onto != Onto::Replace) {
                    None => self.create(path, (0o644, vec![value; len])),
                    Some(inode) if self.links(inode) > 1 => {
                        let Onto::Supersede { .. } = onto else { return Err(FsError::Linked) };
                        self.end(&path, true);
                        self.create(path, (self.inodes[inode].0, vec![value; len]));
                    }
                    Some(inode) if onto.appends() => self.inodes[inode].1.extend(vec![value; len]),
                    Some(inode) => self.inodes[inode].1 = vec![value; len],
                }
            }
            Call::Link(from, to) => match self.inode(&from)? {
                _ if self.names.contains_key(&to) => return Err(FsError::Exists),
                inode => _ = self.names.insert(to, inode),
            },
            Call::Find(path, copy) => {
                _ = self.found.insert(copy, self.inodes[self.inode(&path)?].1.clone())
            }
            Call::Copy(copy, path) => self.create(path, (0o644, self.found[&copy].clone())),
            Call::Chmod(path, mode) => {
                self.inode(&path).map(|inode| self.inodes[inode].0 = mode)?
            }
            Call::Remove(path) => {
                self.removed.insert(path.clone(), self.inodes[self.inode(&path)?].clone());
                self.successors.insert(path.clone(), [path.clone()].into());
                self.end(&path, false);
            }
            Call::Restore(path) => {
                let (mode, bytes) = self.removed[&path].clone();
                let present = self.successors[&path].iter().map(|it| self.inodes[self.names[it]].0);
                self.create(path.clone(), (present.fold(mode, |left, it| left & it), bytes));
                for removed in self.passed.remove(&path).unwrap_or_default() {
                    self.successors.get_mut(&removed).unwrap().insert(path.clone());
                }
            }
            Call::Move(from, to) => {
                let inode = self.inode(&from)?;
                if self.inode(&to) != Ok(inode) {
                    self.end(&to, false);
                    self.names.insert(to.clone(), inode);
                    self.names.remove(&from);
                    for successors in self.successors.values_mut() {
                        if successors.remove(&from) {
                            successors.insert(to.clone());
                        }
                    }
                }
            }
        }
        Ok(())
    }

    async fn compare(&self, client: &Client) -> Outcome {
        client.sync().await.map_err(violation)?;
        let mut numbers = BTreeMap::new();
        for (path, &inode) in &self.names {
            let bytes = client
                .get(path)
                .await
                .map_err(|error| violation((path, "cannot be read", error)))?;
            let file = file_at(client, path).await;
            if (file.access.mode, bytes.into()) != self.inodes[inode] {
                return Err(Violation(format!("{path} differs from the model")));
            }
            assert_eq!(links(client, path).await, self.links(inode), "{path}");
            assert_eq!(
                *numbers.entry(file.inode()).or_insert(inode),
                inode,
                "{path} has another file's inode"
            );
        }
        let inodes: BTreeSet<_> = self.names.values().collect();
        assert_eq!(numbers.len(), inodes.len(), "links have different inodes");
        Ok(())
    }
}

async fn file_at(client: &Client, path: &str) -> File {
    let Entry::File(file) = client.lookup(path).await.unwrap().value.entry else { unreachable!() };
    file
}

async fn links(client: &Client, path: &str) -> usize {
    let Some(link) = file_at(client, path).await.link else { return 1 };
    client.count_links(link).await.unwrap().expect("a marked file has a list").0 as usize
}

pub async fn copy(client: &Client, from: &str, to: &str) -> tidewater_client::Result<()> {
    let mut writer = client.create(to).await?;
    writer.join(&[Excerpt::whole(client.find_readable(from).await?)]).await?;
    writer.close().await.map(drop)
}

type Answer = (Time, Call, Result<(), FsError>);

struct Race<'a> {
    shelf: &'a Shelf<'a>,
    is_over: Cell<bool>,
    next: Cell<u64>,
    answers: RefCell<Vec<Answer>>,
}

impl Race<'_> {
    fn path(&self) -> String {
        self.shelf.world.pick(&["/0/a", "/0/b", "/0/c", "/1/a", "/1/b", "/2/a", "/3/a"]).into()
    }

    /// Returns whether the answer is yes.
    fn note(&self, call: Call, answer: tidewater_client::Result<Time>) -> Result<bool, Violation> {
        let (time, answer) = match (answer, &call) {
            (Ok(time), _) => (time, Ok(())),
            // The version has been purged.
            (
                Err(Error::FsError(FsError::NotFound | FsError::Fenced | FsError::Pruned, _)),
                Call::Restore(_) | Call::Copy(..),
            ) => return Ok(false),
            (
                Err(Error::FsError(FsError::Fenced, _) | Error::Refused(RpcError::Purged)),
                Call::Link(from, _),
            ) => return Err(violation((from, "cannot be read"))),
            (Err(Error::Refused(_)), _) => return Ok(false),
            (Err(Error::FsError(no, time)), _) => (time, Err(no)),
            (Err(error), _) => return Err(violation((call, error))),
        };
        self.answers.borrow_mut().push((time, call, answer));
        Ok(answer.is_ok())
    }

    async fn send(&self, client: &Client, call: Call) -> Result<bool, Violation> {
        let answer = async |writing: &Writing<'_>| {
            match &call {
                &Call::Save(ref path, onto, (value, len)) => loop {
                    let mut writer = writing.writer(path, onto).await?;
                    writer.write(vec![value; len]).await?;
                    match writer.close().await {
                        // An append goes to the home of the file that it has seen.
                        Err(error) if error.is(FsError::Outdated) || error.is(FsError::Fenced) => {}
                        saved => break Ok(saved?.time),
                    }
                },
                Call::Link(from, to) => writing.link_file(from, &|_| true, to).await,
                Call::Chmod(path, mode) => {
                    writing
                        .change(
                            path,
                            tidewater_client::Change { mode: Some(*mode), ..Default::default() },
                        )
                        .await
                }
                Call::Remove(path) => writing.remove(path).await,
                Call::Restore(path) => Ok(writing.restore(path).await?.time),
                Call::Move(from, to) => writing.rename(from, to).await,
                Call::Find(..) | Call::Copy(..) => unreachable!("a copy has two answers"),
            }
        };
        self.note(call.clone(), settled(client, answer).await)
    }

    async fn copy(&self, client: &Client, number: u64) -> Result<bool, Violation> {
        let (from, to) = (self.path(), self.path());
        let Ok(found) = client.lookup(&from).await else { return Ok(false) };
        self.note(Call::Find(from, number), Ok(found.time))?;
        // Some outwait the retention.
        sleep(self.shelf.world.pick(&[0, 0, 1, 2, 3].map(Duration::from_secs))).await;
        let copied = async |writing: &Writing<'_>| {
            let mut writer = writing.writer(&to, Onto::Replace).await?;
            writer.join(&[Excerpt::whole(found)]).await?;
            Ok(writer.close().await?.time)
        };
        self.note(Call::Copy(number, to.clone()), settled(client, copied).await)
    }

    async fn write(&self, client: Client) -> Outcome {
        let (world, client) = (self.shelf.world, &client.with_timeout(OUTLASTS_FAULTS));
        while !self.is_over.get() {
            let number = self.next.replace(self.next.get() + 1);
            let onto = [
                Onto::Replace,
                Onto::Overwrite,
                Onto::Append(None),
                Onto::Append(None),
                Onto::Supersede { at_most: 0o777 },
            ];
            let own = format!("/{}/{number}", number % Shelf::DIRS);
            let calls = match world.pick(&Vec::from_iter(0..16)) {
                0..4 => vec![Call::Save(
                    self.path(),
                    world.pick(&onto),
                    (number as u8, world.pick(&[10, 3000, 5000])),
                )],
                4..8 => {
                    let to = self.path();
                    vec![Call::Remove(to.clone()), Call::Link(self.path(), to)]
                }
                8..10 => vec![Call::Link(self.path(), self.path())],
                10 => vec![Call::Chmod(self.path(), 0o600 + number as u16 % 64)],
                11 => vec![Call::Move(self.path(), self.path())],
                12 => vec![
                    Call::Link(self.path(), own.clone()),
                    Call::Remove(own.clone()),
                    Call::Restore(own),
                ],
                13 => vec![Call::Link(self.path(), own)],
                _ => self.copy(client, number).await.map(|_| Vec::new())?,
            };
            for call in calls {
                self.send(client, call).await?;
            }
            sleep(world.draw_ms(0..300)).await;
        }
        Ok(())
    }
}

/// Makes a `write`. If a cut leaves that in doubt, asks until the cluster tells whether it took effect.
pub async fn settled(
    client: &Client,
    write: impl AsyncFnOnce(&Writing<'_>) -> tidewater_client::Result<Time>,
) -> tidewater_client::Result<Time> {
    let (recorder, mut requests) = mpsc::channel(1);
    let (recording, mut last) = (client.with(WriteOptions::recording(recorder)), None);
    let mut writing = Box::pin(write(&recording));
    let answer = loop {
        tokio::select! {
            biased;
            answer = &mut writing => break answer,
            Some((request, may_go)) = requests.recv() => (last, _) = (Some(request), may_go.send(true)),
        }
    };
    let (Err(Error::OutcomeUnknown(_)), Some(last)) = (&answer, last) else { return answer };
    if client.is_in_primary() {
        return answer;
    }
    // So dated, it can no longer run.
    let (question, deadline) =
        (Mutate { not_after: Time::ZERO, ..*last }, Instant::now() + OUTLASTS_FAULTS);
    loop {
        match client.resend(&question, deadline).await {
            Err(Error::OutcomeUnknown(_)) if Instant::now() < deadline => pass_s(1).await,
            // Such a no may be one that the client would have answered with another request.
            Err(Error::FsError(..)) => return Err(Error::Refused(RpcError::Expired)),
            answer => return answer.map(|it| it.time),
        }
    }
}

/// Four writers are in the primary, and four in the `other` region.
async fn race(
    shelf: &Shelf<'_>,
    other: RegionId,
    faults: impl Future<Output = Outcome>,
) -> Outcome {
    let (is_over, next, answers) = Default::default();
    let race = Race { shelf, is_over, next, answers };
    let rage = async { faults.await.map(|()| race.is_over.set(true)) };
    let write = async |region| race.write(shelf.cluster.caller(region).await?.client).await;
    try_join(rage, try_join_all([[EAST; 4], [other; 4]].concat().into_iter().map(write))).await?;

    let (mut model, mut answers) = (Model::default(), race.answers.take());
    for (name, listed) in shelf.client(EAST).list("/").await.map_err(violation)?.entries {
        if let Listed::Directory(dir) = listed {
            model.dirs.insert(format!("/{name}"), dir);
        }
    }
    answers.sort_by_key(|(time, call, answer)| {
        (*time, answer.is_err() || matches!(call, Call::Find(..)))
    });
    for (time, call, answer) in answers {
        let expected = model.apply(call.clone());
        if answer != expected {
            return Err(Violation(format!(
                "{call:?} at {time:?} got {answer:?}, and not {expected:?}"
            )));
        }
    }
    pass_s(10).await;
    for region in [EAST, WEST] {
        model.compare(&shelf.cluster.caller(region).await?.client).await?;
    }
    shelf.until_sound(EAST).await?;
    remove_all(shelf).await
}

async fn remove_all(shelf: &Shelf<'_>) -> Outcome {
    for dir in (0..Shelf::DIRS).map(|dir| format!("/{dir}")) {
        shelf.client(EAST).remove_all(&dir).await.map_err(violation)?;
        shelf.client(EAST).make_dir(&dir, 0o777).await.map_err(violation)?;
    }
    until_no_block_is_left(shelf).await
}

fn shape(regions: usize) -> Shape {
    Shape { sets: 2, ..forgetful(regions) }
}

#[test]
fn every_answer_is_that_of_true_hard_links_whatever_fails() {
    race_under_any_faults(EAST, Fault::Kill);
}

#[test]
fn so_is_every_answer_in_another_region_that_is_cut_off_now_and_then() {
    race_under_any_faults(WEST, Fault::CutRegion);
}

fn race_under_any_faults(other: RegionId, always: Fault) {
    check(seeds("LINK_SEEDS", 0..6), shape(2), async |shelf| {
        let mut kinds = Fault::value_variants().to_vec();
        kinds.retain(|kind| !Fault::OF_BLOCKS.contains(kind));
        let kinds = [shelf.world.pick(&kinds), shelf.world.pick(&kinds), always];
        let faults = async {
            Nemesis::new(shelf.cluster).rage(&kinds, 6, Duration::from_secs(8)).await?;
            calm(20).await
        };
        race(shelf, other, faults).await
    });
}

#[test]
fn so_is_every_answer_in_another_region_while_leaders_are_killed() {
    check(seeds("LINK_SEEDS", 0..4), shape(2), async |shelf| {
        let groups: Vec<_> =
            shelf.cluster.map().shards.groups().chain([GroupId::Coordinator; 4]).collect();
        let faults = async {
            for _ in 0..5 {
                calm(4).await?;
                let leader = shelf.cluster.leader(shelf.world.pick(&groups)).await?;
                leader.machine.stop(Death::Kill);
                sleep(shelf.world.draw_ms(0..3000)).await;
                leader.start();
            }
            Ok(())
        };
        race(shelf, WEST, faults).await
    });
}

async fn calm(seconds: u64) -> Outcome {
    pass_s(seconds).await;
    Ok(())
}

#[test]
fn the_race_catches_a_purge_of_shared_bytes() {
    fails_with((Bug::PurgeSharedRecord, "cannot be read"), shape(2), async |shelf| {
        race(shelf, WEST, calm(30)).await
    });
}

#[test]
fn the_race_catches_a_link_with_outdated_bytes() {
    fails_with((Bug::LinkOutdatedVersion, "differs from the model"), shape(2), async |shelf| {
        race(shelf, WEST, calm(120)).await
    });
}

#[test]
fn copies_of_copies_of_any_kind_of_file_store_no_block_and_outlive_their_originals() {
    check(0..2, shape(2), async |shelf| {
        let (east, west) = (shelf.client(EAST), shelf.client(WEST));
        for (name, len) in [("empty", 0), ("inline", 900), ("stored", 300_000), ("appended", 500)] {
            east.put(format!("/0/{name}"), vec![1; len]).await.unwrap();
        }
        for len in [4000, 7, 9000] {
            append(shelf, WEST, "/0/appended", &vec![len as u8; len]).await;
        }
        let mut writer = east.create("/0/patched").await.unwrap();
        let parts = [
            (0..300_000, Part::Kept),
            (300_000..900_000, Part::Hole),
            (900_000..905_000, Part::New),
        ];
        writer.patch(Some(&east.lookup("/0/stored").await.unwrap()), &parts).await.unwrap();
        writer.write(vec![2; 5000]).await.and(writer.close().await).unwrap();
        let names = ["empty", "inline", "stored", "appended", "patched"];
        let texts = try_join_all(names.map(|name| east.get(format!("/0/{name}")))).await.unwrap();
        Snapshots::of(east).create("/0", "s").await.unwrap();
        try_join_all(names.map(|name| east.remove(format!("/0/{name}")))).await.unwrap();
        pass_s(20).await;
        let blocks = [EAST, WEST].map(|region| shelf.blocks(region));

        for name in names {
            let [first, second, third, last] = [1, 2, 3, 0].map(|dir| format!("/{dir}/{name}"));
            copy(west, &format!("/.snapshots/s/{name}"), &first).await.unwrap();
            east.link(&first, &second).await.unwrap();
            copy(east, &second, &third).await.unwrap();
            west.link(&third, &last).await.unwrap();
            try_join_all([first, second, third].map(|path| west.remove(path))).await.unwrap();
        }
        Snapshots::of(east).delete("s").await.unwrap();
        pass_s(20).await;
        assert_eq!([EAST, WEST].map(|region| shelf.blocks(region)), blocks);
        for (name, text) in names.into_iter().zip(texts) {
            append(shelf, EAST, &format!("/0/{name}"), b"more").await;
            let cold = shelf.cluster.caller(WEST).await?.client;
            cold.sync().await.unwrap();
            assert!(
                cold.get(format!("/0/{name}")).await.unwrap() == [&text, &b"more"[..]].concat()
            );
        }
        remove_all(shelf).await
    });
}

#[test]
fn a_user_links_only_her_own_files_and_her_copy_leads_nobody_to_its_original() {
    check(0..1, shape(1), async |shelf| {
        let (root, user) = (shelf.client(EAST), User { uid: 1000, gid: 1000, groups: Vec::new() });
        let alice =
            shelf.cluster.caller_as(EAST, Role::User(user.clone())).await?.client.as_user(user);
        let original = root.put("/0/roots", vec![1; 5000]).await.unwrap().value;
        root.chmod("/0/roots", 0o666).await.unwrap();
        assert!(alice.link("/0/roots", "/1/frozen").await.unwrap_err().is(FsError::NotPermitted));

        copy(&alice, "/0/roots", "/1/copy").await.unwrap();
        alice.link("/1/copy", "/2/link").await.unwrap();
        for path in ["/1/copy", "/2/link"] {
            let file = file_at(&alice, path).await;
            let call = GetExtents { tail: file.tail.unwrap(), offset: 0, seen: alice.seen() };
            let extents = alice.call_replica(original.home().into(), &call).await.unwrap().unwrap();
            assert!(!format!("{file:?} {extents:?}").contains(&original.to_string()));
            assert_ne!(file.inode().number(), file_at(root, "/0/roots").await.inode().number());
        }
        root.chmod("/0/roots", 0o622).await.unwrap();
        let redacted = Excerpt::whole(alice.lookup("/0/roots").await.unwrap());
        let joined = alice.create("/1/stolen").await.unwrap().join(&[redacted]).await;
        assert!(joined.unwrap_err().is(FsError::AccessDenied));
        root.chmod("/1", 0o700).await.unwrap();
        assert!(alice.link("/1/copy", "/2/other").await.unwrap_err().is(FsError::AccessDenied));
        remove_all(shelf).await
    });
}

#[test]
fn a_file_has_a_bounded_number_of_names_and_one_change_reaches_them_all() {
    check(0..1, shape(1), async |shelf| {
        let (east, name) = (shelf.client(EAST), |number| format!("/{}/{number:0255}", number % 4));
        east.put(name(0), vec![1; 1024]).await.unwrap();
        for number in 1..MAX_LINKS {
            east.link(name(0), name(number)).await.unwrap();
        }
        assert!(east.link(name(0), name(MAX_LINKS)).await.unwrap_err().is(FsError::TooManyLinks));
        let set = |len| {
            let change = XattrChange {
                name: "user.a".into(),
                value: Some(vec![1; len].into()),
                expect: None,
            };
            east.change_xattr(name(5), None, change)
        };
        assert!(set(600).await.unwrap_err().is(FsError::TooManyLinks));
        set(500).await.and(east.chmod(name(7), 0o600).await).unwrap();
        let last = file_at(east, &name(MAX_LINKS - 1)).await;
        assert_eq!((last.access.mode, last.xattrs.get(b"user.a").unwrap().len()), (0o600, 500));
        remove_all(shelf).await
    });
}

#[test]
fn a_link_can_be_read_after_the_home_of_its_bytes_has_gone_back() {
    run(0..1, shape(1), async |shelf| {
        let east = shelf.client(EAST);
        prepare(shelf, FIRST).await;
        east.put("/home/f", vec![7; 5000]).await.unwrap();
        let backup = back_up_at_rest(shelf, shelf.cluster.voters(FIRST.into())).await;
        east.link("/home/f", "/away/f").await.unwrap();
        shelf.cluster.until_at_rest().await?;
        restore(shelf.cluster, backup).await;
        pass_s(20).await;
        assert!(east.get("/away/f").await.unwrap() == vec![7; 5000]);
        // It has its share of them again, too.
        east.remove("/home/f").await.unwrap();
        pass_s(120).await;
        let reader = shelf.cluster.caller(EAST).await?.client;
        assert!(reader.get("/away/f").await.unwrap() == vec![7; 5000]);
        Ok(())
    });
}

#[test]
fn so_can_a_link_of_a_file_that_is_younger_than_the_backup() {
    for appended in [&b""[..], b"inline"] {
        run(0..1, shape(1), async |shelf| {
            let (east, backup) = (shelf.client(EAST), prepare(shelf, FIRST).await);
            east.put("/home/f", vec![7; 5000]).await.unwrap();
            append(shelf, EAST, "/home/f", appended).await;
            east.link("/home/f", "/away/f").await.unwrap();
            shelf.cluster.until_at_rest().await?;
            restore(shelf.cluster, backup).await;
            for seconds in [20, 100] {
                pass_s(seconds).await;
                let cold = shelf.cluster.caller(EAST).await?.client;
                assert!(cold.get("/away/f").await.unwrap() == [&[7; 5000], appended].concat());
            }
            Ok(())
        });
    }
}

#[test]
fn a_young_original_that_was_moved_away_outlives_its_copy_after_a_restore() {
    run(0..4, shape(1), async |shelf| {
        let (east, backup) = (shelf.client(EAST), prepare(shelf, FIRST).await);
        east.put("/home/f", vec![7; 5000]).await.unwrap();
        east.link("/home/f", "/away/f").await.unwrap();
        east.rename("/home/f", "/away/g").await.unwrap();
        shelf.cluster.until_at_rest().await?;
        restore(shelf.cluster, backup).await;
        pass_s(20).await;
        assert!(east.get("/away/f").await.unwrap() == vec![7; 5000]);
        east.remove("/away/f").await.unwrap();
        pass_s(120).await;
        let reader = shelf.cluster.caller(EAST).await?.client;
        assert!(reader.get("/away/g").await.unwrap() == vec![7; 5000]);
        Ok(())
    });
}

#[test]
fn a_link_of_a_young_file_of_many_appends_can_be_read_after_a_restore() {
    run(0..1, shape(1), async |shelf| {
        let (east, backup) = (shelf.client(EAST), prepare(shelf, FIRST).await);
        east.put("/home/f", vec![7; 5000]).await.unwrap();
        for _ in 0..4 {
            append(shelf, EAST, "/home/f", &[7; 5000]).await;
        }
        east.link("/home/f", "/away/f").await.unwrap();
        shelf.cluster.until_at_rest().await?;
        restore(shelf.cluster, backup).await;
        pass_s(20).await;
        assert!(east.get("/away/f").await.unwrap() == vec![7; 25_000]);
        Ok(())
    });
}

#[test]
fn check_finds_the_half_of_a_link_that_a_backup_leaves_and_the_source_can_be_mended() {
    for goes_back in [FIRST, SECOND] {
        run(0..2, shape(1), async |shelf| {
            let east = shelf.client(EAST);
            prepare(shelf, FIRST).await;
            east.put("/home/f", vec![7; 5000]).await.unwrap();
            let backup = back_up_at_rest(shelf, shelf.cluster.voters(goes_back.into())).await;
            east.link("/home/f", "/away/f").await.unwrap();
            shelf.cluster.until_at_rest().await?;
            restore(shelf.cluster, backup).await;
            pass_s(20).await;

            let marked = if goes_back == FIRST { "/away/f" } else { "/home/f" };
            let operator = shelf.cluster.operator().await?;
            let problems =
                async || tidewater_check::check(&operator, Depth::Tree).await.unwrap().problems;
            let found = problems().await;
            assert!(
                found.iter().any(
                    |it| matches!(it, Problem::MiscountedLinks { path, .. } if path == marked)
                ),
                "{found:?}"
            );
            if goes_back == FIRST {
                assert!(!found.contains(&Problem::BrokenTail { path: marked.into() }));
                east.remove(marked).await.unwrap();
            }
            east.chmod("/home/f", 0o644).await.unwrap();
            assert!(east.get("/home/f").await.unwrap() == vec![7; 5000]);
            append(shelf, EAST, "/home/f", b"more").await;
            // A lost entry leaves its extents behind, as a lost move leaves its record.
            let mut left = problems().await;
            left.retain(|it| !(goes_back == SECOND && matches!(it, Problem::UnlistedTail { .. })));
            assert_eq!(left, Default::default());
            Ok(())
        });
    }
}
