//! Whether each snapshot can be read whole, and the homes of its files hold them.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_blocks::crc32c;
use tidewater_client::{Client, DirId, Error, Listed, Result, Snapshot, Snapshots};
use tidewater_protocol::inspect::FindUnheld;
use tidewater_protocol::{Contents, Entry, File, FileId, ShardId};

use crate::pass::GROUPS_AT_ONCE;
use crate::sieve::Suspects;
use crate::{Findings, Problem};

/// The walk through a snapshot ends once it has found so many.
const MAX_PROBLEMS: usize = 10_000;

/// The homes are asked once so many files have been gathered, which take a few megabytes.
const FILES_AT_ONCE: usize = 32_768;

/// Adds what is wrong with `snapshot`, unless it is deleted meanwhile, and the paths of the `suspects` that have no other.
pub async fn check(
    client: &Client,
    snapshot: &Snapshot,
    suspects: &Suspects,
    findings: &mut Findings,
) -> Result<()> {
    let (unchecked, problems) = Default::default();
    let mut visit = Visit { client, suspects, paths: &mut findings.paths, unchecked, problems };
    visit.tree(snapshot).await?;
    let problems = visit.problems;
    if !problems.is_empty()
        && Snapshots::of(client).list().await?.value.iter().any(|it| it.id == snapshot.id)
    {
        findings.problems.extend((problems.len() >= MAX_PROBLEMS).then_some(Problem::TooMany));
        findings.problems.extend(problems);
    }
    Ok(())
}

/// A walk through one snapshot, as any client would make it.
struct Visit<'a> {
    client: &'a Client,
    suspects: &'a Suspects,
    paths: &'a mut BTreeMap<FileId, String>,
    /// The paths of the records and tails that their homes have yet to be asked about.
    unchecked: BTreeMap<(ShardId, FileId), String>,
    problems: Vec<Problem>,
}

impl Visit<'_> {
    async fn tree(&mut self, snapshot: &Snapshot) -> Result<()> {
        let mut unvisited = vec![(format!("/.snapshots/{}", snapshot.name), snapshot.top())];
        while let Some((path, dir)) = unvisited.pop().filter(|_| self.problems.len() < MAX_PROBLEMS)
        {
            match self.directory(&path, dir).await {
                Ok(below) => unvisited.extend(below),
                Err(Error::FsError(..)) => self.problems.push(Problem::BrokenSnapshot { path }),
                Err(error) => return Err(error),
            }
        }
        self.ask_homes().await
    }

    /// Returns its subdirectories.
    async fn directory(&mut self, path: &str, dir: DirId) -> Result<Vec<(String, DirId)>> {
        let (mut below, mut next) = (Vec::new(), Some(self.client.list_page(dir, None).await?));
        while let Some(page) = next.filter(|_| self.problems.len() < MAX_PROBLEMS) {
            for (name, listed) in &page.entries {
                let path = format!("{path}/{name}");
                if let Listed::Directory(child) = listed {
                    below.push((path, *child));
                } else if let Entry::File(file) = self.client.lookup((dir, name)).await?.value.entry
                {
                    self.file(path, file).await?;
                }
            }
            next = self.client.next_page(&page).await?;
        }
        Ok(below)
    }

    async fn file(&mut self, path: String, file: File) -> Result<()> {
        if self.suspects.contains(&file.id) {
            self.paths.entry(file.id).or_insert_with(|| path.clone());
        }
        self.unchecked.extend(file.records().map(|id| ((id.home(), id), path.clone())));
        if self.unchecked.len() >= FILES_AT_ONCE {
            self.ask_homes().await?;
        }
        if matches!(&file.contents, Contents::Inline { bytes, crc } if crc32c(bytes) != *crc) {
            self.problems.push(Problem::Garbled { path });
        }
        Ok(())
    }

    async fn ask_homes(&mut self) -> Result<()> {
        let (client, mut paths) = (self.client, std::mem::take(&mut self.unchecked));
        let ids = Vec::from_iter(paths.keys().copied());
        let batches = ids.chunk_by(|a, b| a.0 == b.0).flat_map(|it| it.chunks(FindUnheld::MAX_IDS));
        let calls = Vec::from_iter(batches.map(|batch| FindUnheld {
            shard: batch[0].0,
            seen: client.seen(),
            ids: batch.iter().map(|it| it.1).collect(),
        }));
        let ask =
            |call: FindUnheld| async move { client.call_replica(call.shard.into(), &call).await };
        let unheld: Vec<_> =
            stream::iter(calls).map(ask).buffer_unordered(GROUPS_AT_ONCE).try_concat().await?;
        let unheld = unheld.into_iter().filter_map(|id| paths.remove(&(id.home(), id)));
        self.problems.extend(unheld.map(|path| Problem::Unheld { path }));
        Ok(())
    }
}
