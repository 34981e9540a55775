//! What all drafts of a mount share, and the table that finds them by name.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_client::{Client, DirId, Forecast, Inode, Located, Name, Time};
use tokio::runtime::Handle as Runtime;

use super::anchor::Anchors;
use super::demands::Demands;
use super::endings::Endings;
use super::intents::Intents;
use super::occupancy::Occupancies;
use super::prefixes::Prefixes;
use super::upload::Turns;
use super::{Draft, Room};
use crate::cache::Cache;
use crate::changes::Changes;
use crate::close::Decision;
use crate::ctimes::Ctimes;
use crate::error::{Error, Result};
use crate::inodes::{Ino, Inodes, Place};
use crate::locks::Locks;
use crate::outages::Outages;
use crate::patience::Patience;
use crate::procfs::{Pid, Processes};
use crate::stats::Counters;

/// How often a wait for the primary looks whether there is an outage. A guess.
const LOOK_FOR_OUTAGE_EVERY: Duration = Duration::from_secs(1);

/// The longest that a call waits for the primary, if it also works without. A guess, far above a failover.
const TIMEOUT: Duration = Duration::from_secs(10);

pub struct DraftTable {
    /// Has the rights of the mount's credential.
    pub client: Client,
    pub drafts: Mutex<Drafts>,
    /// Those that are still open but can never be saved. No name leads to them.
    pub(super) failed: Mutex<Drafts>,
    /// Those of which the kernel has cached pages, so that an unlock or a rename need not go through all.
    pub(super) mapped: Mutex<HashMap<Ino, Weak<Draft>>>,
    /// Those that are still open, and whose name this mount has taken.
    pub(super) nameless: Mutex<Vec<Weak<Draft>>>,
    pub intents: Arc<Intents>,
    pub prefixes: Arc<Prefixes>,
    pub endings: Arc<Endings>,
    pub anchors: Anchors,
    pub inodes: Mutex<Inodes>,
    pub changes: Arc<Changes>,
    pub cache: Option<Cache>,
    pub patience: Option<Patience>,
    pub ctimes: Ctimes,
    pub locks: Arc<Locks>,
    pub occupancies: Occupancies,
    pub outages: Outages,
    pub processes: Arc<dyn Processes>,
    pub room: Arc<Room>,
    pub stats: Arc<Counters>,
    pub(super) runtime: Runtime,
    pub(super) turns: Turns,
    pub(super) forecast: Forecast,
    pub(super) demands: Arc<Mutex<Demands>>,
}

impl DraftTable {
    pub fn new(
        client: Client,
        room: Room,
        locks: Locks,
        (cache, patience): (Option<Cache>, Option<Patience>),
        processes: Arc<dyn Processes>,
    ) -> DraftTable {
        let (changes, stats) = (Arc::new(Changes::new()), Arc::new(Counters::default()));
        DraftTable {
            forecast: Forecast::new(&client),
            endings: Endings::new(client.clone(), room.directory.clone()).into(),
            anchors: Anchors::new(client.clone()),
            prefixes: Prefixes::new(client.clone(), room.directory.clone()).into(),
            intents: Intents::new(client.clone(), room.directory.clone()).into(),
            client,
            drafts: Mutex::default(),
            failed: Mutex::default(),
            mapped: Mutex::default(),
            nameless: Mutex::default(),
            inodes: Mutex::new(Inodes::new(changes.clone())),
            changes,
            cache,
            patience,
            ctimes: Ctimes::default(),
            locks: locks.into(),
            occupancies: Occupancies::default(),
            outages: Outages::new(processes.clone(), stats.clone()),
            processes,
            room: room.into(),
            stats,
            runtime: Runtime::current(),
            turns: Turns::new(),
            demands: Arc::default(),
        }
    }

    /// The newest version of a `file` that was at `place` at some `time`, wherever it is by now. Nothing if it has
    /// left no trail: it went longer ago than the retention, or to a directory that is closed to this mount.
    pub async fn locate(&self, place: &Place, time: Time, file: Inode) -> Result<Option<Located>> {
        // The time is too late if it is that of a version which was itself located.
        for since in [time, Time::ZERO] {
            match self.client.locate((place.dir, &place.name), since, file, None).await {
                Err(tidewater_client::Error::FsError(..)) => {}
                located => return Ok(Some(located?)),
            }
        }
        Ok(None)
    }

    /// Returns the refusal that a write in `dir` would get, once there is an outage.
    pub(super) async fn until_outage(&self, dir: DirId) -> tidewater_client::Error {
        loop {
            tokio::time::sleep(LOOK_FOR_OUTAGE_EVERY).await;
            if let Err(error) = self.client.require_no_outage(dir).await {
                return error;
            }
        }
    }

    /// Waits for an `answer` of the primary about `dir`, for a call that must go on without in an outage.
    pub async fn unless_out_of_reach<T>(
        &self,
        dir: DirId,
        answer: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            biased;
            answer = answer => Some(answer),
            _ = tokio::time::timeout(TIMEOUT, self.until_outage(dir)) => None,
        }
    }

    /// The drafts that can still send bytes to the cluster.
    pub(super) fn uploading(&self) -> Vec<Arc<Draft>> {
        let mut drafts = self.drafts.lock().all();
        drafts.extend(self.nameless.lock().iter().filter_map(Weak::upgrade));
        drafts
    }

    pub fn mapped_drafts(&self) -> Vec<Arc<Draft>> {
        let mut drafts: Vec<_> = self.mapped.lock().values().filter_map(Weak::upgrade).collect();
        drafts.retain(|it| it.may_have_changed_pages());
        drafts
    }

    /// Whether there are unsaved changes that no close will wait for, since they are a mapping's or their file has been released.
    pub fn has_leavers(&self) -> bool {
        let drafts = self.drafts.lock().all();
        let is_released = |it: &Draft| !it.writers.lock().rules.has_opens();
        drafts.iter().any(|it| it.is_dirty() && (it.may_have_changed_pages() || is_released(it)))
    }

    /// Waits for the saves that are under way for mappings which have ended, if `uid` waits for those.
    pub async fn until_unmapped(&self, uid: u32) {
        let drafts: Vec<_> = self.mapped.lock().values().filter_map(Weak::upgrade).collect();
        for draft in drafts.iter().filter(|it| it.may_hold_up(uid)) {
            draft.unmappings.closed().await;
        }
    }

    pub fn has_drafts_at(&self, place: &Place) -> bool {
        [&self.drafts, &self.failed].iter().any(|table| !table.lock().at(place).is_empty())
    }

    /// The drafts at `place` that the thread is kin to, and that can never be saved.
    pub fn failed_at(&self, place: &Place, thread: Pid) -> Vec<Arc<Draft>> {
        let mut failed = self.failed.lock().at(place);
        failed.retain(|draft| draft.is_kin(thread));
        failed
    }

    /// Whether a file that the cluster does not list yet is still to be saved in `dir`. The kernel tells of a last
    /// close only after it has returned, so the draft of a writer that has gone may linger.
    pub fn has_new_files_within(&self, dir: DirId) -> bool {
        let drafts = self.drafts.lock().within(dir);
        let is_wanted = |it: &Draft| !it.writers.lock().are_all_gone() || it.outline.lock().is_left;
        drafts.values().flatten().any(|it| !it.is_listed() && is_wanted(it))
    }

    /// The file at `place` has changed, other than by a call of the kernel's that names it.
    pub fn note_change(&self, place: &Place) {
        self.changes.note(place);
        self.cache.iter().for_each(|it| it.note_change(&self.inodes, place));
    }

    /// Refuses to publish the file at `place` if it is known to lack bytes that were written to it.
    pub async fn require_whole(&self, place: &Place) -> Result<()> {
        let (own, marked) = futures::future::join(
            self.intents.require_none_in_force(place),
            self.prefixes.require_whole(place),
        )
        .await;
        own.and(marked)
    }

    /// Gives the error of any draft at `place` that the thread has open and can never save. The kernel repeats a
    /// rename that says `ESTALE`, and the second try must not move the file as if it held the thread's bytes.
    pub async fn require_none_failed(&self, place: &Place, thread: Pid) -> Result<()> {
        for draft in self.failed_at(place, thread) {
            let work = draft.work.lock().await;
            if work.holds > 0 {
                work.require_sound()?;
            }
        }
        Ok(())
    }

    /// Begins to save each stream that has grown, and keeps the date and the saved bytes at hand for files that stay open.
    pub fn tend_drafts(self: &Arc<DraftTable>) {
        self.intents.forget_old();
        self.runtime.spawn(self.intents.clone().write_unwritten());
        self.mapped.lock().retain(|_, it| it.strong_count() > 0);
        self.prefixes.write_soon();
        self.nameless.lock().retain(|it| it.strong_count() > 0);
        let mut only_read = self.failed.lock().all();
        only_read.extend(self.nameless.lock().iter().filter_map(Weak::upgrade));
        for draft in only_read {
            self.runtime.spawn(draft.clone().find_base().then(|()| draft.tend_upload()));
        }
        let (drafts, client) = (self.drafts.lock().all(), self.client.clone());
        if !drafts.is_empty() {
            self.runtime.spawn(async move { client.refresh_date().await });
        }
        for draft in drafts {
            draft.writers.lock().forget_ended();
            self.runtime.spawn(draft.clone().keep_trail());
            let tending = draft.clone().tend_upload();
            self.runtime.spawn(draft.clone().find_base().then(|()| tending));
            let draft_table = self.clone();
            self.runtime.spawn(async move {
                // A line may say that the mapped file is ready.
                draft_table.until_unmapped(draft.client().user().uid).await;
                draft.save_if_growing().await;
            });
        }
    }

    /// Begins to set right the leases that an outage has left too wide or too narrow.
    pub fn tend_locks(&self) {
        for locks in self.locks.all() {
            // One that had closed the file before it ended has sent no word of that.
            locks.table.lock().forget_processes(|it| self.processes.has_ended(it));
            let stats = self.stats.clone();
            self.runtime.spawn(async move { locks.tend(&stats).await });
        }
    }

    /// Waits for the saves that are under way, saves the streams, and keeps what is unsaved of the other drafts.
    pub async fn shut_down(&self) {
        let end = async |draft: Arc<Draft>| {
            let mut work = draft.work.lock().await;
            work.fate.note_save(if draft.is_stream() {
                Ok(())
            } else {
                Err(Error(libc::ENOTCONN))
            });
            draft.end(&mut work, Decision::Save).await;
            if draft.outline.lock().is_left {
                let is_whole = work.body.spool.is_all_noted();
                Box::pin(draft.declare_intent(&mut work)).await;
                if let Some(left) = work.body.spool.leave() {
                    let (path, left) = (draft.path(), left.display());
                    if !is_whole {
                        tracing::warn!(
                            path,
                            "the spool has no room to note a stream's last changes, which are lost"
                        );
                        self.stats.count_unsaved_file();
                        work.intent = None;
                    }
                    tracing::warn!(path, %left, "a stream is left to the next mount with this spool");
                    draft.leave_table();
                    draft.outline.lock().place = None;
                }
                draft.finish(&mut work, true).await;
            }
        };
        let drafts = [&self.drafts, &self.failed].map(|table| table.lock().all()).concat();
        join_all(drafts.into_iter().map(end)).await;
        futures::future::join(self.leave_unfinished(), self.endings.leave()).await;
        self.prefixes.write_unwritten().await;
        self.intents.clone().write_unwritten().await;
        self.occupancies.leave_all().await;
    }
}

/// Several strangers can be writing to one name. Their drafts are kept oldest first.
#[derive(Default)]
pub struct Drafts(HashMap<DirId, BTreeMap<Name, Vec<Arc<Draft>>>>);

impl Drafts {
    pub(super) fn insert(&mut self, place: Place, draft: Arc<Draft>) {
        self.0.entry(place.dir).or_default().entry(place.name).or_default().push(draft);
    }

    pub(super) fn remove(&mut self, place: &Place, draft: &Draft) -> Option<Arc<Draft>> {
        let names = self.0.get_mut(&place.dir)?;
        let drafts = names.get_mut(&place.name)?;
        let removed = drafts.remove(drafts.iter().position(|other| other.ino == draft.ino)?);
        if drafts.is_empty() {
            names.remove(&place.name);
        }
        if names.is_empty() {
            self.0.remove(&place.dir);
        }
        Some(removed)
    }

    pub fn at(&self, place: &Place) -> Vec<Arc<Draft>> {
        self.0.get(&place.dir).and_then(|names| names.get(&place.name)).cloned().unwrap_or_default()
    }

    pub fn within(&self, dir: DirId) -> BTreeMap<Name, Vec<Arc<Draft>>> {
        self.0.get(&dir).cloned().unwrap_or_default()
    }

    pub(super) fn has_unlisted_within(&self, dir: DirId) -> bool {
        self.0.get(&dir).is_some_and(|names| names.values().flatten().any(|it| !it.is_listed()))
    }

    pub fn all(&self) -> Vec<Arc<Draft>> {
        self.0.values().flat_map(BTreeMap::values).flatten().cloned().collect()
    }
}
