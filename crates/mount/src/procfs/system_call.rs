//! Which system call a thread is in, while it waits for this mount.
//!
//! Asking takes the lock that `exec` holds. So this is only for a thread that is walking a path, and
//! cannot be that far into one.

use std::io::IoSliceMut;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use nix::sys::uio::{RemoteIoVec, process_vm_readv};
use tidewater_protocol::Access;

use super::kept::KeptFiles;
use super::readers::ReaderPool;
use super::{Action, Pid, WritingCall};

/// No page is smaller, and no path is longer.
const PAGE_BYTES: usize = 4096;

/// Room for a call's number, its six arguments, and the stack and instruction pointers.
const LINE_BYTES: usize = 256;

/// A thread sends its request just before it falls asleep, and shows its call only once it has.
const MAX_LOOKS: usize = 8;

/// How long to wait for a thread that is kept off its core, and so is slow to fall asleep. A guess.
const SLEEP_PAUSE: Duration = Duration::from_millis(1);
const MAX_SLEEP_PAUSES: usize = 5000;

/// How many threads may read lists of buffers, and how long one is waited for. Guesses.
static MEMORY_READERS: ReaderPool = ReaderPool::new(256);
const MEMORY_TIMEOUT: Duration = Duration::from_secs(5);

/// The threads that read the paths which [`Window::read_call`] has not.
static PATH_READERS: ReaderPool = ReaderPool::new(256);

/// The flag of `pwritev2` that makes a write go to its offset in spite of `O_APPEND`.
const RWF_NOAPPEND: usize = 0x20;

/// The system calls that can rename.
const RENAMING_CALLS: &[libc::c_long] = &[
    #[cfg(target_arch = "x86_64")]
    libc::SYS_rename,
    libc::SYS_renameat,
    libc::SYS_renameat2,
    libc::SYS_io_uring_enter,
];

const OPENING_CALLS: &[libc::c_long] = &[
    #[cfg(target_arch = "x86_64")]
    libc::SYS_open,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_creat,
    libc::SYS_openat,
    libc::SYS_openat2,
    libc::SYS_io_uring_enter,
    // A 32-bit program's open, creat and openat on x86, and its openat on ARM.
    5,
    8,
    295,
    322,
];

/// Shows the system call that one thread is in. That is read once, so a window serves one request.
#[derive(Clone)]
pub struct Window(Arc<View>);

struct View {
    thread: Pid,
    files: Arc<KeptFiles>,
    /// Set once the thread has been found asleep, or to nothing if the mount may not trace it.
    registers: OnceLock<Option<Registers>>,
    /// Set once its memory has been read, or to nothing if that has failed.
    call: OnceLock<Option<Arc<SystemCall>>>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Registers {
    /// Nothing for a worker of an `io_uring`. It shows whichever call its creator was in, and no instruction pointer.
    number: Option<libc::c_long>,
    /// Six, and then the stack and instruction pointers.
    arguments: [usize; 8],
}

impl Registers {
    /// Whether they are those of a rename with `RENAME_NOREPLACE`.
    pub fn keeps_target(&self) -> bool {
        self.number == Some(libc::SYS_renameat2)
            && self.arguments[4] & libc::RENAME_NOREPLACE as usize != 0
    }

    fn parse(line: &str) -> Option<Registers> {
        let mut words = line.split_ascii_whitespace();
        let (number, mut arguments) = (words.next()?.parse().ok(), [0; 8]);
        for argument in &mut arguments {
            *argument = usize::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok()?;
        }
        Some(Registers { number: number.filter(|_| arguments[7] != 0), arguments })
    }
}

/// How a system call keeps hold of a directory, other than by opening it to read.
pub enum Grip {
    None,
    ByChdir,
    ByFchdir,
    /// By a descriptor that is opened with `O_PATH`.
    ByPathOnly,
    /// The mount may not trace the thread, or does not know what the call does.
    Unseen,
}

/// What a system call is, as far as that decides what the kernel may keep of an answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// It shows the attributes of a path's end.
    Stat,
    /// It shows those of an open file.
    Fstat,
    Rename,
    /// Any other that is known to walk a path.
    Other,
    Unknown,
}

/// A system call with its arguments.
#[derive(PartialEq, Eq)]
pub struct SystemCall {
    registers: Registers,
    /// What it does, if it is known to write by a path.
    action: Option<Action>,
    /// The paths that it walks, in the kernel's order.
    pub paths: Vec<Vec<u8>>,
}

impl SystemCall {
    fn read(thread: Pid, registers: Registers) -> Option<SystemCall> {
        let (number, writing) = (registers.number?, writing_action(&registers));
        let action = match writing {
            Some(_) if number == libc::SYS_openat2 => {
                Action::of_open(flags_at(thread, registers.arguments[2])?)
            }
            _ => writing.map(|(action, _)| action),
        };
        let positions = writing.map_or(path_arguments(number), |(_, positions)| positions);
        let path = |&position: &usize| text_at(thread, registers.arguments[position]);
        let paths = positions.iter().map(path).collect::<Option<_>>()?;
        Some(SystemCall { registers, action, paths })
    }

    pub fn if_writing(&self) -> Option<WritingCall> {
        Some(WritingCall { action: self.action?, paths: self.paths.clone() })
    }

    /// Whether it is a rename whose paths end in these names.
    pub fn renames(&self, source: &[u8], target: &[u8]) -> bool {
        self.source_for(target) == Some(source)
    }

    /// Whether its first path ends in `name`, and that is not followed. It could be a descriptor's link in `/proc`.
    pub fn starts_at(&self, name: &[u8]) -> bool {
        let last_name = self.paths.first().and_then(|it| it.rsplit(|&byte| byte == b'/').next());
        last_name == Some(name) && !self.follows_source()
    }

    /// Whether it is an open that the kernel passes on, if its last name is `name` and leads to a file.
    pub fn will_open(&self, name: &[u8]) -> bool {
        let ends_sooner = libc::O_PATH | libc::O_DIRECTORY | libc::O_EXCL;
        open_flags(&self.registers).is_some_and(|it| it & ends_sooner == 0) && self.starts_at(name)
    }

    /// Whether it changes nothing, and cannot come back to a directory that it has gone through.
    pub fn only_descends(&self) -> bool {
        let mut names = self.paths.iter().flat_map(|path| path.split(|&byte| byte == b'/'));
        self.action.is_none() && !names.any(|it| it == b"..")
    }

    /// Whether it is a link with `AT_SYMLINK_FOLLOW`.
    fn follows_source(&self) -> bool {
        self.registers.number == Some(libc::SYS_linkat)
            && self.registers.arguments[4] & libc::AT_SYMLINK_FOLLOW as usize != 0
    }

    /// The last name of its source, if it is a rename whose other path ends in `target`.
    fn source_for(&self, target: &[u8]) -> Option<&[u8]> {
        let mut last_names = self.paths.iter().map(|path| {
            path.rsplit(|&byte| byte == b'/').find(|name| !name.is_empty()).unwrap_or_default()
        });
        last_names.next().filter(|_| last_names.eq([target]))
    }

    /// False if its path goes on to another name after this one. A name that is not in it came from a link.
    pub fn may_end_at(&self, name: &[u8]) -> bool {
        let names = self.paths.iter().flat_map(|path| path.split(|&byte| byte == b'/'));
        let mut names = names.filter(|it| !matches!(*it, b"" | b".")).rev();
        names.position(|it| it == name).is_none_or(|after| after == 0)
    }

    /// Whether it has `RENAME_NOREPLACE`.
    pub fn keeps_target(&self) -> bool {
        self.registers.keeps_target()
    }
}

impl Window {
    pub(super) fn on(thread: Pid, files: Arc<KeptFiles>) -> Option<Window> {
        files.has(thread, "syscall").then_some(())?;
        let (registers, call) = Default::default();
        Some(Window(Arc::new(View { thread, files, registers, call })))
    }

    /// Reads the call with its paths. This blocks for as long as the thread's memory does.
    pub fn read_call(&self) -> Option<Arc<SystemCall>> {
        let call = SystemCall::read(self.0.thread, self.registers()?).map(Arc::new);
        self.0.call.get_or_init(|| call).clone()
    }

    /// Nothing if the mount may not trace the thread, if that is not asleep yet, or if its memory takes longer than `timeout`.
    pub async fn call_within(&self, timeout: Duration) -> Option<Arc<SystemCall>> {
        if let Some(call) = self.0.call.get() {
            return call.clone();
        }
        let window = self.registers().map(|_| self.clone())?;
        Box::pin(PATH_READERS.read(timeout, move || window.read_call())).await
    }

    /// Whether the thread may be in a call which writes by a path. This reads none of its memory.
    pub async fn may_be_writing(&self) -> bool {
        self.once_asleep().await.is_some_and(|registers| writing_action(&registers).is_some())
    }

    /// Whether the thread is seen to be in a call that changes nothing by its paths.
    pub async fn is_only_reading(&self) -> bool {
        let Some(registers) = self.once_asleep().await else { return false };
        let is_known = registers
            .number
            .is_some_and(|it| ![libc::SYS_bind, libc::SYS_io_uring_enter].contains(&it));
        // The flags of `openat2` are in memory.
        let reads = matches!(self.0.call.get(), Some(Some(call)) if call.action.is_none());
        is_known && (reads || writing_action(&registers).is_none())
    }

    /// False only if the thread is seen to wait in some other system call.
    pub fn may_be_renaming(&self) -> bool {
        self.may_be_in(RENAMING_CALLS)
    }

    /// Like [`Window::may_be_renaming`].
    pub fn may_be_opening(&self) -> bool {
        self.may_be_in(OPENING_CALLS)
    }

    /// Whether the thread is seen to wait in `lseek`.
    pub fn is_seeking(&self) -> bool {
        self.registers().and_then(|it| it.number) == Some(libc::SYS_lseek)
    }

    /// How many bytes the thread has asked to write, if it is seen to be writing, and whether from one buffer.
    pub async fn write_len(&self) -> Option<(u64, bool)> {
        let registers = self.once_asleep().await?;
        let (base, count) = (registers.arguments[1], registers.arguments[2]);
        match registers.number? {
            libc::SYS_write | libc::SYS_pwrite64 => Some((count as u64, true)),
            libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2 => {
                let thread = self.0.thread;
                let read = move || total_len(thread, base, count);
                Some((MEMORY_READERS.read(MEMORY_TIMEOUT, read).await?, count == 1))
            }
            _ => None,
        }
    }

    fn may_be_in(&self, calls: &[libc::c_long]) -> bool {
        self.registers().and_then(|it| it.number).is_none_or(|call| calls.contains(&call))
    }

    /// Whether the thread's call may watch what its path leads to, or keep hold of it unchecked. False if
    /// the mount may not trace the thread. Root's mount may trace any that it can see.
    pub async fn may_lead_to_a_watch(&self) -> bool {
        self.once_asleep().await.is_some_and(|registers| !keeps_nothing_unchecked(&registers))
    }

    /// How the thread's call keeps hold of a directory.
    pub async fn grip(&self) -> Grip {
        let registers = self.once_asleep().await.unwrap_or_default();
        match registers.number {
            Some(libc::SYS_chdir | libc::SYS_chroot) => Grip::ByChdir,
            Some(libc::SYS_fchdir) => Grip::ByFchdir,
            _ if open_flags(&registers).is_some_and(|it| it & libc::O_PATH != 0) => {
                Grip::ByPathOnly
            }
            _ if keeps_nothing_unchecked(&registers) => Grip::None,
            _ => Grip::Unseen,
        }
    }

    pub async fn purpose(&self) -> Purpose {
        use libc::*;
        let registers = self.once_asleep().await.unwrap_or_default();
        let by_flags = |position: usize| match registers.arguments[position] as i32 & AT_EMPTY_PATH
        {
            0 => Purpose::Stat,
            _ => Purpose::Fstat,
        };
        #[allow(non_upper_case_globals)]
        match registers.number {
            Some(SYS_fstat) => Purpose::Fstat,
            Some(SYS_newfstatat) => by_flags(3),
            Some(SYS_statx) => by_flags(2),
            #[cfg(target_arch = "x86_64")]
            Some(SYS_stat | SYS_lstat) => Purpose::Stat,
            Some(SYS_io_uring_enter) | None => Purpose::Unknown,
            Some(call) if RENAMING_CALLS.contains(&call) => Purpose::Rename,
            Some(_) if keeps_nothing_unchecked(&registers) => Purpose::Other,
            Some(_) => Purpose::Unknown,
        }
    }

    /// The flags that the thread is seen to open with. The kernel passes on only some.
    pub async fn open_flags(&self) -> Option<i32> {
        open_flags(&self.once_asleep().await?)
    }

    /// Whether the thread is seen to write with `RWF_NOAPPEND`.
    pub async fn overrides_append(&self) -> bool {
        let registers = self.once_asleep().await.unwrap_or_default();
        registers.number == Some(libc::SYS_pwritev2) && registers.arguments[5] & RWF_NOAPPEND != 0
    }

    /// Nothing if the mount may not trace the thread, and no registers if it does not fall asleep.
    pub async fn once_asleep(&self) -> Option<Registers> {
        for _ in 0..MAX_SLEEP_PAUSES {
            self.registers();
            if let Some(registers) = self.0.registers.get() {
                return *registers;
            }
            Box::pin(tokio::time::sleep(SLEEP_PAUSE)).await;
        }
        Some(Registers::default())
    }

    /// The permissions that the thread's call needs of a pipe or socket that its path leads to, if that can be told.
    pub async fn rights_for_special(&self) -> Option<u16> {
        rights_for_special(&self.once_asleep().await?)
    }

    fn registers(&self) -> Option<Registers> {
        let (View { thread, files, registers, .. }, mut line) = (&*self.0, [0; LINE_BYTES]);
        for _ in (0..MAX_LOOKS).take_while(|_| registers.get().is_none()) {
            let len = files.read(*thread, "syscall", &mut line).ok();
            match len.and_then(|len| str::from_utf8(&line[..len]).ok()) {
                Some("running\n") => std::thread::yield_now(),
                line => _ = registers.set(line.map(|it| Registers::parse(it).unwrap_or_default())),
            }
        }
        *registers.get()?
    }
}

/// The flags of the `open_how` at `address`.
fn flags_at(thread: Pid, address: usize) -> Option<i32> {
    let (mut flags, thread) = ([0; 8], nix::unistd::Pid::from_raw(thread.cast_signed()));
    let remote = RemoteIoVec { base: address, len: flags.len() };
    process_vm_readv(thread, &mut [IoSliceMut::new(&mut flags)], &[remote]).ok()?;
    Some(u64::from_ne_bytes(flags) as i32)
}

/// Touches only the pages that the kernel has just read the same text from.
fn text_at(thread: Pid, address: usize) -> Option<Vec<u8>> {
    let (mut text, mut page) = (Vec::new(), [0; PAGE_BYTES]);
    let thread = nix::unistd::Pid::from_raw(thread.cast_signed());
    while text.len() < PAGE_BYTES {
        let base = address.checked_add(text.len())?;
        let rest = &mut page[base % PAGE_BYTES..];
        let remote = RemoteIoVec { base, len: rest.len() };
        process_vm_readv(thread, &mut [IoSliceMut::new(rest)], &[remote]).ok()?;
        let end = rest.iter().position(|&byte| byte == 0);
        text.extend_from_slice(&rest[..end.unwrap_or(rest.len())]);
        if end.is_some() {
            return Some(text);
        }
    }
    None
}

/// The sum of the lengths in a thread's list of buffers. This blocks for as long as its memory does.
fn total_len(thread: Pid, base: usize, count: usize) -> Option<u64> {
    let mut list = vec![0; count.min(libc::UIO_MAXIOV as usize) * 16];
    let remote = RemoteIoVec { base, len: list.len() };
    let thread = nix::unistd::Pid::from_raw(thread.cast_signed());
    process_vm_readv(thread, &mut [IoSliceMut::new(&mut list)], &[remote]).ok()?;
    let lens = list.as_chunks().0.iter().skip(1).step_by(2);
    Some(lens.map(|&len| u64::from_ne_bytes(len)).fold(0, u64::saturating_add))
}

/// Which of a call's arguments are paths to walk. Calls that are left out only lose time.
fn path_arguments(call: libc::c_long) -> &'static [usize] {
    use libc::*;
    #[allow(non_upper_case_globals)]
    match call {
        SYS_openat | SYS_openat2 | SYS_newfstatat | SYS_statx | SYS_readlinkat => &[1],
        SYS_faccessat | SYS_faccessat2 | SYS_mkdirat | SYS_unlinkat => &[1],
        SYS_fchmodat | SYS_fchownat | SYS_utimensat => &[1],
        SYS_chdir | SYS_getxattr | SYS_lgetxattr | SYS_listxattr | SYS_llistxattr => &[0],
        SYS_renameat | SYS_renameat2 => &[1, 3],
        #[cfg(target_arch = "x86_64")]
        SYS_open | SYS_creat | SYS_stat | SYS_lstat | SYS_readlink | SYS_access => &[0],
        #[cfg(target_arch = "x86_64")]
        SYS_mkdir | SYS_rmdir | SYS_unlink | SYS_chmod | SYS_chown | SYS_lchown => &[0],
        #[cfg(target_arch = "x86_64")]
        SYS_rename => &[0, 1],
        _ => &[],
    }
}

/// What a call that writes by a path does, and which of its arguments are paths to walk.
fn writing_action(registers: &Registers) -> Option<(Action, &'static [usize])> {
    use libc::*;
    // A 32-bit program's calls have other numbers.
    if registers.arguments[6..].iter().all(|&pointer| pointer <= u32::MAX as usize) {
        return None;
    }
    let has = |position: usize, flag| registers.arguments[position] as i32 & flag != 0;
    let rename = |keeps_target| Action::Rename { keeps_target };
    #[allow(non_upper_case_globals)]
    Some(match registers.number? {
        SYS_openat => (Action::of_open(open_flags(registers)?)?, &[1]),
        // Its flags are in memory.
        SYS_openat2 => (Action::Open(O_RDWR), &[1]),
        SYS_mkdirat | SYS_mknodat => (Action::Make, &[1]),
        SYS_symlinkat => (Action::Make, &[2]),
        SYS_unlinkat if has(2, AT_REMOVEDIR) => (Action::RemoveDir, &[1]),
        SYS_unlinkat => (Action::Unlink, &[1]),
        SYS_renameat => (rename(false), &[1, 3]),
        SYS_renameat2 => (rename(has(4, RENAME_NOREPLACE as i32)), &[1, 3]),
        SYS_linkat => (Action::Link, &[1, 3]),
        SYS_truncate => (Action::Truncate, &[0]),
        SYS_fchmodat | SYS_fchownat | SYS_utimensat => (Action::Change, &[1]),
        SYS_setxattr | SYS_lsetxattr | SYS_removexattr | SYS_lremovexattr => (Action::Change, &[0]),
        #[cfg(target_arch = "x86_64")]
        call => match call {
            SYS_open => (Action::of_open(open_flags(registers)?)?, &[0]),
            SYS_creat => (Action::Open(O_WRONLY | O_CREAT | O_TRUNC), &[0]),
            SYS_mkdir | SYS_mknod => (Action::Make, &[0]),
            SYS_symlink => (Action::Make, &[1]),
            SYS_rmdir => (Action::RemoveDir, &[0]),
            SYS_unlink => (Action::Unlink, &[0]),
            SYS_rename => (rename(false), &[0, 1]),
            SYS_link => (Action::Link, &[0, 1]),
            SYS_chmod | SYS_chown | SYS_lchown | SYS_utime | SYS_utimes => (Action::Change, &[0]),
            SYS_fchmodat2 | SYS_futimesat => (Action::Change, &[1]),
            _ => return None,
        },
        #[cfg(not(target_arch = "x86_64"))]
        _ => return None,
    })
}

fn open_flags(registers: &Registers) -> Option<i32> {
    match registers.number? {
        libc::SYS_openat => Some(registers.arguments[2] as i32),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_open => Some(registers.arguments[1] as i32),
        _ => None,
    }
}

/// A call that is left out is refused a directory that its user can neither read nor search.
fn keeps_nothing_unchecked(registers: &Registers) -> bool {
    use libc::*;
    let is_checked = |flags: usize| registers.arguments[flags] & O_PATH as usize == 0;
    #[allow(non_upper_case_globals)]
    match registers.number {
        Some(SYS_openat) => is_checked(2),
        #[cfg(target_arch = "x86_64")]
        Some(SYS_open) => is_checked(1),
        // Its flags are in memory, where another thread could change them.
        Some(SYS_openat2) | None => false,
        Some(SYS_execve | SYS_statfs | SYS_truncate) => true,
        Some(SYS_mknodat | SYS_symlinkat | SYS_linkat) => true,
        #[cfg(target_arch = "x86_64")]
        Some(SYS_mknod | SYS_symlink | SYS_link | SYS_fchmodat2) => true,
        Some(call) => !path_arguments(call).is_empty(),
    }
}

fn rights_for_special(registers: &Registers) -> Option<u16> {
    use libc::*;
    let of_open = |position: usize| {
        let flags = registers.arguments[position] as c_int;
        let is_exclusive = flags & (O_CREAT | O_EXCL) == O_CREAT | O_EXCL;
        let truncating = if flags & O_TRUNC == 0 { 0 } else { Access::WRITE };
        Some(match flags & O_ACCMODE {
            _ if is_exclusive || flags & (O_PATH | O_DIRECTORY) != 0 => 0,
            O_RDONLY => Access::READ | truncating,
            O_WRONLY => Access::WRITE,
            _ => Access::READ | Access::WRITE,
        })
    };
    #[allow(non_upper_case_globals)]
    match registers.number? {
        SYS_openat => of_open(2),
        #[cfg(target_arch = "x86_64")]
        SYS_open => of_open(1),
        #[cfg(target_arch = "x86_64")]
        SYS_creat => Some(Access::WRITE),
        SYS_connect | SYS_sendto | SYS_sendmsg | SYS_sendmmsg => Some(Access::WRITE),
        SYS_bind | SYS_inotify_add_watch => Some(0),
        _ => keeps_nothing_unchecked(registers).then_some(0),
    }
}

#[test]
fn a_call_is_taken_for_a_write_only_if_it_is_known_to_be_one() {
    let writes = |call: libc::c_long, pointers: &str| {
        let line = format!("{call} 0x0 0x0 0x0 0x0 0x0 0x0 {pointers}\n");
        writing_action(&Registers::parse(&line).unwrap()).is_some()
    };
    let (wide, narrow, ring_worker) =
        ("0x7ffc00000000 0x401000", "0xffd00000 0xf7f00000", "0x0 0x0");
    assert!(writes(libc::SYS_unlinkat, wide));
    assert!(!writes(libc::SYS_unlinkat, narrow) && !writes(libc::SYS_unlinkat, ring_worker));
    for call in [libc::SYS_statx, libc::SYS_openat, libc::SYS_io_uring_enter] {
        assert!(!writes(call, wide));
    }
}

#[test]
fn a_waiting_thread_shows_its_path_though_that_spans_pages() {
    let directory = tempfile::tempdir().unwrap();
    let pipe = format!("{}{}/pipe", directory.path().display(), "/.".repeat(1900));
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
    let (tell, told) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            tell.send(nix::unistd::gettid().as_raw().cast_unsigned()).unwrap();
            std::fs::File::open(&pipe).unwrap();
        });
        let (thread, files) = (told.recv().unwrap(), Arc::<KeptFiles>::default());
        let call = || Window::on(thread, files.clone()).unwrap().read_call();
        let paths = || call().map(|call| call.paths.clone()).filter(|paths| !paths.is_empty());
        let seen = std::iter::repeat_with(paths).take(10_000_000).flatten().next();
        std::fs::File::create(&pipe).unwrap();
        assert_eq!(seen, Some(vec![pipe.clone().into_bytes()]));
    });
}
