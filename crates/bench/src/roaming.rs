//! Directories that are moved while other clients have their paths cached.
//!
//! Each holds one file, and goes back and forth between two parents under a name that is never used
//! again. Any client may stat the file by its present path or by its last.

use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::SmallRng;
use tidewater_client::{self as client, Client, FsError, Time};

use crate::Plan;
use crate::fault::{Checked, Fault};
use crate::pattern::{Mark, Pattern};
use crate::set_up::DIRECTORY_MODE;
use crate::shape::derive;

const DIRECTORIES: usize = 64;

pub(crate) struct Roaming {
    /// How the paths begin, under each of the two parents.
    prefixes: [String; 2],
    key: u64,
    directories: Vec<Mutex<Position>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Position {
    /// The number in the directory's name, which rises with each move.
    generation: u64,
    /// A time by which it had got that name.
    since: Time,
    is_moving: bool,
    /// Whether an attempt at the next move had an unknown outcome.
    may_have_moved: bool,
}

impl Position {
    fn at(generation: u64, since: Time) -> Position {
        Position { generation, since, is_moving: false, may_have_moved: false }
    }
}

/// The right to move one directory.
pub(crate) struct Claim<'a> {
    roaming: &'a Roaming,
    directory: usize,
    from: Position,
}

impl Roaming {
    pub async fn prepare(
        plan: &Plan,
        client: &Client,
        pattern: &Pattern,
        tag: &str,
    ) -> client::Result<Roaming> {
        let parents = ["here", "there"];
        for parent in parents {
            client.make_dir_all(plan.deep_directory(parent, ""), DIRECTORY_MODE).await?;
        }
        let prefixes = parents.map(|parent| plan.deep_directory(parent, tag));
        let roaming =
            Roaming { prefixes, key: derive(plan.seed, u64::MAX), directories: Vec::new() };
        let made = (0..DIRECTORIES).map(|directory| roaming.make(client, pattern, directory));
        Ok(Roaming { directories: try_join_all(made).await?, ..roaming })
    }

    async fn make(
        &self,
        client: &Client,
        pattern: &Pattern,
        directory: usize,
    ) -> client::Result<Mutex<Position>> {
        let path = self.path(directory, 1);
        client.make_dir(&path, DIRECTORY_MODE).await?;
        let saved = pattern.save(client, path + "/file", self.mark(directory)).await?;
        Ok(Mutex::new(Position::at(1, saved.time)))
    }

    fn path(&self, directory: usize, generation: u64) -> String {
        format!("{}-{directory}-{generation}", self.prefixes[generation as usize % 2])
    }

    fn mark(&self, directory: usize) -> Mark {
        Mark { key: derive(self.key, directory as u64), size: 0 }
    }

    /// The present path must lead to the file, unless the region lags or a move overlaps the call.
    pub async fn stat(&self, client: &Client, dice: &mut SmallRng) -> Checked {
        let directory = dice.random_range(..DIRECTORIES);
        let (before, seen) = (*self.directories[directory].lock(), client.seen());
        let path = self.path(directory, before.generation) + "/file";
        match client.stat(&path).await {
            Ok(stat) => self.mark(directory).check(&stat, &path),
            Err(client::Error::FsError(FsError::NotFound, time))
                if !must_show(client, before.since, seen.max(time))
                    || *self.directories[directory].lock()
                        != Position::at(before.generation, before.since) =>
            {
                Ok(())
            }
            Err(error) => Err(Fault::of(error, &path)),
        }
    }

    /// The last path must fail, unless the region lags.
    pub async fn stat_old_path(&self, client: &Client, dice: &mut SmallRng) -> Checked {
        let directory = dice.random_range(..DIRECTORIES);
        let (before, seen) = (*self.directories[directory].lock(), client.seen());
        let path = self.path(directory, before.generation - 1) + "/file";
        match client.stat(&path).await {
            Ok(stat) if must_show(client, before.since, seen.max(stat.as_of)) => {
                let (found, moved) = (stat.as_of, before.since);
                Err(Fault::Wrong(format!("{path}: found at {found:?}, but moved by {moved:?}")))
            }
            Ok(stat) => self.mark(directory).check(&stat, &path),
            Err(error) if error.is(FsError::NotFound) => Ok(()),
            Err(error) => Err(Fault::of(error, &path)),
        }
    }

    /// A directory that nobody is moving, if there is one.
    pub fn claim(&self, dice: &mut SmallRng) -> Option<Claim<'_>> {
        let first = dice.random_range(..DIRECTORIES);
        (first..DIRECTORIES).chain(0..first).find_map(|directory| {
            let mut position = self.directories[directory].lock();
            let from = *position;
            position.is_moving = true;
            (!from.is_moving).then_some(Claim { roaming: self, directory, from })
        })
    }
}

/// Whether a read must show a write that was answered before it began. The primary shows all such
/// writes. Another region shows those up to the time that the client has `reached`.
fn must_show(client: &Client, written: Time, reached: Time) -> bool {
    client.is_in_primary() || reached >= written
}

impl Claim<'_> {
    pub async fn move_on(self, client: &Client) -> Checked {
        let Claim { roaming, directory, from } = self;
        let (path, next) = (roaming.path(directory, from.generation), from.generation + 1);
        let (position, checked) = match client.rename(&path, roaming.path(directory, next)).await {
            Ok(time) => (Position::at(next, time), Ok(())),
            // The earlier attempt did move it.
            Err(client::Error::FsError(FsError::NotFound, time)) if from.may_have_moved => {
                (Position::at(next, time), Ok(()))
            }
            Err(error) => {
                let is_unknown = matches!(error, client::Error::OutcomeUnknown(_));
                let may_have_moved = from.may_have_moved || is_unknown;
                (Position { may_have_moved, ..from }, Err(Fault::of(error, &path)))
            }
        };
        *roaming.directories[directory].lock() = position;
        checked
    }
}
