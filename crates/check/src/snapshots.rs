//! Whether each snapshot is whole and has pinned its files, and nothing is left of those that are gone.
//!
//! Sets of pins are compared by the sums of their ids, so no file is kept in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::num::Wrapping;

use tidewater_blocks::crc32c;
use tidewater_client::{Client, DirId, Error, Listed, No, Result, Snapshot};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::read::GetExtents;
use tidewater_protocol::upkeep::Fates;
use tidewater_protocol::{Contents, Entry, File, FileId, ShardId, SnapshotId, Stored, Tail};

use crate::sieve::Suspects;
use crate::{Findings, Problem};

/// How many records are asked for at once. A guess.
const RECORDS_AT_ONCE: usize = 256;

type Sum = Wrapping<u128>;

fn number(file: FileId) -> Sum {
    Wrapping(u128::from_be_bytes(file.0))
}

/// What the shards' rows say of snapshots.
#[derive(Default)]
pub struct SnapshotRows {
    in_catalog: BTreeSet<SnapshotId>,
    /// Each that has any rows, with the sum of what it has pinned.
    pinned: BTreeMap<SnapshotId, Sum>,
    /// For each home, by how much the counts of its pins exceed what the snapshots have pinned.
    miscounted: BTreeMap<ShardId, Sum>,
}

impl SnapshotRows {
    pub fn add(&mut self, row: &Row) {
        match row {
            Row::Snapshot(id) => _ = self.in_catalog.insert(*id),
            Row::ManifestPage(id) => _ = self.pinned.entry(*id).or_default(),
            Row::Pinned { file, snapshots } => {
                *self.miscounted.entry(file.home()).or_default() +=
                    number(*file) * Wrapping(u128::from(*snapshots));
            }
            Row::Pins { snapshot, files } => {
                for &file in files {
                    *self.pinned.entry(*snapshot).or_default() += number(file);
                    *self.miscounted.entry(file.home()).or_default() -= number(file);
                }
            }
            _ => {}
        }
    }

    /// Checks the rows, and the `snapshots` that were there before the rows were read.
    pub async fn check(
        self,
        client: &Client,
        snapshots: &[Snapshot],
        suspects: Option<&Suspects>,
        findings: &mut Findings,
    ) -> Result<()> {
        let left = self.pinned.keys().filter(|id| !self.in_catalog.contains(id));
        findings.problems.extend(left.map(|&id| Problem::SnapshotLeftover { id }));
        let miscounted = self.miscounted.iter().filter(|(_, by)| by.0 != 0);
        let miscounted = miscounted.map(|(&shard, by)| Problem::MiscountedPins { shard, by: by.0 });
        findings.problems.extend(miscounted);

        let mut damaged = Vec::new();
        for snapshot in snapshots {
            let (unchecked, pinned, problems) = Default::default();
            let mut visit = Visit { client, unchecked, pinned, problems };
            visit.tree(snapshot, suspects, &mut findings.paths).await?;
            if visit.pinned != self.pinned.get(&snapshot.id).copied().unwrap_or_default() {
                visit.problems.push(Problem::Unpinned { snapshot: snapshot.name.to_string() });
            }
            damaged.extend(visit.problems.into_iter().map(|problem| (snapshot.id, problem)));
        }
        if !damaged.is_empty() {
            let still_there = client.snapshots().await?.value;
            damaged.retain(|(id, _)| still_there.iter().any(|snapshot| snapshot.id == *id));
        }
        findings.problems.extend(damaged.into_iter().map(|(_, problem)| problem));
        Ok(())
    }
}

/// A walk through one snapshot, as any client would make it.
struct Visit<'a> {
    client: &'a Client,
    /// For each home, the files whose records have yet to be looked at.
    unchecked: BTreeMap<ShardId, Vec<(String, FileId, Stored)>>,
    pinned: Sum,
    problems: Vec<Problem>,
}

impl Visit<'_> {
    async fn tree(
        &mut self,
        snapshot: &Snapshot,
        suspects: Option<&Suspects>,
        paths: &mut BTreeMap<FileId, String>,
    ) -> Result<()> {
        let mut unvisited = vec![(format!("/.snapshots/{}", snapshot.name), snapshot.top())];
        while let Some((path, dir)) = unvisited.pop() {
            let mut note = |path: &String, file: &File| {
                if suspects.is_some_and(|all| all.contains(&file.id)) {
                    paths.entry(file.id).or_insert_with(|| path.clone());
                }
            };
            match self.directory(&path, dir, &mut note).await {
                Ok(below) => unvisited.extend(below),
                Err(Error::No(..)) => self.problems.push(Problem::BrokenSnapshot { path }),
                Err(error) => return Err(error),
            }
        }
        while let Some((home, files)) = self.unchecked.pop_first() {
            self.records(home, &files).await?;
        }
        Ok(())
    }

    /// Returns its subdirectories.
    async fn directory(
        &mut self,
        path: &str,
        dir: DirId,
        note: &mut (impl FnMut(&String, &File) + Send),
    ) -> Result<Vec<(String, DirId)>> {
        let (mut below, mut next) = (Vec::new(), Some(self.client.list_page(dir, None).await?));
        while let Some(page) = next {
            for (name, listed) in &page.entries {
                let path = format!("{path}/{name}");
                if let Listed::Directory(child) = listed {
                    below.push((path, *child));
                } else if let Entry::File(file) = self.client.lookup((dir, name)).await?.value.entry
                {
                    note(&path, &file);
                    self.file(path, file).await?;
                }
            }
            next = self.client.next_page(&page).await?;
        }
        Ok(below)
    }

    async fn file(&mut self, path: String, file: File) -> Result<()> {
        self.pinned += file.records().map(number).sum::<Sum>();
        if let Some(tail) = file.tail
            && !self.has_extents(tail).await?
        {
            self.problems.push(Problem::BrokenTail { path: path.clone() });
        }
        match file.contents {
            Contents::Inline { bytes, crc } if crc32c(&bytes) != crc => {
                self.problems.push(Problem::Garbled { path });
            }
            Contents::Stored(stored) => {
                let unchecked = self.unchecked.entry(file.id.home()).or_default();
                unchecked.push((path, file.id, stored));
                if unchecked.len() == RECORDS_AT_ONCE {
                    let files = std::mem::take(unchecked);
                    self.records(file.id.home(), &files).await?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    async fn has_extents(&self, tail: Tail) -> Result<bool> {
        let mut next = Some(0);
        while let Some(offset) = next {
            let call = GetExtents { tail, offset, seen: self.client.seen() };
            let page = self.client.call_replica(tail.id.home().into(), &call).await?;
            let Ok(page) = page else { return Ok(false) };
            next = tail.goes_on_at(&page);
        }
        Ok(true)
    }

    async fn records(&mut self, shard: ShardId, files: &[(String, FileId, Stored)]) -> Result<()> {
        let call = Fates { shard, files: files.iter().map(|(_, id, _)| *id).collect() };
        let mut layouts = self.client.call_replica(shard.into(), &call).await?.into_iter();
        for (path, id, stored) in files {
            // The reply may be short, or from a replica that lags.
            let layout = match layouts.next().flatten() {
                None => match self.client.layout(*id, self.client.seen()).await {
                    Err(error) if error.is(No::NotFound) => None,
                    layout => Some(layout?),
                },
                layout => layout,
            };
            if !layout.is_some_and(|layout| stored.fits(&layout)) {
                self.problems.push(Problem::BadRecord { path: path.clone() });
            }
        }
        Ok(())
    }
}
