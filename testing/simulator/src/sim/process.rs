//! A process: tasks that pause and die together, and the [`Platform`] that they see.

use std::any::Any;
use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::future::{BoxFuture, poll_fn};
use parking_lot::Mutex;
use tidewater_net::datagram::DatagramSocket;
use tidewater_net::{Connection, Listener, Platform, Pool};
use tidewater_protocol::{Date, Role, RpcError};
use tokio::task::AbortHandle;
use tokio::time::sleep;

use super::connection::{self, Port};
use super::datagrams::{LISTENING_PORT, Socket};
use super::machine::Machine;

pub struct Process {
    pub machine: Machine,
    pub role: Role,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_dead: bool,
    /// While it is paused, the tasks that would have run.
    frozen: Option<Vec<Waker>>,
    /// The same for the tasks of [`Pool::Calls`], while its threads are busy or hang.
    held_calls: Option<Vec<Waker>>,
    tasks: BTreeMap<u64, AbortHandle>,
    spawned: u64,
    /// Work that it has done, and has yet to stand still for.
    debt: Duration,
    busy_time: Duration,
    port: Option<Port>,
    sockets: BTreeMap<u16, Weak<Socket>>,
}

impl Process {
    pub fn new(machine: Machine, role: Role) -> Arc<Process> {
        Arc::new(Process { machine, role, state: Mutex::default() })
    }

    pub fn platform(self: Arc<Self>) -> Arc<dyn Platform> {
        Arc::new(Simulated(self))
    }

    pub fn end(&self) {
        let dead = State { is_dead: true, ..State::default() };
        let was = std::mem::replace(&mut *self.state.lock(), dead);
        was.tasks.values().for_each(AbortHandle::abort);
    }

    pub fn set_paused(&self, is_paused: bool) {
        set_held(&mut self.state.lock().frozen, is_paused);
    }

    pub fn set_calls_held(&self, are_held: bool) {
        set_held(&mut self.state.lock().held_calls, are_held);
    }

    /// Runs no further task of [`Pool::Calls`] for `time`. Timers count whole milliseconds, so the rest is carried over.
    pub fn spend(self: &Arc<Self>, time: Duration) {
        const TICK: Duration = Duration::from_millis(1);
        let mut state = self.state.lock();
        state.debt += time;
        if state.debt >= TICK && state.held_calls.is_none() {
            state.held_calls = Some(Vec::new());
            let process = self.clone();
            tokio::spawn(async move {
                while process.state.lock().debt >= TICK {
                    process.state.lock().debt -= TICK;
                    sleep(TICK).await;
                    process.state.lock().busy_time += TICK;
                }
                process.set_calls_held(false);
            });
        }
    }

    pub fn port(&self) -> Option<Port> {
        self.state.lock().port.clone()
    }

    pub fn socket_at(&self, port: u16) -> Option<Arc<Socket>> {
        self.state.lock().sockets.get(&port)?.upgrade()
    }

    /// Port 0 means any.
    fn bind(self: &Arc<Self>, port: u16) -> Arc<Socket> {
        let sockets = &mut self.state.lock().sockets;
        let unused = sockets.keys().last().unwrap_or(&LISTENING_PORT) + 1;
        let port = if port == 0 { unused } else { port };
        let socket = Socket::new(self.clone(), port);
        sockets.insert(port, Arc::downgrade(&socket));
        socket
    }

    /// Comes before each effect on the world. If the process is dead, or dies here, it never ends.
    pub async fn step(&self) {
        if !self.try_step() {
            std::future::pending().await
        }
    }

    /// The same for an effect that cannot wait. Says whether the process is still alive.
    pub fn try_step(&self) -> bool {
        if !self.state.lock().is_dead {
            self.machine.burn_fuse();
        }
        !self.state.lock().is_dead
    }

    fn spawn(self: &Arc<Self>, pool: Pool, mut task: BoxFuture<'static, ()>) {
        let mut state = self.state.lock();
        if state.is_dead {
            return;
        }
        state.spawned += 1;
        let (process, number) = (self.clone(), state.spawned);
        let running = tokio::spawn(async move {
            poll_fn(|context| process.poll(pool, &mut task, context)).await;
            process.state.lock().tasks.remove(&number);
        });
        state.tasks.insert(number, running.abort_handle());
    }

    fn poll(
        &self,
        pool: Pool,
        task: &mut BoxFuture<'static, ()>,
        context: &mut Context<'_>,
    ) -> Poll<()> {
        {
            let State { frozen, held_calls, .. } = &mut *self.state.lock();
            let is_among_calls = pool == Pool::Calls;
            if let Some(held) = frozen.as_mut().or(held_calls.as_mut().filter(|_| is_among_calls)) {
                held.push(context.waker().clone());
                return Poll::Pending;
            }
        }
        let (machine, world) = (&self.machine, self.machine.world());
        world.count_poll(machine);
        world.trace().switch_to(machine.name());
        catch_unwind(AssertUnwindSafe(|| task.as_mut().poll(context))).unwrap_or_else(|panic| {
            world.fail(format!("{machine} panicked: {}", panic_message(&*panic)));
            Poll::Ready(())
        })
    }
}

fn set_held(tasks: &mut Option<Vec<Waker>>, are_held: bool) {
    match are_held {
        true => drop(tasks.get_or_insert_default()),
        false => tasks.take().into_iter().flatten().for_each(Waker::wake),
    }
}

pub fn panic_message(panic: &dyn Any) -> &str {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    text.or(panic.downcast_ref().copied()).unwrap_or("no message")
}

struct Simulated(Arc<Process>);

impl Platform for Simulated {
    fn spawn(&self, pool: Pool, task: BoxFuture<'static, ()>) {
        self.0.spawn(pool, task);
    }

    fn busy_time(&self) -> Duration {
        self.0.state.lock().busy_time
    }

    /// The work happens all at once, somewhere in the time that it takes.
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        let process = self.0.clone();
        // It has a thread of its own, so like consensus it waits for no call.
        self.0.spawn(
            Pool::Consensus,
            Box::pin(async move {
                let machine = &process.machine;
                sleep(machine.world().draw_ms(machine.disk_latency_ms())).await;
                process.step().await;
                work();
                process.step().await;
            }),
        );
    }

    fn wall_time(&self) -> Date {
        self.0.machine.wall_time()
    }

    fn random(&self) -> u64 {
        self.0.machine.world().draw(0..=u64::MAX)
    }

    fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        if address != &**self.0.machine.name() {
            return Err(io::ErrorKind::AddrNotAvailable.into());
        }
        let (port, listener) = connection::listen(self.0.clone());
        self.0.state.lock().port = Some(port);
        Ok(listener)
    }

    fn bind_datagrams(&self, _: &str, port: Option<u16>) -> io::Result<Arc<dyn DatagramSocket>> {
        Ok(self.0.bind(port.unwrap_or(LISTENING_PORT)))
    }

    fn dial_datagrams(&self, _: SocketAddr) -> io::Result<Arc<dyn DatagramSocket>> {
        Ok(self.0.bind(0))
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Connection, RpcError>> {
        Box::pin(connection::connect(self.0.clone(), address))
    }
}
