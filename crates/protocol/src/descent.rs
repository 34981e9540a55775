//! Keeping a walk down the tree from going in a circle.

use crate::{DirId, FsError};

/// The directories from the top of a walk down to one that it has reached.
///
/// A replica set that is restored from a backup can leave two directories that each list the other.
#[derive(Debug, Clone)]
pub struct Descent(Vec<DirId>);

impl Descent {
    /// A walk that begins at `top`.
    pub fn from_top(top: DirId) -> Descent {
        Descent(vec![top])
    }

    /// The directory that it has reached.
    pub fn dir(&self) -> DirId {
        self.0[self.depth()]
    }

    /// How far that is below the top.
    pub fn depth(&self) -> usize {
        self.0.len() - 1
    }

    /// Goes on into `child`. One that it has passed already gives `ELOOP`, as it does in `find`.
    pub fn enter(&self, child: DirId) -> Result<Descent, FsError> {
        match self.0.contains(&child) {
            true => Err(FsError::SymlinkLoop),
            false => Ok(Descent([&self.0[..], &[child]].concat())),
        }
    }
}
