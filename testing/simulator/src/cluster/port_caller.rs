//! A caller that talks to one node's read port, and never repeats a call or turns to its connection.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use tidewater_net::datagram::{CallPacket, CallRef, DatagramSocket, Outcome, Session, Source};
use tidewater_net::{Peer, Peers};
use tidewater_protocol::{Call, PrimaryEpoch, Role, RpcError, codec};
use tokio::time::timeout;

use super::{Cluster, Node};
use crate::check::Violation;

/// Longer than any handler waits.
const TIMEOUT: Duration = Duration::from_secs(3);

/// A machine of its own, with a ticket for one node. Its calls are not recorded.
pub struct PortCaller {
    /// Its connection to the same node.
    pub connection: Peer,
    session: Session,
    socket: Arc<dyn DatagramSocket>,
    server: Source,
    calls: u64,
}

impl Cluster {
    /// Starts a caller beside `node`, with a credential for `role`.
    pub async fn port_caller(&self, node: &Node, role: Role) -> Result<PortCaller, Violation> {
        let name = format!("client-{}", self.world.machines().len());
        let env = self.world.add_machine(&name, node.machine.region()).boot(role, drop);
        let connection = Peers::new(env.clone()).at(node.machine.name());
        let ticket = connection.ticket().await.ok().flatten();
        let ticket = ticket.ok_or_else(|| Violation(format!("{name} got no ticket")))?;
        let socket = env.platform().dial_datagrams(ticket.server).expect("it is simulated");
        let (server, session) = (ticket.server.into(), Session::new(&env, ticket));
        Ok(PortCaller { connection, session, socket, server, calls: 0 })
    }
}

impl PortCaller {
    /// A call that is not answered is [`RpcError::Lost`], and one that is declined [`RpcError::Unreachable`].
    pub async fn call<C: Call>(&mut self, call: &C) -> Result<C::Reply, RpcError> {
        let packet = self.seal(C::METHOD as u8, &codec::encode_message(call));
        self.send(&packet);
        self.answer::<C>().await
    }

    /// Waits for the answer to the last call that was sealed.
    pub async fn answer<C: Call>(&mut self) -> Result<C::Reply, RpcError> {
        self.answer_to::<C>(self.calls).await
    }

    /// The same for any call. They are numbered from 1, and answers to the others are dropped meanwhile.
    pub async fn answer_to<C: Call>(&mut self, id: u64) -> Result<C::Reply, RpcError> {
        let mut result = None;
        while result.is_none() {
            let mut take = |packet: &mut [u8], _| {
                self.session.open(packet, |answer| match answer.outcome {
                    _ if answer.id != id => {}
                    Outcome::Reply(message) => result = Some(Ok(decode(message))),
                    Outcome::Failure { message, .. } => result = Some(Err(decode(message))),
                    Outcome::Queued(_) => {}
                    Outcome::Deferred(_) => result = Some(Err(RpcError::Busy)),
                    Outcome::Declined => result = Some(Err(RpcError::Unreachable)),
                });
            };
            let batch = poll_fn(|context| self.socket.poll_receive(context, &mut take));
            drop(timeout(TIMEOUT, batch).await.map_err(|_| RpcError::Lost)?);
        }
        result.expect("waited for")
    }

    /// The packet of a new call. It holds none if the message is too long.
    pub fn seal(&mut self, method: u8, message: &[u8]) -> Vec<u8> {
        self.calls += 1;
        self.seal_again(method, message)
    }

    /// A new packet, for a call with the id of the last.
    pub fn seal_again(&mut self, method: u8, message: &[u8]) -> Vec<u8> {
        let mut packet = CallPacket::default();
        packet.push(CallRef { id: self.calls, method, epoch: PrimaryEpoch(0), message });
        self.session.seal(&mut packet).to_vec()
    }

    /// Sends any bytes to the port.
    pub fn send(&self, packet: &[u8]) {
        self.socket.send(&self.server, packet).expect("the node's machine exists");
    }
}

fn decode<T: serde::de::DeserializeOwned>(message: &[u8]) -> T {
    codec::decode_message(message).expect("a node's answer can be decoded")
}
