//! `mount --wait-for-primary TIME`: a write waits out an outage, where it would get `EROFS`.
//!
//! An open, a write, a close and an `fsync` wait where they are. A call that makes, removes or moves a name cannot: Linux has
//! its directory locked, and every listing there would wait too. Such a call is *sent back* with `ESTALE`. The kernel then
//! unlocks the directory and walks the path again, and the call waits at its first lookup of a directory on the way. That one
//! holds no lock, since the kernel has only just passed the name. A call whose path names no directory is refused after all.
//! A change of a saved file's attributes has that file locked. It is sent back too, and can also wait at the file's own lookup.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_client::DirId;
use tokio::time::{Instant, sleep};

use crate::draft::DraftTable;
use crate::error::{Error, Result};
use crate::inodes::{Ino, Place, ROOT};
use crate::procfs::{Life, Pid};

/// How often a call that waits asks for the primary, which in an outage a node of its region answers. A guess.
const ASK_EVERY: Duration = Duration::from_millis(500);

/// How often it looks for a signal to its caller. A guess.
const LOOK_EVERY: Duration = Duration::from_millis(100);

pub struct Patience {
    time: Duration,
    /// The threads that have been sent back, each with the directories at which it may wait. None once it has.
    sent_back: Mutex<HashMap<Pid, (Vec<Ino>, Instant)>>,
}

/// One call's wait.
pub struct Waiter<'a> {
    table: &'a DraftTable,
    thread: Pid,
    deadline: Instant,
    /// Whether it goes on for a process that has exited, and that no signal can reach any more.
    pub outlasts_exit: bool,
}

impl Patience {
    /// Nothing for a `time` of zero.
    pub fn new(time: Duration) -> Option<Patience> {
        (!time.is_zero()).then(|| Patience { time, sent_back: Mutex::default() })
    }

    /// Ends the thread's call, and says whether that had been sent back. The kernel walks again only once.
    pub fn take(&self, thread: Pid) -> bool {
        self.sent_back.lock().remove(&thread).is_some()
    }

    /// A second walk may end with no further request. It takes no longer than the `timeout`.
    pub fn drop_old(&self, timeout: Duration) {
        self.sent_back.lock().retain(|_, (_, since)| since.elapsed() < timeout);
    }
}

impl DraftTable {
    /// Nothing without the option, or for a caller whose signals cannot be seen.
    pub fn waiter(&self, thread: Pid) -> Option<Waiter<'_>> {
        let deadline = Instant::now() + self.patience.as_ref().filter(|_| thread != 0)?.time;
        Some(Waiter { table: self, thread, deadline, outlasts_exit: false })
    }

    /// Repeats an `attempt` at a write in `dir` for as long as an outage refuses it, and the thread may wait.
    pub async fn patiently<T, F: Future<Output = Result<T>>>(
        &self,
        thread: Pid,
        dir: DirId,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let waiter = self.waiter(thread);
        loop {
            let outcome = attempt().await;
            let waiter = waiter.as_ref().filter(|_| matches!(outcome, Err(Error::REFUSED)));
            match waiter {
                Some(waiter) if Box::pin(waiter.until_primary(dir)).await => {}
                _ => return outcome,
            }
        }
    }

    /// Notes that the thread's refused write in the `directories`, or to that file, is to walk again. False if that could not help.
    pub fn send_back(&self, thread: Pid, directories: &[Ino]) -> bool {
        let Some(patience) = self.patience.as_ref().filter(|_| thread != 0) else { return false };
        let mut inodes = self.inodes.lock();
        let mut above = Vec::new();
        for &dir in directories {
            let chain = std::iter::successors(Some(dir), |&it| inodes.get(it).ok()?.parent());
            above.extend(chain.take(tidewater_protocol::MAX_DEPTH).filter(|&it| it != ROOT));
        }
        drop(inodes);
        let is_worth_it = !above.is_empty();
        if is_worth_it {
            patience.sent_back.lock().insert(thread, (above, Instant::now()));
        }
        is_worth_it
    }

    /// Comes before each lookup. If that is where a call which was sent back can wait, and it `is_writing`, it waits.
    pub async fn wait_if_sent_back(
        &self,
        thread: Pid,
        place: &Place,
        is_writing: impl Future<Output = bool>,
    ) {
        let Some(patience) = &self.patience else { return };
        let ino = self.inodes.lock().number_at(place);
        let is_here = |it: &(Vec<Ino>, Instant)| ino.is_some_and(|ino| it.0.contains(&ino));
        if !patience.sent_back.lock().get(&thread).is_some_and(is_here) {
            return;
        }
        patience.take(thread);
        if let Some(waiter) = self.waiter(thread)
            && is_writing.await
        {
            Box::pin(waiter.until_primary(place.dir)).await;
            patience.sent_back.lock().insert(thread, (Vec::new(), Instant::now()));
        }
    }
}

impl Waiter<'_> {
    /// Waits until the primary takes writes in `dir`, and the region has caught up. False if the call gives up first.
    pub async fn until_primary(&self, dir: DirId) -> bool {
        let client = &self.table.client;
        let is_back = async {
            sleep(ASK_EVERY).await;
            while client.require_writes(dir).await.is_err() || client.catch_up().await.is_err() {
                sleep(ASK_EVERY).await;
            }
        };
        let gives_up = async {
            while !self.gives_up() {
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            () = gives_up => false,
            () = is_back => true,
        }
    }

    /// The call then gets its refusal, and not `EINTR`: Python takes that from `close` for success. Other signals are left
    /// to wait, or any timer and any child's exit would fail a checkpoint.
    fn gives_up(&self) -> bool {
        let processes = &self.table.processes;
        let is_wanted = match processes.life_now(self.thread) {
            Some(Life::Running) => !processes.is_told_to_stop(self.thread),
            Some(Life::Exited) => self.outlasts_exit,
            Some(Life::Doomed | Life::Killed) | None => false,
        };
        !is_wanted || self.table.outages.is_cut_off() || Instant::now() >= self.deadline
    }
}
