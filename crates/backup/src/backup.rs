//! Reading a finished backup.

use std::any::Any;
use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use tidewater_client::Error;
use tidewater_protocol::snapshot::SNAPSHOTS_NAME;
use tidewater_protocol::{
    self as protocol, Access, DirId, Entry, File, FsError, Name, SnapshotId, Times,
};

use crate::directory::{Directory, MANIFEST, PLAN, damaged};
use crate::manifest::{self, Manifest, Tree};
use crate::table::{Row, Table, TableName};

/// A finished backup. All that is read of it is checked against its manifest. Its methods read the local disk.
pub struct Backup {
    directory: Directory,
    /// What it holds.
    pub manifest: Manifest,
    tables: Mutex<HashMap<String, Arc<dyn Any + Send + Sync>>>,
}

/// A directory of a backup.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Dir {
    /// One of the live tree.
    Live(DirId),
    /// `/.snapshots`, which no directory lists.
    Snapshots,
    /// One of a snapshot.
    InSnapshot(SnapshotId, DirId),
}

/// What a name leads to.
#[derive(Debug, Clone)]
#[allow(clippy::large_enum_variant, reason = "most are files")]
pub enum Item {
    /// A directory.
    Dir(Dir),
    /// Anything else.
    File(File),
}

pub(crate) type Entries = Box<dyn Iterator<Item = Result<(Name, Item)>> + Send>;

impl Dir {
    fn item(self, entry: Entry) -> Item {
        match (entry, self) {
            (Entry::File(file), _) => Item::File(file),
            (Entry::Directory(id), Dir::InSnapshot(of, _)) => Item::Dir(Dir::InSnapshot(of, id)),
            (Entry::Directory(id), _) => Item::Dir(Dir::Live(id)),
        }
    }
}

impl Backup {
    /// Opens the backup in that directory.
    pub fn open(path: &Path) -> Result<Backup> {
        let (directory, shown) = (Directory(path.into()), path.display());
        match directory.load(MANIFEST)? {
            Some(manifest) => Ok(Backup { directory, manifest, tables: Mutex::default() }),
            None if path.join(PLAN).exists() => {
                bail!(
                    "the backup in {shown} is unfinished; run `tidewater backup create` on it again"
                )
            }
            None => bail!("there is no finished backup in {shown}"),
        }
    }

    fn open_table<K: Row + Ord, V: Row>(&self, name: &TableName<K, V>) -> Result<Arc<Table<K, V>>> {
        let table = Table::open(&self.directory, name, self.manifest.plan.id)?;
        match self.manifest.tables.get(&name.0) == Some(&table.checksum) {
            true => Ok(table),
            false => Err(damaged(&self.directory.0.join(&name.0))),
        }
    }

    pub(crate) fn table<K: Row + Ord, V: Row>(
        &self,
        name: TableName<K, V>,
    ) -> Result<Arc<Table<K, V>>> {
        if let Some(known) = self.tables.lock().get(&name.0) {
            return Ok(known.clone().downcast().expect("a name has one type"));
        }
        let table = self.open_table(&name)?;
        self.tables.lock().insert(name.0, table.clone());
        Ok(table)
    }

    /// Reads every byte of it. Yields what it has found for each shard and each snapshot, and for the volumes.
    pub fn verify(&self) -> impl ExactSizeIterator<Item = Result<()>> {
        let plan = &self.manifest.plan;
        let snapshots = plan.snapshots.iter().map(|it| Tree::Snapshot(it.id));
        let trees = plan.map.shards.all().map(Tree::Shard).chain(snapshots);
        Vec::from_iter(trees.map(Some).chain([None])).into_iter().map(|tree| {
            let Some(tree) = tree else { return self.open_table(&manifest::volumes())?.verify() };
            self.open_table(&tree.dirs())?.verify()?;
            self.open_table(&tree.entries())?.verify()?;
            let Tree::Shard(home) = tree else { return Ok(()) };
            self.open_table(&manifest::tails(home))?.verify()?;
            self.open_table(&manifest::layouts(home))?.verify()?;
            self.open_table(&manifest::flaws(home))?.verify()
        })
    }

    fn place_of(&self, dir: Dir) -> Option<(Tree, DirId)> {
        match dir {
            Dir::Live(id) => Some((Tree::Shard(self.manifest.map.shards.of(id)), id)),
            Dir::InSnapshot(snapshot, id) => Some((Tree::Snapshot(snapshot), id)),
            Dir::Snapshots => None,
        }
    }

    /// The attributes of a directory.
    pub fn attributes(&self, dir: Dir) -> Result<protocol::Directory> {
        let Some((tree, id)) = self.place_of(dir) else {
            let ctime = self.manifest.plan.date;
            return Ok(protocol::Directory {
                access: protocol::snapshot::ACCESS_OF_COPY,
                times: Times { mtime_ns: ctime.0, atime_ns: None },
                changed: self.manifest.plan.instant,
                ctime,
                subdirectories: None,
                xattrs: Default::default(),
            });
        };
        self.table(tree.dirs())?.get(&id)?.context("the cluster had lost this directory")
    }

    /// The most that a copy of `dir` may give, whose own permissions are `original`. See [`tidewater_client::Client::access_of_copy`].
    pub fn access_of_copy(&self, dir: Dir, original: Access) -> Access {
        let Dir::InSnapshot(snapshot, id) = dir else { return original };
        let mut tops = self.manifest.plan.snapshots.iter().filter(|_| id == snapshot.dir(0));
        tops.find(|it| it.id == snapshot)
            .map_or(original, |it| it.ancestors.guarding_copy_of(original))
    }

    /// The entries of a directory, in the order of their names. An error stands for some that cannot be read.
    pub(crate) fn entries(&self, dir: Dir) -> Entries {
        let Some((tree, id)) = self.place_of(dir) else {
            let snapshots = self.manifest.plan.snapshots.clone().into_iter();
            let top =
                |it: &protocol::snapshot::Snapshot| Item::Dir(Dir::InSnapshot(it.id, it.top()));
            return Box::new(snapshots.map(move |it| Ok((it.name.clone(), top(&it)))));
        };
        match self.table(tree.entries()) {
            Ok(table) => Box::new(
                (table.rows(id, |key| key.0))
                    .map(move |row| row.map(|((_, name), entry)| (name, dir.item(entry)))),
            ),
            Err(error) => Box::new([Err(error)].into_iter()),
        }
    }

    /// What was at a path from the root. No symbolic link is followed.
    pub fn find(&self, path: &[u8]) -> Result<Item> {
        let mut item = Item::Dir(Dir::Live(DirId::ROOT));
        for name in path.split(|&byte| byte == b'/').filter(|it| !matches!(*it, b"" | b".")) {
            let Item::Dir(dir) = item else { bail!(Error::from(FsError::NotDirectory)) };
            let name = Name::new(name).map_err(Error::from)?;
            let is_snapshots = dir == Dir::Live(DirId::ROOT) && name.as_bytes() == SNAPSHOTS_NAME;
            let found = match self.place_of(dir) {
                Some((tree, id)) => {
                    self.table(tree.entries())?.get(&(id, name))?.map(|it| dir.item(it))
                }
                None => self.entries(dir).flatten().find(|it| it.0 == name).map(|it| it.1),
            };
            let found = found.or(is_snapshots.then_some(Item::Dir(Dir::Snapshots)));
            item = found.ok_or(Error::from(FsError::NotFound))?;
        }
        Ok(item)
    }
}
