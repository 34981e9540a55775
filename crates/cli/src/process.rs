//! What it takes to be a process: logging, limits, threads and signals.

use std::ffi::c_long;
use std::io::{self, IsTerminal};
use std::num::NonZeroUsize;
use std::os::fd::RawFd;
use std::time::Duration;

use anyhow::Result;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

use crate::exit::Exit;

/// How long tasks get to clean up after the command has ended.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

/// How long memory stays with the process once it is free. mimalloc gives it back after a second. Under
/// load it soon needs it again, and then a thread stands still while the kernel clears a huge page.
const PURGE_DELAY_MS: c_long = 30_000;
const SPARING_PURGE_DELAY_MS: c_long = 100;

/// Each thread costs a short command 0.2 ms, and a large file moves no faster with more (journal/the-byte-path.md).
const MAX_COMMAND_THREADS: NonZeroUsize = NonZeroUsize::new(8).unwrap();

/// Room for as many connections as a server admits. It takes 256 KiB.
const DESCRIPTORS_AHEAD: u64 = 1 << 15;

/// Sets up logging and limits. A server says what it does, and a client only what goes wrong.
pub fn prepare(is_server: bool) {
    let own_level = if is_server { LevelFilter::INFO } else { LevelFilter::WARN };
    let usual = Targets::new().with_default(LevelFilter::WARN).with_target("tidewater", own_level);
    // It warns of each optional request that the mount leaves to the kernel.
    let usual = usual.with_target("fuser", LevelFilter::ERROR);
    // It logs each refusal of a request as an error, "no such key" included.
    let usual = usual.with_target("s3s", LevelFilter::OFF);
    let wanted = std::env::var("TIDEWATER_LOG").ok().and_then(|filter| filter.parse().ok());
    let format = tracing_subscriber::fmt::layer().with_writer(io::stderr);
    // A log that cannot be written, as on a full disk, must not stop the process.
    let format = format.with_ansi(io::stderr().is_terminal()).log_internal_errors(false);
    let format = match std::env::var("TIDEWATER_LOG_FORMAT").as_deref() {
        Ok("json") => format.json().flatten_event(true).boxed(),
        _ => format.boxed(),
    };
    tracing_subscriber::registry().with(format).with(wanted.unwrap_or(usual)).init();

    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::info!(%error, "cannot raise the limit on open files");
    }

    // Once a process has threads, growing its table of descriptors holds up all who open one for an RCU grace period.
    let last = maximum.unwrap_or(u64::MAX).min(DESCRIPTORS_AHEAD) - 1;
    _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), last as RawFd);

    keep_freed_memory(PURGE_DELAY_MS);

    abort_on_panic();
}

#[cfg(panic = "abort")]
compile_error!("a panic in a request to the S3 gateway must unwind");

/// A broken invariant stops the whole process, before anything unwinds. It must not merely end one task.
fn abort_on_panic() {
    let print = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print(panic);
        if !tidewater_s3::is_in_request() {
            std::process::abort();
        }
    }));
}

/// Gives up a little speed to hold no more memory than is in use. It must come before any thread.
pub fn spare_memory() {
    keep_freed_memory(SPARING_PURGE_DELAY_MS);
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::info!(%error, "cannot turn huge pages off");
    }
}

#[allow(unsafe_code, reason = "the allocator has no safe way to set an option")]
fn keep_freed_memory(delay_ms: c_long) {
    const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
    // SAFETY: it stores a number in a table, and no other thread has been started.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY, delay_ms) }
}

/// Runs a command with a thread for each core, up to [`MAX_COMMAND_THREADS`], unless tokio's own variable says how many.
pub fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    let threads = std::thread::available_parallelism().ok().map(|it| it.min(MAX_COMMAND_THREADS));
    let is_chosen = std::env::var_os("TOKIO_WORKER_THREADS").is_some();
    block_on_threads(threads.filter(|_| !is_chosen), command)
}

/// Runs a command that may keep a whole machine busy.
pub fn block_on_all_cores(command: impl Future<Output = Result<()>>) -> Result<()> {
    block_on_threads(None, command)
}

/// Runs a command with that many threads, or else one for each core.
pub fn block_on_threads(
    threads: Option<NonZeroUsize>,
    command: impl Future<Output = Result<()>>,
) -> Result<()> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if let Some(threads) = threads {
        builder.worker_threads(threads.get());
    }
    let runtime = builder.enable_all().build()?;
    let result = runtime.block_on(command);
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    result
}

/// From now on SIGTERM and Ctrl-C do not end the process, but complete the returned future.
pub fn stop_signal() -> io::Result<impl Future<Output = Exit>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => Exit::by(Signal::TERM, "terminated"),
            _ = interrupt.recv() => Exit::by(Signal::INT, "interrupted"),
        }
    })
}

/// From now on SIGHUP, which comes when a terminal or a session ends, is only logged.
pub fn outlive_hangups() -> io::Result<()> {
    let mut hangups = signal(SignalKind::hangup())?;
    tokio::spawn(async move {
        while hangups.recv().await.is_some() {
            tracing::warn!("ignored a SIGHUP; SIGTERM ends this process");
        }
    });
    Ok(())
}

/// Tells systemd, if a reload has started this process, that it stands for the service from now on.
pub fn notify_main() {
    if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::MainPid(std::process::id())]) {
        tracing::warn!(%error, "cannot tell systemd that this is the main process");
    }
}

/// Tells systemd, if that started this process, that what depends on it may start.
pub fn notify_ready() {
    if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::Ready]) {
        tracing::warn!(%error, "cannot tell systemd that this is ready");
    }
}

#[test]
fn a_panic_ends_the_process_unless_it_is_in_a_request_to_the_gateway() {
    use std::os::unix::process::ExitStatusExt;
    if std::env::var_os("IS_PANICKING_CHILD").is_some() {
        setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
        abort_on_panic();
        _ = block_on(async {
            tidewater_s3::contained(async { panic!("in a request") }).await;
            _ = tokio::spawn(async { panic!("in another task") }).await;
            Ok(())
        });
        return;
    }
    let mut child = std::process::Command::new(std::env::current_exe().unwrap());
    child.args(["--nocapture", "a_panic_ends_the_process"]).env("IS_PANICKING_CHILD", "1");
    let ended = child.output().unwrap();
    assert!(String::from_utf8_lossy(&ended.stderr).contains("in another task"));
    assert_eq!(ended.status.signal(), Some(Signal::ABORT.as_raw()));
}
