//! The tree of one instant, put together from rows, and what is wrong with it.
//!
//! It holds every directory, but of the files only the suspects.

use std::collections::BTreeSet;

use tidewater_blocks::crc32c;
use tidewater_protocol::inspect::Row;
use tidewater_protocol::{
    Access, Contents, DirId, Entry, File, FileId, HashMap, HashSet, Layout, MAX_DEPTH, Name,
    ShardId, Stored, Time,
};

use crate::tails::Tails;
use crate::{Findings, Place, Problem};

#[derive(Default)]
pub struct Tree {
    time: Time,
    files: u64,
    pub stranded: Vec<ShardId>,
    /// Each directory's permissions, and whether they are still the newest.
    dirs: HashMap<DirId, (Access, bool)>,
    subdirectories: HashMap<Place, DirId>,
    /// One file of each directory that has any. It stands for all, if the directory does not exist.
    first_files: HashMap<DirId, Name>,
    suspects: HashMap<Place, File>,
    /// Each directory that the coordinator has, and where, unless that has changed since.
    links: HashMap<DirId, Option<(Place, Access)>>,
    records: HashMap<FileId, Layout>,
    /// The suspects that anything mentions, at any time.
    owned: HashSet<FileId>,
    tails: Tails,
}

impl Tree {
    pub fn at(time: Time) -> Tree {
        Tree { time, ..Tree::default() }
    }

    pub fn add(&mut self, is_suspect: bool, row: Row) {
        match row {
            Row::Dir { id, access, since, until } if (since..until).contains(&self.time) => {
                self.dirs.insert(id, (access, until == Time::MAX));
            }
            Row::Dir { .. } => {}
            Row::Entry { dir, name, found, until } => {
                let is_listed = (found.since..until).contains(&self.time);
                match found.entry {
                    Entry::File(file) => self.add_file((dir, name), file, is_listed, is_suspect),
                    Entry::Directory(id) if is_listed => {
                        self.subdirectories.insert((dir, name), id);
                    }
                    Entry::Directory(_) => {}
                }
            }
            Row::Link { id, parent, name, access, since } => {
                self.links.insert(id, (since <= self.time).then_some(((parent, name), access)));
            }
            Row::Record { .. } if !is_suspect => {}
            Row::Record { file, layout, .. } => drop(self.records.insert(file, layout)),
            Row::Unrelayed(file) => {
                self.owned.extend(is_suspect.then_some(file));
                self.tails.add_purge(file);
            }
            Row::Extent { tail, branch, end, extent } => {
                if is_suspect && let Some((id, _)) = extent.record() {
                    self.owned.insert(id);
                }
                self.tails.add_extent(tail, branch, end, extent, is_suspect);
            }
        }
    }

    fn add_file(&mut self, place: Place, file: File, is_listed: bool, is_suspect: bool) {
        if is_suspect && matches!(file.contents, Contents::Stored(_)) {
            self.owned.insert(file.id);
        }
        if let Some(tail) = file.tail {
            self.tails.add_entry(tail, is_listed.then_some(&place));
        }
        if is_listed {
            self.files += 1;
            self.first_files.entry(place.0).or_insert_with(|| place.1.clone());
            if is_suspect {
                self.suspects.insert(place, file);
            }
        }
    }

    fn exists(&self, dir: DirId) -> bool {
        dir == DirId::ROOT || self.dirs.contains_key(&dir)
    }

    pub fn findings(&self) -> Findings {
        let stranded = self.stranded.iter().map(|&shard| Problem::StrandedIntent { shard });
        let mut problems: BTreeSet<_> = stranded.collect();
        let paths = &Paths::of(&self.subdirectories);
        if problems.is_empty() {
            problems.extend(self.listed_twice(paths));
            let subdirectories = self.subdirectories.iter();
            problems.extend(subdirectories.filter_map(|(at, &it)| self.check_name(paths, at, it)));
            problems
                .extend(self.suspects.iter().filter_map(|(at, it)| self.check_file(paths, at, it)));
            problems.extend(self.tails.problems(self.time, |at| paths.to(at)));
            let extents = self.tails.suspects().filter(|(_, id, it)| !self.is_recorded(*id, it));
            problems.extend(extents.map(|(at, ..)| Problem::BadRecord { path: paths.to(at) }));
            problems.extend(self.check_dirs(paths));
            let orphans = self.first_files.iter().filter(|(dir, _)| !self.exists(**dir));
            let orphans = orphans.map(|(&dir, name)| paths.to(&(dir, name.clone())));
            problems.extend(orphans.map(|path| Problem::Orphan { path }));
            let unlisted = self.records.keys().filter(|file| !self.owned.contains(file));
            problems.extend(unlisted.map(|&file| Problem::Unlisted { file }));
        }
        let (directories, files) = (paths.0.len() as u64, self.files);
        let suspects = self.suspects.iter().map(|(at, file)| (at, file.id));
        let suspects = suspects.chain(self.tails.suspects().map(|(at, id, _)| (at, id)));
        let paths = suspects.map(|(at, id)| (id, paths.to(at))).collect();
        Findings { directories, files, snapshots: 0, blocks: 0, problems, paths }
    }

    fn listed_twice(&self, paths: &Paths) -> Vec<Problem> {
        let mut seen = HashMap::default();
        let files =
            self.suspects.iter().filter_map(|(at, file)| Some([at, seen.insert(file.id, at)?]));
        let dirs = self.subdirectories.iter().map(|(at, dir)| [at, paths.0[dir]]);
        let twice = files.chain(dirs.filter(|[a, b]| a != b)).map(|places| {
            let mut paths = places.map(|place| paths.to(place));
            paths.sort();
            Problem::ListedTwice { paths }
        });
        twice.collect()
    }

    fn check_name(&self, paths: &Paths, place: &Place, dir: DirId) -> Option<Problem> {
        if !self.exists(place.0) {
            return Some(Problem::Orphan { path: paths.to(place) });
        }
        (!self.dirs.contains_key(&dir)).then(|| Problem::Dangling { path: paths.to(place) })
    }

    fn check_file(&self, paths: &Paths, place: &Place, file: &File) -> Option<Problem> {
        let path = || paths.to(place);
        match &file.contents {
            Contents::Inline { bytes, crc } => {
                (crc32c(bytes) != *crc).then(|| Problem::Garbled { path: path() })
            }
            Contents::Stored(stored) => {
                (!self.is_recorded(file.id, stored)).then(|| Problem::BadRecord { path: path() })
            }
            Contents::Symlink(_) | Contents::Special(_) => None,
        }
    }

    fn is_recorded(&self, id: FileId, stored: &Stored) -> bool {
        self.records.get(&id).is_some_and(|layout| {
            layout.size() == stored.size && stored.layout.iter().all(|it| it == layout)
        })
    }

    fn check_dirs<'a>(&'a self, paths: &'a Paths) -> impl Iterator<Item = Problem> {
        let dirs = self.dirs.iter().filter(|(dir, _)| **dir != DirId::ROOT);
        let known = dirs.filter_map(|(&dir, &(access, is_live))| {
            let agrees = match self.links.get(&dir) {
                Some(Some(link)) => paths.0.get(&dir) == Some(&&link.0) && access == link.1,
                Some(None) => true,
                None => !is_live,
            };
            if paths.ancestors(dir).last() != Some(DirId::ROOT) {
                return Some(Problem::Unreachable { dir });
            }
            (!agrees).then_some(Problem::Disagreement { dir })
        });
        let unknown =
            self.links.iter().filter(|(dir, link)| link.is_some() && !self.dirs.contains_key(dir));
        known.chain(unknown.map(|(&dir, _)| Problem::Disagreement { dir }))
    }
}

/// Where each directory is listed. Of two places, the one that sorts first, so that passes agree.
struct Paths<'a>(HashMap<DirId, &'a Place>);

impl<'a> Paths<'a> {
    fn of(subdirectories: &'a HashMap<Place, DirId>) -> Paths<'a> {
        let mut places = HashMap::default();
        for (place, dir) in subdirectories {
            let first = places.entry(*dir).or_insert(place);
            *first = place.min(first);
        }
        Paths(places)
    }

    /// `dir` and what is above it. A cycle ends once it is longer than any true path.
    fn ancestors(&self, dir: DirId) -> impl Iterator<Item = DirId> {
        std::iter::successors(Some(dir), |dir| self.0.get(dir).map(|place| place.0))
            .take(self.0.len() + 1)
    }

    fn to(&self, (dir, name): &Place) -> String {
        let step = |dir| match self.0.get(&dir) {
            Some((_, name)) => name.to_string(),
            None if dir == DirId::ROOT => String::new(),
            None => format!("<{dir}>"),
        };
        let mut steps: Vec<_> = self.ancestors(*dir).take(MAX_DEPTH).map(step).collect();
        steps.reverse();
        format!("{}/{name}", steps.join("/"))
    }
}
