//! Finding a killed process that waits for the pages of a mapping to be written back. The kernel names no thread in
//! those writes, and `/proc` no longer shows what such a process had mapped.

use std::time::{Duration, Instant};

use super::Pid;
use super::real::{field, number, wchan};
use super::shortage::{numbers_in, read_text};

/// How long a thread that has sent its pages may take to fall asleep, and how often it is looked at. Guesses.
const ASLEEP_WITHIN: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(1);

/// [`Processes::is_any_killed_unmapping`](super::Processes::is_any_killed_unmapping).
pub(super) fn any(uid: u32, is_being_killed: impl Fn(Pid) -> bool) -> bool {
    let is_users = |&process: &Pid| {
        let status = status(process);
        let uids = field(&status, "Uid:").unwrap_or_default().split_ascii_whitespace();
        field(&status, "VmSize:").is_none()
            && field(&status, "Kthread:") != Some("1")
            && uids.map(str::parse).any(|it| it == Ok(uid))
    };
    let killed = ids_in("/proc").filter(is_users).filter(|&it| is_being_killed(it));
    killed.flat_map(|it| ids_in(&format!("/proc/{it}/task"))).any(waits_for_pages)
}

fn waits_for_pages(thread: Pid) -> bool {
    let began = Instant::now();
    while began.elapsed() < ASLEEP_WITHIN {
        // A thread lets go of its descriptors only once its memory has gone.
        if number(&status(thread), "FDSize:") <= Some(0_u32) {
            return false;
        }
        match wchan(thread).filter(|it| it != "0") {
            Some(name) => return ["fuse", "folio", "writeback"].iter().any(|it| name.contains(it)),
            None => std::thread::sleep(LOOK_EVERY),
        }
    }
    false
}

fn status(id: Pid) -> String {
    read_text(&format!("/proc/{id}/status")).unwrap_or_default()
}

fn ids_in(directory: &str) -> impl Iterator<Item = Pid> + use<> {
    numbers_in(directory, |_| true).into_iter().flatten()
}
