//! Finding out which of the blocks that writers have stored on this node are still [unsaved](tidewater_storage::UnsavedBlocks).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::FileId;
use tidewater_protocol::upkeep::FindFenced;
use tokio::time::{Instant, sleep};

use crate::worker::{Maintenance, TaskError};

/// A writer has this long to save its file before that is asked about. A guess.
const PERIOD: Duration = Duration::from_secs(2);

/// With very many files, the count rests for this many times as long as it took. A guess.
const REST_PER_COUNT: u32 = 9;

impl Maintenance {
    pub async fn count_unsaved(self: Arc<Self>) {
        let mut pause = PERIOD;
        loop {
            let files = self.storage.unsaved().files();
            sleep(pause).await;
            let began = Instant::now();
            pause = match self.unsaved_among(&files).await {
                Ok(unsaved) => {
                    self.storage.unsaved().handle_answer(&files, &unsaved);
                    PERIOD.max(began.elapsed() * REST_PER_COUNT)
                }
                Err(_) => PERIOD,
            };
        }
    }

    /// Those of `files` that may yet be saved. The blocks of a fenced one are being erased.
    async fn unsaved_among(&self, files: &[FileId]) -> Result<BTreeSet<FileId>, TaskError> {
        let (records, mut unsaved) = (self.records(files.to_vec()).await?, BTreeSet::new());
        let unrecorded = files.iter().copied().filter(|it| !records.contains_key(it));
        for (shard, files) in self.by_home(unrecorded.collect()) {
            let call = FindFenced(shard, files);
            let fenced = self.client.call_replica(shard.into(), &call).await?;
            unsaved.extend(call.1.into_iter().filter(|it| !fenced.contains(it)));
        }
        Ok(unsaved)
    }
}
