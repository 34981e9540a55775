//! A view of the store at one moment, which keeps only the files of that moment.
//!
//! While one of fjall's own snapshots is open, no later table is ever removed, though compaction
//! rewrites each many times. A store of 1 GB grew to 15 GB while a follower pulled it under load. So
//! this holds one version of the tree below fjall, and lets all later ones come and go.

use std::ops::Range;

use bytes::Bytes;
use fjall::{AbstractTree, Database};
use lsm_tree::InternalValue;

use super::Tree;
use crate::{KvError, Scan, Source};

type Items = Box<dyn Iterator<Item = lsm_tree::Result<InternalValue>>>;

/// It owns the version, whose type is not exported.
type ReadRange = dyn Fn(Range<&[u8]>) -> Items + Send + Sync;

pub struct Frozen {
    tree: Tree,
    range: Box<ReadRange>,
}

impl Frozen {
    pub fn new(database: &Database, tree: Tree) -> Frozen {
        // The snapshot keeps its version from being dropped until that has been found.
        let snapshot = database.snapshot();
        let seqno = snapshot.seqno();
        let version = tree.keys.tree.get_version_history_lock().get_version_for_snapshot(seqno);
        let range = move |keys: Range<&[u8]>| -> Items {
            let keys = keys.start.to_vec()..keys.end.to_vec();
            Box::new(lsm_tree::Tree::create_internal_range(version.clone(), &keys, seqno, None))
        };
        Frozen { tree, range: Box::new(range) }
    }
}

impl Source for Frozen {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, KvError> {
        let next = [key, &[0]].concat();
        Ok(self.scan(key, &next).next().transpose()?.map(|(_, value)| value))
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        Box::new((self.range)(from..to.max(from)).map(|item| {
            let InternalValue { key, value } =
                item.map_err(|error| self.tree.fault(error.into()))?;
            Ok((Bytes::copy_from_slice(&key.user_key), Bytes::copy_from_slice(&value)))
        }))
    }
}
