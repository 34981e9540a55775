//! Finding damage before a reader does.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tidewater_blocks::CodedSpan;
use tidewater_protocol::Time;
use tidewater_protocol::block::{BlockId, Refusal, SpanId};
use tidewater_protocol::fetch::claim;
use tidewater_protocol::volume::DiskAt;
use tokio::time::sleep;

use crate::calls::Lane;
use crate::gather::decode;
use crate::keeper::{Keeper, Place, Setback};

/// How often the scrub looks for places whose time has come.
const TICK: Duration = Duration::from_secs(1);

impl Keeper {
    /// Scrubs each place once in each period. Every place has its own moment in the period, so the
    /// work is spread out, and a node that restarts goes on where it was.
    pub async fn scrub(self: Arc<Self>) {
        self.mirror.caught_up().await;
        let mut last = self.client.now();
        loop {
            sleep(TICK).await;
            let (now, period) = (self.client.now(), self.client.map().care.scrub_period.max(TICK));
            let is_due = |place: &Place| {
                let moment = claim(self.node, place.disk.0 ^ u64::from(place.volume.0));
                let round =
                    |time: Time| (u128::from(time.0) + u128::from(moment)) / period.as_nanos();
                round(now) > round(last)
            };
            let places = self.mirror.places().into_iter().map(|(place, _)| place);
            let mut due: Vec<_> = places.filter(is_due).collect();
            due.sort_by_key(|place| place.disk);
            join_all(due.chunk_by(|a, b| a.disk == b.disk).map(|it| self.scrub_in_turn(it))).await;
            last = now;
        }
    }

    async fn scrub_in_turn(&self, places: &[Place]) {
        for &place in places {
            if let Err(setback) = self.scrub_place(place).await {
                tracing::debug!(?place, %setback, "a scrub was not completed");
            }
        }
    }

    async fn scrub_place(&self, place: Place) -> Result<(), Setback> {
        let (_, site) = self.mirror.site(place.volume, self.region)?;
        if site.disks[place.index].disk != place.disk {
            return Ok(());
        }
        // This compares the blocks' ids, and so their spans' lengths and checksums, with the records.
        let mut outcome = self.tidy(place.disk, place.volume, Time::ZERO).await;
        // A span may be missing from the whole region. One disk of each site looks out for that.
        outcome = outcome.and(self.check(place, place.index == 0).await);
        let mut after = None;
        while let Some(blocks) = self.own_blocks(place.disk, place.volume, &mut after).await? {
            for block in blocks.into_iter().filter(|block| usize::from(block.index) == place.index)
            {
                outcome = outcome.and(self.scrub_block(place, block).await);
            }
        }
        outcome
    }

    async fn scrub_block(&self, place: Place, block: BlockId) -> Result<(), Setback> {
        let span = block.span;
        let read = self.on_disk(place.disk, move |disk| disk.read_block(block).map(drop));
        match self.pace.behind_users(place.disk, span, read).await {
            Err(Setback::Disk(Refusal::Damaged)) => {
                self.storage.note_damage(place.disk, block);
                self.mend_block(place.disk, block).await?;
            }
            Err(Setback::Disk(Refusal::Missing)) => return Ok(()),
            other => other?,
        }
        let auditor =
            span.file.random().wrapping_add(span.number.into()) as usize % span.geometry.width();
        if auditor == place.index {
            self.pace.behind_users(place.disk, span, self.audit(span)).await
        } else {
            Ok(())
        }
    }

    /// Checks that a span's data has the span's CRC and digest and that its parity matches, and replaces
    /// any block that is wrong. Page checksums cannot tell: a faulty writer's agree with its mistake.
    async fn audit(&self, id: SpanId) -> Result<(), Setback> {
        let (_, site) = self.mirror.site(id.volume, self.region)?;
        let read =
            |(index, &at): (usize, &DiskAt)| self.read_block(at, id.block(index), Lane::Background);
        let blocks = join_all(site.disks.iter().enumerate().map(read)).await;
        let found: Vec<_> =
            blocks.into_iter().map(|block| Some(block.ok()?.data().clone())).collect();
        if found.len() != id.geometry.width() || found.iter().flatten().count() < id.geometry.data()
        {
            return Ok(());
        }
        let known = found.clone();
        let decoding = move || decode_despite_errors(id, &known);
        let right = match self.background.compute(id.len as usize, decoding).await {
            Some(right) => right,
            None => match self.origin_if_saved(id).await? {
                Some(origin) => self.gather_abroad(id, origin).await?,
                None => return Ok(()),
            },
        };
        for ((found, right), &at) in found.iter().zip(right.blocks()).zip(&site.disks) {
            if found.as_ref().is_some_and(|found| found != right.data()) {
                self.storage.note_damage(at.disk, right.id());
                self.replace_block(at, right).await?;
            }
        }
        Ok(())
    }
}

/// Decodes a span although up to two of the `known` blocks may be wrong, by leaving out each pair.
fn decode_despite_errors(id: SpanId, known: &[Option<Bytes>]) -> Option<CodedSpan> {
    // The last blocks are left out first. They are parity, which a healthy span does not need.
    let pairs = (0..known.len()).rev().flat_map(|a| (0..=a).rev().map(move |b| (a, b)));
    pairs.into_iter().find_map(|(a, b)| {
        let mut trusted = known.to_vec();
        (trusted[a], trusted[b]) = (None, None);
        decode(id, trusted).ok().filter(CodedSpan::matches_digest)
    })
}
