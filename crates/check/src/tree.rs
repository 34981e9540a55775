//! The tree of one instant, put together from rows, and what is wrong with it.

use std::collections::BTreeSet;

use tidewater_blocks::crc32c;
use tidewater_protocol::inspect::Row;
use tidewater_protocol::{
    Access, Contents, DirId, Entry, FileId, HashMap, HashSet, Layout, MAX_DEPTH, Name, ShardId,
    Time,
};

use crate::{Findings, Problem};

type Place = (DirId, Name);

#[derive(Default)]
pub struct Tree {
    time: Time,
    pub stranded: Vec<ShardId>,
    /// Each directory's permissions, and whether they are still the newest.
    dirs: HashMap<DirId, (Access, bool)>,
    entries: HashMap<Place, Entry>,
    /// Each directory that the coordinator has, and where, unless that has changed since.
    links: HashMap<DirId, Option<(Place, Access)>>,
    /// Each record, and whether its blocks should be in this region.
    pub records: HashMap<FileId, (Layout, bool)>,
    /// The files that anything mentions, at any time.
    owned: HashSet<FileId>,
}

impl Tree {
    pub fn at(time: Time) -> Tree {
        Tree { time, ..Tree::default() }
    }

    pub fn add(&mut self, row: Row) {
        match row {
            Row::Dir { id, access, since, until } if (since..until).contains(&self.time) => {
                self.dirs.insert(id, (access, until == Time::MAX));
            }
            Row::Dir { .. } => {}
            Row::Entry { dir, name, found, until } => {
                if let Entry::File(file) = &found.entry
                    && matches!(file.contents, Contents::Stored(_))
                {
                    self.owned.insert(file.id);
                }
                if (found.since..until).contains(&self.time) {
                    self.entries.insert((dir, name), found.entry);
                }
            }
            Row::Link { id, parent, name, access, since } => {
                self.links.insert(id, (since <= self.time).then_some(((parent, name), access)));
            }
            Row::Record { file, layout, is_here } => {
                drop(self.records.insert(file, (layout, is_here)))
            }
            Row::Unrelayed(file) => drop(self.owned.insert(file)),
        }
    }

    pub fn findings(&self) -> Findings {
        let stranded = self.stranded.iter().map(|&shard| Problem::StrandedIntent { shard });
        let mut problems: BTreeSet<_> = stranded.collect();
        let paths = Paths::of(&self.entries);
        if problems.is_empty() {
            problems.extend(self.listed_twice(&paths));
            problems.extend(
                self.entries.iter().filter_map(|(at, it)| self.check_entry(&paths, at, it)),
            );
            problems.extend(self.check_dirs(&paths));
            let unlisted = self.records.keys().filter(|file| !self.owned.contains(file));
            problems.extend(unlisted.map(|&file| Problem::Unlisted { file }));
        }
        let (entries, directories) = (self.entries.len() as u64, paths.0.len() as u64);
        Findings { directories, files: entries - directories, blocks: 0, problems }
    }

    fn listed_twice(&self, paths: &Paths) -> Vec<Problem> {
        let mut files = HashMap::default();
        let twice = self.entries.iter().filter_map(|(place, entry)| {
            let other = match entry {
                Entry::File(file) => files.insert(file.id, place)?,
                Entry::Directory(dir) => Some(paths.0[dir]).filter(|&other| other != place)?,
            };
            let mut paths = [place, other].map(|place| paths.to(place));
            paths.sort();
            Some(Problem::ListedTwice { paths })
        });
        twice.collect()
    }

    fn check_entry(&self, paths: &Paths, place: &Place, entry: &Entry) -> Option<Problem> {
        let path = || paths.to(place);
        if place.0 != DirId::ROOT && !self.dirs.contains_key(&place.0) {
            return Some(Problem::Orphan { path: path() });
        }
        let file = match entry {
            Entry::Directory(dir) if self.dirs.contains_key(dir) => return None,
            Entry::Directory(_) => return Some(Problem::Dangling { path: path() }),
            Entry::File(file) => file,
        };
        match &file.contents {
            Contents::Inline { bytes, crc } => {
                (crc32c(bytes) != *crc).then(|| Problem::Garbled { path: path() })
            }
            Contents::Stored(stored) => {
                let agrees = self.records.get(&file.id).is_some_and(|(layout, _)| {
                    layout.size() == stored.size && stored.layout.iter().all(|it| it == layout)
                });
                (!agrees).then(|| Problem::BadRecord { path: path() })
            }
            Contents::Symlink(_) | Contents::Special(_) => None,
        }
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
    fn of(entries: &'a HashMap<Place, Entry>) -> Paths<'a> {
        let mut places = HashMap::default();
        for (place, entry) in entries {
            if let Entry::Directory(dir) = entry {
                let first = places.entry(*dir).or_insert(place);
                *first = place.min(first);
            }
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
