//! Pinning the open files of a client that cannot do so itself.
//!
//! A client renews its own pins, but not while it is stopped or cut off. So it also names its open files to a majority
//! of one set. Each keeps that list, also through a restart (`stored`), and pins them for as long as the client is quiet. A process that ends has
//! its connection closed, and then its list is dropped: a killed reader keeps no room for longer than one that closed its file.
//!
//! A file that has just been opened may be in one of the `slots` instead, which the read port is `sharing` with its set.

mod port;
mod recent;
mod sharing;
mod slots;
mod stored;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_net::{Context, Line, Router, Task};
use tidewater_protocol::read::{NameOpenFiles, Pin};
use tidewater_protocol::{ClientId, FileId, RpcError, ShardId, Time};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::node::Node;
pub use port::NotedCall;
use recent::Recent;
pub use sharing::Sharing;
use slots::Slots;

/// How often the lists are looked at. It is well within the round by which a shorter retention is put off.
const LOOK_PERIOD: Duration = Duration::from_millis(500);

/// A quiet client's files are pinned so many times in a retention period, so most of the tries may fail. A guess.
const ROUNDS_IN_RETENTION: u32 = 8;

/// However short the retention, a pin lasts far longer than this.
const SHORTEST_ROUND: Duration = Duration::from_secs(1);

/// The lists of one node take no more room than this many ids, 64 MiB, and those of one user a sixteenth of that.
const MAX_IDS: usize = 4 << 20;
const MAX_IDS_OF_USER: usize = MAX_IDS / 16;

/// What a list takes besides its ids, counted in ids.
const LIST_OVERHEAD: usize = 16;

/// The user of a credential that is bound to one.
type Uid = Option<u32>;

type Key = (Uid, ClientId);

#[derive(Default)]
pub struct OpenFiles {
    lists: Mutex<Lists>,
    named: Notify,
    /// They have their own lock, since the read port must not wait for a walk through the lists.
    slots: Mutex<Slots>,
    /// Told when a list without a connection is added.
    adopted: Notify,
}

#[derive(Default)]
struct Lists {
    by_client: BTreeMap<(Uid, ClientId), List>,
    room_of: BTreeMap<Uid, usize>,
    room: usize,
    /// The clients whose lists may differ from what is stored.
    unstored: BTreeSet<(Uid, ClientId)>,
    /// The highest of each client.
    serials: Recent<u64>,
}

struct List {
    files: Vec<FileId>,
    instant: Option<Time>,
    serial: u64,
    /// Nothing if it was named to an earlier process, or comes from a slot.
    line: Option<Line>,
    named: Instant,
}

impl OpenFiles {
    /// Those of `files`, which are in order, that a client of this node has open.
    pub fn among(&self, files: &[FileId]) -> BTreeSet<FileId> {
        let is_wanted = |file: &FileId| files.binary_search(file).is_ok();
        let lists = self.lists.lock();
        let listed = lists.by_client.values().flat_map(|list| &list.files).copied();
        listed.filter(is_wanted).chain(self.slots.lock().waiting(is_wanted)).collect()
    }

    /// The oldest instant that a client of this node is reading at.
    pub fn oldest_instant(&self) -> Option<Time> {
        self.lists.lock().by_client.values().filter_map(|list| list.instant).min()
    }

    /// The client's lists with a lower serial are void.
    fn serial_of(&self, key: Key) -> u64 {
        let of_list = self.lists.lock().serials.get(key).copied().unwrap_or(0);
        of_list.max(self.slots.lock().serial_of(key))
    }

    /// Makes lists of the names that have stayed in their slots, and drops those whose slots have been emptied since.
    fn follow_slots(&self) {
        let mut lists = self.lists.lock();
        let rested = self.slots.lock().take_rested(Instant::now());
        for slots::Name { key, serial, file, came } in rested {
            let same = lists.by_client.get(&key).filter(|it| it.serial == serial);
            let others = same.iter().flat_map(|it| &it.files).filter(|&&it| it != file);
            let files = others.copied().chain([file]).collect();
            _ = lists.replace(key, List { files, instant: None, serial, line: None, named: came });
            self.named.notify_one();
            self.adopted.notify_one();
        }
        lists.drop_if(|key, list| {
            list.line.is_none() && list.serial < self.slots.lock().serial_of(key)
        });
    }
}

impl List {
    fn room(&self) -> usize {
        LIST_OVERHEAD + self.files.len()
    }
}

impl Lists {
    fn replace(&mut self, key: (Uid, ClientId), list: List) -> Result<(), RpcError> {
        // A client's calls can overtake each other.
        let highest = self.serials.entry(key);
        if list.serial < *highest {
            return Ok(());
        }
        *highest = list.serial;
        if list.files.is_empty() && list.instant.is_none() {
            self.remove(key);
            return Ok(());
        }
        let more = list.room().saturating_sub(self.by_client.get(&key).map_or(0, List::room));
        let of_user = key.0.map(|_| self.room_of.get(&key.0).unwrap_or(&0) + more);
        if self.room + more > MAX_IDS || of_user > Some(MAX_IDS_OF_USER) {
            return Err(RpcError::Busy);
        }
        self.remove(key);
        self.room += list.room();
        *self.room_of.entry(key.0).or_default() += list.room();
        self.by_client.insert(key, list);
        self.unstored.insert(key);
        Ok(())
    }

    fn remove(&mut self, key: (Uid, ClientId)) {
        if let Some(list) = self.by_client.remove(&key) {
            self.unstored.insert(key);
            self.room -= list.room();
            *self.room_of.entry(key.0).or_default() -= list.room();
        }
    }

    /// Drops the lists of the clients that have hung up, or have been quiet for longer than `limit`.
    fn drop_gone(&mut self, limit: Duration) {
        let now = Instant::now();
        self.drop_if(|_, list| {
            list.line.as_ref().is_some_and(Line::has_hung_up) || now - list.named > limit
        });
    }

    fn drop_if(&mut self, is_gone: impl Fn(Key, &List) -> bool) {
        let gone = self.by_client.iter().filter(|it| is_gone(*it.0, it.1)).map(|(key, _)| *key);
        gone.collect::<Vec<_>>().into_iter().for_each(|key| self.remove(key));
    }

    /// The files of the clients that have been quiet for `period`, by user.
    fn of_the_quiet(&self, period: Duration) -> BTreeMap<Uid, Vec<FileId>> {
        let mut files = BTreeMap::<_, Vec<_>>::new();
        let quiet = self.by_client.iter().filter(|(_, list)| list.named.elapsed() >= period);
        quiet.for_each(|((user, _), list)| files.entry(*user).or_default().extend(&list.files));
        files
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, Node::take_open_files);
    router.on(node, async |node: Arc<Node>, _, stored::FindListSerials(clients)| {
        Ok(clients.into_iter().map(|client| node.open_files.serial_of(client)).collect())
    });
    slots::routes(node, router);
}

impl Node {
    async fn take_open_files(
        self: Arc<Self>,
        Context { role, line, .. }: Context,
        NameOpenFiles { client, mut files, instant, serial }: NameOpenFiles,
    ) -> Result<u64, RpcError> {
        let is_sound = files.len() <= NameOpenFiles::MAX_FILES
            && files.iter().all(|file| self.shards.contains(file.home()));
        if !is_sound {
            return Err(RpcError::Malformed("no such shard, or too many open files".into()));
        }
        files.shrink_to_fit();
        let list = List { files, instant, serial, line: Some(line), named: Instant::now() };
        self.open_files.lists.lock().replace((role.user().map(|user| user.uid), client), list)?;
        self.open_files.named.notify_one();
        Ok(self.map().version)
    }

    /// Pins the files of quiet clients. What fails is tried again in the next round. Each user has rounds of their own,
    /// so that long lists hold up nobody else's.
    pub async fn pin_for_the_quiet(self: Arc<Self>) {
        let (mut last_round, mut under_way) = (Instant::now(), BTreeMap::<Uid, Task>::new());
        loop {
            if self.open_files.lists.lock().by_client.is_empty() {
                self.open_files.named.notified().await;
            }
            sleep(LOOK_PERIOD).await;
            let map = self.map();
            let period = SHORTEST_ROUND.max(map.retention / ROUNDS_IN_RETENTION);
            let limit = map.retention.saturating_add(map.care.region_grace);
            self.open_files.lists.lock().drop_gone(limit);
            if last_round.elapsed() < period {
                continue;
            }
            last_round = Instant::now();
            under_way.retain(|_, round| round.now_or_never().is_none());
            let quiet = self.open_files.lists.lock().of_the_quiet(period);
            for (user, files) in quiet {
                let begin = || self.env.spawn_owned(self.clone().pin_all(files));
                under_way.entry(user).or_insert_with(begin);
            }
        }
    }

    async fn pin_all(self: Arc<Self>, files: Vec<FileId>) {
        let mut by_home = BTreeMap::<_, BTreeSet<_>>::new();
        files.into_iter().for_each(|it| _ = by_home.entry(it.home()).or_default().insert(it));
        join_all(by_home.into_iter().map(|(home, files)| self.pin_at(home, files))).await;
    }

    async fn pin_at(&self, home: ShardId, files: BTreeSet<FileId>) {
        for batch in Vec::from_iter(files).chunks(Pin::MAX_FILES) {
            if !self.log_pins(home, batch.to_vec()).await {
                return;
            }
        }
    }
}

#[test]
fn one_user_leaves_room_for_the_lists_of_others() {
    let list = |len| List {
        files: vec![FileId([0; 16]); len],
        instant: None,
        serial: 0,
        line: None,
        named: Instant::now(),
    };
    let mut lists = Lists::default();
    let taken = (0..).take_while(|&n| lists.replace((Some(1), ClientId(n)), list(1)).is_ok());
    assert_eq!(taken.count(), MAX_IDS_OF_USER / (LIST_OVERHEAD + 1));
    assert_eq!(lists.replace((Some(1), ClientId(0)), list(100)), Err(RpcError::Busy));
    assert_eq!(lists.replace((Some(2), ClientId(0)), list(100)), Ok(()));
    (1..10).for_each(|n| lists.replace((Some(1), ClientId(n)), list(0)).unwrap());
    assert_eq!(lists.replace((Some(1), ClientId(0)), list(100)), Ok(()));
}
