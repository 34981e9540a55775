//! Reading. Each byte is copied once, from the buffer that it was checked in to Python's.

use std::ffi::{OsStr, OsString};
use std::mem::MaybeUninit;
use std::os::unix::ffi::OsStrExt;
use std::{ptr, slice};

use bytes::BufMut;
use futures::future::join_all;
use pyo3::buffer::PyBuffer;
use pyo3::exceptions::PyTypeError;
use pyo3::ffi;
use pyo3::prelude::*;
use tidewater_client::{Client, Error, FsError, Stat};
use tokio::sync::Semaphore;

use crate::errors::{about, os_error, value_or_error};
use crate::info::{self, Info};
use crate::process::{Unshared, wait};

/// A batch has about this much on its way. A short range counts as a longer one, which bounds their
/// number, and a very long one as what the client fetches of it at a time.
const MAX_READING_BYTES: usize = 256 << 20;
const MIN_SHARE_BYTES: usize = 1 << 20;
const MAX_SHARE_BYTES: usize = 128 << 20;

/// An open file.
#[pyclass(frozen, module = "tidewater._native")]
pub struct Reader {
    path: OsString,
    stat: Stat,
    reader: Unshared<tidewater_client::Reader>,
}

#[pymethods]
impl Reader {
    #[getter]
    fn size(&self) -> u64 {
        self.stat.size
    }

    #[getter]
    fn inherited(&self) -> bool {
        self.reader.get().is_none()
    }

    fn info<'py>(&self, py: Python<'py>) -> PyResult<Info<'py>> {
        info::of_stat(py, &self.path, self.stat)
    }

    fn read_into(&self, py: Python<'_>, offset: u64, buffer: PyBuffer<u8>) -> PyResult<usize> {
        if buffer.readonly() || !buffer.is_c_contiguous() {
            return Err(PyTypeError::new_err("the buffer must be writable and contiguous"));
        }
        let len = self.available(offset, buffer.len_bytes());
        if len > 0 {
            // SAFETY: `buffer` keeps that many writable bytes in place. As with any `readinto`, it is
            // the caller's duty to keep other threads off them.
            let room = unsafe { slice::from_raw_parts_mut(buffer.buf_ptr().cast(), len) };
            wait(py, self.fill(offset, room))??;
        }
        Ok(len)
    }
}

impl Reader {
    pub async fn open(client: &Client, path: &OsStr) -> PyResult<Reader> {
        let reader = client.open(path.as_bytes()).await.map_err(about(path))?;
        reader.until_named().await;
        Ok(Reader { path: path.to_owned(), stat: reader.stat(), reader: Unshared::new(reader) })
    }

    fn available(&self, offset: u64, wanted: usize) -> usize {
        self.stat.size.saturating_sub(offset).min(wanted as u64) as usize
    }

    /// Fills all of `room`, or fails.
    async fn fill(&self, offset: u64, mut room: &mut [MaybeUninit<u8>]) -> PyResult<()> {
        let inherited = || os_error(libc::EBADF, "opened by another process", &self.path);
        let reader = self.reader.get().ok_or_else(inherited)?;
        let read = reader.read_with(offset, room.len(), |stretch| room.put_slice(&stretch));
        // A version that has been purged does not show that its name is gone.
        let purged =
            |error: Error| if error.is(FsError::NotFound) { FsError::Pruned.into() } else { error };
        read.await.map_err(purged).map_err(about(&self.path))?;
        assert!(room.is_empty(), "a read within the file came short");
        Ok(())
    }
}

/// Reads each `(reader, offset, length)`, many at a time. Returns the bytes or the error of each.
#[pyfunction]
pub fn read_ranges<'py>(
    py: Python<'py>,
    ranges: Vec<(Bound<'py, Reader>, u64, usize)>,
) -> PyResult<Vec<Bound<'py, PyAny>>> {
    let budget = &Semaphore::new(MAX_READING_BYTES);
    let (mut objects, mut reads) = (Vec::new(), Vec::new());
    for (reader, offset, wanted) in &ranges {
        let (reader, offset) = (reader.get(), *offset);
        let len = reader.available(offset, *wanted);
        // SAFETY: given no source, Python makes a new `bytes` of that length for its maker to fill.
        // `objects` keeps it for longer than `reads` lives, and only a full one is returned.
        let room = unsafe {
            let bytes = ffi::PyBytes_FromStringAndSize(ptr::null(), len.try_into()?);
            objects.push(Bound::from_owned_ptr_or_err(py, bytes)?);
            slice::from_raw_parts_mut(ffi::PyBytes_AsString(bytes).cast(), len)
        };
        reads.push(async move {
            let share = len.clamp(MIN_SHARE_BYTES, MAX_SHARE_BYTES) as u32;
            let _share = budget.acquire_many(share).await;
            // Boxed, so that the reads which wait their turn take little memory.
            Box::pin(reader.fill(offset, room)).await
        });
    }
    let results = wait(py, join_all(reads))?.into_iter().zip(objects);
    Ok(results.map(|(filled, bytes)| value_or_error(py, filled.map(|()| bytes))).collect())
}
