//! Giving new ids to the bytes that were stored before format level 2.
//!
//! Releases before the salt showed a plain hash of a file's id to whoever could list the file. With no
//! [token](tidewater_protocol::token) such an id opens no bytes, but storage nodes still confirm a guess at a whole span.
//! No row says which ids those were, so every id from before the upgrade counts.

use std::ops::Range;

use tidewater_protocol::read::Found;
use tidewater_protocol::{
    DIGESTS_XATTR, Entry, Extent, File, FileId, FsError, InodeNumber, Kind, RpcError, Time, Timed,
};

use crate::join::{PIECE_BYTES, extents_of};
use crate::{AsPath, Change, Client, Error, Onto, Part, Result, SetTime};

/// A joined file's pieces come before its appends, and are fewer than this.
const MAX_EXTENTS: usize = 16_384;

/// Finds and rewrites the files of an upgraded cluster whose bytes have old ids.
pub struct OldIds<'a> {
    client: &'a Client,
    upgraded_at: Time,
}

/// What became of a file that was to get new ids.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Renewal {
    /// It has no old id, or has gone.
    Needless,
    /// It was rewritten.
    Done,
    /// It was left alone, since the S3 gateway would take the rewrite for other bytes, and drop the object's metadata.
    IsObject,
}

impl<'a> OldIds<'a> {
    /// There are none in a cluster that was founded at level 2.
    pub fn of(client: &'a Client) -> Result<Option<OldIds<'a>>> {
        match client.map().upgraded_at.map(|it| *it) {
            Some(Time::MAX) => Err(Error::RetryLater(RpcError::Behind)),
            time => Ok(time.map(|upgraded_at| OldIds { client, upgraded_at })),
        }
    }

    /// Whether an old id may open any bytes of what was `found`. A slice hides its record's id, so all but the file's own count.
    pub async fn are_in(&self, found: &Timed<Found>) -> Result<bool> {
        let Entry::File(file) = &found.value.entry else { return Ok(false) };
        if file.contents.kind() != Kind::File || file.records().next().is_none() {
            return Ok(false);
        }
        let is_old = |id: FileId| id.born() <= self.upgraded_at;
        if is_old(file.id) || file.inode().number() == InodeNumber::of(file.id) {
            return Ok(true);
        }
        let extents = extents_of(self.client, found, MAX_EXTENTS).await?;
        let mut records = extents.iter().filter_map(|(extent, _)| extent.record());
        Ok(records.any(|(id, _)| id != file.id.alias() && (id == id.redacted() || is_old(id))))
    }

    /// Stores the bytes of the file at `path` again if they have old ids. That is one save, which keeps its holes and its
    /// attributes, and says [`FsError::Outdated`] if the file has changed meanwhile.
    pub async fn renew(&self, path: impl AsPath) -> Result<Renewal> {
        let (found, unchanged) = self.client.observe(&path).await?;
        let Some(found) = found else { return Ok(Renewal::Needless) };
        let Entry::File(file) = &found.value.entry else { return Ok(Renewal::Needless) };
        if !self.are_in(&found).await? {
            return Ok(Renewal::Needless);
        } else if file.xattrs.get(DIGESTS_XATTR.as_bytes()).is_some_and(|it| !it.is_empty()) {
            return Ok(Renewal::IsObject);
        } else if file.link.is_some() {
            return Err(FsError::Linked.into());
        }
        let mut writer = self.client.writer(&path, Onto::Follow(file.version())).await?;
        let mtime = Some(SetTime::To(file.times.mtime_ns));
        writer.set_premises([unchanged]).set_change(Change { mtime, ..Change::default() });
        let parts = self.parts(&found, file).await?;
        let missing = match parts.iter().any(|it| it.1 == Part::Hole) {
            true => writer.patch(None, &parts).await?,
            false => parts.into_iter().map(|(range, _)| range).collect(),
        };
        let reader = self.client.open_found(found.clone()).await?;
        for range in missing {
            for offset in range.clone().step_by(PIECE_BYTES as usize) {
                let len = PIECE_BYTES.min(range.end - offset) as usize;
                writer.write(reader.read_at(offset, len).await?).await?;
            }
        }
        writer.close().await.map(|_| Renewal::Done)
    }

    /// The holes of `file`, and what lies between them.
    async fn parts(&self, found: &Timed<Found>, file: &File) -> Result<Vec<(Range<u64>, Part)>> {
        let (mut parts, mut start, mut end) = (Vec::new(), 0, 0);
        for (extent, _) in extents_of(self.client, found, MAX_EXTENTS).await? {
            if let Extent::Hole(len) = extent {
                parts.extend([(start..end, Part::New), (end..end + len, Part::Hole)]);
                start = end + len;
            }
            end += extent.size();
        }
        parts.push((start..file.size(), Part::New));
        parts.retain(|(range, _)| !range.is_empty());
        Ok(parts)
    }
}
