//! Makes another region the primary. An operator's command runs this, and no node ever does.
//!
//! Either kind of change ends the cluster's *epoch*. Most nodes of every replica set that matters are *fenced*, and say
//! how far their logs go. `cut` chooses where each log ends, and the nodes agree on that by `paxos`. Each then restarts,
//! with its logs cut there and the new primary's replicas as the voters.
//!
//! # Why a promotion tears nothing
//!
//! Every log is cut at one log time. No entry is dated before an entry that led to it, since voters exchange their
//! clocks in every call (`metadata/epoch_gate.rs`). So what is kept is what the primary would have had if each of its groups had
//! stopped at that time, and the new coordinator ends the open transactions as after any election.
//!
//! # Why it keeps all that a survivor showed
//!
//! A region shows and acknowledges only what its tide mark has passed. Most nodes of every set have reached the mark, so
//! one of them is among the fenced, and a fenced node helps the mark no further. So the mark is never beyond the region's
//! *reach*: the latest time that some fenced replica of each group has. The cut is the highest reach of any region.
//! And no learner has stored anything later, since its flushes wait for the mark (`consensus/node/held_flush.rs`).
//!
//! # Why the old primary has stopped
//!
//! No survivor is told that a promotion was chosen until the old primary's lease has run out, or the old primary knows, or
//! the operator has said that it is switched off. If none of those can be had, `stopping` refuses before any node is fenced.
//!
//! # Why a planned move loses nothing
//!
//! Most voters are fenced, so every entry that is or ever will be committed is in one of their logs. The move goes
//! ahead only if the new primary has applied the last entry of the best of those.
//!
//! # Why there is one next epoch
//!
//! A move needs most of every set in the primary and in its successor, and a promotion in every region that is not declared
//! lost. So two attempts meet at some node, unless each gives up all regions of the other. Those regions then
//! refuse each other's calls for good, and once they meet only one takes writes (`metadata/rival.rs`).
//!
//! Calling a move off needs only the primary, since its successor may be dead. So the successor is offered a move only
//! once the primary has accepted it, and a promotion can inherit no move that was called off without the survivors.
//! Such a call-off need not meet a promotion at any node, so it says nothing about one. A node that a promotion has fenced
//! therefore goes on only after a call-off in which its own region took part, and so does a voter.

mod cut;
mod depose;
mod paxos;
mod stopping;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub use depose::OwnHistory;
use tidewater_net::{Env, Peers};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::transition::{EpochRecord, GetStanding, PauseWrites, Standing};
use tidewater_protocol::{ClusterMap, NodeId, NodeKind, PrimaryEpoch, RegionId, RegionState, Time};
use tokio::time::{Instant, sleep};

const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Between two looks at whether the new primary has caught up. Writers are waiting.
const DRAIN_PAUSE: Duration = Duration::from_millis(10);

/// What the nodes that answered have said.
type Standings = BTreeMap<NodeId, Standing>;

/// Why the primary was not changed, or is not known to serve.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Refusal {
    #[error("{0}")]
    Invalid(String),
    #[error(
        "too few metadata nodes of {0} take part: it takes most of each replica set, or all after a reboot"
    )]
    NoQuorum(String),
    #[error("{0} is still in touch with the primary; `admin move-primary` would lose nothing")]
    PrimaryIsAlive(String),
    #[error(
        "{0}, so a move may be half done or a saved file missing; --accept-damage goes on even so"
    )]
    WouldDamage(String),
    #[error(
        "{0} may go on confirming writes, which would be lost: it cannot be stopped from here, and too few regions survive to end its lease. \
         Switch its metadata nodes off, keep them off until they can reach the survivors, and add --switched-off {0}"
    )]
    MayRunOn(String),
    #[error("{0} has not caught up with the primary")]
    Behind(String),
    #[error("some groups have no leader that {0} hears")]
    Leaderless(String),
}

/// A promotion that an operator asks for.
#[derive(Debug, Clone)]
pub struct Promotion {
    /// The new primary.
    pub region: RegionId,
    /// The regions that are given up, the primary among them.
    pub lost: Vec<RegionId>,
    /// The regions whose metadata nodes are off, on the operator's word, and stay off until they can reach the survivors.
    pub switched_off: Vec<RegionId>,
    /// Whether to go on though no consistent cut has all that the survivors showed.
    pub accepts_damage: bool,
}

/// Talks to the metadata nodes, with an admin's credential.
#[derive(Clone)]
pub struct Operator {
    env: Env,
    peers: Peers,
    map: ClusterMap,
    timeout: Duration,
}

impl Operator {
    /// `map` may be old. Each step is tried for as long as `timeout`.
    pub fn new(env: Env, map: ClusterMap, timeout: Duration) -> Operator {
        Operator { peers: Peers::new(env.clone()), env, map, timeout }
    }

    /// The newest map that it has met.
    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    /// How the present epoch began, unless it is the first.
    pub async fn record(&mut self) -> Result<Option<EpochRecord>, Refusal> {
        let standings = self.insist(async |it| it.survey(&[it.map.primary]).await).await?;
        Ok(standings.into_values().find_map(|it| it.record))
    }

    /// The epoch that `promotion` would begin now, unless that has begun, or a move must be finished first. This changes nothing.
    pub async fn foresee(
        &self,
        promotion: &Promotion,
        timeout: Duration,
    ) -> Result<Option<EpochRecord>, Refusal> {
        let mut hasty = Operator { timeout, ..self.clone() };
        let foresee = async |it: &mut Operator| match it.fenced_for_lost_region(promotion).await? {
            Some(_) => Ok(None),
            None => Ok(it.prepare(promotion).await?.map(|(_, record)| record)),
        };
        hasty.insist(foresee).await
    }

    /// Ends the epoch without the lost regions, and returns once the new primary has leaders. The region that has come
    /// furthest becomes the primary first, and hands on to the one that was named.
    pub async fn promote(&mut self, promotion: &Promotion) -> Result<(), Refusal> {
        let ending = Cell::new(None);
        let attempt = async |it: &mut Operator| {
            if let Some(nodes) = it.fenced_for_lost_region(promotion).await? {
                ending.set(Some(it.map.epoch));
                let (survivors, keep) = (it.survivors(promotion), async |_: &_, _: &_| Ok(None));
                return it
                    .end_epoch(&nodes, &survivors, &promotion.lost, &[], keep)
                    .await
                    .map(|()| true);
            } else if ending.get() == Some(it.map.epoch) {
                // The nodes are restarting, and none has yet told of the epoch that the move has begun.
                return Err(Refusal::NoQuorum(it.map.region_name(it.map.primary).into()));
            }
            let Some((standings, _)) = it.prepare(promotion).await? else { return Ok(false) };
            let choose = async |it: &Operator, fenced: &_| it.choose_cut(promotion, fenced).await;
            let (survivors, to_depose) = (it.survivors(promotion), it.to_depose(promotion));
            it.end_epoch(&standings, &survivors, &[], &to_depose, choose).await.map(|()| true)
        };
        // An attempt can turn out to finish an earlier command's work, and leave this one's to do.
        while self.insist(&attempt).await? {}
        self.move_primary(promotion.region).await
    }

    /// Makes `region` the primary, losing nothing, and returns once it has leaders. If it is the primary already, this
    /// only ends an attempt that was interrupted.
    pub async fn move_primary(&mut self, region: RegionId) -> Result<(), Refusal> {
        let mut has_moved = true;
        while has_moved {
            has_moved = self.insist(async |it| it.try_move(region, None).await).await?;
        }
        Ok(())
    }

    /// Returns whether the epoch has changed. The epoch `to_end` ends even if `region` is its primary.
    async fn try_move(
        &mut self,
        region: RegionId,
        to_end: Option<PrimaryEpoch>,
    ) -> Result<bool, Refusal> {
        let all = self.hear(&Vec::from_iter(self.map.region_ids())).await?;
        self.require_active(region)?;
        let fenced = all.iter().filter(|(_, it)| it.promises.fenced_at.is_some());
        let mut concerned =
            BTreeSet::from_iter(fenced.map(|(node, _)| self.map.nodes[node].region));
        if !concerned.is_empty() {
            // Nodes that only a move has fenced take the primary's word for its end.
            concerned.retain(|&region| {
                cut::require_quorum(&self.map, &[region], &all).is_ok()
                    || self
                        .within(&all, &[region])
                        .values()
                        .any(|it| it.promises.is_fenced_for_promotion)
            });
            let accepted = all.values().filter_map(|it| it.promises.accepted.as_ref());
            let next = accepted.max_by_key(|it| it.ballot).and_then(|it| it.next.as_ref());
            concerned
                .extend(next.into_iter().flat_map(paxos::must_accept).chain([self.map.primary]));
            let regions = Vec::from_iter(concerned);
            let nodes = self.within(&all, &regions);
            cut::require_quorum(&self.map, &regions, &nodes)?;
            return self
                .end_epoch(&nodes, &regions, &[], &[], async |_, _| Ok(None))
                .await
                .map(|()| true);
        }
        let regions = [self.map.primary, region];
        let nodes = self.within(&all, &regions);
        cut::require_quorum(&self.map, &regions, &nodes)?;
        let is_led = |node: &NodeId| nodes.get(node).is_some_and(|it| it.is_led);
        cut::require_most(&self.map, &regions, is_led).map_err(Refusal::Leaderless)?;
        if self.map.primary == region && to_end != Some(self.map.epoch) {
            return Ok(false);
        }
        // Writers are not kept waiting for a region that cannot even get where the primary was a moment ago.
        self.until_caught_up(region, &nodes).await?;
        let paused = self.ask(all.keys(), &PauseWrites(self.map.epoch)).await;
        self.until_caught_up(region, &paused).await?;
        let choose =
            async |it: &Operator, fenced: &_| cut::at_ends(&it.map, fenced, region).map(Some);
        self.end_epoch(&nodes, &regions, &[], &[], choose).await.map(|()| true)
    }

    /// Waits until most replicas in `region` have all that the primary had `earlier`.
    async fn until_caught_up(&self, region: RegionId, earlier: &Standings) -> Result<(), Refusal> {
        let (deadline, nodes) =
            (Instant::now() + PauseWrites::PAUSE, self.within(earlier, &[region]));
        while Instant::now() < deadline {
            let now = self.ask(nodes.keys(), &GetStanding(Time::MAX)).await;
            if cut::has_caught_up(&self.map, region, &now, earlier) {
                return Ok(());
            }
            sleep(DRAIN_PAUSE).await;
        }
        Err(Refusal::Behind(self.map.region_name(region).into()))
    }

    /// The survivors' nodes, if the primary is among them and has accepted a move to a region that is lost. That region
    /// may have begun the next epoch, so the move is finished, and the promotion then gives up that epoch's primary.
    async fn fenced_for_lost_region(
        &mut self,
        promotion: &Promotion,
    ) -> Result<Option<Standings>, Refusal> {
        if promotion.lost.contains(&self.map.primary) || promotion.lost.contains(&promotion.region)
        {
            return Ok(None);
        }
        let nodes = self.hear(&self.survivors(promotion)).await?;
        let accepted = nodes.values().filter_map(|it| it.promises.accepted.as_ref());
        let next = accepted.max_by_key(|it| it.ballot).and_then(|it| it.next.as_ref());
        let is_stranded = !promotion.lost.contains(&self.map.primary)
            && next
                .is_some_and(|it| paxos::is_move(it) && promotion.lost.contains(&it.map.primary));
        if is_stranded {
            self.require_stoppable(promotion).await?;
        }
        Ok(is_stranded.then_some(nodes))
    }

    /// Refuses whatever can be refused before any node is fenced.
    async fn prepare(
        &mut self,
        promotion: &Promotion,
    ) -> Result<Option<(Standings, EpochRecord)>, Refusal> {
        if promotion.lost.contains(&promotion.region) {
            return Err(Refusal::Invalid("a region that is lost cannot be promoted".into()));
        }
        let standings = self.hear(&self.survivors(promotion)).await?;
        if let Some(&it) =
            self.survivors(promotion).iter().find(|it| promotion.switched_off.contains(it))
        {
            let name = self.map.region_name(it);
            return Err(Refusal::Invalid(format!(
                "{name} is said to be switched off, but not to be lost"
            )));
        }
        if self.map.region_state(promotion.region) != RegionState::Retiring {
            self.require_active(promotion.region)?;
        }
        let (map, survivors) = (&self.map, self.survivors(promotion));
        if !promotion.lost.contains(&map.primary) {
            let is_done =
                promotion.lost.iter().all(|&it| map.region_state(it) == RegionState::Lost);
            let mistake = format!(
                "{} is the primary, and is not said to be lost",
                map.region_name(map.primary)
            );
            return if is_done { Ok(None) } else { Err(Refusal::Invalid(mistake)) };
        }
        cut::require_quorum(map, &survivors, &standings)?;
        let is_led = |node: &NodeId| standings.get(node).is_some_and(|it| it.is_led);
        if let Some(&led) =
            survivors.iter().find(|&&it| cut::require_most(map, &[it], is_led).is_ok())
        {
            return Err(Refusal::PrimaryIsAlive(map.region_name(led).into()));
        }
        let record = self.choose_cut(promotion, &standings).await?;
        self.require_stoppable(promotion).await?;
        Ok(record.map(|record| (standings, record)))
    }

    async fn choose_cut(
        &self,
        promotion: &Promotion,
        standings: &Standings,
    ) -> Result<Option<EpochRecord>, Refusal> {
        let survivors = self.survivors(promotion);
        let rivals = survivors
            .iter()
            .filter(|&&it| it == promotion.region || !planted::is(Bug::IgnoreRegionAhead));
        let reaches =
            rivals.map(|&it| (cut::reach(&self.map, standings, it), it == promotion.region, it));
        let (time, _, winner) = reaches.max().expect("the region that was named survives");
        let asked = if planted::is(Bug::CutWhereLogsEnd) { Time::MAX } else { time };
        let mut at_cut = self.ask(standings.keys(), &GetStanding(asked)).await;
        at_cut.retain(|node, it| {
            it.promises == standings[node].promises && it.map.epoch == self.map.epoch
        });
        cut::require_quorum(&self.map, &survivors, &at_cut)?;
        cut::at_time(&self.map, &at_cut, (winner, time), promotion).map(Some)
    }

    fn survivors(&self, promotion: &Promotion) -> Vec<RegionId> {
        self.map.region_ids().filter(|it| !promotion.lost.contains(it)).collect()
    }

    fn require_active(&self, region: RegionId) -> Result<(), Refusal> {
        let mistake = || format!("{} is lost, or is being retired", self.map.region_name(region));
        let is_active = self.map.region_state(region) == RegionState::Active;
        is_active.then_some(()).ok_or_else(|| Refusal::Invalid(mistake()))
    }

    async fn survey(&mut self, regions: &[RegionId]) -> Result<Standings, Refusal> {
        let standings = self.hear(regions).await?;
        cut::require_quorum(&self.map, regions, &standings).map(|()| standings)
    }

    /// Asks the nodes of `regions`, and leaves out those that have yet to enter the newest epoch.
    async fn hear(&mut self, regions: &[RegionId]) -> Result<Standings, Refusal> {
        let nodes = regions.iter().flat_map(|&it| self.map.nodes_in(it, NodeKind::Meta));
        let nodes = Vec::from_iter(nodes.map(|(id, _)| id));
        let mut standings = self.ask(nodes.iter(), &GetStanding(Time::MAX)).await;
        self.learn(&mut standings);
        // A program that could not write the next map must find that out before it fences anything.
        self.map.successor().map_err(|too_old| Refusal::Invalid(too_old.to_string()))?;
        match standings.values().any(|it| it.is_deposed) {
            true => {
                Err(Refusal::Invalid("another region has been promoted without this one".into()))
            }
            false => Ok(standings),
        }
    }

    fn learn(&mut self, standings: &mut Standings) {
        let maps = standings.values().map(|it| &it.map).chain([&self.map]);
        self.map = maps.max_by_key(|it| it.version).expect("it has its own").clone();
        standings
            .retain(|node, it| it.map.epoch == self.map.epoch && self.map.nodes.contains_key(node));
    }

    fn within(&self, standings: &Standings, regions: &[RegionId]) -> Standings {
        let mut standings = standings.clone();
        standings.retain(|node, _| regions.contains(&self.map.nodes[node].region));
        standings
    }

    /// Nodes restart, elect and catch up, so most refusals may pass.
    async fn insist<T>(
        &mut self,
        step: impl AsyncFn(&mut Operator) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let began = Instant::now();
        loop {
            match step(self).await {
                Err(no) if !matches!(no, Refusal::Invalid(_)) && began.elapsed() < self.timeout => {
                    // Two commands must not go on outbidding each other.
                    sleep(RETRY_PAUSE * (1 + self.env.random() % 4) as u32).await;
                }
                ended => return ended,
            }
        }
    }
}
