//! What fsspec calls info: the attributes of an entry, in a dictionary.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyDict;
use tidewater_client::{Id, Kind, Listed, Snapshot, Stat, Time};

use crate::tree::Found;

pub type Info<'py> = Bound<'py, PyDict>;

pub fn of_stat<'py>(py: Python<'py>, path: &OsStr, stat: Stat) -> PyResult<Info<'py>> {
    let info = least(py, path, stat.kind, stat.size)?;
    info.set_item(intern!(py, "mode"), stat.access.mode)?;
    info.set_item(intern!(py, "uid"), stat.access.uid)?;
    info.set_item(intern!(py, "gid"), stat.access.gid)?;
    info.set_item(intern!(py, "mtime"), stat.times.mtime_ns as f64 / 1e9)?;
    if let Id::File(id) = stat.id {
        // A listing at one instant has no other to give a user.
        info.set_item(intern!(py, "id"), id.redacted().to_string())?;
    }
    Ok(info)
}

/// A listing has no attributes of directories: those are kept on their own shards.
pub fn of_listed<'py>(
    py: Python<'py>,
    dir: &OsStr,
    below: &[u8],
    listed: Listed,
) -> PyResult<Info<'py>> {
    let path = OsString::from(Path::new(dir).join(OsStr::from_bytes(below)));
    match listed {
        Listed::Directory(_) => least(py, &path, Kind::Directory, 0),
        Listed::File(file) => of_stat(py, &path, Stat::of_file(file, Time::ZERO)),
    }
}

/// Shows a link as what it leads to, or a data set would leave out a linked file.
pub fn of_found<'py>(py: Python<'py>, top: &OsStr, found: Found) -> PyResult<Info<'py>> {
    let info = of_listed(py, top, &found.path, found.listed)?;
    if found.is_link {
        info.set_item(intern!(py, "islink"), true)?;
    }
    Ok(info)
}

pub fn of_snapshot<'py>(py: Python<'py>, snapshot: &Snapshot) -> PyResult<Info<'py>> {
    let info = PyDict::new(py);
    info.set_item("name", OsStr::from_bytes(snapshot.name.as_bytes()))?;
    info.set_item("path", snapshot.source_path())?;
    info.set_item("time", snapshot.date.0 as f64 / 1e9)?;
    info.set_item("uid", snapshot.owner)?;
    info.set_item("directories", snapshot.totals.directories)?;
    info.set_item("files", snapshot.totals.files)?;
    info.set_item("bytes", snapshot.totals.bytes)?;
    info.set_item("damaged", snapshot.is_damaged)?;
    Ok(info)
}

fn least<'py>(py: Python<'py>, path: &OsStr, kind: Kind, size: u64) -> PyResult<Info<'py>> {
    let kind = match kind {
        Kind::Directory => intern!(py, "directory"),
        Kind::File => intern!(py, "file"),
        Kind::Symlink => intern!(py, "link"),
        Kind::Special(_) => intern!(py, "other"),
    };
    let info = PyDict::new(py);
    info.set_item(intern!(py, "name"), path)?;
    info.set_item(intern!(py, "type"), kind)?;
    info.set_item(intern!(py, "size"), size)?;
    Ok(info)
}
