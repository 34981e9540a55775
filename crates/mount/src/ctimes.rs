//! Keeps a close from moving a file's `ctime`.
//!
//! The cluster dates an entry by its save, and its history goes by that. But git notes what `fstat` shows just before
//! the close, and takes another `ctime` for a change. So the mount that saved a file goes on showing the date of its
//! last change, until the entry changes again.

use std::collections::HashMap;

use parking_lot::Mutex;
use tidewater_client::{Date, Found, Time};
use tidewater_protocol::Entry;

use crate::attributes::Attributes;
use crate::inodes::{Ino, number_of};

/// The latest so many saves are remembered, and up to as many before them. They fit a table of 2.5 MiB.
const MAX_RECENT: usize = 50_000;

/// By the files' numbers: the recent saves, and those before them.
#[derive(Default)]
pub struct Ctimes(Mutex<[HashMap<Ino, Save>; 2]>);

struct Save {
    time: Time,
    /// The date of that time, as the mount has reckoned it and as a lookup has shown it.
    dates: [Date; 2],
    changed: Date,
}

impl Ctimes {
    /// The `file`, which was last `changed` then, has been saved at `time`, which is at that `date`.
    pub fn note_save(&self, file: Ino, changed: Date, (time, date): (Time, Date)) {
        let [recent, older] = &mut *self.0.lock();
        if recent.len() >= MAX_RECENT {
            *older = std::mem::take(recent);
        }
        recent.insert(file, Save { time, dates: [date; 2], changed });
    }

    pub fn note_lookup(&self, found: &Found) {
        if let Entry::File(file) = &found.entry
            && let number = file.inode().number().0
            && let Some(save) = self.0.lock().iter_mut().find_map(|it| it.get_mut(&number))
            && save.time == found.since
        {
            save.dates[1] = found.ctime;
        }
    }

    /// The attributes for the kernel.
    pub fn shown(&self, mut found: Attributes) -> Attributes {
        let number = number_of(&found.stat);
        if let Some(save) = self.0.lock().iter().find_map(|it| it.get(&number))
            && save.dates.contains(&found.stat.ctime)
        {
            found.stat.ctime = save.changed;
        }
        found
    }
}
