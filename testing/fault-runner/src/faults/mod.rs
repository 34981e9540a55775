//! Strikes a dev cluster, as hard as P1 allows and no harder.
//!
//! Faults come in *episodes* of one or two, and the cluster is whole again before the next. They are
//! dealt from a shuffled deck, so that a short run meets as many kinds as it has time for. Runs that are
//! long enough also have [`accidents`] between the episodes.

mod accidents;
mod disks;
mod lone;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tidewater_dev::{DevNode, REGIONS, Signal};
use tidewater_protocol::{GroupId, NodeKind, ShardId};
use tokio::time::{Instant, sleep};

pub use self::accidents::Accident;
use self::disks::Harm;
use crate::record::{Fault, unix_s};
use crate::stage::Stage;
use crate::verdict::AFTERMATH_S;

/// How long most faults last, in seconds. The longer ones outlast a call.
const BRIEF_S: Range<f64> = 0.3..5.0;
const LONG_S: Range<f64> = 11.0..16.0;
const LONG_SHARE: f64 = 0.15;
const CALM_S: Range<f64> = 0.5..2.0;

/// A slow node runs once in such a period: too often for any timeout, or just often enough to come back after each.
const SLOW_PERIODS: [Duration; 3] =
    [Duration::from_millis(30), Duration::from_millis(100), Duration::from_millis(500)];

/// How often a second node is killed or paused during a fault.
const DOUBLE_SHARE: f64 = 0.3;

/// No episode begins this close to the end, so that the load ends on a whole cluster.
const LAST_CALM: Duration = Duration::from_secs(25);

/// After this many episodes comes an accident, if there is time. They then take about half of a run.
const EPISODES_PER_ACCIDENT: usize = 16;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Card {
    Kill(NodeKind),
    Pause(NodeKind),
    Slow(NodeKind),
    Partition(NodeKind, Way),
    Disk(NodeKind, Harm),
    Cut { primary: bool },
    Restart { primary: bool },
}

/// What a partition keeps a node from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Way {
    Both,
    Hearing,
    Speaking,
    /// It loses one other node, and both still reach the rest.
    OnePeer,
}

pub struct Nemesis<'a> {
    stage: &'a Stage,
    list: PathBuf,
    dice: Mutex<SmallRng>,
    /// The nodes whose disks may have lost something, and when that is sure to have been made good.
    tainted: Mutex<BTreeMap<String, Option<Instant>>>,
}

fn deck() -> Vec<Card> {
    use NodeKind::{Meta, Storage};
    let mut deck = vec![Card::Kill(Meta), Card::Pause(Meta), Card::Partition(Storage, Way::Both)];
    let ways = [Way::Both, Way::Hearing, Way::Speaking, Way::OnePeer];
    deck.extend(ways.map(|way| Card::Partition(Meta, way)));
    for kind in [Meta, Storage] {
        deck.extend([Card::Kill(kind), Card::Pause(kind), Card::Slow(kind)]);
        deck.extend(Harm::ALL.map(|harm| Card::Disk(kind, harm)));
    }
    for primary in [true, false] {
        deck.extend([Card::Cut { primary }, Card::Restart { primary }]);
    }
    deck
}

impl<'a> Nemesis<'a> {
    /// It appends each fault to the file `list`.
    pub fn new(stage: &'a Stage, seed: u64, list: PathBuf) -> Nemesis<'a> {
        let dice = Mutex::new(SmallRng::seed_from_u64(seed));
        Nemesis { stage, list, dice, tainted: Mutex::default() }
    }

    /// Returns with the cluster whole, or with the reason why it did not become so.
    pub async fn strike_until(&self, end: Instant) -> Result<()> {
        // Every run tries P5, however short it is.
        let mut cards = vec![Card::Cut { primary: true }];
        let (mut accidents, mut episodes) = (Vec::new(), 0);
        loop {
            self.wait(CALM_S).await;
            if Instant::now() + LAST_CALM > end {
                return Ok(());
            }
            let has_time = Instant::now() + self.longest_accident() + LAST_CALM < end;
            if episodes >= EPISODES_PER_ACCIDENT && has_time {
                if accidents.is_empty() {
                    accidents = Accident::value_variants().to_vec();
                    accidents.shuffle(&mut *self.dice.lock());
                }
                self.cause(accidents.remove(0)).await?;
                episodes = 0;
                continue;
            }
            match cards.pop() {
                Some(card) => {
                    self.episode(card).await?;
                    episodes += 1;
                }
                None => {
                    cards = deck();
                    cards.shuffle(&mut *self.dice.lock());
                }
            }
        }
    }

    /// Causes these accidents in turn.
    pub async fn cause_all(&self, accidents: &[Accident]) -> Result<()> {
        for &accident in accidents {
            self.wait(BRIEF_S).await;
            self.cause(accident).await?;
        }
        Ok(())
    }

    /// Kills and pauses the coordinator's leader in turn, one fault at a time, to measure the waits.
    pub async fn strike_leaders_until(&self, end: Instant) -> Result<()> {
        for card in [Card::Kill(NodeKind::Meta), Card::Pause(NodeKind::Meta)].into_iter().cycle() {
            sleep(Duration::from_secs(AFTERMATH_S as u64 + 1)).await;
            if Instant::now() + LAST_CALM > end {
                break;
            }
            let leader = self.stage.leader(GroupId::Coordinator).await?;
            self.strike(card, leader).await?;
            self.stage.until_whole().await?;
        }
        Ok(())
    }

    async fn episode(&self, card: Card) -> Result<()> {
        match card {
            Card::Cut { primary } => self.cut(self.region(primary)).await?,
            Card::Restart { primary } => self.restart(self.region(primary)).await?,
            Card::Kill(kind)
            | Card::Pause(kind)
            | Card::Slow(kind)
            | Card::Partition(kind, _)
            | Card::Disk(kind, _) => {
                let mut victim = self.aim(kind).await?;
                if let Card::Disk(_, harm) = card {
                    victim = self.within_tolerance(victim, harm);
                }
                tokio::try_join!(self.strike(card, victim), self.maybe_strike_beside(victim))?;
            }
        }
        self.stage.until_whole().await
    }

    async fn strike(&self, card: Card, node: &DevNode) -> Result<()> {
        let (dev, name) = (&self.stage.dev, &node.name);
        match card {
            Card::Disk(_, harm) => self.harm_disk(node, harm).await,
            Card::Partition(_, way) => {
                dev.sever(self.ways(node, way)).await?;
                self.during(&format!("partition ({way:?})"), name, self.linger()).await?;
                dev.heal().await
            }
            Card::Pause(_) => {
                dev.signal(name, Signal::STOP)?;
                self.during("pause", name, self.linger()).await?;
                dev.signal(name, Signal::CONT)
            }
            Card::Slow(_) => {
                let slow = async {
                    tokio::select! {
                        ended = self.linger() => ended,
                        failed = self.stutter(node) => failed,
                    }
                };
                self.during("slow", name, slow).await?;
                dev.signal(name, Signal::CONT)
            }
            _ => {
                let dead = async {
                    self.stage.kill(node).await?;
                    self.linger().await?;
                    self.boot(node).await
                };
                self.during("kill", name, dead).await
            }
        }
    }

    /// Lets a node run for a tenth of the time. It returns only with an error.
    async fn stutter(&self, node: &DevNode) -> Result<()> {
        let period = self.pick(&SLOW_PERIODS);
        loop {
            for (signal, tenths) in [(Signal::STOP, 9), (Signal::CONT, 1)] {
                self.stage.dev.signal(&node.name, signal)?;
                sleep(period * tenths / 10).await;
            }
        }
    }

    async fn maybe_strike_beside(&self, victim: &DevNode) -> Result<()> {
        if !self.chance(DOUBLE_SHARE) {
            return Ok(());
        }
        let mut others = self.nodes(&victim.region, Some(victim.role));
        others.retain(|node| node.name != victim.name);
        self.wait(CALM_S).await;
        let card = self.pick(&[Card::Kill(victim.role), Card::Pause(victim.role)]);
        self.strike(card, self.pick(&others)).await
    }

    async fn cut(&self, region: &str) -> Result<()> {
        self.stage.dev.cut(region).await?;
        let cut_off = async {
            self.wait(LONG_S).await;
            Ok(())
        };
        self.during(Fault::CUT, region, cut_off).await?;
        self.stage.dev.heal().await
    }

    async fn restart(&self, region: &str) -> Result<()> {
        let nodes = self.nodes(region, None);
        let restart = async {
            try_join_all(nodes.iter().map(|node| self.stage.kill(node))).await?;
            self.wait(BRIEF_S).await;
            try_join_all(nodes.iter().map(|node| self.boot(node))).await.map(drop)
        };
        self.during("restart of a region", region, restart).await
    }

    /// Starts a node. Half of the time it is as if its machine had been restarted too.
    async fn boot(&self, node: &DevNode) -> Result<()> {
        if self.chance(0.5) {
            self.stage.dev.forget_high_water(&node.name)?;
        }
        self.stage.dev.start(&node.name).await
    }

    /// Lists a fault as lasting for as long as `work` does.
    async fn during(
        &self,
        kind: &str,
        target: &str,
        work: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let began_unix_s = unix_s();
        eprintln!("{:.0} {kind}: {target}", jiff::Timestamp::now());
        let result = work.await;
        let (kind, target) = (kind.into(), target.into());
        Fault { kind, target, began_unix_s, ended_unix_s: unix_s() }.append_to(&self.list)?;
        result
    }

    /// Half of the metadata nodes that it picks lead the coordinator, the registry or a shard.
    async fn aim(&self, kind: NodeKind) -> Result<&'a DevNode> {
        let anyone = self.pick(&self.nodes(self.pick(&REGIONS), Some(kind)));
        let groups =
            [GroupId::Coordinator, GroupId::Coordinator, GroupId::Registry, ShardId(0).into()];
        let group = self.pick(&groups);
        match self.chance(0.5) && kind == NodeKind::Meta {
            true => self.stage.leader(group).await,
            false => Ok(anyone),
        }
    }

    fn ways(&self, node: &DevNode, way: Way) -> Vec<(String, String)> {
        let mut peers = self.nodes(&node.region, (way == Way::OnePeer).then_some(node.role));
        peers.retain(|peer| peer.name != node.name);
        if way == Way::OnePeer {
            peers = vec![self.pick(&peers)];
        }
        let outward = peers.iter().map(|peer| (node.name.clone(), peer.name.clone()));
        let inward = outward.clone().map(|(from, to)| (to, from));
        let outward = outward.filter(|_| way != Way::Hearing);
        outward.chain(inward.filter(|_| way != Way::Speaking)).collect()
    }

    fn nodes(&self, region: &str, kind: Option<NodeKind>) -> Vec<&'a DevNode> {
        let all = self.stage.nodes.iter().filter(|node| node.region == region);
        all.filter(|node| kind.is_none_or(|kind| kind == node.role)).collect()
    }

    fn region(&self, primary: bool) -> &'static str {
        if primary { REGIONS[0] } else { self.pick(&REGIONS[1..]) }
    }

    async fn linger(&self) -> Result<()> {
        self.wait(if self.chance(LONG_SHARE) { LONG_S } else { BRIEF_S }).await;
        Ok(())
    }

    async fn wait(&self, seconds: Range<f64>) {
        let seconds = self.dice.lock().random_range(seconds);
        sleep(Duration::from_secs_f64(seconds)).await;
    }

    fn chance(&self, share: f64) -> bool {
        self.dice.lock().random_bool(share)
    }

    fn pick<T: Copy>(&self, choices: &[T]) -> T {
        *choices.choose(&mut *self.dice.lock()).expect("there is a choice")
    }
}
