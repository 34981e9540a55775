//! Making, listing and deleting snapshots. `read` is how a path goes through one, with the help of
//! the `cache`.

mod cache;
mod read;

use std::sync::Arc;

use tidewater_protocol::snapshot::{AwaitSnapshot, CATALOG, ListSnapshots, Snapshot, SnapshotOp};
use tidewater_protocol::write::Op;
use tidewater_protocol::{DirId, FsError, Name, RpcError, Time, Timed};
use tokio::time::{Instant, sleep};

pub(crate) use self::cache::SnapshotCache;
use crate::error::IsNo;
use crate::mutate::pause_since;
use crate::path::{Ending, Path};
use crate::retrace::without_doubt;
use crate::retry::{Purpose, deadline_after};
use crate::walk::{Target, Walk};
use crate::{AsPath, Client, Error, Result};

/// The cluster's snapshots: named, read-only pictures of subtrees.
///
/// Any read of a [`Client`] can go through `/.snapshots/NAME`, and asks about the name once a second. A read
/// that starts at a directory's id, such as [`Snapshot::top`], makes no request at all once that directory is
/// cached. Such an id is good for the client that found it, and for its views.
#[derive(Clone, Copy)]
pub struct Snapshots<'a>(&'a Client);

impl<'a> Snapshots<'a> {
    /// As the user of `client` sees them.
    pub fn of(client: &'a Client) -> Snapshots<'a> {
        Snapshots(client)
    }

    /// A view for a caller that cannot serve snapshots. It says [`FsError::SnapshotsUnsupported`] for `/.snapshots`.
    pub fn left_out(self) -> Client {
        Client { shows_snapshots: false, ..self.0.clone() }
    }

    /// Makes a snapshot of the directory at `path`, as it is at one instant during the call, and returns
    /// the time from which it is at `/.snapshots/NAME/`. The user must own all that is in it, or be root.
    /// The timeout begins anew whenever the cluster has copied more of it.
    pub async fn create(self, path: impl AsPath, name: impl AsRef<[u8]>) -> Result<Time> {
        let (path, name) = (Path::new(path)?, Name::new(name)?);
        let mut walk = self.0.walk_to_write(&path)?;
        // The links on the path are followed here, and must be those that the primary has.
        walk.catch_up().await?;
        loop {
            let created = self.try_to_create(&mut walk, &name).await;
            if walk.stands(&created).await? {
                return created;
            }
        }
    }

    /// Deletes a snapshot, which the user must have made unless they are root. Other clients may go on
    /// showing what they have cached of it.
    pub async fn delete(self, name: impl AsRef<[u8]>) -> Result<Time> {
        let (root, name) = (Path::new("/")?, Name::new(name)?);
        let deadline = self.0.walk_to_write(&root)?.deadline;
        let deleted = self.apply(SnapshotOp::Delete { name }, deadline).await;
        self.0.shared.snapshots.forget_names();
        deleted
    }

    /// The snapshots whose sources the user could reach, in the order of their names.
    pub async fn list(self) -> Result<Timed<Vec<Arc<Snapshot>>>> {
        let (client, mut all) = (self.0, Vec::new());
        let mut call =
            ListSnapshots { user: client.user().clone(), when: client.when(), after: None };
        loop {
            let asked = Instant::now();
            let Timed { time, value: page } = client.call_replica(CATALOG.into(), &call).await?;
            client.shared.clock.saw(time);
            call.when = client.staying_at(time).when();
            call.after = page.snapshots.last().filter(|_| page.more).map(|it| it.name.clone());
            let snapshots = page.snapshots.into_iter().map(Arc::new);
            all.extend(snapshots.inspect(|it| client.shared.snapshots.add(it, asked)));
            if call.after.is_none() {
                // A client that has seen that one is gone must not find it again.
                client.shared.snapshots.forget_names();
                return Ok(Timed { time, value: all });
            }
        }
    }

    /// The snapshot of that name.
    pub async fn find(self, name: impl AsRef<[u8]>) -> Result<Arc<Snapshot>> {
        let (path, name) = (Path::new(DirId::SNAPSHOTS)?, Name::new(name)?);
        Walk::new(self.0, &path, Purpose::Read).snapshots().find(&name).await
    }

    /// Whether `dir`, which this client has found, is `/.snapshots` or below that.
    pub fn has_dir(self, dir: DirId) -> bool {
        self.0.shared.snapshots.has_dir(dir)
    }

    async fn try_to_create(self, walk: &mut Walk<'_>, name: &Name) -> Result<Time> {
        let Target::Directory(dir) = walk.target(Ending::Name).await? else {
            unreachable!("the path is walked to its end")
        };
        // The cluster follows the path again at the instant, so it must be one from the root.
        if self.has_dir(dir.id) || walk.path.base != DirId::ROOT {
            return Err(FsError::Invalid.into());
        }
        let begin =
            SnapshotOp::Begin { name: name.clone(), source: walk.path.names(walk.path.end())? };
        walk.has_written = true;
        let first_tried = Instant::now();
        while Instant::now() < walk.deadline {
            let created = self.build_and_publish(begin.clone(), walk.deadline).await;
            // Too many others are being built, or this one was given up.
            if !created.is_no(FsError::Claimed) && !created.is_no(FsError::SnapshotDeleted) {
                return created;
            }
            sleep(pause_since(self.0.env(), first_tried)).await;
        }
        Err(Error::Refused(RpcError::Busy))
    }

    /// A build that nobody publishes leaves nothing, so only the last step can have an unknown outcome.
    async fn build_and_publish(self, begin: SnapshotOp, deadline: Instant) -> Result<Time> {
        let began = self.apply(begin, deadline).await.map_err(without_doubt)?;
        self.until_built(began).await.map_err(Error::before_write)?;
        self.apply(SnapshotOp::Publish { began }, deadline_after(self.0.timeout)).await
    }

    /// Waits for the end of the build that `began` then, for as long as it makes progress.
    async fn until_built(self, began: Time) -> Result<()> {
        let (client, call) = (self.0, AwaitSnapshot { began });
        let (mut copied, mut deadline) = (0, deadline_after(client.timeout));
        while Instant::now() < deadline {
            match client.call(Purpose::Read, CATALOG.into(), &call, deadline).await? {
                None => return Ok(()),
                Some(now) if now == copied => {}
                Some(now) => (copied, deadline) = (now, deadline_after(client.timeout)),
            }
        }
        Err(Error::RetryLater(RpcError::Behind))
    }

    async fn apply(self, op: SnapshotOp, deadline: Instant) -> Result<Time> {
        Ok(self.0.mutate(Op::Snapshot(op), &crate::options::NO_OPTIONS, deadline).await?.time)
    }
}
