//! Whether each snapshot can be read whole, and the homes of its files hold them.

use std::collections::BTreeMap;

use tidewater_blocks::crc32c;
use tidewater_client::{Client, DirId, Error, Listed, Result, Snapshot, Snapshots};
use tidewater_protocol::inspect::FindUnheld;
use tidewater_protocol::{Contents, Entry, File, FileId, ShardId};

use crate::sieve::Suspects;
use crate::{Findings, Problem};

/// The walk through a snapshot ends once it has found so many.
const MAX_PROBLEMS: usize = 10_000;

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
    /// For each home, the records and tails that it has yet to be asked about.
    unchecked: BTreeMap<ShardId, BTreeMap<FileId, String>>,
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
        while let Some((&home, _)) = self.unchecked.first_key_value() {
            self.ask(home).await?;
        }
        Ok(())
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
        for id in file.records() {
            let unchecked = self.unchecked.entry(id.home()).or_default();
            unchecked.insert(id, path.clone());
            if unchecked.len() == FindUnheld::MAX_IDS {
                self.ask(id.home()).await?;
            }
        }
        if matches!(&file.contents, Contents::Inline { bytes, crc } if crc32c(bytes) != *crc) {
            self.problems.push(Problem::Garbled { path });
        }
        Ok(())
    }

    async fn ask(&mut self, shard: ShardId) -> Result<()> {
        let mut files = self.unchecked.remove(&shard).unwrap_or_default();
        let call =
            FindUnheld { shard, seen: self.client.seen(), ids: files.keys().copied().collect() };
        let unheld = self.client.call_replica(shard.into(), &call).await?;
        let paths = unheld.iter().filter_map(|id| files.remove(id));
        self.problems.extend(paths.map(|path| Problem::Unheld { path }));
        Ok(())
    }
}
