//! What has changed in a directory, and the long poll that tells a watcher when to ask.
//!
//! A waiting call first looks at the directory itself, so nothing is missed between two calls, and nothing outlives one.
//! While calls wait, one task compares the stamps of their directories, which applying raises.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use tidewater_namespace::shard::Query;
use tidewater_namespace::shard::differences::has_changed;
use tidewater_net::{Context, Router};
use tidewater_protocol::changes::{AwaitDirChange, Changes, ListChanges};
use tidewater_protocol::read::Answer;
use tidewater_protocol::{DirId, RpcError, block, codec};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout_at};

use crate::ancestry::checked_user;
use crate::hindsight::PastRead;
use crate::node::Node;
use crate::watches::LONGEST_WAIT;

/// How often the stamps are compared. A third of the 50 ms within which a watcher is to hear of a file.
const LOOK_PERIOD: Duration = Duration::from_millis(16);

/// The directories that calls wait for, each with its stamp as last seen.
#[derive(Default)]
pub struct Feeds {
    awaited: Mutex<BTreeMap<DirId, watch::Sender<u32>>>,
    added: Notify,
    pub stamps: Arc<Stamps>,
}

/// Directories share this many counters. A collision costs a look at a few rows: with 10,000 watchers and 26,000 writes
/// a second, about one write in seven has one.
const STAMPS: usize = 1 << 16;

/// Counters that rise when a directory may have changed. They are only hints, and no answer relies on them.
pub struct Stamps {
    changes: Box<[AtomicU32]>,
    replicas_loaded: AtomicU32,
}

impl Default for Stamps {
    fn default() -> Stamps {
        let changes = (0..STAMPS).map(|_| AtomicU32::new(0)).collect();
        Stamps { changes, replicas_loaded: AtomicU32::new(0) }
    }
}

impl Stamps {
    /// For one who holds the lock of the directory's shard, so that whoever is woken finds the change.
    pub fn raise(&self, dir: DirId) {
        self.counter(dir).fetch_add(1, Relaxed);
    }

    /// A replica's contents have been replaced.
    pub fn raise_all(&self) {
        self.replicas_loaded.fetch_add(1, Relaxed);
    }

    fn of(&self, dir: DirId) -> u32 {
        self.counter(dir).load(Relaxed).wrapping_add(self.replicas_loaded.load(Relaxed))
    }

    fn counter(&self, dir: DirId) -> &AtomicU32 {
        &self.changes[FixedState::default().hash_one(dir) as usize % STAMPS]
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
    let mut stamps = {
        let mut awaited = node.feeds.awaited.lock();
        awaited
            .entry(dir)
            .or_insert_with(|| watch::Sender::new(node.feeds.stamps.of(dir)))
            .subscribe()
    };
    node.feeds.added.notify_one();
    loop {
        let look = node.read_or_fetch(shard, |_, state, now| {
            Ok(has_changed(state, dir, since)?.then_some(now))
        });
        if let Some(time) = look.await? {
            // A learner applies a change before its region shows it.
            return if node.is_primary() { Ok(()) } else { node.until_visible(time).await };
        }
        if timeout_at(deadline, stamps.changed()).await.is_err() {
            return Ok(());
        }
    }
}

/// Never returns.
pub async fn wake_watchers(node: Arc<Node>) {
    let Feeds { awaited, added, stamps } = &node.feeds;
    loop {
        if awaited.lock().is_empty() {
            added.notified().await;
        }
        sleep(LOOK_PERIOD).await;
        awaited.lock().retain(|&dir, calls| {
            let stamp = stamps.of(dir);
            if *calls.borrow() != stamp {
                calls.send_replace(stamp);
            }
            !calls.is_closed()
        });
    }
}
