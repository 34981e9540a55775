//! The tree of one instant, as notes taken from rows, and what is wrong with it.

use std::io;

use serde::{Deserialize, Serialize};
use tidewater_blocks::crc32c;
use tidewater_protocol::inspect::Row;
use tidewater_protocol::read::Found;
use tidewater_protocol::{
    Contents, DirId, Entry, File, FileId, HashMap, HashSet, Layout, ShardId, Stored, Time,
};

use crate::dirs::{DirNote, Dirs};
use crate::links::{LinkNote, Links};
use crate::piles::{Piles, Spill};
use crate::problem::Flaw;
use crate::sieve::{SuspectFilter, Suspects};
use crate::tails::{TailNote, Tails};
use crate::{Findings, MAX_SUSPECTS, Named, Place, Problem, text_of};

#[derive(Default, Serialize, Deserialize)]
pub struct Tree {
    time: Time,
    files: u64,
    sieve: SuspectFilter,
    dirs: Dirs,
    links: Links,
    tails: Piles<(FileId, TailNote)>,
    /// The rows of the files that an earlier pass suspected.
    suspects: Piles<Row>,
    /// The directory of the last entry that was listed, and whether that was a file.
    last_listed: Option<(DirId, bool)>,
}

/// Where the suspects are listed, each with what its entry or extent says of its bytes.
type Listed = HashMap<FileId, Vec<(Place, Stored)>>;

/// The file that `row` is about.
pub fn file_of(row: &Row) -> Option<FileId> {
    match row {
        Row::Entry { found: Found { entry: Entry::File(file), .. }, .. } => Some(file.id),
        Row::Record { file, .. } | Row::Unrelayed(file) => Some(*file),
        Row::Extent { extent, .. } => extent.record().map(|(id, _)| id),
        _ => None,
    }
}

impl Tree {
    pub fn at(time: Time) -> Tree {
        Tree { time, ..Tree::default() }
    }

    /// How many files it has so far.
    pub fn files(&self) -> u64 {
        self.files
    }

    /// Without `suspects`, sieves every file. With them, keeps the rows of those alone.
    pub fn add(
        &mut self,
        spill: &mut Spill,
        suspects: Option<&Suspects>,
        row: Row,
    ) -> io::Result<()> {
        let suspect = suspects.and_then(|all| file_of(&row).filter(|file| all.contains(file)));
        match suspect {
            Some(file) => self.suspects.add(spill, file.random(), row.clone())?,
            None if suspects.is_none() => self.sieve.add(spill, self.time, &row)?,
            None => {}
        }
        match row {
            Row::Dir { id, access, since, until } if (since..until).contains(&self.time) => {
                self.dirs.add(spill, id, DirNote::Exists { access, is_live: until == Time::MAX })
            }
            Row::Dir { .. } | Row::Record { .. } => Ok(()),
            Row::Entry { dir, name, found, until, .. } => {
                let is_listed = (found.since..until).contains(&self.time);
                self.add_entry(spill, is_listed.then_some((dir, name)), found.entry)
            }
            Row::Link { id, parent, name, access, since } => {
                let link = (since <= self.time).then_some(((parent, name), access));
                self.dirs.add(spill, id, DirNote::Link(link))
            }
            Row::HardLinks { id, names, since } => {
                self.links.add(spill, id, LinkNote::List((since <= self.time).then_some(names)))
            }
            Row::Unrelayed(id) => self.tails.add(spill, id.random(), (id, TailNote::Purge)),
            Row::Extent { tail, branch, end, extent } => {
                let note = TailNote::Extent { branch, end, extent, is_suspect: suspect.is_some() };
                self.tails.add(spill, tail.random(), (tail, note))
            }
        }
    }

    fn add_entry(
        &mut self,
        spill: &mut Spill,
        listed_at: Option<Place>,
        entry: Entry,
    ) -> io::Result<()> {
        if let Entry::File(file) = &entry
            && let Some(tail) = file.tail
        {
            let note = (tail.id, TailNote::Entry(tail, listed_at.clone()));
            self.tails.add(spill, tail.id.random(), note)?;
        }
        let Some((dir, name)) = listed_at else { return Ok(()) };
        if let Entry::File(File { link: Some(id), .. }) = entry {
            self.links.add(spill, id, LinkNote::Marked((dir, name.clone())))?;
        }
        let (is_file, note) = match entry {
            Entry::File(_) => (true, DirNote::HasFile(name)),
            Entry::Directory(id) => {
                self.dirs.add(spill, id, DirNote::Listed((dir, name.clone())))?;
                (false, DirNote::HasDir(name))
            }
        };
        self.files += u64::from(is_file);
        let is_first = self.last_listed.replace((dir, is_file)) != Some((dir, is_file));
        if is_first { self.dirs.add(spill, dir, note) } else { Ok(()) }
    }

    pub fn flush(&mut self, spill: &mut Spill) -> io::Result<()> {
        self.sieve.flush(spill)?;
        self.dirs.flush(spill)?;
        self.links.flush(spill)?;
        self.tails.flush(spill)?;
        self.suspects.flush(spill)
    }

    /// Adds what is wrong to `findings`, and returns the files that are worth a closer look.
    pub async fn judge(
        &self,
        spill: &Spill,
        stranded: &[ShardId],
        findings: &mut Findings,
    ) -> io::Result<Suspects> {
        let mut flaws = Vec::new();
        (findings.directories, findings.files) =
            (self.dirs.judge(spill, &mut flaws).await?, self.files);
        self.links.judge(spill, &mut flaws).await?;
        let extents = self.judge_tails(spill, &mut flaws).await?;
        let places = self.judge_suspects(spill, extents, &mut flaws).await?;
        if !stranded.is_empty() {
            flaws = stranded
                .iter()
                .map(|&shard| Flaw::Whole(Problem::StrandedIntent { shard }))
                .collect();
        }
        let suspects = self.sieve.suspects(spill).await?;
        if flaws.len().max(suspects.len()) >= MAX_SUSPECTS {
            findings.problems.insert(Problem::TooMany);
        }
        let named = flaws.iter().flat_map(Flaw::places).chain(places.iter().map(|it| &it.1));
        let named = named.map(|place| place.0).collect();
        let paths = self.dirs.paths(spill, named).await?;
        for flaw in flaws {
            let named =
                flaw.places().first().map(|at| Named { path: paths.to(at), place: at.clone() });
            let problem = flaw.with_paths(|at| text_of(&paths.to(at)));
            if matches!(problem, Problem::BadRecord { .. } | Problem::BrokenTail { .. }) {
                findings.broken.extend(named.map(|it| (problem.clone(), it)));
            }
            findings.problems.insert(problem);
        }
        for (file, place) in places {
            findings.names.entry(file).or_default().insert(Named { path: paths.to(&place), place });
        }
        Ok(suspects)
    }

    /// Returns the suspects among the extents of listed files.
    async fn judge_tails(&self, spill: &Spill, flaws: &mut Vec<Flaw>) -> io::Result<Listed> {
        let mut extents = Listed::default();
        for pile in self.tails.all() {
            let mut tails = Tails::default();
            pile.read(spill, |(id, note)| tails.add(id, note)).await?;
            flaws.extend(
                tails.broken().map(|at| Flaw::At(at.clone(), |path| Problem::BrokenTail { path })),
            );
            flaws.extend(
                tails.unlisted(self.time).map(|tail| Flaw::Whole(Problem::UnlistedTail { tail })),
            );
            flaws.truncate(MAX_SUSPECTS);
            for (at, id, stored) in tails.suspects() {
                extents.entry(id).or_default().push((at.clone(), stored.clone()));
            }
        }
        Ok(extents)
    }

    /// Returns where the suspects are listed.
    async fn judge_suspects(
        &self,
        spill: &Spill,
        mut unrecorded: Listed,
        flaws: &mut Vec<Flaw>,
    ) -> io::Result<Vec<(FileId, Place)>> {
        let places =
            unrecorded.iter().flat_map(|(&id, all)| all.iter().map(move |it| (id, it.0.clone())));
        let mut places = Vec::from_iter(places);
        for pile in self.suspects.all() {
            let mut rows = SuspectRows::default();
            pile.read(spill, |row| rows.add(self.time, row)).await?;
            let mut first_places = HashMap::default();
            for (at, (id, contents)) in rows.listed {
                places.push((id, at.clone()));
                let earlier = first_places.insert(id, at.clone());
                flaws.extend(earlier.map(|other| Flaw::Twice([other, at.clone()])));
                match contents {
                    Contents::Inline { bytes, crc } if crc32c(&bytes) != crc => {
                        flaws.push(Flaw::At(at, |path| Problem::Garbled { path }))
                    }
                    Contents::Stored(_) if rows.let_go.contains(&id) => {
                        flaws.push(Flaw::At(at, |path| Problem::BadRecord { path }))
                    }
                    Contents::Stored(stored) => {
                        unrecorded.entry(id).or_default().push((at, stored))
                    }
                    _ => {}
                }
            }
            for (file, layout) in rows.records {
                let fits = |it: &Stored| {
                    it.size == layout.size() && it.layout.iter().all(|it| *it == layout)
                };
                unrecorded.entry(file).and_modify(|listed| listed.retain(|(_, it)| !fits(it)));
                if !rows.owned.contains(&file) {
                    flaws.push(Flaw::Whole(Problem::Unlisted { file }));
                }
            }
        }
        let unrecorded = unrecorded.into_values().flatten();
        flaws.extend(unrecorded.map(|(at, _)| Flaw::At(at, |path| Problem::BadRecord { path })));
        Ok(places)
    }
}

/// What the rows of one pile say of suspects.
#[derive(Default)]
struct SuspectRows {
    listed: HashMap<Place, (FileId, Contents)>,
    records: HashMap<FileId, Layout>,
    /// Those that only copies and links keep.
    let_go: HashSet<FileId>,
    /// Those that anything mentions, at any time.
    owned: HashSet<FileId>,
}

impl SuspectRows {
    fn add(&mut self, time: Time, row: Row) {
        match row {
            Row::Entry {
                dir,
                name,
                found: Found { entry: Entry::File(file), since, .. },
                until,
                ..
            } => {
                self.owned.extend(file.whole_record());
                if (since..until).contains(&time) {
                    self.listed.insert((dir, name), (file.id, file.contents));
                }
            }
            Row::Record { file, layout, is_let_go, .. } => {
                self.records.insert(file, layout);
                self.let_go.extend(is_let_go.then_some(file));
            }
            other => self.owned.extend(file_of(&other)),
        }
    }
}
