//! Errors as Python has them. `OSError` picks its subclass by the errno.

use std::ffi::OsStr;

use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;
use tidewater_client::Error;

pub fn os_error(errno: i32, message: impl ToString, path: &OsStr) -> PyErr {
    PyOSError::new_err((errno, message.to_string(), path.to_owned()))
}

/// Turns the client's error into an `OSError` about `path`.
pub fn about(path: &OsStr) -> impl Fn(Error) -> PyErr {
    move |error| os_error(error.errno(), error, path)
}

/// One of the results of a batch, where an error is a value like any other.
pub fn value_or_error<'py, T>(
    py: Python<'py>,
    result: PyResult<Bound<'py, T>>,
) -> Bound<'py, PyAny> {
    result.map_or_else(|error| error.into_value(py).into_bound(py).into_any(), Bound::into_any)
}
