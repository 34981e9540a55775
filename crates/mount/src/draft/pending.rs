//! A stream that cannot be saved for now outlives its writers, and its mount.
//!
//! Before each save its spool gets a name, and a note that says where the bytes belong. The next mount with that
//! spool makes a draft of the two. The note is a write-ahead log: no request is sent until the note has it, and the
//! next mount first asks what became of that. So the bytes are saved exactly once, wherever a mount dies.
//!
//! A write at a stream's end is in the note before it is answered, by a `postscript`, since a job's exit hears of no failed close.
//!
//! The note is synced only once a save has failed. Until then a power cut ends the writer too, before its close returns.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_client::{Change, DirId, Name, Opened, Timed, User, Version, Writer, Xattrs};
use tidewater_protocol::codec::{Added, Required};
use tidewater_protocol::write::{Mutate, frozen};
use tidewater_protocol::{Access, ClusterId};

use super::backing::Lacking;
use super::outline::Unsaved;
use super::postscript::Postscript;
use super::route::Route;
use super::save::{Attempt, Unsettled};
use super::spool::{FIRST_BYTES, Outlives, Spool};
use super::sums::{Sums, unseal_with};
use super::{Base, Draft, DraftTable, Origin, Outline, Output, Work};
use crate::caller::Caller;
use crate::error::Error;
use crate::inodes::Place;

/// Rises with each change to [`Note`], or to what it holds.
const FORMAT: u32 = 4;

/// The same, but for its request, which has the [`frozen`] layout.
const OLD_FORMAT: u32 = 3;

#[derive(Serialize, Deserialize)]
struct Note<Request = Mutate> {
    format: u32,
    /// Only a mount that is alike in these takes it up.
    left_by: (ClusterId, User),
    user: User,
    place: (DirId, Name),
    access: Access,
    opened: Opened,
    pending: (Change, Option<Xattrs>),
    origin: Origin,
    truncated: Option<Version>,
    /// Where the spool's bytes lie in the draft.
    spooled: Range<u64>,
    saved_len: u64,
    unsaved: Option<Unsaved>,
    /// With what it takes of the draft: which changes, and which bytes.
    in_doubt: Option<(Request, Unsaved, Range<u64>)>,
    /// Bytes that must not be saved. Only earlier releases have noted any.
    refused: Vec<Range<u64>>,
    /// See [`Outline::doubt`].
    doubt: Option<Vec<(DirId, Name)>>,
    /// Whether it is a stream that is no log.
    #[serde(default, with = "Added::<1302>")]
    is_output: bool,
    /// The path of its open, if the primary has yet to confirm that. Only release 0.2.0 makes such opens.
    #[serde(default, with = "Added::<2400>")]
    route: Option<Route>,
    #[serde(default, with = "Required::<2500>")]
    lacking: Lacking,
    /// Whether it is no stream, and so becomes an unfinished version.
    #[serde(default, with = "Required::<6204>")]
    is_private: bool,
    /// Whether it is an output that the kernel has yet to release. If the mount ends now, the rest never comes.
    #[serde(default, with = "Added::<4162>")]
    is_open_output: bool,
    /// Whether the cluster may have its file as cut short.
    #[serde(default, with = "Added::<4163>")]
    is_marked_output: bool,
}

impl Note {
    fn convert(old: Note<frozen::Mutate>) -> Note {
        Note {
            format: FORMAT,
            in_doubt: old
                .in_doubt
                .map(|(request, changes, bytes)| (request.into(), changes, bytes)),
            left_by: old.left_by,
            user: old.user,
            place: old.place,
            access: old.access,
            opened: old.opened,
            pending: old.pending,
            origin: old.origin,
            truncated: old.truncated,
            spooled: old.spooled,
            saved_len: old.saved_len,
            unsaved: old.unsaved,
            refused: old.refused,
            doubt: old.doubt,
            is_output: old.is_output,
            route: old.route,
            lacking: old.lacking,
            is_private: old.is_private,
            is_open_output: false,
            is_marked_output: false,
        }
    }

    /// Fails with the reason, unless this release can read it and a spool's `file` of `len` bytes has all that it names.
    fn read(bytes: &[u8], file: &File, len: u64) -> Result<(Note, Option<Sums>), String> {
        // A note begins with its format, which is one byte so far.
        let note = match bytes.first().map(|&it| u32::from(it)) {
            Some(FORMAT) | None => unseal_with(bytes),
            Some(OLD_FORMAT) => {
                unseal_with(bytes).map(|(old, sums, end)| (Note::convert(old), sums, end))
            }
            Some(format) => return Err(format!("its note has format {format}")),
        };
        let is_whole = |(Note { spooled, lacking, .. }, ..): &(Note, _, _)| {
            lacking.fits(spooled)
                && spooled.end.checked_sub(spooled.start).is_some_and(|it| it <= len)
        };
        match note.filter(is_whole) {
            Some((mut note, mut sums, postscript)) if note.refused.is_empty() => {
                let Range { start, end } = note.spooled;
                if let Some((sums, added)) = sums.as_mut().zip(postscript.verify(file, end - start))
                {
                    sums.merge(added);
                    note.spooled.end = start + postscript.end;
                    note.unsaved =
                        Some(Unsaved::new(end, postscript.only_appends).and(note.unsaved));
                }
                Ok((note, sums))
            }
            Some(_) => {
                Err("it has refused lines, which the release that left it must take out".into())
            }
            None => Err("it is damaged".into()),
        }
    }
}

impl Draft {
    /// Has its bytes outlive the mount if it is a stream that waits.
    pub(super) async fn keep_pending(&self, work: &mut Work) {
        let kept = match self.place().filter(|_| self.is_pending(work)) {
            Some(place) => self.keep_note(work, place).await,
            None => work.body.spool.drop_note().await,
        };
        if let Err(error) = kept {
            tracing::debug!(path = self.path(), %error, "a log would not outlive the mount");
        }
        if let Some(place) = self.place().filter(|_| self.is_pending(work) && !self.is_log())
            && !std::mem::replace(&mut work.is_marked, true)
        {
            let saved = self.outline.lock().version();
            self.draft_table.prefixes.mark_pending(&place, work.body.spool.file_name(), saved);
            self.draft_table.prefixes.write_unwritten().await;
        }
    }

    async fn keep_note(&self, work: &mut Work, place: Place) -> io::Result<()> {
        let note = self.note(work, place);
        note.lacking.set_kept(true);
        work.body.spool.keep_note(Arc::new(note), Outlives::APowerCut).await
    }

    /// Comes before a write at a log's end. Lines that have to wait are refused unless the spool has room for their note.
    pub(super) async fn require_note(&self, work: &mut Work) -> Result<(), Error> {
        let is_needed = self.is_pending(work) && work.body.spool.postscript().is_none();
        let Some(place) = self.place().filter(|_| is_needed) else { return Ok(()) };
        match self.keep_note(work, place).await {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Has the note cover the `bytes` that have just been written at a stream's end, when it had the postscript `last`.
    ///
    /// Only an intent covers a stream that outgrows its first bytes between two saves, since that is sent from memory. The
    /// same goes for one that is written under a lock: the next mount could save it after another holder's changes.
    pub(super) async fn note_write(
        &self,
        work: &mut Work,
        last: Option<(Postscript, u64)>,
        bytes: &[u8],
        is_append: bool,
    ) {
        let is_short = self.size() - work.body.kept <= FIRST_BYTES;
        let is_wanted = self.is_pending(work)
            || (is_short && !work.has_failed_note && work.guards.all().is_empty());
        let Some(place) = self.place().filter(|_| is_wanted && self.is_stream()) else { return };
        work.has_failed_note = match last.filter(|_| !work.has_private_note) {
            Some(last) if work.body.spool.extend_note(last, bytes, is_append).await.is_ok() => {
                false
            }
            _ if work.has_failed_note => true,
            _ => {
                let note = self.note(work, place);
                work.has_private_note = false;
                !self.try_to_note(work, note).await
            }
        };
    }

    /// Replaces a note that keeps a full spool from freeing its spare bytes. The new one may fit only after that.
    pub(super) async fn note_anew(&self, work: &mut Work) -> io::Result<()> {
        self.renew_note(work).await?;
        if work.body.spool.note_outlives().is_none() {
            self.keep_pending(work).await;
        }
        Ok(())
    }

    /// Where a stream belongs, if the death of the mount would now cost it bytes.
    fn place_to_note(&self, work: &Work) -> Option<Place> {
        let is_wanted =
            work.body.spool.note_outlives().is_some() || work.has_private_note || self.is_stream();
        self.place().filter(|_| is_wanted && !work.fate.has_ended() && self.is_dirty())
    }

    /// Comes before a wait for the cluster. Without room for a note a log is saved all the same.
    pub(super) async fn note_ahead(&self, work: &mut Work) {
        if let Some(place) = self.place_to_note(work) {
            Box::pin(work.upload.drain_if_short(self, &mut work.body)).await;
            let note = self.note(work, place);
            self.try_to_note(work, note).await;
        }
    }

    /// A truncation has cut off the `old` spool. Its note is replaced before it goes, so that the next mount finds
    /// either its lines or the truncation, and never both.
    pub(super) async fn take_note_from(&self, work: &mut Work, old: &mut Spool) -> io::Result<()> {
        if let Some(place) = self.place().filter(|_| old.note_outlives().is_some()) {
            let (same, note) = (self.note(work, place.clone()), self.note(work, place));
            if old.keep_note(Arc::new(same), Outlives::TheMount).await.is_ok() {
                self.try_to_note(work, note).await;
            }
        }
        old.drop_note().await
    }

    /// Leaves a note of the draft as it is now, or none.
    pub(super) async fn renew_note(&self, work: &mut Work) -> io::Result<()> {
        let note = self.place_to_note(work).map(|place| self.note(work, place));
        self.replace_note(work, note).await
    }

    async fn replace_note(&self, work: &mut Work, note: Option<Note>) -> io::Result<()> {
        if let Some(note) = note
            && self.try_to_note(work, note).await
        {
            return Ok(());
        }
        work.body.spool.drop_note().await
    }

    async fn try_to_note(&self, work: &mut Work, note: Note) -> bool {
        let kept = work.body.spool.keep_note(Arc::new(note), Outlives::TheMount).await;
        if let Err(error) = &kept {
            tracing::debug!(path = self.path(), %error, "a log would not outlive the mount");
        }
        kept.is_ok()
    }

    /// Has `writer` make the `attempt`. If there is a note, it has each request before that is sent.
    pub(super) async fn send_noted(
        &self,
        work: &mut Work,
        writer: &mut Writer,
        attempt: &Attempt,
    ) -> tidewater_client::Result<Timed<Version>> {
        if work.body.spool.note_outlives().is_none() {
            return writer.save().await;
        }
        let work = &tokio::sync::Mutex::new(work);
        let record = |request| async move {
            let work = &mut **work.lock().await;
            let changes = self.outline.lock().being_saved.expect("a save has taken its changes");
            let in_doubt = Some((request, changes, attempt.from..attempt.size));
            let note = Note { in_doubt, ..self.note(work, attempt.place.clone()) };
            self.replace_note(work, Some(note)).await.is_ok()
        };
        Box::pin(writer.save_recorded(record)).await
    }

    /// The cluster forgets an answer after a while. So in an outage no new request is put in doubt without need.
    pub(super) async fn get_ready(
        &self,
        work: &Work,
        writer: &mut Writer,
        place: &Place,
    ) -> tidewater_client::Result<()> {
        if work.body.spool.note_outlives() == Some(Outlives::APowerCut) {
            writer.finish().await?;
            self.draft_table.client.require_writes(place.dir).await?;
        }
        Ok(())
    }

    fn note(&self, work: &Work, place: Place) -> Note {
        let (is_log, is_private) = (self.is_log(), self.is_insured(work));
        let is_open_output = self.may_lack_output(work);
        let outline = self.outline.lock();
        let in_doubt = work.unsettled.as_ref().and_then(|Unsettled { writer, attempt }| {
            Some((writer.in_doubt()?.clone(), outline.being_saved?, attempt.from..attempt.size))
        });
        Note {
            format: FORMAT,
            left_by: self.draft_table.identity(),
            user: outline.client.user().clone(),
            place: (place.dir, place.name),
            access: outline.stat.access,
            opened: outline.opened,
            pending: (outline.pending, outline.has_pending_xattrs.then(|| outline.xattrs.clone())),
            origin: outline.origin,
            truncated: outline.truncated,
            spooled: work.body.kept..outline.stat.size,
            saved_len: outline.saved_len,
            unsaved: outline.unsaved,
            in_doubt,
            refused: Vec::new(),
            doubt: (outline.doubt.clone())
                .map(|others| others.into_iter().map(|it| (it.dir, it.name)).collect()),
            is_output: !is_log,
            is_private,
            is_open_output,
            is_marked_output: work.output.is_marked(),
            route: work.route.clone(),
            lacking: work.body.lacking(),
        }
    }
}

impl DraftTable {
    pub(super) fn identity(&self) -> (ClusterId, User) {
        (self.client.map().cluster, self.client.user().clone())
    }

    /// Takes up the logs that earlier mounts have left in the spool. They are saved like any other.
    pub async fn take_up_logs(self: &Arc<DraftTable>) {
        let identity = self.identity();
        let read = move |note: &[u8], file: &File, len: u64| {
            Note::read(note, file, len).map(|note| (note.0.left_by == identity).then_some(note))
        };
        for (note, spool) in self.room.take_left(read).await {
            self.take_up(note, spool).await;
        }
    }

    async fn take_up(self: &Arc<DraftTable>, note: Note, spool: Spool) {
        let (client, (dir, name)) = (self.client.as_user(note.user), note.place);
        client.inherit_versions();
        let place = Place { dir, name };
        let caller = Caller::new(0, self, client.clone(), None);
        let _occupancy = (note.origin == Origin::Free).then(|| self.occupy(&client, dir));
        let mut outline = Outline::of_new_file(&caller, place.clone(), note.access);
        outline.follow(note.origin);
        let base = outline.version().map(|version| {
            Base::saved(
                Version { size: note.spooled.start, ..version },
                place.clone(),
                client.seen(),
            )
        });
        let outline = Outline {
            unsaved: note.unsaved,
            being_saved: note.in_doubt.as_ref().map(|&(_, changes, _)| changes),
            saved_len: note.saved_len,
            truncated: note.truncated,
            doubt: (note.doubt)
                .map(|others| others.into_iter().map(|(dir, name)| Place { dir, name }).collect()),
            appends: !note.is_output,
            opened: note.opened,
            pending: note.pending.0,
            has_pending_xattrs: note.pending.1.is_some(),
            xattrs: note.pending.1.unwrap_or_default(),
            ..outline
        };
        let unsettled = note.in_doubt.and_then(|(request, _, Range { start: from, end: size })| {
            let writer = client.resume(request)?;
            let (onto, id) = (writer.onto(), writer.id());
            let attempt = Attempt { place, onto, id, from, size, is_dated: false };
            Some(Unsettled { writer, attempt })
        });
        let draft = Draft::begin_with(self, 0, outline, base, None, |outline, work| {
            outline.stat.size = note.spooled.end;
            work.body.take_up(spool, note.spooled.end, &note.lacking);
            (work.unsettled, work.route) = (unsettled, note.route);
            work.output =
                Output::taken_up(note.is_open_output, note.is_marked_output, outline.version());
            work.body.spool.adopt();
            work.fate.note_save(Err(Error(if note.is_private {
                libc::ENOTCONN
            } else {
                libc::EROFS
            })));
        });
        if !note.is_private {
            draft.writers.lock().take_up(!note.is_output);
            tracing::info!(
                path = draft.path(),
                "took up a log that an earlier mount could not save"
            );
        }
        draft.release().await;
    }
}
