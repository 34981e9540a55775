//! One thread of the load: it paces, times and counts the calls of its program.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;

use super::Scene;
use super::mount::{Expected, Mount};
use crate::arrivals::Arrivals;
use crate::fault::{Checked, Fault};
use crate::meter::Meter;
use crate::pattern::Mark;
use crate::reads::RANGE_BYTES;
use crate::run::{GRACE, REST_AFTER_ERROR};
use crate::shape::derive;
use crate::tree::Tree;
use crate::workload::Op;

pub(super) struct Worker<'a> {
    pub scene: &'a Scene,
    pub mount: &'a Mount,
    pub meter: &'a Meter,
    /// Its place among the threads of this process.
    pub thread: usize,
    /// Its place among those of the whole run.
    pub number: u64,
    pub key: u64,
    pub dice: SmallRng,
    /// Without these, each call is due when the last has ended.
    arrivals: Option<Arrivals>,
    is_over: bool,
}

impl<'a> Worker<'a> {
    /// Returns at `begin`.
    pub fn new(scene: &'a Scene, thread: usize, meter: &'a Meter, begin: Instant) -> Worker<'a> {
        let plan = &scene.plan;
        let number = plan.part.of(plan.clients as u64).start + thread as u64;
        let key = derive(!plan.seed, number);
        let arrivals = plan.rate.map(|rate| {
            Arrivals::new(
                key,
                rate / plan.clients as f64,
                plan.flood.as_ref(),
                (begin, meter.window()),
            )
        });
        std::thread::sleep(begin - Instant::now());
        let (mount, dice) = (scene.mount_of(thread), SmallRng::seed_from_u64(!key));
        Worker { scene, mount, meter, thread, number, key, dice, arrivals, is_over: false }
    }

    /// Does `round` again and again, until the time is over. One that gives up is followed by the next.
    pub fn repeat(&mut self, mut round: impl FnMut(&mut Self) -> Option<()>) {
        while !self.is_over {
            round(self);
        }
    }

    /// Makes one call, and returns its result if that was right. Once the time is over it makes none.
    pub fn call<T>(&mut self, op: Op, call: impl FnOnce(&Mount) -> Checked<T>) -> Option<T> {
        let due = self.next_due();
        self.is_over = due.is_none();
        let (due, checked) = (due?, call(self.mount));
        let (ended, has_failed) = (Instant::now(), matches!(checked, Err(Fault::FailedCall(_))));
        let mut value = None;
        self.meter.record(op, due, ended, checked.map(|right| value = Some(right)));
        if has_failed && self.arrivals.is_none() {
            std::thread::sleep(REST_AFTER_ERROR);
        }
        value
    }

    /// Waits until the next call is due, and says when that was.
    fn next_due(&mut self) -> Option<Instant> {
        let (now, end) = (Instant::now(), self.meter.window().end);
        let Some(arrivals) = &mut self.arrivals else { return (now < end).then_some(now) };
        let due = arrivals.next()?;
        if now > end + GRACE {
            self.meter.never_sent(1 + arrivals.count() as u64, due);
            return None;
        }
        std::thread::sleep(due - now);
        Some(due)
    }

    pub fn tree(&self) -> &'a Tree {
        &self.scene.tree
    }

    /// The path of a file of the tree, and what must be there.
    pub fn file(&self, file: u64) -> (String, Expected) {
        (self.tree().path(file), Expected::Dated(self.tree().mark(file)))
    }

    /// The mark of the `serial`th file that this thread writes.
    pub fn new_mark(&self, serial: u64) -> Mark {
        let size = self.tree().nth_size(self.key.wrapping_add(serial));
        Mark { key: derive(self.key, serial), size }
    }

    pub fn stat(&mut self, (path, expected): &(String, Expected)) -> Option<()> {
        self.call(Op::Stat, |mount| mount.stat(path, *expected))
    }

    pub fn stat_missing(&mut self, path: &str) -> Option<()> {
        self.call(Op::StatMissing, |mount| mount.stat_missing(path))
    }

    pub fn read(&mut self, (path, expected): &(String, Expected)) -> Option<()> {
        self.call(Op::Read, |mount| mount.read(path, *expected))?;
        self.meter.read(expected.mark().size);
        Some(())
    }

    pub fn read_range(&mut self, (path, expected): &(String, Expected)) -> Option<()> {
        let len = RANGE_BYTES.min(expected.mark().size);
        let offset = self.dice.random_range(..=expected.mark().size - len);
        self.call(Op::ReadRange, |mount| mount.read_at(path, *expected, offset, len))?;
        self.meter.read(len);
        Some(())
    }

    /// Writes a file without an `fsync`, as most programs do.
    pub fn write(&mut self, path: &str, mark: Mark) -> Option<()> {
        self.call(Op::Publish, |mount| mount.write(path, mark))?;
        self.meter.wrote(mark.size);
        Some(())
    }

    /// Lists the names in a directory of the tree.
    pub fn list(&mut self, directory: u64) -> Option<()> {
        let (path, files) =
            (self.tree().directory_path(directory), self.tree().files_in(directory));
        self.call(Op::List, |mount| mount.list(&path, files.map(Tree::name)))
    }
}
