//! Removing a whole subtree, which is many operations.
//!
//! Each of them relies on the whole path from the caller's, and follows no link below the top. So nothing is
//! removed that is no longer there. If any directory on the way has moved, the removal starts over at the top.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tidewater_protocol::read::{List, Listed};
use tidewater_protocol::write::{Bulk, Op};
use tidewater_protocol::{DirId, FsError, MAX_DEPTH, Place, Resolved, Time, Timed};

use crate::error::IsNo;
use crate::path::{Ending, Path};
use crate::read::{LastLink, Reached};
use crate::retry::deadline_after;
use crate::walk::{TRIES_WITH_SHORTCUTS, Walk};
use crate::{AsPath, Client, Result, Writing, run_steps};

/// [`Client::remove_all`] empties so many directories at once, and removes so many entries of each.
const PARALLEL_DIRECTORIES: usize = 32;
const PARALLEL_REMOVES: usize = 64;

struct Subdirectory {
    dir: Resolved,
    entry: Place,
}

/// One try at emptying the directory that a walk has reached.
struct Emptying<'a> {
    top: &'a Walk<'a>,
    has_removed: AtomicBool,
    /// Whether a directory is listed inside itself. Only some names on that way are second names, which can go while
    /// they have entries. So the others are passed over, and the removal of the top tells whether anything is left.
    has_met_cycle: AtomicBool,
    first_listed: &'a FirstListed,
}

/// When each directory was first listed, in any try. A restore brings back what was removed from it since.
type FirstListed = Mutex<HashMap<DirId, Time>>;

impl Client {
    /// Removes a file, or a directory with all that is in it. Links are removed, never followed.
    pub async fn remove_all(&self, path: impl AsPath) -> Result<Time> {
        self.plain().remove_all(path).await
    }
}

#[allow(missing_docs, reason = "as in Client")]
impl Writing<'_> {
    pub async fn remove_all(&self, path: impl AsPath) -> Result<Time> {
        let steps = self.client.in_steps();
        steps
            .with(self.options.clone())
            .remove_tree(path)
            .await
            .map_err(|error| steps.after_steps(error))
    }

    async fn remove_tree(&self, path: impl AsPath) -> Result<Time> {
        let parsed = Path::new(&path)?.without_slash();
        if parsed.ending == Ending::Dot {
            return Err(FsError::Invalid.into());
        }
        let emptier = self.clone().in_bulk(Some(Bulk::Surely));
        let mut walk = emptier.walk_to_write(&parsed)?;
        walk.catch_up().await?;
        let (mut begun, first_listed) = (None, FirstListed::default());
        loop {
            let emptied = walk.empty_if_directory(&mut begun, &first_listed).await;
            if walk.stands(&emptied).await? {
                let Some(dir) = emptied? else { return self.remove(path).await };
                let after = first_listed.lock().get(&dir).copied();
                return self.remove_emptied_dir(path, after).await;
            }
        }
    }
}

impl Walk<'_> {
    /// Once it has `begun` on one directory, it leaves alone whatever else takes that one's name.
    async fn empty_if_directory(
        &mut self,
        begun: &mut Option<DirId>,
        first_listed: &FirstListed,
    ) -> Result<Option<DirId>> {
        let dir = match self.reach_into(LastLink::Keep).await? {
            Reached::Directory(dir) if begun.is_none_or(|id| id == dir.id) => dir,
            _ => return Ok(*begun),
        };
        let id = dir.id;
        let (has_removed, has_met_cycle) = Default::default();
        let emptying = Emptying { top: self, has_removed, has_met_cycle, first_listed };
        let emptied = emptying.empty(dir).await;
        if emptying.has_removed.into_inner() {
            *begun = Some(id);
            // The timeout is for each step.
            self.deadline = deadline_after(self.client.timeout);
        }
        emptied.map(|()| Some(id))
    }
}

impl Emptying<'_> {
    /// The files go level by level on the way down, and the directories on the way back up.
    async fn empty(&self, top: Resolved) -> Result<()> {
        let mut levels = vec![self.remove_files_in(&top).await?];
        while let Some(level) = levels.last().filter(|level| !level.is_empty()) {
            let emptied: Vec<_> = level.iter().map(|it| self.remove_files_in(&it.dir)).collect();
            levels.push(
                run_steps(emptied, PARALLEL_DIRECTORIES).await?.into_iter().flatten().collect(),
            );
        }
        for level in levels.into_iter().rev() {
            let removal = |Subdirectory { dir, entry: at }| Op::RemoveDir {
                at,
                emptied_after: self.first_listed.lock().get(&dir.id).copied(),
            };
            self.remove_each(level.into_iter().map(removal).collect()).await?;
        }
        Ok(())
    }

    /// Returns what is left in `dir`.
    async fn remove_files_in(&self, dir: &Resolved) -> Result<Vec<Subdirectory>> {
        let (mut left, mut after, mut dir) = (Vec::new(), None, dir.clone());
        loop {
            let step = self.top.for_next_step();
            let call = List { scope: step.scope(dir.clone()), after, limit: List::MAX_LIMIT };
            let listed = step.ask(&call.scope, &call).await;
            // After lost writes a name can outlive its directory. Then only the name is left to remove.
            if (listed.is_no(FsError::StalePath) || listed.is_no(FsError::NotFound))
                && self.top.stale_tries >= TRIES_WITH_SHORTCUTS
                && step.is_missing(dir.id).await?
            {
                return Ok(left);
            }
            let Timed { time, value: page } = listed?;
            dir.at = time;
            self.first_listed.lock().entry(dir.id).or_insert(time);
            after = page.entries.last().filter(|_| page.more).map(|(name, _)| name.clone());
            let mut files = Vec::new();
            for (name, listed) in page.entries {
                let entry = Place { dir: dir.clone(), name };
                match listed {
                    // They can also leave a directory with a second name inside itself.
                    Listed::Directory(id) if dir.via.contains(&id) => {
                        self.has_met_cycle.store(true, Relaxed);
                        files.push(Op::RemoveDir { at: entry, emptied_after: None })
                    }
                    Listed::Directory(id) => {
                        left.push(Subdirectory { dir: below(&dir, id), entry })
                    }
                    Listed::File(_) => files.push(Op::Remove { at: entry }),
                }
            }
            self.remove_each(files).await?;
            if after.is_none() {
                return Ok(left);
            }
        }
    }

    async fn remove_each(&self, removals: Vec<Op>) -> Result<()> {
        let removals = removals.into_iter().map(|op| self.remove(op)).collect();
        run_steps(removals, PARALLEL_REMOVES).await.map(drop)
    }

    /// What someone else has removed meanwhile is gone too.
    async fn remove(&self, op: Op) -> Result<()> {
        let removed = self.top.for_next_step().mutate(op).await;
        self.has_removed.fetch_or(removed.is_ok(), Relaxed);
        let is_passed_over = removed.is_no(FsError::NotEmpty) && self.has_met_cycle.load(Relaxed);
        if is_passed_over || removed.is_no(FsError::NotFound) { Ok(()) } else { removed.map(drop) }
    }
}

/// The directory `id`, which was in `parent` at the time of its path. A tree can be deeper than a path may
/// be long. There it relies on as many directories from the top as fit, and on itself.
fn below(parent: &Resolved, id: DirId) -> Resolved {
    let via = parent.via.iter().copied().take(MAX_DEPTH - 1).chain([id]).collect();
    Resolved { id, via, at: parent.at }
}
