//! Whether a process's `io_uring`s can have direct descriptors, which live in a table of the ring and not of the process.

use std::fs::{read_dir, read_link};
use std::path::Path;
use std::time::{Duration, Instant};

use super::Pid;
use super::readers::ReaderPool;
use super::real::{number, read_text};

/// A ring shows its state only while it is not locked, and its submitter may be waiting for this mount. So threads of
/// their own look. How many there may be, how long one tries, and how often. Guesses.
static READERS: ReaderPool = ReaderPool::new(1024);
const TIMEOUT: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_micros(200);

/// [`Processes::may_open_directly`](super::Processes::may_open_directly).
pub(super) async fn may_have_table(worker: Pid) -> bool {
    let look = move || {
        // Any descriptor may be the ring with the table, so only time bounds the search.
        let began = Instant::now();
        let entries = read_dir(format!("/proc/{worker}/fd")).ok()?.flatten();
        let entries = entries.take_while(|_| began.elapsed() < TIMEOUT);
        let is_ring = |link: &Path| link == Path::new("anon_inode:[io_uring]");
        let rings = entries.filter(|it| read_link(it.path()).is_ok_and(|it| is_ring(&it)));
        let info = |it: std::fs::DirEntry| Path::new("fdinfo").join(it.file_name());
        let tables =
            rings.filter_map(|it| has_table(&format!("/proc/{worker}/{}", info(it).display())));
        tables.max().filter(|_| began.elapsed() < TIMEOUT)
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
