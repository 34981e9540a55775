//! Going through a backup's tree, depth first, in the memory of one path.

use anyhow::{Result, anyhow};
use tidewater_protocol::snapshot::SNAPSHOTS_NAME;
use tidewater_protocol::{DirId, Name};

use crate::backup::{Backup, Dir, Entries, Item};

/// A walk. Each directory that it is in has a note of the caller's.
pub struct Walk<'a, N> {
    backup: &'a Backup,
    levels: Vec<Level<N>>,
}

struct Level<N> {
    dir: Dir,
    path: Vec<u8>,
    note: N,
    entries: Entries,
}

/// An entry that a walk has come to.
pub struct Step<N> {
    /// Its path, or that of its directory if it cannot be read.
    pub path: Vec<u8>,
    /// The note of its directory.
    pub parent: N,
    /// Its name, and what that leads to. An error stands for any number of entries.
    pub entry: Result<(Name, Item)>,
}

impl<'a, N: Clone> Walk<'a, N> {
    /// A walk that has yet to [enter](Walk::enter) a directory.
    pub fn new(backup: &'a Backup) -> Walk<'a, N> {
        Walk { backup, levels: Vec::new() }
    }

    /// Has the entries of `dir` come next.
    pub fn enter(&mut self, dir: Dir, path: Vec<u8>, note: N) {
        self.levels.push(Level { dir, path, note, entries: self.backup.entries(dir) });
    }
}

impl<N: Clone> Iterator for Walk<'_, N> {
    type Item = Step<N>;

    fn next(&mut self) -> Option<Step<N>> {
        let mut entry = loop {
            match self.levels.last_mut()?.entries.next() {
                Some(entry) => break entry,
                None => self.levels.pop(),
            };
        };
        let Level { path, note, .. } = self.levels.last()?;
        let mut path = path.clone();
        if let Ok((name, item)) = &entry {
            path.extend((!path.ends_with(b"/")).then_some(b'/'));
            path.extend(name.as_bytes());
            // A replica set that has lost writes can leave two directories that each list the other.
            if matches!(item, Item::Dir(dir) if self.levels.iter().any(|it| it.dir == *dir)) {
                entry = Err(anyhow!("it is a directory inside itself"));
            }
        }
        Some(Step { path, parent: note.clone(), entry })
    }
}

impl Backup {
    /// The path of each file that the backup does not protect, in snapshots too, and the reason.
    pub fn unprotected(&self) -> impl Iterator<Item = (Vec<u8>, anyhow::Error)> {
        let (mut walk, snapshots) = (Walk::new(self), [b"/", SNAPSHOTS_NAME].concat());
        let damaged = Vec::from_iter(self.manifest.damaged_snapshots.iter().map(|name| {
            let path = [&snapshots[..], b"/", name.as_bytes()].concat();
            (path, anyhow!("the cluster has lost a part of this snapshot"))
        }));
        if self.manifest.flaws > 0 {
            walk.enter(Dir::Snapshots, snapshots, ());
            walk.enter(Dir::Live(DirId::ROOT), b"/".into(), ());
        }
        let flawed = std::iter::from_fn(move || {
            loop {
                let Step { path, entry, .. } = walk.next()?;
                let flaw = match entry {
                    Ok((_, Item::Dir(dir))) => {
                        walk.enter(dir, path, ());
                        continue;
                    }
                    Ok((_, Item::File(file))) => self.require_protected(&file).err(),
                    Err(error) => Some(error),
                };
                if let Some(flaw) = flaw {
                    return Some((path, flaw));
                }
            }
        });
        flawed.chain(damaged)
    }
}
