//! Waiting for the changes of a directory.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;

use pyo3::prelude::*;

use crate::client::call;
use crate::errors::os_error;
use crate::process::Unshared;

/// A name, what became of it, and the cursor after that.
type Change = (OsString, &'static str, String);

#[pyclass(frozen, module = "tidewater._native")]
pub struct Watcher {
    path: OsString,
    watcher: Unshared<tokio::sync::Mutex<tidewater_client::Watcher>>,
}

impl Watcher {
    pub fn new(path: OsString, watcher: tidewater_client::Watcher) -> Watcher {
        Watcher { path, watcher: Unshared::new(watcher.into()) }
    }

    fn watcher(&self) -> PyResult<&tokio::sync::Mutex<tidewater_client::Watcher>> {
        let inherited = || os_error(libc::EBADF, "another process began this watch", &self.path);
        self.watcher.get().ok_or_else(inherited)
    }
}

#[pymethods]
impl Watcher {
    fn next_batch(&self, py: Python<'_>) -> PyResult<Vec<Change>> {
        let watcher = self.watcher()?;
        let batch = call(py, &self.path, async { watcher.lock().await.next().await })?;
        let changes = (1..).zip(&batch.changes).map(|(count, change)| {
            let name = OsStr::from_bytes(change.name.as_bytes()).into();
            (name, change.word(), batch.cursor_after(count))
        });
        Ok(changes.collect())
    }

    /// Whether the path that it was begun with still leads to its directory.
    fn is_in_place(&self, py: Python<'_>) -> PyResult<bool> {
        let watcher = self.watcher()?;
        call(py, &self.path, async { watcher.lock().await.is_at(self.path.as_bytes()).await })
    }
}
