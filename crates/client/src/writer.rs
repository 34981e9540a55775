//! Making files. A file is written once, and nobody sees it until it is closed.

use bytes::Bytes;
use tidewater_protocol::block::WriteKey;
use tidewater_protocol::write::{Change, NewContents, NewFile, Op};
use tidewater_protocol::{FileId, MAX_SYMLINK_BYTES, No, Special, Time, Timed, User};

use crate::contents::Upload;
use crate::path::Path;
use crate::{AsPath, Client, Result};

const DEFAULT_MODE: u16 = 0o644;
const SYMLINK_MODE: u16 = 0o777;

/// A file that is being written. Dropping it saves nothing.
#[must_use = "a file is saved only by `close`"]
pub struct Writer {
    client: Client,
    id: FileId,
    key: WriteKey,
    path: Path,
    mode: u16,
    replace: bool,
    change: Change,
    upload: Upload,
}

impl Client {
    /// Begins a file. Whether its name is free is decided only when it is closed. A symbolic link
    /// of that name is an entry like any other, and is not followed.
    pub async fn create(&self, path: impl AsPath) -> Result<Writer> {
        self.create_with(path, self.new_key(), Time::ZERO).await
    }

    /// Draws the secret of a new file.
    pub fn new_key(&self) -> WriteKey {
        WriteKey([self.env().random(), self.env().random()])
    }

    /// Like [`Client::create`], for a file that may be begun several times before it is saved. With the
    /// same key its id has the same random part, so it keeps its inode number. It must be born later
    /// each time, for the ids to differ.
    pub async fn create_with(
        &self,
        path: impl AsPath,
        key: WriteKey,
        not_before: Time,
    ) -> Result<Writer> {
        let path = Path::new(path)?;
        let mut walk = self.walk_to_write(&path)?;
        let place = loop {
            let place = walk.file_place(No::IsDirectory).await;
            if walk.stands(&place).await? {
                break place?;
            }
        };
        let home = self.shared.routing.shards.of(place.dir.id);
        let id = FileId::new(
            home,
            self.checked_now(walk.deadline).await?.max(not_before),
            key.id_part(),
        );
        Ok(Writer {
            client: self.clone(),
            id,
            key,
            path,
            mode: DEFAULT_MODE,
            replace: false,
            change: Change::default(),
            upload: Upload::new(self.clone(), id, key),
        })
    }

    /// Saves `contents` as a new file.
    pub async fn put(
        &self,
        path: impl AsPath,
        contents: impl Into<Bytes>,
    ) -> Result<Timed<FileId>> {
        let mut writer = self.create(path).await?;
        writer.write(contents).await?;
        writer.close().await
    }

    /// Like [`Client::put`], but atomically replaces a file that is there.
    pub async fn replace(
        &self,
        path: impl AsPath,
        contents: impl Into<Bytes>,
    ) -> Result<Timed<FileId>> {
        let mut writer = self.create(path).await?;
        writer.set_replace(true).write(contents).await?;
        writer.close().await
    }

    /// Makes a symbolic link at `path` that leads to `target`.
    pub async fn symlink(
        &self,
        target: impl AsRef<[u8]>,
        path: impl AsPath,
    ) -> Result<Timed<FileId>> {
        let target = match target.as_ref() {
            [] => Err(No::NotFound),
            target if target.len() > MAX_SYMLINK_BYTES => Err(No::NameTooLong),
            target if target.contains(&0) => Err(No::BadName),
            target => Ok(Bytes::copy_from_slice(target)),
        }?;
        self.create(path).await?.set_mode(SYMLINK_MODE).save(NewContents::Symlink(target)).await
    }

    /// Makes a pipe, socket or device node.
    pub async fn make_special(
        &self,
        path: impl AsPath,
        special: Special,
        mode: u16,
    ) -> Result<Timed<FileId>> {
        self.create(path).await?.set_mode(mode).save(NewContents::Special(special)).await
    }
}

impl Writer {
    /// The id that the file will have.
    pub fn id(&self) -> FileId {
        self.id
    }

    /// Has the file saved at another path than it was created at.
    pub fn set_path(&mut self, path: impl AsPath) -> Result<&mut Writer> {
        self.path = Path::new(path)?;
        Ok(self)
    }

    /// Has the file saved by another user than its creator.
    pub fn set_user(&mut self, user: User) -> &mut Writer {
        self.client = self.client.as_user(user);
        self
    }

    /// Sets the permission bits, which are otherwise `0o644`.
    pub fn set_mode(&mut self, mode: u16) -> &mut Writer {
        self.mode = mode;
        self
    }

    /// Says whether to replace a file of the same name. Otherwise that is [`No::Exists`].
    pub fn set_replace(&mut self, replace: bool) -> &mut Writer {
        self.replace = replace;
        self
    }

    /// Sets attributes that are changed in the same step as the save.
    pub fn set_change(&mut self, change: Change) -> &mut Writer {
        self.change = change;
        self
    }

    /// Appends `bytes`, which are stored in the background. After an error, or if the future is
    /// dropped, the file can no longer be saved. Pieces of 4 MiB are never copied.
    pub async fn write(&mut self, bytes: impl Into<Bytes>) -> Result<()> {
        self.upload.write(bytes.into()).await
    }

    /// Saves the file. Once this succeeds the file is durable, and visible in the whole region.
    pub async fn close(mut self) -> Result<Timed<FileId>> {
        let contents = self.upload.finish().await?;
        self.save(contents).await.inspect(|_| self.upload.report_leftovers())
    }

    async fn save(&self, contents: NewContents) -> Result<Timed<FileId>> {
        let Writer { id, key, mode, change, .. } = *self;
        let file = NewFile { id, key: Some(key), mode, change, contents };
        let save = |at| Op::Save { at, file: file.clone(), replace: self.replace };
        let time = self.client.write_file_at(&self.path, No::IsDirectory, save).await?;
        Ok(Timed { time, value: self.id })
    }
}
