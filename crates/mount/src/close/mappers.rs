//! Noticing that the writer of a shared mapping has been killed.
//!
//! A process that has closed its descriptors sends no flush when it dies, and no request at all if its pages have been
//! written back. Only the release follows, as it does an `munmap`. So the mount asks then how the process has ended. A kill
//! just after an `munmap` looks the same, and also leaves the file unfinished: no call had confirmed those bytes.

use std::collections::HashMap;
use std::time::Instant;

use super::Writers;
use crate::procfs::{Ending, Life, Pid};

/// The processes that answer for unsaved pages.
#[derive(Default)]
pub struct Mappers(HashMap<Pid, Option<Ending>>);

impl Writers {
    /// Notes that the kernel has written back pages of a mapping, which the user `uid` has opened.
    pub fn written_back(&mut self, uid: u32) {
        let (processes, openers) = (self.processes.clone(), self.rules.mappers());
        self.rules.written_back(Instant::now());
        for &process in &openers {
            self.mappers.0.entry(process).or_insert_with(|| processes.ending(process));
        }
        self.note_killed_mappers();
        // An opener's exit waits for its pages. So if all have gone, these are an heir's, which may never have made a
        // request. If its death has sent them, it is waiting for them now.
        let is_there = |&it: &Pid| {
            processes.thread(it).is_some_and(|it| {
                it.has_siblings || matches!(it.life, Life::Running | Life::Doomed)
            })
        };
        if !openers.iter().any(is_there)
            && !self.rules.is_unfinished()
            && processes.is_any_killed_unmapping(uid)
        {
            self.rules.forget(|it| openers.contains(&it));
            self.rules.last_mapper_killed();
        }
    }

    /// Comes before a release is judged, and before a process is forgotten.
    pub fn note_killed_mappers(&mut self) {
        // `/proc` tells until the process is reaped, and its pidfd from then on.
        let is_killed = |&process: &Pid, ending: &mut Option<Ending>| {
            self.processes.is_being_killed(process)
                || ending.as_ref().is_some_and(Ending::was_cut_short)
        };
        self.mappers.0.extract_if(is_killed).for_each(|(it, _)| self.rules.mapper_killed(it));
    }

    /// Closes the pidfds. A draft that has ended stays until the kernel forgets its inode.
    pub fn forget_mappers(&mut self) {
        self.mappers = Mappers::default();
    }
}
