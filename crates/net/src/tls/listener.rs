//! Turns whatever connects to a port into authenticated connections, on the runtime where it was bound.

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
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;

use super::handshakes::{HandshakeQueue, Places};
use super::{Identity, framing};
use crate::server::USER_PARTS;
use crate::{Connection, Listener, descriptors};

const BACKLOG: u32 = 4096;

/// How long to wait after `accept` fails, as when there are no file descriptors left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// The memory for long frames that are still arriving: this much for nodes, and again for clients.
const ARRIVING_BYTES: usize = 1 << 30;

pub struct TlsListener {
    address: SocketAddr,
    connections: mpsc::Receiver<Connection>,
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
        let acceptor = Acceptor {
            identity,
            queue: HandshakeQueue::default(),
            spares,
            room_for_nodes: room(),
            room_for_clients: room(),
            room_by_uid: Mutex::default(),
        };
        let (address, (greeted, connections)) = (tcp.local_addr()?, mpsc::channel(BACKLOG as _));
        tokio::spawn(Arc::new(acceptor).run(tcp, greeted));
        Ok(TlsListener { address, connections })
    }
}

impl Acceptor {
    /// Returns once the listener has been dropped.
    async fn run(self: Arc<Self>, port: TcpListener, greeted: mpsc::Sender<Connection>) {
        let (mut handshakes, dialers) = (JoinSet::new(), Arc::<Places>::default());
        loop {
            let accepted = tokio::select! {
                biased;
                () = greeted.closed() => return,
                Some(_) = handshakes.join_next() => continue,
                accepted = descriptors::accept_sparingly(&port) => accepted,
            };
            let (tcp, from) = match accepted {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                    continue;
                }
            };
            let clients = Arc::strong_count(&self.room_for_clients);
            let unused = descriptors::for_clients().saturating_sub(clients);
            let place = dialers.take(descriptors::for_dialers() + unused);
            let (acceptor, greeted) = (self.clone(), greeted.clone());
            handshakes.spawn(async move {
                let greeting = async {
                    greeted
                        .send(acceptor.greet(tcp).await?)
                        .await
                        .or(Err(io::ErrorKind::NotConnected.into()))
                };
                if let Err(error) = place.keep_for(greeting).await {
                    tracing::debug!(%from, %error, "handshake failed");
                }
            });
        }
    }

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
        Box::pin(async {
            match self.connections.recv().await {
                Some(connection) => connection,
                // The process is ending.
                None => std::future::pending().await,
            }
        })
    }
}
