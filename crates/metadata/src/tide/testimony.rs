//! Having the region's storage nodes store the mark before a write or a `sync` is answered.
//!
//! Metadata nodes that reboot in a cut cannot tell their disks from those of a moment earlier. Half of the
//! storage nodes can (`doubt`), if most have stored a mark that covers all that was answered. So an answer
//! waits for those, also if they are slow. A write needs no storage node, though, so it does not wait for
//! those that are down. The metadata nodes' [floors](super::floor) then stand in, of which one is enough.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewater_protocol::witness::{TellWitness, Testimony};
use tidewater_protocol::{NodeId, RpcError, Time};
use tokio::sync::watch;

use crate::node::Node;

/// A storage node that shows no sign of life for this long is taken to be down. A guess, above the
/// stalls of a busy machine.
const MAX_SILENCE: Duration = Duration::from_millis(1500);

/// The latest time that an answer waits for, and how far the storage nodes have been told.
#[derive(Default)]
pub struct Telling {
    wanted: watch::Sender<Time>,
    told: watch::Sender<Told>,
}

/// The latest mark that most of the witnesses have stored, and the latest that all have been tried with.
#[derive(Default, Clone, Copy)]
struct Told {
    to_most: Time,
    tried: Time,
}

/// One storage node. It is sent one call at a time, so a slow one gets no backlog.
#[derive(Default, Clone, Copy)]
struct Witness {
    /// The marks of the last call that began, the last that ended, and the last that succeeded.
    sent: Time,
    tried: Time,
    stored: Time,
}

impl Node {
    /// Waits until the mark of `time`, which must be visible, would outlast a rollback of the region's
    /// metadata nodes, or at least of a minority of each set. That takes two calls to a storage node at most.
    pub async fn until_witnessed(&self, time: Time) -> Result<(), RpcError> {
        let Telling { wanted, told } = &self.telling;
        wanted.send_modify(|wanted| *wanted = time.max(*wanted));
        _ = told.subscribe().wait_for(|it| it.to_most.max(it.tried) >= time).await;
        let is_witnessed = told.borrow().to_most >= time;
        if is_witnessed { Ok(()) } else { self.raise_floors(time).await }
    }

    /// One call speaks for all the answers that wait when it begins.
    pub async fn tell_witnesses_of_tide(self: Arc<Self>) {
        let mut wanted = self.telling.wanted.subscribe();
        let (mut witnesses, mut calls) = (BTreeMap::<_, Witness>::new(), FuturesUnordered::new());
        loop {
            let (goal, mut current) = (*wanted.borrow_and_update(), Vec::new());
            let mark = goal.max(self.shown_everywhere());
            for node in self.storage_nodes() {
                let witness = witnesses.entry(node).or_default();
                if witness.tried == witness.sent && witness.sent < goal {
                    witness.sent = mark;
                    calls.push(self.tell_of_tide(node, mark));
                }
                current.push(*witness);
            }
            self.telling.told.send_replace(told(current, goal));
            tokio::select! {
                biased;
                Some((node, reply)) = calls.next() => {
                    let witness = witnesses.entry(node).or_default();
                    witness.tried = witness.sent;
                    if reply.is_ok() {
                        witness.stored = witness.sent;
                    }
                }
                _ = wanted.changed() => {}
            }
        }
    }

    async fn tell_of_tide(&self, node: NodeId, tide_mark: Time) -> (NodeId, Result<(), RpcError>) {
        let call = TellWitness(Testimony { tide_mark, ..Testimony::default() });
        let tell = async { self.call_unless_silent(self.peer(node)?, &call, MAX_SILENCE).await };
        (node, tell.await)
    }
}

fn told(mut witnesses: Vec<Witness>, goal: Time) -> Told {
    witnesses.sort_unstable_by_key(|it| std::cmp::Reverse(it.stored));
    Told {
        to_most: witnesses.get(witnesses.len() / 2).map_or(Time::ZERO, |it| it.stored),
        tried: witnesses.iter().map(|it| it.tried).fold(goal, Time::min),
    }
}
