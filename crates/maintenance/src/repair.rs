//! Completing successors, and checking a disk that has booted or been rolled back against its peers.
//!
//! Both begin by enforcing the volume's epoch, and only then list what the disks hold. A writer needs
//! every disk's acknowledgement, so after that no span can be added under an older epoch without
//! being in the listing. Under the newer epoch, whoever writes knows of the successor.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{AbortHandle, abortable, join_all};
use futures::stream::FuturesUnordered;
use tidewater_protocol::block::{BlockServiceError, EnforceEpoch};
use tidewater_protocol::losses::ReportLosses;
use tidewater_protocol::registry::{PassEpoch, Succeed};
use tidewater_protocol::volume::{DiskAt, Epoch, Geometry, Site, Volume};
use tidewater_protocol::{DiskId, GroupId};
use tokio::time::{Instant, sleep};

use crate::inventory::Inventory;
use crate::mirror::POLL_PERIOD;
use crate::rollback::{Occasion, Standing};
use crate::worker::{Maintenance, Place, TaskError};

/// How many volumes a node works on at once, or one for each disk if that is more. Moves that can wait
/// leave half of that free.
const JOBS: usize = 8;

/// The pause after a job has failed doubles from the first of these to the second.
const MIN_PAUSE: Duration = Duration::from_millis(500);
const MAX_PAUSE: Duration = Duration::from_secs(8);

/// A successor whose job has failed this often, over this long, is stalled, and the registry looks for another.
/// The cause may be a quota, or a missing route. The time is a guess, longer than a node takes to restart.
const STALLED_AFTER_FAILURES: u32 = 3;
const STALLED_AFTER: Duration = Duration::from_secs(30);

/// For how long its disk is then chosen last. A guess.
const STALLED_FOR: Duration = Duration::from_secs(5 * 60);

/// Work on one place, or one disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    /// Fill the successor that was appointed in that epoch, and have it listed.
    Succeed(Place, Epoch),
    /// Compare a listed disk with its peers. It may be an old copy of itself.
    Check(Place, Occasion),
    /// Report the volumes in which a disk that was restarted has been compared with no peer that kept running.
    ReportRestart(DiskId, Occasion),
}

/// How soon a job is due. Those that sort first go first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    /// The volume could lose this many more disks.
    Repair(isize),
    Check,
    Move,
}

/// What became of the jobs that this process has started.
#[derive(Default)]
struct Ledger {
    running: BTreeMap<Job, AbortHandle>,
    /// When each job that failed may be tried again, and how long it last waited.
    resting: BTreeMap<Job, (Instant, Duration)>,
    /// When each job first failed, and how often it has, other than for want of the metadata nodes.
    failing: BTreeMap<Job, (Instant, u32)>,
    done: BTreeSet<Job>,
    /// The mirror's count of setbacks. What was done before the last one went by other sites.
    setbacks: u64,
}

impl Maintenance {
    pub async fn repair(self: Arc<Self>) {
        self.mirror.caught_up().await;
        let (mut ledger, mut jobs) = (Ledger::default(), FuturesUnordered::new());
        loop {
            ledger.handle_setbacks(self.mirror.setbacks());
            let occasion = |disk| Some((disk, self.progress_of(disk).occasion?));
            let disks = self.disks().into_iter().filter_map(occasion).collect();
            let mut wanted = self.wanted_jobs(&disks);
            self.finish_checks(disks, &mut wanted, &ledger);
            ledger.keep_only(&wanted);
            let mut due: Vec<_> =
                wanted.into_iter().filter(|(job, _)| ledger.is_due(job)).collect();
            due.sort_by_key(|&(_, need)| need);
            let most = JOBS.max(self.disks().len());
            for (job, need) in due {
                if ledger.running.len() < if need == Need::Move { most / 2 } else { most } {
                    let (work, handle) = abortable(self.clone().work(job));
                    ledger.running.insert(job, handle);
                    jobs.push(self.client.env().spawn_owned(work));
                }
            }
            tokio::select! {
                biased;
                Some(Ok((job, result))) = jobs.next() => {
                    if let (Job::Succeed(place, _), Err(setback)) = (job, &result)
                        && ledger.count_failure(job, setback)
                    {
                        let until = Some(Instant::now() + STALLED_FOR);
                        self.progress.lock().entry(place.disk).or_default().stalled_until = until;
                    }
                    ledger.finish(job, result);
                }
                () = sleep(POLL_PERIOD) => {}
            }
        }
    }

    fn wanted_jobs(&self, disks: &BTreeMap<DiskId, Occasion>) -> BTreeMap<Job, Need> {
        let job = |(place, volume): (Place, Arc<Volume>)| {
            let site = volume.sites.get(&self.region)?;
            let occasion = *disks.get(&place.disk)?;
            let Some(successor) =
                site.successor(place.index).filter(|next| next.at.disk == place.disk)
            else {
                return Some((Job::Check(place, occasion), Need::Check));
            };
            let margin = self.margin(volume.geometry, site);
            Some((
                Job::Succeed(place, successor.since),
                if successor.rebuilds { Need::Repair(margin) } else { Need::Move },
            ))
        };
        self.mirror.places().into_iter().filter_map(job).collect()
    }

    /// How many more of its disks a site could lose.
    pub fn margin(&self, geometry: Geometry, site: &Site) -> isize {
        let is_lost = |&(index, at): &(usize, &DiskAt)| {
            self.mirror.is_silent(at.node)
                || site.successor(index).is_some_and(|next| next.rebuilds)
        };
        geometry.parity() as isize - site.disks.iter().enumerate().filter(is_lost).count() as isize
    }

    /// A disk counts as checked from the first time that none of its places is left to check, and its
    /// restart has been reported. Adds the job for that to those that are `wanted`.
    fn finish_checks(
        &self,
        disks: BTreeMap<DiskId, Occasion>,
        wanted: &mut BTreeMap<Job, Need>,
        ledger: &Ledger,
    ) {
        let undone = wanted.keys().filter(|job| !ledger.done.contains(job));
        let unchecked: BTreeSet<_> = undone
            .filter_map(|job| if let Job::Check(place, _) = job { Some(place.disk) } else { None })
            .collect();
        for (disk, occasion) in disks.into_iter().filter(|(disk, _)| !unchecked.contains(disk)) {
            let report = Job::ReportRestart(disk, occasion);
            if occasion.starts <= 1 || ledger.done.contains(&report) {
                self.progress.lock().entry(disk).or_default().checked = Some(occasion);
            } else if self.progress_of(disk).checked != Some(occasion) {
                wanted.insert(report, Need::Check);
            }
        }
    }

    async fn work(self: Arc<Self>, job: Job) -> (Job, Result<(), TaskError>) {
        if let Job::Succeed(place, _) | Job::Check(place, _) = job
            && let Err(setback) = self.report_lost_epoch(place).await
        {
            return (job, Err(setback));
        }
        let result = match job {
            Job::Succeed(place, _) => self.succeed(place).await,
            Job::Check(place, _) => self.check(place, false).await,
            Job::ReportRestart(disk, _) => self.report_restart(disk).await,
        };
        (job, result)
    }

    /// Tells the registry if the disk enforces a later epoch than the site has. Usually the mirror is
    /// only behind. The job then waits for it, since no later one may come to ask again.
    async fn report_lost_epoch(&self, Place { volume, disk, .. }: Place) -> Result<(), TaskError> {
        let epoch = self.on_disk(disk, move |disk| disk.enforce(volume, Epoch::default())).await?;
        let known = self.mirror.site(volume, self.region)?.1.epoch;
        if epoch > known {
            if !self.is_site_current(volume, self.region, Some(known)).await? {
                return Err(BlockServiceError::StaleEpoch.into());
            }
            // The registry has lost a move, so the blocks may be on disks that it knows nothing of.
            let mut report = ReportLosses::new(self.region);
            report.suspect.insert(volume);
            self.report_losses(&report).await?;
            let call = PassEpoch { volume, region: self.region, epoch };
            self.client.call_leader(GroupId::Registry, &call).await?;
        }
        Ok(())
    }

    async fn succeed(&self, place: Place) -> Result<(), TaskError> {
        let _lock = self.lock_volume(place.volume).await;
        let (geometry, site) = self.mirror.site(place.volume, self.region)?;
        let successor = *site.successor(place.index).ok_or(TaskError::NoSite)?;
        let rollbacks = self.rollbacks_among(&site.disks).await;
        let mut inventory = self.enforce(place, geometry, &site).await;
        let witnesses = |inventory: &Inventory| {
            site.disks.iter().filter(|&&at| inventory.has_heard(at)).count()
        };
        if witnesses(&inventory) < geometry.data() {
            inventory.disks.extend(self.disks_abroad(place));
        }
        let mut losses = self.fill(place, &site, &mut inventory).await?.losses;

        let may_have_lost =
            successor.rebuilds || rollbacks.values().any(|&is_rolled_back| is_rolled_back);
        if lacks_witnesses(geometry, &site, &inventory, &rollbacks)? && may_have_lost {
            losses.suspect.insert(place.volume);
        }
        // A successor is listed with gaps only if the fault is not in its own view of the others.
        let is_heard_or_away = |&at: &DiskAt| {
            let refused = |(it, why): &(_, _)| *it == at && matches!(why, TaskError::Disk(_));
            inventory.has_heard(at)
                || inventory.absent.iter().any(refused)
                || self.mirror.is_silent(at.node)
                || !self.client.map().nodes.contains_key(&at.node)
        };
        let has_heard_enough = (losses.is_empty() || site.disks.iter().all(is_heard_or_away))
            && (successor.rebuilds || inventory.has_heard(site.disks[place.index]));
        if !has_heard_enough {
            return Err(TaskError::TooFewDisks);
        }
        self.report_losses(&losses).await?;
        let call = Succeed {
            volume: place.volume,
            region: self.region,
            epoch: site.epoch,
            disk: place.disk,
        };
        let is_listed = self.client.call_leader(GroupId::Registry, &call).await?;
        if is_listed { Ok(()) } else { Err(BlockServiceError::StaleEpoch.into()) }
    }

    /// Restores what a listed disk lacks of its peers' spans, and if asked of other regions' too.
    pub async fn check(&self, place: Place, abroad: bool) -> Result<(), TaskError> {
        let (geometry, site) = self.mirror.site(place.volume, self.region)?;
        let rollbacks = match self.progress_of(place.disk).standing {
            Standing::RolledBack(_) => Some(self.rollbacks_among(&site.disks).await),
            Standing::Current | Standing::Unknown => None,
        };
        let mut inventory = self.enforce(place, geometry, &site).await;
        if abroad {
            inventory.disks.extend(self.disks_abroad(place));
        }
        let mut gaps = self.fill(place, &site, &mut inventory).await?;
        // This disk may be one failure. With a second away, any that answered has forgotten nothing.
        let away = site.disks.iter().filter(|&&at| !inventory.has_heard(at)).count();
        if away > 1 {
            return Err(TaskError::TooFewDisks);
        }
        if let Some(rollbacks) = rollbacks
            && lacks_witnesses(geometry, &site, &inventory, &rollbacks)?
        {
            gaps.losses.suspect.insert(place.volume);
        }
        self.report_losses(&gaps.losses).await?;
        if gaps.any_unsaved { Err(TaskError::TooFewBlocks) } else { Ok(()) }
    }

    /// Has the site's disks enforce its epoch, and returns an inventory of those that now do.
    async fn enforce(&self, place: Place, geometry: Geometry, site: &Site) -> Inventory {
        let enforce = |(index, at): (usize, DiskAt)| async move {
            let call = EnforceEpoch { disk: at.disk, volume: place.volume, epoch: site.epoch };
            // No writer can have an epoch before the first.
            let is_first = site.epoch == Epoch::default().next();
            (index, at, if is_first { Ok(site.epoch) } else { self.ask(at.node, call).await })
        };
        let mut inventory = Inventory::new(place.volume, geometry, Vec::new());
        for (index, at, enforced) in join_all(site.holders().map(enforce)).await {
            match enforced {
                Ok(_) => inventory.disks.push((index, at)),
                Err(setback) => inventory.absent.push((at, setback)),
            }
        }
        inventory
    }

    fn disks_abroad(&self, place: Place) -> Vec<(usize, DiskAt)> {
        let regions = self.other_regions(self.region).into_iter();
        let sites = regions.filter_map(|region| self.mirror.site(place.volume, region).ok());
        sites.flat_map(|(_, site)| site.disks.into_iter().enumerate()).collect()
    }
}

/// Whether more of a site's disks than it has parity are gone or rolled back, so that a span may have
/// left no trace in `inventory`. The `rollbacks` must have been asked for before that was listed. It
/// fails if the answer depends on a disk that could not tell.
fn lacks_witnesses(
    geometry: Geometry,
    site: &Site,
    inventory: &Inventory,
    rollbacks: &BTreeMap<DiskAt, bool>,
) -> Result<bool, TaskError> {
    let heard = || site.disks.iter().filter(|&&at| inventory.has_heard(at));
    let count = |answer| heard().filter(|at| rollbacks.get(at).copied() == answer).count();
    let (witnesses, unsure) = (count(Some(false)), count(None));
    if witnesses < geometry.data() && unsure > 0 {
        return Err(TaskError::TooFewDisks);
    }
    Ok(witnesses < geometry.data())
}

impl Ledger {
    /// Stops and forgets the jobs that the registry has overtaken.
    fn keep_only(&mut self, wanted: &BTreeMap<Job, Need>) {
        let overtaken = self.running.extract_if(.., |job, _| !wanted.contains_key(job));
        overtaken.for_each(|(_, handle)| handle.abort());
        self.resting.retain(|job, _| wanted.contains_key(job));
        self.failing.retain(|job, _| wanted.contains_key(job));
        self.done.retain(|job| wanted.contains_key(job));
    }

    fn handle_setbacks(&mut self, setbacks: u64) {
        if std::mem::replace(&mut self.setbacks, setbacks) != setbacks {
            self.keep_only(&BTreeMap::new());
        }
    }

    fn is_due(&self, job: &Job) -> bool {
        let has_rested = self.resting.get(job).is_none_or(|&(until, _)| until <= Instant::now());
        has_rested && !self.running.contains_key(job) && !self.done.contains(job)
    }

    /// Returns whether the job is now stalled.
    fn count_failure(&mut self, job: Job, setback: &TaskError) -> bool {
        if matches!(setback, TaskError::Metadata(_)) {
            return false;
        }
        let (first, count) = self.failing.entry(job).or_insert((Instant::now(), 0));
        *count += 1;
        *count >= STALLED_AFTER_FAILURES && first.elapsed() >= STALLED_AFTER
    }

    fn finish(&mut self, job: Job, result: Result<(), TaskError>) {
        self.running.remove(&job);
        let Err(setback) = result else {
            self.done.insert(job);
            return;
        };
        let pause =
            self.resting.get(&job).map_or(MIN_PAUSE, |&(_, last)| (last * 2).min(MAX_PAUSE));
        self.resting.insert(job, (Instant::now() + pause, pause));
        tracing::debug!(?job, %setback, "a repair has to wait");
    }
}
