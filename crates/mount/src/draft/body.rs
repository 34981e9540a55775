//! A draft's bytes: the start of a saved version, which stays in the cluster, and then the spool.
//!
//! So opening a file copies nothing, and neither does appending to it. The first write into the saved
//! part copies that part to the spool.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use tidewater_client::{Client, FileId, Found, FsError, Pin, Reader, Time, Timed, User, Version};
use tidewater_protocol::{Access, Entry};
use tokio::sync::OnceCell;

use super::spool::{Room, Spool};
use crate::error::{Error, Result};
use crate::inodes::Place;

/// How much is copied at a time. The client does not copy pieces of this size.
pub const PIECE_BYTES: u64 = 4 << 20;

/// A saved version, and where and when it was seen. It is opened only if its bytes are needed.
pub struct Base {
    pub version: Version,
    place: Place,
    time: Time,
    /// Its entry. A save does not return that.
    found: OnceCell<Timed<Found>>,
    reader: OnceCell<Reader>,
    /// Keeps its bytes until they are opened. That takes the id in its entry, since the version's is veiled.
    pin: OnceLock<Pin>,
}

pub struct Body {
    /// Has the opener's rights. The base may be a file that another created after the open was checked.
    client: Client,
    /// Reads the present base instead: see [`Body::read_base_as`].
    proxy: Option<Client>,
    room: Arc<Room>,
    base: Option<Arc<Base>>,
    /// How many of the base's bytes are in use. The spool has all the others.
    pub kept: u64,
    pub spool: Spool,
    /// Whether saved bytes have been written over. That tends to happen again, so the spool is then
    /// kept from one save to the next.
    pub is_updated_in_place: bool,
    /// Whether the spool has saved bytes that were read with the rights of a proxy.
    pub is_copied_by_proxy: bool,
}

/// A read that has yet to get its saved bytes.
pub struct Fetch {
    client: Client,
    base: Option<Arc<Base>>,
    offset: u64,
    saved_len: u64,
    spooled: Bytes,
}

impl Fetch {
    pub async fn finish(&self) -> Result<Bytes> {
        let spooled = self.spooled.clone();
        if self.saved_len == 0 {
            return Ok(spooled);
        }
        let base = self.base.as_ref().expect("bytes are kept only of a base");
        let reader = base.reader.get_or_try_init(|| base.open(&self.client)).await?;
        let saved = reader.read_at(self.offset, self.saved_len as usize).await?;
        Ok(if spooled.is_empty() { saved } else { [saved, spooled].concat().into() })
    }
}

impl Body {
    pub fn new(client: Client, room: Arc<Room>) -> Body {
        let spool = Spool::new(room.clone());
        let (proxy, base, kept, is_updated_in_place, is_copied_by_proxy) = Default::default();
        Body { client, proxy, room, base, kept, spool, is_updated_in_place, is_copied_by_proxy }
    }

    /// Makes it the whole of `base`, or empty.
    pub fn reset(&mut self, base: Option<Base>) {
        base.iter().for_each(|base| base.pin_if_found(&self.client));
        (self.kept, self.is_updated_in_place) =
            (base.as_ref().map_or(0, |it| it.version.size), false);
        (self.base, self.spool) = (base.map(Arc::new), Spool::new(self.room.clone()));
        (self.proxy, self.is_copied_by_proxy) = (None, false);
    }

    /// Its base, and where and when that was seen.
    pub fn base_seen(&self) -> Option<(Version, Place, Time)> {
        self.base.as_ref().map(|it| (it.version, it.place.clone(), it.time))
    }

    /// Has its present base read with the rights of `proxy`.
    pub fn read_base_as(&mut self, proxy: &Client) {
        if let Some(base) = self.base.as_mut().filter(|_| self.proxy.is_none()) {
            // The entry that the opener was given is veiled.
            *base = Base::saved(base.version, base.place.clone(), base.time).into();
            self.proxy = Some(proxy.clone());
        }
    }

    fn base_client(&self) -> Client {
        self.proxy.as_ref().unwrap_or(&self.client).clone()
    }

    /// Reads exactly `len` bytes.
    pub async fn read(&self, offset: u64, len: u64) -> Result<Bytes> {
        self.begin_read(offset, len).await?.finish().await
    }

    /// Reads what is local of those bytes. The rest never changes, so it can be fetched while the body does.
    pub async fn begin_read(&self, offset: u64, len: u64) -> Result<Fetch> {
        let saved_len = self.kept.saturating_sub(offset).min(len);
        let spooled_from = (offset + saved_len).saturating_sub(self.kept);
        let spooled = self.spool.read(spooled_from, (len - saved_len) as usize).await?;
        Ok(Fetch {
            client: self.base_client(),
            base: self.base.clone(),
            offset,
            saved_len,
            spooled,
        })
    }

    /// The same for the bytes of a version that is not its base.
    pub fn fetch_from(&self, version: Arc<Base>, offset: u64, saved_len: u64) -> Fetch {
        let (client, spooled) = (self.client.clone(), Bytes::new());
        Fetch { client, base: Some(version), offset, saved_len, spooled }
    }

    /// Finds the base's entry, if that is yet to be done. Once the file has been moved and the retention has passed,
    /// nothing leads there.
    pub fn find_base(&self) -> Option<impl Future<Output = ()> + use<>> {
        let base = self.base.clone().filter(|it| self.kept > 0 && !it.found.initialized())?;
        let client = self.base_client();
        Some(async move { _ = base.entry(&client).await })
    }

    /// A copy of all `size` bytes that no longer needs the base.
    pub async fn copy(&self, size: u64) -> Result<Body> {
        let mut copy = Body::new(self.client.clone(), self.room.clone());
        for offset in (0..size).step_by(PIECE_BYTES as usize) {
            copy.write(offset, self.read(offset, PIECE_BYTES.min(size - offset)).await?).await?;
        }
        let is_copied_by_proxy = self.proxy.is_some() || self.is_copied_by_proxy;
        Ok(Body { is_updated_in_place: true, is_copied_by_proxy, ..copy })
    }

    pub async fn write(&mut self, offset: u64, bytes: Bytes) -> Result<()> {
        assert!(offset >= self.kept, "saved bytes are copied before they are written over");
        Ok(self.spool.write(self.client.user().uid, offset - self.kept, bytes).await?)
    }

    pub async fn resize(&mut self, size: u64) -> Result<()> {
        self.kept = self.kept.min(size);
        Ok(self.spool.resize(size - self.kept).await?)
    }
}

/// An owner could change the permissions.
pub fn may_read(user: &User, access: Access) -> bool {
    access.is_owned_by(user) || access.allows(user, Access::READ)
}

impl Base {
    pub fn saved(version: Version, place: Place, time: Time) -> Base {
        Base {
            version,
            place,
            time,
            found: OnceCell::new(),
            reader: OnceCell::new(),
            pin: OnceLock::new(),
        }
    }

    pub fn found(version: Version, place: Place, found: Timed<Found>) -> Base {
        Base {
            version,
            place,
            time: found.time,
            found: found.into(),
            reader: OnceCell::new(),
            pin: OnceLock::new(),
        }
    }

    /// Wherever the version has gone, the history leads there for as long as the retention lasts.
    async fn entry(&self, client: &Client) -> Result<&Timed<Found>> {
        let Base {
            version: Version { inode, id, .. },
            place: Place { dir, name },
            time,
            found,
            ..
        } = self;
        let locate = async || match client.locate((*dir, name), *time, *inode, Some(*id)).await {
            Err(tidewater_client::Error::FsError(..)) => Err(Error::GONE),
            located => Ok(located?.found),
        };
        found.get_or_try_init(locate).await.inspect(|_| self.pin_if_found(client))
    }

    pub fn pin(&self, client: &Client, id: FileId) {
        if self.version.size > 0 {
            self.pin.get_or_init(|| client.pin(id, self.time));
        }
    }

    pub fn pin_if_found(&self, client: &Client) {
        if let Some(Entry::File(file)) = self.found.get().map(|found| &found.value.entry) {
            self.pin(client, file.id);
        }
    }

    async fn open(&self, client: &Client) -> Result<Reader> {
        let (found, user) = (self.entry(client).await?, client.user());
        match &found.value.entry {
            Entry::File(file) if file.size() >= self.version.size => {
                if !may_read(user, file.access) {
                    return Err(FsError::AccessDenied.into());
                }
                Ok(client.open_found(found.clone()).await?)
            }
            _ => Err(Error::GONE),
        }
    }
}
