//! Extended attributes. They are part of a file's entry or a directory's attributes, so they move,
//! lag and are restored with it.
//!
//! Some describe the bytes and not the file: they are *bound* to the contents. One attribute, the *binding*, names those
//! bytes and the attributes that came with them, and a save of other bytes ends it. The shards know only that rule. Which
//! names take part is fixed here by stored data and old logs: they are those of the S3 gateway.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{FsError, codec};

/// The most bytes of names and values on one file or directory. ext4 allows about as many.
pub const MAX_XATTR_BYTES: usize = 4096;

/// The attribute in which the S3 gateway describes a file's bytes. A save of other bytes empties it.
pub const DIGESTS_XATTR: &str = "user.s3.digests";

/// Within the digests, this is followed by the [`s3_tag`] of each attribute that came with them, and a quotation mark.
const TAGS: &str = r#""tags":""#;

/// Three characters that stand for the `name` of an attribute in which the gateway keeps an object's metadata.
pub fn s3_tag(name: &[u8]) -> [u8; 3] {
    let hash = crate::block::hash(name).to_le_bytes();
    // JSON escapes none of these.
    std::array::from_fn(|n| b'#' + hash[n] % (b'\\' - b'#'))
}

/// Whether the gateway keeps an object's metadata, or its digests, in the attribute of that `name`.
pub fn is_s3_xattr(name: &[u8]) -> bool {
    name.starts_with(b"user.s3.") || name == b"user.mime_type"
}

/// The extended attributes of a file or directory.
///
/// They are kept encoded, and are empty if there are none. As a map, many short ones would take thirty
/// times the memory that their call is counted with.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Xattrs(#[serde(serialize_with = "as_map", deserialize_with = "from_map")] Bytes);

fn as_map<S: Serializer>(encoded: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(Xattrs(encoded.clone()).pairs())
}

fn from_map<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    BTreeMap::deserialize(deserializer).map(|map| encode(&map))
}

fn encode(map: &BTreeMap<Bytes, Bytes>) -> Bytes {
    if map.is_empty() { Bytes::new() } else { codec::encode_shared(map) }
}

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
    pub fn get(&self, name: &[u8]) -> Option<Bytes> {
        self.pairs().find(|(other, _)| other == name).map(|(_, value)| value)
    }

    /// The same for a program that may be copying them. Digests then name the metadata that there is now, as far as
    /// there is room: some may have been set by hand, and release 0.2.0 named none.
    pub fn get_for_copy(&self, name: &[u8]) -> Option<Bytes> {
        let value = self.get(name)?;
        let digests = str::from_utf8(&value).ok().filter(|_| name == DIGESTS_XATTR.as_bytes());
        Some(digests.and_then(|it| self.with_present_tags(it)).map_or(value.clone(), Bytes::from))
    }

    fn with_present_tags(&self, digests: &str) -> Option<Vec<u8>> {
        let (start, end) = match digests.split_once(TAGS) {
            Some((start, rest)) => (start, rest[rest.find('"')?..].to_owned()),
            // A tool has reformatted them. With a second `tags` they would not parse.
            None if digests.contains(r#""tags""#) => return None,
            None => ("{", format!("\",{}", digests.strip_prefix('{')?)),
        };
        let used: usize = self.pairs().map(|(name, value)| name.len() + value.len()).sum();
        let bare = used - digests.len() + start.len() + TAGS.len() + end.len();
        let names = self.names().filter(|it| is_s3_xattr(it) && it != DIGESTS_XATTR);
        let tags = names.map(|it| s3_tag(&it)).take(MAX_XATTR_BYTES.checked_sub(bare)? / 3);
        let tags = Vec::from_iter(tags);
        Some([start.as_bytes(), TAGS.as_bytes(), tags.as_flattened(), end.as_bytes()].concat())
    }

    /// The value of the binding, which is empty once it has ended.
    pub fn binding(&self) -> Option<Bytes> {
        self.get(DIGESTS_XATTR.as_bytes())
    }

    /// Notes that the bound attributes describe other bytes than the file's.
    pub fn end_binding(&mut self) -> Result<(), FsError> {
        self.apply(&XattrChange {
            name: DIGESTS_XATTR.into(),
            value: Some(Bytes::new()),
            expect: None,
        })
    }

    /// These, with the binding and the bound attributes of `other` in place of their own.
    pub fn with_bound_of(&self, other: &Xattrs) -> Result<Xattrs, FsError> {
        let mut merged = Xattrs::default();
        for (from, is_bound) in [(self, false), (other, true)] {
            for name in from.names().filter(|it| is_s3_xattr(it) == is_bound) {
                merged.apply_to_file(&XattrChange {
                    value: from.get(&name),
                    name,
                    expect: None,
                })?;
            }
        }
        Ok(merged)
    }

    /// The names, in order.
    pub fn names(&self) -> impl Iterator<Item = Bytes> {
        self.pairs().map(|(name, _)| name)
    }

    fn pairs(&self) -> impl Iterator<Item = (Bytes, Bytes)> {
        let pairs: Vec<(&[u8], &[u8])> = match self.0.is_empty() {
            true => Vec::new(),
            false => postcard::from_bytes(&self.0).expect("they were encoded here"),
        };
        pairs.into_iter().map(|(name, value)| (self.0.slice_ref(name), self.0.slice_ref(value)))
    }

    /// Makes `change`, or nothing.
    pub fn apply(&mut self, change: &XattrChange) -> Result<(), FsError> {
        let must_exist = change.value.as_ref().map_or(Some(true), |_| change.expect);
        let mut map: BTreeMap<_, _> = self.pairs().collect();
        match (must_exist, map.contains_key(&change.name)) {
            (Some(true), false) => return Err(FsError::NoXattr),
            (Some(false), true) => return Err(FsError::Exists),
            _ => {}
        }
        match &change.value {
            Some(value) => map.insert(change.name.clone(), value.clone()),
            None => map.remove(&change.name),
        };
        let changed = Xattrs(encode(&map));
        changed.validate().map(|()| *self = changed)
    }

    /// The same for a file. If it gets another object's digests, as by a copy onto it, its former object's metadata goes.
    pub fn apply_to_file(&mut self, change: &XattrChange) -> Result<(), FsError> {
        let old = self.get(&change.name).filter(|_| change.name == DIGESTS_XATTR);
        let new = change.value.as_deref().filter(|new| old.is_some_and(|old| old != new));
        self.apply(change)?;
        let tags =
            new.and_then(|it| str::from_utf8(it).ok()?.split_once(TAGS)?.1.split('"').next());
        if let Some((tags, _)) = tags.map(|it| it.as_bytes().as_chunks()) {
            let is_former = |name: &Bytes| {
                is_s3_xattr(name) && name != DIGESTS_XATTR && !tags.contains(&s3_tag(name))
            };
            self.0 = encode(&self.pairs().filter(|(name, _)| !is_former(name)).collect());
        }
        Ok(())
    }

    /// Checks the names, and the size of the whole.
    pub fn validate(&self) -> Result<(), FsError> {
        self.pairs().try_fold(0, |bytes, (name, value)| add(bytes, &name, &value)).map(drop)
    }
}

impl XattrChange {
    /// Checks what is wrong with it whatever attributes there are.
    pub fn validate(&self) -> Result<(), FsError> {
        add(0, &self.name, self.value.as_deref().unwrap_or_default()).map(drop)
    }
}

fn add(bytes: usize, name: &[u8], value: &[u8]) -> Result<usize, FsError> {
    match bytes + name.len() + value.len() {
        _ if name.is_empty() || name.contains(&0) => Err(FsError::Invalid),
        bytes @ ..=MAX_XATTR_BYTES => Ok(bytes),
        _ => Err(FsError::NoSpace),
    }
}

#[test]
fn digests_that_are_read_for_a_copy_still_fit_beside_the_other_attributes() {
    let set = |xattrs: &mut Xattrs, name: &str, value: Bytes| {
        let name = Bytes::copy_from_slice(name.as_bytes());
        xattrs.apply(&XattrChange { name, value: Some(value), expect: None })
    };
    let mut xattrs = Xattrs::default();
    set(&mut xattrs, DIGESTS_XATTR, r#"{"etag":"0"}"#.into()).unwrap();
    for number in 0.. {
        if set(&mut xattrs, &format!("user.s3.meta.{number}"), Bytes::new()).is_err() {
            break;
        }
        let digests = xattrs.get_for_copy(DIGESTS_XATTR.as_bytes()).unwrap();
        assert!(
            number > 100 || digests.len() == r#"{"tags":"","etag":"0"}"#.len() + 3 * (number + 1)
        );
        set(&mut xattrs.clone(), DIGESTS_XATTR, digests).unwrap();
    }
}
