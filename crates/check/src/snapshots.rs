//! Whether each snapshot can be read whole, and the homes of its files hold them.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewater_blocks::crc32c;
use tidewater_client::{Client, Error, Listed, Result, Snapshot, Snapshots};
use tidewater_protocol::inspect::FindUnheld;
use tidewater_protocol::read::GetExtents;
use tidewater_protocol::{Contents, Entry, File, FileId, HashMap, ShardId};

use crate::pass::GROUPS_AT_ONCE;
use crate::sieve::Suspects;
use crate::{Findings, Named, Problem, Reached, text_of, walk};

/// The walk through a snapshot ends once it has found so many.
const MAX_PROBLEMS: usize = 10_000;

/// The homes are asked once so many files have been gathered, which take a few megabytes.
const FILES_AT_ONCE: usize = 32_768;

/// Adds what is wrong with `snapshot`, unless it is deleted meanwhile, and the names that the `suspects` have in it.
pub async fn check(
    client: &Client,
    snapshot: &Snapshot,
    suspects: &Suspects,
    findings: &mut Findings,
) -> Result<()> {
    let suspects = suspects.iter().flat_map(|&id| [(id, id), (id.alias(), id)]).collect();
    let (unchecked, problems) = Default::default();
    let visit =
        Visit { client, suspects, names: Mutex::new(&mut findings.names), unchecked, problems };
    let path = [b"/.snapshots/", snapshot.name.as_bytes()].concat();
    walk(Reached { dir: snapshot.top(), path, inherited: () }, |it| visit.directory(it)).await?;
    visit.ask_homes().await?;
    let problems = visit.problems.into_inner();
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
    /// By their ids, and by the aliases under which a client is told of slices.
    suspects: HashMap<FileId, FileId>,
    names: Mutex<&'a mut BTreeMap<FileId, BTreeSet<Named>>>,
    /// The paths of the records and tails that their homes have yet to be asked about.
    unchecked: Mutex<BTreeMap<(ShardId, FileId), String>>,
    problems: Mutex<Vec<Problem>>,
}

impl Visit<'_> {
    /// Returns its subdirectories.
    async fn directory(&self, here: Reached<()>) -> Result<Vec<Reached<()>>> {
        match self.entries(&here).await {
            Err(Error::FsError(..)) => {
                self.problems.lock().push(Problem::BrokenSnapshot { path: text_of(&here.path) });
                Ok(Vec::new())
            }
            below => below,
        }
    }

    async fn entries(&self, here: &Reached<()>) -> Result<Vec<Reached<()>>> {
        let (mut below, mut next) =
            (Vec::new(), Some(self.client.list_page(here.dir, None).await?));
        while let Some(page) = next.filter(|_| self.problems.lock().len() < MAX_PROBLEMS) {
            for (name, listed) in &page.entries {
                let named = here.entry(name);
                if let &Listed::Directory(dir) = listed {
                    below.push(Reached { dir, path: named.path, inherited: () });
                } else if let Entry::File(file) =
                    self.client.lookup((here.dir, name)).await?.value.entry
                {
                    self.file(named, file).await?;
                }
            }
            next = self.client.next_page(&page).await?;
        }
        Ok(below)
    }

    async fn file(&self, named: Named, file: File) -> Result<()> {
        for id in self.suspects_in(&file).await? {
            self.names.lock().entry(id).or_default().insert(named.clone());
        }
        let path = text_of(&named.path);
        self.unchecked.lock().extend(file.records().map(|id| ((id.home(), id), path.clone())));
        if self.unchecked.lock().len() >= FILES_AT_ONCE {
            self.ask_homes().await?;
        }
        if matches!(&file.contents, Contents::Inline { bytes, crc } if crc32c(bytes) != *crc) {
            self.problems.lock().push(Problem::Garbled { path });
        }
        Ok(())
    }

    /// The suspects that `file` has bytes of: its own, what was appended, and what it shares as a copy or a link.
    async fn suspects_in(&self, file: &File) -> Result<Vec<FileId>> {
        let (mut ids, mut next) = (vec![file.id], (!self.suspects.is_empty()).then_some(0));
        while let Some((tail, offset)) = file.tail.zip(next) {
            let call = GetExtents { tail, offset, seen: self.client.seen() };
            // A tail that is gone is reported as unheld.
            let page =
                self.client.call_replica(tail.id.home().into(), &call).await?.unwrap_or_default();
            ids.extend(tail.records_on(&page));
            next = tail.goes_on_at(&page).filter(|&next| next > offset);
        }
        Ok(ids.iter().filter_map(|id| self.suspects.get(id).copied()).collect())
    }

    async fn ask_homes(&self) -> Result<()> {
        let (client, mut paths) = (self.client, std::mem::take(&mut *self.unchecked.lock()));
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
        self.problems.lock().extend(unheld.map(|path| Problem::Unheld { path }));
        Ok(())
    }
}
