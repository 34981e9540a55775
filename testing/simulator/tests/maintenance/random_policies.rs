//! Policies mixed at random with moves, links, copies, appends, snapshots, quotas and restores, while nodes fail and regions
//! are cut off, and across a promotion.
//!
//! The model knows each file's bytes, the records that they are in, and the regions that those want. It is compared with
//! the listings, with what the cluster says of each file, and with the blocks on the disks. On even seeds the test waits
//! for labels to spread, so the regions are exact. On odd seeds it does not, and they are a lower bound. A second test stops
//! the spreading for as long as it works, which must change no answer.
//! `POLICY_SEEDS=100..400` runs other seeds.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::try_join;
use tidewater_check::{Depth, whole_in_none};
use tidewater_client::{
    Client, Entry, Error, Excerpt, FsError, Onto, Policies, Quotas, Snapshots, Writing,
};
use tidewater_promotion::Promotion;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::policy::{Expiry, Policy, PolicyChange, RegionSet};
use tidewater_protocol::quota::{PurgeScope, QuotaChange};
use tidewater_protocol::{FileId, NodeKind, RegionId, RegionState, Role};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::faults::{Fault, Nemesis};
use tidewater_simulator::moves::operator;
use tidewater_simulator::sim::{Death, Route, Side, Trouble, World};
use tokio::time::sleep;

use crate::hard_links::settled;
use crate::policies::{catches, stored_in};
use crate::shelf::violation;
use crate::snapshot_races::seeds;
use crate::snapshots::forgetful;
use crate::{EAST, NORTH, Outcome, Shelf, WEST, pass_s, run_as_admin};

const REGIONS: [RegionId; 3] = [EAST, WEST, NORTH];
const EVERYWHERE: RegionSet = RegionSet(0b111);

/// A writer waits this long for its outcome.
const OUTLASTS_FAULTS: Duration = Duration::from_secs(300);

const FAULTS: [Fault; 8] = [
    Fault::Kill,
    Fault::PowerCut,
    Fault::Pause,
    Fault::Isolate,
    Fault::CutRegion,
    Fault::Lag,
    Fault::WrongClock,
    Fault::AllClocksWrong,
];

/// A directory, by its place in the model's list, and a name.
type Place = (usize, String);

/// Its times are those at which the calls began.
#[derive(Default)]
struct Dir {
    parent: Option<usize>,
    name: String,
    own: Policy,
    changed: Duration,
    moved: Duration,
}

#[derive(Clone, Default)]
struct File {
    bytes: Vec<u8>,
    records: Vec<FileId>,
    regions: RegionSet,
    /// Those that its entry may have been handed by another name of a linked file.
    spare: RegionSet,
    inode: u64,
    changed: Duration,
    /// Whether it has been old enough to expire at any time since it was last seen.
    may_be_gone: bool,
}

#[derive(Default)]
struct Model {
    is_exact: bool,
    dirs: Vec<Dir>,
    files: BTreeMap<Place, File>,
    /// The regions that each record wants.
    records: BTreeMap<FileId, RegionSet>,
    /// Those that it may want besides.
    spare: BTreeMap<FileId, RegionSet>,
    /// By inode, the regions of the names that a linked file has lost. Its last name has them all.
    handed_on: BTreeMap<u64, RegionSet>,
    removed: Option<(Place, File)>,
    /// By path.
    in_snapshots: BTreeMap<String, File>,
}

impl Model {
    fn path_of(&self, dir: usize) -> String {
        let Dir { parent, name, .. } = &self.dirs[dir];
        format!("{}/{name}", parent.map_or(String::new(), |it| self.path_of(it)))
    }

    fn path(&self, (dir, name): &Place) -> String {
        format!("{}/{name}", self.path_of(*dir))
    }

    /// `dir` and those above it.
    fn chain(&self, dir: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(dir), |&it| self.dirs[it].parent)
    }

    fn wanted_in(&self, dir: usize) -> RegionSet {
        self.chain(dir).find_map(|it| self.dirs[it].own.regions).unwrap_or(EVERYWHERE) & EVERYWHERE
    }

    /// What a write in `dir` is sure to want.
    fn label(&self, dir: usize) -> RegionSet {
        if self.is_exact { self.wanted_in(dir) } else { RegionSet::NONE }
    }

    /// The earliest time at which a file may expire.
    fn expires(&self, (dir, _): &Place, file: &File) -> Option<Duration> {
        let mut since = file.changed;
        for dir in self.chain(*dir).map(|it| &self.dirs[it]) {
            since = since.max(dir.changed);
            if dir.own.expiry.is_some() {
                return dir.own.lifetime().map(|it| since + it);
            }
            since = since.max(dir.moved);
        }
        None
    }

    fn age(&mut self, now: Duration) {
        let is_old =
            |(at, file): &(&Place, &File)| self.expires(at, file).is_some_and(|it| it <= now);
        for at in Vec::from_iter(self.files.iter().filter(is_old).map(|it| it.0.clone())) {
            self.files.get_mut(&at).unwrap().may_be_gone = true;
        }
    }

    /// Lists `file` at a place, and gives it and its records those regions too.
    fn put(&mut self, at: Place, mut file: File, more: RegionSet, now: Duration) {
        file.regions = file.regions | more | self.label(at.0);
        self.widen(&file, self.wanted_in(at.0));
        let inode = file.inode;
        let old = self.files.insert(at, File { changed: now, may_be_gone: false, ..file });
        old.filter(|it| it.inode != inode).into_iter().for_each(|it| self.lose_name(&it));
    }

    /// The records of `file` get its regions, and those of its place whatever the label there says.
    fn widen(&mut self, file: &File, of_place: RegionSet) {
        for &id in &file.records {
            let (wanted, spare) =
                (self.records.entry(id).or_default(), self.spare.entry(id).or_default());
            (*wanted, *spare) = (*wanted | file.regions | of_place, *spare | file.spare);
        }
    }

    fn lose_name(&mut self, old: &File) {
        let handed_on = self.handed_on.entry(old.inode).or_default();
        *handed_on = *handed_on | old.regions;
        let handed_on = *handed_on;
        let others =
            Vec::from_iter(self.files.clone().into_iter().filter(|it| it.1.inode == old.inode));
        let sure = if others.len() == 1 { handed_on } else { RegionSet::NONE };
        for (at, file) in others {
            let file = File {
                regions: file.regions | sure,
                spare: file.spare | old.spare | handed_on,
                ..file
            };
            self.widen(&file, RegionSet::NONE);
            self.files.insert(at, file);
        }
    }

    /// Comes with each move of a directory and each change of a policy. A file gets the regions of every place that it has had.
    fn relabel(&mut self) {
        for (at, mut file) in self.files.clone() {
            let wanted = self.wanted_in(at.0);
            file.spare = file.spare | if file.may_be_gone { wanted } else { RegionSet::NONE };
            self.widen(&file, if file.may_be_gone { RegionSet::NONE } else { wanted });
            // It may expire before or after its entry is swept.
            self.files.insert(at, File { spare: file.spare | wanted, ..file });
        }
    }

    /// Comes once every label has been spread.
    fn sweep(&mut self) {
        for (at, mut file) in self.files.clone() {
            file.regions = file.regions | self.wanted_in(at.0);
            self.widen(&file, RegionSet::NONE);
            self.files.insert(at, file);
        }
    }

    /// The regions that want all of `file`.
    fn keepers(&self, file: &File) -> RegionSet {
        file.records.iter().fold(EVERYWHERE, |all, id| all & self.records[id])
    }

    /// The same, with those that may.
    fn most_keepers(&self, records: &[FileId]) -> RegionSet {
        records.iter().fold(EVERYWHERE, |all, id| all & (self.records[id] | self.spare[id]))
    }
}

struct Test<'a> {
    shelf: &'a Shelf<'a>,
    world: &'a World,
    clients: Vec<Client>,
    model: Model,
    next: u64,
}

impl<'a> Test<'a> {
    async fn new(shelf: &'a Shelf<'a>, is_exact: bool) -> Result<Test<'a>, Violation> {
        let model = Model { is_exact, ..Model::default() };
        let mut test = Test { shelf, world: shelf.world, clients: Vec::new(), model, next: 0 };
        test.connect().await?;
        let top = |it: u64| Dir { name: it.to_string(), ..Dir::default() };
        test.model.dirs.extend((0..Shelf::DIRS).map(top));
        for parent in [0, 0, 1, 4, 5, 7] {
            test.make_dir(parent).await?;
        }
        let primary = test.primary();
        let quota = QuotaChange::Set { bytes: Some(1 << 30), files: None };
        Quotas::of(&primary).change("/1", quota).await.map_err(violation)?;
        let scratch = Policy { regions: Some(RegionSet::NONE), expiry: None };
        for dir in [0, 1] {
            test.change_policy(dir, PolicyChange::Set(scratch)).await?;
        }
        Ok(test)
    }

    async fn connect(&mut self) -> Outcome {
        self.clients.clear();
        for region in REGIONS {
            let client = self.shelf.cluster.caller_as(region, Role::Admin).await?.client;
            self.clients.push(client.with_timeout(OUTLASTS_FAULTS));
        }
        Ok(())
    }

    fn client(&self, region: RegionId) -> Client {
        self.clients[usize::from(region.0)].clone()
    }

    fn primary(&self) -> Client {
        self.client(self.shelf.cluster.map().primary)
    }

    fn number(&mut self) -> u64 {
        self.next += 1;
        self.next
    }

    fn any_dir(&self) -> usize {
        self.world.draw(0..self.model.dirs.len())
    }

    fn any_file(&self) -> Option<(Place, File)> {
        let files = &self.model.files;
        let (at, file) = files.iter().nth(self.world.draw(0..files.len().max(1)))?;
        Some((at.clone(), file.clone()))
    }

    fn new_place(&mut self) -> Place {
        (self.any_dir(), format!("f{}", self.number()))
    }

    /// A new name, or now and then one that a file has.
    fn any_place(&mut self) -> Place {
        let taken = self.any_file().filter(|_| self.world.chance(0.25));
        taken.map_or_else(|| self.new_place(), |it| it.0)
    }

    /// Whether a write took effect. A file that it needs may have expired, which the next listing judges.
    fn is_applied<T>(&mut self, answer: tidewater_client::Result<T>) -> Result<bool, Violation> {
        use FsError::{Fenced, Linked, NotFound, Outdated, Pruned, Purged};
        self.model.age(self.world.now());
        match answer {
            Ok(_) => Ok(true),
            Err(Error::Refused(_) | Error::RetryLater(_)) => Ok(false),
            Err(Error::FsError(NotFound | Outdated | Linked | Fenced | Pruned | Purged, _)) => {
                Ok(false)
            }
            Err(error) => Err(violation(error)),
        }
    }

    async fn make_dir(&mut self, parent: usize) -> Outcome {
        let (name, moved) = (format!("d{}", self.number()), self.world.now());
        let path = self.model.path(&(parent, name.clone()));
        if self.is_applied(self.primary().make_dir(&path, 0o777).await)? {
            self.model.dirs.push(Dir { parent: Some(parent), name, moved, ..Dir::default() });
        }
        Ok(())
    }

    async fn change_policy(&mut self, dir: usize, change: PolicyChange) -> Outcome {
        let (path, began) = (self.model.path_of(dir), self.world.now());
        self.world.note(format_args!("{path}: {change:?}"));
        if self.is_applied(Policies::of(&self.primary()).change(&path, change).await)? {
            let dir = &mut self.model.dirs[dir];
            dir.changed = began;
            dir.own =
                if let PolicyChange::Set(it) = change { it.or(dir.own) } else { Policy::default() };
            self.model.relabel();
        }
        self.after_relabelling().await
    }

    async fn move_dir(&mut self) -> Outcome {
        let (dir, parent, began) = (self.any_dir(), self.any_dir(), self.world.now());
        let Some(old) = self.model.dirs[dir].parent else { return Ok(()) };
        let parent = if self.world.chance(0.25) { old } else { parent };
        if self.model.chain(parent).any(|it| it == dir) {
            return Ok(());
        }
        let (from, name) = (self.model.path_of(dir), format!("d{}", self.number()));
        let to = self.model.path(&(parent, name.clone()));
        self.world.note(format_args!("mv {from} {to}"));
        if self.is_applied(self.primary().rename(&from, &to).await)? {
            let dir = &mut self.model.dirs[dir];
            (dir.parent, dir.name, dir.moved) = (Some(parent), name, began);
            self.model.relabel();
        }
        if self.world.chance(0.4) {
            self.sync(dir).await?;
        }
        self.after_relabelling().await
    }

    async fn after_relabelling(&mut self) -> Outcome {
        self.look().await?;
        if self.model.is_exact { self.until_queued().await } else { Ok(()) }
    }

    async fn until_queued(&mut self) -> Outcome {
        let primary = self.primary();
        let time = primary.sync().await.map_err(violation)?;
        Policies::of(&primary).until_queued(time).await.map_err(violation)?;
        // A file that has expired meanwhile may not have been widened.
        self.look().await.map(|()| self.model.sweep())
    }

    /// Writes a new file, the next version of one, or more at its end.
    async fn write(
        &mut self,
        client: &Client,
        old: Option<(Place, File)>,
        appends: bool,
    ) -> Outcome {
        let (number, began) = (self.number(), self.world.now());
        let bytes = vec![number as u8; self.world.pick(&[10, 3000, 3000, 5000])];
        let at = old.as_ref().map_or_else(|| self.any_place(), |it| it.0.clone());
        let (path, id) = (self.model.path(&at), Cell::new(None));
        self.world
            .note(format_args!("region {} writes {path}, appends: {appends}", client.region()));
        let write = async |writing: &Writing<'_>| {
            let onto = match &old {
                None => Onto::Replace,
                Some(_) => match client.lookup(&path).await?.value.entry {
                    Entry::File(it) if appends => Onto::Extend(it.version()),
                    Entry::File(it) => Onto::Follow(it.version()),
                    Entry::Directory(_) => unreachable!("it is a file's name"),
                },
            };
            let mut writer = writing.writer(&path, onto).await?;
            writer.write(bytes.clone()).await?;
            let saved = writer.save().await;
            id.set(Some(writer.id()));
            Ok(saved?.time)
        };
        let answer = settled(client, write).await;
        if self.is_applied(answer)? {
            let mut file = old.map_or(File { inode: number, ..File::default() }, |it| it.1);
            if !appends {
                (file.bytes, file.records) = Default::default();
            }
            let record = id.get().filter(|_| bytes.len() > 1024);
            file.records.extend(record);
            file.bytes.extend(bytes);
            self.model.put(at, file, record.map(|_| client.region()).into_iter().collect(), began);
        }
        Ok(())
    }

    /// Makes a link or a copy.
    async fn share(&mut self, client: &Client, (from, old): (Place, File), links: bool) -> Outcome {
        let (to, began) = (self.new_place(), self.world.now());
        let (source, target) = (self.model.path(&from), self.model.path(&to));
        self.world.note(format_args!("{source} is shared as {target}, links: {links}"));
        let share = async |writing: &Writing<'_>| match links {
            true => writing.link_file(&source, &|_| true, &target).await,
            false => {
                let mut writer = writing.writer(&target, Onto::Nothing).await?;
                writer.join(&[Excerpt::whole(client.find_readable(&source).await?)]).await?;
                Ok(writer.close().await?.time)
            }
        };
        if self.is_applied(settled(client, share).await)? {
            // While labels lag, the records may not have heard of all their regions yet.
            let heard = old.records.iter().filter(|_| self.model.is_exact);
            let shared = heard.fold(RegionSet::NONE, |all, id| all | self.model.records[id]);
            let source =
                if links { old.regions | self.model.label(from.0) } else { RegionSet::NONE };
            let inode = if links { old.inode } else { self.number() };
            let spare = old
                .records
                .iter()
                .fold(if links { old.spare } else { RegionSet::NONE }, |all, id| {
                    all | self.model.spare[id]
                });
            let file = File { regions: RegionSet::NONE, spare, inode, ..old };
            self.model.put(to, file, shared | source, began);
        }
        Ok(())
    }

    async fn move_file(&mut self, client: &Client, (from, file): (Place, File)) -> Outcome {
        let (to, began) = (self.any_place(), self.world.now());
        if self.model.files.get(&to).is_some_and(|it| it.inode == file.inode) {
            return Ok(());
        }
        let (source, target) = (self.model.path(&from), self.model.path(&to));
        self.world.note(format_args!("mv {source} {target}"));
        if self.is_applied(settled(client, async |it| it.rename(&source, &target).await).await)? {
            self.model.files.remove(&from);
            self.model.put(to, file, RegionSet::NONE, began);
        }
        Ok(())
    }

    /// Restores the file that was removed last, or else removes `file`.
    async fn remove_or_restore(&mut self, client: &Client, (at, file): (Place, File)) -> Outcome {
        let began = self.world.now();
        if let Some((at, file)) = self.model.removed.take() {
            let path = self.model.path(&at);
            self.world.note(format_args!("restore {path}"));
            let restore = async |writing: &Writing<'_>| Ok(writing.restore(&path).await?.time);
            if self.is_applied(settled(client, restore).await)? {
                let inode = self.number();
                self.model.put(at, File { inode, ..file }, RegionSet::NONE, began);
            }
            return Ok(());
        }
        let path = self.model.path(&at);
        self.world.note(format_args!("rm {path}"));
        if self.is_applied(settled(client, async |it| it.remove(&path).await).await)? {
            self.model.files.remove(&at);
            self.model.lose_name(&file);
            self.model.removed = Some((at, file));
        }
        Ok(())
    }

    async fn take_snapshot(&mut self) -> Outcome {
        let (name, top) = (format!("s{}", self.number()), self.world.draw(0..2usize));
        let made = Snapshots::of(&self.primary()).create(format!("/{top}"), &name).await;
        if self.is_applied(made)? {
            let model = &mut self.model;
            let is_in = |(at, file): &(&Place, &File)| {
                !file.may_be_gone && model.chain(at.0).last() == Some(top)
            };
            let path = |at| format!("/.snapshots/{name}{}", &model.path(at)[2..]);
            let files = model.files.iter().filter(is_in).map(|(at, it)| (path(at), it.clone()));
            let files = Vec::from_iter(files.take(3));
            model.in_snapshots.extend(files);
        }
        Ok(())
    }

    /// Once `sync --contents` of a directory has returned, each file is where its directory wants it, or has been named.
    async fn sync(&mut self, dir: usize) -> Outcome {
        self.sync_or_retry(dir).await.map(drop)
    }

    /// Returns whether it has ended with an answer.
    async fn sync_or_retry(&mut self, dir: usize) -> Result<bool, Violation> {
        let top = self.model.path_of(dir);
        let client = self.primary().with_timeout(Duration::from_secs(20));
        let lone = match client.sync_all_but_lone(&top).await {
            Err(Error::RetryLater(_)) => return Ok(false),
            synced => synced.map_err(violation)?.value,
        };
        let stored = REGIONS.map(|it| stored_in(self.shelf, it));
        self.look().await?;
        let model = &self.model;
        for (at, file) in model.files.iter().filter(|(at, _)| model.chain(at.0).any(|it| it == dir))
        {
            let path = model.path(at);
            let has_all = |it: &RegionId| {
                file.records.iter().all(|id| stored[usize::from(it.0)].contains(id))
            };
            let holders = RegionSet::from_iter(REGIONS.into_iter().filter(has_all));
            let has_policy = model.chain(at.0).any(|it| model.dirs[it].own.regions.is_some());
            let is_right = match lone.contains(&path.as_bytes()[top.len() + 1..].to_vec()) {
                true => {
                    let heard = if model.is_exact { model.keepers(file) } else { file.regions };
                    (heard | model.wanted_in(at.0)).count() < 2 && !file.records.is_empty()
                }
                false => {
                    holders.count() >= 2 && (!has_policy || holders.covers(model.wanted_in(at.0)))
                }
            };
            if !is_right {
                return Err(Violation(format!("sync has returned with {path} in {holders:?}")));
            }
        }
        Ok(true)
    }

    /// Lists the tree. A file is missing only if it was old enough.
    async fn look(&mut self) -> Outcome {
        let tree = self.primary().list_tree("/").await.map_err(violation)?.value;
        let listed = BTreeSet::from_iter(tree.into_iter().map(|it| it.path));
        self.model.age(self.world.now());
        for at in Vec::from_iter(self.model.files.keys().cloned()) {
            let (path, file) = (self.model.path(&at), self.model.files.remove(&at).unwrap());
            if listed.contains(&path.as_bytes()[1..]) {
                self.model.files.insert(at, File { may_be_gone: false, ..file });
            } else if file.may_be_gone {
                self.world.note(format_args!("{path} has expired"));
                self.model.lose_name(&file);
            } else {
                return Err(Violation(format!("{path} has expired early")));
            }
        }
        Ok(())
    }

    /// The regions that are said to hold a file, unless it is gone. They must have its blocks.
    async fn holders(&self, path: &str, file: &File) -> Result<Option<RegionSet>, Violation> {
        let primary = self.primary();
        let Ok(found) = primary.lookup(path).await else { return Ok(None) };
        let held = Policies::of(&primary).copies(&found).await.map_err(violation)?.held;
        let lacks_any = |&region: &RegionId| {
            let stored = stored_in(self.shelf, region);
            !file.records.iter().all(|id| stored.contains(id))
        };
        match held.iter().copied().find(lacks_any) {
            _ if primary.lookup(path).await.is_err() => Ok(None),
            Some(region) => Err(Violation(format!("region {region} is said to hold {path}"))),
            None => Ok(Some(held.into_iter().collect())),
        }
    }

    async fn step(&mut self) -> Outcome {
        let (world, client) = (self.world, &self.client(self.world.pick(&REGIONS)));
        // The model has all that the primary has.
        if client.with_timeout(Duration::from_secs(2)).sync().await.is_err() {
            return Ok(());
        }
        let regions = world.pick(&[
            RegionSet::NONE,
            RegionSet::NONE,
            RegionSet::ALL,
            RegionSet(2),
            RegionSet(5),
        ]);
        let after = |seconds| Expiry::After(Duration::from_secs(seconds));
        let expiry = world.pick(&[after(5), after(12), Expiry::Never]);
        let set = |regions, expiry| PolicyChange::Set(Policy { regions, expiry });
        match (world.draw(0..32u32), self.any_file()) {
            (0..7, _) | (_, None) => self.write(client, None, false).await?,
            (7..11, file) => self.write(client, file, true).await?,
            (11..13, file) => self.write(client, file, false).await?,
            (13..15, Some(file)) => self.share(client, file, true).await?,
            (15..17, Some(file)) => self.share(client, file, false).await?,
            (17..20, Some(file)) => self.move_file(client, file).await?,
            (20..22, Some(file)) => self.remove_or_restore(client, file).await?,
            (22..25, _) => self.move_dir().await?,
            (25, _) => self.change_policy(self.any_dir(), set(Some(regions), None)).await?,
            (26..28, _) => self.change_policy(self.any_dir(), set(None, Some(expiry))).await?,
            (28, _) => self.change_policy(self.any_dir(), PolicyChange::Remove).await?,
            (29, _) if world.chance(0.5) => self.take_snapshot().await?,
            (29, _) => self.make_dir(self.any_dir()).await?,
            (30, _) => self.sync(self.any_dir()).await?,
            _ => {
                let primary = self.primary().with_timeout(Duration::from_secs(5));
                _ = Quotas::of(&primary).purge(PurgeScope::Everywhere, None, primary.seen()).await;
            }
        }
        self.look().await?;
        if let Some((at, file)) = self.any_file() {
            self.holders(&self.model.path(&at), &file).await?;
        }
        sleep(world.draw_ms(0..300)).await;
        Ok(())
    }

    async fn work_under_faults(&mut self, steps: usize) -> Outcome {
        let nemesis = Nemesis::new(self.shelf.cluster);
        let faults = nemesis.rage(&FAULTS, 8, Duration::from_millis(400) * steps as u32);
        let work = async {
            for _ in 0..steps {
                self.step().await?;
            }
            Ok(())
        };
        try_join(faults, work).await.map(drop)
    }

    fn all_files(&self) -> Vec<(String, File)> {
        let listed = self.model.files.iter().map(|(at, it)| (self.model.path(at), it.clone()));
        listed.chain(self.model.in_snapshots.clone()).collect()
    }

    /// Reads a file, which must succeed if a holder `is_in_reach`, and else may say "retry".
    async fn read(
        &self,
        region: RegionId,
        (path, file): &(String, File),
        is_in_reach: bool,
    ) -> Outcome {
        let timeout = Duration::from_secs(if is_in_reach { 30 } else { 1 });
        match self.client(region).with_timeout(timeout).get(path).await {
            Ok(bytes) if bytes == file.bytes => Ok(()),
            Err(Error::RetryLater(_)) if !is_in_reach => Ok(()),
            // The next listing judges whether it was time.
            Err(_)
                if self.primary().lookup(path).await.is_err_and(|it| it.is(FsError::NotFound)) =>
            {
                Ok(())
            }
            other => Err(violation(("region", region, "reads", path, other.map(|it| it.len())))),
        }
    }

    /// Waits for all copies, and compares everything. Returns each file with its holders.
    async fn compare(&mut self) -> Result<Vec<((String, File), RegionSet)>, Violation> {
        self.world.note("comparing");
        self.shelf.cluster.until_storage_is_whole().await?;
        self.until_queued().await?;
        for region in REGIONS {
            self.client(region).sync_contents().await.map_err(violation)?;
        }
        let mut files = Vec::new();
        for (path, file) in self.all_files() {
            let Some(holders) = self.holders(&path, &file).await? else { continue };
            let wanted = self.model.keepers(&file);
            if !holders.covers(wanted)
                || (self.model.is_exact && !self.model.most_keepers(&file.records).covers(holders))
            {
                return Err(Violation(format!(
                    "{path} is held in {holders:?}, and not {wanted:?}"
                )));
            }
            files.push(((path, file), holders));
        }
        let storage = |region| Side::of(self.shelf.nodes(region).iter().map(|it| &it.machine));
        let cut = |(a, b)| self.world.afflict(Route::between(storage(a), storage(b)), Trouble::Cut);
        let cuts = [(EAST, WEST), (EAST, NORTH), (WEST, NORTH)].map(cut);
        for (file, holders) in &files {
            for region in
                REGIONS.into_iter().filter(|&it| holders.contains(it) || self.world.chance(0.2))
            {
                self.read(region, file, holders.contains(region)).await?;
            }
        }
        cuts.into_iter().for_each(|it| self.world.mend(it));
        for region in REGIONS {
            for (file, _) in &files {
                self.read(region, file, true).await?;
            }
            self.shelf.until_sound(region).await?;
        }
        self.look().await?;
        self.stores_nothing_else().map(|()| files)
    }

    /// Neither readers nor repair leave blocks where they are not wanted.
    fn stores_nothing_else(&self) -> Outcome {
        for region in REGIONS.into_iter().filter(|_| self.model.is_exact) {
            let stored = stored_in(self.shelf, region);
            let records = self.model.files.values().flat_map(|it| &it.records);
            let mut unwanted =
                records.filter(|&&id| !self.model.most_keepers(&[id]).contains(region));
            if let Some(id) = unwanted.find(|id| stored.contains(id)) {
                return Err(Violation(format!(
                    "region {region} stores {id}, which it does not want"
                )));
            }
        }
        Ok(())
    }

    /// The east is lost with all that only it holds, and then rejoins.
    async fn promote(&mut self, files: Vec<((String, File), RegionSet)>) -> Outcome {
        let cluster = self.shelf.cluster;
        let east = [NodeKind::Meta, NodeKind::Storage].map(|it| cluster.nodes(EAST, it)).concat();
        east.iter().for_each(|it| it.machine.stop(Death::PowerCut));
        let promotion = Promotion {
            region: WEST,
            lost: vec![EAST],
            switched_off: vec![EAST],
            accepts_damage: false,
        };
        let mut operator = operator(cluster, WEST);
        operator.promote(&promotion).await.map_err(violation)?;
        cluster.follow(operator.map());
        let survivors = [self.client(WEST), self.client(NORTH)];
        for client in &survivors {
            client.sync().await.map_err(violation)?;
            client.refresh_map().await.map_err(violation)?;
        }
        let lost = whole_in_none(&survivors, Depth::Tree).await.map_err(violation)?;
        let lost = BTreeSet::from_iter(lost.names().into_iter().map(|it| it.path.clone()));
        for (file @ (path, _), holders) in &files {
            let is_lost = *holders == RegionSet::only(EAST);
            self.read(NORTH, file, !is_lost).await?;
            if lost.contains(path.as_bytes()) != is_lost && survivors[0].lookup(path).await.is_ok()
            {
                return Err(Violation(format!(
                    "{path} in {holders:?} is wrongly taken for lost, or not"
                )));
            }
        }
        east.iter().for_each(|it| it.start());
        let mut map = cluster.map();
        map.regions[usize::from(EAST.0)].state = RegionState::Active;
        cluster.set_map(map).await?;
        cluster.until_regions_keep_up().await?;
        self.connect().await
    }

    /// Whatever is under an expiry goes in the end.
    async fn until_expired(&mut self) -> Outcome {
        for _ in 0..12 {
            self.look().await?;
            if self.model.files.iter().all(|(at, file)| self.model.expires(at, file).is_none()) {
                return Ok(());
            }
            pass_s(5).await;
        }
        Err(Violation("some files have not expired".into()))
    }
}

async fn mix(shelf: &Shelf<'_>) -> Outcome {
    let mut test = Test::new(shelf, shelf.world.seed().is_multiple_of(2)).await?;
    test.work_under_faults(70).await?;
    let files = test.compare().await?;
    test.promote(files).await?;
    test.work_under_faults(40).await?;
    test.compare().await?;
    test.until_expired().await
}

/// No label spreads until the end, when every file must still get the regions of each place that it has had.
async fn mix_without_labels(shelf: &Shelf<'_>) -> Outcome {
    let mut test = Test::new(shelf, false).await?;
    test.until_queued().await?;
    planted::plant(Some(Bug::StopSpreading));
    let stopped = async {
        test.work_under_faults(90).await?;
        shelf.cluster.until_storage_is_whole().await?;
        for top in 0..Shelf::DIRS as usize {
            if !test.sync_or_retry(top).await? {
                return Err(Violation(format!("sync of /{top} waits for a label")));
            }
        }
        Ok(())
    };
    let outcome = stopped.await;
    planted::plant(None);
    outcome?;
    test.compare().await?;
    test.until_expired().await
}

fn shape() -> Shape {
    let mut shape =
        Shape { sets: 2, learners: 3, retention: Duration::from_secs(8), ..forgetful(3) };
    shape.limits.max_log_entries = 4096;
    shape
}

#[test]
fn each_file_is_where_its_policies_say_and_none_expires_early_whatever_fails() {
    run_as_admin(seeds("POLICY_SEEDS", 0..4), shape(), mix);
}

/// What has left a directory is found in its history, so that must outlast the stop.
fn with_long_history() -> Shape {
    Shape { retention: Duration::from_secs(600), ..shape() }
}

#[test]
fn sync_and_expiry_are_exact_and_sync_ends_though_no_label_spreads() {
    run_as_admin(seeds("POLICY_SEEDS", 0..2), with_long_history(), mix_without_labels);
}

#[test]
#[should_panic = "/0/d1/d4/f63 is held in RegionSet(5), and not RegionSet(7)"] // bug 6203
fn a_file_that_is_moved_and_appended_to_while_no_label_spreads_gets_its_regions() {
    run_as_admin(2..3, with_long_history(), mix_without_labels);
}

#[test]
fn the_model_catches_an_empty_queue_that_is_taken_for_a_copy() {
    catches(Bug::TakeNoChoreForACopy, "is said to hold", shape(), mix);
}

#[test]
fn the_model_catches_an_append_that_leaves_older_bytes_behind() {
    catches(Bug::LeaveOlderRecordsNarrow, " in RegionSet", shape(), mix);
}

#[test]
fn the_model_catches_a_directory_that_is_not_swept() {
    catches(Bug::SkipPolicySweep, " in RegionSet", shape(), mix);
}

#[test]
fn the_model_catches_an_expiry_by_the_age_of_the_file_alone() {
    catches(Bug::ExpireByFileAgeAlone, "has expired early", shape(), mix);
}
