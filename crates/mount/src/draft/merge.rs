//! What a save does when another writer has got in first.
//!
//! Mostly that is a conflict, and the writer is told. But a log's writer would not hear of it, since its errors
//! go to the log. And a bare truncation has an outcome that loses nothing: it came first, as on a local disk.

use std::time::{Duration, Instant};

use tidewater_client::{Kind, Located, Onto, RegionId, Version};
use tidewater_protocol::{Entry, File};

use super::body::{Body, PIECE_BYTES};
use super::{Base, Draft, Origin, Work};
use crate::error::Result;
use crate::inodes::Place;

/// How often a truncation is tried while others append, within the mount's timeout. A guess.
const MAX_CARRIES: usize = 64;

/// What one save has taken over of others' appends.
#[derive(Default)]
pub struct Carried {
    bytes: u64,
    times: usize,
    /// When it began to, and what the truncation was to take away until then.
    began: Option<(Instant, Option<Version>)>,
}

/// How often a wait for the primary looks whether there is an outage. A guess.
const LOOK_FOR_OUTAGE_EVERY: Duration = Duration::from_secs(1);

impl Draft {
    /// A truncation takes away all that was saved before its open, which another region's lookups may not show yet.
    pub(super) async fn see_newest(&self) -> Result<()> {
        let client = &self.desk.client;
        let place = self.place().filter(|_| client.region() != RegionId::PRIMARY);
        let Some(place) = place else { return Ok(()) };
        let outage = async {
            loop {
                tokio::time::sleep(LOOK_FOR_OUTAGE_EVERY).await;
                if let Err(error) = client.require_no_outage(place.dir).await {
                    return error;
                }
            }
        };
        let found = tokio::select! {
            found = async { client.sync().await?; client.lookup(&place).await } => found,
            error = outage => Err(error),
        };
        self.outline.lock().seen = match found.map(|found| found.value.entry) {
            Ok(Entry::File(file)) => Some(file.version()),
            Ok(Entry::Directory(_)) | Err(tidewater_client::Error::No(..)) => None,
            Err(error) => return Err(error.before_write().into()),
        };
        Ok(())
    }

    /// The save `onto` that was refused, because the name holds something else by now. Returns whether the draft
    /// has been changed so that another save can succeed.
    pub(super) async fn merge(
        &self,
        work: &mut Work,
        onto: Onto,
        carried: &mut Carried,
    ) -> Result<bool> {
        let Some(place) = self.place() else { return Ok(false) };
        let is_log = self.writers.lock().is_log();
        let (truncates, seen) = {
            let outline = self.outline.lock();
            let is_claimed = matches!(outline.origin, Origin::Claimed(_));
            let is_exclusive = is_claimed || (outline.is_exclusive && !outline.is_listed());
            (outline.overwrites() && !is_exclusive, outline.truncated)
        };
        match onto {
            _ if truncates && (is_log || self.size() == carried.bytes) => {
                self.truncate_first(work, (place, seen), is_log, carried).await
            }
            Onto::Extend(_) if is_log => {
                self.outline.lock().append_instead();
                Ok(true)
            }
            Onto::Append(Some(_)) if self.is_listed() => self.follow_move(&place).await,
            _ => Ok(false),
        }
    }

    /// Has the truncation take away only what was `seen` at the open.
    async fn truncate_first(
        &self,
        work: &mut Work,
        (place, seen): (Place, Option<Version>),
        is_log: bool,
        carried: &mut Carried,
    ) -> Result<bool> {
        carried.times += 1;
        let (began, _) = *carried.began.get_or_insert((Instant::now(), seen));
        let is_in_time = carried.times < MAX_CARRIES;
        let Some(found) = self.look_up(&place).await? else {
            self.give_back(work, carried).await?;
            self.outline.lock().truncates_exactly = false;
            return Ok(is_in_time);
        };
        let file = match &found.value.entry {
            Entry::File(file) if file.contents.kind() == Kind::File => file,
            _ => return Ok(false),
        };
        let version = file.version();
        if file.is_overwrite && Some(version) != seen {
            // Of two who overwrite, the last to close wins.
            self.give_back(work, carried).await?;
            self.outline.lock().truncates_exactly = false;
            return Ok(is_in_time && !self.outline.lock().is_left);
        }
        let Some(seen) = seen.filter(|seen| seen.inode == version.inode) else {
            self.give_back(work, carried).await?;
            return Ok(self.append_to(file));
        };
        let may_carry = is_in_time && began.elapsed() < self.desk.client.timeout();
        if may_carry && seen.id == version.id && seen.size <= version.size {
            let base = Base::found(version, place, found.clone());
            if let Ok(len) = self.carry(work, base, seen.size).await {
                carried.bytes += len;
                return Ok(true);
            }
        }
        self.give_back(work, carried).await?;
        Ok(is_log && self.append_to(file))
    }

    /// Takes others' appends out of the draft again. Unless it replaces their file they would be there twice.
    pub(super) async fn give_back(&self, work: &mut Work, carried: &mut Carried) -> Result<()> {
        let Some((_, seen)) = carried.began.filter(|_| carried.bytes > 0) else { return Ok(()) };
        let size = self.size() - carried.bytes;
        work.body.resize(size).await?;
        work.upload.touch(size);
        let mut outline = self.outline.lock();
        (outline.stat.size, outline.truncated, carried.bytes) = (size, seen, 0);
        Ok(())
    }

    /// Gives up the truncation, since nothing that it was to take away is in `file`, or lines would be lost.
    fn append_to(&self, file: &File) -> bool {
        let mut outline = self.outline.lock();
        outline.follow(Origin::Saved(Version { size: 0, ..file.version() }));
        (outline.saved_len, outline.truncates_exactly) = (0, false);
        outline.append_instead();
        true
    }

    /// Adds the bytes of `base` `from` an offset on to the draft's, and returns how many they are.
    async fn carry(&self, work: &mut Work, base: Base, from: u64) -> Result<u64> {
        let (version, size) = (base.version, self.size());
        let mut theirs = Body::new(self.outline.lock().client.clone(), self.desk.room.clone());
        theirs.reset(Some(base));
        for offset in (from..version.size).step_by(PIECE_BYTES as usize) {
            let piece = theirs.read(offset, PIECE_BYTES.min(version.size - offset)).await;
            let copy = async { work.body.write(size + offset - from, piece?).await };
            if let Err(error) = copy.await {
                return work.body.resize(size).await.and(Err(error));
            }
        }
        let mut outline = self.outline.lock();
        outline.overtaken(size + version.size - from);
        outline.truncated = Some(version);
        (outline.is_overwrite, outline.truncates_exactly) = (false, true);
        Ok(version.size - from)
    }

    /// Takes the name that another mount has moved its file to, if it has.
    async fn follow_move(&self, from: &Place) -> Result<bool> {
        let to = self.find_file(from).await?.and_then(|located| located.place);
        let to = to.map(|(dir, name)| Place { dir, name }).filter(|to| to != from);
        Ok(to.map(|to| self.move_to(&to)).is_some())
    }

    /// What has become of its file, which was listed at `place`. Nothing if that is too long ago to tell.
    pub(super) async fn find_file(&self, place: &Place) -> Result<Option<Located>> {
        let (version, since) = {
            let outline = self.outline.lock();
            (outline.version(), outline.stat.as_of)
        };
        let Some(Version { inode, .. }) = version else { return Ok(None) };
        self.desk.locate(place, since, inode).await
    }
}
