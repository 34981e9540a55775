//! The path of a create that the primary has not confirmed, as the spool of release 0.2.0 can hold it.
//!
//! That release returned from an open before the primary had answered. A stream that it has left so is saved where its
//! path leads in the primary.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidewater_client::{DirId, Found, FsError, Kind, Name, Timed};
use tidewater_protocol::{Contents, Entry};

use super::{Draft, Work};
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

impl Draft {
    /// Takes the name that its route leads to, if it has one.
    pub(super) async fn follow_route(&self, work: &mut Work) -> Result<()> {
        if let Some(route) = work.route.as_ref().filter(|_| !self.is_listed()) {
            let client = &self.client();
            client.catch_up().await?;
            let (place, _) = route.follow(client.user().uid, |place| client.lookup(place)).await?;
            self.move_to(&place);
        }
        work.route = None;
        Ok(())
    }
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

#[cfg(test)]
mod tests {
    use tidewater_client::{Date, Time};
    use tidewater_protocol::{Access, File, Special};

    use super::*;
    use crate::inodes::tests::file;

    const OWN: u32 = 1000;

    /// Directories are numbered, and `0` has `a`, which has `b`.
    async fn look_up(Place { dir, name }: Place) -> tidewater_client::Result<Timed<Found>> {
        let other = |contents, uid| {
            Entry::File(File { contents, access: Access { mode: 0o777, uid, gid: 0 }, ..file("") })
        };
        let link = |target: &'static str, uid| other(Contents::Symlink(target.into()), uid);
        let entry = match (dir.0, name.as_bytes()) {
            (0, b"a") => Entry::Directory(DirId(1)),
            (1, b"b") => Entry::Directory(DirId(2)),
            (1, b"f") => Entry::File(file("bytes")),
            (0, b"to-b") => link("./a//b/", 0),
            (2, b"to-f") => link("../f", OWN),
            (0, b"dangling") => link("a/new", OWN),
            (0, b"loop") => link("loop", OWN),
            (0, b"planted") => link("a/f", OWN + 1),
            (0, b"absolute") => link("/a", OWN),
            (0, b"up") => link("..", OWN),
            (0, b"pipe") => other(Contents::Special(Special::Fifo), OWN),
            _ => return Err(FsError::NotFound.into()),
        };
        Ok(Timed { time: Time(1), value: Found { since: Time(1), ctime: Date(1), entry } })
    }

    #[tokio::test]
    async fn a_route_leads_where_the_kernel_would_go_or_nowhere() {
        for (path, flags, wanted) in [
            ("a/b/new", 0, Ok((2, "new", false))),
            ("a/f", 0, Ok((1, "f", true))),
            ("to-b/new", libc::O_NOFOLLOW, Ok((2, "new", false))),
            ("to-b/to-f", 0, Ok((1, "f", true))),
            ("dangling", 0, Ok((1, "new", false))),
            ("dangling", libc::O_NOFOLLOW, Err(libc::ELOOP)),
            ("loop", 0, Err(libc::ELOOP)),
            ("gone/new", 0, Err(libc::ENOENT)),
            ("a/f/new", 0, Err(libc::ENOTDIR)),
            ("a/b", 0, Err(libc::EISDIR)),
            ("to-b", 0, Err(libc::EISDIR)),
            ("planted", 0, Err(libc::ESTALE)),
            ("absolute/new", 0, Err(libc::ESTALE)),
            ("up/new", 0, Err(libc::ESTALE)),
            ("pipe", 0, Err(libc::ESTALE)),
        ] {
            let names = path.split('/').map(|name| Name::new(name).unwrap()).collect();
            let end = Route { start: DirId(0), names, flags }.follow(OWN, look_up).await;
            let end = end.map(|(at, found)| (at.dir.0, at.name.to_string(), found.is_some()));
            let wanted = wanted.map(|(dir, name, is_taken)| (dir, name.to_owned(), is_taken));
            assert_eq!(end, wanted.map_err(Error), "{path}");
        }
    }
}
