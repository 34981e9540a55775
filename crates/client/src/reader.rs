//! Reading files. An open file keeps its bytes whatever happens to its name.

use bytes::{Bytes, BytesMut};
use tidewater_protocol::read::{FileStat, Found, Listed};
use tidewater_protocol::{Access, Contents, Entry, Failure, No, Time, Timed};

use crate::path::Path;
use crate::read::LastLink;
use crate::{AsPath, Client, Error, Result, Stat};

/// The most bytes that one [`Reader::read`] returns.
const CHUNK_BYTES: usize = 8 << 20;

/// An open file.
pub struct Reader {
    file: FileStat,
    opened: Time,
    body: Body,
    position: u64,
}

enum Body {
    Inline(Bytes),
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
            Contents::Inline { .. } => {
                let damage = format!("file {} does not match its checksum", file.id);
                return Err(Error::RetryLater(Failure::Malformed(damage)));
            }
            Contents::Stored(_) => return Err(Error::No(No::TooLarge, opened)),
            Contents::Symlink(_) | Contents::Special(_) => {
                return Err(Error::No(No::Invalid, opened));
            }
        };
        Ok(Reader { file, opened, body, position: 0 })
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
        let start = offset.min(self.file.size);
        let end = start.saturating_add(len as u64).min(self.file.size);
        match &self.body {
            Body::Inline(bytes) => Ok(bytes.slice(start as usize..end as usize)),
        }
    }

    /// Reads the next stretch of the file, or nothing at its end.
    pub async fn read(&mut self) -> Result<Option<Bytes>> {
        let bytes = self.read_at(self.position, CHUNK_BYTES).await?;
        self.position += bytes.len() as u64;
        Ok(Some(bytes).filter(|bytes| !bytes.is_empty()))
    }

    /// Reads all that [`Reader::read`] has not returned yet.
    pub async fn read_to_end(&mut self) -> Result<Bytes> {
        let mut whole = BytesMut::new();
        while let Some(bytes) = self.read().await? {
            if whole.is_empty() && self.position == self.file.size {
                return Ok(bytes);
            }
            whole.extend_from_slice(&bytes);
        }
        Ok(whole.freeze())
    }
}
