//! What all of a metadata node's handlers and tasks share.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tidewater_consensus::{Disks, Host};
use tidewater_kv::{KvError, Miss, Rehearsal, State};
use tidewater_net::{Context, Env, Peer, Peers};
use tidewater_protocol::node::{DataDisk, Past};
use tidewater_protocol::{
    ClusterMap, GroupId, NodeId, NodeKind, RegionId, RpcError, ShardCount, ShardId, Time, User,
};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::ancestry::AncestorCache;
use crate::busiest::CallerCounts;
use crate::census::Census;
use crate::dates::Dates;
use crate::detached::DetachedSteps;
use crate::divergence::FollowedTermJumps;
use crate::feed::Feeds;
use crate::fetcher::{Admission, Fetcher};
use crate::gate::WriteGate;
use crate::holds::Holds;
use crate::layouts::FoundSpans;
use crate::levels::{self, Levels, Logged};
use crate::machine::{Group, Machine};
use crate::open_files::OpenFiles;
use crate::pace::Pace;
use crate::paths::KnownPaths;
use crate::primary::Regions;
use crate::quotas::QuotaNews;
use crate::reads::IndexFiller;
use crate::reserve::Reserve;
use crate::routing::Leaders;
use crate::seals::Seals;
use crate::tide::{MarkPolls, StoredMark, Tide};
use crate::tokens::TokenKeys;
use crate::transactions::Requests;
use crate::transition::Transition;
use crate::uptime::UnloggedUptime;
use crate::vitals::ShardCounts;
use crate::vouch::KnownCommits;
use crate::watches::Watches;
use crate::{Config, StartError, map};

/// How far ahead of this node's clock a client's time may be, and still be waited for.
const MAX_CLOCK_WAIT: Duration = Duration::from_millis(250);

/// Enough for a path of ordinary depth. After that a read waits for the disk where it is.
pub const MAX_FETCHES_PER_READ: usize = 12;

pub struct Node {
    pub env: Env,
    pub id: NodeId,
    pub region: RegionId,
    /// A process stays in one epoch, so this is as in every map that it goes by.
    pub primary: RegionId,
    pub shards: ShardCount,
    pub host: Host<Machine>,
    pub leaders: Leaders,
    pub levels: Arc<Levels>,
    pub paths: KnownPaths,
    pub index_filler: IndexFiller,
    pub ancestors: AncestorCache,
    pub found_spans: FoundSpans,
    pub token_keys: TokenKeys,
    pub open_files: OpenFiles,
    pub watches: Watches,
    pub feeds: Arc<Feeds>,
    pub holds: Holds,
    pub absences: crate::absences::Absences,
    pub reserve: Reserve,
    pub quotas: QuotaNews,
    pub detached_steps: DetachedSteps,
    pub regions: Regions,
    pub dates: Dates,
    pub seals: Seals,
    pub pace: Pace,
    /// For the writes of this node's clients, and for those that other nodes have passed on to it as their leader. With one gate for
    /// both, two voters could each be full of writes that wait for the other.
    pub gate: WriteGate,
    pub leaders_gate: WriteGate,
    pub dead_ends: crate::detour::DeadEnds,
    pub time_questions: crate::present::TimeQuestions,
    /// Of its server, once that is being set up.
    pub traffic: std::sync::OnceLock<Arc<tidewater_net::Traffic>>,
    pub outlier: crate::outlier::Outlier,
    pub hedge_debts: crate::writes::HedgeDebts,
    pub uptime: UnloggedUptime,
    pub tide: watch::Sender<Tide>,
    pub mark_polls: MarkPolls,
    /// How many drains and cancellations this process has offered to the registry. It is held while one is logged.
    pub drains: tokio::sync::Mutex<u64>,
    pub known_commits: KnownCommits,
    pub witnessing: crate::witnessing::Witnessing,
    pub followed_term_jumps: FollowedTermJumps,
    /// Changes when a shard asks this node to reconcile the records.
    pub wants_pass: watch::Sender<()>,
    pub requests: Requests,
    pub transition: Transition,
    pub reads: ShardCounts,
    pub callers: CallerCounts,
    /// What it has found out about the cluster's past, for as long as it holds none itself.
    pub past: RwLock<Past>,
    /// Whether an operator has told this process that the cluster is new.
    pub may_bootstrap: watch::Sender<bool>,
    pub map: RwLock<Arc<ClusterMap>>,
    /// Each new map, encoded, on its way to the clients that are connected.
    pub news: watch::Sender<Bytes>,
    /// What this node has heard from the storage nodes.
    pub census: Census,
    /// When the data directory last took a write for `status`, and how it was then.
    pub last_look: Mutex<Option<(Instant, DataDisk)>>,
    pub peers: Peers,
    pub fetcher: Arc<Fetcher>,
    /// A fault that a read ran into. The host reports its own.
    fault: watch::Sender<Option<KvError>>,
}

impl Node {
    pub async fn start(env: &Env, config: &Config, disks: Disks) -> Result<Node, StartError> {
        env.release().newest.admit(disks.identity.level())?;
        let transition = Transition::load(&disks)?;
        let (id, map) = (config.node, Arc::new(transition.first_map(&config.map).in_force()));
        env.observe_epoch(map.epoch);
        map.validate().map_err(StartError::Config)?;
        let own = map.nodes.get(&id).filter(|node| node.kind == NodeKind::Meta);
        let own =
            own.ok_or_else(|| StartError::Config(format!("the map has no metadata node {id}")))?;
        let levels = Arc::new(Levels::new(env, disks.identity.clone(), map.shards));
        let explain = |fault: KvError| {
            levels.too_old.get().map_or(fault.into(), |&it| StartError::TooOld(it))
        };
        levels.adopt(map.level).await.map_err(explain)?;

        let shown = transition.shown_as_primary(own.region);
        let host_config = map::host_config(config, &map, &transition);
        let (peers, tide) = (Peers::new(env.clone()), Tide::load(&StoredMark::new(&disks), shown)?);
        let followed_term_jumps = FollowedTermJumps::load(&*disks.store)?;
        let token_keys = TokenKeys::load(disks.store.clone())?;
        let (founding, fault) = (config.map.clone(), watch::Sender::new(None));
        let (of_groups, feeds) = (levels.clone(), Arc::<Feeds>::default());
        let of_shards = feeds.clone();
        let load = move |group, state: &dyn State| {
            Machine::load(group, &founding, &of_groups, of_shards.clone(), state)
        };
        Ok(Node {
            env: env.clone(),
            id,
            region: own.region,
            primary: map.primary,
            shards: map.shards,
            host: Host::start(env, host_config, disks, &peers, load).await.map_err(explain)?,
            levels,
            leaders: Leaders::default(),
            paths: KnownPaths::new(config.limits.cache_bytes / 5 * 2),
            index_filler: IndexFiller::new(config.limits.cache_bytes / 5),
            ancestors: AncestorCache::new(config.limits.cache_bytes / 8),
            found_spans: FoundSpans::default(),
            token_keys,
            open_files: OpenFiles::default(),
            watches: Watches::default(),
            feeds,
            holds: Holds::default(),
            absences: Default::default(),
            reserve: Reserve::default(),
            quotas: QuotaNews::default(),
            detached_steps: DetachedSteps::new(env),
            regions: Regions::new(map.regions.len()),
            dates: Dates::default(),
            seals: Seals::default(),
            pace: Pace::default(),
            gate: WriteGate::new(env, "the write gate"),
            leaders_gate: WriteGate::new(env, "the leader's write gate"),
            dead_ends: Default::default(),
            time_questions: Default::default(),
            traffic: Default::default(),
            outlier: Default::default(),
            hedge_debts: Default::default(),
            uptime: UnloggedUptime::default(),
            tide: watch::Sender::new(tide),
            mark_polls: MarkPolls::default(),
            drains: Default::default(),
            known_commits: KnownCommits::default(),
            witnessing: Default::default(),
            followed_term_jumps,
            wants_pass: watch::Sender::default(),
            requests: Requests::new(env),
            transition,
            reads: ShardCounts::new(map.shards),
            callers: CallerCounts::default(),
            may_bootstrap: watch::Sender::new(false),
            past: RwLock::new(Past::UnusedHere),
            map: RwLock::new(map),
            news: watch::Sender::default(),
            census: Census::default(),
            last_look: Mutex::default(),
            peers,
            fetcher: Fetcher::new(env.clone(), fault.clone()),
            fault,
        })
    }

    pub fn is_primary(&self) -> bool {
        self.region == self.primary
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.map.read().clone()
    }

    pub fn now(&self) -> Time {
        self.host.clock().now()
    }

    /// What the time is if the cluster has gone on while this node's clock has stood still. Unlike
    /// [`Node::now`] it can fall, so nothing may expire by it.
    pub fn estimated_now(&self) -> Time {
        self.now() + self.host.clock().stopped_for()
    }

    /// Whether the map gives `shard` to this node.
    pub fn holds(&self, shard: ShardId) -> bool {
        self.map.read().replicas(shard.into(), self.region).contains(&self.id)
    }

    pub fn peer(&self, id: NodeId) -> Result<Peer, RpcError> {
        let map = self.map.read();
        Ok(self.peers.node(id, &map.nodes.get(&id).ok_or(RpcError::Unreachable)?.address))
    }

    /// The metadata nodes of `region`, this one too if it is there.
    pub fn peers_in(&self, region: RegionId) -> Vec<(NodeId, Peer)> {
        let map = self.map.read();
        let nodes = map.nodes_in(region, NodeKind::Meta);
        nodes.map(|(id, node)| (id, self.peers.node(id, &node.address))).collect()
    }

    /// Shows `read` this node's replica of `group` and its log time, however far behind they are.
    pub fn read<G: Group, R>(
        &self,
        group: G,
        read: impl FnOnce(&G::Machine, &dyn State, Time) -> Result<R, KvError>,
    ) -> Result<R, RpcError> {
        let result =
            self.host.read(group.id(), |it, state, now| read(G::machine(it), state, now))?;
        result.map_err(|fault| self.stop(fault))
    }

    /// Like [`Node::read`], unless `read` needs a row that the disk has and memory has not.
    pub fn read_resident<G: Group, R>(
        &self,
        group: G,
        read: impl FnOnce(&G::Machine, &dyn State, Time) -> Result<R, KvError>,
    ) -> Result<Result<R, Miss>, RpcError> {
        let found = self.host.read(group.id(), |it, state, now| {
            state.if_resident(|state| read(G::machine(it), state, now))
        });
        self.stop_at_fault(found?)
    }

    /// Like [`Node::read_resident`], but it waits for no lock either, and gives nothing while an entry is being applied.
    pub fn try_read<G: Group, R>(
        &self,
        group: G,
        read: impl FnOnce(&G::Machine, &dyn State, Time) -> Result<R, KvError>,
    ) -> Result<Option<Result<R, Miss>>, RpcError> {
        let found = self.host.try_read(group.id(), |it, state, now| {
            state.if_resident(|state| read(G::machine(it), state, now))
        });
        found?.map(|found| self.stop_at_fault(found)).transpose()
    }

    fn stop_at_fault<R>(
        &self,
        found: Result<Result<R, KvError>, Miss>,
    ) -> Result<Result<R, Miss>, RpcError> {
        match found {
            Ok(result) => result.map(Ok).map_err(|fault| self.stop(fault)),
            Err(miss) => Ok(Err(miss)),
        }
    }

    /// Like [`Node::read`], but it does not wait for the disk on this thread. If `read` needs a row
    /// that is not in memory, that is fetched on another, and `read` is run again.
    pub async fn read_or_fetch<G: Group, R>(
        &self,
        group: G,
        mut read: impl FnMut(&G::Machine, &dyn State, Time) -> Result<R, KvError>,
    ) -> Result<R, RpcError> {
        let mut admission = None;
        for _ in 0..MAX_FETCHES_PER_READ {
            match self.read_resident(group, &mut read)? {
                Ok(found) => return Ok(found),
                Err(miss) => Box::pin(self.fetch(miss, &mut admission)).await?,
            }
        }
        self.read(group, read)
    }

    /// Like [`Node::read_or_fetch`], for background work that scans the store. `read` is run as a [`Rehearsal`].
    pub async fn rehearse_and_read<G: Group, R>(
        &self,
        group: G,
        read: impl Fn(&G::Machine, &dyn State, Time) -> Result<R, KvError>,
    ) -> Result<R, RpcError> {
        let (mut rehearsal, mut admission) = (Rehearsal::default(), None);
        for _ in 0..MAX_FETCHES_PER_READ {
            let found = self.host.read(group.id(), |it, state, now| {
                rehearsal.run(state, |state| read(G::machine(it), state, now))
            });
            match found? {
                Ok(result) => return result.map_err(|fault| self.stop(fault)),
                Err(miss) => Box::pin(self.fetch(miss, &mut admission)).await?,
            }
        }
        self.read(group, read)
    }

    pub async fn fetch(
        &self,
        miss: Miss,
        admission: &mut Option<Admission>,
    ) -> Result<(), RpcError> {
        let admission = match admission {
            Some(admission) => admission,
            None => admission.insert(self.fetcher.admit().await.ok_or(RpcError::Behind)?),
        };
        if self.fetcher.fetch(miss, admission).await { Ok(()) } else { Err(RpcError::Behind) }
    }

    /// Has the node shut down, and gives the failure that sends the caller to another.
    pub fn stop(&self, fault: KvError) -> RpcError {
        self.fault.send_replace(Some(fault));
        RpcError::Behind
    }

    /// Reads each time the replica has applied more, until `read` has an answer.
    pub async fn read_until<G: Group, R>(
        &self,
        group: G,
        time_limit: Duration,
        mut read: impl FnMut(&G::Machine, &dyn State, Time) -> Result<Option<R>, KvError>,
    ) -> Result<R, RpcError> {
        within(time_limit, RpcError::Behind, async {
            loop {
                match self.read(group, |it, state, now| Ok((read(it, state, now)?, now)))? {
                    (Some(answer), _) => return Ok(answer),
                    (None, now) => self.host.wait_past(group.id(), now).await?,
                };
            }
        })
        .await
    }

    /// Logs `command` on a group that this node leads, and returns what came of it.
    pub async fn propose<G: Group>(
        &self,
        group: G,
        command: &G::Command,
    ) -> Result<G::Output, RpcError> {
        self.propose_by(None, group, command).await
    }

    /// The same, but the command may wait for others until `round`.
    pub async fn propose_by<G: Group>(
        &self,
        round: Option<Instant>,
        group: G,
        command: &G::Command,
    ) -> Result<G::Output, RpcError> {
        let in_force = self.map.read().level;
        let raise_to = self.levels.raise_for(group.id(), in_force);
        let logged = Logged { offset: self.date_offset(), command, raise_to };
        let entry = match logged.encode(in_force) {
            Ok(entry) => entry,
            Err(needs) => return Err(Box::pin(levels::refusal(self, needs)).await),
        };
        let (output, _) = self.host.propose_by(round, group.id(), entry.into()).await?;
        Ok(G::output(output))
    }

    /// Fails unless this node believes that it leads `group`.
    pub fn require_leader(&self, group: GroupId) -> Result<(), RpcError> {
        match self.host.leader(group) {
            Some(leader) if leader == self.id => Ok(()),
            hint => Err(RpcError::NotLeader { hint }),
        }
    }

    /// Waits until the clock has passed a time that a client named. A client's word never moves the
    /// clock, or one client could make everything expire.
    pub async fn wait_for_clock(&self, time: Time) -> Result<(), RpcError> {
        match time.next().since(self.now()) {
            Duration::ZERO => return Ok(()),
            ahead if ahead <= MAX_CLOCK_WAIT => sleep(ahead).await,
            _ => {}
        }
        // The clock may have stood still meanwhile.
        if self.now() > time { Ok(()) } else { Err(RpcError::Behind) }
    }

    pub async fn failed(&self) -> KvError {
        let mut faults = self.fault.subscribe();
        tokio::select! {
            biased;
            fault = self.host.failed() => fault,
            Ok(fault) = faults.wait_for(Option::is_some) => fault.clone().expect("waited for"),
        }
    }
}

/// Fails unless the caller's credential lets it speak for `user`.
pub fn authorize(context: &Context, user: &User) -> Result<(), RpcError> {
    permit(context.role.speaks_for(user))
}

pub fn permit(is_permitted: bool) -> Result<(), RpcError> {
    if is_permitted { Ok(()) } else { Err(RpcError::Forbidden) }
}

/// Runs `work`, but fails with `otherwise` once `time_limit` has run out.
pub async fn within<T>(
    time_limit: Duration,
    otherwise: RpcError,
    work: impl Future<Output = Result<T, RpcError>>,
) -> Result<T, RpcError> {
    timeout(time_limit, work).await.unwrap_or(Err(otherwise))
}
