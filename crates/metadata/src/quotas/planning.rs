//! Choosing which of a user's versions would give way to their write. Nothing here purges.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::try_join_all;
use tidewater_namespace::shard::usage::{Candidate, PURGE_BATCH};
use tidewater_protocol::quota::{PurgeCursor, PurgeHistory, PurgeKind, PurgeScope};
use tidewater_protocol::{DirId, FileId, RpcError, ShardId, Time, User};

use super::ask;
use super::ledger::{ReserveRoom, Target};
use super::purging::ListHistory;
use super::readers::OPEN_IS_KNOWN;
use super::vetting::{self, Finding, readers_known_at};
use crate::node::Node;

/// What gives way to its owner's write, in this order, with its least age. To go strictly by age would need an
/// index that each move of a directory rewrites.
pub const PURGE_ORDER: [(PurgeKind, Duration); 7] = [
    (PurgeKind::Unfinished, Duration::ZERO),
    (PurgeKind::Removed, Duration::from_hours(1)),
    (PurgeKind::Removed, Duration::from_mins(1)),
    (PurgeKind::Removed, Duration::ZERO),
    (PurgeKind::RemovedOrReplaced, Duration::from_hours(1)),
    (PurgeKind::RemovedOrReplaced, Duration::from_mins(1)),
    (PurgeKind::RemovedOrReplaced, Duration::ZERO),
];

/// How long a write waits for a replacement to reach a second region, and for word that a file is closed. Guesses.
const COPY_TIMEOUT: Duration = Duration::from_secs(4);
const CLOSE_TIMEOUT: Duration = OPEN_IS_KNOWN;

/// Vetting that takes this long may outlast a try of the write, which the ledger gives two seconds.
const SLOW_VETTING: Duration = Duration::from_millis(500);

/// For how long a survey that found many versions serves further writes. A guess.
pub const SURVEY_LIFE: Duration = Duration::from_mins(1);

/// One user's history under one quota, in the order in which it gives way, as far as it has been read.
pub struct Survey {
    quota: DirId,
    uid: u32,
    pub began: Time,
    shards: Vec<ShardId>,
    /// How many steps of [`PURGE_ORDER`] have begun, and where the last goes on.
    steps: usize,
    cursors: Vec<(ShardId, PurgeCursor)>,
    offers: Vec<Offer>,
    is_slow: bool,
}

struct Offer {
    candidate: Candidate,
    /// When it was last vetted, and with what result.
    vetted: Option<(Time, Option<Finding>)>,
    /// Whether it has been found closed. Only a read of the past can open it after that.
    is_closed: bool,
}

/// What a search for room has come to.
pub enum Plan {
    /// These make the room. None depends on a later one.
    Purge(Vec<Candidate>),
    /// It is too soon to say.
    Wait,
    NoRoom,
}

impl Survey {
    /// `shards` are those on which the quota had history when it `began`.
    pub fn new(quota: DirId, uid: u32, began: Time, shards: Vec<ShardId>) -> Survey {
        Survey {
            quota,
            uid,
            began,
            shards,
            steps: 0,
            cursors: Vec::new(),
            offers: Vec::new(),
            is_slow: false,
        }
    }

    /// Whether it is worth using for a write that is younger than it. It may then lack some versions.
    pub fn is_long(&self) -> bool {
        self.offers.len() > PURGE_BATCH
    }

    pub fn has_any_in(&self, dir: DirId) -> bool {
        self.offers.iter().any(|it| it.candidate.version.dir == dir)
    }

    pub fn forget(&mut self, purged: &BTreeSet<FileId>) {
        self.offers.retain(|it| !purged.contains(&it.candidate.file));
    }

    /// The first versions that may give way to `write`, are not `spared`, and have `bytes` between them.
    pub async fn plan(
        &mut self,
        node: &Node,
        write: &ReserveRoom,
        spared: &BTreeSet<FileId>,
        bytes: u64,
    ) -> Result<Plan, RpcError> {
        let (mut chosen, mut lacking, now) = (Vec::<Candidate>::new(), bytes, node.now());
        // Those that can go only with their replacements, by those.
        let mut waiting = BTreeMap::<FileId, Candidate>::new();
        let (mut timeout, mut asked_until, mut least_batch) = (Duration::ZERO, 0, 1);
        // A long search takes several of the client's tries.
        let fresh = if self.is_long() || self.is_slow { write.asked } else { now };
        for at in 0.. {
            if lacking == 0 {
                return Ok(Plan::Purge(chosen));
            } else if at == self.offers.len() && !self.read_on(node).await? {
                break;
            }
            if self.offers[at].needs_vetting(write, fresh, now) {
                self.vet_from(node, write, at, lacking, least_batch).await?;
                self.is_slow |= node.now().since(now) >= SLOW_VETTING;
                least_batch = PURGE_BATCH.min(least_batch * 4);
            }
            let offer = &self.offers[at];
            let finding =
                offer.finding_for(write).filter(|_| !spared.contains(&offer.candidate.file));
            let Some(finding) = finding else { continue };
            if now < readers_known_at(&offer.candidate) {
                return Ok(Plan::Wait);
            } else if !offer.is_closed && at >= asked_until {
                asked_until = self.ask_readers_from(node, at).await?;
            }
            let Offer { candidate, is_closed, .. } = &self.offers[at];
            let at_most = finding.last_before.and_then(|id| write.bytes_onto.get(&id.redacted()));
            let bytes = at_most.map_or(candidate.bytes, |&it| it.min(candidate.bytes));
            let candidate = Candidate { bytes, ..candidate.clone() };
            let waits_for = finding.waits_for.filter(|&id| chosen.iter().all(|it| it.file != id));
            if !is_closed {
                timeout = timeout.max(CLOSE_TIMEOUT);
            } else if finding.is_needed {
                timeout = COPY_TIMEOUT;
            } else if let Some(replacement) = waits_for {
                timeout = COPY_TIMEOUT;
                waiting.insert(replacement, candidate);
            } else {
                let mut next = Some(candidate);
                while let Some(it) = next.take_if(|_| lacking > 0) {
                    (lacking, next) = (lacking.saturating_sub(it.bytes), waiting.remove(&it.file));
                    chosen.extend((it.bytes > 0 || next.is_some()).then_some(it));
                }
            }
        }
        Ok(if now < write.asked + timeout { Plan::Wait } else { Plan::NoRoom })
    }

    /// Returns whether there were more versions.
    async fn read_on(&mut self, node: &Node) -> Result<bool, RpcError> {
        let known: BTreeSet<_> = self.offers.iter().map(|it| it.candidate.file).collect();
        let mut found = Vec::new();
        while found.is_empty() {
            if self.cursors.is_empty() {
                if self.steps == PURGE_ORDER.len() {
                    return Ok(false);
                }
                self.steps += 1;
                self.cursors = self.shards.iter().map(|&it| (it, PurgeCursor::default())).collect();
            }
            let (kind, age) = PURGE_ORDER[self.steps - 1];
            let (owner, scope) = (Some(self.uid), PurgeScope::Quota(self.quota));
            let ended_by = self.began - age;
            let list = async |(shard, from): (ShardId, _)| {
                let user = User::ROOT;
                let call = PurgeHistory { shard, user, owner, scope, kind, ended_by, from };
                let (page, next) = ask(node, shard.into(), &ListHistory(call)).await?;
                Ok::<_, RpcError>((page, next.map(|it| (shard, it))))
            };
            let pages = try_join_all(self.cursors.clone().into_iter().map(list)).await?;
            self.cursors.clear();
            for (page, next) in pages {
                found.extend(page.into_iter().filter(|it| !known.contains(&it.file)));
                self.cursors.extend(next);
            }
        }
        found.sort_by_key(|it| it.version.until);
        let offer = |candidate| Offer { candidate, vetted: None, is_closed: false };
        self.offers.extend(found.into_iter().map(offer));
        Ok(true)
    }

    /// Vets as many as would have `bytes`, but at `least` so many.
    async fn vet_from(
        &mut self,
        node: &Node,
        write: &ReserveRoom,
        first: usize,
        mut bytes: u64,
        least: usize,
    ) -> Result<(), RpcError> {
        let mut batch = Vec::new();
        for offer in self.offers[first..].iter().take(PURGE_BATCH) {
            if bytes > 0 || batch.len() < least {
                bytes = bytes.saturating_sub(offer.candidate.bytes);
                batch.push(offer.candidate.clone());
            }
        }
        let (whose, now) = ((Some(self.uid), PurgeScope::Quota(self.quota)), node.now());
        let findings = vetting::vet(node, whose, write.asked, &batch).await?;
        for (offer, finding) in self.offers[first..].iter_mut().zip(findings) {
            offer.vetted = Some((now, finding));
        }
        Ok(())
    }

    /// Asks about a whole batch, since that takes a round trip to every region. Returns where the batch ends.
    async fn ask_readers_from(&mut self, node: &Node, first: usize) -> Result<usize, RpcError> {
        let (end, now) = (self.offers.len().min(first + PURGE_BATCH), node.now());
        let batch: Vec<_> = self.offers[first..end].iter().map(|it| it.candidate.clone()).collect();
        let read = vetting::being_read(node, &batch).await;
        for Offer { candidate, is_closed, .. } in &mut self.offers[first..end] {
            *is_closed = !read.contains(&candidate.file) && readers_known_at(candidate) <= now;
        }
        Ok(end)
    }
}

impl Offer {
    /// Its finding, unless that rules it out for `write`.
    fn finding_for(&self, write: &ReserveRoom) -> Option<Finding> {
        let is_source = write.copies == Some(self.candidate.file.redacted())
            || write.sources.may_have(self.candidate.file);
        let is_anothers_last = |it: &Finding| {
            it.last_before.is_some_and(|id| {
                ![Target::File(id), Target::AnyIn(self.candidate.version.dir)].contains(&write.onto)
                    && !write.bytes_onto.contains_key(&id.redacted())
            })
        };
        self.vetted?.1.filter(|it| !is_source && !is_anothers_last(it))
    }

    /// An old finding can rule it out, but only one from the time `fresh` on can let it go. What it has to wait for is
    /// looked at `now`.
    fn needs_vetting(&self, write: &ReserveRoom, fresh: Time, now: Time) -> bool {
        let due = |it: Finding| if it.is_needed || it.waits_for.is_some() { now } else { fresh };
        self.vetted.is_none_or(|(time, _)| self.finding_for(write).is_some_and(|it| time < due(it)))
    }
}
