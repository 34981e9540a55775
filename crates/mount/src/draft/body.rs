//! A draft's bytes: the start of a saved version, which stays in the cluster, and then the spool.
//!
//! So opening a file copies nothing, and neither does appending to it. The first write into the saved part of a small
//! file copies that part to the spool. That of a large one only makes the spool begin at offset 0, with gaps. The
//! `backing` says where the bytes of its gaps are.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use rangemap::{RangeMap, RangeSet};
use tidewater_client::contents::zeros;
use tidewater_client::{
    Client, FileId, Found, FsError, Part, Pin, Reader, Time, Timed, User, Version,
};
use tidewater_protocol::{Access, Entry};
use tokio::sync::OnceCell;

use super::backing::{Backing, Backings, Lacking};
use super::held::{common, range_of};
use super::spool::{Room, Spool};
use crate::error::{Error, Result};
use crate::inodes::Place;

/// How much is copied at a time. The client does not copy pieces of this size.
pub const PIECE_BYTES: u64 = 4 << 20;

/// A shorter file is rewritten whole. It fits in memory, and its readers then need only one span.
pub const MIN_PATCHED_BYTES: u64 = 4 << 20;

/// A saved version, and where and when it was seen. It is opened only if its bytes are needed.
pub struct Base {
    pub version: Version,
    place: Place,
    time: Time,
    /// Its entry. A save does not return that.
    found: OnceCell<Timed<Found>>,
    reader: OnceCell<Reader>,
    /// Keeps its bytes until they are opened. That takes the id in its entry, since the version's is redacted.
    pin: OnceLock<(FileId, Pin)>,
}

pub struct Body {
    /// Has the opener's rights. The base may be a file that another created after the open was checked.
    client: Client,
    /// Reads the present base instead: see [`Body::read_base_as`].
    proxy: Option<Client>,
    room: Arc<Room>,
    base: Option<Arc<Base>>,
    /// How many of the base's bytes come before the spool.
    pub kept: u64,
    pub spool: Spool,
    pub backing: Backings,
    /// Whether saved bytes have been copied to be written over. That tends to happen again, so the spool is then
    /// kept from one save to the next.
    is_updated_in_place: bool,
    /// Whether the spool has saved bytes that were read with the rights of a proxy.
    pub is_copied_by_proxy: bool,
    /// Whether the base is another file, of which this is a copy.
    is_copy: bool,
}

/// A read that has yet to get the bytes that are in the cluster.
pub struct Fetch {
    client: Client,
    base: Option<Arc<Base>>,
    parts: Vec<Stretch>,
}

enum Stretch {
    Local(Bytes),
    Remote(Range<u64>, Backing),
}

impl Fetch {
    pub async fn finish(&self) -> Result<Bytes> {
        let mut all = self.stretches().await?;
        Ok(if all.len() == 1 { all.remove(0) } else { all.concat().into() })
    }

    async fn stretches(&self) -> Result<Vec<Bytes>> {
        let mut all = Vec::new();
        for part in &self.parts {
            self.read(part, &mut all).await?;
        }
        Ok(all)
    }

    async fn read(&self, part: &Stretch, all: &mut Vec<Bytes>) -> Result<()> {
        let mut take = |stretch| all.push(stretch);
        match part {
            Stretch::Local(bytes) => take(bytes.clone()),
            Stretch::Remote(Range { start, end }, Backing::Base) => {
                let base = self.base.as_ref().expect("bytes are kept only of a base");
                let reader = base.reader.get_or_try_init(|| base.open(&self.client)).await?;
                reader
                    .read_with(*start, (end - start) as usize, take)
                    .await
                    .map_err(Error::of_base)?;
            }
            Stretch::Remote(Range { start, end }, Backing::Sent(from, spans)) => {
                match Box::pin(spans.read(&self.client, start - from..end - from, take)).await {
                    Err(error) if error.is(FsError::Fenced) => return Err(Error::GONE),
                    read => read?,
                }
            }
        }
        Ok(())
    }
}

impl Body {
    pub fn new(client: Client, room: Arc<Room>) -> Body {
        let (spool, backing) = (Spool::new(room.clone()), Backings::new());
        let (proxy, base, kept, is_updated_in_place, is_copied_by_proxy) = Default::default();
        Body {
            client,
            proxy,
            room,
            base,
            kept,
            spool,
            backing,
            is_updated_in_place,
            is_copied_by_proxy,
            is_copy: false,
        }
    }

    /// Makes it the whole of `base`, or empty.
    pub fn reset(&mut self, base: Option<Base>) {
        base.iter().for_each(|base| base.pin_if_found(&self.client));
        let empty = Body::new(self.client.clone(), self.room.clone());
        let kept = base.as_ref().map_or(0, |it| it.version.size);
        self.replace(Body { kept, base: base.map(Arc::new), ..empty });
    }

    pub fn replace(&mut self, new: Body) {
        let old = std::mem::replace(self, new);
        self.spool.succeed(old.spool);
    }

    /// Makes it an empty copy of `original`.
    pub fn begin_copy(&mut self, original: Base) {
        self.reset(Some(original));
        (self.kept, self.is_copy) = (0, true);
    }

    /// The version of which it is a copy, if any.
    pub fn original(&self) -> Option<Version> {
        self.base.as_ref().filter(|_| self.is_copy).map(|it| it.version)
    }

    /// Puts that `range` of the original on its end.
    pub fn keep_of_original(&mut self, range: Range<u64>) {
        assert!(self.is_copy && self.kept == 0, "a copy's spool has the offsets of its original");
        self.spool.extend_to(range.end);
        self.backing.insert(range, Backing::Base);
    }

    /// Whether it is to keep its spool once all of that has been saved as a file of that `size`.
    pub fn stays_local(&self, size: u64) -> bool {
        self.is_updated_in_place && self.backing.is_empty() && !self.is_patched(size)
    }

    /// Whether a saved file of that `size` is changed without storing it all again.
    pub fn is_patched(&self, size: u64) -> bool {
        size >= MIN_PATCHED_BYTES && self.proxy.is_none() && !self.is_copied_by_proxy
    }

    /// The ranges beyond the first `kept` bytes that only the cluster has.
    fn unspooled(&self) -> Backings {
        let mut backing = self.backing.clone();
        if !backing.is_empty() {
            self.spooled().for_each(|range| backing.remove(range));
        }
        backing
    }

    fn spooled(&self) -> impl Iterator<Item = Range<u64>> + use<> {
        let kept = self.kept;
        self.spool.ranges().into_iter().map(move |it| kept + it.start..kept + it.end)
    }

    /// What a note must say for another mount to make this body of its spool.
    pub fn lacking(&self) -> Lacking {
        let base = self.base_seen().map(|(version, at, time)| (version, (at.dir, at.name), time));
        Lacking::new(base, self.unspooled().into_iter())
    }

    /// Takes a `spool` that was left with a note. Beyond `size`, its file may have bytes that were written later.
    pub fn take_up(&mut self, spool: Spool, size: u64, lacking: &Lacking) {
        if let Some(((version, (dir, name), time), _)) = lacking.base.clone() {
            self.base = Some(Base::saved(version, Place { dir, name }, time).into());
        }
        (self.spool, self.backing) = (spool, lacking.backings());
        self.spool.forget(size - self.kept..u64::MAX);
        for (range, _) in self.backing.iter() {
            self.spool.forget(range.start - self.kept..range.end - self.kept);
        }
    }

    /// When the oldest upload began that has stored any of its bytes, and the range in which all such bytes lie.
    pub fn uploaded(&self) -> Option<(Time, Range<u64>)> {
        let sent = |(range, backing): (&Range<u64>, &Backing)| match backing {
            Backing::Sent(_, spans) => Some((spans.file().born(), range.clone())),
            Backing::Base => None,
        };
        self.backing.iter().filter_map(sent).reduce(|a, b| (a.0.min(b.0), a.1.start..b.1.end))
    }

    /// Has the spool keep its copies of what has been uploaded, since the cluster is about to erase that.
    pub fn rely_on_copies(&mut self) {
        for range in self.spooled() {
            self.spool.keep_copy(self.in_spool(range.start)..self.in_spool(range.end));
            self.backing.remove(range);
        }
    }

    pub fn needs_base(&self) -> bool {
        self.kept > 0 || self.backing.iter().any(|(_, it)| *it == Backing::Base)
    }

    /// The version with which a rewrite may share bytes.
    pub fn base_to_share(&self) -> Option<Version> {
        let version = self.base.as_ref().map(|it| it.version);
        version.filter(|it| {
            (it.size >= MIN_PATCHED_BYTES || self.is_copy)
                && self.proxy.is_none()
                && self.needs_base()
        })
    }

    /// The entry of that version, if the opener may read it.
    pub async fn base_entry(&self) -> Result<&Timed<Found>> {
        self.base.as_ref().ok_or(Error::GONE)?.readable_entry(&self.client).await
    }

    /// What a rewrite of `size` bytes is made of, and whether it `shares` any with the base.
    pub fn parts(&self, size: u64, shares: bool) -> RangeMap<u64, Part> {
        let kept = if shares { Part::Kept } else { Part::New };
        let hole = if size >= MIN_PATCHED_BYTES { Part::Hole } else { Part::New };
        let part = |it: &Backing| if *it == Backing::Base { kept } else { Part::New };
        let backed = self.backing.iter().map(|(range, it)| (range.clone(), part(it)));
        let spooled = self.spooled().map(|range| (range, Part::New));
        let layers =
            [(0..size, hole), (0..self.kept, kept)].into_iter().chain(backed).chain(spooled);
        let within = layers.map(|(range, part)| (common(&range, &(0..size)), part));
        within.filter(|(range, _)| !range.is_empty()).collect()
    }

    pub fn base(&self) -> Option<Arc<Base>> {
        self.base.clone()
    }

    pub fn pinned_id(&self) -> Option<FileId> {
        Some(self.base.as_ref()?.pin.get()?.0)
    }

    /// Its base, and where and when that was seen.
    pub fn base_seen(&self) -> Option<(Version, Place, Time)> {
        self.base.as_ref().map(|it| (it.version, it.place.clone(), it.time))
    }

    /// Has its present base read with the rights of `proxy`.
    pub fn read_base_as(&mut self, proxy: &Client) {
        if let Some(base) = self.base.as_mut().filter(|_| self.proxy.is_none()) {
            // The entry that the opener was given is redacted.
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

    /// The same, without joining the pieces in which it has them.
    pub async fn stretches(&self, range: Range<u64>) -> Result<Vec<Bytes>> {
        self.begin_read(range.start, range.end - range.start).await?.stretches().await
    }

    /// Reads what is local of those bytes. The rest never changes, so it can be fetched while the body does.
    pub async fn begin_read(&self, offset: u64, len: u64) -> Result<Fetch> {
        let (kept, end, mut parts) = (self.kept, offset + len, Vec::new());
        let mut reached = kept.clamp(offset, end);
        parts.extend((offset < reached).then_some(Stretch::Remote(offset..reached, Backing::Base)));
        if reached < end {
            for (at, bytes) in self.spool.read(reached - kept..end - kept).await? {
                self.fill_gap(reached..kept + at, &mut parts);
                reached = range_of(kept + at, &bytes).end;
                parts.push(Stretch::Local(bytes));
            }
            self.fill_gap(reached..end, &mut parts);
        }
        Ok(Fetch { client: self.base_client(), base: self.base.clone(), parts })
    }

    fn fill_gap(&self, gap: Range<u64>, parts: &mut Vec<Stretch>) {
        let mut reached = gap.start;
        for (range, backing) in self.backing.overlapping(&gap).filter(|_| !gap.is_empty()) {
            let range = common(range, &gap);
            parts.extend(zeros(range.start - reached).map(Stretch::Local));
            reached = range.end;
            parts.push(Stretch::Remote(range, backing.clone()));
        }
        parts.extend(zeros(gap.end - reached).map(Stretch::Local));
    }

    /// The same for the bytes of a version that is not its base.
    pub fn fetch_from(&self, version: Arc<Base>, offset: u64, len: u64) -> Fetch {
        let part = (len > 0).then_some(Stretch::Remote(offset..offset + len, Backing::Base));
        Fetch { client: self.client.clone(), base: Some(version), parts: Vec::from_iter(part) }
    }

    /// Finds the base's entry, if that is yet to be done. Once the file has been moved and the retention has passed,
    /// nothing leads there.
    pub fn find_base(&self) -> Option<impl Future<Output = ()> + use<>> {
        let base = self.base.clone().filter(|it| !it.found.initialized() && self.needs_base())?;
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

    /// Lets any of its `size` bytes be written over, and leaves the saved ones in the cluster.
    pub async fn overlay(&mut self, size: u64) -> Result<()> {
        let (mut spool, uid) = (Spool::new(self.room.clone()), self.client.user().uid);
        self.spool.settle_copies(0).await;
        for Range { start, end } in self.spool.ranges_worth_copying() {
            for start in (start..end).step_by(PIECE_BYTES as usize) {
                for (at, bytes) in self.spool.read(start..end.min(start + PIECE_BYTES)).await? {
                    spool.write(uid, self.kept + at, bytes).await?;
                }
            }
        }
        spool.extend_to(size);
        self.backing.insert(0..std::mem::take(&mut self.kept), Backing::Base);
        let old = std::mem::replace(&mut self.spool, spool);
        self.spool.succeed(old);
        Ok(())
    }

    pub async fn write(&mut self, offset: u64, bytes: Bytes) -> Result<()> {
        let range = range_of(offset, &bytes);
        self.spool.write(self.client.user().uid, self.in_spool(offset), bytes).await?;
        self.note_written(range);
        Ok(())
    }

    /// Writes bytes that are soon to be sent. They wait for memory with that `timeout`, and evict nothing.
    pub async fn write_to_send(
        &mut self,
        offset: u64,
        bytes: Bytes,
        timeout: Duration,
    ) -> Result<()> {
        let range = range_of(offset, &bytes);
        self.spool.try_to_write(self.in_spool(offset), bytes, Some(timeout)).await?;
        self.note_written(range);
        Ok(())
    }

    fn note_written(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.backing.remove(range);
        }
    }

    fn in_spool(&self, offset: u64) -> u64 {
        offset.checked_sub(self.kept).expect("the spool begins before any byte that is written")
    }

    /// Notes that an upload has stored a `range` as it is now, so that the spool can let go of it.
    pub async fn release(&mut self, range: Range<u64>, sent: Backing) {
        let resent = self.backing.overlapping(&range).filter(|(_, it)| **it != Backing::Base);
        let own: RangeSet<_> = resent.map(|(it, _)| it.clone()).chain(self.spooled()).collect();
        for range in own.overlapping(&range).map(|it| common(it, &range)) {
            self.backing.insert(range.clone(), sent.clone());
            self.spool.release(self.in_spool(range.start)..self.in_spool(range.end)).await;
        }
    }

    pub async fn resize(&mut self, size: u64) -> Result<()> {
        self.kept = self.kept.min(size);
        self.spool.resize(size - self.kept).await?;
        self.backing.remove(size..u64::MAX);
        Ok(())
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
            // An original in a snapshot stays where it is.
            Err(error) if error.is(FsError::ReadOnly) => Ok(client.lookup((*dir, name)).await?),
            Err(tidewater_client::Error::FsError(..)) => Err(Error::GONE),
            located => Ok(located?.found),
        };
        found.get_or_try_init(locate).await.inspect(|_| self.pin_if_found(client))
    }

    pub fn pin(&self, client: &Client, id: FileId) {
        if self.version.size > 0 {
            self.pin.get_or_init(|| (id, client.pin(id, self.time)));
        }
    }

    /// Keeps a pin that was taken beforehand, if it is of this version.
    pub fn take_over(&self, pin: (FileId, Pin)) {
        if self.version.size > 0 && pin.0.is_like(self.version.id) {
            _ = self.pin.set(pin);
        }
    }

    pub fn pin_if_found(&self, client: &Client) {
        if let Some(Entry::File(file)) = self.found.get().map(|found| &found.value.entry) {
            self.pin(client, file.id);
        }
    }

    async fn readable_entry(&self, client: &Client) -> Result<&Timed<Found>> {
        let (found, user) = (self.entry(client).await?, client.user());
        match &found.value.entry {
            Entry::File(file) if file.size() >= self.version.size => {
                may_read(user, file.access).then_some(found).ok_or(FsError::AccessDenied.into())
            }
            _ => Err(Error::GONE),
        }
    }

    async fn open(&self, client: &Client) -> Result<Reader> {
        client.open_found(self.readable_entry(client).await?.clone()).await.map_err(Error::of_base)
    }
}
