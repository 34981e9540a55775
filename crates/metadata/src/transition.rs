//! A node's part in changing the primary region: it is an acceptor of the Paxos that an operator's command runs.
//!
//! A process stays in one epoch, so its roles never change. To enter the next it stores that epoch's record and is
//! started again, and `consensus` then cuts its logs. A node that missed the change hears of it from its peers.
//! If its region was declared lost it is *deposed*: it keeps its own history for reading, and takes no writes and erases
//! nothing, until an operator lets it rejoin.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_consensus::{Disks, EpochConfig, SERVER_KEY};
use tidewater_kv::{KvError, Store};
use tidewater_net::Router;
use tidewater_protocol::node::MarkFound;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::transition::{
    Ballot, Conclude, EpochRecord, Fence, GetStanding, PauseWrites, Promises, Propose, Resolution,
    Standing,
};
use tidewater_protocol::{ClusterMap, NodeKind, RegionId, RpcError, Time, codec};
use tokio::sync::{MutexGuard, SetOnce};
use tokio::time::Instant;

use crate::machine::TheRegistry;
use crate::map::placement;
use crate::node::Node;
use crate::primary_lease::PrimaryLease;
use crate::rival::Rival;
use crate::tide::StoredMark;

/// For this long around a change of epoch, writers are told to wait and are not refused. A guess, several times what
/// the change takes on a busy machine.
const TIMEOUT: Duration = Duration::from_secs(15);

/// How long a peer gets to say what it knows, on any continent.
const ASK_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Stored {
    /// The epoch that the node has entered, with the map of that moment. Nothing in the first.
    entered: Option<(EpochRecord, ClusterMap)>,
    promises: Promises,
    is_deposed: bool,
    /// Whether the stored tide mark is of a history that was given up.
    has_void_mark: bool,
}

fn key() -> Vec<u8> {
    [SERVER_KEY, b"epoch"].concat()
}

impl Stored {
    fn sync(&self, store: &dyn Store) -> Result<(), KvError> {
        store.write(vec![(key().into(), Some(codec::encode(self).into()))], true)
    }
}

pub struct Transition {
    store: Arc<dyn Store>,
    stored: Mutex<Stored>,
    /// Held from reading what is stored until a change of it is synced.
    turn: tokio::sync::Mutex<()>,
    patient_until: Mutex<Instant>,
    /// Set once a later epoch is stored. Nothing else is stored after that.
    pub is_over: SetOnce<()>,
    pub lease: PrimaryLease,
    pub rival: Rival,
}

impl Transition {
    /// It may write to `disks`, and so blocks.
    pub fn load(disks: &Disks) -> Result<Transition, KvError> {
        let store = disks.store.clone();
        let stored = store.get(&key())?.map(|bytes| codec::decode::<Stored>(&bytes)).transpose();
        let mut stored = stored.map_err(|error| KvError(error.to_string()))?.unwrap_or_default();
        if std::mem::take(&mut stored.has_void_mark) {
            StoredMark::new(disks).sync(Time::ZERO, false)?;
            stored.sync(&*store)?;
        }
        let stored = stored.into();
        let (turn, is_over, rival) = Default::default();
        let patient_until = Instant::now().into();
        Ok(Transition {
            store,
            stored,
            turn,
            patient_until,
            is_over,
            lease: PrimaryLease::new(),
            rival,
        })
    }

    /// The map that the process starts with.
    pub fn first_map(&self, configured: &ClusterMap) -> ClusterMap {
        let stored = self.stored.lock();
        let entered = stored.entered.as_ref().map(|(_, map)| map);
        entered.filter(|it| it.version > configured.version).unwrap_or(configured).clone()
    }

    pub fn for_consensus(&self, is_primary: bool) -> EpochConfig {
        let Stored { entered, promises, .. } = self.stored.lock().clone();
        let (endings, members) =
            entered.map_or_else(Default::default, |(EpochRecord { endings, map }, _)| {
                (
                    endings,
                    map.shards.groups().map(|group| (group, placement(&map, group))).collect(),
                )
            });
        let holds_flushes = !is_primary && !planted::is(Bug::FlushPastMark);
        EpochConfig { endings, members, holds_flushes, is_fenced: promises.fenced_at.is_some() }
    }

    /// The time up to which `region` has shown everything, for having been the primary.
    pub fn shown_as_primary(&self, region: RegionId) -> Time {
        let stored = self.stored.lock();
        let endings = stored.entered.iter().flat_map(|(record, _)| &record.endings);
        endings.filter(|it| it.primary == region).map(|it| it.time).max().unwrap_or_default()
    }

    /// How this epoch began, unless it is the first.
    pub fn record(&self) -> Option<EpochRecord> {
        self.stored.lock().entered.as_ref().map(|(record, _)| record.clone())
    }

    /// A time that no tide mark had passed when this epoch began.
    pub fn began(&self) -> Time {
        let stored = self.stored.lock();
        let endings = stored.entered.iter().flat_map(|(record, _)| &record.endings);
        endings.map(|it| it.clock).max().unwrap_or_default()
    }

    /// Takes the clock that the process has started with, which tells whether its epoch has only just begun.
    pub fn handle_start(&self, now: Time) {
        let stored = self.stored.lock();
        let last = stored.entered.as_ref().and_then(|(record, _)| record.endings.last());
        if last.is_some_and(|it| now.since(it.clock) < TIMEOUT) {
            *self.patient_until.lock() = Instant::now() + TIMEOUT;
        }
    }

    pub fn is_fenced(&self) -> bool {
        self.stored.lock().promises.fenced_at.is_some()
    }

    pub fn is_fenced_for_promotion(&self) -> bool {
        self.stored.lock().promises.is_fenced_for_promotion
    }

    /// Whether the node has accepted a next epoch, which may or may not have begun.
    pub fn has_successor(&self) -> bool {
        self.stored.lock().promises.accepted.as_ref().is_some_and(|it| it.next.is_some())
    }

    pub fn is_deposed(&self) -> bool {
        self.stored.lock().is_deposed
    }

    /// What a writer is told while the primary has no leaders.
    pub fn without_primary(&self) -> RpcError {
        if self.is_changing() { RpcError::Behind } else { RpcError::PrimaryUnreachable }
    }

    /// Whether the epoch has only just begun, or is about to end.
    pub fn is_changing(&self) -> bool {
        Instant::now() < *self.patient_until.lock()
    }

    /// How much of its safe time the node may report. A cut is chosen by what fenced nodes have said, and the tide
    /// mark must not pass it.
    pub fn limit(&self, safe: Time) -> Time {
        let fenced_at = self.stored.lock().promises.fenced_at;
        fenced_at.filter(|_| !planted::is(Bug::FollowWhileFenced)).map_or(safe, |it| it.min(safe))
    }

    /// Whether the node waits to hear how an epoch has ended: its own, or one from before it was added.
    pub fn lacks_news(&self, map: &ClusterMap) -> bool {
        self.is_fenced() || !self.has_entered(map)
    }

    /// Whether the node knows how the epoch of `map` began.
    pub fn has_entered(&self, map: &ClusterMap) -> bool {
        let stored = self.stored.lock();
        stored.entered.as_ref().map(|(record, _)| record.map.epoch).unwrap_or_default() >= map.epoch
    }
}

/// The right to change what a node has stored.
struct Acceptor<'a> {
    node: &'a Node,
    stored: Stored,
    _turn: MutexGuard<'a, ()>,
}

impl<'a> Acceptor<'a> {
    async fn of(node: &'a Node) -> Result<Acceptor<'a>, RpcError> {
        let _turn = node.transition.turn.lock().await;
        if node.transition.is_over.initialized() {
            return Err(RpcError::Behind);
        }
        Ok(Acceptor { node, stored: node.transition.stored.lock().clone(), _turn })
    }

    fn heeds(&self, ballot: Ballot) -> bool {
        ballot.epoch == self.node.map().epoch
            && ballot >= self.stored.promises.promised
            && !self.stored.is_deposed
    }

    async fn fence(&mut self, ballot: Ballot) -> Result<(), RpcError> {
        if !self.heeds(ballot) || ballot == self.stored.promises.promised {
            return Ok(());
        }
        // The limit is in force from the moment at which it is read, so no higher time has been reported.
        let fenced_at = *(self.node.transition.stored.lock().promises.fenced_at)
            .get_or_insert_with(|| self.node.safe_time());
        (self.stored.promises.promised, self.stored.promises.fenced_at) = (ballot, Some(fenced_at));
        self.stored.promises.is_fenced_for_promotion |= ballot.is_promotion;
        self.node.host.fence(!planted::is(Bug::FollowWhileFenced)).await;
        self.commit().await
    }

    async fn accept(&mut self, resolution: Resolution) -> Result<bool, RpcError> {
        resolution.next.iter().try_for_each(|record| self.validate(record))?;
        if !self.heeds(resolution.ballot) {
            return Ok(false);
        }
        self.stored.promises.promised = resolution.ballot;
        self.stored.promises.accepted = Some(resolution);
        self.commit().await.map(|()| true)
    }

    /// Takes word that `ballot` let the epoch go on. `neighbour` is what a node of this region has accepted.
    async fn go_on(
        &mut self,
        ballot: Ballot,
        neighbour: Option<Resolution>,
    ) -> Result<(), RpcError> {
        if !self.heeds(ballot) || ballot == self.stored.promises.cancelled {
            return Ok(());
        }
        let (call_off, own) = (Some(Resolution { ballot, next: None }), &self.stored.promises);
        let accepted = if own.accepted == call_off || neighbour == call_off {
            call_off
        } else if own.is_fenced_for_promotion || self.node.is_primary() {
            // That attempt may not have asked this region, which may have chosen an epoch.
            return Ok(());
        } else {
            own.accepted.clone()
        };
        self.stored.promises =
            Promises { promised: ballot, accepted, cancelled: ballot, ..Promises::default() };
        self.commit().await?;
        self.node.host.pause(Duration::ZERO).await;
        self.node.host.fence(false).await;
        Ok(())
    }

    /// Takes the record of an epoch that has begun, and a map of that epoch.
    async fn enter(&mut self, record: EpochRecord, map: ClusterMap) -> Result<(), RpcError> {
        self.validate(&record)?;
        // A node that was added in an epoch is in none of the maps from before that, which a peer may still go by.
        let own = self.node.map();
        if self.stored.entered.is_none() && map.epoch < own.epoch {
            return Ok(());
        }
        let is_older =
            (map.epoch, map.primary) == (own.epoch, own.primary) && map.version < own.version;
        let map = if is_older { (*own).clone() } else { map };
        let known = self.stored.entered.as_ref().map_or(&[][..], |(own, _)| &own.endings);
        let shared = known.iter().zip(&record.endings).take_while(|(own, it)| own == it).count();
        let (own, news) = (&known[shared..], &record.endings[shared..]);
        let was_lost = news.iter().any(|it| it.lost.contains(&self.node.region));
        // A region that was away during moves can be promoted. Those moves are then given up with the regions that made them.
        let gives_way = own.iter().all(|it| it.lost.is_empty() && was_lost);
        if news.is_empty() || !gives_way {
            return Ok(());
        }
        if news.len() > own.len()
            && map.region_state(self.node.region).takes_part()
            && map.nodes.contains_key(&self.node.id)
        {
            self.node.levels.adopt(map.level).await.map_err(|fault| self.node.stop(fault))?;
            tracing::warn!(
                primary = map.region_name(map.primary),
                "the primary region has changed"
            );
            self.stored = Stored {
                entered: Some((record, map)),
                has_void_mark: was_lost,
                ..Stored::default()
            };
            self.sync().await?;
            _ = self.node.transition.is_over.set(());
            return Ok(());
        }
        self.depose().await
    }

    async fn depose(&mut self) -> Result<(), RpcError> {
        if !std::mem::replace(&mut self.stored.is_deposed, true) {
            tracing::error!(
                "the cluster has gone on without this node; see `tidewater admin rejoin --help`"
            );
            self.commit().await?;
        }
        Ok(())
    }

    /// A node that had stored a record which makes no sense could never start again.
    fn validate(&self, EpochRecord { endings, map }: &EpochRecord) -> Result<(), RpcError> {
        map.validate().map_err(RpcError::Malformed)?;
        let shape = |map: &ClusterMap| (map.cluster, map.shards, map.regions.len());
        let is_sound = shape(map) == shape(&self.node.map())
            && endings.len() == usize::from(map.epoch.0)
            && endings
                .iter()
                .all(|it| map.shards.groups().all(|group| it.cuts.contains_key(&group)));
        is_sound.then_some(()).ok_or_else(|| RpcError::Malformed("no epoch of this cluster".into()))
    }

    async fn commit(&self) -> Result<(), RpcError> {
        self.sync().await.map(|()| *self.node.transition.stored.lock() = self.stored.clone())
    }

    async fn sync(&self) -> Result<(), RpcError> {
        let (store, stored) = (self.node.transition.store.clone(), self.stored.clone());
        let write = move || stored.sync(&*store);
        self.node.env.blocking(write).await.map_err(|fault| self.node.stop(fault))
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node, _, GetStanding(time)| standing(&node, time).await);
    router.on(node, async |node, _, PauseWrites(epoch)| {
        if epoch == node.map().epoch {
            node.host.pause(PauseWrites::PAUSE).await;
            *node.transition.patient_until.lock() = Instant::now() + TIMEOUT;
        }
        standing(&node, Time::MAX).await
    });
    router.on(node, async |node, _, Fence(ballot)| {
        Acceptor::of(&node).await?.fence(ballot).await?;
        standing(&node, Time::MAX).await
    });
    router.on(node, async |node, _, Propose(it)| Acceptor::of(&node).await?.accept(it).await);
    router.on(node, async |node, _, Conclude(Resolution { ballot, next })| {
        let mut acceptor = Acceptor::of(&node).await?;
        match next {
            Some(record) => acceptor.enter(record.clone(), record.map).await,
            None => acceptor.go_on(ballot, None).await,
        }
    });
}

async fn standing(node: &Node, cut_at: Time) -> Result<Standing, RpcError> {
    // These come first, so that the logs of a node that is said to be fenced are as of its fence or later.
    let Stored { entered, promises, is_deposed, .. } = node.transition.stored.lock().clone();
    let (logs, own) = (node.host.extents(cut_at).await?, node.map());
    let logged = node.read(TheRegistry, |it, _, _| Ok(it.map().clone())).ok();
    let is_led = node.host.seats().borrow().values().all(|seat| seat.leader.is_some())
        && logged.as_ref().is_none_or(|it| it.epoch == own.epoch)
        && !logs.is_empty();
    let map = logged.filter(|it| it.epoch == own.epoch && it.version > own.version);
    let map = map.map(ClusterMap::in_force);
    let (map, record) = (map.unwrap_or_else(|| (*own).clone()), entered.map(|(record, _)| record));
    let (clock, tide) = (node.now(), node.tide.borrow());
    let (mark, shown) = (tide.mark(), tide.highest_known());
    let lease_left = node.transition.lease.granted_for(&map);
    let is_behind_its_mark = node.host.marks().found == MarkFound::AheadOfLog;
    Ok(Standing {
        map,
        record,
        is_deposed,
        promises,
        clock,
        mark,
        shown,
        is_led,
        logs,
        lease_left,
        is_behind_its_mark,
    })
}

/// Whether another region may be the primary by now, for all that this node of the primary knows. Its voters still
/// confirm reads then, as those of a region that is cut off. A node that has missed the fence soon hears no leader.
pub fn may_have_handed_on(node: &Node) -> bool {
    let seats = node.host.seats();
    let is_leaderless = seats.borrow().values().map(|it| it.leader.is_none()).min() == Some(true);
    node.transition.has_successor() || is_leaderless || node.transition.is_deposed()
}

/// Takes a neighbour's word that their region has been declared lost.
pub async fn depose(node: &Node) -> Result<(), RpcError> {
    Acceptor::of(node).await?.depose().await
}

/// Asks one metadata node of `map` whether this node's epoch has ended, or an attempt to end it has.
pub async fn ask_around(node: &Node, map: &ClusterMap) -> Result<(), RpcError> {
    let own = node.map();
    // A region that this one has given up can have gone on by itself.
    let regions = map.region_ids().filter(|&it| own.region_state(it).takes_part());
    let nodes = Vec::from_iter(regions.flat_map(|it| map.nodes_in(it, NodeKind::Meta)));
    let drawn = nodes.get(node.env.random() as usize % nodes.len().max(1));
    let (id, drawn) = drawn.ok_or(RpcError::NotHere)?;
    let peer = node.peers.node(*id, &drawn.address);
    let standing = peer.call_within(ASK_TIMEOUT, &GetStanding(Time::MAX)).await?;
    let mut acceptor = Acceptor::of(node).await?;
    let Promises { cancelled, accepted, .. } = standing.promises;
    acceptor.go_on(cancelled, accepted.filter(|_| drawn.region == node.region)).await?;
    match standing.record {
        Some(record) => acceptor.enter(record, standing.map).await,
        None => Ok(()),
    }
}

#[cfg(test)]
tidewater_formats::pin!(Metadata: |samples| _ = samples.after::<Stored>("epoch", &key()));
