//! Which system call a thread is in, while it waits for this mount.
//!
//! Asking takes the lock that `exec` holds. So this is only for a thread that is walking a path, and
//! cannot be that far into one.

use std::fs::File;
use std::io::IoSliceMut;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use nix::sys::uio::{RemoteIoVec, process_vm_readv};
use tidewater_protocol::Access;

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
const MEMORY_PATIENCE: Duration = Duration::from_secs(5);

/// The same for paths, whose directory the kernel may have locked meanwhile.
static PATH_READERS: ReaderPool = ReaderPool::new(256);
const PATH_PATIENCE: Duration = Duration::from_millis(250);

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

/// Shows what one thread is doing, as often as it is asked.
pub struct Window {
    thread: Pid,
    file: File,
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

/// A system call with its arguments.
#[derive(PartialEq, Eq)]
pub struct SystemCall {
    registers: String,
    /// The paths that it walks, in the kernel's order.
    pub paths: Vec<Vec<u8>>,
}

impl SystemCall {
    fn read(thread: Pid, registers: String) -> Option<SystemCall> {
        let path = |&position: &usize| text_at(thread, argument(&registers, position)?);
        let paths = path_arguments(number(&registers)?).iter().map(path).collect::<Option<_>>()?;
        Some(SystemCall { registers, paths })
    }

    /// Whether it is a rename whose paths end in these names.
    pub fn renames(&self, source: &[u8], target: &[u8]) -> bool {
        let last_names = self.paths.iter().map(|path| {
            path.rsplit(|&byte| byte == b'/').find(|name| !name.is_empty()).unwrap_or_default()
        });
        last_names.eq([source, target])
    }

    /// False if its path goes on to another name after this one. A name that is not in it came from a link.
    pub fn may_end_at(&self, name: &[u8]) -> bool {
        let names = self.paths.iter().flat_map(|path| path.split(|&byte| byte == b'/'));
        let mut names = names.filter(|it| !matches!(*it, b"" | b".")).rev();
        names.position(|it| it == name).is_none_or(|after| after == 0)
    }

    /// Whether it has `RENAME_NOREPLACE`.
    pub fn keeps_target(&self) -> bool {
        number(&self.registers) == Some(libc::SYS_renameat2)
            && argument(&self.registers, 4)
                .is_some_and(|it| it & libc::RENAME_NOREPLACE as usize != 0)
    }
}

impl Window {
    pub(super) fn on(thread: Pid) -> Option<Window> {
        Some(Window { thread, file: File::open(format!("/proc/{thread}/syscall")).ok()? })
    }

    /// Nothing if the mount may not trace the thread. This can block, if the thread's memory does.
    pub fn call(&self) -> Option<SystemCall> {
        SystemCall::read(self.thread, self.registers()?)
    }

    /// Like [`Window::call`], but it gives up on memory that is slow.
    pub async fn call_in_time(&self) -> Option<SystemCall> {
        let (thread, registers) = (self.thread, self.registers()?);
        PATH_READERS.read(PATH_PATIENCE, move || SystemCall::read(thread, registers)).await
    }

    /// The call that has these `registers`, if it writes by a path. Like [`Window::call`], this can block.
    pub fn writing_call(&self, registers: &str) -> Option<WritingCall> {
        let (action, positions) = writing_action(registers)?;
        let action = match number(registers)? {
            libc::SYS_openat2 => Action::of_open(flags_at(self.thread, argument(registers, 2)?)?)?,
            _ => action,
        };
        let path = |&position: &usize| text_at(self.thread, argument(registers, position)?);
        Some(WritingCall { action, paths: positions.iter().map(path).collect::<Option<_>>()? })
    }

    /// Like [`Window::writing_call`], but it gives up on memory that takes longer than `patience`.
    pub async fn writing_call_within(
        self,
        patience: Duration,
        registers: String,
    ) -> Option<WritingCall> {
        PATH_READERS.read(patience, move || self.writing_call(&registers)).await
    }

    /// The registers of a thread that may be in a call which writes by a path. This reads none of its memory.
    pub async fn if_writing(&self) -> Option<String> {
        self.once_asleep().await.filter(|registers| may_write(registers))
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
        self.registers().and_then(|it| number(&it)) == Some(libc::SYS_lseek)
    }

    /// How many bytes the thread has asked to write, if it is seen to be writing, and whether from one buffer.
    pub async fn write_len(&self) -> Option<(u64, bool)> {
        let registers = self.once_asleep().await?;
        let (base, count) = (argument(&registers, 1)?, argument(&registers, 2)?);
        match number(&registers)? {
            libc::SYS_write | libc::SYS_pwrite64 => Some((count as u64, true)),
            libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2 => {
                let thread = self.thread;
                let read = move || total_len(thread, base, count);
                Some((MEMORY_READERS.read(MEMORY_PATIENCE, read).await?, count == 1))
            }
            _ => None,
        }
    }

    fn may_be_in(&self, calls: &[libc::c_long]) -> bool {
        self.registers().and_then(|it| number(&it)).is_none_or(|call| calls.contains(&call))
    }

    /// Whether the thread's call may watch what its path leads to, or keep hold of it unchecked. False if
    /// the mount may not trace the thread. Root's mount may trace any that it can see.
    pub async fn may_lead_to_a_watch(&self) -> bool {
        self.once_asleep().await.is_some_and(|registers| !keeps_nothing_unchecked(&registers))
    }

    /// How the thread's call keeps hold of a directory.
    pub async fn grip(&self) -> Grip {
        let registers = self.once_asleep().await.unwrap_or_default();
        match number(&registers) {
            Some(libc::SYS_chdir | libc::SYS_chroot) => Grip::ByChdir,
            Some(libc::SYS_fchdir) => Grip::ByFchdir,
            _ if open_flags(&registers).is_some_and(|it| it & libc::O_PATH != 0) => {
                Grip::ByPathOnly
            }
            _ if keeps_nothing_unchecked(&registers) => Grip::None,
            _ => Grip::Unseen,
        }
    }

    /// The flags that the thread is seen to open with. The kernel passes on only some.
    pub async fn open_flags(&self) -> Option<i32> {
        open_flags(&self.once_asleep().await?)
    }

    /// Whether the thread is seen to write with `RWF_NOAPPEND`.
    pub async fn overrides_append(&self) -> bool {
        let registers = self.once_asleep().await.unwrap_or_default();
        number(&registers) == Some(libc::SYS_pwritev2)
            && argument(&registers, 5).is_some_and(|flags| flags & RWF_NOAPPEND != 0)
    }

    /// Nothing if the mount may not trace the thread, and no registers if it does not fall asleep.
    pub async fn once_asleep(&self) -> Option<String> {
        for _ in 0..MAX_SLEEP_PAUSES {
            if let Some(registers) = self.registers() {
                return Some(registers);
            }
            self.file.read_at(&mut [0], 0).ok()?;
            tokio::time::sleep(SLEEP_PAUSE).await;
        }
        Some(String::new())
    }

    /// The permissions that the thread's call needs of a pipe or socket that its path leads to, if that can be told.
    pub async fn rights_for_special(&self) -> Option<u16> {
        rights_for_special(&self.once_asleep().await?)
    }

    fn registers(&self) -> Option<String> {
        let mut line = [0; LINE_BYTES];
        for _ in 0..MAX_LOOKS {
            let len = self.file.read_at(&mut line, 0).ok()?;
            if !line.starts_with(b"running") {
                return str::from_utf8(&line[..len]).ok().map(str::to_owned);
            }
            std::thread::yield_now();
        }
        None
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

fn may_write(registers: &str) -> bool {
    // A 32-bit program's calls have other numbers. The stack and instruction pointers follow the arguments.
    let is_wide = |position| argument(registers, position).is_some_and(|it| it > u32::MAX as usize);
    (is_wide(6) || is_wide(7)) && writing_action(registers).is_some()
}

/// What a call that writes by a path does, and which of its arguments are paths to walk.
fn writing_action(registers: &str) -> Option<(Action, &'static [usize])> {
    use libc::*;
    let has =
        |position, flag| argument(registers, position).is_some_and(|it| it as i32 & flag != 0);
    let rename = |keeps_target| Action::Rename { keeps_target };
    #[allow(non_upper_case_globals)]
    Some(match number(registers)? {
        SYS_openat => (Action::of_open(open_flags(registers)?)?, &[1]),
        // Its flags are in memory.
        SYS_openat2 => (Action::Open(O_RDWR), &[1]),
        SYS_mkdirat | SYS_mknodat => (Action::Make, &[1]),
        SYS_symlinkat => (Action::Make, &[2]),
        SYS_unlinkat if has(2, AT_REMOVEDIR) => (Action::RemoveDir, &[1]),
        SYS_unlinkat => (Action::Unlink, &[1]),
        SYS_renameat => (rename(false), &[1, 3]),
        SYS_renameat2 => (rename(has(4, RENAME_NOREPLACE as i32)), &[1, 3]),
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
            SYS_chmod | SYS_chown | SYS_lchown | SYS_utime | SYS_utimes => (Action::Change, &[0]),
            SYS_fchmodat2 | SYS_futimesat => (Action::Change, &[1]),
            _ => return None,
        },
        #[cfg(not(target_arch = "x86_64"))]
        _ => return None,
    })
}

/// Nothing for a worker of an `io_uring`. It shows whichever call its creator was in, and no instruction pointer.
fn number(registers: &str) -> Option<libc::c_long> {
    registers.split(' ').next()?.parse().ok().filter(|_| !registers.trim_end().ends_with(" 0x0"))
}

fn argument(registers: &str, position: usize) -> Option<usize> {
    let word = registers.split_ascii_whitespace().nth(1 + position)?;
    usize::from_str_radix(word.strip_prefix("0x")?, 16).ok()
}

fn open_flags(registers: &str) -> Option<i32> {
    let flags = match number(registers)? {
        libc::SYS_openat => argument(registers, 2),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_open => argument(registers, 1),
        _ => None,
    };
    flags.map(|it| it as i32)
}

/// A call that is left out is refused a directory that its user can neither read nor search.
fn keeps_nothing_unchecked(registers: &str) -> bool {
    use libc::*;
    let is_checked = |flags| argument(registers, flags).is_some_and(|it| it & O_PATH as usize == 0);
    #[allow(non_upper_case_globals)]
    match number(registers) {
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

fn rights_for_special(registers: &str) -> Option<u16> {
    use libc::*;
    let of_open = |position| {
        let flags = argument(registers, position)? as c_int;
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
    match number(registers)? {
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
        may_write(&format!("{call} 0x0 0x0 0x0 0x0 0x0 0x0 {pointers}\n"))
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
            File::open(&pipe).unwrap();
        });
        let window = Window::on(told.recv().unwrap()).unwrap();
        let paths = || window.call().map(|call| call.paths).filter(|paths| !paths.is_empty());
        let seen = std::iter::repeat_with(paths).take(10_000_000).flatten().next();
        File::create(&pipe).unwrap();
        assert_eq!(seen, Some(vec![pipe.clone().into_bytes()]));
    });
}
