//! The reference file system: a tree in memory, with POSIX's errors in the order that Linux checks.
//!
//! It shares no rule with the servers, not even the test of permission bits, so that one mistake
//! cannot be made on both sides.
//!
//! Where POSIX allows either of two errors, Tidewater differs from Linux in two cases, and so does
//! this: a file never takes a directory's place, whoever owns that; and a move onto an ancestor
//! checks permissions and types before it finds the ancestor not empty.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_protocol::write::{Change, SetTime};
use tidewater_protocol::{FsError, User};

use crate::history::{Answer, Data, Kind, Listing, Op, Stat};

const READ: u16 = 4;
const WRITE: u16 = 2;
const SEARCH: u16 = 1;
const GROUP_RUNS: u16 = 0o010;
const STICKY: u16 = 0o1000;
const SET_GID: u16 = 0o2000;

/// The permissions of a new cluster's root, which belongs to root.
const ROOT_MODE: u16 = 0o1777;

const MAX_LINKS: usize = 40;

/// A whole file system. Copies share what they have in common.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Tree(Node);

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Node {
    stat: Stat,
    data: Option<Data>,
    /// Where a symbolic link leads.
    target: Option<String>,
    entries: BTreeMap<String, Arc<Node>>,
    /// The files that were removed or replaced under each name, the latest last.
    removed: BTreeMap<String, Vec<Arc<Node>>>,
}

/// A name in a directory that exists, which is given by the names that lead to it.
struct Place<'a> {
    dir: Vec<&'a str>,
    name: &'a str,
}

impl Default for Tree {
    fn default() -> Tree {
        Tree(Node::new(Kind::Directory, 0, ROOT_MODE, &User::ROOT))
    }
}

impl Tree {
    /// Does what `op` says. After a no, the tree is as it was.
    pub fn apply(&mut self, user: &User, op: &Op) -> Result<Answer, FsError> {
        let mut op = op.clone();
        let follows_last = matches!(op, Op::Get { .. } | Op::List { .. });
        for path in paths_mut(&mut op) {
            *path = self.without_links(user, path, follows_last)?;
        }
        match &op {
            Op::Stat { path } => return Ok(Answer::Stat(self.find(user, path)?.stat)),
            Op::Get { path } => return self.get(user, path),
            Op::List { path, recursive } => {
                return self.list(user, path, *recursive).map(Answer::Listing);
            }
            Op::Save { path, data, mode, replace } => {
                let file = Node::new(Kind::File, data.size, *mode, user);
                self.create(user, path, Node { data: Some(*data), ..file }, *replace)
            }
            Op::Symlink { path, target } => {
                let link = Node::new(Kind::Symlink, target.len() as u64, 0o777, user);
                self.create(user, path, Node { target: Some(target.clone()), ..link }, false)
            }
            Op::MakeDir { path, mode } => {
                self.create(user, path, Node::new(Kind::Directory, 0, mode & !SET_GID, user), false)
            }
            Op::Remove { path } => self.remove(user, path, false),
            Op::RemoveDir { path } => self.remove(user, path, true),
            Op::Move { from, to, replace } => self.rename(user, from, to, *replace),
            Op::Change { path, change } => self.change(user, path, change),
            Op::Restore { path } | Op::RestoreInPlace { path } => self.restore(user, path),
        }
        .map(|()| Answer::Done)
    }

    /// Why `user` cannot get to the directory that `path` is in, if they cannot.
    pub fn obstacle(&self, user: &User, path: &str) -> Option<FsError> {
        self.without_links(user, path, false).and_then(|it| self.walk(user, &it).map(drop)).err()
    }

    /// The same place by a path that has no link and no `..` before its last name, or in it if it `follows_last`.
    fn without_links(
        &self,
        user: &User,
        path: &str,
        follows_last: bool,
    ) -> Result<String, FsError> {
        let (mut passed, mut links) = (Vec::new(), 0);
        let mut ahead: Vec<_> = names(path).into_iter().rev().collect();
        while let Some(name) = ahead.pop() {
            let dir = self.node(&passed);
            require(dir.is_dir(), FsError::NotDirectory)?;
            dir.permit(user, SEARCH)?;
            if name == ".." {
                passed.pop();
            } else if ahead.is_empty() && !follows_last {
                passed.push(name);
            } else if let Some(target) = &dir.entry(name)?.target {
                links += 1;
                require(links <= MAX_LINKS, FsError::SymlinkLoop)?;
                passed.truncate(if target.starts_with('/') { 0 } else { passed.len() });
                ahead.extend(names(target).into_iter().rev());
            } else {
                passed.push(name);
            }
        }
        Ok(format!("/{}", passed.join("/")))
    }

    /// The entries of a directory, or of a whole subtree.
    pub fn list(&self, user: &User, path: &str, recursive: bool) -> Result<Listing, FsError> {
        let mut listing = Listing::new();
        let top = self.find(user, &self.without_links(user, path, true)?)?;
        let mut dirs = vec![(String::new(), top)];
        while let Some((prefix, dir)) = dirs.pop() {
            require(dir.is_dir(), FsError::NotDirectory)?;
            dir.permit(user, READ | SEARCH)?;
            for (name, node) in &dir.entries {
                listing.insert(format!("{prefix}{name}"), (!node.is_dir()).then_some(node.stat));
                if recursive && node.is_dir() {
                    dirs.push((format!("{prefix}{name}/"), node));
                }
            }
        }
        Ok(listing)
    }

    fn get(&self, user: &User, path: &str) -> Result<Answer, FsError> {
        let node = self.find(user, path)?;
        require(!node.is_dir(), FsError::IsDirectory)?;
        node.permit(user, READ)?;
        Ok(Answer::Data(node.data))
    }

    fn create(
        &mut self,
        user: &User,
        path: &str,
        mut node: Node,
        replace: bool,
    ) -> Result<(), FsError> {
        let place = self.walk(user, path)?;
        let dir = self.node(&place.dir);
        require(replace || !dir.entries.contains_key(place.name), FsError::Exists)?;
        dir.may_put(user, place.name, &node)?;
        if dir.stat.mode & SET_GID != 0 {
            node.stat.gid = dir.stat.gid;
            node.stat.mode |= if node.is_dir() { SET_GID } else { 0 };
        }
        self.node_mut(&place.dir).set(place.name, Some(Arc::new(node)));
        Ok(())
    }

    fn remove(&mut self, user: &User, path: &str, is_dir: bool) -> Result<(), FsError> {
        let place = self.walk(user, path)?;
        let dir = self.node(&place.dir);
        let node = dir.entry(place.name)?;
        dir.may_delete(user, node, is_dir)?;
        require(node.entries.is_empty(), FsError::NotEmpty)?;
        self.node_mut(&place.dir).set(place.name, None);
        Ok(())
    }

    fn rename(&mut self, user: &User, from: &str, to: &str, replace: bool) -> Result<(), FsError> {
        let (source, target) = (self.walk(user, from)?, self.walk(user, to)?);
        let (source_dir, target_dir) = (self.node(&source.dir), self.node(&target.dir));
        let node = source_dir.entry(source.name)?.clone();
        let replaced = target_dir.entries.get(target.name);
        require(replace || replaced.is_none(), FsError::Exists)?;
        require(!target.dir.starts_with(&names(from)), FsError::IntoItself)?;
        if from == to {
            return Ok(());
        }
        source_dir.may_delete(user, &node, node.is_dir())?;
        target_dir.may_put(user, target.name, &node)?;
        if node.is_dir() && source.dir != target.dir {
            // Its `..` changes.
            node.permit(user, WRITE)?;
        }
        require(replaced.is_none_or(|replaced| replaced.entries.is_empty()), FsError::NotEmpty)?;
        let source_dir = self.node_mut(&source.dir);
        source_dir.entries.remove(source.name);
        source_dir.stat.chosen_mtime_ns = None;
        self.node_mut(&target.dir).set(target.name, Some(node));
        Ok(())
    }

    fn change(&mut self, user: &User, path: &str, change: &Change) -> Result<(), FsError> {
        let node = self.find(user, path)?;
        let mut stat = node.stat;
        let (is_root, is_owner) = (user.uid == 0, node.is_owned_by(user));
        if let Some(uid) = change.uid {
            require(is_root || (is_owner && uid == stat.uid), FsError::NotPermitted)?;
            stat.uid = uid;
        }
        if let Some(gid) = change.gid {
            let may_give = gid == stat.gid || is_member(user, gid);
            require(is_root || (is_owner && may_give), FsError::NotPermitted)?;
            stat.gid = gid;
        }
        if (change.uid.is_some() || change.gid.is_some()) && !node.is_dir() {
            // A program does not get the rights of its new group.
            stat.mode &= if stat.mode & GROUP_RUNS == 0 { !0 } else { !SET_GID };
        }
        if let Some(mode) = change.mode {
            require(is_owner, FsError::NotPermitted)?;
            stat.mode = if is_root || is_member(user, stat.gid) { mode } else { mode & !SET_GID };
        }
        match change.mtime {
            Some(SetTime::To(mtime_ns)) => {
                require(is_owner, FsError::NotPermitted)?;
                stat.chosen_mtime_ns = Some(mtime_ns);
            }
            Some(SetTime::Now) => {
                require(is_owner || node.permit(user, WRITE).is_ok(), FsError::AccessDenied)?;
                stat.chosen_mtime_ns = None;
            }
            None => {}
        }
        self.node_mut(&names(path)).stat = stat;
        Ok(())
    }

    fn restore(&mut self, user: &User, path: &str) -> Result<(), FsError> {
        let place = self.walk(user, path)?;
        let dir = self.node(&place.dir);
        dir.permit(user, READ)?;
        let file =
            dir.removed.get(place.name).and_then(|files| files.last()).ok_or(FsError::NotFound)?;
        dir.may_put(user, place.name, file)?;
        dir.may_delete(user, file, false)?;
        let dir = self.node_mut(&place.dir);
        let file = dir.removed.get_mut(place.name).and_then(Vec::pop);
        dir.set(place.name, file);
        Ok(())
    }

    fn walk<'a>(&self, user: &User, path: &'a str) -> Result<Place<'a>, FsError> {
        let mut dir = names(path);
        let name = dir.pop().ok_or(FsError::Invalid)?;
        let enter = |node: &Node| {
            require(node.is_dir(), FsError::NotDirectory).and(node.permit(user, SEARCH))
        };
        let mut node = &self.0;
        for name in &dir {
            enter(node)?;
            node = node.entry(name)?;
        }
        enter(node).map(|()| Place { dir, name })
    }

    fn find(&self, user: &User, path: &str) -> Result<&Node, FsError> {
        if path == "/" {
            return Ok(&self.0);
        }
        let place = self.walk(user, path)?;
        Ok(self.node(&place.dir).entry(place.name)?)
    }

    fn node(&self, names: &[&str]) -> &Node {
        names.iter().fold(&self.0, |dir, &name| &dir.entries[name])
    }

    fn node_mut(&mut self, names: &[&str]) -> &mut Node {
        names.iter().fold(&mut self.0, |dir, &name| {
            Arc::make_mut(dir.entries.get_mut(name).expect("the path was walked before"))
        })
    }
}

impl Node {
    fn new(kind: Kind, size: u64, mode: u16, user: &User) -> Node {
        let stat = Stat { kind, size, mode, uid: user.uid, gid: user.gid, chosen_mtime_ns: None };
        Node { stat, data: None, target: None, entries: BTreeMap::new(), removed: BTreeMap::new() }
    }

    fn is_dir(&self) -> bool {
        self.stat.kind == Kind::Directory
    }

    fn is_owned_by(&self, user: &User) -> bool {
        user.uid == 0 || user.uid == self.stat.uid
    }

    fn entry(&self, name: &str) -> Result<&Arc<Node>, FsError> {
        self.entries.get(name).ok_or(FsError::NotFound)
    }

    fn permit(&self, user: &User, wanted: u16) -> Result<(), FsError> {
        let Stat { mode, uid, gid, .. } = self.stat;
        let granted = match () {
            () if user.uid == 0 => wanted,
            () if user.uid == uid => mode >> 6,
            () if is_member(user, gid) => mode >> 3,
            () => mode,
        };
        require(granted & wanted == wanted, FsError::AccessDenied)
    }

    /// Whether `victim` may be taken out of this directory by a call that expects `is_dir`.
    fn may_delete(&self, user: &User, victim: &Node, is_dir: bool) -> Result<(), FsError> {
        self.permit(user, WRITE)?;
        require(is_dir || !victim.is_dir(), FsError::IsDirectory)?;
        let is_guarded = self.stat.mode & STICKY != 0 && !self.is_owned_by(user);
        require(!is_guarded || victim.is_owned_by(user), FsError::NotPermitted)?;
        require(!is_dir || victim.is_dir(), FsError::NotDirectory)
    }

    fn may_put(&self, user: &User, name: &str, node: &Node) -> Result<(), FsError> {
        match self.entries.get(name) {
            Some(replaced) => self.may_delete(user, replaced, node.is_dir()),
            None => self.permit(user, WRITE),
        }
    }

    /// Sets or ends an entry. A file that was there can be restored.
    fn set(&mut self, name: &str, node: Option<Arc<Node>>) {
        if let Some(file) = self.entries.remove(name).filter(|old| !old.is_dir()) {
            self.removed.entry(name.into()).or_default().push(file);
        }
        self.entries.extend(node.map(|node| (name.into(), node)));
        self.stat.chosen_mtime_ns = None;
    }
}

fn paths_mut(op: &mut Op) -> Vec<&mut String> {
    match op {
        Op::Move { from, to, .. } => vec![from, to],
        Op::Stat { path }
        | Op::Get { path }
        | Op::List { path, .. }
        | Op::Save { path, .. }
        | Op::Symlink { path, .. }
        | Op::MakeDir { path, .. }
        | Op::Remove { path }
        | Op::RemoveDir { path }
        | Op::Change { path, .. }
        | Op::Restore { path }
        | Op::RestoreInPlace { path } => vec![path],
    }
}

fn names(path: &str) -> Vec<&str> {
    path.split('/').filter(|name| !name.is_empty()).collect()
}

fn is_member(user: &User, gid: u32) -> bool {
    user.gid == gid || user.groups.contains(&gid)
}

fn require(holds: bool, otherwise: FsError) -> Result<(), FsError> {
    if holds { Ok(()) } else { Err(otherwise) }
}
