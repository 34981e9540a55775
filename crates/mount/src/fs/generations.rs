//! Renames and links of files that are being written through another [generation](crate::replacement) of the mount.

use tidewater_client::Time;

use super::FileSystem;
use crate::caller::Caller;
use crate::draft::{Draft, Frozen};
use crate::error::{Error, Result};
use crate::inodes::Place;
use crate::procfs::{Action, Pid};
use crate::replacement::Settled;

impl FileSystem {
    /// Comes before a rename or a link of the file at `from`, and before any lock is taken for that: the others may be asking too.
    pub(super) async fn settle_elsewhere(&self, caller: &Caller, from: &Place) -> Result<Settled> {
        Box::pin(self.generations.settle(&self.client, (caller.thread, caller.uid()), from)).await
    }

    /// The kernel sends no rename if its source is missing. So this follows a lookup that has found nothing at `place`, and
    /// says whether another generation may have saved the caller's new file there since.
    pub(super) async fn has_settled_source(&self, caller: &Caller, place: &Place) -> Result<bool> {
        if !self.generations.has_others() {
            return Ok(false);
        }
        let is_source = self.scout.writing_call_of(caller).await.is_some_and(|call| {
            let source = call.paths.first().and_then(|it| it.rsplit(|&byte| byte == b'/').next());
            matches!(call.action, Action::Rename { .. } | Action::Link)
                && source == Some(place.name.as_bytes())
        });
        Ok(is_source && self.settle_elsewhere(caller, place).await?.had_draft)
    }

    /// Does what follows this mount's own rename, for one that another generation has made at `time`.
    pub async fn follow_others_move(&self, (from, to): (&Place, &Place), time: Time) {
        let _naming = self.naming.change(vec![from, to]).await;
        let mut drafts = self.draft_table.drafts.lock().at(from);
        let mut drafts = Draft::freeze(&mut drafts).await;
        let moved = self.file_before(time, from, &drafts).await;
        for it in drafts.iter_mut().filter(|it| it.is_at(from) && it.draft.is_listed()) {
            it.move_if_taken(moved, to);
            Box::pin(it.after_move()).await;
            it.renew_note().await;
        }
        [from, to].into_iter().for_each(|it| self.draft_table.note_change(it));
    }

    /// Does for another generation what comes before this mount's own rename of `from`, by that thread and user.
    pub async fn settle_for_other(
        &self,
        (thread, uid): (Pid, u32),
        from: &Place,
    ) -> Result<Settled> {
        let table = &self.draft_table;
        self.mappings().collect_pages_at(from, thread).await;
        table.require_none_failed(from, thread).await?;
        let mut drafts = table.drafts.lock().at(from);
        let mut drafts = Draft::freeze(&mut drafts).await;
        // A stream's periodic save may have failed while this waited for it.
        if !table.failed_at(from, thread).is_empty() {
            return Err(Error::WALK_AGAIN);
        }
        drafts.retain(|it| it.is_at(from));
        // The last to be saved wins, and that must be the one that the caller sees.
        drafts.sort_by_cached_key(|it| std::cmp::Reverse(it.draft.generations_to(thread)));
        for it in &mut drafts {
            it.settle().await?;
            let is_own =
                it.draft.is_kin(thread) && [0, it.draft.client().user().uid].contains(&uid);
            if is_own { it.sync(thread).await? } else { it.save_if_pending().await? }
        }
        table.require_not_outdated(from).await?;
        table.prefixes.require_whole(from).await?;
        table.endings.finish(from).await;
        let own_stream = drafts.iter().find_map(Frozen::own_stream);
        Ok(Settled { had_draft: !drafts.is_empty(), own_stream })
    }
}
