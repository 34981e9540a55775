//! Connections: batches of frames that arrive in order, each when the network lets it.
//!
//! What was sent before a connection closed still arrives, as with TCP. That is how a message from
//! a leader that has long been replaced can turn up.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tidewater_net::{Connection, Frame, FrameKind, FrameReceiver, FrameSender, Listener, Origin};
use tidewater_protocol::{RpcError, Serial};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until};

use super::datagrams::{LISTENING_PORT, address_of};
use super::machine::Machine;
use super::network::{Network, Trouble};
use super::process::Process;

/// For how many milliseconds a stalled batch is held up: often longer than a caller's timeout.
pub const STALL_MS: std::ops::Range<u64> = 200..5_000;

/// Connections take turns on a narrow link with this much each. A batch that is no longer slips through.
const STRETCH_BYTES: usize = 8 << 10;

/// What a dial costs a crowded machine: the packets that TCP and TLS send it.
const DIAL_BATCHES: usize = 5;

/// Where a listening process is dialed: the dialer, and how to hand it its end.
pub type Port = mpsc::UnboundedSender<Dial>;
type Dial = (Arc<Process>, oneshot::Sender<Connection>);

pub fn listen(process: Arc<Process>) -> (Port, Box<dyn Listener>) {
    let (port, dials) = mpsc::unbounded_channel();
    (port, Box::new(Listening { process, dials }))
}

pub async fn connect(dialer: Arc<Process>, address: &str) -> Result<Connection, RpcError> {
    let (here, machines) = (&dialer.machine, dialer.machine.world().machines());
    let there = machines.iter().find(|it| &**it.name() == address).ok_or(RpcError::Unreachable)?;
    let (handshake, accepted) = oneshot::channel();
    travel(here, there).await;
    for _ in 0..DIAL_BATCHES {
        let queued = here.world().network().queue_for(here, there).await;
        if !queued.is_zero() {
            sleep(queued).await;
        }
    }
    // Without a port the handshake is dropped, which is how the dialer learns that it is refused.
    let dial = (dialer.clone(), handshake);
    drop(there.process().and_then(|process| process.port()).map(|port| port.send(dial)));
    let accepted = accepted.await;
    travel(there, here).await;
    accepted.map_err(|_| RpcError::Unreachable)
}

async fn travel(from: &Machine, to: &Machine) {
    sleep(Network::latency(from, to)).await;
    from.world().network().until_open(from, to).await;
}

struct Listening {
    process: Arc<Process>,
    dials: mpsc::UnboundedReceiver<Dial>,
}

impl Listener for Listening {
    fn address(&self) -> String {
        self.process.machine.to_string()
    }

    fn accept(&mut self) -> BoxFuture<'_, Connection> {
        Box::pin(async {
            let Some((dialer, handshake)) = self.dials.recv().await else {
                return std::future::pending().await;
            };
            self.process.machine.shake_hands();
            let (to_dialer, from_server) = pipe(&self.process, &dialer);
            let (to_server, from_dialer) = pipe(&dialer, &self.process);
            let role = self.process.role.clone();
            let origin = Some(origin_of(&self.process));
            drop(handshake.send(Connection {
                role,
                origin,
                sender: to_server,
                receiver: from_server,
            }));
            let (role, origin) = (dialer.role.clone(), Some(origin_of(&dialer)));
            Connection { role, origin, sender: to_dialer, receiver: from_dialer }
        })
    }
}

/// No simulated credential is revoked or expires.
fn origin_of(process: &Process) -> Origin {
    let address = (address_of(&process.machine), LISTENING_PORT).into();
    Origin { address, own_port: LISTENING_PORT, serial: Serial(0), expires: None }
}

fn pipe(from: &Arc<Process>, to: &Arc<Process>) -> (Box<dyn FrameSender>, Box<dyn FrameReceiver>) {
    let (sent, on_the_way) = mpsc::unbounded_channel();
    let sending = Sending { process: from.clone(), to: to.machine.clone(), sent };
    let receiving = Receiving { process: to.clone(), from: from.machine.clone(), on_the_way };
    (Box::new(sending), Box::new(receiving))
}

/// Frames, and when they arrive if nothing is in their way.
type Batch = (Instant, Vec<Frame>);

struct Sending {
    process: Arc<Process>,
    to: Machine,
    sent: mpsc::UnboundedSender<Batch>,
}

impl Sending {
    /// Waits while the troubles hold up a batch of that size. As over TCP, the other end sees it coming.
    async fn squeeze_through(&self, bytes: usize) {
        let (from, network) = (&self.process.machine, self.to.world().network());
        for trouble in network.troubles(from, &self.to) {
            match trouble {
                Trouble::Starvation(time) => sleep(time).await,
                Trouble::Narrow { bytes_per_s } => {
                    let time = Duration::from_secs(STRETCH_BYTES as u64) / bytes_per_s;
                    for _ in 0..bytes / STRETCH_BYTES {
                        sleep_until(network.take_link(from, time)).await;
                        drop(self.sent.send((Instant::now(), Vec::new())));
                    }
                }
                _ => {}
            }
        }
    }
}

impl FrameSender for Sending {
    fn send(&mut self, mut frames: Vec<Frame>) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move {
            self.process.step().await;
            let (from, world) = (&self.process.machine, self.to.world());
            frames.iter().for_each(|frame| world.trace().frame(from, &self.to, frame));
            // A metadata node stamps its replies with a number, which is no block.
            let has_block = |frame: &&Frame| frame.payload.len() != size_of::<u64>();
            for reply in frames.iter().filter(|it| it.kind == FrameKind::Reply).filter(has_block) {
                world.network().carry(from.region(), self.to.region(), reply.payload.len());
            }
            let bytes = frames.iter().map(Frame::size_bytes).sum();
            if bytes > STRETCH_BYTES {
                self.squeeze_through(bytes).await;
            }
            let queued = world.network().queue_for(from, &self.to).await;
            let mut arrival = Instant::now() + queued + Network::latency(from, &self.to);
            let mut result = Ok(());
            for trouble in world.network().troubles(from, &self.to) {
                match trouble {
                    Trouble::Lag(lag) => arrival += lag,
                    Trouble::Capped { bytes_per_s } => {
                        let time = Duration::from_secs(bytes as u64) / bytes_per_s;
                        arrival += world.network().take_capped_link(from, &self.to, time);
                    }
                    Trouble::Stall(often) if world.chance(often) => {
                        arrival += world.draw_ms(STALL_MS)
                    }
                    Trouble::Loss(often) => frames.retain(|_| !world.chance(often)),
                    Trouble::Censorship(method) => frames.retain(|frame| {
                        (frame.kind, frame.method) != (FrameKind::Call, method as u8)
                    }),
                    Trouble::Duplication(often) => {
                        let twice = frames.iter().filter(|_| world.chance(often)).cloned();
                        frames.extend(twice.collect::<Vec<_>>());
                    }
                    Trouble::Reset(often) if world.chance(often) => {
                        frames.truncate(world.draw(0..=frames.len()));
                        result = Err(io::ErrorKind::ConnectionReset.into());
                    }
                    Trouble::Cut | Trouble::Stall(_) | Trouble::Reset(_) => {}
                    Trouble::NoDatagrams | Trouble::DatagramLoss(_) => {}
                    Trouble::Narrow { .. } | Trouble::Starvation(_) | Trouble::Crowded { .. } => {}
                }
            }
            if !frames.is_empty() {
                drop(self.sent.send((arrival, frames)));
            }
            result
        })
    }
}

struct Receiving {
    process: Arc<Process>,
    from: Machine,
    on_the_way: mpsc::UnboundedReceiver<Batch>,
}

impl FrameReceiver for Receiving {
    fn receive(&mut self) -> BoxFuture<'_, io::Result<Vec<Frame>>> {
        Box::pin(async {
            let (from, to) = (&self.from, &self.process.machine);
            let Some((arrival, frames)) = self.on_the_way.recv().await else {
                travel(from, to).await;
                return Err(io::ErrorKind::UnexpectedEof.into());
            };
            sleep_until(arrival).await;
            // A process that was paused finds in its socket what came before the sender lost power.
            let network = to.world().network();
            if !from.went_dark_after(arrival) || network.is_cut(from, to) {
                network.until_open(from, to).await;
            }
            self.process.step().await;
            Ok(to.take_in(frames))
        })
    }
}
