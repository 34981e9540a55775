//! Translates between the kernel's requests about snapshots and their meaning.

use std::ffi::OsStr;

use fuser::{
    FileHandle, FopenFlags, INodeNo, ReplyAttr, ReplyData, ReplyDirectory, ReplyDirectoryPlus,
    ReplyEmpty, ReplyEntry, ReplyOpen, Request,
};
use tidewater_client::{Name, No, Stat};

use super::number_of;
use crate::attributes::{Attributes, file_type};
use crate::fs::Handle;
use crate::fuse::Fuse;
use crate::inodes::Ino;
use crate::reading::Read;
use crate::reply::Reply;

impl Fuse {
    pub fn snapshot_lookup(&self, request: &Request, parent: Ino, name: &OsStr, reply: ReplyEntry) {
        let name = Name::new(name.as_encoded_bytes());
        self.serve((request, reply), |fs, caller| async move {
            fs.snapshots.lookup(&caller, parent, name?).await
        });
    }

    pub fn snapshot_getattr(&self, request: &Request, ino: Ino, reply: ReplyAttr) {
        self.serve((request, reply), |fs, _| async move { fs.snapshots.attributes(ino) });
    }

    pub fn snapshot_readlink(&self, request: &Request, ino: Ino, reply: ReplyData) {
        self.serve((request, reply), |fs, _| async move {
            Ok(vec![fs.snapshots.read_link(ino).await?])
        });
    }

    pub fn snapshot_open(&self, request: &Request, ino: Ino, flags: i32, reply: ReplyOpen) {
        self.serve((request, reply), |fs, caller| async move {
            let handle = fs.snapshots.open(&caller, ino, flags).await?;
            Ok((FileHandle(handle), FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH))
        });
    }

    pub fn snapshot_read(&self, call: (&Request, ReplyData), read: Read) {
        self.answer(call, |fs, _| async move { fs.snapshots.read(&fs.desk.outages, read).await });
    }

    pub fn snapshot_release(&self, request: &Request, handle: Handle, reply: ReplyEmpty) {
        self.answer((request, reply), |fs, _| async move {
            fs.snapshots.release(handle);
            Ok(())
        });
    }

    /// An exclusive lock would have to exclude the readers on all mounts. With none, a shared one need not
    /// even be noted.
    pub fn snapshot_lock(&self, kind: i32, reply: ReplyEmpty) {
        reply.send(if kind == libc::F_WRLCK { Err(No::ReadOnly.into()) } else { Ok(()) });
    }

    pub fn snapshot_opendir(&self, request: &Request, ino: Ino, reply: ReplyOpen) {
        self.serve((request, reply), |fs, caller| async move {
            let (handle, is_lasting) = fs.snapshots.open_dir(&caller, ino)?;
            let kept = FopenFlags::FOPEN_CACHE_DIR | FopenFlags::FOPEN_KEEP_CACHE;
            Ok((FileHandle(handle), if is_lasting { kept } else { FopenFlags::empty() }))
        });
    }

    pub fn snapshot_readdir(&self, open: (Ino, Handle), offset: u64, mut reply: ReplyDirectory) {
        self.run(|fs| async move {
            let take = |next, name: &OsStr, stat: &Stat| {
                !reply.add(INodeNo(number_of(stat)), next, file_type(stat.kind), name)
            };
            let outcome = fs.snapshots.read_dir(open, offset, take).await;
            reply.send(outcome);
        });
    }

    /// On a mount with a cache the kernel asks this of every directory.
    pub fn snapshot_readdirplus(
        &self,
        open: (Ino, Handle),
        offset: u64,
        mut reply: ReplyDirectoryPlus,
    ) {
        self.run(|fs| async move {
            let take = |next, name: &OsStr, stat: &Stat| {
                fs.bare_rows.add(&mut reply, next, name, Attributes::new(number_of(stat), *stat))
            };
            let outcome = fs.snapshots.read_dir(open, offset, take).await;
            reply.send(outcome);
        });
    }

    pub fn snapshot_releasedir(&self, handle: Handle, reply: ReplyEmpty) {
        self.fs.snapshots.release_dir(handle);
        reply.ok();
    }
}
