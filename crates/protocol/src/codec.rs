//! The one way to encode a value, for the wire and for the disk.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Most calls and replies are shorter than this.
const SHORT_BYTES: usize = 256;

/// Bytes that are not the encoding of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("cannot decode {expected}: {reason}")]
pub struct DecodeError {
    expected: &'static str,
    reason: String,
}

/// Encodes `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    encode_into(value, &mut bytes);
    bytes
}

/// Like [`encode`], with one allocation for a short value where a `Vec` made into `Bytes` takes two.
pub fn encode_shared<T: Serialize + ?Sized>(value: &T) -> Bytes {
    if let Ok(short) = postcard::to_slice(value, &mut [0; SHORT_BYTES]) {
        return Bytes::copy_from_slice(short);
    }
    let mut bytes = Vec::with_capacity(8 * SHORT_BYTES);
    encode_into(value, &mut bytes);
    bytes.into()
}

/// Appends the encoding of `value` to `bytes`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, bytes: &mut Vec<u8>) {
    *bytes = postcard::to_extend(value, std::mem::take(bytes)).expect("our types all encode");
}

/// How many bytes the encoding of `value` has.
pub fn size<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("our types all encode")
}

/// Decodes a value that takes up all of `bytes`.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    let reason = match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => return Ok(value),
        Ok((_, rest)) => format!("{} bytes are left over", rest.len()),
        Err(error) => error.to_string(),
    };
    Err(DecodeError { expected: std::any::type_name::<T>(), reason })
}
