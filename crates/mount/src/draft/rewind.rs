//! After a restore or a rejoin, what a mount knows from the lost time must not outrank new answers.

use std::sync::Arc;

use tidewater_client::Time;

use super::DraftTable;

impl DraftTable {
    /// Shares it, and has it go back in time whenever its client does.
    pub fn following_rewinds(self) -> Arc<DraftTable> {
        let draft_table = Arc::new(self);
        let weak = Arc::downgrade(&draft_table);
        draft_table
            .client
            .on_rewind(move |now| weak.upgrade().iter().for_each(|it| it.rewind(now)));
        draft_table
    }

    fn rewind(&self, now: Time) {
        self.inodes.lock().rewind(now);
        self.locks.all().iter().for_each(|it| it.rewind(now));
        let drafts = self.drafts.lock().all();
        for draft in drafts {
            let mut outline = draft.outline.lock();
            outline.stat.as_of = outline.stat.as_of.min(now);
            outline.access_as_of = outline.access_as_of.min(Some(now));
            drop(outline);
            draft.readers.lock().following.forget_trail();
        }
    }
}
