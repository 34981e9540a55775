//! Keeps a program that reads a file just before it locks it from building on what it read.
//!
//! DuckDB reads a database's header, closes the file, opens it again, tries to lock it, and trusts that header. On a
//! local disk another process can hardly write and unlock in between. Here it can, since each of those calls takes
//! milliseconds, and the old version shows until the new one is saved. So that attempt is refused, as it would have
//! been at the time of the read, and the program starts over. In a failover those calls take seconds, so no age is too great.

use std::collections::HashMap;

use parking_lot::Mutex;
use tidewater_client::Version;

use crate::procfs::{Pid, Processes};

/// The version that each thread last closed, if it only read that, and has closed or saved nothing else since.
#[derive(Default)]
pub struct Glances(Mutex<HashMap<Pid, Version>>);

impl Glances {
    pub fn set(&self, thread: Pid, version: Option<Version>) {
        match version {
            Some(version) => self.0.lock().insert(thread, version),
            None => self.0.lock().remove(&thread),
        };
    }

    pub fn take(&self, thread: Pid) -> Option<Version> {
        self.0.lock().remove(&thread)
    }

    pub fn drop_ended(&self, processes: &dyn Processes) {
        let mut threads: Vec<_> = self.0.lock().keys().copied().collect();
        threads.retain(|&thread| processes.has_ended(thread));
        threads.into_iter().for_each(|thread| self.set(thread, None));
    }
}
