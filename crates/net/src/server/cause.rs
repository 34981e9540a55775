//! The user on whose behalf a handler runs.
//!
//! A node that asks another for a user names that user at the end of the call's payload. The call then counts against the user
//! there, and so do those that its handler makes in turn. Otherwise one user's flood would arrive under the name of a node, and take
//! the room of all others. Tasks that a handler spawns, and questions that a node shares among its callers, have no cause.

use bytes::Bytes;

tokio::task_local! {
    static UID: u32;
}

/// It follows the uid, so that the payload has neither the length nor the end of any other between two metadata nodes.
const MARK: u8 = 0xff;
const SUFFIX_BYTES: usize = size_of::<u32>() + 1;

/// Runs a handler for the user `uid`.
pub(super) fn on_behalf_of<F: Future>(uid: u32, handling: F) -> impl Future<Output = F::Output> {
    UID.scope(uid, handling)
}

/// Adds the user for whom the present handler runs, if any, to a `payload` that is empty or a time. Only metadata nodes take that.
pub fn name_cause(payload: Bytes) -> Bytes {
    match UID.try_with(|uid| uid.to_le_bytes()) {
        Ok(uid) => [&payload[..], &uid, &[MARK]].concat().into(),
        Err(_) => payload,
    }
}

/// Takes out what [`name_cause`] has added.
pub(super) fn take(payload: &mut Bytes) -> Option<u32> {
    let before =
        payload.len().checked_sub(SUFFIX_BYTES).filter(|&it| it == 0 || it == size_of::<u64>())?;
    let uid = u32::from_le_bytes(payload[before..].strip_suffix(&[MARK])?.try_into().ok()?);
    payload.truncate(before);
    Some(uid)
}
