//! [`Processes`] on Linux.
//!
//! The process that is looked at may be waiting for this mount's answer, so nothing here may wait for it.
//! That rules out whatever calls into the mount, and whatever takes the lock that some kernels hold while
//! `exec` closes descriptors: `maps`, the `stat` of a process that is not exiting, and on some `wchan` and the links.
//! [`super::exec`] has the ways round.

use std::collections::HashMap;
use std::fs::read_link;
use std::io;
use std::path::Path;
use std::str::FromStr;
use std::sync::{Arc, OnceLock};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, OFlags, ResolveFlags, StatxFlags, open, openat2, statx};

use super::descriptor::Descriptor;
use super::exec::{FdInfo, unless_in_exec};
use super::kept::KeptFiles;
use super::shortage::{counted, is_shortage, numbers_in, read_text};
use super::{Life, Mode, Numbers, Pid, Processes, Thread, WRITING, Window};

/// The bits of a wait status that hold the fatal signal.
const SIGNAL_BITS: u32 = 0x7f;

/// The task flag of a thread that a signal ended, or the exit of another thread of its process.
const PF_SIGNALED: u32 = 0x400;

/// How many of a process's descriptors are looked at, so that nobody can keep the mount busy with a million.
/// A look at so many takes a few tenths of a second. Of a process that has more, the mount may not be able to tell.
pub(super) const MAX_DESCRIPTORS: usize = 1 << 16;

/// Room for a thread's `status`, unless it has hundreds of groups.
const STATUS_BYTES: usize = 4096;

/// Positions in `/proc/PID/stat`, counted from the field after the name.
const FLAGS_FIELD: usize = 6;
const START_FIELD: usize = 19;
const EXIT_CODE_FIELD: usize = 49;

#[derive(Default)]
pub struct Procfs {
    /// The mount's device, as `major:minor`. Another mount of the cluster has the same inode numbers.
    pub device: OnceLock<String>,
    fdinfo: FdInfo,
    files: Arc<KeptFiles>,
    /// The threads that wait for an answer, and what has been read of them meanwhile.
    waiting: Mutex<HashMap<Pid, Arc<OnceLock<Thread>>>>,
}

/// A thread that waits for an answer changes neither its process nor its groups. So while this lives, it is read once.
pub struct Waiting(Arc<Procfs>, Pid);

impl Drop for Waiting {
    fn drop(&mut self) {
        self.0.waiting.lock().remove(&self.1);
    }
}

impl Processes for Procfs {
    fn ending(&self, process: Pid) -> Option<super::Ending> {
        super::Ending::of(process)
    }

    fn thread(&self, id: Pid) -> Option<Thread> {
        let Some(known) = self.waiting.lock().get(&id).cloned() else { return self.read(id) };
        if known.get().is_none() {
            _ = known.set(self.read(id)?);
        }
        known.get().cloned()
    }

    fn groups(&self, id: Pid) -> io::Result<Option<Vec<u32>>> {
        if let Some(thread) = self.thread(id) {
            return Ok(Some(thread.groups));
        }
        match self.status(id) {
            Err(error) if is_shortage(&error) => Err(error),
            status => Ok(status.ok().and_then(|it| groups(&it))),
        }
    }

    fn may_have_bound(&self, thread: Pid, name: &[u8]) -> bool {
        let Ok(mounts) = read_text(&format!("/proc/{thread}/mountinfo")) else { return true };
        let escape = |name: String, it: char| name.replace(it, &format!("\\{:03o}", u32::from(it)));
        let end = "\\ \t\n".chars().fold(format!("/{}", String::from_utf8_lossy(name)), escape);
        mounts.lines().any(|line| {
            let mut fields = line.split(' ').skip(2);
            fields.next() == self.device.get().map(String::as_str)
                && fields
                    .next()
                    .is_some_and(|root| root.trim_end_matches("//deleted").ends_with(&end))
        })
    }

    fn count_writes(&self, thread: Pid) -> BoxFuture<'static, Option<u64>> {
        let makes_calls = self.thread(thread).is_some_and(|it| !it.is_ring_worker);
        Box::pin(async move { if makes_calls { super::writes::count(thread).await } else { None } })
    }

    fn is_doomed(&self, thread: Pid) -> bool {
        match self.read(thread) {
            Some(found) => found.life != Life::Running,
            None => thread != 0 && self.has_ended(thread),
        }
    }

    fn life_now(&self, thread: Pid) -> Option<Life> {
        self.read(thread).map(|it| it.life)
    }

    fn is_told_to_stop(&self, thread: Pid) -> bool {
        let Ok(status) = self.status(thread) else { return false };
        let set = |name| field(&status, name).and_then(|it| u64::from_str_radix(it, 16).ok());
        let [own, shared, blocked] =
            ["SigPnd:", "ShdPnd:", "SigBlk:"].map(|it| set(it).unwrap_or(0));
        let is_pending = |signal: i32| (own | shared) & !blocked & (1 << (signal - 1)) != 0;
        [libc::SIGHUP, libc::SIGINT, libc::SIGQUIT, libc::SIGTERM].into_iter().any(is_pending)
    }

    fn is_being_killed(&self, process: Pid) -> bool {
        let status = self.status(process).ok().filter(|it| field(it, "VmSize:").is_none());
        status.is_some_and(|it| self.end_of(process, &it) == Some(Life::Killed))
    }

    fn is_any_killed_unmapping(&self, uid: u32) -> bool {
        super::unmapping::any(uid, |it| self.is_being_killed(it))
    }

    fn maps_to_write(&self, thread: Pid, file: Numbers) -> BoxFuture<'static, Option<bool>> {
        let device = self.device.get().cloned();
        Box::pin(async move { super::maps::can_write(thread, &device?, file).await })
    }

    fn may_open_directly(&self, worker: Pid) -> BoxFuture<'static, bool> {
        Box::pin(super::rings::may_have_table(worker))
    }

    fn is_in_exec(&self, id: Pid) -> bool {
        self.status(id).is_ok_and(|it| is_in_exec(&it))
    }

    fn is_in(&self, thread: Pid, process: Pid) -> bool {
        Path::new(&format!("/proc/{process}/task/{thread}")).try_exists().unwrap_or(true)
    }

    fn can_trace(&self, thread: Pid) -> bool {
        can_trace(thread)
    }

    fn has_open(&self, thread: Pid, file: Numbers, modes: &[Mode]) -> Option<bool> {
        let device = self.device.get()?;
        if !self.thread(thread)?.is_in_exec {
            return has_open(thread, (device, file[0]), modes);
        }
        let (own_device, own_modes) = (device.clone(), modes.to_vec());
        unless_in_exec(self, thread, move || has_open(thread, (&own_device, file[0]), &own_modes))
            .unwrap_or_else(|| self.fdinfo.has_open(thread, (device.clone(), file), modes.to_vec()))
    }

    fn has_too_many_descriptors(&self, thread: Pid) -> bool {
        let room = self.status(thread).ok().and_then(|it| number::<usize>(&it, "FDSize:"));
        room.is_some_and(|it| it > MAX_DESCRIPTORS)
    }

    fn descriptors_of(&self, process: Pid, node: u64) -> Vec<u32> {
        let may_look = self.thread(process).is_some_and(|it| !it.is_in_exec);
        let Some(device) = self.device.get().filter(|_| may_look).cloned() else {
            return Vec::new();
        };
        let look = move || {
            let numbers = descriptors(process).into_iter().flatten();
            let is_of_node =
                |&number: &u32| Descriptor::of(process, number).leads_to(&device, node);
            numbers.take(MAX_DESCRIPTORS).filter(is_of_node).collect()
        };
        unless_in_exec(self, process, look).unwrap_or_default()
    }

    fn may_have_inherited(&self, heir: Pid, process: Pid, node: u64) -> bool {
        let own = self.descriptors_of(heir, node);
        let is_shared =
            |its| own.iter().any(|&own| super::descriptor::may_be_one((heir, own), (process, its)));
        !own.is_empty() && self.descriptors_of(process, node).into_iter().all(is_shared)
    }

    fn is_at_start(&self, process: Pid, node: u64) -> bool {
        self.descriptors_of(process, node)
            .into_iter()
            .all(|it| self.fdinfo.offset(process, it) == Some(0))
    }

    fn refresh_length(&self, process: Pid, node: u64) -> Option<u64> {
        let number = *self.descriptors_of(process, node).first()?;
        Descriptor::of(process, number).refresh(self.device.get()?, node)
    }

    fn hold(&self, process: Pid, node: u64) -> Option<std::os::fd::OwnedFd> {
        let number = *self.descriptors_of(process, node).first()?;
        Descriptor::of(process, number).hold(self.device.get()?, node)
    }

    fn is_stderr(&self, process: Pid, file: Numbers) -> bool {
        let stderr = Descriptor::of(process, libc::STDERR_FILENO.cast_unsigned());
        let number = self.device.get().and_then(|it| stderr.writes_to(it, &WRITING).ok()?);
        number.is_some_and(|it| stderr.node_id().map_or(file.contains(&it), |id| id == file[0]))
    }

    fn finds(&self, thread: Pid, path: &Path, dir: Numbers) -> bool {
        let (base, scope) = match path.is_absolute() {
            true => ("root", ResolveFlags::IN_ROOT),
            false => ("cwd", ResolveFlags::empty()),
        };
        let (flags, mode) = (OFlags::PATH | OFlags::CLOEXEC, rustix::fs::Mode::empty());
        // The kernel goes only by the names that it keeps, and so asks no file system.
        let walk = |base| openat2(base, path.join("."), flags, mode, ResolveFlags::CACHED | scope);
        let stat =
            |end| statx(end, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO);
        let end = open(format!("/proc/{thread}/{base}"), flags, mode).and_then(walk).and_then(stat);
        end.is_ok_and(|it| {
            let device = format!("{}:{}", it.stx_dev_major, it.stx_dev_minor);
            self.device.get() == Some(&device) && dir.contains(&it.stx_ino)
        })
    }

    fn sleeps_elsewhere(&self, thread: Pid) -> bool {
        // This names the kernel's function in which it sleeps, or is 0. The one that waits for a mount is
        // `request_wait_answer`, unless the compiler has put that inside one of FUSE's others.
        // In `fuse_get_req` it waits for room for a request that it has not sent yet.
        let may_look = self.thread(thread).is_some_and(|it| !it.is_in_exec);
        may_look
            && wchan(thread).is_some_and(|name| {
                name.starts_with(|it: char| it.is_ascii_alphabetic() || it == '_')
                    && (name == "fuse_get_req"
                        || !["request", "fuse"].iter().any(|it| name.contains(it)))
            })
    }

    fn forebear(&self, process: Pid) -> Option<(super::Forebear, Pid)> {
        super::lineage::forebear(process, self.device.get()?)
    }

    fn window(&self, thread: Pid) -> Option<Window> {
        Window::on(thread, self.files.clone())
    }
}

impl Procfs {
    /// Notes that `thread` has sent a request. Drop the result before that is answered.
    pub fn note_waiting(self: &Arc<Procfs>, thread: Pid) -> Waiting {
        self.waiting.lock().insert(thread, Arc::default());
        Waiting(self.clone(), thread)
    }

    /// A thread does not say that it has ended.
    pub fn close_files(&self) {
        self.files.close_all();
    }

    fn status(&self, id: Pid) -> io::Result<String> {
        let mut buffer = [0; STATUS_BYTES];
        let len = self.files.read(id, "status", &mut buffer)?;
        match str::from_utf8(&buffer[..len]) {
            Ok(whole) if len < STATUS_BYTES => Ok(whole.to_owned()),
            _ => read_text(&format!("/proc/{id}/status")),
        }
    }

    fn read(&self, id: Pid) -> Option<Thread> {
        let status = self.status(id).ok()?;
        let Some(life) = self.life(id, &status) else {
            return self.is_in_exec(id).then(|| self.read(id))?;
        };
        Some(Thread {
            id,
            process: number(&status, "Tgid:")?,
            parent: number(&status, "PPid:")?,
            groups: groups(&status)?,
            life,
            has_siblings: number::<u32>(&status, "Threads:")? > 1,
            is_in_exec: is_in_exec(&status),
            is_ring_worker: field(&status, "Name:")?.starts_with("iou-wrk-"),
        })
    }

    /// An exiting thread lets go of its table of descriptors before it closes them. Its own flags do not tell
    /// why it ends, since a process that exits normally kills its other threads. The exit code does.
    fn life(&self, thread: Pid, status: &str) -> Option<Life> {
        if number(status, "FDSize:") != Some(0) {
            // The kernel makes a `SIGKILL` of any signal that ends a process at once.
            let pending = u64::from_str_radix(field(status, "SigPnd:")?, 16).ok()?;
            let is_doomed = pending & (1 << (libc::SIGKILL - 1)) != 0;
            return Some(if is_doomed { Life::Doomed } else { Life::Running });
        }
        self.end_of(thread, status)
    }

    /// How a thread ends that is known to be exiting.
    fn end_of(&self, thread: Pid, status: &str) -> Option<Life> {
        let look =
            move || Some((read_text(&format!("/proc/{thread}/stat")).ok()?, can_trace(thread)));
        // Another thread's `exec` ends the first, and takes over its id.
        let may_be_replaced =
            number(status, "Tgid:") == Some(thread) && number(status, "Threads:") != Some(1);
        let (stat, can_trace) =
            if may_be_replaced { unless_in_exec(self, thread, look)? } else { look() }?;
        let fields: Vec<_> = stat.rsplit_once(')')?.1.split_ascii_whitespace().collect();
        let value = |position: usize| fields.get(position)?.parse::<u32>().ok();
        let (code, flags) = (value(EXIT_CODE_FIELD)?, value(FLAGS_FIELD)?);
        // A mount that may not trace the thread is shown 0. The flags do tell for a process of one thread.
        let is_hidden = code == 0 && !can_trace;
        let is_killed = match (code & SIGNAL_BITS).cast_signed() {
            0 => is_hidden && flags & PF_SIGNALED != 0,
            // In `tee file | head` this is how `tee` is meant to end, and the file has all that it is to have.
            libc::SIGPIPE => false,
            _ => true,
        };
        Some(if is_killed { Life::Killed } else { Life::Exited })
    }
}

/// A process's id and the time of its start, which no later one shares. Nothing if it has ended.
pub fn identity_of(process: Pid) -> Option<String> {
    let stat = read_text(&format!("/proc/{process}/stat")).ok()?;
    let fields: Vec<_> = stat.rsplit_once(')')?.1.split_ascii_whitespace().collect();
    let start = fields.get(START_FIELD).filter(|_| !["Z", "X"].contains(&fields[0]))?;
    Some(format!("{process}-{start}"))
}

fn groups(status: &str) -> Option<Vec<u32>> {
    field(status, "Groups:")?.split_ascii_whitespace().map(|it| it.parse().ok()).collect()
}

pub(super) fn wchan(thread: Pid) -> Option<String> {
    read_text(&format!("/proc/{thread}/wchan")).ok()
}

/// Its new memory has no program in it yet.
fn is_in_exec(status: &str) -> bool {
    field(status, "VmExe:") == Some("0 kB")
}

fn can_trace(thread: Pid) -> bool {
    let refusal = counted(read_link(format!("/proc/{thread}/exe"))).err();
    refusal.is_none_or(|it| it.kind() != io::ErrorKind::PermissionDenied && !is_shortage(&it))
}

/// The thread's descriptors. Of one that has more than [`MAX_DESCRIPTORS`], one more than that.
pub(super) fn descriptors(thread: Pid) -> io::Result<Vec<u32>> {
    numbers_in(&format!("/proc/{thread}/fd"), |found| found <= MAX_DESCRIPTORS)
}

/// [`Processes::has_open`], for the inode with that node id on `device`.
fn has_open(thread: Pid, (device, node): (&str, u64), modes: &[Mode]) -> Option<bool> {
    let numbers = descriptors(thread).ok()?;
    let mut is_certain = numbers.len() <= MAX_DESCRIPTORS;
    for descriptor in numbers.into_iter().map(|it| Descriptor::of(thread, it)) {
        match counted(descriptor.writes_to(device, modes)) {
            Ok(None) => {}
            Ok(Some(_)) => match descriptor.node_id() {
                Some(id) if id == node => return Some(true),
                other => is_certain &= other.is_some(),
            },
            Err(_) => is_certain = false,
        }
    }
    is_certain.then_some(false)
}

pub(super) fn field<'a>(text: &'a str, label: &str) -> Option<&'a str> {
    text.lines().find_map(|line| line.strip_prefix(label)).map(str::trim)
}

pub(super) fn number<T: FromStr>(text: &str, label: &str) -> Option<T> {
    field(text, label)?.parse().ok()
}
