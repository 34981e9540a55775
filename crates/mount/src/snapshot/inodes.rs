//! The inodes that the kernel has been given, and has not forgotten.

use std::collections::hash_map::Entry;

use tidewater_client::{DirId, Name, Stat};
use tidewater_protocol::HashMap;

use crate::error::{Error, Result};
use crate::inodes::{Ino, ROOT, number_of};

/// The inode of `/.snapshots` on a mount of the whole tree. All below it have these bits, which no live inode has.
pub const SNAPSHOTS: Ino = 0b11 << 62;

pub fn is_in_snapshots(ino: Ino) -> bool {
    ino >= SNAPSHOTS
}

/// Where the client finds an inode's attributes and contents.
#[derive(Clone, PartialEq, Eq)]
pub enum Node {
    Directory(DirId),
    File(DirId, Name),
}

struct Known {
    node: Node,
    parent: Ino,
    lookups: u64,
}

pub struct Inodes {
    known: HashMap<Ino, Known>,
    root: Ino,
}

impl Inodes {
    pub fn new(top: DirId) -> Inodes {
        let root = if top == DirId::SNAPSHOTS { SNAPSHOTS } else { ROOT };
        let known = Known { node: Node::Directory(top), parent: ROOT, lookups: 1 };
        Inodes { known: HashMap::from_iter([(root, known)]), root }
    }

    /// The number that an entry gets, unless another happens to have that.
    pub fn number_of(&self, stat: &Stat) -> Ino {
        number_of(stat) | self.root & SNAPSHOTS
    }

    pub fn count(&self) -> usize {
        self.known.len()
    }

    /// What `ino` is, and its parent.
    pub fn get(&self, ino: Ino) -> Result<(Node, Ino)> {
        self.known
            .get(&ino)
            .map(|known| (known.node.clone(), known.parent))
            .ok_or(Error(libc::ESTALE))
    }

    /// Counts a lookup of `node`.
    pub fn add(&mut self, stat: &Stat, parent: Ino, node: Node) -> Ino {
        let mut ino = self.number_of(stat);
        while self.known.get(&ino).is_some_and(|known| known.node != node) {
            ino = ino.wrapping_add(1) | self.root & SNAPSHOTS;
        }
        self.known.entry(ino).or_insert(Known { node, parent, lookups: 0 }).lookups += 1;
        ino
    }

    pub fn forget(&mut self, ino: Ino, lookups: u64) {
        if let Entry::Occupied(mut known) = self.known.entry(ino) {
            known.get_mut().lookups = known.get().lookups.saturating_sub(lookups);
            if known.get().lookups == 0 && ino != self.root {
                known.remove();
            }
        }
    }

    /// The inodes of all but directories, and their names.
    pub fn files(&self) -> (Vec<Ino>, Vec<(Ino, Name)>) {
        let named = self.known.iter().filter_map(|(&ino, known)| match &known.node {
            Node::File(_, name) => Some((ino, (known.parent, name.clone()))),
            Node::Directory(_) => None,
        });
        named.unzip()
    }
}
