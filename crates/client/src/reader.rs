//! Reading files. An open file keeps its bytes whatever happens to its name.

use bytes::Bytes;
use tidewater_protocol::read::{FileStat, Found, GetLayout, Listed};
use tidewater_protocol::{Access, Contents, Entry, FileId, Layout, No, Stored, Time, Timed};

use crate::contents::{Download, append, mismatch};
use crate::path::Path;
use crate::read::LastLink;
use crate::{AsPath, Client, Error, Result, Stat};

/// An open file.
pub struct Reader {
    file: FileStat,
    opened: Time,
    body: Body,
    position: u64,
}

enum Body {
    Inline(Bytes),
    Stored(Download),
}

impl Client {
    /// Opens the file that `path` leads to.
    pub async fn open(&self, path: impl AsPath) -> Result<Reader> {
        let found = self.find(&Path::new(path)?, LastLink::Follow).await?;
        if let Entry::File(file) = &found.value.entry
            && !file.access.allows(self.user(), Access::READ)
        {
            return Err(Error::No(No::AccessDenied, found.time));
        }
        self.open_found(found).await
    }

    /// Opens a file that [`Client::lookup`] found. Checking its permissions is up to the caller.
    pub async fn open_found(&self, found: Timed<Found>) -> Result<Reader> {
        let opened = found.time;
        let (Listed::File(file), Entry::File(entry)) =
            (Listed::from(&found.value), found.value.entry)
        else {
            return Err(Error::No(No::IsDirectory, opened));
        };
        let body = match entry.contents {
            Contents::Inline { bytes, crc } if crc_fast::crc32_iscsi(&bytes) == crc => {
                Body::Inline(bytes)
            }
            Contents::Inline { .. } => return Err(mismatch(file.id)),
            Contents::Stored(Stored { size, layout }) => {
                let layout = match layout {
                    Some(layout) => layout,
                    None => self.layout(file.id, opened).await?,
                };
                Body::Stored(Download::new(self.clone(), file.id, layout, size)?)
            }
            Contents::Symlink(_) | Contents::Special(_) => {
                return Err(Error::No(No::Invalid, opened));
            }
        };
        Ok(Reader { file, opened, body, position: 0 })
    }

    /// The layout of a file that was found at the time `seen`, from its record.
    pub async fn layout(&self, file: FileId, seen: Time) -> Result<Layout> {
        let layout = self.call_replica(file.home().into(), &GetLayout { file, seen }).await?;
        layout.map_err(|no| Error::No(no, seen))
    }

    /// The whole contents of the file that `path` leads to.
    pub async fn get(&self, path: impl AsPath) -> Result<Bytes> {
        self.open(path).await?.read_to_end().await
    }
}

impl Reader {
    /// The file's attributes when it was opened.
    pub fn stat(&self) -> Stat {
        Stat::of_file(self.file, self.opened)
    }

    /// Reads `len` bytes from `offset` on. It returns fewer only at the end of the file.
    pub async fn read_at(&self, offset: u64, len: usize) -> Result<Bytes> {
        let (mut all, len) = (Bytes::new(), self.file.size.saturating_sub(offset).min(len as u64));
        self.read_with(offset, len as usize, |stretch| append(&mut all, stretch, len as usize))
            .await?;
        Ok(all)
    }

    /// Like [`Reader::read_at`], but gives the stretches to `take` in order, and joins none of them.
    pub async fn read_with(
        &self,
        offset: u64,
        len: usize,
        mut take: impl FnMut(Bytes),
    ) -> Result<()> {
        let start = offset.min(self.file.size);
        let end = start.saturating_add(len as u64).min(self.file.size);
        match &self.body {
            Body::Inline(bytes) => take(bytes.slice(start as usize..end as usize)),
            Body::Stored(download) => download.read_at(start..end, take).await?,
        }
        Ok(())
    }

    /// Reads the next stretch of the file, or nothing at its end. This is the fastest way through a
    /// whole file, and checks it against the checksum that its writer took.
    pub async fn read(&mut self) -> Result<Option<Bytes>> {
        let bytes = match &mut self.body {
            _ if self.position == self.file.size => return Ok(None),
            Body::Inline(bytes) => bytes.clone(),
            Body::Stored(download) => download.read_on(self.position).await?,
        };
        self.position += bytes.len() as u64;
        Ok(Some(bytes))
    }

    /// Reads all that [`Reader::read`] has not returned yet.
    pub async fn read_to_end(&mut self) -> Result<Bytes> {
        let (mut whole, len) = (Bytes::new(), (self.file.size - self.position) as usize);
        while let Some(bytes) = self.read().await? {
            append(&mut whole, bytes, len);
        }
        Ok(whole)
    }
}
