//! Finding damage before a reader does.
//!
//! Each disk checks its own blocks against their spans' digests, and no block crosses the network unless one is wrong.
//! That is as good as comparing a span's blocks with each other: a digest allows one text for each block, and the
//! disks that first took them checked that those agree (`tidewater_blocks::cross_checksum`).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewater_blocks::{Disk, ScrubTimes};
use tidewater_protocol::block::BlockServiceError;
use tidewater_protocol::fetch::claim;
use tidewater_protocol::{DiskId, Time, VolumeId};
use tokio::time::sleep;

use crate::worker::{Maintenance, Place, TaskError};

/// How often the scrub looks for places whose time has come.
const TICK: Duration = Duration::from_secs(1);

/// The scrub of one disk.
#[derive(Default)]
struct Schedule {
    /// When the last complete scrub of each volume began, once that has been read from the disk.
    done: Option<ScrubTimes>,
    /// When the last scrub began, complete or not.
    tried: ScrubTimes,
}

impl Maintenance {
    /// Scrubs each place once in each period. Every place has its own moment in the period, so the
    /// work is spread out. A node that was down at that moment makes up for it when it starts.
    pub async fn scrub(self: Arc<Self>) {
        self.mirror.caught_up().await;
        let mut schedules = BTreeMap::<DiskId, Schedule>::new();
        loop {
            let mut listed = BTreeMap::<DiskId, Vec<Place>>::new();
            for (place, volume) in self.mirror.places() {
                let site = volume.sites.get(&self.region);
                if site.is_some_and(|site| site.disks[place.index].disk == place.disk) {
                    listed.entry(place.disk).or_default().push(place);
                }
            }
            let working = self.disks();
            working.iter().for_each(|&disk| _ = schedules.entry(disk).or_default());
            let disks = schedules.iter_mut().filter(|(disk, _)| working.contains(disk));
            let scrubs = disks.map(|(&disk, schedule)| {
                self.scrub_disk(disk, listed.remove(&disk).unwrap_or_default(), schedule)
            });
            join_all(scrubs).await;
            sleep(TICK).await;
        }
    }

    async fn scrub_disk(&self, disk: DiskId, places: Vec<Place>, schedule: &mut Schedule) {
        let (now, period) = (self.client.now(), self.client.map().care.scrub_period.max(TICK));
        if schedule.done.is_none() {
            let Ok(stored) = self.on_disk(disk, |disk| Ok(disk.scrub_times())).await else {
                return;
            };
            let never = || places.iter().map(|place| (place.volume, Time::ZERO)).collect();
            schedule.done = Some(stored.unwrap_or_else(never));
        }
        // A place that is new has just been written. No stored time may put a scrub off.
        let last = |volume: VolumeId| schedule.done.as_ref()?.get(&volume).copied();
        let mut done: ScrubTimes = (places.iter())
            .map(|place| (place.volume, last(place.volume).map_or(now, |time| time.min(now))))
            .collect();
        schedule.tried.retain(|volume, tried| done.contains_key(volume) && *tried <= now);
        self.note_scrubs(disk, &done, schedule).await;
        for place in places {
            let moment = claim(self.node, disk.0 ^ u64::from(place.volume.0));
            let round = |time: Time| (u128::from(time.0) + u128::from(moment)) / period.as_nanos();
            if round(now)
                > round(*schedule.tried.get(&place.volume).unwrap_or(&done[&place.volume]))
            {
                schedule.tried.insert(place.volume, now);
                match self.scrub_place(place).await {
                    Ok(()) => _ = done.insert(place.volume, now),
                    Err(setback) => tracing::debug!(?place, %setback, "a scrub was not completed"),
                }
                self.note_scrubs(disk, &done, schedule).await;
            }
        }
    }

    async fn note_scrubs(&self, disk: DiskId, done: &ScrubTimes, schedule: &mut Schedule) {
        self.progress.lock().entry(disk).or_default().oldest_scrub = done.values().min().copied();
        if schedule.done.replace(done.clone()).as_ref() != Some(done) {
            // If this fails, the next boot repeats some scrubs.
            let done = done.clone();
            _ = self.on_disk(disk, move |disk| disk.set_scrub_times(&done)).await;
        }
    }

    /// Succeeds if every block of the place was read, whatever was found and could be done about it.
    async fn scrub_place(&self, place: Place) -> Result<(), TaskError> {
        let note =
            |setback: TaskError| tracing::debug!(?place, %setback, "a scrub left something undone");
        // This compares the blocks' ids, and so their spans' lengths and checksums, with the records.
        self.tidy(place.disk, place.volume, Time::ZERO, true).await.map(drop).unwrap_or_else(note);
        // A span may be missing from the whole region. One disk of each site looks out for that.
        self.check(place, place.index == 0).await.unwrap_or_else(note);
        let mut after = None;
        while let Some(blocks) = self.own_blocks(place.disk, place.volume, &mut after).await? {
            for block in blocks.into_iter().filter(|block| usize::from(block.index) == place.index)
            {
                let read = self.on_disk(place.disk, move |disk: &Disk| disk.scrub(block));
                match self.pace.behind_users(place.disk, block.span, read).await {
                    Err(TaskError::Disk(BlockServiceError::Missing)) => {}
                    Err(TaskError::Disk(BlockServiceError::Damaged)) => {
                        self.storage.note_damage(place.disk, block);
                        self.mend_block(place.disk, block).await.unwrap_or_else(note);
                    }
                    Ok(true) => self.storage.note_damage(place.disk, block),
                    read => _ = read?,
                }
            }
        }
        Ok(())
    }
}
