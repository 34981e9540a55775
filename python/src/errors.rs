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
    move |error| {
        let raised = os_error(error.errno(), &error, path);
        if let Error::RetryLater(_) = error.before_write() {
            // It is no sign of an outage, which `before_write` in `_errors.py` must know.
            _ = Python::attach(|py| raised.value(py).setattr("is_overload", true));
        }
        raised
    }
}

/// One of the results of a batch, where an error is a value like any other.
pub fn value_or_error<'py, T>(
    py: Python<'py>,
    result: PyResult<Bound<'py, T>>,
) -> Bound<'py, PyAny> {
    result.map_or_else(|error| error.into_value(py).into_bound(py).into_any(), Bound::into_any)
}
