//! Keeping what has been saved of a stream from being published, once the rest has failed for good.
//!
//! This mount remembers that at once, and the other mounts of its spool learn it from `prefixes`. Other machines go by a
//! mark on the file, which the shard checks in the step that would move it.

use std::time::Duration;

use tidewater_client::{Client, Error, Version};
use tidewater_protocol::write::StreamEnd;

use super::intents::Loss;
use super::{Draft, Work};
use crate::inodes::Place;

/// How soon a mark is sent again in an outage. A guess.
const RETRY_AFTER: Duration = Duration::from_secs(2);

impl Draft {
    pub(super) fn note_if_cut_short(&self, work: &mut Work) {
        let Some(place) = self.place().filter(|_| self.writers.lock().rules.has_stream()) else {
            return;
        };
        let (client, own, overwrites) = {
            let outline = self.outline.lock();
            (outline.client.clone(), outline.version(), outline.overwrites())
        };
        if self.is_log() {
            return self.draft_table.note_lost(&place, own, Loss::Unheard);
        }
        self.draft_table.note_cut_short(place.clone());
        // A file that the stream has failed to replace, or has saved nothing to, is as whole as it was.
        let prefix = own.filter(|it| (work.has_saved && !overwrites) || it.size == 0);
        let draft_table = self.draft_table.clone();
        work.marking = Some(self.draft_table.runtime.spawn(async move {
            if let Some(prefix) = prefix {
                let marking = draft_table.runtime.spawn(mark(client, place.clone(), prefix));
                draft_table.unless_out_of_reach(place.dir, marking).await;
            }
            draft_table.prefixes.write_unwritten().await;
        }));
    }

    /// A writer's exit waits for this, so whatever follows that on any machine meets the mark.
    pub(super) async fn until_marked(&self, work: &mut Work) {
        if let Some(marking) = work.marking.take() {
            drop(marking.await);
        }
    }
}

pub(super) async fn mark(client: Client, place: Place, prefix: Version) {
    while let Err(Error::Refused(_) | Error::OutcomeUnknown(_)) =
        client.end_stream(&place, prefix, StreamEnd::CutShort).await
    {
        tokio::time::sleep(RETRY_AFTER).await;
    }
}
