//! Every step of a path in one request, for a caller that has to show the steps to someone else.

use tidewater_protocol::read::Found;
use tidewater_protocol::{DirId, Entry, FsError, Name, Place, Resolved, Time, Timed};

use crate::path::Path;
use crate::retry::Purpose;
use crate::walk::Walk;
use crate::{AsPath, Client, Error, Result};

/// Where the names of a path led, all at one time.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Trace {
    /// The directories that the first names led to.
    pub dirs: Vec<DirId>,
    /// What the next name led to. It is the path's last, or no directory.
    pub end: Result<Found, FsError>,
    /// When.
    pub time: Time,
    /// None of `dirs` had moved since this time.
    pub since: Time,
}

impl Client {
    /// Goes down `path` as far as it leads through directories. It follows no link, and takes no `..`.
    pub async fn trace(&self, path: impl AsPath) -> Result<Trace> {
        let path = Path::new(path)?;
        if path.end() == 0 || path.first_dot_dot().is_some() || self.past.is_some() {
            return Err(FsError::Invalid.into());
        }
        let mut walk = Walk::new(self, &path, Purpose::Read);
        loop {
            let trace = walk.trace().await;
            if walk.stands(&trace).await? {
                return trace;
            }
        }
    }
}

impl Walk<'_> {
    async fn trace(&self) -> Result<Trace> {
        let end = self.path.end();
        let (mut reached, mut dir) = self.shortcut(self.path.before(end)).await?;
        loop {
            let next = self.path.components(reached..end).next().expect("it is not at the end");
            let Timed { time, value } = self.step(&dir, self.path.name(&next)?, reached).await?;
            if let Ok(Found { entry: Entry::Directory(id), .. }) = value
                && next.end < end
            {
                (reached, dir) = (next.end, self.descend(dir, id, next.end, time));
                continue;
            }
            // The directory that the path starts at may be among those relied on.
            let depth = self.path.components(0..reached).count();
            // No path vouches for a directory that only its name has outlived, or that is in a snapshot.
            let above = dir.via.len().checked_sub(depth).ok_or(FsError::Invalid)?;
            let dirs = dir.via.split_off(above);
            return Ok(Trace { dirs, end: value, time, since: dir.at });
        }
    }

    /// A shard checks the path before anything else, so its other noes vouch for the path too.
    async fn step(
        &self,
        dir: &Resolved,
        name: Name,
        end: usize,
    ) -> Result<Timed<Result<Found, FsError>>> {
        match self.lookup(Place { dir: dir.clone(), name }, end).await {
            Ok((_, Timed { time, value })) => Ok(Timed { time, value: Ok(value) }),
            Err(Error::FsError(no @ (FsError::NotFound | FsError::AccessDenied), time)) => {
                Ok(Timed { time, value: Err(no) })
            }
            Err(error) => Err(error),
        }
    }
}
