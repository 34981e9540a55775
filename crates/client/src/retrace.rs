//! Writes for a caller that has walked their paths itself, a name at a time, as a kernel does.
//!
//! Such a caller names a directory by its id. But it may have found that id in a region that lags, or before
//! a move. So it also gives the [`Hop`]s that it made. The client goes the same way, mostly from its cache,
//! and the write then relies on the whole of it, as if it had been given the path.

use tidewater_protocol::write::{Detour, Op};
use tidewater_protocol::{DirId, FsError, Name, Place, Resolved, Time};

use crate::path::{Ending, Path};
use crate::retry::Purpose;
use crate::walk::{TRIES_WITH_SHORTCUTS, Target, Walk};
use crate::{Client, Error, Result, Writing};

/// A name that a walk has gone through.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Hop {
    /// The directory that it is in.
    pub dir: DirId,
    /// The name.
    pub name: Name,
    /// What it led to.
    pub to: Passed,
}

/// What a walk can go through.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Passed {
    /// A directory.
    Directory(DirId),
    /// A symbolic link, as it had been since that time.
    Link(Time),
}

impl Client {
    /// Has the primary check the path to `dir` as it would for a write there, and changes nothing.
    pub async fn check_path(&self, dir: DirId) -> Result<Time> {
        self.plain().check_path(dir).await
    }
}

#[allow(missing_docs, reason = "as in Client")]
impl Writing<'_> {
    pub async fn check_path(&self, dir: DirId) -> Result<Time> {
        let path = Path::new(dir)?;
        let mut walk = self.walk_to_write(&path)?;
        loop {
            let checked = walk.mutate(Op::CheckPath { dir: Resolved::handle(dir) }).await;
            if walk.stands(&checked).await? {
                return checked.map(|outcome| outcome.time).map_err(without_doubt);
            }
        }
    }
}

/// For a request that leaves nothing behind, whatever becomes of it.
pub(crate) fn without_doubt(error: Error) -> Error {
    if let Error::OutcomeUnknown(failure) = error {
        Error::RetryLater(failure).before_write()
    } else {
        error
    }
}

impl Walk<'_> {
    /// Has `op` rely on the hops among its options.
    pub(crate) async fn retrace(&mut self, op: &mut Op) -> Result<()> {
        match self.rely_on_hops(op).await {
            // The cache may be wrong rather than the caller, and the next try does without it.
            Err(Error::FsError(no, time)) if no == FsError::StalePath || self.stale_tries == 0 => {
                Err(Error::FsError(FsError::StalePath, time))
            }
            Err(Error::FsError(..)) => {
                let catch_up = Op::CheckPath { dir: Resolved::handle(DirId::ROOT) };
                let outcome = self.client.mutate(catch_up, self.options, self.deadline).await;
                Err(Error::FsError(FsError::Outdated, outcome.map_err(without_doubt)?.time))
            }
            result => result,
        }
    }

    async fn rely_on_hops(&mut self, op: &mut Op) -> Result<()> {
        let hops = self.options.hops.as_deref().unwrap_or_default();
        for (position, Hop { dir, name, to }) in hops.iter().enumerate() {
            let Passed::Link(since) = *to else { continue };
            // A link that the operation is on was not followed.
            if op.places().any(|at| (at.dir.id, &at.name) == (*dir, name)) {
                continue;
            }
            let at =
                Place { dir: self.reach_by(&hops[..position], *dir).await?, name: name.clone() };
            if self.stale_tries > 0 && self.since_of(at.clone()).await? != since {
                return Err(FsError::Outdated.into());
            }
            self.note(Detour::Entry(at, since));
        }
        let dirs: Vec<_> = op.dirs_mut().filter(|dir| dir.via.is_empty()).collect();
        for dir in dirs {
            *dir = self.reach_by(hops, dir.id).await?;
        }
        Ok(())
    }

    /// The directory `id`, by the names that led to it in `hops`.
    async fn reach_by(&self, hops: &[Hop], id: DirId) -> Result<Resolved> {
        let (mut base, mut names) = (id, Vec::new());
        for hop in hops.iter().rev() {
            if hop.to == Passed::Directory(base) {
                names.push(hop.name.as_bytes());
                base = hop.dir;
            }
        }
        if names.is_empty() {
            return Ok(Resolved::handle(id));
        }
        names.reverse();
        let path = Path::new((base, names.join(&b'/')))?;
        let mut walk = Walk::new(self.client, &path, Purpose::Write);
        walk.deadline = self.deadline;
        walk.stale_tries = if self.stale_tries == 0 { 0 } else { TRIES_WITH_SHORTCUTS };
        match walk.target(Ending::Name).await? {
            Target::Directory(dir) if dir.id == id && walk.detours.is_empty() => Ok(dir),
            _ => Err(FsError::Outdated.into()),
        }
    }
}
