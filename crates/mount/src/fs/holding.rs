//! Calls that take hold of a directory or a file, and the writes that start from one, outside the primary.
//!
//! A write from a working directory or a descriptor has no path left to check. So the path is checked when the
//! directory is entered or opened. Where that cannot be done, its lookups are kept for the write to judge.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use tidewater_client::{DirId, Error as ClientError, FsError, Id, Stat, Time};
use tidewater_protocol::MAX_DEPTH;

use super::files::Open;
use super::{FileSystem, Handle};
use crate::attributes::Attributes;
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::inodes::{Ino, Inode, Place, number_of};
use crate::procfs::{Grip, Pid, SystemCall, tick};
use crate::steps::{Steps, judge, note_outage, outwait_doubt, require_current, trace, up_to};
use crate::visits::Visit;
use crate::walks::Walked;

/// How often the mount looks whether it can judge the visits that were made in an outage. A guess.
const JUDGE_EVERY: Duration = Duration::from_millis(500);

/// Whether a directory is opened with the `flags` of `opendir`, or of the walks of `find` and `rm -r`. Those of
/// `tar -C` differ from the former by `O_NOCTTY`, and from the latter by `O_NOFOLLOW`.
fn begins_listing(flags: i32) -> bool {
    flags & libc::O_NONBLOCK != 0 && flags & (libc::O_NOCTTY | libc::O_NOFOLLOW) != libc::O_NOCTTY
}

impl FileSystem {
    /// Checks the path of a `chdir`, for which the kernel asks whether the caller may search `ino`.
    pub async fn check_entering(&self, caller: &Caller, ino: Ino) -> Result<()> {
        let Id::Directory(dir) = self.inode(ino)?.stat.id else { return Ok(()) };
        if !self.writes_from_afar() {
            return Ok(());
        }
        let walked = match grip_of(caller).await {
            Grip::ByChdir => caller.walked.clone(),
            Grip::Unseen if caller.walked.end == Some(ino) => caller.walked.clone(),
            Grip::ByFchdir | Grip::Unseen => Walked::default(),
            Grip::ByPathOnly | Grip::None => return Ok(()),
        };
        // `mkdir -p` enters each directory that the primary has just said to exist. Its write judges all those at once.
        if !(walked.follows_refusal && walked.steps.len() == 1) {
            self.refuse_if_stale(caller, &walked, (ino, dir)).await?;
        }
        self.note_visit(caller, &walked, (ino, dir), false).await;
        Ok(())
    }

    /// The same for an open with `O_PATH`, by which `cp` and `mv` hold their target directory. The kernel sends
    /// nothing for it but the lookups, so the last of those is checked: the one that has `found` this at `place`.
    pub(super) async fn check_handle(
        &self,
        caller: &Caller,
        place: &Place,
        found: Result<Attributes>,
    ) -> Result<Attributes> {
        let Ok(Attributes { ino, stat: Stat { id: Id::Directory(dir), .. }, .. }) = found else {
            return found;
        };
        if !self.writes_from_afar() {
            return found;
        }
        let may_be_last = |call: Option<Arc<SystemCall>>| {
            call.is_none_or(|it| it.may_end_at(place.name.as_bytes()))
        };
        let is_glimpse = match grip_of(caller).await {
            Grip::ByPathOnly if may_be_last(self.scout.call_of(caller).await) => false,
            Grip::Unseen => true,
            _ => return found,
        };
        let walked = self.walks.so_far(caller.thread);
        if is_glimpse && Box::pin(self.client.suspects_outage()).await {
            note_outage(&self.client, &walked.steps);
        }
        if is_glimpse || Box::pin(self.refuse_if_stale(caller, &walked, (ino, dir))).await.is_ok() {
            self.note_visit(caller, &walked, (ino, dir), is_glimpse).await;
            return found;
        }
        self.draft_table.inodes.lock().forget(ino, 1);
        self.scout.take(caller.thread);
        self.walks.refuse(caller.thread, place.name.clone());
        Err(Error::WALK_AGAIN)
    }

    /// The same for an open of a directory to read it, by which `tar -C` holds its target. One that is going to list it
    /// does not wait for the primary: [`crate::openings`] judges that if a write follows.
    pub(super) async fn check_open_dir(
        &self,
        caller: &Caller,
        end: (Ino, DirId),
        flags: i32,
    ) -> Result<()> {
        if !self.writes_from_afar() || caller.walked.steps.is_empty() {
            return Ok(());
        }
        let seen = match caller.window() {
            Some(window) => window.open_flags().await,
            None => None,
        };
        if !begins_listing(seen.unwrap_or(flags)) {
            self.refuse_if_stale(caller, &caller.walked, end).await?;
            // The descriptor may be passed to a child.
            self.note_visit(caller, &caller.walked, end, false).await;
        } else if self.client.suspects_outage().await {
            note_outage(&self.client, &caller.walked.steps);
        }
        Ok(())
    }

    pub(super) async fn note_opening(&self, caller: &Caller, handle: Handle, end: (Ino, DirId)) {
        if self.writes_from_afar() {
            let steps = self.whole_path(caller, &caller.walked, end).await;
            self.openings.open(handle, self.process_of(caller.thread), end.0, steps);
        }
    }

    /// For a call that may be only a read, and so goes on if the primary does not answer.
    async fn refuse_if_stale(
        &self,
        caller: &Caller,
        walked: &Walked,
        (ino, dir): (Ino, DirId),
    ) -> Result<()> {
        let (steps, _) = trace(&walked.steps, (ino, dir));
        let checked = if walked.hops.is_empty() {
            Some(Ok(()))
        } else {
            let on_path = caller.client().with(Default::default()).after_hops(&walked.hops);
            self.draft_table
                .unless_out_of_reach(dir, on_path.check_path(dir))
                .await
                .map(|it| it.map(drop))
        };
        match checked {
            Some(Ok(())) => steps.iter().for_each(|step| step.confirm()),
            Some(Err(ClientError::FsError(FsError::Outdated | FsError::NotFound, _))) => {
                return Err(Error::WALK_AGAIN);
            }
            Some(Err(ClientError::FsError(..) | ClientError::Forbidden)) => {}
            Some(Err(_)) | None => outwait_doubt(&self.client, &steps).await,
        }
        Ok(())
    }

    /// Notes a visit to the directory at the `end` of a walk, and to those above it.
    async fn note_visit(
        &self,
        caller: &Caller,
        walked: &Walked,
        end: (Ino, DirId),
        is_glimpse: bool,
    ) {
        let steps = self.whole_path(caller, walked, end).await;
        let visit =
            Visit { process: self.process_of(caller.thread), at: tick(), steps, is_glimpse };
        self.doubts.note(&visit);
        // Each of those has had a glimpse of its own.
        let above = visit.steps.iter().filter(|_| !is_glimpse).map(|it| (it.from, it.hop.dir));
        let above = above.filter(|&it| it != end).collect::<HashSet<_>>().into_iter();
        let above = above.filter_map(|it| Some((it.0, up_to(&visit.steps, it)?)));
        for (ino, steps) in above.chain([(end.0, &visit.steps[..])]) {
            let visits = self
                .draft_table
                .inodes
                .lock()
                .get(ino)
                .map(|it| it.visits.get_or_insert_default().clone());
            if let Ok(visits) = visits {
                visits.note(Visit { steps: steps.to_vec(), ..visit }, &*self.draft_table.processes);
            }
        }
    }

    /// Judges the visits of an outage once that is over.
    pub async fn judge_visits(self: Arc<FileSystem>) {
        loop {
            tokio::time::sleep(JUDGE_EVERY).await;
            let due = self.doubts.due();
            if !due.is_empty() && self.client.require_no_outage(DirId::ROOT).await.is_ok() {
                _ = judge(&self.client, &due).await;
            }
        }
    }

    /// Ends a thread's walk, because it has made another request.
    pub fn take_walk(&self, thread: Pid) -> Walked {
        let walked = self.walks.take(thread);
        if self.writes_from_afar() && walked.end.is_some() {
            self.past_walks.note(thread, &walked);
        }
        walked
    }

    /// Notes a rename by this mount, which is known to have come after the lookups so far.
    pub(super) fn note_own_move(&self, places: [&Place; 2], time: Time) {
        if self.writes_from_afar() {
            self.openings.moved(places, time);
            self.doubts.moved(places, time);
            for open in self.files.all() {
                open.walked.steps.iter().for_each(|step| step.moved(places, time));
            }
        }
    }

    /// Refuses a write in or to `ino` if it starts at a directory or a file that the caller came to by a stale path.
    pub async fn require_current_start(&self, caller: &Caller, ino: Ino) -> Result<()> {
        if !self.writes_from_afar() {
            return Ok(());
        }
        let steps = match self.end_of_walk(caller, ino)? {
            Some(end) => self.steps_to(caller, trace(&caller.walked.steps, end).1).await,
            None => self.steps_to_file(caller, ino).await.unwrap_or_default(),
        };
        require_current(&self.client, &steps).await
    }

    /// How the caller came by its descriptor of a saved version. An open to write has had its path checked.
    async fn steps_to_file(&self, caller: &Caller, ino: Ino) -> Option<Steps> {
        let inode = self.inode(ino).ok().filter(|it| it.draft.is_none())?;
        let process = self.process_of(caller.thread);
        let opens = self.files.all().into_iter().filter(|it| it.ino == ino);
        // The kernel does not say which descriptor it is, and the latest is the likeliest to be stale.
        let (own, others): (Vec<_>, Vec<_>) = opens.partition(|it| it.process == process);
        let latest = |opens: Vec<Arc<Open>>| {
            let walks = opens.into_iter().map(|it| it.walked.clone());
            walks.max_by_key(|it| it.steps.last().map(|step| step.answered))
        };
        let walked = latest(own)
            .or_else(|| self.past_walks.latest(caller.thread, ino))
            .or_else(|| latest(others))?;
        let end = (walked.last_parent.filter(|_| walked.end == Some(ino))?, inode.place?.dir);
        Some(self.whole_path(caller, &walked, end).await)
    }

    /// The lookups that have led the caller to the `end` of a walk, after those that had led it to the start.
    pub(super) async fn whole_path(
        &self,
        caller: &Caller,
        walked: &Walked,
        end: (Ino, DirId),
    ) -> Steps {
        let (own, starts) = trace(&walked.steps, end);
        self.steps_to(caller, starts).await.into_iter().chain(own).take(MAX_DEPTH).collect()
    }

    /// How the caller came to hold the directories that a walk `starts` at.
    async fn steps_to(&self, caller: &Caller, starts: HashSet<(Ino, DirId)>) -> Steps {
        let mut steps = Steps::new();
        for start in starts.into_iter().filter(|it| it.1 != DirId::ROOT) {
            steps.extend(self.steps_to_held(caller, start).await);
        }
        steps
    }

    /// The path by which the caller has opened or entered a directory, if that has yet to be judged.
    async fn steps_to_held(&self, caller: &Caller, dir: (Ino, DirId)) -> Steps {
        let visits = |inode: &mut Inode| Some((inode.visits.clone()?, number_of(&inode.stat)));
        let visits = self.draft_table.inodes.lock().get(dir.0).ok().and_then(visits);
        if visits.is_none() && self.openings.is_empty() {
            return Steps::new();
        }
        let process = self.process_of(caller.thread);
        match (self.openings.steps_to(process, dir), visits) {
            (Some(opened), _) => opened,
            (None, Some((it, number))) => {
                it.steps_of(process, number, &self.draft_table.processes).await
            }
            (None, None) => Steps::new(),
        }
    }

    /// All callers that the mount cannot see count as one process.
    pub(super) fn process_of(&self, thread: Pid) -> Pid {
        self.draft_table.processes.thread(thread).map_or(0, |it| it.process)
    }
}

async fn grip_of(caller: &Caller) -> Grip {
    match caller.window() {
        Some(window) => window.grip().await,
        None => Grip::Unseen,
    }
}
