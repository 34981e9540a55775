//! Random saves, moves, links, removals, snapshots, purges and restores, with `--at`, `history` and `restore` held to a model.
//!
//! The model says what each step must do. It learns from the cluster only the ids that were drawn, and which versions a
//! purge or a restore has taken out of the history. It then judges whether they could be taken.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tidewater_client::{
    Client, Difference, FsError, History, Listed, Onto, Quotas, RestoredDir, Snapshots, Time,
};
use tidewater_protocol::quota::{HISTORY_IS_SPARED, PurgeScope, Usage};
use tidewater_protocol::{DirId, FileId, InodeNumber};

use crate::quotas::{Result, giving_way, limit, usage, user};
use crate::{EAST, run_as_admin, shape};

const DIRS: [&str; 5] = ["/q/x", "/q/y", "/q/x/z", "/q/y/z", "/q"];
const STEPS: usize = 100;

/// Draws by the seed alone, so that a change to the cluster's timing changes no step.
pub struct Dice(RefCell<Xoshiro256PlusPlus>);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(Xoshiro256PlusPlus::seed_from_u64(seed).into())
    }

    pub fn draw(&self, count: usize) -> usize {
        self.0.borrow_mut().random_range(0..count)
    }
}

/// A file, or a directory if it has no bytes.
#[derive(Clone, Default)]
struct Node {
    bytes: Option<Bytes>,
    /// How it was listed after the last step.
    listed: Option<Listed>,
}

type Tree = BTreeMap<String, Node>;

/// A version that was removed or replaced.
#[derive(Clone)]
struct Ended {
    dir: DirId,
    name: String,
    /// Itself under the empty path, and what it held.
    tree: Tree,
}

struct Model<'a> {
    root: &'a Client,
    client: Client,
    dice: Dice,
    tree: Tree,
    /// Oldest first. Those that were purged stay.
    ended: Vec<Ended>,
    purged: BTreeSet<FileId>,
    instants: Vec<(Time, Tree)>,
    snapshots: Vec<Tree>,
}

impl Node {
    fn file(bytes: Bytes) -> Node {
        Node { bytes: Some(bytes), listed: None }
    }

    fn id(&self) -> Option<FileId> {
        if let Listed::File(it) = self.listed? { Some(it.id.redacted()) } else { None }
    }

    fn inode(&self) -> Option<InodeNumber> {
        if let Listed::File(it) = self.listed? { Some(it.inode()) } else { None }
    }

    fn dir(&self) -> Option<DirId> {
        if let Listed::Directory(it) = self.listed? { Some(it) } else { None }
    }

    fn is(&self, other: &Node) -> bool {
        (self.inode(), self.dir()) == (other.inode(), other.dir())
    }
}

fn split(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap()
}

/// What follows `top` in a `path` that is at or below it.
pub fn below<'a>(top: &str, path: &'a str) -> Option<&'a str> {
    path.strip_prefix(top).filter(|rest| rest.is_empty() || rest.starts_with('/'))
}

fn subtree(tree: &Tree, top: &str) -> Tree {
    tree.iter().filter_map(|(path, it)| Some((below(top, path)?.into(), it.clone()))).collect()
}

/// All that is at or below `top`, by what follows that in its path.
pub async fn listing(client: &Client, top: &str) -> BTreeMap<String, Listed> {
    let own = Listed::from(&client.lookup(top).await.unwrap().value);
    let all = client.list_tree(top).await.unwrap().value.into_iter();
    let all = all.map(|it| (format!("/{}", String::from_utf8_lossy(&it.path)), it.listed));
    all.chain([(String::new(), own)]).collect()
}

/// Asserts that a step has succeeded just if it `is_possible`, and returns that.
#[track_caller]
fn went<T>(is_possible: bool, outcome: &Result<T>) -> bool {
    assert_eq!(outcome.is_ok(), is_possible, "{:?}", outcome.as_ref().err());
    is_possible
}

impl Model<'_> {
    fn draw(&self, count: usize) -> usize {
        self.dice.draw(count)
    }

    fn draw_file(&self) -> String {
        format!("{}/{}", DIRS[self.draw(5)], self.draw(2))
    }

    /// Mostly one that `tree` has.
    fn draw_file_of(&self, tree: &Tree) -> String {
        (0..6)
            .map(|_| self.draw_file())
            .find(|it| tree.contains_key(it))
            .unwrap_or(self.draw_file())
    }

    fn has_parent(&self, path: &str) -> bool {
        self.tree.contains_key(split(path).0)
    }

    fn names_of(&self, node: &Node) -> usize {
        self.tree.values().filter(|it| it.is(node)).count()
    }

    fn is_purged(&self, node: &Node) -> bool {
        node.id().is_some_and(|id| self.purged.contains(&id))
    }

    fn take(&mut self, top: &str) -> Tree {
        let taken = subtree(&self.tree, top);
        self.tree.retain(|path, _| below(top, path).is_none());
        taken
    }

    fn end(&mut self, path: &str) {
        let (tree, (parent, name)) = (self.take(path), split(path));
        if !tree.is_empty() {
            self.ended.push(Ended {
                dir: self.tree[parent].dir().unwrap(),
                name: name.into(),
                tree: tree.clone(),
            });
        }
        for path in tree.keys().skip(1) {
            let (parent, name) = split(path);
            self.ended.push(Ended {
                dir: tree[parent].dir().unwrap(),
                name: name.into(),
                tree: subtree(&tree, path),
            });
        }
    }

    /// Replaces what is at `top`, and makes the directories above it.
    fn graft(&mut self, top: &str, tree: Tree) {
        self.end(top);
        self.tree.extend(tree.into_iter().map(|(path, it)| (format!("{top}{path}"), it)));
        for dir in DIRS.into_iter().filter(|it| below(it, top).is_some()) {
            self.tree.entry(dir.into()).or_default();
        }
    }

    fn put(&mut self, path: &str, node: Node) {
        self.graft(path, [(String::new(), node)].into());
    }

    /// The versions of `path`, in its directory and in those that were removed from that one's path.
    fn versions(&self, path: &str) -> Vec<&Ended> {
        let Some((parent, name)) = path.rsplit_once('/') else { return Vec::new() };
        let former = self.versions(parent).into_iter().map(|it| &it.tree[""]);
        let dirs: Vec<_> = former.chain(self.tree.get(parent)).filter_map(Node::dir).collect();
        self.ended.iter().filter(|it| it.name == name && dirs.contains(&it.dir)).collect()
    }

    async fn write(&self, path: &str, onto: Onto, bytes: &Bytes) -> Result {
        let mut writer = self.client.writer(path, onto).await?;
        writer.write(bytes.clone()).await?;
        writer.close().await.map(drop)
    }

    /// Returns whether it may have purged.
    async fn step(&mut self, number: usize) -> bool {
        let client = self.client.clone();
        let (old, new) = (&self.draw_file_of(&self.tree), &self.draw_file());
        let (dir, other_dir) = (DIRS[self.draw(4)], DIRS[self.draw(4)]);
        let bytes = Bytes::from(vec![number as u8; 1 + number + [0, 2000][self.draw(2)]]);
        let (source, kind) = (self.tree.get(old).cloned(), self.draw(24));
        match kind {
            0..6 => {
                let (path, onto) = (
                    [old, new][kind % 2],
                    [Onto::Replace, Onto::Supersede { at_most: 0o777 }][kind / 3],
                );
                if went(self.has_parent(path), &self.write(path, onto, &bytes).await) {
                    self.put(path, Node::file(bytes));
                }
            }
            6 | 7 => {
                let is_linked = source.as_ref().is_some_and(|it| self.names_of(it) > 1);
                if went(
                    self.has_parent(old) && !is_linked,
                    &self.write(old, Onto::Append(None), &bytes).await,
                ) {
                    let start = source.and_then(|it| it.bytes).unwrap_or_default();
                    self.tree.insert(old.clone(), Node::file([start, bytes].concat().into()));
                }
            }
            8 | 9 => {
                let is_same = source.as_ref().zip(self.tree.get(new)).is_some_and(|(a, b)| a.is(b));
                if went(source.is_some() && self.has_parent(new), &client.rename(old, new).await)
                    && !is_same
                {
                    let moved = self.take(old);
                    self.graft(new, moved);
                }
            }
            10 => {
                let is_free = self.has_parent(new) && !self.tree.contains_key(new);
                if went(source.is_some() && is_free, &client.link(old, new).await) {
                    self.put(new, source.unwrap());
                }
            }
            11 if went(source.is_some(), &client.remove(old).await) => self.end(old),
            12 if went(self.tree.contains_key(dir), &client.remove_all(dir).await) => self.end(dir),
            13 | 14 if !self.tree.contains_key(dir) => {
                client.make_dir_all(dir, 0o755).await.unwrap();
                self.put(dir, Node::default());
            }
            15 if !self.tree.contains_key(other_dir) && below(dir, other_dir).is_none() => {
                let is_possible = self.tree.contains_key(dir) && self.has_parent(other_dir);
                if went(is_possible, &client.rename(dir, other_dir).await) {
                    let moved = self.take(dir);
                    self.graft(other_dir, moved);
                }
            }
            16 => self.restore(old).await,
            17 => self.restore(new).await,
            18 => self.restore(dir).await,
            19 | 20 => self.restore_file_at().await,
            21 => self.restore_dir_at(dir).await,
            22 if self.has_parent(new) => return self.write_in_a_full_quota(new, bytes).await,
            23 if self.draw(2) == 0 => {
                Snapshots::of(&client)
                    .create("/q", self.snapshots.len().to_string())
                    .await
                    .unwrap();
                self.snapshots.push(subtree(&self.tree, "/q"));
            }
            23 if self.draw(2) == 0 => {
                assert_eq!(
                    Quotas::of(&client).purge(PurgeScope::Everywhere, Some(1), Time::MAX).await,
                    Ok(0)
                );
                let left = self.restorable().await;
                assert!(
                    left.into_iter().all(|id| self.length_in_snapshots(id) > 0),
                    "a purge has left too much"
                );
                return true;
            }
            _ => {}
        }
        false
    }

    async fn write_in_a_full_quota(&mut self, path: &str, bytes: Bytes) -> bool {
        let is_spared = self.root.map().level >= HISTORY_IS_SPARED;
        let counted = |it: Usage| if is_spared { it.lasting().bytes } else { it.charged().bytes };
        let full = counted(usage(self.root, "/q").await);
        limit(self.root, "/q", full, u64::MAX).await;
        let written = self.write(path, Onto::Replace, &bytes).await;
        assert!(counted(usage(self.root, "/q").await) <= full);
        limit(self.root, "/q", u64::MAX, u64::MAX).await;
        match &written {
            Ok(()) => self.put(path, Node::file(bytes)),
            Err(error) => assert!(error.is(FsError::QuotaExceeded), "{error}"),
        }
        written.is_ok()
    }

    async fn restore(&mut self, path: &str) {
        let (mut versions, here) =
            (self.versions(path), self.tree.get(split(path).0).and_then(Node::dir));
        if versions.iter().any(|it| Some(it.dir) == here && !self.is_purged(&it.tree[""])) {
            versions.retain(|it| Some(it.dir) == here);
        }
        let last = versions.last().map(|it| it.tree.clone()).filter(|it| !self.is_purged(&it[""]));
        let is_taken = self.tree.get(path).is_some_and(|it| it.bytes.is_none());
        let restored = self.client.restore_and_report(path).await;
        if went(last.is_some() && !is_taken, &restored) {
            self.bring_back(path, last.unwrap(), restored.unwrap().1);
        }
    }

    async fn restore_file_at(&mut self) {
        let (time, then) = self.instants[self.draw(self.instants.len())].clone();
        let path = &self.draw_file_of(&then);
        let is_purged = then.get(path).is_some_and(|it| self.is_purged(it));
        if is_purged && !self.has_parent(path) {
            return;
        }
        let restored = self.client.restore_as_of(path, self.client.date_of(time)).await;
        // The bytes of a purged file may last a little longer.
        if went(then.contains_key(path) && !(is_purged && restored.is_err()), &restored) {
            let old = &then[path];
            if self.tree.get(path).is_none_or(|it| (it.id(), &it.bytes) != (old.id(), &old.bytes)) {
                self.put(path, old.clone());
            }
        }
    }

    async fn restore_dir_at(&mut self, path: &str) {
        if self.client.remove_all(path).await.is_ok() {
            self.end(path);
        }
        let (time, then) = self.instants[self.draw(self.instants.len())].clone();
        let restored =
            self.client.restore_dir_as_of_and_report(path, self.client.date_of(time)).await;
        if went(then.get(path).is_some_and(|it| self.names_of(it) == 0), &restored) {
            self.bring_back(path, subtree(&then, path), restored.ok());
        }
    }

    /// All of `tree` is back, but for what the `report` names with good reason.
    fn bring_back(&mut self, top: &str, mut tree: Tree, report: Option<RestoredDir>) {
        for (path, difference) in report.into_iter().flat_map(|it| it.differences) {
            let path = format!("/{}", String::from_utf8_lossy(&path));
            let is_true = tree.get(&path).is_some_and(|node| match difference {
                Difference::MovedOut => self.names_of(node) > 0,
                Difference::Missing(FsError::Purged) => self.is_purged(node),
                _ => false,
            });
            assert!(is_true, "{top}{path}: {difference}");
            tree.retain(|it, _| below(&path, it).is_none());
        }
        self.graft(top, tree);
    }

    fn length_in_snapshots(&self, id: FileId) -> usize {
        let kept = self.snapshots.iter().flat_map(Tree::values).filter(|it| it.id() == Some(id));
        kept.flat_map(|it| &it.bytes).map(Bytes::len).max().unwrap_or(0)
    }

    async fn restorable(&self) -> BTreeSet<FileId> {
        let mut all = BTreeSet::new();
        for dir in BTreeSet::from_iter(self.ended.iter().map(|it| it.dir)) {
            let versions = self.client.list_removed(dir, None).await.unwrap().entries;
            all.extend(
                versions
                    .into_iter()
                    .filter_map(|(.., it)| Node { bytes: None, listed: Some(it) }.id()),
            );
        }
        all
    }

    /// Checks the present and each name's history, and notes the instant.
    async fn check(&mut self, may_have_purged: bool) {
        let listed = self.compare(&self.client, "/q", &subtree(&self.tree, "/q"), false).await;
        self.tree.values_mut().zip(listed).for_each(|(node, it)| node.listed = Some(it));
        let listed: BTreeSet<_> = self.tree.values().filter_map(Node::id).collect();
        self.ended.retain(|it| it.tree[""].id().is_none_or(|id| !listed.contains(&id)));
        let restorable = self.restorable().await;
        for node in self.ended.iter().map(|it| &it.tree[""]) {
            if let Some(id) =
                node.id().filter(|id| !restorable.contains(id) && !self.purged.contains(id))
            {
                // A snapshot has its own copy of a small file.
                assert!(
                    may_have_purged && self.length_in_snapshots(id) <= 1024,
                    "a version has gone"
                );
                self.purged.insert(id);
            }
        }
        for path in DIRS.into_iter().flat_map(|dir| [0, 1].map(|it| format!("{dir}/{it}"))) {
            let ended = self.versions(&path).into_iter().map(|it| &it.tree[""]);
            let owed = ended.filter(|it| !self.is_purged(it)).chain(self.tree.get(&path));
            let mut owed: Vec<_> = owed.map(|it| it.bytes.as_ref().unwrap().len() as u64).collect();
            let mut shown = match History::of(&self.client, &path).await {
                Err(error) if error.is(FsError::NotFound) => Vec::new(),
                history => {
                    history.unwrap().versions().await.unwrap().iter().map(|it| it.size).collect()
                }
            };
            owed.sort_unstable();
            shown.sort_unstable();
            assert_eq!(shown, owed, "the history of {path}");
        }
        self.instants.push((self.client.sync().await.unwrap(), self.tree.clone()));
    }

    /// Checks that `view` shows `tree` at `top`, and returns how that is listed.
    async fn compare(&self, view: &Client, top: &str, tree: &Tree, is_past: bool) -> Vec<Listed> {
        let listed = listing(view, top).await;
        assert_eq!(Vec::from_iter(listed.keys()), Vec::from_iter(tree.keys()), "{top}");
        for (path, node) in tree.iter().filter(|it| it.1.bytes.is_some()) {
            match view.get(format!("{top}{path}")).await {
                Err(_) if is_past && self.is_purged(node) => {}
                read => assert!(Some(read.unwrap()) == node.bytes, "{top}{path} has other bytes"),
            }
        }
        listed.into_values().collect()
    }
}

#[test]
fn the_past_is_that_of_a_model_at_every_instant() {
    hold_to_the_model(shape(1, 3));
}

#[test]
fn and_so_it_is_while_history_gives_way_to_writes() {
    hold_to_the_model(giving_way(shape(1, 3)));
}

fn hold_to_the_model(shape: tidewater_simulator::cluster::Shape) {
    run_as_admin(0..4, shape, async |shelf| {
        let (root, client) = (shelf.client(EAST), user(shelf, EAST, 1).await);
        let (tree, ended, purged, instants, snapshots) = Default::default();
        let mut model = Model {
            root,
            client,
            dice: Dice::new(shelf.world.seed()),
            tree,
            ended,
            purged,
            instants,
            snapshots,
        };
        model.client.make_dir_all("/q/x/z", 0o755).await.unwrap();
        model.put("/q/x/z", Node::default());
        limit(root, "/q", u64::MAX, u64::MAX).await;
        model.check(false).await;
        for number in 0..STEPS {
            let may_have_purged = Box::pin(model.step(number)).await;
            model.check(may_have_purged).await;
        }
        for (time, tree) in &model.instants {
            model.compare(&model.client.at(*time), "/q", &subtree(tree, "/q"), true).await;
        }
        for (name, tree) in model.snapshots.iter().enumerate() {
            model.compare(&model.client, &format!("/.snapshots/{name}"), tree, false).await;
        }
        Ok(())
    });
}
