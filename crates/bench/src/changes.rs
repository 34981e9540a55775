//! The calls that change a job's files and directories, and how each is entered in its ledger.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use rand::rngs::SmallRng;
use tidewater_client::{self as client, Id, Time, Timed};

use crate::fault::{Checked, Fault};
use crate::job::Job;
use crate::ledger::{Doubt, Item, Pool, Spot};
use crate::meter::Meter;
use crate::pattern::Mark;
use crate::set_up::DIRECTORY_MODE;
use crate::shape::derive;
use crate::workload::Op;

impl Job {
    /// Does `op`, or if the job has nothing to do it to, makes such a thing.
    pub(crate) async fn change(&self, op: Op, dice: &mut SmallRng, meter: &Meter) -> (Op, Checked) {
        let Some((pool, item)) = self.take_for(op) else {
            return match op {
                Op::Mkdir | Op::Rmdir => (Op::Mkdir, self.make_directory().await),
                _ => (Op::Publish, self.publish(meter).await),
            };
        };
        let checked = match op {
            Op::Move | Op::MoveOn => {
                let to = Spot { directory: self.other_shared(item.spot, dice), ..item.spot };
                self.relocate((pool, item), (Pool::Shared, to)).await
            }
            Op::Rename => {
                let to = Spot { directory: item.spot.directory, ..self.new_spot() };
                self.relocate((pool, item), (pool, to)).await
            }
            _ => self.remove(pool, item).await,
        };
        (op, checked)
    }

    fn take_for(&self, op: Op) -> Option<(Pool, Item)> {
        let mut ledger = self.ledger();
        let pool = match op {
            Op::Move => Pool::Own,
            Op::MoveOn | Op::Rename | Op::Remove => ledger.fuller(),
            Op::Rmdir => Pool::Directories,
            _ => return None,
        };
        Some((pool, ledger.pool(pool).pop_front()?))
    }

    fn other_shared(&self, from: Spot, dice: &mut SmallRng) -> usize {
        match self.world.shared.pick(dice) as usize {
            same if same == from.directory => (same + 1) % self.world.directories.len(),
            other => other,
        }
    }

    /// Puts one empty file or directory in `pool`, before the run.
    pub(crate) async fn stock(self: Arc<Self>, pool: Pool) -> client::Result<()> {
        let mut spot = self.new_spot();
        if pool == Pool::Shared {
            spot.directory = 0;
        }
        let size = (pool != Pool::Directories).then_some(0);
        self.make(pool, spot, size).await
    }

    async fn publish(&self, meter: &Meter) -> Checked {
        let size = self.world.tree.nth_size(self.published.fetch_add(1, Ordering::Relaxed));
        let spot = self.new_spot();
        self.make(Pool::Own, spot, Some(size)).await.map_err(|error| self.fault(error, spot))?;
        meter.wrote(size);
        Ok(())
    }

    async fn make_directory(&self) -> Checked {
        let spot = self.new_spot();
        self.make(Pool::Directories, spot, None).await.map_err(|error| self.fault(error, spot))
    }

    /// Makes a file of that size, or without one a directory.
    async fn make(&self, pool: Pool, spot: Spot, size: Option<u64>) -> client::Result<()> {
        let path = self.world.path(spot);
        let mark = size.map(|size| Mark { key: derive(self.key, spot.serial), size });
        let item = |id, since| Item { spot, id, mark, since };
        let made = match mark {
            Some(mark) => (self.world.pattern.save(&self.client, &path, mark).await)
                .map(|Timed { time, value }| item(Id::File(value), time)),
            None => (self.client.make_dir(&path, DIRECTORY_MODE).await)
                .map(|Timed { time, value }| item(Id::Directory(value), time)),
        };
        let item = made.inspect_err(|error| self.failed(error, None, Doubt::Maybe(spot)))?;
        self.ledger().pool(pool).push_back(item);
        Ok(())
    }

    async fn relocate(&self, (from, item): (Pool, Item), (pool, spot): (Pool, Spot)) -> Checked {
        let moved = self.client.rename(self.world.path(item.spot), self.world.path(spot)).await;
        let since = self.settle(moved, (from, item), Doubt::Either(item, spot))?;
        self.ledger().pool(pool).push_back(Item { spot, since, ..item });
        Ok(())
    }

    async fn remove(&self, pool: Pool, item: Item) -> Checked {
        let path = self.world.path(item.spot);
        let removed = match pool {
            Pool::Directories => self.client.remove_dir(path).await,
            Pool::Own | Pool::Shared => self.client.remove(path).await,
        };
        self.settle(removed, (pool, item), Doubt::Maybe(item.spot)).map(drop)
    }

    fn settle(
        &self,
        result: client::Result<Time>,
        taken: (Pool, Item),
        doubt: Doubt,
    ) -> Checked<Time> {
        result.map_err(|error| {
            self.failed(&error, Some(taken), doubt);
            self.fault(error, taken.1.spot)
        })
    }

    /// Only an unknown outcome leaves a doubt. After a refusal the audit expects nothing changed.
    fn failed(&self, error: &client::Error, taken: Option<(Pool, Item)>, doubt: Doubt) {
        let mut ledger = self.ledger();
        match (error, taken) {
            (client::Error::OutcomeUnknown(_), _) => ledger.doubts.push(doubt),
            // That is counted as wrong, and once is enough.
            (client::Error::FsError(..), Some((_, item))) => {
                ledger.doubts.push(Doubt::Maybe(item.spot))
            }
            (_, Some((pool, item))) => ledger.pool(pool).push_back(item),
            (_, None) => {}
        }
    }

    fn fault(&self, error: client::Error, spot: Spot) -> Fault {
        Fault::of(error, &self.world.path(spot))
    }
}
