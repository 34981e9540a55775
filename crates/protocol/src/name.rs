//! Names, and how a request says which directory it means.

use std::fmt;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::{DirId, FsError, Time, Timed};

/// The longest name.
pub const MAX_NAME_BYTES: usize = 255;

/// The most directories on one path. Deeper ones are reached relative to a directory.
pub const MAX_DEPTH: usize = 2048;

/// A name up to this long takes no allocation, which counts in a listing.
const SHORT_NAME_BYTES: usize = 32;

/// One component of a path: 1 to 255 bytes without NUL or `/`, and neither `.` nor `..`.
/// Decoding checks that too.
#[derive(PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name(SmallVec<[u8; SHORT_NAME_BYTES]>);

impl Name {
    /// Checks and copies `bytes`.
    pub fn new(bytes: impl AsRef<[u8]>) -> Result<Name, FsError> {
        // Looking at every byte is quicker than stopping at the first bad one, as it takes many at
        // once.
        let has_bad_byte =
            |name: &[u8]| name.iter().fold(false, |bad, &b| bad | (b == 0) | (b == b'/'));
        match bytes.as_ref() {
            name if name.len() > MAX_NAME_BYTES => Err(FsError::NameTooLong),
            b"" | b"." | b".." => Err(FsError::BadName),
            name if has_bad_byte(name) => Err(FsError::BadName),
            name => Ok(Name(SmallVec::from_slice(name))),
        }
    }

    /// The name as it was given.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

/// A derived `Clone` would copy byte by byte.
impl Clone for Name {
    fn clone(&self) -> Name {
        Name(SmallVec::from_slice(&self.0))
    }
}

impl Serialize for Name {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Name, D::Error> {
        Name::new(<&[u8]>::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&String::from_utf8_lossy(&self.0))
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{}\"", self.0.escape_ascii())
    }
}

/// A directory, and what the client relied on to find it.
///
/// The server checks, in the same step as the operation, that nothing in `via` has been moved,
/// removed or closed to searching since `at`. If something has, it answers [`FsError::StalePath`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resolved {
    /// The directory.
    pub id: DirId,
    /// The directories on its path, from below the root down to and including itself.
    /// Empty for the root, and for a directory that is meant wherever it may be by now.
    pub via: Vec<DirId>,
    /// A time at which that path led there.
    pub at: Time,
}

impl Resolved {
    /// The directory `id` wherever it is, like an open descriptor.
    pub fn handle(id: DirId) -> Resolved {
        Resolved { id, via: Vec::new(), at: Time::ZERO }
    }

    /// The directory at the end of `dirs`, which begin below the root.
    pub fn along(Timed { time: at, value: via }: Timed<Vec<DirId>>) -> Resolved {
        Resolved { id: via.last().copied().unwrap_or(DirId::ROOT), via, at }
    }

    /// Every directory whose position or permissions were relied on.
    pub fn relied_on(&self) -> impl Iterator<Item = DirId> {
        self.via.first().map(|_| DirId::ROOT).into_iter().chain(self.via.iter().copied())
    }

    /// The answer if the directory no longer exists: its path may lead to a new one.
    pub fn gone(&self) -> FsError {
        if self.via.is_empty() { FsError::NotFound } else { FsError::StalePath }
    }
}

/// A name in a directory.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// The directory.
    pub dir: Resolved,
    /// The name in it.
    pub name: Name,
}
