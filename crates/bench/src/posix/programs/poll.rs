//! A ring of threads. Each polls its inbox for the next file, and now and then moves one into its neighbour's.
//!
//! With several mounts, neighbours are on different ones. So this also checks that no mount is
//! staler than it may be.

use std::collections::VecDeque;

use parking_lot::Mutex;

use super::Script;
use crate::fault::{Checked, Fault};
use crate::posix::Scene;
use crate::posix::mount::{Done, Expected, Mount};
use crate::posix::worker::Worker;
use crate::workload::Op;

/// Guesses. Most polls must find nothing.
const POLLS_PER_LISTING: u64 = 4;
const POLLS_PER_FILE: u64 = 32;

/// A sender waits while this many of its files have not been taken.
const MAX_WAITING: usize = 16;

pub(super) struct Poll {
    inboxes: Vec<Inbox>,
}

struct Inbox {
    path: String,
    /// The files that are in it or on their way, oldest first.
    letters: Mutex<VecDeque<Letter>>,
}

#[derive(Clone, Copy)]
struct Letter {
    /// Its name. Those of one inbox follow each other.
    serial: u64,
    expected: Expected,
    /// None until its move has succeeded, and again once it is being removed.
    delivered: Option<Done>,
}

impl Poll {
    pub fn prepare(scene: &Scene) -> Checked<Poll> {
        scene.make_homes()?;
        let inbox = |thread| {
            let path = scene.home_of(thread) + "-inbox";
            scene.mount_of(thread).make_directory(&path)?;
            Ok(Inbox { path, letters: Mutex::default() })
        };
        Ok(Poll { inboxes: (0..scene.threads()).map(inbox).collect::<Checked<_>>()? })
    }
}

impl Script for Poll {
    fn run(&self, worker: &mut Worker) -> Checked {
        let own = &self.inboxes[worker.thread];
        let neighbours = &self.inboxes[(worker.thread + 1) % self.inboxes.len()];
        let (mut polls, mut sent, mut wanted) = (0u64, 0, 0);
        worker.repeat(|worker| {
            polls += 1;
            if polls.is_multiple_of(POLLS_PER_FILE) && neighbours.letters.lock().len() < MAX_WAITING
            {
                neighbours.send(worker, &mut sent)?;
            }
            if polls.is_multiple_of(POLLS_PER_LISTING) {
                return worker.call(Op::List, |mount| own.list(mount, wanted));
            }
            own.take(worker, &mut wanted)
        });
        own.list(worker.mount, wanted)
    }
}

impl Inbox {
    fn send(&self, worker: &mut Worker, sent: &mut u64) -> Option<()> {
        let (serial, mark) = (*sent, worker.new_mark(*sent));
        let draft = format!("{}/{serial}", worker.scene.home_of(worker.thread));
        worker.write(&draft, mark)?;
        worker.call(Op::Move, |mount| {
            *sent += 1;
            let expected = Expected::Undated(mark);
            self.letters.lock().push_back(Letter { serial, expected, delivered: None });
            mount.rename(&draft, &format!("{}/{serial}", self.path))?;
            // The newest is this one, unless it has been taken already and none is left.
            if let Some(letter) = self.letters.lock().back_mut() {
                letter.delivered = Some(mount.done());
            }
            Ok(())
        })
    }

    /// Polls for the file that is `wanted` next. If it is there, reads and removes it.
    fn take(&self, worker: &mut Worker, wanted: &mut u64) -> Option<()> {
        let path = format!("{}/{wanted}", self.path);
        let expected = worker.call(Op::Stat, |mount| self.poll(mount, &path))??;
        worker.read(&(path.clone(), expected))?;
        worker.call(Op::Remove, |mount| {
            // If this fails, nobody knows whether the file is still there.
            self.letters.lock()[0].delivered = None;
            mount.remove(&path)
        })?;
        self.letters.lock().pop_front();
        *wanted += 1;
        Some(())
    }

    fn poll(&self, mount: &Mount, path: &str) -> Checked<Option<Expected>> {
        let oldest = || self.letters.lock().front().copied();
        let is_due = oldest().is_some_and(|letter| letter.is_due(mount));
        match (mount.exists(path)?, oldest()) {
            (true, Some(letter)) => Ok(Some(letter.expected)),
            (true, None) => Err(Fault::Wrong(format!("{path}: is there, but was never sent"))),
            (false, _) if is_due => {
                Err(Fault::Wrong(format!("{path}: was delivered, but is absent")))
            }
            (false, _) => Ok(None),
        }
    }

    /// A listing must have each file that is due, none that was taken, and none that was never sent.
    fn list(&self, mount: &Mount, wanted: u64) -> Checked {
        let due: Vec<_> =
            self.letters.lock().iter().copied().filter(|it| it.is_due(mount)).collect();
        let names = mount.names(&self.path)?;
        let possible = wanted..wanted + self.letters.lock().len() as u64;
        let is_possible =
            |name: &String| name.parse().is_ok_and(|serial| possible.contains(&serial));
        let is_listed = |letter: &Letter| names.contains(&letter.serial.to_string());
        if names.iter().all(is_possible) && due.iter().all(is_listed) {
            return Ok(());
        }
        let (path, due) = (&self.path, due.len());
        Err(Fault::Wrong(format!(
            "{path}: lists {names:?}, but {due} of {possible:?} were delivered"
        )))
    }
}

impl Letter {
    fn is_due(&self, mount: &Mount) -> bool {
        self.delivered.is_some_and(|delivered| mount.must_show(delivered))
    }
}
