//! The dates that `at` takes.

use std::time::UNIX_EPOCH;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tidewater_client::Date;
use tidewater_client::when::{When, rfc3339};

/// "Ago" counts by this machine's clock, since a file system connects only at its first call.
pub fn date(text: &str) -> PyResult<Date> {
    let today = Date(UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as i64);
    Ok(text.parse::<When>().map_err(PyValueError::new_err)?.date(today))
}

#[pyfunction]
pub fn instant(text: &str) -> PyResult<String> {
    date(text).map(rfc3339)
}
