//! Looks at a process that is in `exec`, or may enter it at any moment.
//!
//! Some kernels, such as Linux 6.18.44, keep its links and its `wchan` locked while `exec` closes descriptors. It may be
//! waiting for this mount's answer to that, so whoever waits for the lock may wait for ever.

use std::collections::HashSet;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;

use parking_lot::Mutex;

use super::descriptor::Descriptor;
use super::real::{MAX_DESCRIPTORS, descriptors, field, number};
use super::shortage::{counted, read_text};
use super::{Mode, Numbers, Pid, Processes};

/// How often a look that has not returned is suspected of waiting for an `exec`. Far above a look's time.
const SUSPECT_AFTER: Duration = Duration::from_millis(20);

/// After this long, a read of `fdinfo` is taken to be held up on purpose. A guess.
const TIMEOUT: Duration = Duration::from_secs(5);

/// Nothing if the look at `id` is held up by its `exec`.
pub fn unless_in_exec<T: Send + 'static>(
    processes: &dyn Processes,
    id: Pid,
    look: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let told = start(look)?;
    loop {
        match told.recv_timeout(SUSPECT_AFTER) {
            Err(RecvTimeoutError::Timeout) if !processes.is_in_exec(id) => {}
            outcome => return outcome.ok(),
        }
    }
}

fn start<T: Send + 'static>(look: impl FnOnce() -> T + Send + 'static) -> Option<Receiver<T>> {
    let (tell, told) = mpsc::channel();
    counted(std::thread::Builder::new().spawn(move || drop(tell.send(look())))).ok()?;
    Some(told)
}

/// Reads `fdinfo`, which `exec` does not lock. But a descriptor's owner can hold that up, so each user may do so only once.
#[derive(Default)]
pub struct FdInfo {
    obstructive_users: Mutex<HashSet<u32>>,
}

impl FdInfo {
    /// [`Processes::has_open`], for a file on a device. It shows either of the file's numbers.
    pub fn has_open(&self, thread: Pid, file: (String, Numbers), modes: Vec<Mode>) -> Option<bool> {
        self.look(thread, move || has_open(thread, file, &modes))
    }

    /// The offset of one of the thread's descriptors.
    pub fn offset(&self, thread: Pid, descriptor: u32) -> Option<u64> {
        self.look(thread, move || {
            let info = read_text(&format!("/proc/{thread}/fdinfo/{descriptor}")).ok()?;
            field(&info, "pos:")?.trim().parse().ok()
        })
    }

    fn look<T: Send + 'static>(
        &self,
        thread: Pid,
        look: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let status = read_text(&format!("/proc/{thread}/status")).ok()?;
        let user = field(&status, "Uid:")?.split_ascii_whitespace().next()?.parse().ok()?;
        if self.obstructive_users.lock().contains(&user) {
            return None;
        }
        let answer = start(look)?.recv_timeout(TIMEOUT);
        if answer.is_err() {
            self.obstructive_users.lock().insert(user);
        }
        answer.ok()?
    }
}

fn has_open(thread: Pid, (device, file): (String, Numbers), modes: &[Mode]) -> Option<bool> {
    let mounts = read_text(&format!("/proc/{thread}/mountinfo")).ok()?
        + &read_text("/proc/self/mountinfo").ok()?;
    let device_of = |mount: String| {
        mounts
            .lines()
            .map(|it| it.split(' '))
            .find_map(|mut it| (it.next()? == mount).then(|| it.nth(1))?)
    };
    let numbers = descriptors(thread).ok()?;
    for &descriptor in &numbers {
        if !counted(Descriptor::of(thread, descriptor).writes_with(modes)).ok()? {
            continue;
        }
        let info = read_text(&format!("/proc/{thread}/fdinfo/{descriptor}")).ok()?;
        // A sandbox hides the mounts that its descriptors came from. A wrong yes only leaves the save to the release.
        if file.contains(&number(&info, "ino:")?)
            && device_of(field(&info, "mnt_id:")?.to_owned()).is_none_or(|it| it == device)
        {
            return Some(true);
        }
    }
    (numbers.len() <= MAX_DESCRIPTORS).then_some(false)
}
