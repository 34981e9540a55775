//! What a process has mapped. The kernel tells a mount of no `mmap`, and a page fault looks like `sendfile`.
//!
//! Asking takes the lock on the process's memory, which a fault that waits for this mount may hold. So it is done by a
//! thread of its own.

use std::time::Duration;

use super::readers::ReaderPool;
use super::shortage::read_text;
use super::{Numbers, Pid};

/// How many such threads there may be, and how long one is waited for. Guesses.
static READERS: ReaderPool = ReaderPool::new(256);
const TIMEOUT: Duration = Duration::from_secs(5);

/// [`Processes::maps_to_write`](super::Processes::maps_to_write), for the mount on `device`.
pub(super) async fn can_write(thread: Pid, device: &str, file: Numbers) -> Option<bool> {
    let (major, minor) = device.split_once(':')?;
    let device = format!("{:02x}:{:02x}", major.parse::<u32>().ok()?, minor.parse::<u32>().ok()?);
    let look = move || {
        let maps = read_text(&format!("/proc/{thread}/maps")).ok()?;
        Some(maps.lines().any(|line| writes_to(line, &device, file)))
    };
    READERS.read(TIMEOUT, look).await
}

fn writes_to(line: &str, device: &str, file: Numbers) -> bool {
    let mut fields = line.split_ascii_whitespace();
    matches!(fields.nth(1).map(str::as_bytes), Some([_, b'w', _, b's']))
        && fields.nth(1) == Some(device)
        && fields.next().and_then(|it| it.parse().ok()).is_some_and(|it| file.contains(&it))
}

#[test]
fn only_a_shared_mapping_that_can_write_counts() {
    let counts = |rest| writes_to(&format!("7f00-7f10 {rest}   /mnt/a b"), "00:2f", [7, 9]);
    assert!(counts("rw-s 00000000 00:2f 9") && counts("-w-s 00001000 00:2f 7"));
    for rest in ["r--s 0 00:2f 9", "rw-p 0 00:2f 9", "rw-s 0 00:30 9", "rw-s 0 00:2f 8"] {
        assert!(!counts(rest), "{rest}");
    }
}
