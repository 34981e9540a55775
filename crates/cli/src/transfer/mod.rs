//! What `put`, `get`, `import` and `export` share: a progress bar, and many files at once in bounded memory.

pub mod attributes;
pub mod report;

use std::io::{self, Read};
use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tidewater_client::{Client, Error, Writer};
use tokio::sync::{AcquireError, OwnedSemaphorePermit, Semaphore};

/// The most files, or directories, that are worked on at once.
pub const PARALLEL_FILES: usize = 256;

/// The most bytes in files that are moved at once. A large file counts for half of that, since it
/// is streamed.
const PARALLEL_BYTES: u32 = 256 << 20;

/// Local files are read in pieces of this length, which the client never copies.
pub const CHUNK_BYTES: usize = 4 << 20;

/// Turns at the local disk. Each takes a thread, and a thread for every file took over a gigabyte.
static LOCAL_TURNS: Semaphore = Semaphore::const_new(4);

/// Reads or writes local files, without holding up the network.
pub async fn local_io<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T> {
    let _turn = LOCAL_TURNS.acquire().await?;
    Ok(tokio::task::spawn_blocking(work).await??)
}

/// Writes all of `from`, which probably has `size` bytes, and does not close the file.
pub async fn upload(
    mut from: impl Read + Send + 'static,
    size: u64,
    writer: &mut Writer,
    bar: &ProgressBar,
) -> Result<()> {
    writer.expect(size).await?;
    let mut capacity = size.min(CHUNK_BYTES as u64) as usize;
    loop {
        let chunk;
        (from, chunk) = local_io(move || {
            let mut chunk = Vec::with_capacity(capacity);
            from.by_ref().take(CHUNK_BYTES as u64).read_to_end(&mut chunk)?;
            Ok((from, chunk))
        })
        .await?;
        let read_bytes = chunk.len();
        writer.write(chunk).await?;
        bar.inc(read_bytes as u64);
        if read_bytes < CHUNK_BYTES {
            return Ok(());
        }
        capacity = CHUNK_BYTES;
    }
}

/// Bounds the memory of the files that are moved at once.
pub struct ByteBudget(Arc<Semaphore>);

impl Default for ByteBudget {
    fn default() -> ByteBudget {
        ByteBudget(Arc::new(Semaphore::new(PARALLEL_BYTES as usize)))
    }
}

impl ByteBudget {
    /// Waits for room for a file of `size` bytes.
    pub fn share(
        &self,
        size: u64,
    ) -> impl Future<Output = Result<OwnedSemaphorePermit, AcquireError>> + use<> {
        self.0.clone().acquire_many_owned(size.min((PARALLEL_BYTES / 2).into()) as u32)
    }
}

/// Of two errors the one to end a command with: the first, unless only the next leaves a write in doubt.
pub fn worse(first: anyhow::Error, next: anyhow::Error) -> anyhow::Error {
    let is_unknown = |it: &anyhow::Error| it.downcast_ref().is_some_and(Error::may_have_applied);
    if is_unknown(&next) && !is_unknown(&first) { next } else { first }
}

/// A bar that is drawn only if stderr is a terminal, and leaves nothing behind.
pub fn progress_bar(total_bytes: Option<u64>) -> Result<ProgressBar> {
    let (bar, template) = match total_bytes {
        Some(total) => {
            (ProgressBar::new(total), "{wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {eta} left")
        }
        None => (ProgressBar::no_length(), "{spinner} {bytes} {bytes_per_sec}"),
    };
    Ok(bar
        .with_style(ProgressStyle::with_template(template)?)
        .with_finish(ProgressFinish::AndClear))
}

/// What becomes of the transfers that are under way when one fails.
#[derive(PartialEq)]
pub enum AfterError {
    Drop,
    /// For writes. One that is dropped has an unknown outcome, and may take effect after the command has ended.
    Finish,
}

/// Runs transfers, each given with its size, on tasks of their own. After the first error it begins no more.
pub async fn in_parallel<F>(
    client: &Client,
    transfers: impl Iterator<Item = (u64, F)>,
    after_error: AfterError,
) -> Result<()>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let room = ByteBudget::default();
    let transfers = transfers.take_while(|_| !room.0.is_closed());
    let running = stream::iter(transfers).map(|(size, transfer)| {
        let share = room.share(size);
        client.env().spawn_owned(async move {
            let _share = share.await?;
            transfer.await
        })
    });
    let mut ends = running.buffer_unordered(PARALLEL_FILES);
    while let Some(end) = ends.next().await {
        let Err(mut error) = end else { continue };
        room.0.close();
        while after_error == AfterError::Finish
            && let Some(end) = ends.next().await
        {
            if let Err(next) = end {
                error = worse(error, next);
            }
        }
        return Err(error);
    }
    Ok(())
}
