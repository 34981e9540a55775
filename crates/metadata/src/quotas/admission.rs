//! Getting a write the room that it needs.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_namespace::{Shard, charge, chargeable, ending_place};
use tidewater_net::Router;
use tidewater_protocol::quota::{Amount, Charge, HISTORY_IS_SPARED};
use tidewater_protocol::txn::{Fact, Lock};
use tidewater_protocol::write::{Advice, Mutation, Onto, Op, Outcome, RequestId};
use tidewater_protocol::{DirId, Entry, FileId, FsError, Name, RpcError, Time, call};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::handover::UnderWay;
use super::ledger::{
    Answer, EndReservation, LOOK_PERIOD, RefreshLedger, Reservation, ReserveRoom, Target,
};
use super::loans::SettleWrite;
use super::readers::Silences;
use super::reckoning::{self, Bid};
use super::shortage::Shortage;
use super::{LEDGER, ask, subtrees};
use crate::node::Node;
use crate::reads::TIMEOUT;

/// For how long a write may use its grant. If its node dies, the room stays reserved for that long at most.
pub(super) const GRANT_LIFE: Duration = Duration::from_secs(10);

/// The ledger tells every metadata node how much room each quota has.
#[derive(Serialize, Deserialize)]
pub struct PostRooms(pub BTreeMap<DirId, Amount>);
call!(PostRooms => ());

/// Asks a replica of a directory's shard what is under a lock there, and takes none.
#[derive(Serialize, Deserialize)]
struct GetFacts(DirId, Lock);
call!(GetFacts => Vec<Fact>);

/// What a node has heard of quotas.
#[derive(Default)]
pub struct QuotaNews {
    posted: RwLock<BTreeMap<DirId, Amount>>,
    pub(super) shortage: Shortage,
    /// Whether the ledger has posted since this node started.
    has_heard: AtomicBool,
    /// Whether it has ever met one. Until then it works out no charge, and the rules tell it if that was wrong.
    has_met_any: AtomicBool,
    /// Notified when a shard that this node leads may have a label to spread.
    pub(super) relabelled: Notify,
    /// The requests that are [`Admission::Unsettled`].
    unsettled: Arc<Mutex<HashSet<RequestId>>>,
    pub(super) under_way: UnderWay,
    pub(super) silences: Silences,
    pub(super) members: super::readers::Members,
}

impl QuotaNews {
    pub fn has_quotas(&self) -> bool {
        !self.posted.read().is_empty()
    }

    /// Unlike [`QuotaNews::has_quotas`], it takes no news for a yes.
    pub(super) fn may_have_quotas(&self) -> bool {
        self.has_quotas() || !self.has_heard.load(Relaxed)
    }

    /// The room that the ledger has last posted for `quota`.
    pub(super) fn posted(&self, quota: DirId) -> Amount {
        self.posted.read().get(&quota).copied().unwrap_or_default()
    }

    pub(super) fn hear(&self, rooms: BTreeMap<DirId, Amount>) {
        self.has_met_any.fetch_or(!rooms.is_empty(), Relaxed);
        *self.posted.write() = rooms;
        self.has_heard.store(true, Relaxed);
    }
}

/// What quotas had to say to a request. A request may be a repeat of one that was applied, so only its group can say no.
/// One that is refused is therefore logged all the same, without a grant.
pub enum Admission {
    /// It is about snapshots, whose quota is the catalog's business.
    Exempt,
    SetsQuota,
    NeedsNothing,
    Reserved(u64, Box<ReserveRoom>),
    /// The same, and its answer waits: for history to give way to it, or for the directory that it moves to be counted.
    Unsettled(u64, Box<ReserveRoom>, Settling),
    Refused(FsError),
}

/// While this exists, repeats of its request wait. They would otherwise get its stored outcome too soon.
pub struct Settling(Arc<Mutex<HashSet<RequestId>>>, RequestId);

impl Settling {
    fn new(node: &Node, id: RequestId) -> Settling {
        node.quotas.unsettled.lock().insert(id);
        Settling(node.quotas.unsettled.clone(), id)
    }
}

impl Drop for Settling {
    fn drop(&mut self) {
        self.0.lock().remove(&self.1);
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node: Arc<Node>, _, call: GetFacts| facts(&node, &call).await);
    router.on(node, super::forecast::room);
    let node = node.clone();
    router.on_notice(move |_, PostRooms(rooms)| node.quotas.hear(rooms));
}

/// Gives `request` its grant, on the leader that is about to log it.
pub async fn admit(
    node: &Node,
    request: &mut Mutation,
    advice: &Advice,
) -> Result<Admission, RpcError> {
    match request.op {
        Op::Snapshot(_) => Ok(Admission::Exempt),
        Op::SetQuota { .. } => Ok(Admission::SetsQuota),
        _ if request.succession().is_some_and(|it| it.quota.is_some()) => Ok(Admission::SetsQuota),
        _ if node.quotas.has_met_any.load(Relaxed) && node.now() <= request.not_after => {
            Box::pin(reserve(node, request, advice)).await
        }
        _ => Ok(Admission::NeedsNothing),
    }
}

async fn reserve(
    node: &Node,
    request: &mut Mutation,
    advice: &Advice,
) -> Result<Admission, RpcError> {
    let deadline = Instant::now() + TIMEOUT;
    while node.quotas.unsettled.lock().contains(&request.id) {
        if Instant::now() >= deadline {
            return Err(RpcError::Lost);
        }
        sleep(LOOK_PERIOD).await;
    }
    let is_spared = node.map().level >= HISTORY_IS_SPARED;
    let (mut locks, mut found) = (chargeable(&request.op), Vec::new());
    if let Some(at) = ending_place(&request.op).filter(|_| is_spared && locks.is_empty()) {
        locks.push((at.dir.id, Lock::Name(at.dir.id, at.name.clone())));
    }
    for (dir, lock) in locks {
        found.extend(facts_of(node, dir, lock).await?);
    }
    let bids = match is_spared {
        true => reckoning::bids(node, request, &found).await?,
        false => {
            // A restore that needs no room may still take back a version whose room has been lent.
            let is_under_quota = found.iter().any(|it| matches!(it, Fact::Quotas(..)));
            let nothing = (restored(&found).is_some() && is_under_quota).then(Charge::default);
            let charge = charge(&request.op, request.restoring.as_deref(), &found).or(nothing);
            Vec::from_iter(charge.map(|charge| Bid { charge, ignores_history: false }))
        }
    };
    let mut admission = Admission::NeedsNothing;
    for bid in bids {
        admission = place_bid(node, request, advice, &found, (bid, is_spared)).await?;
        if !matches!(admission, Admission::Refused(FsError::QuotaExceeded)) {
            node.quotas.shortage.note_granted(&request.op);
            break;
        }
    }
    Ok(admission)
}

fn restored(facts: &[Fact]) -> Option<FileId> {
    facts.iter().find_map(|fact| match fact {
        Fact::Restorable(file) => Some(file.id),
        _ => None,
    })
}

/// Asks the ledger. Unless history `is_spared`, that may lend the write the room of its user's.
async fn place_bid(
    node: &Node,
    request: &mut Mutation,
    advice: &Advice,
    found: &[Fact],
    (Bid { mut charge, ignores_history }, is_spared): (Bid, bool),
) -> Result<Admission, RpcError> {
    let Some(to) = request.op.places().last() else { return Ok(Admission::NeedsNothing) };
    if let Some(top) = charge.subtree {
        let Some(below) = subtrees::measure(node, top).await? else {
            return Ok(Admission::Refused(FsError::CrossesQuota));
        };
        charge.amounts.iter_mut().for_each(|(_, amount)| *amount = amount.plus(below));
    } else if is_spared && charge.amounts.iter().all(|it| it.1 == Amount::default()) {
        request.grant = Some(Box::new(charge));
        return Ok(Admission::NeedsNothing);
    }
    let restores = restored(found).filter(|_| !is_spared);
    request.not_after = request.not_after.min(node.now() + GRANT_LIFE);
    let (id, shard) = (node.env.random(), node.shards.of(to.dir.id));
    let is_subtree = charge.subtree.is_some();
    let purges_for = match &request.op {
        _ if advice.spares_history || is_spared => None,
        Op::Save { onto: Onto::Unfinished, .. } => None,
        Op::Restore { .. } if charge.amounts.iter().all(|it| it.1.bytes == 0) => None,
        _ => Some(request.user.uid),
    };
    let call = ReserveRoom {
        amounts: charge.amounts.clone(),
        purges_for,
        asked: request.id.first_sent.max(advice.seen).min(node.now()),
        reservation: Some((id, Reservation { shard, until: request.not_after, is_subtree })),
        onto: listed_at(found, to.dir.id, &to.name),
        copies: restores.map(|it| it.redacted()),
        sources: advice.sources.clone(),
        restores,
        recounts: found.iter().any(|it| matches!(it, Fact::SharedBytes(_))).then_some(to.dir.id),
        bytes_onto: BTreeMap::new(),
        ignores_history,
    };
    node.quotas.under_way.begin(&call, node.now());
    let answer = call_ledger(node, &call).await;
    let Ok((true, room)) = answer else {
        // An answer that was lost may have been a yes.
        end_reservation(node, id, &call, None);
        return answer.map(|_| Admission::Refused(FsError::QuotaExceeded));
    };
    let is_lent = !is_spared && charge.amounts.iter().any(|it| it.1.bytes > room.bytes);
    request.grant = Some(Box::new(charge));
    // A write that has borrowed nothing owes nothing, however far its quota is exceeded.
    let call = ReserveRoom { purges_for: purges_for.filter(|_| is_lent), ..call };
    Ok(match is_lent || is_subtree {
        true => Admission::Unsettled(id, Box::new(call), Settling::new(node, request.id)),
        false => Admission::Reserved(id, Box::new(call)),
    })
}

fn listed_at(facts: &[Fact], dir: DirId, name: &Name) -> Target {
    let file = facts.iter().find_map(|fact| match fact {
        Fact::Entry(of, at, Entry::File(file)) if (*of, at) == (dir, name) => Some(file.id),
        _ => None,
    });
    file.map_or(Target::New, Target::File)
}

/// The failure is of the ledger. The client must not take it for one of its own request, or of that one's leader.
pub(super) async fn call_ledger(node: &Node, call: &ReserveRoom) -> Result<Answer, RpcError> {
    node.call_leader_or_successor(LEDGER, call).await.or(Err(RpcError::Behind))
}

fn end_reservation(node: &Node, id: u64, call: &ReserveRoom, took_effect: Option<Time>) {
    node.quotas.under_way.end(call);
    let end = EndReservation(id, took_effect);
    _ = node.peer(node.likely_leader(LEDGER)).map(|ledger| ledger.notify(&end));
}

/// The write has taken effect, so it is answered in the end whatever the ledger does.
async fn settle(node: &Node, call: SettleWrite) {
    let deadline = Instant::now() + GRANT_LIFE;
    while node.call_leader_or_successor(LEDGER, &call).await.is_err() && Instant::now() < deadline {
        sleep(LOOK_PERIOD).await;
    }
}

impl Admission {
    /// Tells the ledger what came of the request, and gives the outcome for its client.
    pub async fn conclude(self, node: &Node, mut outcome: Outcome) -> Outcome {
        let no = match self {
            Admission::Exempt => return outcome,
            Admission::SetsQuota => {
                if outcome.value.is_ok() {
                    node.quotas.relabelled.notify_one();
                    // If this is lost, the ledger finds the change by itself.
                    _ = Box::pin(node.call_leader(LEDGER, &RefreshLedger)).await;
                }
                return outcome;
            }
            Admission::Refused(no) => no,
            Admission::Unsettled(_, call, _settling) if outcome.value.is_ok() => {
                node.quotas.under_way.end(&call);
                Box::pin(settle(node, SettleWrite(*call, outcome.time))).await;
                return outcome;
            }
            // If the rules found more to charge, the facts had changed. The client sends a new request.
            Admission::NeedsNothing => FsError::TooLate,
            Admission::Reserved(id, call) | Admission::Unsettled(id, call, _) => {
                end_reservation(node, id, &call, outcome.value.is_ok().then_some(outcome.time));
                FsError::TooLate
            }
        };
        if outcome.value == Err(FsError::QuotaExceeded) {
            node.quotas.has_met_any.store(true, Relaxed);
            outcome.value = Err(no);
        }
        outcome
    }
}

pub(super) async fn facts_of(node: &Node, dir: DirId, lock: Lock) -> Result<Vec<Fact>, RpcError> {
    let (shard, call) = (node.shards.of(dir), GetFacts(dir, lock));
    match node.holds(shard) {
        true => facts(node, &call).await,
        false => ask(node, shard.into(), &call).await,
    }
}

async fn facts(node: &Node, GetFacts(dir, lock): &GetFacts) -> Result<Vec<Fact>, RpcError> {
    read_when_made(node, *dir, |shard, state, now| {
        shard.facts(state, now, std::slice::from_ref(lock))
    })
    .await
}

/// A directory's making or moving is answered before it is settled, and only then does it have its label.
pub(super) async fn read_when_made<R>(
    node: &Node,
    dir: DirId,
    read: impl Fn(&Shard, &dyn State, Time) -> Result<R, KvError>,
) -> Result<R, RpcError> {
    let (shard, asked) = (node.shards.of(dir), node.now());
    node.read_until(shard, TIMEOUT, |it, _, _| Ok((!it.may_yet_change(dir, asked)).then_some(())))
        .await?;
    node.read_or_fetch(shard, read).await
}

/// What a write to `name` would replace or add to. This node holds the shard of `dir`.
pub(super) async fn target_at(node: &Node, dir: DirId, name: &Name) -> Result<Target, RpcError> {
    Ok(listed_at(&facts(node, &GetFacts(dir, Lock::Name(dir, name.clone()))).await?, dir, name))
}
