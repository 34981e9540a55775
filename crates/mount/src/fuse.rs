//! Translates between the kernel's requests and the file system. Each request is a task of its own.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::asynchronous::{
    AsyncFilesystem, AttrResponse, DirEntList, DirEntListBuilder, EntryResponse, OpenResponse,
    ReadResponse, RequestContext as Context, Result, SetAttr, StatfsResponse, WriteData,
};
use fuser::{
    AccessFlags, Errno, FallocateFlags, FileHandle, FileType, FopenFlags, Forget, Generation,
    INodeNo, InitFlags, KernelConfig, LockOwner, Mode, OpenFlags, Owner, RenameFlags, WriteFlags,
};
use tidewater_protocol::MAX_NAME_BYTES;

use crate::attributes::{self, Attributes, file_type};
use crate::caller::Caller;
use crate::error::Error;
use crate::fs::{FileSystem, OpenFile, Row};
use crate::inodes::{Ino, number_of};

/// For how long the kernel may rely on a name or on attributes.
const NO_TIME: Duration = Duration::ZERO;

/// The most that the kernel puts in one read or write, unless it is tuned.
const MAX_REQUEST_BYTES: u32 = 1 << 20;

/// How many reads the kernel may have under way for all its read-ahead.
const MAX_BACKGROUND_REQUESTS: u16 = 256;

/// The unit in which `df` is told about space.
const BLOCK_BYTES: u32 = 4096;

/// A draft bypasses the page cache. That keeps it from being mapped for writing, too: a mapping
/// could go on changing the file after its last close.
const DRAFT: FopenFlags = FopenFlags::FOPEN_DIRECT_IO;

pub struct Fuse {
    pub fs: Arc<FileSystem>,
    /// Whether the credential lets each caller act as itself, rather than all as its one user.
    pub speaks_for_anyone: bool,
}

impl Fuse {
    fn caller(&self, context: &Context) -> Caller {
        let caller = self.anyone(context);
        match context.uid().zip(context.gid()).filter(|_| self.speaks_for_anyone) {
            Some((uid, gid)) => caller.into_user(uid, gid),
            None => caller,
        }
    }

    /// The caller, with the rights of the mount's credential.
    fn anyone(&self, context: &Context) -> Caller {
        let (client, thread) = (self.fs.client.clone(), context.pid());
        Caller { thread, client, last_found: self.fs.sightings.take(thread) }
    }

    fn opened(&self, ino: Ino, file: OpenFile) -> OpenResponse {
        let flags = match file {
            OpenFile::Saved(_) => FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH,
            OpenFile::ReadingDraft(_) => DRAFT | FopenFlags::FOPEN_NOFLUSH,
            OpenFile::Writing(_) => DRAFT,
        };
        OpenResponse::new(FileHandle(self.fs.keep_open(ino, file)), flags)
    }
}

fn entry(attributes: Attributes) -> EntryResponse {
    EntryResponse::new(NO_TIME, NO_TIME, attributes.into(), Generation(0))
}

impl AsyncFilesystem for Fuse {
    async fn init(&self, config: &mut KernelConfig) -> io::Result<()> {
        let needed = InitFlags::FUSE_ATOMIC_O_TRUNC
            | InitFlags::FUSE_HANDLE_KILLPRIV
            | InitFlags::FUSE_PARALLEL_DIROPS
            | InitFlags::FUSE_CACHE_SYMLINKS
            | InitFlags::FUSE_ASYNC_DIO;
        let lacks = |flags| io::Error::other(format!("this kernel's FUSE lacks {flags:?}"));
        config.add_capabilities(needed).map_err(lacks)?;
        let accepted = config.set_max_write(MAX_REQUEST_BYTES).is_ok()
            && config.set_max_background(MAX_BACKGROUND_REQUESTS).is_ok();
        if accepted { Ok(()) } else { Err(io::ErrorKind::InvalidInput.into()) }
    }

    async fn lookup(&self, cx: &Context, parent: INodeNo, name: &OsStr) -> Result<EntryResponse> {
        let place = self.fs.place(parent.0, name)?;
        Ok(entry(self.fs.lookup(&self.caller(cx), parent.0, place).await?))
    }

    async fn forget(&self, forgets: &[Forget]) {
        let mut inodes = self.fs.inodes.lock();
        forgets.iter().for_each(|forget| inodes.forget(forget.ino().0, forget.nlookup()));
    }

    async fn getattr(
        &self,
        cx: &Context,
        ino: INodeNo,
        _: Option<FileHandle>,
    ) -> Result<AttrResponse> {
        // Anyone who has reached an inode may see its attributes.
        let anyone = self.anyone(cx);
        Ok(AttrResponse::new(NO_TIME, self.fs.attributes(&anyone, ino.0).await?.shown()))
    }

    async fn setattr(
        &self,
        cx: &Context,
        ino: INodeNo,
        wanted: SetAttr,
        handle: Option<FileHandle>,
        _: bool,
    ) -> Result<AttrResponse> {
        let (caller, mut change) = (self.caller(cx), attributes::change(&wanted));
        if let Some(size) = wanted.size {
            self.fs.truncate(&caller, ino.0, handle.map(|handle| handle.0), size).await?;
            change.mtime = None;
        }
        Ok(AttrResponse::new(NO_TIME, self.fs.change(&caller, ino.0, change).await?.shown()))
    }

    async fn access(&self, cx: &Context, ino: INodeNo, mask: AccessFlags) -> Result<()> {
        Ok(self.fs.access(&self.caller(cx), ino.0, mask.bits() as u16).await?)
    }

    async fn readlink(&self, cx: &Context, ino: INodeNo) -> Result<PathBuf> {
        Ok(OsStr::from_bytes(&self.fs.read_link(&self.caller(cx), ino.0).await?).into())
    }

    async fn mknod(
        &self,
        cx: &Context,
        parent: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        _umask: Mode,
        device: u32,
        _: Owner,
    ) -> Result<EntryResponse> {
        let (place, special) = (self.fs.place(parent.0, name)?, attributes::special(kind, device)?);
        Ok(entry(self.fs.make_node(&self.caller(cx), place, special, mode.bits()).await?))
    }

    async fn mkdir(
        &self,
        cx: &Context,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _umask: Mode,
        _: Owner,
    ) -> Result<EntryResponse> {
        let place = self.fs.place(parent.0, name)?;
        Ok(entry(self.fs.make_dir(&self.caller(cx), place, mode.bits()).await?))
    }

    async fn symlink(
        &self,
        cx: &Context,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        _: Owner,
    ) -> Result<EntryResponse> {
        let (place, target) = (self.fs.place(parent.0, name)?, target.as_os_str().as_bytes());
        Ok(entry(self.fs.symlink(&self.caller(cx), place, target).await?))
    }

    async fn link(&self, _: &Context, _: INodeNo, _: INodeNo, _: &OsStr) -> Result<EntryResponse> {
        Err(Errno::EPERM)
    }

    async fn unlink(&self, cx: &Context, parent: INodeNo, name: &OsStr) -> Result<()> {
        Ok(self.fs.remove(&self.caller(cx), parent.0, &self.fs.place(parent.0, name)?).await?)
    }

    async fn rmdir(&self, cx: &Context, parent: INodeNo, name: &OsStr) -> Result<()> {
        Ok(self.fs.remove_dir(&self.caller(cx), &self.fs.place(parent.0, name)?).await?)
    }

    async fn rename(
        &self,
        cx: &Context,
        source: INodeNo,
        name: &OsStr,
        target: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
    ) -> Result<()> {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return Err(Errno::EINVAL);
        }
        let from = (source.0, self.fs.place(source.0, name)?);
        let to = (target.0, self.fs.place(target.0, new_name)?);
        Ok(self.fs.rename(&self.caller(cx), from, to, flags.is_empty()).await?)
    }

    async fn create(
        &self,
        cx: &Context,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _umask: Mode,
        flags: OpenFlags,
        _: bool,
        _: Owner,
    ) -> Result<(EntryResponse, OpenResponse)> {
        let at = (parent.0, self.fs.place(parent.0, name)?);
        let (made, file) = self.fs.create(&self.caller(cx), at, mode.bits(), flags.0).await?;
        Ok((entry(made), self.opened(made.ino, file)))
    }

    async fn open(
        &self,
        cx: &Context,
        ino: INodeNo,
        flags: OpenFlags,
        _: bool,
    ) -> Result<OpenResponse> {
        let file = self.fs.open(&self.caller(cx), ino.0, flags.0).await?;
        Ok(self.opened(ino.0, file))
    }

    async fn read(
        &self,
        cx: &Context,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        len: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
    ) -> Result<ReadResponse> {
        Ok(ReadResponse::new(self.fs.read(cx.pid(), handle.0, offset, len).await?))
    }

    async fn write(
        &self,
        cx: &Context,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: WriteData,
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
    ) -> Result<u32> {
        let len = data.len() as u32;
        self.fs.written(handle.0)?.write(cx.pid(), offset, Bytes::from_owner(data)).await?;
        Ok(len)
    }

    async fn fallocate(
        &self,
        _: &Context,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        len: u64,
        mode: FallocateFlags,
    ) -> Result<()> {
        if !mode.is_empty() {
            return Err(Errno::EOPNOTSUPP);
        }
        Ok(self.fs.written(handle.0)?.resize(|size| size.max(offset.saturating_add(len))).await?)
    }

    async fn fsync(&self, _: &Context, _: INodeNo, handle: FileHandle, _: bool) -> Result<()> {
        Ok(self.fs.sync(handle.0).await?)
    }

    async fn flush(
        &self,
        cx: &Context,
        _: INodeNo,
        handle: FileHandle,
        _: LockOwner,
    ) -> Result<()> {
        Ok(self.fs.flush(cx.pid(), handle.0).await?)
    }

    async fn release(
        &self,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
    ) -> Result<()> {
        self.fs.release(handle.0).await;
        Ok(())
    }

    async fn opendir(&self, cx: &Context, ino: INodeNo, _: OpenFlags) -> Result<OpenResponse> {
        let handle = self.fs.open_dir(&self.caller(cx), ino.0).await?;
        Ok(OpenResponse::new(FileHandle(handle), FopenFlags::empty()))
    }

    async fn readdir(
        &self,
        _: &Context,
        ino: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut list: DirEntListBuilder,
    ) -> Result<DirEntList> {
        let take = |Row { next, name, stat }: Row| {
            list.add(next, name, INodeNo(number_of(stat.id)), file_type(stat.kind)).is_ok()
        };
        self.fs.read_dir((ino.0, handle.0), offset, take).await?;
        Ok(list.build())
    }

    async fn releasedir(&self, _: INodeNo, handle: FileHandle, _: OpenFlags) -> Result<()> {
        self.fs.release_dir(handle.0);
        Ok(())
    }

    async fn statfs(&self, _: &Context, _: INodeNo) -> Result<StatfsResponse> {
        let space = self.fs.client.space().await.map_err(Error::from)?;
        let blocks = |bytes: u64| bytes / u64::from(BLOCK_BYTES);
        let mut response = StatfsResponse::default();
        response.blocks = blocks(space.capacity_bytes);
        response.bfree = blocks(space.capacity_bytes.saturating_sub(space.used_bytes));
        response.bavail = blocks(space.available_bytes);
        (response.bsize, response.frsize) = (BLOCK_BYTES, BLOCK_BYTES);
        response.namelen = MAX_NAME_BYTES as u32;
        Ok(response)
    }
}
