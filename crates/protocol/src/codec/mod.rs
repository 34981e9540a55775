//! The one way to encode a value, for the wire and for the disk.
//!
//! It is postcard, which goes by position, and then a trailer with any [`Added`] fields.

mod added;
mod since;
#[cfg(test)]
mod tests;

use std::borrow::Cow;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use added::as_message;
pub use added::{ADDED_FIELD, Added, Field, Required, UNSTORED_FIELD, Unstored};
use added::{decode_with, first_pass, trailer_of};
pub use since::{Since, level_needed_by};

/// Most calls and replies are shorter than this.
const SHORT_BYTES: usize = 256;

/// Bytes that are not the encoding of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("cannot decode {expected}: {problem}")]
pub struct DecodeError {
    expected: &'static str,
    problem: Problem,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
enum Problem {
    #[error("it has a variant or a value that this release does not know")]
    UnknownValue,
    #[error(transparent)]
    Invalid(postcard::Error),
    #[error("{0} bytes are left over")]
    LeftOver(usize),
    #[error("it has field {0} of a later release")]
    UnknownField(u32),
}

impl From<postcard::Error> for Problem {
    fn from(error: postcard::Error) -> Problem {
        match error {
            postcard::Error::SerdeDeCustom => Problem::UnknownValue,
            error => Problem::Invalid(error),
        }
    }
}

impl DecodeError {
    /// Whether a later release could have meant the bytes: they have a field, a variant or a value that this one lacks.
    pub fn may_be_newer(&self) -> bool {
        matches!(self.problem, Problem::UnknownField(_) | Problem::UnknownValue)
    }
}

/// Encodes a call, a reply or news.
pub fn encode_message<T: Serialize + ?Sized>(value: &T) -> Bytes {
    as_message(|| encode_shared(value))
}

/// Appends to `bytes` what [`encode_message`] gives.
pub fn encode_message_into<T: Serialize + ?Sized>(value: &T, bytes: &mut Vec<u8>) {
    as_message(|| encode_into(value, bytes));
}

/// Decodes a call, a reply or news. It skips the fields of later releases, unless they are [`Required`].
pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    as_message(|| decode(bytes))
}

/// Encodes `value` to be stored or logged.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    encode_into(value, &mut bytes);
    bytes
}

/// Like [`encode`], with one allocation for a short value where a `Vec` made into `Bytes` takes two.
pub fn encode_shared<T: Serialize + ?Sized>(value: &T) -> Bytes {
    match encode_in(value, &mut [0; SHORT_BYTES]) {
        Cow::Borrowed(bytes) => Bytes::copy_from_slice(bytes),
        Cow::Owned(bytes) => bytes.into(),
    }
}

/// Like [`encode`], with no allocation if the value fits `buffer`.
pub fn encode_in<'a, T: Serialize + ?Sized>(value: &T, buffer: &'a mut [u8]) -> Cow<'a, [u8]> {
    match first_pass(|| postcard::to_slice(value, buffer).map(|it| it.len())) {
        (Ok(len), false) => Cow::Borrowed(&buffer[..len]),
        (Ok(len), true) => [&buffer[..len], &trailer_of(value)].concat().into(),
        (Err(_), _) => {
            let mut bytes = Vec::with_capacity(8 * SHORT_BYTES);
            encode_into(value, &mut bytes);
            bytes.into()
        }
    }
}

/// Appends the encoding of `value` to `bytes`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, bytes: &mut Vec<u8>) {
    let (appended, has_trailer) =
        first_pass(|| postcard::serialize_with_flavor(value, Appender(bytes)));
    appended.expect("our types all encode");
    if has_trailer {
        bytes.extend(trailer_of(value));
    }
}

/// postcard's own way to append takes each slice a byte at a time.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            [byte] => self.0.push(*byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// How many bytes the encoding of `value` has.
pub fn size<T: Serialize + ?Sized>(value: &T) -> usize {
    let (size, has_trailer) = first_pass(|| positional_size(value));
    size + if has_trailer { trailer_of(value).len() } else { 0 }
}

fn positional_size<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("our types all encode")
}

/// Decodes a value that takes up all of `bytes`. It refuses a field that it does not know: a replica that
/// ignored part of a row or of a log entry would come to differ from the others.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    decode_value(bytes)
        .map_err(|problem| DecodeError { expected: std::any::type_name::<T>(), problem })
}

/// Decodes a value that borrows from `bytes`, takes up all of them, and has no added fields.
pub fn decode_borrowed<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    postcard::take_from_bytes(bytes).ok().filter(|(_, rest)| rest.is_empty()).map(|it| it.0)
}

fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Problem> {
    match first_pass(|| postcard::take_from_bytes(bytes)).0? {
        (value, []) => Ok(value),
        (_, trailer) => decode_with(&bytes[..bytes.len() - trailer.len()], trailer),
    }
}
