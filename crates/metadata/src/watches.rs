//! Telling a client when one of its open files has changed, so that it need not keep asking.
//!
//! The call is a long poll. The node first compares each name with the version that the client has, so no change is
//! missed between two calls, and nothing has to outlive one. While calls wait, one task reads what their shards have added to the history.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_namespace::shard::changes::{changed_after, is_unchanged};
use tidewater_net::{Context, Router};
use tidewater_protocol::read::{AwaitChange, Watched};
use tidewater_protocol::{DirId, Name, RpcError, ShardId, Time};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::node::Node;

/// How often the history is read. A reader is owed an append within a second.
const LOOK_PERIOD: Duration = Duration::from_millis(200);

/// A call is answered after this long in any case, so that its client turns to the right node after a change of the map.
pub const LONGEST_WAIT: Duration = Duration::from_mins(1);

/// The calls that wait take no more room than this many names, and those of one user a sixteenth of that. A call
/// counts as so many names besides its own, which leaves three quarters of a server's calls to real work.
const MAX_NAMES: usize = 1 << 20;
const MAX_NAMES_OF_USER: usize = MAX_NAMES / 16;
const CALL_OVERHEAD: usize = 64;

/// The user of a credential that is bound to one.
type Uid = Option<u32>;

#[derive(Default)]
pub struct Watches {
    table: Mutex<Table>,
    added: Notify,
}

#[derive(Default)]
struct Table {
    shards: BTreeMap<ShardId, ShardWatches>,
    room_of: BTreeMap<Uid, usize>,
    room: usize,
    calls: u64,
}

struct ShardWatches {
    /// Every change up to this time has woken its calls.
    read_until: Time,
    /// By name, and by the number of the call.
    waiting: BTreeMap<(DirId, Name, u64), Arc<Notify>>,
}

/// One call's entries in the table. Dropping it removes them.
pub struct Waiter<'a> {
    watches: &'a Watches,
    files: &'a [(ShardId, Watched)],
    uid: Uid,
    call: u64,
    woken: Arc<Notify>,
}

impl Watches {
    /// Counts another kind of call that waits, until the result is dropped.
    pub fn take_room(&self, uid: Uid) -> Result<Waiter<'_>, RpcError> {
        self.add(uid, &[], &BTreeMap::new())
    }

    /// `safe_times` has that of each of the files' shards.
    fn add<'a>(
        &'a self,
        uid: Uid,
        files: &'a [(ShardId, Watched)],
        safe_times: &BTreeMap<ShardId, Time>,
    ) -> Result<Waiter<'a>, RpcError> {
        let (mut table, room) = (self.table.lock(), CALL_OVERHEAD + files.len());
        let of_user = uid.map(|_| table.room_of.get(&uid).unwrap_or(&0) + room);
        if table.room + room > MAX_NAMES || of_user > Some(MAX_NAMES_OF_USER) {
            return Err(RpcError::Busy);
        }
        (table.room, table.calls) = (table.room + room, table.calls + 1);
        *table.room_of.entry(uid).or_default() += room;
        let (call, woken) = (table.calls, Arc::new(Notify::new()));
        for (shard, file) in files {
            let new = || ShardWatches { read_until: safe_times[shard], waiting: BTreeMap::new() };
            let waiting = &mut table.shards.entry(*shard).or_insert_with(new).waiting;
            waiting.insert((file.dir, file.name.clone(), call), woken.clone());
        }
        self.added.notify_one();
        Ok(Waiter { watches: self, files, uid, call, woken })
    }

    /// Wakes the calls that wait for the `changed` names, or all on the shard if those are unknown.
    fn wake(&self, shard: ShardId, changed: Option<Vec<(DirId, Name)>>, read_until: Time) {
        let mut table = self.table.lock();
        let Some(shard) = table.shards.get_mut(&shard) else { return };
        shard.read_until = read_until;
        let Some(changed) = changed else {
            return shard.waiting.values().for_each(|it| it.notify_one());
        };
        for (dir, name) in changed {
            let calls = shard.waiting.range((dir, name.clone(), 0)..=(dir, name, u64::MAX));
            calls.for_each(|(_, it)| it.notify_one());
        }
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let (mut table, room) = (self.watches.table.lock(), CALL_OVERHEAD + self.files.len());
        table.room -= room;
        *table.room_of.entry(self.uid).or_default() -= room;
        for (id, file) in self.files {
            let Some(shard) = table.shards.get_mut(id) else { continue };
            shard.waiting.remove(&(file.dir, file.name.clone(), self.call));
            if shard.waiting.is_empty() {
                table.shards.remove(id);
            }
        }
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, await_change);
}

async fn await_change(
    node: Arc<Node>,
    context: Context,
    AwaitChange(files): AwaitChange,
) -> Result<Vec<u16>, RpcError> {
    if files.len() > AwaitChange::MAX_FILES {
        return Err(RpcError::Malformed("too many files to watch".into()));
    }
    let files: Vec<_> = files.into_iter().map(|it| (node.shards.of(it.dir), it)).collect();
    let mut safe_times = BTreeMap::new();
    for shard in files.iter().map(|it| it.0).collect::<BTreeSet<_>>() {
        safe_times.insert(shard, node.read(shard, |it, _, now| Ok(it.safe_time(now)))?);
    }
    let waiter = node.watches.add(context.role.user().map(|it| it.uid), &files, &safe_times)?;
    let changed = changed_among(&node, &files).await?;
    if changed.is_empty() && timeout(LONGEST_WAIT, waiter.woken.notified()).await.is_ok() {
        return changed_among(&node, &files).await;
    }
    Ok(changed)
}

async fn changed_among(node: &Node, files: &[(ShardId, Watched)]) -> Result<Vec<u16>, RpcError> {
    let mut changed = Vec::new();
    for (place, (shard, file)) in (0..).zip(files) {
        if !node.read_or_fetch(*shard, |_, state, _| is_unchanged(state, file)).await? {
            changed.push(place);
        }
    }
    Ok(changed)
}

/// Never returns.
pub async fn wake_watchers(node: Arc<Node>) {
    let watches = &node.watches;
    loop {
        if watches.table.lock().shards.is_empty() {
            watches.added.notified().await;
        }
        sleep(LOOK_PERIOD).await;
        let due: Vec<_> =
            watches.table.lock().shards.iter().map(|(id, it)| (*id, it.read_until)).collect();
        for (shard, after) in due {
            // A transaction may still commit just after the safe time, so what is later is read again.
            let read = node.read_or_fetch(shard, |it, state, now| {
                let changed =
                    if now == after { Some(Vec::new()) } else { changed_after(state, after)? };
                Ok((changed, it.safe_time(now)))
            });
            let (changed, until) = read.await.unwrap_or((None, after));
            watches.wake(shard, changed, until);
        }
    }
}

#[test]
fn one_user_leaves_room_for_the_watches_of_others() {
    let (watches, no_times) = (Watches::default(), BTreeMap::new());
    let add = |uid| watches.add(Some(uid), &[], &no_times);
    let mut taken: Vec<_> = std::iter::from_fn(|| add(1).ok()).collect();
    assert_eq!(taken.len(), MAX_NAMES_OF_USER / CALL_OVERHEAD);
    assert!(add(2).is_ok());
    taken.pop();
    assert!(add(1).is_ok());
}
