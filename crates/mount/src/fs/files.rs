//! Opening, reading, writing and closing files.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use tidewater_client::{Found, Id, No, Stat, Timed};
use tidewater_protocol::permissions::{check_sticky, of_new_file};
use tidewater_protocol::{Access, Entry, File};

use super::{FileSystem, Handle};
use crate::attributes::Attributes;
use crate::caller::Caller;
use crate::close::require_seen;
use crate::draft::{Draft, Outline};
use crate::error::{Error, Result};
use crate::inodes::{Ino, Inode, Place};
use crate::process::{Pid, is_doomed, prints_to};
use crate::reading::Reading;

/// The flag by which the kernel says that it opens a file to run it.
const FMODE_EXEC: i32 = 0x20;

/// The bits that a file hands on to the one that replaces it. The set-id bits are not among them.
const INHERITED_MODE: u16 = 0o777;

pub enum OpenFile {
    Saved(Box<Reading>),
    ReadingDraft(Arc<Draft>),
    Writing(Arc<Draft>),
}

impl FileSystem {
    pub async fn create(
        &self,
        caller: &Caller,
        (parent, place): (Ino, Place),
        mode: u16,
        flags: i32,
    ) -> Result<(Attributes, OpenFile)> {
        self.detours.end(caller.thread);
        if flags & libc::O_ACCMODE == libc::O_RDONLY {
            return self.create_empty(caller, place, mode, flags).await;
        }
        require_seen(caller.thread)?;
        let access = of_new_file(self.require_writable(caller, parent).await?, caller.user(), mode);
        // Only `O_TRUNC` asks to be rid of a file that someone else saves in the meantime.
        let replace = flags & (libc::O_TRUNC | libc::O_EXCL) == libc::O_TRUNC;
        self.client.refresh_date().await;
        let draft = Draft::new(&self.desk, Outline::new(caller, place, access, replace));
        draft.open(caller.thread).await?;
        Ok((self.inodes.lock().found_draft(&draft), OpenFile::Writing(draft.clone())))
    }

    /// A file that cannot be written to is finished already.
    async fn create_empty(
        &self,
        caller: &Caller,
        place: Place,
        mode: u16,
        flags: i32,
    ) -> Result<(Attributes, OpenFile)> {
        let made = match self.make_node(caller, place, None, mode).await {
            Err(Error(libc::EEXIST)) if flags & libc::O_EXCL == 0 => Err(Error::WALK_AGAIN),
            made => made,
        }?;
        Ok((made, self.open_saved(caller, made.ino, made.stat).await?))
    }

    pub async fn open(&self, caller: &Caller, ino: Ino, flags: i32) -> Result<OpenFile> {
        let (inode, led_to) = (self.inode(ino)?, self.detours.end(caller.thread));
        let (wanted, truncates) = (permissions_for(flags), flags & libc::O_TRUNC != 0);
        // A thread that is led to a draft was checked against the file that it first found.
        if led_to.as_ref().is_none_or(|draft| draft.ino != ino) {
            self.access(caller, ino, wanted).await?;
        }
        if wanted & Access::WRITE == 0 {
            return match inode.draft {
                Some(draft) if draft.is_held_by(caller.thread).await => {
                    Ok(OpenFile::ReadingDraft(draft))
                }
                // The detour was left from an open that failed.
                Some(_) if led_to.is_some() => Err(Error::WALK_AGAIN),
                Some(_) => Err(Error::UNFINISHED),
                None => self.open_saved(caller, ino, inode.stat).await,
            };
        }
        require_seen(caller.thread)?;
        let draft = match &inode.draft {
            // Writers that each mean to replace a file must not mix their bytes. But a path such as
            // `/dev/stdout` comes back from its detour to the same draft, and means that one.
            Some(draft) if !truncates || led_to.is_some() => draft.clone(),
            // After `mkstemp` a program often opens its own file again by name, or has a child do so.
            Some(draft) if !draft.replaces() && draft.is_held_by_kin_of(caller.thread).await => {
                draft.clone()
            }
            _ if truncates => {
                let replacement = self.replacement(caller, ino, &inode).await?;
                return Err(self.detours.begin(caller.thread, replacement));
            }
            _ => {
                let draft = self.draft_meant(caller, &inode).await.ok_or(Error::IMMUTABLE)?;
                return Err(self.detours.begin(caller.thread, draft));
            }
        };
        if truncates && draft.size() > 0 {
            draft.resize(|_| 0).await.map_err(|_| Error::WALK_AGAIN)?;
        }
        draft.open(caller.thread).await?;
        Ok(OpenFile::Writing(draft))
    }

    pub fn keep_open(&self, ino: Ino, file: OpenFile) -> Handle {
        self.files.insert((ino, file))
    }

    async fn open_saved(&self, caller: &Caller, ino: Ino, stat: Stat) -> Result<OpenFile> {
        let Stat { id: Id::File(id), access, times, .. } = stat else {
            return Err(No::IsDirectory.into());
        };
        let file = File {
            id,
            inherited: None,
            access,
            times,
            contents: self.contents(caller, ino).await?,
            tail: None,
            xattrs: Default::default(),
        };
        let value = Found { since: stat.as_of, ctime: stat.ctime, entry: Entry::File(file) };
        let reader = caller.client().open_found(Timed { time: stat.as_of, value }).await?;
        Ok(OpenFile::Saved(Box::new(Reading::new(reader, self.is_begun(ino)).await?)))
    }

    fn is_begun(&self, ino: Ino) -> bool {
        self.inodes.lock().get(ino).is_ok_and(|inode| inode.is_begun)
    }

    /// An empty draft to take the place of `old`, and as much of its ownership as the caller may give.
    /// In `> f 2> f` the caller has one already, and a second would be saved over it.
    async fn replacement(&self, caller: &Caller, ino: Ino, old: &Inode) -> Result<Arc<Draft>> {
        let place = old.draft.as_ref().map_or_else(|| old.place.clone(), |draft| draft.place());
        let (place, user) = (place.ok_or(Error::WALK_AGAIN)?, caller.user());
        let drafts = self.desk.drafts.lock().at(&place);
        let is_output =
            |draft: &Arc<Draft>| draft.size() == 0 && prints_to(caller.thread, draft.ino);
        if let Some(output) = drafts.into_iter().find(is_output) {
            return Ok(output);
        }
        let parent = self.inodes.lock().of_directory(place.dir).first().copied();
        let directory = self.require_writable(caller, parent.ok_or(Error::WALK_AGAIN)?).await?;
        let old = old.attributes(ino).stat.access;
        check_sticky(directory, old, user)?;
        let mut access = of_new_file(directory, user, old.mode & INHERITED_MODE);
        if user.is_root() {
            access.uid = old.uid;
        }
        if user.is_root() || user.is_in(old.gid) {
            access.gid = old.gid;
        }
        self.client.refresh_date().await;
        Ok(Draft::new(&self.desk, Outline::new(caller, place, access, true)))
    }

    /// The draft that a caller means by an inode: that one, or its own that is to replace that one.
    pub(super) async fn draft_meant(&self, caller: &Caller, inode: &Inode) -> Option<Arc<Draft>> {
        match (&inode.draft, &inode.place) {
            (None, Some(place)) if inode.has_name => self.hidden_drafts(caller, place).await.pop(),
            (draft, _) => draft.clone(),
        }
    }

    pub async fn read(&self, thread: Pid, handle: Handle, offset: u64, len: u32) -> Result<Bytes> {
        let (ino, file) = &*self.files.get(handle)?;
        match file {
            OpenFile::Saved(reading) => {
                let is_abandoned = || self.is_cut_off.load(Ordering::Relaxed) || is_doomed(thread);
                let bytes = reading.read(offset, len, || self.is_begun(*ino), is_abandoned).await?;
                self.inodes.lock().get(*ino)?.is_begun |= !bytes.is_empty();
                Ok(bytes)
            }
            OpenFile::ReadingDraft(draft) | OpenFile::Writing(draft) => {
                draft.read(offset, len).await
            }
        }
    }

    /// The draft that is being written through `handle`.
    pub fn written(&self, handle: Handle) -> Result<Arc<Draft>> {
        match &self.files.get(handle)?.1 {
            OpenFile::Writing(draft) => Ok(draft.clone()),
            _ => Err(Error(libc::EBADF)),
        }
    }

    pub async fn sync(&self, handle: Handle) -> Result<()> {
        let Ok(draft) = self.written(handle) else { return Ok(()) };
        draft.check().await
    }

    pub async fn flush(&self, thread: Pid, handle: Handle) -> Result<()> {
        let Ok(draft) = self.written(handle) else { return Ok(()) };
        draft.flush(thread).await
    }

    pub async fn release(&self, handle: Handle) {
        if let Some((_, OpenFile::Writing(draft))) = self.files.remove(handle).as_deref() {
            draft.release().await;
        }
    }
}

fn permissions_for(flags: i32) -> u16 {
    let truncating = if flags & libc::O_TRUNC == 0 { 0 } else { Access::WRITE };
    match flags & libc::O_ACCMODE {
        _ if flags & FMODE_EXEC != 0 => Access::SEARCH,
        libc::O_RDONLY => Access::READ | truncating,
        libc::O_WRONLY => Access::WRITE,
        _ => Access::READ | Access::WRITE,
    }
}
