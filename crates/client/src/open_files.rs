//! Naming the open files to metadata nodes, which pin them if this client is stopped or cut off. The list
//! also has the instant of a long walk.
//!
//! The list goes to a majority of one replica set, so some holder is alive for as long as that set serves.
//! Nothing is logged for that. A node forgets the list when the connection is closed, as it is when this process ends.
//! A node that has restarted keeps it until this client, or another node, shows it a later serial.
//!
//! A client has two [`List`]s, which a node takes for those of two clients. Most opens need neither: see [`crate::slots`].

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidewater_net::{Peer, Task};
use tidewater_protocol::read::NameOpenFiles;
use tidewater_protocol::{ClientId, NodeId, RpcError};
use tokio::time::{Instant, sleep, timeout};

use crate::Client;
use crate::detector::FIRST_LOOK;
use crate::hedge::is_crowded;
use crate::pins::{LOOK_PERIOD, MAP_PERIOD};

/// A long list is sent less often, by this much for each file. A guess, which makes it 160 kB a second at most.
const PAUSE_PER_FILE: Duration = Duration::from_micros(100);

/// How long a node may take to answer. A guess.
const TIMEOUT: Duration = Duration::from_secs(1);

/// While opens wait, a further node is asked after this long without an answer. A guess, far above a trip within a region.
const HEDGE_AFTER: Duration = Duration::from_millis(30);

/// How long an open waits for a majority. A guess that leaves a busy machine the time to dial.
pub(crate) const OPEN_TIMEOUT: Duration = Duration::from_millis(250);

/// A node that has started takes its list to be whole a few of these pauses later.
pub(crate) const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// How many nodes of other sets are tried, if too few of the chosen set answer. A guess.
const STAND_INS: usize = 2;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum List {
    /// All that has been open for more than a moment. It can be long, and is sent now and then.
    Lasting,
    /// The files that have yet to get into that. It is short, so an open can wait for it to be sent.
    JustOpened,
}

/// The nodes that have one of a client's lists, each by its address.
struct Holders<'a> {
    client: &'a Client,
    which: List,
    /// The last list that any node has taken, when that was, and who has.
    named: NameOpenFiles,
    when: Instant,
    nodes: Vec<String>,
    /// Whether the last list that was sent has reached fewer than a majority.
    are_too_few: bool,
    /// How many rounds in a row have reached nobody.
    failures: usize,
    /// Those that may have an earlier list, and the task that is ending some of those.
    stale: BTreeSet<String>,
    clearing: Option<Task<Vec<String>>>,
}

impl Client {
    /// Never returns. `is_any_named` says whether some node may still have this list.
    pub(crate) async fn name_open_files(&self, which: List, is_any_named: &AtomicBool) {
        let (pins, id, most) = (&self.shared.pins, self.shared.id, NameOpenFiles::MAX_FILES);
        let client = if which == List::Lasting { id } else { ClientId(!id.0) };
        let nothing = NameOpenFiles { client, files: Vec::new(), instant: None, serial: 0 };
        let (mut holders, mut pause) = (Holders::new(self, which, nothing), LOOK_PERIOD);
        loop {
            let (_openers, began, files, instant) = match which {
                List::Lasting => {
                    sleep(pause).await;
                    (Vec::new(), Instant::now(), pins.lasting(most), pins.oldest_instant())
                }
                List::JustOpened => {
                    let openers = pins.next_round(pause, holders.worth_waiting_for()).await;
                    (openers, Instant::now(), pins.just_opened(most), None)
                }
            };
            pause = LOOK_PERIOD + PAUSE_PER_FILE * files.len() as u32;
            let list = NameOpenFiles { files, instant, serial: holders.named.serial, client };
            if !holders.have(&list) {
                is_any_named.store(true, Relaxed);
                holders.name(list).await;
                if holders.failures > 0 {
                    pause = LONGEST_PAUSE.min(pause * holders.failures as u32);
                    continue;
                }
            }
            if which == List::Lasting {
                pins.note_listed(began);
            }
            holders.clear_stale();
            is_any_named.store(holders.may_have_any(), Relaxed);
        }
    }

    async fn send_list(&self, address: &str, list: &NameOpenFiles) -> Result<(), RpcError> {
        let peer = self.node_at(address);
        self.count_request();
        if peer.call_within(TIMEOUT, list).await? > self.map().version {
            self.greet_aside(peer);
        }
        Ok(())
    }

    fn node_at(&self, address: &str) -> Peer {
        self.peers().metadata_at(address).near()
    }
}

fn is_empty(list: &NameOpenFiles) -> bool {
    list.files.is_empty() && list.instant.is_none()
}

impl<'a> Holders<'a> {
    fn new(client: &'a Client, which: List, named: NameOpenFiles) -> Holders<'a> {
        let (nodes, are_too_few, failures, stale, clearing) = Default::default();
        let when = Instant::now();
        Holders { client, which, named, when, nodes, are_too_few, failures, stale, clearing }
    }

    /// For how long an open should wait for the next round, going by the last.
    fn worth_waiting_for(&self) -> Duration {
        match (self.failures, self.are_too_few) {
            (0, false) => OPEN_TIMEOUT,
            (0, true) => FIRST_LOOK,
            _ => Duration::ZERO,
        }
    }

    fn may_have_any(&self) -> bool {
        !is_empty(&self.named) || !self.stale.is_empty() || self.clearing.is_some()
    }

    /// Whether `list` need not be sent. A node that has restarted may have no list, and this client may have missed a map meanwhile.
    fn have(&self, list: &NameOpenFiles) -> bool {
        let is_sound = |address: &String| {
            self.client.node_at(address).is_connected()
                && self.sets().iter().any(|set| set.contains(address))
        };
        let life = if self.are_too_few { LONGEST_PAUSE } else { MAP_PERIOD };
        self.failures == 0
            && *list == self.named
            && (is_empty(list) || self.when.elapsed() < life && self.nodes.iter().all(is_sound))
    }

    /// The region's replica sets. Nobody asks a node that has left those, even if it runs on.
    fn sets(&self) -> Vec<Vec<String>> {
        let map = self.client.map();
        let addresses =
            |set: &Vec<NodeId>| set.iter().map(|id| map.nodes[id].address.clone()).collect();
        map.sets(self.client.region()).iter().map(addresses).collect()
    }

    /// The nodes to try, in order, and how many are a majority. The last holders come first, and then those that need no dial.
    fn candidates(&self) -> (Vec<String>, usize) {
        let (mut sets, turn) = (self.sets(), self.client.shared.routing.affinity() + self.failures);
        let rank = |address: &String| match self.failures {
            0 => (!self.nodes.contains(address), !self.client.node_at(address).is_connected()),
            _ => (true, true),
        };
        let set_count = sets.len().max(1);
        sets.rotate_left(turn % set_count);
        for set in &mut sets {
            let first = turn / set_count % set.len().max(1);
            set.rotate_left(first);
            set.sort_by_cached_key(rank);
        }
        sets.sort_by_cached_key(|set| set.first().map(rank));
        let chosen = sets.first().map_or(0, Vec::len);
        (sets.into_iter().flatten().take(chosen + STAND_INS).collect(), chosen / 2 + 1)
    }

    /// Sends `list` until a majority has it, or no node is left to try. An empty list ends the last one.
    async fn name(&mut self, list: NameOpenFiles) {
        let (client, (candidates, majority)) = (self.client, self.candidates());
        // Under load the first nodes are only slow, and a further call would make them all slower.
        let is_crowded = candidates.iter().any(|it| is_crowded(&client.node_at(it)));
        let serial = client.shared.sequence.fetch_add(1, Relaxed) + 1;
        let list = NameOpenFiles { serial, ..list };
        let (mut untried, mut calls, mut takers) =
            (candidates.into_iter(), FuturesUnordered::new(), Vec::new());
        let (sent, mut wanted) = (&list, majority);
        self.stale.extend(self.nodes.iter().cloned());
        while takers.len() < majority {
            for address in untried.by_ref().take(wanted.saturating_sub(takers.len() + calls.len()))
            {
                self.stale.insert(address.clone());
                calls.push(async move { client.send_list(&address, sent).await.map(|()| address) });
            }
            let time_limit = match self.which {
                List::JustOpened if is_crowded => OPEN_TIMEOUT / 2,
                List::JustOpened => HEDGE_AFTER,
                List::Lasting => 2 * TIMEOUT,
            };
            match timeout(time_limit, calls.next()).await {
                Ok(Some(taken)) => takers.extend(taken),
                Ok(None) => break,
                // The next opens must not wait for nodes that failed last time too.
                Err(_) if self.are_too_few && !takers.is_empty() && untried.len() == 0 => break,
                Err(_) => wanted += 1,
            }
        }
        drop(calls);
        self.are_too_few = takers.len() < majority;
        self.failures = if takers.is_empty() { self.failures + 1 } else { 0 };
        if !takers.is_empty() {
            takers.iter().for_each(|it| _ = self.stale.remove(it));
            (self.named, self.when, self.nodes) = (list, Instant::now(), takers);
        }
    }

    /// Ends the earlier lists, in the background, since a node that hangs must hold up no round. One that has a later
    /// list by then ignores this. One that cannot be connected to has dropped its list, or will for the later serial.
    fn clear_stale(&mut self) {
        if let Some(left) = self.clearing.as_mut().and_then(FutureExt::now_or_never) {
            self.stale.extend(left.into_iter().filter(|it| !self.nodes.contains(it)));
            self.clearing = None;
        }
        if self.clearing.is_some() || self.stale.is_empty() {
            return;
        }
        let (client, stale) = (self.client.clone(), std::mem::take(&mut self.stale));
        let nothing = NameOpenFiles { files: Vec::new(), instant: None, ..self.named };
        self.clearing = Some(self.client.env().spawn_owned(async move {
            let clear = async |address: String| {
                let has_failed = client.send_list(&address, &nothing).await.is_err();
                (has_failed && client.node_at(&address).is_connected()).then_some(address)
            };
            join_all(stale.into_iter().map(clear)).await.into_iter().flatten().collect()
        }));
    }
}
