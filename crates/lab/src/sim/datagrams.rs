//! Datagrams: frames that travel alone, so that one may be lost, repeated or overtaken.

use std::io;
use std::slice::from_ref;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::future::BoxFuture;
use tidewater_net::{Datagram, DatagramPort, DatagramSender, Responder, Ticket};
use tidewater_net::{Frame, FrameKind, FrameReceiver};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep};

use super::connection::STALL_MS;
use super::machine::Machine;
use super::network::{Network, Trouble};
use super::process::Process;

/// A real port takes more, but has a thread of its own. Here the node's other tasks wait for it.
const BATCH_SIZE: usize = 8;

/// What has come to a port, from whom, and when.
type Arrived = (Frame, Client, Instant);

/// One process's port. That of a later process on the machine takes none of its tickets.
#[derive(Clone)]
pub struct Server {
    process: Arc<Process>,
    inbox: UnboundedSender<Arrived>,
}

#[derive(Clone)]
struct Client {
    process: Arc<Process>,
    server: Server,
    /// Nothing in place of a frame says that the server is gone.
    inbox: UnboundedSender<Option<Frame>>,
}

struct Port(Arc<Process>, UnboundedReceiver<Arrived>);
struct Answers(Arc<Process>, UnboundedReceiver<Option<Frame>>);
struct Granted(Arc<Process>, Server);

pub fn bind(process: Arc<Process>) -> (Server, Box<dyn DatagramPort>) {
    let (inbox, arrived) = unbounded_channel();
    (Server { process: process.clone(), inbox }, Box::new(Port(process, arrived)))
}

impl Server {
    pub fn ticket_for(&self, client: &Arc<Process>) -> Box<dyn Ticket> {
        Box::new(Granted(client.clone(), self.clone()))
    }
}

/// Has `arrive` run once for each copy of the frame that gets through.
fn send(
    from: &Machine,
    to: &Machine,
    frame: &Frame,
    arrive: impl Fn(Frame) + Clone + Send + 'static,
) {
    let world = from.world();
    world.trace().frame(from, to, frame);
    let (mut delay, mut copies) = (Network::latency(from, to), 1);
    for trouble in world.network().troubles(from, to) {
        match trouble {
            Trouble::Cut => return,
            Trouble::Loss(often) | Trouble::Reset(often) if world.chance(often) => return,
            Trouble::Censorship(method)
                if (frame.kind, frame.method) == (FrameKind::Call, method as u8) =>
            {
                return;
            }
            Trouble::Lag(lag) => delay += lag,
            Trouble::Stall(often) if world.chance(often) => delay += world.draw_ms(STALL_MS),
            Trouble::Duplication(often) if world.chance(often) => copies += 1,
            _ => {}
        }
    }
    for copy in 1..=copies {
        let (to, frame, arrive) = (to.clone(), frame.clone(), arrive.clone());
        tokio::spawn(async move {
            sleep(delay * copy).await;
            if to.has_power() {
                arrive(frame);
            }
        });
    }
}

impl Ticket for Granted {
    fn open(self: Box<Self>) -> io::Result<(Arc<dyn DatagramSender>, Box<dyn FrameReceiver>)> {
        let (Granted(process, server), (inbox, answers)) = (*self, unbounded_channel());
        let answers = Answers(process.clone(), answers);
        Ok((Arc::new(Client { process, server, inbox }), Box::new(answers)))
    }
}

impl DatagramSender for Client {
    fn send(&self, frame: &Frame) -> io::Result<()> {
        let client = self.clone();
        let arrive = move |frame: Frame| {
            let id = frame.id;
            if client.server.inbox.send((frame, client.clone(), Instant::now())).is_err() {
                let empty = Default::default;
                let refusal = Frame {
                    kind: FrameKind::Pong,
                    method: 0,
                    id,
                    terms: None,
                    message: empty(),
                    payload: empty(),
                };
                client.send_back(&refusal, |_| None);
            }
        };
        if self.process.try_step() {
            send(&self.process.machine, &self.server.process.machine, frame, arrive);
        }
        Ok(())
    }
}

impl Client {
    fn send_back(&self, frame: &Frame, as_received: fn(Frame) -> Option<Frame>) {
        let inbox = self.inbox.clone();
        let arrive = move |frame| drop(inbox.send(as_received(frame)));
        send(&self.server.process.machine, &self.process.machine, frame, arrive);
    }
}

impl Responder for Client {
    fn respond(self: Box<Self>, frame: &Frame) {
        if self.server.process.try_step() {
            self.server.process.machine.core().inspect(|core| core.charge(from_ref(frame)));
            self.send_back(frame, Some);
        }
    }
}

impl DatagramPort for Port {
    fn poll_receive(&mut self, context: &mut Context<'_>, into: &mut Vec<Datagram>) -> Poll<()> {
        let (machine, mut batch) = (&self.0.machine, Vec::new());
        if ready!(self.1.poll_recv_many(context, &mut batch, BATCH_SIZE)) == 0 {
            return Poll::Pending;
        }
        for (frame, client, arrived) in batch {
            machine.core().inspect(|core| core.charge(from_ref(&frame)));
            into.push(Datagram {
                role: Arc::new(client.process.role.clone()),
                frame: machine.take_in(vec![frame]).remove(0),
                queued_for: arrived.elapsed(),
                responder: Box::new(client),
            });
        }
        Poll::Ready(())
    }
}

impl FrameReceiver for Answers {
    fn receive(&mut self) -> BoxFuture<'_, io::Result<Vec<Frame>>> {
        Box::pin(async {
            let frame = self.1.recv().await.flatten().ok_or(io::ErrorKind::ConnectionRefused)?;
            Ok(self.0.machine.take_in(vec![frame]))
        })
    }
}
