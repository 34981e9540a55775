//! Making, listing and deleting snapshots. `read` is how a path goes through one, with the help of
//! the `cache`.

mod cache;
mod read;

use std::sync::Arc;

use tidewater_protocol::snapshot::{
    AwaitSnapshot, CATALOG, ListSnapshots, Progress, RECHECK_PERIOD, Snapshot,
};
use tidewater_protocol::write::Op;
use tidewater_protocol::{DirId, Failure, Name, No, Time, Timed};
use tokio::time::{Instant, sleep};

pub(crate) use self::cache::SnapshotCache;
use crate::error::{IsNo, answered};
use crate::mutate::pause_since;
use crate::path::{Ending, Path};
use crate::retry::{Purpose, deadline_after};
use crate::walk::{Target, Walk};
use crate::{AsPath, Client, Error, Id, Result};

impl Client {
    /// Makes a snapshot of the directory at `path`, as it is at one instant during the call, and returns
    /// the time from which it is at `/.snapshots/NAME/`. The user must be able to list every directory
    /// in it. The timeout begins anew whenever the cluster has copied more of it.
    pub async fn create_snapshot(&self, path: impl AsPath, name: impl AsRef<[u8]>) -> Result<Time> {
        let (path, name) = (Path::new(path)?, Name::new(name)?);
        let mut walk = self.walk_to_write(&path)?;
        loop {
            let created = walk.create_snapshot(&name).await;
            if walk.stands(&created).await? {
                return created;
            }
        }
    }

    /// Deletes a snapshot, or gives up one that is being made. The user must have made it, or have owned
    /// its source. Other clients may go on showing what they have cached of it.
    pub async fn delete_snapshot(&self, name: impl AsRef<[u8]>) -> Result<Time> {
        let (root, name) = (Path::new("/")?, Name::new(name)?);
        let deleted =
            self.walk_to_write(&root)?.mutate(Op::DeleteSnapshot { name: name.clone() }).await?;
        // By then the nodes have noticed, unless one lags, so a client that starts next does not find it.
        sleep(2 * RECHECK_PERIOD).await;
        self.shared.snapshots.forget(|snapshot| snapshot.name == name);
        Ok(deleted.time)
    }

    /// The snapshots whose sources the user could reach, in the order of their names.
    pub async fn snapshots(&self) -> Result<Timed<Vec<Snapshot>>> {
        let mut call = ListSnapshots { user: self.user().clone(), when: self.when(), after: None };
        let mut all: Vec<Snapshot> = Vec::new();
        loop {
            let Timed { time, value: page } = self.call_replica(CATALOG.into(), &call).await?;
            self.shared.clock.saw(time);
            call.when = self.staying_at(time).when();
            call.after = page.snapshots.last().filter(|_| page.more).map(|it| it.name.clone());
            all.extend(page.snapshots);
            if call.after.is_none() {
                let is_listed = |name: &Name| all.binary_search_by(|it| it.name.cmp(name)).is_ok();
                self.shared.snapshots.forget(|it| {
                    it.published <= time && it.ancestors.admit(self.user()) && !is_listed(&it.name)
                });
                return Ok(Timed { time, value: all });
            }
        }
    }

    /// The snapshot of that name.
    pub async fn find_snapshot(&self, name: &Name) -> Result<Arc<Snapshot>> {
        let path = Path::new(DirId::SNAPSHOTS)?;
        Walk::new(self, &path, Purpose::Read).find_snapshot(name).await
    }

    /// Whether the client has the snapshot of that name cached, and has not heard that it was deleted.
    pub fn knows_snapshot(&self, name: &Name) -> bool {
        self.shared.snapshots.named(name).is_some()
    }

    /// A view in which nothing below `path` changes. For a directory in a snapshot that is this view,
    /// which spares all replica sets the request that [`Client::at_present`] takes.
    pub async fn steady_below(&self, path: impl AsPath) -> Result<Client> {
        if Path::new(&path)?.is_read_only()
            && matches!(self.stat(path).await?.id, Id::Directory(dir) if dir.is_read_only())
        {
            return Ok(self.clone());
        }
        self.at_present().await
    }

    /// Waits for the end of the snapshot that `began` then, for as long as it makes progress.
    async fn await_snapshot(&self, name: Name, began: Time) -> Result<Time> {
        let call = AwaitSnapshot { name, began };
        let (mut copied, mut deadline) = (0, deadline_after(self.timeout));
        while Instant::now() < deadline {
            match self.call(Purpose::Read, CATALOG.into(), &call, deadline).await {
                Ok(Progress::Ended(outcome)) => {
                    self.shared.clock.saw(outcome.time);
                    return Ok(answered(outcome)?.time);
                }
                Ok(Progress::Copied(now)) if now == copied => {}
                Ok(Progress::Copied(now)) => {
                    (copied, deadline) = (now, deadline_after(self.timeout));
                }
                Err(Error::RetryLater(failure)) => return Err(Error::OutcomeUnknown(failure)),
                Err(_) => return Err(Error::OutcomeUnknown(Failure::Forbidden)),
            }
        }
        Err(Error::OutcomeUnknown(Failure::Behind))
    }
}

impl Walk<'_> {
    async fn create_snapshot(&mut self, name: &Name) -> Result<Time> {
        let Target::Directory(dir) = self.target(Ending::Name).await? else {
            unreachable!("the path is walked to its end")
        };
        // The cluster follows the path again at the instant, so it must be one from the root.
        if dir.id.is_read_only() || self.path.base != DirId::ROOT {
            return Err(No::Invalid.into());
        }
        let op =
            Op::CreateSnapshot { name: name.clone(), source: self.path.names(self.path.end())? };
        let first_tried = Instant::now();
        loop {
            let begun = self.mutate(op.clone()).await;
            if !begun.is_no(No::Claimed) {
                return self.client.await_snapshot(name.clone(), begun?.time).await;
            }
            sleep(pause_since(self.client.env(), first_tried)).await;
            if Instant::now() >= self.deadline {
                return Err(Error::Refused(Failure::Busy));
            }
        }
    }
}
