//! Bytes travel as stretches that are laid end to end, so that they need not be copied.

use std::ops::Range;
use std::sync::LazyLock;

use bytes::{Bytes, BytesMut};

/// A file's length is only its writer's word, so no more than this is set aside for it in advance.
const MAX_RESERVED_BYTES: usize = 1 << 30;

/// Appends `tail` to `head`. Nothing is copied if `head` is empty, and `head` itself only if it has
/// to grow, which it then does to `expected_len` at least, within reason.
pub(crate) fn append(head: &mut Bytes, tail: Bytes, expected_len: usize) {
    if head.is_empty() {
        *head = tail;
        return;
    }
    let mut joined = BytesMut::from(std::mem::take(head));
    joined.reserve(expected_len.min(MAX_RESERVED_BYTES).saturating_sub(joined.len()));
    joined.extend_from_slice(&tail);
    *head = joined.freeze();
}

/// The part in `range` of some stretches laid end to end.
pub(super) fn cut(stretches: &[Bytes], range: Range<usize>) -> Vec<Bytes> {
    let mut start = 0;
    let parts = stretches.iter().map(|stretch| {
        let within = |offset: usize| offset.saturating_sub(start).min(stretch.len());
        let part = stretch.slice(within(range.start)..within(range.end));
        start += stretch.len();
        part
    });
    parts.filter(|part| !part.is_empty()).collect()
}

/// So many zeros, in stretches that all share their memory.
pub fn zeros(len: u64) -> impl Iterator<Item = Bytes> {
    static ZEROS: LazyLock<Bytes> = LazyLock::new(|| vec![0; 1 << 20].into());
    (0..len).step_by(ZEROS.len()).map(move |at| ZEROS.slice(..ZEROS.len().min((len - at) as usize)))
}

#[test]
fn a_length_that_is_made_up_is_not_allocated() {
    let mut head = Bytes::from("real ");
    append(&mut head, "bytes".into(), 1 << 60);
    assert_eq!(head, "real bytes");
}
