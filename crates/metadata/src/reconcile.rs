//! Starting and serving the [`Pass`] that reconciles the shards' records with their entries, after a term jump.
//!
//! `namespace/shard/reconcile.rs` says why it misses no file. One pass serves all shards, so the coordinator's
//! leader runs it. That node stores nothing about it: each shard knows whether it needs one, and asks.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_consensus::Seats;
use tidewater_kv::{KvError, State};
use tidewater_namespace::Shard;
use tidewater_namespace::shard::{Command, Output};
use tidewater_net::{Context, Router};
use tidewater_protocol::codec::Since;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::reconcile::{
    FindPurged, GetBookmark, GetLongJoin, ListSuspects, Progress, Reconcile, Step,
};
use tidewater_protocol::{Call, GroupId, RpcError, ShardId, Time, call};
use tokio::time::sleep;

use crate::node::Node;
use crate::pass::Pass;
use crate::reads::TIMEOUT;

/// How often a shard's leader asks for a pass, and how soon a call that failed is made again. A guess.
const ASK_PERIOD: Duration = Duration::from_millis(500);

/// A count that has failed is made again for so many owners at a time. A guess.
const OWNERS_AFTER_A_FAILURE: usize = 16;

/// Tells the coordinator's leader that some shard needs a pass, or the end of one.
#[derive(Serialize, Deserialize)]
struct WantPass;
call!(WantPass => ());

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, Node::log_reconcile);
    router.on(node, async |node: Arc<Node>, _, GetBookmark { shard }| {
        node.require_leader(shard.into())?;
        node.host.confirm(shard.into()).await?;
        node.read(shard, |it, state, _| Ok((it.files().progress(), it.bookmark(state)?)))
    });
    router.on(node, async |node: Arc<Node>, _, call: ListSuspects| {
        let read = |it: &Shard, state: &dyn State, now| it.suspects(state, now, &call);
        node.read_for_pass(call.shard, call.at, call.seen, read).await
    });
    router.on(node, async |node: Arc<Node>, _, call: FindPurged| {
        node.require_leader(call.shard.into())?;
        node.rehearse_and_read(call.shard, |it, state, _| it.rehearse_purged(state, &call)).await?;
        let read = |it: &Shard, state: &dyn State, now| it.purged(state, now, &call);
        node.read_for_pass(call.shard, call.at, call.at, read).await
    });
    router.on(node, async |node: Arc<Node>, _, GetLongJoin { shard, at, tail }| {
        node.read_for_pass(shard, at, at, |it, state, _| it.long_join(state, tail)).await
    });
    router.on(node, async |node: Arc<Node>, _, WantPass| {
        node.require_leader(GroupId::Coordinator)?;
        node.wants_pass.send_replace(());
        Ok(())
    });
}

impl Node {
    pub async fn ask_for_passes(self: Arc<Self>) {
        loop {
            sleep(ASK_PERIOD).await;
            self.recount_after_upgrade().await;
            let is_due = self.shards.all().any(|shard| {
                self.require_leader(shard.into()).is_ok()
                    && (self.read(shard, |it, _, _| Ok(it.files().progress())))
                        .is_ok_and(|progress| progress != Progress::default())
            });
            if is_due {
                _ = self.call_leader(GroupId::Coordinator, &WantPass).await;
            }
        }
    }

    /// A listed file that release 0.2 has brought back from a backup may still be due to be purged with its last copy.
    async fn recount_after_upgrade(&self) {
        // A sweep notes a loss too, so the first failover of a new cluster's coordinator would start a pass.
        if self.map().upgraded_at.is_none() || planted::is(Bug::OverlookShares) {
            return;
        }
        let mark = Since::in_base(());
        for shard in self.shards.all().filter(|&it| self.require_leader(it.into()).is_ok()) {
            if self.read_or_fetch(shard, |it, state, _| it.needs_recount(state)).await == Ok(true) {
                _ = self.propose(shard, &Command::Reconcile(Step::Recount(mark))).await;
            }
        }
    }

    pub async fn run_passes(self: Arc<Self>) {
        let (mut wanted, mut seats) = (self.wants_pass.subscribe(), self.host.seats());
        let is_deposed =
            |seats: &Seats| seats.get(&GroupId::Coordinator).is_none_or(|seat| !seat.leading);
        while wanted.changed().await.is_ok() {
            tokio::select! {
                biased;
                _ = seats.wait_for(is_deposed) => {}
                outcome = Pass::run(&self) => {
                    tracing::info!(is_complete = outcome.is_ok(), "reconciling has ended");
                }
            }
            wanted.mark_unchanged();
        }
    }

    /// Has this node's shards take note that the operator has vouched for them, once they serve.
    pub fn note_vouch(self: &Arc<Self>) {
        for shard in self.shards.all().filter(|&shard| self.is_primary() && self.holds(shard)) {
            let node = self.clone();
            self.env.spawn(async move { _ = node.take_step(shard, Step::Vouched).await });
        }
    }

    pub async fn take_step(&self, shard: ShardId, step: Step) -> Progress {
        let call = Reconcile { shard, step };
        let Step::Count(began, owners) = &call.step else { return self.insist(shard, &call).await };
        if let Ok(progress) = self.call_leader(shard.into(), &call).await {
            return progress;
        }
        // The home reads its disk for each owner, so the whole may outlast a call's timeout at every try.
        let mut progress = Progress::default();
        for few in owners.chunks(OWNERS_AFTER_A_FAILURE) {
            let step = Step::Count(*began, few.to_vec());
            progress = self.insist(shard, &Reconcile { shard, step }).await;
        }
        progress
    }

    /// A pass can be long, so it outlasts elections.
    pub async fn insist<C: Call>(&self, shard: ShardId, call: &C) -> C::Reply {
        loop {
            match self.call_leader(shard.into(), call).await {
                Ok(reply) => return reply,
                Err(_) => sleep(ASK_PERIOD).await,
            }
        }
    }

    async fn log_reconcile(
        self: Arc<Self>,
        _: Context,
        Reconcile { shard, mut step }: Reconcile,
    ) -> Result<Progress, RpcError> {
        if let Step::Count(_, owners) = &mut step
            && !planted::is(Bug::OverlookShares)
        {
            self.require_leader(shard.into())?;
            // Nothing is let go during a pass, so what is read here still holds when the step is applied.
            self.host.confirm(shard.into()).await?;
            let listed: Vec<_> = owners.iter().filter(|it| it.1.is_some()).map(|it| it.0).collect();
            for id in listed {
                let read =
                    self.read_or_fetch(shard, |it, state, _| it.files().has_been_let_go(state, id));
                owners.extend(read.await?.then_some((id, None)));
            }
        }
        match self.propose(shard, &Command::Reconcile(step)).await? {
            Output::Progress(progress) => Ok(progress),
            other => unreachable!("a step is answered with the progress, not {other:?}"),
        }
    }

    /// Reads on the leader, once its log time has reached `seen` and its state at `at` is final.
    async fn read_for_pass<R>(
        &self,
        shard: ShardId,
        at: Time,
        seen: Time,
        read: impl Fn(&Shard, &dyn State, Time) -> Result<R, KvError>,
    ) -> Result<R, RpcError> {
        self.require_leader(shard.into())?;
        self.bring_to(shard, seen).await?;
        self.read_until(shard, TIMEOUT, |shard, state, now| {
            let is_final = now >= seen && shard.safe_time(now) >= at;
            is_final.then(|| read(shard, state, now)).transpose()
        })
        .await
    }
}
