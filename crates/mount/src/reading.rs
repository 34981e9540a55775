//! A saved file that is open, and what its reader is told when the contents are out of reach.
//!
//! Python takes `EAGAIN` from a read for the end of the file, and raises nothing. So the open fetches
//! the first bytes, and fails if it cannot. Once a program may have any of a file's bytes, a read
//! waits for the rest, as on a hard NFS mount, and the only error left is `EIO`.

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_client::Reader;
use tokio::time::{Instant, sleep};

use crate::error::{Error, Result};

/// How much an open fetches. For a file no larger than this, that is the only fetch.
const HEAD_BYTES: usize = 64 << 10;

/// For how long a file that has been begun waits for the rest.
const MAX_STALL: Duration = Duration::from_secs(600);

/// The pause between attempts, and between looks at whether anyone still waits for them.
const PAUSE: Duration = Duration::from_millis(500);

pub struct Reading {
    reader: Reader,
    head: Bytes,
    stall: Stall,
}

impl Reading {
    /// A file that `is_begun` needs no head, since none of its reads can give `EAGAIN`.
    pub async fn new(reader: Reader, is_begun: bool) -> Result<Reading> {
        let head = if is_begun { Bytes::new() } else { reader.read_at(0, HEAD_BYTES).await? };
        Ok(Reading { reader, head, stall: Stall::default() })
    }

    /// `is_begun` says whether the kernel has been given any of the file's bytes.
    pub async fn read(
        &self,
        offset: u64,
        len: u32,
        is_begun: impl Fn() -> bool,
        is_abandoned: impl Fn() -> bool,
    ) -> Result<Bytes> {
        let end = offset.saturating_add(len.into()).min(self.reader.stat().size);
        if end <= self.head.len() as u64 {
            return Ok(self.head.slice(offset.min(end) as usize..end as usize));
        }
        let attempt = || async { Ok(self.reader.read_at(offset, len as usize).await?) };
        self.stall.ride_out(attempt, is_begun, is_abandoned).await
    }
}

/// Since when an open file's reads have been failing. They share this, because the kernel follows a
/// failed read-ahead with a read of the same bytes, which must not start the wait anew.
#[derive(Default)]
struct Stall(Mutex<Option<Instant>>);

impl Stall {
    async fn ride_out<F: Future<Output = Result<Bytes>>>(
        &self,
        attempt: impl Fn() -> F,
        is_begun: impl Fn() -> bool,
        is_abandoned: impl Fn() -> bool,
    ) -> Result<Bytes> {
        let mut outcome = attempt().await;
        if outcome == Err(Error::OUT_OF_REACH) && is_begun() {
            let since = *self.0.lock().get_or_insert_with(Instant::now);
            let retry = async {
                while outcome == Err(Error::OUT_OF_REACH) {
                    sleep(PAUSE).await;
                    outcome = attempt().await;
                }
            };
            let watch = async {
                while since.elapsed() < MAX_STALL && !is_abandoned() {
                    sleep(PAUSE).await;
                }
            };
            tokio::select! {
                () = retry => {}
                () = watch => return Err(Error::STALLED),
            }
        }
        outcome.inspect(|_| *self.0.lock() = None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The error of a read whose contents never come, and how many whole minutes it took.
    async fn fail(stall: &Stall, is_begun: bool, is_abandoned: bool) -> (Error, u64) {
        let (began, attempt) = (Instant::now(), || async { Err(Error::OUT_OF_REACH) });
        let outcome = stall.ride_out(attempt, || is_begun, || is_abandoned).await;
        (outcome.unwrap_err(), began.elapsed().as_secs() / 60)
    }

    #[tokio::test(start_paused = true)]
    async fn a_file_that_is_begun_waits_once_and_never_says_eagain() {
        let stall = &Stall::default();
        assert_eq!(fail(stall, false, false).await, (Error(libc::EAGAIN), 0));
        assert_eq!(fail(stall, true, true).await, (Error(libc::EIO), 0));
        assert_eq!(fail(stall, true, false).await, (Error(libc::EIO), 10));
        assert_eq!(fail(stall, true, false).await, (Error(libc::EIO), 0));
        stall.ride_out(|| async { Ok(Bytes::new()) }, || true, || false).await.unwrap();
        assert_eq!(fail(stall, true, false).await, (Error(libc::EIO), 10));
    }
}
