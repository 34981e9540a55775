//! Interrupt moderation, for a datagram port that serves a crowd.
//!
//! Waking a thread for one call costs more than answering the call, and the thread then finds its caches
//! cold. So a port that has many clients looks at its socket only on a tick, and takes all that has come.
//!
//! What counts is the number of clients, not of calls. A few who each wait for one answer before they ask
//! again would lose most of their rate to the tick. A crowd has more calls ready than a tick can answer.

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::time::Duration;

use foldhash::fast::FixedState;
use tokio::time::Instant;

/// A tenth of the bound on a read's wait. journal/datagrams.md has the others that were tried.
const TICK: Duration = Duration::from_millis(1);

/// This many different clients in this time are a crowd. They bring four calls a tick or more.
const CROWD: u32 = 200;
const WINDOW: Duration = Duration::from_millis(50);

/// Clients are counted by setting one of so many bits for each.
const WORDS: usize = 32;

/// Decides when a port looks at its socket. It has no socket or clock of its own.
pub struct Moderation {
    clients: [u64; WORDS],
    window_began: Instant,
    has_crowd: bool,
    /// When the socket was last emptied, unless a call has been left in it since.
    emptied: Option<Instant>,
}

impl Moderation {
    pub fn new(now: Instant) -> Moderation {
        Moderation { clients: [0; WORDS], window_began: now, has_crowd: false, emptied: None }
    }

    pub fn handle_call(&mut self, from: SocketAddr) {
        let hash = FixedState::default().hash_one(from) as usize;
        self.clients[hash / 64 % WORDS] |= 1 << (hash % 64);
    }

    pub fn handle_batch(&mut self, now: Instant, is_last: bool) {
        self.emptied = is_last.then_some(now);
        let elapsed = now - self.window_began;
        if elapsed >= WINDOW {
            let clients: u32 = self.clients.iter().map(|word| word.count_ones()).sum();
            self.has_crowd = clients >= CROWD && elapsed < 2 * WINDOW;
            (self.clients, self.window_began) = ([0; WORDS], now);
        }
    }

    /// How long to sleep before the next look.
    pub fn pause(&self, now: Instant) -> Duration {
        let emptied = self.emptied.filter(|_| self.has_crowd);
        emptied.map_or(Duration::ZERO, |emptied| emptied + TICK - now)
    }
}

#[test]
fn only_a_crowd_waits_for_the_tick() {
    let pause_with = |clients: u16| {
        let (mut now, step) = (Instant::now(), Duration::from_micros(20));
        let mut moderation = Moderation::new(now);
        for port in (0..clients).cycle().take(10_000) {
            now += step;
            moderation.handle_call(([10, 0, 0, 1], port).into());
            moderation.handle_batch(now, true);
        }
        moderation.pause(now + step).as_micros()
    };
    assert_eq!([1, 100, 1000].map(pause_with), [0, 0, 980]);
}
