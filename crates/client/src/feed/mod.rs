//! Watching a directory: a listing at one cursor, and the changes up to another, give the listing at that other.
//!
//! A cursor is a time, so any replica in any region can go on from it. Times come round again when writes have been lost,
//! so it also has a digest of the listing, which is checked whenever the shard says that it may have lost some.

mod cursor;

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::select_all;
use tidewater_protocol::changes::{AwaitDirChange, Changes, ListChanges, NameChange};
use tidewater_protocol::{DirId, FsError, GroupId, Resolved, Time, Timed};
use tokio::time::{Instant, sleep, timeout};

use self::cursor::{Cursor, Position, Subject};
use crate::path::Path;
use crate::pins::LOOK_PERIOD;
use crate::retry::Purpose;
use crate::walk::Walk;
use crate::{AsPath, Client, Error, Id, Result};

/// A quiet directory gives a new cursor this many times in a retention period, so that the last one stays good.
const RENEWALS: u32 = 4;

/// The first pause after a hint that led to no change. It doubles from there.
const SHORTEST_PAUSE: Duration = Duration::from_millis(2);

/// Follows the entries of one directory, wherever that moves.
pub struct Watcher {
    client: Client,
    subject: Subject,
    /// How far it has read. Nothing before the first listing.
    cursor: Option<Cursor>,
    /// The time of the last cursor that its user was given.
    given: Time,
    /// Whether its last look was answered, so that the next waits for a hint.
    has_looked: bool,
}

/// The changes between two cursors.
#[derive(Debug, Clone)]
pub struct Batch {
    /// In the order of their names. There are none if the batch only renews the cursor.
    pub changes: Vec<NameChange>,
    subject: Subject,
    from: Option<Position>,
    /// How many changes were taken before these, by a watcher that stopped among them.
    skipped: usize,
    to: Position,
}

impl Batch {
    /// Where to go on after all of the changes.
    pub fn cursor(&self) -> String {
        self.cursor_after(self.changes.len())
    }

    /// Where to go on after the first `count` of them.
    pub fn cursor_after(&self, count: usize) -> String {
        let partway = (count < self.changes.len()).then_some((self.from, self.skipped + count));
        Cursor { at: self.to, partway }.to_text(self.subject)
    }

    /// The time at which the directory was as they leave it.
    pub fn time(&self) -> Time {
        self.to.time
    }
}

impl Watcher {
    /// Watches the directory at `path` from a cursor. Without one, the first batch has every entry as added.
    pub async fn new(client: &Client, path: impl AsPath, cursor: Option<&str>) -> Result<Watcher> {
        let stat = client.stat(path).await?;
        let Id::Directory(dir) = stat.id else {
            return Err(Error::FsError(FsError::NotDirectory, stat.as_of));
        };
        if client.past.is_some() {
            return Err(Error::Config("the past does not change, and cannot be watched".into()));
        } else if client.shared.snapshots.has_dir(dir) {
            return Err(Error::Config("snapshots cannot be watched".into()));
        }
        let subject = (client.map().cluster, dir);
        let foreign = || Error::Config("that is not a cursor of this directory".into());
        let cursor = cursor.map(|it| Cursor::parse(it, subject).ok_or_else(foreign)).transpose()?;
        let given = cursor.map_or(Time::ZERO, |it| it.at.time);
        if cursor.is_some() && stat.as_of.since(given) > client.map().retention {
            return Err(TOO_OLD);
        }
        Ok(Watcher { client: client.clone(), subject, cursor, given, has_looked: false })
    }

    /// Waits for the next changes, also through an outage. Nothing is lost if the future is dropped.
    pub async fn next(&mut self) -> Result<Batch> {
        let (mut pause, mut is_in_outage) = (Duration::ZERO, false);
        loop {
            let renewal = (self.client.map().retention / RENEWALS).max(LOOK_PERIOD);
            if let Some(Cursor { at, .. }) = self.cursor.filter(|_| self.has_looked) {
                if !pause.is_zero() {
                    sleep(pause).await;
                }
                let (began, left) =
                    (Instant::now(), (self.given + renewal).since(self.client.now()));
                _ = timeout(left.max(LOOK_PERIOD), self.until_changed(at.time)).await;
                // Only a hint that comes at once can be a wrong one that comes again and again.
                pause = match began.elapsed() < LOOK_PERIOD {
                    true => (2 * pause).clamp(SHORTEST_PAUSE, LOOK_PERIOD),
                    false => Duration::ZERO,
                };
            }
            match self.look().await {
                Ok(batch) => {
                    let before = self.cursor.replace(Cursor { at: batch.to, partway: None });
                    (self.has_looked, is_in_outage) = (true, false);
                    let is_due = before.is_none() || batch.time().since(self.given) >= renewal;
                    if is_due || !batch.changes.is_empty() {
                        self.given = batch.time();
                        return Ok(batch);
                    }
                }
                Err(Error::RetryLater(why)) => {
                    if !std::mem::replace(&mut is_in_outage, true) {
                        tracing::warn!("a watch waits, since it cannot read now: {why}");
                    }
                    self.has_looked = false;
                    sleep(LOOK_PERIOD).await;
                }
                Err(Error::FsError(FsError::Pruned, _)) => return Err(TOO_OLD),
                Err(error) => return Err(error),
            }
        }
    }

    /// Whether `path` now leads to the watched directory. It waits through an outage, as a watch does.
    pub async fn is_at(&self, path: impl AsPath) -> Result<bool> {
        loop {
            match self.client.stat(&path).await {
                Err(Error::RetryLater(_)) => sleep(LOOK_PERIOD).await,
                Err(Error::FsError(..)) => return Ok(false),
                stat => return Ok(stat?.id == Id::Directory(self.dir())),
            }
        }
    }

    /// The changes from the cursor on, which may be none.
    async fn look(&self) -> Result<Batch> {
        let batch = |changes, from, skipped, to| Batch {
            changes,
            subject: self.subject,
            from,
            skipped,
            to,
        };
        let Some(Cursor { at, partway }) = self.cursor else {
            let branch = self.ask(Time::MAX).await?.value.branch;
            let Timed { time, value: changes } = self.compare(None, None).await?;
            let to = Position { branch, ..Position::default() }.after(&changes, time);
            return Ok(batch(changes, None, 0, to));
        };
        if let Some((from, taken)) = partway {
            // The question checks the right to list since then.
            let branch = self.ask(from.unwrap_or(at).time).await?.value.branch;
            let at = self.carry_over(at, branch).await?;
            let mut changes = self.compare(from.map(|it| it.time), Some(at.time)).await?.value;
            if from.unwrap_or_default().after(&changes, at.time).digest != at.digest {
                return Err(GIVEN_UP);
            }
            return Ok(batch(changes.split_off(taken.min(changes.len())), from, taken, at));
        }
        let mut at = at;
        loop {
            let Timed { time, value: Changes { names, cut_at, branch } } =
                self.ask(at.time).await?;
            if branch != at.branch {
                at = self.carry_over(at, branch).await?;
                continue;
            }
            let until = cut_at.unwrap_or(time).max(at.time);
            let changes = match names {
                Some(names) => names,
                None => self.compare(Some(at.time), Some(until)).await?.value,
            };
            let to = at.after(&changes, until);
            return Ok(batch(changes, Some(at), 0, to));
        }
    }

    async fn ask(&self, since: Time) -> Result<Timed<Changes>> {
        let path = Path::new(self.dir())?;
        let walk = Walk::new(&self.client, &path, Purpose::Read);
        let call = ListChanges { scope: walk.scope(Resolved::handle(self.dir())), since };
        let shard = self.client.shared.routing.shards.of(self.dir());
        match walk.send(shard.into(), &call).await {
            Ok(Timed { value: Err(FsError::Pruned), .. }) => Err(TOO_OLD),
            // The cluster's time has gone back meanwhile.
            Err(error) if error.is(FsError::StalePath) => Box::pin(self.ask(since)).await,
            answer => walk.take_in(answer?),
        }
    }

    /// The changes between the listings of two times. Before the first time there is nothing, and the last is the present.
    async fn compare(
        &self,
        from: Option<Time>,
        to: Option<Time>,
    ) -> Result<Timed<Vec<NameChange>>> {
        // Both are reads of a named time, so that their ids are redacted alike.
        let list = async |time| self.client.at(time).list(self.dir()).await.map(|it| it.entries);
        let time = match to {
            Some(time) => time,
            None => self.client.stat(self.dir()).await?.as_of,
        };
        let mut sides = BTreeMap::<_, (_, _)>::new();
        for (name, listed) in list(time).await? {
            sides.entry(name).or_default().1 = Some(listed);
        }
        if let Some(from) = from {
            for (name, listed) in list(from).await? {
                sides.entry(name).or_default().0 = Some(listed);
            }
        }
        let differing = sides.into_iter().filter(|(_, (before, after))| before != after);
        let changes = differing.map(|(name, (before, after))| NameChange { name, before, after });
        Ok(Timed { time, value: changes.collect() })
    }

    /// The same listing in another branch of the shard's history, if that has it.
    async fn carry_over(&self, at: Position, branch: u64) -> Result<Position> {
        if at.branch == branch {
            return Ok(at);
        }
        // A time that this region has yet to reach is either on its way here, or was lost.
        let shown = self.client.stat(self.dir()).await?.as_of;
        let time = if shown >= at.time { at.time } else { at.time.min(self.client.sync().await?) };
        let listing = self.compare(None, Some(time)).await?.value;
        let there = Position { branch, ..Position::default() }.after(&listing, time);
        if there.digest == at.digest { Ok(there) } else { Err(GIVEN_UP) }
    }

    /// Waits for a hint from either of two replicas, since one that is paused looks like one with nothing to tell.
    async fn until_changed(&self, since: Time) {
        let (client, call) = (&self.client, AwaitDirChange { dir: self.dir(), since });
        let (map, group) = (client.map(), GroupId::from(client.shared.routing.shards.of(call.dir)));
        let replicas = map.replicas(group, client.region());
        let first = client.shared.routing.affinity();
        let poll = async |nth: usize| {
            // A replica that fails is replaced by the next. Once all have, the watcher looks for itself.
            for turn in nth..replicas.len() {
                let node = replicas[first.wrapping_add(turn) % replicas.len()];
                client.count_request();
                let peer = client.peers().metadata_at(&map.nodes[&node].address);
                if peer.near().call(&call).await.is_ok() {
                    return;
                }
            }
            sleep(LOOK_PERIOD).await;
        };
        select_all([Box::pin(poll(0)), Box::pin(poll(usize::from(replicas.len() > 1)))]).await;
    }

    fn dir(&self) -> DirId {
        self.subject.1
    }
}

const TOO_OLD: Error = Error::CursorLost("is older than the retention period");
const GIVEN_UP: Error =
    Error::CursorLost("follows writes that a promotion or a restore has given up");
