//! The paths by which open directories were reached, outside the primary.
//!
//! `rm -r` opens a directory, lists it, and removes by its descriptor. The open is a read, so it may have found
//! a directory that the primary had moved away already. That cannot be known then, since reads do not wait for
//! the primary. So the open's lookups are kept, and judged before the first write that starts at the directory.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidewater_client::{DirId, Time};

use crate::fs::Handle;
use crate::inodes::{Ino, Place};
use crate::procfs::Pid;
use crate::steps::{Steps, up_to};

#[derive(Default)]
pub struct Openings(Mutex<BTreeMap<Handle, Opening>>);

struct Opening {
    process: Pid,
    ino: Ino,
    /// Those of its own open, after those of the directory that this started at.
    steps: Steps,
}

impl Openings {
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// Notes that `process` has opened the directory that `steps` led to.
    pub fn open(&self, handle: Handle, process: Pid, ino: Ino, steps: Steps) {
        if !steps.is_empty() {
            self.0.lock().insert(handle, Opening { process, ino, steps });
        }
    }

    pub fn release(&self, handle: Handle) {
        self.0.lock().remove(&handle);
    }

    /// How `process` last came to a directory, if it has that open or one below it.
    pub fn steps_to(&self, process: Pid, (ino, dir): (Ino, DirId)) -> Option<Steps> {
        let all = self.0.lock();
        let mut own = all.values().rev().filter(|it| it.process == process);
        own.find_map(|it| match it.ino == ino {
            true => Some(it.steps.clone()),
            false => up_to(&it.steps, (ino, dir)).map(<[_]>::to_vec),
        })
    }

    /// Notes a rename by this mount, which is known to have come after the lookups so far.
    pub fn moved(&self, places: [&Place; 2], time: Time) {
        self.0.lock().values().flat_map(|it| &it.steps).for_each(|step| step.moved(places, time));
    }
}
