//! Whether each directory has one name, can be reached, and is where the coordinator has it.
//!
//! Only the parents of the directories that have subdirectories are ever in memory together.

use std::collections::BTreeSet;
use std::io;

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Access, DirId, HashMap, HashSet, Name};

use crate::piles::{Pile, Piles, Spill};
use crate::problem::Flaw;
use crate::{MAX_SUSPECTS, Place, Problem};

/// What one row says of a directory at the instant.
#[derive(Clone, Serialize, Deserialize)]
pub enum DirNote {
    /// It exists with those permissions, which may still be the newest.
    Exists { access: Access, is_live: bool },
    /// It is listed there.
    Listed(Place),
    /// The coordinator has it: there, unless that has changed since.
    Link(Option<(Place, Access)>),
    /// It has a file of this name. One stands for all, if the directory does not exist.
    HasFile(Name),
    /// Likewise for a subdirectory.
    HasDir(Name),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Dirs(Piles<(DirId, DirNote)>);

/// All that the rows say of one directory.
#[derive(Default)]
struct Seen {
    own: Option<(Access, bool)>,
    /// Of two, the one that sorts first counts, so that passes agree.
    places: Vec<Place>,
    link: Option<Option<(Place, Access)>>,
    first_file: Option<Name>,
    first_dir: Option<Name>,
}

/// The part of an id that does not follow from its name.
pub fn random(dir: DirId) -> u64 {
    dir.0 >> u16::BITS
}

impl Dirs {
    pub fn add(&mut self, spill: &mut Spill, dir: DirId, note: DirNote) -> io::Result<()> {
        self.0.add(spill, random(dir), (dir, note))
    }

    pub fn flush(&mut self, spill: &mut Spill) -> io::Result<()> {
        self.0.flush(spill)
    }

    /// Adds what is wrong, and returns how many directories are listed.
    pub async fn judge(&self, spill: &Spill, flaws: &mut Vec<Flaw>) -> io::Result<u64> {
        let mut parents = Vec::new();
        for pile in self.0.all() {
            let inner = load(pile, spill).await?.into_iter().filter(|it| it.1.first_dir.is_some());
            parents.extend(inner.filter_map(|(dir, seen)| Some((dir, seen.places.first()?.0))));
        }
        let (reachable, mut listed) = (reachable(parents), 0);
        let is_reachable = |dir: DirId| dir == DirId::ROOT || reachable.binary_search(&dir).is_ok();
        for pile in self.0.all() {
            for (dir, seen) in load(pile, spill).await? {
                listed += u64::from(!seen.places.is_empty());
                let is_reachable = seen.places.first().is_some_and(|place| is_reachable(place.0));
                seen.judge(dir, is_reachable, flaws);
            }
            flaws.truncate(MAX_SUSPECTS);
        }
        Ok(listed)
    }

    /// The ways to the `wanted` directories.
    pub async fn paths(&self, spill: &Spill, mut wanted: HashSet<DirId>) -> io::Result<Paths> {
        let mut places = HashMap::<DirId, Place>::default();
        while !wanted.is_empty() {
            let mut above = HashSet::default();
            for pile in self.0.with(wanted.iter().copied().map(random)) {
                for (dir, seen) in load(pile, spill).await? {
                    if let Some(place) = seen.places.first().filter(|_| wanted.contains(&dir)) {
                        above.insert(place.0);
                        places.insert(dir, place.clone());
                    }
                }
            }
            above.retain(|dir| !places.contains_key(dir));
            wanted = above;
        }
        Ok(Paths(places))
    }
}

async fn load(pile: &Pile<(DirId, DirNote)>, spill: &Spill) -> io::Result<HashMap<DirId, Seen>> {
    let mut dirs = HashMap::<DirId, Seen>::default();
    let least = |old: &mut Option<Name>, name| *old = old.take().into_iter().chain([name]).min();
    let take = |(dir, note)| {
        let seen = dirs.entry(dir).or_default();
        match note {
            DirNote::Exists { access, is_live } => seen.own = Some((access, is_live)),
            DirNote::Listed(place) => {
                if let Err(index) = seen.places.binary_search(&place) {
                    seen.places.insert(index, place);
                }
            }
            DirNote::Link(link) => seen.link = Some(link),
            DirNote::HasFile(name) => least(&mut seen.first_file, name),
            DirNote::HasDir(name) => least(&mut seen.first_dir, name),
        }
    };
    pile.read(spill, take).await?;
    Ok(dirs)
}

/// Those of the directories, each given with its parent, that lie below the root. They are in order.
fn reachable(mut parents: Vec<(DirId, DirId)>) -> Vec<DirId> {
    parents.sort_unstable();
    let mut verdicts = vec![None; parents.len()];
    for start in 0..parents.len() {
        let (mut way, mut at) = (BTreeSet::new(), start);
        let verdict = loop {
            let parent = parents[at].1;
            match verdicts[at] {
                Some(known) => break known,
                None if !way.insert(at) => break false,
                None if parent == DirId::ROOT => break true,
                None => match parents.binary_search_by_key(&parent, |it| it.0) {
                    Ok(above) => at = above,
                    Err(_) => break false,
                },
            }
        };
        way.into_iter().for_each(|index| verdicts[index] = Some(verdict));
    }
    parents.into_iter().zip(verdicts).filter(|it| it.1 == Some(true)).map(|it| it.0.0).collect()
}

impl Seen {
    fn judge(self, dir: DirId, is_reachable: bool, flaws: &mut Vec<Flaw>) {
        let others = self.places.iter().skip(1);
        flaws.extend(others.map(|other| Flaw::Twice([self.places[0].clone(), other.clone()])));
        match self.own {
            _ if dir == DirId::ROOT => {}
            None => {
                let dangling = |at| Flaw::At(at, |path| Problem::Dangling { path });
                flaws.extend(self.places.into_iter().map(dangling));
                let orphan = |name| Flaw::At((dir, name), |path| Problem::Orphan { path });
                flaws.extend(self.first_file.into_iter().chain(self.first_dir).map(orphan));
            }
            Some(_) if !is_reachable => flaws.push(Flaw::Whole(Problem::Unreachable { dir })),
            Some((access, is_live)) => {
                let agrees = match self.link {
                    Some(Some(link)) => self.places.first() == Some(&link.0) && access == link.1,
                    Some(None) => true,
                    None => !is_live,
                };
                flaws.extend((!agrees).then_some(Flaw::Whole(Problem::Disagreement { dir })));
            }
        }
    }
}

/// Where some directories are listed, and all those above them.
pub struct Paths(HashMap<DirId, Place>);

impl Paths {
    pub fn to(&self, place: &Place) -> Vec<u8> {
        path_to(place, |dir| self.0.get(&dir))
    }
}

/// The path of `place`, given where each directory is listed.
pub fn path_to<'a>(place: &'a Place, place_of: impl Fn(DirId) -> Option<&'a Place>) -> Vec<u8> {
    let mut passed = HashSet::default();
    let above = |it: &&Place| place_of(it.0).filter(|_| passed.insert(it.0));
    let way = Vec::from_iter(std::iter::successors(Some(place), above));
    let top = way.last().map(|it| it.0).filter(|&it| it != DirId::ROOT);
    let mut path = top.map_or(Vec::new(), |dir| format!("<{dir}>").into());
    way.iter().rev().for_each(|(_, name)| path.extend([b"/", name.as_bytes()].concat()));
    path
}

#[test]
fn neither_a_cycle_nor_what_hangs_from_one_or_from_nothing_is_reachable() {
    let parents = [(1, 2), (2, 0), (3, 4), (4, 5), (5, 4), (6, 9), (7, 1), (8, 8)];
    let parents = parents.map(|(dir, parent)| (DirId(dir), DirId(parent)));
    assert_eq!(reachable(parents.into()), [1, 2, 7].map(DirId));
}
