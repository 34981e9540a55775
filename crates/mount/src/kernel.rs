//! Takes back what the kernel was told that it may keep.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::sync::{Arc, OnceLock};

use fuser::{INodeNo, Notifier};
use tidewater_client::Name;

use crate::inodes::Ino;

/// Does nothing until the file system is mounted. Nor is it an error if the kernel has dropped something already.
#[derive(Clone, Default)]
pub struct Kernel(Arc<OnceLock<Notifier>>);

impl Kernel {
    pub fn connect(&self, notifier: Notifier) {
        self.0.get_or_init(|| notifier);
    }

    /// The kernel also ignores the attributes in its requests that are under way. This waits for no request.
    pub fn drop_attributes(&self, ino: Ino) {
        drop(self.0.get().map(|kernel| kernel.inval_inode(INodeNo(ino), -1, 0)));
    }

    /// Drops the attributes too. This waits for the reads of those pages.
    pub fn drop_pages(&self, ino: Ino, from: u64) -> io::Result<()> {
        self.0.get().map_or(Ok(()), |it| it.inval_inode(INodeNo(ino), from.cast_signed(), 0))
    }

    /// Makes the file at least long enough to hold `bytes` at `offset`. This waits for the reads of that page.
    pub fn extend(&self, ino: Ino, offset: u64, bytes: &[u8]) {
        drop(self.0.get().map(|kernel| kernel.store(INodeNo(ino), offset, bytes)));
    }

    /// This waits for the directory's lock, which the kernel holds through most requests in it.
    pub fn drop_name(&self, parent: Ino, name: &Name) {
        let name = OsStr::from_bytes(name.as_bytes());
        drop(self.0.get().map(|kernel| kernel.inval_entry(INodeNo(parent), name)));
    }

    /// Like [`Kernel::drop_name`], but `/proc` does not show an open file as deleted afterwards. A lookup that is
    /// under way can renew the name, though.
    pub fn expire_name(&self, parent: Ino, name: &Name) {
        let expire =
            |it: &Notifier| it.expire_entry(INodeNo(parent), OsStr::from_bytes(name.as_bytes()));
        // Linux before 6.2 cannot.
        if self.0.get().is_some_and(|kernel| expire(kernel).is_err()) {
            self.drop_name(parent, name);
        }
    }
}
