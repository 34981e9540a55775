//! `tidewater._native`: the Rust client, with calls that block. `tidewater/_native.pyi` has their
//! Python signatures, and the modules beside it make an fsspec file system of them.

mod client;
mod errors;
mod exit;
mod info;
mod past;
mod process;
mod reader;
mod tree;
mod watcher;
mod writer;

// Python forks with the GIL in hand, so a lock that is only taken under it is never inherited locked.
#[pyo3::pymodule(gil_used = true)]
mod _native {
    #[pymodule_export]
    use crate::{
        client::Client, reader::Reader, reader::read_ranges, writer::Original, writer::Writer,
    };

    #[pymodule_export]
    use crate::{past::instant, watcher::Watcher};

    #[pymodule_init]
    fn init(module: &pyo3::Bound<'_, pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        crate::exit::register(module)
    }

    #[pyo3::pyfunction]
    fn umask() -> u16 {
        tidewater_client::umask()
    }
}
