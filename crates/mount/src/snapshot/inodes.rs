//! The inodes that the kernel has been given, and has not forgotten.

use std::collections::hash_map::Entry;

use tidewater_client::{DirId, Name};
use tidewater_protocol::HashMap;

use crate::error::{Error, Result};
use crate::inodes::{Ino, ROOT};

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

pub struct Inodes(HashMap<Ino, Known>);

impl Inodes {
    pub fn new(top: DirId) -> Inodes {
        let root = Known { node: Node::Directory(top), parent: ROOT, lookups: 1 };
        Inodes(HashMap::from_iter([(ROOT, root)]))
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// What `ino` is, and its parent.
    pub fn get(&self, ino: Ino) -> Result<(Node, Ino)> {
        self.0.get(&ino).map(|known| (known.node.clone(), known.parent)).ok_or(Error(libc::ESTALE))
    }

    /// Counts a lookup of `node`. It gets the number `ino`, unless another happens to have that.
    pub fn add(&mut self, mut ino: Ino, parent: Ino, node: Node) -> Ino {
        while self.0.get(&ino).is_some_and(|known| known.node != node) {
            ino += 1;
        }
        self.0.entry(ino).or_insert(Known { node, parent, lookups: 0 }).lookups += 1;
        ino
    }

    pub fn forget(&mut self, ino: Ino, lookups: u64) {
        if let Entry::Occupied(mut known) = self.0.entry(ino) {
            known.get_mut().lookups = known.get().lookups.saturating_sub(lookups);
            if known.get().lookups == 0 && ino != ROOT {
                known.remove();
            }
        }
    }

    /// The inodes of all but directories, and their names.
    pub fn files(&self) -> (Vec<Ino>, Vec<(Ino, Name)>) {
        let named = self.0.iter().filter_map(|(&ino, known)| match &known.node {
            Node::File(_, name) => Some((ino, (known.parent, name.clone()))),
            Node::Directory(_) => None,
        });
        named.unzip()
    }
}
