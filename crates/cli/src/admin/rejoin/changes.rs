//! All that a lost region has done since its history parted from the cluster's.
//!
//! Its tree is compared with that of the cut, directory by directory. Its snapshots are compared by their ids. What no
//! listing shows, which is replaced and unfinished versions and directories' attributes, comes from its rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_check::{Reached, survey, walk};
use tidewater_client::{Client, Found, FsError, Kind, Listed, Name, Snapshot, Snapshots, Timed};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::{DirId, Entry, Time};

use crate::transfer::PARALLEL_FILES;

/// One thing that a rejoin gives up.
pub struct Change {
    pub kind: ChangeKind,
    pub path: Vec<u8>,
    /// What there is to copy, and who can read it.
    pub contents: Option<(Client, Timed<Found>)>,
}

#[derive(Clone, Copy)]
pub enum ChangeKind {
    /// A file, a link or an empty directory was made, moved or changed, or is in a new snapshot.
    Present,
    /// The same for a pipe, a socket or a device.
    Special,
    Removed,
    /// A directory's own attributes were set.
    Attributes,
    /// A version was saved at that time, and later replaced or removed.
    Replaced(Time),
    /// An unfinished version was kept at that time.
    Unfinished(Time),
}

impl Change {
    pub fn line(&self) -> Vec<u8> {
        let label = match self.kind {
            ChangeKind::Present => String::new(),
            ChangeKind::Special => "special: ".into(),
            ChangeKind::Removed => "removed: ".into(),
            ChangeKind::Attributes => "attributes: ".into(),
            ChangeKind::Replaced(time) => format!("replaced {}: ", time.0),
            ChangeKind::Unfinished(time) => format!("unfinished {}: ", time.0),
        };
        [label.as_bytes(), &self.path].concat()
    }
}

pub struct Histories {
    /// The lost region's tree at its last instant, and that instant.
    lost: Client,
    end: Time,
    snapshots: Vec<Arc<Snapshot>>,
    survivors: Client,
    cut: Time,
}

impl Histories {
    /// The region of `lost` must take no more writes.
    pub async fn new(lost: &Client, survivors: &Client, cut: Time) -> Result<Histories> {
        let lost = lost.snapshot().await?;
        let (end, snapshots) = (lost.seen(), Snapshots::of(&lost).list().await?.value);
        Ok(Histories { lost, end, snapshots, survivors: survivors.clone(), cut })
    }

    /// Gives each change to `take`, several at a time.
    pub async fn compare(&self, take: &impl AsyncFn(Change) -> Result<()>) -> Result<()> {
        // A region that was given up beside the primary may never have come as far as the cut.
        if self.end <= self.cut {
            return Ok(());
        }
        let root = Reached { dir: DirId::ROOT, path: Vec::new(), inherited: false };
        walk(root, |it| self.directory(it, take)).await?;
        self.rows(take).await?;
        self.snapshots(take).await
    }

    /// A directory inherits whether all that is in it has a new path.
    async fn directory(
        &self,
        here: Reached<bool>,
        take: &impl AsyncFn(Change) -> Result<()>,
    ) -> Result<Vec<Reached<bool>>> {
        let entries = BTreeMap::from_iter(self.lost.list(here.dir).await?.entries);
        let (before, earlier) = self.at_cut(here.dir).await?;
        for name in earlier.keys().filter(|it| !entries.contains_key(it)) {
            if before.lookup((here.dir, name)).await?.value.since <= self.cut {
                take(Change {
                    kind: ChangeKind::Removed,
                    path: here.entry(name).path,
                    contents: None,
                })
                .await?;
            }
        }
        let visit = async |(name, listed): (&Name, &Listed)| {
            let (path, mut is_new) = (here.entry(name).path, here.inherited);
            // A listing has only dates, which wall clocks can move. So each entry is looked up.
            let found = self.lost.lookup((here.dir, name)).await?;
            is_new |= found.value.since > self.cut;
            let kind = match *listed {
                _ if !is_new => None,
                Listed::Directory(dir) => {
                    let is_empty = self.lost.list_page(dir, None).await?.entries.is_empty();
                    is_empty.then_some(ChangeKind::Present)
                }
                Listed::File(file) if matches!(file.kind, Kind::Special(_)) => {
                    Some(ChangeKind::Special)
                }
                Listed::File(_) => Some(ChangeKind::Present),
            };
            if let Some(kind) = kind {
                take(Change {
                    kind,
                    path: path.clone(),
                    contents: Some((self.lost.clone(), found)),
                })
                .await?;
            }
            let Listed::Directory(dir) = *listed else { return Ok(Vec::new()) };
            anyhow::Ok(vec![Reached { dir, path, inherited: is_new }])
        };
        stream::iter(&entries).map(visit).buffer_unordered(PARALLEL_FILES).try_concat().await
    }

    /// What `dir` held at the cut, and a view to look that up in. Once neither side has the history of then, it is what
    /// the survivors have now: any name of the cut that is not among those will not come back.
    async fn at_cut(&self, dir: DirId) -> Result<(Client, BTreeMap<Name, Listed>)> {
        let views = [self.lost.at(self.cut), self.survivors.at(self.cut), self.survivors.clone()];
        for view in views.into_iter().filter(|_| !self.is_in_snapshot(dir)) {
            match view.list(dir).await {
                Ok(listing) => {
                    return Ok((view.at(listing.time), listing.entries.into_iter().collect()));
                }
                Err(error) if error.is(FsError::Pruned) => {}
                Err(error) if error.is(FsError::NotFound) => break,
                Err(error) => return Err(error.into()),
            }
        }
        Ok((self.survivors.clone(), BTreeMap::new()))
    }

    fn is_in_snapshot(&self, dir: DirId) -> bool {
        self.snapshots.iter().any(|it| it.dirs().contains(&dir))
    }

    async fn snapshots(&self, take: &impl AsyncFn(Change) -> Result<()>) -> Result<()> {
        let path_of = |name: &Name| [b"/.snapshots/", name.as_bytes()].concat();
        for kept in Snapshots::of(&self.survivors).list().await?.value {
            if kept.published <= self.cut && self.snapshots.iter().all(|it| it.id != kept.id) {
                take(Change {
                    kind: ChangeKind::Removed,
                    path: path_of(&kept.name),
                    contents: None,
                })
                .await?;
            }
        }
        for snapshot in self.snapshots.iter().filter(|it| it.published > self.cut) {
            let path = path_of(&snapshot.name);
            take(Change { kind: ChangeKind::Present, path: path.clone(), contents: None }).await?;
            walk(Reached { dir: snapshot.top(), path, inherited: true }, |it| {
                self.directory(it, take)
            })
            .await?;
        }
        Ok(())
    }

    async fn rows(&self, take: &impl AsyncFn(Change) -> Result<()>) -> Result<()> {
        let is_wanted = |row: &Row| match *row {
            Row::Entry { found: Found { since, .. }, .. } => since > self.cut,
            Row::Dir { since, until, .. } => {
                since > self.cut || (self.cut < until && until < Time::MAX)
            }
            _ => false,
        };
        let survey = survey(&self.lost, self.end, is_wanted).await?;
        // A move or a `chmod` ends a version too, so only the last row of each file counts.
        let (mut last, mut lives) = (BTreeMap::new(), BTreeMap::new());
        for row in &survey.rows {
            match row {
                Row::Entry {
                    dir,
                    name,
                    found: found @ Found { entry: Entry::File(file), .. },
                    until,
                } => {
                    let version = (*until, (*dir, name.clone()), found);
                    let known = last.entry(file.id).or_insert_with(|| version.clone());
                    if known.0 < *until {
                        *known = version;
                    }
                }
                &Row::Dir { id, since, until, .. } => {
                    let life = lives.entry(id).or_insert((since, until));
                    *life = (life.0.min(since), life.1.max(until));
                }
                _ => {}
            }
        }
        let set = lives
            .into_iter()
            .filter(|&(_, (since, until))| since <= self.cut && until == Time::MAX);
        let set = set.map(|(dir, _)| {
            let path =
                survey.place_of(dir, self.end).map_or(b"/".into(), |it| survey.path(it, self.end));
            Change { kind: ChangeKind::Attributes, path, contents: None }
        });
        let ended =
            last.into_values().filter(|it| it.0 < Time::MAX).map(|(until, place, found)| {
                let kind = if until == found.since {
                    ChangeKind::Unfinished
                } else {
                    ChangeKind::Replaced
                };
                let contents =
                    Some((self.lost.clone(), Timed { time: self.end, value: found.clone() }));
                Change { kind: kind(found.since), path: survey.path(&place, found.since), contents }
            });
        stream::iter(set.chain(ended))
            .map(|it| take(it))
            .buffer_unordered(PARALLEL_FILES)
            .try_collect()
            .await
    }
}
