//! Noticing that the writer of a shared mapping has been killed.
//!
//! A process that has closed its descriptors sends no flush when it dies, and no request at all if its pages have been
//! written back. Only the release follows, as it does an `munmap`. So the mount asks then how the process has ended. A kill
//! just after an `munmap` looks the same, and also leaves the file unfinished: no call had confirmed those bytes.

use std::collections::HashMap;
use std::time::Instant;

use super::Writers;
use crate::fs::Handle;
use crate::procfs::{Ending, Life, Pid, Sight};

/// The processes that answer for unsaved pages.
#[derive(Default)]
pub struct Mappers {
    watches: HashMap<Pid, Watch>,
    /// Whether pages have come while the mount could not look for a dying heir.
    may_have_missed_a_death: bool,
}

/// How the mount learns of a mapper's end once that has been reaped.
enum Watch {
    /// Nothing if the kernel has no pidfds.
    By(Option<Ending>),
    /// There was no descriptor for a pidfd, so any end may have been a kill.
    Lacking,
}

impl Writers {
    /// Notes that the kernel has written back pages of a mapping, which the user `uid` has opened.
    pub fn written_back(&mut self, uid: u32) {
        let (processes, openers) = (self.processes.clone(), self.rules.mappers());
        self.rules.written_back(Instant::now());
        for &process in &openers {
            if !matches!(self.mappers.watches.get(&process), Some(Watch::By(_))) {
                let (sight, ending) = (Sight::begin(), processes.ending(process));
                let had_none = self.mappers.watches.contains_key(&process);
                let is_lacking = ending.is_none() && (had_none || sight.is_impaired());
                let watch = if is_lacking { Watch::Lacking } else { Watch::By(ending) };
                self.mappers.watches.insert(process, watch);
            }
        }
        self.note_killed_mappers();
        // An opener's exit waits for its pages. So if all have gone, these are an heir's, which may never have made a
        // request. If its death has sent them, it is waiting for them now.
        let is_there = |&it: &Pid| {
            processes.thread(it).is_some_and(|it| {
                it.has_siblings || matches!(it.life, Life::Running | Life::Doomed)
            })
        };
        let sight = Sight::begin();
        if openers.iter().any(is_there) || self.rules.is_unfinished() {
            return;
        }
        let is_killed = processes.is_any_killed_unmapping(uid);
        if sight.is_impaired() {
            self.mappers.may_have_missed_a_death = true;
        } else if is_killed {
            self.rules.forget(|it| openers.contains(&it));
            self.rules.last_mapper_killed();
        }
    }

    /// Comes before the release of `handle` is judged.
    pub fn note_unmapping(&mut self, handle: Handle) {
        let sight = Sight::begin();
        self.note_killed_mappers();
        if (sight.is_impaired() || self.mappers.may_have_missed_a_death)
            && self.rules.has_mapped_changes(handle)
        {
            self.rules.doubt(handle);
        }
    }

    /// Comes before a process is forgotten.
    pub(super) fn note_killed_mappers(&mut self) {
        // `/proc` tells until the process is reaped, and its pidfd from then on.
        let is_killed = |&process: &Pid, watch: &mut Watch| {
            self.processes.is_being_killed(process)
                || match watch {
                    Watch::By(ending) => ending.as_ref().is_some_and(Ending::was_cut_short),
                    Watch::Lacking => self.processes.has_ended(process),
                }
        };
        self.mappers.watches.extract_if(is_killed).for_each(|(it, _)| self.rules.mapper_killed(it));
    }

    /// Closes the pidfds. A draft that has ended stays until the kernel forgets its inode.
    pub fn forget_mappers(&mut self) {
        self.mappers = Mappers::default();
    }
}
