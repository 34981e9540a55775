//! When a process and its ancestors were started, and where they work.
//!
//! Asking takes the lock that `exec` holds, so it is done by a thread of its own.

use std::sync::Arc;
use std::time::Duration;

use nix::time::ClockId;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use tokio::sync::{Semaphore, oneshot};

use super::shortage::read_text;
use super::{Pid, Processes};

/// How many such threads there may be, and how long one is waited for. Guesses.
static READERS: Semaphore = Semaphore::const_new(256);
const TIMEOUT: Duration = Duration::from_secs(5);

/// Far more than any real process has.
const MAX_ANCESTORS: usize = 256;

/// The position of the start time in `/proc/PID/stat`, counted from the field after the name.
const START_FIELD: usize = 19;

/// Hundredths of a second since the machine was booted, as `/proc` counts them.
pub type Tick = u64;

/// A process, or one of its ancestors.
pub struct Forebear {
    pub process: Pid,
    pub started: Tick,
    pub session: Pid,
    pub directory: Whereabouts,
}

/// Where a working directory is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Whereabouts {
    /// On this mount, with that `st_ino`.
    Here(u64),
    Elsewhere,
    Hidden,
}

impl Forebear {
    /// Whether it may have become the parent of `child` only when that was orphaned. `/proc` does not say.
    pub fn may_have_adopted(&self, child: &Forebear) -> bool {
        match self.directory {
            Whereabouts::Here(_) => self.directory != child.directory,
            Whereabouts::Elsewhere => true,
            Whereabouts::Hidden => self.process == 1 || self.session != child.session,
        }
    }
}

pub fn tick() -> Tick {
    let now = ClockId::CLOCK_BOOTTIME.now().expect("Linux has this clock");
    (Duration::from(now).as_millis() / 10) as Tick
}

/// The process, its parent and so on, up to the first that was started before `since`, as far as they can be seen.
pub async fn lineage(processes: Arc<dyn Processes>, process: Pid, since: Tick) -> Vec<Forebear> {
    let read = move || {
        let above = |(it, parent): &(Forebear, Pid)| {
            (it.started >= since).then(|| processes.forebear(*parent)).flatten()
        };
        let all = std::iter::successors(processes.forebear(process), above);
        all.map(|(it, _)| it).take(MAX_ANCESTORS).collect()
    };
    let ask = async {
        let (turn, (tell, told)) = (READERS.acquire().await.ok()?, oneshot::channel());
        std::thread::Builder::new().spawn(move || drop((tell.send(read()), turn))).ok()?;
        told.await.ok()
    };
    tokio::time::timeout(TIMEOUT, ask).await.ok().flatten().unwrap_or_default()
}

/// [`Processes::forebear`], for the mount on `device`.
pub(super) fn forebear(process: Pid, device: &str) -> Option<(Forebear, Pid)> {
    let stat = read_text(&format!("/proc/{process}/stat")).ok()?;
    let fields: Vec<_> = stat.rsplit_once(')')?.1.split_ascii_whitespace().collect();
    let (parent, started) = (fields.get(1)?.parse().ok()?, fields.get(START_FIELD)?.parse().ok()?);
    let link = format!("/proc/{process}/cwd");
    let directory = match statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::empty()) {
        Ok(it) if format!("{}:{}", it.stx_dev_major, it.stx_dev_minor) == device => {
            Whereabouts::Here(it.stx_ino)
        }
        Ok(_) => Whereabouts::Elsewhere,
        Err(_) => Whereabouts::Hidden,
    };
    let session = fields.get(3)?.parse().ok()?;
    Some((Forebear { process, started, session, directory }, parent))
}
