//! Writing. Dropping a writer saves nothing.

use std::ffi::OsString;
use std::slice;

use bytes::Bytes;
use pyo3::buffer::PyBuffer;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use tidewater_client::implied::Begun;
use tidewater_client::{Client, Entry, Excerpt, FsError, Pin, Prospect};
use tokio::sync::{Mutex, MutexGuard};

use crate::client::call;
use crate::errors::{about, os_error};
use crate::process::{Unshared, wait};

/// The client stores pieces of this length without copying them again.
const PIECE_BYTES: usize = 4 << 20;

type Slot = Option<tidewater_client::Writer>;

/// A version of a file that is to be copied. It is not purged while this exists.
#[pyclass(frozen, module = "tidewater._native")]
pub struct Original {
    whole: Excerpt,
    #[pyo3(get)]
    mode: u16,
    _pin: Pin,
}

impl Original {
    pub async fn find(client: &Client, path: &[u8]) -> tidewater_client::Result<Original> {
        let found = client.find_readable(path).await?;
        let Entry::File(file) = &found.value.entry else { return Err(FsError::IsDirectory.into()) };
        let _pin = client.pin(file.id, found.time);
        let mode =
            client.access_of_copy(path, &tidewater_client::Stat::of_found(&found)?).await?.mode;
        Ok(Original { whole: Excerpt::whole(found), mode, _pin })
    }
}

/// A file that is being written. Each call takes the client's writer out, and only a write that went
/// through puts it back. So no file is saved with bytes missing, however a call ended.
#[pyclass(frozen, module = "tidewater._native")]
pub struct Writer {
    path: OsString,
    pub begun: Begun,
    slot: Unshared<Mutex<Slot>>,
}

#[pymethods]
impl Writer {
    #[getter]
    fn inherited(&self) -> bool {
        self.slot.get().is_none()
    }

    fn write(&self, py: Python<'_>, buffer: PyBuffer<u8>) -> PyResult<()> {
        if !buffer.is_c_contiguous() {
            return Err(PyTypeError::new_err("the buffer must be contiguous"));
        }
        let bytes: &[u8] = match buffer.len_bytes() {
            0 => &[],
            // SAFETY: `buffer` keeps that many bytes in place. As with any `write`, it is the
            // caller's duty to keep other threads from changing them.
            len => unsafe { slice::from_raw_parts(buffer.buf_ptr().cast(), len) },
        };
        wait(py, async {
            let (mut writer, mut slot) = self.take().await?;
            for piece in bytes.chunks(PIECE_BYTES) {
                writer.write(Bytes::copy_from_slice(piece)).await.map_err(about(&self.path))?;
            }
            *slot = Some(writer);
            Ok(())
        })?
    }

    /// Takes all the bytes of `original`, in place of any writes.
    fn share(&self, py: Python<'_>, original: &Original) -> PyResult<()> {
        wait(py, async {
            let (mut writer, mut slot) = self.take().await?;
            writer.join(slice::from_ref(&original.whole)).await.map_err(about(&self.path))?;
            *slot = Some(writer);
            Ok(())
        })?
    }

    /// Stores all the bytes, and saves nothing yet.
    fn finish(&self, py: Python<'_>) -> PyResult<()> {
        wait(py, async {
            let (mut writer, mut slot) = self.take().await?;
            writer.finish().await.map_err(about(&self.path))?;
            *slot = Some(writer);
            Ok(())
        })?
    }

    fn save(&self, py: Python<'_>) -> PyResult<()> {
        wait(py, async { self.take().await?.0.close().await.map(drop).map_err(about(&self.path)) })?
    }
}

impl Writer {
    pub fn new(
        py: Python<'_>,
        path: OsString,
        mut writer: tidewater_client::Writer,
    ) -> PyResult<Writer> {
        call(py, &path, writer.note_implied_parents())?;
        let begun = writer.begun().clone();
        Ok(Writer { path, begun, slot: Unshared::new(Mutex::new(Some(writer))) })
    }

    pub fn prospect(&self, py: Python<'_>) -> PyResult<Prospect> {
        wait(py, async {
            let (writer, mut slot) = self.take().await?;
            Ok(slot.insert(writer).prospect())
        })?
    }

    async fn take(&self) -> PyResult<(tidewater_client::Writer, MutexGuard<'_, Slot>)> {
        let bad = |why| os_error(libc::EBADF, why, &self.path);
        let mut slot =
            self.slot.get().ok_or_else(|| bad("opened by another process"))?.lock().await;
        Ok((slot.take().ok_or_else(|| bad("an earlier write failed"))?, slot))
    }
}
