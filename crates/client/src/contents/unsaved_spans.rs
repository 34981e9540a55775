//! Reading back what a writer has stored, before its file is saved.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_protocol::{FileId, FsError, Layout, RpcError};

use super::download::{Download, mismatch};
use super::stored_file::StoredFile;
use super::tenure::Tenure;
use crate::{Client, Error, Result};

/// The spans that a [`Writer`](crate::Writer) has stored so far. Clones follow it, and outlive it. Unless the file is
/// saved, the cluster erases them when the writer and the last clone are gone, or they are older than its `abandon_after`.
#[derive(Clone)]
pub struct UnsavedSpans {
    file: FileId,
    pub(super) layout: Arc<Mutex<Layout>>,
    /// `None` if another process has stored them.
    pub(super) tenure: Option<Arc<Tenure>>,
}

impl UnsavedSpans {
    /// Those that had this [`UnsavedSpans::file`] and [`UnsavedSpans::layout`], perhaps in another process.
    pub fn new(file: FileId, layout: Layout) -> UnsavedSpans {
        UnsavedSpans { file, layout: Arc::new(Mutex::new(layout)), tenure: None }
    }

    /// Says whether something refers to them that outlives this process. If so, only their age has them erased.
    pub fn set_kept(&self, is_kept: bool) {
        self.tenure.iter().for_each(|it| it.is_kept.store(is_kept, SeqCst));
    }

    /// The id that they are stored under.
    pub fn file(&self) -> FileId {
        self.file
    }

    /// Where they are now.
    pub fn layout(&self) -> Layout {
        self.layout.lock().clone()
    }

    /// Reads a range of them, and gives its stretches to `take` in order. [`FsError::Fenced`] means that they are gone.
    pub async fn read(
        &self,
        client: &Client,
        range: Range<u64>,
        take: impl FnMut(Bytes),
    ) -> Result<()> {
        let file = StoredFile {
            client: client.clone(),
            id: self.file,
            layout: self.layout(),
            slice: None,
        };
        let size = Some(file.layout.size()).filter(|&size| range.end <= size);
        let download = Download::new(file, size.ok_or_else(|| mismatch(self.file))?)?;
        let is_old = || client.now().since(self.file.born()) > client.map().care.abandon_after;
        match download.read_at(range, take).await {
            Err(Error::RetryLater(RpcError::Unreadable)) if is_old() => Err(FsError::Fenced.into()),
            read => read,
        }
    }
}

impl std::fmt::Debug for UnsavedSpans {
    fn fmt(&self, to: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        to.debug_tuple("UnsavedSpans").field(&self.file).finish()
    }
}

impl PartialEq for UnsavedSpans {
    fn eq(&self, other: &UnsavedSpans) -> bool {
        self.file == other.file
    }
}

impl Eq for UnsavedSpans {}
