//! Calls to the registry, and its leader's planning.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_namespace::registry::{
    Amended, CatalogChange, Command, Output, PlanInputs, StorageView, log_entries,
};
use tidewater_net::{Context, Router};
use tidewater_protocol::generation::ListGenerations;
use tidewater_protocol::losses::{Doubts, ListDoubts, ListLosses, ReportLosses};
use tidewater_protocol::node::{BadMap, ConfirmMap, SetMap};
use tidewater_protocol::registry::{
    AcceptDisks, Changes, ConfirmDisks, ConfirmSite, Drain, GetDrainTicket, Heartbeat, ListDisks,
    PassEpoch, Succeed, VolumeChanges, VolumeEdit,
};
use tidewater_protocol::volume::{
    ChangedSites, Epoch, GetVolume, GetVolumes, Health, OpenVolumes, ProbedHealth, Site, Volume,
};
use tidewater_protocol::write::Op;
use tidewater_protocol::{
    Call, ClusterMap, GroupId, MAX_SPANS, RegionId, RegionState, Role, RpcError, Timed, VolumeId,
};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::census::{health, survey, survey_aside, survey_in_turn};
use crate::machine::TheRegistry;
use crate::node::{Node, permit};
use crate::primary_lease;
use crate::volume_search::VolumeSearch;

/// How long the leader waits after a plan that had nothing in it, or could not be carried out.
const PLAN_PERIOD: Duration = Duration::from_millis(250);

/// A page for a mirror that lists this many disks is held back for this long, one page at a time. Encoding a page takes up to
/// a millisecond, so nodes that start together take less than a thread between them.
const LONG_PAGE_DISKS: usize = 8192;
const LONG_PAGE_PAUSE: Duration = Duration::from_millis(2);

/// While the cluster is in use, these leave pages, plans and their entries about a fifth of a thread each.
/// An amendment takes 20 to 50 µs to apply (journal/large-registry.md).
const BUSY_PAGE_PAUSE: Duration = Duration::from_millis(8);
const REST_PER_PLANNING: u32 = 4;
const REST_PER_AMENDMENT: Duration = Duration::from_micros(150);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, Node::set_map);
    router.on(node, |node, _, ConfirmMap| async move { node.confirmed_map_version().await });
    router.on(node, Node::succeed).on(node, Node::confirm_site).on(node, Node::pass_epoch);
    router.on(node, Node::accept_disks).on(node, Node::report_losses);
    router.on(node, async |node, _, ListLosses(region)| {
        let (snapshot, time) =
            node.read(TheRegistry, |it, _, time| Ok((it.snapshot(node.census.latest()), time)))?;
        Ok(Timed { time, value: snapshot.survey().losses(region) })
    });
    router.on(node, async |node, _, call| node.changed_sites(&call).await);
    router.on(node, async |node, _, ConfirmDisks(region)| {
        node.confirmed_survey(move |survey| survey.disks_ever(region)).await
    });
    answer(node, router, |survey, call: GetVolumes| survey.volumes(&call));
    answer(node, router, |survey, call: GetVolume| survey.volume(&call));
    answer(node, router, |survey, call: ListGenerations| survey.generations(&call));
    router.on(&(node.clone(), Arc::<Mutex<()>>::default()), async |(node, turn), _, call| {
        volume_changes(&node, &turn, call).await
    });
    router.on(node, async |node, _, ListDisks(region)| {
        survey_in_turn(&node, move |survey| survey.disks(region)).await
    });
    router.on(node, async |node, _, call: OpenVolumes| {
        let random = node.env.random();
        node.census.note_writer();
        survey_aside(&node, move |survey| survey.opening(&call, random)).await
    });
    router.on(node, async |node, _, Health| health(&node).await);
    router.on(node, async |node, _, ProbedHealth { region, probe }| {
        let from = node.region;
        survey_in_turn(&node, move |survey| survey.health(region, from, &probe)).await
    });
    router.on(node, async |node, context, call| node.list_doubts(&context, call).await);
    router.on(node, async |node, context, call| node.drain(&context, call).await);
    router.on(node, async |node, context, call: GetDrainTicket| {
        match node.must_forward(&context, GroupId::Registry) {
            true => node.forward(GroupId::Registry, &call).await,
            false => node.drain_ticket(*node.drains.lock().await),
        }
    });
    router.on(node, async |node, context, heartbeat: Heartbeat| {
        permit(context.role.node() == Some(heartbeat.node))?;
        if context.role.keeps(node.region) {
            node.hear_witness(heartbeat.tide_mark);
        }
        Ok(node.census.hear(&node.map(), &heartbeat))
    });
}

async fn volume_changes(
    node: &Node,
    turn: &Mutex<()>,
    call: VolumeChanges,
) -> Result<Changes, RpcError> {
    // This is read first, so that the changes are at least as new.
    let term_jump =
        node.host.seats().borrow().get(&GroupId::Registry).map_or(0, |seat| seat.term_jump);
    let changes = survey(node, |survey| Changes { term_jump, ..survey.changes(&call) }).await?;
    let of_volumes = changes.volumes.iter().map(|it| it.sites.len() * it.geometry.width());
    let of_edits = changes.edits.iter().map(|edit| match &**edit {
        VolumeEdit::Opened(..) => 0,
        VolumeEdit::Site(.., edit) => edit.disks.len(),
    });
    if of_volumes.chain(of_edits).sum::<usize>() >= LONG_PAGE_DISKS {
        let _turn = turn.lock().await;
        sleep(if node.census.has_writers() { BUSY_PAGE_PAUSE } else { LONG_PAGE_PAUSE }).await;
    }
    Ok(changes)
}

/// Answers a call from this replica alone, however far behind it is.
fn answer<C: Call>(node: &Arc<Node>, router: &mut Router, reply: fn(StorageView, C) -> C::Reply) {
    router.on(node, move |node, _, call| async move { survey(&node, |it| reply(it, call)).await });
}

impl Node {
    /// The snapshot is taken after the confirmation, so it has every change that was made before the call.
    async fn confirmed_survey<R: Send + 'static>(
        &self,
        read: impl FnOnce(StorageView) -> R + Send + 'static,
    ) -> Result<R, RpcError> {
        self.host.confirm(GroupId::Registry).await?;
        survey_in_turn(self, read).await
    }

    async fn list_doubts(
        &self,
        context: &Context,
        ListDoubts { heard_within, away, margin }: ListDoubts,
    ) -> Result<BTreeMap<RegionId, Doubts>, RpcError> {
        let is_fresh = self.census.heard_within(heard_within);
        let mut doubts =
            self.confirmed_survey(move |survey| survey.doubts(is_fresh, &away, margin)).await?;
        if !matches!(*context.role, Role::Meta(_)) {
            doubts.values_mut().for_each(|doubts| doubts.files.clear());
        }
        Ok(doubts)
    }

    /// Reads a page of volumes from a replica in this region, which may be behind.
    pub async fn volumes(&self, call: &GetVolumes) -> Result<Vec<Volume>, RpcError> {
        self.ask_any_replica(call, |survey| survey.volumes(call)).await
    }

    /// Reads one volume likewise.
    pub async fn volume(&self, call: GetVolume) -> Result<Option<Volume>, RpcError> {
        self.ask_any_replica(&call, |survey| survey.volume(&call)).await
    }

    async fn ask_any_replica<C: Call>(
        &self,
        call: &C,
        read: impl FnOnce(StorageView) -> C::Reply,
    ) -> Result<C::Reply, RpcError> {
        let reply = match self.map().replicas(GroupId::Registry, self.region) {
            replicas if replicas.contains(&self.id) => survey(self, read).await,
            replicas => self.call_any(replicas, call).await,
        };
        // A failure of the registry's must not pass for one of the caller's group.
        reply.map_err(|_| RpcError::Behind)
    }

    async fn changed_sites(
        &self,
        call: &ChangedSites,
    ) -> Result<BTreeMap<VolumeId, Option<Site>>, RpcError> {
        if call.known.len() > MAX_SPANS {
            return Err(RpcError::Malformed("more volumes than a file can have".into()));
        }
        // A save waits for this, so it takes no turn among the long surveys.
        self.host.confirm(GroupId::Registry).await?;
        survey(self, |survey| survey.changed_sites(call)).await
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

    /// Logs plans for as long as this node leads the registry, and they get somewhere.
    pub async fn plan_volumes(self: Arc<Self>) {
        let (mut settled, mut search) = Default::default();
        loop {
            if self.log_plan(&mut settled, &mut search).await != Ok(true) {
                sleep(PLAN_PERIOD).await;
            }
        }
    }

    /// `settled` has the inputs of the last plan that was empty.
    async fn log_plan(
        &self,
        settled: &mut Option<PlanInputs>,
        search: &mut VolumeSearch,
    ) -> Result<bool, RpcError> {
        self.require_leader(GroupId::Registry)?;
        // What is placed must bear the mark of this epoch, and none of it be in a region that was given up.
        if self.read(TheRegistry, |it, _, _| Ok(it.map().epoch))? != self.map().epoch {
            return Ok(false);
        }
        if search.advance(self).await? {
            *settled = None;
        }
        let inputs = Some(survey(self, |survey| survey.plan_inputs()).await?);
        if inputs == *settled {
            return Ok(false);
        }
        let (seed, began, forgotten) = (self.env.random(), Instant::now(), search.found.clone());
        let plan = move |survey: StorageView| log_entries(survey.plan_with(seed, &forgotten));
        let entries = survey_aside(self, plan).await?;
        let rested = Instant::now() + began.elapsed() * REST_PER_PLANNING;
        // The plan may go by a node that was first heard just now.
        if search.advance(self).await? {
            *settled = None;
            return Ok(true);
        }
        *settled = inputs.filter(|_| entries.is_empty());
        let mut is_any_done = false;
        let rests = entries.len() > 1 && self.census.has_writers();
        for entry in entries {
            let rest = REST_PER_AMENDMENT * entry.len() as u32;
            is_any_done |= self.amend(entry).await?.contains(&Amended::Done);
            if rests {
                sleep(rest).await;
            }
        }
        if rests {
            sleep_until(rested).await;
        }
        Ok(is_any_done)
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
        if (primary_lease::is_last_survivor(&self) && self.only_rejoins(&call.0)?)
            || (self.only_retires_rival(&call.0)? && self.transition.lease.is_held(&self.map()))
        {
            return self.change_map(call.0).await;
        }
        self.under_lease(self.change_map(call.0)).await
    }

    /// Whether `next` changes nothing but to let lost regions back in.
    fn only_rejoins(&self, next: &ClusterMap) -> Result<bool, RpcError> {
        let mut map = self.read(TheRegistry, |it, _, _| Ok(it.map().clone()))?;
        for (region, next) in map.regions.iter_mut().zip(&next.regions) {
            if (region.state, next.state) == (RegionState::Lost, RegionState::Active) {
                region.state = next.state;
            }
        }
        Ok(*next == ClusterMap { version: next.version, ..map })
    }

    /// Whether this primary yields to a rival, and `next` changes nothing but to retire that region.
    fn only_retires_rival(&self, next: &ClusterMap) -> Result<bool, RpcError> {
        let Some(rival) = self.transition.rival.in_map(&self.map()) else { return Ok(false) };
        let mut map = self.read(TheRegistry, |it, _, _| Ok(it.map().clone()))?;
        let is_repeat_or_outdated = next.version <= map.version;
        if next.regions.get(usize::from(rival.0)).is_some_and(|it| it.state == RegionState::Retired)
        {
            map.retire(rival);
        }
        Ok(is_repeat_or_outdated || *next == ClusterMap { version: next.version, ..map })
    }

    /// Runs a `change` of the registry as any write: another region may have been promoted before it, or meanwhile.
    async fn under_lease<T>(
        &self,
        change: impl Future<Output = Result<T, RpcError>>,
    ) -> Result<T, RpcError> {
        primary_lease::admit(self).await?;
        let result = change.await?;
        primary_lease::may_confirm(self).then_some(result).ok_or(RpcError::Lost)
    }

    /// Logs the next map, if this node leads the registry.
    pub async fn change_map(&self, map: ClusterMap) -> Result<Result<(), BadMap>, RpcError> {
        let term = self.term_in_registry()?;
        // A new epoch's map is logged only once the epoch has begun, and would replace a change that came before it.
        let (epoch, version) =
            self.read(TheRegistry, |it, _, _| Ok((it.map().epoch, it.map().version)))?;
        if epoch != self.map().epoch {
            return Err(RpcError::Behind);
        } else if map.epoch < epoch {
            return Ok(Err(BadMap::Outdated(version)));
        }
        // A level that no server knows would stop them all for good.
        if map.level > self.levels.marked()
            && map.level > self.read(TheRegistry, |it, _, _| Ok(it.map().level))?
        {
            let reason = format!(
                "not every server is ready for {}; run `tidewater admin finalize`",
                map.level
            );
            return Ok(Err(BadMap::Invalid(reason)));
        }
        match self.propose(TheRegistry, &Command::ChangeMap { map, term }).await? {
            Output::MapSet(result) => Ok(result),
            other => unreachable!("a new map is answered with its result, not {other:?}"),
        }
    }

    /// No two leaders have the same term, and a process that restarts leads in another.
    fn drain_ticket(&self, drains: u64) -> Result<(u64, u64), RpcError> {
        Ok((self.term_in_registry()?, drains))
    }

    /// Fails unless this node leads the registry.
    fn term_in_registry(&self) -> Result<u64, RpcError> {
        match self.host.seats().borrow().get(&GroupId::Registry) {
            Some(seat) if seat.leader == Some(self.id) => Ok(seat.term),
            seat => Err(RpcError::NotLeader { hint: seat.and_then(|seat| seat.leader) }),
        }
    }

    async fn drain(&self, context: &Context, call: Drain) -> Result<Result<(), String>, RpcError> {
        if self.must_forward(context, GroupId::Registry) {
            return self.forward(GroupId::Registry, &call).await;
        }
        self.require_leader(GroupId::Registry)?;
        if call.draining {
            // What was written just before the call counts too.
            self.census.until_heard_anew(&self.map()).await;
        }
        let checked = call.clone();
        if let Err(objection) = survey_in_turn(self, move |it| it.check_drain(&checked)).await? {
            return Ok(Err(objection));
        }
        let mut drains = self.drains.lock().await;
        if call.ticket.is_some() && call.ticket != Some(self.drain_ticket(*drains)?) {
            return Err(RpcError::Expired);
        }
        primary_lease::admit(self).await?;
        *drains += 1;
        Ok(match self.under_lease(self.amend(vec![CatalogChange::Drain(call)])).await?.pop() {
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
        let is_current = self.log_call(&context, call, CatalogChange::ConfirmSite, |it| it).await?;
        // Blocks are erased on this word, so no promotion may take the site back.
        if is_current && !self.is_primary() {
            self.until_caught_up().await?;
        }
        Ok(is_current)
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
        if self.must_forward(&context, GroupId::Registry) {
            return self.forward(GroupId::Registry, &call).await;
        }
        self.under_lease(self.amend(vec![CatalogChange::AcceptDisks(call)])).await.map(drop)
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
