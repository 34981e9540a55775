//! The path of a create, for the mount to walk by itself once the call has returned.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidewater_client::{DirId, Found, FsError, Kind, Name, Timed};
use tidewater_protocol::{Contents, Entry};

use crate::error::{Error, Result};
use crate::inodes::Place;

/// The most symbolic links on one path, as in Linux.
const MAX_LINKS: usize = 40;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Route {
    /// Where the call's walk began in this mount.
    pub start: DirId,
    pub names: Vec<Name>,
    /// Those of the open.
    pub flags: i32,
}

impl Route {
    /// Where it leads for the user `uid`, and the regular file that is there, if any.
    ///
    /// What only the kernel could decide gives `ESTALE`: a link that may lead out of the start, and one that
    /// another user may have planted.
    pub async fn follow<F: Future<Output = tidewater_client::Result<Timed<Found>>>>(
        &self,
        uid: u32,
        look_up: impl Fn(Place) -> F,
    ) -> Result<(Place, Option<Timed<Found>>)> {
        let mut names: VecDeque<_> = self.names.iter().map(|it| it.as_bytes().to_vec()).collect();
        let (mut dir, mut above, mut links) = (self.start, Vec::new(), 0);
        while let Some(name) = names.pop_front() {
            if name == b".." {
                dir = above.pop().ok_or(Error::CONFLICT)?;
            }
            if matches!(&name[..], b"" | b"." | b"..") {
                continue;
            }
            let (place, is_last) = (Place { dir, name: Name::new(name)? }, names.is_empty());
            let found = match look_up(place.clone()).await {
                Err(error) if is_last && error.is(FsError::NotFound) => return Ok((place, None)),
                found => found.map_err(tidewater_client::Error::before_write)?,
            };
            match &found.value.entry {
                Entry::Directory(below) => above.push(std::mem::replace(&mut dir, *below)),
                Entry::File(file) => match &file.contents {
                    Contents::Symlink(target) => {
                        links += 1;
                        if links > MAX_LINKS || (is_last && self.flags & libc::O_NOFOLLOW != 0) {
                            return Err(FsError::SymlinkLoop.into());
                        }
                        if target.starts_with(b"/") || ![0, uid].contains(&file.access.uid) {
                            return Err(Error::CONFLICT);
                        }
                        for name in target.rsplit(|&byte| byte == b'/') {
                            names.push_front(name.to_vec());
                        }
                    }
                    _ if !is_last => return Err(FsError::NotDirectory.into()),
                    contents if contents.kind() == Kind::File => return Ok((place, Some(found))),
                    _ => return Err(Error::CONFLICT),
                },
            }
        }
        Err(FsError::IsDirectory.into())
    }
}
