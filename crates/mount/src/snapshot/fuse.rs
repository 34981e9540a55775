//! Translates between the kernel's requests and a snapshot's [`Tree`].

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use fuser::{
    AccessFlags, Errno, FileHandle, Filesystem, FopenFlags, Generation, INodeNo, InitFlags,
    IoctlFlags, KernelConfig, LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyDirectoryPlus,
    ReplyEmpty, ReplyEntry, ReplyIoctl, ReplyOpen, ReplyStatfs, ReplyXattr, Request,
};
use futures::FutureExt;
use tidewater_client::{FsError, Name};
use tidewater_protocol::MAX_NAME_BYTES;
use tokio::runtime::Handle as Runtime;

use super::tree::{FOR_GOOD, Tree};
use crate::error::Error;
use crate::fuse::{MAX_BACKGROUND_REQUESTS, MAX_REQUEST_BYTES};
use crate::reply::Reply;

pub struct Fuse {
    pub tree: Arc<Tree>,
    pub runtime: Runtime,
}

impl Fuse {
    /// What the client has cached is answered on the thread that took the request.
    fn run<F: Future<Output = ()> + Send + 'static>(&self, work: impl FnOnce(Arc<Tree>) -> F) {
        let (_inside, mut work) = (self.runtime.enter(), Box::pin(work(self.tree.clone())));
        if work.as_mut().now_or_never().is_none() {
            self.runtime.spawn(work);
        }
    }
}

impl Filesystem for Fuse {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let needed = InitFlags::FUSE_DO_READDIRPLUS
            | InitFlags::FUSE_PARALLEL_DIROPS
            | InitFlags::FUSE_CACHE_SYMLINKS
            | InitFlags::FUSE_NO_OPEN_SUPPORT
            | InitFlags::FUSE_NO_OPENDIR_SUPPORT;
        let lacks = |flags| io::Error::other(format!("this kernel's FUSE lacks {flags:?}"));
        config.add_capabilities(needed).map_err(lacks)?;
        let accepted = config.set_max_write(MAX_REQUEST_BYTES).is_ok()
            && config.set_max_background(MAX_BACKGROUND_REQUESTS).is_ok();
        if accepted { Ok(()) } else { Err(io::ErrorKind::InvalidInput.into()) }
    }

    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = Name::new(name.as_bytes());
        self.run(async move |tree| match async { tree.lookup(parent.0, name?).await }.await {
            Ok(attributes) => reply.entry(&FOR_GOOD, &attributes, Generation(0)),
            Err(error) => reply.error(error.into()),
        });
    }

    fn forget(&self, _: &Request, ino: INodeNo, lookups: u64) {
        self.tree.inodes.lock().forget(ino.0, lookups);
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        self.run(async move |tree| match tree.attributes(ino.0).await {
            Ok(attributes) => reply.attr(&FOR_GOOD, &attributes),
            Err(error) => reply.error(error.into()),
        });
    }

    fn readlink(&self, _: &Request, ino: INodeNo, reply: ReplyData) {
        self.run(async move |tree| reply.send(tree.link_target(ino.0).await));
    }

    /// `ENOSYS` tells the kernel to open all files by itself from now on.
    fn open(&self, _: &Request, ino: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        if self.tree.kernel_checks {
            return reply.error(Errno::ENOSYS);
        }
        let opened = (FileHandle(0), FopenFlags::FOPEN_KEEP_CACHE);
        self.run(async move |tree| reply.send(tree.require_open(ino.0).await.map(|()| opened)));
    }

    fn access(&self, _: &Request, ino: INodeNo, wanted: AccessFlags, reply: ReplyEmpty) {
        self.run(async move |tree| {
            reply.send(tree.require_access(ino.0, wanted.bits() as u16).await)
        });
    }

    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.error(Errno::ENOSYS);
    }

    fn flush(&self, _: &Request, _: INodeNo, _: FileHandle, _: LockOwner, reply: ReplyEmpty) {
        reply.error(Errno::ENOSYS);
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.error(Errno::ENOSYS);
    }

    fn read(
        &self,
        _: &Request,
        ino: INodeNo,
        _: FileHandle,
        offset: u64,
        len: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        self.run(async move |tree| reply.send(tree.read(ino.0, offset, len as usize).await));
    }

    fn readdirplus(
        &self,
        _: &Request,
        ino: INodeNo,
        _: FileHandle,
        offset: u64,
        mut reply: ReplyDirectoryPlus,
    ) {
        self.run(async move |tree| match tree.list(ino.0, offset, &mut reply).await {
            Ok(()) => reply.ok(),
            Err(error) => reply.error(error.into()),
        });
    }

    fn getxattr(&self, _: &Request, ino: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        if !name.as_bytes().starts_with(b"user.") {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let name = name.to_owned();
        self.run(async move |tree| {
            let value = tree.xattrs(ino.0).await.map(|all| all.get(name.as_bytes()));
            reply.send(
                value.and_then(|value| Ok((value.ok_or(Error::from(FsError::NoXattr))?, room))),
            );
        });
    }

    fn listxattr(&self, _: &Request, ino: INodeNo, room: u32, reply: ReplyXattr) {
        self.run(async move |tree| {
            let xattrs = tree.xattrs(ino.0).await;
            reply.send(
                xattrs.map(|all| {
                    (all.names().flat_map(|it| it.into_iter().chain([0])).collect(), room)
                }),
            );
        });
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        const BLOCK_BYTES: u32 = 4096;
        let totals = self.tree.snapshot.totals;
        let (blocks, inodes) =
            (totals.bytes.div_ceil(BLOCK_BYTES.into()), totals.directories + totals.files);
        reply.statfs(blocks, 0, 0, inodes, 0, BLOCK_BYTES, MAX_NAME_BYTES as u32, BLOCK_BYTES);
    }

    /// Python asks of every file that it opens whether that is a terminal.
    fn ioctl(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: IoctlFlags,
        _: u32,
        _: &[u8],
        _: u32,
        reply: ReplyIoctl,
    ) {
        reply.error(Errno::ENOTTY);
    }
}
