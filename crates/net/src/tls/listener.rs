//! Turns whatever connects to a port into authenticated connections.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidewater_buffers::BufferPool;
use tidewater_protocol::Role;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::handshakes::{HandshakeQueue, Places, STEPS_AT_ONCE};
use super::{Identity, framing};
use crate::server::{FairScheduler, USER_PARTS};
use crate::{Connection, Listener, descriptors};

const BACKLOG: u32 = 4096;

/// How long to wait after `accept` fails, as when there are no file descriptors left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// The memory for long frames that are still arriving: this much for nodes, and again for clients.
const ARRIVING_BYTES: usize = 1 << 30;

pub struct TlsListener {
    tcp: TcpListener,
    address: SocketAddr,
    greeter: Arc<Acceptor>,
    handshakes: JoinSet<Option<Connection>>,
    dialers: Arc<Places>,
}

struct Acceptor {
    identity: Arc<Identity>,
    queue: HandshakeQueue,
    spares: BufferPool,
    room_for_nodes: Arc<Semaphore>,
    /// Each client's connection holds a clone, so the references count those.
    room_for_clients: Arc<Semaphore>,
    room_by_uid: Mutex<BTreeMap<u32, Arc<Semaphore>>>,
}

impl TlsListener {
    pub fn bind(
        address: &str,
        identity: Arc<Identity>,
        spares: BufferPool,
    ) -> io::Result<TlsListener> {
        let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let tcp = socket.listen(BACKLOG)?;
        let room = || Arc::new(Semaphore::new(ARRIVING_BYTES));
        let (turns, freeing) = FairScheduler::with_steps(STEPS_AT_ONCE);
        tokio::spawn(freeing);
        Ok(TlsListener {
            address: tcp.local_addr()?,
            tcp,
            greeter: Arc::new(Acceptor {
                identity,
                queue: HandshakeQueue::new(turns),
                spares,
                room_for_nodes: room(),
                room_for_clients: room(),
                room_by_uid: Mutex::default(),
            }),
            handshakes: JoinSet::new(),
            dialers: Arc::default(),
        })
    }

    fn start_handshake(&mut self, tcp: TcpStream, from: SocketAddr) {
        let greeter = self.greeter.clone();
        let clients = Arc::strong_count(&greeter.room_for_clients);
        let unused = self.max_clients().saturating_sub(clients);
        let place = self.dialers.take(descriptors::for_dialers() + unused);
        self.handshakes.spawn(async move {
            let greeted = place.keep_for(greeter.greet(tcp)).await;
            greeted.inspect_err(|error| tracing::debug!(%from, %error, "handshake failed")).ok()
        });
    }
}

impl Acceptor {
    async fn greet(&self, tcp: TcpStream) -> io::Result<Connection> {
        HandshakeQueue::until_spoken(tcp.readable()).await?;
        let (stream, role, origin) = self.queue.run(|| self.identity.accept(tcp)).await?;
        let rooms = self.rooms_for(&role);
        let connection = framing::connection(stream, role, rooms, self.spares.clone());
        Ok(Connection { origin: Some(origin), ..connection })
    }

    /// A user's own room comes first, so that all who queue for it hold up nobody else.
    fn rooms_for(&self, role: &Role) -> Vec<Arc<Semaphore>> {
        let new = || Arc::new(Semaphore::new(ARRIVING_BYTES / USER_PARTS));
        let of_user =
            role.user().map(|it| self.room_by_uid.lock().entry(it.uid).or_insert_with(new).clone());
        let of_all =
            if role.node().is_some() { &self.room_for_nodes } else { &self.room_for_clients };
        of_user.into_iter().chain([of_all.clone()]).collect()
    }
}

impl Listener for TlsListener {
    fn address(&self) -> String {
        self.address.to_string()
    }

    fn max_clients(&self) -> usize {
        descriptors::for_clients()
    }

    fn accept(&mut self) -> BoxFuture<'_, Connection> {
        Box::pin(async move {
            loop {
                tokio::select! {
                    biased;
                    Some(handshake) = self.handshakes.join_next() => {
                        if let Ok(Some(connection)) = handshake {
                            return connection;
                        }
                    }
                    accepted = descriptors::accept_sparingly(&self.tcp) => match accepted {
                        Ok((tcp, from)) => self.start_handshake(tcp, from),
                        Err(error) => {
                            tracing::warn!(%error, "cannot accept a connection");
                            tokio::time::sleep(ACCEPT_PAUSE).await;
                        }
                    },
                }
            }
        })
    }
}
