//! A draft's bytes: the start of a saved version, which stays in the cluster, and then the spool.
//!
//! So opening a file copies nothing, and neither does appending to it. The first write into the saved
//! part copies that part to the spool.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_client::{Client, Found, No, Reader, Time, Timed, Version};
use tidewater_protocol::{Access, Entry, File};
use tokio::sync::OnceCell;

use super::spool::{Room, Spool};
use crate::error::Result;
use crate::inodes::{Place, stat_of_found};

/// How much is copied at a time. The client does not copy pieces of this size.
pub const PIECE_BYTES: u64 = 4 << 20;

/// A saved version. It is opened only if its bytes are needed.
pub enum Base {
    Found(Box<Timed<Found>>),
    /// One that the draft has saved. A save does not return the entry.
    Saved {
        version: Version,
        place: Place,
        time: Time,
        /// Where this mount has moved the file since, though perhaps as a later version.
        moved_to: Option<Place>,
    },
}

pub struct Body {
    /// Has the opener's rights. The base may be a file that another created after the open was checked.
    client: Client,
    room: Arc<Room>,
    base: Option<(Base, OnceCell<Reader>)>,
    /// How many of the base's bytes are in use. The spool has all the others.
    pub kept: u64,
    pub spool: Spool,
    /// Whether saved bytes have been written over. That tends to happen again, so the spool is then
    /// kept from one save to the next.
    pub is_updated_in_place: bool,
}

impl Body {
    pub fn new(client: Client, room: Arc<Room>) -> Body {
        let spool = Spool::new(room.clone());
        Body { client, room, base: None, kept: 0, spool, is_updated_in_place: false }
    }

    /// Makes it the whole of `base`, or empty.
    pub fn reset(&mut self, base: Option<Base>) {
        (self.kept, self.is_updated_in_place) = (base.as_ref().map_or(0, Base::size), false);
        (self.base, self.spool) =
            (base.map(|it| (it, OnceCell::new())), Spool::new(self.room.clone()));
    }

    /// Notes that this mount has moved the file.
    pub fn move_to(&mut self, new: &Place) {
        if let Some((Base::Saved { moved_to, .. }, _)) = &mut self.base {
            *moved_to = Some(new.clone());
        }
    }

    /// Reads exactly `len` bytes.
    pub async fn read(&self, offset: u64, len: u64) -> Result<Bytes> {
        let saved_len = self.kept.saturating_sub(offset).min(len);
        let spooled_from = (offset + saved_len).saturating_sub(self.kept);
        let spooled = self.spool.read(spooled_from, (len - saved_len) as usize).await?;
        if saved_len == 0 {
            return Ok(spooled);
        }
        let (base, reader) = self.base.as_ref().expect("bytes are kept only of a base");
        let reader = reader.get_or_try_init(|| base.open(&self.client)).await?;
        let saved = reader.read_at(offset, saved_len as usize).await?;
        Ok(if spooled.is_empty() { saved } else { [saved, spooled].concat().into() })
    }

    /// A copy of all `size` bytes that no longer needs the base.
    pub async fn copy(&self, size: u64) -> Result<Body> {
        let mut copy = Body::new(self.client.clone(), self.room.clone());
        for offset in (0..size).step_by(PIECE_BYTES as usize) {
            copy.write(offset, self.read(offset, PIECE_BYTES.min(size - offset)).await?).await?;
        }
        Ok(Body { is_updated_in_place: true, ..copy })
    }

    pub async fn write(&mut self, offset: u64, bytes: Bytes) -> Result<()> {
        assert!(offset >= self.kept, "saved bytes are copied before they are written over");
        Ok(self.spool.write(offset - self.kept, bytes).await?)
    }

    pub async fn resize(&mut self, size: u64) -> Result<()> {
        self.kept = self.kept.min(size);
        Ok(self.spool.resize(size - self.kept).await?)
    }
}

impl Base {
    fn size(&self) -> u64 {
        match self {
            Base::Found(found) => stat_of_found(found).size,
            Base::Saved { version, .. } => version.size,
        }
    }

    async fn open(&self, client: &Client) -> Result<Reader> {
        let found = match self {
            Base::Found(found) => Timed::clone(found),
            Base::Saved { version, place, time, moved_to } => {
                let from = async |Place { dir, name }: &Place| {
                    client.locate((*dir, name), *time, version.inode, Some(version.id)).await
                };
                match (from(place).await, moved_to) {
                    // The move has been pruned from the history.
                    (Err(tidewater_client::Error::No(..)), Some(place)) => from(place).await?.found,
                    (located, _) => located?.found,
                }
            }
        };
        if let Entry::File(File { access, .. }) = &found.value.entry
            && !access.is_owned_by(client.user())
            && !access.allows(client.user(), Access::READ)
        {
            return Err(No::AccessDenied.into());
        }
        Ok(client.open_found(found).await?)
    }
}
