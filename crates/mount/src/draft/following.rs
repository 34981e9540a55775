//! Following the appends that others make to a draft's file, as the reader of a saved version does.
//!
//! A draft with nothing unsaved takes them in. But a writer that is not a log's must meet them as a conflict. While there is
//! one the draft stays on its version, and a longer one is only read in its place.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_client::{
    Error as ClientError, FileId, Found, Inode, Located, Time, Timed, Version, Watched,
};
use tidewater_protocol::Entry;

use super::{Base, Draft, Origin};
use crate::changes::Stamp;
use crate::error::{Error, Result};
use crate::inodes::{Ino, Place, stat_of_found};
use crate::procfs::Pid;

/// As for the reader of a saved version: how long the length is trusted, and how long a call waits that must answer.
const TRUST_LENGTH_FOR: Duration = Duration::from_millis(500);
pub const FOLLOW_TIMEOUT: Duration = Duration::from_secs(1);

/// How often a trail is renewed within a retention period, and the longest pause. Guesses.
const TRAILS_PER_RETENTION: u32 = 16;
const LONGEST_TRAIL_PAUSE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Following {
    /// When the last look for appends that was answered began.
    looked_at: Option<(Instant, Stamp)>,
    /// Where and when the file was last found.
    trail: Option<(Inode, Place, Time)>,
    /// When [`Draft::keep_trail`] last looked.
    kept_at: Option<Instant>,
    /// How many looks since the last read have found the file rewritten.
    idle_looks: u8,
    /// The length from which it has grown, if the kernel may not have heard of that.
    grown_from: Option<u64>,
}

impl Following {
    pub fn forget_trail(&mut self) {
        self.trail = None;
    }

    pub fn note_read(&mut self) {
        self.idle_looks = 0;
    }
}

impl Draft {
    /// The length that its readers find.
    pub fn shown_size(&self) -> u64 {
        self.outline.lock().shown_size()
    }

    pub fn may_follow(&self) -> bool {
        let has_reader = !self.readers.lock().reading.is_empty();
        self.is_listed()
            && !self.is_dirty()
            && !self.is_mapped()
            && (has_reader || self.may_take_in())
    }

    fn may_take_in(&self) -> bool {
        let writers = self.writers.lock();
        !writers.rules.has_opens() || writers.is_log()
    }

    /// A `reader` takes the length for the end of the file, so it waits for the true one. Any other call goes on without.
    pub async fn follow_for(&self, reader: Option<Pid>) -> Result<()> {
        match reader {
            Some(thread) => {
                self.draft_table.outages.ride_out(thread, || self.follow_appends()).await?
            }
            None => _ = tokio::time::timeout(FOLLOW_TIMEOUT, self.follow_appends()).await,
        }
        Ok(())
    }

    /// Fails if nobody writes to it, and so many `looks` in a row have found its file rewritten. That is for `tail -F`.
    pub fn require_in_use(&self, looks: u8) -> Result<()> {
        let is_written = self.writers.lock().rules.has_opens();
        let is_idle = !is_written && self.readers.lock().following.idle_looks >= looks;
        if is_idle { Err(Error::CONFLICT) } else { Ok(()) }
    }

    /// Whether `ino` is a view, and its file is known to have a later rewrite than it shows.
    pub fn is_rewritten_for(&self, ino: Ino) -> bool {
        let has_found_one = self.readers.lock().following.idle_looks > 0;
        ino != self.ino
            && ((has_found_one && self.may_follow()) || self.readers.lock().kept_by(ino).is_some())
    }

    /// Where the bytes begin that it has followed since the last call.
    pub fn take_untold_growth(&self) -> Option<u64> {
        self.readers.lock().following.grown_from.take()
    }

    /// Looks whether the file has grown, if that has not been done for a while or this mount has changed it.
    pub async fn follow_appends(&self) -> Result<()> {
        self.look(true).await
    }

    /// The same for no caller. `sendfile` needs that, and so does a file that has been moved: once the retention has
    /// passed, only the trail leads there.
    pub async fn follow_unasked(&self) -> Result<()> {
        self.look(false).await
    }

    /// Keeps the trail of its file younger than the retention period, since no older move can be followed.
    pub async fn keep_trail(self: Arc<Draft>) {
        let every = self.draft_table.client.map().retention / TRAILS_PER_RETENTION;
        let is_due = {
            let mut readers = self.readers.lock();
            let kept_at = readers.following.kept_at.get_or_insert_with(Instant::now);
            let is_due = kept_at.elapsed() >= every.min(LONGEST_TRAIL_PAUSE);
            if is_due {
                *kept_at = Instant::now();
            }
            is_due
        };
        if is_due
            && let Some(file) = self.listed_file()
            && let Ok(Some(Located { found, place: Some((dir, name)) })) = self.newest().await
        {
            self.readers.lock().following.trail = Some((file, Place { dir, name }, found.time));
        }
    }

    /// Like [`DraftTable::locate`](super::DraftTable::locate), also if its `file` left `place` longer ago than the retention period.
    pub(super) async fn track(
        &self,
        place: &Place,
        since: Time,
        file: Inode,
    ) -> Result<Option<Located>> {
        let found = self.draft_table.locate(place, since, file).await?;
        let trail = self.readers.lock().following.trail.clone();
        match trail.filter(|it| found.is_none() && it.0 == file && it.1 != *place) {
            Some((_, place, since)) => self.draft_table.locate(&place, since, file).await,
            None => Ok(found),
        }
    }

    /// What its readers find, and where that was last seen, if it would follow an append.
    pub fn watched(&self) -> Option<Watched> {
        let place = self.place().filter(|_| self.may_follow())?;
        let own = self.outline.lock().version()?;
        let trail = self.readers.lock().following.trail.clone().filter(|it| it.0 == own.inode);
        let Place { dir, name } = trail.map_or(place, |it| it.1);
        let version = self.outline.lock().longer_version().map_or(own, |it| it.version);
        Some(Watched { dir, name, version })
    }

    async fn look(&self, has_asked: bool) -> Result<()> {
        let (place, own, as_of) = {
            let outline = self.outline.lock();
            (outline.place.clone(), outline.version(), outline.stat.as_of)
        };
        let (Some(place), Some(own)) = (place, own) else { return Ok(()) };
        let (looked_at, trail) = {
            let following = &self.readers.lock().following;
            (following.looked_at, following.trail.clone().filter(|it| it.0 == own.inode))
        };
        let (place, since) = trail.map_or((place, as_of), |(_, place, since)| (place, since));
        let is_due = looked_at.is_none_or(|(at, stamp)| {
            at.elapsed() >= TRUST_LENGTH_FOR || self.draft_table.changes.may_include(&place, stamp)
        });
        if !is_due || !self.may_follow() {
            return Ok(());
        }
        let began = (Instant::now(), self.draft_table.changes.stamp());
        let newest = self.locate((&place, since), own, None).await?;
        if let Some(Located { found, place: Some((dir, name)) }) = newest.clone() {
            self.readers.lock().following.trail =
                Some((own.inode, Place { dir, name }, found.time));
        }
        let is_rewritten =
            newest.as_ref().and_then(|it| version_of(&it.found)).is_some_and(|it| it.id != own.id);
        let last = match is_rewritten {
            true => self.locate((&place, since), own, Some(own.id)).await?,
            false => newest,
        };
        if let Some(last) = &last {
            self.take_in(&place, &last.found).await;
        }
        if has_asked {
            let following = &mut self.readers.lock().following;
            following.looked_at = Some(began);
            following.idle_looks = following.idle_looks.saturating_add(1) * u8::from(is_rewritten);
        }
        Ok(())
    }

    async fn locate(
        &self,
        (place, since): (&Place, Time),
        own: Version,
        only: Option<FileId>,
    ) -> Result<Option<Located>> {
        // A draft's time is too late if a lock's grant has found its file elsewhere.
        for since in [since, Time::ZERO] {
            match self
                .draft_table
                .client
                .locate((place.dir, &place.name), since, own.inode, only)
                .await
            {
                Ok(located) => return Ok(Some(located)),
                Err(ClientError::FsError(..) | ClientError::Forbidden) => {}
                Err(_) => return Err(Error::OUT_OF_REACH),
            }
        }
        Ok(None)
    }

    async fn take_in(&self, place: &Place, found: &Timed<Found>) {
        let is_news = |version: &Version| {
            let outline = self.outline.lock();
            outline.is_extended_by(*version) && outline.shown_size() < version.size
        };
        let Some(version) = version_of(found).filter(is_news) else { return };
        let mut work = self.work.lock().await;
        if work.fate.has_ended() || !is_news(&version) {
            return;
        }
        let (old_size, may_take_in) = (self.shown_size(), self.may_take_in());
        // On another fork, the appends that the kernel has cached may have been lost.
        let own = self.outline.lock().version().and_then(|it| it.fork);
        let changed_from = if own.is_none() || own == version.fork { old_size } else { 0 };
        {
            let grown_from = &mut self.readers.lock().following.grown_from;
            *grown_from = Some(grown_from.unwrap_or(old_size).min(changed_from));
        }
        let base = Base::found(version, place.clone(), found.clone());
        let (mut outline, stat) = (self.outline.lock(), stat_of_found(found));
        if !may_take_in {
            base.pin_if_found(&outline.client);
            outline.longer = Some(base.into());
            return;
        }
        outline.overtaken(version.size);
        outline.follow(Origin::Saved(version));
        (outline.saved_len, outline.is_overwrite) = (version.size, false);
        (outline.stat.times, outline.stat.ctime) = (stat.times, stat.ctime);
        outline.stat.as_of = stat.as_of;
        work.body.reset(Some(base));
        work.upload.restart(version.size);
    }
}

pub(super) fn version_of(found: &Timed<Found>) -> Option<Version> {
    if let Entry::File(file) = &found.value.entry { Some(file.version()) } else { None }
}
