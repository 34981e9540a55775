//! Runs the rounds on threads of their own, which block in `ppoll` when there is nothing to do.
//!
//! Only the first thread waits for clients. A thread that falls behind wakes the next, which takes batches from the same
//! socket until it has emptied that. So batches stay as large as they can, and an idle thread costs nothing.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use tokio::time::Instant;

use super::FastPath;
use super::round::{Round, Side};

/// A thread answers about 100,000 calls a second, and one socket is unlikely to feed more than this many.
const MAX_THREADS: usize = 12;

/// A round that takes this long, as when it reads rows from a fast disk, is behind however few calls it had. A guess.
const SLOW_ROUND: Duration = Duration::from_millis(1);

/// The threads end when this is dropped.
pub struct Threads(Arc<Signals>);

struct Signals {
    is_closed: AtomicBool,
    /// An eventfd for each thread.
    wakers: Vec<OwnedFd>,
}

/// Half of the cores are left to consensus and to writes.
pub fn count() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(2).min(MAX_THREADS))
}

pub fn start<F: FastPath>(rounds: Vec<Round<F>>) -> io::Result<Threads> {
    let wakers = rounds.iter().map(|_| eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK));
    let wakers = wakers.collect::<Result<_, _>>()?;
    let threads = Threads(Arc::new(Signals { is_closed: AtomicBool::new(false), wakers }));
    for (index, round) in rounds.into_iter().enumerate() {
        let (signals, name) = (threads.0.clone(), format!("read-port-{index}"));
        std::thread::Builder::new().name(name).spawn(move || run(round, index, &signals))?;
    }
    Ok(threads)
}

fn run<F: FastPath>(mut round: Round<F>, index: usize, signals: &Signals) {
    let (sockets, waker) = (round.sockets(), signals.wakers[index].as_fd());
    let [clients, nodes] = [0, 1].map(|side| sockets[side].fd().expect("a real socket has one"));
    let mut is_needed = index == 0;
    let (mut from_clients, mut from_nodes) = (false, false);
    while !signals.is_closed.load(Ordering::Acquire) {
        let began = Instant::now();
        let rest = round.run(began, |side, take| match (side, from_clients, from_nodes) {
            (Side::Clients, false, _) | (Side::Nodes, _, false) => 0,
            _ => sockets[side as usize].try_receive(take).unwrap_or(0),
        });
        let now = Instant::now();
        let is_behind = rest.has_backlog || now - began >= SLOW_ROUND;
        if is_behind {
            signals.wake(index + 1);
        }
        is_needed = index == 0 || (is_needed && is_behind);

        // A helper never waits for clients, or each packet would wake two threads.
        let until = if index > 0 && is_needed { Some(now) } else { rest.until };
        let timeout = until.and_then(|until| Timespec::try_from(until - now).ok());
        let watched = if is_needed && rest.wakes_for_clients { 3 } else { 2 };
        let mut fds = [waker, nodes, clients].map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN));
        // Only a signal can make it fail, and then a round too many does no harm.
        _ = poll(&mut fds[..watched], timeout.as_ref());
        let [is_woken, has_nodes, has_clients] = fds.map(|fd| !fd.revents().is_empty());
        if is_woken {
            _ = rustix::io::read(waker, &mut [0; 8]);
            is_needed = true;
        }
        (from_clients, from_nodes) = (is_needed && (has_clients || watched == 2), has_nodes);
    }
}

impl Signals {
    fn wake(&self, index: usize) {
        self.wakers.get(index).map(|waker| rustix::io::write(waker, &1u64.to_ne_bytes()));
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.0.is_closed.store(true, Ordering::Release);
        (0..self.0.wakers.len()).for_each(|index| self.0.wake(index));
    }
}
