//! Naming the open files to a metadata node, which pins them if this client is stopped or cut off. The list
//! also has the instant of a long walk.
//!
//! Nothing is logged for that. The node forgets the list when the connection is closed, as it is when this process ends.
//! A node that has restarted keeps it until this client, or another node, shows it a later serial.
//!
//! A client has two [`List`]s, which a node takes for those of two clients.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tidewater_net::Peer;
use tidewater_protocol::read::NameOpenFiles;
use tidewater_protocol::{ClientId, NodeKind, RpcError};
use tokio::time::{Instant, sleep};

use crate::Client;
use crate::pins::{LOOK_PERIOD, MAP_PERIOD};

/// A long list is sent less often, by this much for each file. A guess, which makes it 160 kB a second at most.
const PAUSE_PER_FILE: Duration = Duration::from_micros(100);

/// How long a node may take to answer before another is tried. A guess.
const PATIENCE: Duration = Duration::from_secs(1);

/// A node that has started takes its list to be whole a few of these pauses later.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum List {
    /// All that has been open for more than a moment. It can be long, and is sent now and then.
    Lasting,
    /// The files that have yet to get into that. It is short, so an open can wait for it to be sent.
    JustOpened,
}

/// The list that a node has taken.
struct Named {
    list: NameOpenFiles,
    address: String,
    when: Instant,
}

impl Client {
    /// Never returns. `is_any_named` says whether some node may still have this list.
    pub(crate) async fn name_open_files(&self, which: List, is_any_named: &AtomicBool) {
        let (mut named, mut holders) = (None::<Named>, Vec::<String>::new());
        let (mut pause, mut failures) = (LOOK_PERIOD, 0);
        let next_serial = || self.shared.sequence.fetch_add(1, Relaxed) + 1;
        let mut serial = next_serial();
        let (pins, id, most) = (&self.shared.pins, self.shared.id, NameOpenFiles::MAX_FILES);
        let client = if which == List::Lasting { id } else { ClientId(!id.0) };
        let nothing = NameOpenFiles { client, files: Vec::new(), instant: None, serial: 0 };
        loop {
            let (_openers, began, files, instant) = match which {
                List::Lasting => {
                    sleep(pause).await;
                    (Vec::new(), Instant::now(), pins.lasting(most), pins.oldest_instant())
                }
                List::JustOpened => {
                    let openers = pins.next_round(pause, failures == 0).await;
                    (openers, Instant::now(), pins.just_opened(most), None)
                }
            };
            pause = LOOK_PERIOD + PAUSE_PER_FILE * files.len() as u32;
            let list = NameOpenFiles { files, instant, ..nothing };
            // A node that has restarted has no list, and this client may have missed a map meanwhile.
            let is_good = |it: &Named| {
                it.list == list
                    && it.when.elapsed() < MAP_PERIOD
                    && self.node_at(&it.address).is_connected()
                    && self.possible_holders().contains(&it.address)
            };
            // The last list is ended by an empty one, which another node takes if its holder is down.
            let is_over =
                list == nothing && named.as_ref().map_or(failures == 0, |it| it.list == nothing);
            if is_over {
                named.take().inspect(|last| holders.retain(|it| *it != last.address));
            } else if !named.as_ref().is_some_and(is_good) {
                let last = named.take().map(|it| it.address);
                let address = self.holder_after(last.clone(), failures);
                if last.as_ref() != Some(&address) {
                    serial = next_serial();
                }
                holders.extend(Some(address.clone()).filter(|it| !holders.contains(it)));
                is_any_named.store(true, Relaxed);
                if self.send_list(&address, &list, serial).await.is_err() {
                    // The first few others are tried without delay.
                    failures += 1;
                    pause = LONGEST_PAUSE.min(pause * (failures as u32).saturating_sub(2));
                    continue;
                }
                (named, failures) = (Some(Named { list, address, when: Instant::now() }), 0);
            }
            if which == List::Lasting {
                pins.note_listed(began);
            }
            for address in std::mem::take(&mut holders) {
                let holds = named.as_ref().is_some_and(|it| it.address == address)
                    || self.send_list(&address, &nothing, serial).await.is_err()
                        && self.node_at(&address).is_connected();
                holders.extend(holds.then_some(address));
            }
            is_any_named.store(!holders.is_empty(), Relaxed);
        }
    }

    /// Nobody asks a node that has left the map, even if it runs on.
    fn possible_holders(&self) -> Vec<String> {
        self.map().nodes_in(self.region(), NodeKind::Meta).map(|it| it.1.address.clone()).collect()
    }

    /// The node that took the `last` list, or else one that needs no dial, or after `failures` the next in turn.
    fn holder_after(&self, last: Option<String>, failures: usize) -> String {
        let mut nodes = self.possible_holders();
        let last = last.filter(|it| nodes.contains(it));
        let first = (self.shared.routing.affinity() + failures) % nodes.len();
        nodes.rotate_left(first);
        let is_ready = |address: &String| failures == 0 && self.node_at(address).is_connected();
        let ready = last.iter().chain(&nodes).find(|it| is_ready(it));
        ready.unwrap_or(&nodes[0]).clone()
    }

    async fn send_list(
        &self,
        address: &str,
        list: &NameOpenFiles,
        serial: u64,
    ) -> Result<(), RpcError> {
        let peer = self.node_at(address);
        self.count_request();
        if peer.call_within(PATIENCE, &NameOpenFiles { serial, ..list.clone() }).await?
            > self.map().version
        {
            self.greet_aside(peer, None);
        }
        Ok(())
    }

    fn node_at(&self, address: &str) -> Peer {
        self.peers().metadata_at(address).near()
    }
}
