//! What has changed in a directory, and the long poll that tells a watcher when to ask.
//!
//! A waiting call first looks at the directory itself, so nothing is missed between two calls, and nothing outlives one.
//! Applying wakes it, in the one place that sees every write to a directory's rows.

use std::sync::Arc;

use parking_lot::RwLock;
use tidewater_namespace::shard::Query;
use tidewater_namespace::shard::differences::has_changed;
use tidewater_net::{Context, Router};
use tidewater_protocol::changes::{AwaitDirChange, Changes, ListChanges};
use tidewater_protocol::read::Answer;
use tidewater_protocol::{DirId, HashMap, RpcError, block, codec};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::ancestry::checked_user;
use crate::hindsight::PastRead;
use crate::node::Node;
use crate::watches::LONGEST_WAIT;

/// The directories that calls wait for. Its wake-ups are only hints, and no answer relies on them.
#[derive(Default)]
pub struct Feeds(RwLock<HashMap<DirId, watch::Sender<()>>>);

/// One call's place there. The last to be dropped takes its directory out.
struct Subscription<'a> {
    feeds: &'a Feeds,
    dir: DirId,
    changes: Option<watch::Receiver<()>>,
}

impl Feeds {
    /// For one who holds the lock of the directory's shard, so that whoever is woken finds the change.
    pub fn wake(&self, dir: DirId) {
        self.0.read().get(&dir).inspect(|calls| calls.send_replace(()));
    }

    /// Ends the calls that wait for a shard whose replica is being replaced.
    pub fn end_calls(&self, is_of_shard: impl Fn(DirId) -> bool) {
        self.0.write().retain(|&dir, _| !is_of_shard(dir));
    }

    fn subscribe(&self, dir: DirId) -> Subscription<'_> {
        Subscription {
            feeds: self,
            dir,
            changes: Some(self.0.write().entry(dir).or_default().subscribe()),
        }
    }
}

impl Subscription<'_> {
    /// Waits for a change, and says whether the call may go on waiting afterwards.
    async fn changed(&mut self) -> bool {
        self.changes.as_mut().expect("taken only by the drop").changed().await.is_ok()
    }
}

impl Drop for Subscription<'_> {
    fn drop(&mut self) {
        let mut awaited = self.feeds.0.write();
        self.changes = None;
        if awaited.get(&self.dir).is_some_and(watch::Sender::is_closed) {
            awaited.remove(&self.dir);
        }
    }
}

impl PastRead for ListChanges {}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, list_changes).on(node, await_change);
}

async fn list_changes(
    node: Arc<Node>,
    context: Context,
    call: ListChanges,
) -> Result<Answer<Changes>, RpcError> {
    let mut answer = node.clone().query_by_id(context, call.clone()).await?;
    let Ok(changes) = &mut answer.value else { return Ok(answer) };
    let (user, dir) = (&call.scope.user, call.scope.dir.id);
    // These are read after the changes, so changes that follow a loss never carry the number from before it. The time of
    // the loss is exact at once. The term follows in a moment, and tells two restores of one backup apart.
    let shard = node.shards.of(dir);
    let loss = node.read(shard, |it, _, _| Ok(it.last_loss()))?;
    let term = node.host.seats().borrow().get(&shard.into()).map_or(0, |seat| seat.term_jump);
    changes.branch = block::hash(&codec::encode(&(loss, term)));
    let times = call.since..=changes.cut_at.unwrap_or(answer.time);
    if !user.is_root()
        && let Err(no) = node.was_open_throughout(user, dir, ListChanges::NEEDS, times).await?
    {
        answer.value = Err(no);
    }
    Ok(answer)
}

async fn await_change(
    node: Arc<Node>,
    context: Context,
    AwaitDirChange { dir, since }: AwaitDirChange,
) -> Result<(), RpcError> {
    let _room = node.watches.take_room(context.role.user().map(|it| it.uid))?;
    // When a directory changes is no business of those who may not list it.
    if let Some(user) = checked_user(&context)
        && node.require_still_open(user, dir, ListChanges::NEEDS, since).await?.is_err()
    {
        return Ok(());
    }
    let (shard, deadline) = (node.shards.of(dir), Instant::now() + LONGEST_WAIT);
    let mut subscription = node.feeds.subscribe(dir);
    loop {
        let look = node.read_or_fetch(shard, |_, state, now| {
            Ok(has_changed(state, dir, since)?.then_some(now))
        });
        if let Some(time) = look.await? {
            // A learner applies a change before its region shows it, and even before its own log time does.
            let time = time.max(node.host.applied_time(shard.into()));
            return if node.is_primary() { Ok(()) } else { node.until_visible(time).await };
        }
        if timeout_at(deadline, subscription.changed()).await != Ok(true) {
            return Ok(());
        }
    }
}
