//! Whether the caller of a request still waits for its answer. One that has hung up may have retried through another
//! gateway and gone on, so nothing more is written for it.

use std::os::fd::OwnedFd;
use std::sync::{Arc, Weak};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;

#[derive(Clone)]
pub struct Caller(Weak<OwnedFd>);

impl Caller {
    pub fn at(socket: &Arc<OwnedFd>) -> Caller {
        Caller(Arc::downgrade(socket))
    }

    /// It asks the kernel. After a pause, the connection's task may not yet have read as far as the end.
    pub fn is_waiting(&self) -> bool {
        self.0.upgrade().is_some_and(|socket| {
            let mut hangup = [PollFd::new(&socket, PollFlags::RDHUP)];
            retry_on_intr(|| poll(&mut hangup, Some(&Timespec::default()))) == Ok(0)
        })
    }
}
