//! Opening and reading directories.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use tidewater_client::{Id, Listed, Time};
use tidewater_protocol::Access;

use super::{FileSystem, Handle};
use crate::attributes::Attributes;
use crate::caller::Caller;
use crate::error::Result;
use crate::inodes::{Ino, Place, number_of, stat_of};
use crate::listing::{Cursor, Item};

/// One line of a listing.
pub struct Row<'a> {
    /// Where the listing goes on after it.
    pub next: u64,
    pub name: &'a OsStr,
    pub attributes: Attributes,
}

impl FileSystem {
    pub async fn open_dir(&self, caller: &Caller, ino: Ino) -> Result<Handle> {
        if !caller.user().is_root() {
            self.access(caller, ino, Access::READ).await?;
        }
        let dir = self.inodes.lock().directory(ino)?;
        Ok(self.directories.insert(Cursor::new(caller.client.clone(), dir).into()))
    }

    pub fn release_dir(&self, handle: Handle) {
        self.directories.remove(handle);
    }

    /// Offers the rows from `offset` on, until `take` refuses one. With `as_lookups`, the kernel
    /// gets an inode for each row that is taken, and will forget it in time.
    pub async fn read_dir(
        &self,
        (ino, handle): (Ino, Handle),
        offset: u64,
        as_lookups: bool,
        mut take: impl FnMut(Row) -> bool,
    ) -> Result<()> {
        let (dir, cursor) = (self.inodes.lock().directory(ino)?, self.directories.get(handle)?);
        let parent = self.inode(ino)?.place.map_or(dir, |place| place.dir);
        let mut cursor = cursor.lock().await;
        if offset == 0 {
            cursor.rewind(&self.desk).await?;
        }
        let dots = [(".", dir), ("..", parent)];
        let start = offset.max(dots.len() as u64);
        let items = cursor.items(&self.desk, start - dots.len() as u64).await?;
        for (next, (name, dir)) in (1..).zip(dots).filter(|&(next, _)| next > offset) {
            let stat = stat_of(Listed::Directory(dir), Time::ZERO);
            let attributes = Attributes::new(number_of(Id::Directory(dir)), stat);
            if !take(Row { next, name: name.as_ref(), attributes }) {
                return Ok(());
            }
        }
        let mut inodes = self.inodes.lock();
        for (next, (name, item)) in (start + 1..).zip(items) {
            let attributes = match (item, as_lookups) {
                (Item::Saved(stat), true) => {
                    inodes.found(Place { dir, name: name.clone() }, *stat, None)
                }
                (&Item::Saved(stat), false) => Attributes::new(number_of(stat.id), stat),
                (Item::Draft(draft), true) => inodes.found_draft(draft),
                (Item::Draft(draft), false) => draft.attributes(),
            };
            if !take(Row { next, name: OsStr::from_bytes(name.as_bytes()), attributes }) {
                if as_lookups {
                    inodes.forget(attributes.ino, 1);
                }
                break;
            }
        }
        Ok(())
    }
}
