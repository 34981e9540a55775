//! The calls that read, and what each must answer.

use rand::RngExt;
use rand::rngs::SmallRng;
use tidewater_client::{FsError, Listed, Reader, Stat};

use crate::fault::{Checked, Fault};
use crate::job::Job;
use crate::ledger::{Item, Pool};
use crate::meter::Meter;
use crate::pattern::{Mark, Pattern};
use crate::tree::Tree;
use crate::workload::Op;

/// The most entries that one `list` returns.
pub(crate) const LIST_LIMIT: u64 = 1000;

pub(crate) const RANGE_BYTES: u64 = 64 << 10;

/// One read in so many is of a file that some job has published and moved to a shared directory.
const READS_PER_NEW_FILE: u32 = 10;

impl Job {
    pub(crate) async fn stat(&self, dice: &mut SmallRng) -> Checked {
        let (tree, file) = (&self.world.tree, self.world.tree.pick_file(dice));
        let path = tree.path(file);
        tree.check(file, &self.client.stat(&path).await.map_err(|error| Fault::of(error, &path))?)
    }

    pub(crate) async fn stat_missing(&self, dice: &mut SmallRng) -> Checked {
        let path = self.world.tree.path(self.world.tree.pick_file(dice)) + ".absent";
        match self.client.stat(&path).await {
            Ok(stat) => Err(Fault::Wrong(format!("{path}: was never made, yet is {stat:?}"))),
            Err(error) if error.is(FsError::NotFound) => Ok(()),
            Err(error) => Err(Fault::of(error, &path)),
        }
    }

    pub(crate) async fn open(&self, dice: &mut SmallRng) -> Checked {
        self.open_in_tree(self.world.tree.pick_file(dice)).await.map(drop)
    }

    async fn open_in_tree(&self, file: u64) -> Checked<(Reader, String)> {
        let path = self.world.tree.path(file);
        let reader = self.client.open(&path).await.map_err(|error| Fault::of(error, &path))?;
        self.world.tree.check(file, &reader.stat())?;
        Ok((reader, path))
    }

    pub(crate) async fn lookup(&self, dice: &mut SmallRng) -> Checked {
        let (tree, file) = (&self.world.tree, self.world.tree.pick_file(dice));
        let directory = self.world.known_directories[tree.directory_of(file) as usize];
        let stat = self.client.lstat((directory, Tree::name(file).as_str())).await;
        tree.check(file, &stat.map_err(|error| Fault::of(error, &tree.path(file)))?)
    }

    pub(crate) async fn list(&self, dice: &mut SmallRng) -> Checked {
        let (tree, directory) = (&self.world.tree, self.world.tree.pick_directory(dice));
        let (path, files) = (tree.directory_path(directory), tree.files_in(directory));
        let page =
            self.client.list_page(&path, None).await.map_err(|error| Fault::of(error, &path))?;
        let (listed, held) = (page.entries.len() as u64, files.end - files.start);
        if (listed, page.more) != (held.min(LIST_LIMIT), held > LIST_LIMIT) {
            return Err(Fault::Wrong(format!("{path}: holds {held} files, but lists {listed}")));
        }
        for (file, (name, entry)) in files.zip(page.entries) {
            match entry {
                Listed::File(stat) if name.as_bytes() == Tree::name(file).as_bytes() => {
                    tree.check(file, &Stat::of_file(stat, page.time))?;
                }
                _ => return Err(Fault::Wrong(format!("{path}: lists a stray {name:?}"))),
            }
        }
        Ok(())
    }

    pub(crate) async fn read(&self, op: Op, dice: &mut SmallRng, meter: &Meter) -> Checked {
        if dice.random_ratio(1, READS_PER_NEW_FILE)
            && let Some((item, mark)) = self.pick_new_file(dice)
        {
            let path = self.world.path(item.spot);
            match self.client.open(&path).await {
                Ok(reader) => {
                    item.check(&reader.stat(), &path)?;
                    return self.verify(op, reader, (&path, mark), dice, meter).await;
                }
                // Its job has taken it away meanwhile, so any other file will do.
                Err(error) if error.is(FsError::NotFound) && !self.is_in_place(item) => {}
                Err(error) => return Err(Fault::of(error, &path)),
            }
        }
        let file = self.world.tree.pick_file_with_contents(dice);
        let (reader, path) = self.open_in_tree(file).await?;
        self.verify(op, reader, (&path, self.world.tree.mark(file)), dice, meter).await
    }

    /// Any job's file that this client must be able to see, since it has seen a later time.
    fn pick_new_file(&self, dice: &mut SmallRng) -> Option<(Item, Mark)> {
        let ledgers = &self.world.ledgers;
        let mut ledger = ledgers[dice.random_range(..ledgers.len())].lock();
        let shared = ledger.pool(Pool::Shared);
        let item = *shared.get(dice.random_range(..shared.len().max(1)))?;
        let mark = item.mark.filter(|mark| mark.size > 0 && item.since <= self.client.seen())?;
        Some((item, mark))
    }

    fn is_in_place(&self, item: Item) -> bool {
        let mut ledger = self.world.ledgers[item.spot.job].lock();
        ledger.pool(Pool::Shared).iter().any(|other| other.spot == item.spot)
    }

    async fn verify(
        &self,
        op: Op,
        reader: Reader,
        (path, mark): (&str, Mark),
        dice: &mut SmallRng,
        meter: &Meter,
    ) -> Checked {
        let pattern = &self.world.pattern;
        if op == Op::Read {
            return read_whole(pattern, reader, (path, mark), |bytes| meter.read(bytes)).await;
        }
        let len = RANGE_BYTES.min(mark.size);
        let offset = dice.random_range(..=mark.size - len);
        let bytes = reader.read_at(offset, len as usize).await.map_err(|e| Fault::of(e, path))?;
        if bytes.len() as u64 != len || !pattern.matches(mark, offset, &bytes) {
            return Err(Fault::wrong_bytes(path, offset));
        }
        meter.read(len);
        Ok(())
    }
}

/// Reads and checks a whole file, and tells `count` of each stretch.
pub(crate) async fn read_whole(
    pattern: &Pattern,
    mut reader: Reader,
    (path, mark): (&str, Mark),
    count: impl Fn(u64),
) -> Checked {
    let mut offset = 0;
    while let Some(bytes) = reader.read().await.map_err(|error| Fault::of(error, path))? {
        if !pattern.matches(mark, offset, &bytes) {
            return Err(Fault::wrong_bytes(path, offset));
        }
        count(bytes.len() as u64);
        offset += bytes.len() as u64;
    }
    if offset == mark.size { Ok(()) } else { Err(Fault::wrong_bytes(path, offset)) }
}
