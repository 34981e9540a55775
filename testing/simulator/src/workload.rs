//! Draws calls on a handful of names, so that clients get in each other's way.

use std::ops::RangeInclusive;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tidewater_protocol::User;
use tidewater_protocol::write::{Change, SetTime};

use crate::history::{Data, Listing, Op, Record, Stat};
use crate::model::Tree;

const DIRECTORIES: &[&str] = &["a", "b", "c"];
const FILES: &[&str] = &["x", "y", "z"];

/// Links keep to names of their own.
const LINKS: &[&str] = &["k", "l"];

/// Where they lead, in a mix that follows them.
const TARGETS: &[&str] = &["a", "b", "c", "/a", "/b", "/c", "../a", "../b", "/a/b", "/l"];

const DIRECTORY_MODES: &[u16] = &[0o777, 0o777, 0o777, 0o1777, 0o2775, 0o755, 0o711, 0o766, 0o700];
const FILE_MODES: &[u16] = &[0o666, 0o644, 0o640, 0o600, 0o060];

/// The most directories above an entry, and the most entries, that the draws aim for.
const MAX_DEPTH: usize = 3;
const MAX_ENTRIES: usize = 24;

/// Most calls that are drawn blindly fail, so each gets this many draws to find one that would not.
const DRAWS: usize = 12;

/// How many of the calls are drawn blindly all the same.
const BLIND_SHARE: f64 = 0.15;

/// The kinds of call that a [`Mix`] weighs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Verb {
    Save,
    Symlink,
    Remove,
    MakeDir,
    RemoveDir,
    MoveFile,
    MoveDir,
    Change,
    Restore,
    Stat,
    Get,
    List,
    ListTree,
}

/// What the clients do.
#[derive(Debug, Clone)]
pub struct Mix {
    /// How often each kind of call is made.
    pub weights: Vec<(Verb, u32)>,
    /// Who makes them.
    pub users: Vec<User>,
    /// How long saved files are.
    pub sizes: RangeInclusive<u64>,
    /// Whether paths go through links. A read's time is then that of its last shard alone, which may
    /// be earlier than the link, so such a history has no timeline to check.
    pub follows_links: bool,
}

impl Default for Mix {
    /// Everything, by root, with files that live in their entries.
    fn default() -> Mix {
        use Verb::*;
        let writes = [(Save, 6), (Symlink, 1), (Remove, 3), (Change, 3), (Restore, 2)];
        let shapes = [(MakeDir, 4), (RemoveDir, 2), (MoveFile, 6), (MoveDir, 4)];
        let reads = [(Stat, 5), (Get, 6), (List, 3), (ListTree, 3)];
        let weights = [&writes[..], &shapes, &reads].concat();
        Mix { weights, users: vec![User::ROOT], sizes: Data::MIN_SIZE..=200, follows_links: false }
    }
}

impl Mix {
    fn has(&self, verb: Verb) -> bool {
        self.weights.iter().any(|&(it, weight)| it == verb && weight > 0)
    }

    /// The same calls, by root and by three users who share some groups.
    pub fn with_several_users(self) -> Mix {
        let user = |uid, gid, groups: &[u32]| User { uid, gid, groups: groups.to_vec() };
        Mix { users: vec![User::ROOT, user(1, 1, &[2]), user(2, 2, &[]), user(3, 3, &[])], ..self }
    }
}

/// A source of calls, which all clients share.
pub struct Workload {
    mix: Mix,
    chance: Xoshiro256PlusPlus,
    /// Roughly what the tree looks like. It only steers the draws, so it may be wrong.
    guess: Tree,
    saves: u64,
}

impl Workload {
    /// A workload for an empty tree.
    pub fn new(mix: Mix, seed: u64) -> Workload {
        let chance = Xoshiro256PlusPlus::seed_from_u64(seed);
        Workload { mix, chance, guess: Tree::default(), saves: 0 }
    }

    /// A workload for the tree that `history` has left.
    pub fn after(history: &[Record], mix: Mix, seed: u64) -> Workload {
        let mut workload = Workload { saves: history.len() as u64, ..Workload::new(mix, seed) };
        let is_ours = |path: &String| {
            let top = path.split('/').nth(1).unwrap_or_default();
            [DIRECTORIES, FILES, LINKS].concat().contains(&top)
        };
        let mut writes: Vec<_> = history.iter().filter(|record| record.is_applied()).collect();
        writes.retain(|write| write.op.paths().iter().all(is_ours));
        writes.sort_by_key(|write| write.time());
        writes.into_iter().for_each(|write| workload.applied(&write.user, &write.op));
        workload
    }

    /// The next call, and who makes it.
    pub fn draw(&mut self) -> (User, Op) {
        let user = self.mix.users.choose(&mut self.chance).expect("a mix has users").clone();
        let weighed = self.mix.weights.choose_weighted(&mut self.chance, |&(_, weight)| weight);
        let verb = weighed.expect("a mix has a weight above zero").0;
        let draws = if self.chance.random_bool(BLIND_SHARE) { 1 } else { DRAWS };
        let mut op = self.draw_op(verb);
        for _ in 1..draws {
            if self.is_promising(&user, &op) {
                break;
            }
            op = self.draw_op(verb);
        }
        (user, op)
    }

    /// Tells the workload of a write that was applied.
    pub fn applied(&mut self, user: &User, op: &Op) {
        drop(self.guess.apply(user, op));
    }

    /// Whether it would succeed, and leave a tree that is still small and all within reach.
    fn is_promising(&self, user: &User, op: &Op) -> bool {
        let mut tree = self.guess.clone();
        let is_near = |path: &String| path.matches('/').count() <= MAX_DEPTH;
        let is_small = |all: Listing| all.len() <= MAX_ENTRIES && all.keys().all(is_near);
        let may_grow = matches!(op, Op::MakeDir { .. } | Op::Move { .. });
        tree.apply(user, op).is_ok()
            && (!may_grow || tree.list(&User::ROOT, "/", true).is_ok_and(is_small))
    }

    fn draw_op(&mut self, verb: Verb) -> Op {
        let replace = self.chance.random_bool(0.6);
        match verb {
            Verb::Save => {
                self.saves += 1;
                let size = self.chance.random_range(self.mix.sizes.clone());
                let (data, mode) = (Data { number: self.saves, size }, self.pick(FILE_MODES));
                Op::Save { path: self.file_path(), data, mode, replace }
            }
            Verb::Symlink if self.mix.follows_links => {
                Op::Symlink { path: self.path(LINKS), target: self.pick(TARGETS).into() }
            }
            Verb::Symlink => {
                let target = "t".repeat(self.chance.random_range(1..100));
                Op::Symlink { path: self.path(LINKS), target }
            }
            Verb::Remove => Op::Remove { path: self.any_path() },
            Verb::MakeDir => {
                Op::MakeDir { path: self.path(DIRECTORIES), mode: self.pick(DIRECTORY_MODES) }
            }
            Verb::RemoveDir => Op::RemoveDir { path: self.path(DIRECTORIES) },
            Verb::MoveFile
                if self.chance.random_bool(if self.mix.follows_links { 0.5 } else { 0.1 }) =>
            {
                Op::Move { from: self.path(LINKS), to: self.path(LINKS), replace }
            }
            Verb::MoveFile => {
                let (from, to) = (self.path(FILES), self.file_path());
                Op::Move { from, to, replace }
            }
            Verb::MoveDir => {
                Op::Move { from: self.path(DIRECTORIES), to: self.path(DIRECTORIES), replace }
            }
            Verb::Change => self.draw_change(),
            // From a directory that has gone a restore takes several steps, which no one call of a history can stand for.
            Verb::Restore if self.mix.has(Verb::RemoveDir) || self.mix.has(Verb::MoveDir) => {
                Op::RestoreInPlace { path: self.path(FILES) }
            }
            Verb::Restore => Op::Restore { path: self.path(FILES) },
            Verb::Stat => Op::Stat { path: self.any_path() },
            Verb::Get => Op::Get { path: self.file_path() },
            Verb::List | Verb::ListTree => {
                let path = if self.chance.random() { "/".into() } else { self.path(DIRECTORIES) };
                Op::List { path, recursive: verb == Verb::ListTree }
            }
        }
    }

    fn draw_change(&mut self) -> Op {
        let (names, modes) = self.pick(&[(DIRECTORIES, DIRECTORY_MODES), (FILES, FILE_MODES)]);
        let mut change = Change::default();
        match self.chance.random_range(0..6) {
            0 | 1 => change.mode = Some(self.pick(modes)),
            2 => change.uid = Some(self.chance.random_range(0..4)),
            3 => change.gid = Some(self.chance.random_range(0..4)),
            kind => {
                let chosen = SetTime::To(self.chance.random_range(Stat::CHOSEN_MTIMES_NS));
                change.mtime = Some(if kind == 4 { chosen } else { SetTime::Now });
                change.atime = change.mtime;
            }
        }
        Op::Change { path: self.path(names), change }
    }

    fn any_path(&mut self) -> String {
        let names = self.pick(&[FILES, FILES, FILES, DIRECTORIES, DIRECTORIES, LINKS]);
        self.path(names)
    }

    /// Now and then a file gets a directory's name, and so gets in the way of paths and of moves.
    /// Never the other way round: it takes many steps to restore a directory.
    fn file_path(&mut self) -> String {
        let names = if self.chance.random_bool(0.05) { DIRECTORIES } else { FILES };
        self.path(names)
    }

    fn path(&mut self, names: &[&'static str]) -> String {
        let depth = self.pick(&[0, 0, 1, 1, 1, 1, 2, 2, 2, MAX_DEPTH]);
        let dirs: String = (0..depth).map(|_| format!("/{}", self.passage())).collect();
        format!("{dirs}/{}", self.pick(names))
    }

    /// A name for a path to go through.
    fn passage(&mut self) -> &'static str {
        let is_link = self.mix.follows_links && self.chance.random();
        self.pick(if is_link { LINKS } else { DIRECTORIES })
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.chance.random_range(0..choices.len())]
    }
}
