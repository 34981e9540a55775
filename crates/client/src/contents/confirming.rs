//! Making sure, just before a file is saved, that its blocks are on the disks that its volumes have now.
//!
//! An acknowledgement can be old. While a file is open its disks may be lost, or be replaced by a repair
//! that could not read it. It can also be worthless from the start, if the writer went by an old list
//! of volumes and the disks had been given up. So a close asks again for each block that was stored
//! before the close began, and stores a span anew if its disks lack any. The save then names the epochs
//! of the sites that were asked, and is refused unless the registry still has those.

use std::collections::{BTreeMap, BTreeSet};

use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tidewater_protocol::block::{BlockServiceError, SpanId};
use tidewater_protocol::volume::{ChangedSites, DiskAt, Epoch, GetVolumes, Site};
use tidewater_protocol::{GroupId, MAX_SPANS, NumberedSpan, RpcError, Span, VolumeId};
use tokio::sync::SetOnce;
use tokio::time::{Instant, timeout_at};

use super::placing::Placed;
use super::span_write::straggler_timeout;
use super::tenure::Attempts;
use super::{BlockError, STALL_STEP};
use crate::retry::{Purpose, deadline_after};
use crate::{Client, Error, Result};

/// How many spans are asked about at once, and how many are stored anew at once. Both are guesses.
const LOOKS_AT_ONCE: usize = 16;
const REWRITES_AT_ONCE: usize = 2;

/// Where the spans of a file that is not yet saved are, as far as its writer knows.
pub(crate) struct Whereabouts {
    client: Client,
    attempts: Attempts,
    spans: Vec<Sighting>,
    sites: BTreeMap<VolumeId, Site>,
}

/// The last time that a span was found on the disks of its site.
struct Sighting {
    span: SpanId,
    /// The disks that it was written to, which may have left the site since.
    written_to: Vec<DiskAt>,
    epoch: Epoch,
    at: Instant,
}

/// What the disks of its site say of a span.
enum Look {
    /// It can be read, and each listed disk that answers has its block or is being replaced.
    Stored,
    /// Blocks are missing. Each is most likely to be found on the disk that is in its place here.
    Lacking(Vec<DiskAt>),
    TooFewAnswers,
}

impl Whereabouts {
    pub(super) fn new(client: Client, attempts: Attempts) -> Whereabouts {
        Whereabouts { client, attempts, spans: Vec::new(), sites: BTreeMap::new() }
    }

    /// Notes the file's next span, or one that was stored anew.
    pub(super) fn note(&mut self, Placed { span, site, at }: Placed) {
        let sighting = Sighting { span, written_to: site.disks.clone(), epoch: site.epoch, at };
        if let Some(old) = self.spans.get_mut(span.number as usize) {
            *old = sighting;
        } else {
            assert_eq!(span.number as usize, self.spans.len(), "spans are noted in order");
            self.spans.push(sighting);
        }
        self.sites.insert(span.volume, site);
    }

    pub fn spans(&self) -> Vec<Span> {
        self.spans.iter().map(|it| it.span.span()).collect()
    }

    /// The epochs of the sites, as far as they are known.
    pub fn epochs(&self) -> BTreeMap<VolumeId, Epoch> {
        self.spans.iter().map(|it| (it.span.volume, self.sites[&it.span.volume].epoch)).collect()
    }

    /// The spans that were stored, wholly or in part, and then stored anew.
    pub fn abandoned(&self) -> Vec<NumberedSpan> {
        let mut abandoned = self.attempts.other_than(&self.spans());
        // The request has room for the longest layout. What does not fit beside this one is left to the sweep.
        abandoned.truncate((MAX_SPANS - self.spans.len()) / 2);
        abandoned
    }

    /// Learns which of the sites have changed.
    pub async fn refresh(&mut self) -> Result<()> {
        let (client, mut known) = (&self.client, self.epochs());
        loop {
            let call = ChangedSites { region: client.region(), known: known.clone() };
            let changed = client.call_replica(GroupId::Registry, &call).await;
            let changed = changed.map_err(Error::before_write)?;
            let is_last = changed.len() < GetVolumes::PAGE as usize;
            for (volume, site) in changed {
                client.shared.contents.open.expire();
                known.remove(&volume);
                // A registry that was restored from a backup may not know the volume. No site has this epoch.
                let none = Site { epoch: Epoch::default(), disks: vec![], successors: vec![] };
                self.sites.insert(volume, site.unwrap_or(none));
            }
            if is_last {
                break;
            }
        }
        let map = client.map();
        let mut holders = self.sites.values().flat_map(Site::holders);
        if !holders.all(|(_, at)| map.nodes.contains_key(&at.node)) {
            client.refresh_map().await.map_err(Error::before_write)?;
        }
        Ok(())
    }

    /// Returns once every span has been found, at `since` or later, on the site that is known for it.
    pub async fn confirm(&mut self, since: Instant) -> Result<()> {
        // The sites may only be out of date, and then there is nothing to store anew.
        if self.look_for_all(since).await.is_empty() {
            return Ok(());
        }
        let client = self.client.clone();
        let mut retry = client.retry(Purpose::Read, deadline_after(client.timeout));
        loop {
            self.refresh().await?;
            let looks = self.look_for_all(since).await;
            let lacking = looks.into_iter().filter_map(|(number, look)| match look {
                Look::Lacking(disks) => Some((self.spans[number].span, disks)),
                _ => None,
            });
            let lacking: Vec<_> = lacking.collect();
            let (client, attempts) = (&client, &self.attempts.clone());
            let mut rewrites = stream::iter(lacking)
                .map(|(span, disks)| client.store_anew(span, attempts, disks))
                .buffer_unordered(REWRITES_AT_ONCE);
            while let Some(placed) = rewrites.next().await {
                let Some(placed) = placed.map_err(Error::before_write)? else { break };
                self.note(placed);
            }
            if self.due(since).is_empty() {
                return Ok(());
            }
            retry.recover(RpcError::Unreadable, 1).await.map_err(Error::before_write)?;
        }
    }

    /// The numbers of the spans that have not been found since then, or not on their sites.
    fn due(&self, since: Instant) -> Vec<usize> {
        let is_due =
            |it: &&Sighting| it.at < since || it.epoch != self.sites[&it.span.volume].epoch;
        self.spans.iter().filter(is_due).map(|it| it.span.number as usize).collect()
    }

    /// Looks for the spans that are due, and returns those that are not stored.
    async fn look_for_all(&mut self, since: Instant) -> Vec<(usize, Look)> {
        let (this, silent) = (&*self, &Mutex::default());
        let look = |number| async move { (number, this.look_for(number, silent).await) };
        let looks = stream::iter(self.due(since)).map(look).buffer_unordered(LOOKS_AT_ONCE);
        let mut looks: Vec<_> = looks.collect().await;
        for (number, _) in looks.extract_if(.., |(_, look)| matches!(look, Look::Stored)) {
            let sighting = &mut self.spans[number];
            (sighting.epoch, sighting.at) =
                (self.sites[&sighting.span.volume].epoch, Instant::now());
        }
        looks
    }

    /// Whether each disk of `site` that answers has its block. One that does not answer is added to the
    /// `silent` ones, which are not asked. As in a write, a disk is slow only beside the others.
    async fn ask_holders(
        &self,
        span: SpanId,
        site: &Site,
        silent: &Mutex<BTreeSet<DiskAt>>,
    ) -> Vec<(usize, DiskAt, bool)> {
        let (io, map) = (&self.client.shared.contents.io, &self.client.map());
        let is_readable = &SetOnce::new();
        let ask = |(index, at): (usize, DiskAt)| async move {
            let is_left = async {
                io.until_stalled(map, at.node, STALL_STEP).await;
                is_readable.wait().await
            };
            tokio::select! {
                biased;
                answer = io.confirm_block(map, at, span.block(index)) => (index, at, answer),
                _ = is_left => (index, at, Err(RpcError::Lost.into())),
            }
        };
        let asked = site.holders().filter(|(_, at)| !silent.lock().contains(at));
        let mut calls: FuturesUnordered<_> = asked.map(ask).collect();
        let (began, mut deadline, mut answers) = (Instant::now(), None, Vec::new());
        while let Some((index, at, answer)) = match deadline {
            Some(deadline) => timeout_at(deadline, calls.next()).await.unwrap_or(None),
            None => calls.next().await,
        } {
            match answer {
                Ok(()) => answers.push((index, at, true)),
                Err(BlockError::Refused(BlockServiceError::Missing | BlockServiceError::Full)) => {
                    answers.push((index, at, false));
                }
                Err(_) => _ = silent.lock().insert(at),
            }
            if answers.iter().filter(|(.., holds)| *holds).count() >= span.geometry.data() {
                _ = is_readable.set(());
                deadline.get_or_insert(Instant::now() + straggler_timeout(began));
            }
        }
        // A drained disk and its successor share a place, so their order must not depend on which was faster.
        let answer_of =
            |(index, at)| answers.iter().find(|it| (it.0, it.1) == (index, at)).copied();
        let unheard = site.holders().filter(|&holder| answer_of(holder).is_none());
        silent.lock().extend(unheard.map(|(_, at)| at));
        site.holders().filter_map(answer_of).collect()
    }

    async fn look_for(&self, number: usize, silent: &Mutex<BTreeSet<DiskAt>>) -> Look {
        let Sighting { span, written_to, .. } = &self.spans[number];
        let site = &self.sites[&span.volume];
        if site.disks.len() != written_to.len() {
            return Look::Lacking(written_to.clone());
        }
        let (mut sources, mut found) = (written_to.clone(), BTreeSet::new());
        let (mut is_any_missing, mut has_gap) = (false, false);
        for (index, at, holds) in self.ask_holders(*span, site, silent).await {
            let successor = site.successor(index);
            if holds {
                sources[index] = at;
                // What only a disk has that is given up for dead is as good as missing.
                let is_given_up = successor.is_some_and(|next| next.rebuilds && next.at != at);
                found.extend(Some(index).filter(|_| !is_given_up));
            } else {
                is_any_missing = true;
                has_gap |= successor.is_none();
            }
        }
        match found.len() >= span.geometry.data() {
            true if !has_gap => Look::Stored,
            _ if is_any_missing => Look::Lacking(sources),
            _ => Look::TooFewAnswers,
        }
    }
}

impl Client {
    /// Reads a span from `disks` and stores it in an open volume, unless it cannot be read now.
    async fn store_anew(
        &self,
        span: SpanId,
        attempts: &Attempts,
        disks: Vec<DiskAt>,
    ) -> Result<Option<Placed>> {
        let (contents, len) = (&self.shared.contents, span.len as usize);
        let _room = contents.uploading.take(len).await;
        let Ok(stretches) = contents.io.read_span(&self.map(), &disks, span, 0..len).await else {
            return Ok(None);
        };
        tracing::debug!(?span, "a span of an open file is stored anew");
        self.store_span(attempts, span.number, stretches, len).await.map(Some)
    }
}
