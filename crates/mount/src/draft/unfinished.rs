//! What a draft could not save becomes an unfinished version in its name's history.
//!
//! The bytes first get a name and a note in the spool, where they wait (see `waiting`), and are sent from there in the
//! background. They leave the spool only once the cluster has them. The note has the key of the version's id, so one
//! that is sent again after a crash is stored once.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::TryFutureExt;
use serde::{Deserialize, Serialize};
use tidewater_client::{
    Client, DirId, FsError, Name, Onto, Opened, Quotas, Time, User, Version, WriteKey,
};
use tidewater_protocol::codec::Required;
use tidewater_protocol::quota::Amount;
use tidewater_protocol::unfinished::has_room_for;
use tidewater_protocol::volume::Health;
use tidewater_protocol::{Access, ClusterId, Entry, GroupId, MAX_INLINE_BYTES};

use super::backing::Lacking;
use super::body::{Base, Body, PIECE_BYTES, may_read};
use super::spool::Spool;
use super::sums::{Sums, unseal};
use super::waiting::{Setback, Ticket};
use super::{Draft, DraftTable};
use crate::error::{Error, Result};
use crate::inodes::Place;

/// Rises with each change to [`Note`], or to what it holds.
const FORMAT: u8 = 1;

/// For how long a mount that is ending waits for a first answer of the primary. A guess, above a failover.
const LAST_CHANCE: Duration = Duration::from_secs(3);
/// The same for giving back the room of what it has not saved. A guess: several trips to the primary.
const LAST_DISCARDS: Duration = Duration::from_secs(1);
const POLL_EVERY: Duration = Duration::from_millis(20);

/// Whose the bytes in a file of the spool are, and where they belong.
#[derive(Serialize, Deserialize)]
pub struct Note {
    format: u8,
    /// Only a mount that is alike in these takes it up.
    left_by: (ClusterId, User),
    pub user: User,
    pub place: (DirId, Name),
    /// For the log.
    pub path: String,
    /// The versions of a name are sent in the order of this.
    pub ended: Time,
    mode: u16,
    opened: Opened,
    key: WriteKey,
    /// The saved version that the draft began with, where and when that was seen, and how many of its bytes.
    base: Option<(Version, (DirId, Name), Time, u64)>,
    /// How many bytes of the spool follow those.
    len: u64,
    #[serde(default, with = "Required::<2501>")]
    pub lacking: Lacking,
}

impl Note {
    /// Where the spool's bytes lie in the file.
    fn spooled(&self) -> Range<u64> {
        let kept = self.base.as_ref().map_or(0, |&(.., kept)| kept);
        kept..kept.saturating_add(self.len)
    }

    /// How many bytes it has in the spool, at most.
    pub fn local_len(&self) -> u64 {
        self.len.saturating_sub(self.lacking.bytes())
    }
}

impl Draft {
    /// Takes the spool of a `body` of that `size`, which will never be saved.
    pub(super) async fn keep_unsaved(&self, body: &mut Body, size: u64, why: Error) {
        let (draft_table, path) = (&self.draft_table, self.path());
        draft_table.stats.count_unsaved_file();
        body.spool.settle_copies(0).await;
        let Some(note) = self.note_unfinished(body, size, path.clone()) else {
            return tracing::warn!(path, %why, "a file was not saved");
        };
        tracing::warn!(path, %why, "a file was not saved; its bytes are kept as an unfinished version");
        let mut spool = std::mem::replace(&mut body.spool, Spool::new(draft_table.room.clone()));
        let note = Arc::new(note);
        match draft_table.room.waiting.add(&mut spool, note.clone()).await {
            Ok(()) => {
                // A log's spool has its file locked.
                drop(spool);
                draft_table.send_unfinished();
            }
            Err(no_room) => {
                let draft_table = draft_table.clone();
                self.draft_table.runtime.spawn(async move {
                    let sent = draft_table
                        .require_welcome(&note)
                        .and_then(|()| draft_table.store(&note, spool));
                    if let Err(error) = sent.await {
                        tracing::warn!(path, %no_room, %error, "a file was neither saved nor kept");
                    }
                });
            }
        }
    }

    fn note_unfinished(&self, body: &Body, size: u64, path: String) -> Option<Note> {
        let (outline, client) = (self.outline.lock(), &self.draft_table.client);
        let Place { dir, name } = outline.place.clone().filter(|_| !outline.is_discarded)?;
        let len = size.checked_sub(body.kept).filter(|&len| len > 0)?;
        // A user who may only write the file must not get to read what others have put there.
        let (writer, access) = (outline.client.user(), outline.stat.access);
        let has_secrets =
            body.is_copied_by_proxy || (outline.opened.is_shared && !may_read(writer, access));
        let base = body.base_seen().filter(|_| body.kept > 0);
        Some(Note {
            format: FORMAT,
            left_by: self.draft_table.identity(),
            user: if has_secrets { client.user() } else { writer }.clone(),
            place: (dir, name),
            path,
            ended: client.now(),
            mode: access.mode,
            opened: outline.opened,
            key: client.new_key(),
            base: base.map(|(version, at, time)| (version, (at.dir, at.name), time, body.kept)),
            len,
            lacking: body.lacking(),
        })
    }
}

impl DraftTable {
    /// This mount has removed the file at `place`, at `time`. Drafts of that file whose save had failed leave nothing.
    pub async fn discard_failed(&self, place: &Place, time: Time) {
        let failed = self.failed.lock().at(place);
        if !failed.is_empty()
            && let Ok(removed) = self.client.at(time.previous()).lookup(place).await
            && let Entry::File(file) = &removed.value.entry
        {
            for mut outline in failed.iter().map(|draft| draft.outline.lock()) {
                outline.is_discarded |= outline.is_of(file);
            }
        }
    }

    /// Takes up the unfinished versions that other mounts have left in the spool.
    pub async fn take_up_unfinished(self: &Arc<DraftTable>) {
        let identity = self.identity();
        let read = move |bytes: &[u8]| match bytes.first() {
            Some(&FORMAT) => match unseal::<Note>(bytes) {
                Some((note, sums)) if note.lacking.fits(&note.spooled()) => {
                    let sums = sums.unwrap_or_else(|| Sums::unknown(note.len));
                    Ok((note.left_by == identity).then_some((note, sums)))
                }
                _ => Err("its note is damaged"),
            },
            _ => Err("its note has another format"),
        };
        self.room.waiting.take_up(read).await;
        self.send_unfinished();
    }

    /// Begins to send those whose turn has come.
    pub fn send_unfinished(self: &Arc<DraftTable>) {
        for ticket in self.room.waiting.due(self.client.map().retention) {
            self.runtime.spawn(self.clone().send(ticket));
        }
    }

    async fn send(self: Arc<DraftTable>, ticket: Ticket) {
        let (waiting, note) = (&self.room.waiting, &ticket.note);
        let attempt = async {
            let _turn = waiting.turn().await;
            self.require_welcome(note).await.map_err(Setback::before_upload)?;
            // If it is gone, another mount has sent it, or it was evicted.
            let file = waiting.begin_upload(&ticket).await.map_err(Setback::before_upload)?;
            let Some(file) = file else { return Ok(()) };
            self.store(
                note,
                Spool::of_file(self.room.clone(), file, note.len, Some(Sums::clone(&ticket.sums))),
            )
            .await
            .map_err(Setback::in_upload)
        };
        let outcome = attempt.await;
        waiting.finish(ticket, outcome).await;
        self.send_unfinished();
    }

    /// Whether the cluster is likely to take it. A save that fails has uploaded its bytes in vain.
    /// This is asked again and again in an outage, so its errors are not logged.
    async fn require_welcome(&self, note: &Note) -> Result<()> {
        let (client, (dir, name)) = (self.client.as_user(note.user.clone()), &note.place);
        let size = note.spooled().end;
        let ask = async {
            client.require_writes(*dir).await?;
            Quotas::of(&client).require_room(*dir, Amount { bytes: size, files: 0 }, false).await?;
            if size <= MAX_INLINE_BYTES as u64 {
                return Ok(());
            }
            if !client.stat(*dir).await?.access.allows(client.user(), Access::WRITE) {
                let file = client.lstat((*dir, name)).await?.access;
                if !file.is_owned_by(client.user()) && !file.allows(client.user(), Access::WRITE) {
                    return Err(FsError::AccessDenied.into());
                }
            }
            let regions = client.call_replica(GroupId::Registry, &Health).await?;
            has_room_for(size, &regions).then_some(()).ok_or(FsError::NoSpace.into())
        };
        ask.await.map_err(|error: tidewater_client::Error| Error(error.errno()))
    }

    async fn store(&self, note: &Note, spool: Spool) -> Result<()> {
        let mut client = self.client.as_user(note.user.clone());
        let mut body = Body::new(client.clone(), self.room.clone());
        if let Some((version, (dir, name), time, kept)) = note.base.clone() {
            body.reset(Some(Base::saved(version, Place { dir, name }, time)));
            body.kept = kept;
        }
        body.take_up(spool, note.spooled().end, &note.lacking);
        // The changes of an update in place mean nothing without the saved bytes between them.
        if body.kept == 0 && body.needs_base() && self.client.user().is_root() {
            match body.base_entry().await.map(drop) {
                Err(Error::GONE | Error(libc::EACCES)) => {
                    body.read_base_as(&self.client);
                    client = self.client.clone();
                }
                found => found?,
            }
        }
        let mut not_before = Time::ZERO;
        let mut stored = upload(&client, note, &body, 0, &mut not_before).await;
        if body.kept > 0 && matches!(stored, Ok(false)) {
            let (path, from) = (&note.path, body.kept);
            tracing::warn!(
                path,
                from,
                "an unfinished version lacks the saved bytes before an offset"
            );
            stored = upload(&client, note, &body, from, &mut not_before).await;
        }
        stored.map(drop)
    }

    /// Gives the first attempts the time to end, and leaves the rest to the next mount with this spool.
    pub(super) async fn leave_unfinished(&self) {
        let (waiting, began) = (&self.room.waiting, Instant::now());
        while let Some(is_uploading) = waiting.first_attempts()
            && began.elapsed() < if is_uploading { self.client.timeout() } else { LAST_CHANCE }
        {
            tokio::time::sleep(POLL_EVERY).await;
        }
        waiting.leave().await;
        self.client.discards().until_sent(LAST_DISCARDS).await;
    }
}

/// Stores the bytes `from` that offset on. It returns false if the saved ones at the start are gone, or closed to the
/// writer. If the cluster or the spool has lost any others, the version ends before those.
///
/// An upload that is not saved is fenced, so the next one with the note's key must be born later.
async fn upload(
    client: &Client,
    note: &Note,
    body: &Body,
    from: u64,
    not_before: &mut Time,
) -> Result<bool> {
    let (dir, name) = &note.place;
    let mut writer = client
        .writer_with((*dir, name), Onto::Unfinished, client.secret_with(note.key), *not_before)
        .await?;
    *not_before = writer.id().born() + Duration::from_secs(1);
    writer.set_mode(note.mode).set_opened(note.opened);
    let size = note.spooled().end;
    let mut offset = from;
    while offset < size {
        let end = (offset + PIECE_BYTES).min(if offset < body.kept { body.kept } else { size });
        let stretches = match body.stretches(offset..end).await {
            Err(Error::GONE | Error::CONFLICT | Error(libc::EACCES | libc::ENOENT)) => None,
            stretches => Some(stretches?),
        };
        let Some(stretches) = stretches else { break };
        for stretch in stretches {
            writer.write(stretch).await?;
        }
        offset = end;
    }
    if offset < body.kept {
        return Ok(false);
    } else if offset < size {
        tracing::warn!(
            path = note.path,
            offset,
            "an unfinished version has lost its bytes from an offset on"
        );
    }
    if offset == from {
        return Ok(true);
    }
    writer.close().await?;
    Ok(true)
}
