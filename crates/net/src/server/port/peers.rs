//! One thread's calls to the ports of other nodes, and its tickets for those.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tidewater_protocol::NodeId;
use tokio::time::{Instant, timeout};

use super::{FastPath, PeerCall};
use crate::datagram::{
    CallPacket, CallRef, DatagramSocket, Opened, Outcome, Session, Source, Ticket,
};
use crate::{Env, Task};

/// A node that has restarted listens elsewhere, and so cannot even refuse the old ticket. One that has been
/// silent this long is asked for a new one. A guess.
const SILENCE: Duration = Duration::from_millis(100);

/// How long a request for a ticket may take, and the least time between two. A guess.
const TICKET_PERIOD: Duration = Duration::from_secs(1);

pub struct PeerPorts {
    env: Env,
    socket: Arc<dyn DatagramSocket>,
    by_node: BTreeMap<NodeId, PeerPort>,
    packet: CallPacket,
}

#[derive(Default)]
struct PeerPort {
    access: Option<Access>,
    unanswered_since: Option<Instant>,
    next_ticket: Option<Task<Option<Ticket>>>,
    asked_for_ticket: Option<Instant>,
}

struct Access {
    session: Session,
    address: Source,
    renew_at: Instant,
}

impl PeerPorts {
    pub fn new(env: Env, socket: Arc<dyn DatagramSocket>) -> PeerPorts {
        PeerPorts { env, socket, by_node: BTreeMap::new(), packet: CallPacket::default() }
    }

    /// Tickets are fetched when they are needed, and until the first has come the calls fail.
    pub fn send(&mut self, call: PeerCall, now: Instant, fast_path: &mut impl FastPath) {
        let PeerCall { to, id, method, message } = call;
        let port = self.by_node.entry(to).or_default();
        if let Some(fetched) = port.next_ticket.as_mut().and_then(FutureExt::now_or_never) {
            port.next_ticket = None;
            if let Some(ticket) = fetched {
                let (address, renew_at) = (ticket.server.into(), ticket.renew_at);
                let session = Session::new(&self.env, ticket);
                port.access = Some(Access { session, address, renew_at });
                port.unanswered_since = None;
            }
        }
        if port.wants_ticket(now)
            && let Some(peer) = fast_path.peer(to)
        {
            let fetch = async move { timeout(TICKET_PERIOD, peer.ticket()).await.ok()?.ok()? };
            port.next_ticket = Some(self.env.spawn_owned(fetch));
            port.asked_for_ticket = Some(now);
        }
        port.unanswered_since.get_or_insert(now);
        let call = CallRef { id, method: method as u8, epoch: self.env.epoch(), message: &message };
        let is_sent = port.access.as_mut().is_some_and(|Access { session, address, .. }| {
            self.packet.push(call)
                && self.socket.send(address, session.seal(&mut self.packet)).is_ok()
        });
        if !is_sent {
            fast_path.handle_peer_failure(to);
        }
    }

    /// Takes a packet that claims to be a reply or a refusal under `ticket`.
    pub fn handle_packet(&mut self, ticket: u64, packet: &mut [u8], fast_path: &mut impl FastPath) {
        for (&node, port) in &mut self.by_node {
            let access = port.access.as_mut().filter(|it| it.session.ticket() == ticket);
            let Some(Access { session, .. }) = access else { continue };
            let opened = session.open(packet, |answer| match answer.outcome {
                Outcome::Reply(message) => fast_path.handle_peer_reply(node, answer.id, message),
                Outcome::Failure { .. }
                | Outcome::Declined
                | Outcome::Deferred(_)
                | Outcome::Queued(_) => fast_path.handle_peer_failure(node),
            });
            match opened {
                Opened::Heard(_) => port.unanswered_since = None,
                Opened::Refused => {
                    port.access = None;
                    fast_path.handle_peer_failure(node);
                }
                Opened::Ignored => {}
            }
        }
    }
}

impl PeerPort {
    fn wants_ticket(&self, now: Instant) -> bool {
        let is_silent = self.unanswered_since.is_some_and(|since| now - since >= SILENCE);
        (is_silent || self.access.as_ref().is_none_or(|access| access.renew_at <= now))
            && self.asked_for_ticket.is_none_or(|asked| now - asked >= TICKET_PERIOD)
    }
}
