//! All that a lost region has done since its history parted from the cluster's.
//!
//! Its tree is compared with that of the cut, directory by directory. Its snapshots are compared by their ids. What no
//! listing shows, which is replaced and unfinished versions and directories' attributes, comes from its rows.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_check::{Reached, survey, walk};
use tidewater_client::{
    Client, Error, Found, FsError, Id, Kind, Listed, Name, Policies, Quotas, Snapshot, Snapshots,
    Timed,
};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::policy::Policy;
use tidewater_protocol::quota::{Amount, Quota};
use tidewater_protocol::successors::DirSettings;
use tidewater_protocol::{DirId, Entry, HashSet, Time};

use crate::output;
use crate::transfer::PARALLEL_FILES;

/// One thing that a rejoin gives up.
pub struct Change {
    pub kind: ChangeKind,
    pub path: Vec<u8>,
    /// What there is to copy, and who can read it.
    pub subject: Option<(Client, Subject)>,
}

pub enum Subject {
    File(Box<Timed<Found>>),
    Directory(DirId),
}

#[derive(Clone, Copy)]
pub enum ChangeKind {
    /// A file, a link or an empty directory was made, moved or changed, or is in a new snapshot.
    Present,
    /// The same for a pipe, a socket or a device.
    Special,
    Removed,
    /// A directory that has entries was made or moved. Their lines show it.
    Parent,
    /// A directory has these limits, or none, and has others among the survivors.
    Quota(Option<Amount>),
    /// The same for its own policy.
    Policy(Option<Policy>),
    /// A directory's own attributes were set.
    Attributes,
    /// A version was saved at that time, and later replaced or removed.
    Replaced(Time),
    /// An unfinished version was kept at that time.
    Unfinished(Time),
}

impl Change {
    pub fn is_listed(&self) -> bool {
        !matches!(self.kind, ChangeKind::Parent)
    }

    pub fn label(&self) -> Option<String> {
        Some(match self.kind {
            ChangeKind::Present | ChangeKind::Parent => return None,
            ChangeKind::Special => "special".into(),
            ChangeKind::Removed => "removed".into(),
            ChangeKind::Attributes => "attributes".into(),
            ChangeKind::Quota(_) => "quota".into(),
            ChangeKind::Policy(_) => "policy".into(),
            ChangeKind::Replaced(time) => format!("replaced {}", time.0),
            ChangeKind::Unfinished(time) => format!("unfinished {}", time.0),
        })
    }

    pub fn line(&self) -> Vec<u8> {
        let label = self.label().map_or(String::new(), |it| it + ": ");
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
    /// The directories of the lost tree that have the path which they had at the cut.
    unmoved: RefCell<HashSet<DirId>>,
    /// Why a part could not be compared.
    failure: RefCell<Option<anyhow::Error>>,
}

impl Histories {
    /// The region of `lost` must take no more writes.
    pub async fn new(lost: &Client, survivors: &Client, cut: Time) -> Result<Histories> {
        let lost = lost.snapshot().await?;
        let (end, snapshots) = (lost.seen(), Snapshots::of(&lost).list().await?.value);
        Ok(Histories {
            lost,
            end,
            snapshots,
            survivors: survivors.clone(),
            cut,
            unmoved: RefCell::default(),
            failure: RefCell::default(),
        })
    }

    /// Gives each change to `take`, several at a time. If a part cannot be read, it fails only after all the rest.
    pub async fn compare(&self, take: &impl AsyncFn(Change) -> Result<()>) -> Result<()> {
        // A region that was given up beside the primary may never have come as far as the cut.
        if self.end <= self.cut {
            return Ok(());
        }
        let root = Reached { dir: DirId::ROOT, path: Vec::new(), inherited: false };
        self.tree(root, take).await?;
        self.or_skip(b"the history", self.rows(take).await)?;
        self.or_skip(b"the quotas and policies", self.settings(take).await)?;
        self.or_skip(b"the snapshots", self.snapshots(take).await)?;
        self.failure.take().map_or(Ok(()), Err)
    }

    /// Names a `part` that could not be read, and goes on. The operator may give that up, and must not lose the rest with it.
    fn or_skip<T: Default>(&self, part: &[u8], compared: Result<T>) -> Result<T> {
        match compared {
            Err(error) if error.is::<Error>() => {
                let part = String::from_utf8_lossy(if part.is_empty() { b"/" } else { part });
                eprintln!("{}", output::tame(&format!("not compared: {part}: {error:#}")));
                self.failure.borrow_mut().get_or_insert(error);
                Ok(T::default())
            }
            compared => compared,
        }
    }

    async fn tree(
        &self,
        top: Reached<bool>,
        take: &impl AsyncFn(Change) -> Result<()>,
    ) -> Result<()> {
        let visit = |here: Reached<bool>| async move {
            let path = here.path.clone();
            self.or_skip(&path, self.directory(here, take).await)
        };
        walk(top, visit).await
    }

    /// A directory inherits whether all that is in it has a new path.
    async fn directory(
        &self,
        here: Reached<bool>,
        take: &impl AsyncFn(Change) -> Result<()>,
    ) -> Result<Vec<Reached<bool>>> {
        let entries = BTreeMap::from_iter(self.lost.list(here.dir).await?.entries);
        if !here.inherited {
            self.unmoved.borrow_mut().insert(here.dir);
        }
        self.or_skip(&here.path, self.removals(&here, &entries, take).await)?;
        let visit = async |(name, listed): (&Name, &Listed)| {
            let (path, mut is_new) = (here.entry(name).path, here.inherited);
            // A listing has only dates, which wall clocks can move. So each entry is looked up.
            let found = self.lost.lookup((here.dir, name)).await?;
            is_new |= found.value.since > self.cut;
            let kind = match *listed {
                _ if !is_new => None,
                Listed::Directory(dir) => {
                    let is_empty = self.lost.list_page(dir, None).await?.entries.is_empty();
                    Some(if is_empty { ChangeKind::Present } else { ChangeKind::Parent })
                }
                Listed::File(file) if matches!(file.kind, Kind::Special(_)) => {
                    Some(ChangeKind::Special)
                }
                Listed::File(_) => Some(ChangeKind::Present),
            };
            if let Some(kind) = kind {
                let subject = match *listed {
                    Listed::Directory(dir) => Subject::Directory(dir),
                    Listed::File(_) => Subject::File(found.into()),
                };
                take(Change {
                    kind,
                    path: path.clone(),
                    subject: Some((self.lost.clone(), subject)),
                })
                .await?;
            }
            let Listed::Directory(dir) = *listed else { return Ok(Vec::new()) };
            anyhow::Ok(vec![Reached { dir, path, inherited: is_new }])
        };
        let visit = async |entry: (&Name, &Listed)| {
            let visited = visit(entry).await;
            self.or_skip(&here.entry(entry.0).path, visited)
        };
        stream::iter(&entries).map(visit).buffer_unordered(PARALLEL_FILES).try_concat().await
    }

    /// The names that a directory had at the cut, and that are not among its last `entries`.
    async fn removals(
        &self,
        here: &Reached<bool>,
        entries: &BTreeMap<Name, Listed>,
        take: &impl AsyncFn(Change) -> Result<()>,
    ) -> Result<()> {
        let (before, earlier) = self.at_cut(here.dir).await?;
        for name in earlier.keys().filter(|it| !entries.contains_key(it)) {
            let was_there = match before.lookup((here.dir, name)).await {
                Err(error) if error.is(FsError::Purged) || error.is(FsError::Pruned) => true,
                found => found?.value.since <= self.cut,
            };
            if was_there {
                let path = here.entry(name).path;
                take(Change { kind: ChangeKind::Removed, path, subject: None }).await?;
            }
        }
        Ok(())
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
                    subject: None,
                })
                .await?;
            }
        }
        for snapshot in self.snapshots.iter().filter(|it| it.published > self.cut) {
            let path = path_of(&snapshot.name);
            take(Change { kind: ChangeKind::Present, path: path.clone(), subject: None }).await?;
            self.tree(Reached { dir: snapshot.top(), path, inherited: true }, take).await?;
        }
        Ok(())
    }

    /// Quotas and policies have no history, so this cannot tell which side has changed one.
    async fn settings(&self, take: &impl AsyncFn(Change) -> Result<()>) -> Result<()> {
        let (kept, mut own) = (settings_in(&self.survivors).await?, settings_in(&self.lost).await?);
        for (&dir, (path, _)) in &kept {
            match self.lost.stat(dir).await {
                Ok(_) => _ = own.entry(dir).or_insert((path.clone(), DirSettings::default())),
                Err(error) if error.is(FsError::NotFound) => {}
                Err(error) => return Err(error.into()),
            }
        }
        for (dir, (path, DirSettings { quota, policy })) in own {
            let other = kept.get(&dir).map(|it| it.1).unwrap_or_default();
            let kinds = [
                (quota != other.quota).then_some(ChangeKind::Quota(quota)),
                (policy != other.policy).then_some(ChangeKind::Policy(policy)),
            ];
            for kind in kinds.into_iter().flatten() {
                take(Change { kind, path: path.clone(), subject: None }).await?;
            }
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
                    ..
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
        // The row that a directory had at the cut may have been pruned.
        let was_there = |dir, since| since <= self.cut || self.unmoved.borrow().contains(&dir);
        let set = lives
            .into_iter()
            .filter(|&(dir, (since, until))| was_there(dir, since) && until == Time::MAX);
        let set = set.map(|(dir, _)| {
            let path =
                survey.place_of(dir, self.end).map_or(b"/".into(), |it| survey.path(it, self.end));
            let subject = Some((self.lost.clone(), Subject::Directory(dir)));
            Change { kind: ChangeKind::Attributes, path, subject }
        });
        let ended =
            last.into_values().filter(|it| it.0 < Time::MAX).map(|(until, place, found)| {
                let kind = if until == found.since {
                    ChangeKind::Unfinished
                } else {
                    ChangeKind::Replaced
                };
                let version = Timed { time: self.end, value: found.clone() };
                let subject = Some((self.lost.clone(), Subject::File(version.into())));
                Change { kind: kind(found.since), path: survey.path(&place, found.since), subject }
            });
        stream::iter(set.chain(ended))
            .map(|it| take(it))
            .buffer_unordered(PARALLEL_FILES)
            .try_collect()
            .await
    }
}

/// The directories that have any settings, each with its path.
async fn settings_in(client: &Client) -> Result<BTreeMap<DirId, (Vec<u8>, DirSettings)>> {
    let path_of = |names: &[Name]| {
        [&b"/"[..], &Vec::from_iter(names.iter().map(Name::as_bytes)).join(&b'/')].concat()
    };
    let mut all = BTreeMap::new();
    for Quota { dir, path, limits, .. } in Quotas::of(client).list().await? {
        all.insert(dir, (path_of(&path), DirSettings { quota: Some(limits), policy: None }));
    }
    for (names, policy) in Policies::of(client).list().await? {
        let path = path_of(&names);
        let Id::Directory(dir) = client.lstat(&path[..]).await?.id else {
            return Err(Error::FsError(FsError::NotDirectory, client.seen()).into());
        };
        all.entry(dir).or_insert((path, DirSettings::default())).1.policy = Some(policy);
    }
    Ok(all)
}
