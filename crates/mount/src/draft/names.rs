//! Who finds a draft under its name, and what happens to it when that name is moved or removed.

use std::sync::Arc;

use tidewater_client::{Found, InodeNumber, Kind, Time, Timed, Version};
use tidewater_protocol::{Entry, File};
use tokio::sync::MutexGuard;

use super::{Draft, Outline, Work};
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::inodes::Place;
use crate::procfs::Pid;

/// A draft that cannot be written or saved for now, because its name is being changed.
pub struct Frozen<'a> {
    pub draft: &'a Arc<Draft>,
    pub(super) work: MutexGuard<'a, Work>,
}

/// The file that a rename or a removal took from a name.
#[derive(Clone, Copy)]
pub enum Taken {
    Known(Option<InodeNumber>),
    /// It had other names too. This is the version that it had under that one, and when it was taken.
    Linked(Version, Time),
    /// The time before the change has been pruned, or is out of reach.
    Unknown,
}

impl Draft {
    pub fn is_listed(&self) -> bool {
        self.outline.lock().is_listed()
    }

    /// Whether the thread's process is one of the draft's writers, or descends from one.
    pub fn is_kin(&self, thread: Pid) -> bool {
        self.writers.lock().include_kin(thread)
    }

    /// How far the thread's process descends from the nearest of the draft's writers: 0 if it is one.
    pub fn generations_to(&self, thread: Pid) -> Option<usize> {
        self.writers.lock().generations_to(thread)
    }

    /// Whether its writers should find it in place of what the cluster has under its name. Once they have saved
    /// and closed it they get the saved version, which can be cached.
    pub fn stands_in_for(&self, found: &Timed<Found>) -> bool {
        // The kernel's pages and length may be those of the readers that were left behind.
        let is_open = self.longest_left_behind().is_none() && self.writers.lock().rules.has_opens();
        let (Entry::File(file), outline) = (&found.value.entry, self.outline.lock()) else {
            return false;
        };
        let is_in_use =
            (outline.is_reopened || is_open) && outline.version() == Some(file.version());
        let is_same_file = file.contents.kind() == Kind::File && outline.is_of(file);
        is_same_file && (outline.is_ahead_of(file, found.time) || is_in_use)
    }

    /// Whether the thread finds it under a name at which the cluster does not list it.
    pub fn is_new_file_of(&self, thread: Pid) -> bool {
        let is_new = |outline: &Outline| !outline.is_listed() && !outline.is_displaced;
        is_new(&self.outline.lock()) && self.is_kin(thread)
    }

    /// Call this before its name is looked up, and the result with the file that was found there.
    pub fn before_lookup(self: Arc<Draft>) -> impl FnOnce(Option<&File>) {
        let followed = self.outline.lock().origin;
        move |file| {
            let mut outline = self.outline.lock();
            // A save that was made meanwhile knows better.
            if outline.origin == followed {
                outline.see(file);
                outline.is_displaced = file.map_or(outline.is_listed(), |it| !outline.is_of(it));
            }
        }
    }

    /// Whether an open to write shares this draft. `found` is what the name held at some time, if anything.
    pub fn is_shared_with(
        &self,
        caller: &Caller,
        flags: i32,
        found: Option<(Time, &File)>,
    ) -> bool {
        let is_private = self.is_private_rewrite();
        let outline = self.outline.lock();
        let is_current = found.map_or(!outline.is_listed(), |(time, file)| {
            let is_newest =
                outline.is_ahead_of(file, time) || outline.version() == Some(file.version());
            outline.is_of(file) && (is_newest || flags & libc::O_TRUNC != 0)
        });
        // It is saved with its first opener's rights, so another user's lines go by a draft of their own.
        let is_same_user = outline.client.user().uid == caller.user().uid;
        let both_append =
            flags & libc::O_APPEND != 0 && outline.appends && is_same_user && !is_private;
        // What is written next comes after a redirection that waits for the end of an outage, or replaces it.
        let goes_on = flags & libc::O_APPEND != 0 && outline.is_listed();
        let follows_on =
            outline.is_left_output() && is_same_user && (goes_on || flags & libc::O_TRUNC != 0);
        drop(outline);
        is_current && (both_append || follows_on || self.is_kin(caller.thread))
    }

    /// The caller holds `work`.
    pub(super) fn move_to(&self, place: &Place) {
        let mut drafts = self.draft_table.drafts.lock();
        self.outline.lock().moved_at = self.draft_table.client.seen();
        let from = self.outline.lock().place.replace(place.clone());
        if let Some(draft) = from.and_then(|from| drafts.remove(&from, self)) {
            drafts.insert(place.clone(), draft);
        }
    }

    /// A truncating save replaces whatever has its name. If that name is in doubt, the draft takes the one that holds its
    /// own file. Any other save names the file that it follows, and the cluster checks that.
    pub(super) async fn confirm_name(&self, work: &mut Work) -> Result<()> {
        let (place, others, own, is_listed) = {
            let outline = self.outline.lock();
            let doubt = outline.doubt.clone().filter(|_| outline.overwrites());
            let Some((place, others)) = outline.place.clone().zip(doubt) else { return Ok(()) };
            (place, others, outline.version().map(|it| it.inode.number()), outline.is_listed())
        };
        // Any write fences the request that is in doubt, and later lookups show what that did, however far the region lags.
        self.draft_table.client.require_writes(place.dir).await?;
        for name in std::iter::once(&place).chain(&others) {
            let is_own = match self.look_up(name).await?.map(|found| found.value.entry) {
                Some(Entry::File(file)) => Some(file.inode().number()) == own,
                Some(Entry::Directory(_)) => false,
                None => !is_listed,
            };
            if is_own {
                if *name != place {
                    self.move_in_doubt(name);
                }
                return Ok(());
            }
        }
        Err(self.fail(work, Error::CONFLICT))
    }

    fn move_in_doubt(&self, to: &Place) {
        let from = self.place();
        self.move_to(to);
        self.outline.lock().add_doubt(from);
    }

    /// Freezes several drafts. The fixed order keeps two renames from waiting for each other.
    pub async fn freeze(drafts: &mut Vec<Arc<Draft>>) -> Vec<Frozen<'_>> {
        drafts.sort_by_key(|draft| draft.ino);
        drafts.dedup_by_key(|draft| draft.ino);
        let mut frozen = Vec::new();
        for draft in &*drafts {
            let mut work = draft.between_writes(0).await;
            // Its writer's exit may have to wait behind this.
            draft.note_ahead(&mut work).await;
            frozen.push(Frozen { draft, work });
        }
        frozen.retain(|it| !it.work.fate.has_ended());
        frozen
    }
}

impl Frozen<'_> {
    pub fn is_at(&self, place: &Place) -> bool {
        self.draft.place().as_ref() == Some(place)
    }

    /// Whether the cluster lists its file, or would by listing its claim.
    pub fn has_file(&self) -> bool {
        self.draft.outline.lock().version().is_some()
    }

    pub(super) fn is_of(&self, file: Option<InodeNumber>) -> bool {
        self.draft.outline.lock().version().is_some_and(|own| Some(own.inode.number()) == file)
    }

    /// Saves a stream whose last save failed in an outage. Its writers may have gone without hearing of that.
    pub async fn save_if_pending(&mut self) -> Result<()> {
        if !self.draft.is_pending(&self.work) {
            return Ok(());
        }
        let saved = self.draft.save(&mut self.work).await;
        let is_left = self.draft.outline.lock().is_left;
        self.judge_link(saved, is_left).await
    }

    /// Lines that wait for the end of a link keep no stranger from changing the log's names. A caller that
    /// `answers_for_them` must not publish the file without them, and is refused once.
    async fn judge_link(&mut self, saved: Result<()>, answers_for_them: bool) -> Result<()> {
        if !self.draft.waits_for_unlink(&self.work) {
            return saved;
        } else if !answers_for_them {
            return Ok(());
        }
        self.draft.give_up_waiting(&mut self.work).await;
        self.draft.finish_if_left(&mut self.work).await;
        saved
    }

    pub async fn settle(&mut self) -> Result<()> {
        self.draft.settle_first(&mut self.work).await
    }

    pub async fn sync(&mut self, thread: Pid) -> Result<()> {
        let saved = self.draft.sync_with(thread, &mut self.work).await;
        self.judge_link(saved, self.draft.is_kin(thread)).await
    }

    /// Makes a rename or a removal, by `change`. Meanwhile the names of the drafts are in doubt, in their notes too, and
    /// they stay so unless it has an answer. `other_name` picks those drafts, and says where each file may go.
    pub async fn in_doubt_during(
        drafts: &mut [Frozen<'_>],
        other_name: impl Fn(&Frozen) -> Option<Option<Place>>,
        change: impl Future<Output = tidewater_client::Result<Time>>,
    ) -> tidewater_client::Result<Time> {
        let mut before = Vec::new();
        for it in &mut *drafts {
            before.push(it.draft.outline.lock().doubt.clone());
            if let Some(other) = other_name(it) {
                it.draft.outline.lock().add_doubt(other);
                it.renew_note().await;
            }
        }
        let outcome = change.await;
        if !matches!(outcome, Err(tidewater_client::Error::OutcomeUnknown(_))) {
            for (it, doubt) in drafts.iter_mut().zip(before) {
                it.draft.outline.lock().doubt = doubt;
                if outcome.is_err() {
                    it.renew_note().await;
                }
            }
        }
        outcome
    }

    /// Has a log's note, or an intent, say what is known of its name now.
    pub async fn renew_note(&mut self) {
        self.draft.note_ahead(&mut self.work).await;
        Box::pin(self.draft.declare_intent(&mut self.work)).await;
    }

    /// Goes along with its file. In doubt it goes too, since the old name holds no file now.
    pub fn move_if_taken(&mut self, moved: Taken, to: &Place) {
        self.work.demand.withdraw();
        match moved {
            Taken::Known(file) if self.is_of(file) => self.draft.move_to(to),
            Taken::Linked(last, _) if self.is_of(Some(last.inode.number())) => {
                self.draft.move_to(to)
            }
            Taken::Unknown if self.has_file() => self.draft.move_in_doubt(to),
            _ => {}
        }
    }

    /// Loses its name with its file. In doubt it keeps the name: another mount may have moved the file first, and then
    /// its writer must hear that it is not saved.
    pub async fn unlink_if_taken(&mut self, removed: Taken) {
        match removed {
            Taken::Linked(last, time) if self.is_of(Some(last.inode.number())) => {
                if !Box::pin(self.outlives_name(last, time)).await {
                    self.unlink();
                }
                return;
            }
            Taken::Known(file) if self.is_of(file) => {
                self.draft.outline.lock().stat.is_linked = false
            }
            _ => {}
        }
        let is_left_output = self.draft.outline.lock().is_left_output();
        match removed {
            // It was closed before this call, so it must not appear after it.
            _ if is_left_output && !self.draft.is_listed() => self.unlink(),
            _ if !self.draft.is_listed() => {}
            Taken::Known(file) if self.is_of(file) => self.unlink(),
            Taken::Known(_) | Taken::Linked(..) => {}
            Taken::Unknown => self.draft.outline.lock().add_doubt(None),
        }
    }

    /// Gives up its claim, if it has one. Returns whether the claim may have been listed instead.
    pub async fn release_claim(&mut self) -> Result<bool> {
        let is_released = match &self.work.claim {
            Some(claim) => claim.release().await?,
            None => false,
        };
        self.work.claim = None;
        Ok(self.has_file() && !is_released)
    }

    /// Takes its name, so that it is never saved again. Call this only once nothing can fail any more.
    pub fn unlink(&mut self) {
        self.draft.leave_table();
        self.draft.outline.lock().place = None;
        self.draft.draft_table.nameless.lock().push(Arc::downgrade(self.draft));
        self.work.demand.clear();
        self.work.body.spool.unname();
        self.work.claim = None;
    }
}
