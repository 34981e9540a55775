//! A value as a read finds it, wherever that is. Nearly every one is decoded at once, so it is not copied first.

use std::fmt;
use std::ops::Deref;

use bytes::Bytes;

pub const SHORT_BYTES: usize = 6;

/// The bytes of one value.
#[derive(Clone)]
pub struct ValueRef<'a>(pub(crate) Place<'a>);

#[derive(Clone)]
pub enum Place<'a> {
    Borrowed(&'a [u8]),
    Shared(Bytes),
    /// So many of these.
    Short([u8; SHORT_BYTES], u8),
}

impl Deref for ValueRef<'_> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Place::Borrowed(bytes) => bytes,
            Place::Shared(bytes) => bytes,
            Place::Short(bytes, length) => &bytes[..usize::from(*length)],
        }
    }
}

impl<'a> From<&'a [u8]> for ValueRef<'a> {
    fn from(bytes: &'a [u8]) -> Self {
        ValueRef(Place::Borrowed(bytes))
    }
}

impl From<Bytes> for ValueRef<'_> {
    fn from(bytes: Bytes) -> Self {
        ValueRef(Place::Shared(bytes))
    }
}

impl From<ValueRef<'_>> for Bytes {
    fn from(value: ValueRef) -> Bytes {
        match value.0 {
            Place::Shared(bytes) => bytes,
            _ => Bytes::copy_from_slice(&value),
        }
    }
}

impl PartialEq for ValueRef<'_> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl fmt::Debug for ValueRef<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "b\"{}\"", self.escape_ascii())
    }
}
