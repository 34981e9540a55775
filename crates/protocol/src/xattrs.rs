//! Extended attributes. They are part of a file's entry or a directory's attributes, so they move,
//! lag and are restored with it.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::No;

/// The most bytes of names and values on one file or directory. ext4 allows about as many.
pub const MAX_XATTR_BYTES: usize = 4096;

/// The extended attributes of a file or directory.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Xattrs(BTreeMap<Bytes, Bytes>);

/// Sets or removes one extended attribute.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct XattrChange {
    /// Its name, with its namespace.
    pub name: Bytes,
    /// Its new value, or `None` to remove it.
    pub value: Option<Bytes>,
    /// Whether it must exist already (`XATTR_REPLACE`), or must not (`XATTR_CREATE`).
    pub expect: Option<bool>,
}

impl Xattrs {
    /// The value of one attribute.
    pub fn get(&self, name: &[u8]) -> Option<&Bytes> {
        self.0.get(name)
    }

    /// The names, in order.
    pub fn names(&self) -> impl Iterator<Item = &Bytes> {
        self.0.keys()
    }

    /// Makes `change`, or nothing.
    pub fn apply(&mut self, change: &XattrChange) -> Result<(), No> {
        let must_exist = change.value.as_ref().map_or(Some(true), |_| change.expect);
        match (must_exist, self.0.contains_key(&change.name)) {
            (Some(true), false) => return Err(No::NoXattr),
            (Some(false), true) => return Err(No::Exists),
            _ => {}
        }
        let mut changed = self.clone();
        match &change.value {
            Some(value) => changed.0.insert(change.name.clone(), value.clone()),
            None => changed.0.remove(&change.name),
        };
        changed.validate().map(|()| *self = changed)
    }

    /// Checks the names, and the size of the whole.
    pub fn validate(&self) -> Result<(), No> {
        self.0.iter().try_fold(0, |bytes, (name, value)| add(bytes, name, value)).map(drop)
    }
}

impl XattrChange {
    /// Checks what is wrong with it whatever attributes there are.
    pub fn validate(&self) -> Result<(), No> {
        add(0, &self.name, self.value.as_deref().unwrap_or_default()).map(drop)
    }
}

fn add(bytes: usize, name: &[u8], value: &[u8]) -> Result<usize, No> {
    match bytes + name.len() + value.len() {
        _ if name.is_empty() || name.contains(&0) => Err(No::Invalid),
        bytes @ ..=MAX_XATTR_BYTES => Ok(bytes),
        _ => Err(No::NoSpace),
    }
}
