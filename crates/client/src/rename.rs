//! Renaming and moving. Two walks find the two places, and one request moves the entry.
//!
//! The client does not look at the entry first, and has no part in the commit. `Mutate::group` sends
//! the request to the shard if both places are on one, and otherwise to the coordinator.

use tidewater_protocol::write::Op;
use tidewater_protocol::{FsError, Time};

use crate::path::{Ending, Path};
use crate::stream_wait::StreamWait;
use crate::walk::Walk;
use crate::{AsPath, Client, Error, Result, Writing};

impl Client {
    /// Renames or moves a file or a directory, atomically replacing what is at `to`.
    pub async fn rename(&self, from: impl AsPath, to: impl AsPath) -> Result<Time> {
        self.plain().rename(from, to).await
    }

    /// Like [`Client::rename`], but says [`FsError::Exists`] if there is something at `to`.
    pub async fn rename_no_replace(&self, from: impl AsPath, to: impl AsPath) -> Result<Time> {
        self.plain().rename_no_replace(from, to).await
    }
}

#[allow(missing_docs, reason = "as in Client")]
impl Writing<'_> {
    pub async fn rename(&self, from: impl AsPath, to: impl AsPath) -> Result<Time> {
        self.move_entry(&Path::new(from)?, &Path::new(to)?, true).await
    }

    pub async fn rename_no_replace(&self, from: impl AsPath, to: impl AsPath) -> Result<Time> {
        self.move_entry(&Path::new(from)?, &Path::new(to)?, false).await
    }

    async fn move_entry(&self, from: &Path, to: &Path, replace: bool) -> Result<Time> {
        let mut wait = StreamWait::default();
        loop {
            let moved = self.move_once(from, to, replace).await;
            if !wait.tries_again(&moved).await {
                return moved;
            }
        }
    }

    async fn move_once(&self, from: &Path, to: &Path, replace: bool) -> Result<Time> {
        let (mut source, mut target) = (self.walk_to_write(from)?, self.walk_to_write(to)?);
        // A move to another directory is likely to need the coordinator anyway. And in the primary
        // a shard takes a second round trip to confirm a lookup, where the coordinator answers at
        // once.
        target.prefers_coordinator = self.client.is_in_primary();
        loop {
            let moved = source.move_to(&mut target, replace).await;
            if source.stands(&moved).await? {
                return moved;
            }
            target.note_if_missing().await?;
            target.start_over()?;
        }
    }
}

impl Walk<'_> {
    async fn move_to(&mut self, target: &mut Walk<'_>, replace: bool) -> Result<Time> {
        let from = self.place(FsError::Invalid).await?;
        let to = target.place(FsError::Invalid).await;
        self.detours.append(&mut target.detours);
        let to = match to {
            Err(no @ Error::FsError(..)) => {
                // What is wrong with the source comes first, and no shard has checked its path yet.
                let found = self.lookup(from, self.path.before(self.path.end())).await;
                return Err(found.err().filter(|error| !error.is(FsError::NotFound)).unwrap_or(no));
            }
            to => to?,
        };
        let has_slash = self.path.ending.max(target.path.ending) == Ending::Slash;
        if has_slash {
            self.require_directory(from.clone()).await?;
        }
        // Only the coordinator can move a directory. If the guess is wrong, the shard refers the
        // request to it.
        let maybe_directory = has_slash || self.cached(self.path.end()).is_some();
        let time = self.mutate(Op::Move { from, to, replace, maybe_directory }).await?.time;
        self.forget();
        target.forget();
        Ok(time)
    }
}
