//! Directories that are moved while their paths are in use, as in a run through the library.
//!
//! Each holds one file, and goes back and forth between two parents under a name that is never used again.

use parking_lot::Mutex;

use crate::fault::{Checked, Fault};
use crate::pattern::Mark;
use crate::posix::Scene;
use crate::posix::mount::{Done, Expected, Mount};

pub(super) const DIRECTORIES: usize = 64;

pub(super) struct Roaming {
    /// How the paths begin, under each of the two parents.
    prefixes: [String; 2],
    /// None while a directory is being moved, and for good after a move that failed.
    positions: Vec<Mutex<Option<Position>>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Position {
    /// The number in the directory's name, which rises with each move.
    generation: u64,
    since: Done,
}

impl Roaming {
    pub fn prepare(scene: &Scene) -> Checked<Roaming> {
        let mount = &scene.mounts[0];
        let prefixes =
            ["here", "there"].map(|parent| scene.plan.deep_directory(parent, &scene.tag));
        let mut roaming = Roaming { prefixes, positions: Vec::new() };
        mount.make_directories(&scene.plan.deep_directory("here", ""))?;
        for directory in 0..DIRECTORIES {
            let path = roaming.path(directory, 1);
            mount.make_directories(&path)?;
            mount.write(&(path + "/file"), mark(directory))?;
            roaming.positions.push(Some(Position { generation: 1, since: mount.done() }).into());
        }
        Ok(roaming)
    }

    fn path(&self, directory: usize, generation: u64) -> String {
        format!("{}-{directory}-{generation}", self.prefixes[generation as usize % 2])
    }

    /// Asks for a directory's file by the path that it had `moves_ago`. Only its present one may lead there.
    pub fn stat(&self, mount: &Mount, first: usize, moves_ago: u64) -> Checked {
        let (directory, before) = self.find(first, |position| *position)?;
        let path = self.path(directory, before.generation - moves_ago) + "/file";
        let must_show = mount.must_show(before.since);
        let is_found = mount.find(&path, Expected::Undated(mark(directory)))?;
        let may_have_left = || *self.positions[directory].lock() != Some(before);
        match (is_found, moves_ago) {
            (true, 1..) if must_show => {
                Err(Fault::Wrong(format!("{path}: found, but moved before")))
            }
            (false, 0) if must_show && !may_have_left() => {
                Err(Fault::Wrong(format!("{path}: not found, but moved there before")))
            }
            _ => Ok(()),
        }
    }

    pub fn move_on(&self, mount: &Mount, first: usize) -> Checked {
        let claim =
            |position: &mut Option<Position>| position.take_if(|it| mount.must_show(it.since));
        let (directory, Position { generation, .. }) = self.find(first, claim)?;
        mount.rename(&self.path(directory, generation), &self.path(directory, generation + 1))?;
        let moved = Position { generation: generation + 1, since: mount.done() };
        *self.positions[directory].lock() = Some(moved);
        Ok(())
    }

    /// The next directory from `first` on for which `pick` returns a position.
    fn find(
        &self,
        first: usize,
        pick: impl Fn(&mut Option<Position>) -> Option<Position>,
    ) -> Checked<(usize, Position)> {
        let mut turn = (first..DIRECTORIES).chain(0..first);
        let found = turn.find_map(|at| Some((at, pick(&mut self.positions[at].lock())?)));
        found.ok_or_else(|| Fault::FailedCall(std::io::Error::other("no directory is at rest")))
    }
}

/// The files are told apart by their sizes.
fn mark(directory: usize) -> Mark {
    Mark { key: 0, size: directory as u64 }
}
