//! Before the interpreter exits, its clients give back the room of the uploads that were refused or discarded.

use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use pyo3::prelude::*;
use tidewater_client::{Client, Discards};

use crate::process::{PerProcess, wait};

/// How long an exit waits for that in an outage. A guess, above a failover.
const TIMEOUT: Duration = Duration::from_secs(3);

static OF_CLIENTS: PerProcess<Mutex<Vec<Discards>>> = PerProcess::new();

pub fn register(module: &Bound<'_, PyModule>) -> PyResult<()> {
    let hook = wrap_pyfunction!(before_exit, module)?;
    module.py().import("atexit")?.call_method1("register", (hook,)).map(drop)
}

/// Has the exit wait for the discards of `client`.
pub fn wait_for(py: Python<'_>, client: &Client) -> PyResult<()> {
    let all = OF_CLIENTS.get(py, || Ok(Mutex::default()))?;
    let mut all = all.lock().unwrap_or_else(PoisonError::into_inner);
    all.retain(|it| !it.is_over());
    all.push(client.discards().clone());
    Ok(())
}

#[pyfunction]
fn before_exit(py: Python<'_>) -> PyResult<()> {
    let all = OF_CLIENTS.get(py, || Ok(Mutex::default()))?;
    let all = std::mem::take(&mut *all.lock().unwrap_or_else(PoisonError::into_inner));
    let began = Instant::now();
    for discards in all {
        wait(py, discards.until_sent(TIMEOUT.saturating_sub(began.elapsed())))?;
    }
    Ok(())
}
