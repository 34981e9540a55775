//! Whether a process's `io_uring`s can have direct descriptors, which live in a table of the ring and not of the process.

use std::fs::read_link;
use std::path::Path;
use std::time::{Duration, Instant};

use super::Pid;
use super::readers::ReaderPool;
use super::real::number;
use super::shortage::{Sight, counted, numbers_in, read_text};

/// A ring shows its state only while it is not locked, and its submitter may be waiting for this mount. So threads of
/// their own look. How many there may be, how long one tries, and how often. Guesses.
static READERS: ReaderPool = ReaderPool::new(1024);
const TIMEOUT: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_micros(200);

/// [`Processes::may_open_directly`](super::Processes::may_open_directly).
pub(super) async fn may_have_table(worker: Pid) -> bool {
    let look = move || {
        // Any descriptor may be the ring with the table, so only time bounds the search.
        let (began, sight) = (Instant::now(), Sight::begin());
        let has_time = || began.elapsed() < TIMEOUT;
        let numbers = numbers_in(&format!("/proc/{worker}/fd"), |_| has_time()).ok()?;
        let is_ring = |number: &u32| {
            let link = counted(read_link(format!("/proc/{worker}/fd/{number}")));
            link.is_ok_and(|it| it == Path::new("anon_inode:[io_uring]"))
        };
        let rings = numbers.into_iter().take_while(|_| has_time()).filter(is_ring);
        let tables = rings.filter_map(|it| has_table(&format!("/proc/{worker}/fdinfo/{it}")));
        tables.max().filter(|_| has_time() && !sight.is_impaired())
    };
    READERS.read(TIMEOUT, look).await.unwrap_or(true)
}

/// Nothing if the ring has been closed.
fn has_table(fdinfo: &str) -> Option<bool> {
    let began = Instant::now();
    while began.elapsed() < TIMEOUT {
        if let Some(slots) = number::<u32>(&read_text(fdinfo).ok()?, "UserFiles:") {
            return Some(slots > 0);
        }
        std::thread::sleep(LOOK_EVERY);
    }
    Some(true)
}
