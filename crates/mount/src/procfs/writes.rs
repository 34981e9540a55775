//! How many calls to write a thread has returned from. Unlike its registers, Yama lets its own user see that.

use std::time::Duration;

use super::Pid;
use super::readers::ReaderPool;
use super::real::number;
use super::shortage::read_text;

/// The look waits for a process that is in `exec`, so threads of their own make it. How many there may be, and how long
/// one is waited for. Guesses.
static READERS: ReaderPool = ReaderPool::new(64);
const TIMEOUT: Duration = Duration::from_secs(1);

/// [`Processes::count_writes`](super::Processes::count_writes).
pub(super) async fn count(thread: Pid) -> Option<u64> {
    let look =
        move || number(&read_text(&format!("/proc/{thread}/task/{thread}/io")).ok()?, "syscw:");
    READERS.read(TIMEOUT, look).await
}
