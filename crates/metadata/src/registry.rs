//! Calls to the registry, the census of disks that each replica takes, and its leader's planning.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_namespace::registry::{
    Amended, CatalogChange, Command, DiskLiveness, Output, StorageView,
};
use tidewater_net::{Context, Router};
use tidewater_protocol::generation::ListGenerations;
use tidewater_protocol::losses::{Doubts, ListDoubts, ListLosses, ReportLosses};
use tidewater_protocol::node::{BadMap, ConfirmMap, SetMap};
use tidewater_protocol::registry::{
    AcceptDisks, Changes, ConfirmDisks, ConfirmSite, Drain, Heartbeat, ListDisks, PassEpoch,
    Succeed, Summons, VolumeChanges,
};
use tidewater_protocol::volume::{
    ChangedSites, Epoch, GetVolumes, Health, OpenVolumes, Probe, ProbedHealth, Site, Volume,
};
use tidewater_protocol::write::Op;
use tidewater_protocol::{
    Call, GroupId, MAX_SPANS, NodeId, RegionId, Role, RpcError, Timed, VolumeId,
};
use tokio::time::{Instant, sleep};

use crate::machine::TheRegistry;
use crate::node::{Node, permit};

/// How long the leader waits after a plan that had nothing in it, or could not be carried out.
const PLAN_PERIOD: Duration = Duration::from_millis(250);

/// How often a silent storage node is told where the metadata nodes are.
const SUMMONS_PERIOD: Duration = Duration::from_secs(2);

/// How long a drain waits to hear how full the disks are. It is less than a client waits before it asks again.
const HEARTBEAT_PATIENCE: Duration = Heartbeat::PERIOD.saturating_mul(2);

/// When each storage node's last heartbeat came. The census counts only in ticks.
type HeardAt = Mutex<BTreeMap<NodeId, Instant>>;

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, Node::set_map);
    router.on(node, |node, _, ConfirmMap| async move { node.confirmed_map_version().await });
    router.on(node, Node::succeed).on(node, Node::confirm_site).on(node, Node::pass_epoch);
    router.on(node, Node::accept_disks).on(node, Node::report_losses);
    router.on(node, |node, _, ListLosses(region)| async move {
        node.read(TheRegistry, |registry, _, time| {
            Ok(Timed { time, value: registry.survey(&node.census.read()).losses(region) })
        })
    });
    router.on(node, async |node, _, call| node.changed_sites(&call).await);
    router.on(node, async |node, _, ConfirmDisks(region)| {
        node.confirmed_survey(|survey| survey.disks_ever(region)).await
    });
    answer(node, router, |_, survey, call: GetVolumes| survey.volumes(&call));
    router.on(node, async |node, _, call: VolumeChanges| {
        // This is read first, so that the changes are at least as new.
        let leap = node.host.seats().borrow().get(&GroupId::Registry).map_or(0, |seat| seat.leap);
        node.survey(|survey| Changes { leap, ..survey.changes(&call) })
    });
    answer(node, router, |_, survey, call: ListGenerations| survey.generations(&call));
    answer(node, router, |_, survey, ListDisks(region)| survey.disks(region));
    answer(node, router, |node, survey, call: OpenVolumes| {
        survey.opening(&call, node.env.random())
    });
    answer(node, router, |node, survey, Health| {
        let health = |region| survey.health(region, node.region, &Probe::default());
        node.map().all_region_ids().map(health).collect()
    });
    answer(node, router, |node, survey, ProbedHealth { region, probe }| {
        survey.health(region, node.region, &probe)
    });
    let (node, heard_at) = (node.clone(), Arc::<HeardAt>::default());
    router.on(&(node.clone(), heard_at.clone()), async |(node, heard_at), context, call| {
        node.list_doubts(&heard_at, &context, call).await
    });
    router.on(&(node.clone(), heard_at.clone()), async |(node, heard_at), context, call| {
        node.drain(&heard_at, &context, call).await
    });
    router.on_notice(move |context, heartbeat: Heartbeat| {
        if context.role.node() == Some(heartbeat.node) {
            let map = node.map();
            node.census.write().hear(&map, &heartbeat);
            heard_at.lock().insert(heartbeat.node, Instant::now());
            if context.role.keeps(node.region) {
                node.hear_witness(heartbeat.tide_mark);
            }
        }
    });
}

/// Answers a call from this replica alone, however far behind it is.
fn answer<C: Call>(
    node: &Arc<Node>,
    router: &mut Router,
    reply: fn(&Node, StorageView, C) -> C::Reply,
) {
    router.on(node, move |node, _, call| async move { node.survey(|it| reply(&node, it, call)) });
}

impl Node {
    pub fn survey<R>(&self, read: impl FnOnce(StorageView) -> R) -> Result<R, RpcError> {
        self.read(TheRegistry, |registry, _, _| Ok(read(registry.survey(&self.census.read()))))
    }

    async fn confirmed_survey<R>(
        &self,
        read: impl FnOnce(StorageView) -> R,
    ) -> Result<R, RpcError> {
        self.host.confirm(GroupId::Registry).await?;
        self.survey(read)
    }

    async fn list_doubts(
        &self,
        heard_at: &HeardAt,
        context: &Context,
        ListDoubts { heard_within }: ListDoubts,
    ) -> Result<BTreeMap<RegionId, Doubts>, RpcError> {
        let (asked, heard_at) = (Instant::now(), heard_at.lock().clone());
        let is_fresh = |node| heard_at.get(&node).is_some_and(|&at| asked - at <= heard_within);
        let mut doubts = self.confirmed_survey(|survey| survey.doubts(is_fresh)).await?;
        if !matches!(*context.role, Role::Meta(_)) {
            doubts.values_mut().for_each(|doubts| doubts.files.clear());
        }
        Ok(doubts)
    }

    /// Reads a page of volumes from a replica in this region, which may be behind.
    pub async fn volumes(&self, call: &GetVolumes) -> Result<Vec<Volume>, RpcError> {
        let page = match self.map().replicas(GroupId::Registry, self.region) {
            replicas if replicas.contains(&self.id) => self.survey(|survey| survey.volumes(call)),
            replicas => self.call_any(replicas, call).await,
        };
        // A failure of the registry's must not pass for one of the caller's group.
        page.map_err(|_| RpcError::Behind)
    }

    async fn changed_sites(
        &self,
        call: &ChangedSites,
    ) -> Result<BTreeMap<VolumeId, Option<Site>>, RpcError> {
        if call.known.len() > MAX_SPANS {
            return Err(RpcError::Malformed("more volumes than a file can have".into()));
        }
        self.confirmed_survey(|survey| survey.changed_sites(call)).await
    }

    /// Takes the [`epochs`](tidewater_protocol::write::NewFile::epochs) out of a new file, unless one of
    /// its sites has changed. The refusal is left to `group`, which knows a repeat of a save that it applied.
    pub async fn confirm_epochs(&self, group: GroupId, op: &mut Op) -> Result<(), RpcError> {
        let (Op::Save { file, .. } | Op::Claim { file, .. }) = op else { return Ok(()) };
        let claimed = std::mem::take(&mut file.epochs);
        let Some(layout) = file.layout() else { return Ok(()) };
        self.require_leader(group)?;
        let with_epoch = |id| (id, claimed.get(&id).copied().unwrap_or(Epoch::ANY));
        let known = layout.spans.iter().map(|span| with_epoch(span.volume)).collect();
        let (call, map) = (ChangedSites { region: layout.origin, known }, self.map());
        let replicas = map.replicas(GroupId::Registry, self.region);
        let others: Vec<_> = replicas.iter().copied().filter(|&node| node != self.id).collect();
        // A replica that has lost only the registry's leader goes on leading its shards.
        let is_led = self.host.leader(GroupId::Registry).is_some();
        let changed = match replicas.contains(&self.id) && (is_led || others.is_empty()) {
            true => self.changed_sites(&call).await,
            false => self.call_any(&others, &call).await,
        };
        // A failure of the registry's must not pass for one of `group`.
        let changed = changed.map_err(|_| RpcError::Behind)?;
        file.epochs.extend(changed.into_keys().next().map(with_epoch));
        Ok(())
    }

    pub async fn take_census(self: Arc<Self>) {
        loop {
            sleep(DiskLiveness::TICK).await;
            // A node that holds no replica of the registry has nothing to count.
            _ = self.read(TheRegistry, |registry, _, _| {
                registry.tick(&mut self.census.write());
                Ok(())
            });
        }
    }

    pub async fn summon_the_silent(self: Arc<Self>) {
        loop {
            sleep(SUMMONS_PERIOD).await;
            let (map, mut silent) = (self.map(), self.census.read().silent_nodes());
            silent.retain(|id| map.nodes.get(id).is_some_and(|node| node.region == self.region));
            for peer in silent.into_iter().filter_map(|id| self.peer(id).ok()) {
                peer.notify(&Summons((*map).clone()));
            }
        }
    }

    /// Logs plans for as long as this node leads the registry, and they get somewhere.
    pub async fn plan_volumes(self: Arc<Self>) {
        loop {
            if self.log_plan().await != Ok(true) {
                sleep(PLAN_PERIOD).await;
            }
        }
    }

    async fn log_plan(&self) -> Result<bool, RpcError> {
        self.require_leader(GroupId::Registry)?;
        let plan = self.survey(|survey| survey.plan(self.env.random()))?;
        Ok(!plan.is_empty() && self.amend(plan).await?.contains(&Amended::Done))
    }

    async fn amend(&self, amendments: Vec<CatalogChange>) -> Result<Vec<Amended>, RpcError> {
        match self.propose(TheRegistry, &Command::Amend(amendments)).await? {
            Output::Amended(results) => Ok(results),
            other => unreachable!("amendments are answered with their results, not {other:?}"),
        }
    }

    async fn set_map(
        self: Arc<Self>,
        context: Context,
        call: SetMap,
    ) -> Result<Result<(), BadMap>, RpcError> {
        if self.must_forward(&context, GroupId::Registry) {
            return self.forward(GroupId::Registry, &call).await;
        }
        let term = match self.host.seats().borrow().get(&GroupId::Registry) {
            Some(seat) if seat.leader == Some(self.id) => seat.term,
            seat => return Err(RpcError::NotLeader { hint: seat.and_then(|seat| seat.leader) }),
        };
        match self.propose(TheRegistry, &Command::ChangeMap { map: call.0, term }).await? {
            Output::MapSet(result) => Ok(result),
            other => unreachable!("a new map is answered with its result, not {other:?}"),
        }
    }

    /// Waits for a new heartbeat of each storage node that is not silent, but not for long.
    async fn until_heard_anew(&self, heard_at: &HeardAt) {
        let asked = Instant::now();
        let is_any_due = || {
            let (map, silent) = (self.map(), self.census.read().silent_nodes());
            let is_due = |id: &NodeId| map.nodes.contains_key(id) && !silent.contains(id);
            heard_at.lock().iter().any(|(id, &at)| at < asked && is_due(id))
        };
        while is_any_due() && asked.elapsed() < HEARTBEAT_PATIENCE {
            sleep(HEARTBEAT_PATIENCE / 20).await;
        }
    }

    async fn drain(
        &self,
        heard_at: &HeardAt,
        context: &Context,
        call: Drain,
    ) -> Result<Result<(), String>, RpcError> {
        if self.must_forward(context, GroupId::Registry) {
            return self.forward(GroupId::Registry, &call).await;
        }
        self.require_leader(GroupId::Registry)?;
        if call.draining {
            // What was written just before the call counts too.
            self.until_heard_anew(heard_at).await;
        }
        if let Err(objection) = self.survey(|survey| survey.check_drain(&call))? {
            return Ok(Err(objection));
        }
        Ok(match self.amend(vec![CatalogChange::Drain(call)]).await?.pop() {
            Some(Amended::Refused(objection)) => Err(objection),
            _ => Ok(()),
        })
    }

    async fn succeed(self: Arc<Self>, context: Context, call: Succeed) -> Result<bool, RpcError> {
        permit(context.role.keeps(call.region))?;
        self.log_call(&context, call, CatalogChange::Succeed, |is_done| is_done).await
    }

    async fn confirm_site(
        self: Arc<Self>,
        context: Context,
        call: ConfirmSite,
    ) -> Result<bool, RpcError> {
        permit(context.role.keeps(call.region))?;
        self.log_call(&context, call, CatalogChange::ConfirmSite, |is_done| is_done).await
    }

    async fn pass_epoch(
        self: Arc<Self>,
        context: Context,
        call: PassEpoch,
    ) -> Result<bool, RpcError> {
        permit(context.role.keeps(call.region))?;
        self.log_call(&context, call, CatalogChange::PassEpoch, |is_done| is_done).await
    }

    async fn report_losses(
        self: Arc<Self>,
        context: Context,
        call: ReportLosses,
    ) -> Result<(), RpcError> {
        permit(context.role.keeps(call.region))?;
        self.log_call(&context, call, CatalogChange::ReportLosses, drop).await
    }

    async fn accept_disks(
        self: Arc<Self>,
        context: Context,
        call: AcceptDisks,
    ) -> Result<(), RpcError> {
        self.log_call(&context, call, CatalogChange::AcceptDisks, drop).await
    }

    /// Logs a call as one amendment, from any region. `reply` is told whether it took effect.
    async fn log_call<C: Call>(
        &self,
        context: &Context,
        call: C,
        amendment: fn(C) -> CatalogChange,
        reply: fn(bool) -> C::Reply,
    ) -> Result<C::Reply, RpcError> {
        if self.must_forward(context, GroupId::Registry) {
            return self.forward(GroupId::Registry, &call).await;
        }
        Ok(reply(self.amend(vec![amendment(call)]).await? == [Amended::Done]))
    }
}
