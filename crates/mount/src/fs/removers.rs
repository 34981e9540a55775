//! Noticing that the removal of a tree was killed, so that `restore` counts it as a run of the removal that ends the tree.
//!
//! Such a run makes the same calls as a job that drops some old files. But the job ends by itself.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_client::{Client, DirId, Time};
use tokio::time::{Instant, sleep};

use crate::procfs::{Ending, Pid, Processes};

/// A process that has removed nothing for this long is doing something else. It is looked at so often. Guesses.
const IDLE_AFTER: Duration = Duration::from_secs(5);
const LOOK_PERIOD: Duration = Duration::from_millis(100);

/// How many processes are watched, each by a descriptor. A guess.
const MAX_WATCHED: usize = 64;

/// A process that has left more directories than this unfinished removes no tree. A guess, above the depth of one.
const MAX_UNFINISHED: usize = 256;

/// The processes that have lately removed what they had listed.
#[derive(Clone, Default)]
pub struct Removers(Arc<Mutex<HashMap<Pid, Remover>>>);

struct Remover {
    last_call: Instant,
    calls: usize,
    /// The directories that it has begun to empty, with when it listed each.
    unfinished: BTreeMap<DirId, Time>,
}

/// A removal that is under way.
pub struct Removal(Removers, Pid);

impl Removers {
    /// The process, for which `client` acts, is about to remove an entry of the directory that it has listed at that time.
    pub fn begin(
        &self,
        (processes, process): (&dyn Processes, Pid),
        client: &Client,
        (dir, listed): (DirId, Time),
    ) -> Option<Removal> {
        let mut all = self.0.lock();
        if !all.contains_key(&process) {
            let ending = (all.len() < MAX_WATCHED).then(|| processes.ending(process))??;
            client.env().spawn(self.clone().watch(process, ending, client.clone()));
        }
        let new = Remover { last_call: Instant::now(), calls: 0, unfinished: BTreeMap::new() };
        let remover = all.entry(process).or_insert(new);
        remover.calls += 1;
        if remover.unfinished.len() <= MAX_UNFINISHED {
            remover.unfinished.insert(dir, listed);
        }
        Some(Removal(self.clone(), process))
    }

    /// The process has removed `dir` itself.
    pub fn finish(&self, process: Pid, dir: DirId) {
        if let Some(remover) = self.0.lock().get_mut(&process) {
            remover.unfinished.remove(&dir);
        }
    }

    async fn watch(self, process: Pid, ending: Ending, client: Client) {
        let unfinished = loop {
            sleep(LOOK_PERIOD).await;
            let (was_killed, mut all) = (ending.was_killed(), self.0.lock());
            let is_over = |it: &Remover| {
                it.calls == 0 && (was_killed.is_some() || it.last_call.elapsed() >= IDLE_AFTER)
            };
            if all.get(&process).is_none_or(is_over) {
                let unfinished = all.remove(&process).map(|it| it.unfinished);
                break unfinished
                    .filter(|it| was_killed == Some(true) && it.len() <= MAX_UNFINISHED);
            }
        };
        for (dir, listed) in unfinished.into_iter().flatten() {
            // If this fails, a restore names what the process took, and leaves it out.
            _ = client.note_interrupted_removal(dir, listed).await;
        }
    }
}

impl Drop for Removal {
    fn drop(&mut self) {
        if let Some(remover) = self.0.0.lock().get_mut(&self.1) {
            (remover.calls, remover.last_call) = (remover.calls - 1, Instant::now());
        }
    }
}
