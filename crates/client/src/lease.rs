//! Holding locks on files, and claims on free names. Each is a lease, which a task renews
//! for as long as its handle lives.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_net::Task;
use tidewater_protocol::lease::{
    LIST_CLAIM_AFTER, LastKnownLock, Lease, Leased, LockRequest, Ranges, TERM,
};
use tidewater_protocol::write::{NewContents, NewFile, Op};
use tidewater_protocol::{DirId, FileId, FsError, Inode, LeaseId, Name, Time, Version};
use tokio::time::{Instant, sleep};

use crate::error::IsNo;
use crate::mutate::pause_since;
use crate::options::NO_OPTIONS;
use crate::path::Path;
use crate::retrace::without_doubt;
use crate::retry::deadline_after;
use crate::walk::Walk;
use crate::{AsPath, Client, Error, FileSecret, Guard, Result, Writing};

/// A lock is renewed so often that its holder can lose most of a term to faults.
const RENEWALS_IN_A_TERM: u32 = 6;

/// For how long a release is repeated. A guess at a long outage; after a longer one the lease runs out.
const RELEASE_FOR: Duration = Duration::from_secs(60 * 60);

/// A lock on a file, in all its versions. It is advisory: it keeps out only those who
/// ask for it. Dropping it unlocks in the background.
#[must_use = "dropping the lock unlocks it"]
pub struct FileLock {
    held: Held,
    /// The last request for it, and whether that is known to have been granted.
    last: Mutex<(LockRequest, bool)>,
}

/// Which lock is wanted. [`LockRequest`] says what conflicts.
pub struct Wanted<'a> {
    /// Whether others may hold it too.
    pub is_shared: bool,
    /// The bytes that it covers.
    pub ranges: Ranges,
    /// The caller's lock of the other kind on the same file, if it has one.
    pub beside: Option<&'a FileLock>,
}

/// The sole right to give a free name its entry. Dropping it releases it in the background.
#[must_use = "dropping the claim releases it"]
pub struct Claim {
    held: Held,
    version: Version,
}

/// Keeps other saves of a file waiting. Dropping it lets them go on.
#[must_use = "dropping the pause ends it"]
pub struct Pause(Held);

struct Held {
    client: Client,
    lease: Lease,
    /// Whether the shard is known not to have the lease.
    is_over: Arc<AtomicBool>,
    guard: Guard,
    renewing: Option<Task>,
}

impl Client {
    /// Locks a file, or says [`FsError::Locked`]. Once it returns, this region shows all that earlier
    /// holders saved.
    pub async fn try_lock(&self, inode: Inode) -> Result<FileLock> {
        self.take_lock(LockRequest::whole(inode, LeaseId(self.env().random()))).await
    }

    /// Like [`Client::try_lock`], for a lock that is shared or covers only some bytes.
    pub async fn try_lock_ranges(&self, inode: Inode, wanted: Wanted<'_>) -> Result<FileLock> {
        self.take_lock(self.lock_request(inode, wanted)).await
    }

    /// Says [`FsError::Locked`] if that lock would be refused, and takes nothing. `own` is the caller's lock of the same kind.
    pub async fn test_lock(
        &self,
        inode: Inode,
        wanted: Wanted<'_>,
        own: Option<&FileLock>,
    ) -> Result<()> {
        let mut request = LockRequest { is_test: true, ..self.lock_request(inode, wanted) };
        if let Some(own) = own {
            (request.id, request.turn) = (own.held.lease.id, u64::MAX);
        }
        self.mutate_lease(Op::Lock(request)).await.map(drop)
    }

    /// When the exclusive lock that was held `at` some time was granted, and its bytes, as far as this region knows.
    pub async fn last_known_lock(&self, inode: Inode, at: Time) -> Result<Option<(Time, Ranges)>> {
        self.call_replica(inode.home().into(), &LastKnownLock { inode, at }).await
    }

    fn lock_request(&self, inode: Inode, wanted: Wanted<'_>) -> LockRequest {
        let Wanted { is_shared, ranges, beside } = wanted;
        let (id, beside) = (LeaseId(self.env().random()), beside.map(|it| it.held.lease.id));
        LockRequest { is_shared, ranges, beside, ..LockRequest::whole(inode, id) }
    }

    async fn take_lock(&self, request: LockRequest) -> Result<FileLock> {
        let mut held = Held::new(self, request.lease(), None);
        held.take(self.mutate_lease(Op::Lock(request.clone()))).await?;
        Ok(FileLock { held, last: Mutex::new((request, true)) })
    }

    /// Locks a file, however long others hold it.
    pub async fn lock(&self, inode: Inode) -> Result<FileLock> {
        let began = Instant::now();
        loop {
            match self.try_lock(inode).await {
                Err(error) if error.is(FsError::Locked) => {
                    sleep(pause_since(self.env(), began)).await
                }
                result => return result,
            }
        }
    }

    /// Claims a free name for a new file with the permission bits `mode`, as `O_EXCL` does, and lists
    /// nothing. If another has claimed it, this waits until that file is saved or dropped. If its
    /// holder shows that it lives, as it does each second, this lists that file, empty, and says
    /// [`FsError::Exists`]. The claim of one that is silent is waited out.
    pub async fn claim(&self, path: impl AsPath, mode: u16) -> Result<Claim> {
        self.plain().claim(path, mode).await
    }

    /// Like [`Client::claim`], for a file that is to have the inode number of `secret`.
    pub async fn claim_with(
        &self,
        path: impl AsPath,
        mode: u16,
        secret: FileSecret,
    ) -> Result<Claim> {
        self.plain().claim_with(path, mode, secret).await
    }

    /// Keeps `dir` from being removed, by claiming a name in it that nobody else knows. Unlike other claims this is
    /// renewed only by [`Claim::renew`], which says that the directory is still needed.
    pub async fn occupy(&self, dir: DirId) -> Result<Claim> {
        let name = Name::new(format!(".occupied-{:016x}", self.env().random()))?;
        let mut claim = self.claim((dir, &name), 0).await?;
        claim.held.renewing = None;
        Ok(claim)
    }

    /// Has the saves of the file at `path` wait for a few seconds, so that an [`Onto::Carry`](crate::Onto::Carry) is not
    /// overtaken. Once it returns, this region shows all that came before. Nothing but progress depends on it.
    pub async fn pause(&self, path: impl AsPath) -> Result<Pause> {
        self.plain().pause_with(path, false).await
    }

    /// Like [`Client::pause`], but whatever would replace the file waits too.
    pub async fn pause_for_link(&self, path: impl AsPath) -> Result<Pause> {
        self.plain().pause_for_link(path).await
    }

    /// Gives the refusal that a write in `dir` would get, if there is a sign of an outage. Only then does it ask
    /// the primary, by renewing a lease that nobody has.
    pub async fn require_no_outage(&self, dir: DirId) -> Result<()> {
        if self.suspects_outage().await { self.require_writes(dir).await } else { Ok(()) }
    }

    /// Whether a node of this region has stopped hearing the primary.
    pub async fn suspects_outage(&self) -> bool {
        self.refresh_date().await;
        self.shared.clock.is_stopped()
    }

    /// Like [`Client::require_no_outage`], but always asks.
    pub async fn require_writes(&self, dir: DirId) -> Result<()> {
        let lease =
            Lease { on: Leased::Name(dir, Name::new("-")?), id: LeaseId(self.env().random()) };
        match self.mutate_lease(Op::Renew(lease)).await {
            Err(Error::Refused(why) | Error::OutcomeUnknown(why)) => Err(Error::Refused(why)),
            _ => Ok(()),
        }
    }

    async fn mutate_lease(&self, op: Op) -> Result<Time> {
        if self.past.is_some() {
            return Err(FsError::NotPermitted.into());
        }
        Ok(self.mutate(op, &NO_OPTIONS, deadline_after(self.timeout)).await?.time)
    }
}

#[allow(missing_docs, reason = "as in Client")]
impl Writing<'_> {
    pub async fn claim(&self, path: impl AsPath, mode: u16) -> Result<Claim> {
        self.claim_with(path, mode, self.client.new_secret()).await
    }

    pub async fn claim_with(
        &self,
        path: impl AsPath,
        mode: u16,
        secret: FileSecret,
    ) -> Result<Claim> {
        let path = Path::new(path)?;
        let mut walk = self.walk_to_write(&path)?;
        loop {
            let claim = walk.claim(mode, secret).await;
            if walk.stands(&claim).await? {
                return claim;
            }
        }
    }

    pub async fn pause_for_link(&self, path: impl AsPath) -> Result<Pause> {
        self.pause_with(path, true).await
    }

    async fn pause_with(&self, path: impl AsPath, for_link: bool) -> Result<Pause> {
        let path = Path::new(path)?;
        let mut walk = self.walk_to_write(&path)?;
        loop {
            let pause = walk.pause(for_link).await;
            if walk.stands(&pause).await? {
                return pause;
            }
        }
    }
}

impl Walk<'_> {
    async fn pause(&mut self, for_link: bool) -> Result<Pause> {
        let (at, id) =
            (self.file_place(FsError::IsDirectory).await?, LeaseId(self.client.env().random()));
        let held = Held::new(
            self.client,
            Lease { on: Leased::Name(at.dir.id, at.name.clone()), id },
            None,
        );
        let paused = self.mutate(Op::Pause { at, id, for_link }).await;
        held.is_over.store(paused.as_ref().is_err_and(|it| !it.may_have_applied()), Relaxed);
        paused.map(|_| Pause(held)).map_err(without_doubt)
    }

    async fn claim(&mut self, mode: u16, FileSecret { key, salt }: FileSecret) -> Result<Claim> {
        let (client, at) = (self.client, self.file_place(FsError::IsDirectory).await?);
        let home = client.shared.routing.shards.of(at.dir.id);
        let first = FileId::new(home, client.checked_now(self.deadline).await?, key.id_part());
        let file =
            NewFile { key: Some(key), salt, mode, ..NewFile::new(first, NewContents::EMPTY) };
        let id = LeaseId(client.env().random());
        let lease = Lease { on: Leased::Name(at.dir.id, at.name.clone()), id };
        let version = Version::first(first, salt, 0);
        let mut held = Held::new(client, lease, Some(version.inode));
        held.take(async { Ok(self.mutate(Op::Claim { at, file, id }).await?.time) }).await?;
        Ok(Claim { held, version })
    }
}

impl FileLock {
    /// Whether the lock is known to have gone to another, because it could not be renewed in time.
    pub fn is_lost(&self) -> bool {
        self.held.is_over.load(Relaxed)
    }

    /// Whether it was renewed so recently that nobody else can have it.
    pub fn is_within_term(&self) -> bool {
        self.held.client.now() < self.held.guard.not_after(&self.held.client)
    }

    /// Begins another term, or says [`FsError::LeaseLost`].
    pub async fn renew(&self) -> Result<Time> {
        let Held { client, lease, is_over, guard, .. } = &self.held;
        renew(client, lease, guard, is_over).await
    }

    /// The bytes that it covers, unless the outcome of a change is unknown.
    pub fn ranges(&self) -> Option<Ranges> {
        let (request, is_granted) = &*self.last.lock();
        is_granted.then(|| request.ranges.clone())
    }

    /// Has it cover other bytes, or says [`FsError::Locked`]. Changes must be made one after another.
    pub async fn cover(&self, ranges: Ranges, beside: Option<&FileLock>) -> Result<()> {
        let (old, was_granted) = self.last.lock().clone();
        let (turn, beside) = (old.turn + 1, beside.map(|it| it.held.lease.id));
        let request = LockRequest { ranges, turn, beside, ..old };
        *self.last.lock() = (request.clone(), false);
        let outcome = self.held.client.mutate_lease(Op::Lock(request)).await;
        self.held.is_over.fetch_or(outcome.is_no(FsError::LeaseLost), Relaxed);
        match &outcome {
            Ok(_) => self.last.lock().1 = true,
            Err(error) if error.may_have_applied() => {}
            Err(_) => *self.last.lock() = (LockRequest { turn, ..old }, was_granted),
        }
        outcome.map(drop)
    }

    /// Unlocks the file. It says [`FsError::LeaseLost`] if the lock had been lost.
    pub async fn unlock(self) -> Result<Time> {
        self.held.release().await
    }

    /// For writes that must not take effect once it is lost.
    pub fn guard(&self) -> Guard {
        self.held.guard.clone()
    }

    pub(crate) fn lease(&self) -> Lease {
        self.held.lease.clone()
    }
}

impl Pause {
    pub(crate) fn id(&self) -> LeaseId {
        self.0.lease.id
    }

    /// Ends it now. A process that only drops it may exit before that has been sent.
    pub async fn release(self) {
        drop(self.0.release().await);
    }

    /// Lets go of a pause that a save has ended.
    pub fn saved(self) {
        self.0.is_over.store(true, Relaxed);
    }
}

impl Claim {
    /// The empty file that the first save must follow, whether or not it has been listed meanwhile.
    pub fn version(&self) -> Version {
        self.version
    }

    /// For writes that must not take effect once another has been given the name.
    pub fn guard(&self) -> Guard {
        self.held.guard.clone()
    }

    /// Begins another term.
    pub async fn renew(&self) -> Result<Time> {
        self.held.client.mutate_lease(Op::Renew(self.held.lease.clone())).await
    }

    /// Lets go of a claim that a save has ended.
    pub fn saved(self) {
        self.held.is_over.store(true, Relaxed);
        self.held.guard.lift();
    }

    /// Gives the name up. It returns false if the claim had ended: the name was listed, or taken.
    /// After a refusal the claim is still held.
    pub async fn release(&self) -> Result<bool> {
        let released = self.held.release().await;
        if released.is_no(FsError::LeaseLost) { Ok(false) } else { released.map(|_| true) }
    }
}

impl Held {
    /// It exists before the request is sent, so that a grant whose answer never comes is released.
    fn new(client: &Client, lease: Lease, unlisted: Option<Inode>) -> Held {
        let guard = Guard::new(lease.clone(), unlisted);
        Held { client: client.clone(), lease, is_over: Arc::default(), guard, renewing: None }
    }

    async fn take(&mut self, request: impl Future<Output = Result<Time>>) -> Result<()> {
        let granted = self.guard.note_renewal(&self.client, request).await;
        granted.inspect_err(|error| self.is_over.store(!error.may_have_applied(), Relaxed))?;
        let (client, lease, is_over, guard) =
            (self.client.clone(), self.lease.clone(), self.is_over.clone(), self.guard.clone());
        let period = match lease.on {
            Leased::File(_) | Leased::Share(..) => TERM / RENEWALS_IN_A_TERM,
            Leased::Name(..) => LIST_CLAIM_AFTER,
        };
        self.renewing = Some(self.client.env().spawn_owned(async move {
            while !is_over.load(Relaxed) {
                sleep(period).await;
                _ = renew(&client, &lease, &guard, &is_over).await;
            }
        }));
        Ok(())
    }

    async fn release(&self) -> Result<Time> {
        let release = self.client.mutate_lease(Op::Release(self.lease.clone()));
        let released = self.guard.note_release(&self.client, release).await;
        self.is_over.store(released.is_ok() || released.is_no(FsError::LeaseLost), Relaxed);
        released
    }
}

async fn renew(
    client: &Client,
    lease: &Lease,
    guard: &Guard,
    is_over: &AtomicBool,
) -> Result<Time> {
    let renewed = guard.note_renewal(client, client.mutate_lease(Op::Renew(lease.clone()))).await;
    is_over.fetch_or(renewed.is_no(FsError::LeaseLost), Relaxed);
    renewed
}

impl Drop for Held {
    /// The release is repeated through an outage, since a term does not run while the primary is down.
    fn drop(&mut self) {
        self.guard.give_up();
        if !self.is_over.load(Relaxed) {
            let (client, release) = (self.client.clone(), Op::Release(self.lease.clone()));
            let guard = self.guard.clone();
            self.client.env().spawn(async move {
                let began = Instant::now();
                while began.elapsed() < RELEASE_FOR {
                    match guard.note_release(&client, client.mutate_lease(release.clone())).await {
                        Err(
                            Error::Refused(_) | Error::OutcomeUnknown(_) | Error::RetryLater(_),
                        ) => {}
                        _ => return,
                    }
                    sleep(pause_since(client.env(), began)).await;
                }
            });
        }
    }
}
