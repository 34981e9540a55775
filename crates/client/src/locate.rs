//! Finding a file that is open, whatever has become of its name.

use tidewater_protocol::read::{Found, Locate, Whereabouts};
use tidewater_protocol::successors::FileSuccessor;
use tidewater_protocol::{DirId, FileId, Inode, Name, Resolved, Time, Timed};

use crate::path::Path;
use crate::retry::Purpose;
use crate::walk::Walk;
use crate::{Client, Result};

/// A file as it is now, or as it last was.
#[derive(Debug, Clone)]
pub struct Located {
    /// Its entry.
    pub found: Timed<Found>,
    /// Its directory and name, unless it has been removed or replaced.
    pub place: Option<(DirId, Name)>,
}

impl Client {
    /// The newest version of the file `inode`, which had a `name` in `dir` at the time `since` or later.
    /// With `only`, the newest that merely extends the version of that id.
    ///
    /// It follows moves, and finds a file that has been removed. It says [`FsError::NotFound`](crate::FsError::NotFound)
    /// if the file left that name longer ago than the retention period.
    pub async fn locate(
        &self,
        name: (DirId, &Name),
        since: Time,
        inode: Inode,
        only: Option<FileId>,
    ) -> Result<Located> {
        Ok(self.locate_with_successors(name, since, inode, only).await?.0)
    }

    /// The same, with the entries in which a removed file has gone on. Only root is told all those. Others are told of its other names that they could list.
    pub async fn locate_with_successors(
        &self,
        (dir, name): (DirId, &Name),
        since: Time,
        inode: Inode,
        only: Option<FileId>,
    ) -> Result<(Located, Vec<FileSuccessor>)> {
        // One walk, so that there is one deadline however often the file has moved.
        let path = Path::new(dir)?;
        let walk = Walk::new(self, &path, Purpose::Read);
        let scope = walk.scope(Resolved::handle(dir));
        let mut call = Locate { scope, name: name.clone(), since, inode, only };
        loop {
            let Timed { time, value } = walk.ask(&call.scope, &call).await?;
            let (value, place, successors) = match value {
                Whereabouts::Here(found) => {
                    (found, Some((call.scope.dir.id, call.name)), Vec::new())
                }
                Whereabouts::Ended(found, _, successors) => (found, None, successors),
                Whereabouts::Moved(dir, name, time, _) => {
                    let (scope, since) = (walk.scope(Resolved::handle(dir)), time.next());
                    call = Locate { scope, name, since, ..call };
                    continue;
                }
            };
            return Ok((Located { found: Timed { time, value }, place }, successors));
        }
    }
}
