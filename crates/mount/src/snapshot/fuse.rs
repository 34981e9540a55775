//! Translates between the kernel's requests and a snapshot's [`Tree`].

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::Duration;

use fuser::{
    AccessFlags, Errno, FileHandle, Filesystem, FopenFlags, INodeNo, InitFlags, IoctlFlags,
    KernelConfig, LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyDirectory, ReplyDirectoryPlus,
    ReplyEmpty, ReplyEntry, ReplyIoctl, ReplyOpen, ReplyStatfs, ReplyXattr, Request,
};
use futures::FutureExt;
use tidewater_client::{FsError, Name};
use tidewater_protocol::Access;
use tidewater_protocol::MAX_NAME_BYTES;
use tokio::runtime::Handle as Runtime;
use tokio::time::sleep;

use super::inodes::SNAPSHOTS;
use super::tree::{Checker, Row, Tree};
use crate::attributes::file_type;
use crate::caller::Caller;
use crate::draft::DraftTable;
use crate::error::Error;
use crate::fs::permissions_for;
use crate::fuse::{MAX_BACKGROUND_REQUESTS, MAX_REQUEST_BYTES};
use crate::inodes::ROOT;
use crate::reply::Reply;
use crate::reply::add_row;

/// The pause before a read that could not be served is tried again. A guess.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub struct Fuse {
    pub tree: Arc<Tree>,
    pub runtime: Runtime,
    /// That of the mount of the whole tree, if this serves its `/.snapshots`.
    pub draft_table: Option<Arc<DraftTable>>,
}

impl Fuse {
    /// Nothing unless the tree checks permissions.
    fn caller(&self, request: &Request) -> Option<Caller> {
        let draft_table =
            self.draft_table.as_ref().filter(|_| self.tree.checker == Checker::Tree)?;
        Some(Caller::new(
            request.pid(),
            draft_table,
            draft_table.client.clone(),
            request.uid().zip(request.gid()),
        ))
    }

    /// Fails if `ino` is the top, and the caller could not reach the snapshot's source.
    fn pass_gate(&self, request: &Request, ino: INodeNo) -> Result<(), Error> {
        self.tree.gate.as_ref().filter(|_| ino.0 == ROOT).map_or(Ok(()), |it| it.admit(request))
    }

    /// Gives the `answer` to a caller who has the `wanted` permissions.
    fn allow<R: Reply<Value: Send>>(
        &self,
        (request, reply): (&Request, R),
        (ino, wanted): (INodeNo, u16),
        answer: R::Value,
    ) {
        let caller = self.caller(request);
        self.run(async move |tree| {
            reply.send(tree.require_access(caller.as_ref(), ino.0, wanted).await.map(|()| answer));
        });
    }

    /// What the client has cached is answered on the thread that took the request.
    fn run<F: Future<Output = ()> + Send + 'static>(&self, work: impl FnOnce(Arc<Tree>) -> F) {
        if self.draft_table.as_ref().is_some_and(|it| it.outages.is_cut_off()) {
            // The runtime may be gone. A reply that is dropped says `EIO`.
            return;
        }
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

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        if let Err(error) = self.pass_gate(request, parent) {
            return reply.error(error.into());
        }
        let (caller, name) = (self.caller(request), Name::new(name.as_bytes()));
        self.run(async move |tree| {
            reply.send(async { tree.lookup(caller.as_ref(), parent.0, name?).await }.await);
        });
    }

    fn forget(&self, _: &Request, ino: INodeNo, lookups: u64) {
        self.tree.inodes.lock().forget(ino.0, lookups);
    }

    fn getattr(&self, request: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        if let Err(error) = self.pass_gate(request, ino) {
            return reply.error(error.into());
        }
        self.run(async move |tree| match tree.attributes(ino.0).await {
            Ok(found) => reply.attr(&found.lifetimes.attributes, &found.into()),
            Err(error) => reply.error(error.into()),
        });
    }

    fn readlink(&self, _: &Request, ino: INodeNo, reply: ReplyData) {
        self.run(async move |tree| reply.send(tree.link_target(ino.0).await));
    }

    /// `ENOSYS` tells the kernel to open all files by itself from now on.
    fn open(&self, request: &Request, ino: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        if self.tree.checker == Checker::Kernel {
            return reply.error(Errno::ENOSYS);
        }
        let opened = (FileHandle(0), FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH);
        self.allow((request, reply), (ino, permissions_for(flags.0)), opened);
    }

    fn access(&self, request: &Request, ino: INodeNo, wanted: AccessFlags, reply: ReplyEmpty) {
        self.allow((request, reply), (ino, wanted.bits() as u16), ());
    }

    fn opendir(&self, request: &Request, ino: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        if let Err(error) = self.pass_gate(request, ino) {
            return reply.error(error.into());
        }
        if self.draft_table.is_none() && self.tree.gate.is_none() {
            return reply.error(Errno::ENOSYS);
        }
        let mut flags = FopenFlags::empty();
        flags.set(FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_CACHE_DIR, ino.0 != SNAPSHOTS);
        let handle = FileHandle(if ino.0 == SNAPSHOTS { self.tree.rosters.open() } else { 0 });
        self.allow((request, reply), (ino, Access::READ | Access::SEARCH), (handle, flags));
    }

    fn flush(&self, _: &Request, _: INodeNo, _: FileHandle, _: LockOwner, reply: ReplyEmpty) {
        reply.error(Errno::ENOSYS);
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.error(Errno::ENOSYS);
    }

    fn read(
        &self,
        request: &Request,
        ino: INodeNo,
        _: FileHandle,
        offset: u64,
        len: u32,
        _: OpenFlags,
        owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let (draft_table, thread) = (self.draft_table.clone(), request.pid());
        let noted = draft_table.as_ref().map(|it| it.outages.note_read(thread, owner.is_some()));
        // A read cannot say "retry later", so it waits.
        self.run(async move |tree| {
            let read = || tree.read(ino.0, offset, len as usize);
            let bytes = match draft_table {
                Some(draft_table) => draft_table.outages.ride_out(thread, read).await,
                None => loop {
                    match read().await {
                        Err(Error::OUT_OF_REACH) => sleep(RETRY_PAUSE).await,
                        bytes => break bytes,
                    }
                },
            };
            drop(noted);
            reply.send(bytes);
        });
    }

    fn readdir(
        &self,
        request: &Request,
        ino: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let caller = self.caller(request);
        self.run(async move |tree| {
            let take = |Row { next, name, shown }: Row| {
                !reply.add(
                    INodeNo(shown.ino),
                    next,
                    file_type(shown.stat.kind),
                    OsStr::from_bytes(name),
                )
            };
            let listed = tree.list(caller.as_ref(), (ino.0, handle.0, offset), false, take).await;
            reply.send(listed);
        });
    }

    fn readdirplus(
        &self,
        request: &Request,
        ino: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectoryPlus,
    ) {
        let caller = self.caller(request);
        self.run(async move |tree| {
            let take = |Row { next, name, shown }: Row| {
                add_row(&mut reply, next, OsStr::from_bytes(name), shown)
            };
            let listed = tree.list(caller.as_ref(), (ino.0, handle.0, offset), true, take).await;
            reply.send(listed);
        });
    }

    fn getxattr(
        &self,
        request: &Request,
        ino: INodeNo,
        name: &OsStr,
        room: u32,
        reply: ReplyXattr,
    ) {
        if !name.as_bytes().starts_with(b"user.") {
            return reply.error(Errno::EOPNOTSUPP);
        }
        if let Err(error) = self.pass_gate(request, ino) {
            return reply.error(error.into());
        }
        let (caller, name) = (self.caller(request), name.to_owned());
        self.run(async move |tree| {
            let value = tree
                .xattrs(caller.as_ref(), ino.0)
                .await
                .map(|all| all.get_for_copy(name.as_bytes()));
            reply.send(
                value.and_then(|value| Ok((value.ok_or(Error::from(FsError::NoXattr))?, room))),
            );
        });
    }

    fn listxattr(&self, request: &Request, ino: INodeNo, room: u32, reply: ReplyXattr) {
        if let Err(error) = self.pass_gate(request, ino) {
            return reply.error(error.into());
        }
        let caller = self.caller(request);
        self.run(async move |tree| {
            let xattrs = tree.xattrs(caller.as_ref(), ino.0).await;
            reply.send(
                xattrs.map(|all| {
                    (all.names().flat_map(|it| it.into_iter().chain([0])).collect(), room)
                }),
            );
        });
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        const BLOCK_BYTES: u32 = 4096;
        let totals = self.tree.snapshot.as_ref().map(|it| it.totals).unwrap_or_default();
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
