//! Which writes may wait a few milliseconds, so that they are logged together (group commit).
//!
//! A client that writes one thing after another would be slowed by every wait, and a lone write has
//! nobody to wait for. But when a crowd of clients each write now and then, no client can tell, and
//! logging each write by itself would cost several times as much.

use std::time::Duration;

use parking_lot::Mutex;
use tidewater_consensus::Haste;
use tidewater_protocol::{ClientId, HashSet};
use tokio::time::Instant;

/// How often the coordinator sends to the shards for a crowd. It is less than a patient proposal waits,
/// so those go along. A tenth of a write's wait bound, and a quarter of that of a listing that meets it.
pub const TICK: Duration = Duration::from_millis(5);

/// A client is *streaming* if it has written in this period or the last. Otherwise waiting for a tick
/// takes at most a tenth of its time.
const PERIOD: Duration = Duration::from_millis(50);

/// There is a crowd if a period has had about one write for each tick from clients that are not streaming.
const CROWD_WRITES: usize = 8;

/// Who has lately written through this node.
pub struct Pace(Mutex<Periods>);

struct Periods {
    ends: Instant,
    current: Period,
    last: Period,
}

#[derive(Default)]
struct Period {
    writers: HashSet<ClientId>,
    occasional_writes: usize,
}

impl Default for Pace {
    fn default() -> Pace {
        let (current, last) = Default::default();
        Pace(Mutex::new(Periods { ends: Instant::now(), current, last }))
    }
}

impl Pace {
    /// Notes a write, and says how soon to log it.
    pub fn admit(&self, client: ClientId) -> Haste {
        let mut periods = self.0.lock();
        let Periods { current, last, .. } = periods.up_to_date();
        let is_occasional = current.writers.insert(client) && !last.writers.contains(&client);
        current.occasional_writes += usize::from(is_occasional);
        match is_occasional && last.occasional_writes >= CROWD_WRITES {
            true => Haste::Patient,
            false => Haste::Prompt,
        }
    }

    pub fn has_crowd(&self) -> bool {
        self.0.lock().up_to_date().last.occasional_writes >= CROWD_WRITES
    }
}

impl Periods {
    fn up_to_date(&mut self) -> &mut Periods {
        let now = Instant::now();
        if now >= self.ends {
            let ended = std::mem::take(&mut self.current);
            self.last = if now < self.ends + PERIOD { ended } else { Period::default() };
            self.ends = now + PERIOD;
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_an_occasional_writer_in_a_crowd_waits() {
        let (pace, streaming) = (Pace::default(), ClientId(0));
        let mut others = (1..).map(ClientId);
        let mut after_writes_every = async |gap_ms| {
            for client in others.by_ref().take(200) {
                pace.admit(client);
                assert_eq!(pace.admit(client), Haste::Prompt);
                pace.admit(streaming);
                advance(Duration::from_millis(gap_ms)).await;
            }
            [pace.admit(others.next().unwrap()), pace.admit(streaming)]
        };
        assert_eq!(after_writes_every(20).await, [Haste::Prompt, Haste::Prompt]);
        assert_eq!(after_writes_every(1).await, [Haste::Patient, Haste::Prompt]);
        advance(2 * PERIOD).await;
        assert_eq!(pace.admit(ClientId(u64::MAX)), Haste::Prompt);
    }
}
