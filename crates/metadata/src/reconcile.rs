//! Running the pass that reconciles the shards' records with their entries, after a leap.
//!
//! `tree/shard/reconcile.rs` says why it misses no file. One pass serves all shards, so the coordinator's
//! leader runs it. That node stores nothing about it: each shard knows whether it needs one, and asks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewater_consensus::Seats;
use tidewater_namespace::shard::{Command, Output};
use tidewater_net::{Context, Router};
use tidewater_protocol::reconcile::{ListSuspects, Progress, Reconcile, Step, Suspects};
use tidewater_protocol::{Call, FileId, GroupId, RpcError, ShardId, Time, call};
use tokio::time::sleep;

use crate::node::Node;
use crate::reads::PATIENCE;

/// How often a shard's leader asks for a pass, and how soon a call that failed is made again. A guess.
const ASK_PERIOD: Duration = Duration::from_millis(500);

/// How many shards are read at once. A guess, as for `check`.
const SHARDS_AT_ONCE: usize = 16;

/// Tells the coordinator's leader that some shard needs a pass, or the end of one.
#[derive(Serialize, Deserialize)]
struct WantPass;
call!(WantPass => ());

/// A shard has leapt since the pass began, or another pass has taken its place.
struct Superseded;

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, Node::log_reconcile).on(node, Node::list_suspects);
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

    pub async fn run_passes(self: Arc<Self>) {
        let (mut wanted, mut seats) = (self.wants_pass.subscribe(), self.host.seats());
        let is_deposed =
            |seats: &Seats| seats.get(&GroupId::Coordinator).is_none_or(|seat| !seat.leading);
        while wanted.changed().await.is_ok() {
            tokio::select! {
                biased;
                _ = seats.wait_for(is_deposed) => {}
                outcome = self.run_pass() => {
                    tracing::info!(is_complete = outcome.is_ok(), "reconciling has ended");
                }
            }
            wanted.mark_unchanged();
        }
    }

    async fn run_pass(&self) -> Result<(), Superseded> {
        tracing::info!("reconciling records with entries; nothing is purged meanwhile");
        let begin = async |shard| (shard, self.take_step(shard, Step::Begin).await);
        let (mut began, mut homes) = (BTreeMap::new(), BTreeMap::new());
        for (shard, progress) in join_all(self.shards.all().map(begin)).await {
            began.insert(shard, progress.began.ok_or(Superseded)?);
            homes.extend(progress.lost_after.map(|time| (shard, time)));
        }
        if !homes.is_empty() {
            let reads = stream::iter(self.shards.all());
            let reads = reads.map(|shard| self.keep_files_of(shard, &began, &homes));
            reads.buffer_unordered(SHARDS_AT_ONCE).try_collect::<()>().await?;
        }
        join_all(self.shards.all().map(|it| self.take_step(it, Step::End(began[&it])))).await;
        Ok(())
    }

    /// Tells each of `homes` which of its files `shard` lists, and every home which versions there own its files.
    async fn keep_files_of(
        &self,
        shard: ShardId,
        began: &BTreeMap<ShardId, Time>,
        homes: &BTreeMap<ShardId, Time>,
    ) -> Result<(), Superseded> {
        let at = began.values().copied().max().unwrap_or_default();
        let (homes, from) = (homes.clone(), Bytes::new());
        let mut call = ListSuspects { shard, began: began[&shard], at, homes, from, seen: at };
        loop {
            let page = self.insist(shard, &call).await.ok_or(Superseded)?;
            self.tell_homes(began, page.files, Step::Keep).await?;
            self.tell_homes(began, page.owners, Step::Count).await?;
            let Some(next) = page.next else { return Ok(()) };
            (call.from, call.seen) = (next, page.time);
        }
    }

    /// If a home has left the pass, no shard may end it: one might then prune an owner that was not counted.
    async fn tell_homes<T>(
        &self,
        began: &BTreeMap<ShardId, Time>,
        files: Vec<(FileId, T)>,
        step: fn(Time, Vec<(FileId, T)>) -> Step,
    ) -> Result<(), Superseded> {
        let mut by_home = BTreeMap::<_, Vec<_>>::new();
        files.into_iter().for_each(|it| by_home.entry(it.0.home()).or_default().push(it));
        let tell = async |(home, files)| {
            let Some(&time) = began.get(&home) else { return true };
            self.take_step(home, step(time, files)).await.began == Some(time)
        };
        let heeded = join_all(by_home.into_iter().map(tell)).await;
        if heeded.contains(&false) { Err(Superseded) } else { Ok(()) }
    }

    async fn take_step(&self, shard: ShardId, step: Step) -> Progress {
        self.insist(shard, &Reconcile { shard, step }).await
    }

    /// A pass can be long, so it outlasts elections.
    async fn insist<C: Call>(&self, shard: ShardId, call: &C) -> C::Reply {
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
        Reconcile { shard, step }: Reconcile,
    ) -> Result<Progress, RpcError> {
        match self.propose(shard, &Command::Reconcile(step)).await? {
            Output::Progress(progress) => Ok(progress),
            other => unreachable!("a step is answered with the progress, not {other:?}"),
        }
    }

    async fn list_suspects(
        self: Arc<Self>,
        _: Context,
        call: ListSuspects,
    ) -> Result<Option<Suspects>, RpcError> {
        self.require_leader(call.shard.into())?;
        self.bring_to(call.shard, call.seen).await?;
        self.read_until(call.shard, PATIENCE, |shard, state, now| {
            let is_final = now >= call.seen && shard.safe_time(now) >= call.at;
            is_final.then(|| shard.suspects(state, now, &call)).transpose()
        })
        .await
    }
}
