//! Whether a direct descriptor of an `io_uring` was still open when its process was killed.
//!
//! Such a descriptor is a slot in the ring's table of files. The mount gets a release for it and no flush, whether it
//! was closed or went with its ring. Who sent the release does not tell which: a close returns while a request still
//! refers to the file, and after a death the kernel's own threads free that request.
//!
//! So the mount keeps a copy of the ring, as a debugger would, and reads the table once the process has ended. The copy
//! keeps the ring alive. It is dropped as soon as the process has ended, or is seen to have closed its own.
//! Any doubt counts as a close.

use std::collections::{HashMap, HashSet};
use std::fs::{read_dir, read_link};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::Pid;
use super::descriptor::Descriptor;
use super::pidfd::Pidfd;
use super::real::{MAX_DESCRIPTORS, is_amid_exit, read_text};

/// How long a ring may outlive its program's close. The kernel itself takes about as long to end one.
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// How long a locked ring's table is waited for, or the release of a dead process's file. A guess: longer than a thread waits for a core.
const PATIENCE: Duration = Duration::from_secs(2);

/// How many of the mount's descriptors one process's rings may take. A guess.
const MAX_RINGS: usize = 64;

/// How many processes are followed at a time, by a thread each. A guess: more than a machine has cores.
const MAX_PROCESSES: usize = 1024;

/// A ring's inode number, and a line of its table: the number of a slot and the path of its file.
type Entry = (u64, String);

/// The processes whose rings the mount has copies of.
#[derive(Default)]
pub struct Rings(Mutex<HashMap<Pid, Followed>>);

type Followed = (Weak<Pidfd>, Weak<Mutex<Tables>>);

/// The rings of one process.
struct Tables {
    process: Pid,
    pidfd: Arc<Pidfd>,
    /// By inode number: the process's number for it, and the copy.
    copies: HashMap<u64, (u32, OwnedFd)>,
    slots: Vec<Weak<Slot>>,
    /// Set once a table could not be read, so that a ring that stays locked does not hold up every open.
    is_unreadable: bool,
}

/// An open file, which a table shows only by its path.
pub struct Sought {
    pub mount_point: String,
    /// Its path within the mount.
    pub path: String,
    /// Whether any process has another open of that path which the kernel has not released.
    pub has_twin: Box<dyn Fn() -> bool + Send + Sync>,
}

/// Where one open file is in the tables of one process. The copies of its rings are dropped with the last of these.
pub struct Slot {
    pub process: Pid,
    tables: Arc<Mutex<Tables>>,
    /// The file's path within the mount, as a table spells it.
    path: String,
    /// How its line ends if it was opened through the mount point itself.
    full_path: String,
    has_twin: Box<dyn Fn() -> bool + Send + Sync>,
    /// A table shows only paths. These had the same before the file was opened.
    namesakes: HashSet<Entry>,
    /// The entries that may be the file's. All must stay. There are none until its open has returned.
    entries: Mutex<HashSet<Entry>>,
    may_be_closed: AtomicBool,
    outlived_killed_process: AtomicBool,
}

impl Rings {
    /// Watches a file for which a ring's worker in `process` is waiting. If it waits for the open,
    /// the file `is_new` to the tables. This may wait for [`PATIENCE`].
    pub fn watch(&self, process: Pid, file: Sought, is_new: bool) -> Option<Arc<Slot>> {
        let shared = self.tables_of(process)?;
        let mut tables = shared.lock();
        tables.copy_rings();
        let (all, path) = (tables.read()?, escape(&file.path));
        if tables.copies.is_empty() {
            return None;
        }
        let found = all.into_iter().filter(|it| it.1.ends_with(&path)).collect();
        let (namesakes, entries) =
            if is_new { (found, HashSet::new()) } else { (HashSet::new(), found) };
        let slot = Arc::new(Slot {
            process,
            tables: shared.clone(),
            full_path: format!(": {}{path}", escape(&file.mount_point)),
            path,
            has_twin: file.has_twin,
            namesakes,
            entries: Mutex::new(entries),
            may_be_closed: AtomicBool::new(false),
            outlived_killed_process: AtomicBool::new(false),
        });
        tables.slots.push(Arc::downgrade(&slot));
        (is_new || !slot.entries.lock().is_empty()).then_some(slot)
    }

    fn tables_of(&self, process: Pid) -> Option<Arc<Mutex<Tables>>> {
        let mut by_process = self.0.lock();
        // A process that has ended leaves its id to any other.
        if let Some((pidfd, tables)) = by_process.get(&process)
            && pidfd.upgrade().is_some_and(|it| !it.ends_within(Duration::ZERO))
            && let Some(tables) = tables.upgrade()
        {
            return Some(tables);
        }
        by_process.retain(|_, it| it.1.strong_count() > 0);
        if by_process.len() >= MAX_PROCESSES {
            return None;
        }
        let (pidfd, (copies, slots, is_unreadable)) =
            (Arc::new(Pidfd::of(process)?), Default::default());
        let tables = Arc::new(Mutex::new(Tables {
            process,
            pidfd: pidfd.clone(),
            copies,
            slots,
            is_unreadable,
        }));
        let followed = Arc::downgrade(&tables);
        by_process.insert(process, (Arc::downgrade(&pidfd), followed.clone()));
        let thread = std::thread::Builder::new().name("rings".into());
        thread.spawn(move || follow(&pidfd, &followed)).ok()?;
        Some(tables)
    }
}

/// Ends with the process, or with the last of its [`Slot`]s.
fn follow(process: &Pidfd, tables: &Weak<Mutex<Tables>>) {
    loop {
        let has_ended = process.ends_within(LOOK_EVERY);
        let Some(tables) = tables.upgrade() else { return };
        if has_ended {
            return tables.lock().judge();
        }
        tables.lock().drop_closed_rings();
    }
}

impl Tables {
    fn copy_rings(&mut self) {
        let links = read_dir(format!("/proc/{}/fd", self.process)).into_iter().flatten().flatten();
        let numbers = links
            .take(MAX_DESCRIPTORS)
            .filter(|it| read_link(it.path()).is_ok_and(|to| to == *"anon_inode:[io_uring]"))
            .filter_map(|it| it.file_name().to_str()?.parse().ok());
        for number in numbers.take(MAX_RINGS) {
            let Some(copy) = self.pidfd.copy_of(number) else { continue };
            let own = Descriptor::of(std::process::id(), copy.as_raw_fd().cast_unsigned());
            if let Some(inode) = own.inode_number() {
                self.copies.entry(inode).or_insert((number, copy));
            }
        }
    }

    fn drop_closed_rings(&mut self) {
        let is_closed = |&(&inode, &(number, _)): &(&u64, &(u32, OwnedFd))| {
            Descriptor::of(self.process, number).inode_number() != Some(inode)
        };
        let closed: Vec<_> = self.copies.iter().filter(is_closed).map(|it| *it.0).collect();
        // A dying process loses its descriptors before it has ended. Before that it hides them from all but root.
        if !closed.is_empty() && !is_amid_exit(self.process) && !self.pidfd.was_killed() {
            self.copies.retain(|inode, _| !closed.contains(inode));
        }
    }

    /// All entries, with which it also brings the slots up to date. It drops the rings that have no table.
    fn read(&mut self) -> Option<HashSet<Entry>> {
        let mut all = (!self.is_unreadable).then(HashSet::new);
        self.copies.retain(|&inode, (_, copy)| {
            let Some(info) = all.as_ref().and_then(|_| info_of(copy)) else {
                all = None;
                return true;
            };
            let mut lines = info.lines().skip_while(|it| !it.starts_with("UserFiles:"));
            let has_table = lines.next().is_some_and(|it| !it.ends_with("\t0"));
            let lines = lines.take_while(|it| it.starts_with(|c| matches!(c, ' ' | '0'..='9')));
            // The kernel calls a draft deleted once a stranger has looked its name up.
            let entry = |line: &str| (inode, line.trim_end_matches("\\040(deleted)").to_owned());
            if let Some(all) = &mut all {
                all.extend(lines.map(entry));
            }
            has_table
        });
        self.is_unreadable = all.is_none();
        self.slots.retain(|it| it.upgrade().inspect(|it| it.compare(all.as_ref())).is_some());
        all
    }

    /// The process has ended, with all its threads. The verdicts must be there before the rings end, and send their releases.
    fn judge(&mut self) {
        // The releases of its plain descriptors may still be on their way. This counts looks, since the mount may be stopped.
        for _ in 0..PATIENCE.div_duration_f32(LOOK_EVERY) as usize {
            if !self.pidfd.was_killed() || self.try_to_judge() {
                break;
            }
            std::thread::sleep(LOOK_EVERY);
        }
        self.copies.clear();
    }

    /// Returns false while a file has a twin, which may have been put in its slot after its close.
    /// The tables are read last, since a process that shares a ring may take a twin out.
    fn try_to_judge(&mut self) -> bool {
        let slots = self.slots.iter().filter_map(Weak::upgrade).filter(|it| !it.is_in_doubt());
        let (twinned, single): (Vec<_>, Vec<_>) = slots.partition(|it| (it.has_twin)());
        self.read();
        for slot in single {
            slot.outlived_killed_process.store(!slot.entries.lock().is_empty(), SeqCst);
        }
        self.slots = twinned.iter().map(Arc::downgrade).collect();
        twinned.is_empty()
    }
}

impl Slot {
    fn compare(&self, all: Option<&HashSet<Entry>>) {
        let mut entries = self.entries.lock();
        match all {
            // It may have been closed by now, so a path that only ends alike may be of another file system.
            Some(all) if entries.is_empty() => {
                entries.extend(self.candidates(all, &self.full_path))
            }
            Some(all) if entries.is_subset(all) => {}
            _ => self.doubt(),
        }
    }

    fn candidates(&self, all: &HashSet<Entry>, path: &str) -> impl Iterator<Item = Entry> {
        all.iter().filter(move |it| it.1.ends_with(path) && !self.namesakes.contains(it)).cloned()
    }

    /// Looks for the file while its first write is waiting. Returns whether it is in a table. This may wait for [`PATIENCE`].
    pub fn confirm(&self) -> bool {
        let Some(all) = self.tables.lock().read() else { return false };
        let mut entries = self.entries.lock();
        entries.extend(self.candidates(&all, &self.path));
        !entries.is_empty()
    }

    /// From now on the file's release counts as a close.
    pub fn doubt(&self) {
        self.may_be_closed.store(true, SeqCst);
    }

    pub fn is_in_doubt(&self) -> bool {
        self.may_be_closed.load(SeqCst)
    }

    /// Whether a signal has ended the process, and the file was in its table then.
    pub fn was_open_at_kill(&self) -> bool {
        self.outlived_killed_process.load(SeqCst) && !self.is_in_doubt()
    }
}

/// The kernel leaves the table out while another thread has the ring locked.
fn info_of(ring: &OwnedFd) -> Option<String> {
    let began = Instant::now();
    loop {
        let info = read_text(&format!("/proc/self/fdinfo/{}", ring.as_raw_fd())).ok()?;
        if info.contains("\nUserFiles:") {
            return Some(info);
        }
        if began.elapsed() > PATIENCE {
            return None;
        }
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn escape(path: &str) -> String {
    let spell = |it| match it {
        ' ' | '\t' | '\n' | '\\' => format!("\\{:03o}", u32::from(it)),
        _ => String::from(it),
    };
    path.chars().map(spell).collect()
}
