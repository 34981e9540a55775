//! A child process that aborts the kernel's connection if the mount is killed.
//!
//! The kernel does that by itself once the mount's last thread has ended. But a thread that has it drop or store
//! a page waits, unkillably, for any read of that page, and only the end of the connection would end that read.
//! Where `fusectl` is out of reach the child cannot abort anything, and fails the reads itself: see [`stand_in`].

mod stand_in;

use std::fs::File;
use std::io;
use std::os::fd::BorrowedFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, mpsc};

use rustix::process::{Signal, set_parent_process_death_signal};
pub use stand_in::LastRead;

use crate::fusectl;

/// The child ends, and aborts nothing, when this is dropped.
pub struct Guard {
    _stop: mpsc::Sender<()>,
}

impl Guard {
    /// Guards the mount of `device`, which is `major:minor`.
    pub fn start(
        device: &str,
        connection: BorrowedFd,
        last_read: Arc<LastRead>,
    ) -> io::Result<Guard> {
        let (abort, connection) =
            (fusectl::open(device, "abort"), connection.try_clone_to_owned()?);
        let spawn = move || abort.map_or_else(|_| stand_in::spawn(connection, &last_read), spawn);
        let (_stop, stopped) = mpsc::channel();
        // The child learns it when the thread that started it ends, even if other threads cannot.
        std::thread::Builder::new().name("guard".into()).spawn(move || match spawn() {
            Ok(mut child) => {
                _ = stopped.recv();
                _ = child.kill();
                _ = child.wait();
            }
            Err(error) => tracing::debug!(%error, "the mount has no guard"),
        })?;
        Ok(Guard { _stop })
    }
}

/// Anybody may send the signal, so it looks whether the thread is gone. `$1` is a link that the thread loses before
/// the kernel sends the signal. A signal also ends the `read`.
const SCRIPT: &str = r#"
trap '[ -e "$1" ] || { echo 1; exit; }; is_stray=yes' USR1
while is_stray=; read line; [ "$is_stray" ]; do :; done"#;

#[allow(unsafe_code, reason = "only the child can ask to hear of its parent's death")]
fn spawn(abort: File) -> io::Result<Child> {
    let mut command = Command::new("/bin/sh");
    let thread = std::fs::read_link("/proc/thread-self").unwrap_or_default();
    command.args(["-c", SCRIPT, "tidewater-mount-guard"]);
    command.arg(format!("/proc/{}/root", thread.display()));
    command.stdin(Stdio::piped()).stdout(abort).stderr(Stdio::null());
    command.env_clear().current_dir("/").process_group(0);
    // SAFETY: this makes one system call, and allocates nothing.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::USR1))?)) };
    command.spawn()
}
