//! What a save does when another writer has got in first.
//!
//! Mostly that is a conflict, and the writer is told. But a log's writer would not hear of it, since its errors
//! go to the log. And a truncation that meets appends has an outcome that loses nothing: they go after its own bytes.
//!
//! Those appends are copied from the cluster straight into the save, and are never part of the draft. Further saves of
//! the file are paused meanwhile, or a busy log would always get in first.

use tidewater_client::{Found, Kind, Located, Onto, Pause, Time, Timed, Version, Writer};
use tidewater_protocol::{Entry, File};

use super::body::{Body, PIECE_BYTES};
use super::{Base, Draft, Origin};
use crate::error::{Error, Result};
use crate::inodes::Place;

/// How often a truncation is tried. It is overtaken only by a move, or if its pause runs out. A guess.
const MAX_TRUNCATIONS: usize = 16;

/// How far one save has got with a truncation that was refused.
#[derive(Default)]
pub struct Carrying {
    tries: usize,
    /// Whether the next attempt is to keep others' appends.
    is_due: bool,
    pub pause: Option<Pause>,
}

/// The bytes of a file that a truncation keeps: all `from` an offset on.
struct Kept {
    found: Timed<Found>,
    version: Version,
    from: u64,
}

impl Draft {
    /// A truncation takes away all that was saved before its open, which the open's own lookups may not have shown.
    /// The region has caught up since.
    /// It also needs that version's count of appended bytes, which the draft's own saves do not return.
    pub(super) async fn see_newest(&self) -> Result<()> {
        let client = &self.draft_table.client;
        let lacks_count = self.outline.lock().lacks_count();
        let place = self.place().filter(|_| lacks_count || !client.is_in_primary());
        let Some(place) = place else { return Ok(()) };
        let found = tokio::select! {
            found = client.lookup(&place) => found,
            error = self.draft_table.until_outage(place.dir) => Err(error),
        };
        let file = match found.map(|found| found.value.entry) {
            Ok(Entry::File(file)) => Some(file),
            Ok(Entry::Directory(_)) | Err(tidewater_client::Error::FsError(..)) => None,
            Err(error) => return Err(error.before_write().into()),
        };
        self.outline.lock().see(file.as_ref());
        Ok(())
    }

    /// The save `onto` that was refused, because the name holds something else by now. Returns whether the draft
    /// has been changed so that another save can succeed.
    pub(super) async fn merge(
        &self,
        onto: Onto,
        refused_at: Time,
        carrying: &mut Carrying,
    ) -> Result<bool> {
        let Some(place) = self.place() else { return Ok(false) };
        let truncates = {
            let outline = self.outline.lock();
            let is_claimed = matches!(outline.origin, Origin::Claimed(_));
            let is_exclusive = is_claimed || (outline.is_exclusive && !outline.is_listed());
            outline.overwrites() && !is_exclusive
        };
        match onto {
            _ if truncates => self.truncate_again(&place, carrying).await,
            _ if self.outline.lock().yield_truncation() => Ok(true),
            Onto::Extend(_) if self.writers.lock().is_log() => {
                self.outline.lock().append_instead();
                Ok(true)
            }
            Onto::Extend(_) | Onto::Follow(_) if self.is_stream() && self.is_listed() => {
                self.find_again(&place, onto, refused_at).await
            }
            Onto::Append(Some(_)) if self.is_listed() => {
                self.find_again(&place, onto, refused_at).await
            }
            _ => Ok(false),
        }
    }

    async fn truncate_again(&self, place: &Place, carrying: &mut Carrying) -> Result<bool> {
        // A create that would empty nothing says so, if anyone is left to hear it.
        let is_left = self.outline.lock().is_left;
        let may_give_way = self.is_log() || (self.size() == 0 && (self.is_listed() || is_left));
        if !may_give_way && self.outline.lock().truncates_exactly {
            return Ok(false);
        }
        carrying.tries += 1;
        let may_try = carrying.tries < MAX_TRUNCATIONS;
        let Some(found) = self.look_up(place).await? else {
            self.outline.lock().truncates_exactly = false;
            return Ok(may_try);
        };
        let Some(file) = regular_file(&found) else { return Ok(false) };
        carrying.is_due = may_try && self.kept_from(file).is_some();
        Ok(carrying.is_due || self.append_if_harmless(file))
    }

    /// Whether it has no offsets that others' bytes must agree with.
    fn is_loose(&self) -> bool {
        self.size() == 0 || self.writers.lock().is_log()
    }

    /// From which offset on its truncation keeps the bytes of `file`. It takes away what its open saw, and what
    /// another has overwritten that with: of those two the last to close wins. Nothing if no offset will do.
    fn kept_from(&self, file: &File) -> Option<u64> {
        let is_loose = self.is_loose();
        let (outline, version) = (self.outline.lock(), file.version());
        let is_late = outline.is_left || outline.truncates_exactly;
        let seen = outline.truncated.filter(|seen| seen.inode == version.inode);
        let seen_len = seen.filter(|it| it.id == version.id && it.size <= version.size);
        let appends_from = version.size - file.appended;
        match seen_len.map(|it| it.size) {
            Some(len) if len >= appends_from => Some(len),
            // To append comes to the same, and copies nothing.
            _ if is_loose && seen.is_none() && file.appended > 0 => None,
            // To move a file onto the name is to overwrite that, however the file was made.
            _ if !is_loose && seen.is_none() && file.moved_size > 0 => {
                Some(file.moved_size).filter(|_| !is_late)
            }
            _ if file.is_overwrite => {
                Some(version.size - outline.appended_since_truncation(file)).filter(|_| !is_late)
            }
            _ if appends_from == 0 => Some(0),
            len => len.filter(|_| is_loose),
        }
    }

    async fn find_kept(&self, place: &Place) -> Result<Option<Kept>> {
        let Some(found) = self.look_up(place).await? else { return Ok(None) };
        let kept = regular_file(&found).and_then(|it| Some((it.version(), self.kept_from(it)?)));
        Ok(kept.map(|(version, from)| Kept { found, version, from }))
    }

    /// Has `writer`, which has the draft's bytes for a save `onto` that, go on with others' appends if that is due.
    /// Returns what it then goes onto, or nothing if the save must begin again.
    pub(super) async fn carry(
        &self,
        (place, onto): (&Place, Onto),
        writer: &mut Writer,
        carrying: &mut Carrying,
    ) -> Result<Option<Onto>> {
        if !std::mem::take(&mut carrying.is_due) {
            return Ok(Some(onto));
        }
        // Nobody is kept waiting for a long copy.
        let long =
            self.find_kept(place).await?.filter(|it| it.version.size - it.from > PIECE_BYTES);
        if let Some(long) = &long
            && !self.copy(place, long, long.from, writer).await?
        {
            return Ok(None);
        }
        let client = self.outline.lock().client.clone();
        let pause = match client.pause(place).await {
            Err(tidewater_client::Error::FsError(..)) => None,
            pause => Some(pause?),
        };
        let Some(kept) = self.find_kept(place).await? else { return Ok(None) };
        let Kept { version, from, .. } = kept;
        let copied = match long {
            Some(it) if (it.version.id, it.from) != (version.id, from) => return Ok(None),
            Some(it) if it.version.size > version.size => return Ok(None),
            long => long.map_or(from, |it| it.version.size),
        };
        if !self.copy(place, &kept, copied, writer).await? {
            return Ok(None);
        }
        carrying.pause = pause;
        Ok(Some(Onto::Carry(version, version.size - from)))
    }

    /// Gives `writer` the `kept` bytes `from` an offset on. False if they cannot be read, and the draft is to be appended.
    async fn copy(
        &self,
        place: &Place,
        kept: &Kept,
        from: u64,
        writer: &mut Writer,
    ) -> Result<bool> {
        let mut theirs =
            Body::new(self.outline.lock().client.clone(), self.draft_table.room.clone());
        theirs.reset(Some(Base::found(kept.version, place.clone(), kept.found.clone())));
        for offset in (from..kept.version.size).step_by(PIECE_BYTES as usize) {
            match theirs.read(offset, PIECE_BYTES.min(kept.version.size - offset)).await {
                Ok(piece) => writer.write(piece).await?,
                Err(_)
                    if regular_file(&kept.found).is_some_and(|it| self.append_if_harmless(it)) =>
                {
                    return Ok(false);
                }
                Err(Error::OUT_OF_REACH) => return Err(Error::OUT_OF_REACH),
                Err(_) => return Err(Error::CONFLICT),
            }
        }
        Ok(true)
    }

    /// Gives up the truncation if nothing that it was to take away is in `file` and it has no bytes, or if a log's
    /// lines would otherwise be lost. Returns whether it has.
    fn append_if_harmless(&self, file: &File) -> bool {
        let is_log = self.writers.lock().is_log();
        let mut outline = self.outline.lock();
        let is_another = outline.truncated.is_none_or(|seen| seen.inode != file.inode());
        // A log that was closed long ago must not outlive the overwrite that came after.
        let is_superseded = outline.is_left && file.is_overwrite && file.appended == 0;
        if is_superseded || !(is_log || (is_another && outline.stat.size == 0)) {
            return false;
        }
        outline.follow(Origin::Saved(Version { size: 0, ..file.version() }));
        (outline.saved_len, outline.truncates_exactly) = (0, false);
        outline.append_instead();
        true
    }

    /// A stream has got that `error` in its directory. Returns whether its file had left, and it has now followed.
    pub(super) async fn follows_away(&self, error: Error) -> Result<bool> {
        let is_of_directory = matches!(error.0, libc::ENOENT | libc::EACCES | libc::EDQUOT);
        let may_follow = self.writers.lock().rules.has_stream();
        let may_follow = may_follow && self.is_listed() && !self.outline.lock().overwrites();
        match self.place().filter(|_| is_of_directory && may_follow) {
            Some(place) => Box::pin(self.follow_move(&place)).await,
            None => Ok(false),
        }
    }

    /// Takes the name that another mount has moved its file to, if it has.
    async fn follow_move(&self, from: &Place) -> Result<bool> {
        Ok(self.find_file(from).await?.is_some_and(|it| self.follow(from, it)))
    }

    fn follow(&self, from: &Place, located: Located) -> bool {
        let to = located.place.map(|(dir, name)| Place { dir, name }).filter(|to| to != from);
        to.map(|to| self.move_to(&to)).is_some()
    }

    /// The same after a save `onto` that was refused. It is also worth another try if the file has come back since.
    async fn find_again(&self, from: &Place, onto: Onto, refused_at: Time) -> Result<bool> {
        let Some(located) = self.find_file(from).await? else { return Ok(false) };
        let takes_it =
            |it: &File| matches!(onto, Onto::Append(_)) || onto.version() == Some(it.version());
        let is_back = located.place.is_some()
            && located.found.value.since > refused_at
            && regular_file(&located.found).is_some_and(takes_it);
        Ok(self.follow(from, located) || is_back)
    }

    /// What has become of its file, which was listed at `place`. Nothing if that is too long ago to tell.
    pub(super) async fn find_file(&self, place: &Place) -> Result<Option<Located>> {
        let (version, since, others) = {
            let outline = self.outline.lock();
            (outline.version(), outline.stat.as_of, outline.doubt.clone().unwrap_or_default())
        };
        let Some(Version { inode, .. }) = version else { return Ok(None) };
        for place in std::iter::once(place).chain(&others) {
            if let Some(located) = self.track(place, since, inode).await? {
                return Ok(Some(located));
            }
        }
        Ok(None)
    }
}

fn regular_file(found: &Timed<Found>) -> Option<&File> {
    match &found.value.entry {
        Entry::File(file) if file.contents.kind() == Kind::File => Some(file),
        _ => None,
    }
}
