//! Linux reports a failed sync only once, and one of fjall's workers may be the one that hears of it.
//!
//! This program has its own `fsync` and `fdatasync`, so it must have no other test.

#![allow(unsafe_code, reason = "it stands in for two functions of libc")]

use std::ffi::c_int;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use tidewater_kv::{CorruptionGuard, DiskStore, Store};

/// How far the race has come.
#[derive(Clone, Copy)]
enum Stage {
    Armed = 1,
    /// The worker's sync has failed, and it has let go of the journal but not yet made that known.
    WorkerFailed,
    StoreSyncing,
    WorkerEnded,
}

static STAGE: AtomicU8 = AtomicU8::new(0);

impl Stage {
    fn is_now(self) -> bool {
        STAGE.load(SeqCst) == self as u8
    }

    fn begin(self) {
        STAGE.store(self as u8, SeqCst);
    }

    fn wait(self) {
        while !self.is_now() {
            thread::sleep(Duration::from_millis(1));
        }
    }
}

#[unsafe(no_mangle)]
extern "C" fn fsync(_: c_int) -> c_int {
    if thread::current().name() != Some("fjall:worker") || !Stage::Armed.is_now() {
        return 0;
    }
    // SAFETY: the pointer is to this thread's `errno`.
    unsafe { *libc::__errno_location() = libc::EIO };
    -1
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(_: c_int) -> c_int {
    if Stage::WorkerFailed.is_now() {
        Stage::StoreSyncing.begin();
        Stage::WorkerEnded.wait();
    }
    0
}

/// Holds the worker up where it logs its failure.
struct Logger;

/// Is dropped when the worker's thread ends.
struct Farewell;

impl Drop for Farewell {
    fn drop(&mut self) {
        Stage::WorkerEnded.begin();
    }
}

impl log::Log for Logger {
    fn enabled(&self, _: &log::Metadata) -> bool {
        true
    }

    fn log(&self, record: &log::Record) {
        thread_local!(static FAREWELL: Farewell = const { Farewell });
        if record.args().to_string().contains("crashed") {
            FAREWELL.with(|_| Stage::WorkerFailed.begin());
            Stage::StoreSyncing.wait();
        }
    }

    fn flush(&self) {}
}

#[test]
fn a_sync_fails_if_a_workers_has_failed_just_before_it() {
    log::set_logger(&Logger).unwrap();
    log::set_max_level(log::LevelFilter::Error);
    let directory = tempfile::tempdir().unwrap();
    let store =
        DiskStore::open(CorruptionGuard::new(directory.path().join("store")), 1 << 20).unwrap();
    let write = || store.write(vec![("key".into(), Some("value".into()))], true);
    write().unwrap();
    Stage::Armed.begin();
    thread::scope(|scope| {
        scope.spawn(|| store.settle());
        Stage::WorkerFailed.wait();
        let error = write().unwrap_err().to_string();
        assert!(error.contains("though the disk has room"), "an EIO is no full disk: {error}");
    });
    assert!(directory.path().join("store.suspect").exists(), "the next start reads every file");
}
